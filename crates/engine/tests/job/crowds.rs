//! Jobs so large that what all ranks send to one is more than it can read at once.

use std::time::Duration;

use graywire_engine::{Cause, Error, GroupId, Request};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job, buffers, call};
use crate::shrinks::{assert_sums, cut_apart, shrink};

const SERVERS: u32 = 40;
const VICTIM: Rank = 171;

/// Has the job lose its store and a rank in mid-call. All the others must be told of that rank.
fn fail(job: &mut Job) {
    job.store_is_down = true;
    let survivors = job.ranks().into_iter().filter(|&it| it != VICTIM);
    let tickets = Vec::from_iter(survivors.map(|rank| job.all_reduce(rank, 1)));
    job.run_for(Duration::from_millis(10));
    job.kill(VICTIM);
    let killed_at = job.now;
    for ticket in tickets {
        let ended = job.wait(ticket);
        let Err(Error::Failed { cause: Cause::Exited(culprit), .. }) = ended.result else {
            panic!("{ticket:?}: {:?}", ended.result)
        };
        assert_eq!(culprit.rank, VICTIM);
        assert!(ended.at - killed_at < Duration::from_millis(500), "{ticket:?} was told late");
    }
}

#[test]
fn ranks_that_read_slowly_recover_from_the_loss_of_a_rank_and_the_store() {
    let mut job = Job::new(SERVERS, 8);
    let each = job.ranks().into_iter().map(|rank| (rank, Duration::from_micros(200)));
    job.reading_time.extend(each);
    fail(&mut job);
    let most = job.frames_to.values().max().unwrap() / job.ranks().len();
    assert!(most < 36, "one rank was sent {most} frames for each of the others");
    job.store_is_down = false;
    let lost = std::mem::take(&mut job.lost_appends);
    job.write(lost.into_iter().map(|(_, append)| append));
    job.start(VICTIM);
    job.join(GroupId::WORLD, &job.ranks());
}

#[test]
fn a_deciders_server_that_answers_nobody_is_not_flooded() {
    let mut job = Job::new(SERVERS, 8);
    job.deaf.extend(0..8);
    job.store_is_down = true;
    job.ranks().into_iter().for_each(|rank| _ = job.all_reduce(rank, 1));
    job.kill(VICTIM);
    job.run_for(Duration::from_secs(1));
    let frames: usize = job.frames_to.range(0..8).map(|(_, frames)| frames).sum();
    assert!(frames < 150_000, "its eight ranks were sent {frames} frames in a second");
}

#[test]
fn a_rank_whose_link_is_dead_with_no_verdict_is_still_told_in_time() {
    let mut job = Job::new(SERVERS, 8);
    job.dead_links.extend([0, 77, 168]);
    fail(&mut job);
}

fn ranks_of(servers: impl IntoIterator<Item = u32>) -> Vec<Rank> {
    servers.into_iter().flat_map(|it| 8 * it..8 * (it + 1)).collect()
}

/// The first rank wins the election, and announces it.
#[test]
fn a_shrink_without_the_store_goes_round_a_cut_between_two_servers() {
    let mut job = Job::new(SERVERS, 8);
    fail(&mut job);
    cut_apart(&mut job, &ranks_of([0]), &ranks_of([10]));
    let survivors = Vec::from_iter(job.ranks().into_iter().filter(|&it| it != VICTIM));
    let group = shrink(&mut job, GroupId::WORLD, &survivors).unwrap();
    assert_sums(&mut job, group, &survivors);
}

#[test]
fn a_server_that_reaches_only_one_other_is_told_in_time_without_the_store() {
    let mut job = Job::new(SERVERS, 8);
    let others = (0..SERVERS).filter(|it| ![25, 26].contains(it));
    cut_apart(&mut job, &ranks_of([25]), &ranks_of(others));
    fail(&mut job);
}

/// No decider's server is just before the one that is reached, so their searches do not begin with it.
#[test]
fn and_so_is_one_that_reaches_only_a_server_that_is_far_from_the_deciders() {
    let mut job = Job::new(SERVERS, 8);
    let others = (0..SERVERS).filter(|it| ![13, 33].contains(it));
    cut_apart(&mut job, &ranks_of([13]), &ranks_of(others));
    fail(&mut job);
}

#[test]
fn five_servers_that_reach_only_one_other_are_told_in_time_without_the_store() {
    let (mut job, few) = (Job::new(SERVERS, 8), [10, 11, 12, 13, 15]);
    let others = (0..SERVERS).filter(|it| !few.contains(it) && *it != 33);
    cut_apart(&mut job, &ranks_of(few), &ranks_of(others));
    fail(&mut job);
}

/// Its relays' searches try only a few third servers in a round.
#[test]
#[should_panic = "Fenced"]
fn known_issue_a_server_that_reaches_only_one_of_hundreds_is_fenced_without_the_store() {
    let mut job = Job::new(260, 2);
    let others = Vec::from_iter((0..520).filter(|it| ![145, 243].contains(&(it / 2))));
    cut_apart(&mut job, &[290, 291], &others);
    fail(&mut job);
}

/// Few ranks that read very slowly stand for many that read quickly. With no pause it takes about 0.3 s.
#[test]
fn an_all_to_all_ends_soon_after_a_server_was_paused() {
    let (mut job, paused) = (Job::new(4, 8), ranks_of([2]));
    let each = job.ranks().into_iter().map(|rank| (rank, Duration::from_micros(400)));
    job.reading_time.extend(each);
    let size = job.ranks().len();
    let tickets = Vec::from_iter(job.ranks().into_iter().map(|rank| {
        let all_to_all = Collective::AllToAll { send: vec![1; size], receive: vec![1; size] };
        let request = Request::Collective(call(all_to_all, 0), buffers(&vec![1; size], size));
        job.submit(rank, GroupId::WORLD, request)
    }));
    for (is_paused, millis) in [(true, 300), (false, 700)] {
        paused.iter().for_each(|&rank| job.set_paused(rank, is_paused));
        job.run_for(Duration::from_millis(millis));
    }
    assert!(tickets.iter().all(|&it| job.has_ended(it)), "the checks crowd it out");
}

/// The usual margin is 250 ms, and nothing fails before that begins.
#[test]
fn the_margin_of_a_large_job_grows_with_its_round_trips() {
    let mut job = Job::new(9, 8);
    job.reading_time.extend(job.ranks().into_iter().map(|it| (it, Duration::from_millis(5))));
    for ticket in Vec::from_iter(job.ranks().into_iter().map(|rank| job.all_reduce(rank, 1))) {
        job.wait(ticket).result.unwrap();
    }
    let usual_alarm = job.now + DEADLINE - Duration::from_millis(250);
    let tickets = Vec::from_iter((0..71).map(|rank| job.all_reduce(rank, 1)));
    let ended = job.wait(tickets[0]);
    assert!(matches!(ended.result, Err(Error::Failed { .. })), "{:?}", ended.result);
    assert!(ended.at < usual_alarm, "{:?} too late", ended.at - usual_alarm);
}

#[test]
fn a_resync_of_all_is_written_to_the_log_by_few() {
    let mut job = Job::new(SERVERS, 8);
    let before = job.appends;
    let resync = |rank| job.submit(rank, GroupId::WORLD, Request::Resync);
    for ticket in Vec::from_iter((0..8 * SERVERS).map(resync)) {
        job.wait(ticket).result.unwrap();
    }
    assert!(job.appends - before < 32, "it took {} entries", job.appends - before);
}
