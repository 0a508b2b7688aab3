//! This machine's switches.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::time::Duration;

use graywire::now;
use graywire_judge::{HostLoad, Sample, Steering};
use graywire_link::{Config, DetectionMode, Fault, FaultId, SwitchId};
use graywire_scenario::{Link, Scenario};
use graywire_switchd::SwitchProcess;
use graywire_wire::{Key, Time, Topology};
use nix::unistd::Pid;

use super::beacon::Beacon;
use super::{Context, Wanted};
use crate::Error;
use crate::monitor::Readings;
use crate::protocol::AgentMessage;

/// A sender that the kernel held up catches up in a burst, which is no fault of the link's.
const MAX_LEAD: Duration = Duration::from_millis(20);
/// A new agent does not know how often its forerunner restarted a switch, so it starts well above.
const BOOTS_PER_LIFE: u32 = 1 << 10;

pub fn config(scenario: &Scenario, id: SwitchId, incarnation: u32, key: Key) -> Config {
    let batches = 4 * graywire_wire::datagram::batch_time(scenario.fabric.nic_rate);
    scenario.chassis(id, incarnation, key, MAX_LEAD + batches)
}

pub struct Switches {
    switches: Vec<Switch>,
    faults: BTreeMap<FaultId, Vec<Fault>>,
    datagram_bytes: usize,
    /// The most private writable memory that the kernel has shown for any.
    pub bytes_max: u64,
    pub host_load: HostLoad,
}

struct Switch {
    config: Config,
    socket: UdpSocket,
    beacon: Beacon,
    state: Wanted,
    process: Option<SwitchProcess>,
}

impl From<graywire_switchd::Error> for Error {
    fn from(error: graywire_switchd::Error) -> Self {
        match error {
            graywire_switchd::Error::ConfigError(config_error) => {
                Self::Input(config_error.to_string())
            }
            _ => Self::Broken(error.to_string()),
        }
    }
}

impl Switches {
    pub fn start(
        context: &Context<'_>,
        scenario: &Scenario,
        key: Key,
        life: u32,
    ) -> Result<Self, Error> {
        let placement = context.placement;
        let switches = placement.switches_on(context.machine).map(|id| {
            let address = placement.listening(placement.switch(id));
            Ok(Switch {
                config: config(scenario, id, life * BOOTS_PER_LIFE, key),
                socket: UdpSocket::bind(address)?,
                beacon: Beacon::new(placement.neighbours(id)),
                state: Wanted::Dead,
                process: None,
            })
        });
        let mut switches = Self {
            switches: switches.collect::<Result<_, Error>>()?,
            faults: BTreeMap::new(),
            datagram_bytes: context.datagram_bytes(),
            bytes_max: 0,
            host_load: HostLoad::default(),
        };
        switches.set(context, |_| Wanted::Running)?;
        let is_booting = |switch: &Switch| switch.process.as_ref().is_some_and(|it| !it.is_ready());
        while switches.switches.iter().any(is_booting) {
            switches.watch(context)?;
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(switches)
    }

    pub fn set(
        &mut self,
        context: &Context<'_>,
        wanted: impl Fn(SwitchId) -> Wanted,
    ) -> Result<(), Error> {
        for index in 0..self.switches.len() {
            let wanted = wanted(self.switches[index].config.id);
            match (self.switches[index].state, wanted) {
                (state, _) if state == wanted => continue,
                (_, Wanted::Dead) => {
                    self.account(context, index);
                    self.switches[index].process = None;
                }
                (Wanted::Dead, _) => self.boot(context, index)?,
                _ => {}
            }
            let switch = &mut self.switches[index];
            match (&mut switch.process, std::mem::replace(&mut switch.state, wanted), wanted) {
                (Some(process), _, Wanted::Paused) => process.pause()?,
                (Some(process), Wanted::Paused, _) => process.resume()?,
                _ => {}
            }
        }
        Ok(())
    }

    fn boot(&mut self, context: &Context<'_>, index: usize) -> Result<(), Error> {
        let Switch { config, socket, process, .. } = &mut self.switches[index];
        let neighbours = context.placement.neighbours(config.id);
        let started = SwitchProcess::spawn(config, socket, &neighbours, self.datagram_bytes)?;
        *process = Some(started);
        config.incarnation += 1;
        for (&id, faults) in &self.faults {
            self.switches[index].impose(id, faults)?;
        }
        Ok(())
    }

    pub fn set_faults(
        &mut self,
        context: &Context<'_>,
        id: FaultId,
        faults: Vec<Fault>,
    ) -> Result<(), Error> {
        for switch in self.switches.iter_mut().filter(|switch| switch.bears_any(&faults)) {
            switch.sample(context);
            switch.impose(id, &faults)?;
        }
        self.faults.insert(id, faults);
        Ok(())
    }

    pub fn clear_faults(&mut self, context: &Context<'_>, id: FaultId) -> Result<(), Error> {
        let faults = self.faults.remove(&id).unwrap_or_default();
        for switch in self.switches.iter_mut().filter(|switch| switch.bears_any(&faults)) {
            switch.process.iter_mut().try_for_each(|process| process.clear_fault(id))?;
            switch.sample(context);
        }
        Ok(())
    }

    pub fn sample(&self, context: &Context<'_>) {
        self.switches.iter().for_each(|switch| switch.sample(context));
    }

    pub fn process_ids(&self) -> impl Iterator<Item = Pid> {
        self.switches.iter().filter_map(|it| Some(Pid::from_raw(it.process.as_ref()?.pid() as i32)))
    }

    pub fn read(&self, topology: Topology) -> Readings {
        let read = |switch: &Switch| {
            let running = switch.process.as_ref().filter(|_| switch.state == Wanted::Running);
            (switch.config.id, running.map(|it| it.stats().telemetry).unwrap_or_default())
        };
        let switches = self.switches.iter().map(read).collect();
        Readings { topology, now: now(), switches }
    }

    /// Passes on what the switches have decided, and fails if one has died unbidden.
    pub fn watch(&mut self, context: &Context<'_>) -> Result<(), Error> {
        for switch in &mut self.switches {
            switch.report_steering(context);
            if switch.config.detection != DetectionMode::Off {
                let is_stopped = switch.process.as_ref().is_none_or(SwitchProcess::is_stopped);
                switch.beacon.tick(now(), is_stopped, &switch.socket);
            }
            if let Some(status) = switch.process.as_mut().and_then(SwitchProcess::exit_status) {
                switch.process = None;
                let id = switch.config.id;
                return Err(Error::Broken(format!("{id} exited unbidden ({status})")));
            }
        }
        Ok(())
    }

    /// Takes the last readings of the run.
    pub fn close_books(&mut self, context: &Context<'_>) {
        (0..self.switches.len()).for_each(|index| self.account(context, index));
    }

    fn account(&mut self, context: &Context<'_>, index: usize) {
        let switch = &mut self.switches[index];
        switch.report_steering(context);
        switch.sample(context);
        if let Some(process) = &switch.process {
            self.bytes_max = self.bytes_max.max(process.private_bytes().unwrap_or(0));
            let stats = process.stats();
            self.host_load += HostLoad {
                frames_received: stats.ports.iter().map(|port| port.inbound.frames).sum(),
                frames_missed: stats.frames_missed,
                payload_frames: stats.frames_sent,
                payload_frames_late: stats.frames_late,
                worst_lag_us: stats.worst_lag_ns / 1000,
                worst_stall_us: stats.worst_stall_ns / 1000,
                switches_behind: (!stats.kept_up()).into(),
                ..HostLoad::default()
            };
        }
    }
}

impl Switch {
    fn bears(&self, fault: &Fault) -> bool {
        fault.site.touches(&self.config.topology, self.config.id)
    }

    fn bears_any(&self, faults: &[Fault]) -> bool {
        faults.iter().any(|fault| self.bears(fault))
    }

    fn impose(&mut self, id: FaultId, faults: &[Fault]) -> Result<(), Error> {
        let own: Vec<_> = faults.iter().filter(|fault| self.bears(fault)).collect();
        if let Some(process) = &mut self.process {
            own.iter().try_for_each(|fault| process.set_fault(id, fault))?;
        }
        Ok(())
    }

    fn report_steering(&mut self, context: &Context<'_>) {
        while let Some((at, change)) = self.process.as_mut().and_then(SwitchProcess::poll_change) {
            context.tell(AgentMessage::Steering(Steering {
                at: context.clock.shared(at),
                link: Link::at(self.config.id, change.port, &self.config.topology),
                faulty: change.fault.is_some(),
            }));
        }
    }

    fn sample(&self, context: &Context<'_>) {
        let Some(process) = &self.process else { return };
        let mut ports = process.stats().ports;
        let wires = ports.iter_mut().flat_map(|port| [&mut port.inbound, &mut port.outbound]);
        for wire in wires {
            if wire.last_data_at > Time::ZERO {
                wire.last_data_at = context.clock.shared(wire.last_data_at);
            }
            wire.first_loss_at = wire.first_loss_at.map(|at| context.clock.shared(at));
        }
        context.tell(AgentMessage::Sample(Sample {
            at: context.clock.shared(now()),
            switch: self.config.id,
            ports,
        }));
    }
}
