//! Follows the verdicts of this machine's `graywire agent` on this rank's links. They are soft state.
//!
//! A link's owner passes it on to the whole job, by whichever NICs work. A verdict lasts only while the agent
//! repeats it, so an agent that has died or been stopped keeps no link out of service.
//!
//! The agent also says which links it is judging, and the rank does not probe those. That lapses in
//! the same way, and an agent of `c39960d5` never says it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use graywire_control::drain_version;
use graywire_net::interface::Interface;
use graywire_os::fork::Unshared;
use graywire_os::inbox::Inbox;
use graywire_os::local;
use graywire_os::tuning::PATIENCE;
use graywire_wire::{AGENT_PROTOCOL, AGENT_REQUEST, AGENT_SOCKET, LinkFault};
use nix::errno::Errno;
use nix::sys::socket::sockopt::PeerCredentials;
use nix::sys::socket::{self, MsgFlags, SockType};

use crate::Sighting;

/// How often to look for an agent while there is none.
const RETRY: Duration = Duration::from_secs(1);
/// The list of a machine's sockets may be long, so reading it gets one part in this many of the time.
const SEARCH_SHARE: u32 = 1000;
/// Enough for 128 faulty interfaces.
pub(super) const MAX_BYTES: usize = 32 << 10;

/// The faulty interfaces, and those that are watched.
type State = (BTreeMap<String, LinkFault>, BTreeSet<String>);

pub struct Agent {
    /// The rank's interfaces, each with what the engine has been told of it: its fault, and
    /// whether it is watched.
    interfaces: Vec<(String, Option<LinkFault>, bool)>,
    socket: Option<Unshared<OwnedFd>>,
    /// When to connect, or when the verdicts lapse.
    due: Option<Instant>,
    /// When it may next look for an agent under a spare name. A rank on loopback never does: it has no link to be judged,
    /// and it may be one of thousands on this machine, whose sockets all lengthen each other's lists.
    search_at: Option<Instant>,
    version: u64,
}

impl Agent {
    /// Follows the verdicts on these interfaces, if there are any. A name may be a label such as `eth0:1`.
    pub fn of(interfaces: &[Interface]) -> Option<Self> {
        let device =
            |it: &Interface| (it.name.split(':').next().unwrap_or(&it.name).into(), None, false);
        let due = Some(Instant::now());
        (!interfaces.is_empty()).then_some(Self {
            interfaces: interfaces.iter().map(device).collect(),
            socket: None,
            due,
            search_at: due.filter(|_| interfaces.iter().any(|it| !it.address.is_loopback())),
            version: 0,
        })
    }

    pub fn socket(&self) -> Option<BorrowedFd<'_>> {
        self.socket.as_ref().map(AsFd::as_fd)
    }

    /// How long until [`serve`](Self::serve) must be called, if the socket stays quiet.
    pub fn patience(&self) -> Option<Duration> {
        // A poll's timeout is rounded down to whole milliseconds.
        Some(self.due?.saturating_duration_since(Instant::now()) + Duration::from_millis(1))
    }

    pub fn serve(&mut self, inbox: &Inbox<impl From<Sighting>>) {
        let now = Instant::now();
        let (faults, watched) = match self.read() {
            Ok(Some(state)) => {
                // The agent repeats it every 250 ms.
                self.due = (state != State::default()).then_some(now + PATIENCE);
                state
            }
            Ok(None) if self.due.is_none_or(|due| now < due) => return,
            Ok(None) => {
                self.socket = self.socket.take().or_else(|| self.subscribe());
                self.due = self.socket.is_none().then_some(now + RETRY);
                State::default()
            }
            Err(_) => {
                (self.socket, self.due) = (None, Some(now + RETRY));
                State::default()
            }
        };
        for (index, (name, told, was_watched)) in self.interfaces.iter_mut().enumerate() {
            let fault = faults.get(name).copied();
            if std::mem::replace(told, fault) != fault {
                self.version = drain_version().max(self.version + 1);
                inbox.post(Sighting::Agent(index, fault, self.version));
            }
            let is_watched = watched.contains(name);
            if std::mem::replace(was_watched, is_watched) != is_watched {
                inbox.post(Sighting::Watched(index, is_watched));
            }
        }
    }

    fn subscribe(&mut self) -> Option<Unshared<OwnedFd>> {
        let to = connect(AGENT_SOCKET).or_else(|| self.search())?;
        socket::send(to.as_raw_fd(), AGENT_REQUEST, MsgFlags::MSG_NOSIGNAL).ok().map(|_| to)
    }

    /// Finds an agent whose usual name another user has taken.
    fn search(&mut self) -> Option<Unshared<OwnedFd>> {
        let (due, began) = (self.search_at?, Instant::now());
        if began < due {
            return None;
        }
        let names = local::listeners(&format!("{AGENT_SOCKET}/")).ok()?;
        self.search_at = Some(began + (began.elapsed() * SEARCH_SHARE).min(10 * RETRY));
        names.iter().find_map(|name| connect(name))
    }

    /// The last packet of all that have come since the last call, if any has.
    fn read(&self) -> nix::Result<Option<State>> {
        let Some(from) = &self.socket else { return Ok(None) };
        let (mut packet, mut latest) = ([0; MAX_BYTES], None);
        loop {
            let length = match socket::recv(from.as_raw_fd(), &mut packet, MsgFlags::empty()) {
                Err(Errno::EAGAIN) => return Ok(latest),
                other => other?,
            };
            // The end of the stream reads as an empty packet, which does not parse.
            latest = Some(parse(&packet[..length]).map_err(|_| Errno::EPROTO)?);
        }
    }
}

/// An agent that has not read the request sends only its verdicts.
fn parse(packet: &[u8]) -> serde_json::Result<State> {
    serde_json::from_slice(packet).or_else(|_| Ok((serde_json::from_slice(packet)?, [].into())))
}

/// Anyone may bind an abstract socket, so only root's is believed, or this user's own.
pub(super) fn connect(name: &str) -> Option<Unshared<OwnedFd>> {
    // The agent held the name before the connection and after it, and so was the one to be reached.
    let was_vouched_for = is_vouched_for(name);
    let to = Unshared::new(local::connect(name, SockType::SeqPacket).ok()?);
    let user = socket::getsockopt(&*to, PeerCredentials).ok()?.uid();
    let is_root =
        user == 0 || local::stands_for_many(user) && was_vouched_for && is_vouched_for(name);
    (is_root || local::is_same_user(&*to)).then_some(to)
}

/// Whether `name` ends in the address of an agent's raw socket. That shows root where a user namespace hides it.
fn is_vouched_for(name: &str) -> bool {
    let Some(Ok(word)) = name.strip_prefix(&format!("{AGENT_SOCKET}/")).map(str::parse::<Ipv4Addr>)
    else {
        return false;
    };
    let address = format!("{:08X}:{AGENT_PROTOCOL:04X}", u32::from_ne_bytes(word.octets()));
    let sockets = std::fs::read_to_string("/proc/thread-self/net/raw").unwrap_or_default();
    sockets.lines().any(|it| it.split_whitespace().nth(1) == Some(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_agent_of_c39960d5_is_obeyed_and_watches_nothing() {
        let verdicts =
            r#"{"n1":{"symptom":"lossy","direction":"down","loss_ppm":5345,"hold_ms":1000}}"#;
        let (faults, watched) = parse(verdicts.as_bytes()).unwrap();
        assert_eq!((faults["n1"].loss_ppm, watched.len()), (5345, 0));
        let pair = format!(r#"[{verdicts},["n0"]]"#);
        assert_eq!(parse(pair.as_bytes()).unwrap(), (faults, ["n0".into()].into()));
        for packet in ["", "[]", "[{}]", "[{},{}]", &pair[..pair.len() - 1]] {
            assert!(parse(packet.as_bytes()).is_err(), "{packet}");
        }
    }

    #[test]
    fn only_a_rank_with_a_link_reads_the_list_of_the_machines_sockets() {
        let will_search = |addresses: &[[u8; 4]]| {
            let interface = |&it: &[u8; 4]| Interface {
                name: "e0".into(),
                address: it.into(),
                prefix_bits: 8,
                has_carrier: true,
                awaits_ipv4: false,
            };
            Agent::of(&Vec::from_iter(addresses.iter().map(interface))).unwrap().search_at.is_some()
        };
        assert!(!will_search(&[[127, 0, 0, 1]]));
        assert!(will_search(&[[127, 0, 0, 1], [10, 0, 0, 1]]));
    }
}
