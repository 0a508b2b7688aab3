//! The engine's part in [views](crate::views).
//!
//! Every change of membership has the same three steps. The next members join their communicator.
//! One that is a member already [asks](petition) the deciders for a view that has that join's
//! processes, and the deciders [choose](ballots) it. Only then are the callers [told](answers).
//! A join whose processes the present view has already needs no election.
//!
//! If the deciders are lost for good, a join of all ranks starts the job anew. Nobody votes for
//! that join while old processes [may be going on](doubles), or before it is [warned](outlived).

mod answers;
mod ballots;
mod doubles;
mod forks;
mod outlived;
mod petition;
mod rivals;
mod standoffs;
mod steps;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use graywire_plan::Layout;
use graywire_wire::{Rank, Time};

use self::answers::Held;
use self::ballots::Term;
use self::petition::Replies;
pub(super) use self::petition::{Petition, Progress};
use super::Engine;
use crate::entry::{LogEntry, encode};
use crate::outcome::Instance;
use crate::views::{Process, Standing, View, ViewId};
use crate::{GroupId, Votes};

pub(super) struct Views {
    /// The latest that this process knows to have been chosen.
    view: Arc<View>,
    term: Term,
    /// The origins in which this process has asked for a change of that view. Such a change may be
    /// chosen at any time, so the caller is told of no join there until there is a later view.
    asked: BTreeSet<GroupId>,
    votes: Votes,
    held: Vec<Held>,
    /// By their origins, for the communicators that have rosters.
    told: BTreeMap<GroupId, Told>,
    /// Whether the caller has been told of a join of all ranks.
    has_been_whole: bool,
    /// For each origin, the last join of which another member has said that its caller was told.
    welcomes: BTreeMap<GroupId, Told>,
    /// By the origins in which this process waits for a view.
    replies: BTreeMap<GroupId, Replies>,
    outlooks: BTreeMap<GroupId, Outlook>,
    /// That of the caller's first join, which stands for any origin that has none.
    first_outlook: Option<Outlook>,
    /// By the origins whose state the caller may have yet to be given.
    handovers: BTreeMap<GroupId, Handover>,
    forks: BTreeMap<GroupId, Fork>,
    standoff: Option<Standoff>,
    /// Whether the requests that wait must be looked at again.
    has_news: bool,
    has_bar_moved: bool,
    remnants: Vec<Remnant>,
}

/// A join of which a caller has been told, and the view that allowed it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
struct Told {
    view: ViewId,
    group: GroupId,
    epoch: u32,
}

/// How things stood when the caller last joined one of an origin's communicators, or was refused.
#[derive(Clone, Copy)]
struct Outlook {
    replacements: u64,
    store: Option<Instance>,
}

/// The present round of questions about a [standoff](standoffs).
struct Standoff {
    next_at: Time,
    rounds: usize,
    /// The ranks that have said in this round that they are joining the job.
    in_job: BTreeSet<Rank>,
}

/// The state that a process lacks as it joins a communicator's members.
struct Handover {
    /// Whether they are those of a shrunk one. If not, new processes may start it afresh.
    is_shrunk: bool,
    /// The ranks and incarnations of the processes that may have the state.
    holders: Vec<(Rank, u32)>,
    /// The last request before the join. Only a later one can have brought the state.
    begun_after: u64,
    has_called: bool,
    /// The step that the caller came with, if that was a mismatch.
    own: Option<u64>,
    /// The highest step that a resync has shown until then, and the caller's latest.
    highest: Option<u64>,
    given: Option<u64>,
    /// The step on which all agreed before its first call, if no mismatch had come first.
    unmoved: Option<u64>,
}

/// How far the caller has gone from the history of those that were [left out](forks).
#[derive(Default)]
struct Fork {
    /// The caller's step in its latest resync, and whether that is known to be no constant.
    given: Option<u64>,
    has_varied: bool,
    /// How many members it had in its last call that succeeded, if they had shrunk after an error.
    apart: Option<u32>,
    meeting: Option<Meeting>,
}

/// A mismatch between histories, until the caller's step moves on.
#[derive(Clone, Copy)]
struct Meeting {
    step: u64,
    /// Whether the caller was among those that had gone on.
    leads: bool,
    /// Whether a call has succeeded since, and whether an error has followed that.
    has_called: bool,
    has_failed: bool,
}

/// The old processes that may be together, and unaware of one view's replacements. All other
/// processes have joined those replacements, and so make no call with their predecessors.
struct Remnant {
    /// The incarnations that the view has passed over, by rank.
    replaced: BTreeMap<Rank, Range<u32>>,
    /// The same for the ranks that it has left out, which may be replaced later.
    outside: BTreeMap<Rank, Range<u32>>,
}

impl Views {
    pub fn new(layout: &Layout) -> Self {
        let (term, asked, votes, held, told, welcomes, replies, outlooks) = Default::default();
        Self {
            view: Arc::new(View::first(layout)),
            term,
            asked,
            votes,
            held,
            told,
            has_been_whole: false,
            welcomes,
            replies,
            outlooks,
            first_outlook: None,
            handovers: BTreeMap::new(),
            forks: BTreeMap::new(),
            standoff: None,
            has_news: false,
            has_bar_moved: false,
            remnants: Vec::new(),
        }
    }

    pub fn view(&self) -> &View {
        &self.view
    }
}

impl Engine {
    /// This process's present votes. Before a driver passes on any output, it must see to it that
    /// whoever sees this process exit will be [given](Self::handle_exit_with) these, or else none.
    pub fn votes(&self) -> Votes {
        self.views.votes
    }

    /// The number of the latest view that this process knows to have been chosen.
    pub fn view_id(&self) -> ViewId {
        self.views.view.id
    }

    /// A digest of that view, which is the same in every process that has its number.
    pub fn view_digest(&self) -> u64 {
        self.config.key.tag("view", &[&encode(&self.views.view)])
    }

    /// The ranks that the job has shrunk away and not taken back, if this rank is one of the rest.
    pub fn left_out(&self) -> Vec<Rank> {
        let is_in = |rank| self.views.view.has_rank(GroupId::WORLD, rank);
        let size = if is_in(self.config.rank) { self.job.size() } else { 0 };
        (0..size).filter(|&it| !is_in(it)).collect()
    }

    /// Takes a view that has been chosen, and says whether it is news.
    pub(super) fn install(&mut self, view: &Arc<View>) -> bool {
        // A store that has gone back may show a view of processes that this one's job has replaced.
        let seat_in = |it: &View| {
            let mut members = it.roster(GroupId::WORLD).into_iter().flat_map(|it| it.members());
            members.find(|it| it.0 == self.config.rank).map(|it| it.1)
        };
        let is_former = || seat_in(view).is_some_and(|it| Some(it) < seat_in(&self.views.view));
        if view.id <= self.views.view.id || self.views.term.has_passed_over(view) || is_former() {
            return false;
        }
        self.remember_retirements();
        self.views.view = Arc::clone(view);
        self.views.asked.clear();
        self.remember_remnant();
        let members = view.roster(GroupId::WORLD).into_iter().flat_map(|it| it.members());
        members.filter(|it| it.1 > 0).for_each(|(rank, it)| self.processes.admit(rank, it));
        self.links.multipath.set_left_out(self.effects.now, self.left_out());
        self.end_term();
        self.review_processes();
        true
    }

    /// The same for one that the log may lack. Its deciders write it at once, and other processes
    /// if it is still missing when a replacement comes.
    fn learn(&mut self, view: &Arc<View>) {
        if self.install(view) {
            let entry = LogEntry::View(Arc::clone(view));
            match self.as_decider() {
                Some(_) => self.effects.entries.push_back(entry),
                None => self.unconfirmed.hold(&entry),
            }
        }
    }

    /// Comes after each change in what is known of the job's processes or views.
    pub(super) fn review_processes(&mut self) {
        self.review_doubles();
        self.review_rivals();
        (self.views.has_news, self.has_work) = (true, true);
    }

    pub(super) fn advance_views(&mut self) {
        if std::mem::take(&mut self.views.has_news) {
            self.review_joins();
        }
        self.await_deliveries();
        self.advance_doubles();
        self.advance_ballot();
        self.follow_joins();
        self.advance_shrinks();
        self.advance_standoff();
        self.advance_canvasses();
    }

    /// What this process brings to a join of one of the `origin`'s communicators.
    pub(super) fn standing(&self, origin: GroupId) -> Standing {
        let (view, is_asking) = (&self.views.view, self.views.asked.contains(&origin));
        let view = match is_asking || origin == GroupId::WORLD {
            true => view.id,
            false => view.roster(origin).map_or(ViewId::FIRST, |it| it.changed_in),
        };
        let told_in = self.told_in(origin).unwrap_or_default();
        Standing { view, is_asking, told_in, ..Standing::default() }
    }

    /// The last view in which the caller has had its part in one of the `origin`'s communicators.
    pub(super) fn told_in(&self, origin: GroupId) -> Option<ViewId> {
        let has_joined = origin != GroupId::WORLD && self.views.outlooks.contains_key(&origin);
        let first = (self.config.incarnation == 0 || has_joined).then_some(ViewId::FIRST);
        self.views.told.get(&origin).map(|it| it.view).or(first)
    }

    /// Whether this process has been a member without a break since its caller was last told so.
    /// Only such a process can have the communicator's state.
    fn has_state(&self, origin: GroupId) -> bool {
        let since = self.views.view.since(origin, self.config.rank, self.config.incarnation);
        since.is_some_and(|it| Some(it) <= self.told_in(origin))
    }

    fn as_decider(&self) -> Option<Process> {
        let (rank, incarnation) = (self.config.rank, self.config.incarnation);
        let started = if incarnation == 0 { Time::ZERO } else { self.started };
        let own = Process { rank, incarnation, started };
        (self.views.view.deciders.contains(&own) && !self.is_superseded()).then_some(own)
    }
}
