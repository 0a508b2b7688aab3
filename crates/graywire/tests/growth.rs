//! What jobs of more than 64 real ranks ask of their store.

mod job;
mod launch;

use std::cell::RefCell;
use std::thread::scope;
use std::time::Duration;

use graywire::{Communicator, Detection, Error, Key, Settings};
use graywire_store::{Census, Server};
use job::Job;

const KEY: Key = Key([6; 16]);

thread_local!(static STORE: RefCell<String> = RefCell::default());

fn serve() -> Server {
    Server::start(([127, 0, 0, 1], 0).into(), KEY, tempfile::tempfile().unwrap()).unwrap()
}

/// Runs `body` on servers of 8 processes, and returns the store's counts, unless this is a rank.
fn run(size: usize, first: Option<usize>, body: impl FnOnce(Communicator)) -> Option<Census> {
    let store = (!job::is_rank()).then(serve);
    store.iter().for_each(|it| STORE.set(it.address().to_string()));
    let adjust = |settings: &mut Settings| {
        (settings.key, settings.store) = (Some(KEY), Some(STORE.with_borrow(String::clone)));
        settings.policy.detection = Detection::Off;
    };
    Job { adjust, first, ..Job::of(&[8; 64][..size / 8]) }.run(body);
    store?.census()
}

/// If every rank connected to the store, each would cost it 3, 5 and 11 KB at these sizes.
#[test]
fn the_stores_bytes_grow_no_faster_than_the_job() {
    for size in [72, 144, 288] {
        let census = run(size, None, |world| job::step(&world, 0, 1).unwrap());
        let Some(Census { bytes, connections, .. }) = census else { return };
        println!("{size} ranks: {bytes} bytes, {connections} connections");
        assert!(bytes <= 4000 * size, "{bytes} bytes for {size} ranks");
    }
}

/// Rank 8 starts first, and so relays for its server and for the first 64 ranks.
#[test]
fn a_job_outlives_its_relay() {
    run(72, Some(8), |world| {
        let column = Vec::from_iter((world.rank() % 8..72).step_by(8));
        if !world.is_replacement() {
            let group = world.subgroup("column", &column).unwrap();
            job::step(&group, 0, 9).unwrap();
            job::step(&world, 0, 9).unwrap();
            if world.rank() == 8 {
                job::die();
            }
            if column.contains(&8) {
                assert!(matches!(job::step(&group, 1, 9), Err(Error::Failed { .. })));
            }
            let Err(Error::Failed { cause, .. }) = job::step(&world, 1, 9) else { panic!() };
            assert_eq!(cause.culprit().map(|it| it.rank), Some(8));
        }
        world.resync_at(1).unwrap();
        let group = world.subgroup("column", &column).unwrap();
        group.resync_at(1).unwrap();
        job::step(&group, 1, 9).unwrap();
        job::step(&world, 1, 9).unwrap();
    });
}

#[test]
fn ranks_behind_relays_are_told_who_is_missing() {
    let (store, size) = (serve(), 72);
    let run = |rank| {
        let (key, store) = (Some(KEY), Some(store.address().to_string()));
        let (server, join_timeout) = (Some(format!("{}", rank / 8)), Duration::from_secs(8));
        Communicator::init(Settings {
            key,
            store,
            server,
            join_timeout,
            ..launch::rank_of(rank, size)
        })
        .map(drop)
    };
    scope(|scope| {
        for thread in [8, 9, 16, 17].map(|rank| scope.spawn(move || run(rank))) {
            let Err(Error::Start(text)) = thread.join().unwrap() else { panic!("another end") };
            assert!(text.starts_with("68 of 72 ranks (0, 1, "), "{text}");
        }
    });
}
