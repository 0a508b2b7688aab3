//! The local reductions of an all-reduce, on pieces of 64 KiB. Throughput counts the operands at native size.

mod data;

use std::time::Duration;

use criterion::{Criterion, Throughput};
use data::{Data, FLOATS, sum};
use graywire_sum::{Dtype, Isa, Op, Operand, Packing, Reduction, SumMode};

const PIECE_BYTES: usize = 64 << 10;

fn reduces(criterion: &mut Criterion, isa: Isa, packing: Packing, dtype: Dtype, data: Data) {
    let elements = PIECE_BYTES / dtype.bytes();
    let inputs: Vec<_> = (0..16).map(|rank| data.input(dtype, rank, elements)).collect();
    let partials: Vec<_> =
        (0..8).map(|server| data.partial(packing, dtype, 8 * server, 8, elements)).collect();
    let raw: Vec<_> = inputs.iter().map(|input| Operand::Raw(input)).collect();
    let partials: Vec<_> = partials.iter().map(|partial| Operand::Partial(partial)).collect();
    let (exact, ordered) = (sum(dtype, SumMode::Exact), sum(dtype, SumMode::Ordered));
    let average = Reduction { op: Op::Avg, ranks: 24, ..exact };

    let mut group =
        criterion.benchmark_group(format!("{}/{dtype:?}/{data:?}/{packing:?}", isa.name()));
    let mut out = vec![0; 8 * PIECE_BYTES];
    for (name, how, operands) in [
        ("ordered-combine-8-raw", ordered, &raw[..8]),
        ("combine-8-raw", exact, &raw[..8]),
        ("combine-2-partials", exact, &partials[..2]),
        ("finish-8-partials", exact, &partials[..]),
        ("finish-16-raw", exact, &raw[..]),
        ("average-8-partials", average, &partials[..]),
    ] {
        group.throughput(Throughput::BytesDecimal((operands.len() * PIECE_BYTES) as u64));
        group.bench_function(name, |bencher| match name.contains("combine") {
            true => {
                bencher.iter(|| how.combine_on(isa, packing, operands, elements, &mut out).unwrap())
            }
            false => {
                bencher.iter(|| how.finish_on(isa, operands, &mut out[..PIECE_BYTES]).unwrap())
            }
        });
    }
}

/// A server's local reduction when its inputs are in no cache.
fn cold(criterion: &mut Criterion, dtype: Dtype) {
    const PIECES: usize = 1024;

    let elements = PIECE_BYTES / dtype.bytes();
    let inputs: Vec<_> =
        (0..8).map(|rank| Data::Cauchy.input(dtype, rank, elements).repeat(PIECES)).collect();
    let mut group = criterion.benchmark_group(format!("{}/{dtype:?}/Cold", Isa::best().name()));
    group.throughput(Throughput::BytesDecimal(8 * PIECE_BYTES as u64));
    let mut out = vec![0; 8 * PIECE_BYTES];
    let mut starts = (0..PIECES * PIECE_BYTES).step_by(PIECE_BYTES).cycle();
    for (name, mode) in
        [("ordered-combine-8-raw", SumMode::Ordered), ("combine-8-raw", SumMode::Exact)]
    {
        let mut reduce = || {
            let start = starts.next().unwrap();
            let operands: Vec<_> =
                inputs.iter().map(|input| Operand::Raw(&input[start..][..PIECE_BYTES])).collect();
            sum(dtype, mode).combine(Packing::Quick, &operands, elements, &mut out).unwrap()
        };
        group.bench_function(name, |bencher| bencher.iter(&mut reduce));
    }
}

fn main() {
    let mut criterion = Criterion::default()
        .warm_up_time(Duration::from_millis(50))
        .measurement_time(Duration::from_millis(200))
        .sample_size(10)
        .nresamples(2000)
        .configure_from_args();
    cold(&mut criterion, Dtype::Bf16);
    cold(&mut criterion, Dtype::F32);
    for isa in Isa::available() {
        for dtype in FLOATS {
            for data in [Data::Cauchy, Data::Wide] {
                for packing in [Packing::Quick, Packing::Tight] {
                    reduces(&mut criterion, isa, packing, dtype, data);
                }
            }
        }
    }
}
