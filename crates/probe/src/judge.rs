//! Keeps the open tests, and turns their outcomes into verdicts with flap damping (RFC 2439).

mod payload;

use std::collections::VecDeque;
use std::time::Duration;

use graywire_detect::{Damping, DetectorTuning, Finding};
use graywire_transport::TransportConfig;
use graywire_wire::{Direction, LinkFault, Rank, Symptom, Time, Verdict, VerdictSource};

use crate::allowance::Allowance;
use crate::budget::Budget;
use crate::sequential_test::{Hypotheses, SequentialTest};
use crate::session::{Location, Outcome, Session};
use crate::siblings::{HEAVY_LOSS, Siblings};
use crate::signal::{KINDS, SMALL_UP, Size, WAYS, covers};
use crate::targets;
use crate::tolerance::{DEADLINE, EXCESS, TO_PASS, TO_RETURN, damping_tuning};
use crate::traffic::{Record, TrafficEvidence};
use crate::width::Width;

/// How long the server's other NICs have to show that they lose as much, on top of a few round trips.
pub(crate) const CONTROL_WAIT: Duration = Duration::from_millis(12);
/// A heavy loss passes for a full queue at first. It is also shown so soon that it can wait this long for those that are unsure,
/// or until they are sure if they have counted a loss.
const UNSURE_WAIT: Duration = Duration::from_millis(100);
/// For so long after a test of the way up has passed, echoes say so.
const CLEARED_FOR: Duration = Duration::from_millis(20);
/// How many probes they send to show it.
const CONTROL_PROBES: f32 = 1400.0;
/// After a test has passed, the next ones give way to payload for so long.
const FALSE_ALARM_MEMORY: Duration = Duration::from_secs(1);
/// The most ticks that one echo may credit to a hold-down, so that a pause does not serve it.
const MOST_CREDITED_TICKS: u32 = 4;

/// The judge of this NIC's link.
pub(crate) struct Judge {
    pub sessions: Vec<Session>,
    pub siblings: Siblings,
    pub traffic: TrafficEvidence,
    pub budget: Budget,
    pub allowance: Allowance,
    /// Whether it may begin tests and give verdicts.
    pub is_on_duty: bool,
    tuning: DetectorTuning,
    tests: [Option<SequentialTest>; KINDS],
    /// The tests that a link which is out of service has yet to pass.
    owed: [bool; KINDS],
    damping: Damping,
    credited_until: Time,
    /// For each size, until when a suspicion is likely to be another false alarm.
    doubts_until: [Time; 2],
    /// Likewise, after a test that lost probes and passed. Only such a one was a chance of error.
    strict_until: [Time; 2],
    cleared_until: Time,
    latest: Verdict,
    pub verdicts: VecDeque<Verdict>,
}

impl Judge {
    pub fn new(
        config: &TransportConfig,
        link: Rank,
        now: Time,
        sessions: Vec<Session>,
        siblings: Siblings,
        budget: Budget,
    ) -> Self {
        let version = u64::from(config.incarnation) << 32;
        let latest = Verdict { link, judge: VerdictSource::Host, version, fault: None };
        let is_on_duty = link == config.rank;
        Self {
            is_on_duty,
            sessions,
            siblings,
            traffic: TrafficEvidence::default(),
            budget,
            allowance: Allowance::default(),
            tuning: damping_tuning(Some(config)),
            tests: Default::default(),
            owed: Default::default(),
            damping: Damping::default(),
            credited_until: Time::ZERO,
            doubts_until: [Time::ZERO; 2],
            // A test is lenient after a clean spell, and there has been none yet.
            strict_until: [if config.rate.is_none() { now + DEADLINE / 2 } else { now }; 2],
            cleared_until: Time::ZERO,
            latest,
            // An earlier process may have left the link declared faulty, and only this one can lift that.
            verdicts: (is_on_duty && version > 0).then_some(latest).into_iter().collect(),
        }
    }

    /// Gives up the version with which it began, so that any verdict can be adopted.
    pub fn forget_version(&mut self) {
        self.latest.version = 0;
    }

    pub fn is_in_service(&self) -> bool {
        self.damping.is_healthy()
    }

    /// Whether it needs rounds, even if it stands by.
    pub fn has_work(&self) -> bool {
        self.tests.iter().any(Option::is_some) || self.siblings.has_more_to_tell()
    }

    /// Whether probes have been lost that no test has yet made up for.
    pub fn has_doubts(&self) -> bool {
        self.owed.contains(&true) || self.tests.iter().flatten().any(SequentialTest::has_lost)
    }

    /// Takes another judge's verdict, unless that is the older one. Its hold-down begins again.
    pub fn adopt(&mut self, version: u64, fault: Option<LinkFault>) {
        if version < self.latest.version {
            return;
        }
        (self.latest.version, self.latest.fault) = (version, fault);
        self.verdicts.clear();
        if fault != self.damping.fault() {
            self.damping.adopt(fault, &self.tuning);
            (self.tests, self.traffic.ways) = Default::default();
            // The verdict does not say which size was lost.
            let is_lossy = |it: LinkFault| it.symptom == Symptom::Lossy;
            self.owed = std::array::from_fn(|kind| {
                fault.is_some_and(|it| {
                    kind < 2 || is_lossy(it) && covers(it.direction, WAYS[kind % 2])
                })
            });
            self.siblings.forget_all();
        }
    }

    pub fn has_loopback(&self) -> bool {
        self.sessions.first().is_some_and(|it| it.location == Location::Loopback)
    }

    /// The kinds of test for `size` in `direction`. A loopback cannot tell the directions apart.
    fn kinds(&self, size: Size, direction: Direction) -> impl Iterator<Item = usize> + use<> {
        let direction = if self.has_loopback() { WAYS[0] } else { direction };
        (0..2)
            .filter(move |&way| covers(direction, WAYS[way]))
            .map(move |way| 2 * size as usize + way)
    }

    fn open_tests(&self, size: Size) -> impl Iterator<Item = (usize, &SequentialTest, Hypotheses)> {
        let kinds = self.kinds(size, Direction::Both);
        kinds.filter_map(|kind| Some((kind, self.tests[kind].as_ref()?, self.hypotheses(kind))))
    }

    fn hypotheses(&self, kind: usize) -> Hypotheses {
        Hypotheses::new(&self.siblings, kind, self.traffic.ways[kind % 2].credit())
    }

    /// The directions in which `size` is under test.
    pub fn focus(&self, size: Size) -> Option<Direction> {
        let ways = self.kinds(size, Direction::Both).filter(|&kind| self.tests[kind].is_some());
        ways.map(|kind| self.direction_of(kind)).reduce(|_, _| Direction::Both)
    }

    pub fn is_promising(&self, size: Size) -> bool {
        self.open_tests(size).any(|(_, test, rates)| test.is_backed || test.is_promising(rates))
    }

    /// Whether every test of `size` has had some trains back, and lost nothing.
    pub fn is_spared(&self, size: Size) -> bool {
        self.open_tests(size).all(|(_, test, _)| test.is_spared())
    }

    /// Whether a test of `size` has lost a probe where none was expected to be lost.
    pub fn is_surprised(&self, size: Size) -> bool {
        self.open_tests(size).any(|(_, test, rates)| !rates.expects_loss && test.has_lost())
    }

    /// Whether a verdict is likely to hang on the tests of `size`, or the link's return does.
    pub fn is_urgent(&self, size: Size) -> bool {
        self.open_tests(size).any(|(_, test, rates)| match self.is_in_service() {
            true => {
                test.owed_probes > 0.0
                    || test.is_backed
                    || !rates.expects_loss
                    || size == Size::Small && test.has_stood_out
                    || test.is_promising(rates)
            }
            false => self.damping.returns_within(self.tuning.proof_ticks),
        })
    }

    /// Whether the tests of `size` are likely to pass, as the last one did, and nobody waits for them.
    pub fn is_routine(&self, now: Time, size: Size) -> bool {
        now < self.doubts_until[size as usize] && !self.matters(size)
    }

    /// Whether the tests of `size` have more behind them than a suspicion, or somebody waits for them.
    pub fn matters(&self, size: Size) -> bool {
        let matters = |(_, test, rates): (_, &SequentialTest, Hypotheses)| {
            test.owed_probes > 0.0
                || test.is_promising(rates)
                || size == Size::Small && test.has_stood_out
        };
        !self.is_in_service() || self.is_surprised(size) || self.open_tests(size).any(matters)
    }

    /// Who is to get the next train of `size`, for the test that has come furthest.
    pub fn next_target(&self, size: Size, is_ready: impl Fn(&Session) -> bool) -> Option<usize> {
        // A test of large probes may be waiting for small ones to its lone reflector.
        let waits = |it: &&SequentialTest| it.clean_small.is_some_and(|it| it < CONTROL_PROBES);
        let lone =
            self.open_tests(Size::Full).map(|it| it.1).filter(waits).flat_map(|it| it.targets());
        if let Some(lone) =
            lone.filter(|_| size == Size::Small).find(|&it| is_ready(&self.sessions[it]))
        {
            return Some(lone);
        }
        let (test, rates) = self.furthest(size)?;
        // One that has lost enough, but only in late trains, may be borne out by the others.
        let awaited = |target: usize| self.sessions[target].awaited(size);
        let next = |rates| test.next_target(rates, |it| is_ready(&self.sessions[it]), awaited);
        next(if test.undecided(rates.however_late()) > 0 { rates.however_late() } else { rates })
    }

    /// A window of trains for each reflector. Those that have decided leave theirs to the rest.
    pub fn window(&self, size: Size, each: usize) -> usize {
        let shared = |(test, rates): (&SequentialTest, _)| {
            (each * test.targets().count()).checked_div(test.undecided(rates))
        };
        self.furthest(size).and_then(shared).unwrap_or(each)
    }

    fn furthest(&self, size: Size) -> Option<(&SequentialTest, Hypotheses)> {
        let tests = self.open_tests(size).map(|(_, test, rates)| (test, rates));
        // One that only waits for its lone reflector to clear itself has no use for trains.
        tests.max_by_key(|&(test, rates)| {
            (!self.is_lone(test) || test.undecided(rates) > 0, test.is_promising(rates))
        })
    }

    fn is_lone(&self, test: &SequentialTest) -> bool {
        targets::lone_one(&self.sessions, test.targets()).is_some()
    }

    /// Whether a test with large probes would take over half of the deadline, even to pass.
    pub fn are_large_dear(&self) -> bool {
        let gauge = &self.budget.gauge;
        !gauge.is_known && gauge.costs[Size::Full as usize].mul_f32(TO_PASS / EXCESS) > DEADLINE / 2
    }

    /// Whether tests of `size` are within the allowance. A link of known rate has room to spare, and
    /// one that is out has no payload to pay for its return.
    pub fn can_afford(&self, now: Time, size: Size) -> bool {
        size == Size::Small
            || !self.allowance.is_spent(now)
            || !self.is_in_service()
            || self.budget.gauge.is_known
    }

    /// Opens the tests that are not open yet, and says whether there were any.
    pub fn open(&mut self, now: Time, size: Size, direction: Direction) -> bool {
        if !self.can_afford(now, size) {
            return false;
        }
        let closed: Vec<_> =
            self.kinds(size, direction).filter(|&kind| self.tests[kind].is_none()).collect();
        closed.into_iter().filter(|&kind| self.open_kind(now, kind)).count() > 0
    }

    /// Has the tests of large frames hurry, if many are lost with several servers. Says whether they are.
    pub fn direct(&mut self, now: Time) -> bool {
        let losers = self.sessions.iter().filter(|it| it.needs_ballast(now));
        let is_blamed = self.traffic.blames_link() || self.is_in_service() && losers.count() > 1;
        for kind in self.kinds(Size::Full, Direction::Both) {
            self.tests[kind].iter_mut().for_each(|test| test.is_directed |= is_blamed);
        }
        is_blamed
    }

    /// Whether this link has been blamed since the tests of `size` were opened, with no full queue
    /// or recent false alarm to cast doubt on that.
    pub fn is_directed(&self, now: Time, size: Size) -> bool {
        self.open_tests(size).any(|(_, test, _)| test.is_directed)
            && !self.sessions.iter().any(|it| it.is_congested(now, Size::Full))
            && (!self.is_routine(now, size) || self.sessions.iter().any(|it| it.needs_ballast(now)))
    }

    /// Ends these tests, if they have found nothing and nobody waits for them.
    pub fn drop_suspicion(&mut self, size: Size, direction: Direction) {
        for kind in self.kinds(size, direction).filter(|&it| !self.owed[it]) {
            self.tests[kind].take_if(|it| !it.has_lost() && it.owed_probes <= 0.0);
        }
    }

    /// Learns that the open tests are only a check after a rest.
    pub fn mark_precautions(&mut self) {
        self.tests.iter_mut().flatten().for_each(|test| test.is_precaution = true);
    }

    fn open_kind(&mut self, now: Time, kind: usize) -> bool {
        let (earlier, rates) = (self.tests[kind].take(), self.hypotheses(kind));
        // One that has decided needs no more trains, so its word stands though it has fallen silent.
        let recent = earlier.iter().filter(|it| it.has_lately_lost(now));
        let decided = Vec::from_iter(recent.flat_map(|it| it.decided(rates)));
        let is_heard = |it: usize| decided.contains(&it) || !self.sessions[it].is_mute(now);
        let targets = targets::for_a_test(&is_heard, &self.sessions, kind, self.is_in_service());
        self.tests[kind] = (!targets.is_empty()).then(|| match earlier {
            Some(test) => test.with_targets(&targets),
            None => SequentialTest::new(
                now,
                &targets,
                now >= self.strict_until[kind / 2],
                now >= self.doubts_until[kind / 2],
            ),
        });
        self.tests[kind].is_some()
    }

    /// Weighs one train. If its losses open a test, returns their direction.
    pub fn handle_outcome(
        &mut self,
        now: Time,
        target: usize,
        outcome: &Outcome,
    ) -> Option<Direction> {
        self.note_width();
        let (mut opened, session) = (None, &self.sessions[target]);
        if self.has_loopback() && target > 0 {
            return None;
        }
        // One that is known to be faulty speaks only in a test that has asked it.
        let is_trusted = !(session.is_excluded && self.is_in_service());
        outcome
            .delay
            .filter(|_| is_trusted)
            .into_iter()
            .for_each(|it| self.siblings.note_delay(it));
        if is_trusted && !session.is_last_resort && !session.queues_mark {
            self.siblings.note_train(now, outcome.length, outcome.lost);
        }
        if is_trusted && outcome.is_unexplained {
            self.siblings.note_uncounted_loss(now);
        }
        let is_stray = session.is_last_resort;
        let may_overflow = outcome.size == Size::Full && session.has_overflowed(now);
        if outcome.shows_congestion {
            self.forget(target);
        }
        for kind in
            self.kinds(outcome.size, outcome.focus).filter(|kind| !is_stray || kind % 2 == 0)
        {
            let (counts, direction) = (outcome.counts[kind % 2], self.direction_of(kind));
            if is_trusted {
                self.siblings.add(kind, target, counts);
                for way in (0..2).filter(|&it| covers(direction, WAYS[it])) {
                    let probes = &mut self.traffic.ways[way].probes[kind / 2];
                    let ends_run = outcome.size == Size::Small && counts.lost > 0.0;
                    *probes = if ends_run { 0.0 } else { *probes + counts.probes };
                }
                if let Some(Some(large)) = self.tests.get_mut(kind + 2) {
                    large.add_small(target, counts);
                }
                let is_new = self.is_on_duty && counts.lost > 0.0 && self.tests[kind].is_none();
                if is_new && self.open_kind(now, kind) {
                    opened = Some(WAYS[kind % 2]);
                }
            } else if !self.tests[kind].iter().flat_map(|it| it.targets()).any(|it| it == target) {
                continue;
            }
            let rates = self.hypotheses(kind);
            if let Some(test) = &mut self.tests[kind] {
                let is_telling = counts.lost > 0.0 && (!rates.expects_loss || test.has_stood_out);
                if is_telling && outcome.size == Size::Full {
                    self.allowance.note_evidence(now);
                }
                test.add(now, target, counts, outcome.delay.unwrap_or_default(), rates);
                may_overflow.then(|| test.make_strict(now));
            }
            self.decide(now, kind);
        }
        opened
    }

    /// Decides the tests again, since a control has spoken.
    pub fn reconsider(&mut self, now: Time) {
        (0..KINDS).for_each(|kind| self.decide(now, kind));
    }

    fn decide(&mut self, now: Time, kind: usize) {
        let (rates, direction) = (self.hypotheses(kind), self.direction_of(kind));
        let is_narrowed = |it: &SequentialTest| {
            !targets::too_narrow(&self.sessions, kind, it.targets()).is_empty()
        };
        if self.tests[kind].as_ref().is_some_and(is_narrowed) {
            self.open_kind(now, kind);
        }
        let awaits_width = self.awaits_width(kind);
        let Some(test) = &mut self.tests[kind] else { return };
        test.expire(now);
        let Some(test) = &self.tests[kind] else { return };
        let failure =
            test.failure(now, rates).or_else(|| self.failure_with_payload(now, kind, test));
        let is_likely = failure.is_some() || test.is_promising(rates.however_late());
        if test.asked_at.is_none() && is_likely {
            self.tests[kind].iter_mut().for_each(|it| it.asked_at = Some(now));
            if self.damping.is_healthy() || awaits_width {
                self.siblings.ask(kind);
            }
        }
        let asked_at = self.tests[kind].as_ref().and_then(|it| it.asked_at);
        if failure.zip(asked_at).is_some_and(|(loss, at)| self.awaits_budget(now, at, loss)) {
            self.tests[kind].iter_mut().for_each(|it| it.renew(now));
        }
        let Some(test) = &self.tests[kind] else { return };
        let failure = failure.filter(|&it| self.may_fail(now, kind, test, it));
        if failure.is_some_and(|it| self.is_belied(kind, it)) {
            self.tests[kind].iter_mut().for_each(SequentialTest::forget_all);
        } else if failure.is_some() && awaits_width {
            // A reflector that has decided gets no more trains, which are what settles the width.
            self.tests[kind].iter_mut().for_each(SequentialTest::forget_all);
        } else if failure.is_some() && self.awaits_small(kind, test) {
            for test in self.tests[kind].iter_mut() {
                test.forget_all();
                test.clean_small.get_or_insert(0.0);
            }
        } else if let Some(loss_ppm) = failure {
            self.fail(Finding { symptom: Symptom::Lossy, direction, loss_ppm });
            self.owed[kind] = true;
        } else if test.has_passed(rates, if self.owed[kind] { TO_RETURN } else { TO_PASS })
            || !self.owed[kind] && test.has_faded(rates)
        {
            if kind == SMALL_UP && !rates.expects_loss {
                self.cleared_until = now + CLEARED_FOR;
            }
            let Some(test) = self.tests[kind].take() else { return };
            self.note_false_alarm(now, kind, &test);
            if let (Some(delay), Some(Some(large))) =
                (test.clean_delay(), self.tests.get_mut(kind + 2))
            {
                large.cleared_delay = delay;
            }
            for way in (0..2).filter(|&it| covers(direction, WAYS[it])) {
                self.traffic.ways[way].note_pass(Size::BOTH[kind / 2], test.has_lost());
            }
            self.owed[kind] = false;
            self.siblings.blame_network(now, kind);
        }
    }

    /// Takes a test of this `kind` that has ended with no verdict.
    fn note_false_alarm(&mut self, now: Time, kind: usize, test: &SequentialTest) {
        if !test.is_precaution {
            self.doubts_until[kind / 2] = now + FALSE_ALARM_MEMORY;
        }
        if test.has_lost() {
            self.strict_until[kind / 2] = now + FALSE_ALARM_MEMORY;
        }
    }

    /// Whether a test's paths may all be narrow, and no other NIC has shown that its own are not.
    fn awaits_width(&self, kind: usize) -> bool {
        let may_be_narrow = |target: usize| {
            let session = &self.sessions[target];
            !session.is_cut() && session.width.may_be_narrow(kind % 2)
        };
        Size::BOTH[kind / 2] == Size::Full
            && self.tests[kind].as_ref().is_some_and(|it| it.targets().all(may_be_narrow))
            && self.siblings.widths().all(|it| it != Width::Full)
    }

    /// Whether a test of large probes has only one reflector that is wide enough, and that one may lose small
    /// probes too. The tests of those have the other reflectors as well, and can tell which end is at fault.
    fn awaits_small(&self, kind: usize, test: &SequentialTest) -> bool {
        Size::BOTH[kind / 2] == Size::Full
            && self.is_in_service()
            && targets::lone_one(&self.sessions, test.targets())
                .is_some_and(|it| it.is_excluded || test.clean_small < Some(CONTROL_PROBES))
    }

    fn note_width(&mut self) {
        let fit = self.sessions.iter().filter(|it| !it.is_excluded);
        self.siblings.width = fit.map(|it| it.width.get()).max().unwrap_or_default();
    }

    /// Cuts the large probes on narrow paths, as long as all the other NICs have such paths too.
    /// Beside a path that is not narrow, cut probes would clear the link of losing full frames.
    fn review_widths(&mut self, now: Time) {
        let are_all_narrow = self.siblings.widths().all(|it| it == Width::Narrow)
            && self.sessions.iter().all(|it| it.is_excluded || !it.width.is_wide());
        for (target, session) in self.sessions.iter_mut().enumerate() {
            session.width.expire(now);
            let is_cut = are_all_narrow && session.width.get() == Width::Narrow;
            if is_cut != session.is_cut() {
                session.set_cut(is_cut);
                self.tests[KINDS / 2..].iter_mut().flatten().for_each(|it| it.forget(target));
                self.siblings.forget(target);
            }
        }
        self.note_width();
    }

    /// Whether those who could show that a loss of `loss_ppm` is not this link's own have had their say.
    fn may_fail(&self, now: Time, kind: usize, test: &SequentialTest, loss_ppm: u32) -> bool {
        let Some(asked_at) = test.asked_at else { return false };
        let wait = CONTROL_WAIT + 4 * self.sessions[0].base_round_trip().min(CONTROL_WAIT / 4);
        let is_heavy = loss_ppm as f32 >= HEAVY_LOSS * 1e6;
        let awaits_siblings = self.awaits_budget(now, asked_at, loss_ppm)
            // There they share one control between them, so that each sees few of its losses.
            || self.budget.is_scarce() && self.siblings.lose_somewhere()
            || self.siblings.are_choked()
            || self.siblings.begin_to_lose()
            // Their averages take a few trains to follow an onset.
            || is_heavy && self.siblings.lose_any() && now < asked_at + UNSURE_WAIT / 2
            || is_heavy
                && self.siblings.are_unsure()
                && (now < asked_at + UNSURE_WAIT || self.siblings.lose_any());
        let awaits_reflector = Size::BOTH[kind / 2] == Size::Small
            && targets::lone_one(&self.sessions, test.targets())
                .is_some_and(|it| it.cleared_at < asked_at + CLEARED_FOR);
        // On so slow a link they could not show a light loss of large frames. Their payload will.
        let awaits_siblings = awaits_siblings
            || Size::BOTH[kind / 2] == Size::Full && self.are_large_dear() && !is_heavy;
        now >= asked_at + wait && !(self.is_in_service() && (awaits_siblings || awaits_reflector))
    }

    /// Whether the budget has yet to let the others send enough to show a loss of `loss_ppm`. Clean
    /// payload shows as much for nothing.
    fn awaits_budget(&self, now: Time, asked_at: Time, loss_ppm: u32) -> bool {
        let probes = self.control_probes().min(3e6 / loss_ppm as f32);
        self.siblings.usual_payload() != Record::Clean
            && now < asked_at + self.budget.wait_for(probes)
    }

    /// How many probes this NIC sends as another's control.
    fn control_probes(&self) -> f32 {
        let others = if self.budget.is_scarce() { self.budget.gauge.links.max(2) - 1 } else { 1 };
        CONTROL_PROBES / others as f32
    }

    /// Whether a test has just shown that this link loses nothing of what it sends.
    pub fn is_cleared(&self, now: Time) -> bool {
        now < self.cleared_until
    }

    fn direction_of(&self, kind: usize) -> Direction {
        if self.has_loopback() { Direction::Both } else { WAYS[kind % 2] }
    }

    /// Opens the tests for which another NIC has asked, one bit for each kind.
    pub fn open_controls(&mut self, now: Time, kinds: u8) {
        for kind in (0..KINDS).filter(|kind| kinds >> kind & 1 == 1) {
            self.open(now, Size::BOTH[kind / 2], WAYS[kind % 2]);
            let probes = self.control_probes();
            self.tests[kind].iter_mut().for_each(|test| test.owed_probes = probes);
        }
    }

    /// Drops what `target` has shown, since a queue or reordering may have caused it.
    pub fn forget(&mut self, target: usize) {
        self.tests.iter_mut().flatten().for_each(|test| test.forget(target));
    }

    /// Learns that a NIC is, or is no longer, known to be faulty or gone.
    pub fn set_excluded(&mut self, nic: Rank, is_excluded: bool) {
        self.siblings.set_excluded(nic, is_excluded);
        for (target, session) in self.sessions.iter_mut().enumerate() {
            if session.nic == nic && session.location != Location::Loopback {
                session.is_excluded = is_excluded;
                self.siblings.forget(target);
            }
        }
    }

    /// Learns that `target`'s echoes come in by this link, so that it is a reflector like any other.
    pub fn note_route(&mut self, now: Time, target: usize) {
        self.sessions[target].is_last_resort = false;
        for kind in 0..KINDS {
            if self.tests[kind].is_some() {
                self.open_kind(now, kind);
            }
        }
    }

    /// Finds other reflectors for the tests that have lost one or have only one, and opens those that are owed.
    pub fn review(&mut self, now: Time) {
        self.review_widths(now);
        let usual_base = self.siblings.usual_base();
        self.sessions.iter_mut().for_each(|it| it.base.usual = usual_base);
        for kind in 0..KINDS {
            // A suspicion that has used up its allowance, and found nothing, is dropped.
            if !self.can_afford(now, Size::BOTH[kind / 2])
                && let Some(test) = self.tests[kind].take_if(|it| !it.has_lately_lost(now))
            {
                self.note_false_alarm(now, kind, &test);
            }
            // The only other end of a rail blames itself for the same losses, which clears nobody.
            let has_others = self.sessions.iter().filter(|it| !it.is_last_resort).count() > 1;
            let is_gone = |it: &Session| {
                it.is_mute(now) || it.is_excluded && self.is_in_service() && has_others
            };
            let is_stuck = |test: &SequentialTest| {
                self.is_lone(test) || test.targets().any(|it| is_gone(&self.sessions[it]))
            };
            if self.tests[kind].as_ref().map_or(self.owed[kind] && self.is_on_duty, is_stuck) {
                self.open_kind(now, kind);
            }
            self.decide(now, kind);
        }
    }

    /// Takes the link out of service, or starts its hold-down again.
    pub fn fail(&mut self, finding: Finding) {
        (self.tests, self.traffic.ways) = Default::default();
        self.kinds(Size::Small, Direction::Both).for_each(|kind| self.owed[kind] = true);
        if self.is_on_duty && self.damping.fail(finding, &self.tuning) {
            self.announce();
        }
    }

    /// Credits the link with the time until `now`, in which it was seen to work.
    pub fn credit(&mut self, now: Time) {
        let tick = self.tuning.tick;
        self.credited_until = self.credited_until.max(now - MOST_CREDITED_TICKS * tick);
        while self.is_on_duty && self.credited_until + tick <= now {
            self.credited_until = self.credited_until + tick;
            let is_cleared =
                !self.owed.contains(&true) && !Size::BOTH.iter().any(|&it| self.is_promising(it));
            if self.damping.credit(is_cleared, &self.tuning) {
                self.siblings.forget_all();
                self.announce();
            } else if self.damping.revive(&self.tuning) {
                self.announce();
            }
        }
    }

    fn announce(&mut self) {
        self.latest.version = self.latest.version.saturating_add(1);
        self.latest.fault = self.damping.fault();
        self.verdicts.push_back(self.latest);
    }
}
