use super::*;
use crate::signal::{Probe, Purpose};

/// Whether a train of eleven small probes, of which these are `lost`, shows a full queue.
fn shows_congestion(lost: &[u32]) -> bool {
    train_shows_congestion(11, Direction::Both, lost)
}

/// The same for any train. It is the echoes that are lost.
fn train_shows_congestion(length: u32, focus: Direction, lost: &[u32]) -> bool {
    let (size, now) = (Size::Small, Time::ZERO + MS);
    let mut session = Session::new(1, 1, Location::Near, false);
    session.send(Time::ZERO, size, focus, length as usize);
    session.send(Time::ZERO, size, focus, 1);
    for number in (0..=length).filter(|it| !lost.contains(it)) {
        let (purpose, follows, precedes) = (Purpose::Evidence, number > 0, number + 1 < length);
        let probe = Probe {
            is_cut: false,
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

#[test]
fn the_end_of_a_train_may_go_with_one_datagram_on_the_way_that_is_not_tried() {
    assert!(!train_shows_congestion(64, Direction::Up, &[61, 62, 63]));
    assert!(train_shows_congestion(64, Direction::Down, &[61, 62, 63]));
}

#[test]
fn a_heavy_loss_is_a_queues_if_it_is_too_regular_or_too_clustered_to_be_chance() {
    let shows = |is_lost: &mut dyn FnMut(&u32) -> bool| {
        train_shows_congestion(64, Direction::Both, &Vec::from_iter((0..64).filter(is_lost)))
    };
    assert!(shows(&mut |it| it % 2 == 1) && shows(&mut |it| it / 6 % 2 == 1));
    let mut random = fastrand::Rng::with_seed(1);
    let mistaken = (0..200).filter(|_| shows(&mut |_| random.f32() < 0.4)).count();
    assert!(mistaken < 10, "{mistaken}");
}
