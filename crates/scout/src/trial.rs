//! Decides whether losses of one size of frame are this link's fault.
//!
//! Every probe crosses this link and one witness's. So the link is guilty if the probes are lost too
//! often in all, by the same [`Score`] that a switch keeps, *and* every juror has lost some. One juror
//! with a long clean record acquits it, however badly the others fare.

use graywire_detect::{Finding, Sample, Score};
use graywire_wire::{Direction, Symptom};

use crate::witness::Fate;

/// A juror acquits once it has this many clean probes to its credit. At 0.5% loss, that many in a row
/// happen once in a thousand trials.
const CLEAN_RECORD: i64 = 1400;
/// What a loss takes from that credit, so that it grows only if under 0.1% are lost.
const LOSS_DEBIT: i64 = 1024;
/// The separate losses that the jurors other than the worst must show between them, in equal parts.
/// The worst may be sick itself; healthy ones reach this in fewer than one trial in 10,000.
const CORROBORATION: u32 = 4;
/// A trial is blind once its doubtful probes outnumber its useful ones by this many. Probing hard then
/// would only add to the congestion or the overload that blinds it.
const BLINDING_DOUBT: u32 = 256;
/// Doubt is capped, so that a few useful probes restore its sight.
const MOST_DOUBT: u32 = BLINDING_DOUBT + 16;

/// How a trial ended.
pub(crate) enum Outcome {
    Guilty(Finding),
    Innocent,
}

struct Juror {
    witness: usize,
    credit: i64,
    gaps: u32,
}

/// One case, from the loss that opened it.
pub(crate) struct Trial {
    jurors: Vec<Juror>,
    score: Score,
    /// Separate losses toward the host, and away from it.
    gaps: [u32; 2],
    doubt: u32,
}

impl Trial {
    /// The jury is fixed from here on. When a whole leaf is sick, all of its hosts are on trial at once,
    /// and the slower must not lose their jurors as the faster are convicted.
    pub fn new(jury: &[usize]) -> Self {
        let mut score = Score::default();
        score.add(Sample { frames: 1, lost: 1, gaps: 1 });
        let jurors = jury.iter().map(|&witness| Juror { witness, credit: 0, gaps: 0 });
        Self { jurors: jurors.collect(), score, gaps: [0; 2], doubt: 0 }
    }

    pub fn jury(&self) -> impl Iterator<Item = usize> {
        self.jurors.iter().map(|juror| juror.witness)
    }

    /// Whether any of its own probes has been lost.
    pub fn has_lead(&self) -> bool {
        self.gaps != [0; 2]
    }

    pub fn is_blind(&self) -> bool {
        self.doubt >= BLINDING_DOUBT
    }

    /// Weighs one probe.
    pub fn hear(&mut self, witness: usize, fate: Fate) {
        let Some(juror) = self.jurors.iter_mut().find(|juror| juror.witness == witness) else {
            return;
        };
        self.doubt = match fate {
            Fate::Doubtful => (self.doubt + 1).min(MOST_DOUBT),
            _ => self.doubt.saturating_sub(1),
        };
        match fate {
            Fate::Doubtful => {}
            Fate::Clean => {
                juror.credit += 1;
                self.score.add(Sample { frames: 1, lost: 0, gaps: 0 });
            }
            Fate::Lost { gap, outbound } => {
                juror.credit -= LOSS_DEBIT;
                juror.gaps += u32::from(gap);
                self.gaps[usize::from(outbound)] += u32::from(gap);
                self.score.add(Sample { frames: 1, lost: 1, gaps: gap.into() });
            }
        }
    }

    /// The outcome, if the evidence is enough for one.
    pub fn deliberate(&mut self, gaps_to_convict: u8) -> Option<Outcome> {
        if self.score.gaps() == 0 || self.jurors.iter().any(|juror| juror.credit >= CLEAN_RECORD) {
            return Some(Outcome::Innocent);
        }
        let each = CORROBORATION.div_ceil((self.jurors.len() as u32).max(2) - 1);
        if self.jurors.iter().any(|juror| juror.gaps < each) {
            return None;
        }
        // The tick's number only ages disorder, and witnesses have waited that out already.
        let loss_ppm = self.score.tick(0, gaps_to_convict)?;
        let direction = match self.gaps {
            [down, up] if down > 4 * up => Direction::Down,
            [down, up] if up > 4 * down => Direction::Up,
            _ => Direction::Both,
        };
        Some(Outcome::Guilty(Finding { symptom: Symptom::Lossy, direction, loss_ppm }))
    }
}
