//! Work that is done by workers, and work that finishes late, out of order or never.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use graywire_engine::compute::contract::{self, Rig};
use graywire_engine::compute::{Compute, Processor};
use graywire_engine::*;
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::crew::{Late, Mood};
use crate::harness::{DEADLINE, Ended, Job, buffers, call, in_place};

/// Enough for every worker to have several rounds.
const N: usize = 500_000;
const MS: Duration = Duration::from_millis(1);

struct Vectors<C>(C);

impl<C: Compute> Rig for Vectors<C> {
    fn compute(&mut self) -> &mut dyn Compute {
        &mut self.0
    }

    fn buffers(&mut self, contents: &[u8]) -> Box<dyn Buffers> {
        Box::new(contents.to_vec())
    }

    fn contents(&mut self, buffers: Box<dyn Buffers>) -> Vec<u8> {
        *(buffers as Box<dyn Any>).downcast().unwrap()
    }
}

/// A heap that is full for three requests in five.
#[derive(Default)]
struct Crowded(AtomicUsize);

impl Heap for Crowded {
    fn allocate(&self, bytes: usize) -> Box<dyn Block> {
        PrivateHeap.allocate(bytes)
    }

    fn try_allocate(&self, bytes: usize) -> Option<Box<dyn Block>> {
        (self.0.fetch_add(1, Relaxed) % 5 >= 3).then(|| self.allocate(bytes))
    }
}

#[test]
fn every_compute_keeps_the_contract() {
    contract::check(Vectors(Processor::new(Arc::new(PrivateHeap), None)));
    contract::check(Vectors(Processor::new(Arc::new(Crowded::default()), None)));
    contract::check(Vectors(Late::new(MS, 1, Arc::default())));
}

/// Every rank has two workers, and both NICs of its server.
fn crewed(servers: u32, ranks: u32) -> Job {
    Job::adjusted(servers, ranks, |job| {
        let opened =
            |rank| Interfaces { names: vec![0, 1], preferred: (rank % ranks) as usize % 2 };
        let interfaces: Vec<_> = (0..servers * ranks).map(opened).collect();
        job.config.map = Arc::new(NicMap::new(Arc::clone(job.config.layout()), &interfaces));
        job.workers = 2;
    })
}

/// Gives the rank's engine and workers a [`Late`] each, with one mood.
fn delay(job: &mut Job, rank: Rank, longest: Duration) -> Arc<Mood> {
    let mood = Arc::<Mood>::default();
    let late = |seed: usize| {
        Box::new(Late::new(longest, seed as u64 + 100 * u64::from(rank), mood.clone()))
    };
    job.engine(rank).set_compute(late(99));
    (0..job.workers).for_each(|index| job.worker(rank, index).set_compute(late(index)));
    mood
}

fn input(rank: Rank, elements: usize) -> Vec<i32> {
    (0..elements as i32).map(|at| at.wrapping_mul(7919) ^ (rank as i32) << 20).collect()
}

fn sum(job: &Job, elements: usize) -> Vec<i32> {
    let inputs = job.ranks().into_iter().map(|rank| input(rank, elements));
    inputs.reduce(|a, b| a.iter().zip(b).map(|(a, b)| a.wrapping_add(b)).collect()).unwrap()
}

fn submit(
    job: &mut Job,
    rank: Rank,
    collective: Collective,
    [each, ins, outs]: [usize; 3],
) -> (Rank, Ticket) {
    let request = Request::Collective(call(collective, each), buffers(&input(rank, ins), outs));
    job.submit(rank, GroupId::WORLD, request)
}

fn all_reduce(job: &mut Job) -> Vec<(Rank, Ticket)> {
    job.ranks().into_iter().map(|rank| submit(job, rank, Collective::AllReduce, [N; 3])).collect()
}

fn wait(job: &mut Job, tickets: Vec<(Rank, Ticket)>) -> Vec<Ended> {
    tickets.into_iter().map(|it| job.wait(it)).collect()
}

fn assert_sums(job: &mut Job, tickets: Vec<(Rank, Ticket)>) {
    let expected = sum(job, N);
    for ended in wait(job, tickets) {
        assert!(
            ended.result == Ok(Done::Finished) && ended.output == expected,
            "{:?}",
            ended.result
        );
    }
}

/// Every call fails by its deadline, with its output as it was.
fn assert_failures(job: &mut Job, tickets: Vec<(Rank, Ticket)>) {
    let limit = job.now + DEADLINE;
    for ended in wait(job, tickets) {
        assert!(matches!(ended.result, Err(Error::Failed { .. })), "{:?}", ended.result);
        assert!(ended.at <= limit && ended.output.iter().all(|&it| it == 0));
    }
}

fn assert_recovers(job: &mut Job) {
    job.join(GroupId::WORLD, &job.ranks());
    let tickets = all_reduce(job);
    assert_sums(job, tickets);
}

/// Runs one of each kind of collective, all open at once, and returns every output.
fn variety(job: &mut Job) -> Vec<Vec<i32>> {
    let (size, each) = (job.ranks().len(), 60_000);
    let mut tickets = Vec::new();
    for rank in job.ranks() {
        let split = |from: usize, to: usize| (from * 7 + to * 3) % 5 * 20_000;
        let send = Vec::from_iter((0..size).map(|to| split(rank as usize, to)));
        let receive = Vec::from_iter((0..size).map(|from| split(from, rank as usize)));
        let (sent, received) = (send.iter().sum(), receive.iter().sum());
        let calls = [
            (Collective::AllReduce, [N; 3]),
            (Collective::AllReduce, [10; 3]),
            (Collective::AllGather, [each, each, size * each]),
            (Collective::ReduceScatter, [each, size * each, each]),
            (Collective::Broadcast(1), [N; 3]),
            (Collective::Reduce(2), [N; 3]),
            (Collective::Gather(0), [each, each, size * each]),
            (Collective::Scatter(1), [each, size * each, each]),
            (Collective::AllToAll { send, receive }, [0, sent, received]),
        ];
        tickets.extend(calls.map(|(collective, sizes)| submit(job, rank, collective, sizes)));
    }
    let ends = wait(job, tickets);
    assert!(ends.iter().all(|it| it.result.is_ok()) && ends[0].output == sum(job, N));
    assert!(ends.chunks(9).all(|calls| calls.is_sorted_by_key(|it| it.at)), "calls end in order");
    ends.into_iter().map(|it| it.output).collect()
}

#[test]
fn workers_and_late_jobs_change_no_result() {
    for (servers, ranks) in [(4, 1), (2, 2), (1, 3)] {
        let expected = variety(&mut Job::new(servers, ranks));
        let mut job = crewed(servers, ranks);
        assert!(variety(&mut job) == expected);
        job.ranks().into_iter().for_each(|rank| drop(delay(&mut job, rank, 2 * MS)));
        // A late processor reads no offers, so those are asked for as pieces.
        assert!(variety(&mut job) == expected);
    }
}

#[test]
fn workers_carry_their_shares_and_a_small_call_needs_none() {
    let mut job = crewed(4, 1);
    let tickets = all_reduce(&mut job);
    assert_sums(&mut job, tickets);
    job.run_for(10 * MS);
    let whole = 4 * N as u64 * 3 / 2;
    for index in 0..2 {
        let sent: u64 =
            (0..2).map(|nic| job.worker(0, index).carrier(nic).counters().bytes_sent).sum();
        assert!((whole / 4..whole / 2).contains(&sent), "{sent} of {whole}");
    }
    assert!(job.engine(0).snapshot().transport.bytes_sent > whole * 9 / 10);
    job.stuck.extend(job.ranks().into_iter().flat_map(|rank| [(rank, 0), (rank, 1)]));
    let small = Vec::from_iter(job.ranks().into_iter().map(|rank| job.all_reduce(rank, 20_000)));
    assert!(wait(&mut job, small).iter().all(|it| it.result.is_ok()));
}

#[test]
fn a_worker_that_is_stuck_at_any_moment_keeps_no_call_past_its_deadline() {
    let mut outcomes = [0; 2];
    for micros in (0..3000).step_by(250) {
        let mut job = crewed(3, 1);
        let tickets = all_reduce(&mut job);
        job.run_for(Duration::from_micros(micros));
        job.stuck.insert((1, 0));
        job.run_for(100 * MS);
        // Once its share is whole, others copy the result in its place.
        let has_committed = job.has_ended(tickets[1]);
        outcomes[usize::from(has_committed)] += 1;
        if has_committed {
            assert_sums(&mut job, tickets);
            continue;
        }
        assert_failures(&mut job, tickets);
        // It wakes with an order and pieces of a call that has ended.
        job.stuck.clear();
        assert_recovers(&mut job);
    }
    assert!(outcomes.iter().all(|&it| it > 0), "{outcomes:?}");
}

fn causes(job: &mut Job, tickets: Vec<(Rank, Ticket)>) -> Vec<Cause> {
    let cause = |ended: Ended| match ended.result {
        Err(Error::Failed { cause, .. }) => cause,
        other => panic!("{other:?}"),
    };
    wait(job, tickets).into_iter().map(cause).collect()
}

#[test]
fn the_rank_whose_worker_is_stuck_is_named() {
    for (servers, ranks, stuck) in [(3, 1, (0, 0)), (3, 1, (2, 1)), (2, 2, (3, 0)), (1, 3, (1, 1))]
    {
        let mut job = crewed(servers, ranks);
        job.stuck.insert(stuck);
        let tickets = all_reduce(&mut job);
        for cause in causes(&mut job, tickets) {
            assert!(matches!(cause, Cause::Silent(who) if who.rank == stuck.0), "{cause}");
        }
    }
}

/// One rank's sums never end, and one of its threads works for so many tenths of the time.
#[test]
fn a_thread_that_never_waits_is_blamed_before_the_network() {
    for (rank, worker, tenths) in [(0, None, 10), (2, None, 8), (1, Some(1), 9), (1, Some(0), 5)] {
        let mut job = crewed(3, 1);
        delay(&mut job, rank, 1000 * DEADLINE);
        let tickets = all_reduce(&mut job);
        while !job.has_ended(tickets[0]) {
            job.run_for(10 * MS);
            match worker {
                Some(index) => job.worker(rank, index).handle_work(tenths * MS),
                None => job.engine(rank).handle_work(tenths * MS),
            }
        }
        for cause in causes(&mut job, tickets) {
            let is_named =
                matches!(cause, Cause::Busy(who, time) if who.rank == rank && time > DEADLINE / 2);
            assert!(if tenths > 5 { is_named } else { cause == Cause::Deadline }, "{cause}");
        }
    }
}

/// Three calls are open, so the later ones begin to overwrite their inputs in mid-run.
#[test]
fn a_call_in_place_that_fails_at_any_moment_gives_its_input_back() {
    let faults: [fn(&mut Job); 3] = [
        |job| _ = job.stuck.insert((1, 0)),
        |job| {
            let now = job.now;
            job.engine(0).abandon(now, GroupId::WORLD)
        },
        |job| job.kill(2),
    ];
    for fault in faults {
        let mut outcomes = [0; 2];
        for micros in (0..6000).step_by(500) {
            let (mut job, mut tickets) = (crewed(3, 1), Vec::new());
            for rank in job.ranks().repeat(3) {
                let request =
                    Request::Collective(call(Collective::AllReduce, N), in_place(&input(rank, N)));
                tickets.push(job.submit(rank, GroupId::WORLD, request));
            }
            let (limit, expected) = (job.now + DEADLINE, sum(&job, N));
            job.run_for(Duration::from_micros(micros));
            fault(&mut job);
            for ticket in tickets.into_iter().filter(|it| it.0 != 2) {
                let Ended { at, result, output } = job.wait(ticket);
                outcomes[usize::from(result.is_ok())] += 1;
                assert!(
                    at <= limit
                        && output == result.map_or(input(ticket.0, N), |_| expected.clone())
                );
            }
        }
        assert!(outcomes.iter().all(|&it| it > 0), "{outcomes:?}");
    }
}

#[test]
fn no_later_request_ends_while_an_input_is_being_restored() {
    let mut job = crewed(3, 1);
    job.stuck.insert((1, 0));
    let start = |job: &mut Job, rank, elements| {
        let buffers = in_place(&input(rank, elements));
        job.submit(
            rank,
            GroupId::WORLD,
            Request::Collective(call(Collective::AllReduce, elements), buffers),
        )
    };
    let [large, ..] = [0, 1, 2].map(|rank| start(&mut job, rank, 8 * N));
    job.run_for(100 * MS);
    let now = job.now;
    job.engine(0).abandon(now, GroupId::WORLD);
    let refused = start(&mut job, 0, 1);
    assert!(job.engine(0).is_copying_out(GroupId::WORLD));
    assert!(job.wait(refused).result.is_err() && job.has_ended(large));
    assert!(job.wait(large).output == input(0, 8 * N));
}

/// A worker holds a reading throughout, and shows the test the caller's memory by it.
#[test]
fn an_engine_that_stops_restores_the_input_without_waiting_for_a_reader() {
    let stops: [fn(&mut Job); 2] = [|job| job.engine(0).finish_copying_out(), |job| job.kill(0)];
    for stop in stops {
        let (mut job, mood) = (crewed(3, 1), Arc::<Mood>::default());
        job.worker(0, 0).set_compute(Box::new(Late::new(MS, 1, mood.clone())));
        [&mood.is_stuck, &mood.grips].into_iter().for_each(|it| it.store(true, Relaxed));
        for rank in job.ranks() {
            let request =
                Request::Collective(call(Collective::AllReduce, N), in_place(&input(rank, N)));
            job.submit(rank, GroupId::WORLD, request);
        }
        job.run_for(50 * MS);
        let (reading, original) =
            (mood.gripped.lock().unwrap().take().unwrap(), in_place(&input(0, N)));
        let is_intact = || reading.look(|it| it.input() == original.input());
        assert_eq!(is_intact(), Some(false));
        stop(&mut job);
        assert_eq!(is_intact(), Some(true));
    }
}

/// BU36. The input is put back before the error is given, but until then another thread sees sums.
#[test]
#[should_panic(expected = "it was overwritten")]
fn known_issue_a_call_that_does_not_commit_overwrites_its_input_for_a_while() {
    let (mut job, mood) = (crewed(3, 1), Arc::<Mood>::default());
    job.worker(0, 0).set_compute(Box::new(Late::new(MS, 1, mood.clone())));
    [&mood.is_stuck, &mood.grips].into_iter().for_each(|it| it.store(true, Relaxed));
    let tickets = Vec::from_iter(job.ranks().into_iter().map(|rank| {
        let request =
            Request::Collective(call(Collective::AllReduce, N), in_place(&input(rank, N)));
        job.submit(rank, GroupId::WORLD, request)
    }));
    job.run_for(50 * MS);
    assert!(!tickets.into_iter().any(|it| job.has_ended(it)));
    let (reading, original) =
        (mood.gripped.lock().unwrap().take().unwrap(), in_place(&input(0, N)));
    assert_eq!(reading.look(|it| it.input() == original.input()), Some(true), "it was overwritten");
}

#[test]
fn jobs_that_never_finish_fail_the_call_and_touch_nothing_afterwards() {
    let mut job = crewed(3, 1);
    let mood = delay(&mut job, 2, MS);
    mood.is_stuck.store(true, Relaxed);
    let tickets = all_reduce(&mut job);
    assert_failures(&mut job, tickets);
    // The harness has dropped the buffers, and the next call's may lie where they did.
    mood.is_stuck.store(false, Relaxed);
    assert_recovers(&mut job);
}

#[test]
fn a_call_ends_only_once_nothing_reads_its_input() {
    let mut job = crewed(3, 1);
    let mood = delay(&mut job, 0, MS);
    [&mood.is_stuck, &mood.grips].into_iter().for_each(|it| it.store(true, Relaxed));
    let tickets = all_reduce(&mut job);
    job.run_for(MS);
    let now = job.now;
    job.engine(0).abandon(now, GroupId::WORLD);
    job.run_for(50 * MS);
    assert!(!job.has_ended(tickets[0]) && job.engine(0).is_copying_out(GroupId::WORLD));
    assert!(job.has_ended(tickets[1]), "other ranks do not wait for that");
    drop(mood.gripped.lock().unwrap().take().unwrap());
    job.run_for(MS);
    assert!(job.has_ended(tickets[0]) && !job.engine(0).is_copying_out(GroupId::WORLD));
    assert!(job.wait(tickets[0]).output.iter().all(|&it| it == 0));
}

#[test]
fn a_full_heap_only_delays_a_call() {
    let mut job = Job::new(2, 2);
    for rank in job.ranks() {
        job.engine(rank).set_compute(Box::new(Processor::new(Arc::new(Crowded::default()), None)));
    }
    let tickets = all_reduce(&mut job);
    assert_sums(&mut job, tickets);
}

#[test]
fn workers_leave_a_dead_link_by_themselves_and_a_drained_one_when_told() {
    let mut job = crewed(3, 1);
    let tickets = all_reduce(&mut job);
    job.run_for(MS / 2);
    let began = job.now;
    job.dead_links.insert(2);
    assert_sums(&mut job, tickets);
    assert!(job.now - began < 50 * MS, "{:?}", job.now - began);

    let mut job = crewed(3, 1);
    let now = job.now;
    job.engine(1).drain(now, 2, true, 1);
    job.run_for(10 * MS);
    job.payload_frames.clear();
    let tickets = all_reduce(&mut job);
    assert_sums(&mut job, tickets);
    assert_eq!(job.payload_frames.get(&2), None);
}

#[test]
fn a_replacement_has_workers_that_the_others_accept() {
    for micros in [0, 150, 300] {
        let mut job = crewed(3, 1);
        let mut tickets = all_reduce(&mut job);
        job.run_for(Duration::from_micros(micros));
        job.kill_in_sight_of_all(2);
        tickets.pop();
        assert_failures(&mut job, tickets);
        job.start(2);
        let resync = |rank| job.submit(rank, GroupId::WORLD, Request::ResyncAt(0));
        let tickets = Vec::from_iter((0..3).map(resync));
        assert!(wait(&mut job, tickets).iter().all(|it| it.result.is_ok()));
        let tickets = all_reduce(&mut job);
        assert_sums(&mut job, tickets);
    }
}

#[test]
fn calls_that_differ_are_found_whichever_share_shows_it() {
    let mut job = crewed(2, 1);
    // Only the second piece, which is a worker's, is longer than its receiver expects.
    let all_to_all = |send, receive| Collective::AllToAll { send, receive };
    let tickets = vec![
        submit(&mut job, 0, all_to_all(vec![0, 20_001], vec![0, 0]), [0, 20_001, 0]),
        submit(&mut job, 1, all_to_all(vec![0, 0], vec![20_000, 0]), [0, 0, 20_000]),
    ];
    let began = job.now;
    assert_failures(&mut job, tickets);
    assert!(job.now - began < DEADLINE / 8);
}

/// Each seed opens three calls, and then has workers, sums, links and ranks stall for a while.
#[test]
fn whatever_stalls_every_call_is_right_or_untouched_and_all_ranks_agree() {
    let seeds = std::env::var("GRAYWIRE_TEST_SEEDS").map_or(24, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut job = crewed(random.u32(3..5), random.u32(1..3));
        let size = job.ranks().len() as u32;
        let moods = Vec::from_iter((0..size).map(|rank| delay(&mut job, rank, MS)));
        let calls = [(); 3].map(|()| all_reduce(&mut job));
        for _ in 0..random.u32(1..4) {
            job.run_for(Duration::from_micros(random.u64(..4000)));
            let rank = random.u32(..size);
            match random.u32(..4) {
                0 => _ = job.stuck.insert((rank, random.usize(..2))),
                1 => job.dead_links = [random.u32(..6)].into(),
                2 => job.set_paused(rank, true),
                _ => moods[rank as usize].is_stuck.store(true, Relaxed),
            }
        }
        job.run_for([10 * MS, DEADLINE - 300 * MS, 2 * DEADLINE][random.usize(..3)]);
        job.stuck.clear();
        for rank in 0..size {
            moods[rank as usize].is_stuck.store(false, Relaxed);
            job.set_paused(rank, false);
            job.engine(rank);
        }
        let expected = sum(&job, N);
        for tickets in calls {
            let ends = wait(&mut job, tickets);
            let is_ok = ends.iter().any(|it| it.result.is_ok());
            for Ended { result, output, .. } in ends {
                match result {
                    Ok(_) => assert!(output == expected, "seed {seed}"),
                    Err(Error::Failed { .. }) if is_ok => panic!("seed {seed}: the ranks disagree"),
                    Err(_) => assert!(output.iter().all(|&it| it == 0), "seed {seed}"),
                }
            }
        }
    }
}

#[test]
fn messages_keep_their_order_when_copies_finish_late_and_time_out_when_they_never_do() {
    let mut job = Job::new(2, 1);
    let mood = [0, 1].map(|rank| delay(&mut job, rank, MS))[0].clone();
    let send = |job: &mut Job, elements| {
        let buffers = buffers(&input(0, elements), 0);
        job.submit(0, GroupId::WORLD, Request::Send { to: 1, tag: 0, buffers })
    };
    let sizes = [N, 1, 0, 70_000];
    let sends = Vec::from(sizes.map(|elements| send(&mut job, elements)));
    for elements in sizes {
        let request = Request::Receive { from: Some(0), tag: 0, buffers: buffers(&[], elements) };
        let ticket = job.submit(1, GroupId::WORLD, request);
        assert!(job.wait(ticket).output == input(0, elements));
    }
    assert!(wait(&mut job, sends).iter().all(|it| it.result.is_ok()));
    mood.is_stuck.store(true, Relaxed);
    let ticket = send(&mut job, N);
    assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
}

/// Calls are queued and under way at every rank when the dealing begins.
#[test]
fn workers_in_reserve_get_shares_only_once_the_links_have_proved_fast() {
    let reserved = || {
        let mut job = crewed(3, 1);
        (0..3).for_each(|rank| job.engine(rank).reserve_workers());
        job
    };
    let needs_workers = |job: &mut Job| {
        let never = Late::new(1_000_000 * DEADLINE, 1, Arc::default());
        job.worker(1, 0).set_compute(Box::new(never));
        let tickets = all_reduce(job);
        wait(job, tickets).iter().all(|it| it.result.is_err())
    };
    assert!(!needs_workers(&mut reserved()));
    let mut job = reserved();
    for tickets in Vec::from_iter((0..40).map(|_| all_reduce(&mut job))) {
        assert_sums(&mut job, tickets);
    }
    assert!(needs_workers(&mut job));
}

fn post(job: &mut Job, to: Rank, elements: usize) -> [(Rank, Ticket); 2] {
    let send = Request::Send { to, tag: 0, buffers: buffers(&input(0, elements), 0) };
    let receive = Request::Receive { from: Some(0), tag: 0, buffers: buffers(&[], elements) };
    [job.submit(0, GroupId::WORLD, send), job.submit(to, GroupId::WORLD, receive)]
}

#[test]
fn workers_carry_parts_of_long_messages_which_keep_their_order() {
    let mut job = crewed(2, 2);
    job.ranks().into_iter().for_each(|rank| _ = delay(&mut job, rank, MS));
    for to in 0..3 {
        for (elements, [send, receive]) in [N, 1, N + 1, 0].map(|it| (it, post(&mut job, to, it))) {
            assert!(
                job.wait(send).result.is_ok() && job.wait(receive).output == input(0, elements)
            );
        }
    }
    let whole = 8 * N as u64;
    for index in 0..2 {
        let sent: u64 =
            (0..2).map(|nic| job.worker(0, index).carrier(nic).counters().bytes_sent).sum();
        assert!((whole / 4..whole / 2).contains(&sent), "{sent} of {whole}");
    }
}

#[test]
fn a_sender_is_not_drained_while_a_worker_has_part_of_its_message() {
    let mut job = crewed(2, 1);
    job.stuck.insert((1, 0));
    let [send, receive] = post(&mut job, 1, N);
    job.wait(send).result.unwrap();
    job.run_for(DEADLINE / 4);
    assert!(!job.has_ended(receive) && !job.engine(0).is_drained());
    job.stuck.clear();
    assert!(job.wait(receive).output == input(0, N));
    job.run_for(50 * MS);
    assert!(job.engine(0).is_drained());
}

#[test]
fn a_stuck_worker_keeps_no_transfer_past_its_deadline() {
    let mut job = crewed(2, 1);
    job.stuck.insert((0, 1));
    let ([send, receive], limit) = (post(&mut job, 1, N), job.now + DEADLINE + MS);
    assert_eq!(job.wait(send).result, Err(Error::TimedOut(DEADLINE)));
    let ended = job.wait(receive);
    assert!(ended.result.is_err() && ended.at <= limit && ended.output.iter().all(|&it| it == 0));
}
