//! Prints the size of tightly packed partials in percent of the native size, beside the planner's estimate.

#[path = "../benches/data/mod.rs"]
mod data;

use data::{Data, FLOATS, sum};
use graywire_sum::{Packing, SumMode};

const ELEMENTS: usize = 4096;
const RANKS: [usize; 7] = [2, 4, 8, 32, 256, 4096, 32_768];

fn row(label: String, percent: impl Fn(usize) -> usize) {
    println!("| {label} | {} |", RANKS.map(|ranks| percent(ranks).to_string()).join(" | "));
}

fn main() {
    row("contributions".into(), |ranks| ranks);
    for dtype in FLOATS {
        for data in [Data::Normal, Data::Cauchy, Data::Scaled, Data::Sparse, Data::Wide] {
            let bytes = |ranks| data.partial(Packing::Tight, dtype, 0, ranks, ELEMENTS).len();
            row(format!("{dtype:?} {data:?}"), |ranks| {
                100 * bytes(ranks) / (ELEMENTS * dtype.bytes())
            });
        }
        let estimate = |ranks| sum(dtype, SumMode::Exact).partial_percent(ranks as u32) as usize;
        row(format!("{dtype:?} estimate"), estimate);
    }
}
