//! From settings to a running engine.

use std::sync::Arc;
use std::time::Duration;

use graywire_engine::Detection;
use graywire_join::bootstrap::{Bootstrap, follow_to_loopback};
use graywire_join::{Countdown, Turn, parts};
use graywire_net::interface;
use graywire_os::Process;
use graywire_os::error::During;
use graywire_os::tuning::{LINGER, PATIENCE};
use graywire_settings::{Runs, Wrapper};
use graywire_sum::with_default_floats;

use super::answers::{self, DriverCell};
use super::assembly::Registration;
use super::map::Map;
use super::place::Place;
use super::ports::Ports;
use super::ring::{self, Ring};
use super::turns::Venue;
use super::{Driver, DriverInput, panics};
use crate::{Error, Settings};

impl Driver {
    /// The library's threads inherit the default floating-point mode, and not the caller's traps.
    pub fn start(settings: Settings, turn: Turn, timeout: Duration) -> Result<Arc<Self>, Error> {
        panics::install_hook();
        let (venue, has_key) = (Venue::of(&settings), settings.key.is_some());
        turn.runs.map_or(Ok(()), Runs::check)?;
        let driver =
            with_default_floats(|| Self::join_job(settings, turn, Countdown::start(timeout)));
        // A rank that then falls back on other settings is at the same start as the others.
        if let (Some(venue), Err(Error::Settings(_))) = (venue, &driver) {
            venue.repeat();
        }
        let driver = driver.inspect_err(|it| Wrapper::note_failure(&it.to_string()))?;
        if let (Some(venue), Some(launch)) = (venue, &driver.identity.settings.launch) {
            let weak = Arc::downgrade(&driver);
            let is_open = move || {
                weak.upgrade().is_some_and(|it| it.core.try_lock().is_none_or(|it| it.is_some()))
            };
            driver.venue.get_or_init(|| venue).enter(
                parts::number(launch),
                has_key,
                Box::new(is_open),
            );
        }
        Ok(driver)
    }

    fn join_job(
        mut settings: Settings,
        turn: Turn,
        countdown: Countdown,
    ) -> Result<Arc<Self>, Error> {
        if settings.fabric.is_none() && settings.policy.detection == Detection::Switch {
            settings.policy.detection = Detection::Host;
        }
        let origin = settings.origin.as_ref();
        let (start, restarts) = origin.map_or((None, None), |it| (it.start, it.restarts));
        let turn = Turn { start, restarts, ..turn };
        follow_to_loopback(&mut settings);
        let (wanted, mut given) = (settings.clone(), settings.clone());
        let (mut ports, control_socket) =
            countdown
                .within(move || Ports::open(&wanted, turn))
                .during("looking up the master and this machine's interfaces")??;
        settings.policy = ports.rank_info.policy;
        let (mut bootstrap, driver_cell) =
            (Bootstrap::find_after(turn, &settings, countdown)?, DriverCell::default());
        (settings.key, settings.store) = (Some(bootstrap.key), Some(bootstrap.store.clone()));
        settings.launch = Some(bootstrap.launch.clone());
        ports.provider.iter_mut().try_for_each(|it| it.admit(bootstrap.key, &mut ports.ofi))?;
        let interfaces = Vec::from_iter(ports.interfaces.iter().map(|own| own.name.clone()));
        let control =
            answers::open(control_socket, &settings, &bootstrap, interfaces, driver_cell.clone())?;
        let place = Place::take(
            &settings,
            &mut bootstrap,
            &ports.rank_info,
            ports.rails.clone(),
            countdown,
        )?;
        let Some(Place { own, ended, membership, store, inbox }) = place else {
            // An operator finds a rank by its launch. The `bootstrap` keeps the store meanwhile.
            drop((ports, control));
            given.launch = Some(bootstrap.launch.clone());
            given.origin.iter_mut().for_each(|it| it.is_named = true);
            return Self::join_job(given, turn, countdown);
        };
        let Settings { rank, fabric, .. } = settings;
        let map = match (&membership, fabric) {
            (Some(membership), _) => {
                let is_posing = ports.is_posing(membership, rank);
                let map = Map::of_membership(membership, (rank, &ports.rank_info), is_posing);
                if !is_posing
                    && (settings.interfaces.len() > 1 || ports.reaches_its_rail(&map, rank))
                {
                    ports.pin();
                }
                for contact in membership.contacts() {
                    interface::follow_peer(&mut ports.interfaces, &settings, &contact.nics);
                }
                map
            }
            (None, attachment) => Map::of_fabric(attachment, &ports.rank_info, rank)?,
        };
        let member = Registration {
            settings,
            own,
            ended,
            inbox,
            store: store.clone(),
            bootstrap,
            countdown,
        };
        let layout = map.nics.ranks().clone();
        let mut ring = Ring::new(rank, layout.clone());
        for (rank, contact) in (0..).zip(membership.iter().flat_map(|it| it.contacts())) {
            ring.meet(Process { rank, incarnation: 0 }, contact.liveness_addresses());
        }
        // The fabric's launcher has made a key for this run already, and its switches hold it.
        let secret = member.bootstrap.key;
        let run_key = membership.as_ref().map_or(secret, |it| it.run_key(secret));
        let driver = Arc::new(member.assemble(ports, map, ring, control, run_key)?);
        driver_cell.get_or_init(|| Arc::downgrade(&driver));
        let serving = driver.clone();
        let thread = std::thread::Builder::new().name("graywire".into());
        thread.spawn(move || serving.serve()).during("starting the engine's thread")?;

        // The engine is running by now, so that on the fabric its leaf hears from it meanwhile.
        if let Some(rank) =
            ring::successor(rank, &layout, 0..layout.size()).filter(|_| membership.is_none())
        {
            let first = Process { rank, incarnation: 0 };
            let contact = graywire_join::contact_of(&store, first, countdown.rest())
                .inspect_err(|_| driver.give_up())?;
            driver.inbox.post(DriverInput::Arrival(first, contact));
        }
        // This has the arrivals so far read first.
        let _ = driver.command(|_, _| ());
        // A server that has been left out may never answer, so this leaves time to join.
        driver.watch(&(0..layout.size()).collect(), PATIENCE.min(countdown.rest() / 2));
        // A join that fails leaves some time for the others to be told.
        let rest = countdown.rest();
        *driver.first_join_timeout.lock() = Some(rest - LINGER.min(rest / 10));
        Ok(driver)
    }
}
