//! What every `Compute` promises the engine.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::compute::Compute;
use graywire_engine::compute::contract::{self, Rig};
use graywire_engine::{Buffers, PrivateHeap};
use graywire_gpu::{Gpu, GpuBuffers, Unshared};

use crate::{ARENA, download};

struct Bench {
    gpu: Gpu,
    is_on_device: bool,
}

impl Rig for Bench {
    fn compute(&mut self) -> &mut dyn Compute {
        // The contract's clock gains up to this much with each look, and must not outrun the GPU's.
        std::thread::sleep(Duration::from_millis(1));
        &mut self.gpu
    }

    fn buffers(&mut self, contents: &[u8]) -> Box<dyn Buffers> {
        if !self.is_on_device {
            return Box::new(contents.to_vec());
        }
        let buffers = GpuBuffers::new(&ARENA, Arc::new(Unshared), contents.len()).unwrap();
        ARENA.write(buffers.spans()[0], contents).unwrap();
        Box::new(buffers)
    }

    fn contents(&mut self, buffers: Box<dyn Buffers>) -> Vec<u8> {
        match (buffers as Box<dyn Any>).downcast::<GpuBuffers>() {
            Ok(buffers) => download(buffers.spans()[usize::from(buffers.has_result())]),
            Err(buffers) => *buffers.downcast().unwrap(),
        }
    }
}

#[test]
fn a_gpu_keeps_the_contract_with_either_kind_of_memory() {
    for is_on_device in [true, false] {
        let gpu = Gpu::new(&ARENA, Arc::new(PrivateHeap), Arc::new(Unshared)).unwrap();
        contract::check(Bench { gpu, is_on_device });
    }
}
