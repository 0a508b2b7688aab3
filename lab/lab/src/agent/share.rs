//! One machine's processes during one run, kept as the events in force want them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::Duration;

use graywire::control::{ControlEndpoint, ControlSocket, MONITOR_VARIABLE, Question};
use graywire::now;
use graywire_scenario::{Cut, Event, Kind, Process, Scenario};
use graywire_store::Address;
use graywire_wire::{Key, Time};
use nix::unistd::Pid;

use super::proxy::Proxy;
use super::ranks::Ranks;
use super::store::Store;
use super::switches::Switches;
use super::{Context, Input, Wanted};
use crate::Error;
use crate::crowd::Meter;
use crate::protocol::{AgentCommand, AgentMessage, RankMessage, WorkerCommand};

/// How long workers have to finish their checking, once the run has ended.
const LAST_WORDS: Duration = Duration::from_secs(10);

/// An operator asks again if the agent is too busy to answer within this.
const READ_PATIENCE: Duration = Duration::from_millis(200);

pub struct Share {
    scenario: Scenario,
    key: Key,
    life: u32,
    in_force: BTreeMap<u32, Event>,
    /// Dropped first, so that no rank sees the rest go.
    ranks: Option<Ranks>,
    switches: Switches,
    store: Option<Store>,
    proxy: Proxy,
    monitor: (SocketAddr, ControlEndpoint),
    stop_by: Option<Time>,
    meter: Meter,
}

impl Share {
    pub fn start(
        context: &Context<'_>,
        scenario: Scenario,
        key: Key,
        life: u32,
    ) -> Result<Self, Error> {
        let (setup, placement) = (context.setup, context.placement);
        placement.await_ports(context.machine)?;
        let is_host = context.machine == 0 && setup.store.is_none();
        let address = placement.listening(placement.store());
        let store = is_host.then(|| Store::start(&setup.program, address, key));
        let embedded = Address::Embedded(placement.store().to_string());
        let upstream = setup.store.as_ref().unwrap_or(&embedded);
        Ok(Self {
            store: store.transpose()?,
            switches: Switches::start(context, &scenario, key, life)?,
            monitor: open_monitor(context, key, upstream.to_string())?,
            proxy: Proxy::start(placement.ranks_on(context.machine), upstream)?,
            ranks: None,
            in_force: BTreeMap::new(),
            stop_by: None,
            meter: Meter::default(),
            scenario,
            key,
            life,
        })
    }

    pub fn handle(&mut self, context: &Context<'_>, input: Input) -> Result<(), Error> {
        // Samples are ordered as a step is submitted, and a gate opens when it has ended.
        match input {
            Input::Order(_, AgentCommand::Sample) => self.meter.open(&self.process_ids()),
            Input::Order(_, AgentCommand::Command(WorkerCommand::Open { .. })) => {
                self.meter.close(&self.process_ids())
            }
            _ => {}
        }
        match (input, &mut self.ranks) {
            (Input::Order(_, AgentCommand::Change { id, event }), _) => {
                self.change(context, id, event)?
            }
            (Input::Order(_, AgentCommand::Sample), _) => self.switches.sample(context),
            (Input::Read(reply), _) => {
                drop(reply.send(self.switches.read(self.scenario.fabric.topology)))
            }
            (Input::Order(_, AgentCommand::End), ranks) => {
                self.switches.close_books(context);
                self.stop_by = Some(now() + LAST_WORDS);
                ranks.iter_mut().for_each(Ranks::stop);
            }
            (Input::Order(_, AgentCommand::StartRanks), None) => {
                let mut ranks =
                    Ranks::new(context, &self.scenario, self.key, self.life, &self.proxy)?;
                ranks.export(MONITOR_VARIABLE, &self.monitor.0.to_string());
                self.ranks = Some(ranks);
                self.reconcile(context)?;
            }
            (Input::Order(_, AgentCommand::Command(mut command)), Some(ranks)) => {
                if let WorkerCommand::Open { at, .. } = &mut command {
                    *at = context.clock.local(*at);
                }
                ranks.command_all(&command);
            }
            (Input::Word(_, RankMessage::Waited(wait)), _) => self.meter.add(wait),
            (Input::Word(rank, mut word), _) => {
                if let Some(at) = word.time_mut() {
                    *at = context.clock.shared(*at);
                }
                context.tell(AgentMessage::Word(rank, word));
            }
            (Input::HungUp(rank, id), Some(ranks)) => ranks.handle_hang_up(rank, id),
            (Input::Gone(rank, id), Some(ranks)) => ranks.handle_gone(context, rank, id)?,
            _ => {}
        }
        Ok(())
    }

    fn process_ids(&self) -> Vec<Pid> {
        let ranks = self.ranks.iter().flat_map(Ranks::process_ids);
        ranks.chain(self.switches.process_ids()).collect()
    }

    pub fn tick(&mut self, context: &Context<'_>) -> Result<(), Error> {
        match self.stop_by {
            None => {
                self.switches.watch(context).and(self.store.as_mut().map_or(Ok(()), Store::watch))
            }
            Some(_) => Ok(()),
        }
    }

    fn change(
        &mut self,
        context: &Context<'_>,
        id: u32,
        event: Option<Event>,
    ) -> Result<(), Error> {
        match event {
            Some(event) => {
                let faults = event.faults(&self.scenario.fabric.topology);
                self.in_force.insert(id, event);
                self.switches.set_faults(context, id, faults)?;
            }
            None => {
                self.in_force.remove(&id);
                self.switches.clear_faults(context, id)?;
            }
        }
        self.reconcile(context)
    }

    fn reconcile(&mut self, context: &Context<'_>) -> Result<(), Error> {
        let topology = &self.scenario.fabric.topology;
        let events = || self.in_force.values();
        let mut wishes = BTreeMap::new();
        for event in events() {
            let wanted = if event.kind == Kind::Kill { Wanted::Dead } else { Wanted::Paused };
            for process in event.processes(topology) {
                let wish: &mut Wanted = wishes.entry(process).or_default();
                *wish = wanted.max(*wish);
            }
        }
        let wanted = |process| wishes.get(&process).copied().unwrap_or_default();
        let cut_of =
            |rank| events().fold(Cut::default(), |cut, event| cut | event.cut(rank, topology));
        self.proxy.set_cuts(cut_of);
        if let Some(store) = &mut self.store {
            store.set(wanted(Process::Store))?;
        }
        self.switches.set(context, |id| wanted(Process::Switch(id)))?;
        if let Some(ranks) = &mut self.ranks {
            let straggle = |rank| events().map(|event| event.extra_compute(rank, topology)).sum();
            ranks.set(context, |rank| (wanted(Process::Rank(rank)), straggle(rank)))?;
        }
        Ok(())
    }

    pub fn has_stopped(&self) -> bool {
        let is_silent = || self.ranks.as_ref().is_none_or(Ranks::have_stopped);
        self.stop_by.is_some_and(|by| now() >= by || is_silent())
    }

    /// Ends every process.
    pub fn finish(self) -> AgentMessage {
        let mut host_load = self.switches.host_load;
        host_load.crowding = self.meter.crowding();
        AgentMessage::Down { switch_bytes_max: self.switches.bytes_max, host_load }
    }
}

/// Lets an operator read this machine's switches, and find the job even if no rank here answers.
fn open_monitor(
    context: &Context<'_>,
    key: Key,
    store: String,
) -> Result<(SocketAddr, ControlEndpoint), Error> {
    let (master, inbox) = (context.placement.master(), context.inbox.clone());
    let post =
        ControlSocket::bind(context.placement.listening(master).ip(), &master.ip().to_string())?;
    let answer = move |question| {
        let (reply, readings) = mpsc::channel();
        inbox.send((question == Question::Switches).then_some(Input::Read(reply))?).ok()?;
        postcard::to_stdvec(&readings.recv_timeout(READ_PATIENCE).ok()?).ok()
    };
    Ok((post.address(), post.open(Some(&context.job), None, key, store, answer)?))
}
