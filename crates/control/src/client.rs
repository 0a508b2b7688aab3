//! The operator's end of the control protocol: finds a job's ranks, and asks them all over UDP.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Error, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use graywire_os::tuning::{QUEUE_BYTES, RETRY, SHORT_PATIENCE};
use graywire_settings::fresh_key;
use graywire_store::Access;
use graywire_wire::{Key, Rank};
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{setsockopt, sockopt};
use serde::de::DeserializeOwned;

use crate::Question;
use crate::discovery::{choose, choose_launch, enter, list_launches, unread, visit};
use crate::listener::{ControlListener, job_name, launch_mark};
use crate::packet::{ANSWER, MAX_BYTES, Packet, QUESTION};

/// A running job, from the outside.
#[derive(Clone, Debug)]
pub struct Job {
    /// What `--job` calls it.
    pub name: String,
    /// Where each rank that could be found listens.
    pub ranks: BTreeMap<Rank, SocketAddr>,
    /// Where this machine's monitors of switches listen.
    pub monitors: BTreeSet<SocketAddr>,
    /// Why the ranks on other machines could not be found, if they could not.
    pub store_trouble: Option<String>,
    /// For the address of a rank with several NICs, those of its others.
    alternates: BTreeMap<SocketAddr, Vec<SocketAddr>>,
    key: Key,
}

/// An answer, which was given at some time between `asked` and `heard`.
#[derive(Clone, Debug)]
pub struct Reply<T> {
    /// What was said.
    pub answer: T,
    /// When the question left.
    pub asked: Instant,
    /// When the answer arrived.
    pub heard: Instant,
}

/// One sending of a question.
struct Query {
    to: SocketAddr,
    /// The address that it went to, until that has asked for it to be sent again with a ticket.
    by: Option<SocketAddr>,
    asked: Instant,
    parts: BTreeMap<u16, Vec<u8>>,
}

impl Job {
    /// One of this user's jobs that has a process on this machine.
    ///
    /// `wanted` is its name, or the id of one of its processes. Without that there must be only one
    /// job, or only one that runs in the current directory.
    pub fn find(wanted: Option<&str>) -> Result<Self, Error> {
        let jobs = choose(ControlListener::all()?, wanted, false)?;
        let [(name, listeners)] =
            jobs.try_into().map_err(|jobs: Vec<(_, Vec<ControlListener>)>| {
                let each =
                    jobs.iter().map(|(name, all)| format!("{name} (process {})", all[0].pid));
                let listed = each.collect::<Vec<_>>().join(", ");
                let problem = format!("several jobs are running; pick one with --job: {listed}");
                Error::new(ErrorKind::InvalidInput, problem)
            })?;
        Self::reach(name, listeners, wanted)
    }

    /// All the jobs among which [`find`](Self::find) would have to choose, or if it is to look `everywhere`, also
    /// those of other directories. Each is reached on a thread of its own, and may fail by itself.
    pub fn find_all(
        wanted: Option<&str>,
        everywhere: bool,
    ) -> Result<Vec<Result<Self, Error>>, Error> {
        let jobs = choose(ControlListener::all()?, wanted, everywhere)?;
        std::thread::scope(|scope| {
            let reach =
                |(name, listeners)| scope.spawn(move || Self::reach(name, listeners, wanted));
            let threads = Vec::from_iter(jobs.into_iter().map(reach));
            threads.into_iter().map(|it| it.join().map_err(|_| ErrorKind::Other.into())).collect()
        })
    }

    fn reach(
        name: String,
        mut listeners: Vec<ControlListener>,
        wanted: Option<&str>,
    ) -> Result<Self, Error> {
        let (access, store) = enter(&listeners).ok_or_else(|| {
            let pids: Vec<_> = listeners.iter().take(8).map(|listener| listener.pid).collect();
            Error::new(
                ErrorKind::TimedOut,
                format!("no process of job {name} on this machine answers: {pids:?}"),
            )
        })?;
        let launch = choose_launch(&listeners, wanted, &store, &access)?;
        listeners.retain(|it| it.rank.is_none() || it.launch == launch);
        let mut job = Self::new(name, access.key);
        if listeners.iter().any(|listener| !listener.address.ip().is_loopback()) {
            let is_its = |name: &String| Some(launch_mark(access.key, name)) == launch;
            let name = launch.map(|_| {
                let name = list_launches(&store, &access)?.into_iter().rfind(is_its);
                name.ok_or_else(|| unread("the store does not list its launch"))
            });
            match name.transpose().and_then(|name| job.consult(&store, &access, name)) {
                Err(error) if error.kind() == ErrorKind::InvalidData => return Err(error),
                result => job.store_trouble = result.err().map(|error| error.to_string()),
            }
        }
        for ControlListener { rank, address, .. } in listeners {
            match rank {
                Some(rank) => drop(job.ranks.insert(rank, address)),
                None => drop(job.monitors.insert(address)),
            }
        }
        Ok(job)
    }

    /// The latest launch with this store and key, from any machine that can reach its ranks.
    pub fn at(store: &str, key: Key) -> Result<Self, Error> {
        let (mut job, access) = (Self::new(job_name(None, key), key), Access::new(key));
        job.consult(store, &access, list_launches(store, &access)?.pop()).map(|()| job)
    }

    #[doc(hidden)]
    pub fn new(name: String, key: Key) -> Self {
        let (ranks, monitors, alternates) = Default::default();
        Self { name, ranks, monitors, store_trouble: None, alternates, key }
    }

    fn consult(
        &mut self,
        store: &str,
        access: &Access,
        launch: Option<String>,
    ) -> Result<(), Error> {
        let client = visit(store, access, launch)?;
        for (rank, (address, alternates)) in
            graywire_join::control_addresses(&client, SHORT_PATIENCE)?
        {
            self.ranks.insert(rank, address);
            self.alternates.insert(address, alternates);
        }
        Ok(())
    }

    /// Asks all of `whom` at once, and returns the answers that come within `patience`. A rank that does not
    /// answer is asked again by all its NICs. An answer that cannot be read is an error, and not a silence.
    pub fn ask<T: DeserializeOwned>(
        &self,
        whom: &[SocketAddr],
        question: Question,
        patience: Duration,
    ) -> Result<BTreeMap<SocketAddr, Reply<T>>, Error> {
        let whom = BTreeSet::from_iter(whom.iter().copied());
        let body = postcard::to_allocvec(&question).map_err(Error::other)?;
        let mut round = Poll::new(self.key, body, whom.iter().any(SocketAddr::is_ipv6))?;
        let mut is_retry = false;
        let until = Instant::now() + patience;
        while round.replies.len() < whom.len() && Instant::now() < until {
            for &to in &whom {
                let alternates =
                    self.alternates.get(&to).filter(|_| is_retry).into_iter().flatten();
                alternates.chain([&to]).for_each(|&by| round.send(to, by, 0));
                // Thousands of answers would overflow the socket if they were left until the end.
                round.receive();
            }
            is_retry = true;
            let retry_at = until.min(Instant::now() + RETRY);
            while round.replies.len() < whom.len() && Instant::now() < retry_at {
                let _ = poll(&mut [PollFd::new(round.socket.as_fd(), PollFlags::POLLIN)], 10_u8);
                round.receive();
            }
        }
        round.replies.into_iter().map(|(from, reply)| Ok((from, reply?))).collect()
    }
}

/// One question, to many.
struct Poll<T> {
    key: Key,
    body: Vec<u8>,
    socket: UdpSocket,
    /// A query's nonce is this plus its index.
    first_nonce: u64,
    queries: Vec<Query>,
    replies: BTreeMap<SocketAddr, Result<Reply<T>, Error>>,
}

impl<T: DeserializeOwned> Poll<T> {
    fn new(key: Key, body: Vec<u8>, is_ipv6: bool) -> Result<Self, Error> {
        let any: IpAddr = match is_ipv6 {
            true => Ipv6Addr::UNSPECIFIED.into(),
            false => Ipv4Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((any, 0))?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::RcvBuf, &QUEUE_BYTES)?;
        let first_nonce = fresh_key().map_err(Error::other)?.tag("nonce", &[]);
        Ok(Self { key, body, socket, first_nonce, queries: Vec::new(), replies: BTreeMap::new() })
    }

    fn send(&mut self, to: SocketAddr, by: SocketAddr, ticket: u64) {
        if !self.replies.contains_key(&to) {
            let nonce = self.first_nonce.wrapping_add(self.queries.len() as u64);
            self.queries.push(Query {
                to,
                by: Some(by),
                asked: Instant::now(),
                parts: BTreeMap::new(),
            });
            let packet = Packet { nonce, ticket, part: 0, parts: 1, body: &self.body };
            // An unreachable rank is a silent one.
            let _ = self.socket.send_to(&packet.seal(self.key, QUESTION), by);
        }
    }

    fn receive(&mut self) {
        let mut datagram = [0; MAX_BYTES];
        while let Ok(length) = self.socket.recv(&mut datagram) {
            self.take(&datagram[..length]);
        }
    }

    fn take(&mut self, datagram: &[u8]) -> Option<()> {
        let packet = Packet::open(datagram, self.key, ANSWER)?;
        let index = usize::try_from(packet.nonce.wrapping_sub(self.first_nonce)).ok()?;
        let Query { to, by, asked, parts } = self.queries.get_mut(index)?;
        if packet.parts == 0 {
            let (to, by) = (*to, by.take()?);
            self.send(to, by, packet.ticket);
            return Some(());
        }
        parts.insert(packet.part, packet.body.into());
        if parts.len() == usize::from(packet.parts) {
            let bytes: Vec<u8> = std::mem::take(parts).into_values().flatten().collect();
            let reply = |answer| Reply { answer, asked: *asked, heard: Instant::now() };
            self.replies.insert(*to, graywire_join::decode_answer(&bytes).map(reply));
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use graywire_store::Credentials;

    use super::*;
    use crate::{ControlSocket, listener};

    #[test]
    fn a_long_answer_arrives_whole_and_only_for_the_key() {
        let (key, long) = (fresh_key().unwrap(), vec![7_u8; 20_000]);
        let post = ControlSocket::bind(Ipv4Addr::LOCALHOST.into(), "").unwrap();
        let (whom, answer) = ([post.address()], postcard::to_allocvec(&long).ok());
        let _endpoint = post.open(None, Some(3), key, "store".into(), move |_| answer.clone());

        let job = Job::find(Some(&job_name(None, key))).unwrap();
        assert_eq!(job.ranks, BTreeMap::from([(3, whom[0])]));
        let replies = job.ask::<Vec<u8>>(&whom, Question::Vitals, Duration::from_secs(60));
        assert_eq!(replies.unwrap()[&whom[0]].answer, long);

        let stranger = Job::new(job.name, Key([0; 16]));
        assert!(stranger.ask::<Vec<u8>>(&whom, Question::Vitals, RETRY).unwrap().is_empty());
    }

    #[test]
    fn an_operator_is_given_the_jobs_credentials_for_its_store() {
        let given = Credentials {
            ca: Some("ca.pem".into()),
            user: Some("me:a=b".into()),
            ..Credentials::default()
        };
        let (key, store) = (
            fresh_key().unwrap(),
            listener::describe_store(
                "etcd://one:1",
                Access { credentials: given.clone(), ..Access::new(Key([0; 16])) },
            ),
        );
        let post = ControlSocket::bind(Ipv4Addr::LOCALHOST.into(), "").unwrap();
        let _endpoint = post.open(None, Some(0), key, store, |_| None);
        let (_, listeners) =
            choose(ControlListener::all().unwrap(), Some(&job_name(None, key)), false)
                .unwrap()
                .remove(0);
        let (access, store) = (0..100).find_map(|_| enter(&listeners)).unwrap();
        let ca = Some(std::env::current_dir().unwrap().join("ca.pem"));
        assert_eq!((&store[..], access.credentials), ("etcd://one:1", Credentials { ca, ..given }));
    }

    #[test]
    fn an_answer_of_another_build_is_an_error() {
        for answer in [vec![], vec![1, 2]] {
            let key = fresh_key().unwrap();
            let post = ControlSocket::bind(Ipv4Addr::LOCALHOST.into(), "").unwrap();
            let whom = [post.address()];
            let _endpoint =
                post.open(None, Some(0), key, String::new(), move |_| Some(answer.clone()));
            let job = Job::new(String::new(), key);
            let error =
                job.ask::<u8>(&whom, Question::Vitals, Duration::from_secs(60)).unwrap_err();
            assert!(error.to_string().contains("runs another build"), "{error}");
        }
    }

    #[test]
    fn a_recorded_question_is_answered_again() {
        let (key, post) =
            (fresh_key().unwrap(), ControlSocket::bind(Ipv4Addr::LOCALHOST.into(), "").unwrap());
        let (address, _endpoint) = (
            post.address(),
            post.open(None, Some(0), key, String::new(), |_| Some(vec![7])).unwrap(),
        );
        let body = postcard::to_allocvec(&Question::Vitals).unwrap();
        let recorded =
            Packet { nonce: 1, ticket: 0, part: 0, parts: 1, body: &body }.seal(key, QUESTION);
        for _ in 0..2 {
            let (stranger, mut answer) =
                (UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap(), [0; MAX_BYTES]);
            stranger.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            stranger.send_to(&recorded, address).unwrap();
            let length = stranger.recv(&mut answer).unwrap();
            assert_eq!(Packet::open(&answer[..length], key, ANSWER).unwrap().body, [7]);
        }
    }

    #[test]
    fn a_recorded_order_is_obeyed_neither_by_this_run_nor_by_the_next() {
        let (key, (obeyed, orders)) = (fresh_key().unwrap(), std::sync::mpsc::channel());
        let runs = [(); 2].map(|()| {
            let (post, obeyed) =
                (ControlSocket::bind(Ipv4Addr::LOCALHOST.into(), ""), obeyed.clone());
            let answer =
                move |it: Question| (!it.is_order() || obeyed.send(it).is_ok()).then(Vec::new);
            let post = post.unwrap();
            (post.address(), post.open(None, Some(0), key, String::new(), answer).unwrap())
        });
        let (job, patience) = (Job::new(String::new(), key), Duration::from_secs(60));
        let tap = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        tap.set_read_timeout(Some(RETRY)).unwrap();
        let (mut recorded, mut datagram, mut operator) = (Vec::new(), [0; MAX_BYTES], runs[0].0);
        std::thread::scope(|scope| {
            let order = Question::Drain { link: 1, drained: true, version: 1 };
            let (job, whom) = (&job, [tap.local_addr().unwrap()]);
            let asking = scope.spawn(move || job.ask::<()>(&whom, order, patience));
            while !asking.is_finished() {
                let Ok((length, from)) = tap.recv_from(&mut datagram) else { continue };
                if from != runs[0].0 {
                    operator = from;
                    recorded.push(datagram[..length].to_vec());
                }
                let to = if from == operator { runs[0].0 } else { operator };
                tap.send_to(&datagram[..length], to).unwrap();
            }
        });
        // Questions are answered in turn, so each of these returns after all that went before it.
        let settle = |to| job.ask::<()>(&[to], Question::Vitals, patience).unwrap();
        settle(runs[0].0);
        assert!(orders.try_iter().count() > 0);
        for (address, _) in &runs {
            recorded.iter().for_each(|it| _ = tap.send_to(it, address).unwrap());
            settle(*address);
        }
        assert_eq!(orders.try_iter().count(), 0);
    }
}
