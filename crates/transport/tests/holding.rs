//! When a NIC that belongs to a kernel sends its acknowledgements.

mod support;

use std::time::Duration;

use graywire_transport::Recovery;
use graywire_wire::FrameKind::{self, Ack, Data};
use graywire_wire::{Frame, Rank, Time};
use support::star::{Host, Links};
use support::{Peer, message};

const JUMBO: Links = Links { frame_bytes: 65_000, managed: false, ..Links::LONG };
const LARGE_BYTES: usize = 56 << 10;

fn at(us: u64) -> Time {
    Time::ZERO + Duration::from_micros(us)
}

/// Rank 0, which has just received a message of `bytes` from rank 1.
fn having_received(bytes: usize) -> Peer {
    let [mut ours, mut theirs] = [0, 1].map(|it| Peer::new(JUMBO.config(it, Recovery::Selective)));
    theirs.endpoint.send(at(0), 0, 1, message(1, bytes), false);
    let mut out = vec![0; 1 << 16];
    while let Some((_, length)) = theirs.poll_frame(at(0), true, &mut out) {
        ours.handle_frame(at(0), &Frame::parse(&out[..length]).unwrap());
    }
    assert_eq!(ours.received, [1]);
    ours
}

/// What `peer` sends in one turn, if it has a new message for each of `readers`.
fn turn(peer: &mut Peer, now: Time, readers: &[Rank]) -> Vec<(Rank, FrameKind)> {
    for &to in readers {
        peer.endpoint.send(now, to, now.0, message(now.0, 100), false);
    }
    let mut out = vec![0; 1 << 16];
    let next = || Some((peer.poll_frame(now, true, &mut out)?.0, FrameKind::of(&out)?));
    std::iter::from_fn(next).collect()
}

#[test]
fn one_goes_just_ahead_of_the_next_payload_for_its_peer() {
    for bytes in [100, LARGE_BYTES] {
        let mut peer = having_received(bytes);
        assert_eq!(turn(&mut peer, at(0), &[]), []);
        assert_eq!(turn(&mut peer, at(100), &[2]), [(2, Data)]);
        assert_eq!(turn(&mut peer, at(200), &[3, 1]), [(3, Data), (1, Ack), (1, Data)]);
    }
}

#[test]
fn an_idle_nic_holds_only_what_nobody_waits_for() {
    for (bytes, due) in [(100, at(500)), (LARGE_BYTES, at(1)), (2 * LARGE_BYTES, Time::ZERO)] {
        let mut peer = having_received(bytes);
        assert_eq!(peer.next_wake(true), due);
        assert_eq!(turn(&mut peer, due, &[]), [(1, Ack)]);
        assert_eq!(peer.next_wake(true), Time::NEVER);
    }
}

#[test]
fn a_busy_nic_holds_none_for_long() {
    let mut peer = having_received(LARGE_BYTES);
    assert_eq!(turn(&mut peer, at(500), &[2]), [(1, Ack), (2, Data)]);
}

/// With windows of two frames, 64 small machines sent a sixth more packets, and took that much longer.
#[test]
fn a_piece_in_jumbo_frames_waits_for_none() {
    let links = Links { frame_bytes: 8900, ..JUMBO };
    let mut config = links.config(0, Recovery::Selective);
    config.queue_bytes = 4 << 20;
    let mut peer = Peer::new(config);
    peer.endpoint.send(at(0), 1, 1, message(1, LARGE_BYTES), false);
    assert_eq!(turn(&mut peer, at(0), &[]), [(1, Data); 7]);
}
