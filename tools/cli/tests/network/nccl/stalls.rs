//! One peer's trouble holds up no other, and hides no later death.

use std::net::TcpStream;

use graywire::Settings;
use graywire::connections::{Buffer, Node, Receiver};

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

#[test]
fn routes_that_are_chosen_by_port_are_used() {
    let Some(ring) = Ring::strict() else { return };
    let (switch, unfilter) =
        (&ring.site.switch, "for it in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$it; done");
    switch.shell(&format!("echo 1 >/proc/sys/net/ipv4/ip_forward; {unfilter}"));
    for (at, host) in ring.site.hosts.iter().enumerate() {
        host.shell(unfilter);
        for nic in 0..RAILS {
            let (subnet, port) = (format!("10.{}.{at}", nic + 1), format!("h{at}-nic{nic}"));
            switch.shell(&format!(
                "ip link set {port} nomaster; ip address add {subnet}.254/24 dev {port}"
            ));
            host.shell(&format!(
                "ip address flush dev nic{nic}; ip address add {subnet}.1/24 dev nic{nic}
                 ip route add default via {subnet}.254 dev nic{nic} table 10{nic}
                 ip rule add from {subnet}.1 sport 1024-65000 table 10{nic}"
            ));
        }
    }
    step(&ring.start("", 256 << 10), 2);
}

/// The deadline is 300 s, and the tests wait for 60 s.
fn assert_notices_the_kill_of_rank_1(ranks: Vec<Process>) {
    ranks[1].signal(Signal::SIGKILL);
    let ends = ends(ranks);
    assert!(ends.iter().any(|it| it.1.contains("has been killed")), "{ends:?}");
}

#[test]
fn a_kill_is_noticed_after_the_only_rails_of_the_start_have_died() {
    let Some(ring) = Ring::new() else { return };
    ring.filter(&["h1-nic2", "h1-nic3"].map(kill_link).join("; "));
    let ranks = ring.start("", 256 << 10);
    ring.filter(&["h1-nic0", "h1-nic1"].map(kill_link).join("; "));
    step(&ranks, 2);
    eventually("lines take the other rails", || {
        let lines = ring.site.hosts[1].shell("ss -Htnp state established");
        lines.lines().filter(|it| it.contains("10.3.0.2") && it.contains("ring")).count() >= 16
    });
    assert_notices_the_kill_of_rank_1(ranks);
}

#[test]
fn in_one_subnet_each_lifeline_leaves_by_its_own_rails_address() {
    let Some(ring) = Ring::strict() else { return };
    for ((at, host), nic) in
        ring.site.hosts.iter().enumerate().flat_map(|it| (0..RAILS).map(move |nic| (it, nic)))
    {
        let (address, table) = (format!("10.1.0.{}", 20 * nic + at + 1), 100 + nic);
        ring.site.switch.shell(&format!("ip link set h{at}-nic{nic} master nic0-rail"));
        host.shell(&format!(
            "ip address flush dev nic{nic}; ip address add {address}/24 dev nic{nic}
             ip route add 10.1.0.0/24 dev nic{nic} table {table}; ip rule add from {address} table {table}"
        ));
    }
    let ranks = ring.start("", 256 << 10);
    ring.filter(&["h0-nic0", "h2-nic0"].map(kill_link).join("; "));
    step(&ranks, 2);
    assert_notices_the_kill_of_rank_1(ranks);
}

#[test]
fn a_strangers_idle_connections_hide_no_kill() {
    let Some(ring) = Ring::new() else { return };
    let (hold, host) = (ring.folder.join("hold"), &ring.site.hosts[1]);
    std::fs::write(&hold, "").unwrap();
    let ranks = ring.spawn("prlimit --nofile=512:", 256 << 10);
    eventually("the plugin starts", || ranks[1].log().contains("has started"));
    let address = host.shell("ss -Htnl src 10.1.0.2");
    let address = address.split_whitespace().nth(3).unwrap();
    let connect = |_| TcpStream::connect(address).unwrap();
    let _idle = ring.site.hosts[0].within(|| Vec::from_iter((0..200).map(connect)));
    std::fs::remove_file(hold).unwrap();
    step(&ranks, 2);
    assert_notices_the_kill_of_rank_1(ranks);
}

/// Completes a short send while no frame passes, and then leaves. The network is back once that has
/// returned, or after 3 s. Returns whether it had to be, and the receiver.
#[allow(unsafe_code)]
fn leave_in_an_outage(site: &Site, is_aborted: bool) -> (bool, Receiver) {
    let start = |at: usize| {
        let settings = Settings { deadline: Duration::from_secs(300), ..site.settings(0, 1) };
        site.hosts[at].within(|| Node::start(&settings).unwrap())
    };
    let [from, to] = [0, 1].map(start);
    let (receiver, handle) = to.listen().unwrap();
    let mut sender = from.connect(&handle).unwrap();
    eventually("they connect", || sender.is_open().unwrap() && receiver.is_open().unwrap());
    // An earlier abort does not concern this send.
    from.write_off_sends();
    site.filter(&kill_link("h0-nic*"));
    let mut message = *b"last";
    // SAFETY: it is done with before it is dropped.
    let mark = unsafe { sender.lend(&Buffer::new(message.as_mut_ptr(), 4, None), &mut 0) };
    assert!(sender.has_arrived(mark.unwrap().unwrap()).unwrap());
    drop(sender);
    if is_aborted {
        from.write_off_sends();
    }
    let (left, has_left) = mpsc::channel();
    std::thread::spawn(move || (from.leave(), left.send(())));
    let has_waited =
        has_left.recv_timeout(Duration::from_secs(if is_aborted { 60 } else { 3 })).is_err();
    site.switch.shell("nft flush ruleset");
    assert!(!has_waited || has_left.recv_timeout(Duration::from_secs(60)).is_ok());
    (has_waited, receiver)
}

#[test]
fn an_exit_waits_out_an_outage_for_a_completed_send_unless_the_job_was_aborted() {
    if can_run(&["nft"]) {
        let (has_waited, mut receiver) = leave_in_an_outage(&Site::new(2, 2), false);
        let mut buffer = [0; 4];
        assert!(has_waited && receiver.read(&mut buffer, &mut 0).unwrap() && &buffer == b"last");
        assert!(!leave_in_an_outage(&Site::new(2, 2), true).0);
    }
}
