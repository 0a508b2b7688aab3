//! Measures one direction's loss, and decides whether it is a fault.
//!
//! The two outcomes are those of optical transport (ITU-T G.806). *Signal fail* comes from a CUSUM
//! (`cusum.rs`) that tells 0.5% from 0.1% within a few thousand frames. *Signal degrade* comes from a long
//! average, once that shows a loss to be real but below 0.5%. The average then becomes the CUSUM's
//! reference, so a link that loses a steady 0.3% fails once at most, and is still found if it gets to 0.5%.
//!
//! Large frames have a CUSUM of their own, since small probes would dilute a loss that spares them.
//!
//! An open case orders the probes that would close it. Below the reference rate they find too few losses to
//! keep it open, and so number under 0.7 for each other frame. Above it they find further losses, which
//! order further probes, and the verdict takes milliseconds. They change how soon a case ends, not how.

use bitfield_struct::bitfield;

use crate::counts::Counts;
use crate::cusum::{Cusum, FAULTY_PPM, LONGEST_RUN, TOLERATED_PPM, Weights};
use crate::disorder::Disorder;
use crate::duplicates::Surplus;
use crate::{DetectorTuning, ProbeRequest, Sample};

/// After a loss, so many frames and so many large ones are probed even if its case closes. At 0.5% they hold
/// five more losses: the first number if those come in runs of 10, and the second if singly.
const SEARCH_FRAMES: [u32; 2] = [12_288, 1_024];
/// A verdict waits until half of its evidence is a whole tick old, so that frames which are only late can
/// turn up.
const SETTLE_TICKS: u8 = 3;
/// Where some are known to be late, it also waits for the report that shows them, and for the echo of that.
const DISORDERLY_SETTLE_TICKS: u8 = SETTLE_TICKS + 2;
/// So does a case this heavy, which has the time. If its frames are late, those reports may well be too.
const HEAVY_PPM: u32 = 20_000;
/// At such a loss a verdict does not wait for a report.
const REPORTLESS_PPM: u32 = 750_000;
/// What is known of a link's reordering is halved this often.
const FORGET_TICKS: u32 = 32;
/// How many losses are doubted for each frame of reordering.
const LOST_PER_DISORDER: u32 = 3;
/// How often a case is put down to frames in the air: once for the load that it began with, and once for a rise.
const DOUBTS: u8 = 2;
/// An average over fewer gaps says little, and a stretch that should have held this many ends it.
const SIGNIFICANT_GAPS: u8 = 20;

const ALL: usize = 0;
const LARGE: usize = 1;

/// What the long average is known to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Level {
    #[default]
    Unknown,
    /// It dates from a failure, and may be 0.5% or more.
    Failed,
    /// Below 0.5%.
    Mild,
}

impl Level {
    const fn into_bits(self) -> u8 {
        self as u8
    }

    const fn from_bits(bits: u8) -> Self {
        [Self::Unknown, Self::Failed, Self::Mild][bits as usize % 3]
    }
}

/// A score's small fields, in one byte.
#[bitfield(u8)]
struct State {
    #[bits(2)]
    level: Level,
    /// Whether the average is of large frames, since they alone were lost.
    by_size: bool,
    /// Whether a case has held three losses since the search began.
    is_pressing: bool,
    #[bits(4)]
    settle_ticks: u8,
}

/// Two small counts, in another.
#[bitfield(u8)]
struct Tallies {
    /// The gaps since one that held a small frame, up to `SIGNIFICANT_GAPS`.
    #[bits(6)]
    large_streak: u8,
    /// How often the open case has been put down to frames in the air.
    #[bits(2)]
    doubts: u8,
}

/// The evidence against one direction of a link.
#[derive(Clone, Copy, Debug, Default)]
#[repr(Rust, packed)]
pub struct Score {
    tests: [Cusum; 2],
    /// The long average. It leaves out the open case, which would otherwise raise its own reference.
    past: Counts,
    /// The frames of its class since the last loss.
    clean: u16,
    state: State,
    /// The most frames that lately turned up late or twice at once. A link that does that shows gaps
    /// with no loss.
    disorder: Disorder,
    /// A surplus of frames in the last sample, which the next is expected to cancel.
    surplus: u8,
    tallies: Tallies,
    /// A token bucket for searches: how many 255ths of one are spent. Each tick gives one back.
    search_debt: u8,
}

impl Score {
    /// Adds evidence. A sample may be of any size.
    pub fn add(&mut self, sample: Sample) {
        self.add_with_large(sample, Sample::default());
    }

    /// Adds a sample of all frames, and its part that concerns the large ones.
    pub fn add_with_large(&mut self, all: Sample, large: Sample) {
        let all = self.cancel_late_report(all);
        if all.lost < 0 {
            let late = all.lost.unsigned_abs();
            self.disorder.raise(late);
            self.past.take_back(self.tests[ALL].case.take_back(late));
            self.tests[LARGE] = Cusum::default();
        }
        // A run that took small frames too says nothing of size. And among reordered frames, a late large one
        // and an early small one would pass for a loss.
        let lost = if self.disorder.is_any() || large.lost < all.lost { 0 } else { all.lost };
        // Those that a full queue took are excused only in the count of all frames, and were never tried.
        let untried = large.lost.saturating_sub(all.lost.max(0)).max(0).unsigned_abs();
        let samples = [all, Sample { frames: large.frames.saturating_sub(untried), lost, ..large }];
        for (class, sample) in samples.into_iter().enumerate() {
            let frames_per_loss = self.weights(class).frames_per_loss;
            let is_averaged = class == usize::from(self.state.by_size());
            let past = if is_averaged { &mut self.past } else { &mut Counts::default() };
            self.tests[class].add(sample, frames_per_loss, past);
        }
        let clean =
            samples[usize::from(self.state.by_size())].frames.try_into().unwrap_or(u16::MAX);
        self.clean = if all.lost > 0 { 0 } else { self.clean.saturating_add(clean) };
        let is_pressing =
            |it: &Cusum| it.case.lost >= 3 || (self.state.is_pressing() && it.search > 0);
        self.state.set_is_pressing(
            is_pressing(&self.tests[ALL])
                || (self.tallies.large_streak() >= 3 && is_pressing(&self.tests[LARGE])),
        );
        if all.lost > 0 {
            let streak = if lost < all.lost { 0 } else { self.tallies.large_streak() + 1 };
            self.tallies.set_large_streak(streak.min(SIGNIFICANT_GAPS));
            let tokens = u32::from(u8::MAX - core::mem::replace(&mut self.search_debt, u8::MAX));
            for (test, most) in self.tests.iter_mut().zip(SEARCH_FRAMES) {
                test.search = (u32::from(test.search) + most * tokens / 255).min(most) as u16;
            }
        }
    }

    /// Ends tick number `tick`. If a case has reached `threshold`, closes it and returns the share lost
    /// since the fault began, in millionths.
    pub fn tick(&mut self, tick: u32, threshold: u8) -> Option<u32> {
        self.end_tick(tick, threshold, SETTLE_TICKS)
    }

    /// The same for samples that come in reports over the link itself. Only those can show that frames were late, so
    /// there is no verdict in a tick that `awaits_report`, unless so much is lost that the reports would be too.
    pub(crate) fn tick_by_reports(
        &mut self,
        tick: u32,
        threshold: u8,
        awaits_report: bool,
    ) -> Option<u32> {
        let loss_ppm = self.tests[ALL].case.loss_ppm();
        let is_heavy = (HEAVY_PPM..REPORTLESS_PPM).contains(&loss_ppm);
        let needed =
            if self.disorder.is_any() || is_heavy { DISORDERLY_SETTLE_TICKS } else { SETTLE_TICKS };
        if awaits_report && loss_ppm < REPORTLESS_PPM {
            self.state.set_settle_ticks(self.state.settle_ticks().min(needed - 2));
        }
        self.end_tick(tick, threshold, needed)
    }

    /// A verdict must have been settling for the ticks that are `needed`.
    fn end_tick(&mut self, tick: u32, threshold: u8, needed: u8) -> Option<u32> {
        self.search_debt = self.search_debt.saturating_sub(1);
        if tick.is_multiple_of(FORGET_TICKS) {
            // Losses that reordering explained are forgotten with it.
            let forgotten = self.disorder.halve();
            self.tests[ALL].case.take_back(LOST_PER_DISORDER * forgotten);
        }
        self.review_average();
        let (height, threshold) = (self.height(), u32::from(threshold));
        let is_settling = height + self.lead(threshold) >= threshold && self.surplus == 0;
        let settle_ticks = if is_settling { self.state.settle_ticks() + 1 } else { 0 };
        self.state.set_settle_ticks(settle_ticks.min(needed));
        self.tallies.set_doubts(self.tallies.doubts() * u8::from(self.tests[ALL].is_open()));
        if height < threshold || settle_ticks < needed {
            return None;
        }
        if self.disorder.is_any() && self.tallies.doubts() < DOUBTS && self.doubt_case() {
            return None;
        }
        Some(self.fail())
    }

    /// The probes that would settle the open cases. While the link `is_busy` with payload, one or two losses
    /// earn only the small probes that would cancel them.
    pub fn order(&self, is_busy: bool, tuning: &DetectorTuning) -> ProbeRequest {
        let threshold = u32::from(tuning.threshold);
        if self.height() >= threshold + self.lead(threshold) || self.tallies.doubts() > 0 {
            return ProbeRequest::default();
        }
        let frames_for = |class: usize, searches: bool| {
            let (test, frames_per_loss) = (self.tests[class], self.weights(class).frames_per_loss);
            let allowance = test.allowance(frames_per_loss, self.disorder.frames() / 2);
            let search = if searches { test.search.into() } else { 0 };
            match self.disorder.frames() {
                0 => (allowance + search).min(SEARCH_FRAMES[ALL]) as u16,
                // In a burst, many frames would be late at once, and raise the doubt.
                _ => allowance.min(frames_per_loss) as u16,
            }
        };
        let yields = is_busy && !self.state.is_pressing();
        ProbeRequest {
            small: frames_for(ALL, !yields || tuning.mini_probes),
            full: if yields { 0 } else { frames_for(LARGE, true) },
        }
    }

    /// The small probes to send at a time, if routine ones would take long to show that a failure is over.
    pub fn proof_frames(&self) -> u16 {
        let (most, is_failed) =
            (SEARCH_FRAMES[ALL], self.state.level() == Level::Failed && !self.state.by_size());
        if is_failed && self.frames_to_forget() > most.into() { most as u16 } else { 0 }
    }

    /// Keeps the tick that is about to end from counting towards a verdict's wait for late frames.
    pub(crate) fn discount_tick(&mut self) {
        self.state.set_settle_ticks(self.state.settle_ticks().saturating_sub(1));
    }

    /// Drops the open cases and their searches, and keeps the average.
    pub(crate) fn close_cases(&mut self) {
        self.tests = Default::default();
    }

    /// Learns from the probes' numbers what the counters show only in time, or cannot tell.
    pub(crate) fn handle_surplus(&mut self, cause: Option<Surplus>) {
        match cause {
            // The open case may be of late frames, which the next numbers will show.
            Some(Surplus::Copies) if self.disorder.is_any() => {
                self.disorder = Disorder::default();
                self.state.set_settle_ticks(0);
            }
            Some(Surplus::Late | Surplus::Unexplained) => self.disorder.raise(1),
            Some(Surplus::Copies) | None => {}
        }
    }

    /// The frames since the last loss, as far as they are counted, or none if a gap may be only disorder.
    pub(crate) fn clean_frames(&self) -> u16 {
        if self.disorder.is_any() || self.surplus > 0 { 0 } else { self.clean }
    }

    /// Whether a loss is still being followed up with probes.
    pub(crate) fn is_following_up(&self) -> bool {
        self.tests[ALL].is_open() || self.tests[ALL].search > 0
    }

    /// The ticks since the last loss, as far as they are counted.
    pub(crate) fn clean_ticks(&self) -> u8 {
        u8::MAX - self.search_debt
    }

    /// Whether the last loss was of large frames alone, or the last failure.
    pub(crate) fn suspects_large_frames(&self) -> bool {
        let is_followed_up = self.tests[LARGE].is_open() || self.tests[LARGE].search > 0;
        (self.tallies.large_streak() > 0 && is_followed_up)
            || (self.state.by_size() && self.state.level() == Level::Failed)
    }

    /// How many separate losses the larger open case holds; zero if there is none.
    pub fn gaps(&self) -> u8 {
        self.tests[ALL].case.gaps.max(self.tests[LARGE].case.gaps)
    }

    /// The greater of the two sums, which [`tick`](Self::tick) compares with its threshold.
    pub fn height(&self) -> u32 {
        let doubtful = LOST_PER_DISORDER * self.disorder.frames();
        let height = |class: usize| self.tests[class].height(self.weights(class), doubtful);
        // That no small frame is lost among the probes rules out bad luck on a link that loses all sizes alike.
        let by_size = self.tallies.large_streak() >= SIGNIFICANT_GAPS && height(LARGE) > 1;
        height(ALL).max(height(LARGE) + u32::from(by_size))
    }

    /// Whether no case has grown, and any failure has since been shown to be over or below 0.5%.
    pub fn is_clear(&self) -> bool {
        self.height() <= 1 && !self.has_failed()
    }

    /// Whether there has been a failure that is not yet known to be over or below 0.5%.
    pub(crate) fn has_failed(&self) -> bool {
        self.state.level() == Level::Failed
    }

    /// The share lost in millionths, if it is known to be below 0.5%.
    pub fn mild_loss_ppm(&self) -> Option<u32> {
        (self.state.level() == Level::Mild).then(|| self.past.loss_ppm())
    }

    /// How far short of `threshold` a case begins to settle, and how far beyond it probes go on. Where frames are
    /// reordered, probes keep some in the air, so the case settles only once they have stopped.
    fn lead(&self, threshold: u32) -> u32 {
        if self.disorder.is_any() { 0 } else { threshold / 2 }
    }

    fn weights(&self, class: usize) -> Weights {
        let known = self.mild_loss_ppm().filter(|_| class == ALL || !self.is_diluted());
        let reference_ppm = known.unwrap_or(TOLERATED_PPM);
        // The finer test takes many probes, which are cheap only if they are small.
        match class == usize::from(self.state.by_size()) {
            true => Weights::to_faulty(reference_ppm),
            false => Weights::fivefold(reference_ppm),
        }
    }

    /// The clean frames in which the average would have had so many gaps that it must have ended.
    fn frames_to_forget(&self) -> u64 {
        let Counts { frames, gaps, .. } = self.past;
        let expected = u64::from(SIGNIFICANT_GAPS) * u64::from(frames);
        let expected = expected.checked_div(gaps.into()).unwrap_or(u64::MAX);
        // A failure is believed for however long that is, since long runs of losses come far apart.
        let is_believed = self.state.level() == Level::Failed && gaps > 0;
        if is_believed { expected } else { expected.min(u64::from(u16::MAX) - 1) }
    }

    /// Whether the average is of all frames, though only large ones seem to be lost.
    fn is_diluted(&self) -> bool {
        !self.state.by_size() && self.tallies.large_streak() >= SIGNIFICANT_GAPS / 2
    }

    /// A link that reorders keeps some of its frames in the air for as long as it is busy, however many that may be.
    /// But their number stops growing, and that of losses does not. So a case must grow again to be believed.
    /// Returns whether it has to.
    fn doubt_case(&mut self) -> bool {
        let case = &mut self.tests[ALL].case;
        if case.loss_ppm() >= REPORTLESS_PPM {
            return false;
        }
        let lost = u32::from(case.lost);
        self.disorder.raise(lost.div_ceil(LOST_PER_DISORDER));
        case.take_back(lost.saturating_sub(LOST_PER_DISORDER * self.disorder.frames()));
        self.tallies.set_doubts(self.tallies.doubts() + 1);
        true
    }

    /// Closes both cases, and starts the average afresh unless it is of the same fault.
    fn fail(&mut self) -> u32 {
        let [all, large] = core::mem::take(&mut self.tests).map(|test| test.case);
        let is_again = self.state.level() == Level::Failed;
        let by_size = large.lost >= all.lost - all.lost / 8;
        let case = if by_size { large } else { all };
        let (now, before) = (case.loss_ppm(), self.past.loss_ppm());
        if !is_again || by_size != self.state.by_size() || now.max(before) > 4 * now.min(before) {
            self.past = Counts::default();
        }
        self.past.add(case);
        self.state =
            self.state.with_level(Level::Failed).with_by_size(by_size).with_settle_ticks(0);
        self.tallies.set_doubts(0);
        self.past.loss_ppm()
    }

    fn review_average(&mut self) {
        let (gaps, ppm) = (self.past.gaps, self.past.loss_ppm());
        let test = self.tests[usize::from(self.state.by_size())];
        let since_case = if test.is_open() || self.clean < u16::MAX { 0 } else { test.case.frames };
        if u64::from(since_case.max(self.clean.into())) > self.frames_to_forget() {
            // Whatever was losing frames has stopped.
            (self.past, self.clean) = Default::default();
            self.state = self.state.with_level(Level::Unknown).with_by_size(false);
            self.tests.iter_mut().for_each(|test| test.case = Counts::default());
        } else if self.state.level() == Level::Mild {
            // The way out lies well above the way in, so that no steady rate crosses both.
            if ppm >= FAULTY_PPM / 10 * 9 {
                self.state.set_level(Level::Unknown);
            }
        } else if gaps >= SIGNIFICANT_GAPS && !self.disorder.is_any() && !self.is_diluted() {
            // Eight standard errors, since it is looked at in every tick and runs may vary in length.
            let is_mild = ppm + 8 * ppm / u32::from(gaps).isqrt() < FAULTY_PPM;
            // Long runs are not counted in full, so their average cannot show that a failure was mild.
            let has_long_runs = u32::from(self.past.lost) > LONGEST_RUN * u32::from(gaps);
            if is_mild && !(has_long_runs && self.state.level() == Level::Failed) {
                self.state.set_level(Level::Mild);
            }
        }
    }

    /// A report that is itself overtaken shows more frames than were sent, and the next one as many
    /// missing. So a surplus that the case cannot explain is held over to the next sample.
    fn cancel_late_report(&mut self, sample: Sample) -> Sample {
        let held = core::mem::take(&mut self.surplus);
        if held > 0 {
            return Sample { lost: sample.lost.saturating_sub(held.into()), ..sample };
        }
        match u8::try_from(-i64::from(sample.lost)) {
            Ok(surplus) if u16::from(surplus) > self.tests[ALL].case.lost => {
                self.surplus = surplus;
                Sample { frames: sample.frames, ..Sample::default() }
            }
            _ => sample,
        }
    }
}
