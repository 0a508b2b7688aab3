//! Agents never part two leaves that routing alone would join, and yet they keep traffic off faults.

mod fabric;
mod rules;

use fastrand::Rng;

use self::fabric::{Agent, Fabric, prefix};

const GRAY: Option<u32> = Some(5000);
const DEAD: Option<u32> = Some(1_000_000);

fn settle(fabric: &mut Fabric) {
    fabric.converge();
    (0..24).for_each(|_| fabric.step());
}

fn strike(fabric: &mut Fabric, random: &mut Rng) {
    let loss_ppm = random.choice([None, GRAY, GRAY, Some(200_000), DEAD]).unwrap();
    let (cable, router) =
        (random.usize(..fabric.cables.len()), random.usize(..fabric.routers.len()));
    match random.u8(..8) {
        0..3 => fabric.cables[cable].loss_ppm = loss_ppm,
        3 => {
            let own = fabric.cables.iter_mut().filter(|it| it.ends.contains(&router));
            own.for_each(|it| it.loss_ppm = loss_ppm);
        }
        4 | 5 => fabric.cables[cable].is_in ^= true,
        6 => fabric.routers[router].agent.iter_mut().for_each(|it| *it = Agent::default()),
        _ => {
            let (prefixes, host) =
                (&mut fabric.routers[router % fabric.leaves].prefixes, prefix(4, router, 24));
            match prefixes.iter().position(|it| *it == host) {
                Some(at) => _ = prefixes.remove(at),
                None => prefixes.push(host),
            }
        }
    }
    fabric.converge();
}

/// Not for one review, whichever agents are late and whichever warnings are lost.
#[test]
fn no_leaves_are_ever_parted_whichever_routers_have_agents() {
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let mut fabric =
            if seed < 150 { Fabric::draw(&mut random) } else { without_some_agents(&mut random) };
        for _ in 0..20 {
            (0..random.u8(1..4)).for_each(|_| strike(&mut fabric, &mut random));
            // An agent reads its routes as soon as they change.
            (0..fabric.routers.len()).for_each(|it| fabric.run(it, || random.bool()));
            for _ in 0..4 {
                assert_eq!(fabric.parted(), None, "seed {seed}");
                fabric.run(random.usize(..fabric.routers.len()), || random.bool());
            }
        }
        fabric.cables.iter_mut().for_each(|it| (it.is_in, it.loss_ppm) = (true, None));
        settle(&mut fabric);
        assert!(fabric.is_untouched(), "seed {seed}");
    }
}

#[test]
fn no_traffic_crosses_a_lone_gray_link_or_spine_and_other_traffic_keeps_its_paths() {
    for seed in 0..150 {
        let mut random = Rng::with_seed(seed);
        let mut fabric = Fabric::draw(&mut random);
        // A shared address may have only one shortest path.
        let shared = [prefix(2, 0, 32), prefix(2, 1, 32)];
        settle(&mut fabric);
        let journeys = Vec::from_iter(fabric.journeys().filter(|it| !shared.contains(&it.1)));
        let before =
            Vec::from_iter(journeys.iter().map(|it| fabric.cables_used(it.0, it.1).unwrap()));
        let (cable, is_whole_spine) = (random.usize(..fabric.cables.len()), random.bool());
        let spine = fabric.cables[cable].ends[1];
        for (number, it) in fabric.cables.iter_mut().enumerate() {
            if number == cable || is_whole_spine && it.ends.contains(&spine) {
                it.loss_ppm = GRAY;
            }
        }
        settle(&mut fabric);
        let is_gray = |it: &u32| fabric.cables[*it as usize].loss_ppm.is_some();
        for ((from, to), before) in journeys.into_iter().zip(before) {
            let used = fabric.cables_used(from, to).unwrap();
            assert!(!used.iter().any(is_gray), "seed {seed}");
            assert!(used == before || before.iter().any(is_gray), "seed {seed}");
        }
    }
}

#[test]
fn no_traffic_crosses_a_dead_link_while_the_daemons_know_a_way_without_one() {
    fn has_way(fabric: &Fabric, from: usize, to: crate::linux::routes::Destination) -> bool {
        let works = |port: &u32| {
            fabric.cables[*port as usize].loss_ppm != DEAD
                && has_way(fabric, fabric.far_end(from, *port), to)
        };
        fabric.tables[from].get(&to).is_none_or(|ports| ports.iter().any(works))
    }
    for seed in 0..150 {
        let mut random = Rng::with_seed(seed);
        let mut fabric = Fabric::draw(&mut random);
        (0..random.u8(2..16)).for_each(|_| strike(&mut fabric, &mut random));
        settle(&mut fabric);
        for (from, to) in fabric.journeys().filter(|it| has_way(&fabric, it.0, it.1)) {
            let used = fabric.cables_used(from, to).unwrap();
            assert!(
                used.iter().all(|it| fabric.cables[*it as usize].loss_ppm != DEAD),
                "seed {seed}"
            );
        }
    }
}

fn without_some_agents(random: &mut Rng) -> Fabric {
    let wide = Fabric::new(random.usize(1..=2), 4, random.usize(3..=5), 1, random.bool());
    let (mut fabric, kind) =
        (if random.bool() { wide } else { Fabric::draw(random) }, random.u8(..3));
    for (number, router) in fabric.routers.iter_mut().enumerate() {
        let is_leaf = number < fabric.leaves;
        router.agent.take_if(|_| [is_leaf, !is_leaf, random.bool()][usize::from(kind)]);
    }
    fabric
}

/// Leaf 1 starts with a cable to one spine only, while leaf 0's cable to that spine is gray.
fn a_leaf_starts_behind_a_gray_link(has_spine_an_agent: bool) -> Fabric {
    let mut fabric = Fabric::new(1, 4, 3, 1, false);
    fabric.routers[4].agent.take_if(|_| !has_spine_an_agent);
    fabric.cables.iter_mut().for_each(|it| it.is_in = it.ends[0] != 1);
    fabric.cables[0].loss_ppm = GRAY;
    settle(&mut fabric);
    assert!(!fabric.cables_used(0, prefix(10, 2, 24)).unwrap().contains(&0));
    assert_eq!(fabric.cables_used(2, prefix(10, 0, 24)).unwrap().contains(&0), !has_spine_an_agent);
    fabric.cables[1].is_in = true;
    fabric.converge();
    fabric.step();
    fabric
}

#[test]
fn a_leaf_that_starts_behind_a_gray_link_is_reached_at_once() {
    for has_spine_an_agent in [true, false] {
        assert_eq!(a_leaf_starts_behind_a_gray_link(has_spine_an_agent).parted(), None);
    }
}
