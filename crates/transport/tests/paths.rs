//! A silence moves a flow to another path. It stays there only if the first was at fault.

mod support;

use graywire_transport::Recovery;
use graywire_wire::{Frame, Time};
use support::star::{Host, Links};
use support::{MS, Peer, message};

const LINKS: Links = Links { managed: false, ..Links::LONG };

/// Rank 1 sends rank 0 a message of `bytes`, which reads nothing for `late_ms`. A frame toward each rank is lost on the
/// paths that are `dead` for it. Returns the path on which the next message begins.
fn path_after(bytes: usize, late_ms: u32, dead: [&[u8]; 2]) -> u8 {
    let mut peers = [0, 1].map(|it| Peer::new(LINKS.config(it, Recovery::Selective)));
    let (mut now, mut out, mut sockets) = (Time::ZERO, vec![0; 1 << 16], [vec![], vec![]]);
    peers[1].endpoint.send(now, 0, 1, message(1, bytes), false);
    let mut is_answered = false;
    while !peers[1].endpoint.is_drained() {
        now = now + MS;
        assert!(now < Time::ZERO + 5000 * MS, "the flow stalled");
        for rank in usize::from(now < Time::ZERO + late_ms * MS)..2 {
            for frame in std::mem::take::<Vec<Vec<u8>>>(&mut sockets[rank]) {
                peers[rank].handle_frame(now, &Frame::parse(&frame).unwrap());
                is_answered |= rank == 1;
            }
            while let Some((_, length)) = peers[rank].poll_frame(now, true, &mut out) {
                let passes = !dead[1 - rank].contains(&Frame::parse(&out[..length]).unwrap().path);
                assert!(passes || rank == 0 || !is_answered, "it has gone back to a dead path");
                sockets[1 - rank].extend(passes.then(|| out[..length].to_vec()));
            }
        }
    }
    assert_eq!(peers[0].received, [1]);
    peers[1].endpoint.send(now, 0, 2, message(2, bytes), false);
    let (_, length) = peers[1].poll_frame(now, true, &mut out).unwrap();
    Frame::parse(&out[..length]).unwrap().path
}

#[test]
fn a_peer_that_is_only_late_moves_no_flow() {
    for (bytes, late_ms) in [100, 3000].into_iter().flat_map(|it| (0..300).map(move |ms| (it, ms)))
    {
        assert_eq!(path_after(bytes, late_ms, [&[], &[]]), 0, "{bytes} bytes, {late_ms} ms");
    }
}

#[test]
fn a_flow_stays_off_a_path_that_is_dead_either_way_however_late_its_peer() {
    for (bytes, late_ms) in
        [0, 100, 3000].into_iter().flat_map(|it| (0..300).map(move |ms| (it, ms)))
    {
        assert!(path_after(bytes, late_ms, [&[0], &[]]) > 0, "{bytes} bytes, {late_ms} ms");
        assert!(path_after(bytes, late_ms, [&[], &[0]]) > 1, "{bytes} bytes, {late_ms} ms");
    }
}
