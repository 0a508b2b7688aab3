//! Messages that go as trains arrive whole, whatever is lost or forged, and repairs go frame by frame.

mod support;

use graywire_transport::{Recovery, TrainId, TransportConfig};
use graywire_wire::frame::seal;
use graywire_wire::{Frame, FrameKind, Time};
use support::star::{Host, Links};
use support::{MS, Peer, message};

const PIECE: usize = 56 << 10;

fn pair() -> [Peer; 2] {
    peers(4 << 20)
}

fn peers<const COUNT: usize>(queue_bytes: usize) -> [Peer; COUNT] {
    std::array::from_fn(|rank| {
        let usual = Links::LONG.config(rank as u32, Recovery::Selective);
        let (rate, frame_bytes) = (None, 1326);
        let mut peer = Peer::new(TransportConfig {
            rate,
            frame_bytes,
            queue_bytes,
            authenticate_data: true,
            ..usual
        });
        peer.endpoint.allow_trains();
        peer
    })
}

/// What the link carries and loses: a frame, or a frame's worth of this train's cargo.
#[derive(Clone)]
struct Item(Option<TrainId>, Vec<u8>);

impl Item {
    fn kind(&self) -> Option<FrameKind> {
        self.0.map_or(FrameKind::of(&self.1), |_| Some(FrameKind::Train))
    }

    /// The same, with the CRC made right if this is a head.
    fn resealed(mut self) -> Self {
        if self.0.is_none() {
            let body_bytes = self.1.len() - 10;
            seal(&mut self.1, FrameKind::Train, 0, 1, body_bytes);
        }
        self
    }

    /// As a socket takes it from this `port`: cargo goes with the `latest` head from there.
    fn sent_from(self, port: u16, latest: &mut [Option<TrainId>]) -> Self {
        let (latest, address) = (&mut latest[usize::from(port)], ([127, 0, 0, 1], port).into());
        if let (None, Some(train)) = (self.0, TrainId::of(&self.1)) {
            *latest = Some(train.sent_from(Some(address)));
        }
        Self(self.0.and(*latest), self.1)
    }

    fn give_to(&self, peer: &mut Peer, now: Time) {
        match self.0 {
            Some(train) => peer.endpoint.handle_cargo(now, train, &self.1),
            None => _ = Frame::parse(&self.1).inspect(|it| peer.handle_frame(now, it)),
        }
        peer.take_events();
    }
}

/// All that `peer` has to send now.
fn output(peer: &mut Peer, now: Time) -> Vec<Item> {
    let (mut items, mut out) = (Vec::new(), [0; 2048]);
    while let Some(frame) = peer.endpoint.poll_outbound(now, true, &mut out) {
        let (head, cargo) = (&out[..frame.length], frame.cargo.unwrap_or_default());
        items.push(Item(None, head.to_vec()));
        items.extend(cargo.chunks(1326).map(|it| Item(TrainId::of(head), it.to_vec())));
    }
    items
}

/// Two endpoints on a link that `tamper` may do anything to, until `count` pieces have been delivered.
/// Returns how many items of trains and single segments were sent, and how long it all took.
fn transfer(count: u64, mut tamper: impl FnMut(Item) -> Vec<Item>) -> ([usize; 2], Time) {
    let mut peers = pair();
    let (mut now, mut sent, mut queued) = (Time::ZERO, [0; 2], 0);
    while peers[0].delivered.len() < count as usize {
        now = now + MS / 10;
        assert!(now < Time::ZERO + 2000 * MS, "the flow has stalled");
        while queued < count.min(peers[0].delivered.len() as u64 + 20) {
            peers[0].endpoint.send(now, 1, queued, message(queued, PIECE + queued as usize), false);
            queued += 1;
        }
        for from in [0, 1] {
            for item in output(&mut peers[from], now) {
                sent[0] += usize::from(item.kind() == Some(FrameKind::Train));
                sent[1] += usize::from(item.kind() == Some(FrameKind::Data));
                for item in if from == 0 { tamper(item) } else { vec![item] } {
                    item.give_to(&mut peers[1 - from], now);
                }
            }
        }
    }
    assert!(peers[1].received.iter().copied().eq(0..count));
    (sent, now)
}

#[test]
fn a_clean_flow_goes_by_trains_and_repeats_nothing() {
    let ([trains, single], _) = transfer(200, |frame| vec![frame]);
    assert!(trains > 10 * single && trains + single <= 200 * 45, "{trains} and {single}");
}

/// Three peers send to one that reads its sockets once a millisecond. The kernel doubles the size that it is asked for,
/// and charges for its overhead. Returns the share that went by trains, and the pieces for each reading.
fn into_stock_sockets(lane_of: [usize; 3]) -> (f32, f32) {
    const STOCK_BYTES: usize = 212_992;
    let [mut receiver, mut senders @ ..] = peers::<4>(2 * STOCK_BYTES);
    for (sender, token) in (0..300).flat_map(|it| [(0, it), (1, it), (2, it)]) {
        senders[sender].endpoint.send(Time::ZERO, 0, token, message(token, PIECE), false);
    }
    let (mut lanes, mut sent) = ([const { Vec::new() }; 3], [0; 2]);
    for tick in 0..5000 {
        let now = Time::ZERO + tick * MS / 10;
        for (sender, lane) in senders.iter_mut().zip(lane_of) {
            lanes[lane].extend(output(sender, now).into_iter().map(|it| (now, it)));
            let held_bytes: usize = lanes[lane].iter().map(|it| it.1.1.len() * 17 / 16).sum();
            assert!(held_bytes < 2 * STOCK_BYTES, "a socket has overflowed");
        }
        for (lane, items) in lanes.iter_mut().enumerate().filter(|_| tick % 10 == 0) {
            receiver.endpoint.set_lane(lane);
            for (at, item) in items.drain(..) {
                sent[usize::from(item.kind() == Some(FrameKind::Train))] += 1;
                receiver.endpoint.set_arrived_at(at);
                item.give_to(&mut receiver, now);
            }
        }
        for ack in output(&mut receiver, now) {
            let to = Frame::parse(&ack.1).unwrap().destination;
            ack.give_to(&mut senders[to as usize - 1], now);
        }
        if receiver.received.len() == 900 {
            return (sent[1] as f32 / (sent[0] + sent[1]) as f32, 9000.0 / tick as f32);
        }
    }
    panic!("the flows have stalled");
}

#[test]
fn a_stock_kernels_sockets_take_trains_and_each_lane_takes_a_window() {
    let [(shared_trains, shared), (apart_trains, apart)] =
        [[0, 0, 0], [0, 1, 2]].map(into_stock_sockets);
    assert!(shared_trains > 0.9 && apart_trains > 0.9, "{shared_trains} and {apart_trains}");
    assert!(shared > 3.0 && apart > 9.0, "{shared} and {apart}");
}

#[test]
fn a_flow_that_begins_to_lose_frames_repairs_them_one_by_one() {
    for loss in [0.005, 0.05] {
        let (mut random, mut seen) = (fastrand::Rng::with_seed(1), 0);
        let ([trains, single], _) = transfer(600, |frame| {
            seen += 1;
            Vec::from_iter((seen < 3000 || random.f32() > loss).then_some(frame))
        });
        let repeated = (trains + single) as f32 / (600.0 * 44.0) - 1.0;
        assert!(trains > 1000 && repeated < loss + 0.05, "{repeated} at {loss}");
    }
}

/// As where the path's MTU is a little less than the interfaces'.
#[test]
fn a_path_that_carries_frames_and_no_cargo_is_sent_ever_fewer_trains() {
    let ([trains, single], _) =
        transfer(3000, |item| Vec::from_iter(item.0.is_none().then_some(item)));
    assert!(trains > 0 && 16 * trains < single, "{trains} and {single}");
}

/// A stranger sees each item, and gets a changed copy in first. A head's CRC is no obstacle.
#[test]
fn forged_frames_change_nothing_and_stall_nothing() {
    let (_, honest) = transfer(100, |frame| vec![frame]);
    for (seed, odds) in (0..40).zip([1.0, 0.1, 0.01, 0.001].into_iter().cycle()) {
        let mut random = fastrand::Rng::with_seed(seed);
        let (_, time) = transfer(100, |frame| {
            if frame.kind() != Some(FrameKind::Train) || random.f32() > odds {
                return vec![frame];
            }
            // Sealing a head again would undo a change to its first and last bytes.
            let (mut forged, (start, spared)) = (frame.clone(), frame.0.map_or((6, 4), |_| (0, 0)));
            let end = frame.1.len() - spared;
            let reach = if random.bool() { end.min(100) } else { end };
            match random.u8(..4) {
                0 => drop(forged.1.drain(random.usize(start..end)..end)),
                _ => forged.1[random.usize(start..reach)] ^= 1 << random.u8(..8),
            }
            vec![forged.resealed(), frame]
        });
        assert!(time < honest + 50 * MS, "seed {seed} took until {time:?}");
    }
}

/// Each item is repeated a little or much later, from another address or from the sender's own.
#[test]
fn replayed_trains_deliver_nothing_twice_and_cost_nothing() {
    let (honest, _) = transfer(100, |frame| vec![frame]);
    for (port, lag) in [1, 0].into_iter().flat_map(|it| [200, 45, 7, 1].map(|lag| (it, lag))) {
        let (mut recording, mut latest) = (Vec::new(), [None; 2]);
        let (sent, _) = transfer(100, |frame| {
            recording.push(frame.clone());
            let old = recording.len().checked_sub(lag).map(|at| recording[at].clone());
            let old = old.filter(|it: &Item| it.kind() == Some(FrameKind::Train));
            let both = old.map(|it| (it, port)).into_iter().chain([(frame, 0)]);
            both.map(|(it, port)| it.sent_from(port, &mut latest)).collect()
        });
        assert_eq!(sent, honest, "from port {port}, {lag} items later");
    }
}

/// Either end is replaced while trains are on their way, and those arrive afterwards.
#[test]
fn trains_of_a_replaced_process_are_stale_and_only_changed_ones_are_forged() {
    for (replaced, restarts) in [(0, 1), (1, 1), (0, 4), (1, 4)] {
        let (mut peers, mut late) = (pair(), Vec::new());
        let mut now = Time::ZERO;
        (0..100).for_each(|it| peers[0].endpoint.send(now, 1, it, message(it, PIECE), false));
        while late.is_empty() {
            now = now + MS / 10;
            for from in [0, 1] {
                for item in output(&mut peers[from], now) {
                    match item.kind() {
                        Some(FrameKind::Train) => late.push(item),
                        _ => item.give_to(&mut peers[1 - from], now),
                    }
                }
            }
        }
        for salt in 7..7 + restarts {
            peers[replaced as usize].restart();
            peers.iter_mut().for_each(|it| it.endpoint.set_salt(replaced, salt));
        }
        let received = peers[1].received.len();
        let mut rejected = |frames: &[Item]| {
            frames.iter().for_each(|it| it.give_to(&mut peers[1], now));
            assert_eq!(peers[1].received.len(), received);
            peers[1].endpoint.counters().frames_rejected
        };
        assert_eq!(rejected(&late), 0);
        // A new receiver has no stream, so it assembles no train and checks no tag.
        late[0].1[50] ^= 1;
        late[0] = late[0].clone().resealed();
        assert_eq!(rejected(&late), u64::from(replaced == 0));
    }
}

/// Whole trains of any shape, with the right stream and number, so that only the tag refuses them.
#[test]
fn trains_of_absurd_shapes_change_nothing() {
    // Where a head has its two sizes.
    let sizes_at = 25;
    let (mut random, mut forged_trains) = (fastrand::Rng::with_seed(1), 0);
    let (honest, _) = transfer(1000, |frame| vec![frame]);
    let (sent, _) = transfer(1000, |frame| {
        if frame.0.is_some() || frame.kind() != Some(FrameKind::Train) {
            return vec![frame];
        }
        let mut size =
            || random.choice([0, 1, 2, 63, 1326, 4000, 65_535, 1 << 18, u32::MAX]).unwrap();
        let (body, each, mut head) = (size(), size() as u16, frame.clone());
        let sizes = [&body.to_le_bytes()[..], &each.to_le_bytes()];
        head.1[sizes_at..][..6].copy_from_slice(&sizes.concat());
        let (mut frames, mut left) = (vec![head.resealed()], body as usize);
        for _ in 0..70 {
            let bytes = left.min(each.into());
            left -= bytes;
            frames.push(Item(TrainId::of(&frame.1), vec![0; bytes]));
        }
        forged_trains += 1;
        frames.push(frame);
        frames
    });
    assert!(sent == honest && forged_trains > 900);
}

/// Each end sends a piece every 300 µs, and is idle in between.
#[test]
fn acknowledgements_leave_with_the_trains_that_go_the_other_way() {
    let mut peers = pair();
    let (mut token, mut acks) = (0, [0; 2]);
    for tick in 0..1000 {
        let now = Time::ZERO + tick * MS / 10;
        for (from, to) in [(0, 1), (1, 0)] {
            // The first pieces open the windows.
            for _ in 0..if tick == 0 { 100 } else { u32::from(tick % 3 == to) } {
                token += 1;
                peers[from].endpoint.send(now, to, token, message(token, PIECE), false);
            }
            let items = output(&mut peers[from], now);
            for (at, item) in items.iter().enumerate() {
                let has_train = items.get(at + 1).and_then(Item::kind) == Some(FrameKind::Train);
                acks[usize::from(has_train)] +=
                    u32::from(tick > 100 && item.kind() == Some(FrameKind::Ack));
                item.give_to(&mut peers[to as usize], now);
            }
        }
    }
    assert!(acks[0] == 0 && acks[1] > 500, "{acks:?}");
    assert!(peers.iter().all(|it| it.endpoint.counters().timeouts == 0));
}

/// Z3500: cargo is known only by samples, so a stranger's that agrees with those is taken for it.
#[test]
#[should_panic(expected = "forged cargo cost")]
fn known_issue_cargo_that_is_forged_to_match_its_samples_costs_its_train() {
    let ((honest, _), mut is_done) = (transfer(20, |item| vec![item]), false);
    let (sent, _) = transfer(20, |item| {
        let mut forged = Vec::from_iter((item.0.is_some() && !is_done).then(|| item.clone()));
        is_done |= item.0.is_some();
        forged.iter_mut().for_each(|it| it.1[100] ^= 1);
        [forged, vec![item]].concat()
    });
    assert_eq!(sent, honest, "forged cargo cost a repair");
}
