use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use graywire_topology::{Interfaces, Layout, NicMap};

use super::*;
use crate::BOARD_WORDS;

struct OwnBoard(Vec<AtomicU64>);

impl Board for OwnBoard {
    fn publish(&self, index: usize, word: u64) {
        self.0[index].store(word, Relaxed);
    }

    fn word_of(&self, _: Rank, index: usize) -> u64 {
        self.0[index].load(Relaxed)
    }
}

/// That of rank 0, of two ranks with two NICs each.
fn scheduler() -> (Scheduler, Health) {
    let both = Interfaces { names: vec![0, 1], preferred: 0 };
    let map = Arc::new(NicMap::new(Arc::new(Layout::uniform(2, 1, 8)), &[both.clone(), both]));
    let config = MultipathConfig {
        rank: 0,
        incarnation: 0,
        map: Arc::clone(&map),
        cross_rail: false,
        striping: Striping::Dynamic,
        detour: Detour::Spread,
        goes_back: false,
        granularity: Duration::from_millis(1),
        batch_time: Duration::ZERO,
        window_bytes: 1 << 20,
        shed_bytes: None,
    };
    let board = OwnBoard((0..BOARD_WORDS).map(|_| AtomicU64::new(0)).collect());
    (Scheduler::new(&config, Arc::new(board)), Health::new(map, false))
}

/// How many of 50 messages of this `class` each NIC is given, if none is delivered meanwhile.
fn deal((mut scheduler, health): (Scheduler, Health), now: Time, class: Class) -> [usize; 2] {
    let mut counts = [0; 2];
    for _ in 0..50 {
        let path = scheduler.home(now, 1, class, &health).unwrap();
        scheduler.handle_sent(now, path, if class.is_small() { 100 } else { 50_000 });
        counts[path.near as usize] += 1;
    }
    counts
}

#[test]
fn light_traffic_keeps_to_one_rail_and_payload_uses_both() {
    assert_eq!(deal(scheduler(), Time::ZERO, Class::Small(0)), [50, 0]);
    assert_eq!(deal(scheduler(), Time::ZERO, Class::Bulk(0)), [25, 25]);
}

#[test]
fn only_a_much_slower_nic_is_given_less_and_in_proportion_to_its_rate() {
    let counts = |bytes_each_ms: [usize; 2]| {
        let ((mut scheduler, health), ms) = (scheduler(), Duration::from_millis(1));
        for now in (1..=20).map(|it| Time::ZERO + it * ms) {
            for (near, bytes) in (0..).zip(bytes_each_ms) {
                scheduler.count_delivery(now, Path { near, far: 2 + near }, bytes, ms);
            }
        }
        deal((scheduler, health), Time::ZERO + 20 * ms, Class::Bulk(0))
    };
    assert_eq!([counts([200_000, 50_000]), counts([200_000, 150_000])], [[40, 10], [25, 25]]);
}

#[test]
fn a_stalled_path_across_rails_says_nothing_of_the_rail_to_the_same_nic() {
    let (mut scheduler, health) = scheduler();
    let [across, rail] = [0, 1].map(|near| Path { near, far: 3 });
    scheduler.handle_sent(Time::ZERO, across, 0);
    scheduler.review(Time(1_000_000_000), |_| Some(Time::ZERO), &health);
    assert!(scheduler.report(across).is_stalled && !scheduler.report(rail).is_stalled);
}
