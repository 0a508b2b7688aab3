//! One agent with many idle links, whose probes cost what they do on a veth.

use std::time::Duration;

use graywire_agent::{Budget, PortConfig, Spending, TICK};

use crate::model::Link;
use crate::patterns::fast;

const PROBE: Duration = Duration::from_nanos(2500);
const ALL_ELSE_A_PORT: Duration = Duration::from_micros(30);

struct Switch {
    links: Vec<Link>,
    budget: Budget,
    config: PortConfig,
    /// In the last tick.
    spent: Spending,
}

impl Switch {
    fn new(seed: u64, ports: u64, cores: usize) -> Self {
        let mut switch = Self {
            links: (0..ports).map(|port| fast(seed * ports + port, 0)).collect(),
            budget: Budget::new(cores),
            config: PortConfig::new(PortConfig::PROBES_PER_S),
            spent: Spending::default(),
        };
        assert_eq!(switch.run(400), 0);
        switch
    }

    fn tick(&mut self) {
        self.budget.tick(self.spent);
        self.budget.share(self.links.iter().map(|it| &it.ends[0].port), &mut self.config);
        let mut probes = 0;
        for link in &mut self.links {
            link.ends[0].config = Some(self.config);
            link.until(TICK.as_millis() as u64, |_| false);
            let end = &mut link.ends[0];
            probes += std::mem::take(&mut end.nic.probes_sent) as u32;
            (0..std::mem::take(&mut end.verdicts)).for_each(|_| self.budget.handle_verdict());
        }
        let probing = PROBE * probes;
        let time = probing + ALL_ELSE_A_PORT * self.links.len() as u32;
        self.spent = Spending { time, probing, probes };
    }

    /// The most links that were out at once.
    fn run(&mut self, ms: u64) -> usize {
        let out = |_| {
            self.tick();
            self.links.iter().filter(|it| it.verdict(0).is_some()).count()
        };
        (0..ms / TICK.as_millis() as u64).map(out).max().unwrap_or(0)
    }

    fn lose(&mut self, ports: impl std::ops::RangeBounds<usize>, loss: f64) {
        let struck = self.links.iter_mut().enumerate().filter(|(at, _)| ports.contains(at));
        struck.for_each(|(_, it)| it.ends[0].nic.loss = loss);
    }

    /// The share of a core that it uses.
    fn load(&mut self, ticks: u32) -> f64 {
        let spend = |_| {
            self.tick();
            self.spent.time
        };
        (0..ticks).map(spend).sum::<Duration>().div_duration_f64(TICK * ticks)
    }
}

#[test]
fn every_link_of_a_sick_switch_is_found_in_time() {
    for (ports, cores, seeds) in [(4, 1, 100), (32, 4, 20), (32, 8, 20), (64, 8, 6)] {
        let time = |seed| {
            let mut switch = Switch::new(seed, ports, cores);
            switch.lose(.., 0.005);
            (8..1000).step_by(8).find(|_| switch.run(8) == ports as usize).unwrap()
        };
        let mut times = Vec::from_iter((0..seeds).map(time));
        times.sort();
        println!("{ports} ports, {cores} cores: {} to {} ms", times[0], times[times.len() - 1]);
        assert!(times.iter().all(|&it| it <= 200), "{ports} ports, {cores} cores: {times:?}");
    }
}

#[test]
fn links_that_lose_a_tenth_as_much_stay_beside_sick_siblings() {
    for seed in 0..20 {
        let mut switch = Switch::new(seed, 32, 8);
        switch.lose(.., 5e-4);
        switch.lose(..16, 0.005);
        assert_eq!(switch.run(2000), 16, "seed {seed}");
    }
}

#[test]
fn mild_losses_on_all_links_do_not_add_up() {
    let mut switch = Switch::new(0, 32, 4);
    switch.lose(.., 5e-4);
    assert_eq!(switch.run(20_000), 0);
}

#[test]
fn one_short_outage_of_all_links_fails_none() {
    let mut switch = Switch::new(0, 32, 4);
    switch.lose(.., 1.0);
    switch.run(8);
    switch.lose(.., 1e-5);
    assert_eq!(switch.run(3000), 0);
}

#[test]
fn probes_get_only_the_time_that_is_left() {
    let mut few = Switch::new(0, 16, 4);
    assert!(few.load(100) < 0.5 && few.config.routine_share == 1.0);
    let mut many = Switch::new(0, 128, 1);
    assert!((0.75..0.82).contains(&many.load(100)));
    many.lose(.., 0.005);
    assert!((0.7..0.9).contains(&many.load(20)));
}
