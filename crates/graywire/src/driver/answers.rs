//! What a rank answers an operator.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock, Weak, mpsc};

use graywire_control::{
    ControlEndpoint, ControlSocket, DIRECTORY_PAGE, EventCounts, LinkUse, MONITOR_VARIABLE, Needs,
    NicPlace, Overview, Protection, Question, Vitals, describe_store,
};
use graywire_engine::{Detour, Snapshot};
use graywire_join::bootstrap::Bootstrap;
use graywire_join::directory::{Directory, Listing};
use graywire_os::cables::way_out;
use graywire_os::error::During;
use graywire_os::tuning::LINGER;
use graywire_watch::far_ends::far_ends;

use super::{Driver, Identity};
use crate::{Error, Settings, now};

/// The driver, once there is one. A rank answers before that, so that a job which never gathers
/// shows who is missing.
pub type DriverCell = Arc<OnceLock<Weak<Driver>>>;

pub fn open(
    control_socket: ControlSocket,
    settings: &Settings,
    bootstrap: &Bootstrap,
    interfaces: Vec<String>,
    driver_cell: DriverCell,
) -> Result<ControlEndpoint, Error> {
    let control_socket = control_socket.with_interfaces(&interfaces);
    let host = nix::unistd::gethostname().unwrap_or_default();
    let own = Vitals {
        rank: settings.rank,
        size: settings.size,
        host: host.to_string_lossy().into(),
        pid: std::process::id(),
        interfaces,
        far_ends: Default::default(),
        monitor: std::env::var(MONITOR_VARIABLE).ok().and_then(|text| text.parse().ok()),
        now: now(),
        snapshot: None,
        tally: EventCounts::default(),
    };
    let answer = move |question| match (driver_cell.get(), question) {
        (Some(driver), _) => driver.upgrade()?.answer(&own, question),
        (None, Question::Vitals) => postcard::to_allocvec(&own).ok(),
        // Once it has started, it obeys the drain as any later job does.
        (None, Question::Uses) if own.interfaces.len() > 1 => {
            postcard::to_allocvec(&Vec::<LinkUse>::new()).ok()
        }
        (None, Question::Uses) => postcard::to_allocvec(&LinkUse::all_needed(
            &own.interfaces,
            "it is starting with no other NIC",
        ))
        .ok(),
        (None, _) => None,
    };
    let store = describe_store(&bootstrap.store, bootstrap.access(settings));
    let (job, rank) = (settings.job.as_deref(), Some(settings.rank));
    control_socket
        .for_launch(&bootstrap.launch)
        .open(job, rank, bootstrap.key, store, answer)
        .during("listening for an operator")
}

impl Driver {
    /// The engine is held only for as long as it takes to copy its state.
    fn answer(&self, own: &Vitals, question: Question) -> Option<Vec<u8>> {
        match question {
            Question::Vitals => {
                let far_ends = far_ends();
                let (snapshot, tally) = self.vitals().ok()?;
                let tally = EventCounts { protection: Protection::own(), ..tally };
                let (faulty, excluded, exited) = Default::default();
                let snapshot = Some(Snapshot { faulty, excluded, exited, ..snapshot });
                postcard::to_allocvec(&Vitals {
                    now: now(),
                    snapshot,
                    tally,
                    far_ends,
                    ..own.clone()
                })
                .ok()
            }
            Question::Overview => postcard::to_allocvec(&self.overview()?).ok(),
            Question::Drain { link, drained, version } => {
                self.command(|engine, now| {
                    engine.drain(now, link, drained, engine.next_drain_version(link, version))
                })
                .ok()?;
                Some(Vec::new())
            }
            Question::Record => {
                let (report, written) = mpsc::channel();
                self.with_core(|core| core.recorder().write_then(move |it| drop(report.send(it))))
                    .ok()?;
                let stalled = |_| Err(io::Error::other("the directory does not answer"));
                let path = written.recv_timeout(LINGER).unwrap_or_else(stalled);
                let path = path.map_err(|error| error.to_string());
                postcard::to_allocvec(&path.map(|path| path.display().to_string())).ok()
            }
            Question::Keep { link } => {
                let keeper = self.with_core(|core| core.machine()?.keeper(link)).ok()?;
                let kept = keeper.map(|keep| keep().map_err(|it| it.to_string())).transpose();
                postcard::to_allocvec(&kept).ok()
            }
            Question::Directory { from } => {
                let page = self.with_core(|core| {
                    let listings = core.directory().0.range(from..).take(DIRECTORY_PAGE);
                    Directory(listings.map(|(&rank, it)| (rank, it.clone())).collect())
                });
                postcard::to_allocvec(&page.ok()?).ok()
            }
            Question::HandOver => postcard::to_allocvec(&graywire_os::supervisor::hand_over()).ok(),
            Question::Uses => postcard::to_allocvec(&self.uses()?).ok(),
            Question::Switches
            | Question::KeepThrough { .. }
            | Question::OtherJobs
            | Question::Siblings => None,
        }
    }

    /// A job on one machine sends nothing over its links, however many servers that poses as.
    fn uses(&self) -> Option<Vec<LinkUse>> {
        let here = graywire_net::interface::all();
        let is_here = |it: &Listing| here.iter().any(|own| own.address == it.control.ip());
        if self.with_core(|core| core.directory().0.values().all(is_here)).ok()? {
            return Some(Vec::new());
        }
        let (overview, Identity { layout, settings, .. }) = (self.overview()?, self.identity());
        let (needs, server) = (Needs::of(&overview), layout.server_of(settings.rank));
        let links = needs.servers.get(&server).filter(|_| needs.servers.len() > 1);
        let describe = |&link: &u32| {
            let NicPlace { owner, interface, .. } = overview.nics[link as usize];
            let host = self.with_core(|core| Some(core.directory().0.get(&owner)?.host.clone()));
            Some(LinkUse {
                interface: host.ok()??.cards.get(interface as usize)?.name.clone(),
                is_used: needs.uses(server, link),
                objection: needs.objection(&[link]),
                through: None,
            })
        };
        let mut uses = Vec::from_iter(links.into_iter().flatten().filter_map(describe));
        uses.extend(self.misrouted(&uses).unwrap_or_default());
        Some(uses)
    }

    /// The other interfaces by which the routing table sends to the rest of this rank's rail, while its
    /// own is among the `uses`. No drain of theirs would stop that.
    fn misrouted(&self, uses: &[LinkUse]) -> Option<Vec<LinkUse>> {
        let Identity { layout, settings: Settings { rank, .. }, unpinned, .. } = self.identity();
        let own = unpinned.as_ref()?;
        uses.iter().find(|it| it.interface == own.name && it.is_used)?;
        let others = (0..layout.servers()).filter(|&it| it != layout.server_of(*rank));
        let rail = others.map(|it| layout.members_of(it));
        let rail = Vec::from_iter(rail.map(|it| it[layout.place_of(*rank) % it.len()]));
        let addresses = self.with_core(|core| {
            Vec::from_iter(rail.iter().filter_map(|it| Some(core.directory().0.get(it)?.control)))
        });
        let ways = addresses.ok()?.into_iter().filter_map(|it| way_out(own.address, it.ip()));
        let describe = |interface: String| LinkUse {
            objection: Some(format!(
                "the routing table sends the payload of rank {rank}'s {} by {interface}; give \
                 each rank the same rail's NIC on every host, or add rules that route by source",
                own.name
            )),
            interface,
            is_used: true,
            through: Some(own.name.clone()),
        };
        let device = own.name.split(':').next();
        let ways = BTreeSet::from_iter(ways.filter(|it| Some(&it[..]) != device));
        Some(ways.into_iter().map(describe).collect())
    }

    fn overview(&self) -> Option<Overview> {
        let Snapshot { faulty, excluded, exited, .. } =
            self.inspect(|engine| engine.snapshot()).ok()?;
        let Identity { nics, settings, cross_rail, .. } = self.identity();
        Some(Overview {
            homes: (0..settings.size).map(|rank| nics.homes_of(rank)[0]).collect(),
            nics: (0..nics.nics().size()).map(|nic| NicPlace::of(nics, nic)).collect(),
            topology: settings.fabric.and_then(|attachment| attachment.network.fabric),
            faulty: faulty.into_iter().map(|(verdict, since)| (verdict, now() - since)).collect(),
            excluded,
            exited,
            left_out: self.command(|engine, _| engine.left_out()).ok()?,
            spreads: settings.policy.detour == Detour::Spread,
            cross_rail: *cross_rail,
            is_under_nccl: false,
        })
    }
}
