use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{self as unix, UnixListener};
use std::thread::{JoinHandle, spawn};
use std::time::{Duration, Instant};

use graywire_store::Client;

use super::*;

const FOREVER: Duration = Duration::from_secs(60);
const ARGS: DaemonArgs = DaemonArgs { is_spread: true, rails: Vec::new(), size: 2, is_back: false };

/// A job that spans machines, and has no rank on this one.
struct Job {
    kit: std::sync::Arc<Kit>,
    address: SocketAddr,
    _folder: tempfile::TempDir,
}

impl Job {
    fn new() -> Self {
        let (key, folder) = (graywire_settings::fresh_key().unwrap(), tempfile::tempdir().unwrap());
        let name = unix::SocketAddr::from_abstract_name(hex::encode(key.0)).unwrap();
        let listener = Server::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, log) = (listener.local_addr().unwrap(), folder.path().join("log"));
        let kit = Kit {
            key,
            door: Unshared::new(UnixListener::bind_addr(&name).unwrap()),
            listener: Unshared::new(listener),
            log: Unshared::new(std::fs::File::create_new(log).unwrap()),
        };
        Self { kit: kit.into(), address, _folder: folder }
    }

    fn serve(&self) -> JoinHandle<()> {
        let kit = self.kit.clone();
        spawn(move || ARGS.serve(&kit, io::sink()).unwrap())
    }

    fn visit(&self, address: SocketAddr) {
        let client = Client::connect(&address.to_string(), self.kit.key, Box::new(drop)).unwrap();
        client.claim("member", b"", FOREVER).unwrap();
    }

    /// The daemon stays while this is open.
    fn knock(&self, word: Word) -> UnixStream {
        let line = UnixStream::connect_addr(&self.kit.door.local_addr().unwrap()).unwrap();
        word.say(&line).map(|()| line).unwrap()
    }

    fn has_log(&self) -> bool {
        self.kit.log.metadata().unwrap().nlink() > 0
    }
}

#[test]
fn a_log_is_removed_only_if_every_client_was_seen_to_go() {
    for is_restarted in [false, true] {
        let job = Job::new();
        if is_restarted {
            let _earlier = ARGS.open(&job.kit).unwrap();
            job.visit(job.address);
        }
        let (rank, daemon) = (job.knock(Word::Resume), job.serve());
        job.visit(job.address);
        drop(rank);
        daemon.join().unwrap();
        assert_eq!(job.has_log(), is_restarted);
    }
}

#[test]
fn a_store_whose_clients_are_silent_gives_its_port_to_the_next_job() {
    let (job, relay) = (Job::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, relayed) = (job.address, relay.local_addr().unwrap());
    let (rank, daemon) = (job.knock(Word::Resume), job.serve());
    // The client's machine loses power: the store's end of its connection is never closed.
    let far_end = spawn(move || {
        let (mut client, mut store) =
            (relay.accept().unwrap().0, TcpStream::connect(address).unwrap());
        let (mut replies, mut back) = (store.try_clone().unwrap(), client.try_clone().unwrap());
        spawn(move || io::copy(&mut replies, &mut back));
        let _ = io::copy(&mut client, &mut store);
        store
    });
    job.visit(relayed);
    let _open = far_end.join().unwrap();
    drop(rank);
    std::thread::sleep(PATIENCE * 3 / 2);
    assert!(!daemon.is_finished(), "its job may only be cut off");
    job.knock(Word::Yield);
    daemon.join().unwrap();
    assert!(job.has_log());
}

#[test]
fn an_operator_who_keeps_looking_does_not_keep_a_store_alive() {
    let job = Job::new();
    let (began, daemon) = (Instant::now(), job.serve());
    while !daemon.is_finished() {
        assert!(began.elapsed() < FOREVER / 2, "it outlived its job");
        let _ = graywire_control::Job::at(&job.address.to_string(), job.kit.key);
        std::thread::sleep(POLL_INTERVAL);
    }
    daemon.join().unwrap();
}

#[test]
fn a_rank_that_waits_for_those_elsewhere_keeps_no_newcomer_out_and_does_not_end_its_store() {
    let job = Job::new();
    let (last, daemon) = (job.knock(Word::Leave), job.serve());
    let hear = |mut line: &UnixStream| {
        let mut answer = [9];
        line.read(&mut answer).map(|count| answer[..count].to_vec()).unwrap()
    };
    assert_eq!(hear(&last), [1]);
    let newcomer = job.knock(Word::Join);
    assert_eq!(Kit::receive(&newcomer).unwrap().key, job.kit.key);
    Word::End.say(&last).unwrap();
    assert_eq!((hear(&last), job.has_log()), (vec![0], true));
    Word::End.say(&newcomer).unwrap();
    daemon.join().unwrap();
    assert!(!job.has_log());
}

#[test]
fn a_job_that_is_too_large_for_the_limit_on_descriptors_is_told_so() {
    let opened = DaemonArgs { size: u32::MAX, ..ARGS }.open(&Job::new().kit);
    assert!(opened.is_err_and(|error| error.to_string().contains("ulimit")));
}
