//! Has a rank say where its program is, when others' calls have failed because it made none.

use graywire::{Cause, Communicator, Event};
use pyo3::prelude::*;

/// Calls `graywire._stacks.tell` each time that this rank is found late.
pub fn explain(world: &Communicator) {
    let own = world.members()[world.rank() as usize];
    world.observe(move |_, event| {
        if matches!(event, Event::Failed { cause: Cause::Late(who), .. } if who.rank == own) {
            // The engine must not wait for the interpreter's lock.
            let tell = move |py: Python<'_>| {
                let _ =
                    py.import("graywire._stacks").and_then(|it| it.call_method1("tell", (own,)));
            };
            let thread = std::thread::Builder::new().name("graywire-stacks".into());
            let _ = thread.spawn(move || Python::try_attach(tell));
        }
    });
}
