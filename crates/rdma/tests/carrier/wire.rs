//! A network that loses, delays, reorders and repeats what it is given.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use graywire_wire::Time;

pub const DELAY: Duration = Duration::from_micros(50);

/// What befalls each packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f32,
    pub duplication: f32,
    /// The part that is late, and by how much at most. The others pass those.
    pub reordering: (f32, Duration),
    /// How late all are.
    pub delay: Duration,
}

impl Weather {
    pub fn losing(loss: f32) -> Self {
        Self { loss, ..Self::default() }
    }
}

pub struct Wire<T> {
    pub weather: Weather,
    /// By the time of arrival, and then the order of sending.
    on_the_way: BTreeMap<(Time, u64), T>,
    /// How many have not been lost.
    pub sent: u64,
    /// Until then it holds all that it is given, as under PFC.
    pub paused_until: Time,
    random: Rng,
}

impl<T: Clone> Wire<T> {
    pub fn new(random: Rng) -> Self {
        Self {
            weather: Weather::default(),
            on_the_way: BTreeMap::new(),
            sent: 0,
            paused_until: Time::ZERO,
            random,
        }
    }

    pub fn send(&mut self, now: Time, packet: T) {
        let Weather { loss, duplication, reordering: (share, most), delay } = self.weather;
        for copy in 0..1 + u32::from(self.random.f32() < duplication) {
            let is_late = copy > 0 || self.random.f32() < share;
            let extra = most.mul_f32(if is_late { self.random.f32() } else { 0.0 });
            if self.random.f32() >= loss {
                self.sent += 1;
                self.on_the_way.insert(
                    (now.max(self.paused_until) + DELAY + delay + extra, self.sent),
                    packet.clone(),
                );
            }
        }
    }

    pub fn receive(&mut self, now: Time) -> Option<T> {
        self.on_the_way.first_entry().filter(|it| it.key().0 <= now).map(|it| it.remove())
    }

    pub fn next_arrival(&self) -> Time {
        self.on_the_way.keys().next().map_or(Time::NEVER, |it| it.0)
    }
}
