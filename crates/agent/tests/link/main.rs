//! Two agents' ports on a modelled link. Times are virtual, and run until both ends hold the verdict.

mod model;
mod patterns;
mod switch;

use graywire_agent::{Evidence, PortConfig};
use graywire_detect::{Finding, false_alarms_per_loss};
use graywire_wire::{Direction, Symptom};
use model::{Frame, Link};

/// Frames a millisecond, at 1,500 bytes.
const GIGABIT: u32 = 84;
const FOUR_HUNDRED_GIGABIT: u32 = 33_000;

fn both_know(link: &Link) -> bool {
    link.verdict(0).is_some() && link.verdict(1).is_some()
}

fn settled(seed: u64, has_colours: bool, frames_per_ms: u32) -> Link {
    let mut link = Link::new(seed, has_colours, frames_per_ms);
    link.stays_fit(400 + seed % 8);
    assert!(link.ends.iter().all(|it| it.port.neighbour().is_some()));
    assert!(link.ends.iter().all(|it| it.port.is_colouring() == has_colours));
    link
}

/// How long 0.5% takes to be found, quickest first.
fn onsets(count: u64, prepare: impl Fn(u64) -> Link) -> Vec<u64> {
    let time = |seed| {
        let mut link = prepare(seed);
        link.ends[seed as usize % 2].nic.loss = 0.005;
        link.until(5000, both_know).unwrap_or(u64::MAX)
    };
    let mut times: Vec<_> = (0..count).map(time).collect();
    times.sort();
    times
}

#[test]
fn every_onset_is_found_in_time_at_any_load() {
    for has_colours in [true, false] {
        for load in [0, 8, GIGABIT, FOUR_HUNDRED_GIGABIT] {
            let times = onsets(100, |seed| settled(seed, has_colours, load));
            assert!(times[99] <= 190, "colours {has_colours}, load {load}: {times:?}");
        }
    }
}

/// Frames that are only late must neither cost probes nor use up those that a real loss needs.
#[test]
fn traffic_that_is_overtaken_does_not_slow_a_verdict() {
    let times = onsets(200, |seed| {
        let mut link = settled(seed, true, 24);
        link.ends.iter_mut().for_each(|it| it.nic.disorder_ms = 14);
        link.stays_fit(2000);
        link
    });
    assert!(times[199] <= 190, "{times:?}");
}

/// The table in `journal/agent-counting.md`.
#[test]
#[ignore = "a measurement"]
fn compare_the_counts() {
    for (name, has_colours, probes, load) in [
        ("probes, idle", true, 12_500, 0),
        ("colours alone", true, 0, GIGABIT),
        ("counters alone", false, 0, GIGABIT),
        ("colours and probes", true, 12_500, GIGABIT),
        ("counters and probes", false, 12_500, GIGABIT),
    ] {
        for delay_us in [250, 1500] {
            let times = onsets(2000, |seed| {
                let mut link = Link::new(seed, has_colours, load);
                (link.config, link.delay_us) = (PortConfig::new(probes), delay_us);
                link.stays_fit(400 + seed % 8);
                link
            });
            let late = times.iter().filter(|&&it| it > 200).count();
            let (median, high) = (times[1000], times[1980]);
            println!(
                "{name}, round trip {} us: median {median}, 99% {high}, {late} late",
                2 * delay_us
            );
        }
    }
}

#[test]
fn a_verdict_has_the_rate_and_each_end_s_direction_and_ends_after_the_loss() {
    for (loss, load) in [(0.005, 0), (0.05, 0), (0.005, GIGABIT), (0.3, FOUR_HUNDRED_GIGABIT)] {
        let mut link = settled(1, true, load);
        link.ends[0].nic.loss = loss;
        link.until(400, both_know).unwrap();
        let [(sender, _), (receiver, evidence)] = [0, 1].map(|end| link.verdict(end).unwrap());
        assert_eq!((sender.direction, receiver.direction), (Direction::Up, Direction::Down));
        assert_eq!((evidence, receiver.loss_ppm), (Evidence::Neighbour, sender.loss_ppm));
        assert!((0.4..2.5).contains(&(f64::from(sender.loss_ppm) / 1e6 / loss)), "{sender:?}");
        // The job leaves, and takes its traffic with it.
        link.ends[0].nic.frames_per_ms = 0;
        assert_eq!(link.until(20_000, |it| !both_know(it)), None);
        link.ends[0].nic.loss = 0.0;
        link.until(20_000, |it| it.verdict(0).or(it.verdict(1)).is_none()).unwrap();
    }
}

#[test]
fn a_link_returns_as_soon_as_its_hold_is_over() {
    for seed in 0..60 {
        let mut link = settled(seed, true, [0, 20, GIGABIT][seed as usize % 3]);
        link.ends[0].nic.loss = 0.005;
        link.until(600, |_| false);
        link.ends[0].nic.loss = 0.0;
        link.until(1100, |it| it.verdict(0).or(it.verdict(1)).is_none()).unwrap();
    }
}

#[test]
fn a_loss_well_below_a_thousandth_is_left_alone() {
    for load in [0, GIGABIT, FOUR_HUNDRED_GIGABIT] {
        let mut link = settled(15, true, load);
        link.ends.iter_mut().for_each(|it| it.nic.loss = 5e-4);
        link.stays_fit(120_000);
    }
}

/// Traffic of 1 Gbit/s now and then earns too few full-size probes.
#[test]
fn a_loss_of_large_frames_alone_is_found_in_time() {
    for (load, most_late) in [(GIGABIT, 10), (3 * GIGABIT, 0)] {
        let onset = |seed| {
            let mut link = settled(seed, true, load);
            link.ends[0].nic.large_loss = 0.005;
            link.until(2000, both_know).unwrap()
        };
        let mut times = Vec::from_iter((0..200).map(onset));
        times.sort();
        assert!(times[199 - most_late] <= 200, "load {load}: {times:?}");
    }
}

/// Bit errors take large frames, and so mostly spare probes.
#[test]
fn a_loss_that_grows_with_size_is_found_by_traffic() {
    let mut times: Vec<_> = (0..100)
        .map(|seed| {
            let mut link = settled(seed, true, GIGABIT);
            (link.ends[0].nic.traffic_loss, link.ends[0].nic.loss) = (0.005, 0.0008);
            link.until(1000, both_know).unwrap()
        })
        .collect();
    times.sort();
    println!("median {}, worst {}", times[50], times[99]);
    assert!(times[50] < 200);
}

#[test]
fn each_count_of_traffic_fails_by_itself() {
    let mut link = settled(2, true, GIGABIT);
    link.ends[0].nic.traffic_loss = 0.005;
    link.until(900, both_know).unwrap();
    assert_eq!(link.verdict(0).unwrap().1, Evidence::Colours);

    let mut link = Link::new(2, false, GIGABIT);
    link.config = PortConfig::new(0);
    link.stays_fit(400);
    link.ends[0].nic.loss = 0.005;
    link.until(200, both_know).unwrap();
    assert_eq!(link.verdict(0).unwrap().1, Evidence::Counters);
}

#[test]
fn a_deep_queue_delays_colours_but_does_not_blind_them() {
    for queue_ms in [5, 10, 30, 45, 80] {
        let mut link = settled(3, true, GIGABIT);
        link.ends[0].nic.queue_ms = queue_ms;
        link.stays_fit(5000);
        link.ends[0].nic.traffic_loss = 0.005;
        assert!(link.until(900, both_know).is_some(), "{queue_ms} ms");
    }
}

/// For its first 300 ms it looks just like the backlog of one of the receiver's cores, which is no fault.
#[test]
#[should_panic(expected = "it is late")]
fn known_issue_a_loss_that_spares_probes_is_late() {
    let mut link = settled(2, true, GIGABIT);
    link.ends[0].nic.traffic_loss = 0.005;
    assert!(link.until(200, both_know).is_some(), "it is late");
}

#[test]
fn a_deep_queue_delays_no_verdict_on_a_loss_of_all_frames() {
    for queue_ms in [5, 10, 30, 45, 80] {
        let mut link = settled(3, true, GIGABIT);
        link.ends[0].nic.queue_ms = queue_ms;
        link.stays_fit(5000);
        link.ends[0].nic.loss = 0.005;
        assert!(link.until(200, both_know).is_some(), "{queue_ms} ms");
    }
}

#[test]
fn a_healthy_link_is_left_alone_whatever_its_machines_do() {
    for (has_colours, load) in
        [(true, 0), (true, GIGABIT), (false, GIGABIT), (true, FOUR_HUNDRED_GIGABIT)]
    {
        let mut link = settled(4, has_colours, load);
        link.ends.iter_mut().for_each(|it| it.nic.loss = 1e-5);
        for round in 0..40 {
            let nic = &mut link.ends[0].nic;
            (nic.queue_ms, nic.disorder_ms) = (round % 5 * 20, round % 3 * 6);
            link.ends[1].nic.overflow = if round % 4 == 0 { 0.2 } else { 0.0 };
            link.stays_fit(2000);
        }
    }
}

/// One core of the receiver falls behind by up to 300 ms, while the agent's frames take another.
#[test]
fn a_backlog_in_the_receiver_is_not_loss() {
    let mut link = settled(14, true, GIGABIT);
    for behind_ms in (0..10).flat_map(|_| (0..300).step_by(4).chain([0; 50])) {
        link.ends[0].nic.backlog_ms = behind_ms;
        link.stays_fit(5);
    }
    link.stays_fit(2000);
    link.ends[0].nic.loss = 0.005;
    link.until(200, both_know).unwrap();
}

#[test]
fn one_outage_of_a_few_milliseconds_fails_nothing() {
    for load in [0, GIGABIT, FOUR_HUNDRED_GIGABIT] {
        let mut link = settled(5, true, load);
        link.ends[0].nic.loss = 1.0;
        link.stays_fit(7);
        link.ends[0].nic.loss = 0.0;
        link.stays_fit(3000);
    }
}

#[test]
fn counters_that_count_buffers_are_ignored_and_probes_take_over() {
    let mut link = settled(6, false, GIGABIT);
    link.ends[1].nic.counts_buffers = true;
    link.stays_fit(10_000);
    assert!(link.ends[0].port.counters_disagree());
    link.ends[0].nic.loss = 0.005;
    link.until(200, both_know).unwrap();
}

#[test]
fn probes_stay_within_twice_their_rate_and_yield_to_traffic() {
    for (load, loss, most_per_s) in [(0, 0.0, 10_000), (0, 3e-4, 20_000), (GIGABIT, 0.0, 500)] {
        let mut link = settled(7, true, load);
        link.ends[0].nic.loss = loss;
        link.until(30_000, |_| false);
        let per_s = link.ends[0].nic.probes_sent / 31;
        assert!(per_s <= most_per_s, "{per_s}");
    }
}

/// At 400 Gbit/s that loss takes 330 frames a second.
#[test]
fn a_busy_link_with_a_healthy_loss_gets_few_probes_and_rounds() {
    for (load, most_per_s) in [(GIGABIT, 5000), (FOUR_HUNDRED_GIGABIT, 100)] {
        let mut link = settled(23, true, load);
        link.ends[0].nic.loss = 1e-5;
        let before = (link.ends[0].nic.probes_sent, link.ends[0].port.sequence());
        link.stays_fit(30_000);
        let probes_per_s = (link.ends[0].nic.probes_sent - before.0) / 30;
        let rounds_per_s = (link.ends[0].port.sequence() - before.1) / 30;
        println!("{probes_per_s} probes, {rounds_per_s} rounds");
        assert!(probes_per_s <= most_per_s && rounds_per_s <= 70, "{probes_per_s} {rounds_per_s}");
    }
}

#[test]
fn an_agent_with_no_time_for_routine_probes_still_settles_a_doubt_in_time() {
    let times = onsets(100, |seed| {
        let mut link = settled(seed, true, 24);
        link.config.routine_share = 0.0;
        link
    });
    assert!(times[99] <= 190, "{times:?}");
}

#[test]
fn a_dead_link_is_found_if_the_neighbour_can_be_heard_at_all() {
    for (dead, can_route) in [(&[0][..], true), (&[0, 1], true), (&[0], false)] {
        let mut link = settled(8, true, GIGABIT);
        link.ends.iter_mut().for_each(|it| it.nic.can_route = can_route);
        dead.iter().for_each(|&end| link.ends[end].nic.loss = 1.0);
        link.until(150, |it| it.verdict(0).is_some() && (!can_route || both_know(it))).unwrap();
        assert_eq!(link.verdict(0).unwrap().0.symptom, Symptom::Silent);
        link.until(3000, |_| false);
        link.ends.iter_mut().for_each(|it| it.nic.loss = 0.0);
        link.until(20_000, |it| it.verdict(0).or(it.verdict(1)).is_none()).unwrap();
        link.stays_fit(3000);
    }
}

#[test]
fn a_reseated_cable_counts_as_nearly_sound_in_its_hold_down_even_if_it_bounces() {
    let mut link = settled(21, true, 0);
    let both_say = |link: &Link, ppm| {
        (0..2).all(|end| link.verdict(end).is_some_and(|it| it.0.loss_ppm == ppm))
    };
    for _ in 0..2 {
        link.ends[0].nic.is_down = true;
        link.until(50, |it| both_say(it, 1_000_000)).unwrap();
        link.ends[0].nic.is_down = false;
        assert!(link.until(600, |it| both_say(it, 100)).is_some(), "it still counts as dead");
    }
}

#[test]
fn routing_takes_a_gray_link_for_nearly_sound_only_while_it_is_clean_in_its_hold_down() {
    for seed in 0..10 {
        let mut link = settled(seed, true, 0);
        let losses = |link: &Link| [0, 1].map(|end| link.ends[end].port.present_loss_ppm());
        for _ in 0..3 {
            link.until(5000, |it| losses(it) == [None; 2]).unwrap();
            link.ends[0].nic.loss = [0.005, 0.1][seed as usize % 2];
            link.until(500, both_know).unwrap();
            assert_eq!(link.until(3000, |it| losses(it).iter().any(|it| *it <= Some(100))), None);
            link.ends[0].nic.loss = 0.0;
        }
        link.until(1200, |it| losses(it) == [Some(100); 2]).unwrap();
        assert!(link.verdict(1).unwrap().0.loss_ppm > 100);
        link.ends[0].nic.loss = 0.02;
        link.until(500, |it| losses(it).iter().all(|it| *it > Some(100))).unwrap();
    }
}

#[test]
fn the_neighbour_is_told_the_worse_of_a_submission_and_an_ends_own_verdict() {
    let mut link = settled(22, true, 0);
    let lossy = Finding { symptom: Symptom::Lossy, direction: Direction::Up, loss_ppm: 300_000 };
    link.ends[0].submitted = Some(lossy.with_hold(60_000));
    for (is_down, loss_ppm) in [(true, 1_000_000), (false, 300_000)] {
        link.ends[0].nic.is_down = is_down;
        link.until(200, |_| false);
        assert_eq!(link.verdict(1).unwrap().0.loss_ppm, loss_ppm);
    }
}

/// As when the hypervisor's thread that carries all of a machine's frames one way waits for a core.
#[test]
fn a_machine_that_stalls_one_way_has_no_dead_link() {
    for (seed, stall_ms) in (0..8).zip([100, 180, 400, 800].into_iter().cycle()) {
        let mut links = Link::pair(seed);
        Link::run_pair(&mut links, 400 + seed);
        links.iter_mut().for_each(|it| it.stall(0, stall_ms));
        assert_eq!(Link::run_pair(&mut links, stall_ms + 500), [false; 2], "{stall_ms} ms");
        // One dead link is found as soon as ever, and then the other.
        links[0].ends[0].nic.loss = 1.0;
        assert_eq!(Link::run_pair(&mut links, 150), [true, false]);
        links[1].ends[0].nic.loss = 1.0;
        assert_eq!(Link::run_pair(&mut links, 150), [true; 2]);
    }
}

#[test]
fn nor_if_its_ports_rest_in_different_ticks() {
    for seed in 0..32 {
        let mut links = Link::pair(seed);
        Link::run_pair(&mut links, 400 + seed);
        links[1].stays_fit(8);
        Link::run_pair(&mut links, 100);
        links.iter_mut().for_each(|it| it.stall(0, 800));
        assert_eq!(Link::run_pair(&mut links, 1300), [false; 2], "seed {seed}");
    }
}

#[test]
fn links_that_all_die_one_way_at_once_are_reported_in_the_end() {
    let mut links = Link::pair(1);
    Link::run_pair(&mut links, 400);
    links.iter_mut().for_each(|it| it.ends[0].nic.loss = 1.0);
    assert_eq!(Link::run_pair(&mut links, 1100), [true; 2]);
}

#[test]
fn a_lost_carrier_needs_no_neighbour_and_nor_do_the_nic_s_errors() {
    let mut link = Link::new(9, true, 0);
    link.ends[1].is_running = false;
    for _ in 0..100 {
        link.ends[0].port.handle_nic_errors(800_000, 8);
        link.stays_fit(24);
    }
    let readings = (1..20).find(|_| {
        link.ends[0].port.handle_nic_errors(800_000, 4000);
        link.until(24, |it| it.verdict(0).is_some()).is_some()
    });
    assert!(readings.is_some_and(|it| it * 24 < 200));
    let (fault, evidence) = link.verdict(0).unwrap();
    assert_eq!((fault.direction, evidence), (Direction::Down, Evidence::NicErrors));
    link.until(2000, |it| it.verdict(0).is_none()).unwrap();
    link.ends[0].nic.is_down = true;
    link.until(10, |it| it.verdict(0).is_some()).unwrap();
}

#[test]
fn a_neighbour_that_stalls_dies_or_restarts_costs_no_verdict() {
    for (away_ms, restarts) in [(30, false), (500, false), (3000, false), (0, true), (3000, true)] {
        let mut link = settled(10, true, GIGABIT);
        link.ends[1].is_running = false;
        link.stays_fit(away_ms);
        assert!(away_ms < 100 || link.ends[0].nic.colouring.mark.is_none());
        assert!(away_ms < 2000 || link.ends[0].port.neighbour().is_none());
        link.ends[1].is_running = true;
        if restarts {
            link.restart(1);
        }
        link.stays_fit(2000);
        assert!(link.ends[0].port.is_colouring());
        link.ends[0].nic.loss = 0.005;
        link.until(200, both_know).unwrap();
    }
}

#[test]
fn a_dead_neighbour_s_verdict_lapses() {
    let mut link = settled(11, true, 0);
    link.ends[1].nic.loss = 0.01;
    link.until(200, both_know).unwrap();
    link.ends[1].is_running = false;
    link.until(1100, |it| it.verdict(0).is_none()).unwrap();
}

#[test]
fn replayed_messages_change_nothing() {
    let mut link = settled(12, true, GIGABIT);
    link.recording = Some(Vec::new());
    link.ends[1].nic.loss = 0.01;
    link.until(500, |_| false);
    link.ends[1].nic.loss = 0.0;
    let old = link.recording.take().unwrap();
    assert!(old.iter().any(|it| matches!(it, Frame::Query(query) if query.fault.is_some())));
    link.until(20_000, |it| it.verdict(0).or(it.verdict(1)).is_none()).unwrap();
    let changes: [fn(&mut Link); 4] =
        [|_| (), |it| it.restart(0), |it| it.restart(1), |it| it.ends[1].is_running = false];
    for change in changes {
        change(&mut link);
        for frame in old.iter().cycle().take(3 * old.len()) {
            link.deliver(0, frame.clone());
            if let Frame::Query(query) = frame {
                link.deliver(0, Frame::Routed(*query));
            }
            link.stays_fit(4);
        }
    }
    assert_eq!(link.ends[0].port.neighbour(), None);
}

#[test]
fn colours_are_given_up_if_other_traffic_uses_their_dscps() {
    let mut link = settled(13, true, GIGABIT);
    link.ends[0].nic.sent.clashes += 1;
    link.stays_fit(1200);
    assert!(link.ends[0].nic.colouring.mark.is_none() && !link.ends[1].nic.colouring.unmark);
    assert!(link.ends[1].port.is_colouring());
}

#[test]
fn colours_come_back_after_a_clash_but_never_while_it_lasts() {
    let mut link = settled(16, true, 8);
    for _ in 0..20 {
        link.ends[0].nic.sent.clashes += 1;
        assert_eq!(link.until(20, |it| !it.ends[0].port.is_colouring()).map(drop), Some(()));
        assert_eq!(link.until(1000, |it| it.ends[0].port.is_colouring()), None);
    }
    link.until(5000, |it| it.ends[0].port.is_colouring()).unwrap();
    link.ends[0].nic.sent.clashes += 1;
    link.stays_fit(20);
    assert!(link.until(17_000, |it| it.ends[0].port.is_colouring()).unwrap() > 10_000);
}

#[test]
fn nothing_is_erased_for_a_neighbour_that_cannot_colour() {
    let mut link = Link::new(17, true, GIGABIT);
    link.ends[0].nic.has_colours = false;
    assert_eq!(link.until(3000, |it| it.ends[1].nic.colouring.unmark), None);
}

#[test]
fn a_dead_link_stays_condemned_while_its_neighbour_is_away() {
    for restarts in [false, true] {
        let mut link = settled(18, true, 0);
        link.ends.iter_mut().for_each(|it| (it.nic.can_route, it.nic.loss) = (true, 1.0));
        link.until(200, both_know).unwrap();
        link.ends[1].is_running = false;
        assert_eq!(link.until(5000, |it| it.verdict(0).is_none()), None);
        link.ends[1].is_running = true;
        if restarts {
            link.restart(1);
        }
        assert_eq!(link.until(5000, |it| it.verdict(0).is_none()), None);
        link.ends.iter_mut().for_each(|it| it.nic.loss = 0.0);
        link.until(2000, |it| it.verdict(0).or(it.verdict(1)).is_none()).unwrap();
    }
}

/// The derivation in `docs/internals/agent.md`.
#[test]
fn false_alarms_of_4096_links_are_far_below_one_an_hour() {
    // The chance that a loss leads to `n` in one case, if each keeps it open for `frames` (Borel).
    let chance = |n: u8, frames: f64| {
        let r = 1e-5 * frames;
        (2..=n).fold(1.0, |term, k| term * r * f64::from(n) / f64::from(k))
            / (1.0 - r * std::f64::consts::E)
    };
    println!("{} bytes", graywire_agent::STATE_BYTES);
    let losses_an_hour = |frames_per_s: f64| 2.0 * 4096.0 * frames_per_s * 3600.0 * 1e-5;
    let probes = losses_an_hour(20_000.0) * chance(PortConfig::PROBE_THRESHOLD, 402.0 + 1280.0);
    let threshold = PortConfig::new(12_500).tuning.threshold;
    let others = 2.0 * losses_an_hour(400e9 / 8.0 / 1500.0) * false_alarms_per_loss(threshold);
    println!("probes {probes:e}; traffic and NIC errors {others:e} at threshold {threshold}");
    assert!(probes + others < 0.01);
}

#[test]
fn a_dead_link_stays_condemned_when_both_its_agents_restart() {
    let mut link = settled(19, true, 0);
    link.ends.iter_mut().for_each(|it| (it.nic.can_route, it.nic.loss) = (true, 1.0));
    link.until(200, both_know).unwrap();
    (0..2).for_each(|end| link.restart(end));
    let named = link.until(5000, |it| it.verdict(0).or(it.verdict(1)).is_some());
    assert!(named.is_some(), "the verdict was lost");
}

#[test]
fn no_dscp_is_erased_once_a_clash_is_known() {
    let mut link = settled(20, true, 8);
    link.ends[0].nic.sent.clashes += 1;
    link.until(20, |it| it.ends[0].port.has_clashed()).unwrap();
    let spared = link.until(100, |it| !it.ends[1].nic.colouring.unmark);
    assert!(spared.is_some(), "they are still erased");
}

#[test]
#[should_panic(expected = "they are erased")]
fn known_issue_the_first_frames_of_a_clash_lose_their_dscp() {
    let mut link = settled(20, true, 8);
    link.ends[0].nic.sent.clashes += 1;
    assert!(link.until(1, |it| !it.ends[1].nic.colouring.unmark).is_some(), "they are erased");
}
