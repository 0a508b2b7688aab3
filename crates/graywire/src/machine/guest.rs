//! A process that shares the machine's words on its links, and has no engine and no duty: NCCL's plugin.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::sync::{Arc, mpsc};

use graywire_net::interface::Interface;
use graywire_os::inbox::{new_eventfd, ring};
use graywire_wire::{LinkFault, VerdictSource};
use nix::sys::timerfd::{ClockId, TimerFd, TimerFlags};

use super::device::{self, Device};
use super::election::{Election, News, Post};
use super::mesh::Mesh;
use super::word::{SOURCES, Word, Words};
use crate::driver::DriverInbox;

pub struct Guest {
    links: Vec<(Device, Words)>,
    orders: mpsc::Sender<(usize, News)>,
    eventfd: Arc<File>,
}

impl Guest {
    /// Joins the machine's ranks, if these `interfaces` are so many different devices. Their news comes to `inbox`.
    pub fn join(interfaces: &[Interface], inbox: Arc<DriverInbox>) -> io::Result<Option<Self>> {
        let devices = device::of(interfaces)?;
        if BTreeSet::from_iter(&devices).len() < interfaces.len() {
            return Ok(None);
        }
        let links = Vec::from_iter(devices.into_iter().map(|it| (it, Words::load(it))));
        let post = |&(device, words)| Post { device, claim: None, is_on_duty: false, words };
        let election = Election::new((0, std::process::id(), 0), links.iter().map(post).collect());
        // It has no duty to lose, so its lease is never set.
        let lease = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        let mesh = Mesh::listen(election, Arc::new(lease))?;
        let ((orders, received), eventfd) = (mpsc::channel(), Arc::new(new_eventfd()?));
        let (thread, bell) =
            (std::thread::Builder::new().name("graywire-duty".into()), eventfd.clone());
        thread.spawn(move || mesh.run(&received, bell, &inbox))?;
        Ok(Some(Self { links, orders, eventfd }))
    }

    /// What the machine's detector says of the link of this `index`, and what its operator does.
    pub fn words(
        &self,
        index: usize,
    ) -> impl Iterator<Item = (VerdictSource, u64, Option<LinkFault>)> + use<> {
        let words = SOURCES.into_iter().zip(self.links[index].1.0);
        words.map(|(source, it)| (source, it.version, it.fault))
    }

    /// Takes the machine's `news`, and returns the sources that have said something new.
    pub fn handle_news(
        &mut self,
        index: usize,
        news: News,
    ) -> Vec<(VerdictSource, u64, Option<LinkFault>)> {
        let earlier = Vec::from_iter(self.words(index));
        if let News::Words(words) = news {
            self.links[index].1.merge(words);
        }
        self.words(index).filter(|it| !earlier.contains(it)).collect()
    }

    /// Tells the machine what a source now says, under this `version` unless a later one is known.
    pub fn say(
        &mut self,
        index: usize,
        source: VerdictSource,
        version: u64,
        fault: Option<LinkFault>,
    ) {
        let words = &mut self.links[index].1;
        let Some(at) = SOURCES.iter().position(|&it| it == source) else { return };
        if words.0[at].fault != fault || version > words.0[at].version {
            words.0[at] =
                Word { version: version.max(words.0[at].version.saturating_add(1)), fault };
            let _ = self.orders.send((index, News::Words(*words)));
            ring(&self.eventfd);
        }
    }

    /// What writes down the machine's words on this link, and says whether they drain it. A disk may be slow.
    pub fn keeper(&self, index: usize) -> Option<impl FnOnce() -> io::Result<bool> + use<>> {
        let &(device, words) = self.links.get(index)?;
        Some(move || words.save(device).map(|()| words.0[1].fault.is_some()))
    }
}
