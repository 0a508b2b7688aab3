//! What a frame costs the processor at both ends together, CRCs included, with no network between.
//!
//! `cargo run --release -p graywire-transport --example cost`

use std::sync::Arc;
use std::time::{Duration, Instant};

use graywire_transport::{
    Endpoint, HEAD_BYTES, PrivateHeap, Recovery, TransportConfig, TransportMessage,
};
use graywire_wire::frame::MAX_OVERHEAD_BYTES;
use graywire_wire::{Frame, Key, Time};

const MESSAGE_BYTES: usize = 1 << 17;
const MESSAGES: u64 = 32;

/// Moves all that `from` has to say, and says whether there was anything.
fn pass(from: &mut Endpoint, to: &mut Endpoint, out: &mut [u8]) -> bool {
    let mut moved = false;
    while let Some((_, length)) = from.poll_frame(Time::ZERO, true, out) {
        to.handle_frame(Time::ZERO, &Frame::parse(&out[..length]).expect("a sealed frame"));
        while to.poll_event().is_some() {}
        moved = true;
    }
    moved
}

/// The best of many short runs, so that other work on the machine matters little.
fn measure(frame_bytes: usize, authenticate_data: bool) -> Duration {
    let [mut sender, mut receiver] = [0, 1].map(|rank| {
        let config = TransportConfig {
            rank,
            incarnation: 0,
            key: Key([1; 16]),
            recovery: Recovery::Selective,
            frame_bytes,
            rate: None,
            round_trip: Duration::from_micros(100),
            queue_bytes: 1 << 20,
            oversubscribed: None,
            authenticate_data,
            repath: false,
            scale: Default::default(),
        };
        Endpoint::new(config, Arc::new(PrivateHeap))
    });
    let message = TransportMessage { head: [0; HEAD_BYTES], body: vec![1; MESSAGE_BYTES].into() };
    let mut out = vec![0; frame_bytes + MAX_OVERHEAD_BYTES];
    let run = |_| {
        let began = Instant::now();
        for token in 0..MESSAGES {
            sender.send(Time::ZERO, 1, token, message.clone(), false);
        }
        while pass(&mut sender, &mut receiver, &mut out) {
            pass(&mut receiver, &mut sender, &mut out);
        }
        began.elapsed()
    };
    (0..200).map(run).min().unwrap_or_default()
}

fn main() {
    println!("frame bytes  authenticated  ns a frame   GB/s");
    for frame_bytes in [1024, 1400, 8900, 65_000] {
        for authenticate in [false, true] {
            let took_ns = measure(frame_bytes, authenticate).as_nanos() as f64 / MESSAGES as f64;
            let frame_ns = took_ns / MESSAGE_BYTES.div_ceil(frame_bytes) as f64;
            let speed = MESSAGE_BYTES as f64 / took_ns;
            println!("{frame_bytes:11}{authenticate:>15}{frame_ns:12.0}{speed:7.1}");
        }
    }
}
