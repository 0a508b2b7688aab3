use std::time::{Duration, Instant};

use graywire::control::{EventCounts, Overview, Reply, Vitals};
use graywire::{GroupId, GroupSnapshot, Snapshot};
use graywire_wire::{
    Direction, LinkFault, Rank, Symptom, Time, Topology, Verdict, VerdictSource, Wiring,
};

use super::{Health, Status};
use crate::Survey;

const NOW: Time = Time(100_000_000_000);
const TOPOLOGY: Topology =
    Topology { servers: 512, nics: 8, wiring: Wiring::Rail, servers_per_leaf: 32, spines: 16 };

fn overview(faulty: impl Iterator<Item = Rank> + Clone) -> Overview {
    let fault = LinkFault {
        symptom: Symptom::Lossy,
        direction: Direction::Down,
        loss_ppm: 5000,
        delay_us: 0,
        hold_ms: 4000,
    };
    let verdict =
        |link| Verdict { link, judge: VerdictSource::Switch, version: 1, fault: Some(fault) };
    Overview {
        is_under_nccl: false,
        homes: (0..4096).collect(),
        nics: graywire::control::NicPlace::one_each(512, 8),
        topology: Some(TOPOLOGY),
        faulty: faulty.clone().map(|link| (verdict(link), Duration::from_secs(3))).collect(),
        excluded: faulty.collect(),
        exited: Vec::new(),
        left_out: Vec::new(),
        spreads: true,
        cross_rail: true,
    }
}

/// 4,096 ranks, of which all but `late` have waited for `wait` in step 7.
fn survey(late: Rank, wait: Duration) -> Survey {
    let instant = Instant::now();
    let reply = |rank| {
        let group = GroupSnapshot {
            group: GroupId::WORLD,
            epoch: 0,
            joined: true,
            voted: true,
            called: 7 + u64::from(rank != late),
            committed: 7,
            step: Some(6 + u64::from(rank != late)),
            waiting_since: (rank != late).then_some(NOW - wait),
            awaited_peer: None,
        };
        let answer = Vitals {
            rank,
            size: 4096,
            host: format!("host{}", rank / 8),
            pid: 1,
            interfaces: Vec::new(),
            far_ends: Default::default(),
            monitor: None,
            now: NOW,
            snapshot: Some(Snapshot { groups: vec![group], ..Snapshot::default() }),
            tally: EventCounts::default(),
        };
        (rank, Reply { answer, asked: instant, heard: instant })
    };
    let mut survey = Survey {
        size: 4096,
        located: (0..4096).collect(),
        ranks: (0..4096).map(reply).collect(),
        ..Survey::default()
    };
    survey.believe(vec![overview(0..0)]);
    survey
}

#[test]
fn jitter_is_not_lateness() {
    let status = Status::of(&survey(9, Duration::from_millis(20)));
    assert_eq!((status.health, status.step, status.problems.len()), (Health::Healthy, Some(7), 0));
}

/// The late ranks of a mesh of 2 x 2 x 2. Each rank is waiting in the dimension that `waits_in` gives.
fn late_on_a_mesh(waits_in: [Option<u32>; 8], silent: Option<Rank>) -> Vec<Rank> {
    let mut survey = survey(0, Duration::from_secs(4));
    survey.ranks.retain(|&rank, _| rank < 8 && Some(rank) != silent);
    for (&rank, reply) in &mut survey.ranks {
        let groups = &mut reply.answer.snapshot.as_mut().unwrap().groups;
        let in_dimension = |dimension: u32| {
            let is_waiting = waits_in[rank as usize] == Some(dimension);
            GroupSnapshot {
                group: GroupId(u64::from(dimension << 8 | rank | 1 << dimension)),
                called: 7 + u64::from(is_waiting),
                waiting_since: is_waiting.then_some(NOW - Duration::from_secs(4)),
                ..groups[0].clone()
            }
        };
        *groups = (0..3).map(in_dimension).collect();
    }
    Status::of(&survey).late.iter().map(|it| it.rank).collect()
}

#[test]
fn waits_are_followed_from_one_communicator_to_the_next() {
    let behind_seven = [Some(2), Some(2), Some(2), Some(2), Some(1), Some(1), Some(0), None];
    assert_eq!(late_on_a_mesh(behind_seven, None), [7]);
    assert_eq!(late_on_a_mesh(behind_seven, Some(7)), [0; 0]);
    let circle = [Some(0), Some(1), Some(1), Some(0), None, None, None, None];
    assert_eq!(late_on_a_mesh(circle, None), [0, 1, 2, 3]);
}

#[test]
fn the_problems_of_4096_ranks_fit_one_screen_the_gravest_first() {
    let mut survey = survey(9, Duration::from_secs(4));
    survey.ranks.remove(&100);
    let leaf = (0..32).map(|port| TOPOLOGY.rank_at(19, port));
    survey.believe(vec![overview(leaf.chain([43]))]);
    let status = Status::of(&survey);
    let expected = [
        "rank 100: silent (stopped, hung or unreachable)",
        "rank 9: late by 4.00 s (alive, but yet to make the call)",
        "switch leaf19 is faulty on every link below it",
        "link s5.n3 loses 0.50% going down (toward the hosts)",
    ];
    assert_eq!((status.health, status.faulty_links.len()), (Health::Blocked, 33));
    assert_eq!(status.problems, expected);
    let text = status.text().to_string();
    assert!(text.lines().count() <= 24, "{text}");
    assert!(text.contains("server 5 (host5) NIC 3, rank 43, leaf3 port 5"), "{text}");
    assert!(text.contains("moved to s5.n0, s5.n1, s5.n2, s5.n4, s5.n5, s5.n6, s5.n7"), "{text}");
}

#[test]
fn ranks_that_were_shrunk_away_hold_nothing_up() {
    let mut survey = survey(4096, Duration::ZERO);
    survey.ranks.remove(&8);
    survey.ranks.remove(&9);
    survey.ranks.get_mut(&10).unwrap().answer.snapshot = None;
    survey.believe(vec![Overview {
        exited: vec![8],
        left_out: (8..16).collect(),
        ..overview(0..0)
    }]);
    let status = Status::of(&survey);
    assert_eq!(
        (status.health, status.problems.len(), status.left_out.len()),
        (Health::Healthy, 0, 8)
    );
}

#[test]
fn an_observer_that_is_out_of_touch_is_outvoted() {
    let mut survey = survey(9, Duration::ZERO);
    survey.believe(vec![overview(1..2), overview(5..6), overview(5..6)]);
    let status = Status::of(&survey);
    assert_eq!((status.health, &status.faulty_links[0].link[..]), (Health::Degraded, "s0.n5"));
}

#[test]
fn a_slow_path_is_put_down_to_the_end_that_slow_paths_have_in_common() {
    let mut survey = survey(4096, Duration::ZERO);
    for (&rank, reply) in &mut survey.ranks {
        let is_spared = rank == 43;
        reply.answer.snapshot.as_mut().unwrap().nics = vec![graywire::NicLoad {
            nic: rank,
            recent_bytes: if is_spared { 0 } else { 1000 },
            delivery_time: Duration::from_millis(if is_spared { 40 } else { 8 }),
            troubled_paths: Vec::from_iter([3, 11, 19].contains(&rank).then_some((43, false))),
        }];
    }
    survey.believe(vec![Overview {
        faulty: Vec::new(),
        excluded: Vec::new(),
        ..survey.overview.clone()
    }]);
    let status = Status::of(&survey);
    assert_eq!(status.problems, ["link s5.n3 is slower than the other rails, so it is given less"]);
    assert_eq!((status.links[43].share, status.links[42].share), (0.0, 1.0 / 7.0));
}

#[test]
fn traffic_is_not_said_to_move_where_a_server_has_one_nic() {
    let mut survey = survey(4096, Duration::ZERO);
    let stalled = graywire::NicLoad {
        nic: 3,
        recent_bytes: 0,
        delivery_time: Duration::ZERO,
        troubled_paths: vec![(43, true)],
    };
    survey.ranks.get_mut(&3).unwrap().answer.snapshot.as_mut().unwrap().nics = vec![stalled];
    let nics = graywire::control::NicPlace::one_each(4096, 1);
    survey.believe(vec![Overview { nics, topology: None, exited: vec![7], ..overview(7..8) }]);
    let text = Status::of(&survey).text().to_string();
    assert!(text.contains("link s7.n0"), "{text}");
    assert!(!text.contains("moved to") && !text.contains("other rails"), "{text}");
}

#[test]
fn the_verdicts_of_a_server_that_was_shrunk_away_trouble_nobody() {
    let mut survey = survey(4096, Duration::ZERO);
    survey.believe(vec![Overview { left_out: (8..16).collect(), ..overview(8..16) }]);
    assert_eq!(Status::of(&survey).health, Health::Healthy);
    let jobs = crate::Jobs { jobs: Vec::new(), surveys: vec![survey], troubles: Vec::new() };
    let text = crate::metrics::expose(Some(&jobs), false);
    assert!(
        text.contains(r#"clean_links{server="2""#) && !text.contains(r#"clean_links{server="1""#)
    );
}

#[test]
fn a_long_wait_for_a_message_holds_nothing_up_while_any_rank_gets_on() {
    let mut survey = survey(4096, Duration::ZERO);
    let first = &mut survey.ranks.get_mut(&0).unwrap().answer;
    first.snapshot.as_mut().unwrap().groups[0].awaited_peer =
        Some((1, NOW - Duration::from_secs(60)));
    let status = Status::of(&survey);
    assert_eq!((status.late[0].rank, status.waiting_ms), (1, Some(60_000)));
    survey.ranks.get_mut(&2).unwrap().answer.tally.progress_at = NOW;
    let status = Status::of(&survey);
    assert_eq!((status.health, status.waiting_ms), (Health::Healthy, Some(0)));
}
