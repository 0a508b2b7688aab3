//! The edges of summing 16-bit floats in `f32`. One hard element sends its whole block another way,
//! so each case here has a block to itself, among elements that are easy.

mod common;

use common::{FORMATS, Format, combine, reduce};
use graywire_sum::{Isa, Op, Operand, Packing, Reduction, SumMode};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

const BLOCK: usize = 256;
const PACKINGS: [Packing; 3] = [Packing::Plain, Packing::Quick, Packing::Tight];

fn halves() -> [Format; 2] {
    [FORMATS[2], FORMATS[3]]
}

fn average(format: Format, divisor: u32) -> Reduction {
    Reduction { dtype: format.dtype, op: Op::Avg, mode: SumMode::Exact, ranks: divisor }
}

/// The power of two that is `by` binades below `magnitude`, subnormal or not, or else zero.
fn below(format: Format, magnitude: u64, by: u64) -> u64 {
    let one = 1 << format.fraction_bits;
    let exponent = (magnitude / one).max(1);
    match by.checked_sub(exponent) {
        None => (exponent - by) * one,
        Some(beyond) => one.unbounded_shr(beyond as u32 + 1),
    }
}

/// A magnitude anywhere, but most often at an end of the range.
fn anchor(format: Format, rng: &mut SmallRng) -> u64 {
    let (one, infinity) = (1 << format.fraction_bits, format.infinity());
    let ranges = [0..infinity, 0..infinity, 0..2 * one, 0..28 * one, infinity - one..infinity];
    let range = ranges.choose(rng).unwrap().clone();
    rng.random_range(range)
}

/// Terms that tie with, cancel or overflow `anchor`, and crumbs near the last bit of an `f32`.
fn hard_terms(format: Format, anchor: u64, count: usize, rng: &mut SmallRng) -> Vec<u64> {
    let (one, precision) = (1 << format.fraction_bits, u64::from(format.fraction_bits) + 1);
    let term = |_| {
        let magnitude = match rng.random_range(0..40) {
            0..12 => anchor,
            12..18 => below(format, anchor, precision),
            18..24 => below(format, anchor, rng.random_range(20..30)),
            24..28 => below(format, anchor, rng.random_range(10..20)) | rng.random_range(0..one),
            28..30 => below(format, anchor, rng.random_range(40..56)),
            30 => format.infinity() + rng.random_range(0..2) * rng.random_range(0..one),
            _ => 0,
        };
        magnitude | (format.sign() * rng.random_range(0..2))
    };
    (0..count).map(term).collect()
}

/// Each rank's input: `hard` at `place`, and `easy` everywhere else.
fn inputs(format: Format, hard: &[u64], easy: &[u64], place: usize, count: usize) -> Vec<Vec<u8>> {
    let row = |(&hard, &easy): (&u64, &u64)| {
        let mut row = format.to_bytes(&[easy]).repeat(count);
        row[2 * place..][..2].copy_from_slice(&format.to_bytes(&[hard]));
        row
    };
    hard.iter().zip(easy).map(row).collect()
}

/// Zeros of either sign, or else `anchor` and zeros, which make a layer that is not sparse.
fn easy_terms(format: Format, anchor: u64, count: usize, rng: &mut SmallRng) -> Vec<u64> {
    let mut terms = vec![format.sign() * rng.random_range(0..2); count];
    terms[0] = if rng.random_ratio(3, 4) { anchor } else { terms[0] };
    terms
}

fn check(
    format: Format,
    divisor: u32,
    hard: &[u64],
    easy: &[u64],
    tree: &[usize],
    rng: &mut SmallRng,
) {
    let count = BLOCK + rng.random_range(0..2) * rng.random_range(0..2 * BLOCK);
    let place = rng.random_range(0..count);
    let [hard_sum, easy_sum] = [hard, easy].map(|terms| format.true_quotient(terms, divisor));
    let truth = &inputs(format, &[hard_sum], &[easy_sum], place, count)[0];
    let (how, inputs) = (average(format, divisor), inputs(format, hard, easy, place, count));
    let packing = [*PACKINGS.choose(rng).unwrap()];
    for isa in Isa::available() {
        let result = reduce(&how, &[isa], &packing, &inputs, tree);
        assert!(result == *truth, "{isa:?} {packing:?} {how:?} {tree:?} on {hard:x?} in {easy:x?}");
    }
}

#[test]
fn one_hard_element_in_a_block_is_rounded_once() {
    let rng = &mut SmallRng::seed_from_u64(1);
    for format in halves() {
        for _ in 0..40_000 {
            let (anchor, count) = (anchor(format, rng), rng.random_range(1..=10));
            let hard = hard_terms(format, anchor, count, rng);
            let easy = easy_terms(format, anchor, count, rng);
            let divisor = *[1, 1, 1, 2, 3, 8, 4095, 4096].choose(rng).unwrap();
            let tree: Vec<_> =
                (0..rng.random_range(0..4)).map(|_| rng.random_range(2..5)).collect();
            check(format, divisor, &hard, &easy, &tree, rng);
        }
    }
}

/// Sums that fit an `f32` and are as near to a halfway point times the divisor as one can be.
#[test]
fn a_quotient_next_to_a_tie_is_not_taken_for_one() {
    let rng = &mut SmallRng::seed_from_u64(2);
    for format in halves() {
        let (one, precision) = (1u64 << format.fraction_bits, format.fraction_bits + 1);
        for _ in 0..10_000 {
            let divisor: u32 = rng.random_range(3..1 << 20) >> rng.random_range(0..12) | 1;
            let product = (2 * rng.random_range(one..2 * one) + 1) * u64::from(divisor);
            let top = product << product.leading_zeros() >> 40;
            let sum = top + rng.random_range(0..3) - 1;
            // Three terms hold its bits, in units of a power of two.
            let unit = below(format, anchor(format, rng), 23);
            let term = |part: u32| {
                let bits = sum & ((2 * one - 1) << (part * precision));
                (0..bits.checked_ilog2().map_or(0, |it| it + 1))
                    .rev()
                    .fold(0, |term, bit| double_and_add(format, term, bits >> bit & 1, unit))
            };
            let mut terms: Vec<_> = (0..3).map(term).collect();
            terms.shuffle(rng);
            check(format, divisor, &terms, &terms, &[], rng);
        }
    }

    fn double_and_add(format: Format, term: u64, bit: u64, unit: u64) -> u64 {
        format.true_quotient(&[term, term, bit * unit], 1)
    }
}

/// A long list of operands is never summed in `f32`, and -0 changes no sum.
#[test]
fn a_partial_has_the_same_bytes_whichever_way_it_is_summed() {
    let rng = &mut SmallRng::seed_from_u64(3);
    for format in halves() {
        let (how, nothing) = (average(format, 1), format.to_bytes(&[format.sign(); BLOCK]));
        for _ in 0..6000 {
            let (anchor, count) = (anchor(format, rng), rng.random_range(3..=8));
            let mut hard = hard_terms(format, anchor, count, rng);
            // Which NaN a partial holds is not defined.
            hard.iter_mut()
                .filter(|it| **it & !format.sign() > format.infinity())
                .for_each(|it| *it = 0);
            let easy = easy_terms(format, anchor, count, rng);
            let inputs = inputs(format, &hard, &easy, rng.random_range(0..BLOCK), BLOCK);
            let mut operands: Vec<_> = inputs.iter().map(|input| Operand::Raw(input)).collect();
            // Beside an infinity an expansion may keep errors, which a plain `f32` has no need of.
            let packing = *[Packing::Quick, Packing::Tight].choose(rng).unwrap();
            let first = combine(&how, Isa::best(), packing, &operands[..2], BLOCK);
            if rng.random() {
                operands.splice(..2, [Operand::Partial(&first)]);
            }
            let long = [&operands[..], &[Operand::Raw(&nothing); 16]].concat();
            for isa in Isa::available() {
                let [short, long] =
                    [&operands, &long].map(|it| combine(&how, isa, packing, it, BLOCK));
                assert!(short == long, "{isa:?} {packing:?} {format:?} on {hard:x?} in {easy:x?}");
            }
        }
    }
}

/// Runs of hard blocks make the quick way rest, and every operand must keep its place meanwhile.
#[test]
fn hard_and_easy_blocks_may_come_in_any_order() {
    let rng = &mut SmallRng::seed_from_u64(4);
    for format in halves() {
        let (mut rows, mut truth) = (vec![Vec::new(); 6], Vec::new());
        for run in 0..24 {
            let spread = if run % 2 == 0 { 4 << format.fraction_bits } else { format.infinity() };
            for _ in 0..rng.random_range(1..20) {
                let terms = [(); 6].map(|()| format.infinity() - rng.random_range(1..=spread));
                let terms = terms.map(|term| term | (format.sign() * rng.random_range(0..2)));
                truth.extend([format.true_quotient(&terms, 6); BLOCK]);
                rows.iter_mut().zip(terms).for_each(|(row, term)| row.extend([term; BLOCK]));
            }
        }
        let inputs: Vec<_> = rows.iter().map(|row| format.to_bytes(row)).collect();
        for isa in Isa::available() {
            for tree in [&[][..], &[3], &[2, 2, 3]] {
                let result = reduce(&average(format, 6), &[isa], &PACKINGS, &inputs, tree);
                assert!(result == format.to_bytes(&truth), "{isa:?} {format:?} {tree:?}");
            }
        }
    }
}

#[test]
fn no_header_and_no_cut_of_a_partial_panics() {
    let rng = &mut SmallRng::seed_from_u64(5);
    for (format, packing) in halves().into_iter().flat_map(|it| PACKINGS.map(|how| (it, how))) {
        let near_one = format.infinity() / 4..format.infinity() / 4 + (6 << format.fraction_bits);
        let mut input =
            || format.to_bytes(&[(); BLOCK].map(|()| rng.random_range(near_one.clone())));
        let (how, inputs) = (average(format, 1), [input(), input()]);
        let raw = inputs.each_ref().map(|input| Operand::Raw(input));
        let sound = combine(&how, Isa::best(), packing, &raw, BLOCK);
        let mut out = [0; 2 * BLOCK];
        for isa in Isa::available() {
            for (place, byte) in (0..6).flat_map(|place| (0..=255).map(move |it| (place, it))) {
                let mut damaged = sound.clone();
                damaged[place] = byte;
                let operands = [Operand::Partial(&damaged), raw[0]];
                let _ = how.combine_on(isa, packing, &operands, BLOCK, &mut out);
                let _ = how.finish_on(isa, &operands, &mut out);
            }
            for length in 0..sound.len() - 1 {
                let cut = how.finish_on(isa, &[Operand::Partial(&sound[..length])], &mut out);
                assert_eq!(cut.is_ok(), length == out.len());
            }
        }
    }
}
