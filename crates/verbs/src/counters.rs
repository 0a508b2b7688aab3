//! The losses that a port has counted. An RDMA NIC repairs them unseen, so nothing else shows them.
//!
//! They count all of the port's queue pairs, other programs' too, and drops in full queues.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use graywire_wire::Direction;

use crate::port::Port;

/// Soft-RoCE's name for each, and then those of mlx5, which come from its documents.
const NAMES: [(Direction, &[&str]); 2] = [
    (Direction::Up, &["rcvd_seq_err", "packet_seq_err", "local_ack_timeout_err"]),
    (Direction::Down, &["out_of_seq_request", "out_of_sequence"]),
];

pub(crate) struct LossCounters {
    /// For each way, the files that this port has, and their last sum.
    ways: [(Direction, Vec<File>, u64); 2],
}

impl LossCounters {
    pub fn of(port: &Port) -> Self {
        let Port { device, number, .. } = port;
        Self::within(format!("/sys/class/infiniband/{device}/ports/{number}/hw_counters").into())
    }

    fn within(folder: PathBuf) -> Self {
        let files = |names: &[&str]| {
            names.iter().filter_map(|name| File::open(folder.join(name)).ok()).collect()
        };
        let mut counters = Self { ways: NAMES.map(|(way, names)| (way, files(names), 0)) };
        counters.read();
        counters
    }

    /// Whether the port has any of them, for each way.
    pub fn exist(&self) -> bool {
        self.ways.iter().all(|(_, files, _)| !files.is_empty())
    }

    /// How many losses there have been each way since the last reading. It may block.
    pub fn read(&mut self) -> [(Direction, u64); 2] {
        let count = |file: &File| {
            let mut text = [0; 32];
            let length = file.read_at(&mut text, 0).ok()?;
            str::from_utf8(&text[..length]).ok()?.trim().parse::<u64>().ok()
        };
        self.ways.each_mut().map(|(way, files, last)| {
            let sum = files.iter().map(count).sum::<Option<u64>>().unwrap_or(*last);
            (*way, sum.saturating_sub(std::mem::replace(last, sum)))
        })
    }
}

#[test]
fn only_new_losses_are_reported() {
    let folder = tempfile::tempdir().unwrap();
    let set = |name, text| std::fs::write(folder.path().join(name), text).unwrap();
    set("packet_seq_err", "70\n");
    assert!(!LossCounters::within(folder.path().into()).exist());
    set("out_of_sequence", "5\n");
    let mut counters = LossCounters::within(folder.path().into());
    assert!(counters.exist());
    set("packet_seq_err", "73\n");
    assert_eq!(counters.read(), [(Direction::Up, 3), (Direction::Down, 0)]);
    set("packet_seq_err", "");
    set("out_of_sequence", "0\n");
    assert_eq!(counters.read(), [(Direction::Up, 0), (Direction::Down, 0)]);
    set("packet_seq_err", "73\n");
    set("out_of_sequence", "1\n");
    assert_eq!(counters.read(), [(Direction::Up, 0), (Direction::Down, 1)]);
}
