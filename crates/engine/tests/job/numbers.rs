//! The rank that sums a lone NaN or infinity says whose it was, however the call was planned.

use std::collections::BTreeSet;

use graywire_engine::{Call, Event, GroupId, Request};
use graywire_plan::{Collective, Schedule};
use graywire_sum::{Dtype, SumMode};
use graywire_wire::Rank;

use crate::harness::{Job, buffers, call, in_place};

/// Sums ones, but for the `bad` word of one rank. Returns the ranks that are named.
fn named(
    job: &mut Job,
    call: Call,
    words: usize,
    bad: Option<(Rank, usize, u32)>,
) -> BTreeSet<Rank> {
    let (ranks, calls) = (job.ranks(), job.engine(0).calls(GroupId::WORLD));
    let tickets = Vec::from_iter(ranks.iter().map(|&rank| {
        let mut input = vec![0x3f80_3f80; words];
        bad.filter(|it| it.0 == rank).inspect(|&(_, at, word)| input[at] = word as i32);
        let buffers = match call.collective {
            Collective::ReduceScatter => buffers(&input, words / ranks.len()),
            _ => in_place(&input),
        };
        job.submit(rank, GroupId::WORLD, Request::Collective(call.clone(), buffers))
    }));
    tickets.into_iter().for_each(|it| assert!(job.wait(it).result.is_ok()));
    let senders = job.events.drain(..).filter_map(|(_, event)| match event {
        Event::NotFinite { place, senders, .. } if place == calls => Some(senders),
        _ => None,
    });
    senders.flat_map(|it| Vec::from_iter(it.iter())).collect()
}

#[test]
fn the_sender_of_one_bad_element_is_named_and_nobody_else() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for trial in 0..120 {
        let (servers, each) = [(1, 4), (4, 1), (2, 3), (3, 2), (2, 1)][trial % 5];
        let mut job = Job::adjusted(servers, each, |job| {
            let schedules = [Schedule::Auto, Schedule::Auto, Schedule::Ring, Schedule::Tree];
            job.config.policy.schedule = schedules[rng.usize(..4)];
            // Without wires a rank may hold a copy of its neighbour's input, and sum that later.
            job.config.network.has_wires = trial % 2 == 0;
        });
        let words = 12 * rng.usize(500..40_000);
        let (dtype, all) = [(Dtype::F32, words), (Dtype::Bf16, 2 * words)][trial / 2 % 2];
        let (collective, elements) = match rng.usize(0..4) {
            0 => (Collective::ReduceScatter, all / (servers * each) as usize),
            _ => (Collective::AllReduce, all),
        };
        let sum = if rng.u8(..5) == 0 { SumMode::Ordered } else { SumMode::Exact };
        let call = Call { dtype, sum, ..call(collective, elements) };
        assert_eq!(named(&mut job, call.clone(), words, None), [].into());
        let (rank, at) = (rng.u32(0..servers * each), rng.usize(0..words));
        let word = [0x7fc0_0000, 0x7f80_0000, 0xff80_0000][rng.usize(..3)];
        assert_eq!(named(&mut job, call, words, Some((rank, at, word))), [rank].into(), "{trial}");
    }
}
