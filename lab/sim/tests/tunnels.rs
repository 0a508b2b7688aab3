//! What a healthy job sends on its own account, where NICs share a tunnel that pays by the packet.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use graywire_engine::Event;
use graywire_judge::{Act, Outcome, check};
use graywire_scenario::{Options, Scenario};
use graywire_sim::{Load, Packets};

/// What detection may add to a step's time, and to its packets.
const MOST_COST: f64 = 1.10;

/// A job whose steps all ended well, and in which no link was blamed.
#[derive(Debug)]
struct Run {
    /// From the first call of each step to its last return.
    steps: Vec<Duration>,
    sent: Packets,
    /// From the launch to the last return.
    took: Duration,
    worst_wait: Duration,
}

impl Run {
    #[track_caller]
    fn of(set: &[&str], limit: Duration) -> Self {
        let path =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/direct/tunnels.toml");
        let options =
            Options { set: set.iter().map(|&it| it.into()).collect(), ..Options::default() };
        let scenario = Scenario::load(&path, &options).unwrap();
        let mut load = Load::as_shipped(&scenario).unwrap();
        let (traffic, recording) = (load.run_until(limit).unwrap(), load.finish());
        let findings = check(&recording.history(&scenario), recording.slack);
        assert_eq!((findings.inexact, findings.disagreed), (vec![], vec![]), "{set:?}");

        let (mut spans, mut good) = (BTreeMap::new(), 0);
        for entry in &recording.entries {
            let step = match &entry.act {
                Act::Called { problem, .. } => problem.id.step,
                Act::Returned { id, .. } => id.step,
                _ => continue,
            };
            let (first, last) = spans.entry(step).or_insert((entry.at, entry.at));
            (*first, *last) = (entry.at.min(*first), entry.at.max(*last));
            good += u32::from(matches!(entry.act, Act::Returned { outcome: Outcome::Ok, .. }));
        }
        let run = Self {
            steps: spans.values().map(|&(first, last)| last - first).collect(),
            sent: traffic.sent,
            took: recording.ended - recording.launched,
            worst_wait: traffic.worst_wait,
        };
        println!("{set:?}: {run:.3?}");
        let calls = scenario.job.steps * scenario.fabric.topology.ranks();
        assert_eq!(good, calls, "it costs too much: the job is starved");
        let is_blame =
            |it: &Event| matches!(it, Event::Verdict { verdict, .. } if verdict.is_failure());
        let blames = recording.observations.iter().filter(|it| is_blame(&it.event)).count();
        assert_eq!(blames, 0, "it costs too much: links were blamed");
        run
    }

    /// The mean step, but for the first.
    fn step(&self) -> Duration {
        self.steps[1..].iter().sum::<Duration>() / (self.steps.len() as u32 - 1)
    }
}

/// Each server's tunnel sends so many `packets` a second, and receives as many.
fn through_tunnels(packets: u32, detection: &str) -> Run {
    let time = format!("fabric.packet_time={}ns", 500_000_000 / packets);
    let queue = format!("fabric.host_queue={}", 2 * packets);
    let limit = Duration::from_secs(1) + Duration::from_secs(30_000) / packets;
    Run::of(&[&time, &queue, &format!("job.detection={detection}")], limit)
}

#[track_caller]
fn assert_detection_is_cheap(packets: u32) {
    let [off, on] = ["off", "host"].map(|it| through_tunnels(packets, it));
    let cost = on.step().div_duration_f64(off.step());
    let share = on.sent.probes as f64 / (4.0 * f64::from(packets) * on.took.as_secs_f64());
    println!(
        "{packets} a second: a step takes {cost:.3} times as long, and probes {share:.3} of the tunnel"
    );
    assert!(cost <= MOST_COST, "it costs too much: a step takes {cost:.2} times as long");
    assert!(share <= MOST_COST - 1.0, "it costs too much: probes take {share:.2} of the tunnel");
}

#[test]
fn detection_is_cheap_at_3000_packets_a_second() {
    assert_detection_is_cheap(3000);
}

#[test]
fn detection_is_cheap_at_10000_packets_a_second() {
    assert_detection_is_cheap(10_000);
}

#[test]
fn detection_is_cheap_at_30000_packets_a_second() {
    assert_detection_is_cheap(30_000);
}

/// Nothing is lost, so every check and every repeat is needless.
#[test]
fn a_slow_tunnel_draws_few_checks() {
    let Run { sent, .. } = through_tunnels(3000, "off");
    assert!(20 * sent.checks <= sent.total(), "it costs too much: {sent:?}");
}

/// LM6. Sixteen servers sum 2 MB. Eight share each tunnel, which carries trains, sends 2,000 packets a second and
/// queues for 20 s. The job may take 2.5 times as long as the tunnels need for what it sends where packets are free.
#[test]
fn checks_of_paths_do_not_keep_a_shared_tunnel_full() {
    let [free, slow] = ["fabric.packet_time=1us", "fabric.packet_time=250us"].map(|time| {
        let tunnels = ["fabric.hosts=2", "fabric.tunnel=trains", time];
        let size = ["fabric.servers=16", "fabric.host_queue=80000", "fabric.link_delay=250us"];
        let job = ["job.detection=off", "job.steps=2", r#"job.buckets=["f32[500000]"]"#];
        Run::of(&[tunnels, size, job].concat(), Duration::from_secs(10))
    });
    let least = Duration::from_micros(250) * free.sent.total() as u32;
    assert!(slow.took <= 5 * least / 2, "it costs too much: {slow:?}, where {least:?} are needed");
    assert!(slow.worst_wait <= Duration::from_secs(1), "it costs too much: {slow:?}");
}
