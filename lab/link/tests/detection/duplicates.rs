//! Frames that come twice or late, which two counters cannot tell from each other, or from a loss that a copy hides.

use graywire_link::SwitchId::Leaf;
use graywire_link::{Config, Effect, Site};
use graywire_wire::Direction::{Both, Down, Up};
use graywire_wire::{Rate, Symptom};

use crate::rig::*;

fn is_out(rig: &Rig) -> bool {
    rig.view(1, 0).is_some_and(|it| it.symptom != Symptom::Degraded)
}

/// The slower rate has minimal probes. Each is tried idle and busy.
fn rig(seed: u64) -> Rig {
    let nic_rate = Rate([400, 50][seed as usize / 4 % 2] * MBIT);
    let mut rig = Rig::new(Config { nic_rate, ..pair(seed) });
    rig.load(1, (seed / 2 % 2) as f64);
    rig
}

#[test]
fn duplicates_hide_no_loss() {
    for (seed, rate) in (0..12).zip([0.006, 0.01, 0.05].into_iter().cycle()) {
        let (mut rig, direction) = (Rig::new(pair(seed)), [Up, Down][seed as usize % 2]);
        rig.load(1, (seed / 2 % 2) as f64);
        rig.inject(Site::Access(0), direction, Effect::Duplicate { rate, by: ms(1) });
        rig.run(ms(1000));
        assert!(!is_out(&rig), "seed {seed}");
        rig.inject(Site::Access(0), direction, Effect::loss(0.005));
        assert!(rig.run_until(ms(200), is_out).is_some(), "seed {seed}");
    }
}

#[test]
fn copies_that_begin_with_the_losses_do_not_hide_them() {
    for (seed, rate) in (0..40).zip([0.002, 0.004, 0.006, 0.01, 0.05].into_iter().cycle()) {
        let (mut rig, direction) = (rig(seed), [Up, Down][seed as usize % 2]);
        rig.inject(Site::Access(0), direction, Effect::Duplicate { rate, by: ms(1) / 10 });
        rig.inject(Site::Access(0), direction, Effect::loss(0.005));
        assert!(rig.run_until(ms(200), is_out).is_some(), "seed {seed}");
    }
}

#[test]
fn a_link_that_duplicates_and_reorders_is_not_taken_for_lossy() {
    let faults =
        [(0.01, 0.01, 1), (0.001, 0.001, 1), (0.05, 0.002, 5), (0.002, 0.05, 5), (0.01, 0.1, 5)];
    for (seed, (copies, late, by)) in (0..40).zip(faults.into_iter().cycle()) {
        let mut rig = rig(seed);
        rig.inject(Site::Access(0), Both, Effect::loss(1e-5));
        rig.inject(Site::Access(0), Both, Effect::Duplicate { rate: copies, by: ms(1) });
        rig.run(ms(seed % 2 * 150));
        rig.inject(Site::Access(0), Both, Effect::Reorder { rate: late, by: ms(by) });
        assert_eq!(rig.run_until(ms(800), is_out), None, "seed {seed}");
    }
}

#[test]
fn nor_is_it_after_two_seconds() {
    let mut rig = Rig::new(pair(0));
    rig.inject(Site::Access(0), Up, Effect::Duplicate { rate: 0.01, by: ms(1) });
    rig.inject(Site::Access(0), Up, Effect::Reorder { rate: 0.01, by: ms(1) });
    assert_eq!(rig.run_until(ms(2000), is_out), None);
}

#[test]
fn probes_that_a_full_queue_drops_are_no_loss_on_a_link_that_duplicates() {
    for seed in 0..8 {
        let mut rig = rig(seed);
        rig.inject(Site::Access(0), Both, Effect::Duplicate { rate: 0.01, by: ms(1) });
        rig.inject(Site::Access(0), Both, Effect::Cross { load: 1.0, burst_time: ms(4) });
        rig.run(ms(1000));
        assert_eq!(rig.changes, [], "seed {seed}");
    }
}

/// Such a loss skips no probe's number.
#[test]
fn copies_that_span_the_first_meeting_hide_no_loss_of_large_frames() {
    for seed in 0..12 {
        let mut rig = Rig::cold(Config { nic_rate: Rate(100 * MBIT), ..pair(seed) });
        rig.start_switch(Leaf(0));
        rig.inject(Site::Access(0), Both, Effect::Duplicate { rate: 0.05, by: ms(2) });
        (0..2).for_each(|rank| rig.start_host(rank));
        rig.run(ms(300));
        rig.load(1, 0.3);
        rig.inject(Site::Access(0), Both, loss_by_size(0.3, 900, u32::MAX));
        assert!(rig.run_until(ms(100), is_out).is_some(), "seed {seed}");
    }
}
