//! `graywire campaign`.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Args;
use graywire_sim::campaign;

use crate::Failure;
use crate::progress::Display;

#[derive(Args)]
pub struct Campaign {
    /// The seeds to run, up to but not including the second
    #[arg(long, default_value = "0..1000", value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Print one seed's scenario file instead, with all that happened in its run as comments
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    tell: Option<u64>,
}

impl Campaign {
    pub fn execute(self) -> Result<u8, Failure> {
        if let Some(seed) = self.tell {
            crate::say(campaign::story(seed));
            return Ok(0);
        }
        let display = Display::new("seeds", self.seeds.end - self.seeds.start);
        let done = AtomicU64::new(0);
        let progress = |_: &_| display.advance(done.fetch_add(1, Ordering::Relaxed) + 1, "");
        let tally = campaign::run(self.seeds, &progress);
        drop(display);
        crate::say(&tally);
        Ok(u8::from(!tally.violations.is_empty()))
    }
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let (first, end) = text.split_once("..").unwrap_or_default();
    match (first.parse(), end.parse()) {
        (Ok(first), Ok(end)) if first < end => Ok(first..end),
        _ => Err("expected a range that is not empty, such as 0..100000"),
    }
}
