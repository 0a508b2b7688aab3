//! The judge of both directions of one link: loss, silence, slowness and delay lead to one damped verdict.

use bitfield_struct::bitfield;
use graywire_wire::{Direction, Frame, LinkFault, Symptom, Time};

use crate::cusum::FAULTY_PPM;
use crate::delay::DelayMonitor;
use crate::duplicates::Surplus;
use crate::ledger::CounterTotals;
use crate::outages::OutageBucket;
use crate::pace::RateMonitor;
use crate::silence::SilenceDetector;
use crate::{
    Damping, DetectorTuning, Finding, LinkEnd, ProbeRequest, ReportFields, ReportSummary, Sample,
    Score, Scoreboard,
};

/// The load test: back-to-back full-size frames, ordered afresh with every report.
const PROOF: ProbeRequest = ProbeRequest { small: 0, full: 512 };

/// Everything that a switch port knows against its link, and its verdict.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub struct LinkMonitor {
    inbound: Score,
    outbound: Score,
    /// The far end's latest tally of what this end sent.
    echo: CounterTotals,
    outages: OutageBucket,
    silence: SilenceDetector,
    pace: RateMonitor,
    delay: DelayMonitor,
    damping: Damping,
    lost_in: u32,
    lost_out: u32,
    /// Other tenants' frames that have come in lately. Half are forgotten in each tick.
    foreign_frames: u16,
    /// Ticks since the link carried the job's payload.
    unused_ticks: u8,
    flags: Flags,
}

#[bitfield(u8)]
struct Flags {
    has_echo: bool,
    /// Whether a scoreboard has found the way in lossy in this tick, or the way out.
    misses_in: bool,
    misses_out: bool,
    /// Whether the last report left a surplus on the way in uncounted as copies, or on the way out.
    copies_in: bool,
    copies_out: bool,
    #[bits(3)]
    __: u8,
}

impl LinkMonitor {
    /// The verdict.
    #[inline]
    pub fn damping(&self) -> &Damping {
        &self.damping
    }

    /// Why the link is out of service, if it is.
    pub fn fault(&self) -> Option<LinkFault> {
        let fault = self.damping.fault()?;
        let is_late = matches!(fault.symptom, Symptom::Late | Symptom::Stalling);
        Some(LinkFault { delay_us: if is_late { self.delay.excess_us() } else { 0 }, ..fault })
    }

    /// The link's loss, if that is known to be below 0.5%. `outward` is the way that this end sends.
    pub fn mild_loss(&self, outward: Direction) -> Option<Finding> {
        let (lost_in, lost_out) = (self.inbound.mild_loss_ppm(), self.outbound.mild_loss_ppm());
        let direction = match (lost_in.unwrap_or(0), lost_out.unwrap_or(0)) {
            (lost_in, lost_out) if lost_in > 2 * lost_out => outward.reversed(),
            (lost_in, lost_out) if lost_out > 2 * lost_in => outward,
            _ => Direction::Both,
        };
        Some(Finding { symptom: Symptom::Degraded, direction, loss_ppm: lost_in.max(lost_out)? })
    }

    /// Whether the line was idle before a report that arrives `now`. Ask before it is handled.
    #[inline]
    pub fn was_idle(&self, now: Time, tuning: &DetectorTuning) -> bool {
        self.pace.was_idle(now, tuning)
    }

    /// Frames that the counters show were lost on the way in, and on the way out.
    pub fn lost(&self) -> (u32, u32) {
        (self.lost_in, self.lost_out)
    }

    /// Replaces the verdict with another judge's. Returns whether it changed.
    pub fn overrule(&mut self, finding: Option<Finding>) -> bool {
        self.damping.set(finding)
    }

    /// Takes the PHY's word on the carrier.
    pub fn handle_carrier(&mut self, up: bool) {
        self.silence.handle_carrier(up);
    }

    /// Forgets any silence so far, which may have been this end's own doing.
    pub fn excuse(&mut self) {
        self.silence.excuse();
    }

    /// Takes the word of the scoreboard for the way in, for this tick.
    pub fn handle_scoreboard(&mut self, scoreboard: &Scoreboard) {
        self.flags.set_misses_in(scoreboard.has_failed());
    }

    /// Learns that this tick was cut short or brought nothing, so that frames which seem lost may only be late.
    pub fn discount_tick(&mut self) {
        self.inbound.discount_tick();
        self.outbound.discount_tick();
    }

    /// Takes note of any valid frame, at the time that its last bit arrived.
    #[inline]
    pub fn handle_arrival(&mut self, now: Time, frame: &Frame<'_>, tuning: &DetectorTuning) {
        self.silence.handle_frame(!frame.is_keepalive());
        // These do not wait their turn, and would pass for one of a pair.
        if !frame.is_keepalive() && !frame.kind.has_priority() {
            self.pace.handle_arrival(now, frame.length(), tuning);
        }
    }

    /// Takes note of a frame that came in, but that the other end neither sent nor counted.
    pub fn handle_foreign(&mut self, now: Time, length: usize, tuning: &DetectorTuning) {
        self.silence.handle_frame(false);
        self.pace.handle_arrival(now, length, tuning);
        self.foreign_frames = self.foreign_frames.saturating_add(1);
    }

    /// Takes note of a frame of the job's payload, in either direction.
    #[inline]
    pub fn handle_payload(&mut self) {
        self.unused_ticks = 0;
    }

    /// Takes note of any frame that joins the egress queue behind `queued_frames`.
    #[inline]
    pub fn handle_departure(
        &mut self,
        now: Time,
        length: usize,
        queued_frames: u32,
        tuning: &DetectorTuning,
    ) {
        self.pace.handle_departure(now, length, queued_frames, tuning);
    }

    /// Weighs a report.
    pub fn handle_report(&mut self, heard: &ReportSummary, tuning: &DetectorTuning) {
        let lost_before = self.lost();
        if heard.restarted {
            // The counts begin afresh, so frames that were in the air will never be seen to arrive.
            self.inbound.close_cases();
            self.outbound.close_cases();
        }
        self.inbound.handle_surplus(heard.surpluses[0]);
        self.outbound.handle_surplus(heard.surpluses[1]);
        if let Some((sample, large)) = heard.inbound {
            self.count_outage(sample, tuning);
            self.inbound.add_with_large(sample, large);
            self.lost_in = self.lost_in.saturating_add_signed(sample.lost);
        }
        let comparable = self.flags.has_echo() && !heard.restarted;
        let mut answered = heard.restarted;
        if let Some(echo) = heard.echo {
            let (sample, large) = echo.since(self.echo);
            answered |= sample.frames > 0;
            if comparable {
                if sample.frames > 0 {
                    self.delay.handle_round_trip(heard.round_trip, tuning.delay_limits);
                }
                // A host that wakes tells of losses that may be long over. If not, there will be more.
                if !self.silence.was_away() {
                    self.count_outage(sample, tuning);
                    self.outbound.add_with_large(sample, large);
                }
                self.lost_out = self.lost_out.saturating_add_signed(sample.lost);
            }
            self.echo = echo;
        }
        self.note_copies(heard.surpluses);
        if self.lost() != lost_before || !comparable {
            self.silence.handle_loss();
        }
        self.flags.set_has_echo(heard.echo.is_some());
        self.flags.set_misses_out(heard.misses_probes);
        self.silence.handle_report(heard.received, answered, heard.was_queued);
    }

    /// Ends tick number `tick`, and returns what is wrong with the link, if anything, and whether both ends were
    /// at work. `outward` is the way that this end sends, and it `is_prompt` if it has been keeping time.
    pub fn examine(
        &mut self,
        tick: u32,
        outward: Direction,
        is_prompt: bool,
        tuning: &DetectorTuning,
    ) -> (Option<Finding>, bool) {
        // A link that is known to stall is given as long as a reroute within 200 ms allows.
        let is_impaired = self.symptom().is_some_and(Symptom::is_impairment);
        let patience = if is_impaired { tuning.lease_ticks } else { tuning.silence_ticks };
        let stall = self.silence.ended_stall(patience, tuning).filter(|_| is_prompt);
        let stalling = stall.is_some_and(|ticks| self.delay.handle_stall(ticks, tuning.tick));
        // A longer silence was a stall too, if no frame is missing after it.
        let was_stall = self.symptom() == Some(Symptom::Silent)
            && self.damping.clean_ticks(tuning) == 0
            && self.silence.is_intact();
        // A far end that is paused cannot say that frames were only late.
        if self.silence.is_idle() {
            self.discount_tick();
        }
        let awaits_report = self.silence.awaits_answer(tuning);
        let working = self.silence.tick();
        self.unused_ticks = self.unused_ticks.saturating_add(1);
        self.foreign_frames /= 2;
        let finding = |symptom, direction| Finding { symptom, direction, loss_ppm: 0 };
        let slow = self.pace.tick(working, outward).map(|(symptom, way)| finding(symptom, way));
        let late = self.delay.tick().then(|| finding(Symptom::Late, Direction::Both));
        let stalling =
            (stalling || was_stall).then(|| finding(Symptom::Stalling, outward.reversed()));
        let lossy = self.examine_losses(tick, outward, tuning.threshold, awaits_report);
        let dead = self.silence.dead(outward, patience, tuning);
        (dead.or(lossy).or(slow).or(late).or(stalling), working)
    }

    /// Gives the verdict for a tick that [`examine`](Self::examine) ended. Returns whether it changed.
    pub fn judge(
        &mut self,
        finding: Option<Finding>,
        working: bool,
        tuning: &DetectorTuning,
    ) -> bool {
        let is_lossless = self.inbound.is_clear() && self.outbound.is_clear();
        let clear = is_lossless && self.pace.is_clear() && self.delay.is_clear();
        if let Some(finding) = finding {
            return self.damping.fail(finding, tuning);
        }
        let has_returned = working && self.damping.credit(clear, tuning);
        if has_returned {
            // What is left of the outage would order probes onto a link that is in use again.
            self.inbound.close_cases();
            self.outbound.close_cases();
        }
        has_returned
    }

    /// See [`Damping::revive`].
    pub fn revive(&mut self, tuning: &DetectorTuning) -> bool {
        self.damping.revive(tuning)
    }

    fn symptom(&self) -> Option<Symptom> {
        self.damping.fault().map(|it| it.symptom)
    }

    /// Once copies are seen, no surplus is counted. If that began while no report came, an open case may hold late
    /// frames that it will never get back.
    fn note_copies(&mut self, surpluses: [Option<Surplus>; 2]) {
        let [copies_in, copies_out] = surpluses.map(|it| matches!(it, Some(Surplus::Copies)));
        let missed_reports = self.silence.missed_reports();
        if missed_reports && copies_in && !self.flags.copies_in() {
            self.inbound.close_cases();
        }
        if missed_reports && copies_out && !self.flags.copies_out() {
            self.outbound.close_cases();
        }
        self.flags = self.flags.with_copies_in(copies_in).with_copies_out(copies_out);
    }

    /// Whether a loss in either direction is still being followed up with probes.
    fn is_probed(&self) -> bool {
        self.inbound.is_following_up() || self.outbound.is_following_up()
    }

    fn count_outage(&mut self, sample: Sample, tuning: &DetectorTuning) {
        let clean_frames = self.inbound.clean_frames().min(self.outbound.clean_frames());
        if self.outages.add(sample, clean_frames, self.is_probed(), tuning) {
            // The next outage is to start the hold-down again, so that the link does not return between two.
            let apart_ticks = self.inbound.clean_ticks().min(self.outbound.clean_ticks());
            self.damping.hold_for_at_least(tuning.tick * apart_ticks.into() * 3 / 2);
        }
    }

    fn examine_losses(
        &mut self,
        tick: u32,
        outward: Direction,
        threshold: u8,
        awaits_report: bool,
    ) -> Option<Finding> {
        let both = self.inbound.height().min(self.outbound.height()) >= u32::from(threshold / 2);
        let lost_out = self.outbound.tick_by_reports(tick, threshold, awaits_report);
        let lost_in = self.inbound.tick_by_reports(tick, threshold, awaits_report);
        let one_way = if lost_out > lost_in { outward } else { outward.reversed() };
        let lossy = |direction, loss_ppm| Finding { symptom: Symptom::Lossy, direction, loss_ppm };
        let outages =
            self.outages.tick(tick, self.is_probed()).then(|| lossy(Direction::Both, FAULTY_PPM));
        let missed = self.take_missed_probes(outward);
        let direction = if both { Direction::Both } else { one_way };
        lost_out.max(lost_in).map(|loss_ppm| lossy(direction, loss_ppm)).or(outages).or(missed)
    }

    /// What the scoreboards have found. They do not say how much is lost, which the counters may have.
    fn take_missed_probes(&mut self, outward: Direction) -> Option<Finding> {
        let flags = self.flags;
        self.flags = flags.with_misses_in(false).with_misses_out(false);
        let direction = match (flags.misses_in(), flags.misses_out()) {
            (false, false) => return None,
            (true, false) => outward.reversed(),
            (false, true) => outward,
            (true, true) => Direction::Both,
        };
        let known = self.damping.fault().filter(|it| it.symptom == Symptom::Lossy);
        let loss_ppm = known.map_or(FAULTY_PPM, |it| it.loss_ppm);
        Some(Finding { symptom: Symptom::Lossy, direction, loss_ppm })
    }

    /// Has this end send the probes that the way out needs. Call it after each report.
    pub fn order_probes(&self, end: &mut LinkEnd, tuning: &DetectorTuning) {
        if self.flags.has_echo() {
            end.add_order(self.order(&self.outbound, tuning), self.echo);
        }
    }

    /// What this end's reports say of the way in.
    pub fn report_fields(&self, tuning: &DetectorTuning) -> ReportFields {
        let is_slow = self.symptom().is_some_and(Symptom::is_slow);
        let is_crowded = self.foreign_frames > tuning.busy_frames / 4 || is_slow;
        let mut order = self.order(&self.inbound, tuning);
        // Probes are budgeted by the link's nominal rate, and could fill a slow one. Other tenants give way to
        // full-size ones only if large frames are being lost.
        if is_slow || (is_crowded && !self.inbound.suspects_large_frames()) {
            order.full = 0;
        }
        ReportFields { order, is_crowded, ..ReportFields::default() }
    }

    /// A link that is out of service is in no hurry, and gets only the routine probes until its hold-down is
    /// nearly over. Then it must carry a load, unless the job is using it for want of a better.
    fn order(&self, score: &Score, tuning: &DetectorTuning) -> ProbeRequest {
        let order = score.order(self.unused_ticks < 2, tuning);
        let Some(symptom) = self.symptom() else { return order };
        if !self.damping.returns_within(tuning.proof_ticks) {
            return if symptom.is_impairment() { order } else { ProbeRequest::default() };
        }
        let order = order.max(ProbeRequest { small: score.proof_frames(), full: 0 });
        // Payload may have been on its way for as long as a reroute takes.
        let rerouted_ticks =
            self.damping.clean_ticks(tuning).saturating_sub(tuning.lease_ticks * 2);
        let is_in_use = u16::from(self.unused_ticks) < rerouted_ticks.min(u8::MAX.into());
        match (is_in_use, score.is_clear()) {
            (true, true) => ProbeRequest::default(),
            (true, false) => ProbeRequest { full: 0, ..order },
            (false, _) => order.max(PROOF),
        }
    }
}
