//! Has a rank say where its program is, when others' calls have failed because it made none.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use graywire::{Cause, Communicator, Event};
use pyo3::prelude::*;

/// Nobody may be reading the log, and a forked child has none of its parent's threads.
const PATIENCE: Duration = Duration::from_secs(5);

/// How many threads are telling, or about to.
static TELLERS: AtomicUsize = AtomicUsize::new(0);

struct Teller;

impl Teller {
    fn new() -> Self {
        TELLERS.fetch_add(1, SeqCst);
        Self
    }
}

impl Drop for Teller {
    fn drop(&mut self) {
        TELLERS.fetch_sub(1, SeqCst);
    }
}

/// Waits for those threads. One that ran into the interpreter's exit would abort the process.
pub fn finish() {
    let began = Instant::now();
    while TELLERS.load(SeqCst) > 0 && began.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_millis(1));
    }
}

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
            let teller = Teller::new();
            let _ = thread.spawn(move || drop((Python::try_attach(tell), teller)));
        }
    });
}
