//! What probes cost where a kernel carries them, and that being cheap blinds nobody.

#[allow(dead_code, reason = "the other tests use the rest")]
mod support;

use graywire_probe::{Batching, Prober};
use graywire_transport::{HEAD_BYTES, TransportMessage};
use graywire_wire::{Frame, Rate, Time};
use support::{DIRECT, Fault, Job, Links, MS, down, up};

fn frames(prober: &mut Prober, now: Time) -> Vec<Vec<u8>> {
    let mut out = [0; 2000];
    std::iter::from_fn(|| prober.poll_frame(now, true, &mut out).map(|it| out[..it.1].to_vec()))
        .collect()
}

/// Rank 0's next train to rank 2, whose echoes come back in one message or in one each.
fn exchange(job: &mut Job, now: Time, is_whole: bool) -> [Vec<Batching>; 2] {
    let [asker, _, reflector, ..] = &mut job.star.hosts[..] else { unreachable!() };
    let mut probes = frames(&mut asker.prober, now);
    probes.retain(|it| Frame::parse(it).unwrap().destination == 2);
    probes.drain(..probes.len() - 64);
    frames(&mut reflector.prober, now);
    reflector.prober.handle_arrival(now, true);
    for probe in &probes {
        assert!(
            frames(&mut reflector.prober, now).is_empty(),
            "an echo left before its train was in"
        );
        reflector.prober.handle_frame(now, &Frame::parse(probe).unwrap());
    }
    let echoes = frames(&mut reflector.prober, now);
    for (place, echo) in echoes.iter().enumerate() {
        if place == 0 || !is_whole {
            asker.prober.handle_arrival(now, true);
        }
        asker.prober.handle_frame(now, &Frame::parse(echo).unwrap());
    }
    [probes, echoes].map(|frames| frames.iter().map(|it| Batching::of(it)).collect())
}

#[test]
fn a_train_is_one_system_call_each_way_unless_the_path_may_lose_it_whole() {
    for (is_whole, then) in [(false, Batching::OwnDatagram), (true, Batching::OwnMessage)] {
        let mut job = Job::new(DIRECT, 2, 1);
        job.run(500 * MS);
        let now = job.star.now;
        job.star.hosts[0].prober.handle_call(now);
        assert_eq!(exchange(&mut job, now, is_whole), [[Batching::OwnDatagram; 64]; 2]);
        assert_eq!(exchange(&mut job, now + 4 * MS, is_whole), [[then; 64]; 2]);
    }
}

#[test]
fn probes_keep_clear_of_calls_that_come_regularly() {
    let mut job = Job::new(DIRECT, 4, 1);
    let mut sent = [0; 2];
    for step in 0..60 {
        // The step's last 3 ms of computing count with its call, which probes sent then would still delay.
        for (part, ms) in [(0, 15), (1, 17), (0, 3)] {
            let now = job.star.now;
            for nic in &mut job.star.hosts {
                match ms {
                    15 => nic.prober.handle_call(now),
                    17 => nic.prober.handle_completion(now),
                    _ => {}
                }
                nic.probed_at.clear();
            }
            job.run(ms * MS);
            sent[part] += usize::from(step >= 10) * job.star.hosts[0].probed_at.len();
        }
    }
    assert!(sent[1] > 10_000 && sent[0] < sent[1] / 3, "{sent:?}");
}

/// Has each NIC of the first rail send so many frames to the next.
fn send_round_the_ring(job: &mut Job, frames: usize) {
    let (now, ranks) = (job.star.now, job.star.hosts.len());
    for rank in (0..ranks).step_by(2) {
        let message =
            TransportMessage { head: [0; HEAD_BYTES], body: vec![0; 1350 * frames].into() };
        job.star.hosts[rank].transport.send(now, ((rank + 2) % ranks) as u32, 0, message, false);
    }
}

#[test]
fn a_little_payload_does_not_displace_more_probes_than_it_is_worth() {
    let mut job = Job::new(DIRECT, 4, 1);
    for step in 0..60 {
        if step == 10 {
            job.star.hosts[0].probed_at.clear();
        }
        let now = job.star.now;
        job.star.hosts.iter_mut().for_each(|nic| nic.prober.handle_call(now));
        send_round_the_ring(&mut job, 80);
        job.run(20 * MS);
        job.star.hosts.iter_mut().for_each(|nic| nic.prober.handle_completion(now + 20 * MS));
        job.run(15 * MS);
    }
    // The one round that is free in each step is owed 96 frames, even after 80 of payload. Echoes double that.
    let each_step = job.star.hosts[0].probed_at.len() / 50;
    assert!((180..330).contains(&each_step), "{each_step}");
}

#[test]
fn acknowledgements_stand_in_for_heartbeats() {
    let mut job = Job::new(DIRECT, 4, 1);
    for ms in 0..2000 {
        if ms == 1000 {
            job.star.hosts[0].probed_at.clear();
        }
        if ms % 2 == 0 {
            send_round_the_ring(&mut job, 1);
        }
        job.run(MS);
    }
    let probed_at = &job.star.hosts[0].probed_at;
    // A heartbeat in every round would make 25.
    let wakes = probed_at.chunk_by(|&a, &b| b - a < MS).count();
    assert!((1..20).contains(&wakes), "{wakes}");
    assert!(job.detect(up(1.0)) < 200);
}

/// Payload that is too little to show a loss, and leaves no pause for probes.
fn trickle(job: &mut Job, ms: u32) {
    for _ in 0..ms / 2 {
        send_round_the_ring(job, 1);
        job.run(2 * MS);
    }
}

#[test]
fn a_trickle_of_payload_does_not_keep_the_probes_from_a_watched_link() {
    for (seed, fault) in (0..12).zip([down(0.005), up(0.005)].into_iter().cycle()) {
        let mut job = Job::new(DIRECT, 4, seed);
        job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
        trickle(&mut job, 300);
        job.star.faults[0] = fault;
        trickle(&mut job, 200);
        assert_eq!(job.blamed(), [0].into(), "late on seed {seed}");
    }
}

/// More probes would slow such a job, and its fewer frames would call for more still.
#[test]
fn a_job_that_waits_for_its_cores_is_probed_no_harder_for_never_pausing() {
    let mut job = Job::new(DIRECT, 4, 1);
    for (nic, turn) in job.star.hosts.iter_mut().zip(0..) {
        nic.slice = (7, turn % 7);
        nic.prober.never_rest();
    }
    let now = job.star.now;
    job.star.hosts.iter_mut().for_each(|nic| nic.prober.handle_call(now));
    trickle(&mut job, 1000);
    job.star.hosts[0].probed_at.clear();
    trickle(&mut job, 1000);
    // With its echoes, what the link is owed would be about 12,000.
    let frames = job.star.hosts[0].probed_at.len();
    assert!(frames < 3000, "{frames} frames in a second");
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_trickle_of_payload_that_never_pauses_keeps_the_probes_away() {
    for (seed, fault) in (0..12).zip([down(0.005), up(0.005)].into_iter().cycle()) {
        let mut job = Job::new(DIRECT, 4, seed);
        for ms in 0..250 {
            if ms == 150 {
                job.star.faults[0] = fault;
            }
            send_round_the_ring(&mut job, 1);
            job.run(2 * MS);
        }
        assert_eq!(job.blamed(), [0].into(), "late on seed {seed}");
    }
}

fn probes_in_a_clean_and_a_lossy_network() -> [usize; 2] {
    [0.0, 0.001].map(|loss| {
        let mut job = Job::new(DIRECT, 4, 1);
        job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
        job.star.faults.fill(down(loss));
        job.run(10_000 * MS);
        assert_eq!(job.verdicts, []);
        job.star.hosts.iter().map(|nic| nic.probed_at.len()).sum::<usize>()
    })
}

#[test]
fn a_network_that_loses_a_little_everywhere_is_probed_at_most_half_again_as_hard() {
    let [clean, lossy] = probes_in_a_clean_and_a_lossy_network();
    assert!(2 * lossy < 3 * clean, "{lossy} against {clean}");
}

#[test]
#[should_panic(expected = "against")]
fn known_issue_it_is_probed_harder_than_a_clean_one() {
    let [clean, lossy] = probes_in_a_clean_and_a_lossy_network();
    assert!(lossy < clean, "{lossy} against {clean}");
}

#[test]
fn trains_that_wait_for_a_tunnel_still_count() {
    let onset = |(seed, fault)| {
        let mut job = Job::new(DIRECT, 4, seed);
        for (nic, turn) in job.star.hosts.iter_mut().zip(seed..) {
            (nic.slice, nic.is_tunnelled) = ((4 + turn % 3, turn % 4), true);
            nic.prober.never_rest();
        }
        job.detect(fault)
    };
    let mut times: Vec<_> =
        (0..20).zip([down(0.005), up(0.005)].into_iter().cycle()).map(onset).collect();
    times.sort_unstable();
    assert!(times[10] < 200 && times[19] < 1000, "{times:?}");
}

/// As CoDel does: 2% are dropped while 6 ms are queued, and none while the queue is short.
#[test]
fn a_managed_queues_drops_take_no_link_out() {
    let mut job = Job::new(Links { queue_frames: 560, ..DIRECT }, 4, 1);
    job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
    job.run(100 * MS);
    for _ in 0..50 {
        job.star.flood(0, 530);
        for _ in 0..100 {
            job.star.faults[0] = down(0.02);
            job.run(MS);
            job.star.flood(0, 88);
        }
        job.star.faults[0] = Fault::default();
        job.run(20 * MS);
    }
    assert_eq!(job.verdicts, []);
}

#[test]
fn loss_of_large_frames_is_found_while_the_job_fills_the_link() {
    let onset = |(seed, fault)| {
        Job { busy: true, ..Job::new(DIRECT, 4, seed) }.detect(Fault { min_bytes: 1000, ..fault })
    };
    let mut times: Vec<_> =
        (0..20).zip([down(0.005), up(0.005)].into_iter().cycle()).map(onset).collect();
    times.sort_unstable();
    assert!(times[18] < 200 && times[19] < 1000, "{times:?}");
}

/// About 1,200 frames a second, with the echoes, fit in 1% of a core.
#[test]
#[should_panic(expected = "frames in a second")]
fn known_issue_an_idle_nic_that_keeps_the_200_ms_is_not_cheap() {
    let mut job = Job::new(DIRECT, 4, 1);
    job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
    job.run(1000 * MS);
    let frames = job.star.hosts[0].probed_at.len();
    assert!(frames <= 1200, "{frames} frames in a second");
}

fn without_a_spare_core(seed: u64, cores: f32) -> Job {
    let mut job = Job::new(DIRECT, 4, seed);
    for nic in &mut job.star.hosts {
        nic.prober.never_rest();
        nic.prober.handle_spare_cores(Time::ZERO, cores);
    }
    job.run(500 * MS);
    job.star.hosts.iter_mut().for_each(|nic| nic.probed_at.clear());
    job
}

#[test]
fn with_no_spare_core_a_link_that_carries_nothing_is_hardly_probed_until_there_is_one() {
    let mut job = without_a_spare_core(1, 0.0);
    for _ in 0..200 {
        job.star.hosts[0].prober.handle_call(job.star.now);
        job.run(5 * MS);
    }
    let probed_at = &job.star.hosts[0].probed_at;
    let wakes = probed_at.chunk_by(|&a, &b| b - a < MS).count();
    assert!(wakes <= 10 && probed_at.len() <= 400, "{wakes}, {}", probed_at.len());
    let now = job.star.now;
    job.star.hosts.iter_mut().for_each(|nic| nic.prober.handle_spare_cores(now, 1.0));
    assert!(job.detect(down(0.005)) < 200);
}

#[test]
fn with_no_spare_core_a_link_is_left_in_time_from_its_first_payload() {
    let faults = [down(0.005), up(0.005), down(1.0), up(1.0)];
    for (seed, fault) in (0..24).zip(faults.into_iter().cycle()) {
        // Thin payload needs probes beside it, and so some part of a core.
        let (frames, cores) = if seed < 12 { (50, 0.0) } else { (1, 0.4) };
        let mut job = without_a_spare_core(seed, cores);
        job.star.faults[0] = fault;
        for _ in 0..100 {
            send_round_the_ring(&mut job, frames);
            job.run(2 * MS);
        }
        assert_eq!(job.blamed(), [0].into(), "late on seed {seed}");
    }
}

#[test]
fn with_no_spare_core_no_probes_follow_a_burst_of_payload_that_was_ample() {
    let mut job = without_a_spare_core(1, 0.4);
    for _ in 0..20 {
        send_round_the_ring(&mut job, 600);
        job.run(50 * MS);
    }
    // With their echoes, those for the two rounds after each burst would be 2,800.
    let frames = job.star.hosts[0].probed_at.len();
    assert!(frames < 1000, "{frames} frames in a second");
}

#[test]
fn a_rare_loss_among_many_frames_draws_no_probes() {
    let mut job = without_a_spare_core(1, 0.0);
    job.star.faults.fill(Fault { loss_up: 5e-5, ..down(5e-5) });
    for ms in 0..1500 {
        if ms == 100 {
            job.star.hosts[0].probed_at.clear();
        }
        send_round_the_ring(&mut job, 70);
        job.run(MS);
    }
    let resent = job.star.hosts[0].transport.counters().frames_resent;
    let probes = job.star.hosts[0].probed_at.len();
    assert!(resent >= 5 && probes < 500, "{probes} probes for {resent} losses");
}

/// Every NIC sends two frames a millisecond to each other of its rail, on links too slow for a test
/// with large probes. Returns the links that are blamed for a light loss of large frames on `lossy`.
fn blamed_for_large_payload(seed: u64, lossy: &[usize]) -> Vec<u32> {
    let mut job = Job::new(Links { rate: Rate(100_000_000), ..DIRECT }, 4, seed);
    for ms in 0..2500 {
        for &link in lossy.iter().filter(|_| ms == 500) {
            job.star.faults[link] = Fault { min_bytes: 1000, ..up(0.005) };
        }
        for (from, step) in (0..8).flat_map(|from| [2, 4, 6].map(|step| (from, step))) {
            let message = TransportMessage { head: [0; HEAD_BYTES], body: vec![0; 2700].into() };
            let (now, to) = (job.star.now, (from + step) % 8);
            job.star.hosts[from].transport.send(now, to as u32, 0, message, false);
        }
        job.run(MS);
    }
    job.blamed().into_iter().collect()
}

#[test]
fn payload_alone_shows_a_slow_links_light_loss_of_large_frames() {
    for seed in 0..3 {
        assert_eq!(blamed_for_large_payload(seed, &[0]), [0], "seed {seed}");
    }
    assert_eq!(blamed_for_large_payload(0, &[0, 1]), [], "both of the server's links lose");
}

/// As where many servers' NICs share slow tunnels: each link carries 300 jumbo frames a second, and
/// queues elsewhere drop some of them.
#[test]
fn thin_payload_that_all_links_lose_a_little_of_draws_few_probes() {
    let mut job = Job::new(Links { frame_bytes: 8900, ..DIRECT }, 4, 1);
    job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
    for step in 0..200 {
        if step == 40 {
            job.star.hosts.iter_mut().for_each(|nic| nic.probed_bytes = [0; 2]);
        }
        job.star.faults.fill(Fault { min_bytes: 1000, ..down(0.02) });
        for from in 0..8 {
            let body = vec![0; 15 * 8800].into();
            let (now, to) = (job.star.now, (from + 2 + 2 * (step % 3)) % 8);
            let message = TransportMessage { head: [0; HEAD_BYTES], body };
            job.star.hosts[from].transport.send(now, to as u32, 0, message, false);
        }
        job.run(2 * MS);
        job.star.faults.fill(Fault::default());
        job.run(48 * MS);
    }
    let large: usize = job.star.hosts.iter().map(|it| it.probed_bytes[1]).sum();
    let share = large as f64 / f64::from(8 * 160 * 15 * 8800);
    assert!(share < 0.05, "large probes had {share:.2} of payload's bytes");
    assert_eq!(job.verdicts, []);
}

/// Each link can carry 1,400 or 700 jumbo frames a second, and the job wants more.
#[test]
fn a_path_that_a_call_fills_with_few_frames_is_left_in_time() {
    for (seed, fault) in (0..8).zip([down(0.005), up(0.005)].into_iter().cycle()) {
        let (rate, queue_frames) = [(100_000_000, 256), (50_000_000, 8)][seed as usize / 4];
        let links = Links { rate: Rate(rate), frame_bytes: 8900, queue_frames, ..DIRECT };
        let mut job = Job::new(links, 4, seed);
        for nic in &mut job.star.hosts {
            nic.prober.never_rest();
            nic.prober.handle_call(Time::ZERO);
        }
        for ms in 0..2200 {
            if ms == 2000 {
                job.star.faults[0] = fault;
            }
            if job.star.hosts[0].transport.backlog_bytes() < 100_000 {
                send_round_the_ring(&mut job, 100);
            }
            job.run(MS);
        }
        assert_eq!(job.blamed(), [0].into(), "late on seed {seed}");
    }
}

#[test]
fn a_call_whose_thin_payload_has_room_keeps_the_probes_and_the_deadline() {
    for (seed, fault) in (0..12).zip([down(0.005), up(0.005)].into_iter().cycle()) {
        let mut job = Job::new(DIRECT, 4, seed);
        for nic in &mut job.star.hosts {
            nic.prober.never_rest();
            nic.prober.handle_call(Time::ZERO);
        }
        trickle(&mut job, 1500);
        job.star.faults[0] = fault;
        trickle(&mut job, 200);
        assert_eq!(job.blamed(), [0].into(), "late on seed {seed}");
    }
}
