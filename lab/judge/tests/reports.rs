//! Reports on made-up recordings, whose every figure is known beforehand.

use std::time::Duration;

use graywire_engine::Event;
use graywire_judge::{
    Act, CallId, Crowding, Entry, Observation, Outcome, Problem, Recording, Report, Ruling, Sample,
};
use graywire_link::{PortStats, SwitchId};
use graywire_scenario::{Change, Options, Scenario};
use graywire_wire::{Direction, LinkFault, Symptom, Time, Verdict, VerdictSource};

const GRAY: &str = "target = \"s1.n2\"\nkind = \"loss\"\nrate = 0.005";
const LINK: u32 = 10;
const ONSET_MS: u64 = 1050;
const FAULT: LinkFault = LinkFault {
    symptom: Symptom::Lossy,
    direction: Direction::Both,
    loss_ppm: 5000,
    delay_us: 0,
    hold_ms: 0,
};

fn at(ms: u64) -> Time {
    Time(ms * 1_000_000)
}

fn scenario(event: &str) -> Scenario {
    let text = "[fabric]\nservers = 4\nservers_per_leaf = 4\n[job]\nsteps = 10\nbuckets = [\"i32[1]\"]\n[[event]]\n";
    Scenario::parse(&format!("{text}{event}"), &Options::default()).unwrap()
}

/// Steps of 200 ms compute and 100 ms communication, or `slowed_ms` from step 3 on.
fn recording(scenario: &Scenario, slowed_ms: u64) -> Recording {
    let mut recording = Recording { switch_bytes_max: 32_768, ..Recording::default() };
    let (tensor, deadline) = (scenario.job.buckets[0], scenario.job.deadline);
    for step in 0..10 {
        let called = recording.ended + Duration::from_millis(200);
        recording.ended = called + Duration::from_millis(if step < 3 { 100 } else { slowed_ms });
        let id = CallId { step, attempt: 0, index: 0 };
        let problem = Problem {
            seed: 1,
            ranks: 32,
            id,
            dtype: tensor.dtype,
            elements: 1,
            sum: scenario.job.sum,
        };
        let (outcome, result) = (Outcome::Ok, problem.expected(0..1).unwrap());
        for rank in 0..32 {
            let acts = [
                (called, Act::Called { problem, deadline }),
                (recording.ended, Act::after(&problem, rank, &outcome, &result)),
                (recording.ended, Act::Returned { id, outcome: Outcome::Ok }),
            ];
            recording.entries.extend(acts.map(|(at, act)| Entry { rank, incarnation: 0, at, act }));
        }
    }
    recording
}

/// The fault strikes, and rank `n` excludes `link` `n` ms after the first does.
fn judge(
    event: &str,
    slowed_ms: u64,
    link: u32,
    first_ms: u64,
    edit: impl FnOnce(&mut Recording),
) -> Report {
    let scenario = scenario(event);
    let mut run = recording(&scenario, slowed_ms);
    run.changes.push(Change { event: 0, on: true, at: at(ONSET_MS) });
    run.observations.extend((0..32).map(|rank| Observation {
        rank,
        at: at(ONSET_MS + first_ms + u64::from(rank)),
        event: Event::Excluded { link },
    }));
    edit(&mut run);
    Report::new(&scenario, &recording(&scenario, 100), &run)
}

/// Whether a line of the printed report begins with these words.
fn says(report: &Report, words: &str) -> bool {
    let squeeze = |line: &str| Vec::from_iter(line.split_whitespace()).join(" ");
    report.to_string().lines().any(|line| squeeze(line).starts_with(words))
}

#[test]
fn a_fault_is_timed_and_priced_by_the_definitions() {
    let report = judge(GRAY, 110, LINK, 20, |_| {});
    assert!(report.held() && report.finished, "{report}");
    assert_eq!((report.twin.comm_ms_p50, report.twin.step_ms_p50), (100.0, 300.0));
    let fault = &report.faults[0];
    assert_eq!((fault.detected_ms, fault.rerouted_ms), (Some(20.0), Some(51.0)));
    assert!((fault.settled_comm_ratio.unwrap() - 1.1).abs() < 1e-9);
    assert_eq!(fault.seconds_lost, 0.07);
    assert_eq!((&report.reroutes[0].link[..], report.reroutes[0].at_ms), ("s1.n2", 1070.0));
}

#[test]
fn the_third_promise_breaks_in_four_ways() {
    let leak = |run: &mut Recording| {
        let mut ports = vec![PortStats::default(); 6];
        ports[1].outbound.last_data_at = at(2000);
        run.samples.push(Sample { at: at(2500), switch: SwitchId::Leaf(2), ports });
    };
    let reports = [
        (judge(GRAY, 110, LINK, 170, |_| {}), "took 201 ms"),
        (judge(GRAY, 116, LINK, 20, |_| {}), "cost 1.160x"),
        (judge(GRAY, 110, LINK, 20, |run| drop(run.observations.pop())), "never"),
        (judge(GRAY, 110, LINK, 20, leak), "payload still entered"),
    ];
    for (report, why) in reports {
        assert!(!report.promises.rerouted && report.evidence.rerouted.contains(why), "{report}");
    }
}

#[test]
fn times_on_a_machine_that_fell_behind_are_not_said_to_have_held() {
    let report = judge(GRAY, 110, LINK, 20, |run| run.host_load.switches_behind = 1);
    assert!(!report.machine_kept_up && report.rulings()[2].1 == Ruling::Unsure, "{report}");
    assert!(report.to_string().contains("P3 rerouted UNSURE"), "{report}");
}

#[test]
fn starved_ranks_spoil_a_pass_and_excuse_no_miss() {
    let third = |slowed_ms, strangers_percent| {
        let crowding = Crowding { queued_percent: 40, strangers_percent };
        let report = judge(GRAY, slowed_ms, LINK, 20, |run| run.host_load.crowding = crowding);
        (report.machine_kept_up, report.rulings()[2].1)
    };
    assert_eq!(third(110, 2), (true, Ruling::Held), "a job may wait for itself");
    assert_eq!(third(110, 30), (false, Ruling::Unsure));
    assert_eq!(third(116, 30), (false, Ruling::Broken));
}

#[test]
fn it_asks_nothing_below_half_a_percent_or_beyond_physics() {
    let faint = judge(&GRAY.replace("0.005", "0.004"), 150, LINK, 900, |_| {});
    assert!(faint.held(), "{faint}");
    let half = GRAY.replace("s1.n2", "s1.n2,s1.n3,s1.n4,s1.n5");
    let exclude_all = |run: &mut Recording| {
        let first = run.observations.clone();
        for link in 11..14 {
            let event = Event::Excluded { link };
            run.observations
                .extend(first.iter().map(|it| Observation { event: event.clone(), ..*it }));
        }
    };
    let report = judge(&half, 146, LINK, 20, exclude_all);
    // The degraded server's integers have no wide partial sums: it sends one buffer on half its links,
    // where the twin sends 1.5 on all.
    let bound = report.faults[0].bound_comm_ratio.unwrap();
    assert!(report.held() && (bound - 4.0 / 3.0).abs() < 0.001, "{report}");
    assert!(says(&report, "P3 rerouted beyond the promise"), "{report}");
    // They excuse a tenth more than that, and no more.
    let report = judge(&half, 147, LINK, 20, exclude_all);
    assert!(!report.promises.rerouted, "{report}");
}

#[test]
fn a_reroute_is_false_unless_its_link_or_leaf_is_faulty() {
    let false_reroutes = |event: &str, link| judge(event, 100, link, 20, |_| {}).false_reroutes;
    assert_eq!(false_reroutes(GRAY, LINK + 1), 1);
    assert_eq!(false_reroutes(&GRAY.replace("0.005", "1e-5"), LINK), 1);
    assert_eq!(false_reroutes("target = \"s1.n2\"\nkind = \"incast\"", LINK), 1);
    assert_eq!(false_reroutes(&GRAY.replace("s1.n2", "spine0"), LINK), 1);
    assert_eq!(false_reroutes(&GRAY.replace("s1.n2", "leaf2"), LINK), 0);
    assert_eq!(false_reroutes("target = \"s1\"\nkind = \"partition\"", LINK), 0);
}

/// False reroutes, when the fault lasts 50 ms and the link is left 1.5 s after its onset. Each of
/// `words` is a judge, and whether it calls the link faulty; they come 10 ms apart, during the fault.
fn false_reroutes_after(link: u32, words: &[(VerdictSource, bool)]) -> u64 {
    let edit = |run: &mut Recording| {
        run.changes.push(Change { event: 0, on: false, at: at(ONSET_MS + 50) });
        for (version, &(judge, is_faulty)) in (1..).zip(words) {
            let verdict = Verdict { link, judge, version, fault: is_faulty.then_some(FAULT) };
            let event = Event::Verdict { verdict, firsthand: true };
            run.observations.push(Observation { rank: 0, at: at(ONSET_MS + 10 * version), event });
        }
    };
    judge(GRAY, 100, link, 1500, edit).false_reroutes
}

#[test]
fn a_drain_excuses_a_reroute_only_until_it_ends() {
    let (drain, undrain) = ((VerdictSource::Operator, true), (VerdictSource::Operator, false));
    assert_eq!(false_reroutes_after(LINK + 1, &[drain]), 0);
    assert_eq!(false_reroutes_after(LINK + 1, &[drain, undrain]), 1);
    assert_eq!(false_reroutes_after(LINK + 1, &[drain, undrain, drain]), 0);
    assert_eq!(false_reroutes_after(LINK + 1, &[drain, (VerdictSource::Switch, false)]), 0);
}

/// Rank 0 hears of the drain, and only rank 1 of its end.
#[test]
fn the_end_of_a_drain_has_200_ms_to_reach_a_rank() {
    let false_reroutes = |ended_ms| {
        let edit = |run: &mut Recording| {
            run.changes.push(Change { event: 0, on: false, at: at(ONSET_MS + 50) });
            for (rank, ms, fault) in [(0, 10, Some(FAULT)), (1, ended_ms, None)] {
                let (link, judge) = (LINK + 1, VerdictSource::Operator);
                let verdict = Verdict { link, judge, version: 1 + u64::from(rank), fault };
                let event = Event::Verdict { verdict, firsthand: true };
                run.observations.push(Observation { rank, at: at(ONSET_MS + ms), event });
            }
        };
        judge(GRAY, 100, LINK + 1, 1500, edit).false_reroutes
    };
    assert_eq!([false_reroutes(1310), false_reroutes(1290)], [0, 1]);
}

/// The fault lasts 50 ms. The leaf tells of its own, and 1.5 s later of the link's, which is only then left.
#[test]
fn a_verdict_that_its_leafs_fault_hid_needs_a_fault_of_the_link_within_its_hold_down() {
    let false_reroutes = |event: &str, link, first: Option<Symptom>, hold_ms| {
        let edit = |run: &mut Recording| {
            run.changes.push(Change { event: 0, on: false, at: at(ONSET_MS + 50) });
            let first = first.map(|symptom| LinkFault { symptom, ..FAULT });
            for (ms, fault) in [(10, first), (1500, Some(LinkFault { hold_ms, ..FAULT }))] {
                let verdict = Verdict { link, judge: VerdictSource::Switch, version: ms, fault };
                let event = Event::Verdict { verdict, firsthand: true };
                run.observations.push(Observation { rank: 0, at: at(ONSET_MS + ms), event });
            }
        };
        judge(event, 100, link, 1500, edit).false_reroutes
    };
    let leafs = Some(Symptom::FaultySwitch);
    assert_eq!(false_reroutes(GRAY, LINK, leafs, 4000), 0);
    assert_eq!(false_reroutes(GRAY, LINK + 1, leafs, 4000), 1);
    assert_eq!(false_reroutes(&GRAY.replace("s1.n2", "leaf2"), LINK, leafs, 4000), 1);
    assert_eq!(false_reroutes(&GRAY.replace("s1.n2", "uplinks"), LINK, leafs, 4000), 1);
    assert_eq!(false_reroutes(GRAY, LINK, leafs, 400), 1);
    assert_eq!(false_reroutes(GRAY, LINK, Some(Symptom::Silent), 4000), 1);
    assert_eq!(false_reroutes(GRAY, LINK, None, 4000), 1);
}

#[test]
fn a_withdrawn_verdict_excuses_nothing() {
    assert_eq!(false_reroutes_after(LINK, &[(VerdictSource::Switch, true)]), 0);
    assert_eq!(
        false_reroutes_after(
            LINK,
            &[(VerdictSource::Switch, true), (VerdictSource::Switch, false)]
        ),
        1
    );
}

#[test]
fn a_switch_one_byte_too_large_breaks_the_fifth() {
    assert!(!judge(GRAY, 100, LINK, 20, |run| run.switch_bytes_max += 1).promises.bounded);
}

#[test]
fn constant_congestion_disturbs_nothing() {
    let disturbs = |keys: &str| {
        let changes = vec![Change { event: 0, on: true, at: Time::ZERO }];
        let scenario = scenario(&format!("target = \"access\"\n{}", keys.replace(", ", "\n")));
        !Recording { changes, ..Recording::default() }.history(&scenario).disturbances.is_empty()
    };
    assert!(!disturbs(r#"kind = "cross""#));
    assert!(!disturbs(r#"kind = "loss", rate = 1e-5, background = true"#));
    assert!(disturbs(r#"kind = "loss", rate = 0.1, background = true"#));
    assert!(disturbs(r#"kind = "cross", at = "1s""#));
}

/// The gray link, with a second fault of these `keys` that begins at `at_ms`.
fn beside(keys: &str, at_ms: u64, slowed_ms: u64) -> Report {
    let events = format!("{GRAY}\n[[event]]\n{}", keys.replace(", ", "\n"));
    let second = Change { event: 1, on: true, at: at(at_ms) };
    judge(&events, slowed_ms, LINK, 20, |run| run.changes.push(second))
}

#[test]
fn another_fault_lifts_no_limit_whether_it_comes_before_or_after() {
    for target in ["s0.n0", "access"] {
        let faint = format!(r#"target = "{target}", kind = "loss", rate = 2e-5"#);
        for at_ms in [100, ONSET_MS + 1] {
            assert!(says(&beside(&faint, at_ms, 115), "P3 rerouted held"));
            let report = beside(&faint, at_ms, 116);
            assert!(!report.promises.rerouted, "{report}");
        }
    }
}

#[test]
fn a_small_excess_beside_another_fault_is_neither_held_nor_broken() {
    // The slow links leave 28 NICs' worth of 32 with the gray one, so the bound is 1.143.
    let slow = r#"target = "s2.n0,s2.n1,s0.n0,s0.n1,s3.n0,s3.n1", kind = "slow", fraction = 0.5"#;
    assert!(says(&beside(slow, 100, 125), "P3 rerouted UNSURE"), "{}", beside(slow, 100, 125));
    assert!(says(&beside(slow, 100, 126), "P3 rerouted BROKEN"));
}

#[test]
fn steps_after_a_link_has_returned_do_not_hide_what_it_cost() {
    // Only step 4 settles while the link is out. It takes 130 ms, and the later ones 100.
    let report = judge(GRAY, 100, LINK, 20, |run| {
        run.entries.iter_mut().filter(|it| it.at == at(1500)).for_each(|it| it.at = at(1530));
        run.changes.push(Change { event: 0, on: false, at: at(1400) });
        let event = || Event::Restored { link: LINK };
        run.observations.extend((0..32).map(|rank| Observation {
            rank,
            at: at(1600),
            event: event(),
        }));
    });
    assert_eq!(report.faults[0].settled_comm_ratio, Some(1.0));
    assert!(!report.promises.rerouted, "{report}");
}

#[test]
fn the_worst_settled_step_is_shown_beside_the_median() {
    let report = judge(GRAY, 100, LINK, 20, |run| {
        run.entries.iter_mut().filter(|it| it.at == at(1800)).for_each(|it| it.at = at(1840));
    });
    assert!(report.evidence.rerouted.contains("1.000x (worst step 1.400x)"), "{report}");
}

#[test]
fn every_onset_of_a_flapping_link_has_its_200_ms() {
    let report = judge(GRAY, 100, LINK, 20, |run| {
        let changes = [(false, 1400), (true, 2000)];
        run.changes.extend(changes.map(|(on, ms)| Change { event: 0, on, at: at(ms) }));
        let event = || Event::Restored { link: LINK };
        run.observations.extend((0..32).map(|rank| Observation {
            rank,
            at: at(1600),
            event: event(),
        }));
    });
    assert!(says(&report, "P3 rerouted BROKEN s1.n2 was never routed around"), "{report}");
}

/// Keeps only what happened before step 4, the first that would have settled.
fn cut_short(run: &mut Recording) {
    run.entries.retain(|entry| entry.at <= at(1200));
}

#[test]
fn a_job_that_dies_with_a_clean_path_left_breaks_the_third() {
    let report = judge(GRAY, 100, LINK, 20, cut_short);
    assert!(!report.finished && !report.promises.rerouted, "{report}");
}

#[test]
fn a_fault_with_no_settled_step_does_not_test_the_third() {
    let report = judge(GRAY, 100, LINK, 20, |run| {
        run.changes[0].at = at(2790);
        run.observations.iter_mut().for_each(|seen| seen.at = at(2800));
    });
    assert!(says(&report, "P3 rerouted not tested s1.n2 left in 10 ms"), "{report}");
}

#[test]
fn a_calm_run_holds_only_what_it_tried() {
    let scenario = scenario(GRAY).twin();
    let mut run = recording(&scenario, 100);
    let lines = ["P1 exact held", "P2 agreed not tested", "P3 rerouted not tested"];
    let report = Report::new(&scenario, &run, &run);
    for line in lines.into_iter().chain(["P4 quiet not tested", "P5 bounded held"]) {
        assert!(report.held() && says(&report, line), "{line}: {report}");
    }
    run.entries.retain(|entry| !matches!(entry.act, Act::Inspected { .. }));
    run.simulated = true;
    let report = Report::new(&scenario, &run, &run);
    assert!(!says(&report, "P1 exact held") && says(&report, "P5 bounded not tested"), "{report}");
}

#[test]
fn the_fourth_holds_only_after_an_hour_of_congestion() {
    let scenario = scenario("target = \"access\"\nkind = \"cross\"");
    let fourth = |from_s: u64, until_s: u64, queue_drops, words: &str| {
        let mut run = Recording { ended: at(1000 * until_s), ..recording(&scenario, 100) };
        run.changes.push(Change { event: 0, on: true, at: at(1000 * from_s) });
        let mut ports = vec![PortStats::default(); 6];
        ports[1].outbound.queue_drops = queue_drops;
        run.samples.push(Sample { at: run.ended, switch: SwitchId::Leaf(2), ports });
        let report = Report::new(&scenario, &run, &run);
        assert!(report.promises.quiet && says(&report, words), "{report}");
    };
    fourth(0, 3600, 1000, "P4 quiet held");
    fourth(0, 3599, 1000, "P4 quiet UNSURE");
    fourth(10, 3600, 1000, "P4 quiet UNSURE");
    fourth(0, 3600, 0, "P4 quiet UNSURE");
}

/// Nobody ever leaves the link.
fn ignored(events: &str, changes: &[(usize, bool, u64)]) -> Report {
    judge(events, 100, LINK, 20, |run| {
        run.observations.clear();
        run.changes.extend(changes.iter().map(|&(event, on, ms)| Change { event, on, at: at(ms) }));
    })
}

#[test]
fn a_link_that_flaps_quickly_is_gray_if_it_is_on_average() {
    let flaps = (1..9).flat_map(|it| [(0, false, 1040 + 200 * it), (0, true, 1050 + 200 * it)]);
    let flaps = Vec::from_iter(flaps.chain([(0, false, 2840)]));
    for (rate, is_gray) in [("0.006", true), ("0.005", false)] {
        let event = GRAY.replace("0.005", rate) + "\npattern = [\"190ms\", \"10ms\"]";
        assert_eq!(!ignored(&event, &flaps).promises.rerouted, is_gray, "{rate}");
    }
}

#[test]
fn mild_losses_add_up_if_they_go_the_same_way() {
    let mild = GRAY.replace("0.005", "0.003");
    for (direction, is_gray) in [("up", true), ("both", true), ("down", false)] {
        let events =
            format!("{mild}\ndirection = \"up\"\n[[event]]\n{mild}\ndirection = \"{direction}\"");
        assert_eq!(!ignored(&events, &[(1, true, 1500)]).promises.rerouted, is_gray, "{direction}");
    }
}

#[test]
fn a_link_that_returns_while_gray_has_another_200_ms() {
    for (back_ms, is_in_time) in [(150, true), (250, false)] {
        let report = judge(GRAY, 100, LINK, 20, |run| {
            let (back, out) = (Event::Restored { link: LINK }, Event::Excluded { link: LINK });
            for (ms, event) in [(2100, back), (2100 + back_ms, out)] {
                let seen = |rank| Observation { rank, at: at(ms), event: event.clone() };
                run.observations.extend((0..32).map(seen));
            }
        });
        assert_eq!(report.promises.rerouted, is_in_time, "{report}");
    }
}

#[test]
fn a_few_very_slow_steps_do_not_hide_behind_the_median() {
    for (simulated, ruling) in [(true, Ruling::Broken), (false, Ruling::Unsure)] {
        let report = judge(GRAY, 100, LINK, 20, |run| {
            run.simulated = simulated;
            run.entries.iter_mut().filter(|it| it.at == at(1800)).for_each(|it| it.at = at(1950));
        });
        assert_eq!(report.rulings.rerouted, ruling, "{report}");
    }
}

#[test]
fn frames_that_come_twice_or_a_little_late_excuse_no_reroute() {
    for (kind, rate, by, count) in [
        ("duplicate", 0.01, 30, 1),
        ("duplicate", 1.0, 30, 1),
        ("reorder", 0.01, 2, 1),
        ("reorder", 0.9, 2, 1),
        ("reorder", 0.01, 30, 0),
        // This reorders nothing, and is a `delay` by another name.
        ("reorder", 1.0, 2, 0),
    ] {
        let event =
            format!("target = \"s1.n2\"\nkind = \"{kind}\"\nrate = {rate:?}\nby = \"{by}ms\"");
        assert_eq!(judge(&event, 100, LINK, 20, |_| {}).false_reroutes, count, "{kind}");
    }
}
