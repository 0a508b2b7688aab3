//! Inputs that differ for every rank and call, and results that are cheap to check in full.
//!
//! Every input is a rotation of one table of prime length, so every result is a rotation of one table
//! too. Floats have full 24-bit mantissas, spread over 16 binades: wide enough that sums round, and
//! narrow enough that `f64` holds the true sum of 4,096 of them.

use graywire::{Element, Op, SumMode, bf16, f16};

const PERIOD: usize = 65_521;
const RANK_STRIDE: usize = 7_919;
const CALL_STRIDE: usize = 104_729;

/// An element that can be checked by way of `f64`.
pub trait Number: Element {
    /// The most that one rounding can change a value by, as a fraction; zero for integers.
    const ROUNDOFF: f64;
    /// The nearest value of this type.
    fn narrow(value: f64) -> Self;
    /// The same value.
    fn widen(self) -> f64;
}

macro_rules! numbers {
    ($($type:ty: $roundoff:expr, $narrow:expr, $widen:expr;)*) => {$(
        impl Number for $type {
            const ROUNDOFF: f64 = $roundoff;
            fn narrow(value: f64) -> Self { $narrow(value) }
            fn widen(self) -> f64 { $widen(self) }
        }
    )*};
}
numbers! {
    i8: 0.0, |x| x as i64 as i8, f64::from;
    u8: 0.0, |x| x as i64 as u8, f64::from;
    i32: 0.0, |x| x as i64 as i32, f64::from;
    i64: 0.0, |x| x as i64, |x| x as f64;
    f16: 1.0 / 2048.0, f16::from_f64, f16::to_f64;
    bf16: 1.0 / 256.0, bf16::from_f64, bf16::to_f64;
    f32: f32::EPSILON as f64 / 2.0, |x| x as f32, f64::from;
    f64: f64::EPSILON / 2.0, f64::from, f64::from;
}

/// Where a run of a result comes from.
#[derive(Clone, Copy)]
pub enum Source {
    /// This rank's input.
    Rank(u32),
    /// The reduction of all inputs.
    Everyone,
}

/// One period of the inputs, and of their reduction.
pub struct Tables<T> {
    inputs: Vec<T>,
    /// The true reduction at each place, and how far from it a result may be.
    reduced: Vec<(f64, f64)>,
}

impl<T: Number> Tables<T> {
    /// The tables for a job of so many `ranks`.
    pub fn new(ranks: u32, op: Op, sum: SumMode) -> Self {
        let inputs: Vec<T> = (0..PERIOD as u64).map(|index| draw(index, op)).collect();
        let terms = Vec::from_iter(inputs.iter().map(|it| it.widen()));
        let magnitudes = Vec::from_iter(terms.iter().map(|it| it.abs()));
        let magnitudes = over_ranks(&magnitudes, ranks, |a, b| a + b);
        let truths = match op {
            Op::Product => over_ranks(&terms, ranks, |a, b| a * b),
            Op::Min => over_ranks(&terms, ranks, f64::min),
            Op::Max => over_ranks(&terms, ranks, f64::max),
            _ => over_ranks(&terms, ranks, |a, b| a + b),
        };
        let reduce = |place: usize| {
            let divisor = if op == Op::Avg { ranks.into() } else { 1.0 };
            let truth = truths[place] / divisor;
            let rounded = T::narrow(truth).widen();
            match (op, sum) {
                (Op::Sum | Op::Avg, SumMode::Ordered) if T::ROUNDOFF > 0.0 => {
                    (truth, T::ROUNDOFF * f64::from(ranks) * magnitudes[place] / divisor)
                }
                // `narrow` may round twice, so a result that is nearer than its own is right too.
                _ if T::ROUNDOFF > 0.0 => (truth, (rounded - truth).abs()),
                _ => (rounded, 0.0),
            }
        };
        Self { reduced: (0..PERIOD).map(reduce).collect(), inputs }
    }

    /// Writes `rank`'s input for `call`.
    pub fn fill(&self, rank: u32, call: usize, input: &mut [T]) {
        let (tail, head) = self.inputs.split_at(start(Source::Rank(rank), call, 0));
        for period in input.chunks_mut(PERIOD) {
            let (first, second) = period.split_at_mut(head.len().min(period.len()));
            first.copy_from_slice(&head[..first.len()]);
            second.copy_from_slice(&tail[..second.len()]);
        }
    }

    /// How many elements of `result` differ from `source`'s input for `call`, from `first` on.
    pub fn count_wrong(&self, source: Source, call: usize, first: usize, result: &[T]) -> usize {
        let start = start(source, call, first);
        let is_right = |place: usize, found: f64| match source {
            Source::Rank(_) => found == self.inputs[place].widen(),
            Source::Everyone => (found - self.reduced[place].0).abs() <= self.reduced[place].1,
        };
        let count = |period: &[T]| {
            let places = (start..PERIOD).chain(0..start);
            places.zip(period).filter(|&(place, found)| !is_right(place, found.widen())).count()
        };
        // A period that has the first one's bytes has its errors too, and bytes compare far quicker.
        let model = &result[..result.len().min(PERIOD)];
        let (bytes, errors) = (bytemuck::cast_slice::<T, u8>, count(model));
        let periods = result.chunks(PERIOD);
        periods.map(|it| if bytes(it) == bytes(model) { errors } else { count(it) }).sum()
    }
}

/// Combines the `terms` that all ranks have at each place, by doubling, as a power is computed.
fn over_ranks(terms: &[f64], ranks: u32, combine: impl Fn(f64, f64) -> f64 + Copy) -> Vec<f64> {
    if ranks < 2 {
        return terms.to_vec();
    }
    let join = |first: &[f64], count: u32, rest: &[f64]| {
        let (tail, head) = rest.split_at(count as usize * RANK_STRIDE % PERIOD);
        Vec::from_iter(first.iter().zip([head, tail].concat()).map(|(&a, b)| combine(a, b)))
    };
    let half = over_ranks(terms, ranks / 2, combine);
    let even = join(&half, ranks / 2, &half);
    if ranks.is_multiple_of(2) { even } else { join(&even, ranks - 1, terms) }
}

fn start(source: Source, call: usize, first: usize) -> usize {
    let rank = if let Source::Rank(rank) = source { rank as usize } else { 0 };
    (first + rank * RANK_STRIDE + call * CALL_STRIDE) % PERIOD
}

fn draw<T: Number>(index: u64, op: Op) -> T {
    let bits = (index + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let bits = (bits ^ bits >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 32;
    let sign = if bits & 1 == 0 { 1.0 } else { -1.0 };
    T::narrow(match op {
        // Any other product of many ranks would overflow.
        Op::Product if T::DTYPE == graywire::Dtype::U8 => (bits % 8).min(1) as f64,
        Op::Product => sign,
        _ if T::ROUNDOFF == 0.0 => (bits % 7) as f64,
        _ => sign * ((bits >> 8 | 1 << 23) << (bits >> 1 & 15)) as f64 / (1_u64 << 35) as f64,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubling_gives_the_plain_sum() {
        let terms = Vec::from_iter((0..PERIOD as u64).map(|it| draw::<f64>(it, Op::Sum)));
        for ranks in [1, 2, 3, 7, 24, 4088, 4096] {
            let sums = over_ranks(&terms, ranks, |a, b| a + b);
            for place in (0..PERIOD).step_by(97) {
                let each = (0..ranks).map(|it| terms[start(Source::Rank(it), 0, place)]);
                assert_eq!(sums[place], each.sum::<f64>());
            }
        }
    }

    #[test]
    fn an_exact_sum_that_is_one_bit_off_is_wrong() {
        let tables = Tables::<f32>::new(3, Op::Sum, SumMode::Exact);
        let inputs = [0, 1, 2].map(|rank| {
            let mut input = vec![0.0; 100_000];
            tables.fill(rank, 9, &mut input);
            input
        });
        let total = |at: usize| inputs.iter().map(|input| f64::from(input[at])).sum::<f64>() as f32;
        let mut result: Vec<_> = (5..100_000).map(total).collect();
        assert_eq!(tables.count_wrong(Source::Everyone, 9, 5, &result), 0);
        result[70_000] = result[70_000].next_up();
        result[1] = f32::NAN;
        assert_eq!(tables.count_wrong(Source::Everyone, 9, 5, &result), 2);
    }
}
