//! With detection off, only the transport's retries and the search for a path can leave dead rails.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_judge::{Act, Outcome};
use graywire_scenario::{Options, Scenario};
use graywire_sim::Load;

/// The longest call, and how many did not end well, when these `rails` go silent together.
fn strike(seed: u64, servers: u32, rails: &[u32]) -> (Duration, u32) {
    let links = (0..servers).flat_map(|s| rails.iter().map(move |n| format!("s{s}.n{n}")));
    let dead = |it| format!(r#"{{ at = "300ms", target = "{it}", kind = "loss", rate = 1.0 }}"#);
    let events = Vec::from_iter(links.map(dead)).join(", ");
    let text = format!(
        r#"event = [{events}]
        [fabric]
        switches = "plain"
        servers = {servers}
        nics = 4
        shared_nics = true
        servers_per_leaf = 32
        nic_rate = "10Gbit"
        link_delay = "250us"
        frame_bytes = 1400
        [job]
        detection = "off"
        steps = 20
        compute = "20ms"
        deadline = "10s"
        buckets = ["f32[16384]"]"#
    );
    let options = Options { seed: Some(seed), ..Options::default() };
    let scenario = Scenario::parse(&text, &options).unwrap();
    let mut load = Load::as_shipped(&scenario).unwrap();
    load.run_until(Duration::from_secs(15)).unwrap();
    let (mut called, mut longest) = (BTreeMap::new(), Duration::ZERO);
    let mut missing = scenario.job.steps * scenario.fabric.topology.ranks();
    for entry in &load.finish().entries {
        match &entry.act {
            Act::Called { problem, .. } => _ = called.entry(problem.id.step).or_insert(entry.at),
            Act::Returned { id, outcome, .. } => {
                longest = longest.max(entry.at - called[&id.step]);
                missing -= u32::from(matches!(outcome, Outcome::Ok));
            }
            _ => {}
        }
    }
    (longest, missing)
}

/// AU5. A server has a rank for each of its four NICs, and only one rail is left.
#[test]
#[should_panic(expected = "late: ")]
fn known_issue_a_call_is_slow_to_find_the_last_rail() {
    let cases = [(1, 8, [0, 2, 3]), (2, 8, [0, 1, 2]), (3, 8, [1, 2, 3]), (1, 16, [0, 2, 3])];
    let late = Vec::from_iter(cases.into_iter().filter(|&(seed, servers, rails)| {
        let (longest, missing) = strike(seed, servers, &rails);
        println!("{servers} servers, seed {seed}: {longest:?}, and {missing} calls missing");
        missing > 0 || longest > Duration::from_millis(125) * servers
    }));
    assert!(late.is_empty(), "late: {late:?}");
}
