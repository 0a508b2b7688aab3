//! All the phases of a start share one join timeout, whatever becomes of the store meanwhile.

mod launch;

use std::net::SocketAddr;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use graywire::{Communicator, Error, Key, Request, Settings};
use graywire_store::Server;

const KEY: Key = Key([5; 16]);
const TIMEOUT: Duration = Duration::from_secs(12);
const LATE: Duration = Duration::from_secs(3);

fn serve(address: SocketAddr) -> Server {
    Server::start(address, KEY, tempfile::tempfile().unwrap()).unwrap()
}

/// No other socket has this host, so the port stays free when the server has gone.
fn serve_apart(number: u8) -> Server {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    serve(([127, high, low, number], 0).into())
}

fn settings(rank: u32, store: SocketAddr, join_timeout: Duration) -> Settings {
    let (key, store) = (Some(KEY), Some(store.to_string()));
    Settings { key, store, join_timeout, ..launch::rank_of(rank, 2) }
}

/// Whether the rank has claimed its place by then.
fn arrives(rank: u32, store: SocketAddr, timeout: Duration) -> bool {
    let store = launch::observe(store, KEY);
    store.wait(&format!("member/0/{rank}"), timeout).is_ok()
}

#[test]
fn the_first_join_has_only_what_the_wait_for_the_ranks_has_left() {
    let server = serve_apart(2);
    let settings = |rank| settings(rank, server.address(), TIMEOUT);
    scope(|scope| {
        let first = scope.spawn(|| Communicator::init(settings(0)).map(drop));
        assert!(arrives(0, server.address(), TIMEOUT));
        sleep(LATE);
        let _late = Communicator::connect(settings(1)).unwrap();
        // The error says how long the join was given, so no clock is read here.
        let Err(Error::TimedOut(given)) = first.join().unwrap() else { panic!("no timeout") };
        assert!(given <= TIMEOUT - LATE, "the join alone was given {given:?}");
    });
}

/// To ask such a store who is missing, once the time was up, never took less than 2 s more. A busy machine gets several tries.
#[test]
fn a_start_whose_store_is_lost_ends_at_its_timeout() {
    let timeout = Duration::from_secs(2);
    let excess = |rank| {
        let server = serve_apart(3);
        let (settings, began) = (settings(rank, server.address(), timeout), Instant::now());
        let start = std::thread::spawn(|| Communicator::init(settings).map(drop));
        arrives(rank, server.address(), timeout);
        sleep(timeout / 10);
        drop(server);
        assert!(matches!(start.join().unwrap(), Err(Error::Start(_))));
        began.elapsed() - timeout
    };
    for rank in 0..2 {
        assert!((0..10).any(|_| excess(rank) < Duration::from_millis(1900)), "rank {rank}");
    }
}

#[test]
fn a_rank_that_met_the_last_jobs_store_starts_with_the_next() {
    let (last, patience) = (serve_apart(4), Duration::from_secs(60));
    let address = last.address();
    let start = move |rank| Communicator::init(settings(rank, address, patience)).unwrap();
    let early = std::thread::spawn(move || start(1));
    assert!(arrives(1, address, patience));
    // So that it has heard that the claim is its own.
    sleep(Duration::from_millis(300));
    drop(last);
    let _next = serve(address);
    assert!(![start(0), early.join().unwrap()].iter().any(Communicator::is_replacement));
}

#[test]
fn a_start_that_has_failed_on_one_rank_fails_on_one_that_comes_to_it_late() {
    let server = serve_apart(8);
    let init = |rank, timeout| Communicator::init(settings(rank, server.address(), timeout));
    assert!(init(0, Duration::from_millis(300)).is_err());
    scope(|scope| {
        let next = scope.spawn(|| init(0, 5 * TIMEOUT));
        let late = init(1, 5 * TIMEOUT).map(drop);
        assert!(
            matches!(&late, Err(Error::NotJoined(why)) if why.contains("too late")),
            "{late:?}"
        );
        drop((init(1, 5 * TIMEOUT).unwrap(), next.join().unwrap().unwrap()));
    });
}

/// A job of three ranks whose first processes have all left without joining.
struct Restarting(Server);

impl Restarting {
    const PATIENCE: Duration = Duration::from_secs(60);

    fn new(number: u8) -> Self {
        let job = Self(serve_apart(number));
        scope(|scope| {
            let job = &job;
            let connect =
                |rank| scope.spawn(move || Communicator::connect(job.settings(rank)).unwrap());
            drop([0, 1, 2].map(connect).map(|it| it.join().unwrap()));
        });
        job
    }

    fn settings(&self, rank: u32) -> Settings {
        Settings { size: 3, ..settings(rank, self.0.address(), Self::PATIENCE) }
    }

    /// As `init` does when it comes to the end of its timeout. It says whether the store has had its last word.
    fn try_once(&self, rank: u32) -> bool {
        let store = launch::observe(self.0.address(), KEY);
        let world = Communicator::connect(self.settings(rank)).unwrap();
        let join = world.submit_within(Request::Join, Duration::from_millis(50));
        join.wait().unwrap_err();
        world.give_up();
        let word = format!("gave-up/{rank}/{}", world.incarnation());
        !store.logged(&word, Self::PATIENCE).unwrap().is_empty()
    }

    fn time_out(&self, rank: u32) {
        while !self.try_once(rank) {}
    }

    fn init(&self, rank: u32) -> Result<Communicator, Error> {
        Communicator::init(self.settings(rank))
    }
}

#[test]
fn a_start_that_is_a_retry_gives_up_with_another_so_that_they_come_back_together() {
    let job = Restarting::new(5);
    job.time_out(1);
    let retry = Communicator::connect(job.settings(1)).unwrap();
    let join = retry.submit(Request::Join);
    while !join.is_done() {
        job.time_out(0);
    }
    let error = join.wait().unwrap_err();
    assert!(matches!(&error, Error::NotJoined(why) if why.contains("with rank 0")), "{error}");
    retry.give_up();
    scope(|scope| {
        let job = &job;
        let starts = [0, 1, 2].map(|rank| scope.spawn(move || job.init(rank).unwrap()));
        drop(starts.map(|it| it.join().unwrap()));
    });
}

#[test]
fn a_replacement_that_is_no_retry_outwaits_another_ranks_timeout() {
    let job = Restarting::new(6);
    let patient = Communicator::connect(job.settings(1)).unwrap();
    let join = patient.submit(Request::Join);
    job.time_out(0);
    job.time_out(0);
    scope(|scope| {
        let job = &job;
        let starts = [0, 2].map(|rank| scope.spawn(move || job.init(rank).unwrap()));
        join.wait().unwrap();
        drop(starts.map(|it| it.join().unwrap()));
    });
}

/// Ranks that came one after another time out so too, and each would cost the first of them a restart.
#[test]
fn a_retry_outwaits_another_ranks_first_timeout() {
    let job = Restarting::new(7);
    job.time_out(1);
    let retry = Communicator::connect(job.settings(1)).unwrap();
    let join = retry.submit(Request::Join);
    job.try_once(0);
    scope(|scope| {
        let job = &job;
        let starts = [0, 2].map(|rank| scope.spawn(move || job.init(rank).unwrap()));
        join.wait().unwrap();
        drop(starts.map(|it| it.join().unwrap()));
    });
}
