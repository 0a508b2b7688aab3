//! Keeps a router's traffic off faulty links, wherever it has a better way.
//!
//! A *detour* is a copy of a routing daemon's route, less some next hops, which the kernel prefers.
//! Where a route must keep a faulty way, as on a spine, the router *warns* its neighbours, who leave
//! it out on their way there. The daemons see none of this, so they always know every way, and a gray
//! link carries traffic again as soon as it is the last. `journal/uplinks-that-never-part.md` says why.
//!
//! All of it waits for the kernel's lock on networks, so it has a thread of its own.

mod choice;
mod keeper;
mod router;
mod warnings;

use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};

pub use self::choice::Link;
pub use self::router::Decision;
use self::router::Router;
pub use self::warnings::{Page, Warnings};
use crate::linux::routes::Notices;
use crate::linux::survey;

/// The longest between reviews while any link has a verdict, a warning or a silent neighbour.
const BUSY_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a look at the routes before their changes lead to another. It lets a daemon add
/// again a route that it has just deleted.
const LOOK_GAP: Duration = Duration::from_millis(20);

/// Passes a thread the latest value only, so that nothing piles up while that thread waits.
struct Mailbox<T> {
    value: Mutex<Option<T>>,
    /// Readable while a value waits.
    bell: EventFd,
}

impl<T> Mailbox<T> {
    fn new() -> io::Result<Arc<Self>> {
        let bell = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        Ok(Arc::new(Self { value: Mutex::new(None), bell }))
    }

    fn put(&self, value: T) {
        let _ = self.value.lock().map(|mut it| *it = Some(value));
        let _ = self.bell.write(1);
    }

    fn take(&self) -> Option<T> {
        let _ = self.bell.read();
        self.value.lock().ok()?.take()
    }
}

pub struct Uplinks {
    told: Vec<Link>,
    /// `None` ends the thread.
    links: Arc<Mailbox<Option<Vec<Link>>>>,
    decisions: Arc<Mailbox<Decision>>,
    thread: JoinHandle<()>,
}

impl Uplinks {
    pub fn start() -> io::Result<Self> {
        let (links, decisions, notices) = (Mailbox::new()?, Mailbox::new()?, Notices::open()?);
        let (news, outbox) = (links.clone(), decisions.clone());
        let thread = std::thread::Builder::new().name("uplinks".into());
        let thread = thread.spawn(move || serve(&news, &notices, &outbox))?;
        Ok(Self { told: Vec::new(), links, decisions, thread })
    }

    pub fn update(&mut self, links: impl ExactSizeIterator<Item = Link> + Clone) {
        if links.len() != self.told.len() || links.clone().zip(&self.told).any(|(a, b)| a != *b) {
            self.told = links.collect();
            self.links.put(Some(self.told.clone()));
        }
    }

    /// Readable while a decision waits.
    pub fn bell(&self) -> &EventFd {
        &self.decisions.bell
    }

    /// The latest, if there is a new one.
    pub fn poll_decision(&mut self) -> Option<Decision> {
        self.decisions.take()
    }

    /// Undoes all its changes.
    pub fn stop(self) {
        self.links.put(None);
        let _ = self.thread.join();
    }
}

fn serve(news: &Mailbox<Option<Vec<Link>>>, notices: &Notices, decisions: &Mailbox<Decision>) {
    let (mut router, mut links, mut told) = (Router::default(), Vec::<Link>::new(), None);
    // When the routes were last read, for as long as they are followed.
    let mut looked_at = None::<Instant>;
    loop {
        match news.take() {
            Some(None) => return router.review(&[], true, drop),
            Some(Some(latest)) => {
                let is_new = |it: &&Link| links.iter().all(|old| old.index != it.index);
                // An agent of c39960d5 has left it so, if it was killed with its shell.
                let left_out = latest.iter().filter(is_new).filter(|it| it.is_testing);
                left_out.for_each(|it| router::recall(it.index));
                links = latest;
            }
            None => {}
        }
        let is_busy =
            links.iter().any(|it| it.loss_ppm.is_some() || it.is_mute || !it.warnings.is_empty());
        if is_busy || looked_at.is_some() || told.is_none() || router.wants_a_look() {
            let age = looked_at.map_or(Duration::MAX, |it| it.elapsed());
            let is_due = age >= survey::INTERVAL || age >= LOOK_GAP && router.wants_a_look();
            let must_read = notices.take() || is_due;
            router.review(&links, must_read, |decision| {
                if told.replace(decision.clone()).as_ref() != Some(&decision) {
                    decisions.put(decision);
                }
            });
            looked_at = if must_read { Some(Instant::now()) } else { looked_at };
        }
        if is_busy {
            let _ = wait(&[&news.bell], LOOK_GAP)
                || router.is_in_doubt()
                || wait(&[&news.bell, notices], BUSY_INTERVAL);
        } else {
            looked_at = None;
            router.rest();
            wait(&[&news.bell], survey::INTERVAL);
        }
    }
}

/// Whether one of the sources became readable in that time.
fn wait(sources: &[&dyn AsFd], limit: Duration) -> bool {
    let mut polled =
        Vec::from_iter(sources.iter().map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)));
    ppoll(&mut polled, Some(limit.into()), None).is_ok_and(|ready| ready > 0)
}

#[cfg(test)]
mod tests;
