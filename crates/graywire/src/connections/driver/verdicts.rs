//! Gives every session the verdicts on this process's links: its own, the agent's and the machine's.

use graywire_engine::Event;
use graywire_wire::{Direction, LinkFault, Symptom, Time, Verdict, VerdictSource};

use super::Driver;
use crate::connections::links::Ruling;
use crate::driver::log;
use crate::machine::News;
use crate::now;

/// One source's latest word on one link, which sessions that start later are given too.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    /// Its version is this process's own count, and its link the interface's index.
    pub verdict: Verdict,
    pub since: Time,
    /// The source's own version, by which an operator's orders are ranked.
    pub order: u64,
}

impl Driver {
    /// Follows a turn that has read all input.
    pub(super) fn review_links(&mut self, now: Time) {
        for (link, (counters, losses)) in self.lent.counters().enumerate() {
            self.links.handle_port(link, losses, counters.bytes_sent + counters.bytes_received);
        }
        let remote = self.peers.values_mut().filter(|it| !self.pools[&it.pool].is_local);
        let rulings = self.links.review(now, &mut Vec::from_iter(remote.map(|it| &mut it.session)));
        for peer in self.peers.values_mut().filter(|it| it.session.has_news) {
            peer.hasten();
        }
        for Ruling { link, fault, peer } in rulings {
            // What may be the far end's fault is no word of this machine's.
            if let Some(machine) = self.machine.as_mut().filter(|_| peer.is_none()) {
                machine.say(link, VerdictSource::Host, 0, fault);
            }
            if let Some(verdict) = self.obey_verdict(link, (VerdictSource::Host, 0, fault), true) {
                log::write_verdict(&self.interfaces[link].name, peer.as_deref(), verdict);
            }
        }
    }

    /// Takes what the machine's earlier jobs have left.
    pub(super) fn read_machine(&mut self) {
        for link in 0..self.interfaces.len() {
            let words = self.machine.as_ref().map(|it| it.words(link));
            words.into_iter().flatten().for_each(|word| self.handle_word(link, word));
        }
    }

    pub(super) fn handle_machine(&mut self, link: usize, news: News) {
        let words = self.machine.as_mut().map(|it| it.handle_news(link, news));
        words.into_iter().flatten().for_each(|word| self.handle_word(link, word));
    }

    pub(super) fn handle_agent(&mut self, link: usize, fault: Option<LinkFault>) {
        if let Some(verdict) = self.obey_verdict(link, (VerdictSource::Agent, 0, fault), false) {
            log::write_verdict(&self.interfaces[link].name, None, verdict);
        }
    }

    /// Takes an operator's order, for the whole machine.
    pub fn drain(&mut self, link: usize, is_drained: bool, version: u64) {
        let (symptom, direction) = (Symptom::Drained, Direction::Both);
        let fault = LinkFault { symptom, direction, loss_ppm: 0, delay_us: 0, hold_ms: 0 };
        let word @ (source, _, fault) =
            (VerdictSource::Operator, version, is_drained.then_some(fault));
        if link < self.interfaces.len() {
            self.machine.iter_mut().for_each(|it| it.say(link, source, version, fault));
            if let Some(verdict) = self.obey_verdict(link, word, true) {
                log::write_verdict(&self.interfaces[link].name, None, verdict);
            }
            // No turn is under way, and the sessions must tell their peers.
            self.wake = Time::ZERO;
            self.state.wake_thread();
        }
    }

    /// Whoever gave it has logged it.
    fn handle_word(
        &mut self,
        link: usize,
        (source, version, fault): (VerdictSource, u64, Option<LinkFault>),
    ) {
        let fault =
            if source == VerdictSource::Host { self.links.adopt(link, fault) } else { fault };
        self.obey_verdict(link, (source, version, fault), false);
        self.links.stir(now());
    }

    /// Returns the verdict, if it is news.
    fn obey_verdict(
        &mut self,
        index: usize,
        (judge, order, fault): (VerdictSource, u64, Option<LinkFault>),
        firsthand: bool,
    ) -> Option<Verdict> {
        let (now, link, was_out) = (now(), index as u32, self.is_condemned(index));
        let last = self.verdicts.get(&(index, judge)).copied();
        if last.and_then(|it| it.verdict.fault) == fault {
            return None;
        }
        let verdict =
            Verdict { link, judge, version: last.map_or(1, |it| it.verdict.version + 1), fault };
        let since = last.filter(|it| it.verdict.fault.is_some()).map_or(now, |it| it.since);
        self.verdicts.insert((index, judge), Standing { verdict, since, order });
        for peer in self.peers.values_mut() {
            peer.session.handle_verdict(now, verdict);
            peer.hasten();
        }
        self.recorder.note(now, Event::Verdict { verdict, firsthand });
        match (was_out, self.is_condemned(index)) {
            (false, true) => self.recorder.note(now, Event::Excluded { link }),
            (true, false) => self.recorder.note(now, Event::Restored { link }),
            _ => {}
        }
        Some(verdict)
    }

    /// Whether any source holds that the link has failed. A session keeps it only for want of a better.
    pub(super) fn is_condemned(&self, link: usize) -> bool {
        self.verdicts.iter().any(|(key, it)| key.0 == link && it.verdict.is_failure())
    }
}
