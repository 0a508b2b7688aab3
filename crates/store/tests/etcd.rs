//! Real etcd, with members that fail and strangers who write to it.

mod common;

use common::{Etcd, FOREVER, Member, Relay, Store, eventually};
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

/// Either of a client's connections is enough, with no need to notice anything or to dial again.
#[test]
fn a_client_follows_two_members() {
    let Some(etcd) = Etcd::start() else { return };
    for silent in 0..2 {
        let relays = [0, 1].map(|member| Relay::to(etcd.members()[member]));
        let member = Member::join(&etcd.address_of(&relays.each_ref().map(|it| it.address)));
        let is_watched =
            |relay: &Relay| relay.heard.lock().unwrap().windows(5).any(|it| it == b"/log/");
        eventually(|| relays.iter().all(is_watched).then_some(()));
        relays[silent].cut();
        member.say(&format!("{silent} is silent"));
        member.read(silent + 1);
    }
}

#[test]
fn a_burst_of_appends_takes_few_writes_and_keeps_its_order() {
    let Some(etcd) = Etcd::start() else { return };
    let relay = Relay::to(etcd.members()[0]);
    relay.cut();
    let member = Member::join(&etcd.address_of(&[relay.address]));
    let names = Vec::from_iter((0..200).rev().map(|count| count.to_string()));
    names.iter().flat_map(|name| [name; 2]).for_each(|name| member.say(name));
    relay.reopen();
    assert_eq!(member.read(200), names);
    let fields = etcd.control(0, &["get", "nothing", "--write-out=fields"]);
    let revision = fields.lines().find_map(|it| it.strip_prefix("\"Revision\" : ")).unwrap();
    assert!(revision.parse::<u32>().unwrap() < 20, "{revision} writes");
}

/// With gaps that doubled, the tenth attempt would come after minutes.
#[test]
fn a_write_that_is_swallowed_is_repeated_at_a_fixed_pace() {
    let Some(etcd) = Etcd::start() else { return };
    let relay = Relay::to(etcd.members()[0]);
    let member = Member::join(&etcd.address_of(&[relay.address]));
    member.say("before");
    member.read(1);
    relay.cut();
    member.client.append("after".into(), b"swallowed".into());
    let attempts =
        || relay.heard.lock().unwrap().windows(9).filter(|it| it == b"swallowed").count();
    eventually(|| (attempts() >= 10).then_some(()));
}

#[test]
fn keys_that_are_deleted_are_put_back() {
    let Some(etcd) = Etcd::start() else { return };
    let member = Member::keep(&etcd.address(), "first");
    member.say("a");
    member.read(1);
    assert_eq!(etcd.control(0, &["del", "--prefix", "graywire/"]).trim(), "2");
    let newcomer = Member::join(&etcd.address());
    assert_eq!(newcomer.read(1), ["a"]);
    assert_eq!(newcomer.client.wait("run", FOREVER).unwrap(), b"first");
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

/// The old cluster's connections are never closed, as when its machines have lost power.
#[test]
fn a_cluster_that_has_gone_silent_gives_way_to_another_which_is_refilled() {
    let (Some(old), Some(new)) = (Etcd::start(), Etcd::start()) else { return };
    let relay = Relay::to(new.members()[0]);
    relay.cut();
    let member = Member::keep(&old.address_of(&[old.members()[0], relay.address]), "run");
    member.say("before");
    member.read(1);
    old.pause(0);
    relay.reopen();
    member.say("after");
    assert_eq!(member.read(2), ["before", "after"]);
    assert_eq!(Member::join(&new.address()).read(2), ["before", "after"]);
}

#[test]
fn a_launchs_keys_go_with_its_lease_and_a_client_that_is_left_gives_them_back() {
    let Some(etcd) = Etcd::start() else { return };
    let revoke = || {
        let leases = etcd.control(0, &["lease", "list"]);
        let ["found", "1", "leases", lease] = Vec::from_iter(leases.split_whitespace())[..] else {
            panic!("{leases}")
        };
        etcd.control(0, &["lease", "revoke", lease]);
    };
    let count = || {
        etcd.control(0, &["get", "--prefix", "--keys-only", "graywire/"]).split_whitespace().count()
    };
    let member = Member::keep(&etcd.address(), "first");
    member.say("a");
    member.read(1);
    revoke();
    eventually(|| (count() == 2).then_some(()));
    drop(member);
    revoke();
    assert_eq!(count(), 0);
}

#[test]
fn a_full_cluster_is_not_taken_for_a_slow_one() {
    let Some(etcd) = Etcd::with_flags(&["--quota-backend-bytes=1"]) else { return };
    let client = Client::connect(&etcd.address(), common::KEY, Box::new(drop)).unwrap();
    let said = eventually(|| match client.claim("a", b"", std::time::Duration::from_secs(1)) {
        Err(Error::Impaired(said)) => Some(said),
        _ => None,
    });
    assert!(said.starts_with("etcd is full"), "{said}");
}

/// Each refusal has the client dial again.
#[test]
fn a_full_etcd_is_left_with_no_more_connections_than_are_in_use() {
    let Some(etcd) = Etcd::with_flags(&["--quota-backend-bytes=262144"]) else { return };
    let client = Client::connect(&etcd.address(), Key([7; 16]), Box::new(drop)).unwrap();
    client.claim("small", &[], FOREVER).unwrap();
    assert!(client.claim("large", &[0; 300_000], std::time::Duration::from_secs(4)).is_err());
    let ends = Vec::from_iter(etcd.members().iter().map(|it| format!(":{:04X} 01 ", it.port())));
    eventually(|| {
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let open = sockets.lines().filter(|line| ends.iter().any(|it| line.contains(it)));
        (open.count() <= 12).then_some(())
    });
}
