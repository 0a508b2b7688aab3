//! All the phases of a start share one join timeout.

use std::thread::{scope, sleep};
use std::time::Duration;

use graywire::{Communicator, Error, Key, Settings};
use graywire_store::{Client, Server};

const KEY: Key = Key([5; 16]);
const TIMEOUT: Duration = Duration::from_secs(12);
const LATE: Duration = Duration::from_secs(3);

#[test]
fn the_first_join_has_only_what_the_wait_for_the_ranks_has_left() {
    let server = Server::start(([127, 0, 0, 1], 0).into(), KEY, tempfile::tempfile().unwrap());
    let server = server.unwrap();
    let address = server.address().to_string();
    let settings = |rank| Settings {
        key: Some(KEY),
        store: Some(address.clone()),
        join_timeout: TIMEOUT,
        ..Settings::new(rank, 2)
    };
    scope(|scope| {
        let first = scope.spawn(|| Communicator::init(settings(0)).map(drop));
        let store = Client::connect(&address, KEY, Box::new(drop)).unwrap();
        store.wait("member/0/0", TIMEOUT).unwrap();
        sleep(LATE);
        let _late = Communicator::connect(settings(1)).unwrap();
        // The error says how long the join was given, so no clock is read here.
        let Err(Error::TimedOut(given)) = first.join().unwrap() else { panic!("no timeout") };
        assert!(given <= TIMEOUT - LATE, "the join alone was given {given:?}");
    });
}
