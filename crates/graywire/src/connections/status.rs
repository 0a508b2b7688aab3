//! Shows one machine's processes to `graywire status`, as a job of one server that is called `nccl`.
//!
//! They have no ranks and no key in common, so each takes the first free number in their runtime directory, and the key
//! that the first of them left there. A drain is the machine's, so one of them is told, and it tells the rest.

use std::io;
use std::net::Ipv4Addr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::symlink;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use graywire_control::{
    ControlEndpoint, ControlSocket, NCCL_JOB, NicPlace, Overview, Question, Vitals,
};
use graywire_engine::{GroupId, GroupSnapshot};
use graywire_os::fork::Unshared;
use graywire_os::host;
use graywire_os::private_dir::private_root;
use graywire_os::tuning::LINGER;
use graywire_watch::far_ends::far_ends;
use graywire_wire::{Key, MAX_RANKS, Rank};
use parking_lot::Mutex;

use super::driver::Driver;
use crate::{Settings, fresh_key, now};

const PATIENCE: Duration = Duration::from_millis(200);

/// The job's key on this machine, and a number that is this process's while it holds the socket.
type Place = (Key, Rank, Unshared<UnixDatagram>);

/// Answers on loopback for as long as the result is kept.
pub(super) fn serve(
    (key, rank, place): Place,
    interfaces: &[String],
    driver: Arc<Mutex<Driver>>,
) -> io::Result<(ControlEndpoint, Unshared<UnixDatagram>)> {
    let own = Vitals {
        rank,
        size: rank + 1,
        host: nix::unistd::gethostname()?.to_string_lossy().into(),
        pid: std::process::id(),
        interfaces: interfaces.into(),
        far_ends: Default::default(),
        monitor: None,
        now: now(),
        snapshot: None,
        tally: Default::default(),
    };
    let socket =
        ControlSocket::bind(Ipv4Addr::LOCALHOST.into(), "")?.with_interfaces(&own.interfaces);
    let answer = move |question| answer(&own, &driver, question);
    Ok((socket.open(Some(NCCL_JOB), Some(rank), key, String::new(), answer)?, place))
}

/// The driver is held only for as long as it takes to copy its state.
fn answer(own: &Vitals, driver: &Mutex<Driver>, question: Question) -> Option<Vec<u8>> {
    let driver = || driver.try_lock_for(PATIENCE);
    match question {
        Question::Vitals => {
            let (mut snapshot, tally) = driver()?.snapshot();
            snapshot.groups.push(GroupSnapshot {
                group: GroupId::WORLD,
                epoch: 0,
                joined: true,
                voted: true,
                called: 0,
                committed: 0,
                step: None,
                waiting_since: None,
                awaited_peer: None,
            });
            let (far_ends, snapshot) = (far_ends(), Some(snapshot));
            postcard::to_allocvec(&Vitals { far_ends, now: now(), snapshot, tally, ..own.clone() })
                .ok()
        }
        Question::Overview => {
            let (snapshot, _) = driver()?.snapshot();
            let place = |rail| NicPlace { server: 0, rail, owner: own.rank, interface: rail };
            let overview = Overview {
                homes: vec![0; own.size as usize],
                nics: (0..own.interfaces.len() as u32).map(place).collect(),
                faulty: snapshot.faulty.iter().map(|&(it, since)| (it, now() - since)).collect(),
                excluded: snapshot.excluded,
                spreads: true,
                is_under_nccl: true,
                ..Overview::default()
            };
            postcard::to_allocvec(&overview).ok()
        }
        Question::Uses => postcard::to_allocvec(&driver()?.uses()).ok(),
        Question::Drain { link, drained, version } => {
            driver()?.drain(link as usize, drained, version);
            Some(Vec::new())
        }
        Question::Keep { link } => {
            let keeper = driver()?.keeper(link as usize);
            let kept = keeper.map(|keep| keep().map_err(|it| it.to_string())).transpose();
            postcard::to_allocvec(&kept).ok()
        }
        Question::Record => {
            let (report, written) = mpsc::channel();
            driver()?.write_record(move |path| drop(report.send(path)));
            let path = written.recv_timeout(LINGER).ok()?.map_err(|error| error.to_string());
            postcard::to_allocvec(&path.map(|path| path.display().to_string())).ok()
        }
        _ => None,
    }
}

pub(super) fn enrol(settings: &Settings) -> io::Result<Place> {
    let job = format!("{:?} {} {}", settings.job, settings.master_port, host::network_namespace());
    let secret = users_secret()?;
    let key = Key(bytemuck::cast(["nccl", "nccl 2"].map(|it| secret.tag(it, &[job.as_bytes()]))));
    let take = |rank: Rank| {
        let name = format!("gw-nccl/{:x}", key.tag("place", &[&rank.to_le_bytes()]));
        let place = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name).ok()?).ok()?;
        Some((key, rank, Unshared::new(place)))
    };
    (0..MAX_RANKS).find_map(take).ok_or(io::ErrorKind::AddrInUse.into())
}

/// It is kept as a link's target in the private directory, since a link is made whole or not at all.
fn users_secret() -> io::Result<Key> {
    let path = private_root()?.join("nccl-secret");
    let _ = symlink(hex::encode(fresh_key().map_err(io::Error::other)?.0), &path);
    Ok(crate::derive_key(&path.read_link()?.to_string_lossy()))
}
