//! Applies the scenario's events to the world.
//!
//! Events may overlap, so after any change the state of every process and connection is worked out
//! afresh from all the events in force.

use std::collections::BTreeMap;

use graywire_engine::Votes;
use graywire_link::{Chassis, ConfigError, Heap};
use graywire_scenario::{Change, Cut, Event, Kind, Process};
use graywire_wire::{Rank, Time, Topology};

use crate::host::Life;
use crate::process::Input;
use crate::threading::ThreadSet;
use crate::world::{World, post};

impl World {
    /// Makes the changes that are due.
    pub fn inject(&mut self) -> Result<(), ConfigError> {
        let (now, topology) = (self.now, self.topology());
        while let Some(change) = self.timeline.poll_change(now) {
            self.sample();
            let is_fault = |it: &Change| self.timeline.events()[it.event].is_fault();
            if is_fault(&change) && !self.recording.changes.iter().any(is_fault) {
                self.take_traffic();
            }
            self.recording.changes.push(Change { at: now, ..change });
            let event = &self.timeline.events()[change.event];
            for chassis in self.switches.iter_mut().filter_map(|switch| switch.chassis.as_mut()) {
                if change.on {
                    impose(chassis, now, &topology, change.event, event)?;
                } else {
                    chassis.clear_fault(now, change.event as u32);
                }
            }
            if change.on
                && event.kind == Kind::Kill
                && event.processes(&topology).contains(&Process::Store)
            {
                self.store.restart(now);
            }
            let lives = self.lives();
            self.settle_switches(&lives)?;
            self.settle_ranks(&lives);
            if self.setup.store_forgets {
                self.shake_store();
            }
        }
        Ok(())
    }

    /// A communicator that lost its log and all its processes would be a new one, and number its epochs afresh.
    /// The judge could not tell its calls from the old one's, so that is kept from happening.
    fn shake_store(&mut self) {
        let hosts = Vec::from_iter(self.servers.iter().flat_map(|server| &server.hosts));
        let is_original = |&rank: &Rank| {
            let host = hosts[rank as usize];
            host.incarnation == 0 && host.life != Life::Dead
        };
        match self.setup.workloads.iter().all(|it| it.members.iter().any(is_original)) {
            true => self.store.forget(self.now, self.setup.scenario.job.deadline / 2),
            false => self.store.refill(self.now),
        }
    }

    /// The processes that are not running.
    fn lives(&self) -> BTreeMap<Process, Life> {
        let mut lives = BTreeMap::new();
        for (_, event) in self.timeline.active() {
            let life = if event.kind == Kind::Kill { Life::Dead } else { Life::Paused };
            for process in event.processes(&self.topology()) {
                let worst = lives.entry(process).or_insert(life);
                *worst = life.max(*worst);
            }
        }
        lives
    }

    fn settle_switches(&mut self, lives: &BTreeMap<Process, Life>) -> Result<(), ConfigError> {
        let (now, topology) = (self.now, self.topology());
        for switch in &mut self.switches {
            let life = lives.get(&Process::Switch(switch.id)).copied().unwrap_or(Life::Running);
            let was = std::mem::replace(&mut switch.life, life);
            switch.wake = now;
            if life == Life::Dead {
                switch.chassis = None;
            } else if was == Life::Dead {
                switch.boot(&self.setup, now)?;
            }
            let Some(chassis) = switch.chassis.as_mut().filter(|_| was != life) else {
                continue;
            };
            switch.woke_at = now;
            chassis.resume(now);
            for (index, event) in self.timeline.active().filter(|_| was == Life::Dead) {
                impose(chassis, now, &topology, index, event)?;
            }
        }
        Ok(())
    }

    /// A real client notices at its next ping. This one does at once, and so gives up the soonest.
    fn cut_from_store(&mut self, rank: Rank, cut: Cut) {
        let (now, was_silent) = (self.now, self.store.is_silent_to(rank));
        self.store.set_cut(now, rank, cut);
        if self.store.is_silent_to(rank) != was_silent {
            post(&mut self.servers, rank, now, Input::StoreSilence((!was_silent).then_some(now)));
        }
    }

    fn settle_ranks(&mut self, lives: &BTreeMap<Process, Life>) {
        let (now, topology) = (self.now, self.topology());
        let mut exits = Vec::new();
        for rank in 0..topology.ranks() {
            let life = lives.get(&Process::Rank(rank)).copied().unwrap_or(Life::Running);
            let paused = match life {
                Life::Paused => {
                    ThreadSet::paused(self.setup.threading, self.setup.scenario.seed, rank)
                }
                Life::Running | Life::Dead => ThreadSet::NONE,
            };
            // The store's client runs for as long as the engine does.
            let life = if life == Life::Paused && !paused.has(0) { Life::Running } else { life };
            let events = self.timeline.active();
            let extra_compute = events.map(|(_, event)| event.extra_compute(rank, &topology)).sum();
            let server = &mut self.servers[(rank / topology.nics) as usize];
            let host = &mut server.hosts[(rank % topology.nics) as usize];
            server.wake = now;
            (host.extra_compute, host.paused) = (extra_compute, paused);
            match (std::mem::replace(&mut host.life, life), life) {
                (Life::Running | Life::Paused, Life::Dead) => {
                    let votes = host.votes();
                    exits.push(((rank, host.incarnation), votes));
                    host.kill();
                    self.store.disconnect(now, rank);
                }
                (Life::Dead, Life::Running | Life::Paused) => {
                    host.boot(&self.setup, now, &mut server.output)
                }
                _ => {}
            }
            let is_out = life != Life::Running || lives.contains_key(&Process::Store);
            let out = Cut { to_store: is_out, from_store: is_out };
            self.cut_from_store(rank, self.partition(rank) | out);
            self.settle_carrier(rank);
        }
        for (process, votes) in exits {
            self.announce_exit(process, votes);
        }
    }

    fn partition(&self, rank: Rank) -> Cut {
        let cuts = self.timeline.active().map(|(_, event)| event.cut(rank, &self.topology()));
        cuts.fold(Cut::default(), |all, cut| all | cut)
    }

    /// A dead leaf says nothing of its ports, so its hosts keep their last word on the carrier.
    fn settle_carrier(&mut self, rank: Rank) {
        let (leaf, port) = self.topology().attachment(rank);
        let Some(carrier) =
            self.switches[leaf as usize].chassis.as_ref().map(|it| it.carrier(port))
        else {
            return;
        };
        if std::mem::replace(&mut self.host(rank).carrier, carrier) != carrier {
            post(&mut self.servers, rank, self.now, Input::Carrier(carrier));
        }
    }

    /// An exit is seen by the ranks of the same server, and by one in the next unless it is cut off.
    fn announce_exit(&mut self, process @ (rank, _): (Rank, u32), votes: Option<Votes>) {
        let topology = self.topology();
        let first = rank - rank % topology.nics;
        let monitor_peer = (rank + topology.nics) % topology.ranks();
        let is_in_touch =
            !self.partition(rank).to_store && !self.partition(monitor_peer).from_store;
        let mut is_seen = false;
        for observer in (first..first + topology.nics).chain(is_in_touch.then_some(monitor_peer)) {
            is_seen |= self.host(observer).life != Life::Dead;
            post(&mut self.servers, observer, self.now, Input::Exit { process, votes });
        }
        self.may_have_voted.extend((!is_seen || votes != Some(Votes::default())).then_some(rank));
    }
}

fn impose(
    chassis: &mut Chassis<Heap>,
    now: Time,
    topology: &Topology,
    index: usize,
    event: &Event,
) -> Result<(), ConfigError> {
    event.faults(topology).iter().try_for_each(|fault| chassis.set_fault(now, index as u32, fault))
}
