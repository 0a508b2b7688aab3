//! Which links a job cannot do without, and which it still sends on.

use std::collections::{BTreeMap, BTreeSet};

use graywire_engine::NicId;
use graywire_wire::{Symptom, VerdictSource};

use crate::Overview;

/// What an [`Overview`] says about that.
pub struct Needs {
    /// The NICs of each server that the job has not shrunk away.
    pub servers: BTreeMap<u32, Vec<NicId>>,
    /// The links that are out of service, or whose owners have exited.
    pub avoided: BTreeSet<NicId>,
    excluded: BTreeSet<NicId>,
    faulty: BTreeSet<NicId>,
    dead: BTreeSet<NicId>,
    /// The links that would be out of service with no drain.
    condemned: BTreeSet<NicId>,
    cross_rail: bool,
}

impl Needs {
    /// Those of the job of this `overview`.
    pub fn of(overview: &Overview) -> Self {
        let [exited, left_out] = [&overview.exited, &overview.left_out].map(BTreeSet::from_iter);
        let (mut servers, mut in_job) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        let excluded = BTreeSet::from_iter(overview.excluded.iter().copied());
        let mut avoided = excluded.clone();
        for (nic, place) in (0..).zip(&overview.nics) {
            servers.entry(place.server).or_default().push(nic);
            avoided.extend(exited.contains(&place.owner).then_some(nic));
            in_job.extend((!left_out.contains(&place.owner)).then_some(place.server));
        }
        let members = (0..).zip(&overview.homes).filter(|(rank, _)| !left_out.contains(rank));
        in_job.extend(members.filter_map(|it| Some(overview.nics.get(*it.1 as usize)?.server)));
        servers.retain(|server, _| in_job.contains(server));
        let faults = || overview.faulty.iter().filter_map(|(it, _)| Some((it.link, it.fault?)));
        let dead =
            faults().filter(|it| matches!(it.1.symptom, Symptom::Silent | Symptom::NoCarrier));
        let verdicts = overview.faulty.iter().filter(|it| it.0.judge != VerdictSource::Operator);
        let condemned = verdicts.map(|it| it.0.link).filter(|it| excluded.contains(it)).collect();
        Self {
            condemned,
            servers,
            avoided,
            excluded,
            faulty: faults().map(|it| it.0).collect(),
            dead: dead.map(|it| it.0).collect(),
            cross_rail: overview.cross_rail,
        }
    }

    /// Why the job cannot give up all these `links`, if it cannot. Ranks never give up a server's
    /// last link, nor the last rail between two servers if no route joins the rails. But a link
    /// that they have left already, for a third server's help, is not theirs to give up.
    pub fn objection(&self, links: &[NicId]) -> Option<String> {
        let is_spare = |nic: &NicId| {
            !links.contains(nic) && !self.faulty.contains(nic) && !self.avoided.contains(nic)
        };
        let is_given_up = |ends: &[NicId]| ends.iter().any(|it| links.contains(it));
        let mut touched = self.servers.iter().filter(|(_, nics)| is_given_up(nics));
        touched.find_map(|(&server, nics)| {
            if !nics.iter().any(is_spare) {
                return Some(format!("that would leave server {server} with no clean link"));
            }
            let is_lost_anyway =
                nics.iter().all(|it| !links.contains(it) || self.condemned.contains(it));
            let (other, _) = self.separate_rails(server).find(|(other, rails)| {
                rails.iter().any(|it| is_given_up(it))
                    && rails.iter().all(|it| is_given_up(it) || !self.is_working(it))
                    && !(is_lost_anyway && self.has_forwarder([server, *other], links))
            })?;
            Some(format!(
                "that would leave servers {server} and {other} with no clean rail in common"
            ))
        })
    }

    /// Whether the job may send payload on this link of this `server`.
    pub fn uses(&self, server: u32, link: NicId) -> bool {
        let is_alive = |ends: &[NicId; 2]| !ends.iter().any(|it| self.dead.contains(it));
        !self.excluded.contains(&link)
            || self.separate_rails(server).any(|(other, rails)| {
                !rails.iter().any(|it| self.is_working(it))
                    && rails.iter().any(|it| it[0] == link && is_alive(it))
                    && !self.has_forwarder([server, other], &[])
            })
    }

    /// Whether a third server has a working rail to both of this `pair`, without these `links`.
    /// Ranks prefer that to a link that is out of service.
    fn has_forwarder(&self, pair: [u32; 2], links: &[NicId]) -> bool {
        let is_clean = |it: &NicId| !links.contains(it) && !self.avoided.contains(it);
        let mut thirds = self.servers.iter().filter(|it| !pair.contains(it.0));
        thirds.any(|(_, theirs)| {
            let mut ends = pair.iter().filter_map(|it| self.servers.get(it));
            ends.all(|own| own.iter().zip(theirs).any(|it| is_clean(it.0) && is_clean(it.1)))
        })
    }

    /// A rank that has exited may be replaced, and others may share its NIC, so only verdicts count.
    fn is_working(&self, ends: &[NicId; 2]) -> bool {
        !ends.iter().any(|it| self.excluded.contains(it))
    }

    /// Each other server, with both ends of each rail to it. There are none if a route joins the rails.
    fn separate_rails(&self, server: u32) -> impl Iterator<Item = (u32, Vec<[NicId; 2]>)> {
        let ours = self.servers.get(&server).filter(|_| !self.cross_rail);
        let others = self.servers.iter().filter(move |it| *it.0 != server);
        others.filter_map(move |(&other, theirs)| {
            Some((other, ours?.iter().zip(theirs).map(|(&near, &far)| [near, far]).collect()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NicPlace;

    /// Three servers of two NICs, of which `s1.n1` is out of service.
    fn needs(cross_rail: bool, left_out: Vec<u32>) -> Needs {
        let nics = NicPlace::one_each(3, 2);
        Needs::of(&Overview {
            nics,
            excluded: vec![3],
            cross_rail,
            left_out,
            ..Overview::default()
        })
    }

    #[test]
    fn an_exit_neither_bars_a_drain_elsewhere_nor_frees_a_link() {
        let nics = NicPlace::one_each(3, 2);
        let needs = Needs::of(&Overview { nics, exited: vec![4, 5], ..Overview::default() });
        assert_eq!((needs.objection(&[1]), needs.uses(2, 5)), (None, true));
    }

    #[test]
    fn the_last_rail_between_two_servers_is_not_drained() {
        let error = needs(false, vec![]).objection(&[0]).unwrap();
        assert!(error.contains("servers 0 and 1"), "{error}");
        assert_eq!(needs(false, vec![]).objection(&[1, 3, 5]), None);
        assert_eq!(needs(true, vec![]).objection(&[0]), None);
        assert_eq!(needs(false, vec![2, 3]).objection(&[0]), None);
        needs(false, vec![2, 3]).objection(&[0, 5]).unwrap();
    }
}
