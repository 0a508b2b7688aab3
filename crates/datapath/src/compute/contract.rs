//! What every [`Compute`] promises the engine, as one test that each implementation runs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Action;
use graywire_sum::{Dtype, Op, Operand, Packing, Reduction, SumMode};
use graywire_wire::Time;

use super::{Compute, DeviceMemory, Finished, Halt, Job, JobId, Product, Purpose, Source};
use crate::loan::Loan;
use crate::{Buffers, GroupId};

/// The longest that any job may take, by the clock that the test gives.
const PATIENCE: Duration = Duration::from_secs(60);

/// An implementation, and the kind of memory that it works on.
pub trait Rig {
    /// The implementation.
    fn compute(&mut self) -> &mut dyn Compute;

    /// Buffers that work in place, and hold these bytes.
    fn buffers(&mut self, contents: &[u8]) -> Box<dyn Buffers>;

    /// What such buffers hold now.
    fn contents(&mut self, buffers: Box<dyn Buffers>) -> Vec<u8>;
}

/// Tests each promise.
///
/// # Panics
/// If a promise is broken.
pub fn check(rig: impl Rig) {
    let mut trial = Trial { rig, now: Time::ZERO, device: None };
    for dtype in [Dtype::Bf16, Dtype::F16, Dtype::F32, Dtype::F64, Dtype::I32] {
        for (op, mode) in [(Op::Sum, SumMode::Exact), (Op::Avg, SumMode::Ordered)] {
            for elements in [1, 31, 4099] {
                trial.sums_have_the_processors_bits(
                    Reduction { dtype, op, mode, ranks: 3 },
                    elements,
                );
            }
        }
    }
    trial.a_source_that_does_not_fit_is_refused();
    trial.a_recalled_input_is_left_alone();
    trial.a_result_is_whole_when_its_buffers_return();
}

const BYTES: Reduction =
    Reduction { dtype: Dtype::U8, op: Op::Max, mode: SumMode::Exact, ranks: 2 };

fn noise(bytes: usize, seed: u64) -> Vec<u8> {
    (0..bytes as u64)
        .map(|at| ((at + seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
}

fn plain(bytes: &[u8]) -> Source {
    Source::Piece(Product { bytes: Bytes::copy_from_slice(bytes), partial: false })
}

struct Trial<R> {
    rig: R,
    now: Time,
    /// That of the latest loan.
    device: Option<Arc<dyn DeviceMemory>>,
}

impl<R: Rig> Trial<R> {
    fn sums_have_the_processors_bits(&mut self, reduction: Reduction, elements: usize) {
        let bytes = elements * reduction.dtype.bytes();
        let (input, [second, third]) = (noise(2 * bytes, 1), [7, 90].map(|it| noise(bytes, it)));
        let mut loan = self.lend(&input);
        let own = || Source::Input(loan.claim().clone(), bytes..2 * bytes);
        let mut expected = vec![0; bytes];
        let operands = [&input[bytes..], &second, &third].map(Operand::Raw);
        reduction.finish(&operands, &mut expected).expect("the operands fit");

        let jobs = vec![
            (Action::Copy, vec![own()]),
            (Action::Combine, vec![own(), plain(&second)]),
            (Action::Finish, vec![own(), plain(&second), plain(&third)]),
        ];
        let made = self.run(reduction, elements, jobs).into_iter().map(|it| it.expect("it fits"));
        let [copy, partial, whole] = Vec::from_iter(made).try_into().expect("there were three");
        assert!(copy.bytes == input[bytes..] && !copy.partial, "a copy differs");
        assert!(whole.bytes == expected && !whole.partial, "{reduction:?} has other bits");
        // A partial sum goes to other ranks, which may add it on the processor.
        let mut by_steps = [vec![0; bytes], vec![0; bytes]];
        let mut reference = vec![0; 40 * bytes + 4096];
        let length = reduction.combine(Packing::Quick, &operands[..2], elements, &mut reference);
        let partials = [&partial.bytes[..], &reference[..length.expect("the operands fit")]];
        for (partial, out) in partials.into_iter().zip(&mut by_steps) {
            let operands = [Operand::Partial(partial), operands[2]];
            reduction.finish(&operands, out).expect("a partial sum has the common format");
        }
        assert!(partial.partial && by_steps[0] == by_steps[1], "a partial sum differs");
        let jobs = vec![(Action::Finish, vec![Source::Piece(partial), plain(&third)])];
        let last = self.run(reduction, elements, jobs).remove(0).expect("it fits");
        assert!(last.bytes == by_steps[1], "a sum of a partial sum differs");

        let buffers = loan.recall().expect("every job has let go of the input before its end");
        assert!(self.rig.contents(buffers) == input, "a job changed its input");
    }

    fn a_source_that_does_not_fit_is_refused(&mut self) {
        let loan = self.lend(&[0; 8]);
        let jobs = vec![
            (Action::Finish, vec![plain(&[0; 8]), plain(&[0; 7])]),
            (Action::Copy, vec![Source::Input(loan.claim().clone(), 1..9)]),
        ];
        assert_eq!(self.run(BYTES, 8, jobs), [Err(Halt::Malformed), Err(Halt::Malformed)]);
    }

    fn a_recalled_input_is_left_alone(&mut self) {
        let mut loan = self.lend(&[0; 8]);
        let jobs = vec![(Action::Copy, vec![Source::Input(loan.claim().clone(), 0..8)])];
        drop(loan.recall());
        assert_eq!(self.run(BYTES, 8, jobs), [Err(Halt::Recalled)]);
    }

    fn a_result_is_whole_when_its_buffers_return(&mut self) {
        let result = Bytes::from(noise(3 << 20, 5));
        let mut loan = self.lend(&vec![0; result.len()]);
        let piece = |at: usize| (at, result.slice(at..result.len().min(at + 50_001)));
        loan.commit((0..result.len()).step_by(50_001).map(piece).collect());
        while let Some(pieces) = loan.claim().write(256 << 10) {
            self.rig.compute().write(self.now, pieces);
        }
        let limit = self.now + PATIENCE;
        let buffers = loop {
            match loan.recall() {
                Some(buffers) => break buffers,
                None => assert!(self.wait(limit).is_none(), "a job ended that was never begun"),
            }
        };
        assert!(self.rig.contents(buffers) == result, "a result differs");
    }

    fn lend(&mut self, contents: &[u8]) -> Loan {
        let buffers = self.rig.buffers(contents);
        self.device = buffers.device();
        Loan::new(buffers)
    }

    /// Begins all the jobs, and returns what came of each.
    fn run(
        &mut self,
        reduction: Reduction,
        elements: usize,
        jobs: Vec<(Action, Vec<Source>)>,
    ) -> Vec<Result<Product, Halt>> {
        let (count, limit, mut ends) = (jobs.len(), self.now + PATIENCE, Vec::new());
        for (task, (action, sources)) in jobs.into_iter().enumerate() {
            let id = JobId {
                group: GroupId::WORLD,
                purpose: Purpose::Collective { epoch: 0, number: 1 },
                index: task,
            };
            let (sources, packing, device) = (sources.into(), Packing::Quick, self.device.clone());
            let job = Job {
                id,
                action,
                sources,
                elements,
                reduction,
                packing,
                reach: super::Reach::Network,
                device,
                keep: None,
            };
            ends.extend(self.rig.compute().start(self.now, job));
        }
        while ends.len() < count {
            ends.extend(self.wait(limit));
        }
        ends.sort_by_key(|it| it.id.index);
        assert!(ends.iter().map(|it| it.id.index).eq(0..count), "a job ended twice");
        ends.into_iter().map(|it| it.outcome).collect()
    }

    fn wait(&mut self, limit: Time) -> Option<Finished> {
        self.now = self.now.max(self.rig.compute().next_wake());
        assert!(self.now < limit, "work is unfinished, and no wake-up is due for it");
        self.rig.compute().poll(self.now)
    }
}
