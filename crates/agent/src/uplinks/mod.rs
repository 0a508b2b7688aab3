//! Takes a router's faulty uplinks out of ECMP, and puts them back.
//!
//! A port that is taken out is given the operational state `testing` (RFC 2863). It still carries
//! the agent's frames, but the routing daemon treats it as down: it rewrites the kernel's next-hop
//! groups, and withdraws its routes, so that other switches stop sending this way too. To edit the
//! groups here would do neither for long (`journal/uplinks.md`). Until the daemons have done
//! so, `detours` carry the traffic.
//!
//! All of it waits for the kernel's lock on networks, so it has a thread of its own.

mod choice;
mod detours;
mod digest;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::process::Child;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use nix::sys::eventfd::{EfdFlags, EventFd};

use self::choice::Choice;
pub use self::choice::Link;
use self::detours::{Detours, Warning};
pub use self::digest::Digest;
use crate::linux::routes::Table;
use crate::linux::{routes, survey};
use crate::log;
use crate::process::shell;

/// How often the routes are read while any link has a verdict against it.
const BUSY_INTERVAL: Duration = Duration::from_millis(250);
/// Waits for its input to close, which the kernel sees to however the agent ends.
const KEEPER: &str = r#"trap '' HUP INT TERM; read -r _; exec ip link set dev "$0" state up"#;

/// What this agent has decided, which its neighbours must be told.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Decision {
    /// The interfaces that are out by its own choice.
    pub chosen: BTreeSet<u32>,
    pub warning: Option<Digest>,
}

pub struct Uplinks {
    told: Vec<Link>,
    links: mpsc::Sender<Vec<Link>>,
    decisions: mpsc::Receiver<Decision>,
    /// Readable while a decision waits.
    pub bell: Arc<EventFd>,
    thread: JoinHandle<()>,
}

impl Uplinks {
    pub fn start() -> io::Result<Self> {
        let ((links, news), (sender, decisions)) = (mpsc::channel(), mpsc::channel());
        let bell = Arc::new(EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?);
        let (own_bell, mut last) = (bell.clone(), Decision::default());
        let tell = move |decision: Decision| {
            if std::mem::replace(&mut last, decision.clone()) != decision {
                let _ = (sender.send(decision), own_bell.write(1));
            }
        };
        let thread = std::thread::Builder::new().name("uplinks".into());
        let thread = thread.spawn(move || serve(&news, tell))?;
        Ok(Self { told: Vec::new(), links, decisions, bell, thread })
    }

    pub fn update(&mut self, links: impl Iterator<Item = Link> + Clone) {
        if !links.clone().eq(self.told.iter().copied()) {
            self.told = links.collect();
            let _ = self.links.send(self.told.clone());
        }
    }

    /// The latest, if there is a new one.
    pub fn poll_decision(&mut self) -> Option<Decision> {
        let _ = self.bell.read();
        self.decisions.try_iter().last()
    }

    /// Puts every port back.
    pub fn stop(self) {
        drop(self.links);
        let _ = self.thread.join();
    }
}

fn serve(news: &mpsc::Receiver<Vec<Link>>, mut tell: impl FnMut(Decision)) {
    let (mut choice, mut ports, began) = (Choice::default(), Ports::default(), Instant::now());
    let (mut warning, mut detours) = (Warning::default(), Detours::default());
    let (mut links, mut complaint) = (Vec::<Link>::new(), None);
    loop {
        let is_busy = links.iter().any(|it| it.loss_ppm.is_some() || it.is_out_there);
        let is_busy = is_busy || detours.are_any();
        match news.recv_timeout(if is_busy { BUSY_INTERVAL } else { survey::INTERVAL }) {
            Ok(first) => {
                let latest = news.try_iter().last().unwrap_or(first);
                let is_new = |it: &&Link| links.iter().all(|old| old.index != it.index);
                // An earlier agent has left it so, if its keeper was killed with it.
                latest.iter().filter(is_new).filter(|it| it.is_testing).for_each(put_back);
                links = latest;
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => {
                let _ = ports.keep_out(&links, &BTreeSet::new());
                return;
            }
        }
        // Without routes, nothing stays out.
        let (table, read) = match Table::read() {
            Ok(table) => (table, Ok(())),
            Err(error) => (Table::default(), Err(error)),
        };
        let now = began.elapsed();
        choice.review(now, &links, &table.learnt);
        let out = &choice.chosen | &choice.following;
        // The neighbours' detours are as urgent as this router's, so they are told first.
        let warning = warning.review(now, &table.learnt, &out);
        let mut tell = |chosen| tell(Decision { chosen, warning });
        if complaint.is_none() {
            tell(choice.chosen.clone());
        }
        let moved = detours.review(now, &table, &links, &out);
        let kept = ports.keep_out(&links, &out);
        tell(ports.0.keys().copied().filter(|it| choice.chosen.contains(it)).collect());
        let error = read.and(kept).and(moved).err().map(|it| it.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != complaint) {
            log(format_args!("faulty uplinks cannot be taken out of routing: {error}"));
        }
        complaint = error;
    }
}

/// The ports that are out, each with the process that puts it back if the agent is killed.
#[derive(Default)]
struct Ports(BTreeMap<u32, Child>);

impl Ports {
    fn keep_out(&mut self, links: &[Link], wanted: &BTreeSet<u32>) -> io::Result<()> {
        for (index, mut keeper) in self.0.extract_if(.., |index, _| !wanted.contains(index)) {
            links.iter().filter(|it| it.index == index).for_each(put_back);
            let _ = (keeper.kill(), keeper.wait());
        }
        for Link { index, is_testing, .. } in links {
            let is_kept = self.0.contains_key(index);
            // A change of carrier ends the state.
            if wanted.contains(index) && !(is_kept && *is_testing) {
                routes::set_testing(*index, true)?;
            }
            if wanted.contains(index) && !is_kept {
                let name = name_of(*index);
                let keeper =
                    shell(KEEPER, &name).inspect_err(|_| _ = routes::set_testing(*index, false))?;
                self.0.insert(*index, keeper);
                log(format_args!("{name}: taken out of routing"));
            }
        }
        Ok(())
    }
}

fn name_of(index: u32) -> String {
    nix::net::if_::if_indextoname(index).unwrap_or_default().to_string_lossy().into()
}

fn put_back(Link { index, .. }: &Link) {
    let name = name_of(*index);
    match routes::set_testing(*index, false) {
        Ok(()) => log(format_args!("{name}: put back into routing")),
        Err(error) => log(format_args!("{name}: cannot be put back into routing: {error}")),
    }
}
