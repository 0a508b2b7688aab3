//! Events that a person orders or clears while the job runs.

use std::collections::BTreeSet;

use graywire::now;
use graywire_scenario::{Link, Target};

use super::Stage;
use crate::control::{Answer, Request};

impl Stage<'_> {
    pub(super) fn handle_request(&mut self, request: Request) -> Answer {
        let Request::Fault { target, kind, keys } = &request;
        let topology = &self.scenario.fabric.topology;
        let event = match kind.as_str() {
            "clear" => {
                Err(Target::parse(target, topology).map_err(|why| format!("target: {why}"))?)
            }
            _ => Ok(self.scenario.event(target, kind, keys).map_err(|error| error.to_string())?),
        };
        let done = format!("{kind} on {target}");
        if self.is_twin {
            self.roster.deferred.push(request);
            return Ok(format!("{done} waits until the fault-free twin has finished"));
        }
        let answer = match event {
            Ok(event) => {
                self.timeline.add(now(), event);
                done
            }
            Err(targets) => format!("cleared {} events on {target}", self.clear(&targets)),
        };
        self.apply_changes();
        Ok(answer)
    }

    /// Ends every event that has begun on any part of `targets`, and counts them.
    fn clear(&mut self, targets: &[Target]) -> usize {
        let topology = &self.scenario.fabric.topology;
        // A switch's links are not the switch, but a server's are the server.
        let parts = |targets: &[Target]| -> BTreeSet<Target> {
            let each = targets.iter().flat_map(|&target| match target {
                Target::Rank(_) | Target::Server(_) => {
                    target.ranks(topology).map(Link::Access).map(Target::Link).collect()
                }
                _ => vec![target],
            });
            each.collect()
        };
        let (named, at) = (parts(targets), now());
        let begun: BTreeSet<_> = self.recording.changes.iter().map(|change| change.event).collect();
        let ended: Vec<_> = (begun.into_iter())
            .filter(|&id| self.timeline.ends_at(id) > at)
            .filter(|&id| !parts(&self.timeline.events()[id].targets).is_disjoint(&named))
            .collect();
        ended.iter().for_each(|&id| self.timeline.end(at, id));
        ended.len()
    }
}
