//! Drives a [`Rack`] of switches that run no agent, on a thread of its own.
//!
//! One exchange with a host's agent serves both ways: the [`Inquiry`] carries the verdict on the
//! link, and the [`Account`] that answers it carries the NIC's counts.

mod hosts;
mod inputs;
mod telling;

use std::io;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use graywire_gnmi::{Event, Ground, Neighbour, Rack, Recount, Settings, TICK};
use graywire_wire::{Key, LinkFault};

use self::hosts::Hosts;
use self::inputs::{Input, Inputs};
use crate::hook::Hook;
use crate::message::{Account, Inquiry};
use crate::switch_word::{LEASE, are_of_one_nic};
use crate::{PortConfig, fresh};

/// How often a verdict is sent again within its lease.
const RENEWALS: u32 = 8;
/// A host that has answered nothing for so many samples counts as absent.
const ABSENT_SAMPLES: u32 = 3;

/// The switches that an agent watches.
#[derive(Clone, Debug)]
pub struct SwitchesConfig {
    /// Which, and how.
    pub settings: Settings,
    /// A program to run for each verdict on one of their ports.
    pub hook: Option<PathBuf>,
}

/// What is kept beside each of the rack's ports.
#[derive(Default)]
struct Link {
    neighbour: Option<Neighbour>,
    /// Since when it has had that neighbour.
    since: Duration,
    /// The verdict that was last announced, and how many there have been.
    told: Option<(LinkFault, Ground)>,
    verdicts: u64,
    ticket: u64,
    asked_at: Duration,
    /// When the latest inquiry that has been answered was sent.
    answered: Duration,
    /// What the host calls the NIC, while its agent answers for one.
    interface: Option<String>,
    has_complained: bool,
    /// The port for whose sake the host is not told of the verdict.
    rival: Option<usize>,
}

struct Switches {
    id: u64,
    inputs: Inputs,
    recount: Box<dyn Fn(Recount) + Send>,
    rack: Rack,
    links: Vec<Link>,
    /// Whether each switch's counters are coming.
    streaming: Vec<bool>,
    hosts: Hosts,
    hook: Option<Hook>,
}

/// Starts the threads, which run for as long as the process does.
pub fn start(config: SwitchesConfig, key: Key, ports: &PortConfig) -> io::Result<Inputs> {
    let (inputs, waiting) = Inputs::new();
    let own = inputs.clone();
    let tell = move |switch, topic, event| own.post(Input::Switch(switch, topic, event));
    let switches = Switches {
        id: fresh()?,
        inputs: inputs.clone(),
        recount: Box::new(graywire_gnmi::subscribe(config.settings.clone(), tell)?),
        rack: Rack::new(config.settings.clone(), ports.tuning),
        links: Vec::new(),
        streaming: vec![false; config.settings.switches.len()],
        hosts: Hosts::open(key, &inputs)?,
        hook: config.hook.map(Hook::start).transpose()?,
    };
    std::thread::Builder::new().name("switches".into()).spawn(move || switches.run(&waiting))?;
    Ok(inputs)
}

impl Switches {
    fn run(mut self, inputs: &mpsc::Receiver<(Duration, Input)>) {
        let mut tick_at = Duration::ZERO;
        loop {
            let due = self.rack.next_question_at().map_or(tick_at, |at| at.min(tick_at));
            if let Ok((at, input)) =
                inputs.recv_timeout(due.saturating_sub(self.inputs.start.elapsed()))
            {
                self.handle(input, at);
                // A tick takes for whole all that has arrived before it.
                if at < due {
                    continue;
                }
            }
            let now = self.inputs.start.elapsed();
            while let Some(place) = self.rack.poll_question(now) {
                self.inquire(place);
            }
            if now >= tick_at {
                self.tick(now);
                tick_at = now + TICK;
            }
        }
    }

    fn handle(&mut self, input: Input, at: Duration) {
        match input {
            Input::Switch(switch, _, Event::Batch(batch)) => {
                self.rack.handle_batch(switch, batch, at);
                self.links.resize_with(self.rack.ports().len(), Link::default);
            }
            Input::Switch(switch, topic, Event::Synced) => self.tell_of_stream(switch, topic, None),
            Input::Switch(switch, topic, Event::Failed(why)) => {
                self.tell_of_stream(switch, topic, Some(why));
            }
            Input::Recount(place, leaves) => self.rack.handle_recount(place, leaves),
            Input::Account(account) => self.handle_account(account, at),
            Input::Addresses(agent, addresses) => self.hosts.handle_addresses(agent, addresses, at),
            Input::Scrape(answer) => _ = answer.send(self.metrics()),
        }
    }

    fn handle_account(&mut self, account: Account, now: Duration) {
        let Account { watcher, echo: (place, asked), ticket, interface, counts } = account;
        let is_news =
            |link: &&mut Link| watcher == self.id && asked > link.answered.max(link.since);
        let Some(link) = self.links.get_mut(place).filter(is_news) else { return };
        (link.answered, link.ticket, link.has_complained) = (asked, ticket, false);
        if link.interface.replace(interface).is_none() {
            self.tell_of_neighbour(place);
        }
        if let Some(counts) = counts {
            self.rack.handle_host(place, counts, asked, now);
        }
    }

    fn tick(&mut self, now: Duration) {
        self.rack.tick(now);
        while let Some(place) = self.rack.poll_recount(now) {
            let (port, inputs) = (&self.rack.ports()[place], self.inputs.clone());
            let answer = Box::new(move |leaves| inputs.post(Input::Recount(place, leaves)));
            (self.recount)(Recount { switch: port.switch, port: port.name.clone(), answer });
        }
        let patience = ABSENT_SAMPLES * self.rack.settings().interval;
        for place in 0..self.links.len() {
            let (port, link) = (&self.rack.ports()[place], &mut self.links[place]);
            let (verdict, is_host) = (port.verdict(), port.host().is_some());
            let is_new = link.neighbour != port.neighbour;
            if is_new {
                (link.neighbour, link.since) = (port.neighbour.clone(), now);
                (link.interface, link.has_complained) = (None, false);
            }
            let is_absent = link.asked_at > link.answered.max(link.since) + patience
                && now > link.asked_at + TICK;
            if is_host && is_absent && !std::mem::replace(&mut link.has_complained, true) {
                link.interface = None;
                self.tell_of_absence(place);
            } else if is_new && !is_host {
                self.tell_of_neighbour(place);
            }
            let link = &mut self.links[place];
            if verdict != link.told {
                link.verdicts += u64::from(std::mem::replace(&mut link.told, verdict).is_none());
                self.inquire(place);
                self.tell_of_verdict(place);
            } else if verdict.is_some() && now >= link.asked_at + LEASE / RENEWALS {
                self.inquire(place);
            }
        }
    }

    /// Another port with as good a claim to the NIC that this one's neighbour has announced. Any
    /// host can announce another's NIC, by any of its names, so NICs are told apart by their tickets.
    fn rival(&self, place: usize) -> Option<usize> {
        let (own, now) = (&self.links[place], self.inputs.start.elapsed());
        (0..self.links.len()).filter(|&it| it != place).find(|&other| {
            let Link { interface, ticket, .. } = &self.links[other];
            interface.is_some()
                && are_of_one_nic(own.ticket, *ticket)
                && self.rack.yields_to(place, other, now)
        })
    }

    fn inquire(&mut self, place: usize) {
        let rival = self.links[place].told.and_then(|_| self.rival(place));
        if std::mem::replace(&mut self.links[place].rival, rival) != rival {
            self.tell_of_rival(place);
        }
        let (port, link) = (&self.rack.ports()[place], &mut self.links[place]);
        let Some(host) = port.host() else { return };
        let as_the_host_sees = |(fault, ground): (LinkFault, Ground)| {
            (LinkFault { direction: fault.direction.reversed(), ..fault }, ground)
        };
        link.asked_at = self.inputs.start.elapsed();
        let inquiry = Inquiry {
            watcher: self.id,
            echo: (place, link.asked_at),
            ticket: link.ticket,
            interface: host.interface.clone(),
            switch: self.rack.settings().switches[port.switch].name.clone(),
            port: port.name.clone(),
            verdict: link.told.filter(|_| rival.is_none()).map(as_the_host_sees),
        };
        self.hosts.send(&host.agent, inquiry, link.interface.is_some(), link.asked_at);
    }
}
