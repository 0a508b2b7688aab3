//! Writes one member's tasks for chunks that go up or down a tree.
//!
//! All members of a server must be shown the chunks in one order. Their `Stage` and `Feed` tasks then
//! follow it, so the earliest unfinished chunk never waits for credit that a later one holds.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use crate::cut::Chunk;
use crate::tree::Node;
use crate::{Action, Cursor, FlowClass, Input, Layout, Member, Task};

/// The pieces that one member may make of one chunk.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    /// Its own input, for its server's carrier.
    Staged,
    /// The sum over its server, for itself.
    Server,
    /// The sum over its group, for itself.
    Group,
    /// The sum over its region, for itself.
    Region,
    /// What it sends toward the root.
    Up,
    /// The result.
    Down,
}

impl Step {
    pub fn tag(self, chunk: &Chunk) -> u32 {
        (chunk.id * (Self::Down as usize + 1) + self as usize) as u32
    }

    pub fn from(self, from: Member, chunk: &Chunk) -> Input {
        Input::Piece { from, tag: self.tag(chunk) }
    }

    /// A task that copies `input`, at once and to nowhere.
    pub fn task(self, chunk: &Chunk, input: Input) -> Task {
        Task {
            tag: self.tag(chunk),
            elements: chunk.span.len(),
            inputs: smallvec![input],
            action: Action::Copy,
            to: SmallVec::new(),
            keep: None,
            pace: FlowClass::Free,
            after_kept: 0,
            share: chunk.share,
        }
    }
}

/// Who ends up with a chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    All,
    AllBut(Member),
    Only(Member),
}

impl Audience {
    fn includes(self, member: Member) -> bool {
        match self {
            Self::All => true,
            Self::AllBut(other) => member != other,
            Self::Only(other) => member == other,
        }
    }
}

/// How many turns of the planner's loops make one part of a plan: about a millisecond's work.
const PART_ITERATIONS: usize = 4096;

/// One part of one member's plan, as far as it has been written.
pub(crate) struct PlanWriter<'a> {
    pub layout: &'a Layout,
    pub member: Member,
    pub server: u32,
    pub tasks: Vec<Task>,
    pub cursor: Cursor,
    /// Whether a sum over this server is left out if this member would only add more to it.
    pub holds_staged: bool,
    /// How many channels there are and the present chunk's turn, if a small server's members take turns.
    pub rotation: Option<(usize, usize)>,
    /// The length of the loops that have begun, whichever parts they fall in.
    iterations: usize,
}

impl<'a> PlanWriter<'a> {
    pub fn new(layout: &'a Layout, member: Member, cursor: Cursor) -> Self {
        let server = layout.server_of(member);
        Self {
            layout,
            member,
            server,
            tasks: Vec::new(),
            cursor,
            holds_staged: false,
            rotation: None,
            iterations: 0,
        }
    }

    /// Begins a loop of `count` iterations, and returns those that fall in this part.
    pub fn part_of(&mut self, count: usize) -> Range<usize> {
        let (first, before) = (self.cursor.iterations, self.iterations);
        self.iterations += count;
        let within = |iteration: usize| iteration.saturating_sub(before).min(count);
        within(first)..within(first + PART_ITERATIONS)
    }

    /// This part's tasks, and where the next begins if there is one.
    pub fn finish(self) -> (Vec<Task>, Option<Cursor>) {
        let Cursor { iterations, tasks, .. } = self.cursor;
        let next = Cursor {
            iterations: iterations + PART_ITERATIONS,
            tasks: tasks + self.tasks.len(),
            ..self.cursor
        };
        (self.tasks, (next.iterations < self.iterations).then_some(next))
    }

    /// The member that handles `chunk` in `server`. Each has as many channels of its own, and they may take turns at
    /// those that are left over.
    pub fn carrier(&self, server: u32, chunk: &Chunk) -> Member {
        let members = self.layout.members_of(server);
        let shift = self.rotation.map_or(0, |(channels, turn)| {
            let left_over = channels % members.len();
            if chunk.channel + left_over >= channels { turn * left_over } else { 0 }
        });
        members[(chunk.channel + shift) % members.len()]
    }

    /// Sums the members' input at `chunk`, and leaves the result at `keep` with `audience`. If that
    /// is one member, its server is the root.
    pub fn sum(
        &mut self,
        chunk: &Chunk,
        node: impl FnOnce() -> Node,
        audience: Audience,
        keep: usize,
    ) {
        let carrier = self.carrier(self.server, chunk);
        if carrier != self.member {
            self.stage(chunk, carrier);
            return self.collect(chunk, carrier, audience, keep);
        }
        let node = node();
        let mut task = self.reduce(chunk, &node);
        match node.parent {
            None => task.action = Action::Finish,
            Some(parent) => {
                let parent = self.carrier(parent, chunk);
                task.to.push(parent);
                self.tasks.push(task);
                if audience != Audience::All {
                    return;
                }
                task = Step::Down.task(chunk, Step::Down.from(parent, chunk));
            }
        }
        self.deliver(task, chunk, &node, audience, keep);
    }

    /// Takes `source`'s input at `chunk` to `audience`, to be kept at `keep`. Its server is the root.
    pub fn spread(
        &mut self,
        chunk: &Chunk,
        node: impl FnOnce() -> Node,
        source: Member,
        audience: Audience,
        keep: usize,
    ) {
        let carrier = self.carrier(self.server, chunk);
        if carrier != self.member {
            if self.member == source {
                self.stage(chunk, carrier);
            }
            return self.collect(chunk, carrier, audience, keep);
        }
        let node = node();
        let task = match node.parent {
            Some(parent) => {
                Step::Down.task(chunk, Step::Down.from(self.carrier(parent, chunk), chunk))
            }
            None => Task {
                pace: FlowClass::Feed,
                ..Step::Down.task(chunk, self.input_of(source, chunk))
            },
        };
        self.deliver(task, chunk, &node, audience, keep);
    }

    pub fn stage(&mut self, chunk: &Chunk, carrier: Member) {
        self.tasks.push(Task {
            to: smallvec![carrier],
            pace: FlowClass::Stage,
            ..Step::Staged.task(chunk, Input::Own(chunk.span.start))
        });
    }

    /// How the carrier comes by the input of `member`, which shares its server.
    pub fn input_of(&self, member: Member, chunk: &Chunk) -> Input {
        if member == self.member {
            Input::Own(chunk.span.start)
        } else {
            Step::Staged.from(member, chunk)
        }
    }

    /// Keeps what `from` delivers, if it is meant for this member.
    pub fn collect(&mut self, chunk: &Chunk, from: Member, audience: Audience, keep: usize) {
        if audience.includes(self.member) {
            let task = Step::Down.task(chunk, Step::Down.from(from, chunk));
            self.tasks.push(Task { keep: Some(keep), ..task });
        }
    }

    /// Writes all but the last of the tasks that sum this server's subtree, and returns the last.
    pub fn reduce(&mut self, chunk: &Chunk, node: &Node) -> Task {
        let members = self.layout.members_of(self.server);
        let mut task = Step::Up.task(chunk, Input::Own(chunk.span.start));
        task.pace = FlowClass::Feed;
        if members.len() > 1 {
            task.inputs = members.iter().map(|&member| self.input_of(member, chunk)).collect();
            task.action = Action::Combine;
        }
        let mut held = Vec::new();
        if self.holds_staged && members.len() > 1 && !node.reduces.is_empty() {
            let staged = task.inputs.drain(..).filter(|it| !matches!(it, Input::Own(_)));
            let hold = |input| Task { pace: FlowClass::Feed, ..Step::Staged.task(chunk, input) };
            held.extend(staged.map(|input| self.for_itself(hold(input))));
            task = Step::Up.task(chunk, Input::Own(chunk.span.start));
        }
        let bundles = self.bundle(chunk, node);
        for (reduce, step) in node.reduces.iter().zip([Step::Server, Step::Group, Step::Region]) {
            let so_far = if task.action == Action::Copy {
                task.inputs[0]
            } else {
                self.tasks.push(Task { tag: step.tag(chunk), to: smallvec![self.member], ..task });
                step.from(self.member, chunk)
            };
            let operand = |&server: &u32| {
                if server == self.server {
                    so_far
                } else if let Some(&(_, sum)) = bundles.iter().find(|it| it.0 == server) {
                    sum
                } else {
                    Step::Up.from(self.carrier(server, chunk), chunk)
                }
            };
            task = Task {
                inputs: reduce.iter().map(operand).chain(held.drain(..)).collect(),
                action: Action::Combine,
                ..Step::Up.task(chunk, so_far)
            };
        }
        task
    }

    /// Writes the sums of `node`'s bundles, and returns each with the server that stands for it.
    fn bundle(&mut self, chunk: &Chunk, node: &Node) -> Vec<(u32, Input)> {
        let mut sums = Vec::new();
        for bundle in &node.bundles {
            let partial = |&server: &u32| Step::Up.from(self.carrier(server, chunk), chunk);
            let task = Task {
                inputs: bundle.iter().map(partial).collect(),
                action: Action::Combine,
                ..Step::Group.task(chunk, Input::Own(0))
            };
            sums.push((bundle[0], self.for_itself(task)));
        }
        sums
    }

    /// Writes a task whose piece is only for a later task of this member, and returns that input.
    fn for_itself(&mut self, task: Task) -> Input {
        // Only this member sees the tag. Those of steps count up from the other end.
        let (from, tag) = (self.member, !((self.cursor.tasks + self.tasks.len()) as u32));
        self.tasks.push(Task { tag, to: smallvec![from], ..task });
        Input::Piece { from, tag }
    }

    /// Addresses the task that yields the result: down the tree, and to this server's members.
    pub fn deliver(
        &mut self,
        mut task: Task,
        chunk: &Chunk,
        node: &Node,
        audience: Audience,
        keep: usize,
    ) {
        task.tag = Step::Down.tag(chunk);
        if !matches!(audience, Audience::Only(_)) {
            task.to.extend(node.children(self.server).map(|child| self.carrier(child, chunk)));
        }
        let peers = self.layout.members_of(self.server).iter();
        task.to
            .extend(peers.copied().filter(|&peer| peer != self.member && audience.includes(peer)));
        task.keep = audience.includes(self.member).then_some(keep);
        if task.keep.is_some() || !task.to.is_empty() {
            self.tasks.push(task);
        }
    }
}
