//! How a rank shows all of its machine which cables it has.
//!
//! Jobs that are another user's, or in another network namespace, obey none of this user's drains
//! and give nobody their keys. So for each of its interfaces a rank listens on an abstract socket,
//! whose name anyone can read, even while the rank is stopped. Whoever can connect to one is told
//! which links the job still uses.
//!
//! Anyone can make such a name. All that it can do is to keep a cable from being called free.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::time::{Duration, Instant};

use graywire_os::cables::{self, Cable, Sharing};
use graywire_os::fork::Unshared;
use graywire_os::local;
use graywire_os::tuning::{MAX_READS, SHORT_PATIENCE};
use graywire_settings::fresh_key;
use nix::sys::socket::{MsgFlags, SockType, send};
use nix::unistd::geteuid;

use crate::discovery::MAX_KNOCKS;
use crate::listener::listed_name;
use crate::{LinkUse, OtherJob, Reach, device};

const PREFIX: &str = "gw-nic/";
/// No job can have this name.
const UNSEEN_JOB: &str = "(unseen)";
/// Enough for an answer about 64 links.
const MAX_ANSWER_BYTES: usize = 16 << 10;

/// One rank's use of one interface.
#[derive(Clone, Debug)]
pub struct Nameplate {
    user: u32,
    job: String,
    pid: u32,
    /// Random, so that no other user can take the socket's name first.
    salt: String,
    pub cable: Cable,
    pub interface: String,
}

impl Nameplate {
    /// Those of a rank of this `job`.
    pub fn put_up(job: &str, interfaces: &[String]) -> io::Result<Vec<Unshared<UnixListener>>> {
        let cables = if interfaces.is_empty() { BTreeMap::new() } else { cables::all() };
        let devices = BTreeSet::from_iter(interfaces.iter().map(|it| device(it)));
        let listen = |(interface, cable): (&String, &Cable)| {
            let plate = Self {
                user: geteuid().as_raw(),
                job: job.into(),
                pid: std::process::id(),
                salt: hex::encode(&fresh_key().map_err(io::Error::other)?.0[..8]),
                cable: cable.clone(),
                interface: interface.clone(),
            };
            let address = SocketAddr::from_abstract_name(plate.name())?;
            let listener = Unshared::new(UnixListener::bind_addr(&address)?);
            listener.set_nonblocking(true).map(|()| listener)
        };
        let real = devices.into_iter().filter(|&it| it != "lo");
        real.filter_map(|it| cables.get_key_value(it)).map(listen).collect()
    }

    /// Gives the job's `uses` to the other users who wait at this `listener`. It never blocks on them.
    pub fn answer(listener: &UnixListener, uses: impl FnOnce() -> Option<Vec<u8>>) {
        let callers = std::iter::from_fn(|| Some(listener.accept().ok()?.0)).take(MAX_READS);
        let uses = LazyCell::new(uses);
        for caller in callers.filter(|it| !local::is_same_user(it)) {
            let flags = MsgFlags::MSG_NOSIGNAL | MsgFlags::MSG_DONTWAIT;
            let _ = uses.as_ref().map(|it| send(caller.as_raw_fd(), it, flags));
        }
    }

    /// This user's in this namespace, and everyone else's.
    pub fn here() -> io::Result<[Vec<Self>; 2]> {
        let (all, prefix) = (local::listeners(PREFIX)?, format!("{PREFIX}{}/", geteuid()));
        let own =
            BTreeSet::from_iter(local::names_after(&prefix)?.iter().map(|it| prefix.clone() + it));
        let foreign = all.difference(&own).filter_map(|it| Self::parse(it)).collect();
        Ok([own.iter().filter_map(|it| Self::parse(it)).collect(), foreign])
    }

    fn name(&self) -> String {
        let Self { user, job, pid, salt, cable: Cable { name, address }, interface } = self;
        format!("{PREFIX}{user}/{job}/{pid}/{salt}/{name}/{}/{interface}", hex::encode(address))
    }

    fn parse(name: &str) -> Option<Self> {
        let fields = Vec::from_iter(name.strip_prefix(PREFIX)?.split('/'));
        let [user, job, pid, salt, cable, address, interface] = fields[..] else { return None };
        let address = hex::decode(address).ok()?.try_into().ok()?;
        // A stranger's words must not reach an operator's terminal as they are.
        (!name.contains(char::is_control)).then_some(Self {
            user: user.parse().ok()?,
            job: listed_name(job),
            pid: pid.parse().ok()?,
            salt: salt.into(),
            cable: Cable { name: cable.into(), address },
            interface: interface.into(),
        })
    }

    /// Its job, as one that uses the `interface` of this namespace.
    fn as_user_of(&self, interface: &str, reach: Reach) -> OtherJob {
        user_of(&self.job, self.pid, interface, reach)
    }
}

/// The jobs of these `foreign` nameplates, once for each interface that they do not say they have left.
pub fn other_users(foreign: &[Nameplate]) -> Vec<OtherJob> {
    let process = |it: &Nameplate| (it.user, it.job.clone(), it.pid);
    let processes = BTreeMap::from_iter(foreign.iter().map(|it| (process(it), it)));
    let knock = |(process, plate): (_, &Nameplate)| {
        (process, local::connect(&plate.name(), SockType::Stream).map(UnixStream::from))
    };
    let lines = Vec::from_iter(processes.into_iter().take(MAX_KNOCKS).map(knock));
    let until = Instant::now() + SHORT_PATIENCE;
    let hear = |line: io::Result<UnixStream>| -> Option<Vec<LinkUse>> {
        let mut line = match line {
            // One that has ended meanwhile uses nothing.
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => return Some(vec![]),
            line => line.ok()?,
        };
        let patience = until.saturating_duration_since(Instant::now());
        line.set_nonblocking(patience == Duration::ZERO).ok()?;
        line.set_read_timeout(Some(patience).filter(|it| !it.is_zero())).ok()?;
        let mut bytes = [0; MAX_ANSWER_BYTES];
        let length = line.read(&mut bytes).ok()?;
        postcard::from_bytes(&bytes[..length]).ok()
    };
    let answers = BTreeMap::from_iter(lines.into_iter().filter_map(|it| Some((it.0, hear(it.1)?))));
    let uses = |plate: &Nameplate| {
        // The routing table may send its payload by an interface that it has not named.
        let said = answers.get(&process(plate)).map(|links| links.iter().filter(|it| it.is_used));
        let used = said.map(|links| Vec::from_iter(links.map(|it| &it.interface[..])));
        let used = used.unwrap_or(vec![&plate.interface]).into_iter();
        Vec::from_iter(used.map(|it| plate.as_user_of(it, Reach::OtherUser)))
    };
    // One nameplate of each process that has answered is enough.
    let mut heard = BTreeSet::new();
    let is_new = |it: &&Nameplate| !answers.contains_key(&process(it)) || heard.insert(process(it));
    once_each(foreign.iter().filter(is_new).flat_map(uses))
}

/// The jobs of other namespaces that may send by one of this namespace's cables, as far as this process
/// can see theirs. They cannot be asked. One more stands for those that it could not see.
pub fn other_namespaces() -> Vec<OtherJob> {
    let (here, mut uses) = (Sharing::read(), Vec::new());
    let elsewhere = local::listeners_elsewhere(PREFIX);
    for (pid, names) in &elsewhere {
        let there = LazyCell::new(|| cables::stand_ins(*pid).unwrap_or_default());
        for plate in names.iter().filter_map(|it| Nameplate::parse(it)) {
            let interfaces = match plate.cable.is_borrowed() {
                true => here.lenders_to(plate.cable.address),
                false => there.get(&plate.cable.name).map_or(vec![], |it| here.ways_of(it)),
            };
            uses.extend(interfaces.iter().map(|it| plate.as_user_of(it, Reach::OtherNamespace)));
        }
    }
    let unseen = here.shared_unseen(&Vec::from_iter(elsewhere.iter().map(|it| it.0)));
    uses.extend(unseen.into_iter().map(|it| user_of(UNSEEN_JOB, 0, it, Reach::Unseen)));
    once_each(uses.into_iter())
}

fn user_of(job: &str, pid: u32, interface: &str, reach: Reach) -> OtherJob {
    let link = LinkUse { interface: interface.into(), is_used: true, ..LinkUse::default() };
    OtherJob { name: job.into(), pid, links: Some(vec![link]), reach }
}

/// Gathers the links of each job's ranks under its first.
fn once_each(uses: impl Iterator<Item = OtherJob>) -> Vec<OtherJob> {
    let mut jobs = BTreeMap::<String, OtherJob>::new();
    for mut it in uses {
        let links = it.links.take().unwrap_or_default();
        jobs.entry(it.name.clone()).or_insert(it).links.get_or_insert_default().extend(links);
    }
    jobs.into_values().collect()
}
