//! Judges a process's links from counts alone, for a driver that has no prober. NCCL's plugin is
//! one: its peers come and go, and it sends what probes it needs as payload.

use std::collections::VecDeque;

use graywire_detect::{Damping, DetectorTuning, Finding};
use graywire_transport::FrameCounts;
use graywire_wire::{Direction, LinkFault, Symptom, Time};

use crate::ledger::{Ledger, Peer, TO_FAIL, share};
use crate::signal::{WAYS, way_of};
use crate::tolerance::{FRAMES_TO_RETURN, damping_tuning};

/// The most ticks that one count may credit to a hold-down, so that a pause does not serve it.
const MOST_CREDITED_TICKS: u32 = 16;
/// A case this high keeps a link out, whatever may explain it.
const TO_STAY_OUT: u32 = 3;
/// Each loss takes back so many of the frames that a return needs. A link that loses 0.1% still gets
/// them, and one that loses 0.5% once in a million tries.
const FRAMES_FOR_A_LOSS: u32 = 600;
/// A link that loses this much carries so little that any better one is worth crowding.
const HEAVY_PPM: u32 = 50_000;

#[derive(Default)]
struct Link {
    ledgers: [Ledger; 2],
    damping: Damping,
    /// Since it last failed, how many frames it has carried each way, less those that losses have taken back.
    frames: [u32; 2],
    /// The time up to which it has been seen to work.
    credited_until: Time,
}

impl Link {
    /// Whether it seems to lose a third of this share, or more. One that is out counts by its verdict.
    fn loses(&self, loss_ppm: u32) -> bool {
        if let Some(fault) = self.damping.fault() {
            return fault.loss_ppm.saturating_mul(3) > loss_ppm;
        }
        let cases = self.ledgers.iter().map(Ledger::case);
        cases.filter(|it| it.runs >= 2).any(|it| 3e6 * share(it.lost, it) > loss_ppm as f32)
    }
}

/// The judge of all of a process's links, which are numbered from zero.
pub struct LinkJudge {
    links: Vec<Link>,
    tuning: DetectorTuning,
    ticked_at: Time,
    verdicts: VecDeque<(usize, Option<LinkFault>)>,
}

impl LinkJudge {
    /// For so many links, all in service.
    pub fn new(links: usize) -> Self {
        Self {
            links: Vec::from_iter((0..links).map(|_| Link::default())),
            tuning: damping_tuning(None),
            ticked_at: Time::ZERO,
            verdicts: VecDeque::new(),
        }
    }

    /// Takes frames that have gone up or down a link, to or from one server. With one such `peer`
    /// the two ends of the path cannot be told apart, and this end is blamed.
    ///
    /// A link that is out serves its hold-down only while frames cross it. It returns once 3,000
    /// have done so, in each direction that was faulty, and few were lost.
    pub fn count(
        &mut self,
        now: Time,
        link: usize,
        peer: Peer,
        direction: Direction,
        counts: FrameCounts,
    ) {
        let (Self { links, tuning, verdicts, .. }, way) = (self, way_of(direction));
        let Some(it) = links.get_mut(link) else { return };
        it.ledgers[way].add(peer, counts);
        let forfeit = counts.runs.saturating_mul(FRAMES_FOR_A_LOSS);
        it.frames[way] = it.frames[way].saturating_add(counts.frames).saturating_sub(forfeit);
        it.credited_until = it.credited_until.max(now - MOST_CREDITED_TICKS * tuning.tick);
        while counts.frames > counts.lost && it.credited_until + tuning.tick <= now {
            it.credited_until = it.credited_until + tuning.tick;
            let is_cleared = (0..2).all(|way| {
                let spared = it.damping.fault().is_some_and(|it| it.direction == WAYS[1 - way]);
                it.ledgers[way].height() <= 1 && (spared || it.frames[way] >= FRAMES_TO_RETURN)
            });
            if it.damping.credit(is_cleared, tuning) || it.damping.revive(tuning) {
                verdicts.push_back((link, it.damping.fault()));
            }
        }
    }

    /// Takes a link out for what the driver has found by itself, such as a silence.
    pub fn fail(&mut self, link: usize, finding: Finding) {
        let Some(it) = self.links.get_mut(link) else { return };
        *it = Link { damping: it.damping, ..Link::default() };
        if it.damping.fail(finding, &self.tuning) {
            self.verdicts.push_back((link, it.damping.fault()));
        }
    }

    /// Takes another judge's verdict for its own. A hold-down begins again.
    pub fn adopt(&mut self, link: usize, fault: Option<LinkFault>) {
        if let Some(it) = self.links.get_mut(link).filter(|it| it.damping.fault() != fault) {
            *it = Link { damping: it.damping, ..Link::default() };
            it.damping.adopt(fault, &self.tuning);
            self.verdicts.retain(|it| it.0 != link);
        }
    }

    /// Why a link is out of service, if it is.
    pub fn fault(&self, link: usize) -> Option<LinkFault> {
        self.links.get(link)?.damping.fault()
    }

    /// Whether a link has lost frames that later ones have not yet made up for.
    pub fn is_suspect(&self, link: usize) -> bool {
        self.links.get(link).is_some_and(|it| it.ledgers.iter().any(Ledger::is_open))
    }

    /// The next link whose verdict has changed. Call it after giving counts: it needs no timer.
    pub fn poll(&mut self, now: Time) -> Option<(usize, Option<LinkFault>)> {
        if now >= self.ticked_at + self.tuning.tick {
            self.ticked_at = now;
            self.links.iter_mut().flat_map(|it| &mut it.ledgers).for_each(Ledger::tick);
            for (link, way) in (0..self.links.len()).flat_map(|it| [(it, 0), (it, 1)]) {
                if let Some(loss_ppm) = self.loss_ppm(link, way) {
                    let (symptom, direction) = (Symptom::Lossy, WAYS[way]);
                    self.fail(link, Finding { symptom, direction, loss_ppm });
                }
            }
        }
        self.verdicts.pop_front()
    }

    /// Leaving a link pays only if half of those that could take its load are clearly better, or if it is
    /// so bad that one is enough. The last link in service is always named, since a verdict is how
    /// sessions learn to rank it among the others, and they keep the least faulty.
    fn loss_ppm(&self, link: usize, way: usize) -> Option<u32> {
        let (it, ledger) = (&self.links[link], &self.links[link].ledgers[way]);
        if !it.damping.is_healthy() {
            let loss_ppm = (1e6 * share(ledger.case().lost, ledger.case())) as u32;
            return (ledger.height() >= TO_STAY_OUT).then_some(loss_ppm);
        }
        let others = self.links.iter().enumerate().filter(|it| it.0 != link).map(|it| it.1);
        let pays = |&loss_ppm: &u32| {
            let better = others.clone().filter(|it| !it.loses(loss_ppm)).count();
            let alike = others.clone().filter(|it| it.damping.is_healthy() && it.loses(loss_ppm));
            better >= alike.count() || better > 0 && loss_ppm >= HEAVY_PPM
        };
        ledger.loss_ppm(1, TO_FAIL).filter(pays)
    }
}
