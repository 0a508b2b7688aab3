//! Shares the processor's time, and what each port has seen, among all of an agent's ports.
//!
//! If the thread is always at work its ticks come late, and so does every verdict. So probes get
//! only the time that all else leaves, and ports that are in doubt get at least half of that. If they
//! need more, further threads send probes for them.
//!
//! Several lossy ports raise the *suspicion* that the switch is sick. All its ports are then in doubt,
//! without waiting for a first loss. Each must still prove its own case.

use std::time::Duration;

use crate::port::{BOOST, Port, PortConfig, TICK};

/// The share of a core that the thread may use. The rest lets it answer its neighbours promptly.
const SHARE: f32 = 0.8;
/// As many as a switch may have cores.
const MOST_THREADS: usize = 8;
/// How much each tick's measurement counts.
const GAIN: f32 = 0.125;
/// Probes are never given less of a tick than this.
const LEAST_SHARE: f32 = 0.1;
/// For so many ticks after the last verdict, those before it count toward suspicion.
const FRESH_TICKS: u8 = 62;

/// What an agent has used of the processor since the last tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spending {
    /// In all.
    pub time: Duration,
    /// The part of it that went on sending so many probes.
    pub probing: Duration,
    /// How many.
    pub probes: u32,
}

/// The state that an agent's ports have in common.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Averages, in ticks: of one probe, and of all other work.
    probe_ticks: f32,
    other_ticks: f32,
    threads: u8,
    verdicts: u8,
    fresh_ticks: u8,
}

impl Budget {
    /// For an agent that may use so many cores.
    pub fn new(cores: usize) -> Self {
        let threads = cores.clamp(1, MOST_THREADS) as u8;
        Self { probe_ticks: 0.0, other_ticks: 0.0, threads, verdicts: 0, fresh_ticks: 0 }
    }

    /// Begins a tick.
    pub fn tick(&mut self, Spending { time, probing, probes }: Spending) {
        let other = time.saturating_sub(probing).div_duration_f32(TICK).min(1.0);
        self.other_ticks += GAIN * (other - self.other_ticks);
        if probes > 0 {
            let each = probing.div_duration_f32(TICK) / probes as f32;
            // A few probes into cold caches say little about many.
            let gain = GAIN * (probes as f32 / 128.0).min(1.0);
            self.probe_ticks += gain * (each - self.probe_ticks);
        }
        self.fresh_ticks = self.fresh_ticks.saturating_sub(1);
        self.verdicts *= u8::from(self.fresh_ticks > 0);
    }

    /// Notes that one of the ports has found its link lossy.
    pub fn handle_verdict(&mut self) {
        (self.verdicts, self.fresh_ticks) = (self.verdicts.saturating_add(1), FRESH_TICKS);
    }

    /// Sets the ports' shares and their suspicion. Returns how many threads are to send.
    pub fn share<'a>(
        &self,
        ports: impl Iterator<Item = &'a Port> + Clone,
        config: &mut PortConfig,
    ) -> usize {
        config.suspicion = u32::from(self.verdicts) * PortConfig::MOST_SUSPICION
            + ports.clone().map(Port::suspicion).sum::<u32>();
        let doubts = ports.clone().filter(|it| it.wants_boost(config)).count() as f32;
        let calm = ports.filter(|it| !it.wants_boost(config));
        let routine: f32 = calm.map(|it| it.routine_probes(config) as f32).sum();
        let room = (SHARE - self.other_ticks).max(LEAST_SHARE) / self.probe_ticks;
        let wanted = doubts * BOOST as f32 * config.probes_a_tick() as f32;
        let helper = SHARE / self.probe_ticks;
        // No port is shared between threads.
        let most_helpers = doubts.min(self.threads.into()).max(1.0) - 1.0;
        let helpers = ((wanted + routine - room) / helper).ceil().max(0.0).min(most_helpers);
        let (own_room, room) = (room, if helpers > 0.0 { room + helpers * helper } else { room });
        let for_routine = routine.min((room - wanted).max(room / 2.0)).min(own_room);
        config.routine_share = if routine > 0.0 { for_routine / routine } else { 1.0 };
        config.doubt_probes = ((room - for_routine) / doubts.max(1.0)).min(helper).ceil() as u32;
        1 + helpers as usize
    }
}
