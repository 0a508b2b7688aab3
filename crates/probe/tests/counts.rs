//! Verdicts from counts alone.

use std::time::Duration;

use graywire_probe::{FrameCounts, LinkJudge};
use graywire_wire::{Direction, LinkFault, Symptom, Time};

/// Two links, each of which carries 25 frames a millisecond to each peer.
struct Process {
    judge: LinkJudge,
    peers: u64,
    ms: u64,
    random: fastrand::Rng,
    verdicts: Vec<(u64, usize, Option<LinkFault>)>,
}

impl Process {
    fn new(peers: u64, seed: u64) -> Self {
        let random = fastrand::Rng::with_seed(seed);
        Self { judge: LinkJudge::new(2), peers, ms: 0, random, verdicts: Vec::new() }
    }

    /// `loss` gives the share lost for each millisecond, link and peer. `edit` may change the counts.
    fn run(&mut self, ms: u64, loss: impl Fn(u64, usize, u64) -> f64, edit: fn(&mut FrameCounts)) {
        for _ in 0..ms {
            self.ms += 1;
            let now = Time(self.ms * 1_000_000);
            for (link, peer) in (0..self.peers).flat_map(|peer| [(0, peer), (1, peer)]) {
                let (mut counts, mut run) = (FrameCounts { frames: 25, ..Default::default() }, 0);
                for _ in 0..counts.frames {
                    run = if self.random.f64() < loss(self.ms, link, peer) { run + 1 } else { 0 };
                    counts.lost += u32::from(run > 0);
                    counts.runs += u32::from(run == 1);
                    counts.long_runs += u32::from(run == 2);
                }
                edit(&mut counts);
                self.judge.count(now, link, peer, Direction::Up, counts);
            }
            while let Some((link, fault)) = self.judge.poll(now) {
                self.verdicts.push((self.ms, link, fault));
            }
        }
    }
}

fn on_first_link(share: f64) -> impl Fn(u64, usize, u64) -> f64 {
    move |_, link, _| if link == 0 { share } else { 1e-5 }
}

#[test]
fn a_gray_link_is_left_in_time_stays_out_and_returns_once_mended() {
    let cases = [(4, 0.005), (40, 0.005), (3, 0.05), (1, 0.3)];
    for (seed, (peers, share)) in (0..40).zip(cases.into_iter().cycle()) {
        let mut process = Process::new(peers, seed);
        process.run(1500, on_first_link(share), |_| {});
        let [(ms, 0, Some(fault))] = process.verdicts[..] else { panic!("{:?}", process.verdicts) };
        assert!(ms < 200, "seed {seed}: {ms} ms");
        assert!((0.5..2.0).contains(&(f64::from(fault.loss_ppm) / 1e6 / share)), "{fault:?}");
        process.run(1100, on_first_link(0.0), |_| {});
        assert!(matches!(process.verdicts[1..], [(_, 0, None)]), "{:?}", process.verdicts);
    }
}

#[track_caller]
fn assert_none_left(peers: u64, loss: impl Fn(u64, usize, u64) -> f64, edit: fn(&mut FrameCounts)) {
    let mut process = Process::new(peers, 1);
    process.run(5000, loss, edit);
    assert_eq!(process.verdicts, []);
}

#[test]
fn a_loss_that_is_not_the_links_own_takes_it_not_out() {
    assert_none_left(4, on_first_link(0.001), |_| {});
    assert_none_left(4, |_, _, _| 0.01, |_| {});
    assert_none_left(4, |_, link, peer| if (link, peer) == (0, 0) { 0.2 } else { 0.0 }, |_| {});
    // Half of the flows cross a gray uplink.
    assert_none_left(
        40,
        |_, link, peer| if (link, peer % 2) == (0, 0) { 0.05 } else { 0.0 },
        |_| {},
    );
}

#[test]
fn nor_does_one_that_a_queue_or_disorder_explains() {
    let gray = || on_first_link(0.01);
    assert_none_left(4, gray(), |it| it.queueing = it.runs * Duration::from_millis(6));
    assert_none_left(4, gray(), |it| it.long_runs = it.runs);
    assert_none_left(4, gray(), |it| it.late = it.lost);
    assert_none_left(4, |ms, link, _| if link == 0 && ms % 50 < 2 { 0.15 } else { 0.0 }, |_| {});
}

/// How many seconds a link that is out takes to return, if it gets 4,000 probes a second.
fn seconds_to_return(loss: f64, most_seconds: u64) -> Option<u64> {
    let (mut judge, mut random) = (LinkJudge::new(2), fastrand::Rng::with_seed(1));
    let (symptom, direction) = (Symptom::Lossy, Direction::Up);
    let fault = LinkFault { symptom, direction, loss_ppm: 5000, delay_us: 0, hold_ms: 1000 };
    judge.adopt(0, Some(fault));
    let ms = (0..1000 * most_seconds).step_by(8).find(|ms| {
        let lost = (0..32).filter(|_| random.f64() < loss).count() as u32;
        let counts = FrameCounts { frames: 32, lost, runs: lost, ..Default::default() };
        judge.count(Time(ms * 1_000_000), 0, 0, direction, counts);
        while judge.poll(Time(ms * 1_000_000)).is_some() {}
        judge.fault(0).is_none()
    });
    ms.map(|it| it / 1000)
}

#[test]
fn a_link_that_is_only_probed_returns_at_a_tolerated_loss_and_not_in_an_hour_of_half_a_percent() {
    assert_eq!(seconds_to_return(0.005, 3600), None);
    assert!(seconds_to_return(0.001, 10).is_some());
}

/// On a busy machine a gap is seen in one tick, beside a frame or two, and the other frames in another.
#[test]
fn a_gray_link_is_left_though_its_counts_come_in_uneven_lots() {
    let ticks_to_a_verdict = |seed| {
        let (mut judge, mut random) = (LinkJudge::new(2), fastrand::Rng::with_seed(seed));
        let tick = (0..100_000).find(|tick| {
            let now = Time(tick * 8_000_000);
            let frames = if random.u32(..8) == 0 { 26 } else { 2 };
            let lost = (0..frames).filter(|_| random.f64() < 0.005).count() as u32;
            let counts = FrameCounts { frames, lost, runs: lost, ..Default::default() };
            judge.count(now, 0, 0, Direction::Down, counts);
            judge.poll(now).is_some()
        });
        tick.unwrap()
    };
    // A tick has five frames on average.
    let mean_frames = (0..200).map(ticks_to_a_verdict).sum::<u64>() * 5 / 200;
    println!("{mean_frames} frames");
    assert!(mean_frames < 2900, "{mean_frames}");
}
