//! The store of a job that was given none is no rank's to lose.

mod job;
mod launch;

use std::fs::File;
use std::io::Seek;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use graywire::{Cause, Communicator, Error, Key, Settings};
use graywire_store::{Options, Server};
use job::{Job, die, die_in_turn, pause, step, store_daemons};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getsid};

const ELEMENTS: usize = 1000;

#[test]
fn pausing_the_rank_that_started_the_store_fences_no_other() {
    pause_rank_2(Job::of(&[2, 2]));
}

#[test]
fn pausing_the_rank_on_whose_thread_the_store_runs_fences_no_other() {
    let env = vec![("GRAYWIRE_STORE_COMMAND", "/nonexistent".into())];
    pause_rank_2(Job { env, ..Job::of(&[1, 1, 1, 1]) });
}

/// With two servers, rank 2 is also its server's only witness.
#[test]
fn nor_does_pausing_that_rank_on_one_of_two_servers() {
    let env = vec![("GRAYWIRE_STORE_COMMAND", "/nonexistent".into())];
    pause_rank_2(Job { env, ..Job::of(&[2, 2]) });
}

fn pause_rank_2(job: Job) {
    Job { pause: Duration::from_secs(8), first: Some(2), ..job }.run(|world| {
        step(&world, 0, ELEMENTS).unwrap();
        if world.rank() == 2 {
            std::thread::sleep(Duration::from_millis(300));
            pause();
        }
        match step(&world.with_deadline(Duration::from_secs(6)), 1, ELEMENTS) {
            Err(Error::Failed { step: 1, cause: Cause::Silent(who), .. }) if who.rank == 2 => {}
            Err(Error::Fenced { step: 1 }) if world.rank() == 2 => {}
            other => panic!("{other:?}"),
        }
        assert_eq!(world.recover(), Ok(1));
    });
}

#[test]
fn a_store_that_is_killed_comes_back_with_its_log() {
    Job::of(&[1, 1, 1]).run(|world| {
        die_in_turn(&world, ELEMENTS, || {
            let store_daemons = store_daemons(world.settings());
            assert!(!store_daemons.is_empty());
            store_daemons
                .into_iter()
                .for_each(|store_daemon| _ = kill(store_daemon, Signal::SIGKILL));
        });
    });
}

#[test]
fn the_store_goes_when_every_rank_has_been_killed() {
    Job { replaces: false, ..Job::of(&[1, 1]) }.run(|world| {
        assert_eq!(store_daemons(world.settings()).len(), 1);
        let _ = world.barrier();
        die();
    });
}

/// The kernel hangs up on stopped processes when an exit orphans their group, but only within a session.
#[test]
fn the_store_has_a_session_of_its_own() {
    Job::of(&[1]).run(|world| {
        let store_daemons = store_daemons(world.settings());
        assert!(matches!(store_daemons[..], [store_daemon] if getsid(Some(store_daemon)) == Ok(store_daemon)));
    });
}

/// Rank 0 starts first, and so serves the store until it is killed.
#[test]
fn with_no_command_to_run_ranks_serve_the_store_in_turn() {
    let env = vec![("GRAYWIRE_STORE_COMMAND", "/nonexistent".into())];
    Job { env, first: Some(0), ..Job::of(&[1, 1, 1]) }.run(|world| {
        assert_eq!(store_daemons(world.settings()), []);
        die_in_turn(&world, ELEMENTS, || {});
    });
}

#[test]
fn a_busy_disk_fences_no_rank_of_a_job_on_one_machine() {
    pause_rank_2_beside_a_busy_disk(Job::of(&[2, 2]));
}

#[test]
fn a_busy_disk_fences_no_rank_of_a_job_that_spans_machines() {
    static PORT: LazyLock<u16> = LazyLock::new(free_port);
    let adjust = |settings: &mut Settings| spread(settings, *PORT);
    pause_rank_2_beside_a_busy_disk(Job { adjust, ..Job::of(&[2, 2]) });
}

/// It stays bound, so that the kernel gives it to no other socket before the store listens there.
fn free_port() -> u16 {
    use std::os::fd::{AsRawFd, IntoRawFd};

    use nix::sys::socket::{self, AddressFamily, SockFlag, SockType, SockaddrIn, sockopt};
    let holder =
        socket::socket(AddressFamily::Inet, SockType::Stream, SockFlag::SOCK_CLOEXEC, None)
            .unwrap();
    socket::setsockopt(&holder, sockopt::ReuseAddr, &true).unwrap();
    socket::bind(holder.as_raw_fd(), &SockaddrIn::new(0, 0, 0, 0, 0)).unwrap();
    socket::getsockname::<SockaddrIn>(holder.into_raw_fd()).unwrap().port()
}

/// Has the job count as spanning machines. Its address is not the loopback's, but it leads there.
fn spread(settings: &mut Settings, store_port: u16) {
    (settings.master, settings.master_port) = ("0.0.0.0".into(), store_port - 1);
    settings.key = settings.job.as_deref().map(graywire::derive_key);
}

/// The store dies with rank 0, and the others, as on other machines, cannot start it.
#[test]
fn survivors_shrink_while_the_first_host_stays_away() {
    static PORT: LazyLock<u16> = LazyLock::new(free_port);
    let adjust = |settings: &mut Settings| {
        spread(settings, *PORT);
        settings.store = (settings.rank > 0).then(|| format!("127.0.0.1:{}", *PORT));
    };
    let env = vec![("GRAYWIRE_STORE_COMMAND", "/nonexistent".into())];
    Job { adjust, env, replaces: false, ..Job::of(&[1, 1, 1]) }.run(|world| {
        let _ = world.barrier();
        if world.rank() == 0 {
            die();
        }
        assert!(world.barrier().is_err());
        world.shrink(&[0]).unwrap().barrier().unwrap();
    });
}

/// Every sync takes a second, as on a disk that a checkpoint is being written to.
fn pause_rank_2_beside_a_busy_disk(job: Job) {
    let directory = tempfile::tempdir().unwrap();
    let source = "#include <unistd.h>\nint fdatasync(int fd) { return sleep(1); }";
    std::fs::write(directory.path().join("slow.c"), source).unwrap();
    let mut cc = std::process::Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o", "slow.so", "slow.c"]).current_dir(&directory);
    assert!(cc.status().unwrap().success());
    let env = vec![("LD_PRELOAD", directory.path().join("slow.so").display().to_string())];
    pause_rank_2(Job { env, ..job });
}

/// Every rank has closed at some time, but rank 1 has been replaced, so the job is not over.
#[test]
fn the_store_outlasts_the_masters_last_rank_while_a_replacement_runs_elsewhere() {
    let port = free_port();
    let key = Some(graywire::fresh_key().unwrap());
    // This address is not the loopback's, so the job counts as spanning machines, but it leads there.
    let on_master = |rank| Settings {
        master: "0.0.0.0".into(),
        master_port: port - 1,
        key,
        server: Some(format!("{rank}")),
        ..launch::rank_of(rank, 2)
    };
    let join = |settings| Communicator::connect(settings).unwrap();
    let (zero, one) = std::thread::scope(|scope| {
        let one = scope.spawn(|| join(on_master(1)));
        (join(on_master(0)), one.join().unwrap())
    });
    one.close().unwrap();
    // Like a rank on another machine, one that is told where the store is has no share in its files.
    let one = join(Settings { store: Some(format!("127.0.0.1:{port}")), ..on_master(1) });
    assert!(one.is_replacement());
    zero.close().unwrap();
    // Long enough for a store whose files are gone to have stopped.
    std::thread::sleep(Duration::from_millis(300));
    let zero = join(Settings { join_timeout: Duration::from_secs(10), ..on_master(0) });
    assert!(zero.is_replacement());
    std::thread::scope(|scope| {
        let recovered = scope.spawn(|| one.recover());
        assert_eq!((zero.recover(), recovered.join().unwrap()), (Ok(0), Ok(0)));
    });
}

/// The one store daemon of `world`'s job, and the link to its log.
fn daemon_of(world: &Communicator) -> (Pid, PathBuf) {
    let began = Instant::now();
    loop {
        for daemon in store_daemons(world.settings()) {
            let files = std::fs::read_dir(format!("/proc/{daemon}/fd")).into_iter().flatten();
            let is_log =
                |it: &PathBuf| it.read_link().is_ok_and(|it| it.to_string_lossy().contains(".log"));
            if let Some(log) = files.flatten().map(|it| it.path()).find(is_log) {
                return (daemon, log);
            }
        }
        assert!(began.elapsed() < Duration::from_secs(60), "the job has no store");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_store_that_comes_back_with_a_damaged_file_is_refilled() {
    Job::of(&[1, 1, 1]).run(|world| {
        die_in_turn(&world, ELEMENTS, || {
            let (daemon, log) = daemon_of(&world);
            let mut bytes = std::fs::read(&log).unwrap();
            bytes[40] ^= 1;
            std::fs::write(log, bytes).unwrap();
            kill(daemon, Signal::SIGKILL).unwrap();
        });
    });
}

#[test]
fn a_store_is_started_and_started_again_with_no_directory() {
    static PORT: LazyLock<u16> = LazyLock::new(free_port);
    let (adjust, env) =
        (|it: &mut Settings| spread(it, *PORT), vec![("TMPDIR", "/proc/none".into())]);
    Job { adjust, env, ..Job::of(&[1]) }.run(|world| {
        let (first, _) = daemon_of(&world);
        kill(first, Signal::SIGKILL).unwrap();
        while daemon_of(&world).0 == first {}
    });
}

#[test]
fn a_process_that_joins_again_and_again_keeps_no_thread_of_the_last_time() {
    let heirs = || {
        let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let names = threads.filter_map(|it| std::fs::read_to_string(it.path().join("comm")).ok());
        names.filter(|it| it == "graywire-heir\n").count()
    };
    let adjust = |it: &mut Settings| it.key = it.job.as_deref().map(graywire::derive_key);
    Job { adjust, ..Job::of(&[1, 1]) }.run(|mut world| {
        for _ in 0..5 {
            if world.rank() == 0 {
                world.barrier().unwrap_err();
            } else {
                drop(world);
                world = Communicator::init(launch::anew(Settings::from_env().unwrap())).unwrap();
            }
            world.resync_at(0).unwrap();
            // The other has then returned from that too.
            match world.rank() {
                0 => world.send(&[0_u8], 1, 0).unwrap(),
                _ => drop(world.receive(&mut [0_u8], Some(0), 0).unwrap()),
            }
        }
        // Rank 0 keeps the store running meanwhile.
        match world.rank() {
            0 => drop(world.receive(&mut [0_u8], Some(1), 1).unwrap()),
            _ => {
                while heirs() > 1 {
                    std::thread::sleep(Duration::from_millis(10));
                }
                world.send(&[0_u8], 0, 1).unwrap();
            }
        }
    });
}

/// The store is one that it did not start, and has no share in.
#[test]
fn a_rank_on_the_master_uses_its_jobs_store_that_another_has_started() {
    let mut settings = Settings {
        job: Some(format!("elsewhere-{}", std::process::id())),
        ..launch::rank_of(0, 1)
    };
    let port = free_port();
    spread(&mut settings, port);
    let (address, log) = (([0; 4], port).into(), tempfile::tempfile().unwrap());
    let _store = Server::start(address, settings.key.unwrap(), log).unwrap();
    Communicator::init(settings).unwrap().barrier().unwrap();
}

#[test]
fn each_attempt_is_a_new_job_and_an_operator_finds_the_latest() {
    let (key, log) = (graywire::fresh_key().unwrap(), tempfile::tempfile().unwrap());
    let server = Server::start(([127, 0, 0, 1], 0).into(), key, log).unwrap();
    let store = server.address().to_string();
    for (attempt, size) in [("z", 3), ("a", 2)] {
        let (store, attempt) = (&store, Some(attempt.to_owned()));
        let join = |rank| {
            let (store, attempt) = (Some(store.clone()), attempt.clone());
            Communicator::init(Settings {
                key: Some(key),
                store,
                attempt,
                ..launch::rank_of(rank, size)
            })
        };
        let ranks = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..size).map(|rank| scope.spawn(move || join(rank))));
            Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap().unwrap()))
        });
        assert!(ranks.iter().all(|it| !it.is_replacement()));
        // An operator waits for the store only a moment.
        let found = (0..100).find_map(|_| graywire::control::Job::at(store, key).ok());
        assert_eq!(found.unwrap().ranks.len(), size as usize);
    }
}

#[test]
fn etcds_credentials_are_taken_from_the_settings() {
    let variables = [
        ("RANK", "0"),
        ("WORLD_SIZE", "1"),
        ("GRAYWIRE_KEY", "0123456789abcdef"),
        ("GRAYWIRE_STORE", "etcd://127.0.0.1:1"),
        ("GRAYWIRE_JOIN_TIMEOUT", "20"),
        ("GRAYWIRE_ETCD_CACERT", "/absent.pem"),
    ];
    let settings = Settings::from_variables(&variables.map(|(a, b)| (a.into(), b.into())).into());
    let error = Communicator::init(settings.unwrap()).err().unwrap().to_string();
    assert!(error.contains("absent.pem"), "{error}");
}

/// Only a job that spans machines has a file. The store is killed too, so that it must start without that.
fn remove_files(world: &Communicator) {
    let (daemon, log) = daemon_of(world);
    let _ = std::fs::remove_file(log.read_link().unwrap());
    kill(daemon, Signal::SIGKILL).unwrap();
    while store_daemons(world.settings()).contains(&daemon) {}
}

#[test]
fn a_job_whose_files_are_removed_goes_on_with_its_store() {
    static PORT: LazyLock<u16> = LazyLock::new(free_port);
    Job { adjust: |it| spread(it, *PORT), ..Job::of(&[1, 1, 1]) }.run(|world| {
        die_in_turn(&world, ELEMENTS, || {
            remove_files(&world);
            daemon_of(&world);
        });
    });
}

/// The survivor is paused from before the removal until the replacement has had 2 s to begin another job.
#[test]
fn a_replacement_that_comes_before_the_store_is_back_waits_for_it() {
    Job { pause: Duration::MAX, ..Job::of(&[1, 1]) }.run(|world| {
        if !world.is_replacement() {
            let mut pids = [0; 2];
            pids[world.rank() as usize] = std::process::id() as i32;
            world.all_reduce(&mut pids, graywire::Op::Sum).unwrap();
            if world.rank() == 1 {
                world.send(&[0_u8], 0, 0).unwrap();
                let stat = || std::fs::read_to_string(format!("/proc/{}/stat", pids[0])).unwrap();
                while !stat().contains(") T ") {
                    std::thread::sleep(Duration::from_millis(10));
                }
                remove_files(&world);
                let wake = format!("sleep 2; kill -CONT {}", pids[0]);
                let _waker = std::process::Command::new("sh").args(["-c", &wake]).spawn();
                die();
            }
            // Until the other has been told that the call has committed.
            world.receive(&mut [0_u8], Some(1), 0).unwrap();
            pause();
            world.barrier().unwrap_err();
        }
        world.resync_at(0).unwrap();
        step(&world, 0, ELEMENTS).unwrap();
    });
}

/// Each new rank 0 claims its rank in an empty store, before the survivor has found that.
#[test]
fn a_first_host_that_returns_with_nothing_joins_the_old_job() {
    let (key, patience) = (graywire::fresh_key().unwrap(), Duration::from_secs(60));
    let [near, far] = [1, 2].map(|host| IpAddr::from([127, 77, std::process::id() as u8, host]));
    let serve = |port, file: &File, rails| {
        let options = Options { rails, ..Options::default() };
        Server::start_with((near, port).into(), key, file.try_clone().unwrap(), options).unwrap()
    };
    // A child that another test is starting holds a copy of each listener until it has exec'd.
    let stop = |server: Server| {
        let port = server.address().port();
        drop(server);
        while [near, far].iter().any(|&host| TcpStream::connect((host, port)).is_ok()) {}
    };
    let mut server = serve(0, &tempfile::tempfile().unwrap(), vec![far]);
    let port = server.address().port();
    let join = |rank, host| {
        let (store, server) = (Some(format!("{host}:{port}")), Some(format!("{rank}")));
        let settings = Settings {
            key: Some(key),
            store,
            server,
            join_timeout: patience,
            ..launch::rank_of(rank, 2)
        };
        let world = Communicator::connect(launch::anew(settings)).unwrap();
        world.recover().unwrap();
        world
    };
    std::thread::scope(|scope| {
        let first = scope.spawn(|| join(0, near));
        let (survivor, mut zero) = (join(1, far), first.join().unwrap());
        for incarnation in 1..=2 {
            drop(zero);
            assert!(survivor.barrier().is_err());
            stop(server);
            let file = tempfile::tempfile().unwrap();
            server = serve(port, &file, Vec::new());
            let replacement = scope.spawn(|| join(0, near));
            let observer = launch::observe(format!("{near}:{port}"), key);
            observer.wait("member/0/0", patience).unwrap();
            stop(server);
            server = serve(port, &file, vec![far]);
            survivor.recover().unwrap();
            zero = replacement.join().unwrap();
            assert_eq!(zero.incarnation(), incarnation);
            let resync = zero.submit(graywire::Request::ResyncAt(0));
            survivor.resync_at(0).and(resync.wait()).unwrap();
        }
    });
}

/// The first claim after the backup was a refused process's, which nobody gives back.
#[test]
fn a_replacement_does_not_take_a_gap_below_the_latest_incarnation() {
    let (key, patience) = (graywire::fresh_key().unwrap(), Duration::from_secs(60));
    let host = IpAddr::from([127, 78, std::process::id() as u8, 1]);
    let serve = |port| Server::start((host, port).into(), key, tempfile::tempfile().unwrap());
    let server = serve(0).unwrap();
    let address = server.address();
    let connect = |size| {
        let store = Some(address.to_string());
        Communicator::connect(launch::anew(Settings {
            key: Some(key),
            store,
            ..launch::rank_of(0, size)
        }))
    };
    drop(connect(1).unwrap());
    assert!(connect(2).is_err());
    let latest = connect(1).unwrap();
    assert_eq!((latest.recover().is_ok(), latest.incarnation()), (true, 2));
    let await_announcement = || {
        let observer = launch::observe(address, key);
        let began = Instant::now();
        while observer.logged("arrival/0/2", patience).unwrap().is_empty() {
            assert!(began.elapsed() < patience, "it was never announced");
        }
    };
    await_announcement();
    drop(server);
    while TcpStream::connect(address).is_ok() {}
    let _empty = serve(address.port()).unwrap();
    await_announcement();
    // The log is given back first, and a store that had only that would begin a new job.
    let observer = launch::observe(address, key);
    observer.wait("roster", patience).unwrap();
    drop(latest);
    assert_eq!(connect(1).unwrap().incarnation(), 3);
}

/// The store of a job of one rank, which can be given another disk.
struct Restorable {
    key: Key,
    address: SocketAddr,
    server: Option<Server>,
}

impl Restorable {
    fn new(disk: &File) -> Self {
        let host = IpAddr::from([127, 79, std::process::id() as u8, 1]);
        let key = graywire::fresh_key().unwrap();
        let server = Server::start((host, 0).into(), key, disk.try_clone().unwrap()).unwrap();
        Self { key, address: server.address(), server: Some(server) }
    }

    fn stop(&mut self) {
        self.server = None;
        while TcpStream::connect(self.address).is_ok() {}
    }

    fn restore(&mut self, disk: &File) {
        self.stop();
        self.server =
            Some(Server::start(self.address, self.key, disk.try_clone().unwrap()).unwrap());
    }

    fn start_rank(&self) -> Communicator {
        let (key, store) = (Some(self.key), Some(self.address.to_string()));
        let world =
            Communicator::connect(launch::anew(Settings { key, store, ..launch::rank_of(0, 1) }))
                .unwrap();
        world.recover().unwrap();
        world
    }

    fn await_first_replacement(&self, patience: Duration) {
        let observer = launch::observe(self.address, self.key);
        let began = Instant::now();
        while observer.logged("arrival/0/1", Duration::from_secs(60)).unwrap().is_empty() {
            assert!(began.elapsed() < patience, "the store does not know of it");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

/// The job is started again on an old backup, and the store then gets back the disk that has the start before.
#[test]
fn a_backup_of_a_dropped_history_supersedes_no_rank_that_sees_its_end() {
    let patience = Duration::from_secs(60);
    let [mut disk, mut old, empty] = [(); 3].map(|()| tempfile::tempfile().unwrap());
    let mut store = Restorable::new(&disk);
    drop(store.start_rank());
    store.stop();
    disk.rewind().unwrap();
    std::io::copy(&mut disk, &mut old).unwrap();
    store.restore(&disk);
    let dropped = store.start_rank();
    store.await_first_replacement(patience);
    drop(dropped);
    store.restore(&old);
    let world = store.start_rank();
    assert_eq!(world.incarnation(), 1);

    store.restore(&disk);
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(3) {
        world.barrier().unwrap();
        std::thread::sleep(Duration::from_millis(10));
    }
    store.restore(&empty);
    store.await_first_replacement(patience);
    world.barrier().unwrap();
}

/// Has the kernel drop every datagram for this process.
#[allow(unsafe_code)]
fn go_deaf() {
    use std::os::fd::BorrowedFd;

    use nix::sys::socket::{SockType, SockaddrIn, getsockname, getsockopt, sockopt};
    let mut nothing = libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: 0 };
    let filter = libc::sock_fprog { len: 1, filter: &raw mut nothing };
    let (value, length) = ((&raw const filter).cast(), size_of_val(&filter) as libc::socklen_t);
    for fd in (3..200).filter(|&fd| getsockname::<SockaddrIn>(fd).is_ok()) {
        // SAFETY: the kernel checks the descriptor, and copies the filter.
        unsafe {
            if getsockopt(&BorrowedFd::borrow_raw(fd), sockopt::SockType) == Ok(SockType::Datagram)
            {
                libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, length);
            }
        }
    }
}

/// Rank 2 serves the store, and stops it while the others shrink. So only their exits can tell it of that.
#[test]
fn a_rank_that_was_left_out_unawares_does_not_go_on_after_the_winners_have_died() {
    let adjust = |settings: &mut Settings| {
        let [.., high, low] = std::process::id().to_be_bytes();
        settings.store = Some(format!("127.78.{high}.{low}:20000"));
        settings.key = settings.job.as_deref().map(graywire::derive_key);
    };
    let serve = || {
        let settings = Settings::from_env().ok().filter(|it| job::is_rank() && it.rank == 2)?;
        let (address, file) = (settings.store?.parse().unwrap(), tempfile::tempfile().unwrap());
        Some(Server::start(address, settings.key?, file).unwrap())
    };
    let store = serve();
    Job { adjust, replaces: false, ..Job::of(&[1, 1, 1]) }.run(|world| {
        let mut ids = [0; 3];
        world.all_gather(&[std::process::id() as i32], &mut ids).unwrap();
        if world.rank() < 2 {
            world.with_deadline(Duration::from_secs(2)).barrier().unwrap_err();
            let _ = world.shrink(&[2]).and_then(|it| it.resync());
            die();
        }
        go_deaf();
        drop(store);
        while ids[..2].iter().any(|&id| kill(Pid::from_raw(id), None).is_ok()) {
            std::thread::sleep(Duration::from_millis(10));
        }
        let _store = serve();
        let shrink = std::thread::spawn(move || world.shrink(&[0, 1]).is_ok());
        std::thread::sleep(Duration::from_secs(4));
        assert!(!shrink.is_finished() || !shrink.join().unwrap(), "it goes on in its turn");
        std::process::exit(0);
    });
}
