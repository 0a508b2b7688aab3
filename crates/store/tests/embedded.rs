//! The embedded store against damaged files and strangers.

mod common;

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use common::{Embedded, FOREVER, KEY, Member, Relay, Store, eventually};
use graywire_store::{Client, Error, Notice, Server};
use graywire_wire::Key;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

const BRIEFLY: Duration = Duration::from_millis(100);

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
    let whole = store.contents();
    for cut in 0..=whole.len() {
        let mut torn = whole[..cut].to_vec();
        if cut >= ends[0] && cut % 2 == 0 {
            torn.extend(whole[cut..].iter().map(|byte| !byte).chain([0; 100]));
        }
        store.restart_from(&torn);
        let kept = ends.iter().filter(|&&end| end <= cut).count();
        let expected = [&["a", "b"][..kept], &["end"]].concat();
        assert_eq!(whole_log(&store), expected);
        let length = store.contents().len();
        store.crash();
        assert_eq!(store.contents().len(), length, "what followed the tear was lost");
    }
}

#[test]
fn a_file_with_a_good_record_after_a_bad_one_is_refused() {
    let mut store = Embedded::start().unwrap();
    let member = Member::join(&store.address());
    member.say("a");
    member.read(1);
    let first_end = store.file.metadata().unwrap().len() as usize;
    member.say("b");
    member.read(2);
    let whole = store.contents();
    for at in 0..first_end {
        let (mut damaged, mut file) = (whole.clone(), tempfile::tempfile().unwrap());
        damaged[at] ^= 1;
        file.write_all(&damaged).unwrap();
        let server = Server::start(common::free_address(), KEY, file.try_clone().unwrap());
        assert!(matches!(server, Err(Error::BadFile(_))), "byte {at}");
        assert_eq!(file.metadata().unwrap().len() as usize, whole.len());
    }
}

#[test]
fn a_disk_that_takes_no_more_stops_nobody_and_is_told_of() {
    let mut store = Embedded::start().unwrap();
    store.server = None;
    store.file = File::from(memfd_create("full", MemfdFlags::ALLOW_SEALING).unwrap());
    store.options = Default::default();
    store.crash();
    let member = Member::keep(&store.address(), "first");
    fcntl_add_seals(&store.file, SealFlags::GROW).unwrap();
    for (index, name) in ["a", "b"].into_iter().enumerate() {
        member.say(name);
        member.read(index + 1);
    }
    member.await_notice(
        |it| matches!(it, Notice::Impaired(why) if why.contains("cannot write its file")),
    );
}

#[test]
fn a_restarted_store_takes_refills_before_anything_new() {
    let mut store = Embedded::start().unwrap();
    let member = Member::keep(&store.address(), "first");
    store.back_up();
    member.say("lost");
    member.read(1);
    store.options.grace = 10 * FOREVER;
    store.forget();
    let newcomer = Member::join(&store.address());
    newcomer.say("new");
    assert_eq!(newcomer.read(1), ["lost"]);
    assert!(newcomer.client.claim("name", b"", BRIEFLY).is_err());
    assert_eq!(newcomer.read(1), ["lost"]);
}

#[test]
fn a_client_that_loses_its_way_to_the_store_takes_another_rail() {
    let mut store = Embedded::start().unwrap();
    store.options.rails = vec![common::free_address().ip()];
    store.crash();
    let relay = Relay::to(store.address);
    let member = Member::join(&relay.address.to_string());
    member.say("before");
    member.read(1);
    relay.cut();
    member.say("after");
    assert_eq!(member.read(2), ["before", "after"]);
}

/// A process may be unable to start a thread just when it needs the store.
#[test]
fn a_name_is_looked_up_again_with_no_new_thread() {
    let server =
        Server::start(([127, 0, 0, 1], 0).into(), KEY, tempfile::tempfile().unwrap()).unwrap();
    let member = Member::join(&format!("localhost:{}", server.address().port()));
    member.say("a");
    member.read(1);
    for thread in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let name = std::fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
        assert!(!name.starts_with("tokio"), "{name} was started on demand");
    }
}

#[test]
fn a_client_whose_thread_panics_says_so() {
    let store = Embedded::start().unwrap();
    let client = Client::connect(&store.address(), KEY, Box::new(|_| panic!("planted"))).unwrap();
    let (tell, notices) = std::sync::mpsc::channel();
    client.keep(&[], Box::new(move |notice| tell.send(notice).unwrap())).unwrap();
    client.append("a".into(), Vec::new());
    let mut notices = std::iter::from_fn(|| notices.recv_timeout(FOREVER).ok());
    assert_eq!(notices.find(|it| !matches!(it, Notice::Instance(_))), Some(Notice::Died));
}

#[test]
fn each_run_of_the_store_is_another_instance_to_all_its_clients() {
    let instances = |member: &Member| {
        let instance =
            |notice: &Notice| if let Notice::Instance(it) = notice { Some(*it) } else { None };
        Vec::from_iter(member.notices.lock().unwrap().iter().filter_map(instance))
    };
    let mut store = Embedded::start().unwrap();
    let members = [(); 2].map(|()| Member::keep(&store.address(), "run"));
    members[0].say("a");
    members.iter().for_each(|member| drop(member.read(1)));
    let contents = store.contents();
    store.restart_from(&contents);
    members[0].say("b");
    members.iter().for_each(|member| drop(member.read(2)));
    let [one, other] = members.each_ref().map(instances);
    assert_eq!(one, other);
    assert!(matches!(one[..], [first, second] if first != second), "{one:?}");
}

#[test]
fn another_jobs_file_is_left_alone() {
    let mut store = Embedded::start().unwrap();
    whole_log(&store);
    let before = store.contents();
    assert!(Server::start(store.address, Key([8; 16]), store.file.try_clone().unwrap()).is_err());
    assert_eq!(store.contents(), before);
}

#[test]
fn a_store_that_has_lost_its_file_is_not_believed() {
    let mut store = Embedded::start().unwrap();
    let client = Member::join(&store.address()).client;
    client.claim("name", b"first", FOREVER).unwrap();
    store.restart_from(&[]);
    assert!(matches!(client.claim("name", b"second", FOREVER), Err(Error::Lapsed)));
    assert!(matches!(client.keep(&[], Box::new(drop)), Err(Error::Lapsed)));
    assert_eq!(Member::join(&store.address()).client.wait_all("", 0, FOREVER).unwrap(), []);
}

#[test]
fn a_stranger_can_neither_write_nor_replay() {
    let mut store = Embedded::start().unwrap();
    let empty = store.contents();
    store.crash();
    let relay = Relay::to(store.address);
    let member = Member::join(&relay.address.to_string());
    member.say("recorded");
    member.read(1);
    drop(member);
    let recording = relay.heard.lock().unwrap().clone();

    store.restart_from(&empty);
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
