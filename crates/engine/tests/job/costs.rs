//! What one turn may cost, what a dropped subgroup may, and what a peer that cannot be read may.

use std::time::Duration;

use graywire_engine::{Cause, Done, Error, GroupId, Request};
use graywire_plan::Collective;

use crate::harness::{DEADLINE, Job, buffers, call, zeros};
use crate::probes::{READS_LEFT, allocated_bytes};

const WORLD: GroupId = GroupId::WORLD;

fn counting(elements: usize) -> Vec<i32> {
    (0..elements as i32).collect()
}

/// Runs `work` on `elements` and on four times as many, and compares the busiest turns.
fn assert_turns_do_not_grow(shape: (u32, u32), elements: usize, work: impl Fn(&mut Job, usize)) {
    let [small, large] = [elements, 4 * elements].map(|elements| {
        let mut job = Job::new(shape.0, shape.1);
        work(&mut job, elements);
        job.busiest_turn
    });
    assert!(large < small * 3 / 2, "the busiest turn grew from {small} to {large}");
}

/// The processor time that this thread has used, which a busy machine does not add to.
fn time_used() -> Duration {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let user_and_system = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    user_and_system.map(|ticks| Duration::from_millis(10 * ticks.parse::<u64>().unwrap())).sum()
}

/// It takes about a second. If ending each call looked at all the others, it would take minutes.
#[test]
fn ending_many_open_calls_takes_time_in_proportion() {
    let (mut job, began) = (Job::new(2, 1), time_used());
    let tickets = Vec::from_iter((0..250_000).map(|_| job.all_reduce(0, 1)));
    assert!(tickets.into_iter().all(|ticket| job.wait(ticket).result.is_err()));
    assert!(time_used() - began < Duration::from_secs(60));
}

#[test]
fn a_turn_does_not_grow_with_a_message() {
    for shape in [(1, 2), (2, 1)] {
        assert_turns_do_not_grow(shape, 8 << 20, |job, elements| {
            let data = counting(elements);
            let send =
                job.submit(0, WORLD, Request::Send { to: 1, tag: 0, buffers: buffers(&data, 0) });
            let receive = Request::Receive { from: None, tag: 0, buffers: buffers(&[], elements) };
            let receive = job.submit(1, WORLD, receive);
            assert_eq!(job.wait(send).result, Ok(Done::Finished));
            assert!(job.wait(receive).output == data);
        });
    }
}

#[test]
fn a_turn_does_not_grow_with_a_broadcast_that_arrived_before_its_call() {
    assert_turns_do_not_grow((2, 1), 8 << 20, |job, elements| {
        let (data, call) = (counting(elements), call(Collective::Broadcast(0), elements));
        job.submit(0, WORLD, Request::Collective(call.clone(), buffers(&data, 0)));
        job.run_for(DEADLINE / 2);
        job.busiest_turn = 0;
        let late = job.submit(1, WORLD, Request::Collective(call, buffers(&[], elements)));
        assert!(job.wait(late).output == data);
    });
}

#[test]
fn a_turn_does_not_grow_with_a_call_that_is_planned_and_fails() {
    assert_turns_do_not_grow((2, 2), 128 << 20, |job, elements| {
        let request =
            Request::Collective(call(Collective::Reduce(3), elements), zeros(4 * elements));
        let ticket = job.submit(0, WORLD, request);
        assert!(matches!(job.wait(ticket).result, Err(Error::Failed { .. })));
        job.run_for(DEADLINE);
    });
}

#[test]
fn calls_that_are_planned_in_parts_survive_a_change_of_plan() {
    // With such frames, pieces are so small that a call of a few MiB has several parts.
    let mut job = Job::with(2, 3, |network| {
        (network.rate, network.frame_bytes) = (Some(graywire_wire::Rate(4_000_000)), 64);
    });
    let elements = 1_200_000;
    let now = job.now;
    let start = |job: &mut Job, rank| {
        let request = Request::Collective(
            call(Collective::AllReduce, elements),
            buffers(&counting(elements), elements),
        );
        let now = job.now;
        (rank, job.engine(rank).submit(now, WORLD, request, 100 * DEADLINE))
    };
    job.engine(0).drain(now, 4, true, 1);
    let tickets = [0, 1, 2, 3, 4, 5, 0, 1, 2, 3, 4, 5].map(|rank| start(&mut job, rank));
    job.run_for(20 * DEADLINE);
    for ticket in tickets {
        assert!(job.wait(ticket).output.into_iter().eq((0..elements as i32).map(|it| 6 * it)));
    }
}

#[test]
fn a_paused_receiver_holds_up_no_other_and_a_send_that_timed_out_sent_nothing() {
    let (mut job, data) = (Job::retrying_in_place(3, 1), counting(4 << 20));
    let send = |to, data: &[i32]| Request::Send { to, tag: 0, buffers: buffers(data, 0) };
    let receive = || Request::Receive { from: None, tag: 0, buffers: buffers(&[], data.len()) };
    job.set_paused(1, true);
    let now = job.now;
    let hasty = Request::Send { to: 2, tag: 1, buffers: buffers(&vec![7; data.len()], 0) };
    let hasty = job.engine(0).submit(now, WORLD, hasty, Duration::ZERO);
    assert_eq!(job.wait((0, hasty)).result, Err(Error::TimedOut(Duration::ZERO)));
    for to in [1, 2] {
        let ticket = job.submit(0, WORLD, send(to, &data));
        assert_eq!(job.wait(ticket).result, Ok(Done::Finished));
    }
    for rank in [2, 1] {
        assert!(!job.engine(0).is_drained());
        job.set_paused(rank, false);
        let ticket = job.submit(rank, WORLD, receive());
        assert!(job.wait(ticket).output == data);
    }
    let nothing = Request::Receive { from: None, tag: 1, buffers: buffers(&[], data.len()) };
    let nothing = job.submit(2, WORLD, nothing);
    assert_eq!(job.wait(nothing).result, Err(Error::StreamBroken { tag: 1 }));
}

#[test]
fn an_offered_slice_that_cannot_be_read_comes_as_a_piece_even_in_mid_call() {
    const ELEMENTS: usize = 500_000;
    for (servers, reads) in [(1, 0), (1, 7), (2, 0), (2, 12)] {
        let mut job = Job::new(servers, 3);
        job.run_for(Duration::from_millis(1));
        READS_LEFT.set(Some(reads));
        let refusals = [(); 2].map(|()| {
            let start = |rank| {
                let call = call(Collective::AllReduce, ELEMENTS);
                job.submit(
                    rank,
                    WORLD,
                    Request::Collective(call, buffers(&counting(ELEMENTS), ELEMENTS)),
                )
            };
            for ticket in Vec::from_iter((0..6 * servers).map(|n| n % (3 * servers)).map(start)) {
                let sums = (0..ELEMENTS as i32).map(|it| it * 3 * servers as i32);
                assert!(job.wait(ticket).output.into_iter().eq(sums));
            }
            -READS_LEFT.get().unwrap()
        });
        assert!(refusals[0] > 0 && refusals[1] > refusals[0], "{refusals:?}");
        assert_eq!(job.appends, 0);
    }
}

/// Opens a subgroup of all ranks, and has them meet in it.
fn use_subgroup(job: &mut Job, name: &str) -> GroupId {
    let (ranks, now) = (job.ranks(), job.now);
    let group = ranks
        .iter()
        .map(|&rank| job.engine(rank).open_within(now, WORLD, name, &ranks).unwrap())
        .max()
        .unwrap();
    job.admit(group, &ranks);
    for ticket in Vec::from_iter(ranks.iter().map(|&rank| job.submit(rank, group, barrier()))) {
        assert_eq!(job.wait(ticket).result, Ok(Done::Finished));
    }
    group
}

fn barrier() -> Request {
    Request::Collective(call(Collective::Barrier, 0), buffers(&[], 0))
}

fn drop_subgroups(job: &mut Job, count: usize) {
    for name in 0..count {
        let group = use_subgroup(job, &name.to_string());
        job.ranks().into_iter().for_each(|rank| job.engine(rank).release(group));
    }
    job.run_for(DEADLINE);
}

#[test]
fn dropped_subgroups_add_nothing_to_an_exit_and_go_on_when_opened_again() {
    let [none, many] = [0, 200].map(|count| {
        let mut job = Job::new(3, 1);
        drop_subgroups(&mut job, count);
        job.kill(2);
        job.start(2);
        job.run_for(DEADLINE);
        let appends = job.appends;
        let group = use_subgroup(&mut job, "0");
        let ticket = job.submit(2, group, Request::Join);
        let committed = 1 + u64::from(count > 0);
        assert!(matches!(job.wait(ticket).result, Ok(Done::Joined { committed: it, .. }) if it == committed));
        appends
    });
    assert_eq!(many, none);
}

#[test]
fn a_member_that_holds_a_subgroup_alone_hears_of_an_exit_in_time() {
    let mut job = Job::new(3, 1);
    let group = use_subgroup(&mut job, "held");
    job.engine(0).release(group);
    let ticket = job.submit(1, group, barrier());
    job.run_for(Duration::from_millis(10));
    let killed_at = job.now;
    job.kill(2);
    let ended = job.wait(ticket);
    assert!(matches!(ended.result, Err(Error::Failed { cause: Cause::Exited(_), .. })));
    assert!(ended.at - killed_at < Duration::from_millis(100));
}

#[test]
fn a_dropped_subgroup_keeps_little_memory() {
    let mut job = Job::new(3, 1);
    let before = allocated_bytes();
    drop_subgroups(&mut job, 1000);
    job.events = Vec::new();
    let each = (allocated_bytes() - before) / 3000;
    assert!(each < 600, "{each} bytes");
}

#[test]
#[should_panic(expected = "bytes for each name")]
fn known_issue_a_dropped_subgroup_is_never_forgotten() {
    let mut job = Job::new(3, 1);
    let before = allocated_bytes();
    drop_subgroups(&mut job, 1000);
    job.events = Vec::new();
    let each = (allocated_bytes() - before) / 3000;
    assert!(each < 50, "{each} bytes for each name");
}

/// What each rank keeps of a step that has failed and been recovered from.
fn bytes_for_each_failure() -> isize {
    let mut job = Job::new(3, 1);
    let [early, late] = [16, 112].map(|failures| {
        for _ in 0..failures {
            let calls = [0, 1, 2].map(|rank| job.all_reduce(rank, 1 + rank as usize));
            calls.into_iter().for_each(|call| _ = job.wait(call).result.unwrap_err());
            job.join(WORLD, &[0, 1, 2]);
        }
        job.events = Vec::new();
        allocated_bytes()
    });
    (late - early) / (3 * 112)
}

#[test]
fn a_failure_keeps_little_memory() {
    let each = bytes_for_each_failure();
    assert!(each < 1000, "{each} bytes");
}

#[test]
#[should_panic(expected = "bytes for each failure")]
fn known_issue_a_failure_is_never_forgotten() {
    let each = bytes_for_each_failure();
    assert!(each < 20, "{each} bytes for each failure");
}

#[test]
fn an_idle_communicator_keeps_only_the_last_of_its_re_plans() {
    let (mut job, mut version) = (Job::new(3, 3), 0);
    let [early, late] = [20, 400].map(|changes| {
        for _ in 0..changes {
            version += 1;
            let now = job.now;
            job.engine(0).drain(now, 4, version % 2 == 1, version);
            job.run_for(Duration::from_millis(200));
        }
        job.events = Vec::new();
        allocated_bytes()
    });
    assert!(late < early + 50_000, "from {early} to {late} bytes");
    for ticket in Vec::from_iter(job.ranks().into_iter().map(|rank| job.all_reduce(rank, 1000))) {
        assert_eq!(job.wait(ticket).output, [36; 1000]);
    }
}

#[test]
fn a_call_whose_deadline_is_brought_forward_fails_by_then() {
    let mut job = Job::new(3, 1);
    let (began, [first, second]) = (job.now, [(); 2].map(|()| job.all_reduce(0, 1)));
    job.engine(0).bring_forward(|ticket| (ticket == second.1).then_some(DEADLINE / 2));
    for ended in [first, second].map(|ticket| job.wait(ticket)) {
        assert!(
            matches!(ended.result, Err(Error::Failed { .. })) && ended.at <= began + DEADLINE / 2
        );
    }
}

/// How rank 0's call ends if the others have no core, and the store's answers `wait` for one. It `allows` for some of that.
fn starved_call(wait: Duration, allows: Duration) -> Result<Done, Error> {
    let mut job = Job::new(3, 1);
    [1, 2].into_iter().for_each(|rank| job.set_paused(rank, true));
    job.lagging.insert(0, wait);
    job.engine(0).handle_settling_delay(allows);
    let call = job.all_reduce(0, 1);
    job.wait(call).result
}

#[test]
fn a_margin_that_allows_for_waits_for_a_core_fences_nobody() {
    let wait = Duration::from_millis(250);
    assert!(matches!(starved_call(wait, Duration::ZERO), Err(Error::Fenced { .. })));
    assert!(matches!(starved_call(wait, 2 * wait), Err(Error::Failed { .. })));
}

#[test]
fn a_delay_that_the_usual_margin_holds_takes_no_time_from_a_straggler() {
    let mut job = Job::new(3, 1);
    job.engine(0).handle_settling_delay(Duration::from_millis(120));
    let first = job.all_reduce(0, 1);
    job.run_for(DEADLINE - Duration::from_millis(300));
    let others = [1, 2].map(|rank| job.all_reduce(rank, 1));
    for call in [first].into_iter().chain(others) {
        job.wait(call).result.unwrap();
    }
}

/// The rank cannot tell this from being cut off, and must return by its deadline either way.
#[test]
#[should_panic(expected = "Fenced")]
fn known_issue_waits_for_a_core_that_no_margin_can_hold_fence() {
    let result = starved_call(DEADLINE / 2, DEADLINE);
    assert!(matches!(result, Err(Error::Failed { .. })), "{result:?}");
}

#[test]
fn a_subgroup_goes_on_where_it_was_whoever_drops_it_between_calls() {
    const ELEMENTS: usize = 100_000;
    let mut job = Job::new(2, 2);
    let (group, ranks) = (use_subgroup(&mut job, "again"), job.ranks());
    for droppers in 0..16 {
        let start = |job: &mut Job, rank| {
            let call = call(Collective::AllReduce, ELEMENTS);
            job.submit(
                rank,
                group,
                Request::Collective(call, buffers(&[droppers; ELEMENTS], ELEMENTS)),
            )
        };
        let (away, holding): (Vec<_>, Vec<_>) =
            ranks.iter().partition(|&rank| droppers >> rank & 1 == 1);
        away.iter().for_each(|&rank| job.engine(rank).release(group));
        job.run_for(Duration::from_millis(1));
        let mut tickets = Vec::from_iter(holding.into_iter().map(|rank| start(&mut job, rank)));
        job.run_for(Duration::from_millis(1));
        for rank in away {
            let now = job.now;
            job.engine(rank).open(now, "again", &ranks).unwrap();
            tickets.push(start(&mut job, rank));
        }
        assert!(tickets.into_iter().all(|it| job.wait(it).output == [4 * droppers; ELEMENTS]));
    }
    assert_eq!(job.appends, 0);
}

#[test]
fn a_subgroup_that_is_opened_after_a_replacement_costs_one_write() {
    let mut job = Job::new(2, 1);
    job.kill(1);
    job.start(1);
    job.run_for(DEADLINE);
    job.admit(WORLD, &[0, 1]);
    job.run_for(DEADLINE);
    let appends = job.appends;
    use_subgroup(&mut job, "new");
    assert_eq!(job.appends, appends + 1);
}

/// Such turns allocate nothing, so they are timed. The quickest of many is the same on a busy machine.
#[test]
fn subgroups_that_are_held_but_idle_add_nothing_to_a_turn() {
    let [none, many] = [0, 1000].map(|count| {
        let mut job = Job::new(2, 1);
        (0..count).for_each(|name| _ = use_subgroup(&mut job, &name.to_string()));
        job.run_for(DEADLINE);
        let (now, engine) = (job.now, job.engine(0));
        let turn = |_| {
            let start = std::time::Instant::now();
            engine.advance(now);
            start.elapsed()
        };
        (0..1000).map(turn).min().unwrap()
    });
    assert!(many < 10 * none, "{many:?} against {none:?}");
}
