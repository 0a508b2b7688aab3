use std::sync::Arc;

use graywire_topology::{EndpointId, Layout, NicMap};
use graywire_wire::{Direction, LinkFault, Symptom, Verdict, VerdictSource};

use super::*;
use crate::health::HealthUpdate;
use crate::{CarrierEvent, Detour, HealthSource, MultipathConfig, Packet, PrivateBoard, Striping};

const NOW: Time = Time(2_000_000_000);

struct Unplugged;

impl HealthSource for Unplugged {}

impl Carrier for Unplugged {
    fn send(&mut self, _: Time, _: EndpointId, _: u64, _: Packet, _: bool) {}

    fn cancel(&mut self, _: &mut dyn FnMut(u64) -> bool) {}

    fn poll_event(&mut self) -> Option<CarrierEvent> {
        None
    }

    fn backlog_bytes(&self) -> usize {
        0
    }

    fn silent_since(&self, _: EndpointId) -> Option<Time> {
        None
    }

    fn next_wake(&self) -> Time {
        Time::NEVER
    }
}

/// The first of six ranks on three servers, whose own link is out of service.
fn borrower() -> (Router<Unplugged>, Health) {
    let map = Arc::new(NicMap::one_each(Arc::new(Layout::uniform(3, 2, 3))));
    let config = MultipathConfig {
        rank: 0,
        incarnation: 0,
        map: Arc::clone(&map),
        cross_rail: true,
        striping: Striping::Dynamic,
        detour: Detour::Spread,
        goes_back: false,
        granularity: Duration::from_millis(1),
        batch_time: Duration::ZERO,
        window_bytes: 1 << 20,
        shed_bytes: None,
    };
    let (symptom, direction) = (Symptom::Silent, Direction::Both);
    let fault = LinkFault { symptom, direction, loss_ppm: 1_000_000, delay_us: 0, hold_ms: 1000 };
    let verdict = Verdict { link: 0, judge: VerdictSource::Switch, version: 1, fault: Some(fault) };
    let mut health = Health::new(map, false);
    health.learn(NOW, HealthUpdate { verdict, is_fresh: true });
    health.review(NOW, 0, drop);
    (Router::new(&config, vec![Unplugged], Arc::new(PrivateBoard::new(0))), health)
}

#[test]
fn an_answer_by_a_link_that_is_out_displaces_no_third_servers() {
    let to = 2;
    for is_third_first in [true, false] {
        let (mut router, health) = borrower();
        let [own, third] = [[0, 2], [1, 5]].map(|[a, b]| router.scheduler.paths.between(a, b, to));
        let answers = if is_third_first { [third, own] } else { [own, third] };
        for (ns, path) in (0..).zip(answers) {
            router.share_answer(Time(NOW.0 + ns), to, path, &health);
        }
        let shared = router.shared_answer(Time(NOW.0 + 1), to);
        assert_eq!(shared.map(|it| it.1), Some(third));
    }
}
