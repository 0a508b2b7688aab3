//! Takes verdicts from beyond the link's two ends: other telemetry, and the watchers of switches.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::Daemon;
use crate::watched::Watched;
use crate::{Account, Inquiry, Submission, Withdrawal};

impl Daemon {
    /// Returns the name of the interface, if it is one of those watched.
    pub(super) fn accept(&mut self, Submission { interface, fault }: Submission) -> Option<String> {
        let at = self.place_of(&interface)?;
        let watched = &mut self.ports[at];
        // Its neighbour may have gone for good. But to withdraw a submission says nothing of that.
        let is_gone = fault.is_none() && watched.submitted().is_none();
        if is_gone && watched.port.silence().is_some() {
            watched.port.forget_silence();
        }
        watched.trial.is_unplugged_for_good |= is_gone;
        watched.withdrawal = watched.port.withdrawal().filter(|_| is_gone);
        watched.submitted_at = watched.port.sequence();
        watched.submitted = fault.map(|mut it| {
            it.loss_ppm = it.loss_ppm.min(1_000_000);
            (it, Instant::now() + Duration::from_millis(it.hold_ms.into()))
        });
        self.kept.set_submitted(&watched.interface, watched.submitted);
        self.send_withdrawals();
        Some(self.ports[at].interface.name.clone())
    }

    pub(super) fn handle_withdrawal(&mut self, Withdrawal { to, sequence }: Withdrawal) {
        let is_meant = |it: &&mut Watched| it.port.address() == to && it.submitted_at < sequence;
        if let Some(watched) = self.ports.iter_mut().find(is_meant) {
            watched.submitted = None;
            self.kept.set_submitted(&watched.interface, None);
        }
    }

    pub(super) fn answer(&mut self, inquiry: Inquiry) -> Option<Account> {
        let (at, Inquiry { watcher, echo, .. }) = (self.place_of(&inquiry.interface)?, &inquiry);
        let (watched, watcher, echo) = (&mut self.ports[at], *watcher, *echo);
        watched.switch_word.hear(inquiry, Instant::now());
        let (ticket, interface) = (watched.switch_word.ticket, watched.interface.name.clone());
        let counts = watched.host_counts(&self.machine);
        Some(Account { watcher, echo, ticket, interface, counts })
    }

    /// The one port that has this name, IP address or MAC address.
    fn place_of(&self, interface: &str) -> Option<usize> {
        let name = match interface.parse::<IpAddr>() {
            Ok(address) => &self.addresses.iter().find(|it| it.1 == address)?.0,
            Err(_) => interface,
        };
        // Switches group a MAC address's digits in several ways.
        let digits = interface.replace([':', '-', '.'], "").to_lowercase();
        let is_named = |Watched { interface, .. }: &Watched| {
            interface.name == name
                || interface.address.map(|it| format!("{it:02x}")).concat() == digits
        };
        let mut places = (0..self.ports.len()).filter(|&at| is_named(&self.ports[at]));
        places.next().filter(|_| places.next().is_none())
    }
}
