//! Faults on all of a server's links. Whatever their order, payload ends up on one that works.

use super::*;

const GRAY: (f32, usize) = (0.005, 0);
const NO_LARGE_FRAMES: (f32, usize) = (1.0, 1000);
const DEAD: (f32, usize) = (1.0, 0);

impl Ring {
    /// Gives server 1's links these faults, one by one, and fails unless payload then flows by one of the `good`.
    fn assert_outlives(&mut self, faults: &[(usize, (f32, usize))], good: &[usize], case: &str) {
        for &(rail, fault) in faults {
            self.faults[rail] = fault;
            self.run(self.random.clone().u32(1..=3) * PROMISED);
        }
        self.run(10 * PROMISED);
        let mut flushes = vec![0; self.servers.len()];
        for _ in 0..5000 {
            self.run(STEP);
            for (count, server) in flushes.iter_mut().zip(&self.servers) {
                *count += usize::from(server.sessions[0].is_flushed());
            }
        }
        let health = self.servers[1].sessions[0].multipath.health();
        let is_kept =
            |&rail: &usize| health.is_in_service(self.servers[1].sessions[0].rails[rail].nic);
        assert!(
            good.iter().any(is_kept) && flushes.iter().all(|&it| it >= 20),
            "{case}: {faults:?} gave {flushes:?} and {:?}",
            Vec::from_iter((0..RAILS).map(|it| self.servers[1].links.judge.fault(it)))
        );
    }
}

#[test]
fn the_last_link_in_service_is_left_for_a_gray_one_if_it_is_far_worse() {
    for (count, last) in [(2, NO_LARGE_FRAMES), (3, NO_LARGE_FRAMES), (2, (0.3, 0))] {
        let faults = [(NEAR, GRAY), (0, DEAD), (1, DEAD), (3, last)];
        Ring::new(count, false, 1).assert_outlives(&faults, &[NEAR], &format!("{count} servers"));
    }
}

#[test]
fn payload_finds_the_one_link_that_works_after_drawn_faults() {
    let seeds = std::env::var("GRAYWIRE_TEST_SEEDS").map_or(6, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let mut random = Rng::with_seed(seed);
        let (good, mut faults) = (random.usize(..RAILS), Vec::new());
        for rail in 0..RAILS {
            let bad = [NO_LARGE_FRAMES, NO_LARGE_FRAMES, (0.6, 0), DEAD];
            let mild = [(0.0, 0), GRAY, (0.02, 0)];
            faults.push((
                rail,
                random.choice(if rail == good { &mild[..] } else { &bad }).copied().unwrap(),
            ));
        }
        random.shuffle(&mut faults);
        // A link may be gray before it gets worse.
        faults.insert(0, (random.usize(..RAILS), [GRAY, (0.1, 0)][random.usize(..2)]));
        let mut ring = Ring::new(random.usize(2..=3), false, seed);
        ring.assert_outlives(&faults, &[good], &format!("seed {seed}"));
    }
}
