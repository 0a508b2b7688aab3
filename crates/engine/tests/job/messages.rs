//! A receiver never gets a message out of its place without an error first.

use std::time::Duration;

use graywire_engine::*;
use graywire_wire::{Rank, Time};

use crate::harness::{DEADLINE, Job, buffers, zeros};
use crate::probes::processor_ticks;
use crate::shrinks::shrink;

const WORLD: GroupId = GroupId::WORLD;
const MOMENT: Duration = Duration::from_millis(50);
const WINDOW_BYTES: usize = 256 << 20;

type Posted = (Rank, Ticket);

impl Job {
    fn send(&mut self, from: Rank, to: Rank, tag: u32, value: i32) -> Result<Done, Error> {
        let send =
            self.submit(from, WORLD, Request::Send { to, tag, buffers: buffers(&[value], 0) });
        self.wait(send).result
    }

    fn send_all(&mut self, from: Rank, to: Rank, values: impl IntoIterator<Item = i32>) {
        values.into_iter().for_each(|value| _ = self.send(from, to, 0, value).unwrap());
    }

    fn post(&mut self, at: Rank, from: Option<Rank>, tag: u32) -> Posted {
        self.submit(at, WORLD, Request::Receive { from, tag, buffers: buffers(&[], 1) })
    }

    fn value(&mut self, receive: Posted) -> Result<i32, Error> {
        let ended = self.wait(receive);
        ended.result.map(|_| ended.output[0])
    }

    fn receive(&mut self, at: Rank, from: Rank, tag: u32) -> Result<i32, Error> {
        let receive = self.post(at, Some(from), tag);
        self.value(receive)
    }

    fn fill_window(&mut self, from: Rank, to: Rank, tag: u32) {
        let send =
            self.submit(from, WORLD, Request::Send { to, tag, buffers: zeros(WINDOW_BYTES) });
        self.wait(send).result.unwrap();
    }

    /// Fails a collective that only `rank` makes.
    fn fail_a_step(&mut self, rank: Rank) {
        let call = self.all_reduce(rank, 1);
        assert!(self.wait(call).result.is_err());
    }

    fn recover(&mut self) {
        self.run_for(MOMENT);
        self.join(WORLD, &self.ranks());
    }

    fn resync_all(&mut self) {
        let now = self.now;
        self.engine(0).abandon(now, WORLD);
        self.run_for(MOMENT);
        let resync = |rank| self.submit(rank, WORLD, Request::ResyncAt(0));
        for ticket in Vec::from_iter((0..3).map(resync)) {
            self.wait(ticket).result.unwrap();
        }
    }

    /// Follows a recovery that has admitted a replacement for rank `new`.
    fn assert_only_a_step_lets_messages_pass(&mut self, new: Rank, old: Rank) {
        let pairs = [(new, old), (old, new)];
        for (from, to) in pairs {
            assert_eq!(self.send(from, to, 0, 100), Err(Error::ResyncNeeded));
            self.run_for(MOMENT);
            assert_eq!(self.receive(to, from, 0), Err(Error::ResyncNeeded));
        }
        self.resync_all();
        for (from, to) in pairs {
            self.send_all(from, to, 10..14);
            (10..14).for_each(|value| assert_eq!(self.receive(to, from, 0), Ok(value)));
        }
    }

    fn delivery(&mut self, rank: Rank) -> Delivery {
        let now = self.now;
        self.engine(rank).delivery(now, Time::NEVER)
    }
}

fn has_failed_for(result: Result<i32, Error>, rank: Rank) -> bool {
    matches!(result, Err(Error::Failed { cause, .. }) if cause.culprit().unwrap().rank == rank)
}

#[test]
fn messages_come_through_a_failed_collective_whether_or_not_they_had_arrived() {
    let mut job = Job::new(3, 1);
    job.send_all(0, 1, 0..2);
    job.run_for(MOMENT);
    job.deaf.insert(1);
    job.send_all(0, 1, 2..4);
    job.fail_a_step(2);
    job.deaf.clear();
    job.recover();
    job.send_all(0, 1, 4..6);
    (0..6).for_each(|value| assert_eq!(job.receive(1, 0, 0), Ok(value)));
}

#[test]
fn a_receive_that_a_failure_has_ended_leaves_its_message_to_the_retry() {
    let mut job = Job::retrying_in_place(3, 1);
    job.deaf.insert(1);
    job.send_all(0, 1, 0..2);
    let (first, now) = (job.post(1, Some(0), 0), job.now);
    job.engine(2).abandon(now, WORLD);
    assert!(has_failed_for(job.value(first), 2));
    job.deaf.clear();
    job.run_for(DEADLINE);
    assert!(has_failed_for(job.receive(1, 0, 0), 2));
    job.recover();
    (0..2).for_each(|value| assert_eq!(job.receive(1, 0, 0), Ok(value)));
}

#[test]
fn a_receive_that_times_out_breaks_its_stream_until_a_resync_discards_the_old_messages() {
    let mut job = Job::retrying_in_place(3, 1);
    let first = job.post(1, Some(0), 0);
    job.run_for(DEADLINE / 2);
    let behind = [job.post(1, Some(0), 0), job.post(1, None, 0)];
    assert_eq!(job.value(first), Err(Error::TimedOut(DEADLINE)));
    job.send_all(0, 1, 0..2);
    behind
        .into_iter()
        .for_each(|it| assert_eq!(job.value(it), Err(Error::StreamBroken { tag: 0 })));

    job.send(0, 1, 1, 7).unwrap();
    assert_eq!(job.receive(1, 0, 1), Ok(7));
    job.fail_a_step(2);
    job.recover();
    assert_eq!(job.receive(1, 0, 0), Err(Error::StreamBroken { tag: 0 }));

    // This one is still on its way when the resync ends, since the votes overtake it.
    job.submit(0, WORLD, Request::Send { to: 1, tag: 0, buffers: zeros(32 << 20) });
    job.run_for(Duration::from_millis(1));
    job.resync_all();
    job.send_all(0, 1, [10]);
    assert_eq!(job.receive(1, 0, 0), Ok(10));
}

#[test]
fn a_send_that_times_out_breaks_its_stream_at_both_ends() {
    let mut job = Job::new(1, 3);
    job.send_all(0, 1, [0]);
    job.fill_window(0, 1, 9);
    assert_eq!(job.send(0, 1, 0, 1), Err(Error::TimedOut(DEADLINE)));
    assert_eq!(job.send(0, 1, 0, 2), Err(Error::StreamBroken { tag: 0 }));
    assert_eq!(job.receive(1, 0, 0), Ok(0));
    assert_eq!(job.receive(1, 0, 0), Err(Error::StreamBroken { tag: 0 }));
    job.resync_all();
    job.send_all(0, 1, [3, 4]);
    assert_eq!(job.receive(1, 0, 0), Ok(3));
}

#[test]
fn a_receive_that_is_cut_short_takes_nothing() {
    let mut job = Job::new(2, 1);
    let (receive, until) = (job.post(1, Some(0), 0), job.now + MOMENT);
    job.engine(1).limit(WORLD, Some(receive.1), until);
    assert_eq!(job.value(receive), Err(Error::TimedOut(MOMENT)));
    job.send_all(0, 1, 0..2);
    assert_eq!(job.receive(1, 0, 0), Err(Error::StreamBroken { tag: 0 }));
}

#[test]
fn a_receive_of_the_wrong_size_leaves_its_message() {
    let mut job = Job::new(2, 1);
    let wrong = || Request::Receive { from: Some(0), tag: 0, buffers: buffers(&[], 2) };
    let (early, behind) = (job.submit(1, WORLD, wrong()), job.post(1, Some(0), 0));
    job.send_all(0, 1, 0..2);
    job.run_for(MOMENT);
    for refused in [early, behind, job.submit(1, WORLD, wrong())] {
        assert!(matches!(job.value(refused), Err(Error::Invalid(_))));
    }
    (0..2).for_each(|value| assert_eq!(job.receive(1, 0, 0), Ok(value)));
}

#[test]
fn a_refused_receives_message_can_be_received_after_a_shrink() {
    for ranks in [&[0, 1][..], &[0]] {
        let mut job = Job::retrying_in_place(3, 1);
        job.deaf.insert(1);
        let refused = job.post(1, Some(0), 0);
        job.send_all(0, 1, 0..2);
        job.kill_in_sight_of_all(2);
        assert!(job.value(refused).is_err());
        job.deaf.clear();
        job.run_for(DEADLINE / 4);
        assert!(job.receive(1, 0, 0).is_err());
        shrink(&mut job, WORLD, ranks).unwrap();
        if ranks == [0] {
            assert_eq!(shrink(&mut job, WORLD, &[1]), Err(Error::LeftOut));
        }
        (0..2).for_each(|value| assert_eq!(job.receive(1, 0, 0), Ok(value)));
    }
}

#[test]
fn whole_messages_outlive_their_sender_and_its_replacements_wait_for_the_step() {
    for is_read_before_recovery in [false, true] {
        let mut job = Job::retrying_in_place(3, 1);
        job.send_all(0, 1, 0..2);
        job.send(0, 1, 1, 50).unwrap();
        job.send_all(1, 0, [-1]);
        job.run_for(MOMENT);
        job.kill(0);
        job.fail_a_step(1);
        let read = |job: &mut Job| {
            (0..2).for_each(|value| assert_eq!(job.receive(1, 0, 0), Ok(value)));
            job.receive(1, 0, 0)
        };
        if is_read_before_recovery {
            assert!(has_failed_for(read(&mut job), 0));
        }
        job.start(0);
        job.recover();
        if !is_read_before_recovery {
            assert_eq!(read(&mut job), Err(Error::ResyncNeeded));
        }
        assert_eq!(job.receive(1, 0, 1), Ok(50));
        job.assert_only_a_step_lets_messages_pass(0, 1);
    }
}

/// Whatever the survivor has been told so far, and whether or not anything had come.
#[test]
fn no_earlier_error_lets_a_replacements_messages_pass() {
    let errors: [fn(&mut Job); 5] = [
        |_| {},
        |job| job.fail_a_step(1),
        |job| assert!(job.receive(1, 0, 0).is_err()),
        |job| assert!(job.receive(1, 0, 1).is_err()),
        |job| assert!(job.receive(1, 2, 0).is_err()),
    ];
    let cases = [[false, false], [true, false], [false, true], [true, true]];
    for (error, [has_come, is_abandoned]) in
        errors.iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let mut job = Job::new(3, 1);
        job.deaf.extend([1, 2].into_iter().filter(|_| !has_come));
        job.send(0, 1, 2, 0).unwrap();
        job.run_for(MOMENT);
        if is_abandoned {
            let now = job.now;
            job.engine(2).abandon(now, WORLD);
            job.run_for(MOMENT);
        }
        job.kill(0);
        job.run_for(MOMENT);
        job.deaf.clear();
        error(&mut job);
        job.start(0);
        job.recover();
        job.assert_only_a_step_lets_messages_pass(0, 1);
    }
}

#[test]
fn nor_does_an_orderly_exit() {
    let mut job = Job::new(3, 1);
    job.kill(0);
    job.start(0);
    job.recover();
    job.close(2);
    job.run_for(DEADLINE);
    assert_eq!(job.send(0, 1, 0, 10), Err(Error::ResyncNeeded));
    assert_eq!(job.receive(1, 0, 0), Err(Error::ResyncNeeded));
}

/// The store has lost an epoch, so the replacement takes itself for a member of the one in which 7 was sent.
#[test]
fn a_replacement_on_a_store_that_is_behind_gets_none_of_its_predecessors_messages() {
    let mut job = Job::new(3, 1);
    job.fail_a_step(1);
    job.resync_all();
    job.deaf.insert(0);
    job.send_all(1, 0, [7]);
    let forgotten = job.wipe_store();
    job.lagging.extend([(1, DEADLINE), (2, DEADLINE)]);
    job.start(0);
    job.run_for(MOMENT);
    job.write(forgotten);
    job.deaf.clear();
    job.run_for(DEADLINE / 2);
    job.lagging.clear();
    job.run_for(DEADLINE / 2);
    job.recover();
    job.assert_only_a_step_lets_messages_pass(0, 1);
}

#[test]
fn an_orderly_exit_fails_only_the_transfers_with_that_member() {
    let mut job = Job::retrying_in_place(4, 1);
    let waiting = [job.post(2, Some(1), 0), job.post(2, None, 1), job.post(2, Some(0), 2)];
    job.close(0);
    assert!(has_failed_for(job.value(waiting[2]), 0));
    job.fail_a_step(1);
    assert!(has_failed_for(job.send(1, 0, 0, 0).map(|_| 0), 0));
    job.send(1, 2, 0, 5).unwrap();
    job.send(3, 2, 1, 6).unwrap();
    assert_eq!([job.value(waiting[0]), job.value(waiting[1])], [Ok(5), Ok(6)]);

    let waiting = job.post(2, Some(1), 0);
    job.close(1);
    assert!(has_failed_for(job.value(waiting), 1));
}

/// Rank 1 is told of the close by another decider, and is slow to read of the exit.
#[test]
fn nor_does_it_fail_others_where_the_close_comes_first() {
    let mut job = Job::retrying_in_place(4, 1);
    job.lagging.insert(1, DEADLINE / 2);
    let waiting = job.post(1, Some(0), 0);
    job.close(2);
    job.run_for(8 * MOMENT);
    job.send(0, 1, 0, 5).unwrap();
    assert_eq!(job.value(waiting), Ok(5));
    assert!(has_failed_for(job.receive(1, 2, 0), 2));
    job.run_for(DEADLINE);
    job.send(1, 0, 0, 6).unwrap();
    assert_eq!(job.receive(0, 1, 0), Ok(6));
}

#[test]
fn a_crash_after_an_orderly_exit_fails_every_transfer() {
    let mut job = Job::new(4, 1);
    job.close(0);
    job.run_for(DEADLINE);
    let waiting = job.post(3, Some(2), 0);
    job.kill(1);
    assert!(has_failed_for(job.value(waiting), 1));
}

#[test]
fn a_message_is_under_way_until_it_arrives_or_its_deadline_passes_or_its_receiver_exits() {
    let mut job = Job::new(3, 1);
    job.set_paused(1, true);
    job.send_all(0, 1, [0]);
    let confirmed = job.submit(2, WORLD, Request::Deliver { to: 1, tag: 0, buffers: zeros(4) });
    job.run_for(DEADLINE / 2);
    assert_eq!(job.delivery(0), Delivery::UnderWay);
    job.set_paused(1, false);
    let resumed_at = job.now;
    assert!(job.wait(confirmed).at > resumed_at);
    job.run_for(MOMENT);
    assert_eq!(job.delivery(0), Delivery::Complete);

    job.set_paused(1, true);
    job.send_all(0, 1, [1]);
    job.run_for(DEADLINE);
    assert_eq!(job.delivery(0), Delivery::Failed(1));
    job.send_all(2, 1, [2]);
    job.kill(1);
    assert_eq!(job.delivery(2), Delivery::Failed(1));
}

#[test]
fn a_message_that_ended_with_its_receiver_stays_undelivered_until_a_resync() {
    let mut job = Job::new(3, 1);
    job.set_paused(1, true);
    job.send_all(0, 1, [0]);
    job.kill(1);
    job.fail_a_step(0);
    job.start(1);
    job.recover();
    assert_eq!(job.delivery(0), Delivery::Failed(1));
    job.resync_all();
    assert_eq!(job.delivery(0), Delivery::Complete);
}

#[test]
fn a_message_that_is_awaited_passes_a_full_window() {
    let mut job = Job::new(1, 2);
    job.fill_window(0, 1, 1);
    let send = |tag, value| Request::Send { to: 1, tag, buffers: buffers(&[value], 0) };
    let sends = [send(2, 0), send(2, 1), send(2, 2)].map(|it| job.submit(0, WORLD, it));
    job.run_for(MOMENT);
    (0..2).for_each(|value| assert_eq!(job.receive(1, 0, 2), Ok(value)));
    assert_eq!(sends.map(|it| job.wait(it).result.is_ok()), [true, true, false]);
}

#[test]
fn members_that_all_send_first_do_not_wait_for_each_others_windows() {
    for size in [1, 2, 3] {
        let mut job = Job::new(1, size);
        let next = |rank| (rank + 1) % size;
        (0..size).for_each(|rank| job.fill_window(rank, next(rank), 1));
        let send = |rank| Request::Send { to: next(rank), tag: 0, buffers: buffers(&[7], 0) };
        let sends = Vec::from_iter((0..size).map(|rank| job.submit(rank, WORLD, send(rank))));
        for (rank, ticket) in sends {
            job.wait((rank, ticket)).result.unwrap();
            assert_eq!(job.receive(next(rank), rank, 0), Ok(7));
        }
    }
}

#[test]
fn nor_do_they_if_each_sends_with_several_tags() {
    let mut job = Job::new(1, 2);
    (0..2).for_each(|rank| job.fill_window(rank, 1 - rank, 9));
    let mut sends = Vec::new();
    for (rank, tag) in (0..2).flat_map(|rank| (0..3).map(move |tag| (rank, tag))) {
        // Each uses up what one probe allows.
        let send = Request::Send { to: 1 - rank, tag, buffers: zeros(17 << 20) };
        sends.push(job.submit(rank, WORLD, send));
    }
    sends.into_iter().for_each(|send| _ = job.wait(send).result.unwrap());
}

#[test]
fn nor_if_each_sends_in_a_communicator_of_its_own() {
    let mut job = Job::new(1, 2);
    let now = job.now;
    let [pair, _] = [0, 1].map(|rank| job.engine(rank).open(now, "pair", &[1, 0]).unwrap());
    job.join(pair, &[0, 1]);
    for bytes in [WINDOW_BYTES, 4] {
        let sends = [(0, WORLD), (1, pair)].map(|(rank, group)| {
            job.submit(rank, group, Request::Send { to: 1, tag: 0, buffers: zeros(bytes) })
        });
        sends.into_iter().for_each(|send| _ = job.wait(send).result.unwrap());
    }
}

#[test]
fn a_receive_with_no_deadline_goes_on_when_its_subgroup_is_dropped() {
    let mut job = Job::new(2, 1);
    let now = job.now;
    let [pair, _] = [0, 1].map(|rank| job.engine(rank).open(now, "pair", &[0, 1]).unwrap());
    job.join(pair, &[0, 1]);
    let (receive, now) =
        (Request::Receive { from: Some(1), tag: 0, buffers: buffers(&[], 1) }, job.now);
    let receive = job.engine(0).submit(now, pair, receive, Duration::MAX);
    job.engine(0).release(pair);
    job.run_for(MOMENT);
    job.submit(1, pair, Request::Send { to: 0, tag: 0, buffers: buffers(&[7], 0) });
    assert_eq!(job.value((0, receive)), Ok(7));
}

#[test]
fn a_replacement_on_an_empty_store_gets_none_of_its_predecessors_messages() {
    let mut job = Job::new(3, 1);
    job.send_all(0, 1, 0..2);
    job.run_for(MOMENT);
    job.fail_a_step(2);
    job.recover();
    job.lagging.insert(0, MOMENT);
    job.kill(1);
    let lost = job.wipe_store();
    job.start(1);
    job.run_for(MOMENT / 5);
    job.write(lost);
    job.send_all(0, 1, 2..3);
    job.run_for(DEADLINE);
    job.recover();
    job.assert_only_a_step_lets_messages_pass(1, 0);
}

#[test]
fn a_rank_that_was_told_that_a_resync_timed_out_does_not_go_on_with_its_old_streams() {
    let mut job = Job::new(2, 1);
    job.send_all(1, 0, 0..2);
    let lost = job.submit(1, WORLD, Request::ResyncAt(0));
    job.run_for(MOMENT);
    job.deaf.insert(1);
    job.lagging.insert(1, 2 * DEADLINE);
    let resync = job.submit(0, WORLD, Request::ResyncAt(0));
    job.wait(resync).result.unwrap();
    assert_eq!(job.wait(lost).result, Err(Error::TimedOut(DEADLINE)));
    job.deaf.clear();
    job.lagging.clear();
    job.recover();
    assert_eq!(job.send(1, 0, 0, 2), Err(Error::StreamBroken { tag: 0 }));
    assert_eq!(job.receive(1, 0, 1), Err(Error::StreamBroken { tag: 1 }));

    for ticket in [0, 1].map(|rank| job.submit(rank, WORLD, Request::ResyncAt(0))) {
        job.wait(ticket).result.unwrap();
    }
    job.send_all(1, 0, 0..1);
    assert_eq!(job.receive(0, 1, 0), Ok(0));
}

#[test]
fn a_send_that_is_to_be_confirmed_is_never_ok_before_its_message_has_arrived() {
    for abandoned_by in [2, 0] {
        let mut job = Job::new(3, 1);
        job.set_paused(1, true);
        let request = Request::Deliver { to: 1, tag: 0, buffers: buffers(&[7], 0) };
        let send = job.submit(0, WORLD, request);
        job.run_for(MOMENT);
        let now = job.now;
        job.engine(abandoned_by).abandon(now, WORLD);
        job.run_for(4 * MOMENT);
        assert_eq!(job.has_ended(send), abandoned_by == 0);
        job.set_paused(1, false);
        assert_eq!(job.wait(send).result.is_ok(), abandoned_by == 2);
        job.recover();
        // One that was given up may still be received, so it cannot be sent again.
        assert_eq!(job.send(0, 1, 0, 8).is_ok(), abandoned_by == 2);
        assert_eq!(job.receive(1, 0, 0), Ok(7));
        assert_eq!(job.receive(1, 0, 0).is_ok(), abandoned_by == 2);
    }
}

/// Ranks 1 and 2 do not reach each other, and the resync goes by way of rank 0.
#[test]
fn a_resync_mends_the_stream_of_a_send_that_it_fails() {
    let mut job = Job::new(3, 1);
    job.cut.insert((1, 2));
    let request = Request::Deliver { to: 2, tag: 0, buffers: buffers(&[7], 0) };
    let send = job.submit(1, WORLD, request);
    job.resync_all();
    assert!(job.wait(send).result.is_err());
    job.cut.clear();
    job.send(1, 2, 0, 8).unwrap();
    assert_eq!(job.receive(2, 1, 0), Ok(8));
}

#[test]
fn a_send_that_waits_through_a_failure_ends_with_its_receiver() {
    for store_is_down in [false, true] {
        let mut job = Job::new(5, 1);
        job.set_paused(4, true);
        let request = Request::Deliver { to: 4, tag: 0, buffers: buffers(&[7], 0) };
        let send = job.submit(1, WORLD, request);
        job.run_for(MOMENT);
        let now = job.now;
        job.engine(2).abandon(now, WORLD);
        job.run_for(4 * MOMENT);
        job.store_is_down = store_is_down;
        job.kill(4);
        job.run_for(10 * MOMENT);
        assert!(job.has_ended(send), "{store_is_down}");
        assert!(matches!(job.wait(send).result, Err(Error::Failed { .. })));
    }
}

/// The receiver reads 4 MB in a second, so the message takes several deadlines.
#[test]
fn a_long_message_starves_no_collective() {
    let mut job = Job::new(3, 1);
    job.reading_time.insert(1, Duration::from_millis(1));
    let (now, send) = (job.now, Request::Send { to: 1, tag: 0, buffers: zeros(32 << 20) });
    let send = job.engine(0).submit(now, WORLD, send, 10 * DEADLINE);
    job.wait((0, send)).result.unwrap();
    job.run_for(DEADLINE / 4);
    for ticket in [0, 1, 2].map(|rank| job.all_reduce(rank, 60_000)) {
        job.wait(ticket).result.unwrap();
    }
}

/// Sending them is the measure of the machine's speed. It takes some fifteen times the processor time.
#[test]
fn a_sender_with_many_unread_tags_is_replaced_in_less_time_than_it_took_to_send_them() {
    let (mut job, began) = (Job::new(2, 1), processor_ticks());
    for first in (0..60_000).step_by(500) {
        let send = |tag| Request::Send { to: 1, tag, buffers: buffers(&[0], 0) };
        let sends = Vec::from_iter((first..first + 500).map(|tag| job.submit(0, WORLD, send(tag))));
        sends.into_iter().for_each(|it| _ = job.wait(it).result.unwrap());
    }
    job.run_for(MOMENT);
    let sending = processor_ticks() - began;
    job.kill(0);
    assert!(has_failed_for(job.receive(1, 0, u32::MAX), 0));
    job.start(0);
    job.recover();
    let replacing = processor_ticks() - began - sending;
    assert!(replacing <= sending, "it took {replacing} ticks against {sending}");
}

#[test]
fn a_receive_that_is_due_sooner_is_copied_first() {
    const ELEMENTS: usize = 8 << 20;
    let mut job = Job::new(1, 2);
    for (tag, bytes) in [(0, 4 * ELEMENTS), (1, 4)] {
        job.submit(0, WORLD, Request::Send { to: 1, tag, buffers: zeros(bytes) });
    }
    job.run_for(MOMENT);
    let now = job.now;
    let [large, small] = [(0, ELEMENTS, DEADLINE), (1, 1, MOMENT)].map(|(tag, size, deadline)| {
        let receive = Request::Receive { from: Some(0), tag, buffers: buffers(&[], size) };
        (1, job.engine(1).submit(now, WORLD, receive, deadline))
    });
    assert!(job.wait(small).at < job.wait(large).at);
}

/// A receiver tells what it has read only now and then.
#[test]
fn messages_that_have_been_read_hold_up_no_send() {
    let mut job = Job::new(1, 2);
    let send = |job: &mut Job, bytes| {
        let ticket = job.submit(0, WORLD, Request::Send { to: 1, tag: 0, buffers: zeros(bytes) });
        job.wait(ticket).result.unwrap();
    };
    send(&mut job, 8 << 20);
    let receive = Request::Receive { from: Some(0), tag: 0, buffers: buffers(&[], 2 << 20) };
    let ticket = job.submit(1, WORLD, receive);
    job.wait(ticket).result.unwrap();
    [250 << 20, 4].into_iter().for_each(|bytes| send(&mut job, bytes));
}

/// One rank sends a long message to each of the others, and then all make a sum.
fn sum_beside_messages_to(peers: u32) {
    let rate = Some(graywire_wire::Rate(40_000_000));
    let mut job = Job::with(peers + 1, 1, |network| network.rate = rate);
    let sum = |job: &mut Job| {
        let tickets = Vec::from_iter((0..=peers).map(|rank| job.all_reduce(rank, 250_000)));
        tickets.into_iter().all(|it| job.wait(it).result.is_ok())
    };
    assert!(sum(&mut job), "it is too large for the links");
    for to in 1..=peers {
        let (now, send) = (job.now, Request::Send { to, tag: 0, buffers: zeros(2 << 20) });
        job.engine(0).submit(now, WORLD, send, 10 * DEADLINE);
    }
    job.run_for(DEADLINE / 4);
    assert!(sum(&mut job), "it was starved");
}

#[test]
fn messages_to_many_peers_starve_no_collective() {
    sum_beside_messages_to(13);
}

/// X9605. The peers divide the messages' windows into 16 shares at most.
#[test]
#[should_panic(expected = "it was starved")]
fn known_issue_messages_to_far_more_than_sixteen_peers_starve_a_collective() {
    sum_beside_messages_to(95);
}

#[test]
fn to_abandon_open_sends_takes_back_none_that_had_returned() {
    let mut job = Job::new(3, 1);
    job.join(WORLD, &job.ranks());
    let (receive, later) = (job.post(2, Some(1), 0), job.post(2, Some(1), 2));
    job.set_paused(2, true);
    job.send(1, 2, 0, 7).unwrap();
    job.fill_window(1, 2, 1);
    let open = job.submit(1, WORLD, Request::Send { to: 2, tag: 2, buffers: buffers(&[8], 0) });
    let now = job.now;
    job.engine(1).abandon_sends(now);
    assert_eq!(job.wait(open).result, Err(Error::StreamBroken { tag: 2 }));
    assert_eq!(job.send(1, 2, 2, 9), Err(Error::StreamBroken { tag: 2 }));
    job.run_for(MOMENT);
    job.set_paused(2, false);
    assert_eq!(job.value(receive), Ok(7));
    job.kill_in_sight_of_all(1);
    assert!(matches!(job.value(later), Err(Error::Failed { cause: Cause::Exited(_), .. })));
}
