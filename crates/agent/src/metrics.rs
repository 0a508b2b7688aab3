//! The agent's metrics, in Prometheus's text format.

use std::fmt::Write;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc;
use std::time::Duration;

use graywire_exporter::label;

use crate::watched::Watched;
use crate::{STATE_BYTES, log};

type Metric = (&'static str, &'static str, fn(&Watched) -> f64);

const OF_PORTS: [Metric; 11] = [
    ("link_sick", "1 while there is a verdict against the link.", |it| it.told.is_some().into()),
    ("link_loss_ratio", "The share of frames lost, according to that verdict.", |it| {
        it.told.map_or(0.0, |(fault, _)| f64::from(fault.loss_ppm) / 1e6)
    }),
    ("link_out", "1 while the port is out of routing wherever there is a better way.", |it| {
        it.handles.is_avoided.into()
    }),
    ("neighbour", "1 if an agent answers at the other end.", |it| {
        it.port.neighbour().is_some().into()
    }),
    ("link_watched", "1 while jobs are told that they need not probe the link.", |it| {
        it.trial.is_watched().into()
    }),
    ("colouring", "1 if traffic is counted by colour.", |it| it.port.is_colouring().into()),
    ("counters_disagree", "1 if the interfaces' counters are ignored.", |it| {
        it.port.counters_disagree().into()
    }),
    ("verdicts_total", "Times that the link was found faulty.", |it| it.totals.verdicts as f64),
    ("rounds_total", "Comparisons of the two ends' counts.", |it| it.totals.rounds as f64),
    ("excused_rounds_total", "Those in which either machine discarded frames itself.", |it| {
        it.totals.excused_rounds as f64
    }),
    ("rejected_total", "Packets that were malformed, or sealed with another key.", |it| {
        it.totals.rejected as f64
    }),
];
/// The label of each entry in `Totals::counted`.
const COUNTS: [&str; 4] = ["probes", "colours", "counters", "nic-errors"];

/// Scrapes wait here for the detector's thread, which answers each with the text.
pub type Scrapes = mpsc::Receiver<mpsc::Sender<String>>;

/// Anyone may have taken the port, so it waits for that to be free. `more` gives the metrics
/// that another thread keeps.
pub fn serve(
    address: SocketAddr,
    more: impl Fn() -> String + Send + 'static,
) -> io::Result<Scrapes> {
    let mut listener = match TcpListener::bind(address) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
            log(format_args!("no metrics until {address} is free"));
            None
        }
        listener => Some(listener?),
    };
    let (scrapes, waiting) = mpsc::channel();
    let serve = move || {
        let listener = loop {
            match listener.take().or_else(|| TcpListener::bind(address).ok()) {
                Some(listener) => break listener,
                None => std::thread::sleep(Duration::from_secs(1)),
            }
        };
        log(format_args!("serving http://{}/metrics", listener.local_addr().unwrap_or(address)));
        graywire_exporter::serve(&listener, || {
            let (answer, text) = mpsc::channel();
            let _ = scrapes.send(answer);
            text.recv().unwrap_or_default() + more().as_str()
        })
    };
    std::thread::Builder::new().name("metrics".into()).spawn(serve)?;
    Ok(waiting)
}

/// The text of a scrape.
#[derive(Default)]
pub struct Exposition(pub String);

impl Exposition {
    /// Each sample has its labels, with no braces.
    pub fn family(&mut self, name: &str, help: &str, samples: impl Iterator<Item = (String, f64)>) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let name = format!("graywire_agent_{name}");
        let _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}");
        for (labels, value) in samples {
            let labels = if labels.is_empty() { labels } else { format!("{{{labels}}}") };
            let _ = writeln!(self.0, "{name}{labels} {value}");
        }
    }
}

pub fn expose(ports: &[Watched], subscribers: usize) -> String {
    let mut text = Exposition::default();
    let label = |it: &Watched| label("interface", &it.interface.name);
    for (name, help, value) in [
        ("state_bytes", "The detector's state, were there 128 ports.", STATE_BYTES),
        ("subscribers", "Programs, such as ranks, that are told of verdicts.", subscribers),
    ] {
        text.family(name, help, std::iter::once((String::new(), value as f64)));
    }
    for (name, help, value) in OF_PORTS {
        text.family(name, help, ports.iter().map(|it| (label(it), value(it))));
    }
    for (which, name, help) in [
        (0, "frames_total", "Frames sent, by each count; for nic-errors, frames received."),
        (1, "lost_frames_total", "Those of them that were taken for lost."),
        (
            2,
            "late_frames_total",
            "Frames that arrived after all, or that only the receiver counted.",
        ),
    ] {
        let samples = ports.iter().flat_map(|it| {
            let labels = move |count| format!("{},count=\"{count}\"", label(it));
            COUNTS.into_iter().map(labels).zip(it.totals.counted.map(|pair| pair[which] as f64))
        });
        text.family(name, help, samples);
    }
    text.0
}
