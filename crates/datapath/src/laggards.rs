//! Finds the servers that are far slower than the rest, so that plans can spare them.
//!
//! A slow server's messages take long to all its peers, and theirs only to it. So a few members of
//! each server tell member 0 how long theirs take to the median peer, whenever that has changed. A
//! server lags if most of those take several times as long as the median server's. One slow NIC or
//! rank is therefore not enough, and where links keep up nobody sends anything. See
//! `journal/slow-links.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_plan::{Layout, Member};
use graywire_wire::Time;

/// Delivery times under this count as this long. Shorter ones come and go with a host's scheduler.
pub(crate) const LEAST_TIME: Duration = Duration::from_millis(10);
/// How many members of a server speak for it.
const REPORTERS: usize = 3;
/// What each server adds to the time between one member's reports, which bounds what member 0 gets.
const INTERVAL_FOR_EACH_SERVER: Duration = Duration::from_millis(12);
const LEAST_INTERVAL: Duration = Duration::from_millis(250);
/// A server lags from this many times the median server's time, and until it is under the second.
const LAGGING: [f32; 2] = [2.0, 1.4];
/// A server must lag for this long first. On a busy network any may for a second, and to spare it costs the rest.
const CONFIRMATION: Duration = Duration::from_secs(3);
/// A server that is spared has little to send, and may only seem to have recovered.
const HOLD_DOWN: Duration = Duration::from_secs(30);
/// At most one server in this many is spared, or the others would have too much more to do.
const SPARED_ONE_IN: usize = 4;

fn interval(layout: &Layout) -> Duration {
    LEAST_INTERVAL.max(INTERVAL_FOR_EACH_SERVER * layout.servers())
}

fn reporters(layout: &Layout, server: u32) -> &[Member] {
    let members = layout.members_of(server);
    &members[..members.len().min(REPORTERS)]
}

fn lower_median(mut times: Vec<Duration>) -> Duration {
    let middle = (times.len() - 1) / 2;
    *times.select_nth_unstable(middle).1
}

/// One member's reports.
#[derive(Default)]
pub(crate) struct Reporter {
    told: Duration,
    next_at: Time,
}

impl Reporter {
    /// Whether `me` should now tell member 0 of its delivery `time`.
    pub fn is_due(&mut self, now: Time, time: Duration, me: Member, layout: &Layout) -> bool {
        let (time, told) = (time.max(LEAST_TIME), self.told.max(LEAST_TIME));
        let is_due = now >= self.next_at
            && time.abs_diff(told) > time.min(told) / 4
            && layout.servers() as usize >= SPARED_ONE_IN
            && reporters(layout, layout.server_of(me)).contains(&me);
        if is_due {
            *self = Self { told: time, next_at: now + interval(layout) };
        }
        is_due
    }
}

/// What member 0 makes of them.
#[derive(Default)]
pub(crate) struct Laggards {
    times: BTreeMap<Member, Duration>,
    /// Since when each server that is not spared has lagged.
    suspects: BTreeMap<u32, Time>,
    /// When each of the others last did.
    spared: BTreeMap<u32, Time>,
    next_review: Time,
}

impl Laggards {
    pub fn handle_report(&mut self, from: Member, time: Duration) {
        self.times.insert(from, time);
    }

    /// In ascending order.
    pub fn spared(&self) -> impl Iterator<Item = u32> {
        self.spared.keys().copied()
    }

    /// Judges the servers, during a long call. `own` is member 0's delivery time.
    pub fn review(&mut self, now: Time, own: Duration, layout: &Layout) {
        if self.times.is_empty() && own <= LEAST_TIME || now < self.next_review {
            return;
        }
        self.handle_report(0, own);
        self.next_review = now + LEAST_INTERVAL;
        let of_member = |it| self.times.get(it).map_or(LEAST_TIME, |&it| it.max(LEAST_TIME));
        let of_server = |it| lower_median(reporters(layout, it).iter().map(of_member).collect());
        let times = Vec::from_iter((0..layout.servers()).map(of_server));
        let usual = lower_median(times.clone());
        let mut slowest_first = Vec::from_iter(times.iter().copied().zip(0..));
        slowest_first.sort_unstable_by(|a, b| b.cmp(a));
        let suspects = std::mem::take(&mut self.suspects);
        for (time, server) in slowest_first {
            let [lags, still_lags] = LAGGING.map(|it| time > usual.mul_f32(it));
            if let Some(lagged_at) = self.spared.get_mut(&server) {
                *lagged_at = if still_lags { now } else { *lagged_at };
            } else if lags {
                // By then the other servers' reports of the same time have come too.
                let since = suspects.get(&server).copied().unwrap_or(now);
                let is_sure = now - since >= CONFIRMATION.max(2 * interval(layout));
                match is_sure && self.make_room(time, &times) {
                    true => self.spared.insert(server, now),
                    false => self.suspects.insert(server, since),
                };
            }
        }
        self.spared.retain(|_, &mut lagged_at| now - lagged_at < HOLD_DOWN);
    }

    /// Whether one more may be spared that takes this `time`, if need be in place of a far quicker one.
    fn make_room(&mut self, time: Duration, times: &[Duration]) -> bool {
        if self.spared.len() < times.len() / SPARED_ONE_IN {
            return true;
        }
        let quickest = self.spared().map(|it| (times[it as usize], it)).min();
        let displaced = quickest.filter(|it| time > it.0.mul_f32(LAGGING[0]));
        displaced.and_then(|it| self.spared.remove(&it.1)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight servers of four members. Each of `slow` takes 100 ms for so many seconds, and the rest 30.
    fn spared_after(laggards: &mut Laggards, seconds: [u64; 2], slow: &[Member]) -> Vec<u32> {
        let layout = Layout::with_unknown_leaves((0..32).map(|it| it / 4));
        let time = |member| Duration::from_millis(if slow.contains(&member) { 100 } else { 30 });
        (1..32).for_each(|it| laggards.handle_report(it, time(it)));
        for tenth in 10 * seconds[0]..=10 * seconds[1] {
            laggards.review(Time(tenth * 100_000_000), time(0), &layout);
        }
        laggards.spared().collect()
    }

    #[test]
    fn a_server_is_spared_if_most_of_its_reporters_lag_and_few_others_do() {
        let spared = |slow: &[Member]| spared_after(&mut Laggards::default(), [0, 4], slow);
        assert_eq!(spared(&[4, 9, 10, 0, 1]), [0, 2]);
        assert_eq!(spared(&[4, 5, 8, 9, 12, 13]).len(), 2);
        assert!(spared(&Vec::from_iter(0..20)).is_empty());
    }

    #[test]
    fn a_slow_server_takes_the_place_of_one_that_has_recovered() {
        let laggards = &mut Laggards::default();
        assert_eq!(spared_after(laggards, [0, 4], &[4, 5, 8, 9]), [1, 2]);
        assert_eq!(spared_after(laggards, [5, 9], &[4, 5, 8, 9, 12, 13]), [1, 2]);
        assert_eq!(spared_after(laggards, [10, 14], &[8, 9, 12, 13]), [2, 3]);
    }

    #[test]
    fn a_moment_is_not_enough_and_a_recovery_must_last() {
        let laggards = &mut Laggards::default();
        assert!(spared_after(laggards, [0, 2], &[4, 5]).is_empty());
        assert!(spared_after(laggards, [3, 3], &[]).is_empty());
        assert_eq!(spared_after(laggards, [4, 8], &[4, 5]), [1]);
        assert_eq!(spared_after(laggards, [9, 35], &[]), [1]);
        assert!(spared_after(laggards, [36, 40], &[]).is_empty());
    }
}
