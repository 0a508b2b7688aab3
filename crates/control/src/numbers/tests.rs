use super::*;

const INFINITE: f32 = f32::INFINITY;

/// A job that makes three sums in each step, whose inputs have the exponents that `input` gives for
/// a rank, a step and a call. Later ranks make each call sooner.
fn spells(size: u32, steps: u64, input: impl Fn(Rank, u64, u64) -> f32) -> Vec<(Rank, Vec<Spell>)> {
    let of = |rank| {
        let mut meter = NumberMeter::default();
        for place in 0..3 * steps {
            let (step, call) = (place / 3, place % 3);
            let (group, exponent) = (GroupId::WORLD, input(rank, step, call));
            let at = Time(1000 * (place + 10) - 700 * u64::from(rank));
            meter.handle_call(
                at,
                Contribution { group, place, step, bytes: 4096 << call, exponent },
            );
        }
        (rank, meter.spells(Time::NEVER).collect())
    };
    (0..size).map(of).collect()
}

fn named(kind: Badness, ranks: &[(Rank, Vec<Spell>)]) -> Option<(Vec<Rank>, u64, bool)> {
    let Source { ranks, is_lasting } = source_of(kind, ranks, ranks.len())?;
    Some((ranks.iter().map(|it| it.0).collect(), ranks[0].1.step, is_lasting))
}

#[test]
fn the_first_rank_stays_named_once_all_have_nans() {
    for size in [2, 3, 8] {
        let is_bad = |rank, step, call| step > 20 || (rank, step, call) == (0, 20, 2);
        let ranks = spells(size, 500, |r, s, c| if is_bad(r, s, c) { INFINITE } else { 0.0 });
        assert_eq!(named(Badness::NotFinite, &ranks), Some((vec![0], 20, true)));
    }
}

#[test]
fn an_overflow_that_passes_does_not_last_and_one_of_all_ranks_names_nobody() {
    let input = |rank, step, _| if step == 5 || (rank, step) == (2, 40) { INFINITE } else { 0.0 };
    assert_eq!(named(Badness::NotFinite, &spells(4, 30, input)), None);
    assert_eq!(named(Badness::NotFinite, &spells(4, 42, input)), Some((vec![2], 40, false)));
}

#[test]
fn a_huge_input_is_named_and_the_spike_that_follows_it_is_not() {
    let input = |rank, step, _| match (rank, step) {
        (2, 20) => 20.0,
        (_, 21..) => 9.0 + rank as f32,
        _ => 0.0,
    };
    assert_eq!(named(Badness::Huge, &spells(4, 60, input)), Some((vec![2], 20, false)));
}

#[test]
fn a_spike_on_all_ranks_names_nobody_and_nor_do_zeros_or_a_slow_rise() {
    let spike = |rank, step, _| if step == 20 { 8.0 + rank as f32 } else { 0.0 };
    let sparse = |rank, step, _| if step % 50 == u64::from(rank) { 0.0 } else { -INFINITE };
    let rising = |rank, step, _| if rank == 1 { step as f32 } else { 0.0 };
    for ranks in [spells(4, 60, spike), spells(4, 400, sparse), spells(4, 60, rising)] {
        assert_eq!(named(Badness::Huge, &ranks), None);
    }
}

#[test]
fn nobody_is_named_for_what_others_have_forgotten_or_cannot_say() {
    // Ranks 1 to 3 go on to have four more spells, together.
    let input = |rank, step, _| match step % 40 {
        0 if step == 0 || rank > 0 => INFINITE,
        _ => 0.0,
    };
    assert_eq!(named(Badness::NotFinite, &spells(4, 190, input)), None);
    let ranks = spells(4, 9, |_, _, _| INFINITE);
    assert_eq!(source_of(Badness::NotFinite, &ranks[..1], 4), None);
}

#[test]
fn an_overflow_passes_though_its_length_never_recurs() {
    let job = |calls, nans_from| {
        let of = |rank| {
            let mut meter = NumberMeter::default();
            for place in 0..calls {
                let is_bad = (rank, place) == (3, 0) || rank == 1 && place >= nans_from;
                let (group, exponent) = (GroupId::WORLD, if is_bad { INFINITE } else { 0.0 });
                let bytes = if place == 0 { 9000 } else { 4096 };
                let input = Contribution { group, place, step: place, bytes, exponent };
                meter.handle_call(Time(place + 1), input);
            }
            (rank, meter.spells(Time::NEVER).collect())
        };
        named(Badness::NotFinite, &Vec::from_iter((0..4).map(of)))
    };
    assert_eq!(job(12, 99), Some((vec![3], 0, false)));
    assert_eq!(job(40, 30), Some((vec![1], 30, true)));
}

#[test]
fn its_memory_is_bounded() {
    let mut meter = NumberMeter::default();
    for place in 0..40_000 {
        let (group, bytes) = (GroupId::WORLD, 4096 + place / 4);
        meter
            .handle_call(Time(place), Contribution { group, place, step: 0, bytes, exponent: 0.0 });
    }
    assert!(meter.usual.len() <= MOST_SERIES + 1);
}

/// Four ranks make 60 calls. Rank 0's sums find `senders` in call 20, once `lag` more have been made.
/// From call `all_from` on every rank's sample is bad.
fn witnessed(senders: &[Rank], lag: u64, all_from: u64) -> Option<(Vec<Rank>, u64, bool)> {
    let of = |rank| {
        let (mut meter, group) = (NumberMeter::default(), GroupId::WORLD);
        for place in 0..60 {
            let exponent = if place >= all_from { INFINITE } else { 0.0 };
            let input = Contribution { group, place, step: place, bytes: 4096, exponent };
            meter.handle_call(Time(1000 * (place + 1)), input);
            if (rank, place) == (0, 20 + lag) {
                meter.handle_not_finite(group, 20, &senders.iter().copied().collect());
            }
        }
        (rank, meter.spells(Time::NEVER).collect())
    };
    named(Badness::NotFinite, &Vec::from_iter((0..4).map(of)))
}

#[test]
fn what_a_sum_finds_names_its_sender_and_not_its_witness() {
    for lag in [0, 1, 5] {
        assert_eq!(witnessed(&[2], lag, 21), Some((vec![2], 20, true)));
        assert_eq!(witnessed(&[0, 3], lag, 60), Some((vec![0, 3], 20, false)));
        assert_eq!(witnessed(&[0, 1, 2], lag, 60), None);
        assert_eq!(witnessed(&[2], lag, 20), None);
        assert_eq!(witnessed(&[2], lag, 19), None);
    }
}
