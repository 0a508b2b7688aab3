//! Proposes sessions to other processes, and repeats each greeting until it is answered.
//!
//! Only a few rounds of greetings are unanswered at a time, so the answers always fit in the sockets,
//! and thousands of connects go as fast as the peers and this process can take them.

use std::io;
use std::net::{IpAddr, SocketAddr};

use graywire_rdma::rendezvous::PeerId;
use graywire_wire::Time;

use super::greeter::Rounds;
use super::{Driver, Peer};
use crate::connections::connection::Connections;
use crate::connections::handshake::{Greeting, Handle, SENDER, Target};
use crate::{fresh_key, now};

/// How many rounds may await their answers. A stock kernel's socket holds some 250 greetings.
const ROUNDS_AT_ONCE: usize = 32;

/// A session that has been proposed and not yet answered.
pub(super) struct Proposal {
    pub handle: Handle,
    pub greeting: Greeting,
    pub pool: usize,
    pub connections: Connections,
    rounds: Rounds,
    /// The peer's addresses that have not said that its port is closed. A firewall may say so of one rail.
    hopes: Vec<IpAddr>,
}

/// Whose rounds they are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Move(PeerId),
    Proposal(u64),
}

impl Driver {
    /// The proposal to the target's process in its class and by its rail, which is made if there is none.
    pub(super) fn propose(&mut self, target: Target) -> io::Result<&mut Proposal> {
        let session_of = |it: &Proposal| it.greeting.session(it.handle.secret);
        let known = self.proposals.iter().find(|(_, it)| session_of(it) == target.session());
        let Target { handle, class } = target;
        let token = match known {
            Some((&token, _)) => token,
            None => {
                let token = fresh_key().map_err(io::Error::other)?.tag("token", &[]) << 1
                    | u64::from(SENDER);
                let pool = self.pool_for(class, &handle.addresses)?;
                let greeting = self.greeting(token, pool, handle.near);
                let (connections, rounds) = (Connections::default(), Rounds::default());
                let hopes = handle.addresses.clone();
                let proposal = Proposal { handle, greeting, pool, connections, rounds, hopes };
                self.proposals.insert(token, proposal);
                token
            }
        };
        self.proposals.get_mut(&token).ok_or(io::ErrorKind::NotFound.into())
    }

    /// Repeats the proposals and the news of moves, and returns when that is next due.
    pub(super) fn greet(&mut self) -> Time {
        let now = now();
        self.drop_hopeless_proposals(now);
        let (mut due, mut open, mut wake) = (Vec::new(), 0, Time::NEVER);
        let proposals = self.proposals.iter().map(|(&at, it)| (Subject::Proposal(at), &it.rounds));
        let moves = self.peers.iter();
        let moves =
            moves.filter_map(|(&at, it)| Some((Subject::Move(at), it.announcing.as_ref()?)));
        for (subject, rounds) in proposals.chain(moves) {
            if now >= rounds.due_at {
                due.push((rounds.due_at, subject));
            } else if now < rounds.awaited_until {
                (open, wake) = (open + 1, wake.min(rounds.awaited_until));
            } else {
                wake = wake.min(rounds.due_at);
            }
        }
        let room = ROUNDS_AT_ONCE.saturating_sub(open);
        if due.len() > room {
            // Those that have waited longest go first, so silent peers hold up no others for long.
            due.select_nth_unstable(room);
            due.truncate(room);
        }
        due.into_iter().filter_map(|(_, it)| self.send_round(it)).fold(wake, Time::min)
    }

    /// Returns until when its answer is awaited.
    fn send_round(&mut self, subject: Subject) -> Option<Time> {
        let (rounds, datagram, addresses, port) = match subject {
            Subject::Proposal(token) => {
                let Proposal { handle, greeting, rounds, .. } = self.proposals.get_mut(&token)?;
                let datagram = greeting.seal(handle.key(self.settings.key));
                (rounds, datagram, handle.addresses.clone(), handle.port)
            }
            Subject::Move(number) => {
                let Peer { announcing, greeting, other, key, .. } = self.peers.get_mut(&number)?;
                let addresses = other.nics.iter().map(SocketAddr::ip);
                let addresses = Vec::from_iter(addresses.filter(|it| !it.is_unspecified()));
                (announcing.as_mut()?, greeting.seal(*key), addresses, other.port)
            }
        };
        for (greeter, to) in self.greeters.iter_mut().zip(rounds.begin(now(), &addresses)) {
            greeter.send(&datagram, (to, port).into(), &self.here);
        }
        Some(rounds.awaited_until)
    }

    fn drop_hopeless_proposals(&mut self, now: Time) {
        self.proposals.retain(|_, Proposal { handle, connections, rounds, hopes, .. }| {
            let Handle { addresses, port, .. } = handle;
            let refusal = if rounds.span(now) > self.settings.deadline {
                format!(
                    "none of {addresses:?} has answered on UDP port {port} within the deadline; is GRAYWIRE_KEY the same there?"
                )
            } else if hopes.is_empty() {
                format!(
                    "{addresses:?} say that UDP port {port} is closed: the peer has exited, or a firewall rejects it"
                )
            } else {
                return !connections.is_empty();
            };
            connections.values().for_each(|it| drop(it.refusal.set(refusal.clone())));
            false
        });
    }

    /// It must quote the greeting's tag, which only someone on the path has seen.
    pub(super) fn handle_refusal(&mut self, by: IpAddr, quoted: &[u8]) {
        for Proposal { handle, greeting, hopes, .. } in self.proposals.values_mut() {
            if quoted.len() >= size_of::<u64>()
                && hopes.contains(&by)
                && greeting.seal(handle.key(self.settings.key)).starts_with(quoted)
            {
                hopes.retain(|&it| it != by);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::Settings;
    use crate::connections::Node;

    /// As many sessions as 511 peers on 8 devices need. Each class and near rail has its own, so four nodes do.
    #[test]
    fn thousands_of_connects_at_once_all_finish() {
        let interfaces = Vec::from_iter((1..=8).map(|it| format!("127.0.0.{it}")));
        let settings = Settings { interfaces, ..Settings::new(0, 1) };
        let [hub, peers @ ..] = [(); 5].map(|()| Node::start(&settings).unwrap());
        let connect = |at: usize| {
            let (receiver, handle) = peers[at % 4].listen_near(Some((at / 16) as u8)).unwrap();
            (hub.connect_in_class(&handle, (at / 4 % 4 * 4) as u8).unwrap(), receiver)
        };
        let (all, began) = (Vec::from_iter((0..511 * 8).map(connect)), Instant::now());
        for (sender, receiver) in &all {
            while !(sender.is_open().unwrap() && receiver.is_open().unwrap()) {
                assert!(began.elapsed() < Duration::from_secs(200), "it hangs");
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }

    #[test]
    fn rounds_back_off_and_count_no_pause() {
        let (mut rounds, mut now, mut count) = (Rounds::default(), Time::ZERO, 0);
        while rounds.span(now) < Duration::from_secs(60) {
            drop(rounds.begin(now, &[IpAddr::from([127, 0, 0, 1])]));
            let pause = if count == 3 { Duration::from_secs(1000) } else { Duration::ZERO };
            (now, count) = (rounds.due_at + pause, count + 1);
        }
        assert_eq!((now - Time::ZERO).as_secs(), 1060);
        assert!(count < 100, "{count}");
    }
}
