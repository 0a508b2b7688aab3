//! Partials are as small as the planner is told.

#[path = "../benches/data/mod.rs"]
mod data;

use data::{Data, FLOATS, sum};
use graywire_sum::{Packing, SumMode};

#[test]
fn the_estimate_fits_heavy_tails_and_bounds_light_ones() {
    const ELEMENTS: usize = 2048;

    for dtype in FLOATS {
        for ranks in [1, 2, 4, 8, 32, 256] {
            let estimate = sum(dtype, SumMode::Exact).partial_percent(ranks as u32) as usize;
            let percent = |data: Data| {
                100 * data.partial(Packing::Tight, dtype, 0, ranks, ELEMENTS).len()
                    / (ELEMENTS * dtype.bytes())
            };
            assert!(percent(Data::Cauchy).abs_diff(estimate) <= 8, "{dtype:?} over {ranks}");
            for data in [Data::Normal, Data::Scaled, Data::Sparse] {
                assert!(percent(data) <= estimate, "{data:?} {dtype:?} over {ranks}");
            }
        }
    }
}
