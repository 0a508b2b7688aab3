//! Finds the rank that first sent a NaN, an infinity, or values far beyond the others'.
//!
//! Bad numbers reach every rank within a step, so it matters only who had them first. Each rank notes
//! the *spells* in which it saw bad inputs, and an operator compares their beginnings. A rank samples
//! its own inputs, and its sums find every NaN and infinity in those that it adds, whoever sent them.
//! Nothing travels between ranks. See `journal/bad-numbers.md`.

use std::collections::{BTreeMap, VecDeque};

use graywire_engine::{GroupId, RankRuns};
use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

/// A rank keeps so many spells of each kind.
const MOST_SPELLS: usize = 4;
/// A program may make calls of any number of sizes.
const MOST_SERIES: usize = 256;
/// So many calls are remembered, since their sums may yet find something.
const MOST_OPEN_CALLS: usize = 1024;
/// A spell ends after so many sound calls like its last bad one, or once so many would have been due.
const SOUND_CALLS: u32 = 16;
/// By how many other calls the next such call may be overdue, and the spell still be called lasting.
const OVERDUE_CALLS: u64 = 8;
/// Smaller inputs are losses, counts and flags, which may have any size.
const LEAST_BYTES: u64 = 1024;
/// How many calls show what is usual.
const FIRST_CALLS: u32 = 3;
/// In powers of two: the rise that is noted, and by which a rank must pass the others.
const NOTED_RISE: f32 = 5.0;
/// The rise for which a rank is named.
const NAMED_RISE: f32 = 10.0;
/// How far the usual size falls with each call that is below it.
const DECAY: f32 = 1.0 / 32.0;

/// What one rank gave to one sum of floats.
#[derive(Clone, Copy, Debug)]
pub struct Contribution {
    /// The call's communicator.
    pub group: GroupId,
    /// Its place in the count of that one's calls.
    pub place: u64,
    /// Its label.
    pub step: u64,
    /// The input's length.
    pub bytes: u64,
    /// The exponent of its largest element: infinite for a NaN too, and minus that for only zeros.
    pub exponent: f32,
}

/// What was wrong with an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Badness {
    /// It had a NaN or an infinity.
    NotFinite,
    /// It was far larger than the rank's earlier ones of that length.
    Huge,
}

/// A run of calls in which a rank saw bad inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spell {
    /// How.
    pub kind: Badness,
    /// The first call's communicator.
    pub group: GroupId,
    /// Its place. That and its length are the same in the like groups of a mesh.
    place: u64,
    bytes: u64,
    /// Its label.
    pub step: u64,
    /// Whose inputs to it the rank's sums found bad.
    #[serde(default)]
    senders: RankRuns,
    /// Whether the sums found it, and the sample did not.
    #[serde(default)]
    is_sample_sound: bool,
    /// By how many powers of two it was larger than usual.
    pub rise: f32,
    /// When it was made.
    pub began: Time,
    /// `None` while the spell lasts.
    pub ended: Option<Time>,
    /// Whether the latest call like its last bad one is that one, and such calls are still made.
    is_lasting: bool,
}

/// The calls of one length in one communicator.
type Series = (GroupId, u64);

/// What is known of one series.
struct Usual {
    calls: u32,
    /// A falling maximum of the finite ones.
    exponent: f32,
    /// Which of all the rank's calls was its latest.
    latest: u64,
}

/// A call, as spells see it.
#[derive(Clone, Copy)]
struct Seen {
    at: Time,
    input: Contribution,
    /// How many calls the rank has made since the last of the same series, or 1 for the first.
    period: u64,
    /// Which of all the rank's calls it was.
    count: u64,
}

/// What has followed the last bad call.
#[derive(Clone, Copy)]
struct Since {
    series: Series,
    period: u64,
    /// Which of all the rank's calls it was.
    count: u64,
    like_calls: u32,
    calls: u64,
}

#[derive(Default)]
struct Spells {
    all: VecDeque<Spell>,
    /// `None` unless the last of them goes on.
    since: Option<Since>,
    /// Which of all the rank's calls began the last of them.
    first: u64,
}

/// Follows one rank's inputs.
#[derive(Default)]
pub struct NumberMeter {
    usual: BTreeMap<Series, Usual>,
    calls: u64,
    /// The latest calls.
    recent: VecDeque<Seen>,
    not_finite: Spells,
    huge: Spells,
}

impl NumberMeter {
    /// Takes an input.
    pub fn handle_call(&mut self, at: Time, input: Contribution) {
        let is_not_finite = input.exponent == f32::INFINITY;
        let (rise, period) = self.compare(input);
        let seen = Seen { at, input, period, count: self.calls };
        if self.recent.len() == MOST_OPEN_CALLS {
            self.recent.pop_front();
        }
        self.recent.push_back(seen);
        self.not_finite.note(seen, is_not_finite.then_some((Badness::NotFinite, 0.0)));
        self.huge.note(seen, (rise >= NOTED_RISE).then_some((Badness::Huge, rise)));
    }

    /// Takes the ranks in whose inputs to an earlier call this rank's sums have met a NaN or an infinity.
    pub fn handle_not_finite(&mut self, group: GroupId, place: u64, senders: &RankRuns) {
        let is_it = |it: &&Seen| (it.input.group, it.input.place) == (group, place);
        if let Some(&seen) = self.recent.iter().rev().find(is_it) {
            self.not_finite.amend(seen, senders);
        }
    }

    /// The last few of each kind, the oldest first, that began `before` then.
    pub fn spells(&self, before: Time) -> impl Iterator<Item = Spell> {
        self.not_finite
            .all
            .iter()
            .chain(&self.huge.all)
            .filter(move |it| it.began < before)
            .cloned()
    }

    /// Returns its rise and its period.
    fn compare(&mut self, Contribution { group, bytes, exponent, .. }: Contribution) -> (f32, u64) {
        if self.usual.len() > MOST_SERIES {
            let oldest = self.calls.saturating_sub(MOST_SERIES as u64 / 2);
            self.usual.retain(|_, it| it.latest > oldest);
        }
        let first = Usual { calls: 0, exponent: f32::NEG_INFINITY, latest: self.calls };
        let usual = self.usual.entry((group, bytes)).or_insert(first);
        self.calls += 1;
        let period = self.calls - std::mem::replace(&mut usual.latest, self.calls);
        if bytes < LEAST_BYTES || !exponent.is_finite() {
            return (0.0, period);
        }
        let rise = if usual.calls >= FIRST_CALLS { exponent - usual.exponent } else { 0.0 };
        usual.calls = usual.calls.saturating_add(1);
        usual.exponent = exponent.max(usual.exponent - DECAY);
        (rise, period)
    }
}

impl Spell {
    /// The ranks whose inputs to its first call were bad, as far as the one that noted it knows.
    fn senders(&self, witness: Rank) -> impl Iterator<Item = Rank> {
        self.senders.iter().chain((!self.is_sample_sound).then_some(witness))
    }
}

impl Spells {
    /// Takes what a call's sums have found. Later calls may have been noted since it was made.
    fn amend(&mut self, seen: Seen, senders: &RankRuns) {
        let later = self.since.filter(|it| it.count > seen.count);
        // The samples of the calls that followed may have begun a spell that is really this call's.
        if self.since.is_some() && self.first > seen.count {
            (_, self.since) = (self.all.pop_back(), None);
        }
        self.note(seen, Some((Badness::NotFinite, 0.0)));
        self.since = later.or(self.since);
        if let Some(spell) = self.all.back_mut().filter(|_| self.first == seen.count) {
            spell.senders = senders.clone();
            spell.is_sample_sound = seen.input.exponent != f32::INFINITY;
        }
    }

    fn note(&mut self, Seen { at, input, period, count }: Seen, bad: Option<(Badness, f32)>) {
        let Contribution { group, place, step, bytes, .. } = input;
        if let (Some((kind, rise)), None) = (bad, self.since) {
            if self.all.len() == MOST_SPELLS {
                self.all.pop_front();
            }
            let (began, ended, is_lasting) = (at, None, true);
            self.all.push_back(Spell {
                kind,
                group,
                place,
                bytes,
                step,
                senders: RankRuns::default(),
                is_sample_sound: false,
                rise,
                began,
                ended,
                is_lasting,
            });
            self.first = count;
        }
        if bad.is_some() {
            self.since =
                Some(Since { series: (group, bytes), period, count, like_calls: 0, calls: 0 });
        } else if let Some(since) = &mut self.since {
            since.like_calls += u32::from(since.series == (group, bytes));
            since.calls += 1;
        }
        let (Some(since), Some(spell)) = (self.since, self.all.back_mut()) else { return };
        // A length may never recur: DDP makes its buckets anew after the first step.
        spell.is_lasting = since.like_calls == 0 && since.calls < since.period + OVERDUE_CALLS;
        if since.like_calls >= SOUND_CALLS || since.calls >= u64::from(SOUND_CALLS) * since.period {
            (spell.ended, self.since) = (Some(at), None);
        }
    }
}

/// The ranks that began a run of bad numbers.
#[derive(Clone, Debug, PartialEq)]
pub struct Source {
    /// Each, with its spell.
    pub ranks: Vec<(Rank, Spell)>,
    /// Whether the latest such input of some rank is still bad.
    pub is_lasting: bool,
}

/// The latest source of this `kind` that was not most of the job's `size`. All the `ranks`' spells
/// must be on one clock. A rank that is not among them may have had any.
pub fn source_of(kind: Badness, ranks: &[(Rank, Vec<Spell>)], size: usize) -> Option<Source> {
    let (mut spells, mut forgotten_until) = (Vec::new(), None);
    for (rank, all) in ranks {
        let own =
            Vec::from_iter(all.iter().filter(|it| it.kind == kind).map(|it| (*rank, it.clone())));
        if own.len() >= MOST_SPELLS {
            forgotten_until = forgotten_until.max(own[0].1.ended);
        }
        spells.extend(own);
    }
    spells.sort_by_key(|it| it.1.began);
    let mut until = Time::ZERO;
    // Spells that overlap have one source.
    let outbreaks = Vec::from_iter(spells.chunk_by(|earlier, later| {
        until = until.max(earlier.1.ended.unwrap_or(Time::NEVER));
        later.1.began <= until
    }));
    let known = outbreaks.into_iter().rev().take_while(|it| Some(it[0].1.began) > forgotten_until);
    known.filter_map(|it| first_of(it, size.saturating_sub(ranks.len()), size)).next()
}

fn first_of(spells: &[(Rank, Spell)], unknown: usize, size: usize) -> Option<Source> {
    // Within a communicator the count of calls orders them, however the ranks' clocks were read.
    let group = spells.first()?.1.group;
    let first =
        spells.iter().map(|it| &it.1).filter(|it| it.group == group).min_by_key(|it| it.place)?;
    let alike = spells.iter().filter(|it| (it.1.place, it.1.bytes) == (first.place, first.bytes));
    let most = alike.clone().map(|it| it.1.rise).fold(0.0, f32::max);
    let worst = alike.filter(|it| it.1.rise > most - NOTED_RISE);
    let senders = worst.flat_map(|(witness, it)| it.senders(*witness).map(move |rank| (rank, it)));
    let senders = BTreeMap::from_iter(senders);
    let ranks = Vec::from_iter(senders.into_iter().map(|(rank, it)| (rank, it.clone())));
    let is_grave = first.kind == Badness::NotFinite || most >= NAMED_RISE;
    let is_lasting = spells.iter().any(|it| it.1.is_lasting);
    (is_grave && 2 * (ranks.len() + unknown) <= size).then_some(Source { ranks, is_lasting })
}

#[cfg(test)]
mod tests;
