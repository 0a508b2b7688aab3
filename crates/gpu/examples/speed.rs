//! Times the kernel on a GPU, on 8 terms of normally distributed `bf16`: `speed [MIB]`, by default
//! 256 MiB a term. The times include the launch, and the copy of its table of jobs.

use std::error::Error;
use std::time::Instant;

use graywire_gpu::{Arena, Batch, Device, Order, Outcome, Place, Work};
use graywire_sum::{Dtype, Op, Operand, Packing, Reduction, SumMode};

const PIECE_BYTES: usize = 64 << 10;
const ELEMENTS: usize = PIECE_BYTES / 2;
const SUM: Reduction =
    Reduction { dtype: Dtype::Bf16, op: Op::Sum, mode: SumMode::Exact, ranks: 8 };

fn main() -> Result<(), Box<dyn Error>> {
    let bytes: usize = std::env::args().nth(1).map_or(Ok(256), |mib| mib.parse::<usize>())? << 20;
    let (arena, pieces) = (Arena::new(&Device::open(0)?, 10 * bytes)?, bytes / PIECE_BYTES);
    let normal =
        |_| half::bf16::from_f32((0..12).map(|_| fastrand::f32() - 0.5).sum()).to_le_bytes();
    let samples = [(); 8].map(|()| Vec::from_iter((0..ELEMENTS).flat_map(normal)));
    let allocate = |bytes| arena.allocate(bytes).expect("the arena is large enough");
    let (terms, out) = ([bytes; 8].map(allocate), allocate(2 * bytes));
    for (term, sample) in terms.iter().zip(&samples) {
        arena.write(term, &sample.repeat(pieces))?;
    }
    let operands = samples.each_ref().map(|sample| Operand::Raw(sample));
    let (mut result, mut partial) = (vec![0; PIECE_BYTES], vec![0; 2 * PIECE_BYTES]);
    SUM.finish(&operands, &mut result)?;
    let length = SUM.combine(Packing::Tight, &operands, ELEMENTS, &mut partial)?;

    let mut batch = Batch::new(arena.device(), 8 << 20)?;
    let trials = [
        ("finish", Work::finish(SUM, ELEMENTS), &result[..]),
        ("combine", Work::combine(SUM, ELEMENTS), &partial[..length]),
    ];
    for (name, work, expected) in trials {
        let order = |piece: usize| {
            let operands =
                terms.iter().map(|it| it.part(piece * PIECE_BYTES, PIECE_BYTES).map(Place::Device));
            let out = out.part(piece * expected.len(), expected.len())?;
            Some(Order::kept(work?, operands.collect::<Option<_>>()?, out))
        };
        let mut times = Vec::new();
        for _ in 0..7 {
            assert!((0..pieces).all(|piece| order(piece).is_some_and(|it| batch.push(&it))));
            let start = Instant::now();
            let outcomes = batch.run()?;
            times.push(start.elapsed());
            assert!(outcomes.iter().all(|it| matches!(it, Outcome::Made(_))));
        }
        let mut found = vec![0; out.bytes()];
        arena.read(&out, &mut found)?;
        assert!(found.starts_with(&expected.repeat(pieces)), "the processor's bytes differ");
        times.sort();
        println!("{name}: {:.3?} ({:.3?} to {:.3?})", times[3], times[0], times[6]);
    }
    Ok(())
}
