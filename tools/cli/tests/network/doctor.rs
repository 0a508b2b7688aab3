use crate::machine::{can_run, eventually};
use crate::site::{Site, ends};
use crate::{assert_says, kill_link};

/// The problems that rank 0 prints, less the machine's name. All ranks must end alike.
fn examine(site: &Site) -> Vec<String> {
    let ends = ends(site.launch(2, 0..2 * site.hosts.len(), "", "doctor"));
    let host = format!("({}, ", site.switch.shell("uname -n").trim());
    let lines = ends[0].1.lines().filter_map(|line| line.strip_prefix("! "));
    let problems = Vec::from_iter(lines.map(|line| line.replace(&host, "(")));
    for (status, text) in &ends {
        assert_eq!(*status, i32::from(!problems.is_empty()), "{text}");
    }
    problems
}

#[track_caller]
fn assert_finds(site: &Site, expected: &[&str]) {
    let problems = examine(site);
    let is_alike = problems.iter().zip(expected).all(|(found, start)| found.starts_with(start));
    assert!(is_alike && problems.len() == expected.len(), "{problems:#?}");
}

#[test]
fn it_finds_nothing_wrong_with_a_sound_network_even_after_a_run_that_lacked_a_rank() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    for (status, text) in ends(site.launch(2, [0, 1, 2, 4, 5], "", "doctor --wait 3")) {
        assert_eq!(status, 1);
        assert_says(&text, "rank 3 of 6 did not arrive");
    }
    assert_finds(&site, &[]);
}

/// Host 1's answers each take some 20 ms, as if it had to wait for a core, while its payload goes at full speed.
#[test]
fn it_calls_no_path_slow_for_a_machine_that_is_kept_waiting() {
    if !can_run(&["tc"]) {
        return;
    }
    let site = Site::new(4, 1);
    site.hosts[1].shell(
        "tc qdisc add dev nic0 root handle 1: htb; tc class add dev nic0 parent 1: classid 1:1 htb rate 40kbit burst 1 cburst 1
         tc filter add dev nic0 parent 1: protocol ip u32 match ip protocol 17 0xff match u16 0 0xff80 at 2 flowid 1:1",
    );
    assert_finds(&site, &[]);
}

#[test]
fn it_names_a_nic_that_is_dead_lossy_narrow_or_slow() {
    if !can_run(&["nft", "tc"]) {
        return;
    }
    let site = Site::new(4, 4);
    let lossy = "oifname \"h2-nic1\" numgen inc mod 200 0 drop";
    site.filter(&format!(
        "{}; {lossy}; oifname \"h3-nic2\" ip length > 1400 drop",
        kill_link("h1-nic0")
    ));
    site.switch.shell("tc qdisc add dev h0-nic3 root tbf rate 50mbit burst 5000 limit 2000000");
    assert_finds(
        &site,
        &[
            "s1.n0 (nic0, 10.1.0.2) passes nothing",
            "s2.n1 (nic1, 10.2.0.3), when it receives, loses 0.",
            "s3.n2 (nic2, 10.3.0.4), when it receives, drops packets of more than 1400 bytes, though the MTU is 1500",
            "s0.n3 (nic3, 10.4.0.1), when it receives, carries",
        ],
    );
}

#[test]
fn it_names_a_firewall_a_cut_and_a_small_mtu() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(4, 4);
    site.filter(
        "ip saddr 10.1.0.0/24 meta l4proto udp drop; oifname \"h2-nic1\" meta l4proto tcp drop; \
         ip saddr { 10.3.0.2, 10.3.0.4 } ip daddr { 10.3.0.2, 10.3.0.4 } drop",
    );
    site.hosts[1].shell("ip link set dev nic3 mtu 1300");
    assert_finds(
        &site,
        &[
            "all of rail 0 passes no UDP, though TCP connects",
            "s2.n1 (nic1, 10.2.0.3) passes UDP but no TCP",
            "the path between s1.n2 (nic2, 10.3.0.2) and s3.n2 (nic2, 10.3.0.4) passes nothing",
            "s1.n3 (nic3, 10.4.0.2) has an MTU of 1300 where others have 1500",
        ],
    );
}

/// The second half is the recipe of `docs/networking.md`.
#[test]
fn rails_in_one_subnet_need_their_own_arp_and_routes() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    for (index, host) in site.hosts.iter().enumerate() {
        site.switch.shell(&format!("ip link set dev h{index}-nic1 master nic0-rail"));
        host.shell(&format!(
            "ip address flush dev nic1; ip address add 10.1.0.10{index}/24 dev nic1
             for key in arp_ignore arp_filter rp_filter; do echo 0 | tee /proc/sys/net/ipv4/conf/*/$key; done"
        ));
    }
    assert_says(&examine(&site)[0], "s0.n0 (nic0, 10.1.0.1) shares its subnet with another rail");

    for (index, host) in site.hosts.iter().enumerate() {
        host.shell(&format!(
            "cd /proc/sys/net/ipv4/conf/all; echo 1 >arp_ignore; echo 2 >arp_announce; echo 2 >rp_filter
             ip route add 10.1.0.0/24 dev nic0 table 100; ip rule add from 10.1.0.{} table 100
             ip route add 10.1.0.0/24 dev nic1 table 101; ip rule add from 10.1.0.10{index} table 101
             ip neighbour flush all",
            index + 1
        ));
    }
    assert_finds(&site, &[]);
    site.filter(&kill_link("h1-nic0"));
    assert_finds(&site, &["s1.n0 (nic0, 10.1.0.2) passes nothing"]);
}

#[test]
fn it_names_a_nic_that_has_lost_its_address() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    site.hosts[1].shell("ip address flush dev nic1");
    assert_finds(&site, &["s1.n1 (nic1, 0.0.0.0) has no address"]);
}

#[test]
fn it_tests_the_nics_of_all_ranks_even_after_a_run_that_was_cancelled() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 2);
    site.filter(&kill_link("h1-nic1"));
    let store = site.launch(2, [0], "", "store --listen 10.0.0.1:7000 --log log");
    let logged =
        || std::fs::metadata(site.hosts[0].folder.path().join("log")).map_or(0, |it| it.len());
    let start = |rank| {
        let variables = format!("GRAYWIRE_STORE=10.0.0.1:7000 GRAYWIRE_INTERFACES=nic{}", rank % 2);
        let (before, process) = (logged(), site.launch(2, [rank], &variables, "doctor"));
        eventually("it has come to the store", || logged() > before);
        process
    };
    store[0].says("serving");
    drop([1, 2, 3].map(start));
    let ends = ends((0..4).flat_map(start).collect());
    assert_says(&ends[0].1, "nic1, 10.2.0.2) passes nothing");
    assert!(ends.iter().all(|it| it.0 == 1), "{ends:?}");
}
