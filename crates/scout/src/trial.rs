//! Decides whether losses of one size of frame are this link's fault.
//!
//! Every probe crosses this link and one witness's. So the link is guilty if the probes are lost too
//! often in all, by the same [`Score`] that a switch keeps, *and* every juror has lost some. One juror
//! with a long clean record acquits it, however badly the others fare.
//!
//! Jurors are examined one at a time, always the one who is nearest to acquitting. That clears a healthy
//! link with a third of the probes, and spends none on a juror who has shown losses enough.
//!
//! Where queues drop without marking, that only *indicts* the link. Each juror must also lose a probe at a
//! quiet moment, and from then on no other moment counts.

use graywire_detect::{Finding, Sample, Score};
use graywire_wire::{Direction, Symptom};

use crate::cadence::Cadence;
use crate::witness::{Fate, Settled};

/// A juror acquits once it has this many clean probes to its credit. At 0.5% loss, that many in a row
/// happen once in a thousand trials.
const CLEAN_RECORD: i64 = 1400;
/// What a loss takes from that credit, so that it grows only if under 0.1% are lost.
const LOSS_DEBIT: i64 = 1024;
/// The separate losses that the jurors other than the worst must show between them, in equal parts.
/// The worst may be sick itself; healthy ones reach this in fewer than one trial in 10,000.
const CORROBORATION: u32 = 4;
/// The fewest losses that confirm an indictment, whatever the jury. They count toward the verdict.
const LEAST_QUIET_GAPS: u8 = 2;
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
    quiet_gaps: u32,
}

/// One case, from the loss that opened it.
pub(crate) struct Trial {
    jurors: Vec<Juror>,
    score: Score,
    /// Separate losses toward the host, and away from it.
    gaps: [u32; 2],
    doubt: u32,
    indictment: Option<Finding>,
}

impl Trial {
    /// The jury is fixed from here on. When a whole leaf is sick, all of its hosts are on trial at once,
    /// and the slower must not lose their jurors as the faster are convicted.
    pub fn new(jury: &[usize]) -> Self {
        let mut score = Score::default();
        score.add(Sample { frames: 1, lost: 1, gaps: 1 });
        let jurors =
            jury.iter().map(|&witness| Juror { witness, credit: 0, gaps: 0, quiet_gaps: 0 });
        Self { jurors: jurors.collect(), score, gaps: [0; 2], doubt: 0, indictment: None }
    }

    pub fn jury(&self) -> impl Iterator<Item = usize> {
        self.jurors.iter().map(|juror| juror.witness)
    }

    /// Whether any of its own probes has been lost.
    pub fn has_lead(&self) -> bool {
        self.jurors.iter().any(|juror| juror.gaps > 0)
    }

    pub fn awaits_quiet(&self) -> bool {
        self.indictment.is_some()
    }

    pub fn is_blind(&self) -> bool {
        self.doubt >= BLINDING_DOUBT
    }

    /// The witness to probe next, of those who are `ready` and have something to add.
    pub fn examinee(&self, is_ready: impl Fn(usize) -> bool) -> Option<usize> {
        let is_wanted = |juror: &&Juror| !self.has_shown_enough(juror) || self.is_corroborated();
        let candidates = self.jurors.iter().filter(is_wanted).filter(|it| is_ready(it.witness));
        candidates.min_by_key(|juror| -juror.credit).map(|juror| juror.witness)
    }

    fn has_shown_enough(&self, juror: &Juror) -> bool {
        let each = CORROBORATION.div_ceil((self.jurors.len() as u32).max(2) - 1);
        if self.awaits_quiet() { juror.quiet_gaps >= each / 2 } else { juror.gaps >= each }
    }

    fn is_corroborated(&self) -> bool {
        self.jurors.iter().all(|juror| self.has_shown_enough(juror))
    }

    /// Weighs one probe.
    pub fn hear(&mut self, witness: usize, Settled { fate, quiet, .. }: Settled) {
        let fate = if quiet || !self.awaits_quiet() { fate } else { Fate::Doubtful };
        let Some(juror) = self.jurors.iter_mut().find(|juror| juror.witness == witness) else {
            return;
        };
        self.doubt = match fate {
            Fate::Doubtful | Fate::Unexplained => (self.doubt + 1).min(MOST_DOUBT),
            _ => self.doubt.saturating_sub(1),
        };
        match fate {
            Fate::Doubtful | Fate::Unexplained => {}
            Fate::Clean => {
                juror.credit += 1;
                self.score.add(Sample { frames: 1, lost: 0, gaps: 0 });
            }
            Fate::Lost { gap, outbound } => {
                juror.credit -= LOSS_DEBIT;
                juror.gaps += u32::from(gap);
                juror.quiet_gaps += u32::from(gap && self.indictment.is_some());
                if let Some(outbound) = outbound {
                    self.gaps[usize::from(outbound)] += u32::from(gap);
                }
                self.score.add(Sample { frames: 1, lost: 1, gaps: gap.into() });
            }
        }
    }

    /// The outcome, if the evidence is enough for one.
    pub fn deliberate(&mut self, cadence: &Cadence) -> Option<Outcome> {
        let is_closed = self.score.gaps() == 0 && !self.awaits_quiet();
        if is_closed || self.jurors.iter().any(|juror| juror.credit >= CLEAN_RECORD) {
            return Some(Outcome::Innocent);
        }
        if !self.awaits_quiet() {
            let still_to_come = cadence.confirmation.map_or(0, |_| LEAST_QUIET_GAPS);
            let finding = self.find(cadence.tuning.gaps_to_convict - still_to_come)?;
            if cadence.confirmation.is_none() {
                return Some(Outcome::Guilty(finding));
            }
            self.indictment = Some(finding);
            self.jurors.iter_mut().for_each(|juror| juror.credit = 0);
        }
        self.indictment.filter(|_| self.is_corroborated()).map(Outcome::Guilty)
    }

    fn find(&mut self, gaps_to_convict: u8) -> Option<Finding> {
        if !self.is_corroborated() {
            return None;
        }
        // The tick's number only ages disorder, and witnesses have waited that out already.
        let loss_ppm = self.score.tick(0, gaps_to_convict)?;
        let direction = match self.gaps {
            [down, up] if down > 4 * up => Direction::Down,
            [down, up] if up > 4 * down => Direction::Up,
            _ => Direction::Both,
        };
        Some(Finding { symptom: Symptom::Lossy, direction, loss_ppm })
    }
}
