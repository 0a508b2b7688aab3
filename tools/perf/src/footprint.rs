//! What a rank costs apart from time, as the kernel counts it.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use graywire::{Communicator, Op};
use nix::time::{ClockId, clock_gettime};

use crate::Error;

const IDLE: Duration = Duration::from_secs(3);

/// The worst of any server or rank.
pub struct Footprint {
    pub server_bytes: i64,
    pub idle_core_percent: f64,
}

impl Footprint {
    pub fn measure(world: &Communicator, own_bytes: u64) -> Result<Self, Error> {
        let layout = world.layout();
        let mut servers = vec![0; layout.servers() as usize];
        servers[layout.server_of(world.rank()) as usize] = own_bytes as i64;
        world.all_reduce(&mut servers, Op::Sum)?;

        let (start, before) = (Instant::now(), cpu_time()?);
        std::thread::sleep(IDLE);
        let mut percent = [100.0 * (cpu_time()? - before).div_duration_f64(start.elapsed())];
        world.all_reduce(&mut percent, Op::Max)?;
        Ok(Self {
            server_bytes: servers.into_iter().max().unwrap_or(0),
            idle_core_percent: percent[0],
        })
    }
}

/// The processor time that all this process's threads have taken.
pub fn cpu_time() -> io::Result<Duration> {
    Ok(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?.into())
}

/// All of this process's private memory, and all pages of its shared heap. The heap keeps its pages
/// for many seconds after their last use, so this is its recent peak.
pub fn own_bytes() -> io::Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let field = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    let kib = field.and_then(|field| field.split_whitespace().next()?.parse::<u64>().ok());
    let mut bytes = kib.ok_or(io::ErrorKind::Unsupported)? << 10;
    for entry in fs::read_dir("/proc/self/fd")? {
        let path = entry?.path();
        if fs::read_link(&path).is_ok_and(|file| file.to_string_lossy().starts_with("/memfd:")) {
            bytes += fs::metadata(&path)?.blocks() * 512;
        }
    }
    Ok(bytes)
}
