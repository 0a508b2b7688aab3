//! Finds the servers whose processors hold the others back, so that plans can spare them the sums.
//!
//! One member of each server tells member 0 how much of its time a megabyte of all-reduce takes,
//! counting only its turns. That is long on a slow machine, and on one whose cores others take. To
//! wait for a peer or for a congested link takes no turn, and so adds little to it.
//! See `journal/busy-servers.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_plan::{Layout, Member};
use graywire_wire::Time;

use crate::message::Workload;

/// Among fewer servers, to spare one costs the rest about as much as it saves.
const LEAST_SERVERS: u32 = 8;
/// At most one server in so many is spared, which gives the rest an eighth more to do.
const SPARED_ONE_IN: usize = 4;
/// A member whose turns take under one part in so many of its calls' time holds nobody back.
const BUSY_ONE_IN: u32 = 5;
/// A server is spared from this percentage of the median server's cost. It then has a third less to
/// do, so it is still slow while it has the second.
const SLOW_PERCENT: [u64; 2] = [160, 90];
/// A server that has seemed well for so long gets its share back.
const HOLD_DOWN: Duration = Duration::from_secs(30);

/// The time, and how long the engine's turns have taken until then.
pub(super) type Clocks = (Time, Duration);

/// How much time in calls each report covers. Member 0 gets 250 of them a second at most.
fn interval(layout: &Layout) -> Duration {
    Duration::from_millis(4 * u64::from(layout.servers().max(250)))
}

/// The member that speaks for `server`. The first has more to do for votes.
fn reporter(layout: &Layout, server: u32) -> Option<Member> {
    layout.members_of(server).last().copied().filter(|_| layout.servers() >= LEAST_SERVERS)
}

/// One member's measurement. Each report halves its totals.
#[derive(Default)]
pub(super) struct Meter {
    counted_to: Clocks,
    unreported: Duration,
    open: Duration,
    work: Duration,
    bytes: u64,
}

impl Meter {
    /// Counts an all-reduce of so many `bytes` at `me`, and gives a report if one is due.
    pub fn count(
        &mut self,
        [called, ended]: [Clocks; 2],
        bytes: usize,
        (layout, me): (&Layout, Member),
    ) -> Option<Workload> {
        reporter(layout, layout.server_of(me)).filter(|&it| it == me)?;
        let began = std::mem::replace(&mut self.counted_to, ended).max(called);
        self.unreported += ended.0 - began.0;
        self.open += ended.0 - began.0;
        self.work += ended.1.saturating_sub(began.1);
        self.bytes += bytes as u64;
        (self.unreported >= interval(layout)).then(|| {
            let Self { counted_to, open, work, bytes, .. } = *self;
            let (unreported, cost) =
                (Duration::ZERO, (work.as_nanos() << 20) / u128::from(bytes.max(1)));
            *self =
                Self { counted_to, unreported, open: open / 2, work: work / 2, bytes: bytes / 2 };
            Workload { cost: cost as u64, is_busy: BUSY_ONE_IN * work > open }
        })
    }
}

/// What member 0 makes of the reports.
#[derive(Default)]
pub(super) struct Workloads {
    latest: BTreeMap<u32, Workload>,
    /// How many have come since the last review.
    unreviewed: usize,
    /// The servers that were slow at that review, and were not spared.
    suspects: Vec<u32>,
    /// When each of the spared was last slow.
    spared: BTreeMap<u32, Time>,
}

impl Workloads {
    /// In ascending order.
    pub fn spared(&self) -> impl Iterator<Item = u32> {
        self.spared.keys().copied()
    }

    /// Takes a report, and judges the servers once there has been one for each.
    pub fn handle(&mut self, now: Time, workload: Workload, (layout, from): (&Layout, Member)) {
        self.latest.insert(layout.server_of(from), workload);
        self.unreviewed += 1;
        if self.unreviewed.min(self.latest.len()) >= layout.servers() as usize {
            self.unreviewed = 0;
            self.review(now);
        }
    }

    /// A server must be slow at two reviews in a row, since on a shared host any may be for a second.
    fn review(&mut self, now: Time) {
        let mut slowest_first = Vec::from_iter(self.latest.iter().map(|(&at, &it)| (at, it)));
        slowest_first.sort_by_key(|it| std::cmp::Reverse(it.1.cost));
        let usual = slowest_first[slowest_first.len() / 2].1.cost;
        let suspects = std::mem::take(&mut self.suspects);
        for (server, Workload { cost, is_busy }) in slowest_first {
            let [is_slow, is_still_slow] = SLOW_PERCENT.map(|it| cost / it > usual / 100);
            if let Some(slow_at) = self.spared.get_mut(&server) {
                *slow_at = if is_still_slow { now } else { *slow_at };
            } else if is_slow && is_busy {
                match suspects.contains(&server) && self.make_room(cost) {
                    true => _ = self.spared.insert(server, now),
                    false => self.suspects.push(server),
                }
            }
        }
        self.spared.retain(|_, &mut slow_at| now - slow_at < HOLD_DOWN);
    }

    /// Whether one more may be spared that has this `cost`, if need be in place of a far quicker one.
    fn make_room(&mut self, cost: u64) -> bool {
        if self.spared.len() < self.latest.len() / SPARED_ONE_IN {
            return true;
        }
        let quickest = self.spared().map(|it| (self.latest[&it].cost, it)).min();
        let displaced = quickest.filter(|it| cost / 2 > it.0);
        displaced.and_then(|it| self.spared.remove(&it.1)).is_some()
    }
}
