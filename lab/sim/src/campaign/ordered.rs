//! Checks that no fault changes the bits of an `ordered` sum. The oracle knows only how close such a sum
//! must be, so the bits are compared with those of the same call in a run that has no events.

use std::collections::BTreeMap;
use std::error::Error;

use graywire_engine::Event as Seen;
use graywire_judge::{Act, CallId, Recording};
use graywire_scenario::Milestone;
use graywire_sum::SumMode;
use graywire_wire::Time;

use super::SeedRun;
use crate::setup::Setup;
use crate::world::World;

impl SeedRun {
    /// The first call whose bits differ. Only a re-plan changes who adds what, so other runs need no twin.
    pub(super) fn changed_bits(&self) -> Result<Option<String>, Box<dyn Error>> {
        let mut events = self.recording.observations.iter().map(|seen| &seen.event);
        if self.scenario.job.sum != SumMode::Ordered
            || !events.any(|event| matches!(event, Seen::Replanned { .. }))
        {
            return Ok(None);
        }
        let mut twin = self.scenario.clone();
        twin.events.clear();
        let mut setup = Setup::new(&twin, &[]);
        setup.plans_small_calls = self.is_planned;
        let mut world = World::new(setup)?;
        world.timeline.handle_milestone(Time::ZERO, Milestone::Start);
        world.run(&|_| {})?;
        let expected: BTreeMap<_, _> = digests(&world.finish().0).collect();
        let differs =
            |(id, digest): &(CallId, u64)| expected.get(id).is_some_and(|it| it != digest);
        Ok(digests(&self.recording).find(differs).map(|(CallId { step, index, .. }, _)| {
            format!(
                "call {index} of step {step} is an ordered sum, but has other bits with no fault"
            )
        }))
    }
}

fn digests(recording: &Recording) -> impl Iterator<Item = (CallId, u64)> {
    recording.entries.iter().filter_map(|entry| match entry.act {
        Act::Inspected { id, ref inspection } => Some((id, inspection.digest)),
        _ => None,
    })
}
