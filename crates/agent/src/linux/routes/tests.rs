//! Against the kernel, in a namespace that is the test's thread's, and ends with it.

use std::process::Command;

use super::*;

const BGP: &str = "proto bgp metric 20";

fn sh(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn ip(lines: &str) -> String {
    sh(&format!("ip -batch - <<END\n{lines}\nEND"))
}

/// The ports `e0` to `e2`, with 10.N.0.2/24, unless the test cannot run.
fn three_ports() -> Option<[u32; 3]> {
    if nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET).is_err() {
        eprintln!("skipped: it needs root");
        return None;
    }
    Some([0, 1, 2].map(|it| {
        ip(&format!("link add name e{it} type veth peer name f{it}\nlink set dev f{it} up"));
        ip(&format!("link set dev e{it} up\naddress add 10.{it}.0.2/24 dev e{it}"));
        nix::net::if_::if_nametoindex(format!("e{it}").as_str()).unwrap()
    }))
}

fn read() -> Table {
    let mut table = Table::default();
    table.read(|| ()).unwrap();
    table
}

fn all_by(table: &Table, ports: &[u32]) -> Detours {
    table.learnt().map(|it| (it.destination, ports.into())).collect()
}

fn detours() -> Detours {
    read().detours.iter().map(|(to, it)| (*to, it.ports[..].into())).collect()
}

#[test]
fn a_detour_that_is_refused_spoils_no_other_of_its_batch_and_leaves_no_stale_one() {
    let Some(ports) = three_ports() else { return };
    let hops = format!("{BGP} nexthop via 10.0.0.1 nexthop via 10.1.0.1");
    ip(&String::from_iter((0..200).map(|it| format!("route add 11.0.{it}.0/24 {hops}\n"))));
    let wanted = all_by(&read(), &ports[..1]);
    assert!(read().set_detours(&wanted, || ()).unwrap().is_none());
    assert_eq!((detours().len(), detours()), (200, wanted));

    let mut wanted = all_by(&read(), &ports[1..2]);
    let odd = *wanted.keys().nth(130).unwrap();
    // No next hop has this port.
    wanted.insert(odd, [u32::MAX].into());
    assert!(read().set_detours(&wanted, || ()).unwrap().is_some());
    wanted.remove(&odd);
    assert_eq!(detours(), wanted);

    let mut table = read();
    table.set_detours(&Detours::new(), || ()).unwrap();
    assert!(detours().is_empty());
    // Another has removed them first.
    table.set_detours(&Detours::new(), || ()).unwrap();
}

#[test]
fn routes_of_every_form_get_detours_beside_odd_ones_and_then_need_no_change() {
    let Some(ports) = three_ports() else { return };
    for compat_mode in [1, 0] {
        sh(&format!("echo {compat_mode} >/proc/sys/net/ipv4/nexthop_compat_mode"));
        for it in 0..3 {
            ip(&format!("nexthop replace id 1{it} via 10.{it}.0.1 dev e{it}"));
            ip(&format!("nexthop replace id 2{it} via fe80::1 dev e{it}"));
        }
        ip("nexthop replace id 1 group 10/11,3/12\nnexthop replace id 2 group 20/21/22");
        let unnumbered =
            String::from_iter((0..3).map(|it| format!(" nexthop via fe80::1 dev e{it}")));
        ip(&format!(
            "route replace 192.0.2.0/24 via 10.0.0.9 congctl cubic
            route replace blackhole 192.0.3.0/24 {BGP}
            route replace 11.0.0.0/24 nhid 1 {BGP} src 10.0.0.2 mtu 1400 congctl cubic
            route replace 11.0.1.0/24 nhid 2 {BGP}
            route replace default nhid 1 {BGP} table 1000
            route replace fd01::/64 nhid 2 {BGP}
            route replace fd02::/64 {BGP} {unnumbered}"
        ));
        let mut table = read();
        assert_eq!(Vec::from_iter(table.learnt().map(|it| it.ports)), [&ports; 5]);
        for kept in [&ports[1..], &ports[..1], &ports[1..]] {
            let wanted = all_by(&table, kept);
            assert!(table.set_detours(&wanted, || ()).unwrap().is_none());
            assert_eq!(detours(), wanted);
            table.read(|| ()).unwrap();
            let notices = Notices::open().unwrap();
            // The kernel adds routes of its own as addresses settle, so one quiet try will do.
            assert!((0..20).any(|_| table.set_detours(&wanted, || ()).is_ok() && !notices.take()));
        }
        let copy = ip("route show 11.0.0.0/24 proto redirect");
        for part in ["src 10.0.0.2", "mtu 1400", "via 10.1.0.1 dev e1 weight 3"] {
            assert!(copy.contains(part), "{copy}");
        }
        table.set_detours(&Detours::new(), || ()).unwrap();
        assert!(detours().is_empty());
    }
}

#[test]
fn a_detour_follows_its_routes_gateway_and_yields_to_a_route_that_was_not_learnt() {
    let Some(ports) = three_ports() else { return };
    let mut table = Table::default();
    let mut after = |change: String| {
        ip(&change);
        table.read(|| ()).unwrap();
        table.set_detours(&all_by(&table, &ports[..1]), || ()).unwrap();
        ip("route show proto redirect")
    };
    for gateway in ["10.0.0.1", "10.0.0.7"] {
        let hops = format!("nexthop via {gateway} nexthop via 10.1.0.1");
        let copy = after(format!("route replace 11.0.0.0/24 proto bgp metric 32 {hops}"));
        assert!(copy.contains(gateway), "{copy}");
    }
    assert_eq!(after("route add 11.0.0.0/24 via 10.2.0.1 metric 25".into()), "");
}

#[test]
fn a_route_has_gone_only_once_two_looks_have_missed_it() {
    let Some(_) = three_ports() else { return };
    let mut table = Table::default();
    for (verb, count, is_in_doubt) in [
        ("replace", 1, false),
        ("flush", 1, true),
        ("replace", 1, false),
        ("flush", 1, true),
        ("flush", 0, false),
    ] {
        ip(&format!("route {verb} 11.0.0.0/24 via 10.0.0.1 {BGP}"));
        table.read(|| ()).unwrap();
        assert_eq!((table.learnt().count(), table.is_in_doubt()), (count, is_in_doubt));
    }
}

#[test]
fn routes_with_the_same_next_hops_share_them() {
    let Some(_) = three_ports() else { return };
    let hops = String::from_iter((10..42).map(|it| format!(" nexthop via 10.0.0.{it}")));
    ip(&String::from_iter((0..100).map(|it| format!("route add 11.0.{it}.0/24 {BGP}{hops}\n"))));
    let table = read();
    let counts = table.routes.values().filter_map(|it| it.paths.as_ref().map(Rc::strong_count));
    assert_eq!(Vec::from_iter(counts), [100; 100]);
    assert!(size_of::<(Destination, Best)>() <= 48);
}

#[test]
fn no_damage_to_a_message_causes_a_panic() {
    let Some(_) = three_ports() else { return };
    ip("nexthop add id 2 via fe80::1 dev e0\nnexthop add id 1 group 2");
    ip("route add 11.0.0.0/24 nhid 1\nroute add 11.0.1.0/24 nexthop via 10.0.0.1 nexthop dev e1");
    let (mut bodies, mut random) = (Vec::new(), fastrand::Rng::with_seed(8));
    for (kind, length) in [(libc::RTM_GETROUTE, 12), (RTM_GETNEXTHOP, 8)] {
        socket::list(kind, &vec![0; length], |it| bodies.push(it.to_vec())).unwrap();
    }
    for _ in 0..200_000 {
        let mut body = random.choice(&bodies).unwrap().clone();
        for _ in 0..random.u8(..4) {
            let (at, most) = (random.usize(..body.len()), random.choice([8, 32, 255]).unwrap());
            body[at] = random.u8(..=most);
        }
        exercise(&body[..random.usize(..2 * body.len()).min(body.len())]);
    }
}

#[test]
fn the_detours_that_an_agent_of_c39960d5_has_left_are_replaced_or_removed() {
    let Some(ports) = three_ports() else { return };
    for prefix in ["11.0.0.0/24", "11.0.1.0/24"] {
        ip(&format!("route add {prefix} {BGP} nexthop via 10.0.0.1 nexthop via 10.1.0.1"));
        ip(&format!("route add {prefix} proto zebra metric 19 via 10.1.0.1"));
    }
    let mut wanted = all_by(&read(), &ports[..1]);
    wanted.pop_last();
    assert!(read().set_detours(&wanted, || ()).unwrap().is_none());
    assert_eq!((detours().len(), detours()), (1, wanted));
    assert_eq!(ip("route show proto zebra"), "");
}
