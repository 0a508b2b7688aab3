//! Network namespaces with agents in them. Each goes when its last process and handle do.

use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

pub const GRAYWIRE: &str = env!("CARGO_BIN_EXE_graywire");
/// These tests say nothing about speed, which `benchmarks/agent` measures.
const PATIENCE: Duration = Duration::from_secs(60);

/// Whether this is root, with namespaces and all of `tools`. If not, says that the test is skipped.
pub fn can_run(tools: &[&str]) -> bool {
    let has = |tool: &&str| {
        Command::new("sh").args(["-c", "command -v $0", tool]).output().unwrap().status.success()
    };
    let may_unshare =
        || std::thread::spawn(|| unshare(CloneFlags::CLONE_NEWNET).is_ok()).join().unwrap();
    let can =
        nix::unistd::geteuid().is_root() && may_unshare() && tools.iter().chain(&["ip"]).all(has);
    if !can {
        let name = std::thread::current().name().unwrap_or_default().to_owned();
        // The harness would hide what `eprintln!` says of a test that passes.
        let _ = writeln!(std::io::stderr(), "skipped {name}: it needs root, ip and {tools:?}");
    }
    can
}

#[track_caller]
pub fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_so() {
        assert!(Instant::now() < deadline, "never: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// The folder of what this `release` has written.
pub fn stored(release: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/stored").join(release)
}

pub struct Machine {
    namespace: File,
    pub folder: TempDir,
}

/// It is killed when dropped.
pub struct Process {
    pub child: Child,
    log: PathBuf,
}

impl Machine {
    pub fn new() -> Self {
        let create = || {
            unshare(CloneFlags::CLONE_NEWNET).unwrap();
            File::open("/proc/thread-self/ns/net").unwrap()
        };
        let namespace = std::thread::spawn(create).join().unwrap();
        let machine = Self { namespace, folder: tempfile::tempdir().unwrap() };
        machine.shell("ip link set lo up; echo a secret for these tests >key; echo somebody else and their own >other");
        machine
    }

    /// Runs `work` on a thread in the namespace. The sockets, threads and processes that it makes stay there.
    pub fn within<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let enter = || {
            setns(&self.namespace, CloneFlags::CLONE_NEWNET).unwrap();
            work()
        };
        std::thread::scope(|scope| scope.spawn(enter).join().unwrap())
    }

    /// As [`within`](Self::within), but as another user.
    pub fn as_nobody<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.within(|| {
            // Unlike the C library's call, this changes only the calling thread.
            let nobody = rustix::process::Uid::from_raw(65_534);
            rustix::thread::set_thread_uid(nobody).unwrap();
            work()
        })
    }

    fn command(&self, script: &str) -> Command {
        let mut command = Command::new("sh");
        command
            .args(["-ec", script])
            .env("GRAYWIRE", GRAYWIRE)
            .current_dir(&self.folder)
            .stdin(Stdio::null());
        command
    }

    /// The exit status, and all that was printed.
    pub fn attempt(&self, script: &str) -> (i32, String) {
        let output = self.within(|| self.command(script).output().unwrap());
        (
            output.status.code().unwrap(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }

    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        let (status, text) = self.attempt(script);
        assert_eq!(status, 0, "{script}: {text}");
        text
    }

    pub fn start(&self, line: &str) -> Process {
        let (file, log) = tempfile::NamedTempFile::new_in(&self.folder).unwrap().keep().unwrap();
        let mut command = self.command(&format!("exec {line}"));
        Process { child: self.within(|| command.stderr(file).spawn().unwrap()), log }
    }

    /// Starts an agent on the interfaces `e*`, by way of `wrapper`.
    pub fn agent(&self, wrapper: &str, options: &str) -> Process {
        let agent = self.start(&format!(
            "{wrapper} $GRAYWIRE agent 'e*' --key-file key --state . --metrics 127.0.0.1:9465 {options}"
        ));
        agent.says("serving");
        agent
    }

    /// What `ip` takes for its namespace.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.namespace.as_raw_fd())
    }

    /// The number that the kernel gives its namespace and no other. Before Linux 5.14 it is zero.
    #[allow(unsafe_code)]
    pub fn cookie(&self) -> u64 {
        let socket = self.within(|| std::os::unix::net::UnixDatagram::unbound().unwrap());
        let (fd, mut cookie, mut length) = (socket.as_raw_fd(), 0_u64, 8);
        let (level, name) = (libc::SOL_SOCKET, libc::SO_NETNS_COOKIE);
        // SAFETY: the kernel writes at most `length` bytes, which is the size of `cookie`.
        unsafe { libc::getsockopt(fd, level, name, (&raw mut cookie).cast(), &raw mut length) };
        cookie
    }

    /// Joins its interface `own` to `other`'s interface `theirs`.
    pub fn connect(&self, own: &str, other: &Self, theirs: &str) {
        let path = other.path();
        self.shell(&format!("ip link add name {own} up type veth peer name {theirs} netns {path}"));
        other.shell(&format!("ip link set dev {theirs} up"));
        // It carries nothing until the kernel has got round to its carrier.
        for (machine, name) in [(self, own), (other, theirs)] {
            let show = format!("ip link show dev {name}");
            eventually("the link is up", || machine.shell(&show).contains("state UP"));
        }
    }

    pub fn metrics(&self) -> String {
        let mut stream = self.within(|| TcpStream::connect("127.0.0.1:9465").unwrap());
        let mut text = String::new();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut text).unwrap();
        text.split_once("\r\n\r\n").unwrap().1.into()
    }

    /// The sum of the samples whose lines begin with `name` and hold `label`.
    pub fn metric(&self, name: &str, label: &str) -> f64 {
        let (text, name) = (self.metrics(), format!("graywire_agent_{name}"));
        let lines = text.lines().filter(|line| line.starts_with(&name) && line.contains(label));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }
}

impl Process {
    pub fn log(&self) -> String {
        std::fs::read_to_string(&self.log).unwrap()
    }

    #[track_caller]
    pub fn says(&self, text: &str) {
        eventually(text, || self.log().contains(text));
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id() as i32), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.child.kill(), self.child.wait());
        print!("{}", self.log());
    }
}
