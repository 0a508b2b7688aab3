//! A store that is run by hand.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use graywire_store::Client;

const SECRET: &str = "a secret for these tests";

/// It is killed when dropped.
struct Store(Child);

impl Store {
    /// Also returns where it listens, unless it has refused to.
    fn start(log: &Path) -> (Self, Option<String>) {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"ulimit -n 64; exec "$0" store --listen 127.0.0.1:0 --log "$1""#]);
        shell.arg(env!("CARGO_BIN_EXE_graywire")).arg(log).env("GRAYWIRE_KEY", SECRET);
        let mut store = Self(shell.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(store.0.stdout.take().unwrap()).lines().next();
        (store, line.map(|it| it.unwrap().replace("serving on ", "")))
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn a_file_is_served_by_one_store_at_a_time() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let (_first, address) = Store::start(log.path());
    assert!(address.is_some());
    assert_eq!(Store::start(log.path()).1, None);
}

/// If each kept its descriptor for ten seconds, the client's turn would come after more than a minute.
#[test]
fn idle_strangers_keep_no_client_out() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let (_store, address) = Store::start(log.path());
    let address = address.unwrap();
    let _strangers = Vec::from_iter((0..400).map(|_| TcpStream::connect(&address).unwrap()));
    let client = Client::connect(&address, graywire::derive_key(SECRET), Box::new(drop)).unwrap();
    client.claim("name", b"", Duration::from_secs(40)).unwrap();
}

#[test]
fn a_weak_key_is_refused_before_anything_is_served() {
    let mut store = Command::new(env!("CARGO_BIN_EXE_graywire"));
    store.args(["store", "--listen", "127.0.0.1:0", "--log", "/proc/none/log"]);
    let output = store.env("GRAYWIRE_KEY", "a").output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("openssl rand -hex 16"), "{error}");
}
