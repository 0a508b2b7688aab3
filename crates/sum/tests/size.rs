//! Partials are as small as the planner is told.

#[path = "../benches/data/mod.rs"]
mod data;

use data::{Data, FLOATS, sum};
use graywire_sum::{Dtype, Packing, SumMode};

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

/// The limits are what the estimate was while it was fitted to this packing.
#[test]
fn quick_packing_takes_no_more_than_it_did() {
    const ELEMENTS: usize = 2048;

    for dtype in FLOATS {
        let (fixed, per_doubling) = match dtype {
            Dtype::F16 => (55, 17),
            Dtype::F64 => (50, 26),
            _ => (15, 21),
        };
        for ranks in [2usize, 4, 8, 32, 256] {
            let extra = fixed + per_doubling * ranks.ilog2() as usize;
            let limit = 100 + 10 * extra / (8 * dtype.bytes());
            for (data, slack) in
                [(Data::Cauchy, 8), (Data::Normal, 0), (Data::Scaled, 0), (Data::Sparse, 0)]
            {
                let bytes = data.partial(Packing::Quick, dtype, 0, ranks, ELEMENTS).len();
                let percent = 100 * bytes / (ELEMENTS * dtype.bytes());
                assert!(percent <= limit + slack, "{data:?} {dtype:?} over {ranks}: {percent}");
            }
        }
    }
}

#[test]
fn values_of_every_exponent_take_no_more_than_their_terms() {
    const ELEMENTS: usize = 8192;

    for dtype in [Dtype::Bf16, Dtype::F32] {
        for packing in [Packing::Plain, Packing::Quick, Packing::Tight] {
            for ranks in [2, 4, 8, 16] {
                let bytes = Data::Every.partial(packing, dtype, 0, ranks, ELEMENTS).len();
                let headers = 2 * ELEMENTS / 256;
                let most = ranks * ELEMENTS * dtype.bytes() + headers;
                assert!(bytes <= most, "{dtype:?} {packing:?} over {ranks}: {bytes}");
            }
        }
    }
}
