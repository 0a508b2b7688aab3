//! What both backends must do.

mod common;

use std::thread;
use std::time::Duration;

use common::{FOREVER, Member, Relay, Store};
use graywire_store::{Client, Error, MAX_ENTRY_BYTES, Notice, Screen};

macro_rules! on_both_backends {
    ($($test:ident),* $(,)?) => {
        on_both_backends!(embedded, Embedded: $($test)*);
        on_both_backends!(etcd, Etcd: $($test)*);
    };
    ($backend:ident, $store:ident: $($test:ident)*) => {
        mod $backend {$(
            #[test]
            fn $test() {
                if let Some(mut store) = super::common::$store::start() {
                    super::$test(&mut store);
                }
            }
        )*}
    };
}

on_both_backends!(
    one_claim_wins_and_waiters_see_it,
    all_read_one_log_though_the_store_crashes,
    a_store_with_an_old_disk_is_refilled,
    branches_of_a_fork_are_merged,
    another_runs_store_is_left_alone,
    an_earlier_runs_entries_are_set_aside,
    a_black_hole_is_noticed,
    entries_may_be_large_but_not_too_large,
);

fn one_claim_wins_and_waiters_see_it(store: &mut dyn Store) {
    let address = store.address();
    let race = |rank: u8| {
        let client = Member::join(&address).client;
        let winner = client.claim("leader", &[rank], FOREVER).unwrap();
        client.claim(&format!("rank/{rank}"), &[rank], FOREVER).unwrap();
        (winner, client.wait_all("rank/", 8, FOREVER).unwrap())
    };
    let bystander = Member::join(&address).client;
    thread::scope(|scope| {
        let racers: Vec<_> = (0..8).map(|rank| scope.spawn(move || race(rank))).collect();
        let winner = bystander.wait("leader", FOREVER).unwrap();
        let ranks: Vec<_> = (0..8).map(|rank| (format!("rank/{rank}"), vec![rank])).collect();
        for racer in racers {
            assert_eq!(racer.join().unwrap(), (winner.clone(), ranks.clone()));
        }
    });
    assert_eq!(bystander.wait_all("rank/", 1, FOREVER).unwrap().len(), 8);
    assert_eq!(bystander.wait_all("nothing/", 0, FOREVER).unwrap(), []);
    let only_a_prefix = bystander.wait("lead", Duration::from_millis(200));
    assert!(matches!(only_a_prefix, Err(Error::Unreachable(_))));
}

fn all_read_one_log_though_the_store_crashes(store: &mut dyn Store) {
    const WRITERS: usize = 6;
    const ROUNDS: usize = 3;
    const BURST: usize = 20;
    const TOTAL: usize = ROUNDS * BURST * (WRITERS + 1);

    let members: Vec<_> = (0..WRITERS).map(|_| Member::join(&store.address())).collect();
    for round in 0..ROUNDS {
        for count in round * BURST..(round + 1) * BURST {
            for (writer, member) in members.iter().enumerate() {
                member.say(&format!("{writer} says {count}"));
                member
                    .client
                    .append(format!("race {count}"), format!("{writer} won {count}").into());
            }
        }
        members[0].read(round * BURST * (WRITERS + 1) + 1);
        store.crash();
    }
    let log = members[0].read(TOTAL);
    assert_eq!(log.len(), TOTAL);
    for (writer, member) in members.iter().enumerate() {
        assert_eq!(member.read(TOTAL), log);
        let own = log.iter().filter_map(|entry| entry.strip_prefix(&format!("{writer} says ")));
        assert!(own.map(|count| count.parse::<usize>().unwrap()).eq(0..ROUNDS * BURST));
    }
    assert_eq!(Member::join(&store.address()).read(TOTAL), log);
}

fn a_store_with_an_old_disk_is_refilled(store: &mut dyn Store) {
    let members = [(); 3].map(|()| Member::keep(&store.address(), "first"));
    let mut names = Vec::from_iter((0..150).rev().map(|count| count.to_string()));
    names[..20].iter().for_each(|name| members[0].say(name));
    members[0].read(20);
    store.back_up();
    members[1].client.claim("name", b"first", FOREVER).unwrap();
    names[20..].iter().for_each(|name| members[0].say(name));
    members.iter().for_each(|member| assert_eq!(member.read(150), names));
    store.forget();
    members[2].say("after");
    names.push("after".into());
    members.iter().for_each(|member| assert_eq!(member.read(151), names));
    members[1].await_notice(|it| matches!(it, Notice::Refilled(_)));
    let newcomer = Member::join(&store.address());
    assert_eq!(newcomer.read(151), names);
    assert_eq!(newcomer.client.claim("name", b"second", FOREVER).unwrap(), b"first");
}

/// The only reader of two entries is away while the store loses them, and while another takes the name of one.
fn branches_of_a_fork_are_merged(store: &mut dyn Store) {
    let relays = [(); 2].map(|()| Relay::to(store.members()[0]));
    let [reader, laggard] =
        relays.each_ref().map(|it| Member::keep(&store.address_of(&[it.address]), "first"));
    relays[1].cut();
    reader.say("vote");
    reader.client.append("close".into(), "reader's close".into());
    reader.read(2);
    relays[0].cut();
    store.forget();
    relays[1].reopen();
    laggard.client.append("close".into(), "laggard's close".into());
    laggard.read(1);
    relays[0].reopen();
    laggard.read(3);
    laggard.say("end");
    assert_eq!(reader.read(4), ["vote", "reader's close", "laggard's close", "end"]);
    assert_eq!(laggard.read(4), ["laggard's close", "vote", "reader's close", "end"]);
}

/// Neither by one that outlives its run, nor by one that is leaving as the next begins.
fn another_runs_store_is_left_alone(store: &mut dyn Store) {
    let relay = Relay::to(store.members()[0]);
    let zombie = Member::keep(&store.address_of(&[relay.address]), "first");
    let leaver = Member::keep(&store.address(), "first");
    zombie.say("old");
    zombie.read(1);
    leaver.read(1);
    leaver.client.retire();
    relay.cut();
    store.forget();
    assert!(leaver.client.claim("left", b"", Duration::from_millis(500)).is_err());
    let fresh = Member::keep(&store.address(), "second");
    zombie.say("stale");
    relay.reopen();
    zombie.await_notice(|it| matches!(it, Notice::Impaired(why) if why.contains("another run")));
    fresh.say("new");
    assert_eq!(fresh.read(1), ["new"]);
    assert_eq!(zombie.read(1), ["old"]);
    assert_eq!(fresh.client.wait_all("", 0, FOREVER).unwrap(), [("run".into(), b"second".into())]);
}

fn an_earlier_runs_entries_are_set_aside(store: &mut dyn Store) {
    let relay = Relay::to(store.members()[0]);
    let running = Member::keep(&store.address_of(&[relay.address]), "2");
    let is_earlier_run = |own: &[u8], other: &[u8]| other < own;
    running.client.screen(Screen { is_earlier_run, prefix: "", is_earlier_branch: |_, _| false });
    running.say("new");
    running.read(1);
    relay.cut();
    store.forget();
    let earlier = Member::keep(&store.address(), "1");
    earlier.say("old");
    earlier.read(1);
    relay.reopen();
    earlier.await_notice(|it| *it == Notice::Outdated);
    earlier.say("stale");
    running.say("newer");
    let newcomer = Member::join(&store.address());
    assert_eq!([running.read(2), newcomer.read(2)], [["new", "newer"]; 2]);
    assert_eq!(newcomer.client.wait("run", FOREVER).unwrap(), b"2");
}

fn a_black_hole_is_noticed(store: &mut dyn Store) {
    let relay = Relay::to(store.members()[0]);
    let [writer, idler] = [(); 2].map(|()| Member::join(&store.address_of(&[relay.address])));
    writer.say("before");
    writer.read(1);
    idler.read(1);
    relay.black_hole();
    writer.say("after");
    assert_eq!(writer.read(2), ["before", "after"]);
    assert_eq!(idler.read(2), ["before", "after"]);
}

fn entries_may_be_large_but_not_too_large(store: &mut dyn Store) {
    let client = Member::join(&store.address()).client;
    let value: Vec<_> = (0..MAX_ENTRY_BYTES - 2).map(|index| (index % 251) as u8).collect();
    for name in ["a1", "a2", "a3"] {
        assert!(client.claim(name, &value, FOREVER).unwrap() == value);
    }
    assert!(client.wait_all("a", 3, FOREVER).unwrap().iter().all(|entry| entry.1 == value));
    assert!(matches!(client.claim("a44", &value, FOREVER), Err(Error::TooLarge(_))));
}

#[test]
fn bad_addresses_are_refused() {
    for address in ["", "host", ":1", "host:x", "a:1,b:2", "ftp://a:1", "etcd://", "etcd://a:1,"] {
        let client = Client::connect(address, common::KEY, Box::new(drop));
        assert!(matches!(client, Err(Error::Address(_))), "{address}");
    }
}
