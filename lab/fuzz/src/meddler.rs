//! Someone who sees all of a job's messages, and adds their own.

use crate::forge::{self, Forger, Hop};
use crate::tape::Tape;

#[derive(Clone)]
pub struct Intercepted {
    pub hop: Hop,
    pub bytes: Vec<u8>,
}

pub struct Interceptor<'a> {
    tape: Tape<'a>,
    /// Only an insider has one, and only an insider reaches shared memory and the log.
    forger: Option<Forger>,
    seen: Vec<Intercepted>,
    /// The sorts of message that it acts on, a bit for each.
    sorts: u8,
}

impl Intercepted {
    /// Picking sorts makes the rare ones as easy to hit as probes.
    fn sort(&self) -> u8 {
        match self.hop {
            Hop::Up(_) | Hop::Down(_) => self.bytes[0] % 8,
            Hop::Local(..) => 0,
            Hop::Log => 7,
        }
    }
}

impl<'a> Interceptor<'a> {
    pub fn new(mut tape: Tape<'a>, has_key: bool) -> Self {
        Self {
            sorts: tape.byte() & tape.byte(),
            tape,
            forger: has_key.then(Forger::default),
            seen: Vec::new(),
        }
    }

    /// What arrives ahead of a real message: altered copies of it, or of earlier ones.
    pub fn precede(&mut self, real: &Intercepted) -> Vec<Intercepted> {
        let mut forgeries = Vec::new();
        let is_frame = matches!(real.hop, Hop::Up(_) | Hop::Down(_));
        match &mut self.forger {
            _ if self.tape.0.is_empty() => return forgeries,
            Some(forger) => forger.observe(&real.bytes, real.hop),
            None if !is_frame => return forgeries,
            _ => {}
        }
        self.seen.push(real.clone());
        while self.sorts >> real.sort() & 1 != 0 && self.tape.byte() >= 160 {
            forgeries.push(self.forge());
        }
        forgeries
    }

    fn forge(&mut self) -> Intercepted {
        let how = self.tape.byte();
        let age = if how & 4 == 0 { 0 } else { self.tape.word() };
        let mut parcel = self.seen[self.seen.len() - 1 - age % self.seen.len()].clone();
        for _ in 0..how % 4 {
            self.tape.alter(&mut parcel.bytes);
        }
        if how & 8 != 0 && matches!(parcel.hop, Hop::Up(_) | Hop::Down(_)) {
            parcel.hop = [Hop::Up, Hop::Down][usize::from(how >> 4 & 1)]((how >> 5).into());
        }
        match &mut self.forger {
            None => forge::checksum(&mut parcel.bytes),
            Some(forger) => forger.sign(&mut parcel.bytes, parcel.hop),
        };
        parcel
    }
}
