//! Samples a rank's input to a sum, so that an operator can tell who first sent bad numbers.
//!
//! To read all of a large input again would add over 5% to its call. A sample costs under 1%, and shows
//! how large the numbers are. The sums find a lone NaN or infinity that it misses. See `journal/bad-numbers.md`.

use graywire_engine::Request;
use graywire_plan::Collective;
use graywire_sum::{Dtype, Op};

const LINE_BYTES: usize = 64;
/// An input of up to this size is read whole, and a larger one gives at least as much.
const WHOLE_BYTES: usize = 16 << 10;
/// At least one line is read of each run of this length.
const STRIDE_BYTES: usize = 16 << 10;

/// The length of its input and the exponent of the largest element found, if it sums floats.
pub fn sample(request: &Request) -> Option<(u64, f32)> {
    let Request::Collective(call, buffers) = request else { return None };
    let reduces = matches!(
        call.collective,
        Collective::AllReduce | Collective::Reduce(_) | Collective::ReduceScatter
    );
    (reduces && matches!(call.op, Op::Sum | Op::Avg)).then_some(())?;
    let input = buffers.input();
    Some((input.len() as u64, largest_exponent(call.dtype, input)?))
}

/// It is infinite for a NaN too, and minus that if all are zero or subnormal.
fn largest_exponent(dtype: Dtype, input: &[u8]) -> Option<f32> {
    let exponent_bits = match dtype {
        Dtype::F64 => 11,
        Dtype::F32 | Dtype::Bf16 => 8,
        Dtype::F16 => 5,
        _ => return None,
    };
    // Every type has its exponent in its last two bytes, so one loop does for all.
    let read = |most: [i16; LINE_BYTES / 2], line: &[u8; LINE_BYTES]| {
        let word = |at: usize| i16::from_le_bytes([line[2 * at], line[2 * at + 1]]);
        std::array::from_fn(|at| (word(at) & i16::MAX).max(most[at]))
    };
    let ((lines, rest), mut last) = (input.as_chunks::<LINE_BYTES>(), [0; LINE_BYTES]);
    last[..rest.len()].copy_from_slice(rest);
    let most = read([0; _], &last);
    let most = match input.len().div_ceil(WHOLE_BYTES).min(STRIDE_BYTES / LINE_BYTES) {
        0 | 1 => lines.iter().fold(most, read),
        stride => lines.chunks(stride).zip(0u32..).fold(most, |most, (run, at)| {
            // The golden ratio spreads them over a matrix's columns, whatever its width.
            let turn = u64::from(at.wrapping_mul(0x9e37_79b9));
            read(most, &run[((turn * run.len() as u64) >> 32) as usize])
        }),
    };
    let words = dtype.bytes() / 2;
    let field = most.into_iter().skip(words - 1).step_by(words).max()? >> (15 - exponent_bits);
    Some(match field {
        0 => f32::NEG_INFINITY,
        _ if field == (1 << exponent_bits) - 1 => f32::INFINITY,
        _ => f32::from(field - (1 << (exponent_bits - 1)) + 1),
    })
}

#[cfg(test)]
mod tests {
    use half::{bf16, f16};

    use super::*;

    fn bytes_of(dtype: Dtype, value: f64) -> Vec<u8> {
        match dtype {
            Dtype::F64 => value.to_le_bytes().into(),
            Dtype::F32 => (value as f32).to_le_bytes().into(),
            Dtype::Bf16 => bf16::from_f64(value).to_le_bytes().into(),
            _ => f16::from_f64(value).to_le_bytes().into(),
        }
    }

    #[test]
    fn any_element_of_a_small_input_is_found() {
        let cases =
            [(f64::NAN, f32::INFINITY), (f64::NEG_INFINITY, f32::INFINITY), (-1025.0, 10.0)];
        for dtype in [Dtype::F64, Dtype::F32, Dtype::Bf16, Dtype::F16] {
            assert_eq!(largest_exponent(dtype, &[0; 72]), Some(f32::NEG_INFINITY));
            for (value, exponent) in cases {
                for at in 0..77 {
                    let each = (0..77).map(|it| if it == at { value } else { 0.3 });
                    let input = Vec::from_iter(each.flat_map(|it| bytes_of(dtype, it)));
                    assert_eq!(largest_exponent(dtype, &input), Some(exponent));
                }
            }
        }
        assert_eq!(largest_exponent(Dtype::I32, &[255; 8]), None);
    }

    #[test]
    fn any_long_run_and_any_column_of_a_large_one_is() {
        const WIDTH: usize = 4096;
        let mut input = vec![0; 2048 * WIDTH];
        for start in (0..input.len() - 2 * STRIDE_BYTES).step_by(100_004) {
            input[start..][..2 * STRIDE_BYTES].fill(255);
            assert_eq!(largest_exponent(Dtype::F32, &input), Some(f32::INFINITY));
            input[start..][..2 * STRIDE_BYTES].fill(0);
        }
        for column in (0..WIDTH).step_by(60) {
            input.chunks_mut(WIDTH).for_each(|row| row[column..][..4].fill(255));
            assert_eq!(largest_exponent(Dtype::F32, &input), Some(f32::INFINITY));
            input.chunks_mut(WIDTH).for_each(|row| row[column..][..4].fill(0));
        }
    }
}
