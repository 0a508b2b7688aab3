//! How the load of a job in direct mode grows with its size, on hosts that pay for each packet.

use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use graywire_judge::{Act, Outcome, Recording, check};
use graywire_scenario::{Options, Scenario};
use graywire_sim::{Load, Traffic};

const LOST_SERVER: u32 = 5;
const LOST_FOR: Duration = Duration::from_millis(1500);
const MOST_FRAMES: u64 = 1500;
/// What a count may grow by when the job doubles.
const MOST_GROWTH: f64 = 1.3;

fn run<T>(set: &[&str], count: impl FnOnce(&mut Load) -> T) -> (Recording, T) {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/direct/lost-server.toml");
    let options = Options { set: set.iter().map(|&it| it.into()).collect(), ..Options::default() };
    let scenario = Scenario::load(&path, &options).unwrap();
    let mut load = Load::new(&scenario).unwrap();
    let (counts, recording) = (count(&mut load), load.finish());
    let findings = check(&recording.history(&scenario), recording.slack);
    assert_eq!((findings.inexact, findings.disagreed), (vec![], vec![]), "{set:?}");
    (recording, counts)
}

/// How many calls of `step` ended in each way.
fn outcomes(recording: &Recording, step: u64, is_wanted: impl Fn(&Outcome) -> bool) -> usize {
    let is_match = |act: &Act| matches!(act, Act::Returned { id, outcome } if id.step == step && is_wanted(outcome));
    recording.entries.iter().filter(|it| is_match(&it.act)).count()
}

/// A server is lost, among 36, 72 and 144 of two ranks. The store is `also` lost, if that is given.
/// From 34 servers on, the tree of votes has two levels.
fn lose_a_server<T>(also: &[&str], count: impl Fn(&mut Load) -> T) -> [(usize, Recording, T); 3] {
    [36, 72, 144].map(|servers| {
        let size = format!("fabric.servers={servers}");
        let shape = ["fabric.nics=2", "job.deadline=1s", "job.steps=2", "job.compute=20ms"];
        let lasts = [0, 1].map(|event| format!("event.{event}.for={}ms", LOST_FOR.as_millis()));
        let (recording, counts) = run(&[&shape, also, &[&size, &lasts[0], &lasts[1]]].concat(), &count);
        let names_it = |it: &Outcome| matches!(it, Outcome::Failed { cause, .. } if cause.contains("(server 5)"));
        assert_eq!(outcomes(&recording, 1, names_it), 2 * (servers - 1), "{servers} servers");
        (2 * servers, recording, counts)
    })
}

/// The counts of the failure, and of the recovery once the server has been replaced.
fn replace_a_server(also: &[&str]) -> [[Traffic; 2]; 3] {
    let count = |load: &mut Load| [1, 2].map(|it| load.run_until(it * LOST_FOR).unwrap());
    lose_a_server(also, count).map(|(ranks, recording, counts)| {
        assert_eq!(outcomes(&recording, 1, |it| *it == Outcome::Ok), ranks);
        counts
    })
}

static WITH_THE_STORE: LazyLock<[[Traffic; 2]; 3]> = LazyLock::new(|| replace_a_server(&[]));

#[track_caller]
fn assert_grows_slowly(counts: [u64; 3]) {
    let is_slow = |it: &[u64]| it[0] > 0 && it[1] as f64 <= MOST_GROWTH * it[0] as f64;
    assert!(counts.windows(2).all(is_slow), "it grows too fast: {counts:?}");
}

#[track_caller]
fn assert_no_rank_is_busy(traffic: [&Traffic; 3]) {
    let frames = traffic.map(|it| it.busiest_rank().1);
    assert!(frames.iter().all(|&it| it <= MOST_FRAMES), "{frames:?}");
    assert_grows_slowly(frames);
}

#[test]
fn no_rank_is_busy_in_a_failure() {
    assert_no_rank_is_busy(WITH_THE_STORE.each_ref().map(|[failure, _]| failure));
}

#[test]
fn no_rank_is_busy_in_a_recovery() {
    assert_no_rank_is_busy(WITH_THE_STORE.each_ref().map(|[_, recovery]| recovery));
}

/// The counts are so small that a seed moves their growth by a tenth, so that is taken over three.
#[test]
fn no_rank_is_busy_in_a_shrink() {
    let busiest = |load: &mut Load| {
        load.run_until(Duration::from_millis(1100)).unwrap();
        let (shrunk, traffic) = load.shrink().unwrap();
        assert!(shrunk.succeeded == shrunk.asked && shrunk.took.as_secs() < 1, "{shrunk:?}");
        traffic.busiest_rank().1
    };
    let runs =
        ["seed=1", "seed=2", "seed=3"].map(|it| lose_a_server(&[it], busiest).map(|it| it.2));
    assert!(runs.as_flattened().iter().all(|&it| it <= MOST_FRAMES), "{runs:?}");
    assert_grows_slowly([0, 1, 2].map(|size| runs.iter().map(|it| it[size]).sum()));
    // The first seed also grows slowly by itself. Its smallest job may get cheaper than it has been.
    assert_grows_slowly([runs[0][0].max(147), runs[0][1], runs[0][2]]);
}

#[test]
fn the_busiest_ranks_frames_hardly_grow_with_the_job_even_if_the_store_is_lost() {
    let store = r#"event.2={at="step 1 + 1ms",for="1500ms",target="store",kind="pause"}"#;
    let busiest = |[failure, recovery]: [Traffic; 2]| {
        failure.frames.iter().zip(recovery.frames).map(|(one, other)| one + other).max().unwrap()
    };
    assert_grows_slowly(replace_a_server(&[store]).map(busiest));
}

#[test]
#[should_panic(expected = "grows too fast")]
fn known_issue_the_store_tells_every_rank_of_every_entry() {
    assert_grows_slowly(WITH_THE_STORE.each_ref().map(|it| it[0].store_bytes + it[1].store_bytes));
}

#[test]
fn a_silent_server_is_sent_at_most_2000_packets_a_second() {
    let rates = WITH_THE_STORE.each_ref().map(|it| it[0].most_packets_a_second(LOST_SERVER));
    assert!(rates.iter().all(|rate| (1..=2000).contains(rate)), "{rates:?}");
}

/// An idle server's probes alone would fill its kernel, if they did not yield.
#[test]
fn probes_do_not_starve_a_job_whose_hosts_take_300_us_over_a_packet() {
    let hosts = ["event=[]", "fabric.servers=4", "fabric.packet_time=300us"];
    let set = [&hosts[..], &["job.detection=host", "job.steps=6"]].concat();
    let (recording, _) = run(&set, |it| it.run_until(Duration::from_secs(5)).unwrap());
    assert_eq!(outcomes(&recording, 5, |it| *it == Outcome::Ok), 32);
}

/// The root's server hears from all the others at once, and reads 10,000 packets a second.
#[test]
fn hosts_that_fall_behind_at_the_start_catch_up() {
    let set = ["event=[]", "fabric.packet_time=100us", "job.steps=1", "job.compute=20ms"];
    let (recording, _) = run(&set, |it| it.run_until(Duration::from_millis(500)).unwrap());
    assert_eq!(outcomes(&recording, 0, |it| *it == Outcome::Ok), 256);
}
