//! Times the kernel on a GPU, and checks its bytes: `speed FILE`, which holds 8 terms of `bf16`,
//! end to end. The times include the launch, and the copy of its table of jobs.

use std::error::Error;
use std::time::Instant;

use graywire_gpu::{Arena, Batch, Device, Order, Outcome, Place, Work};
use graywire_sum::{Dtype, Op, Operand, Packing, Reduction, SumMode};

const PIECE_BYTES: usize = 64 << 10;
const ROOM_BYTES: usize = 3 * PIECE_BYTES;
const ELEMENTS: usize = PIECE_BYTES / 2;
const SUM: Reduction =
    Reduction { dtype: Dtype::Bf16, op: Op::Sum, mode: SumMode::Exact, ranks: 8 };

fn main() -> Result<(), Box<dyn Error>> {
    let file = std::fs::read(std::env::args().nth(1).ok_or("name the file of terms")?)?;
    let (bytes, pieces) = (file.len() / 8, file.len() / 8 / PIECE_BYTES);
    if pieces == 0 || file.len() != 8 * pieces * PIECE_BYTES {
        return Err("each term must be a whole number of pieces of 64 KiB".into());
    }
    let arena = Arena::new(&Device::open(0)?, 11 * bytes)?;
    let allocate = |bytes| arena.allocate(bytes).expect("the arena is large enough");
    let (terms, out) = (allocate(file.len()), allocate(pieces * ROOM_BYTES));
    arena.write(&terms, &file)?;
    let starts = |piece: usize| (0..8).map(move |term| term * bytes + piece * PIECE_BYTES);

    let mut batch = Batch::new(arena.device(), 8 << 20)?;
    let works = [Work::finish(SUM, ELEMENTS), Work::combine(SUM, ELEMENTS)];
    for (name, work) in ["finish", "combine"].into_iter().zip(works) {
        let order = |piece: usize| {
            let operands = starts(piece).map(|at| terms.part(at, PIECE_BYTES).map(Place::Device));
            let out = out.part(piece * ROOM_BYTES, ROOM_BYTES)?;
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
        let mut expected = vec![0; ROOM_BYTES];
        for (piece, found) in found.chunks(ROOM_BYTES).enumerate() {
            let operands = starts(piece).map(|at| Operand::Raw(&file[at..][..PIECE_BYTES]));
            let operands = Vec::from_iter(operands);
            let length = match name {
                "combine" => SUM.combine(Packing::Tight, &operands, ELEMENTS, &mut expected)?,
                _ => SUM.finish(&operands, &mut expected[..PIECE_BYTES]).map(|_| PIECE_BYTES)?,
            };
            assert!(found[..length] == expected[..length], "the processor's bytes differ");
        }
        times.sort();
        println!("{name}: {:.3?} ({:.3?} to {:.3?})", times[3], times[0], times[6]);
    }
    Ok(())
}
