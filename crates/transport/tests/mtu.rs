//! A path that silently drops large frames.

mod support;

use std::time::Duration;

use graywire_transport::{MAX_SEGMENT_OVERHEAD_BYTES, Recovery};
use support::star::{Links, Star};
use support::{BOTH, MS, Peer};

const JUMBO: Links = Links { frame_bytes: 8800, managed: false, ..Links::LONG };

/// Sends 16 MiB from rank 1 to rank 0, and returns how long that took.
fn transfer(star: &mut Star<Peer>) -> Duration {
    for token in (star.now.0..).take(256) {
        star.send(1, 0, token, 65_536, false);
    }
    star.drain()
}

#[test]
fn its_mtu_is_found_and_the_link_is_filled() {
    for recovery in BOTH {
        for mtu_bytes in [1200, 1454, 4000, 8500] {
            let mut star = Star::of(JUMBO, 3, recovery, 1);
            star.faults[0].mtu_bytes = Some(mtu_bytes);
            let floor = JUMBO.rate.time_for(16 << 20);
            assert!(transfer(&mut star) < floor + 300 * MS);
            assert!(transfer(&mut star) < floor.mul_f32(1.1));
            let sender = &star.hosts[1].endpoint;
            let found = sender.path_frame_bytes(0).unwrap() + MAX_SEGMENT_OVERHEAD_BYTES;
            assert!((mtu_bytes * 97 / 100..=mtu_bytes).contains(&found), "{found} of {mtu_bytes}");
            assert_eq!(sender.path_frame_bytes(2), None);
        }
    }
}

/// Only a message's first frame is too long, by its header, and only if the message's last has no room to spare.
#[test]
fn an_mtu_just_under_the_hosts_is_found() {
    for recovery in BOTH {
        let mut star = Star::of(JUMBO, 2, recovery, 1);
        star.faults[0].mtu_bytes = Some(JUMBO.frame_bytes + MAX_SEGMENT_OVERHEAD_BYTES - 20);
        star.send(1, 0, 0, 3 * JUMBO.frame_bytes, false);
        star.run(Duration::from_secs(2));
        assert_eq!(star.hosts[0].received, [0], "{recovery:?}");
    }
}

#[test]
fn a_path_that_passes_only_probes_counts_as_silent_until_it_is_mended() {
    for recovery in BOTH {
        let mut star = Star::of(JUMBO, 2, recovery, 1);
        star.faults[0].mtu_bytes = Some(900);
        star.send(1, 0, 0, 1200, false);
        star.run(Duration::from_secs(3));
        let since = star.hosts[1].endpoint.silent_since(0).unwrap();
        assert!(star.now - since > Duration::from_secs(1), "{recovery:?}");
        star.faults[0].mtu_bytes = None;
        star.drain();
        assert_eq!(star.hosts[1].endpoint.silent_since(0), None);
    }
}

#[test]
fn full_frames_return_once_it_is_mended() {
    let mut star = Star::of(JUMBO, 2, Recovery::Selective, 1);
    star.faults[0].mtu_bytes = Some(1454);
    transfer(&mut star);
    star.faults[0].mtu_bytes = None;
    star.run(Duration::from_secs(31));
    transfer(&mut star);
    assert_eq!(star.hosts[1].endpoint.path_frame_bytes(0), None);
}

#[test]
fn loss_of_any_size_is_not_taken_for_it() {
    let mut star = Star::of(JUMBO, 2, Recovery::Selective, 1);
    star.faults[0].loss_down = 0.05;
    transfer(&mut star);
    assert_eq!(star.hosts[1].endpoint.counters().bytes_sent, 16 << 20, "a stream was begun again");
    assert_eq!(star.hosts[1].endpoint.path_frame_bytes(0), None);
}
