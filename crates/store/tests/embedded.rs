//! The embedded store against damaged files and strangers.

mod common;

use std::io::{Read, Seek, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use common::{Embedded, FOREVER, KEY, Member, Relay, Store, eventually};
use graywire_store::{Client, Server};
use graywire_wire::Key;

const BRIEFLY: Duration = Duration::from_millis(100);

fn contents(store: &mut Embedded) -> Vec<u8> {
    let mut bytes = Vec::new();
    store.server = None;
    store.file.rewind().unwrap();
    store.file.read_to_end(&mut bytes).unwrap();
    bytes
}

fn restart_from(store: &mut Embedded, bytes: &[u8]) {
    store.server = None;
    store.file = tempfile::tempfile().unwrap();
    store.file.write_all(bytes).unwrap();
    store.crash();
}

/// The log, read by a new client that adds to it in order to know where it ends.
fn whole_log(store: &Embedded) -> Vec<String> {
    let member = Member::join(&store.address());
    member.say("end");
    let mut logs = (1..).map(|count| member.read(count));
    logs.find(|log| log.last().unwrap() == "end").unwrap()
}

#[test]
fn a_torn_tail_loses_only_itself() {
    let mut store = Embedded::start().unwrap();
    let mut ends = Vec::new();
    for (index, name) in ["a", "b"].into_iter().enumerate() {
        let member = Member::join(&store.address());
        member.say(name);
        member.read(index + 1);
        ends.push(store.file.metadata().unwrap().len() as usize);
    }
    let whole = contents(&mut store);
    for cut in 0..=whole.len() {
        let mut torn = whole[..cut].to_vec();
        if cut >= ends[0] && cut % 2 == 0 {
            torn.extend(whole[cut..].iter().map(|byte| !byte).chain([0; 100]));
        }
        restart_from(&mut store, &torn);
        let kept = ends.iter().filter(|&&end| end <= cut).count();
        let expected = [&["a", "b"][..kept], &["end"]].concat();
        assert_eq!(whole_log(&store), expected);
        let length = contents(&mut store).len();
        store.crash();
        assert_eq!(contents(&mut store).len(), length, "what followed the tear was lost");
    }
}

#[test]
fn another_jobs_file_is_left_alone() {
    let mut store = Embedded::start().unwrap();
    whole_log(&store);
    let before = contents(&mut store);
    assert!(Server::start(store.address, Key([8; 16]), store.file.try_clone().unwrap()).is_err());
    assert_eq!(contents(&mut store), before);
}

#[test]
fn a_store_that_has_lost_its_file_is_not_believed() {
    let mut store = Embedded::start().unwrap();
    let client = Member::join(&store.address()).client;
    client.claim("name", b"first", FOREVER).unwrap();
    restart_from(&mut store, &[]);
    let refusal = || client.claim("name", b"second", BRIEFLY).unwrap_err().to_string();
    eventually(|| refusal().contains("lost its file").then_some(()));
}

#[test]
fn a_stranger_can_neither_write_nor_replay() {
    let mut store = Embedded::start().unwrap();
    let empty = contents(&mut store);
    store.crash();
    let relay = Relay::to(store.address);
    let member = Member::join(&relay.address.to_string());
    member.say("recorded");
    member.read(1);
    drop(member);
    let recording = relay.heard.lock().unwrap().clone();

    restart_from(&mut store, &empty);
    for bytes in [recording, vec![0; 1000], vec![0xff; 1000]] {
        let mut stream = TcpStream::connect(store.address).unwrap();
        stream.write_all(&bytes).unwrap();
        let _ = stream.shutdown(Shutdown::Write);
        let _ = stream.read_to_end(&mut Vec::new());
    }
    let stranger = Client::connect(&store.address(), Key([8; 16]), Box::new(drop)).unwrap();
    stranger.append("forged".into(), vec![]);
    let refusal = || stranger.claim("name", b"", BRIEFLY).unwrap_err().to_string();
    eventually(|| refusal().contains("keys differ").then_some(()));
    assert_eq!(whole_log(&store), ["end"]);
}

#[test]
fn a_client_may_start_before_its_store() {
    let mut store = Embedded::start().unwrap();
    store.server = None;
    let member = Member::join(&store.address());
    member.say("early");
    assert!(member.client.wait("name", BRIEFLY).is_err());
    let _server = Server::start(store.address, KEY, store.file).unwrap();
    assert_eq!(member.read(1), ["early"]);
}

#[test]
fn an_idle_client_knows_how_long_the_store_has_been_away() {
    let mut store = Embedded::start().unwrap();
    let member = Member::join(&store.address());
    member.say("before");
    member.read(1);
    store.server = None;
    eventually(|| member.client.silent_for().filter(|&silence| silence > BRIEFLY));
    store.crash();
    eventually(|| member.client.silent_for().is_none().then_some(()));
}
