//! The switch as a real process.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

mod common;

use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use common::{Bench, eventually, leaf};
use graywire_link::{Effect, Fault, MAX_FAULTS, Site};
use graywire_switchd::{PRIVATE_BYTES, check};
use graywire_wire::datagram::Envelope;
use graywire_wire::{Direction, FrameKind, frame};

fn on_link(rank: u32, effect: Effect) -> Fault {
    Fault { site: Site::Access(rank), direction: Direction::Both, effect }
}

fn proc_file(pid: u32, name: &str) -> String {
    fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default()
}

fn assert_forwards(bench: &mut Bench) {
    let mut arrived = 0;
    eventually("a frame crosses", || {
        bench.hosts[0].send(1, 1);
        bench.hosts[1].receive(|_, frames| arrived += frames);
        arrived > 0
    });
}

#[test]
fn a_switch_that_asks_for_more_memory_is_refused() {
    let bench = Bench::start(&leaf(2, 0));
    let pid = bench.switch.pid();
    assert!(bench.switch.stats().cap_enforced);
    assert_eq!(bench.switch.private_bytes().unwrap(), PRIVATE_BYTES as u64);
    assert_eq!(proc_file(pid, "comm"), "graywire-switch\n");

    let limits = proc_file(pid, "limits");
    let data = limits.lines().find_map(|it| it.strip_prefix("Max data size")).unwrap();
    assert_eq!(data.split_whitespace().collect::<Vec<_>>(), ["32768", "32768", "bytes"]);

    let maps = proc_file(pid, "maps");
    let writable = maps.lines().filter_map(|it| it.split(' ').nth(1)).filter(|it| it.contains('w'));
    assert_eq!(writable.collect::<Vec<_>>(), ["rw-p", "rw-s"], "{maps}");
}

#[test]
fn a_full_switch_fits_under_load_and_faults() {
    let mut bench = Bench::start(&leaf(120, 8));
    // This switch needs most of a core to keep time, and forwards little once it has fallen behind.
    // Root can keep the other tests, and this one's own sender, from taking that core.
    let pid = bench.switch.pid().to_string();
    let _ = Command::new("renice").args(["-n", "-20", &pid]).output();
    let by = Duration::from_millis(1);
    let effects = [
        Effect::loss(0.02),
        Effect::Corrupt { rate: 0.01 },
        Effect::Duplicate { rate: 0.01, by },
        Effect::Reorder { rate: 0.01, by },
        Effect::Cross { load: 0.01, burst_time: by },
    ];
    for (id, effect) in (0..).zip(effects) {
        bench.switch.set_fault(id, &Fault { site: Site::AllAccess, ..on_link(0, effect) }).unwrap();
    }
    bench.switch.set_fault(9, &on_link(5, Effect::Down)).unwrap();
    let mut round = 0;
    eventually("it has carried a load", || {
        round += 1;
        for (rank, host) in (0..).zip(&mut bench.hosts[..120]) {
            host.send(if rank % 3 == 0 { 0 } else { (rank + round) % 120 }, 8);
            host.receive(|_, _| ());
        }
        bench.switch.stats().frames_sent > 200_000
    });
    // The mark is taken only now and then.
    thread::sleep(Duration::from_millis(200));
    let stats = bench.switch.stats();
    println!("high water: {} bytes", stats.high_water_bytes);
    assert!(bench.switch.is_alive());
    assert!(bench.switch.private_bytes().unwrap() <= PRIVATE_BYTES as u64);
    assert!(
        (size_of::<graywire_switch::Switch>()..PRIVATE_BYTES - 1024)
            .contains(&(stats.high_water_bytes as usize))
    );
}

#[test]
fn too_many_ports_or_faults_are_refused_with_a_reason() {
    let error = check(&leaf(127, 2)).unwrap_err().to_string();
    assert_eq!(error, "leaf0 needs 129 ports, and a switch has at most 128");

    let mut bench = Bench::start(&leaf(2, 0));
    let fault = on_link(0, Effect::loss(0.1));
    (0..MAX_FAULTS as u32).for_each(|id| bench.switch.set_fault(id, &fault).unwrap());
    assert!(bench.switch.set_fault(99, &fault).is_err());
    bench.switch.clear_fault(0).unwrap();
    bench.switch.set_fault(99, &fault).unwrap();
}

#[test]
fn a_host_sees_its_carrier_go_and_return() {
    let mut bench = Bench::start(&leaf(2, 0));
    bench.switch.set_fault(1, &on_link(1, Effect::Down)).unwrap();
    let mut down = false;
    for expected in [true, false] {
        eventually("the carrier changes", || {
            bench.hosts[1].receive(|envelope, _| down = envelope.no_carrier);
            down == expected
        });
        bench.switch.clear_fault(1).unwrap();
    }
    assert_forwards(&mut bench);
}

#[test]
fn what_the_carrier_loses_is_missed_and_not_lost() {
    let mut bench = Bench::start(&leaf(2, 0));
    bench.hosts[0].send(1, 3);
    bench.hosts[0].envelope.frames_before += 40;
    bench.hosts[0].send(1, 2);
    eventually("all five cross", || bench.switch.stats().frames_sent == 5);
    let stats = bench.switch.stats();
    assert_eq!((stats.frames_missed, stats.ports[0].inbound.lost), (40, 0));
    assert_eq!(stats.telemetry[0].received, 45);
    assert!(!stats.kept_up());
}

#[test]
fn a_train_from_a_spine_takes_a_number_for_each_of_its_probes() {
    let config = leaf(2, 1);
    let bench = Bench::start(&config);
    let mut train = [0; frame::HEADER_BYTES + 2 + frame::TRAILER_BYTES];
    frame::seal(&mut train, FrameKind::Probe, 0, 0, 2);
    frame::set_train(&mut train, 100);
    // The third is lost on its way.
    for frames_before in [0, 100, 300] {
        let envelope = Envelope { link: 2, frames_before, ..Envelope::default() };
        let envelope = envelope.sealed(&config.key, config.id.into()).to_bytes();
        let datagram = [&envelope[..], &(train.len() as u16).to_le_bytes(), &train].concat();
        bench.hosts[2].socket.send(&datagram).unwrap();
    }
    eventually("three arrive", || bench.switch.stats().ports[2].inbound.frames == 3);
    assert_eq!(bench.switch.stats().frames_missed, 100);
}

#[test]
fn strangers_and_garbage_are_counted_and_dropped() {
    let mut bench = Bench::start(&leaf(2, 0));
    assert_forwards(&mut bench);
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    let forged = Envelope { frames_before: 1 << 30, ..Envelope::default() };
    stranger.send_to(&forged.to_bytes(), bench.socket.local_addr().unwrap()).unwrap();
    bench.hosts[0].socket.send(b"short").unwrap();
    bench.hosts[0].socket.send(&[0xFF; 3000]).unwrap();
    bench.hosts[0].socket.send(&forged.to_bytes()).unwrap();
    eventually("they are counted", || bench.switch.stats().strangers == 4);
    assert_eq!(bench.switch.stats().frames_missed, 0);
    assert_forwards(&mut bench);
}

#[test]
fn it_forwards_again_after_a_pause_and_after_a_restart() {
    let config = leaf(2, 0);
    let mut bench = Bench::start(&config);
    bench.switch.pause().unwrap();
    eventually("it stops", || proc_file(bench.switch.pid(), "status").contains("T (stopped)"));
    assert!(bench.switch.is_stopped());
    bench.hosts[0].send(1, 4);
    thread::sleep(Duration::from_millis(30));
    bench.hosts[1].receive(|_, frames| assert_eq!(frames, 0));
    bench.switch.resume().unwrap();
    assert_forwards(&mut bench);
    assert!(!bench.switch.is_stopped());

    bench.switch.kill();
    bench.hosts[1].receive(|_, _| ());
    let config = graywire_switchd::Config { incarnation: 1, ..config };
    bench.switch = common::spawn(&config, &bench.socket, &bench.hosts);
    assert_forwards(&mut bench);
}

#[test]
fn it_outlives_the_thread_that_started_it() {
    let mut bench = thread::spawn(|| Bench::start(&leaf(2, 0))).join().unwrap();
    assert_forwards(&mut bench);
}

/// The test runs itself again, to be the launcher that is killed.
#[test]
fn it_dies_with_its_launcher() {
    if env::var_os("BE_THE_LAUNCHER").is_some() {
        let bench = Bench::start(&leaf(2, 0));
        eprintln!("{}", bench.switch.pid());
        return thread::sleep(Duration::from_secs(60));
    }
    let mut launcher = Command::new(env::current_exe().unwrap())
        .args(["it_dies_with_its_launcher", "--nocapture"])
        .env("BE_THE_LAUNCHER", "1")
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let line = BufReader::new(launcher.stderr.take().unwrap()).lines().next();
    let pid = line.unwrap().unwrap().parse().unwrap();
    let running = || proc_file(pid, "status").contains("VmData");
    assert!(running());
    launcher.kill().unwrap();
    launcher.wait().unwrap();
    eventually("the switch is gone", || !running());
}
