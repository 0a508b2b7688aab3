//! What an acknowledgement does to a flow: its scoreboard, its timers, its windows and the detector's counts.

use std::time::Duration;

use graywire_wire::{Direction, Time};

use super::{Retry, Sender};
use crate::TransportEvent;
use crate::ack::Ack;
use crate::context::FlowContext;
use crate::mtu::MAX_PROBES;
use crate::tally::{FrameCounts, PathCounts};

impl Sender {
    /// Takes `ack`, which was parsed from `body`, and says whether it is of the present stream. It has no
    /// `path` if it has come by other NICs.
    pub fn handle_ack(
        &mut self,
        now: Time,
        context: &mut FlowContext,
        ack: &Ack<'_>,
        (body, path): (&[u8], Option<u8>),
    ) -> bool {
        let progress = &mut self.progress;
        let expected = ack.expected.wrapping_sub(progress.origin);
        let (first, end) = progress.flight.places();
        if expected > end {
            context.counters.frames_discarded += 1;
        } else if !context
            .admits(progress.stream, |it, salted| Ack::is_authentic(&it.signer, salted, body))
        {
            return false;
        } else if ack.incarnation > *progress.receiver.get_or_insert(ack.incarnation) {
            self.restart(context);
        } else if progress.receiver != Some(ack.incarnation) || expected < first {
            context.counters.frames_discarded += 1;
        } else {
            self.advance(now, context, expected, (ack, path));
            return true;
        }
        false
    }

    fn advance(
        &mut self,
        now: Time,
        context: &mut FlowContext,
        expected: u64,
        (ack, path): (&Ack<'_>, Option<u8>),
    ) {
        let flight = &mut self.progress.flight;
        let flying_bytes = flight.flying_bytes();
        let news = flight.acknowledge(expected, ack, context.config.recovery);
        self.probe_due &= flight.flying_bytes() > 0;
        if flight.flying_bytes() == 0 || news.echoed.is_some() {
            self.progress.retry.take_if(|it| matches!(it, Retry::Probe(_)));
        }
        if news.lost > 0 {
            self.probation.handle_loss(news.lost_with_trains > 0);
        }
        if news.ends_train {
            self.probation.handle_arrival();
        }
        for (token, queued_at) in (0..news.delivered).filter_map(|_| self.outbox.deliver()) {
            context.events.push_back(TransportEvent::Delivered(token));
            if !self.id.urgent {
                let waited = (now - queued_at).saturating_sub(self.rtt.least());
                context.waiting = (7 * context.waiting + waited) / 8;
            }
        }
        // A message's first frame has a longer header, so the same payload in another frame does not clear its size.
        let is_set_back = flight.setbacks() > MAX_PROBES && flight.awaits_opening();
        let arrived_bytes = if is_set_back { 0 } else { ack.largest_bytes.into() };
        context.note_sizes(self.id.peer, arrived_bytes, news.lost_bytes);
        let (peer, direction) = (self.id.peer, Direction::Up);
        let mut counts =
            FrameCounts { frames: news.retired, late: news.late, ..Default::default() };
        let Some(sent) = news.echoed else {
            return context.tally.add(PathCounts { peer, direction, counts });
        };
        self.rtt.sample(now - sent);
        context.backoff.sample(now, now - sent);
        context.retries.sample(now, now - sent);
        // If the first answer is to something earlier, the retry was needless.
        if self.progress.retried_at.take().is_some_and(|at| at <= sent) {
            context.retries.handle_first_answer(now, self.retry_kind(), now - sent);
        }
        self.progress.has_timed_out = false;
        (self.delay_wait, self.was_hurried) = (context.backoff.wait_after(now - sent), false);
        (self.active_at, self.probe_due, self.least_wait) = (now, false, Duration::ZERO);
        if !self.is_hopeless() {
            self.awaited_since = now;
        }
        let probes = std::mem::take(&mut self.progress.unanswered_probes);
        self.path.handle_answer(now, (sent, probes), &mut context.firewall);
        self.path.end_silence(path.filter(|_| news.lost == 0));
        let target = context.queue_target.update(now, &context.config, &news);
        let feedback =
            self.window.update(now, &context.config, &self.rtt, (ack, &news), flying_bytes, target);
        if let Some(feedback) = feedback.filter(|_| self.is_coupled)
            && context.coupled.update(now, &context.config, feedback, self.window.period)
                | self.window.take_run_dry()
        {
            context.queue_target.lengthen();
        }
        if news.lost > 0 && self.window.is_congested(now, &self.rtt) {
            counts.marked = news.lost;
        } else if news.lost > 0 {
            self.path.handle_loss(now, self.rtt.smoothed(), &context.firewall);
            counts.lost = news.lost - news.lost_with_trains;
            counts.lost_bytes = (news.lost_bytes / news.lost as usize) as u32 * counts.lost;
            (counts.runs, counts.long_runs) = (news.lost - news.lost_in_runs, news.long_runs);
            counts.queueing = feedback.map_or(Duration::ZERO, |it| it.queueing * counts.runs);
        }
        context.tally.add(PathCounts { peer, direction, counts });
    }
}
