//! A server whose processor holds the others back is spared the sums, and no other server is.

use std::time::Duration;

use graywire_engine::Event;

use crate::harness::Job;

const N: usize = 200_000;
/// Each call is open for so long, since rank 0 is late for it.
const OPEN: Duration = Duration::from_millis(500);

/// Makes so many calls on servers of two ranks, in each of which a server's turns take the
/// `percent` of the time that is given for it. Returns what each server has sent.
fn steps(job: &mut Job, count: usize, percent: impl Fn(u32) -> u32) -> Vec<u64> {
    let ranks = job.ranks();
    let sent = |job: &mut Job| {
        let each = Vec::from_iter(ranks.iter().map(|&it| job.engine(it).snapshot().transport));
        Vec::from_iter(each.chunks(2).map(|it| it[0].bytes_sent + it[1].bytes_sent))
    };
    let before = sent(job);
    for _ in 0..count {
        let mut tickets = Vec::from_iter(ranks[1..].iter().map(|&it| job.all_reduce(it, N)));
        job.run_for(OPEN);
        ranks.iter().for_each(|&it| job.engine(it).handle_work(OPEN * percent(it / 2) / 100));
        tickets.push(job.all_reduce(0, N));
        let outputs = Vec::from_iter(tickets.into_iter().map(|it| job.wait(it).output));
        let sum = (0..ranks.len() as i32).sum();
        assert!(outputs.iter().all(|it| *it == vec![sum; N]));
    }
    Vec::from_iter(sent(job).iter().zip(before).map(|(after, before)| after - before))
}

/// Each list of spared servers so far, which all ranks must have taken up at the same calls.
fn spared(job: &Job) -> Vec<Vec<u32>> {
    assert!(!job.events.iter().any(|it| matches!(it.1, Event::Replanned { .. })));
    let of = |rank| {
        Vec::from_iter(job.events.iter().filter_map(|it| match &it.1 {
            Event::Spared { seq, servers, .. } if it.0 == rank => Some((*seq, servers.clone())),
            _ => None,
        }))
    };
    assert!(job.ranks().into_iter().all(|rank| of(rank) == of(0)));
    of(0).into_iter().map(|it| it.1).collect()
}

#[test]
fn a_busy_server_only_gives_its_input_until_it_has_long_been_well() {
    let mut job = Job::new(8, 2);
    steps(&mut job, 6, |server| if server == 5 { 40 } else { 15 });
    // With less to do it looks like the others.
    let sent = steps(&mut job, 70, |_| 15);
    assert_eq!(spared(&job), [[5]]);
    assert!(sent[5] < 70 * 4 * N as u64 * 105 / 100 && 2 * sent[4] > 3 * sent[5], "{sent:?}");
    steps(&mut job, 66, |server| if server == 5 { 10 } else { 15 });
    assert_eq!(spared(&job), [vec![5], vec![]]);
}

#[test]
fn no_server_is_spared_that_is_like_the_rest_or_has_time_to_spare_or_is_one_of_few() {
    let cases = [(8, 60, 40), (8, 18, 2), (7, 60, 15)];
    for (servers, slowest, usual) in cases {
        let mut job = Job::new(servers, 2);
        steps(&mut job, 10, |server| if server == 3 { slowest } else { usual });
        assert!(spared(&job).is_empty(), "{servers} servers, {slowest}% beside {usual}%");
    }
}

#[test]
fn nor_is_one_that_is_slow_for_a_second() {
    let mut job = Job::new(8, 2);
    steps(&mut job, 4, |_| 20);
    steps(&mut job, 2, |server| if server == 3 { 45 } else { 20 });
    steps(&mut job, 8, |_| 20);
    assert!(spared(&job).is_empty());
}

#[test]
fn only_the_slowest_quarter_are_spared_and_a_far_slower_one_takes_the_quickest_place() {
    let mut job = Job::new(8, 2);
    steps(&mut job, 6, |server| [30, 10, 35, 10, 25, 10, 10, 10][server as usize]);
    steps(&mut job, 10, |server| [20, 10, 35, 10, 70, 10, 10, 10][server as usize]);
    assert_eq!(spared(&job), [[0, 2], [2, 4]]);
}

#[test]
fn a_busy_server_stays_spared_as_links_go_and_return() {
    let mut job = Job::new(8, 2);
    let percent = |server| if server == 5 { 40 } else { 15 };
    steps(&mut job, 6, percent);
    for (link, is_out, version) in [(10, true, 1), (3, true, 1), (10, false, 2), (3, false, 2)] {
        let now = job.now;
        job.engine(link).drain(now, link, is_out, version);
        steps(&mut job, 2, percent);
        let sent = steps(&mut job, 2, percent);
        assert!(sent[5] < 2 * 4 * N as u64 * 105 / 100, "{sent:?}");
    }
    let count =
        |is: fn(&Event) -> bool| job.events.iter().filter(|it| it.0 == 0 && is(&it.1)).count();
    assert_eq!(count(|it| matches!(it, Event::Spared { .. })), 1);
    assert_eq!(count(|it| matches!(it, Event::Replanned { .. })), 4);
}
