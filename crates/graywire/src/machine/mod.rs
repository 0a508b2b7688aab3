//! One detector for a machine: the ranks of all of one user's jobs in a network namespace share
//! the watching of their links, the verdicts on them, and their drains.
//!
//! For each link the [`election`] puts one rank's prober on duty. The others pass it the losses
//! that they see, and each tells its own job the machine's [`word`]. There is no daemon, so nothing
//! but the ranks can fail, and any of them can take over.

mod device;
#[doc(hidden)]
pub mod election;
mod guest;
mod mesh;
mod word;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use graywire_control::drain_version;
use graywire_engine::{Claim, Engine, NicId, NicMap};
use graywire_join::directory::Listing;
use graywire_net::interface::Interface;
use graywire_os::Process;
use graywire_os::inbox::new_eventfd;
use graywire_os::inbox::ring;
use graywire_wire::{DeviceMark, OrderVersion, Time, Verdict, VerdictSource};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use crate::driver::DriverInbox;
use crate::now;
pub use election::News;
use election::{Election, Post, TURN};
pub use guest::Guest;
use mesh::Mesh;
use word::{SOURCES, Word, Words};

/// One of the rank's links, as the election has last heard of it.
#[derive(Clone, Copy)]
struct Link {
    nic: NicId,
    claim: Option<Claim>,
    words: Words,
    /// What the job's orders call this device.
    mark: DeviceMark,
    /// Whether this rank speaks for the link in its job.
    is_own: bool,
    /// The machine's order, as this rank last repeated it to the job.
    echoed: Option<Word>,
}

/// This process, and two that have had its rank. The first process is all three.
pub struct Lineage {
    pub own: Listing,
    pub first: Listing,
    pub previous: Listing,
}

/// The driver's end. Dropping it ends the thread, and so hands this rank's duties on.
pub struct Machine {
    links: Vec<Link>,
    interfaces: Vec<Interface>,
    lease: Arc<TimerFd>,
    lease_until: Time,
    orders: Option<mpsc::Sender<(usize, News)>>,
    eventfd: Arc<File>,
}

impl Machine {
    /// Joins the machine's other ranks, if this one's `interfaces` are so many different devices.
    /// `job` stands for its job.
    pub fn join(
        engine: &mut Engine,
        (interfaces, lineage): (&[Interface], &Lineage),
        map: &NicMap,
        (job, own): (u64, Process),
        inbox: Arc<DriverInbox>,
    ) -> io::Result<Option<Self>> {
        let devices = device::of(interfaces)?;
        if BTreeSet::from_iter(&devices).len() < interfaces.len() {
            return Ok(None);
        }
        let ((orders, received), eventfd) = (mpsc::channel(), Arc::new(new_eventfd()?));
        let has_moved = |index| !lineage.own.shares_card(&lineage.previous, index);
        // The other ranks may know more than this one's files.
        let heard = if (0..devices.len()).any(has_moved) { mesh::posts_here() } else { Vec::new() };
        let lease = Arc::new(TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?);
        let mut machine = Self {
            links: Vec::new(),
            interfaces: interfaces.to_vec(),
            lease: lease.clone(),
            lease_until: Time::NEVER,
            orders: Some(orders),
            eventfd: eventfd.clone(),
        };
        let post = |(index, device)| {
            let (nic, mut words) = (engine.link_of(index), Words::load(device));
            for post in heard.iter().filter(|it| it.device == device) {
                words.merge(Words([post.words.0[0], Word::default()]));
            }
            if has_moved(index) {
                // What this machine says must replace what the job has from a predecessor's.
                words.0[0].version = words.0[0].version.max(drain_version());
            }
            let claim = engine.carrier(index).prober().and_then(|it| {
                it.begin_from(words.0[0].version, words.0[0].fault);
                it.claim(now())
            });
            let is_first = lineage.own.shares_card(&lineage.first, index);
            let mark = if is_first { DeviceMark::FIRST } else { DeviceMark::of(device) };
            machine.links.push(Link {
                nic,
                echoed: None,
                claim,
                words,
                mark,
                is_own: map.rank_of(nic) == own.rank,
            });
            machine.tell_job(now(), engine, index);
            Post { device, claim, is_on_duty: claim.is_some_and(|it| it.is_owner), words }
        };
        let posts = devices.into_iter().enumerate().map(post).collect();
        machine.flush(now(), engine);
        let mesh = Mesh::listen(Election::new((job, own.rank, own.incarnation), posts), lease)?;
        let thread = std::thread::Builder::new().name("graywire-duty".into());
        thread.spawn(move || mesh.run(&received, eventfd, &inbox))?;
        Ok(Some(machine))
    }

    /// Takes what the election says of the link of this `index`.
    pub fn handle_news(&mut self, now: Time, engine: &mut Engine, index: usize, news: News) {
        let carrier = engine.carrier(index);
        match news {
            News::Duty(is_on_duty) => carrier.set_duty(now, is_on_duty),
            News::Clues(clues) => _ = carrier.prober().map(|it| it.handle_clues(now, clues)),
            News::Spare(cores) => {
                for index in 0..self.links.len() {
                    _ = engine.carrier(index).prober().map(|it| it.handle_spare_cores(now, cores));
                }
            }
            News::Words(words) if self.links[index].words.merge(words) => {
                self.tell_job(now, engine, index);
            }
            News::Words(_) | News::Claim(_) | News::Late => {}
        }
    }

    /// Takes each verdict that the job hears. It is either news to the machine, or out of date.
    pub fn handle_verdict(&mut self, now: Time, engine: &mut Engine, verdict: Verdict) {
        let Verdict { link, judge, version, fault } = verdict;
        let index = self.links.iter().position(|it| it.nic == link);
        let Some((index, source)) = index.zip(SOURCES.iter().position(|&it| it == judge)) else {
            return;
        };
        let (Link { mut words, mark, .. }, order) = (self.links[index], OrderVersion(version));
        if judge != VerdictSource::Operator {
            words.0[source] = Word { version, fault };
        } else if order.mark() == mark && !order.is_echo() {
            words.0[source] = Word { version: order.micros(), fault };
        }
        if self.links[index].words.merge(words) {
            self.order(index, News::Words(self.links[index].words));
        }
        self.tell_job(now, engine, index);
    }

    /// What writes down the machine's words on this link, and says whether they drain it. A disk may be slow.
    pub fn keeper(&self, nic: NicId) -> Option<impl FnOnce() -> io::Result<bool> + use<>> {
        let index = self.links.iter().position(|it| it.nic == nic)?;
        let (words, interface) = (self.links[index].words, self.interfaces[index].clone());
        Some(move || {
            // The card may have been replaced since the start, and the order is for this one.
            device::of(&[interface])?.into_iter().try_for_each(|it| words.save(it))?;
            Ok(words.0[1].fault.is_some())
        })
    }

    /// Passes on what the probers have for the election, and renews their lease. Each turn calls
    /// it.
    pub fn flush(&mut self, now: Time, engine: &mut Engine) {
        let mut overdue_at = Time::NEVER;
        for index in 0..self.links.len() {
            let Some(prober) = engine.carrier(index).prober() else { continue };
            overdue_at = overdue_at.min(prober.overdue_at(now));
            if let Some(claim) = prober.poll_claim(now)
                && self.links[index].claim.replace(claim) != Some(claim)
            {
                self.order(index, News::Claim(claim));
            }
            if let Some(clues) = prober.poll_clues(now) {
                self.order(index, News::Clues(clues));
            }
        }
        // A busy rank need not set the timer in every turn.
        if overdue_at > self.lease_until || self.lease_until - overdue_at > TURN {
            self.renew_lease(overdue_at + TURN / 4);
        }
    }

    fn renew_lease(&mut self, until: Time) {
        let end = Expiration::OneShot(Duration::from_nanos(until.0).into());
        let _ = self.lease.set(end, TimerSetTimeFlags::TFD_TIMER_ABSTIME);
        if std::mem::replace(&mut self.lease_until, until) <= now() {
            self.order(0, News::Late);
        }
    }

    /// A job that probes nothing could never end a hold-down, so it takes only drains.
    fn tell_job(&mut self, now: Time, engine: &mut Engine, index: usize) {
        let Link { nic: link, claim, words: Words([verdict, order]), mark, is_own, echoed, .. } =
            self.links[index];
        let Word { version, fault } = verdict;
        if let Some(prober) = engine.carrier(index).prober() {
            prober.adopt(version, fault);
        }
        if claim.is_some() {
            let judge = VerdictSource::Host;
            engine.handle_machine_verdict(now, Verdict { link, judge, version, fault });
        }
        let (Word { version: micros, fault }, last) = (order, engine.last_order(link));
        if last.mark() == mark && !last.is_echo() {
            let (judge, OrderVersion(version)) =
                (VerdictSource::Operator, OrderVersion::new(micros, mark));
            engine.handle_machine_verdict(now, Verdict { link, judge, version, fault });
        } else if is_own && (last.mark() != mark || echoed != Some(order)) {
            // The job's orders are for another device until it hears of this one.
            engine.drain(now, link, fault.is_some(), last.overridden(micros, mark).as_echo().0);
            self.links[index].echoed = Some(order);
        }
    }

    fn order(&self, index: usize, news: News) {
        self.orders.iter().for_each(|it| _ = it.send((index, news.clone())));
        ring(&self.eventfd);
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.orders = None;
        ring(&self.eventfd);
    }
}
