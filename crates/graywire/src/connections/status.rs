//! Shows one machine's processes to `graywire status`, as a job of one server that is called `nccl`.
//!
//! They have no ranks and no key in common, so each takes the first free number in their runtime directory, and the key
//! that the first of them left there. A session cannot tell which end of a rail is at fault, so an interface is shown
//! as silent only if it works toward no peer, and as slow only if it is so toward all.

use std::io;
use std::net::Ipv4Addr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::symlink;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::mpsc;
use std::time::Duration;

use graywire_control::{
    ControlEndpoint, ControlSocket, LinkUse, NCCL_JOB, NicPlace, Overview, Question, Vitals,
};
use graywire_engine::{GroupId, GroupSnapshot, NicCounters, NicLoad, Snapshot};
use graywire_net::interface::Interface;
use graywire_os::fork::Unshared;
use graywire_os::host;
use graywire_os::private_dir::private_root;
use graywire_watch::far_ends::far_ends;
use graywire_wire::{Key, MAX_RANKS, Rank, Verdict};

use super::commands::{Command, Commands};
use super::session::Session;
use crate::{Settings, fresh_key, now};

const PATIENCE: Duration = Duration::from_millis(200);

/// The state of this process's interfaces, which are numbered from 0.
pub(super) fn snapshot<'a>(
    sessions: impl Iterator<Item = &'a Session>,
    interfaces: usize,
) -> Snapshot {
    let sessions = Vec::from_iter(sessions.filter(|it| it.is_in_use()));
    let loads = Vec::from_iter(sessions.iter().map(|it| it.multipath.loads(now())));
    let mut snapshot = Snapshot::default();
    for (index, link) in (0..interfaces).zip(0..) {
        let rails = || sessions.iter().map(|it| &it.rails[index]);
        let is_working = rails().any(|it| it.is_working);
        let from_agent = sessions.iter().find_map(|session| {
            let (health, own) = (session.multipath.health(), session.rails[index].nic);
            let found = health.verdicts().find(|(it, _)| it.link == own && it.fault.is_some())?;
            Some((found, health.is_in_service(own)))
        });
        let silence = rails().find_map(|it| Some(((it.verdict(), it.silent_since?), false)));
        if let Some(((verdict, since), is_in_service)) =
            from_agent.or(silence.filter(|_| !is_working))
        {
            snapshot.faulty.push((Verdict { link, ..verdict }, since));
            snapshot.excluded.extend((!is_in_service).then_some(link));
        }
        let own = || loads.iter().map(|it| &it[index]);
        let measured = own().filter(|it| !it.delivery_time.is_zero());
        let is_slow =
            measured.map(|it| it.troubled_paths.iter().any(|path| !path.1)).min() == Some(true);
        snapshot.nics.push(NicLoad {
            nic: link,
            recent_bytes: own().map(|it| it.recent_bytes).sum(),
            delivery_time: own().map(|it| it.delivery_time).max().unwrap_or_default(),
            troubled_paths: Vec::from_iter(is_slow.then_some((link, false))),
        });
    }
    sessions.iter().for_each(|it| {
        snapshot.count(&NicCounters::of_each(it.multipath.carriers().iter().map(|it| it as _)))
    });
    snapshot
}

/// Answers on loopback for as long as the result is kept.
pub(super) fn serve(
    settings: &Settings,
    interfaces: &[Interface],
    commands: Commands,
) -> io::Result<(ControlEndpoint, Unshared<UnixDatagram>)> {
    let (key, rank, place) = enrol(settings)?;
    let own = Vitals {
        rank,
        size: rank + 1,
        host: nix::unistd::gethostname()?.to_string_lossy().into(),
        pid: std::process::id(),
        interfaces: interfaces.iter().map(|it| it.name.clone()).collect(),
        far_ends: Default::default(),
        monitor: None,
        now: now(),
        snapshot: None,
        tally: Default::default(),
    };
    let socket =
        ControlSocket::bind(Ipv4Addr::LOCALHOST.into(), "")?.with_interfaces(&own.interfaces);
    let answer = move |question| {
        let (reply, replies) = mpsc::channel();
        commands.post(Command::Inspect(reply));
        let mut snapshot = replies.recv_timeout(PATIENCE).ok()?;
        match question {
            Question::Vitals => {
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
                postcard::to_allocvec(&Vitals {
                    far_ends: far_ends(),
                    now: now(),
                    snapshot: Some(snapshot),
                    ..own.clone()
                })
                .ok()
            }
            Question::Overview => {
                let place = |rail| NicPlace { server: 0, rail, owner: rank, interface: rail };
                let overview = Overview {
                    homes: vec![0; own.size as usize],
                    nics: (0..own.interfaces.len() as u32).map(place).collect(),
                    faulty: snapshot
                        .faulty
                        .iter()
                        .map(|&(it, since)| (it, now() - since))
                        .collect(),
                    excluded: snapshot.excluded,
                    spreads: true,
                    is_under_nccl: true,
                    ..Overview::default()
                };
                postcard::to_allocvec(&overview).ok()
            }
            Question::Uses => {
                let mut uses =
                    LinkUse::all_needed(&own.interfaces, "links cannot be drained under NCCL");
                for (link, it) in (0..).zip(&mut uses) {
                    it.is_used = !snapshot.excluded.contains(&link);
                    it.objection.take_if(|_| !it.is_used);
                }
                postcard::to_allocvec(&uses).ok()
            }
            _ => None,
        }
    };
    Ok((socket.open(Some(NCCL_JOB), Some(rank), key, String::new(), answer)?, place))
}

/// The job's key on this machine, and a number that is this process's while it holds the socket.
fn enrol(settings: &Settings) -> io::Result<(Key, Rank, Unshared<UnixDatagram>)> {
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
