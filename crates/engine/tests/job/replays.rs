//! A stranger with no key resends frames that it has recorded.

use std::time::Duration;

use graywire_engine::Request;
use graywire_plan::Collective;

use crate::counting::{MOMENT, WORLD};
use crate::harness::{Job, buffers, call};

const ELEMENTS: usize = 100;

/// Two of these differ only in when they were restarted, as on a store that has gone back to a backup.
fn restarted(after: Duration) -> Job {
    let mut job = Job::adjusted(2, 1, |job| job.config.policy.authenticate_data = true);
    job.run_for(after);
    [0, 1].into_iter().for_each(|rank| job.power_off(rank));
    [0, 1].into_iter().for_each(|rank| job.start(rank));
    job.run_for(MOMENT);
    job.join(WORLD, &[0, 1]);
    job
}

/// Adds `other` to rank 0's 1, and does something `meanwhile`, once rank 0 has called.
fn sums(job: &mut Job, other: i32, meanwhile: impl FnOnce(&mut Job)) -> [i32; 2] {
    let add = |job: &mut Job, rank, value| {
        let buffers = buffers(&[value; ELEMENTS], ELEMENTS);
        job.submit(rank, WORLD, Request::Collective(call(Collective::AllReduce, ELEMENTS), buffers))
    };
    let first = add(job, 0, 1);
    job.run_for(MOMENT);
    meanwhile(job);
    job.run_for(MOMENT);
    [first, add(job, 1, other)].map(|ticket| job.wait(ticket).output[0])
}

#[test]
fn a_recording_of_one_restart_changes_nothing_in_another_with_the_same_incarnations() {
    let (mut first, mut second) = (restarted(MOMENT), restarted(2 * MOMENT));
    first.recordings.insert(0, Vec::new());
    assert_eq!(sums(&mut first, 1000, |_| {}), [1001; 2]);
    let replay = |job: &mut Job| {
        for frame in &first.recordings[&0] {
            let now = job.now;
            job.engine(0).carrier(0).handle_frame(now, frame);
        }
    };
    assert_eq!(sums(&mut second, 2, replay), [3; 2]);
}

/// A network may do the same: what was on its way when a process died reaches the successor.
#[test]
fn late_frames_of_a_replaced_process_are_not_counted_as_forged() {
    let mut job = Job::adjusted(2, 1, |job| job.config.policy.authenticate_data = true);
    for restart in 1..=3 {
        job.recordings = [(0, Vec::new()), (1, Vec::new())].into();
        assert_eq!(sums(&mut job, 1000, |_| {}), [1001; 2]);
        let late = std::mem::take(&mut job.recordings);
        job.kill(1);
        job.start(1);
        job.run_for(MOMENT);
        for (&rank, frames) in &late {
            let now = job.now;
            frames.iter().for_each(|frame| job.engine(rank).carrier(0).handle_frame(now, frame));
        }
        job.admit(WORLD, &[0, 1]);
        assert_eq!(sums(&mut job, 2, |_| {}), [3; 2]);
        let totals = [0, 1].map(|rank| job.engine(rank).snapshot().transport);
        assert_eq!(totals.map(|it| it.frames_rejected), [0; 2], "after restart {restart}");
        assert!(totals[1].frames_discarded > 0);
    }
}
