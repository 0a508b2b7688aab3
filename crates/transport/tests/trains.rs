//! Messages that go as trains arrive whole, whatever is lost or forged, and repairs go frame by frame.

mod support;

use graywire_transport::{Recovery, TransportConfig};
use graywire_wire::{Frame, FrameKind, Time};
use support::star::{Host, Links};
use support::{MS, Peer, message};

const PIECE: usize = 56 << 10;

fn pair() -> [Peer; 2] {
    [0, 1].map(|rank| {
        let usual = Links::LONG.config(rank, Recovery::Selective);
        let (rate, frame_bytes, queue_bytes) = (None, 1326, 4 << 20);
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

/// Two endpoints on a link that `tamper` may do anything to, until `count` pieces have been delivered.
/// Returns how many frames of trains and of single segments were sent, and how long it all took.
fn transfer(count: u64, mut tamper: impl FnMut(Vec<u8>) -> Vec<Vec<u8>>) -> ([usize; 2], Time) {
    let mut peers = pair();
    let (mut now, mut sent, mut out, mut queued) = (Time::ZERO, [0; 2], [0; 2048], 0);
    while peers[0].delivered.len() < count as usize {
        now = now + MS / 10;
        assert!(now < Time::ZERO + 2000 * MS, "the flow has stalled");
        while queued < count.min(peers[0].delivered.len() as u64 + 20) {
            peers[0].endpoint.send(now, 1, queued, message(queued, PIECE + queued as usize), false);
            queued += 1;
        }
        for from in [0, 1] {
            while let Some((to, length)) = peers[from].poll_frame(now, true, &mut out) {
                let kind = FrameKind::of(&out);
                sent[0] += usize::from(kind == Some(FrameKind::Train));
                sent[1] += usize::from(kind == Some(FrameKind::Data));
                let frame = out[..length].to_vec();
                for frame in if from == 0 { tamper(frame) } else { vec![frame] } {
                    Frame::parse(&frame).inspect(|it| peers[to as usize].handle_frame(now, it));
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

/// A stranger sees each frame, and gets a changed copy in first. The payload's CRC is no obstacle.
#[test]
fn forged_frames_change_nothing_and_stall_nothing() {
    let (_, honest) = transfer(100, |frame| vec![frame]);
    for (seed, odds) in (0..40).zip([1.0, 0.1, 0.01, 0.001].into_iter().cycle()) {
        let mut random = fastrand::Rng::with_seed(seed);
        let (_, time) = transfer(100, |frame| {
            if FrameKind::of(&frame) != Some(FrameKind::Train) || random.f32() > odds {
                return vec![frame];
            }
            let (mut forged, end) = (frame.clone(), frame.len() - 4);
            let reach = if random.bool() { end.min(100) } else { end };
            match random.u8(..4) {
                0 => drop(forged.drain(random.usize(6..end)..end)),
                _ => forged[random.usize(6..reach)] ^= 1 << random.u8(..8),
            }
            vec![forged, frame]
        });
        assert!(time < honest + 50 * MS, "seed {seed} took until {time:?}");
    }
}

#[test]
fn replayed_trains_deliver_nothing_twice_and_cost_nothing() {
    let (mut recording, (honest, _)) = (Vec::new(), transfer(100, |frame| vec![frame]));
    let (sent, _) = transfer(100, |frame| {
        recording.push(frame.clone());
        let old = recording.len().checked_sub(200).map(|at| recording[at].clone());
        old.filter(|it| FrameKind::of(it) == Some(FrameKind::Train))
            .into_iter()
            .chain([frame])
            .collect()
    });
    assert_eq!(sent, honest);
}

/// Either end is replaced while trains are on their way, and those arrive afterwards.
#[test]
fn trains_of_a_replaced_process_are_stale_and_only_changed_ones_are_forged() {
    for replaced in [0, 1] {
        let (mut peers, mut out, mut late) = (pair(), [0; 2048], Vec::new());
        let mut now = Time::ZERO;
        (0..100).for_each(|it| peers[0].endpoint.send(now, 1, it, message(it, PIECE), false));
        while late.is_empty() {
            now = now + MS / 10;
            for from in [0, 1] {
                while let Some((to, length)) = peers[from].poll_frame(now, true, &mut out) {
                    match Frame::parse(&out[..length]).unwrap() {
                        Frame { kind: FrameKind::Train, .. } => late.push(out[..length].to_vec()),
                        frame => peers[to as usize].handle_frame(now, &frame),
                    }
                }
            }
        }
        peers[replaced as usize].restart();
        peers.iter_mut().for_each(|it| it.endpoint.set_salt(replaced, 7));
        let received = peers[1].received.len();
        let mut rejected = |frames: &[Vec<u8>]| {
            frames.iter().for_each(|it| peers[1].handle_frame(now, &Frame::parse(it).unwrap()));
            assert_eq!(peers[1].received.len(), received);
            peers[1].endpoint.counters().frames_rejected
        };
        assert_eq!(rejected(&late), 0);
        // A new receiver has no stream, so it assembles no train and checks no tag.
        late[1][500] ^= 1;
        assert_eq!(rejected(&late), u64::from(replaced == 0));
    }
}

/// Whole trains of any shape, with the right stream and number, so that only the tag refuses them.
#[test]
fn trains_of_absurd_shapes_change_nothing() {
    // Where a first frame has its index, its three sizes and its payload.
    let (index_at, sizes_at, payload_at) = (14, 27, 99);
    let (mut random, mut forged_trains) = (fastrand::Rng::with_seed(1), 0);
    let (honest, _) = transfer(1000, |frame| vec![frame]);
    let (sent, _) = transfer(1000, |frame| {
        if FrameKind::of(&frame) != Some(FrameKind::Train) || frame[index_at..][..2] != [0, 0] {
            return vec![frame];
        }
        let mut size =
            || random.choice([0, 1, 2, 63, 1326, 4000, 65_535, 1 << 18, u32::MAX]).unwrap();
        let (body, first, each) = (size(), size() as u16, size() as u16);
        let mut header = frame[..payload_at].to_vec();
        let sizes = [&body.to_le_bytes()[..], &first.to_le_bytes(), &each.to_le_bytes()];
        header[sizes_at..][..8].copy_from_slice(&sizes.concat());
        let (mut frames, mut left) = (Vec::new(), body as usize);
        for index in 0..70_u16 {
            let bytes = left.min(if index == 0 { first } else { each }.into());
            left -= bytes;
            header[index_at..][..2].copy_from_slice(&index.to_le_bytes());
            frames.push([&header[..], &vec![0; bytes], &frame[frame.len() - 4..]].concat());
            header.truncate(index_at + 2);
        }
        forged_trains += 1;
        frames.push(frame);
        frames
    });
    assert!(sent == honest && forged_trains > 900);
}

/// Each end sends a piece every 300 µs, and is idle in between.
#[test]
fn acknowledgements_leave_behind_the_trains_that_go_the_other_way() {
    let mut peers = pair();
    let (mut out, mut token, mut acks) = ([0; 2048], 0, [0; 2]);
    for tick in 0..1000 {
        let now = Time::ZERO + tick * MS / 10;
        for (from, to) in [(0, 1), (1, 0)] {
            // The first pieces open the windows.
            for _ in 0..if tick == 0 { 100 } else { u32::from(tick % 3 == to) } {
                token += 1;
                peers[from].endpoint.send(now, to, token, message(token, PIECE), false);
            }
            let mut follows_train = false;
            while let Some((_, length)) = peers[from].poll_frame(now, true, &mut out) {
                let frame = Frame::parse(&out[..length]).unwrap();
                acks[usize::from(follows_train)] +=
                    u32::from(tick > 100 && frame.kind == FrameKind::Ack);
                follows_train = frame.kind == FrameKind::Train;
                peers[to as usize].handle_frame(now, &frame);
            }
        }
    }
    assert!(acks[0] == 0 && acks[1] > 500, "{acks:?}");
    assert!(peers.iter().all(|it| it.endpoint.counters().timeouts == 0));
}
