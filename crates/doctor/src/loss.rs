//! How many datagrams a test of loss sends, and what it concludes. It goes on longer while the answer is in doubt.

use std::time::Duration;

/// Half of the 0.1% that must be found, so that chance seldom hides that.
const REPORTED_ONE_IN: u64 = 2000;
const LEAST_LOST: u64 = 3;
/// So many losses give the rate well enough, and 0.5% loses them among the least that are sent.
const ENOUGH_LOST: u64 = 20;
const LEAST_SENT: u64 = 4000;
/// At 0.1%, so many all arrive once in 20,000 tests.
const CLEAN_SENT: u64 = 10_000;
const MOST_SENT: u64 = ENOUGH_LOST * REPORTED_ONE_IN;
const CLEAN_TIME: Duration = Duration::from_secs(2);
const DOUBTFUL_TIME: Duration = Duration::from_secs(8);

pub fn is_settled(lost: u64, sent: u64, elapsed: Duration) -> bool {
    match lost {
        0 => sent >= CLEAN_SENT || elapsed >= CLEAN_TIME,
        ENOUGH_LOST.. => sent >= LEAST_SENT || elapsed >= CLEAN_TIME,
        _ => sent >= MOST_SENT || elapsed >= DOUBTFUL_TIME,
    }
}

pub fn is_lossy(lost: u64, sent: u64) -> bool {
    lost >= LEAST_LOST && lost >= sent / REPORTED_ONE_IN
}

#[test]
fn one_loss_in_a_thousand_is_found_and_a_healthy_wire_is_not_blamed() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut reported = |rate: f64| {
        let test = |_: &u32| {
            let (mut lost, mut sent) = (0, 0);
            while !is_settled(lost, sent, Duration::ZERO) {
                (lost, sent) = (lost + u64::from(random.f64() < rate), sent + 1);
            }
            is_lossy(lost, sent)
        };
        (0..1000).filter(test).count()
    };
    assert!(reported(1e-3) >= 998);
    assert_eq!(reported(1e-4), 0);
}
