//! The hosts' detector, where many servers' packets pass through one queue.

use std::path::Path;
use std::time::Duration;

use graywire_engine::Event;
use graywire_judge::{Act, Outcome};
use graywire_scenario::{Options, Scenario};
use graywire_sim::Load;

/// Two steps end well on every rank within 5 s, and no link is blamed.
#[track_caller]
fn assert_steps(guests: usize, queue_packets: u32) {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/direct/shared-hosts.toml");
    let set = vec![
        format!("fabric.servers={guests}"),
        format!("fabric.host_queue={queue_packets}"),
        "fabric.hosts=1".into(),
        "job.steps=2".into(),
    ];
    let scenario = Scenario::load(&path, &Options { set, ..Options::default() }).unwrap();
    let mut load = Load::new(&scenario).unwrap();
    load.run_until(Duration::from_secs(5)).unwrap();
    let recording = load.finish();
    let is_good = |act: &Act| matches!(act, Act::Returned { outcome: Outcome::Ok, .. });
    let good = recording.entries.iter().filter(|it| is_good(&it.act)).count();
    assert_eq!(good, 4 * guests, "the job is starved, with a queue of {queue_packets}");
    let is_blame =
        |it: &Event| matches!(it, Event::Verdict { verdict, .. } if verdict.is_failure());
    let blames = recording.observations.iter().filter(|it| is_blame(&it.event)).count();
    assert_eq!(blames, 0, "links were blamed, with a queue of {queue_packets}");
}

#[test]
fn probes_do_not_keep_a_shared_queue_full() {
    for (guests, queue_packets) in [(16, 1000), (32, 1000), (32, 10_000)] {
        assert_steps(guests, queue_packets);
    }
}

#[test]
fn the_first_probes_do_not_fill_a_shared_queue_of_seconds() {
    assert_steps(32, 100_000);
}
