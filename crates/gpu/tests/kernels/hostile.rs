//! Partial sums that no rank would write.

use bytes::Bytes;
use fastrand::Rng;
use graywire_gpu::{Order, Place, Work};
use graywire_sum::{Dtype, Malformed, Packing, SumMode};

use crate::data::{DTYPES, KINDS, Kind, make};
use crate::sums::sum;
use crate::{PACKINGS, batch, upload};

/// The kernel may refuse more than the processor: words that are no sum of elements.
#[test]
fn a_damaged_partial_is_refused_or_has_the_processors_sum() {
    let (batch, random, mut counts) = (&mut batch(), &mut Rng::with_seed(1), [0; 3]);
    for _ in 0..4000 {
        let (dtype, kind) = (random.choice(DTYPES).unwrap(), random.choice(KINDS).unwrap());
        let most_elements = random.choice([10, 40, 600]).unwrap();
        let (fold, packing) =
            (sum(dtype, random.usize(1..most_elements)), random.choice(PACKINGS).unwrap());
        let terms = make(random, dtype, kind, 3, fold.elements);
        let mut partial = fold.packed(packing).by_processor(&terms).unwrap().to_vec();
        // Headers come first, and hold the lengths.
        let reach = random.choice([8, 64, usize::MAX]).unwrap().min(partial.len());
        let at = random.usize(..reach);
        match random.u8(..6) {
            0 => partial.truncate(at),
            1 => partial.push(random.u8(..2)),
            2 => partial[at..].fill(random.u8(..)),
            3 => partial[at] = random.u8(..),
            _ => partial[at] ^= 1 << random.u8(..8),
        }
        let operands = &[partial.into(), terms[0].clone()];
        let (ours, theirs) = (fold.by_kernel(batch, operands), fold.by_processor(operands));
        assert!(ours.is_err() || ours == theirs, "{fold:?}, {kind:?}, {:x}", operands[0]);
        counts[usize::from(ours.is_ok()) + usize::from(theirs.is_ok())] += 1;
    }
    assert!(counts[0] > 1000 && counts[1] < 400 && counts[2] > 1000, "{counts:?}");
}

#[test]
fn every_prefix_of_a_partial_is_refused() {
    let (batch, random) = (&mut batch(), &mut Rng::with_seed(2));
    for (kind, packing) in
        [Kind::Sparse, Kind::Spread].map(|kind| PACKINGS.map(|it| (kind, it))).concat()
    {
        let (fold, terms) = (sum(Dtype::Bf16, 30), make(random, Dtype::Bf16, kind, 4, 30));
        let partial = fold.packed(packing).by_processor(&terms).unwrap();
        for length in (0..partial.len()).filter(|&length| length != terms[0].len()) {
            assert_eq!(fold.by_kernel(batch, &[partial.slice(..length)]), Err(Malformed));
        }
    }
}

#[test]
fn words_that_the_wide_integer_cannot_hold_are_refused() {
    let (batch, fold) = (&mut batch(), sum(Dtype::F32, 1));
    let partial = |word: f64| Bytes::from([&[1, 13][..], &word.to_le_bytes()].concat());
    for (large, small) in
        [(1e300, 1.0), (2f64.powi(171), 1.0), (1e30, 2f64.powi(-150)), (1e30, 5e-324)]
    {
        let operands = &[large, small, -large].map(partial);
        for fold in [fold, fold.packed(Packing::Quick)] {
            assert_eq!(fold.by_kernel(batch, operands), Err(Malformed));
        }
    }
}

#[test]
fn an_order_that_would_leave_its_memory_is_not_taken() {
    let (mut batch, mut ordered) = (batch(), sum(Dtype::F32, 4));
    ordered.reduction.mode = SumMode::Ordered;
    let (exact, host) =
        (sum(Dtype::F32, 4).work(), |bytes| vec![Place::Host(vec![0; bytes].into())]);
    let orders = [
        Order::fetched(exact, Vec::new()),
        Order::fetched(exact, vec![Place::Device(upload(&[0; 12], 0))]),
        Order::fetched(exact, vec![Place::Device(upload(&[0; 16], 2))]),
        Order::fetched(exact, host(64 << 20)),
        Order::fetched(ordered.work(), host(12)),
        Order::fetched(Work::copy(16), host(12)),
        Order::kept(exact, host(16), upload(&[0; 12], 0)),
    ];
    assert!(orders.iter().all(|order| !batch.push(order)) && batch.is_empty());
    assert!(batch.push(&Order::fetched(exact, host(16))));
}
