//! Says why nobody can join while replacements are [barred](Engine::barred) or [misplaced](Placement), and what to do
//! about it.

use std::collections::BTreeSet;

use graywire_engine::{Done, Engine, Error, Ticket};
use graywire_os::Process;
use graywire_wire::Rank;

use super::log::Log;
use super::placement::Placement;

const CAUSE: &str = "so much of the job was replaced unseen that the old processes may be going on by themselves; \
                     make sure that they have ended, and start the new ones again with GRAYWIRE_PREDECESSORS_STOPPED=true";
const SUBGROUPS_CAUSE: &str = "a whole subgroup was replaced unseen, and its old processes may be going on by themselves; \
                     make sure that they have ended, and start the new ones again with GRAYWIRE_PREDECESSORS_STOPPED=true";

pub struct Bar {
    own: Rank,
    /// This server's ranks, until one of them has told of it.
    neighbours: Vec<Rank>,
    /// The open requests to join, resync or shrink.
    joins: BTreeSet<Ticket>,
    placement: Placement,
    /// Whether the present problem of placement has been logged.
    has_told_of_placement: bool,
    has_told_of_rivals: bool,
}

impl Bar {
    pub fn new(own: Rank, neighbours: &[Rank], placement: Placement) -> Self {
        let (neighbours, joins) = (neighbours.to_vec(), BTreeSet::new());
        Self {
            own,
            neighbours,
            joins,
            placement,
            has_told_of_placement: false,
            has_told_of_rivals: false,
        }
    }

    pub fn handle_process(&mut self, process: Process, network: u64) {
        self.placement.handle_process(process, network);
        self.has_told_of_placement &= self.placement.problem().is_some();
    }

    pub fn handle_join(&mut self, ticket: Ticket) {
        self.joins.insert(ticket);
    }

    /// Tells of it at once, and only once: of a bar if this is the first of its server's ranks that are barred, and
    /// of a neighbour that is elsewhere if this rank is waiting to join.
    pub fn watch(&mut self, engine: &Engine, log: &Log) {
        let barred = engine.barred();
        if barred.contains(&self.own)
            && self.neighbours.iter().find(|it| barred.contains(it)) == Some(&self.own)
        {
            self.neighbours.clear();
            log.barred(barred.len(), CAUSE);
        }
        if let Some(ranks) = engine.rivalled().filter(|it| it.first() == Some(&self.own))
            && !std::mem::replace(&mut self.has_told_of_rivals, true)
        {
            log.barred(ranks.len(), SUBGROUPS_CAUSE);
        }
        if !self.joins.is_empty()
            && !self.has_told_of_placement
            && let Some(problem) = self.placement.problem()
        {
            self.has_told_of_placement = true;
            log.misplaced(&problem);
        }
    }

    /// Takes the end of any request, and gives the reason if it is a join that has timed out.
    pub fn explain(&mut self, ended: Ticket, result: &mut Result<Done, Error>, engine: &Engine) {
        if self.joins.remove(&ended)
            && let Err(error @ Error::TimedOut(_)) = &*result
            && let Some(reason) = describe(engine.barred().iter(), CAUSE)
                .or_else(|| describe(engine.rivalled()?.iter(), SUBGROUPS_CAUSE))
                .or_else(|| self.placement.problem())
        {
            *result = Err(Error::NotJoined(format!("{error}: {reason}")));
        }
    }
}

fn describe<'a>(mut barred: impl Iterator<Item = &'a Rank>, cause: &str) -> Option<String> {
    let first = barred.next()?;
    let ranks = match barred.count() {
        0 => format!("rank {first}"),
        more => format!("rank {first} and {more} more"),
    };
    Some(format!("{ranks} may not join, since {cause}"))
}
