//! What both backends must do.

mod common;

use std::thread;
use std::time::Duration;

use common::{FOREVER, Member, Relay, Store};
use graywire_store::{Client, Error, MAX_ENTRY_BYTES};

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
    for address in ["", "host", ":1", "host:x", "a:1,b:2", "http://a:1", "etcd://", "etcd://a:1,"] {
        let client = Client::connect(address, common::KEY, Box::new(drop));
        assert!(matches!(client, Err(Error::Address(_))), "{address}");
    }
}
