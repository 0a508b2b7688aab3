//! How much of a link the transport fills. The tables are snapshots, so a regression is a diff.

mod support;

use std::fmt::Write;
use std::time::Duration;

use graywire_transport::Recovery;
use graywire_wire::{Rank, Rate, Time};
use support::star::{Links, Star};
use support::{BOTH, MS, Peer, message};

const SHORT: Links = Links { delay: Duration::from_micros(50), queue_frames: 128, ..Links::LONG };
const FAST: Links = Links {
    rate: Rate(400_000_000_000),
    delay: Duration::from_micros(2),
    frame_bytes: 4096,
    ..Links::LONG
};
const SLOW: Links = Links { rate: Rate(5_000_000), ..Links::LONG };
const LOOPBACK: Links = Links {
    rate: Rate(20_000_000_000),
    delay: Duration::from_micros(5),
    frame_bytes: 65_000,
    queue_frames: 32,
    managed: false,
};
const ETHERNET: Links = Links { frame_bytes: 1400, queue_frames: 1024, ..LOOPBACK };

/// Runs three bursts of `rounds` messages between each of `pairs`, with pauses as between training
/// steps. Returns the payload of the last two, as a percentage of what the busiest link could carry
/// in that time less one round trip. Drops in the first, when nobody is known yet, are not counted.
fn bursts(
    star: &mut Star<Peer>,
    pairs: &[(Rank, Rank)],
    rounds: usize,
    message_bytes: usize,
) -> f64 {
    let mut spent = Duration::ZERO;
    for burst in 0..3 {
        for (token, &(from, to)) in
            (star.now.0..).zip(pairs.iter().cycle().take(rounds * pairs.len()))
        {
            star.send(from, to, token, message_bytes, false);
        }
        let took = star.drain() - 4 * star.links.delay;
        spent += if burst > 0 { took } else { Duration::ZERO };
        star.queue_drops *= u64::from(burst > 0);
        star.run(200 * MS);
    }
    let busiest = pairs.iter().filter(|pair| pair.1 == pairs[0].1).count();
    let floor = star.links.rate.time_for(2 * busiest * rounds * message_bytes);
    100.0 * floor.div_duration_f64(spent)
}

fn incast(senders: Rank) -> Vec<(Rank, Rank)> {
    (1..=senders).map(|from| (from, 0)).collect()
}

/// Everyone starts with the same receiver, which is the worst order.
fn all_to_all(hosts: Rank) -> Vec<(Rank, Rank)> {
    let pairs = (0..hosts).flat_map(|to| (0..hosts).map(move |from| (from, to)));
    pairs.filter(|(from, to)| from != to).collect()
}

#[test]
fn throughput_by_loss() {
    let mut table = String::from("% of the link     go-back-N  selective\n");
    for (name, links, senders) in
        [("1 flow", Links::LONG, 1), ("7 flows", Links::LONG, 7), ("direct", ETHERNET, 1)]
    {
        for loss in [0.0, 0.0001, 0.001, 0.005, 0.02, 0.05, 0.2] {
            write!(table, "{name:8}{:6.2}%", 100.0 * loss).unwrap();
            for recovery in BOTH {
                let mut star = Star::of(links, senders + 1, recovery, 1);
                star.faults[0].loss_down = loss;
                let percent = bursts(&mut star, &incast(senders), 112 / senders as usize, 65_536);
                write!(table, "{percent:11.1}").unwrap();
            }
            table.push('\n');
        }
    }
    insta::assert_snapshot!(table);
}

#[test]
fn throughput_by_pattern() {
    let mut table = String::from("go-back-N                 % of the link  queue drops\n");
    let networks = [
        ("long", Links::LONG),
        ("short", SHORT),
        ("fast", FAST),
        ("slow", SLOW),
        ("loopback", LOOPBACK),
        ("ethernet", ETHERNET),
    ];
    for (name, links) in networks {
        let patterns = [
            ("pair", incast(1), 2, 112),
            ("7 to 1", incast(7), 8, 16),
            ("31 to 1", incast(31), 32, 4),
            ("8 all-to-all", all_to_all(8), 8, 16),
        ];
        for (pattern, pairs, hosts, rounds) in patterns {
            let mut star = Star::of(links, hosts, Recovery::GoBackN, 1);
            let percent = bursts(&mut star, &pairs, rounds, 65_536);
            writeln!(table, "{name:10}{pattern:14}{percent:15.1}{:13}", star.queue_drops).unwrap();
        }
    }
    insta::assert_snapshot!(table);
}

#[test]
fn a_descheduled_receiver_is_sent_nothing_twice_and_its_socket_holds() {
    for recovery in BOTH {
        let mut star = Star::of(LOOPBACK, 16, recovery, 1);
        for token in 0..600 {
            star.send(1 + token as Rank % 15, 0, token, 130_000, false);
        }
        for _ in 0..8 {
            star.faults[0].paused_until = star.now + 8 * MS;
            star.run(10 * MS);
        }
        star.drain();
        assert_eq!((star.queue_drops, star.resent()), (0, 0));
    }
}

#[test]
fn one_heavy_sender_gets_what_many_light_ones_leave() {
    let mut star = Star::of(Links::LONG, 16, Recovery::GoBackN, 1);
    bursts(&mut star, &incast(15), 1, 1024);
    let percent = bursts(&mut star, &incast(1), 112, 65_536);
    assert!(percent > 85.0, "{percent}");
}

#[test]
fn an_urgent_message_passes_a_backlog_and_a_dead_peer_delays_nobody() {
    let mut star = Star::of(Links::LONG, 3, Recovery::GoBackN, 1);
    star.faults[2].loss_down = 1.0;
    star.send(0, 2, 1, 4 << 20, false);
    star.send(0, 1, 2, 4 << 20, false);
    star.run(20 * MS);
    star.send(0, 1, 3, 0, true);
    assert!(star.run_until(3 * MS, |star| star.hosts[1].received == [3]));
    assert!(star.run_until(80 * MS, |star| star.hosts[1].received == [3, 2]));
}

#[test]
fn a_flow_resumes_promptly_after_a_long_partition() {
    for recovery in BOTH {
        let mut star = Star::of(Links::LONG, 2, recovery, 1);
        star.send(0, 1, 1, 1 << 20, false);
        star.run(10 * MS);
        star.faults[1].loss_down = 1.0;
        // Long enough for the probes to use up every serial.
        star.run(Duration::from_secs(7200));
        star.faults[1].loss_down = 0.0;
        assert!(star.drain() < 150 * MS);
    }
}

/// In a symmetric job, a silent peer is sent as much as each NIC would send if all its peers were silent.
#[test]
fn a_large_job_does_not_flood_a_peer_that_has_fallen_behind() {
    let links = Links { managed: false, ..Links::LONG };
    let mut endpoint = Peer::new(links.config(0, Recovery::Selective)).endpoint;
    (1..=40).for_each(|peer| endpoint.send(Time::ZERO, peer, peer.into(), message(1, 100), false));
    let (mut out, mut frames) = (vec![0; 1 << 16], 0);
    for ms in 0..3000 {
        let now = Time::ZERO + Duration::from_millis(ms);
        while endpoint.poll_frame(now, true, &mut out).is_some() {
            frames += u32::from(ms >= 2000);
        }
    }
    assert!((400..=520).contains(&frames), "{frames}");
}
