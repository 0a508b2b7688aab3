//! Runs plans on symbols, with as little credit as the pacing rules allow.

use std::collections::{HashMap, HashSet};

use graywire_plan::{Action, FlowClass, Input, Layout, Member, Task};

/// How one element came about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Term {
    /// This element of this member's input.
    Leaf(Member, usize),
    Partial(Vec<Term>),
    Final(Vec<Term>),
}

impl Term {
    /// The input elements that went into it, ascending.
    pub fn leaves(&self) -> Vec<(Member, usize)> {
        let mut leaves = match self {
            Self::Leaf(member, index) => vec![(*member, *index)],
            Self::Partial(terms) | Self::Final(terms) => {
                terms.iter().flat_map(Self::leaves).collect()
            }
        };
        leaves.sort_unstable();
        leaves
    }
}

/// Its elements, and the pace of the task that made it.
type Piece = (Vec<Term>, FlowClass);

struct Executor<'a> {
    layout: &'a Layout,
    /// By receiver, sender and tag; `None` once consumed.
    pieces: HashMap<(Member, Member, u32), Option<Piece>>,
    /// The senders and receivers between which a staged piece is outstanding.
    staged: HashSet<(Member, Member)>,
    outputs: Vec<Vec<(usize, Term)>>,
    /// How many elements each member had kept when the present share began.
    earlier: Vec<usize>,
}

/// Runs every member's tasks to the end, each share by itself, and returns each member's output.
pub fn execute(layout: &Layout, mut plans: Vec<Vec<Task>>) -> Vec<Vec<Term>> {
    let mut executor = Executor {
        layout,
        pieces: HashMap::new(),
        staged: HashSet::new(),
        outputs: vec![Vec::new(); plans.len()],
        earlier: Vec::new(),
    };
    while let Some(share) = plans.iter().flatten().map(|task| task.share).max() {
        let take = |tasks: &mut Vec<Task>| tasks.extract_if(.., |it| it.share == share).collect();
        executor.run(plans.iter_mut().map(take).collect());
    }
    let in_order = |mut output: Vec<(usize, Term)>| {
        output.sort_by_key(|&(index, _)| index);
        assert!(output.iter().map(|&(index, _)| index).eq(0..output.len()), "a gap or an overlap");
        output.into_iter().map(|(_, term)| term).collect()
    };
    executor.outputs.into_iter().map(in_order).collect()
}

impl Executor<'_> {
    fn run(&mut self, mut plans: Vec<Vec<Task>>) {
        self.earlier = self.outputs.iter().map(Vec::len).collect();
        while plans.iter().any(|tasks| !tasks.is_empty()) {
            let mut progress = false;
            for (member, tasks) in (0..).zip(&mut plans) {
                let mut blocked = [false; 3];
                tasks.retain(|task| {
                    let ran = !blocked[task.pace as usize] && self.try_run(member, task);
                    blocked[task.pace as usize] |= !ran && task.pace != FlowClass::Free;
                    progress |= ran;
                    !ran
                });
            }
            assert!(progress, "deadlock");
        }
        assert!(self.pieces.values().all(Option::is_none), "a piece was never used");
    }

    fn try_run(&mut self, member: Member, task: &Task) -> bool {
        let present = |input: &Input| match *input {
            Input::Own(_) => true,
            Input::Piece { from, tag } => self.pieces.contains_key(&(member, from, tag)),
        };
        if !task.inputs.iter().all(present)
            || self.outputs[member as usize].len() < self.earlier[member as usize] + task.after_kept
            || task.pace == FlowClass::Stage && !self.staged.insert((member, task.to[0]))
        {
            return false;
        }
        assert!(task.elements > 0 && (task.keep.is_some() || !task.to.is_empty()));
        if task.pace == FlowClass::Stage {
            assert!(matches!((&task.inputs[..], &task.to[..]), ([Input::Own(_)], [_])));
        }
        let operands: Vec<_> =
            task.inputs.iter().map(|&input| self.take(member, task, input)).collect();
        let element = |index: usize| {
            let mut terms: Vec<_> = operands.iter().map(|operand| operand[index].clone()).collect();
            assert!(
                task.action == Action::Copy
                    || !terms.iter().any(|term| matches!(term, Term::Final(_)))
            );
            match task.action {
                Action::Copy if terms.len() == 1 => terms.remove(0),
                Action::Copy => panic!("a copy of several inputs"),
                Action::Combine => Term::Partial(terms),
                Action::Finish => Term::Final(terms),
            }
        };
        let piece: Vec<_> = (0..task.elements).map(element).collect();
        for &to in &task.to {
            let earlier =
                self.pieces.insert((to, member, task.tag), Some((piece.clone(), task.pace)));
            assert!(earlier.is_none(), "a tag was used twice");
        }
        if let Some(start) = task.keep {
            self.outputs[member as usize].extend((start..).zip(piece));
        }
        true
    }

    fn take(&mut self, member: Member, task: &Task, input: Input) -> Vec<Term> {
        let (from, tag) = match input {
            Input::Own(start) => {
                return (start..start + task.elements)
                    .map(|index| Term::Leaf(member, index))
                    .collect();
            }
            Input::Piece { from, tag } => (from, tag),
        };
        let slot = self.pieces.get_mut(&(member, from, tag));
        let (piece, pace) = slot.and_then(Option::take).expect("a piece is used once");
        assert_eq!(piece.len(), task.elements);
        if let (Term::Leaf(owner, _), true) = (&piece[0], task.action != Action::Copy) {
            assert!(from == *owner || from == member, "a NaN would be blamed on a go-between");
        }
        if task.pace == FlowClass::Feed {
            assert_eq!(self.layout.server_of(from), self.layout.server_of(member));
        }
        if pace == FlowClass::Stage {
            assert_eq!(task.pace, FlowClass::Feed);
            self.staged.remove(&(from, member));
        }
        piece
    }
}
