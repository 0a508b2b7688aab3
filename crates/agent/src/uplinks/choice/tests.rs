use super::*;

const GRAY: Option<u32> = Some(5000);
const DEAD: Option<u32> = Some(ALL_PPM);

/// A leaf whose routes follow its choice, one review late.
struct Leaf {
    choice: Choice,
    links: Vec<Link>,
    /// For each destination, the ports whose far ends offer it.
    offers: Vec<Vec<u32>>,
    now: Duration,
}

impl Leaf {
    /// It has one destination by all its uplinks, and each spine's own address.
    fn new(uplinks: u32) -> Self {
        let link = |index| Link { index, has_carrier: true, ..Link::default() };
        let offers = [(0..uplinks).collect()].into_iter().chain((0..uplinks).map(|it| vec![it]));
        let (links, offers) = ((0..uplinks).map(link).collect(), offers.collect());
        let mut leaf = Self { choice: Choice::default(), links, offers, now: Duration::ZERO };
        assert_eq!(leaf.after(1), [0; 0]);
        leaf
    }

    fn routes(&self) -> Vec<Route> {
        let serves = |it: &u32| self.links[*it as usize].has_carrier && !self.out().contains(it);
        let routes = self.offers.iter().zip(0..).map(|(ports, number)| Route {
            destination: (0, None, number),
            ports: ports.iter().copied().filter(serves).collect(),
        });
        routes.filter(|it| !it.ports.is_empty()).collect()
    }

    fn out(&self) -> Vec<u32> {
        self.choice.chosen.union(&self.choice.following).copied().collect()
    }

    /// The ports that are out after so many reviews, a quarter of a second apart.
    fn after(&mut self, reviews: u32) -> Vec<u32> {
        for _ in 0..reviews {
            self.now += Duration::from_millis(250);
            self.choice.review(self.now, &self.links, &self.routes());
        }
        self.out()
    }
}

#[test]
fn a_gray_uplink_is_out_for_as_long_as_its_verdict() {
    let mut leaf = Leaf::new(2);
    leaf.links[1].loss_ppm = GRAY;
    assert!((0..200).all(|_| leaf.after(1) == [1]));
    leaf.links[1].loss_ppm = None;
    assert_eq!(leaf.after(1), [0; 0]);
}

#[test]
fn half_of_the_uplinks_stay_and_they_are_the_better_half() {
    for (uplinks, out) in [(1, &[][..]), (2, &[1]), (3, &[2]), (4, &[2, 3]), (5, &[3, 4])] {
        let mut leaf = Leaf::new(uplinks);
        leaf.links.iter_mut().for_each(|it| it.loss_ppm = Some(5000 + it.index));
        assert_eq!(leaf.after(4), out);
    }
}

#[test]
fn an_uplink_with_no_carrier_counts_against_the_half() {
    let mut leaf = Leaf::new(4);
    (leaf.links[0].loss_ppm, leaf.links[1].loss_ppm) = (Some(9000), GRAY);
    assert_eq!(leaf.after(2), [0, 1]);
    (leaf.links[2].has_carrier, leaf.links[2].loss_ppm) = (false, DEAD);
    assert!((0..20).all(|_| leaf.after(1) == [0]));
}

#[test]
fn a_far_worse_uplink_takes_the_place_of_a_gray_one_once_that_is_routed_again() {
    let mut leaf = Leaf::new(2);
    leaf.links[0].loss_ppm = GRAY;
    assert_eq!(leaf.after(2), [0]);
    leaf.links[1].loss_ppm = Some(20_000);
    assert_eq!(leaf.after(4), [0]);
    leaf.links[1].loss_ppm = DEAD;
    assert_eq!([leaf.after(1), leaf.after(1), leaf.after(20)], [vec![], vec![1], vec![1]]);
}

#[test]
fn the_last_way_to_a_leaf_stays() {
    let mut leaf = Leaf::new(2);
    leaf.offers.push(vec![0, 1]);
    leaf.after(1);
    (leaf.offers[3], leaf.links[1].loss_ppm) = (vec![1], GRAY);
    assert_eq!(leaf.after(100), [0; 0]);
    leaf.offers[3] = vec![0, 1];
    assert_eq!(leaf.after(1), [1]);
}

#[test]
fn a_gray_uplink_goes_back_if_a_leaf_has_no_other_way() {
    let mut leaf = Leaf::new(2);
    leaf.offers.push(vec![0, 1]);
    leaf.links[1].loss_ppm = GRAY;
    assert_eq!(leaf.after(4), [1]);
    leaf.offers[3] = vec![1];
    assert!((0..400).all(|_| leaf.after(1).is_empty()));
}

#[test]
fn a_leaf_that_has_gone_for_good_costs_one_recall() {
    let mut leaf = Leaf::new(2);
    leaf.offers.push(vec![0, 1]);
    leaf.links[1].loss_ppm = GRAY;
    assert_eq!(leaf.after(4), [1]);
    leaf.offers[3].clear();
    assert_eq!(leaf.after(59), [0; 0]);
    leaf.after(2);
    assert!((0..400).all(|_| leaf.after(1) == [1]));
}

/// As when a spine is sick, and each leaf announces the subnets of its uplinks.
#[test]
fn a_route_that_vanishes_whenever_the_link_is_out_causes_ever_fewer_recalls() {
    let mut leaf = Leaf::new(2);
    leaf.offers.push(vec![0, 1]);
    leaf.links[1].loss_ppm = GRAY;
    let returns = (0..2400).filter(|_| {
        let was_out = !leaf.out().is_empty();
        leaf.offers[3] = if was_out { vec![] } else { vec![0, 1] };
        leaf.after(1).is_empty() && was_out
    });
    assert_eq!(returns.count(), 12, "in ten minutes");
}

#[test]
fn a_spine_takes_a_link_out_only_while_the_leaf_does() {
    let mut spine = Leaf::new(1);
    spine.links[0].loss_ppm = DEAD;
    assert_eq!(spine.after(4), [0; 0]);
    spine.links[0].is_out_there = true;
    assert_eq!(spine.after(4), [0]);
    assert!(spine.choice.chosen.is_empty());
    spine.links[0].is_out_there = false;
    assert_eq!(spine.after(1), [0; 0]);
}

#[test]
fn a_port_that_no_routing_daemon_uses_is_never_taken_out() {
    let mut host = Leaf::new(2);
    host.offers.clear();
    (host.links[0].loss_ppm, host.links[1].is_out_there) = (DEAD, true);
    assert_eq!(host.after(4), [0; 0]);
}
