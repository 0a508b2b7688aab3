//! A leaf's verdicts, and the *notices* that carry them to its own hosts. Verdicts are numbered and
//! sent again from the last one acknowledged (go-back-N), so a host needs only a cursor and no queue.

use core::cmp::Ordering;
use core::time::Duration;

use graywire_detect::notice::{self, NoticeEntry, NoticePosition};
use graywire_detect::{Finding, loses_far_more};
use graywire_wire::{Direction, LinkFault, Symptom, Time, Wiring};

use crate::port::{NeighbourState, Port};
use crate::{Change, Role, Switch};

/// How long a restarted leaf watches its links before it withdraws whatever it said in an earlier life.
const CLEAR_AFTER: Duration = Duration::from_secs(1);
/// How long a leaf with no clean uplink waits to hear whether the other leaves are any better off.
const CUT_OFF_TICKS: u8 = 6;
/// How long the earlier of two parted leaves waits for the later to leave instead.
const PARTED_TICKS: u8 = 2 * CUT_OFF_TICKS;

impl Switch {
    /// The next link that has left service or returned since this was last asked.
    pub fn poll_change(&mut self) -> Option<Change> {
        let port = self.unpolled.lowest()?;
        self.unpolled.set(port, false);
        let fault = self.fault(port);
        Some(Change { port, fault })
    }

    /// Why the link on `port` is out of service: for its own sake, or for its leaf's.
    pub(crate) fn fault(&self, port: u32) -> Option<LinkFault> {
        let own = self.ports[port as usize].watch.fault();
        let shared = self.own_fault.filter(|_| port < self.host_ports || self.host_ports == 0);
        self.failure(port, shared).or(shared).or(own)
    }

    /// A link's own fault, unless that would hide a worse one that it has `shared` with its leaf. Hosts may bear an
    /// impairment, and choose among faulty links by their loss.
    fn failure(&self, port: u32, shared: Option<LinkFault>) -> Option<LinkFault> {
        let own = self.ports[port as usize].watch.damping().fault()?;
        let is_outweighed = shared.is_some_and(|it| loses_far_more(it.loss_ppm, own.loss_ppm));
        (!own.symptom.is_impairment() && !is_outweighed).then_some(own)
    }

    /// Records a new verdict on `port`, for the hosts and for whoever manages the switch.
    pub(crate) fn announce(&mut self, now: Time, port: u32) {
        let faulty = self.fault(port).is_some();
        let it = &mut self.ports[port as usize];
        if self.faulty.contains(port) != faulty {
            self.faulty.set(port, faulty);
            self.unpolled.set(port, true);
            it.since_ms = ((now - self.booted).as_millis() as u32).max(1);
        }
        if let NeighbourState::Host(reader) = &mut it.neighbour {
            self.changes += 1;
            reader.change = self.changes;
        }
    }

    /// Ends a tick for the switch as a whole. If it is faulty, so are all the links that depend on it.
    pub(crate) fn judge_self(&mut self, now: Time) {
        let (cut_off, patience) = match self.is_cut_off().or_else(|| self.is_parted(Ordering::Less))
        {
            None => (self.is_parted(Ordering::Greater), PARTED_TICKS),
            cut_off => (cut_off, CUT_OFF_TICKS),
        };
        self.cut_off_ticks =
            if cut_off.is_some() { self.cut_off_ticks.saturating_add(1) } else { 0 };
        let cut_off = cut_off.filter(|_| self.cut_off_ticks >= patience);
        let changed = self.crossbar.tick(self.ticks, self.ports_each_way(), &self.access);
        let fault = self.crossbar.fault().or(cut_off);
        let is_news = match [fault, self.own_fault].map(|it| it.map(|it| it.loss_ppm)) {
            [Some(now), Some(then)] => loses_far_more(now.max(then), now.min(then)),
            [now, then] => now != then,
        };
        if changed || is_news {
            let earlier = core::mem::replace(&mut self.own_fault, fault);
            for port in 0..self.port_count {
                if self.failure(port, earlier).and(self.failure(port, fault)).is_none() {
                    self.announce(now, port);
                }
            }
        }
        if self.config.boot > 0 && self.ticks == u32::from(self.access.ticks_in(CLEAR_AFTER)) {
            for port in 0..self.host_ports {
                self.announce(now, port);
            }
        }
    }

    /// Whether `port`'s host is yet to be sent some verdict.
    pub(crate) fn owes_notice(&self, port: u32) -> bool {
        matches!(self.ports[port as usize].neighbour, NeighbourState::Host(it) if it.told < self.changes)
    }

    /// Writes the next notice for `port`'s host, if it is owed one, and returns its length.
    pub(crate) fn write_notice(&mut self, port: u32, out: &mut [u8]) -> Option<usize> {
        let NeighbourState::Host(mut reader) = self.ports[port as usize].neighbour else {
            return None;
        };
        if reader.told >= self.changes {
            return None;
        }
        let entries = self.entries_after(reader.told);
        let after = NoticePosition { boot: self.config.boot, change: reader.told };
        let (length, told) = notice::write(after, entries, &self.config.seal(port), out);
        reader.told = told;
        let it = &mut self.ports[port as usize];
        it.neighbour = NeighbourState::Host(reader);
        it.end.count_sent(length, &self.access);
        Some(length)
    }

    /// The verdicts that stand and were given after `change`, in order.
    pub(crate) fn entries_after(&self, change: u32) -> impl Iterator<Item = NoticeEntry> {
        core::iter::successors(self.entry_after(change), |it| self.entry_after(it.change))
    }

    fn entry_after(&self, change: u32) -> Option<NoticeEntry> {
        if change >= self.changes {
            return None;
        }
        let changes =
            (0..self.host_ports).filter_map(|port| match self.ports[port as usize].neighbour {
                NeighbourState::Host(it) if it.change > change => Some((it.change, port)),
                _ => None,
            });
        let (change, port) = changes.min()?;
        Some(NoticeEntry {
            port: port as u8,
            change,
            fault: self.fault(port).or_else(|| self.degradation(port)),
        })
    }

    fn degradation(&self, port: u32) -> Option<LinkFault> {
        let it = &self.ports[port as usize];
        let is_told = matches!(it.neighbour, NeighbourState::Host(cursor) if cursor.mild_ppm > 0);
        Some(it.watch.mild_loss(self.outward(port)).filter(|_| is_told)?.with_hold(0))
    }

    /// A leaf with no clean uplink is of no use for traffic between groups, unless most leaves are in
    /// the same state: then leaving it would gain nothing.
    fn is_cut_off(&self) -> Option<LinkFault> {
        let (topology, uplinks) = (&self.config.topology, self.uplinks());
        if self.host_ports == 0 || topology.servers <= topology.servers_per_leaf {
            return None;
        }
        let mut least = None::<LinkFault>;
        for uplink in uplinks {
            let fault = uplink.watch.damping().fault()?;
            least = least.filter(|it| it.loss_ppm <= fault.loss_ppm).or(Some(fault));
        }
        // An uplink that is only serving its hold-down is used for want of a better, and is no reason to leave.
        let is_recovering = |it: &Port| it.watch.damping().is_recovering(&self.uplink);
        if self.own_fault.is_none() && uplinks.iter().any(is_recovering) {
            return None;
        }
        let leaves = topology.spine_ports();
        let alone = uplinks.iter().any(|it| it.unreachable().len() <= leaves / 2);
        let least = least.filter(|_| alone)?;
        let (symptom, direction) = (Symptom::FaultySwitch, Direction::Both);
        Some(Finding { symptom, direction, loss_ppm: least.loss_ppm }.with_hold(least.hold_ms))
    }

    /// Whether its hosts have been told to leave it, as the later of two parted leaves.
    pub(crate) fn is_left_as_parted(&self) -> bool {
        self.own_fault.is_some() && self.is_parted(Ordering::Less).is_some()
    }

    /// Nor is a leaf of use if only its lossy uplinks lead to another leaf of its rail. It is enough for one of the two
    /// to be left, so the caller says in which `order` to this leaf the other must be. The later leaves first, but
    /// cannot if its uplink is dead, for then it hears nothing of the earlier.
    fn is_parted(&self, order: Ordering) -> Option<LinkFault> {
        let (Role::Leaf(own), topology) = (self.config.role, &self.config.topology) else {
            return None;
        };
        // What a silent spine last said is out of date.
        let is_lossy = |it: &&Port| {
            let damping = it.watch.damping();
            damping.fault().is_some_and(|it| it.symptom == Symptom::Lossy)
                && (self.own_fault.is_some() || !damping.is_recovering(&self.uplink))
        };
        let clean = self.uplinks().iter().filter(|it| it.is_usable());
        let is_only_way = |lossy: &&Port| {
            let rail = (own % topology.nics..topology.leaves()).step_by(topology.nics as usize);
            rail.filter(|leaf| leaf.cmp(&own) == order).map(|leaf| leaf / topology.planes()).any(
                |leaf| {
                    !lossy.unreachable().contains(leaf)
                        && clean.clone().all(|it| it.unreachable().contains(leaf))
                },
            )
        };
        let is_possible = topology.wiring == Wiring::Rail && clean.clone().next().is_some();
        let mut ways = self.uplinks().iter().filter(|_| is_possible).filter(is_lossy);
        let fault = ways.find(is_only_way)?.watch.damping().fault()?;
        Some(LinkFault { symptom: Symptom::FaultySwitch, direction: Direction::Both, ..fault })
    }
}
