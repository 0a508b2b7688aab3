//! Which process holds each rank, by the log, what is known of the ends of those before it, and the exits that the log
//! has yet to be told of.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use graywire_wire::{Rank, Time};

use crate::Votes;
use crate::effects::Effects;
use crate::entry::{LogEntry, Predecessors};
use crate::views::{Process, ViewId};

/// How long a goodbye goes unreported. When a job ends, its ranks are gone by then, and the store is
/// spared an entry for each.
const GOODBYE_GRACE: Duration = Duration::from_millis(200);

/// How far a rank's history has got. Later stages are greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ProcessStage {
    pub incarnation: u32,
    pub has_exited: bool,
}

/// One rank's processes, by their incarnations.
#[derive(Default)]
struct History {
    stage: ProcessStage,
    /// The latest that a view has had. Those before it no longer matter.
    admitted: u32,
    /// Those that were seen to exit, each with its votes if the exit showed them.
    exits: BTreeMap<u32, Option<Votes>>,
    /// For each replacement, the first of those just before it that it knew to have ended.
    ended_from: BTreeMap<u32, u32>,
    /// When each replacement started.
    started: BTreeMap<u32, Time>,
    /// Those that a successor has known only by their claims. One that is announced as well may be another process.
    unannounced: BTreeSet<u32>,
    /// Those that a store which went back has given to several processes. The end of one says nothing of the others.
    shared: BTreeSet<u32>,
    /// The launcher has said that all before this one have ended.
    stopped_before: u32,
    /// The latest's place among all ranks' replacements, from 1.
    last_replacement: u64,
}

impl History {
    fn votes_of(&self, incarnation: u32) -> Option<Votes> {
        self.exits.get(&incarnation).copied().flatten()
    }

    /// The same, unless they may be another process's.
    fn proved_votes_of(&self, incarnation: u32) -> Option<Votes> {
        self.votes_of(incarnation).filter(|_| !self.shared.contains(&incarnation))
    }

    /// Those that have been replaced since the rank last joined the job, and may still run.
    fn doubles(&self) -> impl Iterator<Item = u32> {
        self.doubles_from(self.admitted)
    }

    /// Those from the `first` on that have been replaced, and may still run.
    fn doubles_from(&self, first: u32) -> impl Iterator<Item = u32> {
        let (first, mut next) = (first.max(self.stopped_before), self.stage.incarnation);
        let shared = self.shared.range(first.min(next)..next).copied();
        shared.chain(std::iter::from_fn(move || {
            while next > first {
                let ended_from = self.ended_from.get(&next).copied().filter(|&from| from < next);
                next = ended_from.unwrap_or(next - 1);
                if ended_from.is_none() && !self.exits.contains_key(&next) {
                    return Some(next);
                }
            }
            None
        }))
    }
}

#[derive(Default)]
pub(crate) struct Processes {
    /// Only the ranks that have had an exit or a replacement.
    histories: BTreeMap<Rank, History>,
    /// Those with a replaced process that still matters, and whose votes are not known.
    in_doubt: BTreeSet<Rank>,
    /// How many announcements of replacements it has read.
    replacements: u64,
    /// Exits seen here, each with when to put it in the log and whether it was orderly.
    unreported: BTreeMap<(Rank, u32), (Time, bool)>,
}

impl Processes {
    pub fn stage_of(&self, rank: Rank) -> ProcessStage {
        self.histories.get(&rank).map(|it| it.stage).unwrap_or_default()
    }

    pub fn latest(&self, rank: Rank) -> Process {
        let incarnation = self.stage_of(rank).incarnation;
        let started = self.histories.get(&rank).and_then(|it| it.started.get(&incarnation));
        Process { rank, incarnation, started: started.copied().unwrap_or(Time::ZERO) }
    }

    /// Whether it has exited or been replaced.
    pub fn is_gone(&self, Process { rank, incarnation, .. }: Process) -> bool {
        self.histories.get(&rank).is_some_and(|it| {
            it.stage.incarnation > incarnation || it.exits.contains_key(&incarnation)
        })
    }

    /// The ranks that have been replaced since they last joined the job, though the old process may still run.
    pub fn doubled(&self) -> impl Iterator<Item = Rank> {
        self.in_doubt.iter().copied().filter(|rank| self.histories[rank].doubles().next().is_some())
    }

    /// Whether any of these processes of a rank has been replaced, and may still run.
    pub fn has_double(&self, rank: Rank, among: &Range<u32>) -> bool {
        self.histories
            .get(&rank)
            .is_some_and(|it| it.doubles_from(among.start).any(|it| it < among.end))
    }

    /// The rank's latest incarnation that a view has had.
    pub fn admitted(&self, rank: Rank) -> u32 {
        self.histories.get(&rank).map_or(0, |it| it.admitted)
    }

    pub fn replacements(&self) -> u64 {
        self.replacements
    }

    /// Whether the rank has been replaced since there had been so many `replacements`.
    pub fn is_replaced_since(&self, rank: Rank, replacements: u64) -> bool {
        self.histories.get(&rank).is_some_and(|it| it.last_replacement > replacements)
    }

    /// Whether it is gone, and may have voted in this `view`.
    pub fn may_have_voted(&self, process: Process, view: ViewId) -> bool {
        let votes = || self.histories[&process.rank].proved_votes_of(process.incarnation);
        self.is_gone(process) && votes().is_none_or(|it| it.0 >= view)
    }

    /// Notes an exit that this rank has seen, and says whether the log still has that process as running.
    pub fn note_exit(
        &mut self,
        now: Time,
        (rank, incarnation): (Rank, u32),
        is_clean: bool,
        votes: Option<Votes>,
    ) -> bool {
        let is_news = ProcessStage { incarnation, has_exited: true } > self.stage_of(rank);
        if self.record_exit(rank, incarnation, votes) || is_news {
            let at = if is_clean { now + GOODBYE_GRACE } else { now };
            self.unreported.insert((rank, incarnation), (at, is_clean));
        }
        is_news
    }

    /// Follows the log. `false` if the entry is out of date, and must be ignored.
    pub fn read_exit(&mut self, rank: Rank, incarnation: u32, votes: Option<Votes>) -> bool {
        self.record_exit(rank, incarnation, votes);
        if self.histories[&rank].votes_of(incarnation) == votes {
            self.unreported.remove(&(rank, incarnation));
        }
        self.reach(rank, ProcessStage { incarnation, has_exited: true })
    }

    /// Likewise.
    pub fn read_replacement(
        &mut self,
        (rank, incarnation): (Rank, u32),
        started: Time,
        predecessors: &Predecessors,
    ) -> bool {
        let next = self.replacements + 1;
        self.replacements = next;
        self.change(rank, |it| {
            if incarnation > it.stage.incarnation {
                it.last_replacement = next;
            }
            if *it.started.entry(incarnation).or_insert(started) != started {
                it.shared.insert(incarnation);
            }
            match predecessors {
                Predecessors::EndedFrom(first, unannounced) => {
                    it.ended_from.insert(incarnation, *first);
                    it.unannounced.extend(unannounced);
                }
                Predecessors::Stopped => it.stopped_before = it.stopped_before.max(incarnation),
            }
            it.shared
                .extend(it.unannounced.extract_if(.., |claimed| it.started.contains_key(claimed)));
        });
        self.reach(rank, ProcessStage { incarnation, has_exited: false })
    }

    /// Notes that a view has this process.
    pub fn admit(&mut self, rank: Rank, incarnation: u32) {
        self.change(rank, |it| it.admitted = it.admitted.max(incarnation));
    }

    /// Puts the exits that are due in the log.
    pub fn report(&mut self, effects: &mut Effects) {
        let due = self.unreported.extract_if(.., |_, (at, _)| *at <= effects.now);
        effects.entries.extend(due.map(|((rank, incarnation), (_, orderly))| {
            let votes = self.histories[&rank].votes_of(incarnation);
            LogEntry::Exited { rank, incarnation, orderly, votes }
        }));
    }

    pub fn next_wake(&self) -> Time {
        self.unreported.values().map(|&(at, _)| at).min().unwrap_or(Time::NEVER)
    }

    /// Says whether that adds anything.
    fn record_exit(&mut self, rank: Rank, incarnation: u32, votes: Option<Votes>) -> bool {
        self.change(rank, |it| {
            let votes = it.votes_of(incarnation).or(votes);
            it.exits.insert(incarnation, votes) != Some(votes)
        })
    }

    fn reach(&mut self, rank: Rank, stage: ProcessStage) -> bool {
        self.change(rank, |it| {
            let is_news = stage > it.stage;
            it.stage = it.stage.max(stage);
            is_news
        })
    }

    fn change<T>(&mut self, rank: Rank, change: impl FnOnce(&mut History) -> T) -> T {
        let history = self.histories.entry(rank).or_default();
        let result = change(history);
        match (history.admitted..history.stage.incarnation)
            .all(|it| history.proved_votes_of(it).is_some())
        {
            true => self.in_doubt.remove(&rank),
            false => self.in_doubt.insert(rank),
        };
        result
    }
}
