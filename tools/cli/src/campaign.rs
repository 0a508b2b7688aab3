//! `graywire campaign`.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Args;
use graywire_sim::campaign::{self, Family};

use crate::Failure;
use crate::options::parse_seeds;
use crate::progress::Display;

/// The exit status when all sums and outcomes were right, but a link was left late or misjudged.
const LINKS_MISJUDGED: u8 = 3;

#[derive(Args)]
pub struct Campaign {
    /// The seeds to run, both ends included
    #[arg(long, default_value = "0..999", value_name = "A..B", value_parser = parse_seeds)]
    seeds: RangeInclusive<u64>,
    /// Print one seed's scenario file instead, with all that happened in its run as comments
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    tell: Option<u64>,
    /// Make deadlines and faults eight times as long, so that they outlast a faulty link's hold-down
    #[arg(long)]
    long: bool,
    /// Have the job go on stepping for seconds, while its links return to service
    #[arg(long, conflicts_with = "long")]
    leisurely: bool,
    /// Add callers that skip, retry, abandon and recover late, and judge each one's n-th call
    #[arg(long, conflicts_with_all = ["long", "leisurely"])]
    unruly: bool,
    /// As --unruly, with callers that also resync, and shrink to two sides that compete
    #[arg(long, conflicts_with_all = ["long", "leisurely", "unruly", "patient", "direct"])]
    rejoining: bool,
    /// As --leisurely, with deadlines eight times as long, so that steps outlast the faults
    #[arg(long, conflicts_with_all = ["long", "leisurely", "unruly", "direct"])]
    patient: bool,
    /// List the seeds that missed P3's 200 ms, and exit with status 1 for those too, not 3
    #[arg(long)]
    speed: bool,
    /// Run direct mode on plain switches. False reroutes and wrong names are listed apart, for exit status 3
    #[arg(long, conflicts_with_all = ["long", "leisurely", "unruly"])]
    direct: bool,
    /// Lose the store's host too, and have the store forget its latest entries now and then
    #[arg(long, conflicts_with_all = ["long", "leisurely", "unruly", "patient", "direct", "rejoining"])]
    forgetful: bool,
    /// As --direct, with large calls that are dealt to workers and sent as trains, on servers of up to 8 ranks
    #[arg(long, conflicts_with_all = ["long", "leisurely", "unruly", "patient", "direct", "rejoining", "forgetful"])]
    large: bool,
}

impl Campaign {
    pub fn execute(self) -> Result<u8, Failure> {
        let family = match (self.long, self.leisurely) {
            (true, _) => Family::Long,
            (_, true) => Family::Leisurely,
            _ if self.unruly => Family::Unruly,
            _ if self.rejoining => Family::Rejoining,
            _ if self.forgetful => Family::Forgetful,
            _ if self.direct => Family::Direct,
            _ if self.large => Family::Large,
            _ if self.patient => Family::Patient,
            _ => Family::Short,
        };
        if let Some(seed) = self.tell {
            crate::say(campaign::story(family, seed));
            return Ok(0);
        }
        let seeds = *self.seeds.start()..self.seeds.end().saturating_add(1);
        let display = Display::new("seeds", seeds.end - seeds.start);
        let done = AtomicU64::new(0);
        let progress = |_: &_| display.advance(done.fetch_add(1, Ordering::Relaxed) + 1, "");
        let tally = campaign::run(family, seeds, &progress);
        drop(display);
        let misses = if self.speed { &tally.speed_misses[..] } else { &[] };
        misses
            .iter()
            .for_each(|(seed, how)| crate::say(format_args!("seed {seed} was slow: {how}")));
        crate::say(&tally);
        Ok(if !tally.violations.is_empty() || !misses.is_empty() {
            1
        } else if !tally.speed_misses.is_empty() || !tally.misjudged.is_empty() {
            LINKS_MISJUDGED
        } else {
            0
        })
    }
}
