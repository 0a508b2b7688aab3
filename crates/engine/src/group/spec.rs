//! Checks a call, and derives from it what the planner and the voter need.

use graywire_datapath::{Carriage, Members, Resources};
use graywire_plan::{Collective, Member, Shape};
use graywire_sum::{Dtype, Op, Reduction, SumMode};
use graywire_wire::Key;

use crate::entry::encode;
use crate::outcome::CallDigest;
use crate::{Buffers, Call};

impl Call {
    /// Refuses a call that does not fit its buffers, or member `me` of a communicator of `size`.
    pub fn check(&self, buffers: &mut dyn Buffers, me: Member, size: u32) -> Result<(), String> {
        let reduction = Reduction { dtype: self.dtype, op: self.op, mode: self.sum, ranks: size };
        if self.reduces() && !reduction.is_defined() {
            return Err(format!("{:?} is not defined for {:?}", self.op, self.dtype).to_lowercase());
        }
        let (input, output) = self.elements_at(me, size as usize)?;
        let [input_bytes, output_bytes] = buffers.lengths();
        let sides = [("input", input, input_bytes), ("output", output, output_bytes)];
        for (side, elements, bytes) in sides {
            let Some(elements) = elements else { continue };
            let needed = elements.saturating_mul(self.dtype.bytes());
            if needed != bytes {
                return Err(format!(
                    "{} needs an {side} of {needed} bytes, not {bytes}",
                    self.describe(buffers.meaning())
                ));
            }
        }
        Ok(())
    }

    /// Whether no member can have its result from a plan before every member has made the call.
    pub(super) fn needs_every_input(&self) -> bool {
        self.collective == Collective::AllReduce
    }

    /// Whether it only waits for every member, which no plan could do.
    pub(super) fn is_rendezvous(&self) -> bool {
        self.collective == Collective::Barrier
            || self.collective == Collective::AllReduce && self.elements == 0
    }

    /// How this member takes part in it, if it is [carried](super::carried).
    pub(super) fn carriage(&self, members: &Members, resources: &Resources) -> Option<Carriage> {
        Carriage::of(
            &self.collective,
            self.elements,
            self.reduction(members),
            members.me,
            resources,
        )
    }

    /// A call that has no data.
    pub(super) const BARRIER: Self = Self {
        collective: Collective::Barrier,
        elements: 0,
        dtype: Dtype::U8,
        op: Op::Max,
        sum: SumMode::Ordered,
        step: None,
    };

    pub(super) fn reduction(&self, members: &Members) -> Reduction {
        Reduction { dtype: self.dtype, op: self.op, mode: self.sum, ranks: members.size() }
    }

    pub(super) fn shape(&self, members: &Members, turn: u64) -> Shape {
        let reduction = self.reduction(members);
        let per_server = members.size().div_ceil(members.layout.servers());
        Shape {
            collective: self.collective.clone(),
            elements: self.elements,
            element_bytes: self.dtype.bytes(),
            partial_percent: if self.reduces() {
                reduction.partial_percent(per_server)
            } else {
                100
            },
            fixed_order: self.reduces() && reduction.needs_fixed_order(),
            turn: turn as u32,
        }
    }

    pub(super) fn digest(&self, meaning: &str, me: Member, key: &Key) -> CallDigest {
        let arithmetic = self.reduces().then_some((self.op, self.sum));
        let (collective, balance) = match &self.collective {
            Collective::AllToAll { send, receive } => {
                let digest = |pair: (Member, Member), count| {
                    key.tag("split", &[&encode(&(pair, count))]) as u32
                };
                let pairs = (0..).zip(send.iter().zip(receive));
                let balance = pairs.fold(0u32, |sum, (peer, (sent, received))| {
                    sum.wrapping_add(digest((me, peer), sent))
                        .wrapping_sub(digest((peer, me), received))
                });
                (None, balance)
            }
            other => (Some((other, self.elements)), 0),
        };
        let signature =
            key.tag("call", &[&encode(&(collective, self.dtype, meaning, arithmetic, self.step))]);
        CallDigest { signature, balance }
    }

    /// The call, as an error shows it: `all-reduce of f32[1024] (exact sum) for step 3`.
    pub(super) fn describe(&self, meaning: &str) -> String {
        let data = format!("{:?}[{}]", self.dtype, self.elements);
        let mut text = match &self.collective {
            Collective::Barrier => "barrier".into(),
            Collective::AllReduce => format!("all-reduce of {data}"),
            Collective::Reduce(root) => format!("reduce to {root} of {data}"),
            Collective::Broadcast(root) => format!("broadcast from {root} of {data}"),
            Collective::AllGather => format!("all-gather of {data}"),
            Collective::ReduceScatter => format!("reduce-scatter of {data}"),
            Collective::Gather(root) => format!("gather to {root} of {data}"),
            Collective::Scatter(root) => format!("scatter from {root} of {data}"),
            Collective::AllToAll { .. } => format!("all-to-all of {:?}", self.dtype),
        };
        if !meaning.is_empty() {
            text += &format!(" {meaning}");
        }
        if self.reduces() {
            text += &format!(" ({:?} {:?})", self.sum, self.op);
        }
        if let Some(step) = self.step {
            text += &format!(" for step {step}");
        }
        text.to_lowercase()
    }

    fn reduces(&self) -> bool {
        matches!(
            self.collective,
            Collective::AllReduce | Collective::Reduce(_) | Collective::ReduceScatter
        )
    }

    /// How many elements this member puts in and gets out, unless it has no input, or no output.
    fn elements_at(
        &self,
        me: Member,
        size: usize,
    ) -> Result<(Option<usize>, Option<usize>), String> {
        let (one, all) = (Some(self.elements), Some(self.elements.saturating_mul(size)));
        let by_root = |root: Member, at_root, elsewhere| match root {
            _ if root == me => Ok(at_root),
            _ if (root as usize) < size => Ok(elsewhere),
            _ => Err(format!("the root is {root}, but there are {size} members")),
        };
        let total = |counts: &[usize]| {
            counts.iter().fold(0, |sum: usize, &count| sum.saturating_add(count))
        };
        match &self.collective {
            Collective::Barrier => Ok((None, None)),
            Collective::AllReduce => Ok((one, one)),
            Collective::AllGather => Ok((one, all)),
            Collective::ReduceScatter => Ok((all, one)),
            Collective::Reduce(root) => by_root(*root, (one, one), (one, None)),
            Collective::Broadcast(root) => by_root(*root, (one, None), (None, one)),
            Collective::Gather(root) => by_root(*root, (one, all), (one, None)),
            Collective::Scatter(root) => by_root(*root, (all, one), (None, one)),
            Collective::AllToAll { send, receive } => {
                if send.len() != size || receive.len() != size {
                    return Err(format!("all-to-all needs {size} splits each way"));
                }
                if send[me as usize] != receive[me as usize] {
                    return Err("all-to-all must send itself as much as it receives".into());
                }
                Ok((Some(total(send)), Some(total(receive))))
            }
        }
    }
}
