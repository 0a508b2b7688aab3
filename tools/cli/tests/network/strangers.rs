//! The table of "Strangers" in `docs/internals/limits.md`, against someone who lacks the job's key.
//!
//! Each cell has a test here, or else as follows.
//!
//! | Cell | Test |
//! |---|---|
//! | A reader cannot join | `a_stranger_can_neither_write_nor_replay`, in `crates/store/tests/embedded.rs` |
//! | A reader cannot fake an exit | `crates/graywire/tests/forgery.rs` |
//! | A reader cannot take a link out, change a result or stall a flow by forging | `stranger`, in `lab/fuzz/tests/corpus.rs` |
//! | A reader has a status question answered again | `a_recorded_question_is_answered_again`, in `crates/control/src/client.rs` |
//! | Another user cannot cut the job off from its agent | `tests/agent/strangers.rs` |

use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::{Duration, Instant};

use socket2::{Domain, SockAddr, Socket, Type};

use crate::assert_says;
use crate::machine::{Machine, Process, can_run, eventually};
use crate::site::{STEP_FOR_EVER, Site, ends};

/// Adds the CRC32C's polynomial to the payload of one full datagram in twenty, which leaves its checksum right.
pub const ALTER_PAYLOAD: &str = "udp length > 1000 numgen random mod 20 0 counter \
    @th,4000,32 set @th,4000,32 xor 0xf176ec05 @th,4032,8 set @th,4032,8 xor 1";

#[track_caller]
pub fn assert_altered(site: &Site) {
    let rules = site.switch.shell("nft list ruleset");
    assert!(rules.contains("counter packets") && !rules.contains("packets 0 "), "{rules}");
}

#[test]
fn that_alteration_passes_a_frames_check() {
    let mut frame = [0; 1400];
    graywire_wire::frame::seal(&mut frame, graywire_wire::FrameKind::Data, 0, 1, 1390);
    frame[500..505].copy_from_slice(&[0xf1, 0x76, 0xec, 0x05, 1]);
    assert!(graywire_wire::Frame::parse(&frame).is_some());
}

#[test]
fn payload_that_is_altered_on_its_way_changes_no_sum() {
    if !can_run(&["nft"]) {
        return;
    }
    let statuses = |variables| {
        let site = Site::new(2, 1);
        site.filter(ALTER_PAYLOAD);
        let job = site.launch(1, 0..2, variables, "perf all-reduce -b 256K -e 256K -d int32 -n 3");
        let statuses = Vec::from_iter(ends(job).into_iter().map(|(status, _)| status));
        assert_altered(&site);
        statuses
    };
    assert_eq!(statuses(""), [0, 0]);
    assert_eq!(statuses("GRAYWIRE_AUTHENTICATE_DATA=false"), [0, 0]);
}

/// The local addresses that `ss` lists with these options.
fn sockets(host: &Machine, options: &str) -> Vec<SocketAddr> {
    let table = host.shell(&format!("ss -Hn {options}"));
    table.lines().filter_map(|line| line.split_whitespace().nth(3)?.parse().ok()).collect()
}

/// The abstract names that are listened on.
fn names(host: &Machine) -> Vec<String> {
    let table = host.shell("grep ' 00010000 ' /proc/net/unix");
    table.lines().filter_map(|line| Some(line.split_once('@')?.1.into())).collect()
}

/// Listens as another user. With `is_full`, a connection would block.
fn squat(host: &Machine, name: &str, is_full: bool) -> Option<[Socket; 2]> {
    host.as_nobody(|| {
        let address = SockAddr::unix(format!("\0{name}")).unwrap();
        let [door, filler] =
            [(); 2].map(|()| Socket::new(Domain::UNIX, Type::STREAM, None).unwrap());
        door.bind(&address).and_then(|()| door.listen(if is_full { 0 } else { 128 })).ok()?;
        filler.connect(&address).unwrap();
        Some([door, filler])
    })
}

/// Waits for the job to take more steps, each of which it checks, and to be none the worse.
#[track_caller]
fn assert_unharmed(site: &Site, job: &mut [Process]) {
    let step = || site.status_with(0, "HEALTHY at step").lines().next().unwrap().to_owned();
    let before = step();
    eventually("the job steps", || step() != before);
    for rank in job {
        assert!(rank.child.try_wait().unwrap().is_none() && !rank.log().contains("link="));
    }
}

#[test]
fn no_user_of_any_machine_reaches_libfabric_s_listener() {
    if !can_run(&["fi_info", "ss"]) {
        return;
    }
    let site = Site::new(2, 1);
    let mut job = site.step(1, "GRAYWIRE_LIBFABRIC=tcp");
    // It takes liveness connections on one port, and the provider's on the other.
    let ports = sockets(&site.hosts[1], "-lt");
    assert_eq!(ports.len(), 2);
    for host in &site.hosts {
        let is_shut =
            |it: &&SocketAddr| TcpStream::connect_timeout(it, Duration::from_millis(300)).is_err();
        assert!(host.as_nobody(|| ports.iter().filter(is_shut).count()) >= 1);
    }
    assert_unharmed(&site, &mut job);
}

/// `tcp` stands for one, in a process that cannot list its descriptors and so finds no listener.
#[test]
fn a_provider_that_cannot_be_closed_to_strangers_is_refused() {
    if !can_run(&["fi_info", "unshare"]) {
        return;
    }
    let site = Site::new(2, 1);
    let said = |provider| {
        let blind =
            "unshare -m sh -ec 'mkdir -p empty; mount --bind empty /proc/$$/fd; exec \"$@\"' -";
        let variables = format!("GRAYWIRE_LIBFABRIC={provider} GRAYWIRE_JOIN_TIMEOUT=8 {blind}");
        ends(site.launch(1, [1], &variables, STEP_FOR_EVER)).remove(0).1
    };
    assert_says(&said("tcp"), "GRAYWIRE_LIBFABRIC=tcp,trusted");
    assert_says(&said("tcp,trusted"), "rank 0 has not started");
}

#[test]
fn who_can_also_drop_the_traffic_takes_a_link_out_and_changes_no_sum() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 2);
    let mut job = site.step(1, "");
    site.filter(&format!("ip daddr 10.2.0.2 drop; {ALTER_PAYLOAD}"));
    eventually("a link is left", || job.iter().any(|it| it.log().contains("link=")));
    let step = || site.status_with(0, " at step ").lines().next().unwrap().to_owned();
    let before = step();
    eventually("the job goes on", || step() != before);
    assert!(job.iter_mut().all(|it| it.child.try_wait().unwrap().is_none()));
}

#[test]
fn another_user_who_has_a_fixed_port_first_keeps_a_job_from_starting_and_it_says_so() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 1);
    let _held = site.hosts[0]
        .as_nobody(|| [29500, 29501].map(|port| TcpListener::bind(("10.0.0.1", port)).unwrap()));
    let (status, said) = ends(site.launch(1, [0], "", STEP_FOR_EVER)).remove(0);
    assert_ne!(status, 0);
    assert_says(&said, "10.0.0.1:29501");
}

#[test]
fn who_can_send_to_the_ports_can_neither_join_nor_order_nor_disturb() {
    if !can_run(&["ss"]) {
        return;
    }
    let site = Site::new(3, 2);
    let launch = |ranks, variables| site.launch(1, ranks, variables, STEP_FOR_EVER);
    let mut job = launch(0..3, "");
    site.status_with(0, "HEALTHY at step");
    let key = "GRAYWIRE_KEY=0123456789abcdef0123456789abcdef";
    let variables = format!("{key} GRAYWIRE_JOIN_TIMEOUT=1");
    assert_ne!(ends(launch(2..3, &variables))[0].0, 0);
    let order = format!("{key} $GRAYWIRE drain s1.n1 --store 10.0.0.1:29501");
    assert_ne!(site.hosts[2].attempt(&order).0, 0);

    let mut random = fastrand::Rng::with_seed(1);
    let mut junk = || Vec::from_iter((0..random.usize(1..1400)).map(|_| random.u8(..)));
    let (udp, tcp) = (sockets(&site.hosts[0], "-lu"), sockets(&site.hosts[0], "-lt"));
    assert!(udp.len() >= 4 && tcp.len() >= 3);
    let _held = site.hosts[2].as_nobody(|| {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        udp.repeat(200).iter().for_each(|to| _ = socket.send_to(&junk(), to).unwrap());
        let dial = |to| TcpStream::connect_timeout(&to, Duration::from_millis(100)).ok();
        let held = Vec::from_iter(tcp.repeat(10).into_iter().filter_map(dial));
        held.iter().step_by(2).for_each(|mut it| _ = it.write_all(&junk()));
        held
    });
    assert_unharmed(&site, &mut job);
}

#[test]
fn a_flood_does_no_more_than_slow_the_job() {
    if !can_run(&["ss"]) {
        return;
    }
    let site = Site::new(3, 2);
    let mut job = site.step(1, "");
    let mut ports = sockets(&site.hosts[0], "-lu");
    ports.retain(|it| it.ip().to_string() == "10.2.0.1");
    assert!(!ports.is_empty());
    site.hosts[2].as_nobody(|| {
        let (socket, began) = (UdpSocket::bind("0.0.0.0:0").unwrap(), Instant::now());
        for to in ports.iter().cycle().take_while(|_| began.elapsed() < Duration::from_secs(2)) {
            let _ = socket.send_to(&[0x55; 1400], to);
        }
    });
    assert_unharmed(&site, &mut job);
}

#[test]
fn who_can_also_read_the_traffic_gains_nothing_by_repeating_it() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let mut job = site.step(1, "");
    let open = || {
        let all = i32::from(3_u16.to_be()).into();
        let tap = Socket::new(Domain::PACKET, Type::DGRAM, Some(all)).unwrap();
        tap.set_recv_buffer_size(1 << 22).unwrap();
        (tap, Socket::new(Domain::IPV4, Type::RAW, Some(255.into())).unwrap())
    };
    let (tap, raw) = site.hosts[0].within(open);
    let recorded = std::thread::scope(|scope| {
        let orders =
            scope.spawn(|| site.hosts[0].shell("$GRAYWIRE drain s1.n1; $GRAYWIRE undrain s1.n1"));
        let (mut recorded, mut packet) = (std::collections::BTreeMap::new(), [0; 1500]);
        for count in (0_usize..).take_while(|_| !orders.is_finished()) {
            let length = std::io::Read::read(&mut &tap, &mut packet).unwrap();
            // Some of each size and destination, so that the orders are not lost among the payload.
            if packet[0] == 0x45 && packet[9] == 17 {
                let kind = (length.min(200), packet[16..24].to_vec(), count % 16);
                recorded.entry(kind).or_insert(packet[..length].to_vec());
            }
        }
        recorded
    });
    drop(tap);
    let verdicts = |job: &[Process]| {
        job.iter().map(|it| it.log().matches("judge=operator").count()).sum::<usize>()
    };
    site.status_with(0, "HEALTHY at step");
    let before = verdicts(&job);
    assert!(before > 0 && recorded.len() > 20);
    for mut packet in recorded.into_values() {
        // The kernel had left the checksum to the NIC.
        packet[26..28].fill(0);
        let to = SocketAddr::from((<[u8; 4]>::try_from(&packet[16..20]).unwrap(), 0));
        let _ = raw.send_to(&packet, &to.into());
    }
    let step = || site.status_with(0, "HEALTHY at step");
    let first = step();
    eventually("the job steps", || step() != first);
    assert!(job.iter_mut().all(|it| it.child.try_wait().unwrap().is_none()));
    assert_eq!(verdicts(&job), before);
}

#[test]
fn another_user_misleads_no_status() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(1, 1);
    let _job = site.step(2, "GRAYWIRE_JOB=train");
    let real = names(&site.hosts[0]).into_iter().find(|it| it.starts_with("gw-job")).unwrap();
    let fakes = [real.replace("/10.1.0.1:", "/10.1.0.9:"), real.replace("train", "other")];
    for is_full in [false, true] {
        let mut held = Vec::new();
        // A child that another test is starting may hold the last round's sockets for a moment.
        eventually("the names are free", || {
            held.extend(fakes.iter().filter_map(|name| squat(&site.hosts[0], name, is_full)));
            held.len() == fakes.len()
        });
        let status = site.status_with(0, "HEALTHY");
        assert_says(&status, "2 of 2 ranks answer");
    }
}

#[test]
fn another_user_who_takes_the_names_of_dead_ranks_holds_up_no_replacement() {
    if !can_run(&[]) {
        return;
    }
    let (site, deadline) = (Site::new(1, 1), Duration::from_secs(60));
    let host = &site.hosts[0];
    let key = graywire::fresh_key().ok();
    let join = |rank| {
        let base =
            graywire::Settings { launch: Some("test".into()), ..graywire::Settings::new(rank, 3) };
        let settings = graywire::Settings { key, deadline, join_timeout: deadline, ..base };
        site.start_here(0, settings, graywire::Communicator::init)
    };
    let mut ranks = std::thread::scope(|scope| {
        Vec::from(
            [0, 1, 2].map(|rank| scope.spawn(move || join(rank))).map(|it| it.join().unwrap()),
        )
    });
    let (first, mut held) = (names(host), Vec::new());
    for rank in [1, 2] {
        drop(ranks.remove(rank));
        let is_a_door = |name: &&String| name.starts_with("graywire-");
        eventually("its name is free", || {
            held.extend(first.iter().filter(is_a_door).filter_map(|name| squat(host, name, true)));
            held.len() == rank
        });
        let new = std::thread::scope(|scope| {
            for survivor in &ranks {
                scope.spawn(|| {
                    survivor.barrier().or_else(|_| survivor.resync_at(0).map(drop)).unwrap()
                });
            }
            let new = join(rank as u32);
            new.resync_at(0).unwrap();
            new
        });
        ranks.insert(rank, new);
    }
}

#[test]
fn another_user_reads_nothing_and_takes_no_name_that_a_job_needs() {
    if !can_run(&["setpriv"]) {
        return;
    }
    let site = Site::new(1, 1);
    let (host, folder) = (&site.hosts[0], site.hosts[0].folder.path());
    std::fs::set_permissions(folder, PermissionsExt::from_mode(0o1777)).unwrap();
    let other = "setpriv --reuid=65534 --regid=65534 --clear-groups";
    host.shell(&format!("mkdir -m 777 flights; {other} mkdir -m 777 graywire-0; {other} ln -s graywire-0 graywire-0.1"));
    let job = site.step(2, "TMPDIR=$PWD GRAYWIRE_FLIGHTS=$PWD/flights");
    assert_eq!(folder.join("graywire-0.2").metadata().unwrap().mode() & 0o777, 0o700);
    assert_eq!(host.shell("ls graywire-0"), "");

    host.attempt("$GRAYWIRE trace");
    let pid = job[0].child.id();
    let private =
        format!("flights/* graywire-0.2/* /proc/{pid}/environ /proc/{pid}/mem /proc/{pid}/fd/*");
    host.shell("ls flights/rank0.0.json");
    assert_eq!(
        host.shell(&format!("for it in {private}; do ! {other} test -r $it || echo $it; done")),
        ""
    );
    for name in names(host) {
        let said = host.as_nobody(|| {
            let (socket, mut said) =
                (Socket::new(Domain::UNIX, Type::STREAM, None).unwrap(), Vec::new());
            socket.connect(&SockAddr::unix(format!("\0{name}")).unwrap()).unwrap();
            std::io::Read::read_to_end(&mut &socket, &mut said).map(|_| said).unwrap()
        });
        // A nameplate lists the links that its job uses, and one of a single server uses none.
        let public: &[u8] = if name.starts_with("gw-nic/") { &[0] } else { &[] };
        assert_eq!(said, public, "{name}");
    }
}

/// Another user says that a job has `interface`, on nic0's cable.
fn put_up_a_false_nameplate(site: &Site, interface: &str) -> [Socket; 2] {
    let name = format!("gw-nic/65534/made-up/1/00/nic0/020000000000/{interface}");
    squat(&site.hosts[0], &name, false).unwrap()
}

#[test]
fn another_user_cannot_make_two_nics_one_cable() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, "");
    let _plate = put_up_a_false_nameplate(&site, "nic1");
    site.drain(0, "s0.n0");
}

#[test]
#[should_panic = "known issue"]
fn known_issue_another_users_made_up_job_holds_a_drained_cable() {
    assert!(can_run(&[]), "known issue, not run");
    let site = Site::new(2, 2);
    let _job = site.step(1, "");
    site.drain(0, "s0.n0");
    let _plate = put_up_a_false_nameplate(&site, "nic0");
    // On a busy machine a rank may be too slow to answer.
    let until = Instant::now() + Duration::from_secs(30);
    while Instant::now() < until {
        let links = site.json(0, "")["sick_links"].to_string();
        assert!(!links.contains("made-up"), "known issue: {links}");
    }
}
