//! A sender that seldom has a core makes up for it, as far as the queue on its way allows.

mod support;

use std::collections::VecDeque;
use std::time::Duration;

use graywire_transport::Recovery;
use graywire_wire::{Frame, Rate, Time};
use support::star::{Host, Links};
use support::{MS, Peer, message};

const LINKS: Links = Links {
    rate: Rate(200_000_000),
    delay: Duration::from_millis(4),
    frame_bytes: 1400,
    queue_frames: 3000,
    managed: false,
};
const TICK: Duration = Duration::from_micros(50);
const BYTES: usize = 8 << 20;

/// Two endpoints, and one queue on the way from the first to the second.
struct Path {
    peers: [Peer; 2],
    toward: [VecDeque<(Time, Vec<u8>)>; 2],
    queue_bytes: usize,
    free_at: Time,
    now: Time,
}

impl Path {
    fn turn(&mut self, rank: usize) {
        let (now, peer, out) = (self.now, &mut self.peers[rank], &mut [0; 2000]);
        while let Some((at, frame)) = self.toward[rank].pop_front_if(|it| it.0 <= now) {
            peer.endpoint.set_arrived_at(at);
            peer.handle_frame(now, &Frame::parse(&frame).unwrap());
        }
        while let Some((_, length)) = peer.poll_frame(now, true, out) {
            if rank == 1 {
                self.toward[0].push_back((now + LINKS.delay, out[..length].to_vec()));
            } else if LINKS.rate.bytes_in(self.free_at - now) + length <= self.queue_bytes {
                self.free_at = self.free_at.max(now) + LINKS.rate.time_for(length);
                self.toward[1].push_back((self.free_at + LINKS.delay, out[..length].to_vec()));
            }
        }
    }

    /// Sends a message, with so many ticks between the sender's turns. Returns how much each turn has
    /// delivered, and the part of it that was repeated.
    fn send(&mut self, token: u64, ticks: u64) -> (u64, f64) {
        let (resent, mut tick) = (self.peers[0].endpoint.counters().frames_resent, 0);
        self.peers[0].endpoint.send(self.now, 1, token, message(token, BYTES), false);
        while !self.peers[0].endpoint.is_drained() {
            if tick % ticks == 0 {
                self.turn(0);
            }
            self.turn(1);
            (self.now, tick) = (self.now + TICK, tick + 1);
        }
        let resent = self.peers[0].endpoint.counters().frames_resent - resent;
        (BYTES as u64 * ticks / tick, resent as f64 * 1400.0 / BYTES as f64)
    }
}

/// The sender has a core of its own for one message, and then a turn in every 50 ms.
fn starved(queue_bytes: usize) -> (u64, f64) {
    let peers = [0, 1].map(|rank| Peer::new(LINKS.config(rank, Recovery::Selective)));
    let (toward, free_at, now) = (Default::default(), Time::ZERO, Time::ZERO + MS);
    let mut path = Path { peers, toward, queue_bytes, free_at, now };
    path.send(0, 1);
    path.send(1, 1000)
}

/// One burst is 32 KB, and 49 KB on the path that has never overflowed.
#[test]
fn a_late_turn_earns_more_than_one_burst() {
    for (queue_bytes, least_bytes) in [(4 << 20, 120_000), (400_000, 64_000), (150_000, 55_000)] {
        let (bytes, repeats) = starved(queue_bytes);
        assert!(bytes > least_bytes && repeats < 0.005, "{queue_bytes}: {bytes}, {repeats}");
    }
}

#[test]
fn a_queue_that_holds_one_burst_is_not_flooded() {
    for queue_bytes in [60_000, 30_000] {
        let (bytes, repeats) = starved(queue_bytes);
        assert!(
            3 * bytes > queue_bytes as u64 && repeats < 0.03,
            "{queue_bytes}: {bytes}, {repeats}"
        );
    }
}
