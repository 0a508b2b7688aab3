//! Sums have the processor's bits, and partial sums pass between the two either way.

use bytes::Bytes;
use fastrand::Rng;
use graywire_gpu::{Order, Outcome, Place, Work};
use graywire_sum::{Dtype, Op, Packing, Reduction, SumMode};

use crate::data::{DTYPES, KINDS, Kind, make};
use crate::{Fold, PACKINGS, batch, download, scale, upload};

pub fn sum(dtype: Dtype, elements: usize) -> Fold {
    let reduction = Reduction { dtype, op: Op::Sum, mode: SumMode::Exact, ranks: 8 };
    Fold { reduction, elements, packing: None }
}

/// Gives `test` terms of every type and kind, in each of these `counts`, and of a ragged length.
fn for_all_data(counts: &[usize], mut test: impl FnMut(Fold, Kind, &[Bytes], &mut Rng)) {
    let random = &mut Rng::with_seed(counts.iter().sum::<usize>() as u64);
    for (dtype, kind) in DTYPES.into_iter().flat_map(|dtype| KINDS.map(|kind| (dtype, kind))) {
        for &count in counts {
            let elements = random.usize(1..=scale() * 1500).min(40_000 / count * scale());
            test(sum(dtype, elements), kind, &make(random, dtype, kind, count, elements), random);
        }
    }
}

#[test]
fn exact_sums_have_the_processors_bits() {
    let batch = &mut batch();
    for_all_data(&[1, 2, 3, 8, 9, 64], |fold, kind, terms, _| {
        assert!(fold.by_kernel(batch, terms) == fold.by_processor(terms), "{fold:?}, {kind:?}");
    });
}

/// One element in doubt sends its whole block to the next width, and so hides the others' results.
#[test]
fn so_do_sums_of_one_element() {
    let (batch, random) = (&mut batch(), &mut Rng::with_seed(1));
    for (dtype, kind) in DTYPES.into_iter().flat_map(|dtype| KINDS.map(|kind| (dtype, kind))) {
        for _ in 0..100 {
            let (mut fold, count) = (sum(dtype, 1), random.usize(2..7));
            fold.reduction.op = Op::Avg;
            fold.reduction.ranks = random.choice([1, 1, 2, 3]).unwrap();
            let terms = &make(random, dtype, kind, count, 1);
            assert_eq!(
                fold.by_kernel(batch, terms),
                fold.by_processor(terms),
                "{fold:?}, {terms:x?}"
            );
        }
    }
}

/// Among these are sums that overflow, and then meet the other infinity.
#[test]
fn so_does_every_sum_of_three_special_values() {
    let (batch, fold) = (&mut batch(), sum(Dtype::Bf16, 1));
    let values = [0_u16, 1, 0x7f7f, 0x7f80, 0x7f81].map(|it| [it, it | 0x8000]).concat();
    for digits in 0..1000 {
        let term =
            |place: usize| Bytes::copy_from_slice(&values[digits / place % 10].to_le_bytes());
        let terms = &[1, 10, 100].map(term);
        assert_eq!(fold.by_kernel(batch, terms), fold.by_processor(terms), "{terms:x?}");
    }
}

#[test]
fn averages_have_the_processors_bits_with_every_size_of_divisor() {
    let batch = &mut batch();
    for_all_data(&[3, 8], |mut fold, kind, terms, _| {
        for ranks in [3, 8, 4095, 4097, (1 << 26) - 1, (1 << 26) + 1, u32::MAX] {
            fold.reduction = Reduction { op: Op::Avg, ranks, ..fold.reduction };
            assert!(fold.by_kernel(batch, terms) == fold.by_processor(terms), "{fold:?}, {kind:?}");
        }
    });
}

/// Random terms would all but never have an average so near to a tie that rounding twice shows.
#[test]
fn so_do_averages_at_a_tie_and_one_unit_from_it() {
    let (batch, random) = (&mut batch(), &mut Rng::with_seed(2));
    for (dtype, digits) in [(Dtype::Bf16, 8), (Dtype::F32, 24)] {
        for _ in 0..1000 {
            let ranks = (random.u32(..) | 1 << 31) >> random.u32(..31) | 1;
            let tie = random.u64(1 << digits..2 << digits) | 1;
            let total = tie * u64::from(ranks) + random.u64(..3) - 1;
            let term = |place: u32| {
                let bits = ((total & 0xff << (8 * place)) as f32).to_le_bytes();
                Bytes::copy_from_slice(&bits[4 - dtype.bytes()..])
            };
            let (mut fold, terms) = (sum(dtype, 1), &Vec::from_iter((0..8).map(term)));
            fold.reduction = Reduction { op: Op::Avg, ranks, ..fold.reduction };
            assert!(fold.by_kernel(batch, terms) == fold.by_processor(terms), "{fold:?}");
        }
    }
}

#[test]
fn ordered_sums_and_their_partials_have_the_processors_bits() {
    let batch = &mut batch();
    for_all_data(&[2, 9], |mut fold, kind, terms, _| {
        for (op, packing) in [(Op::Sum, None), (Op::Avg, None), (Op::Avg, Some(Packing::Quick))] {
            fold.reduction = Reduction { op, mode: SumMode::Ordered, ranks: 24, ..fold.reduction };
            fold.packing = packing;
            assert!(fold.by_kernel(batch, terms) == fold.by_processor(terms), "{fold:?}, {kind:?}");
        }
    });
}

/// Other data may take several layers, which the two cut in different ways.
#[test]
fn partials_of_one_layer_have_the_processors_bytes() {
    let batch = &mut batch();
    for_all_data(&[2, 8], |fold, kind, terms, _| {
        let is_narrow = matches!(
            kind,
            Kind::Normal | Kind::Masked | Kind::Sparse | Kind::Subnormal | Kind::Huge
        );
        let is_finite = !matches!(kind, Kind::Cauchy | Kind::AnyBits | Kind::Special);
        if is_narrow || is_finite && fold.reduction.dtype == Dtype::F16 {
            let fold = fold.packed(Packing::Tight);
            assert!(fold.by_kernel(batch, terms) == fold.by_processor(terms), "{fold:?}, {kind:?}");
        }
    });
}

#[test]
fn a_tree_has_the_same_bits_whoever_does_each_node() {
    let batch = &mut batch();
    for_all_data(&[2, 3, 8, 64, 512], |fold, kind, terms, random| {
        let mut level = terms.to_vec();
        while level.len() > terms.len().div_ceil(20) {
            let node = fold.packed(random.choice(PACKINGS).unwrap());
            let operands = Vec::from_iter(level.drain(..random.usize(1..=level.len().min(16))));
            let partial = match random.u8(..3) {
                0 => node.by_processor(&operands),
                _ => node.by_kernel(batch, &operands),
            };
            level.push(partial.unwrap());
        }
        let expected = fold.by_processor(terms);
        assert!(fold.by_processor(&level) == expected, "written: {fold:?}, {kind:?}");
        assert!(fold.by_kernel(batch, &level) == expected, "read: {fold:?}, {kind:?}");
    });
}

/// Among these lengths are some whose partial sums would be as long as plain elements.
#[test]
fn every_ragged_length_is_written_and_read() {
    let (batch, random, mut padded) = (&mut batch(), &mut Rng::with_seed(3), 0);
    for (elements, packing) in
        (1..=260).chain([4095, 4097, 9000]).flat_map(|n| PACKINGS.map(|it| (n, it)))
    {
        let (dtype, kind) =
            (random.choice(DTYPES).unwrap(), random.choice([Kind::Masked, Kind::Huge]).unwrap());
        let (fold, terms) = (sum(dtype, elements), &make(random, dtype, kind, 2, elements));
        let partial = fold.packed(packing).by_processor(terms).unwrap();
        if packing == Packing::Tight {
            assert!(partial == fold.packed(packing).by_kernel(batch, terms).unwrap(), "{fold:?}");
            padded += usize::from(partial.len() == terms[0].len() + 1 && partial.ends_with(&[0]));
        }
        assert!(fold.by_kernel(batch, &[partial]) == fold.by_processor(terms), "{fold:?}");
    }
    assert!(padded > 0);
}

#[test]
fn a_batch_on_the_device_writes_its_products_and_nothing_else_at_any_alignment() {
    const MARGIN: usize = 64;
    let (mut batch, random, mut wanted) = (batch(), &mut Rng::with_seed(4), Vec::new());
    for _ in 0..150 {
        let (dtype, elements) = (random.choice(DTYPES).unwrap(), random.usize(1..600));
        let (fold, mut terms) =
            (sum(dtype, elements), make(random, dtype, Kind::Normal, 3, elements));
        let fold = Fold { packing: random.bool().then_some(Packing::Tight), ..fold };
        let (mut work, mut product) = (fold.work(), fold.by_processor(&terms).unwrap());
        if random.u8(..4) == 0 {
            terms.truncate(1);
            (work, product) = (Work::copy(terms[0].len()), terms[0].clone());
        }
        let mut offset = || random.usize(..3) * random.usize(..8) * dtype.bytes();
        let (start, mut expected) = (MARGIN + offset(), vec![0xa5; 3 * MARGIN + product.len()]);
        let around = upload(&expected, 0);
        expected[start..][..product.len()].copy_from_slice(&product);
        let operands = terms.iter().map(|it| Place::Device(upload(it, offset()))).collect();
        assert!(batch.push(&Order::kept(
            work,
            operands,
            around.part(start, product.len()).unwrap()
        )));
        wanted.push((around, expected));
    }
    assert!(batch.run().unwrap().iter().all(|it| *it == Outcome::Made(&[])));
    assert!(wanted.iter().all(|(around, expected)| download(around) == *expected));
}

#[test]
fn a_copy_is_kept_and_fetched_from_any_byte_to_any_byte() {
    let (mut batch, bytes) = (batch(), Vec::from_iter((0..9000).map(|at| (at % 251 + 1) as u8)));
    for (from, to) in (0..16).flat_map(|from| (0..16).map(move |to| (from, to))) {
        for given in [&bytes[..3], &bytes[..20], &bytes] {
            let (around, work) = (upload(&vec![0; given.len() + 32], 0), Work::copy(given.len()));
            let (source, out) = (Place::Device(upload(given, from)), around.part(to, given.len()));
            assert!(batch.push(&Order { out, ..Order::fetched(work, vec![source]) }));
            assert_eq!(batch.run().unwrap(), [Outcome::Made(given)]);
            assert_eq!(download(&around), [&[0; 32][..to], given, &[0; 32][to..]].concat());
        }
    }
}

#[test]
fn a_partial_that_outgrows_its_room_stays_within_it_and_says_how_long_it_is() {
    let (mut batch, random) = (batch(), &mut Rng::with_seed(5));
    let fold = sum(Dtype::Bf16, 1000).packed(Packing::Quick);
    let terms = make(random, Dtype::Bf16, Kind::Wild, 8, 1000);
    let length = fold.by_kernel(&mut batch, &terms).unwrap().len();
    for room in [0, length / 2, length - 1] {
        let (around, operands) =
            (upload(&vec![0xa5; length], 0), terms.iter().cloned().map(Place::Host));
        assert!(batch.push(&Order::kept(
            fold.work(),
            operands.collect(),
            around.part(0, room).unwrap()
        )));
        assert_eq!(batch.run().unwrap(), [Outcome::NeedsRoom(length)]);
        assert!(download(&around)[room..].iter().all(|&byte| byte == 0xa5));
    }
}
