//! Deciders that need a majority. Three are explored in full, and more by random walks.

use stateright::{Expectation, Model};

use crate::checks::asking;
use crate::{Protocol, State, Step};

fn deciding(members: u32, calls: u64, rounds: u8) -> Protocol {
    let freezes = calls as u8;
    Protocol { rounds: Some(rounds), ..asking(&Vec::from_iter(0..members), calls, freezes) }
}

impl Protocol {
    /// A member that has not voted settles a call by itself, and the root can stand for any such.
    pub(crate) fn vote_all_but_the_root(&self, state: &mut State) {
        for index in 1..state.processes.len() {
            (1..=self.calls).for_each(|number| self.take(state, index, Step::Hold(number)));
        }
        self.follow_outputs(state);
        while !state.network.is_empty() {
            self.take(state, 0, Step::Receive(0));
        }
    }

    /// Takes random steps until there are none. Few walks close the epoch or give up before they must.
    fn walk(&self, seed: u64) {
        let (mut rng, mut state) = (fastrand::Rng::with_seed(seed), self.init_states().remove(0));
        let mut properties = self.properties();
        properties.retain(|it| it.expectation == Expectation::Always);
        // Each member's pace, so that some fall far behind.
        let paces = Vec::from_iter(state.processes.iter().map(|_| 1 << rng.u32(0..6)));
        loop {
            let mut actions = Vec::new();
            self.actions(&state, &mut actions);
            actions.retain(|it| it.1 != Step::Rejoin);
            let delay = |&(index, step): &(usize, Step)| {
                let haste = match step {
                    Step::Close | Step::GiveUp => 1e-6,
                    Step::Hold(_) | Step::Refuse => 8.0,
                    _ => 1.0,
                };
                (-rng.f64().ln() / haste * 1e6 / f64::from(paces[index])) as u64
            };
            let Some(action) = actions.into_iter().min_by_key(delay) else { return };
            state = self.next_state(&state, action).unwrap();
            for property in &properties {
                assert!((property.condition)(self, &state), "seed {seed}: {}", property.name);
            }
        }
    }
}

impl State {
    pub(crate) fn is_consistent(&self) -> bool {
        let known = self.processes.iter().map(|it| it.participant.evidence());
        known.clone().map(|it| it.committed).max() <= known.map(|it| it.limit).min()
    }
}

#[test]
fn three_that_decide_by_rounds() {
    assert_eq!(deciding(3, 1, 3).check(), [""; 0]);
}

#[test]
fn five_or_nine_that_do() {
    for (members, calls, walks) in [(5, 1, 2000), (5, 3, 1000), (9, 2, 30)] {
        (0..walks).for_each(|seed| deciding(members, calls, u8::MAX).walk(seed));
    }
}
