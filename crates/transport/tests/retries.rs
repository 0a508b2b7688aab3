//! What a rank's NICs send on their own account, behind a delay that none of them has measured yet.

mod support;

use std::collections::VecDeque;
use std::time::Duration;

use graywire_transport::{Recovery, RetryWindow};
use graywire_wire::{Frame, Rank, Time};
use support::star::{Host, Links};
use support::{MS, Peer, message};

const KERNEL: Links = Links { managed: false, ..Links::LONG };
const RANKS: u32 = 4096;

/// One of a server's eight ranks has `nics`, each with a message for every one of `peers`.
struct Job {
    now: Time,
    /// The rank's NICs come first.
    ends: Vec<Peer>,
    nics: usize,
    on_the_way: VecDeque<(Time, Rank, Vec<u8>)>,
    /// How many frames the rank has sent.
    frames: usize,
}

impl Job {
    fn new(nics: u32, peers: u32) -> Self {
        let (now, window) = (Time::ZERO, RetryWindow::new(8, RANKS));
        let new = |it| Peer::new(KERNEL.config(it, Recovery::Selective));
        let mut ends = Vec::from_iter((0..nics + peers).map(new));
        for Peer { endpoint, .. } in &mut ends[..nics as usize] {
            endpoint.set_job_size(RANKS);
            endpoint.retry_within(&window);
            for to in nics..nics + peers {
                endpoint.send(now, to, to.into(), message(to.into(), 100), false);
            }
        }
        Self { now, ends, nics: nics as usize, on_the_way: VecDeque::new(), frames: 0 }
    }

    /// Runs until all is delivered, and returns how long that took. `passes` is asked of each frame, with its time.
    fn drain(&mut self, delay: Duration, mut passes: impl FnMut(Time) -> bool) -> Duration {
        let mut out = vec![0; 1 << 16];
        while !self.ends.iter().all(|it| it.endpoint.is_drained()) {
            let wake = self.ends.iter().map(|it| it.next_wake(true));
            let wake = wake.chain(self.on_the_way.front().map(|it| it.0)).min().unwrap();
            assert!(wake < Time::ZERO + Duration::from_secs(60), "the flows stalled");
            self.now = self.now.max(wake);
            while let Some((_, to, bytes)) = self.on_the_way.pop_front_if(|it| it.0 <= self.now) {
                self.ends[to as usize].handle_frame(self.now, &Frame::parse(&bytes).unwrap());
            }
            for (index, end) in self.ends.iter_mut().enumerate() {
                while let Some((to, length)) = end.poll_frame(self.now, true, &mut out) {
                    self.frames += usize::from(index < self.nics);
                    if passes(self.now) {
                        self.on_the_way.push_back((self.now + delay, to, out[..length].to_vec()));
                    }
                }
            }
        }
        self.now - Time::ZERO
    }
}

/// The NICs and the peers of each case, which has at least 16 flows.
fn shapes() -> impl Iterator<Item = (fastrand::Rng, u32, u32)> {
    (0..40).map(fastrand::Rng::with_seed).map(|mut rng| {
        let (nics, peers) = (rng.u32(1..=8), rng.u32(16..=64));
        (rng, nics, peers)
    })
}

#[test]
fn retries_grow_neither_with_the_flows_nor_with_the_delay() {
    for (mut rng, nics, peers) in shapes() {
        let (mut job, delay) = (Job::new(nics, peers), MS * rng.u32(10..=4000));
        job.drain(delay, |_| true);
        let retries = job.frames - (nics * peers) as usize;
        assert!(retries <= 20, "{retries} from {nics} NICs for {peers} peers, {delay:?} away");
    }
}

#[test]
fn checks_wait_for_their_places_too() {
    let mut job = Job::new(8, 16);
    for (nic, token) in (0..8).flat_map(|nic| (100..164).map(move |token| (nic, token))) {
        let to = 8 + token as Rank % 16;
        job.ends[nic].endpoint.send_check(Time::ZERO, to, token, message(token, 0));
    }
    let (delay, mut early) = (500 * MS, 0);
    let count = |now| {
        early += usize::from(now < Time::ZERO + delay);
        now > Time::ZERO + delay
    };
    job.drain(MS / 10, count);
    assert!(early <= 8 * 16 + 20, "{early} frames were sent before any answer");
}

/// Each retry that helps gives its place to the next.
#[test]
fn all_flows_resume_soon_after_an_outage() {
    for (mut rng, nics, peers) in shapes() {
        let outage = MS * rng.u32(1..=3000);
        let took = Job::new(nics, peers).drain(MS / 10, |now| now > Time::ZERO + outage);
        let most = outage + (2 * outage).min(1000 * MS) + 100 * MS;
        assert!(took <= most, "{took:?} for {nics} NICs and {peers} peers, after {outage:?}");
    }
}
