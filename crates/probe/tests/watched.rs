//! A link that agents watch gets heartbeats, and trains only once a loss has given cause.

#[allow(dead_code, reason = "the other tests use the rest")]
mod support;

use support::{DIRECT, Fault, Job, MS, Nic, down, up};

/// A job at work, in which agents watch the links of these ranks.
fn job(seed: u64, is_watched: impl Fn(usize) -> bool) -> Job {
    let mut job = Job { busy: true, ..Job::new(DIRECT, 4, seed) };
    for (rank, nic) in job.star.hosts.iter_mut().enumerate() {
        nic.prober.never_rest();
        nic.prober.set_watched(is_watched(rank));
    }
    job
}

/// The most frames that any prober sends in the next second, echoes included.
fn most_sent(job: &mut Job) -> usize {
    job.star.hosts.iter_mut().for_each(|it| it.probed_at.clear());
    job.run(1000 * MS);
    job.star.hosts.iter().map(|it| it.probed_at.len()).max().unwrap()
}

#[test]
fn it_gets_only_heartbeats_until_its_agents_stop() {
    let mut job = job(1, |_| true);
    job.run(200 * MS);
    let sent = most_sent(&mut job);
    assert!((5..=60).contains(&sent), "{sent}");
    job.star.hosts.iter_mut().for_each(|it| it.prober.set_watched(false));
    assert!(most_sent(&mut job) > 10 * sent);
    assert_eq!(job.verdicts, []);
}

#[test]
fn neither_a_healthy_loss_nor_a_peer_that_stalls_brings_trains() {
    let mut job = job(1, |_| true);
    most_sent(&mut job);
    job.star.hosts.iter_mut().for_each(|it| it.probed_at.clear());
    job.star.faults.fill(down(2e-5));
    for stall in 0..8 {
        job.star.faults[2 * stall % 8 + 1].paused_until = job.star.now + 130 * MS;
        job.run(250 * MS);
    }
    let trains = |it: &Nic| it.probed_at.windows(32).filter(|it| it[0] == it[31]).count();
    assert_eq!(job.star.hosts.iter().map(trains).sum::<usize>(), 0);
}

#[test]
fn a_loss_that_agents_miss_is_found_from_payload_and_the_link_returns() {
    for (seed, fault) in (0..8).zip([down(0.02), up(0.02), down(0.005), up(0.005)].repeat(2)) {
        let mut job = job(seed, |_| true);
        job.run(200 * MS);
        let took = job.detect(fault);
        assert!(took < 200, "seed {seed}: {took} ms");
        job.star.faults[0] = Fault::default();
        job.run(if seed == 0 { 2000 * MS } else { MS });
        assert_eq!(job.blamed(), [0].into());
        assert_eq!(job.verdicts.last().unwrap().1.fault.is_none(), seed == 0);
    }
}

#[test]
fn heartbeats_find_a_silent_leaf_in_time() {
    for (seed, fault) in (0..20).zip([down(1.0), up(1.0)].repeat(10)) {
        let mut job = job(seed, |_| true);
        job.run(seed as u32 * 11 * MS);
        let took = job.detect(fault);
        assert!(took < 200, "seed {seed}: {took} ms");
        assert_eq!(job.blamed(), [0].into());
    }
}

/// Its reflectors send it no trains, and so its own must not grow further apart to spare a processor.
#[test]
fn the_one_link_with_no_agent_is_still_found_in_time_in_an_idle_job() {
    let time = |seed: u64| {
        let mut job = Job { busy: false, ..job(seed, |rank| rank != 0) };
        (0..40).for_each(|_| job.star.hosts[0].prober.handle_sending_time(MS / 200));
        job.run(400 * MS);
        let took = job.detect([down, up][seed as usize % 2](0.005));
        assert_eq!(job.blamed(), [0].into());
        took
    };
    let late = Vec::from_iter((0..200).map(time).filter(|&took| took >= 200));
    assert!(late.len() <= 2, "{late:?}");
}
