//! One peer's trouble holds up no other, and hides no later death.

use super::*;

impl Ring {
    /// With the ARP settings that the manual asks for.
    fn strict() -> Option<Self> {
        let ring = Self::new()?;
        for host in &ring.site.hosts {
            host.shell("cd /proc/sys/net/ipv4/conf/all; echo 1 >arp_ignore; echo 2 >arp_announce");
        }
        Some(ring)
    }

    /// The longest queue of host 0's sockets, at each of so many moments a tenth of a second apart.
    fn queues(&self, count: usize) -> Vec<usize> {
        let sample = |_| {
            std::thread::sleep(Duration::from_millis(100));
            let sockets = self.site.hosts[0].shell("ss -Huan");
            let queues = sockets.lines().map(|it| it.split_whitespace().nth(2).unwrap());
            queues.map(|it| it.parse().unwrap()).max().unwrap()
        };
        (0..count).map(sample).collect()
    }
}

#[test]
fn checks_of_a_paused_peer_wait_in_no_socket() {
    let Some(ring) = Ring::strict() else { return };
    let ranks = ring.start("", 0);
    ranks[1].signal(Signal::SIGSTOP);
    // The whole ring stands by then, so no payload is queued.
    std::thread::sleep(Duration::from_secs(2));
    let queues = ring.queues(20);
    assert!(queues.iter().filter(|&&it| it == 0).count() >= 10, "{queues:?}");
    ranks[1].signal(Signal::SIGCONT);
    step(&ranks, 2);
    ring.finish(ranks);
}

#[test]
fn a_server_that_answers_no_arp_fills_no_socket_and_is_found_again() {
    let Some(ring) = Ring::strict() else { return };
    let ranks = ring.start("", 2 << 20);
    ring.filter(&kill_link("h1-nic*"));
    std::thread::sleep(Duration::from_secs(1));
    ring.site.hosts[0].shell("ip neighbour flush all");
    let queues = ring.queues(40);
    assert!(queues.iter().all(|&it| it < 96 << 10), "{queues:?}");
    ring.filter("counter");
    step(&ranks, 2);
    ring.finish(ranks);
}

#[test]
fn subnets_that_share_a_switch_are_crossed_though_no_route_says_so() {
    let Some(ring) = Ring::new() else { return };
    for (at, host) in ring.site.hosts.iter().enumerate() {
        host.shell("for it in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$it; done");
        ring.site.switch.shell(&format!("ip link set h{at}-nic1 master nic0-rail"));
        host.shell("cd /proc/sys/net/ipv4/conf/all; echo 1 >arp_ignore; echo 2 >arp_announce");
    }
    let ranks = ring.start("", 256 << 10);
    ring.filter(&["h0-nic0", "h1-nic1", "h1-nic2", "h1-nic3"].map(kill_link).join("; "));
    step(&ranks, 3);
}
