//! What a prober does while another is on duty, and how it claims the duty.

#[allow(dead_code, reason = "the other tests use the rest")]
mod support;

use support::{DIRECT, Job, MS, down, up};

#[test]
fn a_prober_that_stands_by_is_silent_and_gives_out_its_payloads_losses() {
    let mut job = Job { busy: true, ..Job::new(DIRECT, 4, 1) };
    let now = job.star.now;
    job.star.hosts.iter_mut().for_each(|it| it.prober.set_duty(now, false));
    job.star.faults[0] = down(0.005);
    job.run(250 * MS);
    assert!(job.star.hosts.iter().all(|it| it.probed_at.is_empty()));
    let clues = job.star.hosts[0].prober.poll_clues(job.star.now).unwrap();

    // This job is at rest, and sends no trains unless it is given cause.
    let mut other = Job::new(DIRECT, 4, 1);
    other.star.hosts.iter_mut().for_each(|it| it.prober.forgo_trains());
    other.star.faults[0] = down(0.005);
    other.star.hosts[0].prober.handle_clues(now, clues);
    other.run(100 * MS);
    assert_eq!(other.blamed(), [0].into());
}

#[test]
fn only_a_job_of_two_servers_gives_up_its_claim_and_it_does_so_before_its_verdict() {
    for (servers, fault) in [(2, up(1.0)), (2, down(0.05)), (4, up(1.0)), (4, down(0.05))] {
        let mut job = Job::new(DIRECT, servers, 1);
        job.star.hosts.iter_mut().for_each(|it| it.astray = Some(Vec::new()));
        job.run(100 * MS);
        let has_view = |job: &Job| job.star.hosts[0].prober.claim(job.star.now).unwrap().has_view;
        assert!(has_view(&job));
        job.star.faults[0] = fault;
        let mut doubt_ms = 0;
        for _ in 0..300 {
            job.run(MS);
            doubt_ms += u32::from(job.verdicts.is_empty() && !has_view(&job));
        }
        assert!(job.blamed().contains(&0));
        assert!(if servers == 2 { doubt_ms >= 10 } else { doubt_ms == 0 }, "{doubt_ms}, {fault:?}");
    }
}
