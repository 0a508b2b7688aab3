//! The ranks that have sent bad numbers, or whose weights have parted from their replicas'.

use std::time::Duration;

use graywire::control::{Badness, Spell, source_of};
use graywire_wire::{Rank, Time};
use serde::Serialize;

use crate::Survey;
use crate::words::millis;

/// Until then some rank may have answered before it made the same call.
const LEAST_AGE: Duration = Duration::from_secs(1);
/// For how long a source that has passed is shown.
const MOST_AGE: Duration = Duration::from_secs(3600);
/// The time of the survey, on the clock that all ranks' spells are put on.
const NOW: Time = Time(1 << 62);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    NotFinite,
    Huge,
    ReplicaDiffers,
}

#[derive(Clone, Debug, Serialize)]
pub struct BadNumbers {
    pub kind: Kind,
    pub rank: Rank,
    pub server: Option<u32>,
    pub host: Option<String>,
    /// The first bad call's label, or the step of the first snapshot that differed.
    pub step: u64,
    pub ago_ms: Option<u64>,
    /// How many times larger than usual a huge input was, as a power of two.
    pub times: Option<f64>,
    /// Whether some rank's numbers are still bad.
    pub lasting: bool,
}

impl BadNumbers {
    /// One that has passed may be the overflow by which a scaler finds its limit.
    pub fn is_problem(&self) -> bool {
        self.lasting || self.kind != Kind::NotFinite
    }
}

pub fn of(survey: &Survey) -> Vec<BadNumbers> {
    let Some(last_heard) = survey.members().map(|it| it.heard).max() else { return Vec::new() };
    let ranks = Vec::from_iter(survey.members().map(|reply| {
        let moved = |at: Time| NOW - (last_heard - reply.heard) - (reply.answer.now - at);
        let spells = reply.answer.tally.spells.iter().map(|it| {
            let mut spell: Spell = it.clone();
            (spell.began, spell.ended) = (moved(it.began), it.ended.map(moved));
            spell
        });
        (reply.answer.rank, spells.collect())
    }));
    let named = |kind, rank, step| {
        let server = survey.server_of(rank);
        let host = server.and_then(|it| survey.hosts.get(&it).cloned());
        BadNumbers { kind, rank, server, host, step, ago_ms: None, times: None, lasting: true }
    };
    let size = (survey.size as usize).saturating_sub(survey.overview.left_out.len());
    let mut found = Vec::new();
    for (badness, kind) in [(Badness::Huge, Kind::Huge), (Badness::NotFinite, Kind::NotFinite)] {
        let Some(source) = source_of(badness, &ranks, size) else { continue };
        for (rank, spell) in source.ranks {
            let (age, lasting) = (NOW - spell.began, source.is_lasting);
            let times = (kind == Kind::Huge).then(|| f64::from(spell.rise.round()).exp2());
            let it = BadNumbers {
                ago_ms: Some(millis(age)),
                times,
                lasting,
                ..named(kind, rank, spell.step)
            };
            found.extend((age >= LEAST_AGE && (lasting || age < MOST_AGE)).then_some(it));
        }
    }
    let apart = survey.members().filter_map(|it| {
        Some(named(Kind::ReplicaDiffers, it.answer.rank, it.answer.tally.protection.apart_by?))
    });
    found.extend(apart);
    found
}
