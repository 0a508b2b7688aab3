//! Stores to test against, clients that keep what they read, and a relay that can go silent.

#![allow(dead_code, reason = "each test program uses its own part")]

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use graywire_store::{Access, Branch, Client, Notice, Options, Server};
use graywire_wire::Key;
use tempfile::TempDir;

pub const KEY: Key = Key([7; 16]);
/// Only a hang takes this long.
pub const FOREVER: Duration = Duration::from_secs(60);

/// A listener on a loopback address of its own, so that nothing else takes the port while it is shut.
fn listener() -> TcpListener {
    let host = [127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255)];
    let own = TcpListener::bind(SocketAddr::from((host, 0)));
    own.or_else(|_| TcpListener::bind("127.0.0.1:0")).unwrap()
}

pub fn free_address() -> SocketAddr {
    listener().local_addr().unwrap()
}

pub trait Store {
    fn members(&self) -> Vec<SocketAddr>;
    /// What a client is given in order to reach `members`.
    fn address_of(&self, members: &[SocketAddr]) -> String;
    /// Ends the process that orders writes, and starts it again.
    fn crash(&mut self);
    /// Restarts the store, and keeps a copy of its disk.
    fn back_up(&mut self);
    /// Ends the store, and starts it again from the last copy, or with nothing if there is none.
    fn forget(&mut self);

    fn address(&self) -> String {
        self.address_of(&self.members())
    }
}

pub struct Embedded {
    pub address: SocketAddr,
    pub file: File,
    pub server: Option<Server>,
    pub options: Options,
    backup: Vec<u8>,
}

impl Embedded {
    pub fn start() -> Option<Self> {
        let file = tempfile::tempfile().unwrap();
        // What has been read is then in the file, however busy the machine.
        let options =
            Options { disk_patience: FOREVER, grace: Duration::ZERO, ..Options::default() };
        let mut store =
            Self { address: free_address(), file, server: None, options, backup: Vec::new() };
        store.crash();
        Some(store)
    }

    /// Ends the server, and reads its file.
    pub fn contents(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.server = None;
        self.file.rewind().unwrap();
        self.file.read_to_end(&mut bytes).unwrap();
        bytes
    }

    pub fn restart_from(&mut self, bytes: &[u8]) {
        self.server = None;
        self.file = tempfile::tempfile().unwrap();
        self.file.write_all(bytes).unwrap();
        self.crash();
    }
}

impl Store for Embedded {
    fn members(&self) -> Vec<SocketAddr> {
        vec![self.address]
    }

    fn address_of(&self, members: &[SocketAddr]) -> String {
        members[0].to_string()
    }

    fn crash(&mut self) {
        self.server = None;
        // A child that another test is starting holds a copy of the listener until it has exec'd.
        let start = || {
            let (file, options) = (self.file.try_clone().unwrap(), self.options.clone());
            Server::start_with(self.address, KEY, file, options).ok()
        };
        self.server = Some(eventually(start));
    }

    fn back_up(&mut self) {
        self.backup = self.contents();
        self.crash();
    }

    fn forget(&mut self) {
        self.restart_from(&self.backup.clone());
    }
}

pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(start.elapsed() < FOREVER, "it never happened");
        thread::sleep(Duration::from_millis(10));
    }
}

pub fn has_etcd() -> bool {
    let has = ["etcd", "etcdctl"].iter().all(|name| Command::new(name).arg("-h").output().is_ok());
    if !has {
        // Written directly, since the harness hides what a passing test prints.
        let _ = writeln!(std::io::stderr(), "SKIPPED: etcd and etcdctl are not installed");
    }
    has
}

/// Three real members.
pub struct Etcd {
    flags: &'static [&'static str],
    clients: Vec<SocketAddr>,
    peers: Vec<SocketAddr>,
    processes: Vec<Child>,
    directory: TempDir,
}

impl Etcd {
    pub fn start() -> Option<Self> {
        Self::with_flags(&[])
    }

    pub fn with_flags(flags: &'static [&'static str]) -> Option<Self> {
        if !has_etcd() {
            return None;
        }
        let [clients, peers] = [(); 2].map(|()| (0..3).map(|_| free_address()).collect());
        let mut etcd =
            Self { flags, clients, peers, processes: vec![], directory: TempDir::new().unwrap() };
        etcd.processes = (0..3).map(|member| etcd.spawn(member)).collect();
        etcd.leader();
        Some(etcd)
    }

    fn spawn(&self, member: usize) -> Child {
        let peers =
            self.peers.iter().enumerate().map(|(index, at)| format!("m{index}=http://{at}"));
        let (client, peer) = (self.clients[member], self.peers[member]);
        let mut command = Command::new("etcd");
        command.current_dir(&self.directory).stdout(Stdio::null()).stderr(Stdio::null());
        command.args([
            format!("--name=m{member}"),
            format!("--listen-client-urls=http://{client}"),
            format!("--advertise-client-urls=http://{client}"),
            format!("--listen-peer-urls=http://{peer}"),
            format!("--initial-advertise-peer-urls=http://{peer}"),
            format!("--initial-cluster={}", peers.collect::<Vec<_>>().join(",")),
        ]);
        command.args(self.flags).spawn().unwrap()
    }

    pub fn control(&self, member: usize, arguments: &[&str]) -> String {
        let mut command = Command::new("etcdctl");
        command.arg(format!("--endpoints={}", self.clients[member])).args(arguments);
        String::from_utf8(command.output().unwrap().stdout).unwrap()
    }

    pub fn leader(&self) -> usize {
        let status = |member| self.control(member, &["endpoint", "status"]);
        eventually(|| (0..3).find(|&member| status(member).split(", ").nth(4) == Some("true")))
    }

    pub fn kill(&mut self, member: usize) {
        self.processes[member].kill().unwrap();
        self.processes[member].wait().unwrap();
    }

    fn restart_after(&mut self, script: &str) {
        (0..3).for_each(|member| self.kill(member));
        let mut shell = Command::new("sh");
        assert!(
            shell.args(["-c", script]).current_dir(&self.directory).status().unwrap().success()
        );
        self.processes = (0..3).map(|member| self.spawn(member)).collect();
        self.leader();
    }

    pub fn pause(&self, member: usize) {
        use rustix::process::{Pid, Signal, kill_process};
        kill_process(Pid::from_child(&self.processes[member]), Signal::STOP).unwrap();
    }
}

impl Store for Etcd {
    fn members(&self) -> Vec<SocketAddr> {
        self.clients.clone()
    }

    fn address_of(&self, members: &[SocketAddr]) -> String {
        let members: Vec<_> = members.iter().map(ToString::to_string).collect();
        format!("etcd://{}", members.join(","))
    }

    fn crash(&mut self) {
        let leader = self.leader();
        self.kill(leader);
        self.processes[leader] = self.spawn(leader);
    }

    fn back_up(&mut self) {
        self.restart_after("mkdir -p backup && cp -a --sparse=always m?.etcd backup");
    }

    fn forget(&mut self) {
        self.restart_after(
            "rm -r m?.etcd && if [ -d backup ]; then cp -a --sparse=always backup/* .; fi",
        );
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        (0..self.processes.len()).for_each(|member| self.kill(member));
    }
}

/// That of a rank among 512 servers of 8.
pub fn access(rank: u32) -> Access {
    let listen = Arc::new(|| Ok(vec![TcpListener::bind("127.0.0.1:0")?]));
    let branch = Some(Branch { rank, server: (rank / 8).into(), listen });
    Access { clients: 4096, branch, ..Access::new(KEY) }
}

type Log = Vec<(Vec<u8>, Instant)>;

/// A client, and the log as it has seen it.
pub struct Member {
    pub client: Client,
    log: Arc<(Mutex<Log>, Condvar)>,
    pub notices: Arc<Mutex<Vec<Notice>>>,
}

impl Member {
    pub fn join(address: &str) -> Self {
        Self::join_with(address, Access::new(KEY))
    }

    pub fn join_with(address: &str, access: Access) -> Self {
        let log = Arc::<(Mutex<Log>, Condvar)>::default();
        let shared = log.clone();
        let on_entry = move |entry| {
            shared.0.lock().unwrap().push((entry, Instant::now()));
            shared.1.notify_all();
        };
        Self {
            client: Client::connect_from(
                address,
                access,
                Arc::new(|_| Vec::new()),
                Box::new(on_entry),
            )
            .unwrap(),
            log,
            notices: Arc::default(),
        }
    }

    /// Joins the run of this name, and keeps its history.
    pub fn keep(address: &str, run: &str) -> Self {
        Self::keep_with(address, run, Access::new(KEY))
    }

    pub fn keep_with(address: &str, run: &str, access: Access) -> Self {
        let member = Self::join_with(address, access);
        let (charter, notices) =
            (member.client.claim("run", run.as_bytes(), FOREVER).unwrap(), member.notices.clone());
        let on_notice = move |notice| notices.lock().unwrap().push(notice);
        member.client.keep(&[("run", &charter)], Box::new(on_notice)).unwrap();
        member
    }

    pub fn await_notice(&self, is_wanted: impl Fn(&Notice) -> bool) {
        eventually(|| self.notices.lock().unwrap().iter().any(&is_wanted).then_some(()));
    }

    /// Appends an entry whose value is its name.
    pub fn say(&self, name: &str) {
        self.client.append(name.into(), name.into());
    }

    /// Stops the client's thread at the next entry, as if its process were paused, until this is dropped.
    pub fn pause(&self) -> impl Sized {
        self.log.0.lock().unwrap()
    }

    fn when_it_has<T>(&self, count: usize, look: impl FnOnce(&Log) -> T) -> T {
        let (log, grown) = (self.log.0.lock().unwrap(), &self.log.1);
        let (log, _) = grown.wait_timeout_while(log, FOREVER, |log| log.len() < count).unwrap();
        assert!(log.len() >= count, "the log has {} entries of {count}", log.len());
        look(&log)
    }

    /// The whole log, once it has `count` entries.
    pub fn read(&self, count: usize) -> Vec<String> {
        let text = |(entry, _): &(Vec<u8>, _)| String::from_utf8(entry.clone()).unwrap();
        self.when_it_has(count, |log| log.iter().map(text).collect())
    }

    /// When the log came to have `count` entries.
    pub fn reached(&self, count: usize) -> Instant {
        self.when_it_has(count, |log| log[count - 1].1)
    }
}

/// Passes connections on to one member of a store, and records what the clients say.
pub struct Relay {
    pub address: SocketAddr,
    pub heard: Arc<Mutex<Vec<u8>>>,
    era: Arc<AtomicUsize>,
    /// While this is set, new connections are closed at once.
    is_shut: Arc<AtomicBool>,
}

impl Relay {
    pub fn to(member: SocketAddr) -> Self {
        let listener = listener();
        let (heard, era, is_shut) = Default::default();
        let relay = Self { address: listener.local_addr().unwrap(), heard, era, is_shut };
        let (heard, era, is_shut) = (relay.heard.clone(), relay.era.clone(), relay.is_shut.clone());
        thread::spawn(move || {
            for client in listener.incoming().flatten().filter(|_| !is_shut.load(SeqCst)) {
                let Ok(store) = TcpStream::connect(member) else {
                    continue;
                };
                pump(client.try_clone().unwrap(), store.try_clone().unwrap(), &era, heard.clone());
                pump(store, client, &era, Arc::default());
            }
        });
        relay
    }

    /// Keeps clients away until [`reopen`](Self::reopen).
    pub fn cut(&self) {
        self.is_shut.store(true, SeqCst);
        self.black_hole();
    }

    pub fn reopen(&self) {
        self.is_shut.store(false, SeqCst);
    }

    /// Makes every present connection swallow its bytes for good, without closing.
    pub fn black_hole(&self) {
        self.era.fetch_add(1, SeqCst);
    }
}

fn pump(
    mut from: TcpStream,
    mut to: TcpStream,
    era: &Arc<AtomicUsize>,
    heard: Arc<Mutex<Vec<u8>>>,
) {
    let (born, era) = (era.load(SeqCst), era.clone());
    to.set_nodelay(true).unwrap();
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            heard.lock().unwrap().extend(&buffer[..length]);
            if era.load(SeqCst) == born && to.write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Both);
    });
}
