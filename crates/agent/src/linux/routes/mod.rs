//! The routes that a routing daemon has put in the kernel, the agent's detours from them, and the
//! operational state of a port.

mod format;
mod socket;

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::rc::Rc;

pub use self::format::{DETOUR_METRIC, Destination, exercise};
use self::format::{DETOUR_PROTOCOL, OLD_DETOUR_PROTOCOL};
use self::format::{Head, OBJECT_HEADER_BYTES, Objects, Origin, Paths, ROUTE_HEADER_BYTES};
pub use self::socket::Notices;

const RTM_GETNEXTHOP: u16 = 106;

/// A route that was learnt by BGP, OSPF or IS-IS, and that the kernel uses if it has no detour.
#[derive(Clone, Copy, Debug)]
pub struct Route<'a> {
    pub destination: Destination,
    /// The interface of each next hop, in order and once each.
    pub ports: &'a [u32],
}

/// For each destination that needs a detour, the ports that it keeps.
pub type Detours = BTreeMap<Destination, Rc<[u32]>>;

/// The route to a destination that has the least metric, but for a detour.
struct Best {
    metric: u32,
    /// If it was learnt.
    paths: Option<Rc<Paths>>,
    /// Whether the last look has missed it.
    is_missed: bool,
}

/// The kernel's routes. Each takes some tens of bytes, since those with the same next hops share them.
#[derive(Default)]
pub struct Table {
    routes: BTreeMap<Destination, Best>,
    /// The detours that the kernel has.
    detours: BTreeMap<Destination, Rc<Paths>>,
    /// Those that an agent of c39960d5 has left.
    inherited: Vec<Destination>,
    /// The route that each was copied from.
    copied: BTreeMap<Destination, Rc<Paths>>,
}

impl Table {
    /// Looks again. A list is no snapshot, and a daemon may change a route by deleting and adding it.
    /// So a route has gone only once two looks in a row have missed it.
    ///
    /// It calls `progress` for each route, as `set_detours` does for each change.
    pub fn read(&mut self, mut progress: impl FnMut()) -> io::Result<()> {
        let mut objects = Objects::new();
        let listed = socket::list(RTM_GETNEXTHOP, &[0; OBJECT_HEADER_BYTES], |body| {
            objects.extend(format::object_id(body).map(|id| (id, body.into())));
        });
        match listed {
            // Linux has had such objects since 5.3.
            Err(error) if error.raw_os_error() == Some(libc::EOPNOTSUPP) => {}
            other => other?,
        }
        let mut distinct = HashSet::<Rc<Paths>>::new();
        let mut share = |body: &[u8]| {
            let paths = Paths::parse(body, &objects)?;
            let shared = distinct.get(&paths).cloned().unwrap_or_else(|| Rc::new(paths));
            distinct.insert(shared.clone());
            Some(shared)
        };
        let (mut routes, mut detours) = (BTreeMap::<_, Best>::new(), BTreeMap::new());
        self.inherited.clear();
        socket::list(libc::RTM_GETROUTE, &[0; ROUTE_HEADER_BYTES], |body| {
            progress();
            let Some(Head { destination, metric, origin }) = format::head(body) else { return };
            if origin == Origin::Detour {
                detours.insert(destination, share(body).unwrap_or_default());
            } else if origin == Origin::OldDetour {
                self.inherited.push(destination);
            } else if routes.get(&destination).is_none_or(|it| metric < it.metric) {
                let paths = (origin == Origin::Learnt).then(|| share(body)).flatten();
                routes.insert(destination, Best { metric, paths, is_missed: false });
            }
        })?;
        for (destination, old) in std::mem::take(&mut self.routes) {
            if old.paths.is_some() && !old.is_missed {
                routes.entry(destination).or_insert(Best { is_missed: true, ..old });
            }
        }
        (self.routes, self.detours) = (routes, detours);
        Ok(())
    }

    /// Whether a route awaits its second look.
    pub fn is_in_doubt(&self) -> bool {
        self.routes.values().any(|it| it.is_missed)
    }

    pub fn learnt(&self) -> impl Iterator<Item = Route<'_>> + Clone {
        self.routes.iter().filter_map(|(&destination, it)| {
            Some(Route { destination, ports: &it.paths.as_ref()?.ports })
        })
    }

    /// Leaves the kernel with the `wanted` detours and no other, or else fails. If it refuses to add
    /// some, they are left out, and one of the reasons is returned.
    pub fn set_detours(
        &mut self,
        wanted: &Detours,
        mut progress: impl FnMut(),
    ) -> io::Result<Option<io::Error>> {
        let (mut copied, mut changes) = (BTreeMap::new(), Vec::new());
        for (to, ports) in wanted {
            let route = self.routes.get(to).filter(|it| it.metric > DETOUR_METRIC);
            let Some(paths) = route.and_then(|it| it.paths.as_ref()) else { continue };
            let is_there = self.detours.get(to).is_some_and(|it| it.ports == **ports);
            if !is_there || self.copied.get(to) != Some(paths) {
                changes.push((*to, (&**paths, &**ports)));
            }
            copied.insert(*to, paths.clone());
        }
        let additions = changes
            .iter()
            .inspect(|_| progress())
            .map(|&(to, by)| format::detour(to, DETOUR_PROTOCOL, Some(by)));
        let (flags, mut refusal) = (libc::NLM_F_CREATE | libc::NLM_F_REPLACE, None);
        for (at, error) in socket::change(libc::RTM_NEWROUTE, flags, additions)? {
            copied.remove(&changes[at].0);
            refusal = Some(error);
        }
        let earlier = std::mem::replace(&mut self.copied, copied);
        let unlisted = earlier.keys().filter(|it| !self.detours.contains_key(it));
        let stale = self.detours.keys().chain(unlisted).filter(|it| !self.copied.contains_key(it));
        let inherited = self.inherited.drain(..).map(|to| (to, OLD_DETOUR_PROTOCOL));
        let stale = stale.map(|to| (*to, DETOUR_PROTOCOL)).chain(inherited);
        let removals =
            stale.inspect(|_| progress()).map(|(to, protocol)| format::detour(to, protocol, None));
        let mut errors =
            socket::change(libc::RTM_DELROUTE, 0, removals)?.into_iter().map(|it| it.1);
        errors.find(|it| it.raw_os_error() != Some(libc::ESRCH)).map_or(Ok(refusal), Err)
    }
}

/// Takes a port from RFC 2863's state of `testing` to `up`. A port with no carrier stays as it is.
pub fn end_testing(index: u32) -> io::Result<()> {
    let mut link = [0, index, 0, 0].map(u32::to_ne_bytes).concat();
    format::put(&mut link, libc::IFLA_OPERSTATE, &[libc::IF_OPER_UP as u8]);
    let mut refusals = socket::change(libc::RTM_SETLINK, 0, std::iter::once(link))?;
    refusals.pop().map_or(Ok(()), |(_, error)| Err(error))
}

#[cfg(test)]
mod tests;
