//! Which NICs this rank will use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use graywire_plan::Layout;
use graywire_wire::{Judge, Rank, Time, Verdict};

use crate::Event;

/// When a server has no clean link, it uses those that lose at most this many times the least.
const LEAST_SICK_FACTOR: u32 = 4;
const SHUNNED_FOR: Duration = Duration::from_secs(1);
/// Links that fell sick together are declared fit together, but the words come one by one. So when the
/// first of a server's is, the sick ones that it has been using are kept for this long.
const SPARED_FOR: Duration = Duration::from_millis(100);
/// A link that loses this much is worth using only if all do.
const HOPELESS_PPM: u32 = 500_000;

/// Every judge's latest verdict on every link. Ranks that have heard the same verdicts, in any order,
/// soon exclude the same links.
pub(crate) struct Health {
    layout: Arc<Layout>,
    /// With each, when this rank first heard of that spell of sickness.
    verdicts: BTreeMap<(Rank, Judge), (Verdict, Time)>,
    excluded: BTreeSet<Rank>,
    exited: BTreeSet<Rank>,
    without_clean_link: BTreeSet<u32>,
    /// Sick links that are not excluded yet, and until when.
    spared: BTreeMap<Rank, Time>,
    /// Couriers that have let this rank down, and until when they are passed over.
    shunned: BTreeMap<Rank, Time>,
}

impl Health {
    pub fn new(layout: Arc<Layout>) -> Self {
        Self {
            layout,
            verdicts: BTreeMap::new(),
            excluded: BTreeSet::new(),
            exited: BTreeSet::new(),
            without_clean_link: BTreeSet::new(),
            spared: BTreeMap::new(),
            shunned: BTreeMap::new(),
        }
    }

    pub fn is_usable(&self, nic: Rank) -> bool {
        self.is_in_service(nic) && !self.shunned.contains_key(&nic)
    }

    /// Whether the job uses it, though this rank may pass it over.
    pub fn is_in_service(&self, nic: Rank) -> bool {
        !self.excluded.contains(&nic) && !self.exited.contains(&nic)
    }

    /// Passes over `couriers` for a while, and forgives those whose while is over. Unlike a verdict,
    /// this is told to nobody and changes no plan.
    pub fn shun(&mut self, now: Time, couriers: &[Rank]) {
        self.shunned.retain(|_, until| now < *until);
        self.shunned.extend(couriers.iter().map(|&courier| (courier, now + SHUNNED_FOR)));
    }

    pub fn excluded(&self) -> &BTreeSet<Rank> {
        &self.excluded
    }

    pub fn exited(&self) -> &BTreeSet<Rank> {
        &self.exited
    }

    pub fn verdicts(&self) -> impl Iterator<Item = (Verdict, Time)> {
        self.verdicts.values().copied()
    }

    /// Records a verdict, and says whether it is news. [`review`](Self::review) must follow.
    pub fn learn(&mut self, now: Time, verdict: Verdict) -> bool {
        let key = (verdict.link, verdict.judge);
        let since = match self.verdicts.get(&key) {
            _ if verdict.link >= self.layout.size() => return false,
            Some((known, _)) if known.version >= verdict.version => return false,
            Some((known, since)) if known.sickness.is_some() => *since,
            _ => now,
        };
        self.verdicts.insert(key, (verdict, since));
        true
    }

    /// Records that a NIC's process has ended, or is back. [`review`](Self::review) must follow.
    pub fn set_exited(&mut self, nic: Rank, exited: bool) {
        if exited {
            self.exited.insert(nic);
        } else {
            self.exited.remove(&nic);
        }
    }

    pub fn next_wake(&self) -> Time {
        self.spared.values().copied().min().unwrap_or(Time::NEVER)
    }

    /// The links that are no longer spared. [`review`](Self::review) must follow.
    pub fn take_overdue(&mut self, now: Time) -> Vec<Rank> {
        self.spared.extract_if(.., |_, until| *until <= now).map(|(link, _)| link).collect()
    }

    /// Decides afresh which of a server's links to exclude.
    pub fn review(&mut self, now: Time, server: u32, mut report: impl FnMut(Event)) {
        let nics = self.layout.members_of(server);
        let running = nics.iter().filter(|nic| !self.exited.contains(nic));
        // `None`, a clean link, is the least of all.
        let least_loss = running.map(|&nic| self.loss_ppm(nic)).min().flatten();
        let tolerated = least_loss.map(|least| match least {
            0..HOPELESS_PPM => (least * LEAST_SICK_FACTOR).min(HOPELESS_PPM - 1),
            _ => u32::MAX,
        });
        let is_mending = tolerated.is_none() && self.without_clean_link.remove(&server);
        if tolerated.is_some() && self.without_clean_link.insert(server) {
            report(Event::NoCleanPath { server });
        }
        for &link in nics {
            if self.loss_ppm(link) <= tolerated {
                self.spared.remove(&link);
                if self.excluded.remove(&link) {
                    report(Event::Restored { link });
                }
            } else if is_mending && !self.excluded.contains(&link) {
                self.spared.insert(link, now + SPARED_FOR);
            } else if !self.spared.contains_key(&link) && self.excluded.insert(link) {
                report(Event::Excluded { link });
            }
        }
    }

    /// The links that lose frames, and are used because their servers have no better.
    pub fn tolerated(&self) -> impl Iterator<Item = Rank> {
        let nics = self.without_clean_link.iter().flat_map(|&it| self.layout.members_of(it));
        nics.copied().filter(|&nic| self.is_in_service(nic) && self.loss_ppm(nic) > Some(0))
    }

    /// The worst that any judge says of a link, or `None` if it is clean.
    pub fn loss_ppm(&self, link: Rank) -> Option<u32> {
        let judged = self.verdicts.range((link, Judge::Switch)..=(link, Judge::Operator));
        judged.filter_map(|(_, (verdict, _))| Some(verdict.sickness?.loss_ppm)).max()
    }

    /// The thousandths of its bandwidth that each server with an excluded link has left.
    pub fn weak_servers(&self) -> BTreeMap<u32, u16> {
        let mut lost = BTreeMap::<u32, usize>::new();
        for &link in &self.excluded {
            *lost.entry(self.layout.server_of(link)).or_default() += 1;
        }
        let permille = |server, lost: usize| {
            let nics = self.layout.members_of(server).len();
            ((nics - lost) * 1000 / nics).max(1) as u16
        };
        lost.into_iter().map(|(server, lost)| (server, permille(server, lost))).collect()
    }
}

#[cfg(test)]
mod tests {
    use graywire_wire::{Direction, Sickness, Symptom};

    use super::*;

    #[test]
    fn a_server_that_mends_leaves_only_the_links_that_stay_sick() {
        let mut health = Health::new(Arc::new(Layout::uniform(1, 3, 1)));
        let (symptom, direction) = (Symptom::Drained, Direction::Both);
        let sick = Sickness { symptom, direction, loss_ppm: 1_000_000, hold_ms: 0 };
        let verdicts = (0..3).map(|link| (link, Some(sick))).chain([(0, None), (1, None)]);
        for (version, (link, sickness)) in (0..).zip(verdicts) {
            health.learn(Time::ZERO, Verdict { link, judge: Judge::Switch, version, sickness });
            health.review(Time::ZERO, 0, drop);
            assert!(version < 2 || health.excluded().is_empty());
        }
        let later = health.next_wake();
        assert_eq!((later - Time::ZERO, health.take_overdue(later)), (SPARED_FOR, vec![2]));
        health.review(later, 0, drop);
        assert_eq!(health.excluded(), &BTreeSet::from([2]));
    }
}
