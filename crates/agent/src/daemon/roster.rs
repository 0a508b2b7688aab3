//! Keeps the list of ports in step with the machine's interfaces, which may come and go at any time.

use std::net::{IpAddr, SocketAddr};

use graywire_wire::Direction;

use super::{Daemon, find};
use crate::linux::colours::MAX_PORTS;
use crate::linux::counters::Counters;
use crate::linux::netlink::Interface;
use crate::linux::nic_errors;
use crate::linux::packet::PortSocket;
use crate::linux::strays::Strays;
use crate::linux::survey::Survey;
use crate::standing::{Standing, Trial};
use crate::switch_word::SwitchWord;
use crate::watched::{Handles, Totals, Watched};
use crate::{Address, Port, fresh, log};

/// A card must fit in a packet.
const MAX_ADDRESSES: usize = 10;

impl Daemon {
    pub(super) fn review_card(&mut self) {
        let Ok(bound) = self.machine.udp.local_addr() else { return };
        let is_served = |ip: &IpAddr| match bound.ip() {
            any if any.is_unspecified() => any.is_ipv6() || ip.is_ipv4(),
            one => one == *ip,
        };
        let ips = self.addresses.iter().map(|&(_, ip)| ip).filter(is_served).take(MAX_ADDRESSES);
        self.card.addresses = ips.map(|ip| SocketAddr::new(ip, bound.port())).collect();
        self.card.host = nix::unistd::gethostname().unwrap_or_default().to_string_lossy().into();
    }

    /// Takes the next survey, if there is one.
    pub(super) fn review_interfaces(&mut self) {
        let Ok(Survey { interfaces: mut wanted, addresses }) = self.surveys.try_recv() else {
            return;
        };
        self.addresses = addresses;
        self.review_card();
        wanted.retain(|it| self.wants(it));
        let list = |ports: &[Watched]| -> Vec<_> {
            ports.iter().map(|it| (it.interface.index, it.interface.name.clone())).collect()
        };
        let before = list(&self.ports);
        for (at, (index, name)) in before.iter().enumerate().rev() {
            if !wanted.iter().any(|it| it.index == *index && it.name == *name) {
                log(format_args!("{name}: gone"));
                self.announce(at, None, Some(Standing::Gone));
                let attachment = self.ports.remove(at).handles.attachment;
                if let Some((colours, attachment)) = self.machine.colours.as_mut().zip(attachment) {
                    colours.detach(attachment);
                }
            }
        }
        for interface in wanted {
            match find(&mut self.ports, interface.index) {
                Some(known) if known.interface == interface => {}
                Some(known) => {
                    known.handles.speed = nic_errors::speed(&interface.name);
                    known.interface = interface;
                }
                // A port that has never had a carrier is unused, not faulty.
                None if interface.has_carrier
                    || self.kept.is_silent(&interface)
                    || self.kept.is_unplugged(&interface) =>
                {
                    self.add(interface)
                }
                None => {}
            }
        }
        if list(&self.ports) != before {
            self.nic_errors.watch(list(&self.ports));
        }
    }

    fn wants(&self, interface: &Interface) -> bool {
        let matches = |pattern: &String| match pattern.strip_suffix('*') {
            Some(start) => interface.name.starts_with(start),
            None => interface.name == *pattern,
        };
        match self.config.interfaces.is_empty() {
            true => interface.kind.is_none(),
            false => self.config.interfaces.iter().any(matches),
        }
    }

    fn add(&mut self, interface: Interface) {
        let Interface { name, index, .. } = &interface;
        let (true, Ok(port), Ok(report_ticket)) = (self.ports.len() < MAX_PORTS, fresh(), fresh())
        else {
            return log(format_args!("{name}: not watched, as {MAX_PORTS} ports are the most"));
        };
        let mut handles = Handles::default();
        handles.speed = nic_errors::speed(name);
        handles.counters = Counters::open(&interface);
        if self.inbox.is_some() {
            let say =
                |error: &_| log(format_args!("{name}: cannot send or receive probes: {error}"));
            handles.socket = PortSocket::open(*index).inspect_err(say).ok();
            let say =
                |error: &_| log(format_args!("{name}: cannot count unwanted frames: {error}"));
            handles.strays = Strays::open(*index).inspect_err(say).ok();
        }
        if let Some(colours) = &mut self.machine.colours {
            let say =
                |error: &_| log(format_args!("{name}: no colours, as tcx is unavailable: {error}"));
            handles.attachment = colours.attach(name, *index).inspect_err(say).ok();
        }
        let (mut port, mut trial) =
            (Port::new(Address { agent: self.id, port: port as u32 }), Trial::default());
        if self.kept.is_silent(&interface) {
            port.recall_silence(Direction::Both, &self.port_config);
            trial.has_far_agent = true;
        }
        self.ports.push(Watched {
            port,
            submitted: self.kept.submitted(&interface),
            submitted_at: 0,
            withdrawal: None,
            interface,
            handles,
            switch_word: SwitchWord::new(report_ticket),
            report_ticket,
            told: None,
            standing: None,
            trial,
            totals: Totals::default(),
            said: None,
        });
    }
}
