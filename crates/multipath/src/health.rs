//! The link-state database: each source's latest verdict on each link, and which links that takes out
//! of service. As in OSPF (RFC 2328), every rank has its own copy and decides from it alone.
//!
//! A link that has failed is left only if its server has a clearly better one. When all look alike, none is the
//! culprit, and all are kept. A link that is only degraded is kept too, except under go-back-N.
//!
//! A link is left at once on hearing a *fresh* verdict, which cannot have been withdrawn yet since its
//! hold-down is still running. Any other may have been, with the withdrawal on its way: one that waited in a
//! backlog while this rank was out of touch, or an old one that matters again because a better link is back. So
//! that is *debounced* for a moment first, and the link is left only if it still stands. If it is said to lose frames, messages avoid it meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use graywire_topology::{EndpointId, NicId, NicMap};
use graywire_wire::{LinkFault, Rank, Symptom, Time, Verdict, VerdictSource};
use serde::{Deserialize, Serialize};

use crate::LinkEvent;

/// When a server has no clean link, it uses those that lose at most this many times the least.
const LEAST_FAULTY_FACTOR: u32 = 4;
/// A link that has failed is no culprit unless it loses this many times as much as its server's best.
const ALIKE_FACTOR: u32 = 3;
/// A very slow link, which may have almost none of its rate left, is no better than one that loses this much.
const SLOW_PPM: u32 = 5_000;
/// Under go-back-N, a degraded link that loses this much slows a step more than its absence would.
const GO_BACK_N_PPM: u32 = 2_000;
/// For how long after hearing a verdict a rank may still send it as fresh.
pub(crate) const TOLD_FRESH_FOR: Duration = Duration::from_millis(250);
/// Long enough for a withdrawal to arrive, or a backlog to be sent again.
const DEBOUNCED_FOR: Duration = Duration::from_millis(100);
/// A link that loses this much is worth using only if all do.
const HOPELESS_PPM: u32 = 500_000;

/// Every source's latest verdict on every link. Ranks that have heard the same verdicts, in any order,
/// soon exclude the same links.
#[derive(Clone)]
pub struct Health {
    map: Arc<NicMap>,
    verdicts: BTreeMap<(NicId, VerdictSource), Heard>,
    excluded: BTreeSet<NicId>,
    exited: BTreeSet<Rank>,
    /// The ranks that the job has shrunk away. A host that loses its power shows no exit.
    left_out: BTreeSet<Rank>,
    without_clean_link: BTreeSet<u32>,
    /// The links that are to be left unless their verdicts are withdrawn, and when at the earliest.
    debounced: BTreeMap<NicId, Time>,
    /// Until when what arrives may be a backlog.
    behind_until: Time,
    /// Until when a restarted rank waits to be told the verdicts, if it has yet to catch up.
    catching_up_until: Option<Time>,
    /// Whether the transport is go-back-N, for which one loss costs a window.
    goes_back: bool,
}

#[derive(Clone)]
struct Heard {
    verdict: Verdict,
    /// When this rank first heard of this fault, which later versions may have updated.
    since: Time,
    /// When it came, if it was fresh.
    fresh_at: Option<Time>,
}

impl Health {
    pub(crate) fn new(map: Arc<NicMap>, is_newcomer: bool) -> Self {
        Self {
            map,
            verdicts: BTreeMap::new(),
            excluded: BTreeSet::new(),
            exited: BTreeSet::new(),
            left_out: BTreeSet::new(),
            without_clean_link: BTreeSet::new(),
            debounced: BTreeMap::new(),
            behind_until: if is_newcomer { Time::NEVER } else { Time::ZERO },
            catching_up_until: is_newcomer.then_some(Time::NEVER),
            goes_back: false,
        }
    }

    /// The same for a transport that is go-back-N, or not.
    pub(crate) fn with_go_back_n(self, goes_back: bool) -> Self {
        Self { goes_back, ..self }
    }

    /// Whether the job uses this link.
    pub fn is_in_service(&self, nic: NicId) -> bool {
        !self.excluded.contains(&nic)
    }

    /// Whether `rank` is running, and one of its own NICs is in service.
    pub fn has_link(&self, rank: Rank) -> bool {
        !self.exited.contains(&rank)
            && self.map.homes_of(rank).iter().any(|&nic| self.is_in_service(nic))
    }

    /// Whether both of a path's links are in service and not about to be left for their loss, and both of its ranks are running.
    pub(crate) fn is_usable(&self, path: Path) -> bool {
        let is_doubted = |nic| self.debounced.contains_key(&nic) && self.loss_ppm(nic) > Some(0);
        let stays = |nic| self.is_in_service(nic) && !is_doubted(nic);
        self.is_attended(path)
            && [path.near, path.far].iter().all(|&end| stays(self.map.nic_of(end)))
    }

    pub(crate) fn is_attended(&self, path: Path) -> bool {
        [path.near, path.far].iter().all(|&end| !self.exited.contains(&self.map.rank_of(end)))
    }

    /// The links that are out of service.
    pub fn excluded(&self) -> &BTreeSet<NicId> {
        &self.excluded
    }

    /// The ranks that have exited and not been replaced.
    pub fn exited(&self) -> &BTreeSet<Rank> {
        &self.exited
    }

    /// Whether `rank` can be counted on to echo probes and pass news on.
    pub(crate) fn takes_part(&self, rank: Rank) -> bool {
        !self.exited.contains(&rank) && !self.left_out.contains(&rank)
    }

    /// Records which ranks the job goes on without, and returns those for whom that has changed.
    pub(crate) fn set_left_out(&mut self, ranks: BTreeSet<Rank>) -> BTreeSet<Rank> {
        &std::mem::replace(&mut self.left_out, ranks) ^ &self.left_out
    }

    /// Every source's latest verdict on every link, with when this rank first heard of that fault.
    pub fn verdicts(&self) -> impl Iterator<Item = (Verdict, Time)> {
        self.verdicts.values().map(|it| (it.verdict, it.since))
    }

    /// Notes that this rank has been out of touch, so that what arrives next may be a backlog.
    pub(crate) fn note_resumption(&mut self, now: Time) {
        self.behind_until = self.behind_until.max(now + DEBOUNCED_FOR);
    }

    /// Notes that the log has announced this process, so that others will tell it what it has missed
    /// `within` some time, unless they have all been restarted too.
    pub(crate) fn note_announcement(&mut self, now: Time, within: Duration) {
        if self.behind_until == Time::NEVER {
            self.behind_until = now;
        }
        self.catching_up_until = self.catching_up_until.map(|until| until.min(now + within));
    }

    /// Whether this process may not yet know which links the job has left, and so must send nothing.
    pub(crate) fn is_catching_up(&self) -> bool {
        self.catching_up_until.is_some()
    }

    /// Returns `true` once, when the wait for the verdicts is over.
    pub(crate) fn finish_catching_up(&mut self, now: Time) -> bool {
        self.catching_up_until.take_if(|until| *until <= now).is_some()
    }

    /// Records what has been said, and returns what to pass on if it is news. [`review`](Self::review) must follow.
    pub(crate) fn learn(
        &mut self,
        now: Time,
        HealthUpdate { verdict, is_fresh }: HealthUpdate,
    ) -> Option<HealthUpdate> {
        let (key, is_fresh) = ((verdict.link, verdict.judge), is_fresh && now >= self.behind_until);
        // A rank that debounces a verdict may be the first to tell of it, and must not slow the rest.
        let precedence = |it: &Heard| (it.verdict.version, it.fresh_at.is_some());
        let since = match self.verdicts.get(&key) {
            _ if verdict.link >= self.map.nics().size() => return None,
            Some(known) if precedence(known) >= (verdict.version, is_fresh) => return None,
            Some(known) if known.verdict.fault.is_some() => known.since,
            _ => now,
        };
        self.verdicts.insert(key, Heard { verdict, since, fresh_at: is_fresh.then_some(now) });
        Some(HealthUpdate { verdict, is_fresh })
    }

    /// What to say now in place of an update that has yet to arrive.
    pub(crate) fn update(&self, now: Time, update: HealthUpdate) -> HealthUpdate {
        let known = self.verdicts.get(&(update.verdict.link, update.verdict.judge));
        known.map_or(update, |it| {
            let is_fresh =
                update.is_fresh && it.fresh_at.is_some_and(|at| now < at + TOLD_FRESH_FOR);
            HealthUpdate { verdict: it.verdict, is_fresh }
        })
    }

    pub(crate) fn knows(&self, verdict: &Verdict) -> bool {
        let known = self.verdicts.get(&(verdict.link, verdict.judge));
        known.is_some_and(|it| it.verdict.version >= verdict.version)
    }

    /// Records that a rank's process has ended, or is back. [`review`](Self::review) must follow.
    pub(crate) fn set_exited(&mut self, rank: Rank, exited: bool) {
        if exited {
            self.exited.insert(rank);
        } else {
            self.exited.remove(&rank);
        }
    }

    pub(crate) fn next_wake(&self) -> Time {
        let debounce = self.debounced.values().min().map(|&until| until.max(self.behind_until));
        debounce.into_iter().chain(self.catching_up_until).min().unwrap_or(Time::NEVER)
    }

    /// The links that have been debounced for long enough. [`review`](Self::review) must follow.
    pub(crate) fn overdue(&self, now: Time) -> Vec<NicId> {
        let overdue =
            self.debounced.iter().filter(|&(_, &until)| until.max(self.behind_until) <= now);
        overdue.map(|(&link, _)| link).collect()
    }

    /// Decides afresh which of a server's links to exclude.
    pub(crate) fn review(&mut self, now: Time, server: u32, mut report: impl FnMut(LinkEvent)) {
        let nics = self.map.nics().members_of(server);
        let ranks =
            self.map.ranks().members_of(server).iter().filter(|it| !self.exited.contains(it));
        let is_open = |nic| ranks.clone().any(|&rank| self.map.endpoint_on(rank, nic).is_some());
        let running = nics.iter().filter(|&&nic| is_open(nic));
        // `None`, a link that has not failed, is the least of all.
        let least = running.clone().map(|&nic| self.severity(nic)).min().flatten();
        let tolerated = least.map(|least| match least {
            0..HOPELESS_PPM => (least * LEAST_FAULTY_FACTOR).min(HOPELESS_PPM - 1),
            _ => u32::MAX,
        });
        let working = running.filter(|&&nic| self.severity(nic).is_none());
        let alike_ppm =
            working.map(|&nic| self.mild_loss_ppm(nic)).min().unwrap_or(0) * ALIKE_FACTOR;
        let is_alike = |it: LinkFault| {
            matches!(it.symptom, Symptom::Lossy | Symptom::Degraded) && it.loss_ppm < alike_ppm
        };
        let is_kept = |&&link: &&NicId| match self.severity(link) {
            None => false,
            severity => severity <= tolerated || self.faults(link).all(|(it, _)| is_alike(it)),
        };
        let kept: Vec<_> = nics.iter().filter(is_kept).copied().collect();
        if kept.is_empty() {
            self.without_clean_link.remove(&server);
        } else if self.without_clean_link.insert(server) {
            report(LinkEvent::NoCleanLink(server));
        }
        for &link in nics {
            let debounced_until = self.debounced.remove(&link);
            if self.severity(link).is_none() || kept.contains(&link) {
                if self.excluded.remove(&link) {
                    report(LinkEvent::Restored(link));
                }
            } else if !self.excluded.contains(&link) {
                let until = debounced_until.unwrap_or(now + DEBOUNCED_FOR);
                let is_fresh = self.faults(link).any(|(_, fresh_at)| fresh_at == Some(now));
                if is_fresh || until.max(self.behind_until) <= now {
                    self.excluded.insert(link);
                    report(LinkEvent::Excluded(link));
                } else {
                    self.debounced.insert(link, until);
                }
            }
        }
    }

    /// Whether one of `rank`'s own links loses frames, and is used for want of a better.
    pub fn relies_on_lossy_link(&self, rank: Rank) -> bool {
        let is_tolerated = |&nic: &NicId| self.is_in_service(nic) && self.loss_ppm(nic) > Some(0);
        !self.exited.contains(&rank) && self.map.homes_of(rank).iter().any(is_tolerated)
    }

    /// The ranks whose own links are all out of service.
    pub fn ranks_without_link(&self) -> BTreeSet<Rank> {
        let owners = self.excluded.iter().map(|&nic| self.map.rank_of(nic));
        owners
            .filter(|&rank| !self.map.homes_of(rank).iter().any(|&nic| self.is_in_service(nic)))
            .collect()
    }

    /// The worst that any source says of a link, or `None` if it has not failed.
    pub fn loss_ppm(&self, link: NicId) -> Option<u32> {
        self.faults(link).map(|(fault, _)| fault.loss_ppm).max()
    }

    /// What a monitor has found in a link that is slow, late or stalling, and whether that came fresh just `now`.
    pub(crate) fn impairment(&self, now: Time, link: NicId) -> Option<(LinkFault, bool)> {
        let monitors = self.heard(link).filter(|it| it.verdict.judge != VerdictSource::Scheduler);
        let mut faults =
            monitors.filter_map(|it| Some((it.verdict.fault?, it.fresh_at == Some(now))));
        faults.find(|(it, _)| it.symptom.is_impairment())
    }

    /// Whether one of `rank`'s own links is slow, late or stalling.
    pub(crate) fn is_impaired(&self, rank: Rank) -> bool {
        self.map.homes_of(rank).iter().any(|&nic| self.impairment(Time::ZERO, nic).is_some())
    }

    /// One source's latest verdict on a link.
    pub fn verdict_of(&self, link: NicId, judge: VerdictSource) -> Option<Verdict> {
        self.verdicts.get(&(link, judge)).map(|it| it.verdict)
    }

    /// The thousandths of its bandwidth that each server with an excluded link has left, and a bit for each rail that it has lost.
    pub fn degraded_servers(&self) -> BTreeMap<u32, (u16, u64)> {
        let mut lost = BTreeMap::<u32, usize>::new();
        for &link in &self.excluded {
            *lost.entry(self.map.nics().server_of(link)).or_default() += 1;
        }
        let permille = |server, lost: usize| {
            let nics = self.map.nics().members_of(server).len();
            ((nics - lost) * 1000 / nics).max(1) as u16
        };
        let rails_out = |server| {
            let rails = (0..u64::BITS).zip(self.map.nics().members_of(server));
            rails.filter(|it| self.excluded.contains(it.1)).map(|it| 1_u64 << it.0).sum()
        };
        lost.into_iter().map(|(it, lost)| (it, (permille(it, lost), rails_out(it)))).collect()
    }

    /// How bad a link's failure is, where a millisecond's delay counts as a loss of 0.1%.
    fn severity(&self, link: NicId) -> Option<u32> {
        self.faults(link).map(|(fault, _)| fault.loss_ppm.max(fault.delay_us)).max()
    }

    /// What a link that has not failed is known to lose, or counts as losing.
    fn mild_loss_ppm(&self, link: NicId) -> u32 {
        let faults = self.heard(link).filter_map(|it| it.verdict.fault);
        let losses =
            faults.map(|it| if it.symptom == Symptom::VerySlow { SLOW_PPM } else { it.loss_ppm });
        losses.max().unwrap_or(0).min(HOPELESS_PPM)
    }

    /// The failures that the sources find in a link, each with when it came, if it was fresh.
    fn faults(&self, link: NicId) -> impl Iterator<Item = (LinkFault, Option<Time>)> {
        let is_costly = |it: LinkFault| self.goes_back && it.loss_ppm >= GO_BACK_N_PPM;
        let is_failure =
            move |it: &&Heard| it.verdict.is_failure() || it.verdict.fault.is_some_and(is_costly);
        let failures = self.heard(link).filter(is_failure);
        failures.filter_map(|it| Some((it.verdict.fault?, it.fresh_at)))
    }

    fn heard(&self, link: NicId) -> impl Iterator<Item = &Heard> {
        let judged =
            self.verdicts.range((link, VerdictSource::Switch)..=(link, VerdictSource::Operator));
        judged.map(|(_, it)| it)
    }
}

/// A verdict, as one rank tells it to another.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HealthUpdate {
    pub verdict: Verdict,
    /// Whether it has come straight from its source, as far as any teller knows, or is vouched for.
    pub is_fresh: bool,
}

/// The endpoints by which a message leaves one server and enters another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Path {
    pub near: EndpointId,
    pub far: EndpointId,
}

#[cfg(test)]
mod tests {
    use graywire_topology::Layout;
    use graywire_wire::Direction;

    use super::*;

    const LATER: Time = Time(2_000_000_000);

    /// One server of three links.
    fn health() -> Health {
        Health::new(Arc::new(NicMap::one_each(Arc::new(Layout::uniform(1, 3, 1)))), false)
    }

    fn tell(health: &mut Health, now: Time, link: NicId, is_faulty: bool, is_fresh: bool) {
        let (symptom, direction) = (Symptom::Silent, Direction::Both);
        let faulty =
            LinkFault { symptom, direction, loss_ppm: 1_000_000, delay_us: 0, hold_ms: 1000 };
        let (version, fault) = if is_faulty { (1, Some(faulty)) } else { (2, None) };
        let verdict = Verdict { link, judge: VerdictSource::Switch, version, fault };
        health.learn(now, HealthUpdate { verdict, is_fresh });
        health.review(now, 0, drop);
    }

    #[track_caller]
    fn assert_leaves_after_a_debounce(mut health: Health, link: NicId) {
        assert!(health.excluded().is_empty());
        let due = health.next_wake();
        assert_eq!((due - LATER, health.overdue(due)), (DEBOUNCED_FOR, vec![link]));
        health.review(due, 0, drop);
        assert_eq!(health.excluded(), &BTreeSet::from([link]));
        assert_eq!(health.next_wake(), Time::NEVER);
    }

    /// The links that are left given each one's symptom, loss and delay, and whether none is called clean.
    fn left(faults: [Option<(Symptom, u32, u32)>; 3]) -> (Vec<NicId>, bool) {
        let mut health = health();
        for (link, fault) in (0..).zip(faults) {
            let fault = fault.map(|(symptom, loss_ppm, delay_us)| LinkFault {
                symptom,
                direction: Direction::Both,
                loss_ppm,
                delay_us,
                hold_ms: 0,
            });
            let is_impaired = fault.is_some_and(|it| it.symptom.is_impairment());
            let judge = if is_impaired { VerdictSource::Scheduler } else { VerdictSource::Switch };
            let verdict = Verdict { link, judge, version: 1, fault };
            health.learn(LATER, HealthUpdate { verdict, is_fresh: true });
        }
        let mut has_none = false;
        health.review(LATER, 0, |event| has_none |= matches!(event, LinkEvent::NoCleanLink(0)));
        (health.excluded().iter().copied().collect(), has_none)
    }

    #[test]
    fn a_link_is_left_only_for_a_clearly_better_one() {
        let mild = |ppm| Some((Symptom::Degraded, ppm, 0));
        let (lossy, drained) = (Some((Symptom::Lossy, 5000, 0)), Some((Symptom::Drained, 0, 0)));
        let late = |ms: u32| Some((Symptom::Late, 0, 1000 * ms));
        assert_eq!(left([mild(3000), None, None]), (vec![], false));
        assert_eq!(left([lossy, mild(2200), mild(2500)]), (vec![], true));
        assert_eq!(left([lossy, mild(2200), None]), (vec![0], false));
        assert_eq!(left([lossy, mild(1000), mild(1000)]), (vec![0], false));
        assert_eq!(left([drained, late(3), mild(3000)]), (vec![0, 1], false));
        assert_eq!(left([late(20), late(21), late(19)]), (vec![], true));
        assert_eq!(left([late(100), late(3), lossy]), (vec![0], true));
    }

    #[test]
    fn a_very_slow_link_is_not_clearly_better_than_one_that_loses_a_little() {
        for (slow, loss_ppm, is_left) in [
            (Symptom::VerySlow, 5000, false),
            (Symptom::VerySlow, 50_000, true),
            (Symptom::Slow, 5000, true),
        ] {
            let mut health = health();
            for (link, symptom) in (0..).zip([Symptom::Lossy, slow, slow]) {
                let (direction, loss_ppm) = (Direction::Both, if link == 0 { loss_ppm } else { 0 });
                let fault =
                    Some(LinkFault { symptom, direction, loss_ppm, delay_us: 0, hold_ms: 0 });
                let verdict = Verdict { link, judge: VerdictSource::Switch, version: 1, fault };
                health.learn(LATER, HealthUpdate { verdict, is_fresh: true });
            }
            health.review(LATER, 0, drop);
            assert_eq!(health.is_in_service(0), !is_left);
        }
    }

    #[test]
    fn a_rank_relies_on_a_lossy_link_only_while_it_has_no_better() {
        let relying = |health: &Health| [0, 1, 2].map(|rank| health.relies_on_lossy_link(rank));
        let mut health = health();
        for (link, expected) in [(0, [false; 3]), (1, [false; 3]), (2, [true; 3])] {
            let (symptom, direction) = (Symptom::Lossy, Direction::Both);
            let fault =
                Some(LinkFault { symptom, direction, loss_ppm: 5000, delay_us: 0, hold_ms: 0 });
            let verdict = Verdict { link, judge: VerdictSource::Switch, version: 1, fault };
            health.learn(LATER, HealthUpdate { verdict, is_fresh: true });
            health.review(LATER, 0, drop);
            assert_eq!(relying(&health), expected);
        }
    }

    #[test]
    fn a_degraded_link_stays_out_only_if_that_pays() {
        for (goes_back, loss_ppm, is_left) in
            [(true, 3000, true), (true, 900, false), (false, 3000, false)]
        {
            let mut health = health().with_go_back_n(goes_back);
            let (symptom, direction) = (Symptom::Degraded, Direction::Both);
            let fault = Some(LinkFault { symptom, direction, loss_ppm, delay_us: 0, hold_ms: 0 });
            let verdict = Verdict { link: 0, judge: VerdictSource::Switch, version: 1, fault };
            health.learn(LATER, HealthUpdate { verdict, is_fresh: true });
            health.review(LATER, 0, drop);
            assert_eq!(health.is_in_service(0), !is_left);
        }
    }

    #[test]
    fn a_server_that_mends_leaves_only_the_links_that_stay_faulty() {
        let mut health = health();
        (0..3).for_each(|link| tell(&mut health, Time::ZERO, link, true, true));
        for link in 0..2 {
            tell(&mut health, LATER, link, false, true);
            assert!(health.excluded().is_empty());
        }
        assert_leaves_after_a_debounce(health, 2);
    }

    #[test]
    fn a_backlog_takes_out_only_the_links_that_are_still_faulty() {
        let mut health = health();
        health.note_resumption(LATER);
        for (link, is_faulty) in [(0, true), (1, true), (0, false)] {
            tell(&mut health, LATER, link, is_faulty, true);
        }
        assert_leaves_after_a_debounce(health, 1);
    }

    #[test]
    fn fresh_word_ends_a_debounce_at_once() {
        let mut health = health();
        tell(&mut health, LATER, 1, true, false);
        assert!(health.excluded().is_empty());
        tell(&mut health, LATER, 1, true, true);
        assert_eq!(health.excluded(), &BTreeSet::from([1]));
    }
}
