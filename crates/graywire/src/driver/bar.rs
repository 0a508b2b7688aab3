//! Says why nobody can join while replacements are [barred](Engine::barred), and what to do about it.

use std::collections::BTreeSet;

use graywire_engine::{Done, Engine, Error, Ticket};
use graywire_wire::Rank;

use super::log::Log;

const CAUSE: &str = "so much of the job was replaced unseen that the old processes may be going on by themselves; \
                     make sure that they have ended, and start the new ones again with GRAYWIRE_PREDECESSORS_STOPPED=true";

pub struct Bar {
    own: Rank,
    /// This server's ranks, until one of them has told of it.
    neighbours: Vec<Rank>,
    /// The open requests to join, resync or shrink.
    joins: BTreeSet<Ticket>,
}

impl Bar {
    pub fn new(own: Rank, neighbours: &[Rank]) -> Self {
        Self { own, neighbours: neighbours.to_vec(), joins: BTreeSet::new() }
    }

    pub fn handle_join(&mut self, ticket: Ticket) {
        self.joins.insert(ticket);
    }

    /// Tells of it at once, and only once, if this is the first of its server's ranks that are barred.
    pub fn watch(&mut self, engine: &Engine, log: &Log) {
        let barred = engine.barred();
        if barred.contains(&self.own)
            && self.neighbours.iter().find(|it| barred.contains(it)) == Some(&self.own)
        {
            self.neighbours.clear();
            log.barred(barred.len(), CAUSE);
        }
    }

    /// Takes the end of any request, and gives the reason if it is a join that has timed out.
    pub fn explain(
        &mut self,
        ended: Ticket,
        result: &mut Result<Done, Error>,
        barred: &BTreeSet<Rank>,
    ) {
        if self.joins.remove(&ended)
            && let (Err(error @ Error::TimedOut(_)), Some(first)) = (&*result, barred.first())
        {
            let ranks = match barred.len() - 1 {
                0 => format!("rank {first}"),
                more => format!("rank {first} and {more} more"),
            };
            *result =
                Err(Error::NotJoined(format!("{error}: {ranks} may not join, since {CAUSE}")));
        }
    }
}
