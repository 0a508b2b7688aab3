//! What the hosts send and what they still find, where NICs share a tunnel that cannot carry the
//! evidence for the 200 ms. The job is idle, so no payload helps.

use std::path::Path;
use std::time::Duration;

use graywire_engine::Event;
use graywire_scenario::{Options, Scenario};
use graywire_sim::Load;

const ONSET: Duration = Duration::from_secs(1);
/// The number of `s1.n3`.
const VICTIM: u32 = 11;

/// Each tunnel carries so many `packets` a second each way.
fn idle_job(seed: u64, packets: u32, event: &str, more: &[&str]) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/direct/tunnels.toml");
    let text = format!("event = [{event}]\n{}", std::fs::read_to_string(path).unwrap());
    let time = format!("fabric.packet_time={}ns", 500_000_000 / packets);
    let set = [&["job.compute=100s", "job.deadline=200s", &time], more].concat();
    let set = set.into_iter().map(Into::into).collect();
    Scenario::parse(&text, &Options { set, seed: Some(seed), ..Options::default() }).unwrap()
}

/// The links that are blamed `within_ms`, once `target` loses this `rate` of what it receives.
fn blamed(seed: u64, packets: u32, (target, rate): (&str, f64), within_ms: u64) -> Vec<u32> {
    let loss = format!("kind = 'loss', rate = {rate:?}, direction = 'down'");
    let event = format!("{{ at = '{ONSET:?}', target = '{target}', {loss} }}");
    let scenario = idle_job(seed, packets, &event, &[]);
    let mut load = Load::as_shipped(&scenario).unwrap();
    load.run_until(ONSET + Duration::from_millis(within_ms)).unwrap();
    let mut links =
        Vec::from_iter(load.finish().observations.iter().filter_map(|it| match it.event {
            Event::Verdict { verdict, firsthand: true } if verdict.is_failure() => {
                Some(verdict.link)
            }
            _ => None,
        }));
    links.dedup();
    links
}

#[test]
fn a_dead_link_is_still_found_quickly() {
    for (packets, within_ms) in [(30_000, 400), (10_000, 400), (3000, 800)] {
        assert_eq!(blamed(1, packets, ("s1.n3", 1.0), within_ms), [VICTIM], "{packets} a second");
    }
}

/// A test outlasts its budget there, and must wait for the controls without forgetting its losses.
#[test]
fn a_gray_link_is_found_in_the_end() {
    for seed in 1..=2 {
        assert_eq!(blamed(seed, 10_000, ("s1.n3", 0.05), 30_000), [VICTIM], "seed {seed}");
        assert_eq!(blamed(seed, 30_000, ("s1.n3", 0.005), 60_000), [VICTIM], "seed {seed}");
    }
}

/// HD3. The evidence would take more packets than the tunnel has.
#[test]
#[should_panic(expected = "late")]
fn known_issue_it_is_not_found_in_time() {
    for seed in 1..=8 {
        assert_eq!(blamed(seed, 30_000, ("s1.n3", 0.005), 200), [VICTIM], "late on seed {seed}");
    }
}

#[test]
fn links_that_all_lose_alike_stay() {
    for (seed, rate) in (1..).zip([0.005, 0.02, 0.1, 0.5]) {
        assert_eq!(blamed(seed, 30_000, ("access", rate), 10_000), [0; 0], "at a loss of {rate}");
    }
}

/// Eight servers share each tunnel and cannot know it.
#[test]
fn no_loss_draws_more_than_a_tenth_of_a_tunnel_from_the_start() {
    let (packets, seconds) = (20_000, 12);
    for rate in [0.0001, 0.01, 0.3] {
        let event = format!("{{ at = '0s', target = 'access', kind = 'loss', rate = {rate} }}");
        let scenario = idle_job(1, packets, &event, &["fabric.servers=16", "fabric.hosts=2"]);
        let mut load = Load::as_shipped(&scenario).unwrap();
        let traffic = load.run_until(Duration::from_secs(seconds.into())).unwrap();
        let share = traffic.sent.probes as f64 / f64::from(2 * packets * seconds);
        println!("{rate}: {share:.3} of the tunnel, and a wait of {:?}", traffic.worst_wait);
        assert!(share <= 0.1, "probes take {share:.2} of the tunnel at a loss of {rate}");
    }
}
