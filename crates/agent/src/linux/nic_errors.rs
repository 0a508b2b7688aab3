//! The counts of corrupt frames that a real NIC keeps.
//!
//! They need no neighbour, and they cover traffic that bypasses the kernel, such as RDMA. So the frames that
//! they are divided by must cover it too, or a healthy link's errors would be set against a trickle of
//! kernel traffic. One bad frame shows in several counters, so of each kind the largest change is taken.
//!
//! Reading them may wait for the NIC's firmware, so it is done on a thread of its own.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use super::sys;

/// A verdict takes four readings with errors.
const INTERVAL: Duration = Duration::from_millis(24);

/// Files under the interface's directory, and under each of its RDMA ports'.
const FRAME_FILES: [&str; 2] = ["statistics/rx_packets", "counters/port_rcv_packets"];
const ERROR_FILES: [&str; 3] =
    ["statistics/rx_crc_errors", "counters/port_rcv_errors", "hw_counters/rx_icrc_encapsulated"];
/// What `ethtool -S` calls them, in the drivers of NVIDIA, Broadcom, Intel and Solarflare.
const FRAME_NAMES: [&str; 5] =
    ["rx_packets_phy", "rx_total_frames", "rx_unicast.nic", "port.rx_unicast", "port_rx_packets"];
const ERROR_NAMES: [&str; 7] = [
    "rx_crc_errors_phy",
    "rx_fcs_err_frames",
    "rx_crc_errors.nic",
    "port.rx_crc_errors",
    "rx_symbol_err_phy",
    "rx_fec_uncorrectable_blocks",
    "fec_uncorrected_errors",
];

const ETHTOOL_GSET: u32 = 0x01;
const ETHTOOL_GSTRINGS: u32 = 0x1b;
const ETHTOOL_GSTATS: u32 = 0x1d;
const ETHTOOL_GSSET_INFO: u32 = 0x37;
const ETH_SS_STATS: u32 = 1;
const NAME_BYTES: usize = 32;

/// What one NIC received since it was last read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrivals {
    pub index: u32,
    pub frames: u32,
    pub corrupt: u32,
    /// Whether the driver counts all that the wire brings, and not only what reaches the kernel.
    pub is_all: bool,
}

/// The thread's handle. It ends when this is dropped.
pub struct NicErrors {
    lists: mpsc::Sender<Vec<(u32, String)>>,
    pub arrivals: mpsc::Receiver<Arrivals>,
}

impl NicErrors {
    /// `sysfs` is the directory of interfaces, `/sys/class/net`.
    pub fn start(sysfs: PathBuf) -> std::io::Result<Self> {
        let ((lists, changes), (results, arrivals)) = (mpsc::channel(), mpsc::sync_channel(1024));
        let poll = move || {
            let mut nics: Vec<Nic> = Vec::new();
            loop {
                let wait = if nics.is_empty() { Duration::MAX } else { INTERVAL };
                match changes.recv_timeout(wait) {
                    Ok(list) => {
                        nics = Vec::into_iter(list).filter_map(|it| Nic::open(&sysfs, it)).collect()
                    }
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                }
                nics.iter_mut().for_each(|nic| _ = results.try_send(nic.read()));
            }
        };
        std::thread::Builder::new().name("nic-errors".into()).spawn(poll)?;
        Ok(Self { lists, arrivals })
    }

    /// Sets the interfaces to read, by index and name. Those with no hardware are passed over.
    pub fn watch(&self, interfaces: Vec<(u32, String)>) {
        let _ = self.lists.send(interfaces);
    }
}

enum Source {
    File(PathBuf),
    /// A place in the driver's list of statistics.
    Driver(usize),
}

struct Counter {
    source: Source,
    is_error: bool,
    last: Option<u64>,
}

struct Nic {
    index: u32,
    name: String,
    counters: Vec<Counter>,
    driver_statistics: usize,
}

impl Nic {
    fn open(sysfs: &Path, (index, name): (u32, String)) -> Option<Self> {
        let home = sysfs.join(&name);
        let number = |file| read_number(&home.join(file));
        // A sysfs that was mounted in another network namespace describes other interfaces.
        if !home.join("device").exists() || number("ifindex") != Some(index.into()) {
            return None;
        }
        let rdma_port = format!("ports/{}", number("dev_port").unwrap_or(0) + 1);
        let rdma = fs::read_dir(home.join("device/infiniband")).into_iter().flatten().flatten();
        let folders: Vec<_> =
            rdma.map(|it| it.path().join(&rdma_port)).chain([home.clone()]).collect();
        let names = driver_names(&name).unwrap_or_default();
        let mut counters = Vec::new();
        for (files, wanted, is_error) in
            [(&FRAME_FILES[..], &FRAME_NAMES[..], false), (&ERROR_FILES, &ERROR_NAMES, true)]
        {
            let paths = folders.iter().flat_map(|it| files.iter().map(|file| it.join(file)));
            let places = (0..names.len()).filter(|&at| wanted.contains(&names[at].as_str()));
            let sources =
                paths.filter(|it| it.exists()).map(Source::File).chain(places.map(Source::Driver));
            counters.extend(sources.map(|source| Counter { source, is_error, last: None }));
        }
        Some(Self { index, name, counters, driver_statistics: names.len() })
    }

    fn read(&mut self) -> Arrivals {
        let asks_driver = self.counters.iter().any(|it| matches!(it.source, Source::Driver(_)));
        let values =
            asks_driver.then(|| driver_values(&self.name, self.driver_statistics)).flatten();
        let (mut good, mut corrupt) = (0, 0);
        for counter in &mut self.counters {
            let now = match &counter.source {
                Source::File(path) => read_number(path),
                Source::Driver(at) => values.as_ref().and_then(|it| it.get(*at).copied()),
            };
            let then = std::mem::replace(&mut counter.last, now);
            let change = now.zip(then).map_or(0, |(now, then)| now.saturating_sub(then));
            let largest = if counter.is_error { &mut corrupt } else { &mut good };
            *largest = change.try_into().unwrap_or(u32::MAX).max(*largest);
        }
        let is_all =
            self.counters.iter().any(|it| !it.is_error && matches!(it.source, Source::Driver(_)));
        Arrivals { index: self.index, frames: good.saturating_add(corrupt), corrupt, is_all }
    }
}

fn read_number(path: &Path) -> Option<u64> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// Runs an ethtool command whose request is `words`, and gives the `extra` bytes that follow them too.
fn ethtool(interface: &str, words: &[u32], extra: usize) -> Option<Vec<u8>> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).ok()?;
    let mut data: Vec<u8> = words.iter().flat_map(|word| word.to_ne_bytes()).collect();
    data.resize(data.len() + extra, 0);
    sys::ethtool(socket, interface, &mut data).ok().map(|()| data)
}

/// The link's speed in bits a second, if its driver knows.
pub fn speed(interface: &str) -> Option<u64> {
    let command = ethtool(interface, &[ETHTOOL_GSET], 40)?;
    let half = |at: usize| u64::from(u16::from_ne_bytes([command[at], command[at + 1]]));
    let megabits = half(12) | half(28) << 16;
    (1..u32::MAX.into()).contains(&megabits).then_some(megabits * 1_000_000)
}

fn driver_names(interface: &str) -> Option<Vec<String>> {
    let sets = (1_u64 << ETH_SS_STATS).to_ne_bytes();
    let [low, high] = bytemuck::cast::<_, [u32; 2]>(sets);
    let info = ethtool(interface, &[ETHTOOL_GSSET_INFO, 0, low, high], 4)?;
    let count = u32::from_ne_bytes(*info.last_chunk()?);
    let names =
        ethtool(interface, &[ETHTOOL_GSTRINGS, ETH_SS_STATS, count], count as usize * NAME_BYTES)?;
    let name = |bytes| String::from_utf8_lossy(bytes).trim_end_matches('\0').to_owned();
    Some(names[12..].chunks(NAME_BYTES).map(name).collect())
}

/// `None` if there are no longer `count` of them, since their places have then moved.
fn driver_values(interface: &str, count: usize) -> Option<Vec<u64>> {
    let answer = ethtool(interface, &[ETHTOOL_GSTATS, count as u32], 8 * count)?;
    let values = answer[8..].as_chunks().0.iter().copied().map(u64::from_ne_bytes);
    (answer[4..8] == (count as u32).to_ne_bytes()).then(|| values.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_are_set_against_rdma_traffic_and_counted_once() {
        let sysfs = tempfile::tempdir().unwrap();
        let write = |file: &str, value: u64| {
            let path = sysfs.path().join("fake0").join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{value}\n")).unwrap();
        };
        let count = |kernel, rdma, errors| {
            write("statistics/rx_packets", kernel);
            write("statistics/rx_crc_errors", errors);
            write("device/infiniband/mlx5_0/ports/1/counters/port_rcv_packets", rdma);
            write("device/infiniband/mlx5_0/ports/1/counters/port_rcv_errors", errors);
        };
        write("ifindex", 9);
        assert!(Nic::open(sysfs.path(), (9, "fake0".into())).is_none());
        count(50, 7000, 40);
        assert!(Nic::open(sysfs.path(), (8, "fake0".into())).is_none());
        let mut nic = Nic::open(sysfs.path(), (9, "fake0".into())).unwrap();
        assert_eq!(nic.read(), Arrivals { index: 9, frames: 0, corrupt: 0, is_all: false });
        count(60, 307_000, 43);
        assert_eq!(nic.read(), Arrivals { index: 9, frames: 300_003, corrupt: 3, is_all: false });
        count(0, 0, 0);
        assert_eq!(nic.read(), Arrivals { index: 9, frames: 0, corrupt: 0, is_all: false });
    }
}
