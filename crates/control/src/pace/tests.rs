use super::*;

/// The sizes of a step's calls, each of which follows an equal part of its work.
const DDP: &[u64] = &[1 << 20, 25 << 20, 25 << 20, 8 << 20, 4];
const LAYERS: [u64; 61] = {
    let mut sizes = [100 << 20; 61];
    sizes[0] = 150 << 20;
    sizes
};

/// Ranks in virtual time, whose calls block until all have made them.
struct Job {
    ranks: Vec<(PaceMeter, Duration)>,
    now: Time,
    chance: fastrand::Rng,
}

impl Job {
    fn new(size: usize, seed: u64) -> Self {
        let ranks = Vec::from_iter((0..size).map(|_| Default::default()));
        Self { ranks, now: Time::ZERO, chance: fastrand::Rng::with_seed(seed) }
    }

    /// A rank's work takes `seconds`, more or less by up to the `spread`.
    fn step(
        &mut self,
        sizes: &[u64],
        spread: f64,
        seconds: impl Fn(usize) -> f64,
    ) -> Vec<Straggler> {
        let work = Vec::from_iter((0..self.ranks.len()).map(|rank| {
            let factor = 1.0 + spread * (2.0 * self.chance.f64() - 1.0);
            Duration::from_secs_f64(seconds(rank) * factor / sizes.len() as f64)
        }));
        let whole = work.iter().max().unwrap().mul_f64(1.05);
        for &bytes in sizes {
            for ((meter, busy), &own) in self.ranks.iter_mut().zip(&work) {
                meter.handle_call(self.now + own, bytes, *busy);
                *busy += whole - own;
            }
            self.now = self.now + whole;
        }
        let paces = Vec::from_iter(self.ranks.iter().map(|it| it.0.pace(self.now)));
        stragglers((0..).zip(&paces).filter_map(|(rank, it)| Some((rank, it.as_ref()?))))
    }
}

#[test]
fn a_rank_that_turns_a_tenth_slower_is_named_within_50_steps_and_then_forgotten() {
    for (size, seconds) in [(2, 0.2), (4, 1.2), (64, 30.0)] {
        for (sizes, onset) in [(DDP, 0), (DDP, 61), (&LAYERS[..], 22)] {
            let mut job = Job::new(size, onset);
            let mut run = |steps, factor| {
                let work = |rank| if rank == 1 { seconds * factor } else { seconds };
                (0..steps).map(|_| job.step(sizes, 0.03, work)).last().unwrap_or_default()
            };
            assert_eq!(run(onset, 1.0), []);
            let named = run(50, 1.1);
            assert_eq!(Vec::from_iter(named.iter().map(|it| it.rank)), [1], "{size} {onset}");
            assert!((named[0].late_s / seconds - 0.1).abs() < 0.025, "{named:?}");
            assert!((named[0].cost - 0.095).abs() < 0.025, "{named:?}");
            assert_eq!(run(50, 1.0), []);
        }
    }
}

#[test]
fn uneven_batches_name_nobody() {
    for (size, steps) in [(2, 1000), (4, 1000), (16, 500), (256, 100)] {
        for (seed, spread) in (0..).zip([0.1, 0.5, 0.9]) {
            for (sizes, seconds) in [(DDP, 0.2), (&LAYERS[..], 30.0)] {
                let mut job = Job::new(size, seed);
                assert!(job.step(sizes, 0.0, |_| seconds).is_empty());
                for step in 0..steps {
                    assert_eq!(job.step(sizes, spread, |_| seconds), [], "{size} {spread} {step}");
                }
            }
        }
    }
}

#[test]
fn nor_do_a_ranks_checkpoints() {
    let mut job = Job::new(4, 0);
    for step in 0..300 {
        let work = |rank| if (rank, step % 20) == (0, 0) { 60.0 } else { 1.0 };
        assert_eq!(job.step(DDP, 0.03, work), []);
    }
}

#[test]
fn a_slow_hosts_ranks_are_named_beside_sizes_that_never_recur() {
    let (mut job, mut named) = (Job::new(16, 0), Vec::new());
    job.step(&[1 << 30; 200], 0.0, |_| 1.0);
    for step in 0..50 {
        let sizes = Vec::from_iter((0..20).map(|it| (1 << 20) + 20 * step + it).chain([64 << 20]));
        named = job.step(&sizes, 0.2, |rank| if rank / 4 == 2 { 2.0 } else { 1.0 });
    }
    assert!(job.ranks.iter().all(|it| it.0.sizes.len() <= MOST_SIZES));
    named.sort_by_key(|it| it.rank);
    assert_eq!(Vec::from_iter(named.iter().map(|it| it.rank)), [8, 9, 10, 11]);
}

/// The journal's figures: `cargo test -p graywire-control rates -- --ignored --nocapture`.
#[test]
#[ignore = "it measures"]
fn rates() {
    for (size, spread) in
        [2, 3, 4, 64].into_iter().flat_map(|it| [(it, 0.03), (it, 0.2), (it, 0.9)])
    {
        let (mut job, steps) = (Job::new(size, 7), 400_000 / size);
        let wrong = (0..steps).filter(|_| !job.step(DDP, spread, |_| 1.0).is_empty()).count();
        let found = [1.1, 1.3, 2.0].map(|factor| {
            let is_named = |&seed: &u64| {
                let (mut job, work) =
                    (Job::new(size, seed), |it| if it == 1 { factor } else { 1.0 });
                (0..60).for_each(|_| _ = job.step(DDP, spread, |_| 1.0));
                (0..50).any(|_| job.step(DDP, spread, work).iter().any(|it| it.rank == 1))
            };
            (0..100).filter(is_named).count()
        });
        println!("{size} ranks, {spread}: {wrong} of {steps} wrong; found {found:?} of 100");
    }
}
