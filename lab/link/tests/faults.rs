//! Each fault does what it says, where it says.

mod common;

use common::*;
use graywire_link::{Config, Effect, Site, SwitchId};
use graywire_wire::{Direction, FrameKind, Time};

const MANY: u32 = 200_000;

fn loss(rate: f64, burst: f64, min_bytes: u32) -> Effect {
    Effect::Loss { rate, burst, min_bytes, max_bytes: u32::MAX }
}

#[test]
fn loss_has_its_rate_and_its_run_length() {
    for burst in [1.0, 10.0] {
        let mut rig = Rig::with(loss(0.05, burst, 0));
        rig.stream(0, 1, MANY);
        let (numbers, lost) = (rig.numbers(), rig.chassis.stats(1).outbound.lost);
        assert_eq!(numbers.len() as u64 + lost, MANY.into());
        assert_near(lost as f64, 0.05 * f64::from(MANY), 0.15);
        let runs = numbers.windows(2).filter(|pair| pair[1] > pair[0] + 1).count();
        assert_near(lost as f64 / runs as f64, burst, 0.12);
    }
}

#[test]
fn loss_can_spare_short_frames() {
    let mut rig = Rig::with(loss(1.0, 1.0, 500));
    for length in [499, 500, LENGTH, 20] {
        rig.chassis.handle_frame(Time::ZERO, 0, &data(1, length as u32, length));
    }
    rig.run(10 * MS);
    assert_eq!(rig.numbers(), [499, 20]);
}

#[test]
fn a_cut_falls_only_on_its_site_and_direction() {
    use Direction::{Both, Down, Up};
    let (leaf, spine) = (SwitchId::Leaf(0), SwitchId::Spine(0));
    // Whether a frame passes from 0 to 1, from 1 to 0, from 0 up the uplink, and down it to 0.
    let cases = [
        (Site::Access(1), Down, [0, 1, 1, 1]),
        (Site::Access(1), Up, [1, 0, 1, 1]),
        (Site::Access(1), Both, [0, 0, 1, 1]),
        (Site::Access(5), Both, [1, 1, 1, 1]),
        (Site::AllAccess, Up, [0, 0, 0, 1]),
        (Site::Uplink { leaf: 0, spine: 0 }, Up, [1, 1, 0, 1]),
        (Site::Uplink { leaf: 1, spine: 0 }, Both, [1, 1, 1, 1]),
        // The way down an uplink is the spine's to cut.
        (Site::AllUplinks, Both, [1, 1, 0, 1]),
        (Site::Around(spine), Up, [1, 1, 0, 1]),
        (Site::Inside(spine), Both, [1, 1, 1, 1]),
        (Site::Inside(leaf), Down, [0, 0, 1, 0]),
        (Site::Inside(leaf), Both, [0, 0, 0, 0]),
    ];
    for (site, direction, expected) in cases {
        let passed = [(0, 1), (1, 0), (0, 5), (UPLINK, 0)].map(|(from, to)| {
            let mut rig = Rig::new(config());
            rig.set(0, site, direction, Effect::CUT);
            rig.stream(from, to, 1);
            rig.arrivals.len()
        });
        assert_eq!(passed, expected, "{site:?} {direction:?}");
    }
}

#[test]
fn down_takes_the_carrier_both_ways_until_it_is_cleared() {
    let mut rig = Rig::with(Effect::Down);
    assert_eq!([0, 1].map(|port| rig.chassis.carrier(port)), [true, false]);
    rig.stream(0, 1, 5);
    rig.stream(1, 0, 5);
    assert_eq!(rig.arrivals, []);
    rig.chassis.clear_fault(rig.now, 0);
    assert!(rig.chassis.carrier(1));
    rig.stream(1, 0, 5);
    assert_eq!(rig.arrivals.len(), 5);
}

#[test]
fn every_corrupt_frame_fails_its_check() {
    let mut rig = Rig::with(Effect::Corrupt { rate: 0.2 });
    rig.stream(0, 1, 10_000);
    let failed = rig.arrivals.iter().filter(|it| it.kind.is_none()).count();
    assert_eq!(failed as u64, rig.chassis.stats(1).outbound.corrupted);
    assert_near(failed as f64, 2000.0, 0.1);
}

#[test]
fn a_duplicate_comes_as_late_as_asked() {
    let mut rig = Rig::with(Effect::Duplicate { rate: 1.0, by: 7 * MS });
    rig.stream(0, 1, 2);
    assert_eq!(rig.numbers(), [0, 1, 0, 1]);
    assert_eq!(rig.arrivals[2].at - rig.arrivals[0].at, 7 * MS);
}

#[test]
fn a_late_frame_does_not_wait_for_a_later_copy() {
    let mut rig = Rig::with(Effect::Duplicate { rate: 1.0, by: 7 * MS });
    rig.set(1, Site::Access(1), Direction::Down, Effect::Reorder { rate: 1.0, by: MS });
    rig.stream(0, 1, 2);
    assert_eq!(rig.numbers(), [0, 1, 0, 1]);
    assert_eq!(rig.arrivals[2].at - rig.arrivals[0].at, 6 * MS);
}

#[test]
fn reordered_frames_are_overtaken_but_arrive() {
    let mut rig = Rig::with(Effect::Reorder { rate: 0.1, by: MS });
    rig.stream(0, 1, 10_000);
    assert!(rig.arrivals.is_sorted_by_key(|it| it.at));
    let on_time = |number| Time::ZERO + FRAME_TIME * (number + 2) + 2 * DELAY;
    let late = rig.arrivals.iter().filter(|it| it.at == on_time(it.number.unwrap()) + MS);
    assert_near(late.count() as f64, 1000.0, 0.12);
    let mut numbers = rig.numbers();
    numbers.sort();
    assert_eq!(numbers, Vec::from_iter(0..10_000));
}

#[test]
fn a_delay_keeps_order_even_as_it_ends() {
    let mut rig = Rig::with(Effect::Delay { by: 5 * MS });
    for number in 0..1000 {
        rig.chassis.handle_frame(rig.now, 0, &data(1, number, LENGTH));
        rig.run(FRAME_TIME);
        if number == 500 {
            rig.chassis.clear_fault(rig.now, 0);
        }
    }
    rig.run(10 * MS);
    assert_eq!(rig.numbers(), Vec::from_iter(0..1000));
    assert_eq!(rig.arrivals[0].at, Time::ZERO + 2 * FRAME_TIME + 2 * DELAY + 5 * MS);
    assert_eq!(rig.arrivals[999].at, Time::ZERO + 1001 * FRAME_TIME + 2 * DELAY);
}

#[test]
fn a_slow_link_spaces_frames_and_overflows_its_queue() {
    let mut rig = Rig::with(Effect::Slow { fraction: 0.25 });
    rig.stream(0, 1, 400);
    assert!(rig.arrivals.windows(2).all(|pair| pair[1].at - pair[0].at == 4 * FRAME_TIME));
    assert_near(rig.chassis.stats(1).outbound.queue_drops as f64, 300.0 - 32.0, 0.01);
}

#[test]
fn incast_overflows_the_queue_with_full_frames() {
    let mut rig = Rig::with(Effect::Incast { senders: 16, frames: 64, every: 40 * MS });
    rig.run(399 * MS);
    let stats = rig.chassis.stats(1).outbound;
    assert_eq!((stats.frames, stats.queue_drops), (10 * (63 + 32), 10 * (1024 - 63 - 32)));
    assert_eq!(rig.arrivals.len() as u64, stats.frames);
    assert!(
        rig.arrivals.iter().all(|it| (it.kind, it.length) == (Some(FrameKind::Background), LENGTH))
    );
}

#[test]
fn cross_traffic_takes_its_share_and_crowds_out_payload() {
    let mut rig = Rig::with(Effect::Cross { load: 0.3, burst_time: 4 * MS });
    rig.run(20_000 * MS);
    assert_near(rig.arrivals.len() as f64, 0.3 * 1e6, 0.1);
    assert_eq!(rig.chassis.stats(1).outbound.queue_drops, 0);
    for number in 0..10_000 {
        rig.chassis.handle_frame(rig.now, 0, &data(1, number, LENGTH));
        rig.run(FRAME_TIME * 5 / 4);
    }
    rig.run(100 * MS);
    assert_eq!(rig.chassis.stats(0).inbound.missed, 0);
    assert!((7_500..9_800).contains(&rig.numbers().len()), "{}", rig.numbers().len());
    assert_eq!(rig.chassis.stats(1).outbound.lost, 0);
}

#[test]
fn cross_traffic_crowds_out_a_sender_near_the_links_rate() {
    let mut rig = Rig::with(Effect::Cross { load: 0.3, burst_time: 4 * MS });
    rig.run(20_000 * MS);
    // At exactly the link's rate, each place in a full queue comes free just as its next frame arrives.
    for number in 0..10_000 {
        rig.chassis.handle_frame(rig.now, 0, &data(1, number, LENGTH));
        rig.run(FRAME_TIME * 101 / 100);
    }
    rig.run(100 * MS);
    assert_eq!(rig.chassis.stats(0).inbound.missed, 0);
    assert!(rig.numbers().len() < 9_500, "{}", rig.numbers().len());
    assert_eq!(rig.chassis.stats(1).outbound.lost, 0);
}

#[test]
fn payload_that_waited_out_a_pause_is_recorded_as_it_was_sent() {
    let (mut rig, sent_at) = (Rig::new(config()), Time::ZERO + 70 * MS);
    rig.now = Time::ZERO + 100 * MS;
    rig.chassis.resume(rig.now);
    rig.chassis.handle_frame(sent_at, 0, &data(1, 0, LENGTH));
    rig.run(10 * MS);
    assert_eq!(rig.chassis.stats(0).inbound.last_data_at, sent_at);
    assert!(rig.arrivals[0].at > Time::ZERO + 100 * MS);
}

#[test]
fn a_seed_replays_and_one_fault_leaves_another_alone() {
    let run = |seed, extra: bool| {
        let mut rig = Rig::new(Config { seed, ..config() });
        rig.set(0, Site::AllAccess, Direction::Both, Effect::loss(0.1));
        if extra {
            rig.set(1, Site::Access(1), Direction::Down, Effect::Reorder { rate: 0.5, by: MS });
        }
        rig.stream(0, 1, 1000);
        let mut numbers = rig.numbers();
        numbers.sort();
        numbers
    };
    assert_eq!(run(1, false), run(1, true));
    assert_ne!(run(1, false), run(2, false));
}

#[test]
fn payload_offered_to_a_dead_link_is_still_recorded() {
    let mut rig = Rig::with(Effect::CUT);
    rig.stream(0, 1, 10);
    let stats = rig.chassis.stats(1).outbound;
    assert_eq!((stats.data_frames, stats.data_bytes, stats.lost), (10, 10_000, 10));
    assert_eq!(stats.last_data_at, Time::ZERO + 10 * FRAME_TIME + DELAY);
}

#[test]
fn loss_under_load_spares_a_quiet_link() {
    let lost_at = |load: f64| {
        let mut rig = Rig::with(Effect::LossUnderLoad { rate: 0.1, min_load: 0.5 });
        for number in 0..20_000 {
            rig.chassis.handle_frame(rig.now, 0, &data(1, number, LENGTH));
            rig.run(FRAME_TIME.div_f64(load));
        }
        rig.chassis.stats(1).outbound.lost as f64
    };
    assert_eq!(lost_at(0.45), 0.0);
    assert_near(lost_at(0.55), 2000.0, 0.1);
    assert_near(lost_at(1.0), 2000.0, 0.1);
}

#[test]
fn a_stall_holds_frames_and_releases_them_in_order_at_the_links_rate() {
    let mut rig = Rig::with(Effect::Stall { by: 10 * MS, every: 50 * MS });
    for number in 0..1000 {
        rig.chassis.handle_frame(rig.now, 0, &data(1, number, LENGTH));
        rig.run(5 * FRAME_TIME);
    }
    rig.run(20 * MS);
    assert_eq!(rig.numbers(), Vec::from_iter(0..1000));
    assert!(rig.arrivals.iter().all(|it| it.at.0 % 50_000_000 >= 10_000_000));
    assert_eq!([0, 1].map(|it| rig.arrivals[it].at - Time::ZERO), [10 * MS, 10 * MS + FRAME_TIME]);
    // Between stalls, the link catches up.
    assert_eq!(rig.arrivals[300].at, Time::ZERO + 30 * MS + 2 * FRAME_TIME + 2 * DELAY);
}

#[test]
fn a_stall_that_is_cleared_releases_its_frames_at_once() {
    let mut rig = Rig::with(Effect::Stall { by: 6000 * MS, every: 9000 * MS });
    rig.stream(0, 1, 10);
    let cleared_at = rig.now;
    rig.chassis.clear_fault(cleared_at, 0);
    rig.stream(0, 1, 10);
    assert_eq!(rig.numbers(), Vec::from_iter((0..10).chain(0..10)));
    assert_eq!([0, 1].map(|it| rig.arrivals[it].at), [cleared_at, cleared_at + FRAME_TIME]);
}

#[test]
fn a_split_parts_two_sides_and_leaves_each_whole() {
    // Whether a frame passes within the range, out of it, into it, and outside it.
    for (direction, expected) in [
        (Direction::Both, [true, false, false, true]),
        (Direction::Up, [true, false, true, true]),
        (Direction::Down, [true, true, false, true]),
    ] {
        let mut rig = Rig::new(config());
        rig.set(0, Site::AllAccess, direction, Effect::Split { first: 1, last: 2 });
        let passes = [(1, 2), (2, 3), (0, 1), (3, 0)].map(|(from, to)| {
            let mut bytes = [0; 20];
            graywire_wire::frame::seal(&mut bytes, FrameKind::Data, from, to, 10);
            rig.chassis.handle_frame(rig.now, from, &bytes);
            rig.run(10 * MS);
            rig.arrivals.pop().is_some()
        });
        assert_eq!(passes, expected, "{direction:?}");
        assert!((0..4).all(|port| rig.chassis.stats(port).outbound.lost == 0));
    }
}
