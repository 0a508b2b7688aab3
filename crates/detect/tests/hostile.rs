//! Nothing that arrives can make a port panic, and nothing unauthenticated can make it give a verdict.

use std::time::Duration;

use graywire_detect::{HostPort, HostPortConfig, Sample, Score};
use graywire_wire::{Frame, FrameKind, Key, Rate, Time, Topology, Wiring, frame};
use proptest::collection::vec;
use proptest::prelude::*;

const CONFIG: HostPortConfig = HostPortConfig {
    rank: 0,
    incarnation: 0,
    topology: Topology {
        servers: 2,
        nics: 1,
        wiring: Wiring::Rail,
        servers_per_leaf: 2,
        spines: 1,
    },
    key: Key([1; 16]),
    rate: Rate(400_000_000),
    delay: Duration::from_millis(1),
    frame_bytes: 1,
};

proptest! {
    #[test]
    fn a_host_ignores_forgeries(frames in vec((0..3usize, vec(any::<u8>(), 0..110)), 1..50)) {
        let mut port = HostPort::new(CONFIG, Time::ZERO);
        let mut bytes = [0; CONFIG.frame_bytes + frame::MAX_OVERHEAD_BYTES];
        for (tick, (kind, body)) in (0..).zip(frames) {
            let now = Time::ZERO + Duration::from_millis(10 * tick);
            bytes[frame::HEADER_BYTES..][..body.len()].copy_from_slice(&body);
            let kind = [FrameKind::Report, FrameKind::Notice, FrameKind::Probe][kind];
            let length = frame::seal(&mut bytes, kind, 0, 0, body.len());
            port.handle_frame(now, &Frame::parse(&bytes[..length]).unwrap());
            // There is no leaf, and its silence is not to count.
            port.handle_stall();
            while port.poll_frame(now, true, &mut bytes).is_some() {}
            prop_assert_eq!(port.poll_verdict(), None);
        }
    }

    #[test]
    fn a_score_takes_any_counts(samples in vec(any::<(u32, i32, u16, u8)>(), 1..50)) {
        let mut score = Score::default();
        for (tick, (frames, lost, gaps, shift)) in (0..).zip(samples) {
            let shift = shift % 32;
            let sample = Sample { frames: frames >> shift, lost: lost >> shift, gaps: gaps >> (shift / 2) };
            score.add_with_large(sample, Sample { frames: sample.frames / 2, ..sample });
            prop_assert!(score.tick(tick, 8).is_none_or(|ppm| ppm <= 1_000_000));
        }
    }
}
