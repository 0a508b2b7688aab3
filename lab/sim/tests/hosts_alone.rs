//! P3 in direct mode with its defaults, and the cases in which it is known to break.

use std::sync::LazyLock;

use graywire_judge::Report;
use graywire_scenario::{Options, Scenario};

const SMALL: &str = r#"servers = 4, nics = 3, nic_rate = "100Mbit", queue_frames = 280"#;
const GRAY: &str =
    r#"at = "1500ms", target = "s1.n1", kind = "loss", rate = 0.005, direction = "down""#;

fn report(seed: u64, fabric: &str, job: &str, events: &[&str]) -> Report {
    let events = Vec::from_iter(events.iter().map(|it| format!("{{ {it} }}"))).join(", ");
    let plain = r#"switches = "plain", subnets = "rail", link_delay = "50us", frame_bytes = 1400"#;
    let text = format!("fabric = {{ {plain}, {fabric} }}\njob = {{ {job} }}\nevent = [{events}]");
    let options = Options { seed: Some(seed), ..Options::default() };
    let report = graywire_sim::report(&Scenario::parse(&text, &options).unwrap()).unwrap();
    assert!(report.finished && report.promises.exact && report.promises.agreed, "{report}");
    report
}

/// Holds the last of `events` to the 200 ms, on several seeds.
fn assert_in_time(job: &str, events: &[&str]) {
    assert_left(SMALL, job, events, 200.0);
}

fn assert_left(fabric: &str, job: &str, events: &[&str], within_ms: f64) {
    for seed in 1..=6 {
        let report = report(seed, fabric, job, events);
        let took_ms = report.faults.last().unwrap().rerouted_ms;
        assert!(took_ms.is_some_and(|ms| ms <= within_ms), "late on seed {seed}: {report}");
    }
}

#[test]
fn an_idle_link_is_left_in_time() {
    assert_in_time(r#"steps = 2, compute = "1s", buckets = ["f32[1024]"]"#, &[GRAY]);
}

#[test]
fn a_link_is_left_in_time_in_a_job_that_never_pauses() {
    assert_in_time(r#"steps = 16, compute = "0ms", buckets = ["2 x f32[262144]"]"#, &[GRAY]);
}

/// The link is never without payload, so the time from the first is the time from the onset.
#[test]
fn a_busy_link_is_left_in_time_with_no_core_to_spare() {
    let fabric = format!("{SMALL}, spare_core_percent = 0");
    let job = r#"steps = 7, compute = "0ms", buckets = ["2 x f32[262144]"]"#;
    for rate in ["0.005", "1.0"] {
        assert_left(&fabric, job, &[&GRAY.replace("1500", "400").replace("0.005", rate)], 200.0);
    }
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_link_that_another_tenant_fills_is_late() {
    let tenant = r#"target = "s1.n1", kind = "cross", load = 1.2, direction = "down""#;
    assert_in_time(r#"steps = 25, compute = "60ms", buckets = ["f32[32768]"]"#, &[tenant, GRAY]);
}

/// The tenant fills only the way in, but a train is discarded whichever way it met a full queue.
#[test]
#[should_panic(expected = "late")]
fn known_issue_so_is_one_that_loses_on_the_way_that_the_tenant_leaves_free() {
    let tenant = r#"target = "s1.n1", kind = "cross", load = 1.2, direction = "down""#;
    let job = r#"steps = 25, compute = "60ms", buckets = ["f32[32768]"]"#;
    assert_in_time(job, &[tenant, &GRAY.replace("down", "up")]);
}

#[test]
#[should_panic(expected = "still out")]
fn known_issue_a_mended_link_stays_out_while_a_tenant_fills_it() {
    let fabric = r#"servers = 4, nics = 2, nic_rate = "40Mbit", queue_frames = 280"#;
    let events = [
        r#"target = "s1.n1", kind = "cross", load = 1.05, direction = "down""#,
        r#"at = "2600ms", for = "600ms", target = "s1.n1", kind = "loss", rate = 1.0"#,
    ];
    let report =
        report(1, fabric, r#"steps = 16, compute = "500ms", buckets = ["f32[64]"]"#, &events);
    assert!(report.reroutes[0].returned_at_ms.is_some(), "it is still out: {report}");
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_loss_that_comes_with_a_delay_passes_for_a_managed_queue() {
    let delay = r#"at = "1500ms", target = "s1.n1", kind = "delay", by = "6ms""#;
    assert_in_time(r#"steps = 2, compute = "1s", buckets = ["f32[1024]"]"#, &[delay, GRAY]);
}

#[test]
fn the_jobs_old_queues_do_not_hold_up_the_verdict_on_a_link_that_loses_nearly_everything() {
    let fabric = r#"servers = 3, nics = 2, nic_rate = "200Mbit", queue_frames = 280"#;
    let job = r#"steps = 24, compute = "0ms", buckets = ["f32[131072]"]"#;
    for way in ["up", "down"] {
        let loss = GRAY.replace("1500ms", "200ms").replace("0.005", "0.9").replace("down", way);
        assert_left(fabric, job, &[&loss], 200.0);
    }
}

/// As it wakes, the rank answers liveness checks that are 350 ms old.
#[test]
fn a_peers_pause_does_not_hold_up_the_next_verdict_on_a_dead_link() {
    let dead = r#"target = "s1.n1", kind = "loss", rate = 1.0"#;
    let events = [
        r#"at = "50ms", for = "430ms", target = "rank7", kind = "pause""#,
        &format!(r#"at = "100ms", for = "400ms", {dead}"#),
        &format!(r#"at = "1900ms", {dead}"#),
    ];
    let report =
        report(1, SMALL, r#"steps = 20, compute = "100ms", buckets = ["f32[1024]"]"#, &events);
    assert!(report.faults[2].rerouted_ms.is_some_and(|ms| (1.0..=200.0).contains(&ms)), "{report}");
}

/// A tenant keeps 80 ms queued on the way in to one link, and all the other servers are paused for so long.
fn assert_none_left_for_a_pause(servers: u32, paused: &str, pause_ms: u32) {
    let fabric =
        format!(r#"servers = {servers}, nics = 2, nic_rate = "40Mbit", queue_frames = 280"#);
    let events = [
        r#"target = "s1.n1", kind = "cross", load = 1.05, direction = "down""#,
        &format!(r#"at = "3300ms", for = "{pause_ms}ms", target = "{paused}", kind = "pause""#),
    ];
    let report =
        report(1, &fabric, r#"steps = 10, compute = "400ms", buckets = ["f32[64]"]"#, &events);
    assert!(report.reroutes.is_empty(), "a healthy link was left: {report}");
}

#[test]
fn the_echoes_of_a_peer_that_wakes_have_the_whole_queue_ahead_of_them() {
    assert_none_left_for_a_pause(2, "s0", 146);
    assert_none_left_for_a_pause(3, "s0,s2", 146);
}

/// An echo that took over 120 ms is put down to a paused reflector, so this queue of 140 ms is never measured.
#[test]
#[should_panic(expected = "a healthy link was left")]
fn known_issue_a_pause_beside_a_queue_of_over_120_ms_takes_a_link_out() {
    let fabric = r#"servers = 2, nics = 2, nic_rate = "40Mbit", queue_frames = 500"#;
    let events = [
        r#"target = "s1.n1", kind = "cross", load = 1.05, direction = "down""#,
        r#"at = "6500ms", for = "160ms", target = "s0", kind = "pause""#,
    ];
    let report =
        report(1, fabric, r#"steps = 20, compute = "400ms", buckets = ["f32[64]"]"#, &events);
    assert!(report.reroutes.is_empty(), "a healthy link was left: {report}");
}

/// The queue holds more of the silence's single probes than a session remembers.
#[test]
fn an_echo_of_a_forgotten_probe_ends_a_silence() {
    assert_none_left_for_a_pause(2, "s0", 284);
    assert_none_left_for_a_pause(2, "s0", 468);
}

fn assert_in_time_after_a_stall(stall_ms: u32) {
    let events = [
        &format!(r#"at = "300ms", for = "{stall_ms}ms", target = "s1", kind = "pause""#),
        r#"at = "720ms", target = "s1.n1", kind = "loss", rate = 1.0"#,
    ];
    assert_in_time(r#"steps = 6, compute = "150ms", buckets = ["f32[1024]"]"#, &events);
}

#[test]
fn the_allowances_for_a_stall_and_for_an_unseen_queue_do_not_add_up() {
    assert_in_time_after_a_stall(150);
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_dead_link_is_late_soon_after_a_long_stall() {
    assert_in_time_after_a_stall(250);
}

/// Those of 36 onsets that are late, in a job whose queues hold 100 ms of its own frames. Which they
/// are moves with any change of timing.
static LATE_ON_SLOWER_LINKS: LazyLock<Vec<(u32, &str, u64)>> = LazyLock::new(|| {
    let job = r#"steps = 6, compute = "0ms", buckets = ["2 x f32[262144]"]"#;
    let is_late = |&(at_ms, way, seed): &(u32, &str, u64)| {
        let loss = GRAY.replace("1500", &at_ms.to_string()).replace("down", way);
        let report = report(seed, &SMALL.replace("100Mbit", "40Mbit"), job, &[&loss]);
        report.faults[0].rerouted_ms.is_none_or(|ms| ms > 200.0)
    };
    [(1500, "down"), (1500, "up"), (900, "down")]
        .into_iter()
        .flat_map(|(at_ms, way)| (1..=12).map(move |seed| (at_ms, way, seed)))
        .filter(is_late)
        .collect()
});

#[test]
fn a_job_that_never_pauses_is_mostly_in_time_on_slower_links() {
    assert!(LATE_ON_SLOWER_LINKS.len() <= 4, "late: {:?}", *LATE_ON_SLOWER_LINKS);
}

const NONSTOP: &str = r#"steps = 7, compute = "0ms", buckets = ["2 x f32[524288]"]"#;
const LARGE: &str = r#"at = "350ms", target = "s1.n1", kind = "loss", rate = 1.0, min_bytes = 1200, direction = "down""#;

#[test]
fn a_busy_link_that_loses_its_large_frames_is_left() {
    let took_ms = |seed| report(seed, SMALL, NONSTOP, &[LARGE]).faults[0].rerouted_ms;
    let times = Vec::from_iter((1..=6).map(took_ms));
    assert!(times.iter().all(Option::is_some), "never left: {times:?}");
    assert!(times.iter().filter(|&&ms| ms > Some(200.0)).count() <= 2, "late: {times:?}");
}

/// X3. It takes more large probes than so slow a link can spare.
#[test]
#[should_panic(expected = "late")]
fn known_issue_a_light_loss_of_a_slow_links_large_frames_is_late() {
    assert_in_time(NONSTOP, &[&LARGE.replace("rate = 1.0", "rate = 0.005")]);
}

const IDLE: &str = r#"steps = 6, compute = "60ms", buckets = ["f32[1024]"]"#;

fn assert_none_left(seed: u64, fabric: &str, event: &str) {
    let report = report(seed, fabric, IDLE, &[event]);
    assert!(report.reroutes.is_empty(), "a link was left for {event}: {report}");
}

#[test]
fn a_link_that_only_reorders_is_not_taken_for_silent() {
    for (seed, (rate, by_us)) in (1..).zip([(0.3, 100), (0.3, 2000), (0.7, 500), (0.9, 3000)]) {
        let event = format!(
            r#"at = "50ms", target = "s1.n1", kind = "reorder", rate = {rate}, by = "{by_us}us""#
        );
        assert_none_left(seed, SMALL, &event);
    }
}

#[test]
#[should_panic(expected = "a link was left")]
fn known_issue_a_tenant_that_floods_a_shallow_queue_silences_its_link() {
    let tenant = r#"at = "20ms", target = "s1.n1", kind = "incast", senders = 2, every = "1ms""#;
    (1..=3).for_each(|seed| assert_none_left(seed, &SMALL.replace("280", "16"), tenant));
}

/// The queue must not become part of the base round trip.
#[test]
fn a_queue_that_stands_for_a_minute_takes_no_link_out() {
    let fabric = r#"servers = 4, nics = 2, nic_rate = "40Mbit", queue_frames = 280"#;
    let job = r#"steps = 66, compute = "1s", buckets = ["f32[16384]"]"#;
    let tenant = r#"target = "s1.n1", kind = "cross", load = 0.95, direction = "up""#;
    for seed in 2..=5 {
        let report = report(seed, fabric, job, &[tenant]);
        assert!(report.reroutes.is_empty(), "a healthy link was left: {report}");
    }
}

#[test]
fn links_that_all_begin_to_lose_alike_stay() {
    let loss = r#"at = "100ms", target = "access", kind = "loss", rate = 0.1"#;
    (1..=6).for_each(|seed| assert_none_left(seed, SMALL, loss));
}

#[test]
#[should_panic(expected = "a link was left")]
fn known_issue_now_and_then_one_of_them_is_left() {
    for (seed, rate) in (1..=600).zip([0.3, 0.05, 0.1].into_iter().cycle()) {
        let loss = format!(r#"at = "100ms", target = "access", kind = "loss", rate = {rate}"#);
        assert_none_left(seed, SMALL, &loss);
    }
}

/// The queue holds 80 ms, and no probe has yet met it.
#[test]
fn a_tenants_first_volley_silences_no_slow_link() {
    let fabric = r#"servers = 4, nics = 2, nic_rate = "40Mbit", queue_frames = 280"#;
    let tenant = r#"at = "20ms", target = "s1.n1", kind = "incast", senders = 16, every = "200ms""#;
    assert_none_left(1, fabric, tenant);
}

/// Each is over before a queue of unknown size would have drained.
#[test]
fn a_link_is_left_in_time_for_outages_of_under_100_ms() {
    let fabric = r#"servers = 4, nics = 2, nic_rate = "100Mbit", queue_frames = 280"#;
    let job = r#"steps = 5, compute = "150ms", buckets = ["f32[32768]"]"#;
    for (on_ms, off_ms) in [(90, 310), (80, 120), (95, 20)] {
        let outages = format!(
            r#"at = "500ms", target = "s1.n1", kind = "loss", rate = 1.0, pattern = ["{on_ms}ms", "{off_ms}ms"]"#
        );
        assert_left(fabric, job, &[&outages], 200.0);
    }
}

/// The job has lately kept 110 ms of its own frames queued.
#[test]
fn a_dead_link_is_left_in_time_in_a_job_that_fills_long_queues() {
    let fabric = r#"servers = 4, nics = 8, spines = 1, nic_rate = "40Mbit", queue_frames = 280"#;
    let job = r#"steps = 4, compute = "40ms", buckets = ["f32[524288]"]"#;
    let report =
        report(3, fabric, job, &[r#"at = "500ms", target = "s1.n1", kind = "loss", rate = 1.0"#]);
    assert!(report.faults[0].rerouted_ms.is_some_and(|ms| ms <= 200.0), "{report}");
}

/// The liveness checks wait in the job's queues too, and that passes for a stall.
#[test]
#[should_panic(expected = "late")]
fn known_issue_a_dead_link_is_late_if_the_job_keeps_long_queues_full() {
    let fabric = r#"servers = 4, nics = 2, nic_rate = "40Mbit", queue_frames = 280"#;
    let job = r#"steps = 3, compute = "0ms", buckets = ["f32[524288]"]"#;
    assert_left(
        fabric,
        job,
        &[r#"at = "474ms", target = "s1.n1", kind = "loss", rate = 1.0"#],
        200.0,
    );
}

#[test]
fn a_jobs_first_burst_silences_no_slow_link() {
    let fabric = r#"servers = 4, nics = 2, nic_rate = "40Mbit", queue_frames = 280"#;
    let job = r#"steps = 2, compute = "20ms", buckets = ["f32[131072]"]"#;
    let report = report(23, fabric, job, &[]);
    assert!(report.reroutes.is_empty(), "a healthy link was left: {report}");
}

/// What steps cost for good once one of two spines loses this much. No link may be left for it.
fn cost_of_a_spine(seed: u64, rate: f64) -> f64 {
    let fabric = r#"servers = 8, nics = 2, servers_per_leaf = 4, spines = 2, nic_rate = "1Gbit""#;
    let spine = format!(r#"at = "100ms", target = "spine0", kind = "loss", rate = {rate:?}"#);
    let job = r#"steps = 14, compute = "30ms", buckets = ["f32[131072]"]"#;
    let report = report(seed, fabric, job, &[&spine]);
    assert!(report.reroutes.is_empty(), "a healthy link was left: {report}");
    report.faults[0].settled_comm_ratio.unwrap()
}

/// By the one spine, steps take three times as long at 10%, and never end at 100%.
#[test]
fn flows_leave_a_spine_that_loses_much_or_everything() {
    let cost = cost_of_a_spine(1, 1.0);
    assert!(cost < 1.5, "steps cost {cost} times");
    // Which seeds cost more moves with any change of timing.
    let costs = Vec::from_iter((1..=7).map(|seed| cost_of_a_spine(seed, 0.1)));
    assert!(costs.iter().filter(|&&it| it < 1.5).count() >= 4, "steps cost {costs:?} times");
    assert!(costs.iter().all(|&it| it < 2.5), "steps cost {costs:?} times");
}

/// Which seeds do moves with any change of timing. Most cost 1.2 to 1.5 times.
#[test]
#[should_panic(expected = "steps cost")]
fn known_issue_a_spine_that_loses_much_may_still_double_a_steps_time() {
    for seed in 1..=40 {
        let cost = cost_of_a_spine(seed, 0.1);
        assert!(cost < 1.5, "steps cost {cost} times on seed {seed}");
    }
}

#[test]
#[should_panic(expected = "over 15%")]
fn known_issue_small_steps_are_slow_to_leave_a_spine_that_loses_little() {
    for seed in 1..=4 {
        assert!(cost_of_a_spine(seed, 0.005) <= 1.15, "over 15% on seed {seed}");
    }
}

/// Each flow leaves by itself, so there is no moment at which the spine is out of service.
#[test]
#[should_panic(expected = "never left")]
fn known_issue_a_gray_spine_is_never_left() {
    let fabric = r#"servers = 8, nics = 2, servers_per_leaf = 4, spines = 2, nic_rate = "10Gbit""#;
    let spine = r#"at = "100ms", target = "spine0", kind = "loss", rate = 0.01"#;
    let job = r#"steps = 10, compute = "50ms", buckets = ["f32[262144]"]"#;
    let report = report(1, fabric, job, &[spine]);
    assert!(report.faults[0].rerouted_ms.is_some(), "never left: {report}");
}

/// The probes then back off, so the other links send too few to show that they lose as much.
#[test]
fn a_heavy_loss_on_all_links_seldom_takes_one_out() {
    let leaves_one = |&seed: &usize| {
        let (nics, speed) = (2 + seed / 3 % 2, ["100Mbit", "1Gbit"][seed / 6 % 2]);
        let fabric = format!(r#"servers = 4, nics = {nics}, nic_rate = "{speed}""#);
        let job = r#"steps = 12, compute = "60ms", buckets = ["f32[1024]"]"#;
        let loss = r#"at = "100ms", for = "300ms", target = "access", kind = "loss""#;
        let loss = format!("{loss}, rate = {}", [0.3, 0.1, 0.05][seed % 3]);
        !report(seed as u64, &fabric, job, &[&loss]).reroutes.is_empty()
    };
    let left = (8000..8096).filter(leaves_one).count();
    assert!(left <= 5, "a link was left in {left} jobs of 96");
}
