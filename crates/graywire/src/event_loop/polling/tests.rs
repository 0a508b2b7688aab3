use super::*;

const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// Has a thread work on some input, and then poll for `gap` at most. Returns how long it polled.
fn work_and_poll(polling: &mut Polling, now: &mut Time, work: u64, gap: u64) -> u64 {
    polling.handle_waking(*now);
    let ended = *now + us(work);
    // All of the work is reading.
    polling.handle_turn(ended, ended, true, false);
    let mut polled = 0;
    while polled < gap && polling.may_poll(ended + us(polled)) {
        polled += 1;
        polling.handle_turn(ended + us(polled), ended + us(polled), false, false);
    }
    *now = ended + us(gap);
    polled
}

/// How long the poll lasts once input that came so steadily has stopped.
fn last_poll(mut polling: Polling, work: u64, period: u64) -> u64 {
    let now = &mut Time(1_000_000_000);
    (0..99).for_each(|_| _ = work_and_poll(&mut polling, now, work, period - work));
    work_and_poll(&mut polling, now, work, 10_000)
}

#[test]
fn sparse_input_earns_little_polling_and_steady_work_earns_the_most() {
    let polls = |new: fn() -> Polling| [last_poll(new(), 10, 300), last_poll(new(), 250, 300)];
    assert_eq!(polls(Polling::of_worker), [5, 400]);
    assert_eq!(polls(Polling::of_callers), [20, 2000]);
    assert_eq!(polls(Polling::of_plugin), [200, 400]);
    assert_eq!(polls(Polling::default), [0, 0]);
}

#[test]
fn a_worker_polls_as_a_caller_does_only_while_one_waits_for_it() {
    let poll = |mut polling: Polling, is_awaited: &[bool]| {
        is_awaited.iter().for_each(|&it| polling.suit_worker(it));
        last_poll(polling, 250, 300)
    };
    assert_eq!(poll(Polling::of_worker(), &[true]), 2000);
    assert_eq!(poll(Polling::of_worker(), &[true, false]), 400);
    assert_eq!(poll(Polling::default(), &[true]), 0);
}

#[test]
fn brief_calls_poll_for_nothing_and_a_few_slow_ones_end_that() {
    let (mut polling, now) = (Polling::of_callers(), &mut Time(1_000_000_000));
    let polls = [(); 5].map(|()| {
        polling.begin_call(*now);
        let polled = work_and_poll(&mut polling, now, 0, 10_000);
        polling.end_call(*now);
        polled
    });
    assert_eq!(polls, [2000, 2000, 2000, 0, 0]);
}

#[test]
fn a_busy_link_ends_polling_for_the_rest_of_the_call() {
    let (mut polling, now) = (Polling::of_callers(), &mut Time(1_000_000_000));
    polling.begin_call(*now);
    polling.handle_busy_link();
    assert_eq!(work_and_poll(&mut polling, now, 250, 1000), 0);
    polling.end_call(*now);
    polling.begin_call(*now);
    assert_eq!(work_and_poll(&mut polling, now, 250, 1000), 1000);
}

#[test]
fn a_thread_that_lost_a_time_slice_offers_its_core_no_more_for_a_while() {
    for (mut polling, shy) in [(Polling::of_callers(), 100), (Polling::of_plugin(), 0)] {
        let now = &mut Time(1_000_000_000);
        polling.begin_call(*now);
        polling.handle_yield(*now - us(3000), *now);
        assert_eq!(work_and_poll(&mut polling, now, 0, 200_000), shy);
        assert!(work_and_poll(&mut polling, now, 0, 1000) >= 200);
    }
}
