//! One link from a leaf's port to a host or a spine, in virtual time, with counters as bad as real ones.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_detect::DetectorTuning;
use graywire_gnmi::{
    Batch, Counter, Credentials, Ground, HostCounts, Leaf, LldpField, Rack, Settings, TICK,
};
use graywire_wire::{LinkFault, Rate, Topology, Wiring};

/// The ends of the link, and the directions that begin at them.
pub const LEAF: usize = 0;
pub const FAR: usize = 1;

#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub received: u64,
    pub corrupt: u64,
    /// With the queue's drops, which is the harder case.
    pub sent: u64,
    pub dropped: u64,
}

#[derive(Default)]
pub struct End {
    pub totals: Totals,
    /// What it serves, and how often it copies the totals there. With 0, it never does.
    pub cache: Totals,
    pub cache_ms: u64,
    /// Its clock, less the agent's.
    pub clock_ms: i64,
    /// How long its samples take to arrive, in order.
    pub delay_ms: u64,
    pub is_down: bool,
    pub refuses_recounts: bool,
    phase_ms: u64,
    last_arrival_ms: u64,
    /// The shares of what it sends that its queue drops, that vanish, and that arrive corrupt.
    pub drops: f64,
    pub loss: f64,
    pub corruption: f64,
}

impl End {
    fn counts(&self) -> [Leaf; 5] {
        let counts = [
            (Counter::InUnicast, self.cache.received),
            (Counter::InErrors, self.cache.corrupt),
            (Counter::InFcs, self.cache.corrupt),
            (Counter::OutUnicast, self.cache.sent),
            (Counter::OutDiscards, self.cache.dropped),
        ];
        counts.map(|(counter, value)| Leaf::Count { port: "e1".into(), counter, value })
    }
}

pub struct World {
    pub rack: Rack,
    pub ends: [End; 2],
    /// Frames a millisecond each way, during the first `busy_ms` of every step of 1,237 ms.
    pub rate: f64,
    pub busy_ms: u64,
    pub draws: fastrand::Rng,
    has_spine: bool,
    now_ms: u64,
    on_the_way: BTreeMap<u64, Vec<(usize, Batch)>>,
}

impl World {
    pub fn new(seed: u64, has_spine: bool, lag_ms: Option<u64>) -> Self {
        let mut settings = Settings::new(Duration::from_secs(1), Credentials::default());
        settings.lag = lag_ms.map_or(settings.lag, Duration::from_millis);
        settings.add_switch("leaf:1", None).unwrap();
        settings.add_switch("spine:1", None).unwrap();
        let (wiring, rate) = (Wiring::Rail, Rate(400_000_000_000));
        let fabric = Topology { servers: 512, nics: 8, wiring, servers_per_leaf: 32, spines: 32 };
        let tuning = DetectorTuning::new(&fabric, TICK, rate, Duration::ZERO, 1500, 0);
        let mut draws = fastrand::Rng::with_seed(seed);
        let ends = [(); 2].map(|()| End {
            totals: Totals { received: draws.u64(1..1 << 40), sent: 77, ..Totals::default() },
            cache_ms: 1,
            clock_ms: draws.i64(..) >> 24,
            phase_ms: draws.u64(..1000),
            ..End::default()
        });
        let (rack, on_the_way) = (Rack::new(settings, tuning), BTreeMap::new());
        Self { rack, ends, rate: 1000.0, busy_ms: 1237, draws, has_spine, now_ms: 0, on_the_way }
    }

    pub fn verdict(&self) -> Option<(usize, LinkFault, Ground)> {
        let mut ports = self.rack.ports().iter();
        ports.find_map(|port| port.verdict().map(|(fault, ground)| (port.switch, fault, ground)))
    }

    /// How many milliseconds pass until there is a verdict, or is none, if that is within `most_ms`.
    pub fn until(&mut self, is_sick: bool, most_ms: u64) -> Option<u64> {
        (0..most_ms).find(|_| {
            self.step();
            self.verdict().is_some() == is_sick
        })
    }

    #[track_caller]
    pub fn stays_healthy(&mut self, ms: u64) {
        assert_eq!(self.until(true, ms), None, "{:?} at {} ms", self.verdict(), self.now_ms);
    }

    /// How long it is until the leaf's next sample.
    pub fn next_sample_ms(&self) -> u64 {
        1000 - (self.now_ms + 1000 - self.ends[LEAF].phase_ms) % 1000
    }

    fn step(&mut self) {
        self.now_ms += 1;
        let now = Duration::from_millis(self.now_ms);
        for end in [LEAF, FAR] {
            self.carry(end);
        }
        for end in [LEAF, FAR] {
            self.sample(end);
        }
        for (end, batch) in self.on_the_way.remove(&self.now_ms).unwrap_or_default() {
            self.rack.handle_batch(end, batch, now);
        }
        while let Some(place) = self.rack.poll_question(now) {
            let End { cache: it, cache_ms, is_down, .. } = self.ends[FAR];
            let (sent, received) = ([it.sent, it.dropped], Some([it.received, it.corrupt]));
            let counts = HostCounts { sent, received, is_current: cache_ms == 1 };
            if !is_down {
                self.rack.handle_host(place, counts, now, now);
            }
        }
        if self.now_ms.is_multiple_of(TICK.as_millis() as u64) {
            self.rack.tick(now);
            while let Some(place) = self.rack.poll_recount(now) {
                let end = &self.ends[self.rack.ports()[place].switch];
                if !end.is_down && !end.refuses_recounts {
                    self.rack.handle_recount(place, end.counts().into());
                }
            }
        }
    }

    fn carry(&mut self, from: usize) {
        // Probes go on between a job's bursts.
        let rate = if self.now_ms % 1237 < self.busy_ms { self.rate } else { self.rate.min(1.0) };
        let offered = rate * (0.5 + self.draws.f64());
        let End { drops, loss, corruption, .. } = self.ends[from];
        let [good, dropped, lost, corrupt] = [1.0 - loss - corruption, drops, loss, corruption]
            .map(|share| (offered * share + self.draws.f64()) as u64);
        self.ends[from].totals.sent += good + dropped + lost + corrupt;
        self.ends[from].totals.dropped += dropped;
        self.ends[1 - from].totals.received += good;
        self.ends[1 - from].totals.corrupt += corrupt;
    }

    fn sample(&mut self, at: usize) {
        let end = &mut self.ends[at];
        if self.now_ms.is_multiple_of(end.cache_ms) {
            end.cache = end.totals;
        }
        if self.now_ms % 1000 != end.phase_ms || end.is_down || at == FAR && !self.has_spine {
            return;
        }
        let counts = end.counts();
        let name = [if self.has_spine { "spine" } else { "node" }, "leaf"][at];
        let heard =
            [(LldpField::SystemName, name), (LldpField::PortId, "e1")].map(|(field, it)| {
                Leaf::Lldp { port: "e1".into(), id: "1".into(), field, value: it.into() }
            });
        let stamp_ns = (self.now_ms as i64 + end.clock_ms) * 1_000_000;
        end.last_arrival_ms = end.last_arrival_ms.max(self.now_ms + end.delay_ms);
        // A notification for each leaf, as Arista sends them.
        let leaves = counts.into_iter().chain(heard);
        let batches = leaves.map(|leaf| (at, Batch { stamp_ns, leaves: vec![leaf] }));
        self.on_the_way.entry(end.last_arrival_ms).or_default().extend(batches);
    }
}
