//! Moves traffic at once, while the routing daemons take their tenth of a second.
//!
//! A *detour* is a copy of a daemon's route, less some next hops, which the kernel prefers. It lasts
//! until the daemon's own route has lost them too. A router leaves out the ports that it has taken
//! out. Where that leaves a destination with no next hop, as on a spine, it *warns* its neighbours,
//! who leave that router out on their way there.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::process::Child;
use std::time::Duration;

use super::Digest;
use super::choice::{ALL_PPM, Link};
use crate::linux::routes::{DETOUR_METRIC, Route, Table};
use crate::process::shell;

/// How long a warning outlasts its routes, and how often the keeper is replaced. FRR needs an eighth of it.
const SPAN: Duration = Duration::from_secs(1);
/// A detour hides all later changes to its route. So unless this is dismissed, it removes them all,
/// when the agent ends or has been paused for 2 s.
const KEEPER: &str = r#"trap '' HUP INT TERM; [ "$(timeout 2 cat)" ] && exit
for family in 4 6; do ip -$family route flush table all proto zebra metric "$0"; done"#;

/// The ports that a route should be left with, if those are fewer and there are any.
pub fn remaining(route: &Route, links: &[Link], out: &BTreeSet<u32>) -> Option<Vec<u32>> {
    let link = |port: &u32| links.iter().find(|it| it.index == *port);
    let is_warned = |it: &Link| it.warning.is_some_and(|it| it.contains(route.destination));
    let is_avoided = |port: &u32| out.contains(port) || link(port).is_some_and(is_warned);
    let is_dead = |port: &u32| link(port).is_some_and(|it| it.loss_ppm >= Some(ALL_PPM));
    let left = route.ports.iter().copied().filter(|it| !is_avoided(it) && !is_dead(it));
    route.ports.iter().any(is_avoided).then(|| Vec::from_iter(left)).filter(|it| !it.is_empty())
}

/// The destinations to which this router has lately given up its last way.
#[derive(Default)]
pub struct Warning {
    out: BTreeSet<u32>,
    standing: Option<(Digest, Duration)>,
}

impl Warning {
    /// Its own daemon drops those routes sooner than the neighbours' do, so they are remembered.
    pub fn review(
        &mut self,
        now: Duration,
        routes: &[Route],
        out: &BTreeSet<u32>,
    ) -> Option<Digest> {
        let before = std::mem::replace(&mut self.out, out.clone());
        self.standing.take_if(|(_, until)| now >= *until || !before.is_subset(out));
        let is_lost = |it: &&Route| it.ports.iter().all(|port| out.contains(port));
        for route in routes.iter().filter(is_lost).filter(|it| !it.ports.is_empty()) {
            let (digest, until) = self.standing.get_or_insert_default();
            digest.insert(route.destination);
            *until = now + SPAN;
        }
        self.standing.map(|(digest, _)| digest)
    }
}

/// While there are detours, the process that removes them if the agent cannot, and when it began.
#[derive(Default)]
pub struct Detours(Option<(Child, Duration)>);

impl Detours {
    /// Makes the kernel's detours those that are called for. That removes an earlier agent's too.
    pub fn review(
        &mut self,
        now: Duration,
        table: &Table,
        links: &[Link],
        out: &BTreeSet<u32>,
    ) -> io::Result<()> {
        let each = table.learnt.iter().map(|it| remaining(it, links, out));
        let wanted = Vec::from_iter(each);
        let is_needed = wanted.iter().any(Option::is_some);
        let old = self.0.take_if(|(_, since)| !is_needed || now >= *since + SPAN);
        let mut result = Ok(());
        if is_needed && self.0.is_none() {
            result = shell(KEEPER, &DETOUR_METRIC.to_string()).map(|it| self.0 = Some((it, now)));
        }
        let result = result.and_then(|()| table.set_detours(&wanted));
        if let Some((mut keeper, _)) = old {
            if let Some(mut input) = keeper.stdin.take().filter(|_| result.is_ok()) {
                let _ = input.write_all(b"dismissed");
            }
            let _ = keeper.wait();
        }
        result
    }

    pub fn are_any(&self) -> bool {
        self.0.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn route(subnet: u16, ports: &[u32]) -> Route {
        let address = Ipv4Addr::from_bits(10 << 24 | u32::from(subnet) << 8);
        Route { destination: (254, Some(address.into()), 24), ports: ports.into() }
    }

    fn uplinks() -> Vec<Link> {
        (0..3).map(|index| Link { index, has_carrier: true, ..Link::default() }).collect()
    }

    #[test]
    fn a_detour_leaves_out_what_is_out_but_never_leads_nowhere() {
        let (mut links, out) = (uplinks(), BTreeSet::from([0]));
        assert_eq!(remaining(&route(1, &[0, 1, 2]), &links, &out), Some(vec![1, 2]));
        assert_eq!(remaining(&route(1, &[1, 2]), &links, &out), None);
        assert_eq!(remaining(&route(1, &[0]), &links, &out), None);
        links[1].loss_ppm = Some(ALL_PPM);
        assert_eq!(remaining(&route(1, &[0, 1]), &links, &out), None);
    }

    #[test]
    fn a_spine_is_avoided_only_on_the_way_to_the_leaf_that_it_has_lost() {
        let spine = Vec::from_iter((0..4096).map(|it| route(it, &[u32::from(it / 32)])));
        let mut links = uplinks();
        links[2].warning = Warning::default().review(Duration::ZERO, &spine, &[5].into());
        let is_moved =
            |it: &u16| remaining(&route(*it, &[0, 1, 2]), &links, &[].into()) == Some(vec![0, 1]);
        assert!((160..192).all(|it| is_moved(&it)));
        assert!((0..4096).filter(is_moved).count() < 32 + 10);
    }

    #[test]
    fn a_warning_outlasts_its_routes_and_ends_in_time_or_with_the_port_s_return() {
        let (routes, out, soon) = ([route(1, &[7])], BTreeSet::from([7]), SPAN / 2);
        let mut warning = Warning::default();
        assert!(warning.review(Duration::ZERO, &routes, &out).is_some());
        assert!(warning.review(soon, &[], &out).is_some());
        assert!(warning.review(SPAN, &[], &out).is_none());

        let mut warning = Warning::default();
        assert!(warning.review(Duration::ZERO, &routes, &out).is_some());
        assert!(warning.review(soon, &routes, &[].into()).is_none());
    }
}
