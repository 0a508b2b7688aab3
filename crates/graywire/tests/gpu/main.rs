//! Real processes that sum in their GPUs' memory. The GPUs are emulated, unless
//! `GRAYWIRE_TEST_GPU=real`, which needs `--skip emulated`.

mod faults;
#[path = "../job/mod.rs"]
mod job;

use std::sync::Arc;
use std::time::Duration;

use graywire::{
    Call, Collective, Communicator, Dtype, Error, GpuBuffers, GpuMemory, Op, Request, Settings,
    SumMode, bf16,
};
use graywire_gpu::Unshared;
use graywire_gpu_emulator::{Condition, set_condition};
use job::{Job, input, sum};

const ELEMENTS: usize = 40_003;

fn on_gpus(servers: &'static [u32]) -> Job {
    graywire_gpu_emulator::install();
    // This program may have been built on another machine.
    let store = "GRAYWIRE_STORE_COMMAND";
    let env = Vec::from_iter(std::env::var(store).map(|command| (store, command)));
    Job { adjust: |settings| settings.gpu_mib = 16, env, ..Job::of(servers) }
}

/// Waits until all of the server's ranks have mapped this rank's arena, which they do apart.
fn mapped(world: &Communicator) -> Arc<GpuMemory> {
    let (gpu, layout) = (world.gpu().unwrap(), world.layout());
    let peers = layout.members_of(layout.server_of(world.rank()));
    while peers.iter().any(|&peer| peer != world.rank() && !gpu.is_mapped_by(peer)) {
        std::thread::sleep(Duration::from_millis(1));
    }
    gpu
}

/// An all-reduce in the memory of `gpu`, or else in the host's.
fn all_reduce(
    world: &Communicator,
    gpu: Option<&Arc<GpuMemory>>,
    call: Call,
    given: &[u8],
) -> Result<Vec<u8>, Error> {
    let Some(gpu) = gpu else {
        let handle = world.submit(Request::Collective(call, Box::new(given.to_vec())));
        return handle.wait().map(|_| handle.take_buffers().unwrap().input().to_vec());
    };
    all_reduce_in(world, &gpu.buffers(given.len()).unwrap(), call, given)
}

fn all_reduce_in(
    world: &Communicator,
    buffers: &GpuBuffers,
    call: Call,
    given: &[u8],
) -> Result<Vec<u8>, Error> {
    let (gpu, mut found) = (world.gpu().unwrap(), given.to_vec());
    let ([input, output], arena) = (buffers.spans(), gpu.arena());
    arena.write(input, given).unwrap();
    let outcome = world.run(Request::Collective(call, Box::new(buffers.clone())));
    arena.read(input, &mut found).unwrap();
    assert!(found == given, "the input has changed");
    arena.read(output, &mut found).unwrap();
    assert_eq!(buffers.has_result(), outcome.is_ok());
    outcome.map(|_| found)
}

fn call(dtype: Dtype, elements: usize) -> Call {
    let collective = Collective::AllReduce;
    Call { collective, elements, dtype, op: Op::Sum, sum: SumMode::Exact, step: None }
}

/// One checked all-reduce on the GPU.
fn step(world: &Communicator, step: u64) -> Result<(), Error> {
    let call = Call { step: Some(step), ..call(Dtype::F32, ELEMENTS) };
    let given = input(world.rank(), step, ELEMENTS);
    let result = all_reduce(world, world.gpu().as_ref(), call, bytemuck::cast_slice(&given))?;
    let expected = sum(world.members(), step, ELEMENTS);
    assert!(result == bytemuck::cast_slice::<_, u8>(&expected), "wrong data in step {step}");
    Ok(())
}

/// Makes calls on random bits, each by `gpu` and then by every rank's processor.
fn compare_with_processors(world: &Communicator, gpu: impl Fn(usize) -> Option<Arc<GpuMemory>>) {
    let mut random = fastrand::Rng::with_seed(world.rank().into());
    let calls = [
        call(Dtype::Bf16, 1),
        call(Dtype::Bf16, 3001),
        call(Dtype::F16, 70_001),
        Call { op: Op::Avg, ..call(Dtype::F32, 999) },
        Call { sum: SumMode::Ordered, ..call(Dtype::Bf16, 200_003) },
        Call { sum: SumMode::Ordered, op: Op::Avg, ..call(Dtype::F32, 77) },
        // The kernel cannot do these.
        call(Dtype::F64, 5000),
        Call { op: Op::Max, ..call(Dtype::I32, 50_000) },
    ];
    for (index, call) in calls.into_iter().enumerate() {
        let mut given = vec![0; call.elements * call.dtype.bytes()];
        random.fill(&mut given);
        let ours = all_reduce(world, gpu(index).as_ref(), call.clone(), &given).unwrap();
        assert!(ours == all_reduce(world, None, call.clone(), &given).unwrap(), "{call:?}");
    }
}

#[test]
fn one_server_has_the_processors_bits() {
    on_gpus(&[4]).run(|world| compare_with_processors(&world, |_| Some(mapped(&world))));
}

#[test]
fn uneven_servers_with_workers_have_the_processors_bits() {
    let adjust = |settings: &mut Settings| (settings.gpu_mib, settings.workers) = (16, Some(3));
    Job { adjust, ..on_gpus(&[3, 2, 1]) }.run(|world| {
        compare_with_processors(&world, |_| Some(mapped(&world)));
        // Only a large call is dealt to workers.
        let (call, given) = (call(Dtype::F32, 1 << 20), input(world.rank(), 0, 1 << 20));
        let result = all_reduce(&world, world.gpu().as_ref(), call, bytemuck::cast_slice(&given));
        assert!(
            result.unwrap() == bytemuck::cast_slice::<_, u8>(&sum(world.members(), 0, 1 << 20))
        );
    });
}

#[test]
fn a_rank_may_use_the_hosts_memory_for_any_call_or_for_all() {
    let adjust = |settings: &mut Settings| {
        // Rank 1 asks for no arena, and rank 2 for more than any GPU has.
        settings.gpu_mib = [16, 0, u32::MAX, 16, 16, 16][settings.rank as usize];
    };
    Job { adjust, ..on_gpus(&[4, 2]) }.run(|world| {
        assert_eq!(world.gpu().is_none(), [1, 2].contains(&world.rank()));
        let is_turn = |call: usize| !(call + world.rank() as usize).is_multiple_of(4);
        compare_with_processors(&world, |call| world.gpu().filter(|_| is_turn(call)));
    });
}

#[test]
fn emulated_gpus_that_cannot_map_each_other_go_by_the_host() {
    let job = on_gpus(&[3, 2]);
    set_condition(Condition::Isolated);
    job.run(|world| {
        compare_with_processors(&world, |_| world.gpu());
        assert!(!(0..5).any(|peer| world.gpu().unwrap().is_mapped_by(peer)));
    });
}

/// As when a heap or its table of annexes is full.
#[test]
fn an_input_whose_offers_have_no_annex_goes_by_the_host() {
    on_gpus(&[3]).run(|world| {
        let (gpu, given) = (mapped(&world), input(world.rank(), 0, ELEMENTS));
        let buffers = GpuBuffers::new(gpu.arena(), Arc::new(Unshared), 4 * ELEMENTS).unwrap();
        let call = call(Dtype::F32, ELEMENTS);
        let result = all_reduce_in(&world, &buffers, call, bytemuck::cast_slice(&given)).unwrap();
        assert!(result == bytemuck::cast_slice::<_, u8>(&sum(world.members(), 0, ELEMENTS)));
        // The test itself reads the input and the output.
        assert!(gpu.arena().device().traffic().to_host >= 3 * 4 * ELEMENTS);
    });
}

#[test]
fn only_a_share_of_the_tensor_crosses_to_the_host_and_back() {
    const BYTES: usize = 1 << 20;
    on_gpus(&[8, 8]).run(|world| {
        let (gpu, mut random) = (mapped(&world), fastrand::Rng::with_seed(world.rank().into()));
        let normal = |_| bf16::from_f32((0..12).map(|_| random.f32() - 0.5).sum());
        let given = Vec::from_iter((0..BYTES / 2).map(normal));
        let call = call(Dtype::Bf16, given.len());
        all_reduce(&world, Some(&gpu), call, bytemuck::cast_slice(&given)).unwrap();
        // The test itself writes the input, and reads that and the output.
        let traffic = gpu.arena().device().traffic();
        let moved = [traffic.to_device - BYTES, traffic.to_host - 2 * BYTES];
        let shares = moved.map(|bytes| bytes as f64 / BYTES as f64);
        assert!(shares.iter().all(|share| (0.1..0.3).contains(share)), "{shares:?}");
        // A rank that has exited takes its arena with it, and its results then come by the host.
        world.barrier().unwrap();
    });
}
