//! Members plan apart, so a plan must depend on nothing but its arguments.

mod common;

use std::sync::Arc;

use graywire_plan::{Collective, DegradedServer, Input, Layout, Options, Planner, Schedule, Shape};

/// A digest of plans for 1,500 calls, on layouts and with degraded servers of every kind.
fn digest() -> u64 {
    let mut random = fastrand::Rng::with_seed(1);
    let mut digest = 0_u64;
    for _ in 0..1500 {
        let most = random.choice([4, 12, 40, 160]).unwrap();
        let (servers, nics) = (random.u32(1..=most), random.u32(1..=8));
        let layout = Arc::new(Layout::uniform(servers, nics, random.u32(1..=16)));
        let options = Options {
            schedule: random.choice([Schedule::Auto, Schedule::Ring, Schedule::Tree]).unwrap(),
            piece_bytes: random.usize(16 << 10..256 << 10),
            standard_piece_bytes: None,
            window_bytes: 1 << 20,
            non_blocking: random.bool(),
            spines: 0,
            processor_bound: random.bool(),
            has_equal_nics: false,
        };
        let mut degraded = Vec::new();
        let rarity = random.choice([2, servers, 1000]).unwrap();
        for server in 0..servers {
            if random.u32(..rarity) == 0 {
                let channels_out = random.u64(..1 << nics) & random.u64(..);
                degraded.push(DegradedServer {
                    server,
                    permille: random.u16(1..1000),
                    channels_out,
                    rails_out: channels_out,
                });
            }
        }
        let (root, member) = (random.u32(..layout.size()), random.u32(..layout.size()));
        let (bits, block) = (random.u32(1..24), layout.size() as usize);
        let elements = random.usize(..1 << bits);
        let shape = match random.u32(..10) {
            0 => common::shape(Collective::Reduce(root), elements),
            1 => common::shape(Collective::Broadcast(root), elements),
            2 => common::shape(Collective::ReduceScatter, elements / block),
            3 => common::shape(Collective::AllGather, elements / block),
            _ => common::shape(Collective::AllReduce, elements),
        };
        let (partial_percent, fixed_order) = (random.u32(100..200), random.bool());
        let shape = Shape { partial_percent, fixed_order, turn: random.u32(..1000), ..shape };
        let mut add = |word: usize| digest = (digest ^ word as u64).wrapping_mul(0x100_0000_01b3);
        for task in Planner::new(layout, options, &degraded).plan(member, &shape) {
            [task.tag as usize, task.elements, task.keep.unwrap_or(0)]
                .into_iter()
                .for_each(&mut add);
            task.to.iter().for_each(|&to| add(to as usize));
            task.inputs.iter().for_each(|input| match *input {
                Input::Own(first) => add(first),
                Input::Piece { from, tag } => add((from as usize) << 32 | tag as usize),
            });
        }
    }
    digest
}

/// Builds whose plans differ cannot work together, so this changes only with the planner's version.
const DIGEST: u64 = 3_204_970_430_498_501_759;

#[test]
fn plans_are_the_same_on_every_machine() {
    assert_eq!(digest(), DIGEST);
}

#[test]
#[allow(unsafe_code)]
fn plans_are_the_same_however_the_thread_rounds() {
    unsafe extern "C" {
        fn fesetround(mode: i32) -> i32;
    }
    let modes = if cfg!(target_arch = "x86_64") { [1 << 10, 2 << 10] } else { [1 << 22, 2 << 22] };
    for mode in modes {
        // SAFETY: it takes no pointer, and nothing that this thread then runs should use floats.
        assert_eq!(unsafe { fesetround(mode) }, 0);
        let found = digest();
        // SAFETY: as above.
        unsafe { fesetround(0) };
        assert_eq!(found, DIGEST);
    }
}
