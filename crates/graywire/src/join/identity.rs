//! What tells one job from another, so that no process takes a rank in a job that is not its own.
//!
//! | A job that has | is found by | and refuses |
//! |---|---|---|
//! | A key | That, and the master's port | A process of another [launch](launch_of) |
//! | No key, but a launch | That, and its name, port and size | |
//! | Neither | Its name, port and size | A second process for a rank, and one that [another program](Origin::may_join) started |
//!
//! Any job that no launcher started also looks for [rivals](super::rivals).

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use graywire_store::Client;
use graywire_wire::Rank;
use parking_lot::Mutex;

use super::Countdown;
use super::attempts::NEXT;
use super::host::{digest, network_namespace};
use super::membership::{JobMembership, ROSTER, compare_launches};
use super::origin::Origin;
use super::runtime_dir::RuntimeDir;
use crate::error::During;
use crate::fork::Unshared;
use crate::{Error, Settings};

/// The directory entry that names the launch.
pub const LAUNCH: &str = "launch";

/// How many times this process has joined a job of each name, as each rank, with no key. To join
/// again is to start a new job, even while the last one's other ranks are still leaving.
static JOINS: Mutex<BTreeMap<(String, Rank), u32>> = Mutex::new(BTreeMap::new());

/// What the job's runtime directory is called.
pub fn job_name(settings: &Settings) -> u64 {
    let name = match settings.key {
        Some(key) => format!("{:x}", key.tag("home", &[&settings.master_port.to_le_bytes()])),
        None => {
            let Settings { job, launch, master_port, size, .. } = settings;
            let name = format!("{job:?} {launch:?} {master_port} {size}");
            let mut joins = JOINS.lock();
            let count = joins.entry((name.clone(), settings.rank)).or_default();
            *count += 1;
            format!("{name} {count}")
        }
    };
    digest(format!("{name} {}", network_namespace()).as_bytes())
}

/// What all processes of a job must agree on. One that has no launch says so, or it would pass for any.
///
/// The name that Slurm gave stands in for a launch, but not in an `attempt`, whose nodes may come from several
/// allocations. Two jobs may take the same next one, though, so there the name counts.
pub fn launch_of<'a>(settings: &'a Settings, attempt: Option<&str>) -> &'a str {
    let name = settings
        .job
        .as_deref()
        .filter(|_| attempt.is_none() || settings.attempt.as_deref() == Some(NEXT));
    settings.launch.as_deref().or(name).unwrap_or("none")
}

/// Refuses a job of another launch than its `own` before anything is claimed. A process that was given none does not
/// claim to have none, or it could take an empty store from the job that is to refill it.
pub fn check_launch(
    store: &Client,
    settings: &Settings,
    own: &str,
    countdown: Countdown,
) -> Result<(), Error> {
    let found = store
        .read_each([ROSTER, LAUNCH].map(String::from), countdown.rest())
        .during("claiming a rank")?;
    let text = |bytes: &Vec<u8>| String::from_utf8_lossy(bytes).into_owned();
    let first =
        found[0].as_deref().and_then(JobMembership::launch_in).or(found[1].as_ref().map(text));
    first.map_or(Ok(()), |first| compare_launches(&first, own)).map_err(Error::Settings)?;
    if settings.launch.is_none() {
        return Ok(());
    }
    let first = store.claim(LAUNCH, own.as_bytes(), countdown.rest()).during("claiming a rank")?;
    compare_launches(&text(&first), own).map_err(Error::Settings)
}

/// In a job that nothing identifies, a lock on this rank. Call it inside the gate. `is_first` says that
/// the job has no other process. It fails with `ResourceBusy` if the job seems to be another.
pub fn hold_rank(
    runtime_dir: &RuntimeDir,
    settings: &Settings,
    is_first: bool,
) -> io::Result<Option<Unshared<File>>> {
    if settings.key.is_some() || settings.launch.is_some() {
        return Ok(None);
    }
    let Settings { rank, master_port, .. } = *settings;
    let (record, own) = (runtime_dir.open("launcher")?, Origin::of_this_process(rank));
    if is_first {
        write(&record, own)?;
    }
    let first = read(&record)?.ok_or(ErrorKind::InvalidData)?;
    let lock = Unshared::new(runtime_dir.open(&format!("rank-{rank}"))?);
    let problem = if lock.try_lock().is_err() {
        format!("another process is rank {rank} of a job with port {master_port}")
    } else if !own.may_join(first, read(&lock)?) {
        format!("process {} has started a job with port {master_port}", first.launcher)
    } else {
        return write(&lock, own).map(|()| Some(lock));
    };
    let advice = "give each job a name of its own in GRAYWIRE_JOB, the same on all its ranks";
    Err(io::Error::new(ErrorKind::ResourceBusy, format!("{problem}; {advice}")))
}

fn write(file: &File, origin: Origin) -> io::Result<()> {
    file.write_all_at(&postcard::to_allocvec(&origin).map_err(io::Error::other)?, 0)
}

/// `None` if nothing has been written.
fn read(file: &File) -> io::Result<Option<Origin>> {
    let mut bytes = [0; 128];
    let length = file.read_at(&mut bytes, 0)?;
    Ok(postcard::from_bytes(&bytes[..length]).ok())
}
