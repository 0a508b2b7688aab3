//! The family that runs direct mode, on plain switches.

use fastrand::Rng;
use graywire_engine::{Event as Seen, GroupId};

use super::{Family, SeedRun, draw};
use crate::rng;

/// In one seed of this many, links fail one at a time, so that every step must succeed.
const ONE_AT_A_TIME_EVERY: u64 = 8;
/// In one of this many, no rank has a core to spare, so that probes yield.
const CROWDED_EVERY: u64 = 7;

/// The scenario file of `seed`.
pub(super) fn scenario(seed: u64) -> String {
    let rng = &mut rng::stream(seed, "direct", &[]);
    let (text, subnets) = match seed % ONE_AT_A_TIME_EVERY {
        0 => (one_at_a_time(rng, seed), &["one", "routed", "rail", "rail"][..]),
        1 | 2 => (draw::scenario(Family::Long, seed), &["one", "routed", "rail"][..]),
        _ => (draw::scenario(Family::Short, seed), &["one", "routed", "rail"][..]),
    };
    let spare =
        if seed.is_multiple_of(CROWDED_EVERY) { seed / CROWDED_EVERY % 3 * 20 } else { 100 };
    // Sockets hold what a stock kernel allows, or what the library asks for.
    let network = format!(
        "[fabric]\nswitches = \"plain\"\nsubnets = \"{}\"\nsocket_bytes = {}\n\
         nic_rate = \"{}\"\nframe_bytes = {}\nqueue_frames = {}\nspare_core_percent = {spare}\n",
        draw::pick(rng, subnets),
        draw::pick(rng, &[212_992, 8 << 20]),
        draw::pick(rng, &["1Gbit", "10Gbit", "25Gbit"]),
        draw::pick(rng, &[512, 1400, 1400, 8900]),
        draw::pick(rng, &[64, 256, 1024]),
    );
    let is_redrawn = |line: &str| {
        ["nic_rate", "frame_bytes", "queue_frames"].iter().any(|it| line.starts_with(it))
    };
    let kept: String = text.split_inclusive('\n').filter(|line| !is_redrawn(line)).collect();
    kept.replacen("[fabric]\n", &network, 1)
}

/// Each link fails while the last is still serving its hold, in a job whose deadline is shorter than a hold.
fn one_at_a_time(rng: &mut Rng, seed: u64) -> String {
    let (servers, nics) = (rng.u32(4..=6), draw::pick(rng, &[2, 2, 3]));
    let mut text = format!(
        "seed = {}\n\n[fabric]\nservers = {servers}\nnics = {nics}\nlink_delay = \"{}us\"\n\n\
         [job]\nsteps = 25\ncompute = \"80ms\"\ndeadline = \"900ms\"\nbuckets = [\"f32[{}]\"]\n",
        seed % (1 << 63),
        draw::pick(rng, &[25, 100, 375]),
        rng.u32(1..=20_000),
    );
    let mut at_ms = rng.u32(100..200);
    for _ in 0..rng.u32(2..=3) {
        let (server, nic) = (rng.u32(0..servers), rng.u32(0..nics));
        let for_ms = draw::pick(rng, &[150, 300, 1200]);
        text += &format!(
            "\n[[event]]\nat = \"{at_ms}ms\"\nfor = \"{for_ms}ms\"\ntarget = \"s{server}.n{nic}\"\n\
             kind = {}\ndirection = \"{}\"\n",
            draw::pick(rng, &["\"down\"", "\"loss\"\nrate = 1.0", "\"loss\"\nrate = 0.05"]),
            draw::pick(rng, &["up", "down", "both"]),
        );
        at_ms += for_ms + rng.u32(20..200);
    }
    text
}

impl SeedRun {
    /// The first step that failed, in a job whose servers always had a working rail in common.
    pub(super) fn needless_failure(&self) -> Option<String> {
        let is_owed =
            self.family == Family::Direct && self.scenario.seed.is_multiple_of(ONE_AT_A_TIME_EVERY);
        self.recording.observations.iter().filter(|_| is_owed).find_map(|seen| match &seen.event {
            Seen::Failed { group: GroupId::WORLD, cause, .. } => {
                Some(format!("a step failed though every server had a working path: {cause}"))
            }
            _ => None,
        })
    }
}
