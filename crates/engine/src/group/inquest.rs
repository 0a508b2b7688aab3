//! Weighs what members have said into one name: that of the rank which cost the step most time.
//!
//! Most findings name their rank outright. But silence cuts both ways: a rank that has gone deaf accuses a
//! healthy one, and its accusation gets through. So the first few accusations each get a *hearing*, at which
//! both parties are to *plead*, and tell what has [ailed](crate::checkup) their own servers. The silence is
//! put down to an ailment that is long enough to explain it, or to a party that stays away, since a rank
//! can plead only if it both reads the log and writes to it. Failing that, both ends are named.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_wire::Rank;

use super::roster::Roster;
use crate::Cause;
use crate::entry::{Finding, Lapse};

/// So many complaints show trouble all over the job, and more would only trouble the store as well.
const MOST_COMPLAINTS: usize = 64;
const MOST_HEARINGS: usize = 8;
const MOST_HEARINGS_OF_ONE: usize = 2;

#[derive(Default)]
pub(super) struct Inquest {
    /// Each with the rank that made it.
    findings: Vec<(Rank, Finding)>,
    complaints: usize,
    /// Each one's accuser and accused.
    hearings: Vec<[Rank; 2]>,
    /// How many of those began early enough for staying away to mean something.
    completed: usize,
    /// What each party pleaded. That may be slight, so it can explain a silence but is no charge by itself.
    pleas: BTreeMap<Rank, Option<Finding>>,
}

/// A finding's time, discounted by the chance that it is another's fault or did the step no harm.
pub(super) fn weight(finding: &Finding, roster: &Roster) -> Duration {
    let Finding { rank, lapse, lasted } = *finding;
    let weight = match lapse {
        Lapse::Stopped | Lapse::Silent => lasted,
        // All its witnesses may have stopped.
        Lapse::Dark => lasted - lasted / 4,
        // It may be waiting for somebody else, in another communicator.
        Lapse::Late => lasted / 2,
        // Most such links do little harm, and a verdict outlasts its fault.
        Lapse::Lossy => lasted / 16,
    };
    // A rank outside the communicator is at most a courier.
    if roster.member_of(rank).is_some() { weight } else { weight / 2 }
}

impl Inquest {
    pub fn note_complaint(
        &mut self,
        by: Rank,
        ailment: Option<Finding>,
        grievance: Option<Finding>,
    ) {
        self.complaints += 1;
        self.findings.extend(ailment.into_iter().chain(grievance).map(|it| (by, it)));
        if let Some(Finding { rank, lapse: Lapse::Silent, .. }) = grievance
            && self.hearings.len() < MOST_HEARINGS
            && self.hearings.iter().filter(|it| it[1] == rank).count() < MOST_HEARINGS_OF_ONE
        {
            self.hearings.push([by, rank]);
        }
    }

    /// A member's time has run out, and it knows of nobody to blame. The root may have known.
    pub fn note_timeout(&mut self, by: Rank, root: Rank) {
        if self.hearings.is_empty() && by != root {
            self.hearings.push([by, root]);
        }
    }

    pub fn note_plea(&mut self, by: Rank, ailment: Option<Finding>) {
        self.pleas.insert(by, ailment);
    }

    pub fn note_close(&mut self, completed: usize) {
        self.completed = completed;
    }

    pub fn is_empty(&self) -> bool {
        self.findings.is_empty()
    }

    pub fn has_heard_enough(&self) -> bool {
        self.complaints >= MOST_COMPLAINTS
    }

    pub fn hearings(&self) -> usize {
        self.hearings.len()
    }

    pub fn summons(&self, rank: Rank) -> bool {
        self.hearings.iter().flatten().any(|&party| party == rank)
    }

    /// The weightiest finding decides, and of equals the first.
    pub fn cause(&self, roster: &Roster) -> Option<Cause> {
        let charges = self.findings.iter().map(|&(by, finding)| match finding.lapse {
            Lapse::Silent => self.explain(by, finding, roster),
            Lapse::Late => (weight(&finding, roster), Cause::Late(roster.culprit(finding.rank))),
            _ => (weight(&finding, roster), Cause::Silent(roster.culprit(finding.rank))),
        });
        let worst = charges.rev().max_by_key(|&(weight, _)| weight).map(|(_, cause)| cause);
        worst.or_else(|| {
            let &[by, root] = self.hearings.first()?;
            self.stayed_away(root, by).then(|| Cause::Silent(roster.culprit(root)))
        })
    }

    /// Decides at which end the fault was, when `by` could not hear a neighbour. The silence weighs as
    /// much as its reason does, and half its length at least.
    fn explain(&self, by: Rank, silence: Finding, roster: &Roster) -> (Duration, Cause) {
        let Finding { rank: accused, lasted, .. } = silence;
        let ailments = [by, accused].map(|rank| self.ailment_near(rank, roster));
        let is_local = roster.culprit(by).server == roster.culprit(accused).server;
        let reasons = [
            (is_local || self.stayed_away(accused, by)).then_some((lasted, accused)),
            // It could write a moment ago, so what keeps it away may be new.
            self.stayed_away(by, accused).then_some((lasted / 2, by)),
        ];
        match ailments.into_iter().chain(reasons).flatten().max() {
            Some((weight, rank)) if weight >= lasted / 4 => {
                (weight.clamp(lasted / 2, lasted), Cause::Silent(roster.culprit(rank)))
            }
            _ => (lasted / 2, self.guess(by, accused, roster)),
        }
    }

    /// The weight and the rank of the worst that is known to have ailed the server of `rank`.
    fn ailment_near(&self, rank: Rank, roster: &Roster) -> Option<(Duration, Rank)> {
        let known = self.findings.iter().map(|(_, it)| it).chain(self.pleas.values().flatten());
        let ailments = known.filter(|it| {
            matches!(it.lapse, Lapse::Stopped | Lapse::Dark | Lapse::Lossy)
                && roster.culprit(it.rank).server == roster.culprit(rank).server
        });
        ailments.map(|it| (weight(it, roster), it.rank)).max()
    }

    /// With little known against either end, the likelier is the one that has yet to plead, then the one
    /// with any ailment, and then the one with more accusers.
    fn guess(&self, by: Rank, accused: Rank, roster: &Roster) -> Cause {
        let accusers = |rank| {
            let names = |it: &Finding| (it.rank, it.lapse) == (rank, Lapse::Silent);
            self.findings.iter().filter(|it| names(&it.1)).count()
        };
        let suspicion = |rank| {
            let ailment = self.ailment_near(rank, roster).map(|it| it.0);
            (self.summons(rank) && !self.pleas.contains_key(&rank), ailment, accusers(rank))
        };
        let [likelier, other] =
            if suspicion(by) > suspicion(accused) { [by, accused] } else { [accused, by] };
        match suspicion(other) {
            (_, None, 0) => Cause::Silent(roster.culprit(likelier)),
            _ => Cause::Apart(roster.culprit(likelier), roster.culprit(other)),
        }
    }

    /// Whether `rank` did not plead, though it had the time, and `other` shows that the store was working.
    fn stayed_away(&self, rank: Rank, other: Rank) -> bool {
        let mut summoned = self.hearings.iter().take(self.completed).flatten();
        let has_pleaded = |party| self.pleas.contains_key(&party);
        summoned.any(|&it| it == rank) && !has_pleaded(rank) && has_pleaded(other)
    }
}
