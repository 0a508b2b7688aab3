//! Lent buffers between two processes, on simulated NICs.

#![allow(unsafe_code)]

use std::time::Duration;

use fastrand::Rng;

use crate::nic::{SimulatedNic, TIMEOUT};
use crate::pair::*;
use crate::wire::{DELAY, Weather};

#[test]
fn on_sound_rails_all_are_used_and_nothing_is_copied() {
    let mut pair = Pair::warm();
    let before = pair.rails.each_ref().map(|it| it.sent);
    pair.most_bytes = BUFFER_BYTES;
    pair.pass(20);
    assert!(pair.rails.iter().zip(before).all(|(rail, before)| rail.sent > before + 1000));
    assert_eq!((pair.fetched_bytes, pair.abandoned()), (0, 0));
}

#[test]
fn payload_keeps_to_the_nearest_rail_that_works_and_returns_when_a_nearer_is_mended() {
    for (is_host, loss) in [(true, 1.0), (false, 1.0), (false, 0.005)] {
        let mut pair = Pair::with_nearest([0b010, 0b100, 0], 1, true, is_host);
        pair.pass(200);
        let lanes = pair.ends[RECEIVER].machine.nics().map(|it| it.queue_pairs());
        assert!(lanes.eq([0, 1, 1]), "the standby is connected, and no other");
        let (before, fetched_bytes) = (pair.rails[2].sent, pair.fetched_bytes);
        assert_eq!(pair.rails_used(200), [false, true, false]);
        assert_eq!(pair.rails[2].sent, before);

        pair.rails[1].weather = Weather::losing(loss);
        assert!(pair.pass(200) < TIMEOUT / 50);
        // A gray rail passes its checks, and so is given payload each time that it is tried again.
        let [far, near, standby] = pair.rails_used(200);
        assert!(standby && !far && (!near || loss < 1.0), "{loss}: {far} {near} {standby}");
        pair.rails[2].weather = Weather::losing(1.0);
        assert!(pair.pass(200) < TIMEOUT / 50);
        assert!(pair.rails_used(200)[0]);

        pair.rails.iter_mut().for_each(|it| it.weather = Weather::default());
        pair.now = pair.now + 8000 * MILLISECOND;
        pair.pass(200);
        assert_eq!(pair.rails_used(200), [false, true, false]);
        assert_eq!(pair.fetched_bytes, fetched_bytes);
    }
}

#[test]
fn a_near_rail_that_is_slow_but_never_stalls_is_left_and_is_taken_back() {
    for (is_trusted, is_warm) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut pair = Pair::with_nearest([0b010, 0b100, 0], 1, is_trusted, !is_trusted);
        pair.pass(if is_warm { 200 } else { 0 });
        // A sudden delay would be a stall.
        for micros in [100, 200, 400, 800, 1600].into_iter().filter(|_| is_warm) {
            pair.rails[1].weather.delay = Duration::from_micros(micros);
            pair.pass(8);
        }
        pair.rails[1].weather.delay = 5 * MILLISECOND;
        let onset = pair.now;
        while !pair.rails_used(8)[2] {
            assert!(pair.now - onset < 200 * MILLISECOND, "{is_trusted} {is_warm}");
        }
        println!("{is_trusted} {is_warm}: left after {:?}", pair.now - onset);
        pair.pass(100);
        assert_eq!(pair.rails_used(200), [false, false, true]);
        // Its trials fail while it is slow.
        for _ in 0..3 {
            pair.rest();
            assert!(pair.rails_used(50)[1]);
            assert_eq!(pair.rails_used(200), [false, false, true]);
        }
        pair.rails[1].weather = Weather::default();
        pair.rest();
        pair.pass(200);
        assert_eq!((pair.rails_used(200), pair.abandoned()), ([false, true, false], 0));
    }
}

#[test]
fn where_all_rails_are_slow_alike_payload_keeps_to_the_near_one() {
    let mut pair = Pair::with_nearest([0b010, 0b100, 0], 1, true, false);
    pair.rails.iter_mut().for_each(|it| it.weather.delay = 5 * MILLISECOND);
    pair.pass(3000);
    let [far, near, standby] = pair.rails.each_ref().map(|it| it.sent);
    assert!(far == 0 && (1..near / 15).contains(&standby), "{far} {near} {standby}");
}

#[test]
fn a_slow_rail_serves_once_the_others_have_died() {
    let mut pair = Pair::with_nearest([0b010, 0b100, 0], 1, true, false);
    pair.rails[1].weather.delay = 5 * MILLISECOND;
    pair.pass(300);
    assert!(pair.rails_used(20)[2]);
    [0, 2].iter().for_each(|&it| pair.rails[it].weather = Weather::losing(1.0));
    assert!(pair.pass(100) < TIMEOUT);
}

#[test]
fn with_no_standby_on_its_switch_a_rails_load_is_shared() {
    let mut pair = Pair::with_nearest([0b001, 0, 0b110], 1, true, false);
    pair.pass(20);
    pair.ends[RECEIVER].machine.set_excluded(0, 0, true);
    assert_eq!(pair.rails_used(200), [false, true, true]);
    let [_, one, other] = pair.rails.each_ref().map(|it| it.sent);
    assert!(one.abs_diff(other) < one / 4, "{one} and {other}");
}

#[test]
fn a_dead_or_gray_rail_costs_far_less_than_the_nics_timer() {
    for loss in [1.0, 0.05, 0.005] {
        let mut pair = Pair::warm();
        pair.rails[1].weather = Weather::losing(loss);
        let longest = pair.pass(500);
        assert!(longest < TIMEOUT / 50, "{longest:?}");
        assert_eq!(pair.fetched_bytes, 0);
    }
}

#[test]
fn with_no_rdma_at_all_frames_serve_and_the_operator_is_told() {
    let mut pair = Pair::warm();
    pair.notes.weather.delay = 20 * MILLISECOND;
    pair.rails.iter_mut().for_each(|it| it.weather = Weather::losing(1.0));
    pair.pass(300);
    assert!(pair.fetched_bytes > 0 && (0..RAILS).all(|it| pair.troubled_rails.contains(&it)));
    pair.rails.iter_mut().for_each(|it| it.weather = Weather::default());
    pair.pass(400);
    pair.fetched_bytes = 0;
    pair.pass(20);
    assert_eq!(pair.fetched_bytes, 0);
}

#[test]
fn a_gpus_messages_take_a_rail_that_is_out_of_service_only_if_no_other_works() {
    for (excluded, dead) in [(RAILS, None), (RAILS - 1, Some(RAILS - 1)), (RAILS - 1, None)] {
        let mut pair = Pair::new(1, true, false);
        pair.pass(20);
        (0..excluded).for_each(|rail| pair.ends[RECEIVER].machine.set_excluded(0, rail, true));
        dead.inspect(|&rail| pair.rails[rail].weather = Weather::losing(1.0));
        let before = pair.rails[0].sent;
        assert!(pair.pass(100) < TIMEOUT);
        assert_eq!(pair.rails[0].sent > before, excluded == RAILS || dead.is_some());
    }
}

#[test]
#[should_panic(expected = "it hangs")]
fn known_issue_a_gpus_message_has_no_way_but_a_queue_pair() {
    let mut pair = Pair::new(1, true, false);
    pair.rails.iter_mut().for_each(|it| it.weather = Weather::losing(1.0));
    pair.pass(1);
}

#[test]
#[should_panic(expected = "a buffer changed after its return")]
fn known_issue_a_nic_that_writes_after_its_fence_reaches_a_lent_buffer() {
    let mut pair = Pair::warm();
    pair.rails[1].weather = Weather::losing(1.0);
    pair.pass(20);
    let end = &mut pair.ends[RECEIVER];
    // SAFETY: every buffer has been returned.
    let read = |end: &End| unsafe { (*end.buffer(0, STREAMS * BUFFER_BYTES)).to_vec() };
    let before = read(end);
    end.machine.nics().for_each(SimulatedNic::break_fences);
    assert!(read(end) == before, "a buffer changed after its return");
}

#[test]
fn a_paused_sender_keeps_its_lanes() {
    let mut pair = Pair::warm();
    pair.ends[SENDER].paused_until = pair.now + 5000 * MILLISECOND;
    pair.pass(8);
    assert_eq!(pair.abandoned(), 0);
}

/// A trusted pair that keeps to rail 1, whose lanes have been proved.
fn trusted() -> Pair {
    let mut pair = Pair::with_nearest([0b010, 0b100, 0], 1, true, true);
    pair.pass(200);
    pair.fetched_bytes = 0;
    pair
}

#[test]
fn on_a_trusted_fabric_a_message_takes_a_grant_and_a_write_and_nothing_in_frames() {
    let mut pair = trusted();
    let (notes, lag) = (pair.notes.sent, 10 * MILLISECOND);
    pair.most_bytes = 1 << 20;
    // One trip for the grant, one for the write, one for the receipt, and the test's own step.
    assert!(pair.pass(500) <= 4 * DELAY);
    // A sender that comes second has the grant already.
    pair.begin(0);
    pair.delay_sender(lag);
    let sent_at = pair.now + lag;
    while pair.ends[RECEIVER].loans[0].as_ref().is_some_and(|it| !it.is_filled()) {
        pair.advance();
    }
    assert_eq!(pair.now - sent_at, 2 * DELAY, "one trip, and the test's own step");
    assert_eq!(pair.notes.sent, notes);
}

#[test]
fn a_message_that_its_early_grant_does_not_suit_goes_in_segments() {
    let mut pair = trusted();
    let notes = pair.notes.sent;
    pair.most_bytes = BUFFER_BYTES;
    pair.pass(50);
    assert_eq!(pair.notes.sent, notes);
    pair.ends[SENDER].rails = 0b100;
    assert_eq!((pair.rails_used(50)[2], pair.fetched_bytes), (true, 0));
    pair.ends[SENDER].rails = 0;
    pair.pass(50);
    assert!(pair.fetched_bytes > 0);
    assert_eq!(pair.abandoned(), 0);
}

#[test]
fn a_pause_moves_what_it_holds_up_and_the_rail_is_used_again_as_soon_as_it_ends() {
    for pause in [5, 10, 20, 50].map(|it| it * MILLISECOND) {
        let mut pair = trusted();
        for _ in 0..5 {
            pair.rest();
            let until = pair.now + pause;
            pair.rails[1].paused_until = until;
            while pair.now < until + 8 * MILLISECOND {
                let took = pair.pass(4);
                assert!(took < TIMEOUT / 50, "{pause:?}: {took:?}");
            }
            assert!(pair.rails_used(20)[1], "{pause:?}");
            // A lane that has waited out a pause is as patient for its next hundred messages.
            assert_eq!(pair.rails_used(400), [false, true, false], "{pause:?}");
        }
        assert!(pair.troubled_rails.is_empty());
    }
}

#[test]
fn seeds_bring_no_wrong_byte_and_no_early_return() {
    run_seeds([0; 3]);
}

#[test]
fn nor_do_they_with_standbys() {
    run_seeds([0b010, 0b100, 0]);
}

fn run_seeds(nearest: [u64; 3]) {
    let seeds = std::env::var("GRAYWIRE_TEST_SEEDS").map_or(30, |it| it.parse().unwrap());
    let (mut abandoned, mut rejected) = (0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let (is_trusted, is_host) = (seed % 3 > 0, seed % 3 < 2);
        let (mut pair, mut random) =
            (Pair::with_nearest(nearest, seed, is_trusted, is_host), Rng::with_seed(seed));
        for _ in 0..12 {
            let mut span = |most: u32| random.u32(..=most) * MILLISECOND;
            let (duplication, reordering) = (0.1, (0.3, span(40)));
            pair.notes.weather = Weather { duplication, reordering, ..Weather::default() };
            let weathers = [
                Weather::default(),
                Weather::losing(0.01),
                Weather { duplication, reordering: (0.01, span(500)), ..Weather::default() },
                Weather::losing(1.0),
                Weather { delay: span(900), ..Weather::default() },
            ];
            pair.ends[0].machine.nics().for_each(|it| it.slowness = span(20));
            pair.ends[1].machine.nics().for_each(|it| it.slowness = span(20));
            let paused_until = pair.now + span(200);
            pair.rails.iter_mut().for_each(|it| it.weather = weathers[random.usize(..5)]);
            if !is_host {
                pair.rails[random.usize(..RAILS)].weather = weathers[0];
            }
            pair.tampering = if is_trusted || random.bool() { 0.0 } else { 0.005 };
            pair.most_lag = (seed % 2) as u32 * MILLISECOND;
            (0..STREAMS).for_each(|stream| pair.begin(stream));
            (0..random.u32(..6)).for_each(|_| pair.advance());
            pair.withdraw(random.usize(..STREAMS));
            pair.ends[random.usize(..2)].paused_until = paused_until;
            pair.pass(20);
        }
        assert!(is_host || pair.fetched_bytes == 0);
        abandoned += pair.abandoned();
        rejected +=
            pair.ends[RECEIVER].machine.counters().map(|it| it.0.frames_rejected).sum::<u64>();
        pair.ends.iter_mut().for_each(|it| it.machine.remove_peer(pair.now, 0));
        pair.rest();
        assert!(pair.ends.iter_mut().all(|it| it.machine.nics().all(|it| it.queue_pairs() == 0)));
    }
    println!("{abandoned} lanes abandoned, {rejected} segments rejected");
    assert!(abandoned > seeds && rejected > 0);
}
