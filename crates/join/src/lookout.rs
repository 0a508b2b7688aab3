//! What a start looks for while it waits, since the others may be waiting elsewhere in the store.

use std::sync::mpsc::{RecvTimeoutError, channel};

use graywire_os::error::During;
use graywire_os::tuning::{LINGER, SHORT_PATIENCE};
use graywire_os::{Error, Process};
use graywire_settings::{ATTEMPT, PROGRAM, without_word};
use graywire_store::{Access, Client, Position};
use graywire_wire::Rank;

use crate::membership::RankInfo;
use crate::parts::{self, IS_CLOSED};
use crate::roster::ROSTER;
use crate::{Countdown, closing, decode, encode, entry_of, launches, tell_of_uninvited};

const DOING: &str = "looking for the other ranks";

/// A process that is starting, and where.
pub struct Lookout<'a> {
    pub store: &'a Client,
    pub address: &'a str,
    pub access: Access,
    pub launch: &'a str,
    pub rank: Rank,
    pub own: &'a RankInfo,
    pub countdown: Countdown,
}

impl Lookout<'_> {
    /// Runs `wait`, and looks around meanwhile. In a large job only the heads of the store's tree do.
    pub fn during<T>(&self, wait: impl FnOnce() -> T) -> T {
        let (waiting, ended) = channel::<()>();
        let look = move || {
            let (mut has_left, mut was_passed) = (false, false);
            while ended.recv_timeout(LINGER) == Err(RecvTimeoutError::Timeout) {
                if self.store.position() != Position::Relayed {
                    has_left = has_left || self.leave_last_job().is_ok();
                    // A store that is being refilled may have the later part, and not yet the rest.
                    let is_passed = self.is_passed().unwrap_or(false);
                    if is_passed && was_passed {
                        let _ = self.close();
                    }
                    was_passed = is_passed;
                }
            }
        };
        std::thread::scope(|scope| {
            let _ = std::thread::Builder::new().spawn_scoped(scope, look);
            let result = wait();
            drop(waiting);
            result
        })
    }

    /// The start does not end until a look has.
    fn glance(&self) -> Countdown {
        Countdown::start(SHORT_PATIENCE.min(self.countdown.rest()))
    }

    /// Whether the launch has gone on to a later part. A store that was emptied has lost the word
    /// that closed this one, and is given back only the list.
    fn is_passed(&self) -> Result<bool, Error> {
        let listed = closing::listed(self.store, self.launch, self.glance())?;
        Ok(listed.last().is_some_and(|it| parts::number(it) > parts::number(self.launch))
            && !closing::is_kept(self.store, self.launch, self.glance())?)
    }

    fn close(&self) -> Result<(), Error> {
        let no_roster = encode(&Err::<(), _>(IS_CLOSED))?;
        self.store.claim(ROSTER, &no_roster, self.glance().rest()).during(DOING).map(drop)
    }

    /// Tells the wrapper's last job that this rank will not come back. Its survivors would wait
    /// for as long as this process does, and so come to each later trial as this rank gave it up.
    fn leave_last_job(&self) -> Result<(), Error> {
        let Some(wrapper) = self.own.turn.wrapper else { return Ok(()) };
        let start = |it: &str| without_word(&without_word(&parts::whole(it), ATTEMPT), PROGRAM);
        let is_other = |it: &String| {
            start(it) == start(self.launch) && parts::whole(it) != parts::whole(self.launch)
        };
        let listed = launches::listed(self.store, self.glance().rest()).during(DOING)?;
        let Some(last) = listed.into_iter().rfind(is_other) else { return Ok(()) };
        let access = Access { attempt: Some(last), ..self.access.clone() };
        let job = launches::connect(self.address, access).during(DOING)?;
        let (mut next, mut holder) = (Process { rank: self.rank, incarnation: 0 }, None);
        let claim = |it| job.read_each([entry_of(it)], self.glance().rest());
        while let Some(claim) = claim(next).during(DOING)?.pop().flatten() {
            holder = decode::<RankInfo>(&claim, "", "").ok();
            next.incarnation += 1;
        }
        let is_last_run = |it: RankInfo| {
            it.turn.wrapper == Some(wrapper)
                && !it.task.is_same_process(self.own.task)
                && self.own.task.succeeds(it.task)
        };
        if holder.is_some_and(is_last_run) {
            closing::await_entry(&job, &tell_of_uninvited(&job, next), self.glance())?;
        }
        Ok(())
    }
}
