//! Ranks that are killed or paused, and GPUs that are stuck or fail.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{sleep, spawn};
use std::time::Duration;

use graywire::{
    Buffers, Communicator, DeviceMemory, Dtype, Error, Event, GpuBuffers, GpuMemory, Request,
};
use graywire_gpu_emulator::{Condition, set_condition};
use parking_lot::Mutex;

use crate::job::{Job, die, input, pause, sum};
use crate::{ELEMENTS, call, mapped, on_gpus, step};

type Fault = fn();

/// Runs `fault` at a random point of this rank's next step or two. One step is timed first.
fn strike_soon(world: &Communicator, next: u64, fault: Option<Fault>) -> Result<(), Error> {
    let start = std::time::Instant::now();
    step(world, next)?;
    if let Some(fault) = fault {
        let delay = start.elapsed().mul_f64(2.0 * fastrand::f64());
        spawn(move || (sleep(delay), fault()));
    }
    Ok(())
}

#[test]
fn ranks_that_are_killed_at_any_point_spoil_no_sum_and_are_replaced() {
    const VICTIMS: [u32; 3] = [1, 4, 0];
    /// Each victim's steps start at a multiple of this.
    const ROUND_STEPS: u64 = 1 << 32;
    on_gpus(&[3, 2, 1]).run(|world| {
        let own_round = VICTIMS.iter().position(|&it| it == world.rank() && world.is_replacement());
        for round in own_round.map_or(0, |it| it + 1)..=VICTIMS.len() {
            let first = round as u64 * ROUND_STEPS;
            if own_round.is_some_and(|it| it + 1 == round) {
                world.resync_at(first).unwrap();
                agree(&world, None);
            }
            mapped(&world);
            let Some(&victim) = VICTIMS.get(round) else { return step(&world, first).unwrap() };
            let (mut next, fault) = (first, (victim == world.rank()).then_some(die as Fault));
            let mut outcome = strike_soon(&world, next, fault);
            while outcome.is_ok() {
                next += 1;
                outcome = step(&world, next);
            }
            assert!(
                matches!(outcome, Err(Error::Failed { step, .. }) if step == next),
                "{outcome:?}"
            );
            world.resync_at(first + ROUND_STEPS).unwrap();
            agree(&world, Some(next as i64));
        }
    });
}

/// Checks that all the ranks that give a `value` give the same.
fn agree(world: &Communicator, value: Option<i64>) {
    let mut values = vec![0; world.size() as usize];
    world.all_gather(&[value.unwrap_or(-1)], &mut values).unwrap();
    values.retain(|&it| it >= 0);
    assert!(values.iter().all(|&it| it == values[0]), "{values:?}");
}

#[test]
fn ranks_that_are_paused_at_any_point_spoil_no_sum_and_keep_no_memory() {
    Job { pause: Duration::from_millis(50), ..on_gpus(&[3, 2]) }.run(|world| {
        let gpu = mapped(&world);
        for next in 0..15 {
            let is_victim = next % 5 == u64::from(world.rank());
            strike_soon(&world, next, is_victim.then_some(pause)).unwrap();
        }
        await_empty_arenas(&world, &gpu);
    });
}

/// Neighbours return what they have borrowed along with their later messages.
fn await_empty_arenas(world: &Communicator, gpu: &GpuMemory) {
    let mut are_empty = [0];
    while are_empty == [0] {
        are_empty = [gpu.arena().allocate(gpu.arena().whole().bytes()).is_some().into()];
        world.all_reduce::<u8>(&mut are_empty, graywire::Op::Min).unwrap();
    }
}

/// Rank 2 has a `fault` in step 1, which it can `end` only once that step has failed.
fn fail_and_recover(job: Job, fault: fn(&Communicator), end: Fault) {
    job.run(|world| {
        let gpu = mapped(&world);
        step(&world, 0).unwrap();
        if world.rank() == 2 {
            fault(&world);
        }
        match step(&world.with_deadline(Duration::from_secs(2)), 1) {
            Err(Error::Failed { step: 1, committed: 1, .. } | Error::Fenced { step: 1 }) => end(),
            other => panic!("{other:?}"),
        }
        assert_eq!(world.recover(), Ok(1));
        assert!(world.acknowledge().unwrap().iter().all(|call| call.committed == Some(false)));
        step(&world, 2).unwrap();
        await_empty_arenas(&world, &gpu);
    });
}

#[test]
fn a_pause_past_the_deadline_fails_the_step_everywhere() {
    let pause_in_call = |world: &Communicator| {
        world.observe(|_, event| {
            if matches!(event, Event::Called { step: 1, .. }) {
                pause();
            }
        });
    };
    fail_and_recover(
        Job { pause: Duration::from_secs(5), ..on_gpus(&[3, 2]) },
        pause_in_call,
        || (),
    );
}

#[test]
fn an_emulated_gpu_that_is_stuck_holds_no_rank_past_the_deadline() {
    let stick = |_: &_| set_condition(Condition::Stuck);
    fail_and_recover(on_gpus(&[3, 2]), stick, || set_condition(Condition::Healthy));
}

/// Buffers that run a `fault` between their call's commit and the gathering of its result, which
/// is when the engine next asks for their device once the result is held.
struct Ambush {
    buffers: GpuBuffers,
    is_held: Arc<AtomicBool>,
    fault: Arc<Mutex<Option<Fault>>>,
}

impl Buffers for Ambush {
    fn input(&self) -> &[u8] {
        self.buffers.input()
    }

    fn output(&mut self) -> &mut [u8] {
        self.buffers.output()
    }

    fn lengths(&mut self) -> [usize; 2] {
        self.buffers.lengths()
    }

    fn device(&self) -> Option<Arc<dyn DeviceMemory>> {
        self.fault.lock().take_if(|_| self.is_held.load(SeqCst)).inspect(|fault| fault());
        self.buffers.device()
    }
}

/// Takes step 0 with such a `fault`, and returns the result if the GPU has gathered that.
fn ambushed_step(world: &Communicator, gpu: &Arc<GpuMemory>, fault: Fault) -> Option<Vec<f32>> {
    let (buffers, mut data) =
        (gpu.buffers(4 * ELEMENTS).unwrap(), input(world.rank(), 0, ELEMENTS));
    let (is_held, fault) = (Arc::<AtomicBool>::default(), Arc::new(Mutex::new(Some(fault))));
    let ambush =
        Ambush { buffers: buffers.clone(), is_held: is_held.clone(), fault: fault.clone() };
    world
        .observe(move |_, event| _ = is_held.fetch_or(matches!(event, Event::Held { .. }), SeqCst));
    gpu.arena().write(buffers.spans()[0], bytemuck::cast_slice(&data)).unwrap();
    let call = graywire::Call { step: Some(0), ..call(Dtype::F32, ELEMENTS) };
    world.run(Request::Collective(call, Box::new(ambush))).unwrap();
    assert!(fault.lock().is_none(), "there was no fault");
    gpu.arena().read(buffers.spans()[1], bytemuck::cast_slice_mut(&mut data)).unwrap();
    buffers.has_result().then_some(data)
}

/// A rank of the first server that no other rank's commit waits for.
const LAGGARD: u32 = 2;

/// That rank has a `delay` before it gathers. Meanwhile its neighbours reuse all of their arenas
/// that they can, while they run or once they have stopped, or else they are killed.
fn gather_late(delay: Fault) {
    Job { pause: Duration::from_secs(2), replaces: false, ..on_gpus(&[4, 1, 1]) }.run(|world| {
        let gpu = mapped(&world);
        if world.rank() == LAGGARD {
            let expected = sum(world.members(), 0, ELEMENTS);
            return assert!(ambushed_step(&world, &gpu, delay) == Some(expected));
        }
        step(&world, 0).unwrap();
        match world.rank() {
            1 => world.abort(),
            3 => die(),
            _ => {}
        }
        for _ in 0..20 {
            const BYTES: usize = 256 << 10;
            let spans = Vec::from_iter(std::iter::from_fn(|| gpu.arena().allocate(BYTES)));
            spans.iter().for_each(|span| gpu.arena().write(span, &[0xff; BYTES]).unwrap());
            sleep(Duration::from_millis(50));
        }
        // The arena of a neighbour that has left is not read, so one neighbour stays.
        while world.rank() == 0 && !world.snapshot().unwrap().exited.contains(&LAGGARD) {
            sleep(Duration::from_millis(10));
        }
    });
}

#[test]
fn a_rank_that_is_paused_after_the_commit_has_its_result_whatever_its_neighbours_do() {
    gather_late(pause);
}

#[test]
fn so_has_a_rank_whose_emulated_gpu_is_stuck() {
    gather_late(|| {
        set_condition(Condition::Stuck);
        spawn(|| (sleep(Duration::from_secs(2)), set_condition(Condition::Healthy)));
    });
}

#[test]
fn an_emulated_gpu_that_fails_after_the_commit_claims_no_result() {
    on_gpus(&[4, 1, 1]).run(|world| {
        let (gpu, fail) = (mapped(&world), || set_condition(Condition::Failed));
        match world.rank() {
            LAGGARD => assert!(ambushed_step(&world, &gpu, fail).is_none()),
            _ => step(&world, 0).unwrap(),
        }
    });
}
