//! What P3 makes of gray and slow links in jobs of awkward shapes, and the cases in which it is known to break.

use graywire_judge::Report;
use graywire_scenario::{Options, Scenario};

fn report(fabric: &str, job: &str, events: &[&str]) -> Report {
    let events = Vec::from_iter(events.iter().map(|it| format!("{{ {it} }}"))).join(", ");
    let text = format!("fabric = {{ {fabric} }}\njob = {{ {job} }}\nevent = [{events}]");
    let report = graywire_sim::report(&Scenario::parse(&text, &Options::default()).unwrap());
    let report = report.unwrap();
    assert!(report.finished && report.promises.exact && report.promises.agreed, "{report}");
    report
}

/// Holds the steps to 15% once `links` have been left for losing 0.5%.
fn assert_cheap(fabric: &str, job: &str, links: &str) {
    let event = format!(r#"at = "gap 2", target = "{links}", kind = "loss", rate = 0.005"#);
    let fabric = format!(r#"{fabric}, link_delay = "10us""#);
    let report = report(&fabric, &format!(r#"{job}, steps = 6, compute = "105ms""#), &[&event]);
    assert!(report.faults[0].settled_comm_ratio.unwrap() <= 1.15, "over 15%: {report}");
}

#[test]
fn no_one_nic_gets_the_whole_cell_of_a_lost_channel() {
    let fabric = "servers = 18, nics = 8, servers_per_leaf = 6, frame_bytes = 4096";
    assert_cheap(fabric, r#"buckets = ["2 x i32[98304]"], schedule = "tree""#, "s7.n3");
}

#[test]
fn a_few_scattered_gray_links_are_cheap() {
    let fabric = "servers = 40, nics = 8, servers_per_leaf = 20, spines = 4, frame_bytes = 4096";
    assert_cheap(
        fabric,
        r#"buckets = ["2 x i32[262144]"]"#,
        "s8.n7,s36.n7,s4.n6,s16.n3,s7.n1,s31.n7",
    );
}

#[test]
fn they_are_cheap_too_if_they_go_gray_a_step_sooner() {
    let fabric = r#"servers = 40, nics = 8, servers_per_leaf = 20, spines = 4, frame_bytes = 4096, link_delay = "10us""#;
    let job = r#"buckets = ["2 x i32[262144]"], steps = 5, compute = "105ms""#;
    let links = "s8.n7,s36.n7,s4.n6,s16.n3,s7.n1,s31.n7";
    let event = format!(r#"at = "gap 1", target = "{links}", kind = "loss", rate = 0.005"#);
    let report = report(fabric, job, &[&event]);
    assert!(report.faults[0].settled_comm_ratio.unwrap() <= 1.15, "over 15%: {report}");
}

#[test]
#[should_panic(expected = "over 15%")]
fn known_issue_scattered_gray_links_are_dear_with_four_nics() {
    let fabric = "servers = 32, nics = 4, servers_per_leaf = 16, spines = 4, frame_bytes = 4096";
    assert_cheap(fabric, r#"buckets = ["2 x i32[131072]"]"#, "s8.n3,s26.n3,s4.n2,s16.n0,s7.n1");
}

#[test]
fn an_ordered_ring_relieves_a_degraded_server() {
    let job = r#"buckets = ["2 x bf16[524288]"], schedule = "ring", sum = "ordered""#;
    assert_cheap("servers = 10, nics = 8, servers_per_leaf = 10, spines = 1", job, "s3.n5");
}

#[test]
fn a_short_call_in_two_levels_is_cheap() {
    for (fabric, elements) in [
        ("servers = 16, servers_per_leaf = 8", 524_288),
        ("servers = 12, servers_per_leaf = 4", 600_000),
    ] {
        let job = format!(r#"buckets = ["f32[{elements}]"], schedule = "tree""#);
        assert_cheap(&format!("{fabric}, nics = 8, spines = 2, frame_bytes = 4096"), &job, "s2.n6");
    }
}

#[test]
fn a_short_call_on_four_nics_is_cheap() {
    let fabric = "servers = 4, nics = 4, servers_per_leaf = 4, spines = 2, frame_bytes = 4096";
    assert_cheap(fabric, r#"buckets = ["f32[262144]"]"#, "s1.n1");
}

#[test]
fn a_short_call_on_a_ring_is_pipelined() {
    let job = r#"buckets = ["f32[262144]"], schedule = "ring""#;
    assert_cheap("servers = 6, nics = 4, servers_per_leaf = 6, spines = 1", job, "s2.n2");
}

#[test]
fn slow_links_are_kept_if_the_others_could_not_make_up_for_them() {
    for (links, fraction) in
        [("s1.n0,s1.n2,s1.n3,s1.n5", 0.75), ("s2.n1,s2.n2,s2.n3,s2.n4,s2.n5,s2.n6", 0.5)]
    {
        let event =
            format!(r#"at = "gap 2", target = "{links}", kind = "slow", fraction = {fraction}"#);
        let [on, off] = ["switch", "off"].map(|detection| {
            let job = format!(r#"steps = 9, buckets = ["f32[524288]"], detection = "{detection}""#);
            let report = report(r#"servers = 3, nics = 8, link_delay = "100us""#, &job, &[&event]);
            report.faults[0].settled_comm_ratio.unwrap()
        });
        assert!(on < 1.15 * off, "{links}: {on} against {off}");
    }
}

#[test]
fn a_link_at_one_percent_is_left_for_one_at_three_quarters_of_its_rate() {
    let slow = r#"target = "s1.n0", kind = "slow", fraction = 0.75"#;
    let loss = r#"at = "500ms", target = "s1.n1", kind = "loss", rate = 0.01"#;
    let report = report(SMALL, r#"steps = 6, buckets = ["f32[262144]"]"#, &[slow, loss]);
    assert_eq!(report.steps[5].nic_bytes[3], 0, "kept: {report}");
}

#[test]
fn one_slow_link_of_two_or_three_is_left_only_if_that_pays() {
    for (nics, fraction) in [(2, 0.75), (3, 0.75), (2, 0.1)] {
        let event = format!(
            r#"at = "gap 2", target = "s0.n0,s1.n1,s2.n0", kind = "slow", fraction = {fraction}"#
        );
        let fabric = format!(r#"servers = 3, nics = {nics}, link_delay = "100us""#);
        let [on, off] = ["switch", "off"].map(|detection| {
            let job = format!(r#"steps = 8, buckets = ["f32[262144]"], detection = "{detection}""#);
            report(&fabric, &job, &[&event]).faults[0].settled_comm_ratio.unwrap()
        });
        assert!(on < 1.15 * off, "{nics} at {fraction}: {on} against {off}");
    }
}

/// Leaves 1 and 5 are left with no clean spine in common.
fn assert_cheap_when_parted(job: &str) {
    let fabric = r#"servers = 4, nics = 4, servers_per_leaf = 2, spines = 2, link_delay = "100us""#;
    let loss = r#"at = "500ms", target = "leaf1-spine0,leaf5-spine1", kind = "loss", rate = 0.02"#;
    let report = report(fabric, job, &[loss]);
    assert!(report.faults[0].settled_comm_ratio.unwrap() <= 1.15, "over 15%: {report}");
}

#[test]
fn a_short_step_can_spare_a_parted_leaf() {
    assert_cheap_when_parted(r#"steps = 12, buckets = ["f32[262144]"]"#);
}

#[test]
#[should_panic(expected = "over 15%")]
fn known_issue_leaving_a_parted_leaf_is_dear() {
    assert_cheap_when_parted(r#"steps = 7, buckets = ["4 x f32[262144]"]"#);
}

const SMALL: &str =
    r#"servers = 3, nics = 2, servers_per_leaf = 3, spines = 1, link_delay = "100us""#;

#[test]
#[should_panic(expected = "over 15%")]
fn known_issue_an_ordered_ring_of_four_nics_is_dear() {
    let job = r#"buckets = ["2 x f32[262144]"], schedule = "ring", sum = "ordered""#;
    assert_cheap("servers = 6, nics = 4, servers_per_leaf = 6, spines = 1", job, "s4.n1");
}

#[test]
#[should_panic(expected = "over 15%")]
fn known_issue_a_short_call_among_three_servers_of_four_nics_is_dear() {
    let fabric = r#"switches = "plain", subnets = "rail", servers = 3, nics = 4, spines = 1, nic_rate = "10Gbit", frame_bytes = 4096"#;
    assert_cheap(fabric, r#"buckets = ["f32[262144]"]"#, "s1.n0");
}

/// About one seed in twelve keeps the 15%, and which one moves with any change of timing.
#[test]
#[should_panic(expected = "over 15%")]
fn known_issue_so_is_a_short_call_among_three_servers_of_eight_nics() {
    let fabric = r#"switches = "plain", subnets = "rail", servers = 3, nics = 8, spines = 1, nic_rate = "10Gbit", frame_bytes = 4096"#;
    for link in ["s1.n0", "s0.n3", "s2.n7", "s1.n4"] {
        assert_cheap(fabric, r#"buckets = ["f32[262144]"]"#, link);
    }
}

#[test]
fn a_short_call_in_direct_mode_is_pipelined() {
    let fabric = r#"switches = "plain", subnets = "rail", servers = 4, nics = 8, spines = 1, nic_rate = "10Gbit", frame_bytes = 4096"#;
    assert_cheap(fabric, r#"buckets = ["f32[262144]"]"#, "s1.n0");
}

#[test]
#[should_panic(expected = "over 15%")]
fn known_issue_a_call_of_twice_that_size_is_dear_beside_a_dead_link() {
    let fabric = r#"switches = "plain", subnets = "rail", servers = 4, nics = 8, spines = 1, nic_rate = "10Gbit", frame_bytes = 4096, link_delay = "10us""#;
    let job = r#"buckets = ["f32[524288]"], steps = 6, compute = "105ms""#;
    for link in (0..32).map(|it| format!("s{}.n{}", it % 4, it / 4)) {
        let dead = format!(r#"at = "gap 2", target = "{link}", kind = "loss", rate = 1.0"#);
        let report = report(fabric, job, &[&dead]);
        assert!(report.faults[0].settled_comm_ratio.unwrap() <= 1.15, "over 15%: {report}");
    }
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_loss_of_large_frames_beside_a_tenant_is_late() {
    let tenant = r#"target = "s1.n1", kind = "cross", load = 0.6, direction = "up""#;
    let loss = r#"at = "500ms", target = "s1.n1", kind = "loss", rate = 0.005, min_bytes = 900, direction = "up""#;
    let report = report(SMALL, r#"steps = 8, buckets = ["f32[65536]"]"#, &[tenant, loss]);
    assert!(report.faults[0].rerouted_ms.is_some_and(|ms| ms <= 200.0), "late: {report}");
}

#[test]
fn a_gray_link_is_left_for_a_slow_one_unless_that_is_very_slow() {
    for (fraction, direction, detection, is_left) in [
        (0.75, "both", "switch", true),
        (0.4, "up", "switch", true),
        (0.4, "down", "switch", true),
        (0.5, "both", "host", true),
        (0.1, "up", "switch", false),
        (0.1, "down", "switch", false),
        (0.1, "both", "host", false),
    ] {
        let slow = format!(
            r#"target = "s1.n0", kind = "slow", fraction = {fraction}, direction = "{direction}""#
        );
        let loss =
            r#"at = "500ms", target = "s1.n1", kind = "loss", rate = 0.005, direction = "up""#;
        let job = format!(r#"steps = 8, buckets = ["f32[262144]"], detection = "{detection}""#);
        let report = report(SMALL, &job, &[&slow, loss]);
        assert_eq!(report.steps[7].nic_bytes[3] == 0, is_left, "{slow} {detection}: {report}");
    }
}

#[test]
fn a_rank_that_was_cut_off_sends_nothing_into_a_link_that_is_out() {
    let away = r#"at = "step 2", for = "400ms", target = "s0", kind = "partition""#;
    let loss = r#"at = "step 2 + 50ms", target = "s1.n1", kind = "loss", rate = 0.05"#;
    let report = report(SMALL, r#"steps = 5, buckets = ["f32[65536]"]"#, &[away, loss]);
    assert!(report.faults[1].leaked_ms.is_none(), "leaked: {report}");
}

#[test]
fn nor_does_one_that_was_deaf_or_away_for_longer_or_shorter() {
    for (direction, for_ms, detection) in [
        ("down", 400, "switch"),
        ("both", 150, "switch"),
        ("both", 1200, "switch"),
        ("both", 700, "host"),
    ] {
        let away = format!(
            r#"at = "step 2 + 1ms", for = "{for_ms}ms", target = "s0", kind = "partition", direction = "{direction}""#
        );
        let loss = r#"at = "step 2 + 60ms", target = "s1.n1", kind = "loss", rate = 0.2"#;
        let job = format!(r#"steps = 4, buckets = ["f32[131072]"], detection = "{detection}""#);
        let report = report(SMALL, &job, &[&away, loss]);
        assert!(report.faults[1].leaked_ms.is_none(), "leaked: {report}");
    }
}

/// The cut ends just before the next step, or soon after its beginning.
#[test]
fn nor_does_one_that_had_nothing_to_send() {
    for (switches, for_ms) in [("graywire", 390), ("graywire", 440), ("plain", 410), ("plain", 434)]
    {
        let fabric = format!(
            r#"servers = 4, nics = 2, servers_per_leaf = 4, spines = 1, link_delay = "100us", switches = "{switches}""#
        );
        let away =
            format!(r#"at = "gap 2 + 1ms", for = "{for_ms}ms", target = "s0", kind = "partition""#);
        let loss = r#"at = "gap 2 + 28ms", target = "s1.n1", kind = "loss", rate = 0.05"#;
        let job = r#"steps = 4, compute = "400ms", buckets = ["f32[131072]"], detection = "host""#;
        let report = report(&fabric, job, &[&away, loss]);
        assert!(report.faults[1].leaked_ms.is_none(), "leaked: {report}");
    }
}

/// A link goes gray as each cut begins.
#[test]
#[should_panic(expected = "leaked")]
fn known_issue_a_cut_of_under_100_ms_hides_a_verdict() {
    for (for_ms, detection) in (55..100).step_by(5).flat_map(|it| [(it, "switch"), (it, "host")]) {
        let away = format!(
            r#"at = "step 2 + 1ms", for = "{for_ms}ms", target = "s0", kind = "partition""#
        );
        let loss = r#"at = "step 2 + 1ms", target = "s1.n1", kind = "loss", rate = 0.2"#;
        let job = format!(r#"steps = 4, buckets = ["f32[131072]"], detection = "{detection}""#);
        let report = report(SMALL, &job, &[&away, loss]);
        assert!(report.faults[1].leaked_ms.is_none(), "leaked: {report}");
    }
}

#[test]
fn a_cut_of_one_of_two_servers_leaks_nothing_of_a_loss_that_began_with_the_step() {
    assert_no_leak_after_a_cut("rail", 0);
}

#[test]
#[should_panic(expected = "leaked")]
fn known_issue_one_of_two_servers_cannot_tell_that_it_was_cut_off() {
    let fabric = r#"switches = "plain", subnets = "rail", servers = 2, nics = 2, spines = 1, link_delay = "100us""#;
    // The carrier's loss is a verdict that needs no echo, so it is sure to be given in the cut.
    for cut_ms in (250..350).step_by(7) {
        let events = [
            r#"at = "step 2 + 10ms", target = "s1.n1", kind = "loss", rate = 0.05, direction = "up""#,
            &format!(
                r#"at = "step 2 + 5ms", for = "{cut_ms}ms", target = "s0", kind = "partition""#
            ),
            r#"at = "step 2 + 20ms", for = "20ms", target = "s1.n1", kind = "down""#,
        ];
        let job = r#"steps = 4, compute = "20ms", buckets = ["f32[1000000]"]"#;
        let report = report(fabric, job, &events);
        assert!(report.faults.iter().all(|it| it.leaked_ms.is_none()), "leaked: {report}");
    }
}

/// Cuts off one of two servers, just before the verdict on the other's link is given.
fn assert_no_leak_after_a_cut(subnets: &str, onset_us: u32) {
    let job = r#"steps = 4, compute = "20ms", buckets = ["f32[1000000]"]"#;
    let fabric = &format!(
        r#"switches = "plain", subnets = "{subnets}", servers = 2, nics = 2, spines = 1, link_delay = "100us""#
    );
    let loss = format!(
        r#"at = "step 2 + {onset_us}us", target = "s1.n1", kind = "loss", rate = 0.05, direction = "up""#
    );
    let took_ms = report(fabric, job, &[&loss]).faults[0].detected_ms.expect("a verdict");
    let verdict_us = onset_us + (took_ms * 1000.0) as u32;
    for at_us in (verdict_us - 4000..verdict_us).step_by(500).rev() {
        let away = format!(
            r#"at = "step 2 + {at_us}us", for = "200ms", target = "s0", kind = "partition""#
        );
        let report = report(fabric, job, &[&loss, &away]);
        assert!(report.faults[0].leaked_ms.is_none(), "leaked: {report}");
    }
}

/// The step takes under 5 ms, and peers repeat what was lost within 20.
#[test]
#[should_panic(expected = "held back")]
fn known_issue_a_pause_of_all_other_servers_passes_for_a_cut() {
    let fabric = r#"switches = "plain", subnets = "rail", servers = 3, nics = 2, spines = 1, link_delay = "100us""#;
    let pause = r#"at = "step 2", for = "200ms", target = "s1,s2", kind = "pause""#;
    let report = report(fabric, r#"steps = 4, buckets = ["f32[16384]"]"#, &[pause]);
    assert!(report.steps[2].comm_ms < 225.0, "held back: {report}");
}

#[test]
#[should_panic(expected = "kept")]
fn known_issue_a_gray_link_is_kept_beside_a_very_slow_one() {
    let slow = r#"target = "s1.n0", kind = "slow", fraction = 0.1"#;
    let loss = r#"at = "500ms", target = "s1.n1", kind = "loss", rate = 0.005"#;
    let report = report(SMALL, r#"steps = 8, buckets = ["f32[262144]"]"#, &[slow, loss]);
    assert!(report.faults[1].rerouted_ms.is_some(), "kept: {report}");
}

/// No pair of NICs works both ways. In the last case no rail works either way.
#[test]
fn no_step_fails_while_each_direction_has_some_path() {
    for (fabric, mute, deaf) in [
        ("servers = 2, nics = 2", "s0.n0", "s0.n1"),
        ("servers = 3, nics = 4", "s1.n0,s1.n1,s1.n3", "s1.n2"),
        (r#"servers = 3, nics = 2, switches = "plain", subnets = "rail""#, "s2.n1", "s2.n0"),
        (r#"servers = 2, nics = 2, switches = "plain""#, "s0.n0,s1.n0", "s0.n1,s1.n1"),
    ] {
        let [mute, deaf] = [(mute, "up"), (deaf, "down")].map(|(links, way)| {
            format!(r#"at = "step 2 + 1ms", target = "{links}", kind = "loss", rate = 1.0, direction = "{way}""#)
        });
        let fabric = format!(r#"{fabric}, spines = 1, link_delay = "100us""#);
        let job = r#"steps = 5, compute = "50ms", deadline = "2s", buckets = ["i32[131072]"]"#;
        let report = report(&fabric, job, &[&mute, &deaf]);
        assert!(report.steps.iter().all(|it| it.failed + it.fenced == 0), "{report}");
    }
}

/// Selective repeat takes 0.9 s for the same step.
#[test]
fn go_back_n_goes_on_when_every_link_is_far_slower_than_declared() {
    let fabric = r#"servers = 6, nics = 4, servers_per_leaf = 6, spines = 4, nic_rate = "200Mbit", link_delay = "200us", queue_frames = 32"#;
    let job = r#"steps = 3, compute = "50ms", deadline = "1500ms", buckets = ["i32[349520]"], transport = "go-back-n""#;
    let slow = r#"at = "gap 2 + 1107us", target = "access", kind = "slow", fraction = 0.0515"#;
    let tenant = r#"at = "step 2 + 2841us", target = "s2.n3", kind = "cross", load = 0.267, burst_time = "1848us", pattern = ["186ms", "159ms"]"#;
    report(fabric, job, &[slow, tenant]);
}

/// After the partition both of the server's links are held out, and both are used for want of a better.
#[test]
fn a_link_that_dies_in_its_hold_down_is_left_for_one_that_works() {
    let fabric = r#"servers = 4, nics = 2, servers_per_leaf = 2, spines = 2, nic_rate = "50Mbit""#;
    let job = r#"steps = 40, compute = "10ms", buckets = ["f32[40003]"]"#;
    let away = r#"at = "200ms", for = "500ms", target = "s2", kind = "partition""#;
    let death = r#"at = "1000ms", target = "s2.n0", kind = "loss", rate = 1.0"#;
    let report = report(fabric, job, &[away, death]);
    assert!(report.faults[1].rerouted_ms.is_some_and(|ms| ms <= 200.0), "late: {report}");
}

#[test]
fn so_is_one_that_goes_gray_in_it() {
    let fabric = r#"servers = 4, nics = 2, servers_per_leaf = 2, spines = 2, nic_rate = "100Mbit", link_delay = "200us""#;
    let job = r#"steps = 40, compute = "30ms", buckets = ["f32[20003]"]"#;
    let away = r#"at = "200ms", for = "500ms", target = "s2", kind = "partition""#;
    for rate in [0.02, 0.3] {
        let loss = format!(r#"at = "1000ms", target = "s2.n0", kind = "loss", rate = {rate}"#);
        let report = report(fabric, job, &[away, &loss]);
        assert!(report.faults[1].rerouted_ms.is_some_and(|ms| ms <= 200.0), "late: {report}");
    }
}

/// The other server's links let only a few echoes through.
#[test]
fn a_lossy_leaf_takes_no_link_of_another_out() {
    let fabric = r#"servers = 2, nics = 2, wiring = "packed", servers_per_leaf = 1, spines = 2, link_delay = "100us""#;
    let job = r#"steps = 3, deadline = "20s", compute = "100ms", buckets = ["f32[256]"], detection = "host""#;
    for (at_ms, rate) in (11..=22).zip([0.3, 0.5].into_iter().cycle()) {
        let fault = format!(
            r#"at = "{at_ms}ms", for = "280ms", target = "leaf0", kind = "corrupt", rate = {rate}"#
        );
        let report = report(fabric, job, &[&fault]);
        assert!(report.reroutes.iter().all(|it| !it.link.starts_with("s1")), "{report}");
    }
}

/// The other NIC's averages still have the network's loss, so the gray link does not stand out.
#[test]
#[should_panic(expected = "left late")]
fn known_issue_a_loss_of_the_whole_network_excuses_a_gray_link_after_it_has_ended() {
    let fabric = r#"servers = 4, nics = 2, servers_per_leaf = 2, spines = 2, link_delay = "500us""#;
    let job = r#"steps = 30, compute = "20ms", buckets = ["i32[5772]"], detection = "host""#;
    let events = [
        r#"at = "step 1", for = "300ms", target = "access", kind = "loss", rate = 0.3, max_bytes = 150"#,
        r#"at = "step 1 + 300ms", target = "s2.n0", kind = "loss", rate = 0.05"#,
    ];
    let report = report(fabric, job, &events);
    let took = report.faults.last().unwrap().rerouted_ms;
    assert!(took.is_some_and(|it| it <= 200.0), "left late: {took:?}");
}

fn ratio_without(fabric: &str, elements: usize, target: &str) -> f64 {
    let job =
        format!(r#"steps = 5, compute = "150ms", deadline = "30s", buckets = ["f32[{elements}]"]"#);
    let down = format!(r#"at = "gap 2", target = "{target}", kind = "down""#);
    report(&format!("{fabric}, spines = 1"), &job, &[&down]).faults[0].settled_comm_ratio.unwrap()
}

#[test]
fn the_last_link_of_a_rail_earns_its_server_no_more_work() {
    let fabric = r#"switches = "plain", subnets = "rail", servers = 5, nics = 2, nic_rate = "1Gbit", link_delay = "10us", frame_bytes = 1400, queue_frames = 1000"#;
    let ratio = ratio_without(fabric, 1 << 19, "s0.n0,s1.n0,s2.n0,s3.n0");
    assert!(ratio <= 2.2, "{ratio}");
}

#[test]
fn a_dead_leaf_beside_a_short_group_is_cheap() {
    let fabric =
        r#"servers = 5, nics = 8, servers_per_leaf = 4, nic_rate = "4Mbit", frame_bytes = 2048"#;
    let ratio = ratio_without(fabric, 1 << 20, "leaf0");
    assert!(ratio <= 1.15, "{ratio}");
}

/// If the third loses that rail too, the ratio is 1.33.
#[test]
#[should_panic(expected = "dear")]
fn known_issue_a_rail_that_one_server_keeps_costs_more_than_one_that_all_lose() {
    let fabric = r#"servers = 3, nics = 4, frame_bytes = 2048, link_delay = "10us""#;
    let ratio = ratio_without(fabric, 1 << 19, "s0.n0,s1.n0");
    assert!(ratio <= 1.1 * 4.0 / 3.0, "dear: {ratio}");
}
