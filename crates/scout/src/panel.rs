//! Who may bear witness for a link.
//!
//! The best witnesses share nothing with this NIC but its link and its leaf: those at the same place
//! in the other servers of its leaf group. A gray uplink or spine then never enters the evidence.
//! Others stand in when those are too few, sick or silent. No rank of the same server will do, since a
//! kernel would hand it the probes without using the link.

use graywire_plan::Layout;
use graywire_wire::{Rank, Time};

use crate::cadence::Cadence;
use crate::witness::Witness;

/// How many witnesses are probed at a time.
pub(crate) const JURY: usize = 3;
/// How many are known of each kind: near, far on the same rail, and on other rails.
const EACH_KIND: usize = 4;

/// The witnesses for `rank`, best first.
pub(crate) fn witnesses(layout: &Layout, rank: Rank, cross_rail: bool) -> Vec<Witness> {
    let (home, place) = (layout.server_of(rank), layout.place_of(rank));
    // Starting from the next server gives every NIC the same number of askers.
    let others = || (1..layout.servers()).map(|step| (home + step) % layout.servers());
    let is_near = |server: &u32| layout.leaf_group_of(*server) == layout.leaf_group_of(home);
    let on_rail = |server| layout.members_of(server).get(place).copied();
    let off_rail = |server| {
        let members = layout.members_of(server);
        let places = (1..=members.len()).map(move |step| (place + step) % members.len());
        places.filter(|&other| cross_rail && other != place).map(|other| members[other])
    };
    let near = others().filter(is_near).filter_map(on_rail).take(EACH_KIND);
    let far = others().filter(|it| !is_near(it)).filter_map(on_rail).take(EACH_KIND);
    let across = others().flat_map(off_rail).take(EACH_KIND);
    near.chain(far).chain(across).map(Witness::new).collect()
}

/// The indices of the witnesses to probe now.
///
/// A sick witness could get a healthy link convicted, so one serves only a link that is already out,
/// and `desperate` for anyone to clear it.
pub(crate) fn jury(
    now: Time,
    cadence: &Cadence,
    witnesses: &[Witness],
    desperate: bool,
) -> Vec<usize> {
    let answering = |excluded: bool| {
        (0..witnesses.len()).filter(move |&index| {
            witnesses[index].excluded == excluded && !witnesses[index].is_mute(now, cadence)
        })
    };
    answering(false).chain(answering(true).filter(|_| desperate)).take(JURY).collect()
}
