//! The regret campaign's draws and arithmetic, and a handful of its draws.

use graywire_scenario::{Effect, Kind, Options};
use graywire_study::regret::{Campaign, Draw, Measurement, Rival, Variant};
use graywire_study::{Bench, Driver, Twinning};

/// The figures of the build on which the distribution was fixed.
fn before() -> Campaign {
    serde_json::from_str(include_str!("../../../benchmarks/reports/regret-before.json")).unwrap()
}

/// To change the draws is to move the target, and makes earlier figures incomparable.
#[test]
fn the_distribution_is_fixed() {
    let texts = (0..1000).map(|seed| Draw::new(seed).text(Variant::Graywire));
    let hash = String::from_iter(texts)
        .bytes()
        .fold(0u64, |it, byte| it.wrapping_mul(131) ^ u64::from(byte));
    assert_eq!(hash, 17_796_132_625_350_283_666);
}

#[test]
fn every_draw_is_a_scenario_with_the_rival_that_its_loss_calls_for() {
    for draw in (0..1000).map(Draw::new) {
        let scenarios =
            Variant::NAMED.map(|(_, it)| draw.scenario(it, &Options::default()).unwrap());
        let [graywire, detection_off, unplugged, fault_free] = scenarios;
        assert!(graywire.events == detection_off.events && fault_free.events.is_empty());
        let targets = graywire.events.iter().flat_map(|event| &event.targets);
        assert!(targets.into_iter().all(|target| unplugged.events[0].targets.contains(target)));
        let losses = graywire.events.iter().map(|event| match event.kind {
            Kind::Wire(Effect::Loss { rate, .. } | Effect::LossUnderLoad { rate, .. }) => rate,
            _ => 0.0,
        });
        let topology = graywire.fabric.topology;
        let is_cut_off = |server| {
            let mut ranks = server * topology.nics..(server + 1) * topology.nics;
            ranks.all(|rank| unplugged.events[0].names_rank(rank, &topology))
        };
        let expected = match losses.fold(0.0, f64::max) {
            _ if (0..topology.servers).any(is_cut_off) => Rival::DetectionOff,
            // Unplugged uplinks can part servers too.
            _ if draw.rival() == Rival::DetectionOff
                && unplugged.events[0].name.contains("uplinks") =>
            {
                continue;
            }
            0.005.. => Rival::Unplugged,
            0.001.. => Rival::Slower,
            _ => Rival::Faster,
        };
        assert_eq!(draw.rival(), expected, "{}", draw.outline());
    }
}

#[test]
fn regret_is_taken_over_the_right_rival() {
    let rivals = [Rival::Faster, Rival::Slower, Rival::Unplugged, Rival::DetectionOff];
    let regrets = |graywire, times| rivals.map(|rival| rival.regret(graywire, times));
    assert_eq!(regrets(Some(12.0), [Some(6.0), Some(4.0)]), [3.0, 2.0, 3.0, 2.0].map(Some));
    assert_eq!(regrets(Some(12.0), [Some(4.0), Some(6.0)]), [3.0, 2.0, 2.0, 3.0].map(Some));
    assert_eq!(regrets(Some(12.0), [None, Some(6.0)]), [2.0, 0.0, 2.0, 0.0].map(Some));
    assert_eq!(regrets(None, [None, Some(6.0)]), [None, Some(1.0), None, Some(1.0)]);
}

#[test]
fn the_target_allows_one_draw_in_a_hundred_over_the_first_limit_and_none_over_the_second() {
    let meets = |worst: &[Option<f64>]| {
        let mut campaign = before();
        let regrets = worst.iter().copied().chain(std::iter::repeat(Some(1.10)));
        campaign.draws.truncate(100);
        campaign.draws.iter_mut().zip(regrets).for_each(|(draw, regret)| draw.regret = regret);
        campaign.meets_target()
    };
    assert!(meets(&[]) && meets(&[Some(1.25)]));
    assert!(!meets(&[Some(1.11); 2]) && !meets(&[Some(1.26)]) && !meets(&[None]));
}

#[test]
fn a_slower_rival_is_noticed() {
    let are_none = |change: fn(&mut Measurement)| {
        let mut campaign = before();
        campaign.draws.iter_mut().for_each(change);
        campaign.slowdowns(&before()).map(|it| it.are_none())
    };
    assert_eq!(are_none(|it| it.graywire_ms = None), [true; 3]);
    assert_eq!(
        are_none(|it| _ = it.detection_off_ms.take_if(|_| it.seed < 3)),
        [false, true, true]
    );
    assert_eq!(
        are_none(|it| it.unplugged_ms = it.unplugged_ms.map(|ms| ms * 1.02)),
        [true, false, true]
    );
    assert_eq!(
        are_none(|it| it.fault_free_ms = it.fault_free_ms.map(|ms| ms * 1.02)),
        [true, true, false]
    );
}

/// The first draws, whatever they are.
#[test]
fn a_handful_of_draws_are_right_and_no_worse_than_before() {
    assert_no_worse(0..4);
}

#[test]
fn hosts_alone_leave_all_of_a_slow_rail() {
    let bench = Bench::new(Driver::Simulator, Twinning { runs: 1, steps: u32::MAX });
    let regret = bench.measure_regret(11, &[]).unwrap().regret.unwrap();
    assert!(regret <= 1.25, "{regret} times slower than unplugging");
}

/// None may have more regret than the limit, unless it had before.
fn assert_no_worse(seeds: std::ops::Range<u64>) {
    let (bench, before) =
        (Bench::new(Driver::Simulator, Twinning { runs: 1, steps: u32::MAX }), before());
    let check = |draw: Measurement| {
        let earlier = before.get(draw.seed).and_then(|it| it.regret).unwrap_or(f64::INFINITY);
        let limit = f64::max(1.25, 1.1 * earlier);
        assert!(draw.wrong.is_empty() && draw.regret.is_some_and(|it| it <= limit), "{draw:?}");
        Ok::<_, graywire_study::Error>(())
    };
    bench.share_out(seeds, 2, |seed| bench.measure_regret(seed, &[]), check).unwrap();
}
