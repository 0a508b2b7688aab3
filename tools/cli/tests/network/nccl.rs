//! The NCCL plugin through its C interface, in a ring that checks every byte: see `crates/nccl/tests/ring.c`.

mod stalls;

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use graywire_wire::{AGENT_SOCKET, Direction, LinkFault, Symptom};
use nix::sys::signal::Signal;
use nix::sys::socket::{self, AddressFamily, Backlog, MsgFlags, SockFlag, SockType, UnixAddr};

use crate::machine::{Process, can_run, eventually};
use crate::site::{Site, ends};
use crate::{assert_says, kill_link};

const HOSTS: usize = 3;
const RAILS: usize = 4;

struct Ring {
    site: Site,
    folder: PathBuf,
}

impl Ring {
    fn new() -> Option<Self> {
        let site = can_run(&["nft", "tc", "cc"]).then(|| Site::new(HOSTS, RAILS))?;
        for (host, rail) in
            site.hosts.iter().flat_map(|host| (0..RAILS).map(move |rail| (host, rail)))
        {
            host.shell(&format!(
                "tc qdisc add dev nic{rail} root tbf rate 100mbit burst 64k latency 20ms"
            ));
        }
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/nccl/tests/ring.c");
        site.switch.shell(&format!("cc -O2 -o ring {} -ldl", source.display()));
        Some(Self { folder: site.switch.folder.path().into(), site })
    }

    /// Each rank uses another version of the API, and has a channel on each NIC. Steps are of `bytes`, or of random sizes if that is 0.
    fn start(&self, variables: &str, bytes: usize) -> Vec<Process> {
        let ranks = self.spawn(variables, bytes);
        step(&ranks, 1);
        ranks
    }

    fn spawn(&self, variables: &str, bytes: usize) -> Vec<Process> {
        let plugin = std::env::current_exe().unwrap().with_file_name("libnccl_net_graywire.so");
        let (plugin, folder) = (plugin.display(), self.folder.display());
        let start = |rank: usize| {
            self.site.hosts[rank].start(&format!(
                "env NCCL_SOCKET_IFNAME=nic {variables} {folder}/ring {plugin} ncclNetPlugin_v{} {folder} {rank} {HOSTS} {RAILS} {bytes} >&2",
                10 + rank
            ))
        };
        (0..HOSTS).map(start).collect()
    }

    fn filter(&self, rules: &str) {
        self.site.switch.shell("nft flush ruleset");
        self.site.filter(rules);
    }

    /// Each NIC's part of what host 1 sends in the next few steps.
    fn shares(&self, ranks: &[Process]) -> Vec<f64> {
        let sent = || -> Vec<f64> {
            let table = self.site.hosts[1].shell("grep nic /proc/net/dev | sort");
            table
                .lines()
                .map(|line| line.split_whitespace().nth(9).unwrap().parse().unwrap())
                .collect()
        };
        let before = sent();
        step(ranks, 5);
        let each = Vec::from_iter(sent().iter().zip(before).map(|(after, before)| after - before));
        println!("host 1 sent {each:?} bytes");
        each.iter().map(|bytes| bytes / each.iter().sum::<f64>()).collect()
    }

    fn finish(&self, ranks: Vec<Process>) {
        std::fs::write(self.folder.join("stop"), "").unwrap();
        for (status, log) in ends(ranks) {
            assert!(status == 0 && log.contains("every byte was right"), "{status}: {log}");
        }
    }
}

/// Waits until the ring has made so many more steps.
#[track_caller]
fn step(ranks: &[Process], count: usize) {
    let steps = || ranks[0].log().matches("step ").count();
    let before = steps();
    eventually("the ring steps", || {
        let has_failed =
            |rank: &Process| rank.log().contains("WRONG") || rank.log().contains("error");
        assert!(!ranks.iter().any(has_failed));
        steps() >= before + count
    });
}

#[test]
fn every_byte_arrives_once_and_in_order_under_random_faults() {
    let Some(ring) = Ring::new() else { return };
    ring.filter(&kill_link("h1-nic0"));
    let ranks = ring.start("", 0);
    let rounds = std::env::var("GRAYWIRE_TEST_SEEDS").map_or(12, |it| it.parse().unwrap());
    for seed in 0..rounds {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (spared, mut rules, mut down) =
            (rng.usize(..RAILS), vec!["counter".to_owned()], Vec::new());
        for _ in 0..rng.usize(1..=4) {
            let port =
                format!("h{}-nic{}", rng.usize(..HOSTS), (spared + rng.usize(1..RAILS)) % RAILS);
            let way = ["iifname", "oifname"][rng.usize(..2)];
            let per_mille = [5, 50, 300][rng.usize(..3)];
            match rng.usize(..6) {
                0 => rules.push(kill_link(&port)),
                1 => rules.push(format!("{way} \"{port}\" drop")),
                2 => rules.push(format!("{way} \"{port}\" meta length gt 1000 drop")),
                3 => down.push(port),
                _ => rules
                    .push(format!("{way} \"{port}\" numgen random mod 1000 lt {per_mille} drop")),
            }
        }
        println!("seed {seed}: {rules:?}, and {down:?} down");
        let set = |state| {
            down.iter()
                .for_each(|it| drop(ring.site.switch.shell(&format!("ip link set {it} {state}"))))
        };
        ring.filter(&rules.join("; "));
        set("down");
        if rng.usize(..3) == 0 {
            let paused = &ranks[rng.usize(..HOSTS)];
            paused.signal(Signal::SIGSTOP);
            std::thread::sleep(Duration::from_millis(rng.u64(..400)));
            paused.signal(Signal::SIGCONT);
        }
        // One whole step, at least, is made while the faults last.
        step(&ranks, 2);
        set("up");
    }
    ring.finish(ranks);
}

#[test]
fn a_peer_is_greeted_by_a_nic_that_was_renumbered_before_the_others_died() {
    let Some(ring) = Ring::new() else { return };
    let (hold, host) = (ring.folder.join("hold"), &ring.site.hosts[1]);
    std::fs::write(&hold, "").unwrap();
    let ranks = ring.spawn("", 2 << 20);
    eventually("the plugin starts", || ranks[1].log().contains("has started"));
    host.shell("ip address flush dev nic1; ip address add 10.2.0.99/24 dev nic1");
    eventually("it listens there", || host.shell("ss -Hunl").contains("10.2.0.99"));
    ring.filter(&["h1-nic0", "h1-nic2", "h1-nic3"].map(kill_link).join("; "));
    std::fs::remove_file(hold).unwrap();
    step(&ranks, 1);
    ring.finish(ranks);
}

#[test]
fn a_nic_that_had_no_carrier_at_the_start_is_taken_back() {
    let Some(ring) = Ring::new() else { return };
    ring.site.switch.shell("ip link set h1-nic0 down");
    eventually("it is down", || {
        !ring.site.hosts[1].shell("ip link show nic0").contains("state UP")
    });
    let ranks = ring.start("", 2 << 20);
    ring.site.switch.shell("ip link set h1-nic0 up");
    eventually("it is used", || ring.shares(&ranks)[0] > 0.15);
    ring.finish(ranks);
}

#[test]
fn a_dead_nic_is_shown_in_status_and_is_taken_back_when_repaired() {
    let Some(ring) = Ring::new() else { return };
    let ranks = ring.start("", 2 << 20);
    ring.site.status_with(1, "job nccl is HEALTHY on this machine");
    ring.filter(&kill_link("h1-nic2"));
    assert_says(&ring.site.status_with(1, "link s0.n2 carries nothing"), "nic2");
    eventually("the rest share its load", || {
        ring.shares(&ranks).iter().enumerate().all(|(rail, &share)| (share > 0.2) == (rail != 2))
    });
    ranks[1].says("link=nic2 judge=host state=silent");
    assert!(!ranks[0].log().contains("event=verdict") && !ranks[2].log().contains("event=verdict"));
    assert_says(&ring.site.status_with(0, "job nccl is"), "HEALTHY");
    ring.filter("counter");
    eventually("it is used again", || ring.shares(&ranks)[2] > 0.15);
    ring.finish(ranks);
}

#[test]
fn a_gray_link_is_named_by_its_own_machine_alone_and_is_left_until_it_is_mended() {
    let Some(ring) = Ring::new() else { return };
    let ranks = ring.start("", 2 << 20);
    ring.filter("oifname \"h1-nic2\" numgen random mod 1000 lt 5 drop");
    ranks[1].says("link=nic2 judge=host state=lossy direction=down");
    assert_says(&ring.site.status_with(1, "link s0.n2"), "nic2");
    assert!(!ranks[0].log().contains("event=verdict") && !ranks[2].log().contains("event=verdict"));
    let metrics = ring.site.hosts[1].shell("$GRAYWIRE metrics");
    assert!(metrics.lines().any(|it| it.starts_with("graywire_link_sick") && it.contains("nic2")));
    ring.filter("counter");
    ranks[1].says("link=nic2 judge=host state=fit");
    eventually("it is used again", || ring.shares(&ranks)[2] > 0.15);
    let trace = ring.site.hosts[1].shell("$GRAYWIRE trace -o trace.json >&2; cat trace.json");
    ["lossy", "excluded", "restored"].iter().for_each(|it| assert_says(&trace, it));
    ring.finish(ranks);
}

#[test]
fn a_drained_link_carries_nothing_for_this_job_or_the_next_until_it_is_undrained() {
    let Some(ring) = Ring::new() else { return };
    let (ranks, host) = (ring.start("", 2 << 20), &ring.site.hosts[1]);
    assert_says(&host.shell("$GRAYWIRE drain s0.n1"), "is drained");
    assert!(ring.shares(&ranks)[1] < 0.001);
    assert_says(&host.attempt("$GRAYWIRE drain s0.n0,s0.n2,s0.n3").1, "no clean link");
    ring.site.hosts[0].shell("$GRAYWIRE drain s0.n0,s0.n2");
    assert_says(&host.attempt("$GRAYWIRE drain s0.n3").1, "no clean rail in common with 10.1.0.1");
    ring.site.hosts[0].shell("$GRAYWIRE undrain s0.n0,s0.n2");
    ring.finish(ranks);

    ring.site.switch.shell("rm stop last handle-*");
    let ranks = ring.start("", 2 << 20);
    assert!(ring.shares(&ranks)[1] < 0.001);
    assert_says(&host.shell("$GRAYWIRE undrain s0.n1"), "is in service");
    eventually("it is used again", || ring.shares(&ranks)[1] > 0.15);
    ring.finish(ranks);
}

#[test]
fn a_nic_that_hangs_with_its_socket_full_is_found_to_be_silent() {
    let Some(ring) = Ring::new() else { return };
    let shape = |rail: usize, how: &str| {
        ring.site.hosts[1].shell(&format!("tc qdisc change dev nic{rail} root tbf burst 64k {how}"))
    };
    // On fast links the windows outgrow the sockets.
    (0..RAILS).for_each(|rail| drop(shape(rail, "rate 10gbit limit 10m")));
    let ranks = ring.start("", 8 << 20);
    step(&ranks, 2);
    shape(2, "rate 8kbit limit 10m");
    step(&ranks, 2);
    ranks[1].says("link=nic2 judge=host state=silent direction=both loss=1.0");
    ring.finish(ranks);
}

#[test]
fn an_agents_verdict_is_obeyed_while_it_is_repeated() {
    let Some(ring) = Ring::new() else { return };
    let agent = ring.site.hosts[1].within(|| {
        let agent =
            socket::socket(AddressFamily::Unix, SockType::SeqPacket, SockFlag::SOCK_CLOEXEC, None)
                .unwrap();
        socket::bind(agent.as_raw_fd(), &UnixAddr::new_abstract(AGENT_SOCKET.as_bytes()).unwrap())
            .unwrap();
        socket::listen(&agent, Backlog::MAXCONN).map(|()| agent).unwrap()
    });
    let ranks = ring.start("", 2 << 20);
    let plugin = socket::accept(agent.as_raw_fd()).unwrap();
    let (symptom, direction) = (Symptom::Lossy, Direction::Both);
    let fault = LinkFault { symptom, direction, loss_ppm: 50_000, delay_us: 0, hold_ms: 1000 };
    let verdicts = serde_json::json!({ "nic3": fault }).to_string();
    // As an agent does, it repeats the verdict by the clock, however long the ring's steps take.
    let (repeating, ended) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        while ended.recv_timeout(Duration::from_millis(250)) == Err(RecvTimeoutError::Timeout) {
            socket::send(plugin, verdicts.as_bytes(), MsgFlags::empty()).unwrap();
        }
    });
    ranks[1].says("link=nic3 judge=agent state=lossy");
    eventually("the NIC is left", || ring.shares(&ranks)[3] < 0.001);
    drop(repeating);
    eventually("it is used again", || ring.shares(&ranks)[3] > 0.15);
    ring.finish(ranks);
}

#[test]
fn with_no_path_left_every_rank_has_an_error() {
    let Some(ring) = Ring::new() else { return };
    let ranks = ring.start("GRAYWIRE_DEADLINE=3", 2 << 20);
    let cut_at = Instant::now();
    ring.filter(&kill_link("h1-nic*"));
    ranks[1].says("has not answered by any NIC within the deadline");
    let waited = cut_at.elapsed();
    assert!((2..20).contains(&waited.as_secs()), "{waited:?}");
    for (status, log) in ends(ranks) {
        assert!(status == 3 && log.contains("error 6 from"), "{status}: {log}");
    }
}

/// The deadline is 300 s, and the tests wait for 60 s.
#[test]
fn a_killed_peer_is_noticed_though_a_nic_is_dead() {
    for dead in 0..2 {
        let Some(ring) = Ring::new() else { return };
        let ranks = ring.start("", 2 << 20);
        ring.filter(&kill_link(&format!("h1-nic{dead}")));
        ranks[1].signal(Signal::SIGKILL);
        let ends = ends(ranks);
        assert!(ends[0].0 == 3 && ends[2].0 == 3, "{ends:?}");
        assert!(ends.iter().any(|it| it.1.contains("10.1.0.2 has been killed")), "{ends:?}");
    }
}

#[test]
fn a_peer_is_not_taken_for_dead_when_it_is_paused_and_its_tcp_is_refused() {
    let Some(ring) = Ring::new() else { return };
    ring.site.hosts[1].shell(
        "echo 'table inet wall { chain in { type filter hook input priority 0; \
         meta l4proto tcp reject with tcp reset; }; }' | nft -f -",
    );
    let ranks = ring.start("", 2 << 20);
    ranks[1].signal(Signal::SIGSTOP);
    std::thread::sleep(Duration::from_secs(2));
    ranks[1].signal(Signal::SIGCONT);
    step(&ranks, 2);
    ring.finish(ranks);
}

#[test]
fn payload_that_is_altered_on_its_way_is_not_delivered() {
    let Some(ring) = Ring::new() else { return };
    ring.filter(crate::strangers::ALTER_PAYLOAD);
    step(&ring.start("", 256 << 10), 3);
    crate::strangers::assert_altered(&ring.site);
}

#[test]
fn a_launcher_that_is_named_for_the_job_does_not_stop_the_plugin() {
    let Some(ring) = Ring::new() else { return };
    ring.finish(ring.start("GRAYWIRE_LAUNCHER=slurm SLURM_PROCID=0 SLURM_NTASKS=1", 1 << 16));
}
