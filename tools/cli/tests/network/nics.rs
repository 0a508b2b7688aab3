//! NICs that lose their addresses, or are made again, under a job and under the plugin's connections.

use std::io::{ErrorKind, Result};
use std::time::Duration;

use graywire::connections::{Node, Receiver, Sender};
use graywire::{Communicator, Settings};

use crate::cables::{QUIET, is_left_by_all_but};
use crate::machine::{Process, can_run, eventually};
use crate::site::{STEP_FOR_EVER, Site, ends, together};
use crate::{assert_says, kill_link};

fn node(site: &Site, host: usize, nics: &str, change: fn(Settings) -> Settings) -> Node {
    let interfaces = nics.split(',').map(Into::into).collect();
    let settings =
        Settings { interfaces, deadline: Duration::from_secs(600), ..Settings::new(0, 1) };
    site.hosts[host].within(|| Node::start(&change(settings)).unwrap())
}

pub fn nodes(site: &Site, change: fn(Settings) -> Settings) -> [Node; 2] {
    [0, 1].map(|host| node(site, host, "nic0,nic1", change))
}

pub fn connect(nodes: &[Node; 2]) -> (Sender, Receiver) {
    connect_on(nodes, None)
}

fn connect_on([from, to]: &[Node; 2], rail: Option<usize>) -> (Sender, Receiver) {
    let (receiver, handle) = rail.map_or_else(|| to.listen(), |it| to.listen_on(it)).unwrap();
    let sender = from.connect(&handle).unwrap();
    eventually("they connect", || sender.is_open().unwrap() && receiver.is_open().unwrap());
    (sender, receiver)
}

pub fn pass((sender, receiver): &mut (Sender, Receiver)) {
    sender.write(b"word", &mut 0).unwrap().unwrap();
    eventually("a message arrives", || receiver.read(&mut [0; 4], &mut 0).unwrap());
}

/// As a driver's reload does.
fn remake_first_nic(site: &Site) {
    site.hosts[1].shell("ip link delete nic0");
    site.plug(1, 1, "nic0");
}

#[test]
fn a_job_uses_a_nic_that_was_made_again() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    let _job = site.step(1, "");
    remake_first_nic(&site);
    eventually("it carries payload", || site.bytes(1, 0)[1] > 1 << 20);
}

fn renumber(site: &Site, nic: usize) {
    let address = format!("10.{}.0.99/24", nic + 1);
    site.hosts[1]
        .shell(&format!("ip address flush dev nic{nic}; ip address add {address} dev nic{nic}"));
}

/// A test of whether the second host's NIC has since received far more than probes amount to.
pub fn watch_for_payload(site: &Site, nic: usize) -> impl Fn() -> bool {
    let [before, _] = site.bytes(1, nic);
    move || site.bytes(1, nic)[0] - before > 8 << 20
}

/// The last time, its peers may still have connections to the address, and to the very port.
#[test]
fn under_libfabric_a_job_follows_a_nic_to_another_address_and_back() {
    if !can_run(&["nft", "fi_info"]) {
        return;
    }
    let site = Site::new(3, 2);
    let _job = site.step(1, "GRAYWIRE_LIBFABRIC=tcp GRAYWIRE_PORTS=20000-20099");
    renumber(&site, 1);
    eventually("it carries payload beside the other", watch_for_payload(&site, 1));
    site.filter(&kill_link("h1-nic0"));
    eventually("it carries payload", watch_for_payload(&site, 1));
    site.hosts[1].shell("ip address flush dev nic1; ip address add 10.2.0.2/24 dev nic1");
    eventually("it carries payload again", watch_for_payload(&site, 1));
}

#[test]
fn a_connection_follows_a_nic_to_another_address() {
    if !can_run(&["nft"]) {
        return;
    }
    for nic in [0, 1] {
        let site = Site::new(2, 2);
        let nodes = nodes(&site, |it| it);
        let mut old = connect(&nodes);
        renumber(&site, nic);
        site.filter(&kill_link(&format!("h1-nic{}", 1 - nic)));
        pass(&mut old);
    }
}

#[test]
fn a_job_uses_a_nic_that_has_another_address() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    let _job = site.step(2, "");
    renumber(&site, 1);
    site.filter(&kill_link("h1-nic0"));
    eventually("it carries payload", watch_for_payload(&site, 1));
}

#[test]
fn and_one_that_got_it_while_the_job_was_gathering() {
    if !can_run(&["nft", "ss"]) {
        return;
    }
    let site = Site::new(3, 2);
    // Any notice makes a rank look at its addresses again, and IPv6 gives some a while after a link has come up.
    site.hosts[1].shell("echo 1 > /proc/sys/net/ipv6/conf/all/disable_ipv6 || true");
    let _early = site.launch(1, 0..2, "", STEP_FOR_EVER);
    eventually("it listens", || site.hosts[1].shell("ss -uan").contains("10.2.0.2"));
    renumber(&site, 1);
    let _late = site.launch(1, [2], "", STEP_FOR_EVER);
    site.status_with(0, "at step");
    site.filter(&kill_link("h1-nic0"));
    eventually("it carries payload", watch_for_payload(&site, 1));
}

/// The job last knew the NIC by a second address, of which the replacement that starts without any knows nothing.
#[test]
fn a_replacement_tells_of_a_nic_that_has_its_first_address_again() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 2);
    let join = |rank| site.start_here(rank as usize, site.settings(rank, 2), Communicator::init);
    let (first, mut second) = together(|| join(0), || join(1));
    for change in ["add 10.2.0.99/24 dev nic1", "flush dev nic1"] {
        drop(second);
        site.hosts[1].shell(&format!("ip address flush dev nic1; ip address {change}"));
        let recover = || first.barrier().or_else(|_| first.recover().map(drop)).unwrap();
        ((), second) = together(recover, || join(1));
        together(|| first.resync_at(0).unwrap(), || second.resync_at(0).unwrap());
    }
    site.hosts[1].shell("ip address add 10.2.0.2/24 dev nic1");
    site.filter(&kill_link("h1-nic0"));
    together(|| first.barrier().unwrap(), || second.barrier().unwrap());
}

#[test]
fn the_command_does_not_drain_the_last_rail_between_two_servers() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, "");
    site.drain(0, "s1.n1");
    site.refuses_to_drain("s0.n0", "no clean rail in common");
}

/// Until the last of them comes, the first is just what a replacement in the wrong place would be.
#[test]
fn a_servers_ranks_can_be_moved_one_by_one() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 1);
    let connect = |rank, host| site.start_here(host, site.settings(rank, 3), Communicator::connect);
    let join = |[a, b, c]: [&Communicator; 3]| {
        let recover = |it: &Communicator| it.recover().unwrap();
        together(|| recover(a), || together(|| recover(b), || recover(c)));
    };
    let (stays, (first, second)) =
        together(|| connect(0, 0), || together(|| connect(1, 1), || connect(2, 1)));
    join([&stays, &first, &second]);
    drop(first);
    stays.barrier().unwrap_err();
    let first = connect(1, 2);
    drop(second);
    join([&stays, &first, &connect(2, 2)]);
}

#[test]
fn a_replacement_that_is_placed_apart_from_its_server_is_told_so() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 1);
    let connect = |rank, host| site.start_here(host, site.settings(rank, 2), Communicator::connect);
    let (first, second) = together(|| connect(0, 0), || connect(1, 0));
    together(|| first.recover().unwrap(), || second.recover().unwrap());
    drop(second);
    first.barrier().unwrap_err();
    let misplaced = connect(1, 1);
    for rank in [&misplaced, &first] {
        eventually("a join that times out says why", || {
            let join = rank.submit_within(graywire::Request::Join, Duration::from_millis(100));
            join.wait().unwrap_err().to_string().contains("start a server's ranks again together")
        });
    }
    drop(misplaced);
    let beside = connect(1, 0);
    together(|| first.recover().unwrap(), || beside.recover().unwrap());
}

/// What a host's first NIC may be like at a start.
const AILMENTS: [&str; 5] = [
    "ip link delete nic0",
    "ip link set nic0 down",
    "ip link set nic0 down; ip link set nic0 name renamed",
    "ip address flush dev nic0; ip address add 169.254.7.7/16 dev nic0",
    "ip link add bridge up type bridge; ip address flush dev nic0; ip link set nic0 master bridge",
];

#[test]
fn a_job_and_a_connection_start_whatever_ails_one_nic() {
    for ailment in AILMENTS.into_iter().filter(|_| can_run(&[])) {
        let site = Site::new(2, 2);
        site.hosts[1].shell(ailment);
        let ends = ends(site.launch(2, 0..4, "", "perf all-reduce -b 1M -e 1M"));
        assert!(ends.iter().all(|it| it.0 == 0), "{ailment}: {ends:?}");
        let is_gone = site.hosts[1].attempt("ip link show nic0").0 != 0;
        assert_eq!(ends[2].1.contains("event=no-such-nic link=nic0"), is_gone, "{ends:?}");
        let mut pair = nodes(&site, |it| it);
        for _ in 0..2 {
            pass(&mut connect_on(&pair, Some(0)));
            pair.reverse();
        }
    }
}

#[test]
fn a_nic_that_had_vanished_at_the_start_is_used_once_it_is_back() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 2);
    site.hosts[1].shell("ip link delete nic0");
    let _job = site.launch(1, 0..2, "", STEP_FOR_EVER);
    eventually("the job steps", watch_for_payload(&site, 1));
    let nodes = nodes(&site, |it| it);
    let mut ends = connect(&nodes);
    site.plug(1, 1, "nic0");
    eventually("it carries payload", watch_for_payload(&site, 0));
    site.filter(&kill_link("h1-nic1"));
    pass(&mut ends);
}

#[test]
fn a_job_starts_beside_nics_that_have_no_address() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 3);
    site.hosts[1].shell("ip address flush dev nic0; ip address flush dev nic2");
    for (status, text) in ends(site.launch(2, 0..6, "", "perf all-reduce -b 1M -e 1M")) {
        assert_eq!(status, 0, "{text}");
    }
    site.hosts[1].shell("ip address flush dev nic1");
    assert_says(&ends(site.launch(2, [2], "", STEP_FOR_EVER))[0].1, "no interface with an address");
}

#[test]
fn a_job_under_libfabric_starts_beside_a_nic_that_has_no_address() {
    if !can_run(&["fi_info"]) {
        return;
    }
    let site = Site::new(3, 2);
    site.hosts[1].shell("ip address flush dev nic1");
    let perf = "perf all-reduce -b 1M -e 1M";
    for (status, text) in ends(site.launch(1, 0..3, "GRAYWIRE_LIBFABRIC=tcp", perf)) {
        assert_eq!(status, 0, "{text}");
    }
}

#[test]
fn connections_start_beside_a_nic_that_has_no_address_and_use_it_once_it_has() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 2);
    site.hosts[1].shell("ip address flush dev nic0");
    let [first, second] = nodes(&site, |it| it);
    let before = [second, first];
    pass(&mut connect(&before));
    renumber(&site, 0);
    let [second, _first] = before;
    let after = [node(&site, 0, "nic0,nic1", |it| it), second];
    let mut new = connect(&after);
    site.filter(&kill_link("h1-nic1"));
    pass(&mut new);
}

#[test]
fn connections_use_a_nic_that_was_made_again() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 2);
    let nodes = nodes(&site, |it| it);
    let mut old = connect(&nodes);
    remake_first_nic(&site);
    site.filter(&kill_link("h1-nic1"));
    pass(&mut old);
    let [first, second] = nodes;
    pass(&mut connect(&[second, first]));
}

#[test]
fn a_nic_without_its_address_stops_no_connection() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let nodes = nodes(&site, |it| it);
    site.hosts[1].shell("ip link delete nic0");
    pass(&mut connect(&nodes));
    let [first, second] = nodes;
    pass(&mut connect(&[second, first]));
}

#[test]
fn processes_of_one_machine_connect_by_different_nics() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(1, 4);
    pass(&mut connect(&["nic0,nic1", "nic2,nic3"].map(|nics| node(&site, 0, nics, |it| it))));
}

#[test]
fn a_connection_waits_for_the_ports_of_one_that_has_ended() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let nodes = nodes(&site, |it| Settings { ports: Some(20_000..=20_001), ..it });
    for _ in 0..3 {
        pass(&mut connect(&nodes));
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_nodes_sockets_do_not_grow_with_its_peers() {
    if !can_run(&["ss"]) {
        return;
    }
    let site = Site::new(2, 2);
    let (mut pair, mut open) = (nodes(&site, |it| it), Vec::new());
    for _ in 0..12 {
        pair[1] = node(&site, 1, "nic0,nic1", |it| it);
        for _ in 0..2 {
            open.push(connect(&pair));
            pair.reverse();
        }
    }
    open.iter_mut().for_each(pass);
    // Each NIC has one for greetings, and one for the sessions.
    assert_eq!(site.hosts[0].shell("ss -Huan").matches(" 10.").count(), 4);
}

#[test]
fn a_departure_is_told_though_much_is_undelivered() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 2);
    let nodes = nodes(&site, |it| it);
    let (mut sender, mut receiver) = connect(&nodes);
    site.filter("meta length gt 500 drop");
    let mut message = vec![0; 1 << 20];
    sender.write(&message, &mut 0).unwrap();
    nodes[0].leave();
    let is_reset = |it: Result<bool>| it.is_err_and(|it| it.kind() == ErrorKind::ConnectionReset);
    eventually("it is noticed", || is_reset(receiver.read(&mut message, &mut 0)));
}

/// Each rank names one NIC, and the last host has been given its NICs the other way round.
fn step_on_crossed_nics(site: &Site) -> Vec<Process> {
    let start = |rank: usize| {
        site.hosts[rank / 2].shell("echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore");
        let own = format!("GRAYWIRE_INTERFACES=nic{}", (rank + rank / 4) % 2);
        site.launch(2, [rank], &own, STEP_FOR_EVER)
    };
    let job = (0..6).flat_map(start).collect();
    site.status_with(0, "HEALTHY at step");
    job
}

#[test]
fn ranks_that_have_other_nics_on_each_host_go_by_the_routing_table() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let job = step_on_crossed_nics(&site);
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(job.iter().all(|it| !it.log().contains("event=verdict")));
}

#[test]
fn among_those_a_cable_that_the_routing_table_still_needs_is_not_drained() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let _job = step_on_crossed_nics(&site);
    site.refuses_to_drain("s2.n0", "the routing table sends the payload of rank 5's nic0 by nic1");
    site.refuses_to_drain("s0.n0", "the routing table sends the payload of rank 1's nic1 by nic0");
}

#[test]
fn among_those_another_users_job_holds_the_cable_that_it_is_routed_by() {
    if !can_run(&["setpriv"]) {
        return;
    }
    let site = Site::new(3, 2);
    let _wide = site.step(1, QUIET);
    // Host 1 names only nic0, and its table sends to host 2's nic1 by its own nic1.
    let theirs = "WORLD_SIZE=2 MASTER_ADDR=10.0.0.2 GRAYWIRE_LAUNCH=beside GRAYWIRE_JOB=theirs";
    let stranger = site.as_other_user("");
    let start = |rank: usize| {
        let own = format!("RANK={rank} GRAYWIRE_INTERFACES=nic{rank} {stranger}");
        site.launch(1, [rank + 1], &format!("{QUIET} {theirs} {own}"), STEP_FOR_EVER)
    };
    let _theirs = [0, 1].map(start);
    let ask = format!("env {stranger} $GRAYWIRE status");
    eventually("it steps", || site.hosts[1].attempt(&ask).1.contains(" at step"));
    is_left_by_all_but(&site, "theirs");
}

#[test]
#[should_panic = "known issue"]
fn known_issue_among_those_a_link_that_loses_what_it_sends_is_not_named() {
    assert!(can_run(&["nft"]), "known issue, not run");
    let site = Site::new(3, 2);
    let job = step_on_crossed_nics(&site);
    site.filter("iifname \"h1-nic0\" numgen random mod 20 == 0 drop");
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(job[2].log().contains("link=s1.n0 judge=host state=lossy"), "known issue");
}
