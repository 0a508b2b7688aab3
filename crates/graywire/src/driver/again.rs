//! Begins a start again whose first join has shown that it took the wrong place.
//!
//! Either its job is in a later part of the store, or the store had gone back and gave it an
//! incarnation that was not free. Its caller has been given nothing yet, so it need not know.

use graywire_join::Countdown;
use graywire_os::tuning::{PATIENCE, POLL_INTERVAL};
use graywire_settings::Wrapper;
use graywire_wire::Rank;

use super::record::Record;
use super::turns::Job;
use crate::communicator::Start;
use crate::{Communicator, Error, Settings};

impl Job for Record {
    fn ends_in_error(&self) -> Option<bool> {
        self.has_joined().then(|| self.has_errors())
    }

    fn last_join(&self) -> Option<u64> {
        self.last_join()
    }
}

impl Communicator {
    /// Connects and joins, within one join timeout.
    pub(crate) fn connect_and_join(settings: Settings) -> Result<Self, Error> {
        let mut timeout = settings.join_timeout;
        loop {
            let world = Self::take_place(settings.clone(), timeout, Start::Whole)?;
            let Err(error) = world.recover() else {
                Wrapper::note_job();
                return Ok(world);
            };
            let rest = world.time_to_start_again();
            world.give_up();
            timeout = rest.ok_or(error)?.rest();
        }
    }

    /// For bindings: ends the joins that wait for this `rank` of the job, on all ranks. A
    /// [process that is uninvited](graywire_join::Turn::is_uninvited_after) has it.
    #[doc(hidden)]
    pub fn tell_of_uninvited(&self, rank: Rank) {
        // A process that has left waits for nobody.
        let _ = self.driver().with_core(|core| core.tell_of_uninvited(rank));
    }

    /// For bindings, after a first join that has failed: the start's timeout, if it must begin again.
    #[doc(hidden)]
    pub fn time_to_start_again(&self) -> Option<Countdown> {
        let driver = self.driver();
        let patience = Countdown::start(PATIENCE.min(driver.start.rest() / 2));
        loop {
            match driver.with_core(|core| core.must_start_again()).ok()? {
                None if patience.check().is_ok() => std::thread::sleep(POLL_INTERVAL),
                Some(true) => break,
                _ => return None,
            }
        }
        driver.venue.get().into_iter().for_each(|it| it.repeat());
        Some(driver.start)
    }
}
