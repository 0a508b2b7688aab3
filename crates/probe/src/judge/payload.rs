//! The verdicts for which payload gives the evidence, and probes only bear it out.

use std::collections::{BTreeMap, BTreeSet};

use graywire_detect::Finding;
use graywire_wire::{Symptom, Time};

use super::{FALSE_ALARM_MEMORY, Judge};
use crate::ledger::TO_FAIL;
use crate::sequential_test::SequentialTest;
use crate::session::Counts;
use crate::siblings::HEAVY_LOSS;
use crate::signal::Size;
use crate::targets::TARGETS;
use crate::traffic::Record;

/// Where marks tell a queue's drops, only chance can mislead. A case of this height, with the worst
/// peer's losses and the probes' on top, then weighs as much as a test of probes alone.
const TO_FAIL_AMID_MARKS: u32 = 5;
/// Probes soon show a heavier loss by themselves, so payload need not be trusted for it.
const LIGHT: f32 = 0.012;
/// A case begins with a loss, which is thus no evidence. This is about what one weighs.
const OVERSHOOT_OF_A_CASE: f32 = 1.5;
/// From about this loss on, the transport cuts its frames, which then get through.
const CUTTING_LOSS: f32 = 0.3;
/// So many large probes would have shown a full queue, or a link that loses most large frames.
const LARGE_PROBES: f32 = 24.0;
/// Small probes have been spared once they should have lost so many.
const SPARED_LOSSES: f32 = 4.0;

impl Judge {
    /// Acts on a round's payload. Where large probes are `dear` they could show little more than it
    /// does, so they look only for a heavy loss.
    pub fn review_payload(&mut self, now: Time) {
        let are_dear = self.are_large_dear();
        let has_overflowed = self.sessions.iter().any(|it| it.has_overflowed(now));
        let queues_mark = self.sessions.iter().all(|it| it.queues_mark);
        let height = if queues_mark { TO_FAIL_AMID_MARKS } else { TO_FAIL };
        for way in 0..2 {
            if !self.is_on_duty || !self.is_in_service() {
                return;
            }
            self.traffic.ways[way].has_overflowed |= has_overflowed;
            let small = if self.has_loopback() { 0 } else { way };
            let clean = self.traffic.ways[way].clean as f32;
            let is_spared = |it: &mut SequentialTest| {
                let is_tried =
                    it.probes() >= LARGE_PROBES && (it.probes() + clean) * HEAVY_LOSS >= 3.0;
                are_dear && is_tried && !it.has_lost() && it.owed_probes <= 0.0
            };
            if self.tests[2 + small].take_if(is_spared).is_some() {
                self.doubts_until[Size::Full as usize] = now + FALSE_ALARM_MEMORY;
            }
            let loss_ppm = self.traffic.ways[way].ledger.loss_ppm(2, height);
            let loss_ppm = loss_ppm.filter(|_| self.siblings.usual_payload() != Record::Losing);
            let Some(loss_ppm) = loss_ppm else { continue };
            if let Some(test) = &mut self.tests[2 + small] {
                self.allowance.note_evidence(now);
                test.is_backed = true;
            }
            if let Some(kind) = self.borne_out([way, small], loss_ppm, are_dear) {
                let direction = self.direction_of(kind);
                self.fail(Finding { symptom: Symptom::Lossy, direction, loss_ppm });
                self.owed[kind] = true;
            }
        }
    }

    /// If the probes of this `kind` and the payload have shown enough between them, the share that the
    /// link loses in millionths. Each server's frames are one witness, whichever they were.
    pub(super) fn failure_with_payload(
        &self,
        now: Time,
        kind: usize,
        test: &SequentialTest,
    ) -> Option<u32> {
        let (payload, rates) = (&self.traffic.ways[kind % 2], self.hypotheses(kind));
        let mut servers = BTreeMap::from_iter(payload.ledger.evidence());
        let is_clear = self.is_in_service()
            && !self.has_loopback()
            && !rates.expects_loss
            && !payload.has_overflowed
            && !self.sessions.iter().any(|it| it.has_overflowed(now))
            && self.siblings.usual_payload() != Record::Losing
            && servers.values().any(|it| it.runs > 0.0)
            && test.prompt_losers(rates) >= 2;
        let (mut all, mut reflectors) = (Counts::default(), BTreeSet::new());
        for (target, counts) in test.prompt_counts(rates).filter(|_| is_clear) {
            let server = self.sessions[target].server.into();
            *servers.entry(server).or_default() += counts;
            reflectors.insert(server);
        }
        servers.values().for_each(|&it| all += it);
        let (sum, most) = (servers.values().map(|&it| rates.log_ratio(it)))
            .fold((0.0, f32::MIN), |(sum, most), it| (sum + it, most.max(it)));
        // A faulty uplink or leaf spares some reflector.
        let has_lost = |it: Counts| it.runs >= 2.0 || it.runs > 0.0 && rates.log_ratio(it) > -1.0;
        let has_failed = reflectors.len() == TARGETS
            && reflectors.iter().all(|it| has_lost(servers[it]))
            && sum >= test.to_fail + OVERSHOOT_OF_A_CASE
            && sum - most >= test.to_fail / 2.0
            && all.lost < LIGHT * all.probes;
        has_failed.then(|| (all.lost / all.probes * 1e6) as u32)
    }

    /// Whether payload would have shown a loss of large probes that is this heavy, and has not. Their
    /// trains have then overflowed a short queue by themselves.
    pub(super) fn is_belied(&self, kind: usize, loss_ppm: u32) -> bool {
        let share = loss_ppm as f32 / 1e6;
        Size::BOTH[kind / 2] == Size::Full
            && self.is_in_service()
            && self
                .sessions
                .iter()
                .all(|it| !it.queues_mark && !it.loses_all_large() && !it.is_cut())
            && (HEAVY_LOSS..CUTTING_LOSS).contains(&share)
            && self.traffic.ways[kind % 2].clean as f32 * share > 2.0 * SPARED_LOSSES
    }

    /// The kind of test that bears out a loss of payload on this `way`, if no queue may explain it.
    /// `small` is the kind that tries that way with small probes.
    fn borne_out(&self, [way, small]: [usize; 2], loss_ppm: u32, are_dear: bool) -> Option<usize> {
        let (payload, rates) = (&self.traffic.ways[way], self.hypotheses(small));
        let is_late = self.siblings.own_delay() > rates.prompt;
        if payload.has_overflowed || is_late || rates.expects_loss {
            return None;
        }
        let (share, is_wide) = (loss_ppm as f32 / 1e6, payload.ledger.losers() >= TARGETS);
        let bears_out = |it: &SequentialTest| {
            let (losers, targets) = (it.prompt_losers(rates), it.targets().count());
            is_wide && share < LIGHT && losers >= 2
                || losers == targets && (self.has_loopback() || targets > 1)
        };
        // A short queue that counts bytes spares small probes too, but soon drops a crowd. And a slow
        // link's case takes so long that faulty peers have been left by then.
        let is_by_size = (are_dear || is_wide && share < LIGHT)
            && payload.probes[Size::Small as usize] * share >= SPARED_LOSSES
            && payload.probes[Size::Full as usize] >= LARGE_PROBES
            && share < HEAVY_LOSS
            && self.siblings.usual_payload() == Record::Clean;
        match &self.tests[small] {
            Some(test) if test.has_lost() => bears_out(test).then_some(small),
            _ => (is_by_size || self.tests[2 + small].iter().any(bears_out)).then_some(2 + small),
        }
    }
}
