//! Exact sums against the oracle, on every instruction set.

mod common;

use common::{FORMATS, Format, combine, reduce};
use graywire_sum::{Isa, Op, Operand, Packing, Reduction, SumMode};
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

/// What one element's terms look like.
#[derive(Clone, Copy, Debug)]
enum Shape {
    AnyBits,
    /// Full mantissas, with exponents spread this far.
    Spread(u64),
    /// Pairs that cancel, which leave whatever is small.
    Cancelling,
    /// One term, half of its last place, and crumbs that decide the tie.
    Tie,
    Edges,
    Zeros,
    MostlyZeros,
    Subnormal,
    NearOverflow,
}

const SHAPES: &[Shape] = &[
    Shape::AnyBits,
    Shape::Spread(2),
    Shape::Spread(14),
    Shape::Spread(28),
    Shape::Spread(47),
    Shape::Spread(120),
    Shape::Cancelling,
    Shape::Tie,
    Shape::Edges,
    Shape::Zeros,
    Shape::MostlyZeros,
    Shape::Subnormal,
    Shape::NearOverflow,
];

fn terms(format: Format, shape: Shape, count: usize, rng: &mut SmallRng) -> Vec<u64> {
    let (sign, infinity, one) = (format.sign(), format.infinity(), 1 << format.fraction_bits);
    let middle = infinity / 2 / one * one;
    let anchor = rng.random_range(0..infinity);
    let edges = [0, 1, one - 1, one, middle, infinity - 1, infinity, infinity + 1];
    let mut terms = Vec::new();
    for index in 0..count {
        let magnitude = match shape {
            Shape::AnyBits => rng.random_range(0..sign),
            Shape::Spread(by) => (middle + by / 2 * one)
                .saturating_sub(rng.random_range(0..by * one))
                .min(infinity - 1),
            Shape::Cancelling if index % 2 == 1 => {
                terms.push(terms[index - 1] ^ sign);
                continue;
            }
            Shape::Cancelling => rng.random_range(0..infinity),
            Shape::Tie if index == 0 => anchor,
            Shape::Tie if index == 1 => {
                (anchor / one).saturating_sub(u64::from(format.fraction_bits) + 1) * one
            }
            Shape::Tie if rng.random_ratio(1, count as u32) => {
                rng.random_range(0..=anchor / one) * one
            }
            Shape::MostlyZeros if rng.random_ratio(1, 100) => middle + anchor % one,
            Shape::Tie | Shape::Zeros | Shape::MostlyZeros => 0,
            Shape::Edges => *edges.choose(rng).unwrap(),
            Shape::Subnormal => {
                rng.random_range(0..2 * one) >> rng.random_range(0..format.fraction_bits)
            }
            Shape::NearOverflow => infinity - 1 - rng.random_range(0..2 * one),
        };
        let negative = rng.random_bool(if matches!(shape, Shape::Zeros) { 0.9 } else { 0.5 });
        terms.push(magnitude | if negative { sign } else { 0 });
    }
    terms.shuffle(rng);
    terms
}

const PACKINGS: &[Packing; 3] = &[Packing::Plain, Packing::Quick, Packing::Tight];

fn reduction(format: Format, divisor: Option<u32>) -> Reduction {
    let op = if divisor.is_some() { Op::Avg } else { Op::Sum };
    Reduction { dtype: format.dtype, op, mode: SumMode::Exact, ranks: divisor.unwrap_or(7) }
}

fn inputs(format: Format, columns: &[Vec<u64>], ranks: usize) -> Vec<Vec<u8>> {
    let row = |rank: usize| columns.iter().map(|terms| terms[rank]).collect::<Vec<_>>();
    (0..ranks).map(|rank| format.to_bytes(&row(rank))).collect()
}

fn check(format: Format, divisor: Option<u32>, columns: &[Vec<u64>], ranks: usize, tree: &[usize]) {
    let inputs = inputs(format, columns, ranks);
    let truth = columns.iter().map(|terms| format.true_quotient(terms, divisor.unwrap_or(1)));
    let truth = format.to_bytes(&truth.collect::<Vec<_>>());
    let all: Vec<_> = Isa::available().collect();
    let packings = || PACKINGS.chunks(1).chain([&PACKINGS[..]]);
    let isas = all.chunks(1).chain([&all[..]]);
    for (isas, packings) in isas.flat_map(|isas| packings().map(move |it| (isas, it))) {
        let result = reduce(&reduction(format, divisor), isas, packings, &inputs, tree);
        let size = format.dtype.bytes();
        for ((got, wanted), terms) in result.chunks(size).zip(truth.chunks(size)).zip(columns) {
            assert_eq!(got, wanted, "{isas:?} {packings:?} on {terms:x?}");
        }
    }
}

fn any_format() -> impl Strategy<Value = Format> {
    prop::sample::select(&FORMATS[..])
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn any_tree_gives_the_true_sum(
        format in any_format(),
        divisor in prop_oneof![
            4 => Just(None),
            2 => (1..20u32).prop_map(Some),
            1 => (1..=u32::MAX, 0..32u32).prop_map(|(x, by): (u32, u32)| Some((x >> by).max(1))),
        ],
        (usual, rare) in (prop::sample::select(SHAPES), prop::sample::select(SHAPES)),
        rarity in prop::sample::select(&[0.0, 0.01, 0.5][..]),
        (ranks, elements) in (1..24usize, 0..700usize),
        tree in prop::collection::vec(1..10usize, 0..8),
        seed: u64,
    ) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let column = |_| terms(format, if rng.random_bool(rarity) { rare } else { usual }, ranks, rng);
        check(format, divisor, &(0..elements).map(column).collect::<Vec<_>>(), ranks, &tree);
    }

    #[test]
    fn a_damaged_partial_never_panics(
        format in any_format(),
        shape in prop::sample::select(SHAPES),
        elements in 1..400usize,
        damage in prop::collection::vec((prop_oneof![0..8usize, any::<usize>()], any::<u8>()), 1..8),
        seed: u64,
    ) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let columns: Vec<_> = (0..elements).map(|_| terms(format, shape, 3, rng)).collect();
        let (how, inputs) = (reduction(format, Some(3)), inputs(format, &columns, 3));
        let operands: Vec<_> = inputs.iter().map(|input| Operand::Raw(input)).collect();
        let sound = combine(&how, Isa::best(), PACKINGS[elements % 3], &operands, elements);
        let mut damaged = sound.clone();
        for (place, byte) in damage {
            damaged[place % sound.len()] = byte;
        }
        let cut = &sound[..rng.random_range(0..sound.len() - 1)];
        let mut out = inputs[0].clone();
        for isa in Isa::available() {
            prop_assert!(how.finish_on(isa, &[Operand::Partial(&sound)], &mut out).is_ok());
            let twice = [Operand::Partial(&damaged), operands[0], Operand::Partial(&damaged)];
            let _ = how.combine_on(isa, PACKINGS[elements % 3], &twice, elements, &mut out);
            let _ = how.finish_on(isa, &twice, &mut out);
            let refused = how.finish_on(isa, &[Operand::Partial(cut)], &mut out).is_err();
            prop_assert_eq!(refused, cut.len() != out.len());
        }
    }
}

#[test]
fn the_largest_job_is_exact() {
    const RANKS: usize = 32_768;
    let tree = [vec![8; RANKS / 8], vec![32; RANKS / 8 / 32]].concat();
    let rng = &mut SmallRng::seed_from_u64(1);
    for format in FORMATS {
        let mut columns: Vec<_> = SHAPES.iter().map(|&s| terms(format, s, RANKS, rng)).collect();
        columns.push(vec![format.infinity() - 1; RANKS]);
        check(format, None, &columns, RANKS, &tree);
        check(format, Some(RANKS as u32), &columns, RANKS, &[]);
    }
}

/// The largest terms that there can be, beside one whose last bit is ever further below theirs.
/// Another local reduction then cancels them, so that the loss of that bit would show.
#[test]
fn no_shortcut_is_taken_one_bit_too_far() {
    for format in FORMATS {
        let one = 1 << format.fraction_bits;
        let large = (format.infinity() / 2).max(30 * one) | (one - 2);
        for count in [2, 3, 4, 8, 16, 17] {
            for gap in 0..(large / one).min(60) {
                let small = large - gap * one + 1;
                let terms =
                    [vec![small], vec![large; count - 1], vec![large | format.sign(); count - 1]]
                        .concat();
                check(format, None, &vec![terms; 256], 2 * count - 1, &[count]);
            }
        }
    }
}

/// Averages that are halfway between two floats, or a crumb away from it, at every scale.
#[test]
fn an_average_is_rounded_once() {
    let rng = &mut SmallRng::seed_from_u64(3);
    for format in FORMATS {
        let (one, precision) = (1u64 << format.fraction_bits, u64::from(format.fraction_bits) + 1);
        for divisor in [2, 3, 6, 7, 24] {
            let mut column = || {
                let most =
                    if rng.random() { format.infinity() } else { format.infinity().min(70 * one) };
                let anchor = rng.random_range(0..most);
                // The power of two that is `by` binades below the anchor, subnormal or not.
                let below = |by: u64| match by.checked_sub(anchor / one) {
                    None => anchor / one * one - by * one,
                    Some(beyond) => one.unbounded_shr(beyond as u32 + 1),
                };
                let crumb = below(rng.random_range(precision..4 * precision))
                    | (format.sign() * rng.random_range(0..2));
                [vec![anchor; divisor], vec![below(precision); divisor], vec![crumb]].concat()
            };
            let columns: Vec<_> = (0..2000).map(|_| column()).collect();
            check(format, Some(divisor as u32), &columns, 2 * divisor + 1, &[]);
        }
    }
}

/// A tie is broken by crumbs that nearly cancel, each too small for the layer of the one before.
/// So the largest crumb, or the first that is met, may have the wrong sign.
#[test]
fn a_tie_is_broken_by_the_sum_of_all_its_crumbs() {
    let rng = &mut SmallRng::seed_from_u64(4);
    for format in [FORMATS[1], FORMATS[2]] {
        let (one, precision) = (1u64 << format.fraction_bits, u64::from(format.fraction_bits) + 1);
        // Few hard elements in a block are summed one at a time, and many as an expansion.
        for rarity in [16, 1] {
            let mut column = |at: usize| {
                let exponent = rng.random_range(200..250);
                let mut terms = vec![exponent * one + rng.random_range(0..one)];
                terms.push((exponent - precision) * one);
                let large = (exponent - rng.random_range(54..70)) * one;
                terms.extend([large, large ^ format.sign()]);
                let small = large - rng.random_range(54..110) * one;
                for _ in 0..4 {
                    let crumb = small + rng.random_range(0..3 * one);
                    terms.push(crumb | (format.sign() * rng.random_range(0..2)));
                }
                terms[if at.is_multiple_of(rarity) { 8 } else { 1 }..].fill(0);
                terms.shuffle(rng);
                terms
            };
            let columns: Vec<_> = (0..8192).map(&mut column).collect();
            for tree in [&[][..], &[4], &[3, 3, 2]] {
                check(format, None, &columns, 8, tree);
            }
        }
    }
}

/// Blocks after a wide one are only estimated, if few of their elements are hard.
#[test]
fn hard_elements_among_wide_ones_are_rounded_once() {
    let rng = &mut SmallRng::seed_from_u64(5);
    for format in [FORMATS[1], FORMATS[2]] {
        for divisor in [None, Some(2), Some(7)] {
            let mut column = |at: usize| {
                let is_hard = at.is_multiple_of(47);
                let shape = if is_hard { *SHAPES.choose(rng).unwrap() } else { Shape::Spread(120) };
                terms(format, shape, 12, rng)
            };
            let columns: Vec<_> = (0..20_000).map(&mut column).collect();
            for tree in [&[][..], &[2, 2, 3], &[4, 4, 4, 3]] {
                check(format, divisor, &columns, 12, tree);
            }
        }
    }
}

#[test]
fn every_half_survives_a_sum_with_zero() {
    for format in &FORMATS[2..] {
        let columns: Vec<_> = (0..1 << 16).map(|half| vec![half, format.sign()]).collect();
        check(*format, None, &columns, 2, &[2]);
        check(*format, Some(2), &columns, 2, &[]);
    }
}

#[cfg(target_arch = "x86_64")]
#[test]
#[allow(unsafe_code)]
fn the_callers_floating_point_mode_is_ignored_and_kept() {
    /// Flush to zero, denormals are zero, and round toward zero.
    const HOSTILE: u32 = 0xffc0;

    fn swap(mode: u32) -> u32 {
        let mut old = 0;
        // SAFETY: the test does no floating-point arithmetic of its own.
        unsafe {
            std::arch::asm!("stmxcsr [{}]", "ldmxcsr [{}]", in(reg) &raw mut old, in(reg) &mode)
        };
        old
    }

    let rng = &mut SmallRng::seed_from_u64(2);
    for format in FORMATS {
        let shapes = SHAPES.iter().cycle().take(500);
        let columns: Vec<_> = shapes.map(|&shape| terms(format, shape, 5, rng)).collect();
        let usual = swap(HOSTILE);
        check(format, None, &columns, 5, &[2, 2]);
        assert_eq!(swap(usual) & !0x3f, HOSTILE);
    }
}
