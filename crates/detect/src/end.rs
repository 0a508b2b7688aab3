//! What either end of a link does: count, report and probe.

use graywire_wire::frame::MINI_PROBE;
use graywire_wire::{Frame, FrameKind};

use crate::duplicates::{DuplicateFilter, Surplus};
use crate::ledger::{CounterTotals, Sample};
use crate::prober::{ProbeKind, ProbeRequest, ProbeSender, SpareCapacity, write_numbered_probe};
use crate::report::{
    CROWDED, CounterReport, KNOWS_PEER, MISSES_PROBES, Piggyback, REPORT_EVERY_FRAMES, TALLIED,
    TRAINS, surplus_flags,
};
use crate::{DetectorTuning, LinkAuth, Timestamp};

/// What a report says besides the counts.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReportFields {
    /// Grows with each restart of this end.
    pub boot: u32,
    /// When it leaves.
    pub time: Timestamp,
    /// For the layer above.
    pub piggyback: Piggyback,
    /// The probes that the other end is to send.
    pub order: ProbeRequest,
    /// Whether other tenants' frames are filling the way in.
    pub is_crowded: bool,
    /// Whether a scoreboard has found the way in lossy.
    pub misses_probes: bool,
}

/// What a fresh, authentic report said.
#[derive(Clone, Copy, Debug)]
pub struct ReportSummary {
    /// What it carried for the layer above. `None` until the other end knows of this end's present
    /// boot, since until then the report might be a recording from an earlier one.
    pub piggyback: Option<Piggyback>,
    /// Whether this is the first word from the other end's present boot.
    pub restarted: bool,
    pub(crate) inbound: Option<(Sample, Sample)>,
    pub(crate) echo: Option<CounterTotals>,
    pub(crate) received: u16,
    pub(crate) round_trip: Timestamp,
    /// Whether it left behind other frames.
    pub(crate) was_queued: bool,
    /// When it left, by the other end's clock.
    pub(crate) sent_at: Timestamp,
    /// Why frames have lately been in surplus, on the way in and on the way out.
    pub(crate) surpluses: [Option<Surplus>; 2],
    /// Whether the other end's scoreboard has found the way out lossy.
    pub(crate) misses_probes: bool,
}

/// How far the two ends have got with each other's present boots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Handshake {
    #[default]
    None,
    /// This end knows the other's boot.
    Heard,
    /// The other has shown that it knows this one's, so its reports cannot be old recordings.
    Mutual,
}

/// One end of a link.
#[derive(Clone, Copy, Debug, Default)]
#[repr(Rust, packed(2))]
pub struct LinkEnd {
    sent: u64,
    /// The high half of the other end's count. The tally has the low half.
    peer_sent_high: u32,
    received: u32,
    /// How many of each were large, wrapping. A report never is.
    sent_large: u16,
    received_large: u16,
    peer_boot: u32,
    /// The time in the other end's last report, less that of its arrival. One that met no queue is kept
    /// until it has been echoed.
    peer_offset: Timestamp,
    inbound: CounterTotals,
    duplicates: DuplicateFilter,
    prober: ProbeSender,
    /// The number of the next probe that has room for one.
    probe_number: u32,
    /// Ticks until probing stops for want of anyone to count the probes.
    audience_ticks: u8,
    /// Frames that may go before the next report must.
    until_report: u8,
    contact: Handshake,
    trains: bool,
}

impl LinkEnd {
    /// Frames put on the link, wrapping.
    pub fn sent(&self) -> u32 {
        self.sent as u32
    }

    /// Valid frames taken from it, wrapping.
    pub fn received(&self) -> u32 {
        self.received
    }

    /// Whether the other end has ever been heard.
    pub fn has_heard(&self) -> bool {
        self.contact > Handshake::None
    }

    /// Sends each batch of routine probes as one frame that stands for them all, and asks the other end
    /// to do the same. Only a simulated wire knows how to lose part of such a train.
    pub fn send_trains(&mut self) {
        self.trains = true;
    }

    /// Counts a frame that some other layer put on the link.
    pub fn count_sent(&mut self, length: usize, tuning: &DetectorTuning) {
        self.prober.count_traffic(length, tuning);
        self.count(1, tuning.is_large(length));
    }

    /// Counts frames that crossed the link but found no room at this end.
    pub fn count_missed(&mut self, frames: u32) {
        self.received = self.received.wrapping_add(frames);
        if frames > 0 {
            self.duplicates.excuse();
        }
    }

    /// Counts any valid frame that arrived.
    #[inline]
    pub fn count_received(&mut self, frame: &Frame<'_>, tuning: &DetectorTuning) {
        let frames = self.frames_in(frame);
        self.received = self.received.wrapping_add(frames);
        if frame.kind == FrameKind::Probe && frames > 0 {
            self.duplicates.handle_probe(frame.source as u16, frames as u16);
        }
        if tuning.is_large(frame.length()) && frame.kind != FrameKind::Report {
            self.received_large = self.received_large.wrapping_add(frames as u16);
        }
    }

    /// Whether a [`Scoreboard`](crate::Scoreboard) is wanted for the way in, since frames have lately come late or twice.
    pub fn wants_scoreboard(&self) -> bool {
        self.duplicates.is_in_step() && self.duplicates.surplus().is_some()
    }

    /// Reads a report that has just been counted. `None` if it is forged or stale.
    pub fn handle_report(
        &mut self,
        arrival: Timestamp,
        frame: &Frame<'_>,
        boot: u32,
        seal: &LinkAuth<'_>,
    ) -> Option<ReportSummary> {
        let (report, piggyback) = CounterReport::read(frame, seal)?;
        let received = self.received.wrapping_add_signed(-i32::from(frame.correction()));
        self.accept(arrival, &report, received, piggyback, boot)
    }

    /// Starts a tick: a report is due, and a batch of probes if anyone is counting.
    pub fn tick(&mut self, tuning: &DetectorTuning) {
        self.report_now();
        self.duplicates.tick();
        self.audience_ticks = self.audience_ticks.saturating_sub(1);
        if self.audience_ticks > 0 {
            self.prober.tick(tuning);
        } else {
            self.prober = ProbeSender::default();
        }
    }

    /// Makes a report due at once.
    pub fn report_now(&mut self) {
        self.until_report = 0;
    }

    /// Whether there is a report or a probe for a link with that much `room`.
    #[inline]
    pub fn wants(&self, room: SpareCapacity) -> bool {
        self.until_report == 0 || self.prober.next(room).is_some()
    }

    /// The length of the small probes that it is sending.
    pub fn small_bytes(&self, tuning: &DetectorTuning) -> usize {
        self.prober.small_bytes(tuning)
    }

    /// Whether a report is due, which goes before any other frame.
    #[inline]
    pub fn owes_report(&self) -> bool {
        self.until_report == 0
    }

    /// Writes and counts a report, and returns its length.
    pub fn write_report(
        &mut self,
        own: &ReportFields,
        seal: &LinkAuth<'_>,
        out: &mut [u8],
    ) -> usize {
        self.count(1, false);
        self.until_report = REPORT_EVERY_FRAMES as u8;
        let report = self.report(own);
        self.peer_offset = self.peer_offset.as_queued();
        report.write(&own.piggyback, seal, out)
    }

    /// Writes and counts the next probe, and returns its length.
    pub fn poll_probe(
        &mut self,
        room: SpareCapacity,
        tuning: &DetectorTuning,
        out: &mut [u8],
    ) -> Option<usize> {
        let probe = self.prober.next(room)?;
        let (length, count) = self.prober.take(probe, self.trains, tuning);
        let until_report = self.until_report;
        self.count(count, tuning.is_large(length));
        if count > 1 {
            // Losses within a train cannot be told apart anyway, so it does not hasten a report.
            self.until_report = REPORT_EVERY_FRAMES as u8;
        } else if probe == ProbeKind::Small && tuning.mini_probes && !self.prober.needs_numbers() {
            // These only look for a first loss, and a report is as long as 61 of them.
            self.until_report = until_report;
        }
        let number = self.probe_number;
        if length > MINI_PROBE.len() {
            self.probe_number = number.wrapping_add(count.into());
        }
        Some(write_numbered_probe(out, length, count, number))
    }

    /// Takes an order for this end, counted from the last frame in `echo`. It lasts until the next report comes.
    pub(crate) fn add_order(&mut self, order: ProbeRequest, echo: CounterTotals) {
        let large = self.sent_large.wrapping_sub(echo.judged_large);
        let left = order.less(self.sent().wrapping_sub(echo.judged), large);
        self.prober.order = self.prober.order.max(left);
    }

    /// How many frames one stands for.
    #[inline]
    pub(crate) fn frames_in(&self, frame: &Frame<'_>) -> u32 {
        // Anyone can forge a train, and enough of them would wrap the count into a loss.
        frame.stands_for().min(if self.trains { u32::MAX } else { 1 })
    }

    /// The low half of the number after that of the highest probe that has come.
    pub(crate) fn next_probe(&self) -> u16 {
        self.duplicates.next()
    }

    #[inline]
    fn count(&mut self, frames: u16, are_large: bool) {
        let large = if are_large { frames } else { 0 };
        self.sent += u64::from(frames);
        self.sent_large = self.sent_large.wrapping_add(large);
        self.until_report = self.until_report.saturating_sub(1);
        self.prober.order = self.prober.order.less(frames.into(), large);
    }

    fn report(&self, own: &ReportFields) -> CounterReport {
        let flag = |flag, set| if set { flag } else { 0 };
        let flags = flag(KNOWS_PEER, self.has_heard())
            | flag(TALLIED, self.contact == Handshake::Mutual)
            | flag(TRAINS, self.trains)
            | flag(CROWDED, own.is_crowded)
            | flag(MISSES_PROBES, own.misses_probes)
            | surplus_flags(self.duplicates.surplus());
        CounterReport {
            flags,
            boot: own.boot.into(),
            peer_boot: self.peer_boot.into(),
            sent: self.sent.into(),
            received: (self.received as u16).into(),
            judged: self.inbound.judged.into(),
            deficit: self.inbound.deficit.into(),
            gaps: self.inbound.gaps.into(),
            sent_large: self.sent_large.into(),
            judged_large: self.inbound.judged_large.into(),
            deficit_large: self.inbound.deficit_large.into(),
            time: own.time.0.into(),
            peer_time: self.peer_offset.plus(own.time).0.into(),
            order_small: own.order.small.into(),
            order_full: own.order.full.into(),
        }
    }

    /// `received` leaves out the frames that were sent after the report and passed it.
    fn accept(
        &mut self,
        arrival: Timestamp,
        report: &CounterReport,
        received: u32,
        piggyback: Piggyback,
        boot: u32,
    ) -> Option<ReportSummary> {
        let (peer_boot, peer_sent) = (report.boot.get(), report.sent.get());
        let known = u64::from(self.peer_sent_high) << 32 | u64::from(self.inbound.judged);
        if self.has_heard() && (peer_boot, peer_sent) <= (self.peer_boot, known) {
            return None;
        }
        let restarted = !self.has_heard() || peer_boot != self.peer_boot;
        let current = report.has(KNOWS_PEER) && report.peer_boot.get() == boot;
        let comparable = !restarted && self.contact == Handshake::Mutual;
        let contact = if current { Handshake::Mutual } else { Handshake::Heard };
        let before = self.inbound;
        let mut copies = 0;
        if restarted {
            self.duplicates = DuplicateFilter::default();
        } else if comparable {
            let (sample, _) = before.after(report, received, self.received_large).since(before);
            copies = self.duplicates.take_copies(sample.lost);
        }
        self.received = self.received.wrapping_sub(copies);
        self.inbound = before.after(report, received.wrapping_sub(copies), self.received_large);
        // The judge hears of a loss at once, and two ends that have just met finish doing so.
        if restarted || contact != self.contact || self.inbound.gaps != before.gaps {
            self.report_now();
        }
        (self.peer_boot, self.contact) = (peer_boot, contact);
        let offset = Timestamp(report.time.get()).minus(arrival);
        if restarted || self.peer_offset.is_queued() || !offset.is_queued() {
            self.peer_offset = offset;
        }
        self.peer_sent_high = (peer_sent >> 32) as u32;
        let echo = CounterTotals::echoed_by(report).filter(|_| current);
        if current {
            self.audience_ticks = 32;
            self.trains |= report.has(TRAINS);
            self.prober.handle_conditions(report.has(CROWDED), report.surplus().is_some());
        }
        if let Some(echo) = echo {
            let (small, full) = (report.order_small.get(), report.order_full.get());
            self.prober.order = ProbeRequest::default();
            self.add_order(ProbeRequest { small, full }, echo);
        }
        Some(ReportSummary {
            piggyback: current.then_some(piggyback),
            restarted,
            inbound: (comparable && current).then(|| self.inbound.since(before)),
            echo,
            received: report.received.get(),
            round_trip: arrival.minus(Timestamp(report.peer_time.get())),
            was_queued: Timestamp(report.time.get()).is_queued(),
            sent_at: Timestamp(report.time.get()),
            surpluses: [self.duplicates.surplus(), report.surplus()],
            misses_probes: current && report.has(MISSES_PROBES),
        })
    }
}
