//! `graywire launch`, and what is left when a launcher dies.

mod common;
#[path = "../../../crates/graywire/tests/paging/mod.rs"]
mod paging;

use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use common::{Bench, Process, eventually};
use graywire::{Communicator, Error, Op};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

#[test]
fn each_rank_has_torchruns_variables_and_a_failure_is_the_launchers() {
    let bench = Bench::new(&[]);
    let launch = |script| bench.command("launch s.toml -- sh -c").arg(script).output().unwrap();
    let output =
        launch("echo $RANK/$WORLD_SIZE $LOCAL_RANK/$LOCAL_WORLD_SIZE $GROUP_RANK $MASTER_ADDR");
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.lines().count() == 6, "{output:?}");
    assert!(text.contains("5/6 1/2 2 127.0.0.1"), "{text}");

    let output = launch("[ $RANK = 3 ] && exit 7; sleep 1000");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("rank 3 failed"), "{output:?}");
}

#[test]
fn a_command_is_killed_at_its_step_and_restarted() {
    let bench = Bench::new(&[r#"at = "step 3", for = "50ms", target = "rank2", kind = "kill""#]);
    let mut command = bench.command("launch s.toml --");
    command.arg(std::env::current_exe().unwrap());
    let output =
        command.args(["--exact", "as_a_rank", "--ignored", "--nocapture"]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(text.matches("rank 2 (server 1)").count(), 5, "{text}");
    assert_eq!(text.matches("finished as a replacement").count(), 1, "{text}");
}

/// Steps until the job has been through a failure.
#[test]
#[ignore = "the test above runs it as each rank"]
fn as_a_rank() {
    let Ok(world) = Communicator::from_env() else {
        return;
    };
    for step in (0..).take_while(|_| !world.is_replacement()) {
        if let Err(error) = world.at_step(step).all_reduce(&mut [1_i32; 100], Op::Sum) {
            assert!(matches!(error, Error::Failed { .. }) && step >= 3, "{error}");
            println!("{error}");
            break;
        }
    }
    world.resync_at(0).unwrap();
    let mut ones = [1_i32];
    world.all_reduce(&mut ones, Op::Sum).unwrap();
    assert_eq!(ones, [6]);
    if world.is_replacement() {
        println!("finished as a replacement");
    }
}

/// Rank 1's input is evicted in mid-call, and its neighbour comes to the call after that.
#[test]
#[ignore = "the test below runs it as each rank"]
fn as_a_rank_beside_an_evicted_input() {
    let (Ok(world), Some((input, _faults))) =
        (Communicator::from_env(), paging::evictable_memory(1 << 20))
    else {
        return;
    };
    let (address, bytes) = (input.as_ptr().addr(), input.len());
    world.with_deadline(Duration::from_secs(60)).barrier().unwrap();
    std::thread::scope(|scope| {
        if world.rank() == 1 {
            scope.spawn(|| {
                sleep(Duration::from_millis(500));
                paging::evict(address, bytes);
                std::fs::write("evicted", "").unwrap();
                eventually("its neighbour has returned", || std::fs::exists("returned").unwrap());
                std::process::exit(0);
            });
        } else {
            eventually("it is evicted", || std::fs::exists("evicted").unwrap());
        }
        let _ = world.with_deadline(Duration::from_secs(3)).all_reduce(input, Op::Sum);
        if world.rank() == 0 {
            std::fs::write("returned", "").unwrap();
        }
    });
}

#[test]
fn a_neighbours_evicted_input_holds_up_only_its_owner() {
    let bench = Bench::new(&[]);
    let mut command = bench.command("launch s.toml --");
    command.arg(std::env::current_exe().unwrap());
    command.args(["--exact", "as_a_rank_beside_an_evicted_input", "--ignored"]);
    assert_eq!(bench.start(&mut command, "log").status(), Some(0), "{}", bench.read("log"));
}

/// The last rank fails after the job's last call, as when it cannot save the result.
#[test]
#[ignore = "the test below runs it as each rank"]
fn as_a_rank_that_cannot_save() {
    if let Ok(world) = Communicator::from_env() {
        world.barrier().unwrap();
        assert!(world.rank() < 5, "the disk is full");
    }
}

#[test]
fn a_rank_that_fails_too_late_to_rejoin_fails_the_launch() {
    let bench = Bench::new(&[]);
    let mut command = bench.command("launch s.toml --max-restarts 3 --");
    command.arg(std::env::current_exe().unwrap());
    let output =
        command.args(["--exact", "as_a_rank_that_cannot_save", "--ignored"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("rank 5 did not finish"),
        "{output:?}"
    );
}

#[test]
fn a_launch_in_which_no_rank_finishes_fails() {
    let bench = Bench::new(&[]);
    let mut command = bench.command(r#"launch s.toml --set event.0.kind=kill --set"#);
    command
        .args([r#"event.0.target=["s0", "s1", "s2"]"#, "--"])
        .arg(std::env::current_exe().unwrap());
    let output = command.args(["--exact", "as_a_rank", "--ignored"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("stopped every rank"), "{output:?}");
}

#[test]
fn events_and_the_launchers_death_reach_descendants_that_left_their_group() {
    let bench = Bench::new(&[]);
    let script = "(setsid sleep 1000 &); timeout 1000 sleep 1000; echo done";
    let launcher = bench.start(bench.command("launch s.toml -- sh -c").arg(script), "log");
    let sleepers = || bench.processes().into_iter().filter(|it| it.name == "sleep");
    eventually("all have children", || sleepers().count() == 12);
    assert!(bench.output("fault rank1 pause").status.success());
    eventually("one rank's are paused", || sleepers().filter(|it| it.state == "T").count() == 2);
    assert!(bench.output("fault rank2 kill").status.success());
    eventually("another's are dead", || sleepers().count() == 10);
    drop(launcher);
    eventually("all are dead", || bench.processes().is_empty());
}

/// As `killall graywire` does.
#[test]
fn a_signal_to_all_of_the_launchers_processes_leaves_no_descendant() {
    for signal in [Signal::SIGTERM, Signal::SIGUSR1] {
        let bench = Bench::new(&[]);
        let script = "(setsid sleep 1000 &); sleep 1000";
        let _launcher = bench.start(bench.command("launch s.toml -- sh -c").arg(script), "log");
        let sleepers = || bench.processes().into_iter().filter(|it| it.name == "sleep");
        eventually("all have children", || sleepers().count() == 12);
        for process in bench.processes().into_iter().filter(|it| it.name == "graywire") {
            let _ = kill(Pid::from_raw(process.id as i32), signal);
        }
        eventually("all are dead", || bench.processes().is_empty());
    }
}

#[test]
fn a_launchers_death_leaves_no_process_and_no_file() {
    let launch = ["launch s.toml -- sh -c", "sleep 1000 & sleep 1000"];
    // At its deadline a run with a rank that stays paused would end by itself.
    let run = ["run s.toml --set job.steps=100000 --set job.deadline=10m --seed", "1"];
    for ([words, last], signal) in [(launch, "-KILL"), (run, "-KILL"), (run, "-INT")] {
        let bench = Bench::new(&[
            r#"target = ["rank1", "leaf0", "store"], kind = "pause", background = true"#,
        ]);
        let launcher = bench.start(bench.command(words).arg(last), "log");
        let count = |is: fn(&Process) -> bool| bench.processes().iter().filter(|it| is(it)).count();
        if words.starts_with("launch") {
            eventually("all have children", || count(|it| it.name == "sleep") == 12);
            assert!(bench.output("fault rank1,leaf0,store pause").status.success());
        }
        eventually("some are paused", || count(|it| it.state == "T") >= 3);
        assert_eq!(count(is_switch), 6);

        let processes = bench.processes();
        Command::new("kill").args([signal, &launcher.0.id().to_string()]).status().unwrap();
        assert_eq!(launcher.status(), None);
        eventually("all are dead", || processes.iter().all(|it| Process::with_id(it.id).is_none()));
        assert_eq!(std::fs::read_dir(bench.path("tmp")).unwrap().count(), 0);
    }
}

/// Not by its name, which a switch takes only once it has had a processor.
fn is_switch(process: &Process) -> bool {
    let program = std::fs::read_link(format!("/proc/{}/exe", process.id));
    program.is_ok_and(|it| it.to_string_lossy().starts_with("/memfd:graywire-switch"))
}

/// When a shell ends, the kernel hangs up on any group that it leaves with a stopped process in it.
#[test]
fn the_end_of_the_launchers_shell_harms_no_paused_process() {
    let bench = Bench::new(&[]);
    let launch = bench.command("launch s.toml -- sleep 1000");
    let mut shell = Command::new("setsid");
    shell.args(["bash", "-c", r#"set -m; "$@" & echo $! >id; read"#, "bash"]).stdin(Stdio::piped());
    shell.arg(launch.get_program()).args(launch.get_args()).current_dir(bench.path(""));
    shell.envs(launch.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let mut shell = bench.start(&mut shell, "log");
    let count = |is: fn(&Process) -> bool| bench.processes().iter().filter(|it| is(it)).count();
    eventually("all have started", || count(|it| it.name == "sleep") == 6);
    assert!(bench.output("fault rank1,leaf0,store pause").status.success());
    eventually("three are paused", || count(|it| it.state == "T") == 3);

    drop(shell.0.stdin.take());
    shell.status();
    let left = (count(|it| it.state == "T"), count(|it| it.name == "sleep"));
    let group = format!("-{}", bench.read("id").trim());
    let killed = Command::new("kill").args(["-KILL", "--", &group]).status().unwrap();
    assert!(killed.success(), "the shell gave the launcher no group of its own");
    assert_eq!(left, (3, 6));
}
