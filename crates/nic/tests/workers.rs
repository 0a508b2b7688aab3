//! What a rank's other threads lose reaches the monitor of their link.

use std::sync::Arc;
use std::time::Duration;

use graywire_multipath::{Carrier, HealthSource, Packet};
use graywire_nic::{FrameCarrier, Monitoring, Reachability, Watch};
use graywire_topology::{Layout, NicMap};
use graywire_transport::{HEAD_BYTES, PrivateHeap, Recovery, TransportConfig};
use graywire_wire::{Key, Time};

const NOW: Time = Time(1_000_000);

fn carrier(rank: u32) -> FrameCarrier {
    let config = TransportConfig {
        rank,
        incarnation: 0,
        key: Key([3; 16]),
        recovery: Recovery::Selective,
        frame_bytes: 1326,
        rate: None,
        round_trip: Duration::from_micros(100),
        queue_bytes: 1 << 20,
        oversubscribed: None,
        authenticate_data: true,
        repath: false,
        scale: Default::default(),
    };
    let map = Arc::new(NicMap::one_each(Arc::new(Layout::uniform(4, 2, 4))));
    let monitoring = Monitoring::Probes(Reachability::default(), Watch::OnLoss);
    FrameCarrier::new(config, monitoring, &map, Arc::new(PrivateHeap), NOW)
}

fn frames(carrier: &mut FrameCarrier) -> Vec<Vec<u8>> {
    while carrier.poll_health(NOW).is_some() {}
    let mut out = [0; 2048];
    Vec::from_iter(std::iter::from_fn(|| {
        let (_, length) = carrier.poll_frame(NOW, &mut out)?.fill(&mut out);
        Some(out[..length].to_vec())
    }))
}

#[test]
fn a_frame_that_a_worker_misses_opens_a_test() {
    for is_lost in [false, true] {
        let (mut monitor, mut worker) = (carrier(0), carrier(0).unmonitored());
        worker.share_window_with(&monitor);
        let mut peer = carrier(2).unmonitored();
        peer.send(NOW, 0, 1, Packet { head: [0; HEAD_BYTES], body: vec![7; 5000].into() }, false);
        for (index, frame) in frames(&mut peer).iter().enumerate() {
            if !(is_lost && index == 1) {
                worker.handle_frame(NOW, frame);
            }
        }
        frames(&mut worker);
        let probes = frames(&mut monitor).len();
        assert_eq!(probes >= 64, is_lost, "{probes} probes");
    }
}
