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

#[test]
fn a_stalled_path_across_rails_says_nothing_of_the_rail_to_the_same_nic() {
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
    let mut scheduler = Scheduler::new(&config, Arc::new(board));
    let [across, rail] = [0, 1].map(|near| Path { near, far: 3 });
    scheduler.handle_sent(Time::ZERO, across, 0);
    scheduler.review(Time(1_000_000_000), |_| Some(Time::ZERO), &Health::new(map, false));
    assert!(scheduler.report(across).is_stalled && !scheduler.report(rail).is_stalled);
}
