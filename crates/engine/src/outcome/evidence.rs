//! What is known of an epoch's outcomes. Every part of it is true for good, so any two members' evidence
//! can be merged, in any order and as often as it arrives: it is a join-semilattice, as a CRDT's state is.

use serde::{Deserialize, Serialize};

use super::{Instance, Round, Seats};

/// What some members have done in one epoch, or have promised never to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Evidence {
    /// Whose it is: [`Ledger::roster`](super::Ledger::roster).
    pub roster: u64,
    /// The numbers below this have committed.
    pub committed: u64,
    /// Every member has voted for the numbers below this, so a witness may commit them.
    pub proposed: u64,
    /// Whose ruling the second witness needs in order to commit them, while any is open.
    pub arbiter: Option<Instance>,
    /// Unless there are only two sides, the witnesses who have accepted all of them, while any is open.
    pub accepted: Seats,
    /// Their latest round on the first open number.
    pub round: Round,
    /// The numbers from this on will never commit. `u64::MAX` until somebody has promised that.
    pub limit: u64,
    /// The last number that each witness of two sides has promised not to be the first to commit, or 0.
    pub refused: [u64; 2],
    /// The numbers below this need their outcome now. `u64::MAX` if the epoch has to end.
    pub due: u64,
}

impl Evidence {
    /// Says nothing.
    pub fn none(roster: u64) -> Self {
        Self {
            roster,
            committed: 0,
            proposed: 0,
            arbiter: None,
            accepted: 0,
            round: Round::default(),
            limit: u64::MAX,
            refused: [0; 2],
            due: 0,
        }
    }

    /// Says only that the epoch has to end.
    pub fn trouble(roster: u64) -> Self {
        Self { due: u64::MAX, ..Self::none(roster) }
    }

    /// Whether the epoch has to end.
    pub fn is_troubled(&self) -> bool {
        self.due == u64::MAX
    }

    /// The first collective that is not known to have committed. The join needs no outcome.
    pub fn first_open(&self) -> u64 {
        self.committed.max(1)
    }

    /// Whether it gives the outcome of every collective that needs one.
    pub fn is_settled(&self) -> bool {
        self.first_open() >= self.due.min(self.limit)
    }

    /// All that follows from the two together. Another roster's evidence proves nothing about this one's
    /// votes, and shows only that the members disagree on who they are.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        let other = if other.roster == self.roster { other } else { Self::trouble(self.roster) };
        let committed = self.committed.max(other.committed);
        let refused = [0, 1].map(|witness| self.refused[witness].max(other.refused[witness]));
        let refused = refused.map(|number| if number < committed { 0 } else { number });
        let mut limit = self.limit.min(other.limit);
        if refused[0] == refused[1] && refused[0] > 0 {
            limit = limit.min(refused[0]);
        }
        let (proposed, arbiter) =
            (self.proposed, self.arbiter).max((other.proposed, other.arbiter));
        let accepted = |it: Self| if it.proposed == proposed { it.accepted } else { 0 };
        let round = self.round.merge(other.round);
        Self {
            roster: self.roster,
            committed,
            proposed: proposed.max(committed),
            arbiter: arbiter.filter(|_| proposed > committed),
            accepted: if proposed > committed { accepted(self) | accepted(other) } else { 0 },
            round: if (committed..limit).contains(&round.number) {
                round
            } else {
                Round::default()
            },
            limit,
            refused,
            due: if limit == u64::MAX { self.due.max(other.due) } else { u64::MAX },
        }
    }
}
