//! Congestion control on a plain switch: beside a CUBIC flow, and on a lossy wire.

mod support;

use std::collections::VecDeque;
use std::time::Duration;

use graywire_transport::Recovery;
use graywire_wire::frame::{HEADER_BYTES, seal_on_path};
use graywire_wire::{Frame, FrameKind, Rank, Rate, Time};
use support::star::{Host, Links, Star};
use support::{Peer, message};

const SLOW: Links = Links {
    rate: Rate(200_000_000),
    delay: Duration::from_micros(750),
    frame_bytes: 1400,
    queue_frames: 256,
    managed: false,
};
const SOCKET_BYTES: usize = 4 << 20;
const MESSAGE_BYTES: usize = 56_000;

/// The window of RFC 9438, in frames, with its Reno-friendly region. Lost frames are not sent again.
#[derive(Default)]
struct Cubic {
    window: f64,
    reno: f64,
    most: f64,
    cut_at: Option<Time>,
    sent: u64,
    answered: u64,
    recovered: u64,
    heard_at: Time,
}

impl Cubic {
    const TIMEOUT: Duration = Duration::from_millis(200);

    fn handle_answer(&mut self, now: Time, number: u64) {
        if number > self.answered && self.answered >= self.recovered {
            (self.most, self.cut_at, self.recovered) = (self.window, Some(now), self.sent);
            self.window = (0.7 * self.window).max(2.0);
            self.reno = self.window;
        } else if ((self.sent - self.answered) as f64) < self.window / 2.0 {
            // Its own link is the limit.
        } else if let Some(at) = self.cut_at {
            let time = (now - at).as_secs_f64() - (0.75 * self.most).cbrt();
            self.reno += 0.53 / self.window;
            self.window = (0.4 * time.powi(3) + self.most).max(self.reno).min(self.window + 0.5);
        } else {
            self.window += 1.0;
        }
        (self.answered, self.heard_at) = (self.answered.max(number + 1), now);
    }

    fn next_wake(&self) -> Time {
        let is_open = ((self.sent - self.answered) as f64) < self.window;
        if is_open { Time::ZERO } else { self.heard_at + Self::TIMEOUT }
    }
}

/// A host that may also be the source of a CUBIC flow to host 0, or its sink.
struct Node {
    /// One for each of its threads. Each has a key of its own, and so takes only its own frames.
    peers: VecDeque<Peer>,
    source: Option<Cubic>,
    answers: VecDeque<(Rank, u64)>,
    flow_frames: usize,
}

impl Host for Node {
    fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {
        if frame.kind != FrameKind::HostProbe {
            return self.peers.iter_mut().for_each(|it| it.handle_frame(now, frame));
        }
        let number = u64::from_le_bytes(*frame.body.first_chunk().unwrap());
        self.flow_frames += 1;
        match &mut self.source {
            Some(cubic) => cubic.handle_answer(now, number),
            None => self.answers.push_back((frame.source, number)),
        }
    }

    fn poll_frame(&mut self, now: Time, spare: bool, out: &mut [u8]) -> Option<(Rank, usize)> {
        let (to, number, bytes) = match (self.answers.pop_front(), &mut self.source) {
            (Some((to, number)), _) => (to, number, 8),
            (_, Some(cubic)) if spare && cubic.next_wake() <= now => {
                (cubic.sent, cubic.heard_at) = (cubic.sent + 1, now);
                (0, cubic.sent - 1, SLOW.frame_bytes)
            }
            _ => {
                return (0..self.peers.len()).find_map(|_| {
                    self.peers.rotate_left(1);
                    self.peers[0].poll_frame(now, spare, out)
                });
            }
        };
        out[HEADER_BYTES..][..8].copy_from_slice(&number.to_le_bytes());
        Some((to, seal_on_path(out, FrameKind::HostProbe, 0, self.peers[0].config.rank, to, bytes)))
    }

    fn next_wake(&self, spare: bool) -> Time {
        let source = self.source.as_ref().filter(|_| spare).map_or(Time::NEVER, Cubic::next_wake);
        let wake = self.peers.iter().map(|it| it.next_wake(spare)).fold(source, Time::min);
        if self.answers.is_empty() { wake } else { Time::ZERO }
    }
}

/// Runs all-to-all exchanges among `hosts` for five seconds. Returns the shares of host 0's link that the job and
/// a CUBIC flow had, and the share of the job's frames that were repeats.
fn exchange(links: Links, hosts: Rank, has_flow: bool, loss: f64) -> [f64; 3] {
    exchange_on(1, links, hosts, has_flow, loss)
}

/// The same, with each host's messages dealt to so many `threads`.
fn exchange_on(threads: u8, links: Links, hosts: Rank, has_flow: bool, loss: f64) -> [f64; 3] {
    let nodes = (0..=hosts).map(|rank| {
        let mut config = links.config(rank, Recovery::Selective);
        config.queue_bytes = SOCKET_BYTES;
        let source =
            (has_flow && rank == hosts).then(|| Cubic { window: 10.0, ..Cubic::default() });
        let mut peers = VecDeque::from([Peer::new(config)]);
        for _ in 1..threads {
            config.key.0[0] += 1;
            let mut peer = Peer::new(config);
            peer.endpoint.share_window_with(&peers[0].endpoint);
            peers.push_back(peer);
        }
        Node { peers, source, answers: VecDeque::new(), flow_frames: 0 }
    });
    let (mut star, mut token) = (Star::new(links, nodes.collect(), 1), 0);
    star.faults.iter_mut().for_each(|fault| fault.loss_down = loss);
    let span = Duration::from_secs(5);
    while star.now < Time::ZERO + span {
        for step in (1..hosts).cycle().take(8 * (hosts as usize - 1)) {
            for from in 0..hosts {
                token += 1;
                let (to, message) = ((from + step) % hosts, message(token, MESSAGE_BYTES));
                let peers = &mut star.hosts[from as usize].peers;
                peers.rotate_left(1);
                peers[0].endpoint.send(star.now, to, token, message, false);
            }
        }
        let is_done = |star: &mut Star<Node>| {
            star.hosts.iter().flat_map(|it| &it.peers).all(|it| it.endpoint.is_drained())
        };
        assert!(
            star.run_until(span, is_done),
            "{hosts} hosts, {links:?}, {:?}",
            star.hosts[1].peers[0].endpoint.counters()
        );
    }
    let link_bytes = links.rate.bytes_in(star.now - Time::ZERO) as f64;
    let all: graywire_transport::Counters =
        star.hosts.iter().flat_map(|it| &it.peers).map(|it| it.endpoint.counters()).sum();
    let received: usize = star.hosts[0].peers.iter().map(|it| it.received.len()).sum();
    [
        (received * MESSAGE_BYTES) as f64 / link_bytes,
        (star.hosts[0].flow_frames * links.frame_bytes) as f64 / link_bytes,
        all.frames_resent as f64 / all.frames_sent as f64,
    ]
}

#[test]
fn a_cubic_flow_gets_a_third_of_the_link_and_the_job_is_not_starved() {
    let cases = [2, 8].into_iter().flat_map(|hosts| [64, 256, 1024].map(|frames| (hosts, frames)));
    let results: Vec<_> = cases
        .map(|(hosts, queue_frames)| exchange(Links { queue_frames, ..SLOW }, hosts, true, 0.0))
        .collect();
    let is_fair = |&[job, flow, resent]: &[f64; 3]| flow > 1.0 / 3.0 && job > 0.15 && resent < 0.02;
    assert!(results.iter().all(is_fair), "{results:.3?}");
}

#[test]
fn eight_threads_leave_a_cubic_flow_its_third_too() {
    let results =
        [64, 256].map(|queue_frames| exchange_on(8, Links { queue_frames, ..SLOW }, 4, true, 0.0));
    let is_fair = |&[job, flow, resent]: &[f64; 3]| flow > 1.0 / 3.0 && job > 0.15 && resent < 0.02;
    assert!(results.iter().all(is_fair), "{results:.3?}");
}

#[test]
fn the_wires_own_loss_costs_little() {
    for hosts in [2, 8] {
        let [clean, light, gray] =
            [0.0, 0.001, 0.005].map(|loss| exchange(SLOW, hosts, false, loss)[0]);
        assert!(
            clean > 0.8 && light > 0.95 * clean && gray > 0.9 * clean,
            "{clean} {light} {gray}"
        );
    }
}

#[test]
fn a_queue_of_two_milliseconds_is_shared_too() {
    let [job, flow, resent] = exchange(Links { queue_frames: 32, ..SLOW }, 8, true, 0.0);
    assert!(flow > 1.0 / 3.0 && job > 0.15 && resent < 0.02, "{job} {flow} {resent}");
}
