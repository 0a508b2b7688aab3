//! Measures the paths from one machine to others, on all its rails at once.
//!
//! There is one exchange: some datagrams of filler, and then a query, whose reply says how many datagrams the peer has had
//! from this NIC. So loss is counted in one direction, as in RFC 6374. Reach is a reply to any query. The MTU is the largest size of
//! query that is answered, found by bisection as in RFC 8899. The rate is that of the median train of filler.

use std::collections::BTreeMap;
use std::io::IoSliceMut;
use std::net::UdpSocket;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use graywire_os::Error;
use graywire_os::error::During;
use graywire_os::tuning::{LEAST_MTU, RETRY};
use graywire_watch::liveness_connection;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use serde::{Deserialize, Serialize};

use super::loss;
use super::rail::{Host, Nic, Rail};
use super::rate::{Arrivals, Rate, Tally};

/// Reach is tested to so many machines on either side, in the order of the ranks, and all else to the nearest.
const REACH_SPAN: usize = 32;
const NEAR_SPAN: usize = 2;
const REACH_ROUNDS: u32 = 15;
/// How often a query is sent before its size is taken for too large, or its peer for gone.
const TRIES: u32 = 5;
/// Short enough that no queue overflows.
const LOSS_TRAIN: usize = 8;
const RATE_TRAIN_BYTES: usize = 1 << 20;
const SHORT_TRAINS: usize = 8;
const LEAST_TRAIN: usize = 2;
const RATE_PASSES: usize = 3;
const RATE_TIME: Duration = Duration::from_millis(100);

const FILLER: u64 = 0;
const QUERY: u64 = 1;
const REPLY: u64 = 2;
/// The receiver's nonce, which strangers lack; the kind; the sender; the number of the query or the train; and a reply's [`Arrivals`].
type Header = [u64; 6];
const HEADER_BYTES: usize = size_of::<Header>();

/// One direction of one path. What was not measured is `None`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PathResult {
    pub rail: usize,
    pub from: usize,
    pub to: usize,
    pub round_trip: Option<Duration>,
    pub tcp: Option<bool>,
    pub mtu: Option<usize>,
    /// Datagrams lost, and sent.
    pub loss: Option<(u64, u64)>,
    pub rate: Option<Rate>,
}

impl PathResult {
    pub fn bits_per_second(&self) -> Option<f64> {
        self.rate.map(|it| it.bits_per_second)
    }
}

/// What one rail's two threads share.
struct Link<'a> {
    socket: UdpSocket,
    rail: usize,
    own: usize,
    hosts: &'a [Host],
}

/// The thread that asks.
struct Prober<'a> {
    link: &'a Link<'a>,
    /// Each reply, with its query's number.
    replies: mpsc::Receiver<(u64, Arrivals)>,
    queries: u64,
    paths: Vec<PathResult>,
}

/// `barrier` returns once all machines have called it.
pub fn all(
    rails: &[Rail],
    hosts: &[Host],
    own: usize,
    barrier: impl Fn(&str) -> Result<(), Error>,
) -> Result<Vec<PathResult>, Error> {
    let link = |(rail, it): (usize, &Rail)| {
        let others = hosts.iter().enumerate().filter(|&(index, _)| index != own);
        let socket = it.socket(others.filter_map(|(_, host)| host.nics.get(rail)))?;
        socket.set_read_timeout(Some(RETRY))?;
        socket.set_write_timeout(Some(RETRY))?;
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        Ok(Link { socket, rail, own, hosts })
    };
    let links: std::io::Result<Vec<_>> = rails.iter().enumerate().map(link).collect();
    let (links, is_done) = (links.during("opening the NIC's sockets")?, &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let mut probers = Vec::from_iter(links.iter().map(|link| {
            let (sender, replies) = mpsc::channel();
            scope.spawn(move || link.serve(&sender, is_done));
            Prober { link, replies, queries: 0, paths: Vec::new() }
        }));
        let mut phase = |name, work: fn(&mut Prober<'_>)| {
            std::thread::scope(|scope| {
                probers.iter_mut().for_each(|it| _ = scope.spawn(|| work(it)))
            });
            barrier(name)
        };
        // One machine's test of rate would fill the queues, and so spoil another's test of loss.
        let outcome = barrier("ready")
            .and_then(|()| phase("loss", |it| it.measure_gently()))
            .and_then(|()| phase("rate", |it| it.measure_rates()));
        is_done.store(true, Ordering::Relaxed);
        outcome.map(|()| probers.into_iter().flat_map(|it| it.paths).collect())
    })
}

impl Link<'_> {
    fn nic(&self, host: usize) -> Option<&Nic> {
        self.hosts.get(host)?.nics.get(self.rail).filter(|it| it.has_address())
    }

    /// The machines with this rail that are within `span` places of this one.
    fn peers(&self, span: usize) -> Vec<usize> {
        let count = self.hosts.len();
        let is_near =
            |peer: usize| peer.abs_diff(self.own).min(count - peer.abs_diff(self.own)) <= span;
        let others = (1..count).map(|offset| (self.own + offset) % count);
        others
            .filter(|&peer| is_near(peer) && self.nic(peer).and(self.nic(self.own)).is_some())
            .collect()
    }

    /// Sends `count` packets that each fill `mtu`, or are as small as can be. One that the kernel refuses is lost.
    fn send(&self, to: usize, [kind, number, had, span_ns]: [u64; 4], mtu: usize, count: usize) {
        let Some(nic) = self.nic(to) else { return };
        let header: Header = [self.hosts[to].nonce, kind, self.own as u64, number, had, span_ns];
        let mut datagram = header.map(u64::to_le_bytes).concat();
        datagram.resize(graywire_net::datagram_bytes(mtu, nic.udp).max(HEADER_BYTES), 0);
        (0..count).for_each(|_| _ = self.socket.send_to(&datagram, nic.udp));
    }

    /// `Some` if a connection opens that is dialled as a job's liveness connections are.
    fn connects(&self, to: usize) -> Option<()> {
        let (from, to) = (self.nic(self.own)?.tcp.ip(), self.nic(to)?.tcp);
        let stream = liveness_connection::connect(Some(from), to).ok()?;
        let patience = PollTimeout::try_from(REACH_ROUNDS * RETRY).ok()?;
        poll(&mut [PollFd::new(stream.as_fd(), PollFlags::POLLOUT)], patience).ok()?;
        stream.peer_addr().ok().map(drop)
    }

    /// The next datagram's header, and when the kernel took it in.
    fn receive(&self) -> Option<(Header, Duration)> {
        let (mut bytes, mut control) = ([[0; 8]; 6], nix::cmsg_space!(TimeVal));
        let (socket, mut parts) =
            (self.socket.as_raw_fd(), [IoSliceMut::new(bytes.as_flattened_mut())]);
        let datagram = recvmsg::<()>(socket, &mut parts, Some(&mut control), MsgFlags::empty());
        let datagram = datagram.ok().filter(|it| it.bytes == HEADER_BYTES)?;
        let stamp = datagram.cmsgs().into_iter().flatten().find_map(|it| match it {
            ControlMessageOwned::ScmTimestamp(at) => at.num_microseconds().try_into().ok(),
            _ => None,
        });
        Some((bytes.map(u64::from_le_bytes), Duration::from_micros(stamp.unwrap_or(0))))
    }

    fn serve(&self, replies: &mpsc::Sender<(u64, Arrivals)>, is_done: &AtomicBool) {
        let mut tallies = vec![Tally::default(); self.hosts.len()];
        while !is_done.load(Ordering::Relaxed) {
            if let Some((header, at)) = self.receive() {
                self.handle(header, at, &mut tallies, replies);
            }
        }
    }

    fn handle(
        &self,
        header: Header,
        at: Duration,
        tallies: &mut [Tally],
        replies: &mpsc::Sender<(u64, Arrivals)>,
    ) {
        let [nonce, kind, from, number, count, span_ns] = header;
        let is_ours = nonce == self.hosts[self.own].nonce;
        match (kind, tallies.get_mut(from as usize).filter(|_| is_ours)) {
            (FILLER, Some(tally)) => tally.add(number, at),
            (QUERY, Some(tally)) => {
                let Arrivals { count, span } = tally.arrivals;
                self.send(from as usize, [REPLY, number, count, span.as_nanos() as u64], 0, 1);
            }
            (REPLY, Some(_)) => {
                _ = replies.send((number, Arrivals { count, span: Duration::from_nanos(span_ns) }))
            }
            _ => {}
        }
    }
}

impl Prober<'_> {
    fn measure_gently(&mut self) {
        let (link, near) = (self.link, self.link.peers(NEAR_SPAN));
        let (round_trips, tcp) = std::thread::scope(|scope| {
            let tries = Vec::from_iter(
                near.iter().map(|&to| (to, scope.spawn(move || link.connects(to).is_some()))),
            );
            let round_trips = self.reach();
            (
                round_trips,
                BTreeMap::from_iter(
                    tries.into_iter().map(|(to, it)| (to, it.join().unwrap_or(false))),
                ),
            )
        });
        for (to, round_trip) in round_trips {
            let (rail, from, tcp) = (link.rail, link.own, tcp.get(&to).copied());
            let mut path = PathResult { rail, from, to, round_trip, tcp, ..PathResult::default() };
            if let Some(round_trip) = round_trip.filter(|_| near.contains(&to)) {
                path.mtu = self.find_mtu(to, round_trip);
                path.loss = path.mtu.and_then(|mtu| self.count_loss(to, mtu, round_trip));
            }
            self.paths.push(path);
        }
    }

    /// The round trip to each peer that answers.
    fn reach(&mut self) -> BTreeMap<usize, Option<Duration>> {
        let mut found =
            BTreeMap::from_iter(self.link.peers(REACH_SPAN).into_iter().map(|it| (it, None)));
        let mut asked = BTreeMap::new();
        for _ in 0..REACH_ROUNDS {
            for (&to, _) in found.iter().filter(|it| it.1.is_none()) {
                self.queries += 1;
                asked.insert(self.queries, (to, Instant::now()));
                self.link.send(to, [QUERY, self.queries, 0, 0], 0, 1);
            }
            while found.values().any(Option::is_none)
                && let Ok((number, _)) = self.replies.recv_timeout(RETRY)
            {
                found.extend(asked.remove(&number).map(|(to, at)| (to, Some(at.elapsed()))));
            }
        }
        found
    }

    /// The filler that `to` has had, if it answers a query of this size. The wait doubles with each try.
    fn query(
        &mut self,
        to: usize,
        mtu: usize,
        round_trip: Duration,
        tries: u32,
    ) -> Option<Arrivals> {
        let first = self.queries + 1;
        for attempt in 0..tries {
            self.queries += 1;
            self.link.send(to, [QUERY, self.queries, 0, 0], mtu, 1);
            let until =
                Instant::now() + (2 * round_trip).min(RETRY) + Duration::from_millis(4 << attempt);
            while let Ok((number, arrivals)) = self.replies.recv_timeout(until - Instant::now()) {
                if number >= first {
                    return Some(arrivals);
                }
            }
        }
        None
    }

    /// A small query, which waits for as long as a slow link or a busy peer may take.
    fn arrivals(&mut self, to: usize, round_trip: Duration) -> Option<Arrivals> {
        self.query(to, 0, round_trip, TRIES + 4)
    }

    fn find_mtu(&mut self, to: usize, round_trip: Duration) -> Option<usize> {
        let most = self.link.nic(to)?.mtu.min(self.link.nic(self.link.own)?.mtu);
        if self.query(to, most, round_trip, TRIES + 3).is_some() {
            return Some(most);
        }
        let (mut passes, mut fails) = (LEAST_MTU.min(most), most);
        while passes + 1 < fails {
            let middle = passes.midpoint(fails);
            match self.query(to, middle, round_trip, TRIES) {
                Some(_) => passes = middle,
                None => fails = middle,
            }
        }
        Some(passes)
    }

    fn count_loss(&mut self, to: usize, mtu: usize, round_trip: Duration) -> Option<(u64, u64)> {
        // All the peer's near peers may send at once.
        let train =
            (self.link.nic(to)?.queue_bytes / (4 * NEAR_SPAN) / mtu.max(1)).clamp(1, LOSS_TRAIN);
        let (mut lost, mut sent, began) = (0, 0, Instant::now());
        while !loss::is_settled(lost, sent, began.elapsed()) {
            self.link.send(to, [FILLER, 0, 0, 0], mtu, train);
            sent += train as u64;
            lost = self.arrivals(to, round_trip).map_or(lost, |it| sent.saturating_sub(it.count));
        }
        // A query may overtake the filler.
        std::thread::sleep(Duration::from_millis(20));
        Some((sent.saturating_sub(self.arrivals(to, round_trip)?.count), sent))
    }

    /// A path is visited several times, since waits for a core come in spells.
    fn measure_rates(&mut self) {
        let mut trains = vec![Vec::new(); self.paths.len()];
        for index in (0..self.paths.len()).cycle().take(RATE_PASSES * self.paths.len()) {
            let PathResult { to, mtu, round_trip, .. } = self.paths[index];
            if let Some((mtu, round_trip)) = mtu.zip(round_trip) {
                self.time_trains(to, mtu, round_trip, &mut trains[index]);
            }
        }
        self.paths.iter_mut().zip(trains).for_each(|(path, it)| path.rate = Rate::median(it));
    }

    /// Long trains empty any token bucket. Short ones fit in a busy machine's time slice.
    fn time_trains(
        &mut self,
        to: usize,
        mtu: usize,
        round_trip: Duration,
        rates: &mut Vec<Rate>,
    ) -> Option<()> {
        let long = (self.link.nic(to)?.queue_bytes / 2).min(RATE_TRAIN_BYTES).div_ceil(mtu.max(1));
        let mut before = self.arrivals(to, round_trip)?.count;
        let until = Instant::now() + RATE_TIME;
        while Instant::now() < until {
            for train in [long].into_iter().chain([long.div_ceil(SHORT_TRAINS); SHORT_TRAINS]) {
                let (train, began) = (train.max(LEAST_TRAIN), Instant::now());
                self.link.send(to, [FILLER, self.queries, 0, 0], mtu, train);
                let sending = began.elapsed();
                let Arrivals { count, span } = self.arrivals(to, round_trip)?;
                let arrived = Arrivals { count: count.saturating_sub(before), span };
                rates.push(Rate::of_train(mtu, train, sending, arrived));
                before = count;
                if span.saturating_sub(sending) > RATE_TIME {
                    break;
                }
            }
        }
        Some(())
    }
}

/// For the fuzzer: takes `input` for datagrams. Only those with the nonce, which is 0, may count.
pub fn exercise(input: &[u8]) -> std::io::Result<()> {
    let hosts = [0, 1].map(|rank| Host {
        nonce: 0,
        rank,
        server: 0,
        name: String::new(),
        nics: Vec::new(),
    });
    let socket = UdpSocket::bind((std::net::Ipv4Addr::LOCALHOST, 0))?;
    socket.set_nonblocking(true)?;
    let link = Link { socket, rail: 0, own: 0, hosts: &hosts };
    let (mut tallies, (sender, replies)) = ([Tally::default(); 2], mpsc::channel());
    for datagram in input.chunks(HEADER_BYTES) {
        link.socket.send_to(datagram, link.socket.local_addr()?)?;
        let Some((header, at)) = link.receive() else { continue };
        link.handle(header, at, &mut tallies, &sender);
        for (_, arrivals) in replies.try_iter() {
            assert_eq!(header[0], 0);
            Rate::median(vec![Rate::of_train(LEAST_MTU, LEAST_TRAIN, RETRY, arrivals)]);
        }
    }
    Ok(())
}
