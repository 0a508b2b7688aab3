//! Reductions at native width, against one-element-at-a-time arithmetic.

use graywire_sum::{Dtype, Isa, Malformed, Op, Operand, Packing, Reduction, SumMode};
use half::{bf16, f16};
use proptest::prelude::*;
use proptest::sample::select;

const DTYPES: &[Dtype] = {
    use Dtype::*;
    &[F64, F32, Bf16, F16, I64, I32, I16, I8, U8, Bool]
};
const OPS: &[Op] = {
    use Op::*;
    &[Sum, Avg, Product, Min, Max, And, Or, Xor]
};

fn integer(how: &Reduction, terms: &[u64]) -> u64 {
    let spare = 64 - 8 * how.dtype.bytes();
    let wrap = |bits: i64| match how.dtype {
        Dtype::Bool => i64::from(bits != 0),
        Dtype::U8 => bits & 0xff,
        _ => bits << spare >> spare,
    };
    let step = |a: i64, b: i64| match how.op {
        Op::Sum | Op::Avg => wrap(a.wrapping_add(b)),
        Op::Product => wrap(a.wrapping_mul(b)),
        Op::Min => a.min(b),
        Op::Max => a.max(b),
        Op::And => a & b,
        Op::Or => a | b,
        Op::Xor => a ^ b,
    };
    let terms = terms.iter().map(|&term| wrap(term as i64));
    match how.op {
        Op::Avg => (terms.map(i128::from).sum::<i128>() / i128::from(how.ranks)) as u64,
        _ => terms.reduce(step).unwrap() as u64,
    }
}

fn float(how: &Reduction, terms: &[u64]) -> u64 {
    let load = |&bits: &u64| match how.dtype {
        Dtype::F64 => f64::from_bits(bits),
        Dtype::F32 => f32::from_bits(bits as u32).into(),
        Dtype::Bf16 => bf16::from_bits(bits as u16).into(),
        _ => f16::from_bits(bits as u16).into(),
    };
    // An f64 is so much wider than an f32 that rounding through it changes no single operation.
    let round = |x: f64| {
        if how.dtype == Dtype::F64 { x } else { f64::from(x as f32) }
    };
    let step = |a: f64, b: f64| match how.op {
        _ if a.is_nan() || b.is_nan() => f64::NAN,
        Op::Min => std::cmp::min_by(a, b, f64::total_cmp),
        Op::Max => std::cmp::max_by(a, b, f64::total_cmp),
        Op::Product => round(a * b),
        _ => round(a + b),
    };
    let folded = terms.iter().map(load).reduce(step).unwrap();
    let result = folded / if how.op == Op::Avg { how.ranks.into() } else { 1.0 };
    let result = if result.is_nan() { f64::NAN } else { result };
    match how.dtype {
        Dtype::F64 => result.to_bits(),
        Dtype::F32 => (result as f32).to_bits().into(),
        Dtype::Bf16 => bf16::from_f32(result as f32).to_bits().into(),
        _ => f16::from_f32(result as f32).to_bits().into(),
    }
}

fn expected(how: &Reduction, inputs: &[&[u8]]) -> Vec<u8> {
    let size = how.dtype.bytes();
    let element = |at: usize| {
        let bits =
            |input: &&[u8]| input[at..at + size].iter().rfold(0, |x, &b| x << 8 | u64::from(b));
        let terms: Vec<_> = inputs.iter().map(bits).collect();
        let result = if how.dtype.is_float() { float(how, &terms) } else { integer(how, &terms) };
        result.to_le_bytes().into_iter().take(size)
    };
    (0..inputs[0].len()).step_by(size).flat_map(element).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn every_operation_reduces_left_to_right(
        (dtype, op) in (select(DTYPES), select(OPS)),
        (ranks, elements) in (1..6usize, 1..300usize),
        bytes in prop::collection::vec(prop_oneof![any::<u8>(), select(&[0, 0, 0, 0x80, 0x7f, 0xff][..])], 997),
    ) {
        let how = Reduction { dtype, op, mode: SumMode::Ordered, ranks: ranks as u32 };
        let size = elements * dtype.bytes();
        let bytes = bytes.repeat(13);
        let inputs: Vec<_> = bytes.chunks(size).take(ranks).collect();
        let operands: Vec<_> = inputs.iter().map(|input| Operand::Raw(input)).collect();
        let is_wide = op == Op::Avg && !dtype.is_float() && ranks > 1;
        let partial_size = size + if is_wide { 2 * elements } else { 0 };
        let (mut partial, mut out) = (vec![0; partial_size], vec![0; size]);
        if !how.is_defined() {
            prop_assert_eq!(how.finish(&operands, &mut out), Err(Malformed));
            return Ok(());
        }
        for isa in Isa::available() {
            how.finish_on(isa, &operands, &mut out).unwrap();
            prop_assert_eq!(&out, &expected(&how, &inputs));
            prop_assert_eq!(how.combine_on(isa, Packing::Quick, &operands, elements, &mut partial), Ok(partial_size));
            if op != Op::Avg || dtype.bytes() != 2 || is_wide {
                let mut again = vec![0; size];
                how.finish_on(isa, &[Operand::Partial(&partial)], &mut again).unwrap();
                prop_assert_eq!(&again, &out);
            }
        }
    }
}

#[test]
fn an_average_of_extreme_integers_over_the_most_ranks_does_not_wrap() {
    for dtype in [Dtype::I64, Dtype::I32, Dtype::I16, Dtype::I8, Dtype::U8] {
        let element = |rest: u8, top| [vec![rest; dtype.bytes() - 1], vec![top]].concat();
        let input = [element(0xff, 0x7f), element(0, 0x80), element(0xff, 0xff)].concat();
        let how = Reduction { dtype, op: Op::Avg, mode: SumMode::Exact, ranks: 1 << 16 };
        let mut partial = input.clone();
        for _ in 0..16 {
            let (halves, mut out) = ([Operand::Partial(&partial); 2], [0; 30]);
            let length = how.combine(Packing::Quick, &halves, 3, &mut out).unwrap();
            partial = out[..length].to_vec();
        }
        let mut average = vec![0; input.len()];
        how.finish(&[Operand::Partial(&partial)], &mut average).unwrap();
        assert_eq!(average, input);
    }
}

#[test]
fn operands_of_the_wrong_size_are_refused() {
    for mode in [SumMode::Exact, SumMode::Ordered] {
        let how = Reduction { dtype: Dtype::F32, op: Op::Sum, mode, ranks: 2 };
        assert_eq!(how.finish(&[], &mut [0; 4]), Err(Malformed));
        assert_eq!(how.finish(&[Operand::Raw(&[0; 8])], &mut [0; 4]), Err(Malformed));
        assert_eq!(how.finish(&[Operand::Partial(&[0; 3])], &mut [0; 4]), Err(Malformed));
        assert_eq!(how.finish(&[Operand::Raw(&[0; 3])], &mut [0; 3]), Err(Malformed));
        assert_eq!(
            how.combine(Packing::Quick, &[Operand::Raw(&[])], usize::MAX, &mut []),
            Err(Malformed)
        );
        assert_eq!(how.combine(Packing::Quick, &[Operand::Raw(&[]); 2], 0, &mut []), Ok(0));
    }
}
