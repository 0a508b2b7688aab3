//! Who may bear witness for a link.
//!
//! The best witness is a *mirror*: the leaf itself, which sends back a probe that this NIC addresses to
//! itself. That crosses this link and nothing else. A kernel's socket cannot send such a frame.
//!
//! The next best share nothing with this NIC but its link and its leaf: those at the same place in the
//! other servers of its leaf group. A gray uplink or spine then never enters the evidence. Others stand
//! in when those are too few, sick or silent. No rank of the same server will do, since a kernel would
//! hand it the probes without using the link.

use std::collections::BTreeSet;

use graywire_plan::Layout;
use graywire_wire::{Rank, Time};

use crate::cadence::Cadence;
use crate::witness::{Vantage, Witness};

/// The most witnesses that one trial hears.
pub(crate) const JURY: usize = 3;
/// How many are known of each kind: near, far on the same rail, and on other rails.
const EACH_KIND: usize = 4;

/// Where a NIC's frames can go.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reach {
    /// To NICs at other places in their servers.
    pub cross_rail: bool,
    /// Wherever their headers say: to the leaf and back, or by way of any spine.
    pub steered: bool,
}

/// The witnesses for `rank`, best first.
pub(crate) fn witnesses(layout: &Layout, rank: Rank, reach: Reach) -> Vec<Witness> {
    let (home, place) = (layout.server_of(rank), layout.place_of(rank));
    let is_near = |server: u32| layout.leaf_group_of(server) == layout.leaf_group_of(home);
    // Starting from the next server gives every NIC the same number of askers.
    let others = |near: bool| {
        let servers = (1..layout.servers()).map(|step| (home + step) % layout.servers());
        servers.filter(move |&server| is_near(server) == near)
    };
    let on_rail = |server| layout.members_of(server).get(place).copied();
    let off_rail = |server, step: usize| {
        let members = layout.members_of(server);
        let other = (place + step) % members.len();
        (reach.cross_rail && step <= members.len() && other != place).then(|| members[other])
    };
    // With a mirror to judge the link, what is left to find out lies beyond the leaf.
    let stand_ins = || others(!reach.steered).chain(others(reach.steered));
    let across = (1..=EACH_KIND)
        .flat_map(|step| stand_ins().take(JURY - 1).filter_map(move |it| off_rail(it, step)));
    let [near, far] = [true, false].map(|near| others(near).filter_map(on_rail).take(EACH_KIND));
    let mirror = (reach.steered && layout.servers() > 1).then_some(rank);
    let witness = |nic| {
        let server = layout.server_of(nic);
        let vantage = match (nic == rank, is_near(server)) {
            (true, _) => Vantage::Mirror,
            (_, true) => Vantage::Near,
            (_, false) => Vantage::Beyond,
        };
        Witness::new(nic, server, vantage)
    };
    mirror.into_iter().chain(near).chain(far).chain(across.take(EACH_KIND)).map(witness).collect()
}

/// The indices of the witnesses to hear now; none, if those who answer could not say who is at fault.
///
/// A mirror is a jury by itself. Otherwise whatever ails a server would speak through all of its NICs,
/// so the jurors come from different servers. One server, or one NIC, must do only where the job has no
/// other.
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
    if witnesses.first().is_some_and(|it| it.vantage == Vantage::Mirror) {
        return answering(false).take_while(|&index| index == 0).collect();
    }
    if desperate {
        return answering(false).chain(answering(true)).take(JURY).collect();
    }
    let fit = || witnesses.iter().filter(|it| !it.excluded);
    let has_choice = fit().any(|one| fit().any(|other| one.server != other.server));
    let mut seated = BTreeSet::new();
    let is_independent = |index: &usize| seated.insert(witnesses[*index].server) || !has_choice;
    let jury: Vec<_> = answering(false).filter(is_independent).take(JURY).collect();
    if jury.len() >= fit().count().min(2) { jury } else { Vec::new() }
}
