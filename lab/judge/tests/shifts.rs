//! Re-plans and idle links, planted in a made-up recording, count under P4 unless something explains them.

use std::time::Duration;

use graywire_engine::{Event, GroupId};
use graywire_judge::{
    Act, CallId, Entry, Observation, Outcome, Problem, Recording, Report, Sample, ShiftKind,
};
use graywire_link::{PortStats, SwitchId};
use graywire_plan::DegradedServer;
use graywire_scenario::{Change, Options, Scenario};
use graywire_wire::Time;

const TENANT: &str = r#"target = "s1.n0", kind = "cross""#;
const LOSS: &str = r#"target = "s1.n0", kind = "loss", rate = 0.0002"#;
const LOSS_ELSEWHERE: &str = r#"target = "s2.n1", kind = "loss", rate = 0.0002"#;
/// The rank and port of `s1.n0`.
const LINK: usize = 2;
const STEP_BYTES: u64 = 1 << 20;

fn at(ms: u64) -> Time {
    Time(ms * 1_000_000)
}

/// Judges six steps, 300 ms apart, on one leaf. `carry` adds a step's traffic to a port's counters.
fn judge(event: &str, seen: &[(u64, Event)], carry: impl Fn(u64, usize, &mut PortStats)) -> Report {
    let text = format!(
        "event = [{{ {event} }}]\n[fabric]\nservers = 3\nnics = 2\nwiring = \"packed\"\nspines = 0\n\
         [job]\nsteps = 6\nbuckets = [\"i32[524288]\"]"
    );
    let scenario = Scenario::parse(&text, &Options::default()).unwrap();
    let mut run = Recording { ended: at(2000), ..Recording::default() };
    let (mut ports, switch) = (vec![PortStats::default(); 6], SwitchId::Leaf(0));
    for step in 0..6 {
        let (id, called) = (CallId { step, attempt: 0, index: 0 }, at(200 + 300 * step));
        let (dtype, sum) = (scenario.job.buckets[0].dtype, scenario.job.sum);
        let problem = Problem { seed: 1, ranks: 6, id, dtype, elements: 1, sum };
        for rank in 0..6 {
            let acts = [
                (called, Act::Called { problem, deadline: scenario.job.deadline }),
                (called + Duration::from_millis(100), Act::Returned { id, outcome: Outcome::Ok }),
            ];
            run.entries.extend(acts.map(|(at, act)| Entry { rank, incarnation: 0, at, act }));
        }
        run.samples.push(Sample { at: called, switch, ports: ports.clone() });
        ports.iter_mut().enumerate().for_each(|(port, stats)| carry(step, port, stats));
    }
    run.samples.push(Sample { at: run.ended, switch, ports });
    let twin = Recording::default();
    run.changes.push(Change { event: 0, on: true, at: at(0) });
    for (ms, event) in seen {
        let observe = |rank| Observation { rank, at: at(*ms), event: event.clone() };
        run.observations.extend((0..6).map(observe));
    }
    Report::new(&scenario, &twin, &run)
}

fn add_payload(stats: &mut PortStats, bytes: u64) {
    for wire in [&mut stats.inbound, &mut stats.outbound] {
        (wire.data_bytes, wire.bytes) = (wire.data_bytes + bytes, wire.bytes + bytes);
    }
}

fn even(_: u64, _: usize, stats: &mut PortStats) {
    add_payload(stats, STEP_BYTES);
}

/// In steps 2, 3 and 5 the link carries only a few small messages.
fn passing_over(step: u64, port: usize, stats: &mut PortStats) {
    add_payload(stats, if port == LINK && [2, 3, 5].contains(&step) { 200 } else { STEP_BYTES });
}

fn plan(group: u64, step: u64, permille: u16) -> (u64, Event) {
    let degraded = Vec::from_iter((permille < 1000).then_some(DegradedServer {
        server: 1,
        permille,
        channels_out: 0,
        rails_out: 0,
    }));
    (200 + 300 * step, Event::Replanned { group: GroupId(group), seq: step, degraded })
}

#[test]
fn a_replan_counts_unless_a_fault_of_its_server_explains_it() {
    let plans =
        [plan(0, 1, 800), plan(1, 1, 800), plan(0, 2, 1000), plan(1, 2, 1000), plan(0, 4, 900)];
    for event in [TENANT, LOSS_ELSEWHERE] {
        let report = judge(event, &plans, even);
        let shifts = Vec::from_iter(report.false_shifts.iter().map(|it| (it.kind, it.at_ms)));
        assert_eq!(shifts, [(ShiftKind::Replan, 500.0), (ShiftKind::Replan, 1400.0)]);
        assert!(report.false_reroutes == 2 && !report.promises.quiet, "{report}");
    }
    assert_eq!(judge(LOSS, &plans, even).false_reroutes, 0);
}

#[test]
fn a_removal_counts_once_with_the_replan_and_the_idle_steps_that_follow_it() {
    let seen = [(600, Event::Excluded { link: LINK as u32 }), plan(0, 2, 500)];
    let report = judge(TENANT, &seen, passing_over);
    assert_eq!((report.false_reroutes, report.false_shifts), (1, Vec::new()));
}

#[test]
fn each_run_of_steps_without_payload_counts() {
    for event in [TENANT, LOSS_ELSEWHERE] {
        let report = judge(event, &[], passing_over);
        let shifts = report.false_shifts.iter().map(|it| (it.kind, &it.target[..], it.at_ms));
        let idle = |ms| (ShiftKind::IdleLink, "s1.n0", ms);
        assert_eq!(Vec::from_iter(shifts), [idle(800.0), idle(1700.0)]);
        assert!(!report.promises.quiet && report.evidence.quiet.contains("s1.n0"), "{report}");
    }
}

#[test]
fn a_link_may_be_idle_if_it_is_faulty_or_busy_or_the_step_is_small() {
    let busy = |step, port, stats: &mut PortStats| {
        passing_over(step, port, stats);
        // Of the 15 MB that 300 ms have room for.
        stats.outbound.bytes += if port == LINK { 9_000_000 } else { 0 };
    };
    let small = |_, port, stats: &mut PortStats| add_payload(stats, 4096 * u64::from(port != LINK));
    for report in
        [judge(LOSS, &[], passing_over), judge(TENANT, &[], busy), judge(TENANT, &[], small)]
    {
        assert_eq!(report.false_shifts, []);
    }
}
