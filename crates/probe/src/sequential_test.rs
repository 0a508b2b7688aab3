//! A sequential probability ratio test (Wald, 1945) of whether this link loses 0.5% or no more than 0.1%.
//!
//! Every probe also crosses a reflector's link, so there is one test for each of several reflectors. The link is
//! lossy if all of them say so, and passes if any does. The next train goes to the one that is nearest to passing, so
//! a faulty reflector gets few.
//!
//! A train that was late may have met a managed queue, or only a busy processor. It counts once the same reflector's
//! prompt trains, or two others', have lost a probe too, which a queue's never do. A job that never pauses may leave no
//! train prompt. But it loads all of a server's links alike, so a train that is no later than theirs serves as well.

use std::time::Duration;

use graywire_wire::Time;

use crate::session::Counts;
use crate::siblings::{HEAVY_LOSS, LIGHT_LOSS, Siblings};
use crate::targets::TARGETS;
use crate::tolerance::{DEADLINE, EXCESS, MANAGED_QUEUE, TO_PASS, TOLERATED};

/// The log-likelihood ratio that the reflectors must reach, in equal parts. With the overshoot, one test in some
/// 30,000 fails a link that loses exactly the tolerated share. At 0.5% it takes about 2,800 probes.
const TO_FAIL: f32 = 9.0;
/// A link that loses a little is tested again and again, and each test is a chance of error. The first after a clean
/// spell is only one chance, so it may take more of the risk (alpha spending: Lan and DeMets, 1983): about one in 700.
const TO_FAIL_FIRST: f32 = 6.0;
/// By how much the probes on their way to a reflector should overshoot its part, to allow for luck.
const SPARE: f32 = 2.5;
/// A ratio rises in steps, and so passes its bound by about this much. A sum does that only once.
const OVERSHOOT: f32 = 0.5;
/// For how long a reflector's decision stands while the others make theirs.
const DECISION_STANDS: Duration = Duration::from_millis(500);
/// The ratio at which a test is worth hurrying for, if a loss is a surprise and if it is not.
const PROMISING: [f32; 2] = [3.0, 6.0];
/// Where loss is expected, tests follow each other as in Page's CUSUM. One hurries once the reflectors' ratios add up to
/// this, and ends when they fall to the first bound below zero, or to the second if it has hurried.
const TO_STAND_OUT: f32 = 1.1;
const TO_FADE: [f32; 2] = [0.3, 1.5];
/// The most losses of one run that count against a pass.
const LONGEST_RUN: f32 = 3.0;

/// The two rates that a test tells apart.
#[derive(Clone, Copy)]
pub(crate) struct Hypotheses {
    sound: f32,
    lossy: f32,
    /// Whether the other links lose enough to matter, so that a loss is no surprise.
    pub expects_loss: bool,
    /// The ratio that the job's own frames have shown.
    credit: f32,
    /// The longest delay that explains no loss.
    pub prompt: Duration,
}

impl Hypotheses {
    /// For a link that must stand out from what its server's others lose, even if that is a low guess,
    /// as it is until they are known to have been losing for a while.
    pub fn new(siblings: &Siblings, kind: usize, credit: f32) -> Self {
        let usual = siblings.usual_loss(kind);
        let margin = if siblings.is_settled() { (usual - LIGHT_LOSS).max(0.0) } else { usual };
        let sound = (TOLERATED + usual + margin).min(0.5);
        let expects_loss = siblings.is_network_lossy() || sound > 2.0 * TOLERATED;
        Self {
            sound,
            lossy: sound + sound.max(EXCESS),
            expects_loss,
            credit,
            prompt: MANAGED_QUEUE.max(2 * siblings.usual_delay()),
        }
    }

    /// The same, if no delay explained any loss.
    pub fn however_late(self) -> Self {
        Self { prompt: Duration::MAX, ..self }
    }

    /// What one probe on a lossy link adds to the ratio, on average.
    fn drift(self) -> f32 {
        self.log_ratio(Counts { probes: 1.0, lost: self.lossy, runs: 0.0 })
    }

    /// A run of losses is one event, so the evidence is divided by the runs' mean length.
    pub fn log_ratio(self, Counts { probes, lost, runs }: Counts) -> f32 {
        let ratio = lost * (self.lossy / self.sound).ln() - probes * (self.lossy - self.sound);
        if runs > 0.0 { ratio * runs / lost } else { ratio }
    }
}

/// What one reflector's trains have shown.
#[derive(Clone, Copy, Default)]
struct Evidence {
    all: Counts,
    prompt: Counts,
    /// The delays of all of the probes, added up.
    probe_seconds: f32,
    /// The least delay of a train that lost a probe.
    loss_delay: Option<Duration>,
    /// What `all` was when it said most against the link. Wald's test ends when it reaches its bound, so the trains that
    /// were on their way by then do not undo that.
    worst: Counts,
    worst_at: Time,
    lost_at: Time,
}

/// One test, of one size of frame in one direction.
pub(crate) struct SequentialTest {
    /// The index of each reflector's session, and what its trains have shown.
    targets: Vec<(usize, Evidence)>,
    pub to_fail: f32,
    /// Whether the job's own losses count toward it.
    has_credit: bool,
    /// Whether it has lost more than it was expected to, at any time.
    pub has_stood_out: bool,
    opened_at: Time,
    lost_at: Time,
    /// When the server's other NICs were asked to measure too.
    pub asked_at: Option<Time>,
    /// The probes that it still owes to another NIC, as that one's control.
    pub owed_probes: f32,
    /// Whether no loss has led to it or been found by it, so that its pass is no false alarm.
    pub is_precaution: bool,
    /// Whether payload has blamed the link. That outlasts the losses, which smaller frames may end.
    pub is_directed: bool,
    /// Whether payload has shown enough for a verdict, so that one loss with each reflector bears it out.
    pub is_backed: bool,
    /// The delay at which small probes have passed meanwhile. A managed queue would have dropped those too.
    pub cleared_delay: Duration,
    /// Once large probes have failed with a lone reflector, how many small ones in a row that one has not lost.
    pub clean_small: Option<f32>,
}

impl SequentialTest {
    pub fn new(now: Time, targets: &[usize], is_first: bool, has_credit: bool) -> Self {
        Self {
            has_credit,
            has_stood_out: false,
            to_fail: if is_first && targets.len() > 1 { TO_FAIL_FIRST } else { TO_FAIL },
            targets: targets.iter().map(|&target| (target, Default::default())).collect(),
            opened_at: now,
            lost_at: Time::ZERO,
            asked_at: None,
            owed_probes: 0.0,
            is_precaution: false,
            is_directed: false,
            is_backed: false,
            cleared_delay: Duration::ZERO,
            clean_small: None,
        }
    }

    /// Goes on with other reflectors. What those that stay have shown still counts.
    pub fn with_targets(self, targets: &[usize]) -> Self {
        let shown = |target| self.targets.iter().find(|it| it.0 == target).map(|it| it.1);
        Self {
            to_fail: if targets.len() > 1 { self.to_fail } else { TO_FAIL },
            clean_small: self.clean_small.filter(|_| self.targets().eq(targets.iter().copied())),
            targets: targets.iter().map(|&it| (it, shown(it).unwrap_or_default())).collect(),
            ..self
        }
    }

    pub fn targets(&self) -> impl Iterator<Item = usize> + Clone {
        self.targets.iter().map(|&(target, _)| target)
    }

    pub fn add(
        &mut self,
        now: Time,
        target: usize,
        counts: Counts,
        delay: Duration,
        rates: Hypotheses,
    ) {
        // A slow test's clean probes may be from before the onset. Had it passed, this loss would open a new one.
        if counts.lost > 0.0 && !self.has_lost() && now - self.opened_at > DEADLINE {
            self.targets.iter_mut().for_each(|it| it.1 = Evidence::default());
        }
        self.owed_probes -= counts.probes;
        self.is_precaution &= counts.lost == 0.0;
        for (_, it) in self.targets.iter_mut().filter(|it| it.0 == target) {
            it.all += counts;
            it.probe_seconds += counts.probes * delay.as_secs_f32();
            if counts.lost > 0.0 {
                (self.lost_at, it.lost_at) = (now, now);
                it.loss_delay = Some(it.loss_delay.map_or(delay, |least| least.min(delay)));
            }
            if delay <= MANAGED_QUEUE {
                it.prompt += counts;
            }
            if rates.log_ratio(it.all) > rates.log_ratio(it.worst) {
                (it.worst, it.worst_at) = (it.all, now);
            }
        }
        self.has_stood_out |= rates.expects_loss && self.pooled_ratio(rates) >= TO_STAND_OUT;
    }

    /// Takes what small probes to `target` have shown, on the way that this test tries with large ones.
    pub fn add_small(&mut self, target: usize, counts: Counts) {
        let is_lone = self.targets().eq([target]);
        if let Some(clean) = self.clean_small.as_mut().filter(|_| is_lone) {
            *clean = if counts.lost > 0.0 { 0.0 } else { *clean + counts.probes };
        }
    }

    /// Ends the leniency of a first test, and payload's credit. Beside a queue that drops hundreds
    /// of frames, one for each reflector may pass for a wire's. Few probes count there, so no clean
    /// ones would outweigh such losses, and they lapse instead.
    pub fn make_strict(&mut self, now: Time) {
        self.to_fail = TO_FAIL;
        let lapsed = self.targets.iter().filter(|it| now - it.1.lost_at > DECISION_STANDS);
        Vec::from_iter(lapsed.map(|it| it.0)).into_iter().for_each(|it| self.forget(it));
    }

    /// Lets later trains count against the decisions that have stood for long, since that loss may have ended.
    pub fn expire(&mut self, now: Time) {
        let old = self.targets.iter_mut().filter(|it| now - it.1.worst_at > DECISION_STANDS);
        old.for_each(|(_, it)| it.worst = it.all);
    }

    /// Has a failure stand while it waits for its controls.
    pub fn renew(&mut self, now: Time) {
        self.lost_at = now;
    }

    pub fn forget_all(&mut self) {
        Vec::from_iter(self.targets()).into_iter().for_each(|it| self.forget(it));
    }

    pub fn forget(&mut self, target: usize) {
        let lossy = self.targets.iter_mut().filter(|it| it.0 == target && it.1.all.lost > 0.0);
        for (_, evidence) in lossy {
            // The wait for the controls begins again, since it is also the time in which a full queue shows itself.
            (*evidence, self.asked_at) = (Evidence::default(), None);
        }
    }

    /// Of the reflectors that are `ready` and undecided, the one that is nearest to passing. One that is far behind
    /// the nearest would only repeat its work. Once a loss is likely, the probes that are `awaited`
    /// count as if they bore that out, so that every reflector decides in the same round trip.
    pub fn next_target(
        &self,
        rates: Hypotheses,
        is_ready: impl Fn(usize) -> bool,
        awaited: impl Fn(usize) -> usize,
    ) -> Option<usize> {
        let clean = self.targets.iter().filter(|it| it.1.all.lost == 0.0).map(|it| it.0);
        let clean = clean.filter(|&it| self.is_backed && is_ready(it));
        if let Some(target) = clean.min_by_key(|&it| awaited(it)) {
            return Some(target);
        }
        let least = self.ratios(rates).map(|it| it.1).fold(f32::MAX, f32::min);
        let most = if least < -1.5 { least + 1.0 } else { self.part(rates) };
        let wanted = self.ratios(rates).filter(|&(it, ratio)| ratio < most && is_ready(it));
        let is_likely = !rates.expects_loss && self.has_lost();
        let wanted = wanted.filter_map(|(it, ratio)| {
            let change = rates.drift() * awaited(it) as f32;
            match is_likely {
                true => Some((it, ratio + change)).filter(|it| it.1 < self.part(rates) + SPARE),
                false => Some((it, ratio)).filter(|_| change < TO_PASS),
            }
        });
        wanted.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(target, _)| target)
    }

    pub fn probes(&self) -> f32 {
        self.targets.iter().map(|it| it.1.all.probes).sum()
    }

    /// Whether it has lost nothing, where a heavy loss would have taken a few probes.
    pub fn is_spared(&self) -> bool {
        !self.has_lost() && self.probes() * HEAVY_LOSS >= 3.0
    }

    /// The mean delay that its probes met, if none was lost.
    pub fn clean_delay(&self) -> Option<Duration> {
        let seconds: f32 = self.targets.iter().map(|it| it.1.probe_seconds).sum();
        Duration::try_from_secs_f32(seconds / self.probes()).ok().filter(|_| !self.has_lost())
    }

    /// The reflectors that have said that the link is lossy.
    pub fn decided(&self, rates: Hypotheses) -> impl Iterator<Item = usize> {
        self.ratios(rates).filter(move |it| it.1 >= self.part(rates)).map(|it| it.0)
    }

    /// How many reflectors have yet to say that the link is lossy.
    pub fn undecided(&self, rates: Hypotheses) -> usize {
        self.ratios(rates).filter(|it| it.1 < self.part(rates)).count()
    }

    pub fn has_lost(&self) -> bool {
        self.targets.iter().any(|it| it.1.all.lost > 0.0)
    }

    pub fn has_lately_lost(&self, now: Time) -> bool {
        self.has_lost() && now - self.lost_at <= DECISION_STANDS
    }

    /// How many reflectors have lost a probe that no delay explains.
    pub fn prompt_losers(&self, rates: Hypotheses) -> usize {
        let losers = self.targets.iter().filter_map(|it| it.1.loss_delay);
        losers.filter(|&it| it <= rates.prompt).count()
    }

    /// What each reflector's trains have shown, less the losses that a delay may explain.
    pub fn prompt_counts(&self, rates: Hypotheses) -> impl Iterator<Item = (usize, Counts)> {
        self.targets.iter().map(move |&(target, it)| match it.loss_delay {
            Some(delay) if delay > rates.prompt => (target, it.prompt),
            _ => (target, it.all),
        })
    }

    /// Whether the evidence is well on the way to a verdict.
    pub fn is_promising(&self, rates: Hypotheses) -> bool {
        let sum: f32 = self.ratios(rates).map(|(_, ratio)| ratio.min(self.part(rates))).sum();
        let to_fail = self.part(rates) * self.targets.len() as f32;
        sum >= PROMISING[usize::from(rates.expects_loss)] * to_fail / TO_FAIL
    }

    /// Where loss is expected, whether the test is to start again, so that old clean probes do not hide an onset.
    pub fn has_faded(&self, rates: Hypotheses) -> bool {
        let bound = TO_FADE[usize::from(self.has_stood_out)];
        rates.expects_loss && self.owed_probes <= 0.0 && self.pooled_ratio(rates) < -bound
    }

    fn pooled_ratio(&self, rates: Hypotheses) -> f32 {
        self.targets.iter().map(|it| rates.log_ratio(it.1.all)).sum()
    }

    pub fn has_passed(&self, rates: Hypotheses, bound: f32) -> bool {
        // One long run must not keep a test open for ever.
        let singly =
            |it: Counts| Counts { lost: it.lost.min(LONGEST_RUN * it.runs), runs: 0.0, ..it };
        // Each reflector is a chance to pass a lossy link by luck, so where a loss is a surprise they share the risk.
        let is_surprised = self.has_lost() && !rates.expects_loss;
        let bound = bound + if is_surprised { (self.targets.len() as f32).ln() } else { 0.0 };
        self.owed_probes <= 0.0
            && self
                .targets
                .iter()
                .flat_map(|it| [it.1.all, it.1.prompt])
                .any(|it| rates.log_ratio(singly(it)) <= -bound)
    }

    /// If the link has failed, the share that it lost in millionths. Old losses do not fail it when their excuse lapses.
    pub fn failure(&self, now: Time, rates: Hypotheses) -> Option<u32> {
        let mut all = Counts::default();
        self.targets.iter().for_each(|it| all += it.1.all);
        let has_failed = now - self.lost_at <= DECISION_STANDS
            && (self.undecided(rates) == 0 || self.has_failed_jointly(rates));
        has_failed.then(|| (all.lost / all.probes * 1e6) as u32)
    }

    /// Whether the reflectors have shown enough between them, so that the luckiest need not be waited
    /// for. All must have lost probes, and the one that has lost most must not be needed.
    fn has_failed_jointly(&self, rates: Hypotheses) -> bool {
        let (sum, most) = (self.ratios(rates))
            .fold((0.0, f32::MIN), |(sum, most), (_, it)| (sum + it, most.max(it)));
        let parts = |count: usize| count as f32 * (self.part(rates) + OVERSHOOT) - OVERSHOOT;
        self.targets.len() == TARGETS
            && !rates.expects_loss
            && self.targets.iter().all(|it| it.1.all.runs >= 2.0)
            && sum >= parts(TARGETS)
            && sum - most >= parts(TARGETS - 1)
    }

    /// What each reflector must show. Congestion opens test after test, so only the first has credit. Among links that
    /// all lose, every NIC is running a first test.
    fn part(&self, rates: Hypotheses) -> f32 {
        let credit = if self.has_credit && self.to_fail < TO_FAIL { rates.credit } else { 0.0 };
        let to_fail = if rates.expects_loss { TO_FAIL } else { self.to_fail - credit };
        to_fail / self.targets.len() as f32
    }

    fn ratios(&self, rates: Hypotheses) -> impl Iterator<Item = (usize, f32)> {
        let prompt = rates.prompt.max(2 * self.cleared_delay);
        let lost_promptly = move |it: &Evidence| it.loss_delay.is_some_and(|it| it <= prompt);
        let prompt_losers = self.targets.iter().filter(|it| lost_promptly(&it.1)).count();
        self.targets.iter().map(move |&(target, ref it @ Evidence { all, worst, .. })| {
            let ratio = Some(rates.log_ratio(worst)).filter(|&it| it >= self.part(rates));
            let ratio = ratio.unwrap_or(rates.log_ratio(all));
            (target, if lost_promptly(it) || prompt_losers >= 2 { ratio } else { ratio.min(0.0) })
        })
    }
}

#[test]
fn a_first_loss_is_weighed_against_clean_probes_only_if_those_are_recent() {
    let rates = Hypotheses::new(&Siblings::default(), 0, 0.0);
    let probes = [DEADLINE / 2, 2 * DEADLINE].map(|age| {
        let mut test = SequentialTest::new(Time::ZERO, &[0, 1, 2], true, false);
        let clean = Counts { probes: 1000.0, ..Counts::default() };
        test.add(Time::ZERO, 0, clean, Duration::ZERO, rates);
        let lossy = Counts { probes: 60.0, lost: 1.0, runs: 1.0 };
        test.add(Time::ZERO + age, 0, lossy, Duration::ZERO, rates);
        test.probes()
    });
    assert_eq!(probes, [1060.0, 60.0]);
}
