//! How long a NIC's messages may take by chance.
//!
//! Where hosts stall, or all NICs share one queue, every rail has messages that take several times
//! as long as the others' do just then. To send those again only adds to the queue. So each NIC
//! remembers its late messages, and never sets the others a stricter standard than it has met itself.
//! Like the reordering window of RACK (RFC 8985), that grows with each false alarm. But it excuses
//! only the other rails, so a faulty link cannot hide behind its own record. See `journal/slow-links.md`.

use std::time::Duration;

use graywire_wire::Time;

const HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub(crate) struct Jitter {
    allowance: Duration,
    raised_at: Time,
}

impl Jitter {
    pub fn allowance(&self, now: Time) -> Duration {
        self.allowance.mul_f32((-(now - self.raised_at).div_duration_f32(HALF_LIFE)).exp2())
    }

    /// Takes a message that `took` far longer than `usual`. All that were late together count as
    /// one, and at most double the allowance, so a single pause of a peer teaches little.
    pub fn handle_late(&mut self, now: Time, took: Duration, usual: Duration) {
        let allowance = self.allowance(now);
        if took <= now - self.raised_at && took / 2 > allowance {
            *self = Self { allowance: (took / 2).min(2 * allowance.max(usual)), raised_at: now };
        }
    }
}

#[test]
fn it_doubles_for_each_late_burst_and_then_fades() {
    let (mut jitter, ms) = (Jitter::default(), Duration::from_millis);
    let mut burst = |at_ms| {
        let now = Time::ZERO + ms(at_ms);
        (0..20).for_each(|_| jitter.handle_late(now, ms(100), ms(10)));
        jitter.allowance(now).as_secs_f32().mul_add(1e3, 0.5) as u32
    };
    assert_eq!([100, 200, 300, 400].map(&mut burst), [20, 40, 50, 50]);
    assert!(jitter.allowance(Time::ZERO + 4 * HALF_LIFE) < ms(4));
}
