//! The verdicts for which payload gives the evidence, and probes only bear it out.

use graywire_detect::Finding;
use graywire_wire::{Symptom, Time};

use super::{FALSE_ALARM_MEMORY, Judge};
use crate::ledger::TO_FAIL;
use crate::sequential_test::SequentialTest;
use crate::siblings::HEAVY_LOSS;
use crate::signal::Size;
use crate::targets::TARGETS;
use crate::traffic::Record;

/// Where marks tell a queue's drops, only chance can mislead. A case of this height, with the worst
/// peer's losses and the probes' on top, then weighs as much as a test of probes alone.
const TO_FAIL_AMID_MARKS: u32 = 5;
/// The least share that a job loses to such a queue.
const STEADY_OVERFLOW: f32 = 0.012;
/// So many large probes would have shown a full queue, or a link that loses most large frames.
const LARGE_PROBES: f32 = 24.0;
/// Small probes have been spared once they should have lost so many.
const SPARED_LOSSES: f32 = 4.0;

impl Judge {
    /// Acts on a round's payload. Where large probes are `dear` they could show little more than it
    /// does, so they look only for a heavy loss.
    pub fn review_payload(&mut self, now: Time, are_dear: bool) {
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
                self.allowance.note_evidence(now, Size::Full);
                (test.is_backed, test.seeks_first_losses) = (true, queues_mark);
            }
            if let Some(kind) = self.borne_out([way, small], loss_ppm, are_dear) {
                let direction = self.direction_of(kind);
                self.fail(Finding { symptom: Symptom::Lossy, direction, loss_ppm });
                self.owed[kind] = true;
            }
        }
    }

    /// The kind of test that bears out a loss of payload on this `way`, if no queue may explain it.
    /// `small` is the kind that tries that way with small probes.
    fn borne_out(&self, [way, small]: [usize; 2], loss_ppm: u32, are_dear: bool) -> Option<usize> {
        let (payload, rates) = (&self.traffic.ways[way], self.hypotheses(small));
        let is_late = self.siblings.own_delay() > rates.prompt;
        if is_late || rates.expects_loss {
            return None;
        }
        // A queue that payload overflows steadily and singly is a very short one, and drops far more.
        // So a light loss with several servers stands, even if probes have overflowed a queue.
        let share = loss_ppm as f32 / 1e6;
        let is_plain = share < STEADY_OVERFLOW && payload.ledger.losers() >= TARGETS;
        if payload.has_overflowed && !is_plain {
            return None;
        }
        let bears_out = |it: &SequentialTest| {
            is_plain && it.has_lost_with_most()
                || !payload.has_overflowed
                    && it.has_lost_with_all(rates)
                    && (self.has_loopback() || it.targets().count() > 1)
        };
        // A short queue that counts bytes spares small probes too, but soon drops a crowd. And a slow
        // link's case takes so long that faulty peers have been left by then.
        let is_by_size = are_dear
            && !payload.has_overflowed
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
