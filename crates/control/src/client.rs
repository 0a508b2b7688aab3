//! The operator's end of the control protocol: finds a job's ranks, and asks them all over UDP.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Error, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use graywire_join::directory::Directory;
use graywire_net::interface;
use graywire_os::tuning::{QUEUE_BYTES, RETRY, SHORT_PATIENCE};
use graywire_settings::fresh_key;
use graywire_store::Access;
use graywire_wire::{Key, Rank};
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{setsockopt, sockopt};
use serde::de::DeserializeOwned;

use crate::discovery::{
    Scope, at_once, choose, enter, group, latest, list_launches, only, unite, unread, visit,
};
use crate::listener::{ControlListener, job_name, launch_mark};
use crate::packet::{ANSWER, MAX_BYTES, Packet, QUESTION};
use crate::{DIRECTORY_PAGE, Host, JobId, Question, Vitals};

/// How many of a store's earlier launches are tried if its latest does not answer.
const EARLIER_LAUNCHES: usize = 32;

/// Bounds the search for a store where many machines have one name.
const MOST_RANKS_OF_A_HOST: usize = 8;

/// A job, or why it could not be reached.
pub type Found = (JobId, Result<Job, Error>);

/// A running job, from the outside.
#[derive(Clone, Debug)]
pub struct Job {
    /// What `--job` calls it.
    pub name: String,
    /// Where each rank that could be found listens.
    pub ranks: BTreeMap<Rank, SocketAddr>,
    /// Each rank's machine and cards, which are known even if it does not answer.
    pub hosts: BTreeMap<Rank, Arc<Host>>,
    /// Where this machine's monitors of switches listen.
    pub monitors: BTreeSet<SocketAddr>,
    /// Why its store could not be read, if it could not.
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
        Self::found(wanted)?.1
    }

    /// The same, with what tells it from other jobs.
    pub fn found(wanted: Option<&str>) -> Result<Found, Error> {
        let (id, listeners) = only(choose(Self::all_here()?, wanted, false)?)?;
        let job = Self::reach(&id, &listeners);
        Ok((id, job))
    }

    /// All the jobs in this `scope` that are `wanted`.
    /// Each is reached on a thread of its own, and may fail by itself.
    pub fn find_all(wanted: Option<&str>, scope: Scope) -> Result<Vec<Found>, Error> {
        let jobs = choose(Self::all_here()?, wanted, scope == Scope::Everywhere)?;
        let jobs = if scope == Scope::Latest { latest(&jobs) } else { jobs };
        let reached = at_once(&jobs, |(id, listeners)| Self::reach(id, listeners));
        Ok(jobs.into_iter().map(|it| it.0).zip(reached).collect())
    }

    fn all_here() -> Result<BTreeMap<JobId, Vec<ControlListener>>, Error> {
        Ok(unite(group(ControlListener::all()?), |id, listeners| {
            let mut ranks = BTreeSet::from_iter(
                listeners.iter().filter_map(|it| it.rank.and(Some(it.address))),
            );
            if let Ok(mut job) = Self::reach(id, listeners) {
                if job.hosts.is_empty() {
                    job.learn(job.copy_directory().unwrap_or_default());
                }
                ranks.extend(job.ranks.into_values());
            }
            ranks
        }))
    }

    fn reach(id: &JobId, listeners: &[ControlListener]) -> Result<Self, Error> {
        let (access, store) = enter(listeners).ok_or_else(|| {
            let pids: Vec<_> = listeners.iter().take(8).map(|listener| listener.pid).collect();
            Error::new(
                ErrorKind::TimedOut,
                format!("no process of job {} on this machine answers: {pids:?}", id.name),
            )
        })?;
        let mut job = Self::new(id.name.clone(), access.key);
        let locals = Vec::from_iter(listeners.iter().map(|it| job.add_local(it)));
        if locals.iter().all(|it| it.ip().is_loopback()) {
            return Ok(job);
        }
        let read = |store: &str| {
            let is_its = |name: &String| Some(launch_mark(access.key, name)) == id.launch;
            let name = id.launch.map(|_| {
                let name = list_launches(store, &access)?.into_iter().rfind(is_its);
                name.ok_or_else(|| unread("the store does not list its launch"))
            });
            Directory::read(&visit(store, &access, name.transpose()?)?, SHORT_PATIENCE)
        };
        match read(&store) {
            Ok(directory) => job.learn(directory),
            Err(error) if error.kind() == ErrorKind::InvalidData => return Err(error),
            Err(error) => {
                job.learn(job.copy_directory()?);
                let others = job.other_ways_to(&store);
                let is_lost = at_once(&others, |it| read(it)).iter().all(Result::is_err);
                job.store_trouble = is_lost.then(|| error.to_string());
            }
        }
        Ok(job)
    }

    /// The latest launch with this store and key that has a rank which answers, from any machine.
    pub fn at(store: &str, key: Key) -> Result<Self, Error> {
        Self::found_at(store, key)?.1
    }

    /// The same, with what tells it from that key's other launches.
    pub fn found_at(store: &str, key: Key) -> Result<Found, Error> {
        let (name, access) = (job_name(None, key), Access::new(key));
        let reach = |launch: Option<&String>| {
            let (mut job, client) =
                (Self::new(name.clone(), key), visit(store, &access, launch.cloned())?);
            job.learn(Directory::read(&client, SHORT_PATIENCE)?);
            let everyone = Vec::from_iter(job.ranks.values().copied());
            if job
                .ask_until::<Vitals>(1, &everyone, Question::Vitals, 2 * SHORT_PATIENCE)?
                .is_empty()
            {
                let problem = "no rank that the store lists answers: the job has ended, or this machine is cut off from it";
                return Err(Error::new(ErrorKind::NotFound, problem));
            }
            let launch = launch.map(|it| launch_mark(key, it));
            Ok((JobId { name: name.clone(), mark: 0, launch, store: None }, Ok(job)))
        };
        let mut launches = list_launches(store, &access)?;
        match reach(launches.pop().as_ref()) {
            Err(error) if error.kind() != ErrorKind::InvalidData => {
                let earlier = &launches[launches.len().saturating_sub(EARLIER_LAUNCHES)..];
                at_once(earlier, |it| reach(Some(it))).into_iter().flatten().last().ok_or(error)
            }
            latest => latest,
        }
    }

    #[doc(hidden)]
    pub fn new(name: String, key: Key) -> Self {
        let (ranks, hosts, monitors, alternates) = Default::default();
        Self { name, ranks, hosts, monitors, store_trouble: None, alternates, key }
    }

    /// Adds a process of this machine, and returns its address.
    pub(crate) fn add_local(&mut self, listener: &ControlListener) -> SocketAddr {
        let &ControlListener { rank, address, .. } = listener;
        match rank {
            Some(rank) => drop(self.ranks.insert(rank, address)),
            None => drop(self.monitors.insert(address)),
        }
        if !address.ip().is_loopback() {
            // A listener's name has the address with which its process began.
            let here = Vec::from_iter(interface::all().into_iter().map(|it| it.address));
            if !here.contains(&address.ip()) {
                let others = here.into_iter().map(|it| (it, address.port()).into());
                self.alternates.insert(address, others.collect());
            }
        }
        address
    }

    /// This machine's own processes come before what a directory says.
    fn learn(&mut self, directory: Directory) {
        for (rank, listing) in directory.0 {
            self.ranks.entry(rank).or_insert(listing.control);
            self.alternates.entry(listing.control).or_default().extend(listing.alternates());
            self.hosts.insert(rank, listing.host);
        }
    }

    /// The copy of the first of the known ranks to answer. A job that has not gathered has none.
    fn copy_directory(&self) -> Result<Directory, Error> {
        let (whom, mut all) = (Vec::from_iter(self.ranks.values().copied()), Directory::default());
        loop {
            let known = all.0.len();
            let question = Question::Directory { from: known as Rank };
            let pages = self.ask_until::<Directory>(1, &whom, question, SHORT_PATIENCE)?;
            all.0.extend(pages.into_values().flat_map(|it| it.answer.0));
            if all.0.len() < known + DIRECTORY_PAGE {
                return Ok(all);
            }
        }
    }

    /// A `store` on one of a rank's NICs listens on that machine's others too.
    fn other_ways_to(&self, store: &str) -> Vec<String> {
        let Ok(store) = interface::resolve(store) else { return Vec::new() };
        let addresses = |rank| {
            let first = &self.ranks[rank];
            self.alternates.get(first).into_iter().flatten().chain([first]).map(SocketAddr::ip)
        };
        let host = self.hosts.iter().find(|it| addresses(it.0).any(|it| it == store.ip()));
        let ranks =
            self.hosts.iter().filter(|it| host.is_some_and(|host| host.1.name == it.1.name));
        let others =
            BTreeSet::from_iter(ranks.take(MOST_RANKS_OF_A_HOST).flat_map(|it| addresses(it.0)));
        let others = others.into_iter().filter(|&it| it != store.ip());
        others.map(|it| SocketAddr::new(it, store.port()).to_string()).collect()
    }

    /// Asks all of `whom` at once, and returns the answers that come within `patience`. A rank that does not
    /// answer is asked again by all its NICs. An answer that cannot be read is an error, and not a silence.
    pub fn ask<T: DeserializeOwned>(
        &self,
        whom: &[SocketAddr],
        question: Question,
        patience: Duration,
    ) -> Result<BTreeMap<SocketAddr, Reply<T>>, Error> {
        self.ask_until(usize::MAX, whom, question, patience)
    }

    /// The same, but it returns once `enough` have answered.
    fn ask_until<T: DeserializeOwned>(
        &self,
        enough: usize,
        whom: &[SocketAddr],
        question: Question,
        patience: Duration,
    ) -> Result<BTreeMap<SocketAddr, Reply<T>>, Error> {
        let whom = BTreeSet::from_iter(whom.iter().copied());
        let enough = enough.min(whom.len());
        let body = postcard::to_allocvec(&question).map_err(Error::other)?;
        let mut round = Poll::new(self.key, body, whom.iter().any(SocketAddr::is_ipv6))?;
        let mut is_retry = false;
        let until = Instant::now() + patience;
        while round.replies.len() < enough && Instant::now() < until {
            for &to in &whom {
                let alternates =
                    self.alternates.get(&to).filter(|_| is_retry).into_iter().flatten();
                alternates.chain([&to]).for_each(|&by| round.send(to, by, 0));
                // Thousands of answers would overflow the socket if they were left until the end.
                round.receive();
            }
            is_retry = true;
            let retry_at = until.min(Instant::now() + RETRY);
            while round.replies.len() < enough && Instant::now() < retry_at {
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
            choose(Job::all_here().unwrap(), Some(&job_name(None, key)), false).unwrap().remove(0);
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
