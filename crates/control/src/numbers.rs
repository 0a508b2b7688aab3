//! Finds the rank that first sent a NaN, an infinity, or values far beyond the others'.
//!
//! Bad numbers reach every rank within a step, so it matters only who had them first. Each rank notes
//! the *spells* in which its own inputs to sums were bad, and an operator compares their beginnings.
//! Nothing travels between ranks. See `journal/bad-numbers.md`.

use std::collections::{BTreeMap, VecDeque};

use graywire_engine::GroupId;
use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

/// A rank keeps so many spells of each kind.
const MOST_SPELLS: usize = 4;
/// A program may make calls of any number of sizes.
const MOST_SERIES: usize = 256;
/// A spell ends after so many sound calls like its last bad one.
const SOUND_CALLS: u32 = 16;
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

/// A run of calls in which a rank's inputs were bad.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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
    /// By how many powers of two it was larger than usual.
    pub rise: f32,
    /// When it was made.
    pub began: Time,
    /// `None` while the spell lasts.
    pub ended: Option<Time>,
    sound_calls: u32,
}

/// The calls of one length in one communicator.
type Series = (GroupId, u64);

#[derive(Default)]
struct Spells {
    all: VecDeque<Spell>,
    /// That of the last bad call, while its spell lasts.
    series: Option<Series>,
}

/// Follows one rank's inputs.
#[derive(Default)]
pub struct NumberMeter {
    /// The number of calls, and a falling maximum of their exponents.
    usual: BTreeMap<Series, (u32, f32)>,
    not_finite: Spells,
    huge: Spells,
}

impl NumberMeter {
    /// Takes an input.
    pub fn handle_call(&mut self, at: Time, input: Contribution) {
        let is_not_finite = input.exponent == f32::INFINITY;
        let rise = self.rise(input);
        self.not_finite.note(at, input, is_not_finite.then_some((Badness::NotFinite, 0.0)));
        self.huge.note(at, input, (rise >= NOTED_RISE).then_some((Badness::Huge, rise)));
    }

    /// The last few of each kind, the oldest first, that began `before` then.
    pub fn spells(&self, before: Time) -> impl Iterator<Item = Spell> {
        self.not_finite
            .all
            .iter()
            .chain(&self.huge.all)
            .filter(move |it| it.began < before)
            .copied()
    }

    fn rise(&mut self, Contribution { group, bytes, exponent, .. }: Contribution) -> f32 {
        if bytes < LEAST_BYTES || !exponent.is_finite() {
            return 0.0;
        }
        if self.usual.len() > MOST_SERIES {
            self.usual.retain(|_, it| it.0 >= FIRST_CALLS);
            self.usual.pop_first();
        }
        let (calls, usual) = self.usual.entry((group, bytes)).or_insert((0, exponent));
        let rise = if *calls >= FIRST_CALLS { exponent - *usual } else { 0.0 };
        (*calls, *usual) = (calls.saturating_add(1), exponent.max(*usual - DECAY));
        rise
    }
}

impl Spells {
    fn note(&mut self, at: Time, input: Contribution, bad: Option<(Badness, f32)>) {
        let Contribution { group, place, step, bytes, .. } = input;
        let open = self.all.back_mut().filter(|it| it.ended.is_none());
        match (bad, open) {
            (None, Some(spell)) if self.series == Some((group, bytes)) => {
                spell.sound_calls += 1;
                spell.ended = (spell.sound_calls >= SOUND_CALLS).then_some(at);
            }
            (None, _) => {}
            (Some(_), Some(spell)) => (spell.sound_calls, self.series) = (0, Some((group, bytes))),
            (Some((kind, rise)), None) => {
                if self.all.len() == MOST_SPELLS {
                    self.all.pop_front();
                }
                let (began, ended, sound_calls) = (at, None, 0);
                let spell =
                    Spell { kind, group, place, bytes, step, rise, began, ended, sound_calls };
                self.all.push_back(spell);
                self.series = Some((group, bytes));
            }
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
        let own = Vec::from_iter(all.iter().filter(|it| it.kind == kind).map(|it| (*rank, *it)));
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
        spells.iter().map(|it| it.1).filter(|it| it.group == group).min_by_key(|it| it.place)?;
    let alike = spells.iter().filter(|it| (it.1.place, it.1.bytes) == (first.place, first.bytes));
    let most = alike.clone().map(|it| it.1.rise).fold(0.0, f32::max);
    let mut ranks = Vec::from_iter(alike.filter(|it| it.1.rise > most - NOTED_RISE).copied());
    ranks.sort_by_key(|it| it.0);
    let is_grave = first.kind == Badness::NotFinite || most >= NAMED_RISE;
    let is_lasting = spells.iter().any(|it| it.1.sound_calls == 0);
    (is_grave && 2 * (ranks.len() + unknown) <= size).then_some(Source { ranks, is_lasting })
}

#[cfg(test)]
mod tests;
