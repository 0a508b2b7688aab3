//! What rank 0 prints.

use std::io::Write;

use graywire::Communicator;
use serde_json::json;

use crate::Args;
use crate::args::{Test, name_of};
use crate::footprint::Footprint;
use crate::trial::bus_factor;

const HEADINGS: &str = "\
#
#                                                              out-of-place                       in-place
#       size         count      type   redop    root     time   algbw   busbw #wrong     time   algbw   busbw #wrong
#        (B)    (elements)                               (us)  (GB/s)  (GB/s)            (us)  (GB/s)  (GB/s)";

pub struct Timing {
    /// For each batch, the slowest rank's time for a call.
    pub samples_us: Vec<f64>,
    /// The processor time that a rank took for a call, on average.
    pub cpu_us: f64,
    pub wrong: Option<i64>,
}

pub struct Row {
    pub bytes: usize,
    pub count: usize,
    pub out_of_place: Timing,
    pub in_place: Timing,
}

pub struct Table<'a> {
    args: &'a Args,
    is_printed: bool,
    bus_factor: f64,
    bus_rates: Vec<f64>,
    wrong: i64,
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len().max(1) as f64
}

impl<'a> Table<'a> {
    pub fn begin(args: &'a Args, world: &Communicator) -> Self {
        let bus_factor = bus_factor(args.test, world.size());
        let table = Self {
            args,
            is_printed: world.rank() == 0,
            bus_factor,
            bus_rates: Vec::new(),
            wrong: 0,
        };
        let network =
            if world.settings().fabric.is_some() { "emulated fabric" } else { "direct mode" };
        let (test, ranks, servers) = (name_of(args.test), world.size(), world.layout().servers());
        let sum = format!("{:?}", world.sum()).to_lowercase();
        table.print(
            format!("# {test}: {ranks} ranks on {servers} servers, {network}, {sum} sums\n{HEADINGS}"),
            json!({"test": test, "ranks": ranks, "servers": servers, "network": network, "sum": sum}),
        );
        table
    }

    pub fn add(&mut self, row: &Row) {
        let Args { test, op, datatype, root, .. } = *self.args;
        let reduces = matches!(test, Test::AllReduce | Test::Reduce | Test::ReduceScatter);
        let has_root =
            matches!(test, Test::Broadcast | Test::Reduce | Test::Gather | Test::Scatter);
        let op = if reduces { name_of(op) } else { "none".into() };
        let root = if has_root { root.into() } else { -1_i64 };
        let mut text = format!(
            "{:12}  {:12}  {:>8}  {op:>6}  {root:6}",
            row.bytes,
            row.count,
            name_of(datatype)
        );
        let mut object = json!({"size": row.bytes, "count": row.count});
        for (name, timing) in [("out_of_place", &row.out_of_place), ("in_place", &row.in_place)] {
            let time_us = mean(&timing.samples_us);
            let algbw = row.bytes as f64 / time_us / 1e3;
            let busbw = algbw * self.bus_factor;
            let wrong = timing.wrong.map_or("N/A".into(), |wrong| wrong.to_string());
            let digits = if time_us < 1e4 { 1 } else { 0 };
            text += &format!("  {time_us:7.digits$}  {algbw:6.2}  {busbw:6.2}  {wrong:>5}");
            object[name] = json!({"time_us": time_us, "algbw": algbw, "busbw": busbw, "wrong": timing.wrong, "samples_us": timing.samples_us, "cpu_us": timing.cpu_us});
            self.bus_rates.push(busbw);
            self.wrong += timing.wrong.unwrap_or(0);
        }
        self.print(text, object);
    }

    /// Says whether every result was right.
    pub fn end(self, footprint: Option<Footprint>) -> bool {
        let (wrong, busbw) = (self.wrong, mean(&self.bus_rates));
        let verdict = if wrong == 0 { "OK" } else { "FAILED" };
        self.print(
            format!(
                "# Out of bounds values : {wrong} {verdict}\n# Avg bus bandwidth    : {busbw:.4}"
            ),
            json!({"wrong": wrong, "avg_busbw": busbw}),
        );
        if let Some(Footprint { server_bytes, idle_core_percent }) = footprint {
            let mib = server_bytes as f64 / f64::from(1 << 20);
            self.print(
                format!("# Working memory       : {mib:.1} MiB a server\n# An idle rank         : {idle_core_percent:.2}% of a core"),
                json!({"server_working_bytes": server_bytes, "idle_core_percent": idle_core_percent}),
            );
        }
        wrong == 0
    }

    fn print(&self, text: String, object: serde_json::Value) {
        if self.is_printed {
            let line = if self.args.json { object.to_string() } else { text };
            // A reader that has gone, as `head` does, is no reason to leave the other ranks waiting.
            let _ = writeln!(std::io::stdout(), "{line}");
        }
    }
}
