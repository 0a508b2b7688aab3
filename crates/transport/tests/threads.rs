//! Endpoints that share a NIC's window take no more of a link together than one would.

mod support;

use graywire_transport::{Recovery, TransportConfig};
use graywire_wire::{Frame, Time};
use support::star::{Host, Links};
use support::{MS, Peer, message};

/// How many frames that so many `threads` of one NIC have in flight in their fifth round trip.
fn fifth_flight(threads: usize, shares: bool) -> usize {
    let peer = |rank| {
        let usual = Links::LONG.config(rank, Recovery::Selective);
        Peer::new(TransportConfig { rate: None, frame_bytes: 1326, queue_bytes: 1 << 30, ..usual })
    };
    let first = peer(0);
    let mut ends = Vec::from_iter((0..threads).map(|_| Vec::from_iter((0..17).map(peer))));
    for end in &mut ends {
        if shares {
            end[0].endpoint.share_window_with(&first.endpoint);
        }
        (1..17).for_each(|to| {
            end[0].endpoint.send(Time::ZERO, to, to.into(), message(0, 1 << 20), false)
        });
    }
    let (mut out, mut flying) = ([0; 2048], 0);
    for round in 0..5 {
        let (now, mut frames) = (Time::ZERO + round * MS / 10, Vec::new());
        // The threads take turns, frame by frame.
        while (ends.iter_mut().enumerate())
            .filter_map(|(thread, end)| {
                let (to, length) = end[0].poll_frame(now, true, &mut out)?;
                frames.push((thread, to as usize, out[..length].to_vec()));
                Some(())
            })
            .count()
            > 0
        {}
        flying = frames.len();
        let later = now + MS / 10;
        for (thread, to, frame) in frames {
            ends[thread][to].handle_frame(later, &Frame::parse(&frame).unwrap());
            while let Some((_, length)) = ends[thread][to].poll_frame(later, true, &mut out) {
                ends[thread][0].handle_frame(later, &Frame::parse(&out[..length]).unwrap());
            }
        }
    }
    flying
}

#[test]
fn three_threads_have_one_window() {
    let [one, shared, apart] =
        [(1, true), (3, true), (3, false)].map(|it| fifth_flight(it.0, it.1));
    assert!(
        shared <= one * 5 / 4 && shared >= one / 2 && apart >= one * 5 / 2,
        "{one}, {shared}, {apart}"
    );
}
