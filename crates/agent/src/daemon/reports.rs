//! Tells an agent that has lost its neighbour, as by a restart, that the link between them is still silent.
//!
//! Only the link itself can introduce the two again. So the end that remembers sends a report that names the far
//! interface, by UDP and by its other links to that machine. A report counts only with a ticket, which is good once.
//! A withdrawal goes by the same ways.

use std::net::SocketAddr;

use super::Daemon;
use crate::watched::Watched;
use crate::{Address, Card, Message, Report};

/// A way to another agent.
#[derive(Clone, Copy)]
pub enum Route {
    Udp(SocketAddr),
    /// By the interface of this index.
    Link(u32),
}

impl Daemon {
    pub(super) fn send_reports(&self) {
        for watched in self.ports.iter().filter(|it| it.port.silence().is_some()) {
            for route in self.routes(watched) {
                self.send_report(watched.port.address(), None, route);
            }
        }
    }

    pub(super) fn send_withdrawals(&mut self) {
        for Watched { port, withdrawal, .. } in &mut self.ports {
            withdrawal.take_if(|it| port.withdrawal().is_none_or(|now| now.to != it.to));
        }
        for watched in &self.ports {
            if let Some(withdrawal) = watched.withdrawal {
                self.routes(watched).for_each(|it| self.send(&Message::Withdrawal(withdrawal), it));
            }
        }
    }

    /// Every way to the agent at the other end.
    fn routes(&self, watched: &Watched) -> impl Iterator<Item = Route> {
        let Card { host, addresses, .. } = &watched.handles.card;
        let links =
            self.ports.iter().filter(|it| it.port.is_answered() && it.handles.card.host == *host);
        let links = links.map(|it| Route::Link(it.interface.index));
        links.chain(addresses.iter().copied().map(Route::Udp))
    }

    /// Does nothing unless the port with the address `from` has something to report.
    pub(super) fn send_report(&self, from: Address, ticket: Option<u64>, route: Route) {
        if let Some(watched) = self.ports.iter().find(|it| it.port.address() == from)
            && let Some(fault) = watched.port.silence()
        {
            let Card { interface, mac, .. } = watched.handles.card.clone();
            self.send(&Message::Report(Report { from, ticket, interface, mac, fault }), route);
        }
    }

    pub(super) fn handle_report(&mut self, report: Report, route: Route) {
        let Report { from, ticket, interface, mac, fault } = report;
        let named = self
            .ports
            .iter_mut()
            .find(|it| it.interface.name == interface && it.interface.address == mac);
        let Some(watched) = named.filter(|it| it.port.neighbour().is_none()) else { return };
        let due = watched.report_ticket;
        if ticket == Some(due) {
            watched.port.recall_silence(fault.direction.reversed(), &self.port_config);
            (watched.report_ticket, watched.trial.has_far_agent) = (due.wrapping_add(1), true);
        } else if ticket.is_none() {
            self.send(&Message::ReportTicket { to: from, ticket: due }, route);
        }
    }

    fn send(&self, message: &Message, route: Route) {
        let key = self.machine.key;
        match route {
            Route::Udp(to) => _ = self.machine.udp.send_to(&message.seal(key), to),
            Route::Link(index) => {
                let by = self.ports.iter().filter(|it| it.interface.index == index);
                by.for_each(|it| it.send(message, key));
            }
        }
    }
}
