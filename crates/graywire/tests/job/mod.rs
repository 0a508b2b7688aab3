//! Runs a test's body as a job of real processes in direct mode: the test's own program is started
//! again for each rank, and told to run that test alone.

#![allow(dead_code, reason = "each test program uses a part")]

use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use graywire::{Communicator, Error, Settings};
use nix::sys::signal::{Signal, kill, raise};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

const IS_RANK: &str = "GRAYWIRE_TEST_RANK";
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Job {
    /// How many ranks each server has.
    pub servers: &'static [u32],
    /// Whether a killed rank is started again.
    pub replaces: bool,
    /// How long a rank that stops itself stays stopped. `Duration::MAX` is for good.
    pub pause: Duration,
    /// A rank that starts ahead of the rest, and so starts the store.
    pub first: Option<usize>,
    pub adjust: fn(&mut Settings),
    /// More variables for every rank.
    pub env: Vec<(&'static str, String)>,
}

/// Kills the ranks that are left if the test fails.
struct Ranks(Vec<(Settings, Child)>);

impl Drop for Ranks {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|(_, child)| drop(child.kill()));
    }
}

/// Whether this process is one of a job's ranks, and not the test that starts them.
pub fn is_rank() -> bool {
    std::env::var_os(IS_RANK).is_some()
}

pub fn die() {
    raise(Signal::SIGKILL).unwrap();
}

/// The processes that keep the store of the job that `settings` are for.
pub fn store_daemons(settings: &Settings) -> Vec<Pid> {
    let mark = format!("GRAYWIRE_JOB={}\0", settings.job.as_ref().unwrap());
    let store_daemon = |entry: std::fs::DirEntry| {
        let read = |name| std::fs::read_to_string(entry.path().join(name)).unwrap_or_default();
        let is_store_daemon = read("comm") == "graywire-store\n" && read("environ").contains(&mark);
        entry.file_name().to_str()?.parse().ok().filter(|_| is_store_daemon).map(Pid::from_raw)
    };
    std::fs::read_dir("/proc").unwrap().flatten().filter_map(store_daemon).collect()
}

/// This process's children that run a program of that `name`.
pub fn children_named(name: &str) -> Vec<Pid> {
    let child = |entry: std::fs::DirEntry| {
        let stat = std::fs::read_to_string(entry.path().join("stat")).ok()?;
        let (id, rest) = stat.split_once(&format!(" ({name}) "))?;
        let is_child = rest.split(' ').nth(1)?.parse() == Ok(std::process::id());
        id.parse().ok().filter(|_| is_child).map(Pid::from_raw)
    };
    std::fs::read_dir("/proc").unwrap().flatten().filter_map(child).collect()
}

/// The signal is for this very thread, which would otherwise run on until another had taken it.
pub fn pause() {
    raise(Signal::SIGSTOP).unwrap();
}

impl Job {
    pub fn of(servers: &'static [u32]) -> Self {
        Self {
            servers,
            replaces: true,
            pause: Duration::ZERO,
            first: None,
            adjust: |_| {},
            env: Vec::new(),
        }
    }

    /// Passes if `body` returns on every rank that is not killed, and the store then goes away.
    pub fn run(self, body: impl FnOnce(Communicator)) {
        if is_rank() {
            nix::sys::prctl::set_pdeathsig(Signal::SIGKILL).unwrap();
            return body(Communicator::from_env().unwrap());
        }
        let (mut ranks, mut settings) = (Ranks(Vec::new()), self.settings());
        let any = settings[0].clone();
        if let Some(first) = self.first {
            ranks.0.push(spawn(settings.remove(first), &self.env));
            std::thread::sleep(Duration::from_millis(500));
        }
        ranks.0.extend(settings.into_iter().map(|settings| spawn(settings, &self.env)));
        let start = Instant::now();
        while !ranks.0.is_empty() || !store_daemons(&any).is_empty() {
            assert!(
                start.elapsed() < PATIENCE,
                "the job hangs, with ranks {:?} and stores {:?} left",
                Vec::from_iter(ranks.0.iter().map(|it| it.0.rank)),
                store_daemons(&any),
            );
            std::thread::sleep(Duration::from_millis(5));
            for index in (0..ranks.0.len()).rev() {
                self.tend(&mut ranks, index);
            }
        }
    }

    fn tend(&self, ranks: &mut Ranks, index: usize) {
        let pid = Pid::from_raw(ranks.0[index].1.id() as i32);
        match waitpid(pid, Some(WaitPidFlag::WNOHANG | WaitPidFlag::WUNTRACED)).unwrap() {
            WaitStatus::StillAlive => {}
            WaitStatus::Stopped(..) if self.pause == Duration::MAX => {}
            WaitStatus::Stopped(..) => {
                std::thread::sleep(self.pause);
                kill(pid, Signal::SIGCONT).unwrap();
            }
            ended => {
                let (settings, _) = ranks.0.remove(index);
                match ended {
                    WaitStatus::Signaled(_, Signal::SIGKILL, _) => {
                        ranks.0.extend(self.replaces.then(|| spawn(settings, &self.env)))
                    }
                    _ => assert_eq!(ended, WaitStatus::Exited(pid, 0), "rank {}", settings.rank),
                }
            }
        }
    }

    fn settings(&self) -> Vec<Settings> {
        static JOBS: AtomicU32 = AtomicU32::new(0);
        let name = format!("{}-{}", std::process::id(), JOBS.fetch_add(1, Ordering::Relaxed));
        let servers = self.servers.iter().enumerate();
        let seats = servers.flat_map(|(server, &ranks)| (0..ranks).map(move |_| server));
        let settings = (0..).zip(seats).map(|(rank, server)| {
            let mut settings = Settings {
                job: Some(name.clone()),
                launch: Some(name.clone()),
                server: Some(server.to_string()),
                deadline: Duration::from_secs(60),
                join_timeout: Duration::from_secs(60),
                ..Settings::new(rank, self.servers.iter().sum())
            };
            (self.adjust)(&mut settings);
            settings
        });
        settings.collect()
    }
}

fn spawn(settings: Settings, env: &[(&str, String)]) -> (Settings, Child) {
    let test = std::thread::current().name().unwrap().to_owned();
    let mut command = Command::new(std::env::current_exe().unwrap());
    // Only `scripts/test` clears flight records away, and keeps those of a test that fails.
    if std::env::var_os("TEST_LOGS").is_none() {
        command.env("GRAYWIRE_FLIGHTS", "off");
    }
    command
        .args(["--exact", &test, "--nocapture"])
        .env(IS_RANK, "1")
        .env("GRAYWIRE_STORE_COMMAND", env!("CARGO_BIN_EXE_graywire-store"))
        .envs(env.iter().cloned())
        .envs(settings.to_env());
    (settings, command.stdout(Stdio::null()).spawn().unwrap())
}

/// What `rank` contributes in `step`. Sums of these are exact in any order.
pub fn input(rank: u32, step: u64, elements: usize) -> Vec<f32> {
    let value = |at: u64| (at * 7919 + step * 104_729).wrapping_mul(u64::from(rank) + 3) % 8191;
    (0..elements as u64).map(|at| value(at) as f32).collect()
}

pub fn sum(ranks: &[u32], step: u64, elements: usize) -> Vec<f32> {
    let mut total = vec![0.0; elements];
    for &rank in ranks {
        total.iter_mut().zip(input(rank, step, elements)).for_each(|(sum, value)| *sum += value);
    }
    total
}

/// One checked all-reduce: the sum if it succeeds, and the input intact if it does not.
pub fn step(group: &Communicator, step: u64, elements: usize) -> Result<(), Error> {
    let given = input(group.settings().rank, step, elements);
    let mut data = given.clone();
    let result = group.at_step(step).all_reduce(&mut data, graywire::Op::Sum);
    let expected = if result.is_ok() { sum(group.members(), step, elements) } else { given };
    assert!(data == expected, "wrong data after {result:?} in step {step}");
    result
}

/// Takes as many steps as there are ranks. Each rank dies before the step of its own number, and is replaced.
pub fn die_in_turn(world: &Communicator, elements: usize, before_dying: impl Fn()) {
    let mut next = if world.is_replacement() { world.rank() } else { 0 };
    if world.is_replacement() {
        world.resync_at(next.into()).unwrap();
    }
    while next < world.size() {
        if next == world.rank() && !world.is_replacement() {
            // Until the others have certainly been told of the last step.
            std::thread::sleep(Duration::from_millis(300));
            before_dying();
            die();
        }
        match step(world, next.into(), elements) {
            Ok(()) => next += 1,
            Err(Error::Failed { cause, .. }) => {
                assert_eq!(cause.culprit().map(|who| who.rank), Some(next));
                assert_eq!(world.resync_at(next.into()), Ok(next.into()));
            }
            Err(other) => panic!("{other:?}"),
        }
    }
}
