//! Where processors are the limit, pieces stay large as a job grows, and busy servers own nothing.

mod common;

use std::sync::Arc;

use graywire_plan::{Collective, Layout, Options, Planner, Schedule, Shape};

const PIECE_BYTES: usize = 60 << 10;

/// For each of so many `servers` of one rank, how many buffers of this size it sends, and its mean piece in bytes.
fn sends(servers: u32, busy: &[u32], bytes: usize) -> Vec<(f64, usize)> {
    let options = Options {
        schedule: Schedule::Auto,
        piece_bytes: PIECE_BYTES,
        standard_piece_bytes: None,
        window_bytes: 1 << 20,
        non_blocking: false,
        spines: 0,
        processor_bound: true,
        has_equal_nics: false,
    };
    let layout = Arc::new(Layout::with_unknown_leaves(0..servers));
    let mut planner = Planner::new(layout, options, &[]).sparing(busy);
    let of_server = |server| {
        let shapes =
            (0..8).map(|turn| Shape { turn, ..common::shape(Collective::AllReduce, bytes / 4) });
        let tasks = Vec::from_iter(shapes.flat_map(|it| planner.plan(server, &it)));
        let pieces = tasks
            .iter()
            .flat_map(|task| task.to.iter().filter(|&&to| to != server).map(|_| 4 * task.elements));
        let (count, sent) = pieces.fold((0, 0), |(count, sent), it| (count + 1, sent + it));
        (sent as f64 / (8 * bytes) as f64, sent / count)
    };
    (0..servers).map(of_server).collect()
}

/// Each size is one rank's part of a bucket, of 13 to 38 MB among eight.
#[test]
fn pieces_do_not_shrink_as_a_job_grows() {
    for servers in [40, 64, 96, 128, 200, 256, 512] {
        for bytes in [1_700_000, 3_300_000, 4_700_000] {
            for (buffers, piece_bytes) in sends(servers, &[], bytes) {
                let is_fit = buffers < 2.1 && 3 * piece_bytes >= 2 * PIECE_BYTES;
                assert!(is_fit, "{servers} servers, {bytes}: {buffers} in pieces of {piece_bytes}");
            }
        }
    }
}

/// Up to an eighth are busy, and they lie together or at random.
#[test]
fn a_busy_server_sends_one_buffer_and_the_others_under_a_fifth_more_wherever_it_is() {
    let mut random = fastrand::Rng::with_seed(1);
    for servers in [8, 16, 24, 64, 100, 128, 509] {
        for count in [1, servers / 8] {
            let mut drawn = random.choose_multiple(0..servers, count as usize);
            drawn.sort_unstable();
            for busy in [drawn, Vec::from_iter(0..count)] {
                for (server, (buffers, piece_bytes)) in (0..).zip(sends(servers, &busy, 3_300_000))
                {
                    let most = if busy.contains(&server) { 1.0 } else { 2.4 };
                    let is_fit = buffers <= most && 3 * piece_bytes >= 2 * PIECE_BYTES;
                    assert!(is_fit, "{server} of {servers}, {busy:?}: {buffers}, {piece_bytes}");
                }
            }
        }
    }
}
