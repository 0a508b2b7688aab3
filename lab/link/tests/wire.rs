//! Rates, delays and queues.

mod common;

use std::time::Duration;

use common::*;
use graywire_link::{Chassis, Config, ConfigError, Effect, Site};
use graywire_wire::{Direction, Rate, Time};

#[test]
fn each_access_link_adds_its_serialisation_and_its_delay() {
    let mut rig = Rig::new(config());
    for number in 0..100 {
        rig.chassis.handle_frame(Time::ZERO, 0, &data(1, number, LENGTH));
    }
    assert_eq!(rig.chassis.next_wake(), Time::ZERO + FRAME_TIME + DELAY);
    rig.run(10 * MS);
    assert_eq!(rig.numbers(), Vec::from_iter(0..100));
    for (number, arrival) in (0..).zip(&rig.arrivals) {
        assert_eq!(
            (arrival.port, arrival.at),
            (1, Time::ZERO + FRAME_TIME * (number + 2) + 2 * DELAY)
        );
    }
    assert_eq!(rig.chassis.next_wake(), Time::NEVER);
}

#[test]
fn the_two_halves_of_an_uplink_add_one_serialisation_and_one_delay() {
    let (mut up, mut down) = (Rig::new(config()), Rig::new(config()));
    up.stream(0, 5, 1);
    let left = Time::ZERO + FRAME_TIME + DELAY + FRAME_TIME / 2;
    assert_eq!((up.arrivals[0].port, up.arrivals[0].at), (UPLINK, left));
    down.chassis.handle_frame(left, UPLINK, &data(1, 0, LENGTH));
    down.run(10 * MS);
    assert_eq!(down.arrivals[0].at, left + DELAY + FRAME_TIME + DELAY);
}

#[test]
fn a_batch_from_a_late_switch_is_spread_out_again() {
    let mut rig = Rig::new(Config { uplink_rate: config().nic_rate, ..config() });
    for number in 0..1000 {
        rig.chassis.handle_frame(Time::ZERO, UPLINK, &data(1, number, LENGTH));
    }
    rig.run(100 * MS);
    assert_eq!(rig.arrivals.len(), 1000);
}

#[test]
fn a_fast_link_keeps_its_rate_to_the_nanosecond() {
    let mut rig = Rig::new(Config { nic_rate: Rate(300_000_000_000), ..config() });
    for number in 0..3000 {
        rig.chassis.handle_frame(Time::ZERO, 0, &data(1, number, LENGTH));
    }
    rig.run(10 * MS);
    assert_near(
        (rig.arrivals[2999].at - rig.arrivals[0].at).as_nanos() as f64,
        2999.0 * 80.0 / 3.0,
        1e-4,
    );
}

#[test]
fn three_senders_fill_a_queue_alike_however_seldom_it_is_polled() {
    let run = |poll_every: u32| {
        let mut rig = Rig::new(config());
        for number in 0..600 {
            let now = Time::ZERO + FRAME_TIME * number;
            for from in [0, 2, 3] {
                rig.chassis.handle_frame(
                    now + Duration::from_nanos(from.into()),
                    from,
                    &data(1, number, LENGTH),
                );
            }
            if number % poll_every == 0 {
                rig.run(now - rig.now);
            }
        }
        rig.run(100 * MS);
        (rig.chassis.stats(1).outbound, rig.arrivals)
    };
    let (stats, arrivals) = run(1);
    assert_eq!(arrivals.len(), 599 + 32);
    assert_eq!((stats.data_frames, stats.queue_drops, stats.lost), (1800, 1800 - 599 - 32, 0));
    assert_eq!(run(500), (stats, arrivals));
}

#[test]
fn draining_by_port_delivers_what_polling_does() {
    let [mut polled, mut drained] = [(); 2].map(|()| {
        let mut rig = Rig::with(Effect::loss(0.3));
        for number in 0..400 {
            rig.chassis.handle_frame(
                Time::ZERO,
                number % 3,
                &data(number % 7, number, 20 + number as usize),
            );
        }
        rig
    });
    polled.run(10 * MS);
    let mut expected = Vec::from_iter(polled.arrivals.iter().map(|it| (it.port, it.at, it.length)));
    let mut found = Vec::new();
    drained.chassis.drain(polled.now, |it| found.push((it.port, it.at, it.frame.len())));
    assert_eq!(found.chunk_by(|a, b| a.0 == b.0).count(), 5);
    expected.sort();
    found.sort();
    assert_eq!(found, expected);
}

#[test]
fn a_host_too_far_ahead_is_missed_unless_its_link_is_slow() {
    for slow in [false, true] {
        let mut rig = Rig::new(config());
        if slow {
            rig.set(0, Site::Access(0), Direction::Up, Effect::Slow { fraction: 0.5 });
        }
        for number in 0..200 {
            rig.chassis.handle_frame(Time::ZERO, 0, &data(1, number, LENGTH));
        }
        let stats = rig.chassis.stats(0).inbound;
        let expected = if slow { (0, 124, 0) } else { (49, 0, 0) };
        assert_eq!((stats.missed, stats.queue_drops, stats.lost), expected);
    }
}

#[test]
fn a_burst_from_another_machine_waits_and_crosses_at_the_links_rate() {
    let mut rig = Rig::new(config());
    rig.chassis.set_remote(0, true);
    (0..2000).for_each(|number| rig.chassis.handle_frame(Time::ZERO, 0, &data(1, number, LENGTH)));
    rig.run(1000 * MS);
    assert_eq!(rig.chassis.stats(0).inbound.missed, 0);
    assert_eq!(rig.numbers(), Vec::from_iter(0..2000));
    assert_eq!(rig.arrivals[1999].at - rig.arrivals[0].at, 1999 * FRAME_TIME);
}

#[test]
fn a_full_packet_buffer_misses_frames_and_recovers() {
    let mut rig = Rig::new(config());
    let frame = data(1, 0, LENGTH);
    (0..50_000).for_each(|_| rig.chassis.handle_frame(Time::ZERO, UPLINK, &frame));
    assert!(rig.chassis.stats(UPLINK).inbound.missed > 0);
    rig.run(1000 * MS);
    rig.arrivals.clear();
    rig.stream(0, 1, 100);
    assert_eq!(rig.arrivals.len(), 100);
}

#[test]
fn a_packet_buffer_that_long_frames_once_filled_has_room_for_short_ones() {
    let mut rig = Rig::new(config());
    let long = data(1, 0, LENGTH);
    (0..50_000).for_each(|_| rig.chassis.handle_frame(Time::ZERO, UPLINK, &long));
    rig.run(1000 * MS);
    rig.arrivals.clear();
    (0..100).for_each(|number| rig.chassis.handle_frame(rig.now, 0, &data(1, number, 20)));
    rig.run(10 * MS);
    assert_eq!(rig.numbers(), Vec::from_iter(0..100));
}

#[test]
fn nonsense_is_survived() {
    let mut rig = Rig::new(config());
    let forever = Duration::MAX;
    let effects = [
        Effect::Corrupt { rate: 1.0 },
        Effect::Duplicate { rate: f64::NAN, by: forever },
        Effect::Reorder { rate: 0.5, by: forever },
        Effect::Slow { fraction: 0.0 },
        Effect::Incast { senders: 1, frames: 1, every: Duration::ZERO },
        Effect::Cross { load: 7.0, burst_time: Duration::ZERO },
        Effect::Delay { by: forever },
    ];
    for (id, effect) in (0..).zip(effects) {
        rig.set(id, Site::AllAccess, Direction::Both, effect);
        for (port, length) in [(0, 0), (1, 1), (2, 70_000), (99, 10), (UPLINK, 10)] {
            rig.chassis.handle_frame(rig.now, port, &vec![1; length]);
        }
        rig.run(3 * MS);
    }
}

#[test]
fn what_does_not_fit_is_named() {
    let config_error = |config| Chassis::new(&config, Time::ZERO).unwrap_err();
    assert!(matches!(
        config_error(Config { frame_bytes: 65_536, ..config() }),
        ConfigError::FrameBytes { .. }
    ));
    assert!(matches!(
        config_error(Config { queue_frames: u32::MAX, ..config() }),
        ConfigError::Memory { .. }
    ));
    assert!(matches!(
        config_error(Config { link_delay: Duration::MAX, ..config() }),
        ConfigError::Memory { .. }
    ));
}
