//! A process of another build is played by the entries that it would write in the store.

#[path = "../../join/build.rs"]
#[expect(dead_code, reason = "its `main` is for Cargo")]
mod script;

mod launch;

use std::time::Duration;

use graywire::control::Job;
use graywire::{Communicator, Error, Key, Settings};
use graywire_store::{Client, Server};

const KEY: Key = Key([3; 16]);
const PATIENCE: Duration = Duration::from_secs(60);
const OTHER: &str = "Graywire 9.9.9 (source 0123456789abcdef)";

fn store() -> (Server, Client) {
    let server = Server::start(([127, 0, 0, 1], 0).into(), KEY, tempfile::tempfile().unwrap());
    let server = server.unwrap();
    let client = launch::observe(server.address(), KEY);
    (server, client)
}

fn foreign_entry() -> Vec<u8> {
    [OTHER.as_bytes(), b"\n\xff\xff what no other build can parse"].concat()
}

#[track_caller]
fn assert_refused(server: &Server, rank: u32, size: u32, other: &str) {
    let (key, store) = (Some(KEY), Some(server.address().to_string()));
    let settings = Settings { key, store, join_timeout: PATIENCE, ..launch::rank_of(rank, size) };
    let Err(Error::Settings(message)) = Communicator::connect(settings) else {
        panic!("rank {rank} was not refused");
    };
    let own = format!("runs Graywire {} (source ", env!("CARGO_PKG_VERSION"));
    assert!(message.contains(other) && message.contains(&own), "{message}");
}

#[test]
fn every_rank_is_told_of_one_that_runs_another_build() {
    let nameless = (vec![10; 60], "an older Graywire");
    for (rank_info, name) in [(foreign_entry(), OTHER), nameless] {
        let (server, client) = store();
        client.claim("member/0/2", &rank_info, PATIENCE).unwrap();
        let (server, other) = (&server, &format!("rank 2 runs {name}"));
        std::thread::scope(|scope| {
            for rank in 0..2 {
                scope.spawn(move || assert_refused(server, rank, 3, other));
            }
        });
    }
}

#[test]
fn a_replacement_of_another_build_is_refused_before_it_ends_an_epoch() {
    for rank in 0..2 {
        let (server, client) = store();
        for name in ["member/0/0", "member/0/1", "roster"] {
            client.claim(name, &foreign_entry(), PATIENCE).unwrap();
        }
        assert_refused(&server, rank, 2, &format!("the job runs {OTHER}"));

        let (sender, log) = std::sync::mpsc::channel();
        let follow = move |entry| drop(sender.send(entry));
        let reader = launch::follow(server.address(), KEY, follow);
        reader.append("first".into(), b"first".to_vec());
        assert_eq!(log.recv_timeout(PATIENCE).unwrap(), b"first");
    }
}

#[test]
fn an_operator_is_told_of_a_job_whose_directory_it_cannot_read() {
    let (server, client) = store();
    client.claim_common(&format!("launch/0/{}", launch::LAUNCH), &[], PATIENCE).unwrap();
    client.claim("member/0/0", &foreign_entry(), PATIENCE).unwrap();
    let error = Job::at(&server.address().to_string(), KEY).unwrap_err();
    assert!(error.to_string().contains(&format!("the job runs {OTHER}")), "{error}");
}

#[test]
fn a_process_that_was_refused_does_not_hide_its_rank_from_an_operator() {
    let (server, client) = store();
    let (key, store) = (Some(KEY), server.address().to_string());
    let settings = Settings { key, store: Some(store.clone()), ..launch::rank_of(0, 1) };
    let _world = Communicator::init(settings.clone()).unwrap();
    let before = Job::at(&store, KEY).unwrap().ranks;

    let refused = Communicator::connect(launch::anew(Settings { size: 2, ..settings.clone() }));
    assert!(matches!(refused, Err(Error::Settings(_))));
    client.claim("member/2/0", &foreign_entry(), PATIENCE).unwrap();
    let beyond = Communicator::connect(Settings { rank: 1, size: 2, ..settings });
    assert!(matches!(beyond, Err(Error::Settings(_))));
    client.claim("member/0/2", &foreign_entry(), PATIENCE).unwrap();
    assert_eq!(Job::at(&store, KEY).unwrap().ranks, before);
}

#[test]
fn ranks_of_a_release_that_had_no_launches_are_named_when_the_start_fails() {
    let (server, _) = store();
    let (key, store) = (Some(KEY), server.address().to_string());
    let old = Client::connect(&store, KEY, Box::new(drop)).unwrap();
    old.claim("member/0/1", &foreign_entry(), PATIENCE).unwrap();
    let (store, join_timeout) = (Some(store), Duration::from_secs(1));
    let settings = Settings { key, store, join_timeout, ..launch::rank_of(0, 2) };
    // Each failure has only a moment in which to look.
    let mut errors = (0..20).filter_map(|_| Communicator::connect(settings.clone()).err());
    assert!(errors.any(|it| it.to_string().contains("older release")));
}

#[test]
fn a_change_to_the_python_package_alone_makes_another_build() {
    let tree = tempfile::tempdir().unwrap();
    script::folders(tree.path()).try_for_each(std::fs::create_dir_all).unwrap();
    for file in ["python/graywire/torch/_training.py", "crates/python/src/lib.rs"] {
        let (before, file) = (script::digest(tree.path()).unwrap(), tree.path().join(file));
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(&file, "a change").unwrap();
        assert_ne!(script::digest(tree.path()).unwrap(), before, "{file:?}");
    }
}
