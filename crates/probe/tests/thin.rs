//! Links that are thin, and links that carry little payload.

#[allow(dead_code, reason = "the other tests use the rest")]
mod support;

use graywire_transport::{HEAD_BYTES, TransportMessage};
use graywire_wire::{Rank, Rate};
use support::{DIRECT, Fault, Job, Links, MS, down};

const SERVERS: usize = 3;

/// Runs for at most so many milliseconds, until the last verdict says `is_out`, and returns how long that took.
/// Every `period_ms` each rank makes a call, which sends `bytes` to each peer whose rail is whole.
fn step(job: &mut Job, (period_ms, bytes): (u64, usize), is_out: bool, most_ms: u64) -> u64 {
    for ms in 0..most_ms {
        if job.verdicts.last().is_some_and(|it| it.1.is_failure() == is_out) {
            return ms;
        }
        let (now, out) = (job.star.now, job.verdicts.last().filter(|it| it.1.is_failure()));
        let is_in = |rank: &usize| out.is_none_or(|it| it.1.link != *rank as Rank);
        for (rank, nic) in job.star.hosts.iter_mut().enumerate() {
            if !(now.0 / 1_000_000).is_multiple_of(period_ms) {
                break;
            }
            nic.prober.handle_call(now);
            let peers = (rank % 2..2 * SERVERS).step_by(2).filter(|&it| it != rank);
            for to in peers.filter(|it| is_in(it) && is_in(&rank)) {
                let message =
                    TransportMessage { head: [0; HEAD_BYTES], body: vec![0; bytes].into() };
                if nic.transport.backlog_bytes() < 4 * bytes {
                    nic.transport.send(now, to as Rank, 0, message, false);
                }
            }
            nic.prober.handle_completion(now);
        }
        job.run(MS);
    }
    most_ms
}

fn job(mbit: u64, seed: u64) -> Job {
    Job::new(Links { rate: Rate(mbit * 1_000_000), ..DIRECT }, SERVERS as u32, seed)
}

/// The milliseconds from a dead link's mending to its return, on wires of 3 Mbit/s and with no pause.
fn time_to_return() -> u64 {
    let (mut job, calls) = (job(3, 2), (2, 1));
    step(&mut job, calls, true, 3000);
    job.star.faults[0] = down(1.0);
    step(&mut job, calls, true, 1200);
    assert_eq!(job.blamed(), [0].into());
    job.star.faults[0] = Fault::default();
    step(&mut job, calls, false, 20_000)
}

/// AU2. The link carries no payload, and so nothing but time can pay for its return.
#[test]
fn a_mended_thin_link_returns_though_the_job_never_pauses() {
    let took = time_to_return();
    assert!(took < 15_000, "{took} ms");
}

/// AU2. Its 3,000 probes get 4% of the time.
#[test]
#[should_panic(expected = "late")]
fn known_issue_it_stays_out_for_longer_than_its_hold_down() {
    assert!(time_to_return() < 2000, "late");
}

/// AU3. Agents do not see a loss inside a switch, and so few frames would take seconds to show it.
#[test]
fn a_watched_link_with_little_payload_is_still_found_in_time() {
    let time = |seed| {
        let (mut job, calls) = (job(200, seed), (50, 1000));
        job.star.hosts.iter_mut().for_each(|it| it.prober.set_watched(true));
        step(&mut job, calls, true, 1000);
        assert_eq!(job.verdicts, []);
        job.star.faults[0] = down(0.01);
        let took = step(&mut job, calls, true, 2000);
        assert!(job.blamed().iter().all(|&it| it == 0));
        took
    };
    let times = Vec::from_iter((0..8).map(time));
    assert!(times.iter().all(|&it| it < 200), "late: {times:?}");
}

/// AU4. A rank believes a paused agent for 2 s, in which only payload can show a loss.
#[test]
#[should_panic(expected = "late")]
fn known_issue_moderate_payload_alone_shows_a_loss_late() {
    for seed in 0..8 {
        let (mut job, calls) = (job(200, seed), (50, 20_000));
        job.star.hosts.iter_mut().for_each(|it| it.prober.set_watched(true));
        step(&mut job, calls, true, 1000);
        job.star.faults[0] = down(0.005);
        assert!(step(&mut job, calls, true, 200) < 200, "late on seed {seed}");
    }
}
