//! The kernel against `graywire-sum`, on the emulator or, with `GRAYWIRE_TEST_GPU=real`, on a GPU.

mod compute;
mod data;
mod hostile;
mod sums;

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use graywire_gpu::{Arena, Batch, Device, Order, Outcome, Place, Span, Work};
use graywire_sum::{Malformed, Operand, Packing, Reduction};

const PACKINGS: [Packing; 3] = [Packing::Plain, Packing::Quick, Packing::Tight];

static ARENA: LazyLock<Arc<Arena>> = LazyLock::new(|| {
    graywire_gpu_emulator::install();
    Arena::new(&Device::open(0).unwrap(), 256 << 20).unwrap()
});

/// How many times more data a test takes, since a GPU has the time.
fn scale() -> usize {
    if graywire_gpu_emulator::is_real() { 16 } else { 1 }
}

/// A copy of `bytes` on the device, so far from an aligned address.
fn upload(bytes: &[u8], offset: usize) -> Span {
    let span = ARENA.allocate(offset + bytes.len()).unwrap().part(offset, bytes.len()).unwrap();
    ARENA.write(&span, bytes).unwrap();
    span
}

fn download(span: &Span) -> Vec<u8> {
    let mut bytes = vec![0; span.bytes()];
    ARENA.read(span, &mut bytes).unwrap();
    bytes
}

/// One local reduction. It finishes unless it has a packing, which only the processor heeds.
#[derive(Clone, Copy, Debug)]
struct Fold {
    reduction: Reduction,
    elements: usize,
    packing: Option<Packing>,
}

impl Fold {
    fn by_processor(self, operands: &[Bytes]) -> Result<Bytes, Malformed> {
        let Self { reduction, elements, packing } = self;
        let operands = Vec::from_iter(operands.iter().map(|it| Operand::Partial(it)));
        let mut out = vec![0; elements * reduction.dtype.bytes()];
        match packing {
            None => reduction.finish(&operands, &mut out)?,
            Some(packing) => {
                out = vec![0; reduction.combine(packing, &operands, elements, &mut [])?];
                reduction.combine(packing, &operands, elements, &mut out)?;
            }
        }
        Ok(out.into())
    }

    fn by_kernel(self, batch: &mut Batch, operands: &[Bytes]) -> Result<Bytes, Malformed> {
        let mut order =
            Order::fetched(self.work(), operands.iter().cloned().map(Place::Host).collect());
        loop {
            assert!(batch.push(&order));
            match batch.run().unwrap()[0] {
                Outcome::Made(bytes) => return Ok(Bytes::copy_from_slice(bytes)),
                Outcome::Malformed => return Err(Malformed),
                Outcome::NeedsRoom(room) => order.room = room,
            }
        }
    }

    fn work(self) -> Work {
        match self.packing {
            None => Work::finish(self.reduction, self.elements).unwrap(),
            Some(_) => Work::combine(self.reduction, self.elements).unwrap(),
        }
    }

    fn packed(self, packing: Packing) -> Self {
        Self { packing: Some(packing), ..self }
    }
}

fn batch() -> Batch {
    Batch::new(ARENA.device(), scale() * (2 << 20)).unwrap()
}
