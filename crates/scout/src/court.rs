//! Opens trials on suspicion, and turns their outcomes into verdicts that do not flap.

use std::collections::VecDeque;
use std::time::Duration;

use graywire_detect::{Finding, Standing, Tuning};
use graywire_transport::Config;
use graywire_wire::{Direction, Judge, Rank, Time, Verdict};

use crate::cadence::Cadence;
use crate::signal::{Size, covers};
use crate::trial::{Outcome, Trial};
use crate::witness::Settled;

/// For this long after an acquittal, more losses with the same peer are taken as that peer's.
const REST: Duration = Duration::from_millis(100);
/// The most ticks that one round may credit to a hold, so that a pause does not serve it.
const MOST_CREDITED_TICKS: u32 = 4;

/// A loss between this NIC and another.
#[derive(Clone, Copy)]
pub(crate) struct Complaint {
    pub peer: Rank,
    /// On this NIC's link.
    pub direction: Direction,
}

/// What is known of one size of frame.
#[derive(Default)]
struct Docket {
    trial: Option<Trial>,
    /// The loss that opened the last trial, and until when its like is not heard again.
    complaint: Option<Complaint>,
    rest_until: Time,
    /// Whether a trial has cleared the link to return.
    cleared: bool,
}

/// The judge of this NIC's link.
pub(crate) struct Court {
    tuning: Tuning,
    dockets: [Docket; 2],
    standing: Standing,
    credited_until: Time,
    latest: Verdict,
    verdicts: VecDeque<Verdict>,
}

impl Court {
    pub fn new(config: &Config, tuning: Tuning, now: Time) -> Self {
        let version = u64::from(config.incarnation) << 32;
        let latest = Verdict { link: config.rank, judge: Judge::Host, version, sickness: None };
        Self {
            tuning,
            dockets: Default::default(),
            standing: Standing::default(),
            credited_until: now,
            latest,
            // An earlier process may have left the link convicted, and only this one can lift that.
            verdicts: (config.incarnation > 0).then_some(latest).into_iter().collect(),
        }
    }

    pub fn is_fit(&self) -> bool {
        self.standing.is_fit()
    }

    /// Whether a verdict hangs on the open trials. A link that is out of service is in no hurry until
    /// its hold is nearly over.
    pub fn is_urgent(&self) -> bool {
        self.trials().any(|trial| !trial.is_blind()) && (self.is_fit() || self.is_proving())
    }

    fn trials(&self) -> impl Iterator<Item = &Trial> {
        self.dockets.iter().flat_map(|docket| &docket.trial)
    }

    fn is_proving(&self) -> bool {
        self.standing.returns_within(self.tuning.proof_ticks)
    }

    pub fn trial(&self, size: Size) -> Option<&Trial> {
        self.dockets[size as usize].trial.as_ref()
    }

    pub fn is_sitting(&self) -> bool {
        self.trials().next().is_some()
    }

    pub fn awaits_quiet(&self) -> bool {
        self.trials().any(Trial::awaits_quiet)
    }

    pub fn is_cramped(&self) -> bool {
        self.trials().any(Trial::is_cramped)
    }

    /// Whether a trial has lost a probe of its own.
    pub fn has_lead(&self) -> bool {
        self.trials().any(Trial::has_lead)
    }

    /// Takes a complaint, and says whether it calls for a new trial.
    pub fn admit(&mut self, now: Time, size: Size, complaint: Complaint) -> bool {
        let docket = &mut self.dockets[size as usize];
        if let Some(trial) = &mut docket.trial {
            trial.widen(complaint.direction);
            return false;
        }
        let was_heard = docket.complaint.is_some_and(|last| {
            last.peer == complaint.peer && covers(last.direction, complaint.direction)
        });
        !was_heard || now >= docket.rest_until
    }

    /// The sizes that must yet be tried before the link can return.
    pub fn unproven(&self) -> impl Iterator<Item = Size> + use<> {
        let due = self
            .dockets
            .each_ref()
            .map(|it| self.is_proving() && !it.cleared && it.trial.is_none());
        Size::BOTH.into_iter().filter(move |&size| due[size as usize])
    }

    pub fn open(&mut self, size: Size, complaint: Option<Complaint>, trial: Trial) {
        self.dockets[size as usize] = Docket { trial: Some(trial), complaint, ..Docket::default() };
    }

    pub fn hear(&mut self, witness: usize, probe: Settled) {
        if let Some(trial) = &mut self.dockets[probe.size as usize].trial {
            trial.hear(witness, probe);
        }
    }

    /// Drops the trials that `witness` has misled.
    pub fn dismiss(&mut self, witness: usize) {
        for docket in &mut self.dockets {
            docket.trial.take_if(|trial| trial.jury().any(|juror| juror == witness));
        }
    }

    /// Ends the trials that can be ended, and drops those with a juror who `is_unreliable`. Says whether any
    /// ended in an acquittal.
    pub fn deliberate(
        &mut self,
        now: Time,
        cadence: &Cadence,
        is_unreliable: impl Fn(usize) -> bool,
    ) -> bool {
        let (proving, mut has_acquitted) = (self.is_proving(), false);
        for size in Size::BOTH {
            let docket = &mut self.dockets[size as usize];
            docket.trial.take_if(|trial| trial.jury().any(&is_unreliable));
            docket.trial.iter_mut().filter(|_| proving).for_each(Trial::forgive);
            match docket.trial.as_mut().and_then(|trial| trial.deliberate(cadence)) {
                Some(Outcome::Guilty(finding)) => self.convict(finding),
                Some(Outcome::Innocent) => {
                    if let Some((trial, complaint)) =
                        docket.trial.take().zip(docket.complaint.as_mut())
                    {
                        complaint.direction = trial.focus();
                    }
                    (docket.rest_until, docket.cleared) = (now + REST, proving);
                    has_acquitted = true;
                }
                None => {}
            }
        }
        has_acquitted
    }

    /// Takes the link out of service, or starts its hold again.
    pub fn convict(&mut self, finding: Finding) {
        self.dockets = Default::default();
        if self.standing.convict(finding, &self.tuning) {
            self.announce();
        }
    }

    /// Credits the link with the time until `now`, in which it was seen to work.
    pub fn credit(&mut self, now: Time) {
        let tick = self.tuning.tick;
        self.credited_until = self.credited_until.max(now - MOST_CREDITED_TICKS * tick);
        while self.credited_until + tick <= now {
            self.credited_until = self.credited_until + tick;
            let cleared = self.dockets.iter().all(|docket| docket.cleared);
            if self.standing.credit(cleared, &self.tuning) {
                self.announce();
            }
        }
    }

    pub fn poll_verdict(&mut self) -> Option<Verdict> {
        self.verdicts.pop_front()
    }

    fn announce(&mut self) {
        self.latest.version += 1;
        self.latest.sickness = self.standing.sickness();
        self.verdicts.push_back(self.latest);
    }
}
