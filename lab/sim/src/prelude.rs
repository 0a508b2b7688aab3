//! What a worker does ahead of a step's collectives, and a history has no words for.
//!
//! It passes messages around a ring, joins in a call on which the members disagree, and drains links.
//! A result that cannot be right is a panic, which the campaign reports. A message that is lost leaves
//! the job stuck, which it reports too.
//!
//! A step's messages are sent once, however often the step is tried, so they must come through every recovery in their
//! order. Only a replacement, which has none of its predecessor's, has them sent again.

use graywire_engine::{Call, Completion, Done, Error, Request};
use graywire_plan::{Collective, Member};
use graywire_sum::{Dtype, Op, SumMode};
use graywire_wire::Rank;

use crate::rng;

#[derive(Clone, Debug, Default)]
pub(crate) struct Prelude {
    /// The sizes of the messages that each member sends the next. They share a tag, so order counts.
    pub message_bytes: Vec<usize>,
    pub mismatch: Option<InjectedMismatch>,
    pub drains: Vec<Drain>,
}

/// One member makes another call than the rest, in the communicator's first epoch only.
#[derive(Clone, Copy, Debug)]
pub(crate) struct InjectedMismatch {
    pub step: u64,
    pub odd: Member,
    pub elements: usize,
    pub over: Difference,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Difference {
    Size,
    Type,
    Operation,
    Collective,
}

/// An operator's order, given through one member.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Drain {
    pub step: u64,
    pub through: Member,
    pub link: Rank,
    pub drained: bool,
}

/// Who is at which attempt of which step.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub member: Member,
    pub size: u32,
    pub step: u64,
    pub attempt: u32,
    /// The attempt in which the latest replacement first took part.
    pub era: u32,
}

impl Prelude {
    /// The sends, then the receives, then the mismatch; `None` when `turn` is past them all.
    pub fn request(&self, place: Place, turn: usize) -> Option<Request> {
        let (count, tag) = (self.message_bytes.len(), place.era << 16 | place.step as u32);
        if turn < count {
            let buffers = Box::new(self.message(place, place.member, turn));
            Some(Request::Send { to: (place.member + 1) % place.size, tag, buffers })
        } else if let Some(&bytes) = self.message_bytes.get(turn - count) {
            let from = turn.is_multiple_of(2).then_some(place.sender());
            Some(Request::Receive { from, tag, buffers: Box::new(vec![0; bytes]) })
        } else {
            let is_due = |it: &InjectedMismatch| {
                (it.step, 0, 2 * count) == (place.step, place.attempt, turn)
            };
            self.mismatch.filter(is_due).map(|mismatch| mismatch.request(place.member))
        }
    }

    /// How many turns are sends and receives.
    pub fn transfers(&self) -> usize {
        2 * self.message_bytes.len()
    }

    /// The turn that follows `turn`, or `None` if the member has to join again.
    pub fn after(&self, place: Place, turn: usize, completion: Completion) -> Option<usize> {
        let count = self.message_bytes.len();
        match (completion.result, completion.buffers) {
            (Ok(Done::Finished), _) if turn < count => Some(turn + 1),
            (Ok(Done::Received(from)), Some(got)) => {
                let is_right = got.input() == self.message(place, place.sender(), turn - count);
                assert!(from == place.sender() && is_right, "a message arrived wrong");
                Some(turn + 1)
            }
            (Err(Error::Failed { .. } | Error::Fenced { .. }), _) => None,
            (Ok(_), _) => panic!("a call on which members disagree was OK"),
            (Err(error), _) => panic!("a message or a mismatch ended as: {error}"),
        }
    }

    fn message(&self, place: Place, from: Member, index: usize) -> Vec<u8> {
        let mut bytes = vec![0; self.message_bytes[index]];
        let names = [place.era.into(), from.into(), index as u64];
        rng::stream(place.step, "message", &names).fill(&mut bytes);
        bytes
    }
}

impl Place {
    fn sender(self) -> Member {
        (self.member + self.size - 1) % self.size
    }
}

impl InjectedMismatch {
    fn request(self, member: Member) -> Request {
        let mut call = Call {
            collective: Collective::AllReduce,
            elements: self.elements,
            dtype: Dtype::I32,
            op: Op::Sum,
            sum: SumMode::Exact,
            step: Some(self.step),
        };
        match self.over {
            _ if member != self.odd => {}
            Difference::Size => call.elements += 1,
            Difference::Type => call.dtype = Dtype::F32,
            Difference::Operation => call.op = Op::Max,
            Difference::Collective => (call.collective, call.elements) = (Collective::Barrier, 0),
        }
        let buffers = Box::new(vec![0; call.elements * call.dtype.bytes()]);
        Request::Collective(call, buffers)
    }
}
