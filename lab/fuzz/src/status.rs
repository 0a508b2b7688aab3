//! What ranks answer to `graywire status` and `graywire metrics`.

use graywire::control::{NicPlace, Overview, Vitals};
use graywire_wire::Time;

use crate::job::{self, Job};
use crate::tape::Tape;

thread_local! {
    /// The answers of a job in which a link was drained and a call abandoned. The overview is last.
    static ANSWERS: Vec<Vec<u8>> = answers().expect("they are plain");
}

/// Real answers are altered, and then put into words, JSON and metrics.
pub fn status(input: &[u8]) {
    let (mut tape, mut answers) = (Tape(input), ANSWERS.with(Vec::clone));
    while !tape.0.is_empty() {
        let at = usize::from(tape.byte()) % answers.len();
        tape.alter(&mut answers[at]);
    }
    let overview = answers.pop().and_then(|it| postcard::from_bytes(&it).ok());
    let vitals = answers.iter().flat_map(|it| postcard::from_bytes(it));
    graywire_console::exercise(vitals.collect(), overview);
}

fn answers() -> postcard::Result<Vec<Vec<u8>>> {
    let snapshots =
        Vec::from_iter(Job::run(&[0, 0, 0, 10, 20], true).engines.iter().map(|it| it.snapshot()));
    let overview = Overview {
        homes: (0..4).collect(),
        nics: NicPlace::one_each(2, 2),
        topology: Some(job::TOPOLOGY),
        faulty: snapshots[0].faulty.iter().map(|&it| (it.0, Default::default())).collect(),
        ..Overview::default()
    };
    let vitals = (0..).zip(snapshots).map(|(rank, snapshot)| Vitals {
        rank,
        size: 4,
        host: format!("host{}", rank / 2),
        pid: rank,
        interfaces: vec![format!("eth{}", rank % 2)],
        far_ends: Default::default(),
        monitor: None,
        now: Time(1_000_000_000),
        snapshot: Some(snapshot),
        tally: Default::default(),
    });
    vitals.map(|it| postcard::to_allocvec(&it)).chain([postcard::to_allocvec(&overview)]).collect()
}
