//! Rails whose subnets a router joins.

use std::time::{Duration, Instant};

use crate::machine::can_run;
use crate::site::Site;

#[test]
fn of_three_servers_links_that_were_left_are_called_free() {
    if can_run(&["nft"]) {
        assert_two_gray_links_are_free(3, Duration::from_secs(60), "they are called in use");
    }
}

/// The ranks find the way across the rails, of which `status` knows nothing.
#[test]
#[should_panic = "known issue"]
fn known_issue_of_two_servers_links_that_were_left_are_called_in_use() {
    assert!(can_run(&["nft"]), "known issue, not run");
    assert_two_gray_links_are_free(2, Duration::from_secs(3), "known issue");
}

/// They are of different hosts and rails.
fn assert_two_gray_links_are_free(servers: usize, patience: Duration, complaint: &str) {
    let site = Site::new(servers, 2);
    site.switch.shell("echo 1 >/proc/sys/net/ipv4/ip_forward");
    for (nic, net) in [(0, 1), (1, 2)] {
        site.switch.shell(&format!("ip address add 10.{net}.0.254/24 dev nic{nic}-rail"));
        for (number, host) in (1..).zip(&site.hosts) {
            host.shell(&format!(
                "ip route add 10.{net}.0.0/24 dev nic{nic} table {net}
                 ip route add default via 10.{net}.0.254 table {net}
                 ip rule add from 10.{net}.0.{number} table {net}"
            ));
        }
    }
    let _job = site.step(1, "");
    let rule = r#"iifname { "h0-nic1", "h1-nic0" } numgen random mod 20 == 0 drop"#;
    let chain = format!("chain wire {{ type filter hook prerouting priority 0; {rule}; }}");
    site.switch.shell(&format!("echo 'table bridge faults {{ {chain}; }}' | nft -f -"));
    let are_unused = |link: &str| {
        let sick = site.json(0, "")["sick_links"].as_array().cloned().unwrap_or_default();
        println!("{}", serde_json::json!(sick));
        sick.len() == 2 && sick.iter().any(|it| it["link"] == link && it["in_use"] == false)
    };
    let until = Instant::now() + patience;
    while !["s0.n1", "s1.n0"].into_iter().all(are_unused) {
        assert!(Instant::now() < until, "{complaint}");
        std::thread::sleep(Duration::from_millis(200));
    }
}
