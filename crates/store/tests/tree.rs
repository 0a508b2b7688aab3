//! Some ranks of a job of 4,096, which reach the store through one another.

mod common;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use common::{Embedded, Etcd, FOREVER, Member, Relay, Store, access, eventually};
use graywire_store::{Access, Error, Notice, Position};
use graywire_wire::Audience;

fn rank(address: &str, rank: u32) -> Member {
    Member::keep_with(address, "run", access(rank))
}

/// A head, another server's gateway, and a rank behind that.
fn chain(address: &str) -> [Member; 3] {
    [0, 8, 9].map(|it| rank(address, it))
}

macro_rules! on_both_stores {
    ($($test:ident),* $(,)?) => {
        mod embedded { $(#[test] fn $test() { super::Embedded::start().map(super::$test); })* }
        mod etcd { $(#[test] fn $test() { super::Etcd::start().map(super::$test); })* }
    };
}

on_both_stores!(
    all_read_one_log_and_each_writer_keeps_its_order,
    a_read_has_every_write_that_ended_before_it,
    others_take_over_from_relays_that_end,
    others_take_over_from_relays_that_are_paused,
    a_store_that_forgets_is_refilled_through_relays,
);

fn all_read_one_log_and_each_writer_keeps_its_order(store: impl Store) {
    let ranks = [0, 1, 8, 9, 10, 128, 136, 137].map(|it| rank(&store.address(), it));
    for (turn, (index, rank)) in
        (0..40).flat_map(|it| ranks.iter().enumerate().map(move |r| (it, r)))
    {
        rank.say(&format!("{index}/{turn:02}"));
        rank.say(&format!("all/{turn}"));
    }
    let log = Member::join(&store.address()).read(9 * 40);
    for (index, rank) in ranks.iter().enumerate() {
        assert_eq!(rank.read(9 * 40), log);
        assert!(log.iter().filter(|it| it.starts_with(&format!("{index}/"))).is_sorted());
    }
}

/// The relays follow both prefixes all along, and so have copies that may be behind.
fn a_read_has_every_write_that_ended_before_it(store: impl Store) {
    let ([_head, gateway, last], writer) =
        (chain(&store.address()), Member::join(&store.address()));
    std::thread::scope(|scope| {
        scope.spawn(|| gateway.client.wait_all("name/", 200, FOREVER).unwrap());
        for count in 1..=200 {
            writer.client.claim(&format!("name/{count}"), b"first", FOREVER).unwrap();
            assert_eq!(last.client.wait_all("name/", 0, FOREVER).unwrap().len(), count);
            writer.say(&count.to_string());
            writer.read(count);
            assert_eq!(last.client.logged("", FOREVER).unwrap().len(), count);
        }
    });
    assert_eq!(last.client.claim("name/1", b"second", FOREVER).unwrap(), b"first");
}

fn others_take_over_from_relays_that_end(store: impl Store) {
    let [head, gateway, last] = chain(&store.address());
    last.say("a");
    drop(head);
    last.say("b");
    assert_eq!(gateway.read(2), ["a", "b"]);
    drop(gateway);
    last.say("c");
    assert_eq!(last.read(3), ["a", "b", "c"]);
    assert_eq!(last.client.position(), Position::Head);
}

fn others_take_over_from_relays_that_are_paused(store: impl Store) {
    let [head, gateway, last] = chain(&store.address());
    let first = head.pause();
    last.say("a");
    last.read(1);
    gateway.read(1);
    let second = gateway.pause();
    for (count, name) in [(2, "b"), (3, "c")] {
        last.say(name);
        last.read(count);
    }
    drop((first, second));
    head.say("d");
    for rank in [&head, &gateway, &last] {
        assert_eq!(rank.read(4), ["a", "b", "c", "d"]);
        assert!(!rank.notices.lock().unwrap().iter().any(|it| matches!(it, Notice::Refilled(_))));
    }
}

fn a_store_that_forgets_is_refilled_through_relays(mut store: impl Store) {
    let ranks = chain(&store.address());
    ranks[2].client.claim("own", b"first", FOREVER).unwrap();
    ranks[2].say("a");
    ranks[2].read(1);
    store.forget();
    ranks[2].say("b");
    let newcomer = Member::join(&store.address());
    assert_eq!(newcomer.read(2), ["a", "b"]);
    assert_eq!(newcomer.client.wait("own", FOREVER).unwrap(), b"first");
}

#[test]
fn relays_that_are_cut_off_answer_nothing_from_their_copies() {
    let store = Embedded::start().unwrap();
    let wire = Relay::to(store.address);
    let [_head, _gateway, last] = chain(&wire.address.to_string());
    assert_eq!(last.client.wait("run", FOREVER).unwrap(), b"run");
    wire.cut();
    let soon = Duration::from_millis(200);
    assert!(matches!(last.client.wait("run", soon), Err(Error::Unreachable(_))));
    assert!(matches!(last.client.logged("", soon), Err(Error::Unreachable(_))));
    assert!(matches!(last.client.claim("run", b"", soon), Err(Error::Unreachable(_))));
    eventually(|| last.client.silent_for().filter(|it| *it > soon));
    wire.reopen();
    assert_eq!(last.client.wait("run", FOREVER).unwrap(), b"run");
}

#[test]
fn a_head_that_alone_is_cut_off_from_the_store_is_passed_by() {
    let store = Embedded::start().unwrap();
    let wire = Relay::to(store.address);
    let _head = rank(&wire.address.to_string(), 0);
    let [_gateway, last] = [8, 9].map(|it| rank(&store.address(), it));
    wire.cut();
    last.say("a");
    assert_eq!(last.read(1), ["a"]);
}

/// The gateway cannot reach the store again, and so gets no further if it has to ask for its head.
#[test]
fn a_gateway_leaves_it_to_its_head_to_find_the_store_again() {
    let store = Embedded::start().unwrap();
    let wires = [(); 2].map(|()| Relay::to(store.address));
    let [_head, gateway] = [0, 1].map(|it| rank(&wires[it].address.to_string(), 8 * it as u32));
    wires[1].cut();
    wires[0].black_hole();
    gateway.say("a");
    assert_eq!(gateway.read(1), ["a"]);
}

/// Callers are still waiting at the old head when it comes back, and finds that it is one no more.
#[test]
fn a_head_that_has_been_deposed_leaves_no_caller_short_of_entries() {
    let mut store = Embedded::start().unwrap();
    let join = |address: &str, rank| {
        let mut access = Access { clients: 65, ..access(rank) };
        access.branch.as_mut().unwrap().server = rank.into();
        Member::join_with(address, access)
    };
    let wire = Relay::to(store.address);
    let head = join(&wire.address.to_string(), 0);
    head.client.logged("", FOREVER).unwrap();
    wire.cut();
    store.crash();
    let mut callers: Vec<Member> = Vec::new();
    while callers.len() < 48 && callers.iter().all(|it| it.client.position() != Position::Head) {
        callers.push(join(&store.address(), 16 + callers.len() as u32));
        std::thread::sleep(Duration::from_millis(50));
    }
    wire.reopen();
    head.say(&format!("{}failure", Audience::of(&[16, 17, 63]).unwrap()));
    head.say("all");
    for caller in &callers {
        assert!(caller.read(1)[0].ends_with("failure"));
    }
}

#[test]
fn every_rank_is_told_of_the_stores_own_instance() {
    let mut store = Embedded::start().unwrap();
    let (ranks, direct) = (chain(&store.address()), Member::keep(&store.address(), "run"));
    store.crash();
    let told = |it: &Member| {
        eventually(|| Some(it.notices.lock().unwrap().clone()).filter(|it| it.len() == 2))
    };
    assert!(matches!(told(&direct)[..], [Notice::Instance(a), Notice::Instance(b)] if a != b));
    assert_eq!(told(&ranks[2]), told(&direct));
}

#[test]
fn a_relay_of_an_earlier_run_does_not_hold_up_the_next() {
    let mut store = Embedded::start().unwrap();
    let earlier = rank(&store.address(), 0);
    let paused = earlier.pause();
    earlier.say("a");
    while earlier.client.logged("", Duration::from_millis(50)).is_ok() {}
    store.forget();
    let _first = Member::keep(&store.address(), "next");
    drop(paused);
    earlier.await_notice(|it| matches!(it, Notice::Impaired(_)));
    let next = Member::keep_with(&store.address(), "next", access(1));
    next.say("b");
    assert_eq!(next.read(1), ["b"]);
}

#[test]
fn jobs_that_differ_only_in_their_store_or_launch_share_no_relay() {
    let stores = [(); 2].map(|()| Embedded::start().unwrap());
    let launch = |name: &str| Access { attempt: Some(name.into()), ..access(0) };
    let ranks = [(0, "a"), (1, "a"), (0, "b")];
    let ranks =
        ranks.map(|(store, name)| Member::join_with(&stores[store].address(), launch(name)));
    for (index, rank) in (0..).zip(&ranks) {
        assert_eq!(rank.client.claim("name", &[index], FOREVER).unwrap(), [index]);
        assert_eq!(rank.client.position(), Position::Head);
    }
}

#[test]
fn a_head_serves_no_stranger_and_is_not_crowded_out() {
    let (store, port) = (Embedded::start().unwrap(), Arc::<Mutex<Option<SocketAddr>>>::default());
    let (mut own, told) = (access(0), port.clone());
    own.branch.as_mut().unwrap().listen = Arc::new(move || {
        let listener = graywire_store::Server::listen(([127, 0, 0, 1], 0).into())?;
        *told.lock().unwrap() = listener.local_addr().ok();
        Ok(vec![listener])
    });
    let head = Member::keep_with(&store.address(), "run", own);
    head.say("secret");
    let address = port.lock().unwrap().unwrap();
    let mut strangers = Vec::from_iter((0..200).map(|_| TcpStream::connect(address).unwrap()));
    let mut heard = Vec::new();
    strangers[199].write_all(&[0; 24]).unwrap();
    strangers[199].read_to_end(&mut heard).unwrap();
    assert_eq!(heard.len(), 24, "only a nonce and a proof");
    assert_eq!(strangers[0].read(&mut [0]).unwrap(), 0);
    assert_eq!(rank(&store.address(), 8).read(1), ["secret"]);
}

#[test]
fn an_entry_for_some_ranks_is_not_sent_towards_others() {
    let store = Embedded::start().unwrap();
    let numbers = [0, 8, 9, 17, 128, 137, 4000];
    let ranks = numbers.map(|it| rank(&store.address(), it));
    let column = Audience::of(&[137, 9, 17]).unwrap();
    ranks[0].client.append(format!("{column}failure"), b"column".into());
    let (row, large) = (Audience::of(&[300, 301]).unwrap(), 1 << 20);
    ranks[0].client.append(format!("{row}failure"), vec![0; large]);
    ranks[0].say("all");
    for (number, rank) in numbers.into_iter().zip(&ranks) {
        let wanted = &["column", "all"][usize::from(number % 8 != 1)..];
        assert_eq!(rank.read(wanted.len()), wanted, "rank {number}");
    }
    assert!(store.server.unwrap().census().unwrap().bytes < 2 * large);
}
