//! Real etcd, with members that fail and strangers who write to it.

mod common;

use common::{Etcd, FOREVER, Member, Store};
use graywire_store::{Client, Error};
use graywire_wire::Key;

/// Clients spread over the members at random, and then one member is harmed and stays so.
fn survive(harm: impl FnOnce(&mut Etcd)) {
    let Some(mut etcd) = Etcd::start() else {
        return;
    };
    let members: Vec<_> = (0..12).map(|_| Member::join(&etcd.address())).collect();
    members[0].say("before");
    members.iter().for_each(|member| drop(member.read(1)));
    harm(&mut etcd);
    // Half of them stay idle, and must still notice.
    for (index, member) in members[..6].iter().enumerate() {
        member.say(&format!("after {index}"));
    }
    let log = members[0].read(7);
    members.iter().for_each(|member| assert_eq!(member.read(7), log));
}

#[test]
fn the_leader_is_killed() {
    survive(|etcd| etcd.kill(etcd.leader()));
}

#[test]
fn the_leader_goes_silent() {
    survive(|etcd| etcd.pause(etcd.leader()));
}

#[test]
fn a_follower_goes_silent() {
    survive(|etcd| etcd.pause((etcd.leader() + 1) % 3));
}

#[test]
fn strangers_and_compaction_change_nothing() {
    let Some(etcd) = Etcd::start() else { return };
    let member = Member::join(&etcd.address());
    member.say("a");
    member.read(1);
    member.client.claim("name", b"value", FOREVER).unwrap();
    let keys = etcd.control(0, &["get", "--prefix", "--keys-only", "graywire/"]);
    let [claimed, logged] = keys.split_whitespace().collect::<Vec<_>>()[..] else {
        panic!("{keys}")
    };

    for squatted in [logged.replace("/a#", "/b#"), logged.replace("/a#", "/b")] {
        etcd.control(0, &["put", &squatted, "forged, and long enough to hold a tag"]);
    }
    let other_job = Client::connect(&etcd.address(), Key([8; 16]), Box::new(drop)).unwrap();
    other_job.append("b".into(), b"foreign".into());
    assert_eq!(other_job.claim("name", b"other", FOREVER).unwrap(), b"other");
    member.say("b");
    assert_eq!(member.read(2), ["a", "b"]);
    assert!(etcd.control(0, &["compact", "6"]).contains("compacted"));
    assert_eq!(Member::join(&etcd.address()).read(2), ["a", "b"]);

    etcd.control(0, &["put", claimed, "forged, and long enough to hold a tag"]);
    assert!(matches!(member.client.wait("name", FOREVER), Err(Error::Tampered(_))));
}
