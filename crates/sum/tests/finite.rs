//! A sum shows whether any operand had a NaN or an infinity, whichever way it took.

#[allow(dead_code)]
mod common;

use common::FORMATS;
use graywire_sum::{Isa, Op, Operand, Packing, Reduction, SumMode, are_finite};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

#[test]
fn one_bad_element_is_always_seen_and_sound_ones_never_are() {
    let rng = &mut SmallRng::seed_from_u64(1);
    for (trial, isa) in (0..300).flat_map(|it| Isa::available().map(move |isa| (it, isa))) {
        let format = FORMATS[trial % FORMATS.len()];
        let (ranks, elements) = (rng.random_range(1..20), rng.random_range(1..1500));
        // Up to 2, so that no sum overflows. A block of the widest is written as its terms.
        let (top, one) = (format.infinity() / 2, 1u64 << format.fraction_bits);
        let least = top.saturating_sub(one << rng.random_range(0..11));
        let mut draw = |_| rng.random_range(least..top) | (format.sign() * rng.random_range(0..2));
        let mut inputs =
            Vec::from_iter((0..ranks).map(|_| Vec::from_iter((0..elements).map(&mut draw))));
        let mode = if trial % 5 == 0 { SumMode::Ordered } else { SumMode::Exact };
        let how = Reduction { dtype: format.dtype, op: Op::Sum, mode, ranks: ranks as u32 };
        let packing = *[Packing::Plain, Packing::Quick, Packing::Tight].choose(rng).unwrap();
        let seen = |inputs: &[Vec<u64>]| {
            let inputs = Vec::from_iter(inputs.iter().map(|it| format.to_bytes(it)));
            let operands = Vec::from_iter(inputs.iter().map(|it| Operand::Raw(it)));
            let (mut partial, mut result) = (vec![0; 1 << 20], vec![0; inputs[0].len()]);
            let made = how.combine_noting(isa, packing, &operands, elements, &mut partial);
            how.finish_on(isa, &operands, &mut result).unwrap();
            let each = inputs.iter().all(|it| are_finite(how.dtype, it));
            [made.unwrap().is_finite, are_finite(how.dtype, &result), each]
        };
        assert_eq!(seen(&inputs), [true; 3], "{trial}");
        let bad = [format.nan(), format.infinity(), format.sign() | format.infinity()];
        inputs[rng.random_range(0..ranks)][rng.random_range(0..elements)] = bad[trial % 3];
        assert_eq!(seen(&inputs), [false; 3], "{trial}");
    }
}
