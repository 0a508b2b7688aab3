//! The arithmetic of *carried* calls, which are so small that the tree of the votes carries their inputs up and
//! their result down. They have no plan and no dataflow.
//!
//! Each member merges its input with its children's *parts*, and the root makes of those one result for all. Every
//! member then takes its own output from that. So a reduce-scatter is an all-reduce, and a gather is an all-gather.

use std::ops::Range;

use bytes::Bytes;
use graywire_plan::{Collective, Member};
use graywire_sum::{Malformed, Operand, Packing, Reduction};
use smallvec::SmallVec;

use crate::compute::{Job, JobId, fill};
use crate::loan::{Loan, Pieces};
use crate::resources::Resources;

/// The largest result that is carried. Beyond it the root's own link and processor cost more than the hops that are
/// saved. See `journal/carried-calls.md`.
pub const MOST_CARRIED_BYTES: usize = 8 << 10;

/// In a gathered part, each input comes after its member's number.
const MEMBER_BYTES: usize = size_of::<Member>();

/// How a part is made from others.
#[derive(Clone, Copy, Debug)]
enum Merge {
    Sum(Reduction),
    /// Only the root has an input, so no parts go up.
    Pick,
    /// Parts are empty, and say only that their members have made the call.
    Wait,
    /// Each member has an input of so many bytes.
    Gather(usize),
}

/// How one member takes part in one carried call.
#[derive(Clone, Debug)]
pub struct Carriage {
    merge: Merge,
    me: Member,
    input_bytes: usize,
    result_bytes: usize,
    /// The bytes of the result that are this member's output.
    output: Range<usize>,
}

impl Carriage {
    /// `None` unless the call is carried, which every member that makes the same call decides alike.
    pub fn of(
        collective: &Collective,
        elements: usize,
        reduction: Reduction,
        me: Member,
        resources: &Resources,
    ) -> Option<Self> {
        let one = elements.checked_mul(reduction.dtype.bytes())?;
        let all = one.checked_mul(reduction.ranks as usize)?;
        let (sum, own) = (Merge::Sum(reduction), one * me as usize..one * (me as usize + 1));
        let at = |root: Member, bytes| if root == me { bytes } else { 0 };
        let (merge, input_bytes, result_bytes, output) = match *collective {
            Collective::Barrier => (Merge::Wait, 0, 0, 0..0),
            Collective::AllReduce if one == 0 => (Merge::Wait, 0, 0, 0..0),
            // A plan takes fewer hops for the others that have no data, and for data from another root.
            _ if one == 0 => return None,
            Collective::AllReduce => (sum, one, one, 0..one),
            Collective::Reduce(root) => (sum, one, one, 0..at(root, one)),
            Collective::ReduceScatter => (sum, all, all, own),
            Collective::Broadcast(0) => (Merge::Pick, at(0, one), one, at(0, one)..one),
            Collective::Scatter(0) => (Merge::Pick, at(0, all), all, own),
            Collective::AllGather => (Merge::Gather(one), one, all, 0..all),
            Collective::Gather(root) => (Merge::Gather(one), one, all, 0..at(root, all)),
            Collective::Broadcast(_) | Collective::Scatter(_) | Collective::AllToAll { .. } => {
                return None;
            }
        };
        // An emulated link is so slow that a root could not afford more than a frame for each child.
        let network = &resources.network;
        let most_bytes =
            network.rate.map_or(usize::MAX, |_| network.frame_bytes).min(MOST_CARRIED_BYTES);
        (result_bytes <= most_bytes).then_some(Self {
            merge,
            me,
            input_bytes,
            result_bytes,
            output,
        })
    }

    /// Whether parts go up. They need not if the root has the only input.
    pub fn is_gathered(&self) -> bool {
        !matches!(self.merge, Merge::Pick)
    }

    /// The length of the result.
    pub fn result_bytes(&self) -> usize {
        self.result_bytes
    }

    /// The job that takes this member's input from the caller's `buffers`, unless it has none.
    pub fn take_input(&self, id: JobId, buffers: &Loan) -> Option<Job> {
        (self.input_bytes > 0).then(|| Job {
            device: buffers.alone(|it| it.device()).flatten(),
            ..Job::copy(id, buffers.claim(), 0..self.input_bytes)
        })
    }

    /// The part for this member's parent, from its `input` and its `children`'s parts in a fixed order.
    pub fn merge(
        &self,
        input: &Bytes,
        children: &[Bytes],
        resources: &Resources,
    ) -> Result<Bytes, Malformed> {
        match self.merge {
            Merge::Sum(_) if children.is_empty() => Ok(input.clone()),
            Merge::Pick | Merge::Wait => Ok(input.clone()),
            Merge::Gather(_) => {
                let own = [&self.me.to_le_bytes()[..], input];
                let parts = own.into_iter().chain(children.iter().map(|it| &it[..]));
                let whole = Vec::from_iter(parts).concat();
                Ok(fill(resources.heap.allocate(whole.len()), &whole))
            }
            Merge::Sum(reduction) => {
                let (operands, mut room) = (operands(input, children), 2 * input.len() + 256);
                let elements = input.len() / reduction.dtype.bytes();
                loop {
                    let mut block = resources.heap.allocate(room);
                    let out = &mut (*block).as_mut()[..room];
                    let length = reduction.combine(Packing::Quick, &operands, elements, out)?;
                    if length <= room {
                        return Ok(block.freeze(length));
                    }
                    room = length;
                }
            }
        }
    }

    /// The result, which the root makes likewise.
    pub fn finish(
        &self,
        input: &Bytes,
        children: &[Bytes],
        resources: &Resources,
    ) -> Result<Bytes, Malformed> {
        let result = match self.merge {
            Merge::Pick | Merge::Wait => input.clone(),
            Merge::Sum(reduction) => {
                let mut block = resources.heap.allocate(self.result_bytes);
                reduction.finish(&operands(input, children), (*block).as_mut())?;
                block.freeze(self.result_bytes)
            }
            Merge::Gather(bytes) => {
                let mut block = resources.heap.allocate(self.result_bytes);
                let theirs = children.iter().flat_map(|it| it.chunks(MEMBER_BYTES + bytes));
                let mut filled_bytes = 0;
                for entry in
                    [&[&self.me.to_le_bytes()[..], input].concat()[..]].into_iter().chain(theirs)
                {
                    let (member, input) = entry.split_first_chunk().ok_or(Malformed)?;
                    let mut places = (*block).as_mut().chunks_mut(bytes);
                    let place = places.nth(Member::from_le_bytes(*member) as usize);
                    place
                        .filter(|it| it.len() == input.len())
                        .ok_or(Malformed)?
                        .copy_from_slice(input);
                    filled_bytes += bytes;
                }
                (filled_bytes == self.result_bytes)
                    .then(|| block.freeze(filled_bytes))
                    .ok_or(Malformed)?
            }
        };
        (result.len() == self.result_bytes).then_some(result).ok_or(Malformed)
    }

    /// This member's output, from a `result` of the right length.
    pub fn output(&self, result: &Bytes) -> Pieces {
        Pieces::from_iter((!self.output.is_empty()).then(|| (0, result.slice(self.output.clone()))))
    }
}

/// A partial sum that is as long as its elements is those elements.
fn operands<'a>(input: &'a Bytes, children: &'a [Bytes]) -> SmallVec<[Operand<'a>; 16]> {
    let operand = |part: &'a Bytes| match part.len() == input.len() {
        true => Operand::Raw(part),
        false => Operand::Partial(part),
    };
    [input].into_iter().chain(children).map(operand).collect()
}
