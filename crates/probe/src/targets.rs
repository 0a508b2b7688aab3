//! Who may reflect probes for a link. This is Boolean network tomography (Duffield, 2006): a fault that shows on
//! several paths lies on the link that they share.
//!
//! The best reflector is a *loopback*: the leaf itself, which sends back a probe that this NIC addresses to
//! itself. That crosses this link and nothing else. A kernel's socket cannot send such a frame.
//!
//! The next best share nothing with this NIC but its link and its leaf: those at the same place in the
//! other servers of its leaf group. A gray uplink or spine then never enters the evidence. Others stand
//! in when those are too few, faulty or silent. No rank of the same server will do, since a kernel would
//! hand it the probes without using the link.
//!
//! Without a loopback the leaves are not known, and the reflectors must not all be behind one that is faulty. So
//! they are the servers on both sides of this one, and then others from all over the job.

use std::collections::BTreeSet;

use graywire_topology::{EndpointId, Layout, NicId, NicMap};
use graywire_wire::{Direction, Rank};

use crate::session::{Location, Session};
use crate::signal::{SMALL_DOWN, Size, WAYS};

/// The most reflectors that one test hears.
pub(crate) const TARGETS: usize = 3;
/// How many are known of each kind: near, far on the same rail, and on other rails.
pub(crate) const EACH_KIND: usize = 4;

/// Where a NIC's frames can go.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reachability {
    /// To NICs at other places in their servers.
    pub cross_rail: bool,
    /// Wherever their headers say: to the leaf and back, or by way of any spine.
    pub steered: bool,
}

/// Whose silence is listened to.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Scope {
    #[default]
    Everybody,
    BeyondTheLeaf,
}

impl Scope {
    pub fn includes(self, location: Location) -> bool {
        self == Self::Everybody || location == Location::Beyond
    }
}

/// The NIC of an endpoint that a frame or a signal names, if the job has such a one.
pub(crate) fn nic_of(map: &NicMap, endpoint: EndpointId) -> Option<NicId> {
    (endpoint < map.endpoints()).then(|| map.nic_of(endpoint))
}

/// A session with each of the reflectors for `rank`, best first.
pub(crate) fn sessions(
    layout: &Layout,
    rank: Rank,
    reach: Reachability,
    queues_mark: bool,
) -> Vec<Session> {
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
        (step <= members.len() && other != place).then(|| members[other])
    };
    // With a loopback to judge the link, what is left to find out lies beyond the leaf.
    let stand_ins = || others(!reach.steered).chain(others(reach.steered));
    let across = (1..=EACH_KIND)
        .flat_map(|step| stand_ins().take(TARGETS - 1).filter_map(move |it| off_rail(it, step)));
    let same_rail: Vec<_> = match reach.steered {
        true => [true, false]
            .into_iter()
            .flat_map(|near| others(near).filter_map(on_rail).take(EACH_KIND))
            .collect(),
        false => spread(layout, rank).take(EACH_KIND).collect(),
    };
    let loopback = (reach.steered && layout.servers() > 1).then_some(rank);
    let reflector = |nic| {
        let server = layout.server_of(nic);
        let location = match (nic == rank, is_near(server)) {
            (true, _) => Location::Loopback,
            (_, true) => Location::Near,
            (_, false) => Location::Beyond,
        };
        Session::new(nic, server, location, queues_mark)
    };
    let mut sessions: Vec<_> = loopback.into_iter().chain(same_rail).map(reflector).collect();
    // On a short rail, one dead link and one paused rank leave two ends that hear nobody. Other rails may be
    // reachable though their addresses do not show it, which an echo that comes in by this NIC proves.
    // On a long one, all of the reflectors may be behind one dead uplink.
    let is_long = sessions.len() >= TARGETS;
    if reach.cross_rail || !reach.steered && !sessions.is_empty() {
        sessions.extend(across.take(EACH_KIND).map(reflector).map(|mut session| {
            session.is_last_resort = !reach.cross_rail;
            session.is_bystander = session.is_last_resort && is_long;
            session
        }));
    }
    sessions
}

/// The other NICs of `rank`'s rail: those of the next two servers and the one before, and then those a half, a
/// quarter, three quarters and so on of the way round the job.
///
/// Whether servers fill one leaf after another or take the leaves in turn, no other leaf has all of the first three.
fn spread(layout: &Layout, rank: Rank) -> impl Iterator<Item = Rank> {
    let (home, place, servers) = (layout.server_of(rank), layout.place_of(rank), layout.servers());
    let halving = (1..servers.next_power_of_two())
        .map(move |it| ((u64::from(it.reverse_bits()) * u64::from(servers)) >> 32) as u32);
    let mut seen = BTreeSet::from([home]);
    ([1, 2, servers - 1].into_iter().chain(halving))
        .map(move |step| (home + step) % servers)
        .filter(move |&server| seen.insert(server))
        .filter_map(move |server| layout.members_of(server).get(place).copied())
}

/// Another reflector for `rank`, if so many of its own are `excluded` that a test would be short of one.
pub(crate) fn replacement(
    layout: &Layout,
    rank: Rank,
    sessions: &[Session],
    excluded: &BTreeSet<Rank>,
    queues_mark: bool,
) -> Option<Session> {
    let on_rail = |it: &&Session| layout.place_of(it.nic) == layout.place_of(rank);
    if sessions.iter().filter(on_rail).filter(|it| !it.is_excluded).count() >= TARGETS {
        return None;
    }
    let is_new = |nic: &Rank| !excluded.contains(nic) && sessions.iter().all(|it| it.nic != *nic);
    let nic = spread(layout, rank).find(is_new)?;
    Some(Session::new(nic, layout.server_of(nic), Location::Beyond, queues_mark))
}

/// The indices of the reflectors to hear now; none, if those who answer could not say who is at fault.
///
/// A loopback is a target set by itself. Otherwise whatever hinders a server would speak through all of its
/// NICs, so the targets come from different servers. One server, or one NIC, must do only where the job has
/// no other.
///
/// A faulty reflector could get a healthy link declared faulty, so one serves only a link that is already
/// out of service, or beside the last that is fit, whose own fault it can expose. A last resort may answer by another NIC,
/// so it can stand in only on the way up. On the way down, a [lone one](lone_one) must then clear itself.
fn witnesses(
    is_heard: &dyn Fn(usize) -> bool,
    all: &[Session],
    kind: usize,
    is_in_service: bool,
) -> Vec<usize> {
    let answering = |excluded: bool, last_resort: bool| {
        (0..all.len()).filter(move |&index| {
            let it = &all[index];
            (it.is_excluded, it.is_last_resort) == (excluded, last_resort)
                && !it.is_bystander
                && is_heard(index)
        })
    };
    if all.first().is_some_and(|it| it.location == Location::Loopback) {
        return answering(false, false).take_while(|&index| index == 0).collect();
    }
    if !is_in_service {
        return answering(false, false).chain(answering(true, false)).take(TARGETS).collect();
    }
    let has_choice = fit(all).any(|one| fit(all).any(|other| one.server != other.server));
    let mut seated = BTreeSet::new();
    let is_independent = |index: &usize| seated.insert(all[*index].server) || !has_choice;
    let stand_ins =
        answering(false, true).filter(|_| WAYS[kind % 2] == Direction::Up && has_choice);
    let mut targets: Vec<_> =
        answering(false, false).chain(stand_ins).filter(is_independent).take(TARGETS).collect();
    // Two links of one rail may well be faulty together, or behind one leaf.
    if targets.len() == TARGETS - 1 {
        targets.extend(answering(false, false).find(|it| !targets.contains(it)));
    }
    match targets[..] {
        [_] if fit(all).count() > 1 && kind != SMALL_DOWN => Vec::new(),
        [only] if fit(all).count() == 1 => {
            [only].into_iter().chain(answering(true, false)).take(TARGETS).collect()
        }
        _ => targets,
    }
}

/// The [`witnesses`] for a test of this `kind`, but for those that are too narrow for it.
pub(crate) fn for_a_test(
    is_heard: &dyn Fn(usize) -> bool,
    all: &[Session],
    kind: usize,
    is_in_service: bool,
) -> Vec<usize> {
    let targets = witnesses(is_heard, all, kind, is_in_service);
    let narrow = too_narrow(all, kind, targets.iter().copied());
    targets.into_iter().filter(|it| !narrow.contains(it)).collect()
}

/// Those of a test's `targets` that lose all of its large probes, though this link carries them to another.
pub(crate) fn too_narrow(
    all: &[Session],
    kind: usize,
    targets: impl Iterator<Item = usize> + Clone,
) -> Vec<usize> {
    let is_link_wide = Size::BOTH[kind / 2] == Size::Full
        && targets.clone().any(|it| all[it].width.carries(kind % 2));
    targets.filter(|&it| is_link_wide && all[it].loses_all_large()).collect()
}

fn fit(all: &[Session]) -> impl Iterator<Item = &Session> {
    all.iter().filter(|it| !it.is_excluded && !it.is_last_resort)
}

/// The only one of a test's `targets`, if the others that are fit do not answer. It may be the one that loses.
pub(crate) fn lone_one(
    all: &[Session],
    mut targets: impl Iterator<Item = usize>,
) -> Option<&Session> {
    let only = &all[targets.next().filter(|_| targets.next().is_none())?];
    (only.location != Location::Loopback && fit(all).any(|it| it.nic != only.nic)).then_some(only)
}
