use super::*;
use crate::signal::{Probe, Purpose};

/// Whether a train of eleven small probes, of which these are `lost`, shows a full queue.
fn shows_congestion(lost: &[u32]) -> bool {
    let (size, focus, now) = (Size::Small, Direction::Both, Time::ZERO + MS);
    let mut session = Session::new(1, 1, Location::Near, false);
    session.send(Time::ZERO, size, focus, 11);
    for number in (0..11).filter(|it| !lost.contains(it)) {
        let (purpose, follows, precedes) = (Purpose::Evidence, number > 0, number < 10);
        let probe = Probe {
            incarnation: 0,
            number,
            size,
            is_ballast: false,
            purpose,
            focus,
            follows,
            precedes,
        };
        session.handle_echo([now; 2], &Echo::of(probe, number as u16, false), true);
    }
    session.poll_outcome(now + 10 * MS, [Duration::ZERO; 2]).unwrap().shows_congestion
}

#[test]
fn two_losses_in_a_short_train_are_no_crowd() {
    assert!(!shows_congestion(&[2, 7]));
    assert!(shows_congestion(&[5, 6, 8, 9]));
}
