//! Prints GB/s of operands, at native size and in cache, for each kind of data and local reduction.
//! Arguments choose the rows: `speeds avx512 Bf16` prints those whose names have both words.

#[path = "../benches/data/mod.rs"]
mod data;

use std::time::Instant;

use data::Data::{Binades, Cauchy, Every, Masked, Normal, Scaled, Wide};
use data::{Data, FLOATS, sum};
use graywire_sum::{Dtype, Isa, Op, Operand, Packing, Reduction, SumMode};

const PIECE_BYTES: usize = 64 << 10;
const COLUMNS: &str =
    "ord4 fin2 fin4 fin8 fin32 avg6 com2 com4 com8 tig4 f2x4 f8x8 c2x4 t2x4 pla4 p2x4 pla8 8+p 8+q";

/// The median of many short runs, which leaves out those that were interrupted.
fn speed(operands: usize, mut work: impl FnMut()) -> f64 {
    let mut seconds = [(); 61].map(|()| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64()
    });
    seconds.sort_by(f64::total_cmp);
    (operands * PIECE_BYTES) as f64 / seconds[seconds.len() / 2] / 1e9
}

/// One figure for each of [`COLUMNS`]: `fin4` finishes four raw operands, `com4` combines them and
/// `tig4` does so tightly. `f2x4` finishes two partials of four, `c2x4` combines them, and `t2x4`
/// finishes tight ones. `pla4` and `p2x4` write and finish plain ones. On two servers of eight ranks,
/// one does `pla8` or `com8`, and the other finishes that with eight raw operands: `8+p` or `8+q`.
fn row(isa: Isa, dtype: Dtype, data: Data) -> Vec<f64> {
    let elements = PIECE_BYTES / dtype.bytes();
    let inputs: Vec<_> = (0..32).map(|rank| data.input(dtype, rank, elements)).collect();
    let raw: Vec<_> = inputs.iter().map(|input| Operand::Raw(input)).collect();
    let shapes = [
        (Packing::Quick, 2, 4),
        (Packing::Quick, 8, 8),
        (Packing::Tight, 2, 4),
        (Packing::Plain, 2, 4),
        (Packing::Plain, 2, 8),
    ];
    let partials = shapes.map(|(packing, hosts, ranks)| {
        let partial = |host| data.partial(packing, dtype, ranks * host, ranks, elements);
        (0..hosts).map(partial).collect::<Vec<_>>()
    });
    let [two, eight, tight, plain, plain_eight] =
        partials.each_ref().map(|it| it.iter().map(|it| Operand::Partial(it)).collect::<Vec<_>>());
    let [with_plain, with_quick] = [&plain_eight, &eight].map(|it| [&raw[..8], &it[1..2]].concat());
    let exact = sum(dtype, SumMode::Exact);
    let cases = [
        (sum(dtype, SumMode::Ordered), None, &raw[..4]),
        (exact, None, &raw[..2]),
        (exact, None, &raw[..4]),
        (exact, None, &raw[..8]),
        (exact, None, &raw[..]),
        (Reduction { op: Op::Avg, ranks: 6, ..exact }, None, &raw[..6]),
        (exact, Some(Packing::Quick), &raw[..2]),
        (exact, Some(Packing::Quick), &raw[..4]),
        (exact, Some(Packing::Quick), &raw[..8]),
        (exact, Some(Packing::Tight), &raw[..4]),
        (exact, None, &two),
        (exact, None, &eight),
        (exact, Some(Packing::Quick), &two),
        (exact, None, &tight),
        (exact, Some(Packing::Plain), &raw[..4]),
        (exact, None, &plain),
        (exact, Some(Packing::Plain), &raw[..8]),
        (exact, None, &with_plain),
        (exact, None, &with_quick),
    ];
    let mut out = vec![0; 32 * PIECE_BYTES];
    let measure = |(how, packing, operands): (Reduction, _, &[Operand<'_>])| {
        speed(operands.len(), || match packing {
            Some(it) => drop(how.combine_on(isa, it, operands, elements, &mut out).unwrap()),
            None => how.finish_on(isa, operands, &mut out[..PIECE_BYTES]).unwrap(),
        })
    };
    cases.into_iter().map(measure).collect()
}

fn main() {
    let words: Vec<_> = std::env::args().skip(1).collect();
    println!("{:20}{}", "", COLUMNS.split(' ').map(|it| format!("{it:>6}")).collect::<String>());
    for isa in Isa::available() {
        for dtype in FLOATS {
            for data in [Normal, Cauchy, Scaled, Masked, Binades, Wide, Every] {
                let name = format!("{} {dtype:?} {data:?}", isa.name());
                if words.iter().all(|word| name.contains(word)) {
                    let cells = row(isa, dtype, data).into_iter().map(|it| format!("{it:6.1}"));
                    println!("{name:20}{}", cells.collect::<String>());
                }
            }
        }
    }
}
