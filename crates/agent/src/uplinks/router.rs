//! Carries out the choices in the kernel.

use std::collections::BTreeSet;
use std::io;

use super::choice::{Choice, Link, choose};
use super::keeper::Keeper;
use super::warnings::Warnings;
use crate::linux::routes::{self, Table};
use crate::log;

/// What this agent has decided.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Decision {
    /// The faulty interfaces that are used only where there is no better way.
    pub avoided: BTreeSet<u32>,
    /// What its neighbours must be told.
    pub warnings: Warnings,
}

#[derive(Default)]
pub struct Router {
    table: Table,
    /// The last, and the links that it was made for. It holds until they or the routes change.
    choice: Option<(Choice, Vec<Link>)>,
    keeper: Option<Keeper>,
    /// The ports that the log says are out.
    avoided: BTreeSet<u32>,
    complaint: Option<String>,
}

impl Router {
    /// Whether the routes must be read again, though they have not changed.
    pub fn wants_a_look(&self) -> bool {
        self.table.is_in_doubt() || self.complaint.is_some()
    }

    /// Whether a route awaits its second look.
    pub fn is_in_doubt(&self) -> bool {
        self.table.is_in_doubt()
    }

    /// Frees the table, which is not followed while nothing is faulty.
    pub fn rest(&mut self) {
        (self.table, self.choice) = Default::default();
    }

    /// Makes the kernel's routing what `links` call for. That undoes an earlier agent's detours too.
    pub fn review(&mut self, links: &[Link], must_read: bool, tell: impl FnOnce(Decision)) {
        let progress = || self.keeper.iter_mut().for_each(Keeper::renew);
        let read = if must_read { self.table.read(progress) } else { Ok(()) };
        if read.is_err() {
            // Without routes, nothing stays out.
            (self.table, self.keeper) = Default::default();
        }
        let last = self.choice.take().filter(|(_, old)| !must_read && old == links);
        let mut choice = last.map_or_else(|| choose(links, self.table.learnt()), |it| it.0);
        let is_faulty =
            |port: &&u32| links.iter().any(|it| it.index == **port && it.loss_ppm.is_some());
        choice.avoided.extend(self.avoided.iter().filter(is_faulty));
        // The neighbours' detours are as urgent as this router's, so they are told first.
        tell(Decision { avoided: choice.avoided.clone(), warnings: choice.warnings.clone() });
        let error = read.and(self.apply(&choice)).err().map(|it| it.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != self.complaint) {
            log(format_args!("faulty uplinks cannot be taken out of routing: {error}"));
        }
        self.complaint = error;
        for port in choice.avoided.symmetric_difference(&self.avoided) {
            match choice.avoided.contains(port) {
                true => say(*port, "taken out of routing wherever there is a better way"),
                false => say(*port, "put back into routing"),
            }
        }
        self.avoided = choice.avoided.clone();
        self.choice = Some((choice, links.into()));
    }

    /// Nothing is changed without a keeper. After a failure, the last one undoes everything.
    fn apply(&mut self, choice: &Choice) -> io::Result<()> {
        let is_needed = !choice.detours.is_empty();
        let mut old = self.keeper.take_if(|it| !is_needed || !it.still_serves());
        if is_needed && self.keeper.is_none() {
            self.keeper = Some(Keeper::start()?);
        }
        // The new one answers for the detours from here on, however long they take.
        old.take_if(|_| is_needed).into_iter().for_each(Keeper::dismiss);
        let progress = || self.keeper.iter_mut().for_each(Keeper::renew);
        let refusal = self
            .table
            .set_detours(&choice.detours, progress)
            .inspect_err(|_| self.keeper = None)?;
        old.into_iter().for_each(Keeper::dismiss);
        refusal.map_or(Ok(()), Err)
    }
}

fn name_of(port: u32) -> String {
    nix::net::if_::if_indextoname(port).unwrap_or_default().to_string_lossy().into()
}

fn say(port: u32, words: &str) {
    log(format_args!("{}: {words}", name_of(port)));
}

/// Ends a port's state of `testing`.
pub fn recall(port: u32) {
    match routes::end_testing(port) {
        Ok(()) => say(port, "put back before the routing daemon"),
        Err(error) => say(port, &format!("cannot be put back before the routing daemon: {error}")),
    }
}
