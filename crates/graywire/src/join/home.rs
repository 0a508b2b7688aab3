//! The key and the store of a job that was given none.
//!
//! The ranks on the master's machine share a directory that is private to the user. Each holds a
//! shared lock on the key's file for as long as it lives, so a rank that can lock it exclusively
//! knows that it is the first of a new job. Whoever holds the lock on the log's file serves the
//! store. If that rank dies, another takes over the file and the port, so no rank is special.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use graywire_store::{Client, Server};
use graywire_wire::{Key, Rank};
use parking_lot::Mutex;

use super::roster::{digest, network_namespace};
use crate::error::During;
use crate::fork::{Unshared, UnsharedPort};
use crate::net::interface::resolve;
use crate::{Error, Settings, fresh_key};

/// How a job's directory begins, if it has ranks only here and if it has some elsewhere.
const LOCAL: &str = "local-";
const SPREAD: &str = "spread-";
const TAKEOVER_RETRY: Duration = Duration::from_millis(20);
/// How long the master's last rank keeps the store up for those elsewhere.
const LINGER: Duration = Duration::from_secs(1);

/// How many times this process has joined a job of each name, as each rank, with no key. To join
/// again is to start a new job, even while the last one's other ranks are still leaving.
static JOINS: Mutex<BTreeMap<(String, Rank), u32>> = Mutex::new(BTreeMap::new());

/// A job's key and store, however they came about.
pub struct Home {
    pub key: Key,
    pub store: String,
    /// Whether ranks on other machines rely on a store that the master's ranks serve.
    is_spread: bool,
    lodging: Option<Lodging>,
}

/// This rank's share in the job's directory.
struct Lodging {
    directory: PathBuf,
    presence: Unshared<File>,
    _post: Arc<Post>,
}

/// Where this rank keeps the store's server, if it comes to run it.
type Post = OnceLock<Serving>;

impl Home {
    pub fn find(settings: &Settings) -> Result<Self, Error> {
        if let (Some(key), Some(store)) = (settings.key, settings.store.clone()) {
            return Ok(Self { key, store, is_spread: false, lodging: None });
        }
        let mut address = resolve((settings.master.as_str(), 0))?;
        let is_spread = !address.ip().is_loopback();
        if is_spread {
            let key = settings.key.ok_or_else(|| {
                Error::Settings("a job that spans machines needs a secret in GRAYWIRE_KEY".into())
            })?;
            let is_master = TcpListener::bind(address).is_ok();
            address.set_port(settings.master_port.wrapping_add(1));
            if !is_master {
                return Ok(Self { key, store: address.to_string(), is_spread, lodging: None });
            }
        }
        Self::lodge(settings, address, is_spread).during("setting up the embedded store")
    }

    fn lodge(settings: &Settings, mut address: SocketAddr, is_spread: bool) -> io::Result<Self> {
        let (root, _gate) = enter_root()?;
        clear_abandoned(&root);
        let kind = if is_spread { SPREAD } else { LOCAL };
        let directory = root.join(format!("{kind}{:016x}", job_name(settings)));
        DirBuilder::new().mode(0o700).recursive(true).create(&directory)?;
        let presence = Unshared::new(open(&directory.join("key"))?);
        let log = directory.join("log");
        let post = Arc::<Post>::default();
        // A job that spans machines may live on at the others, and finds its log as it left it.
        if presence.try_lock().is_ok() {
            let lock = lock(&log)?;
            let key = settings.key.map_or_else(fresh_key, Ok).map_err(io::Error::other)?;
            if settings.store.is_none() {
                let serving = Serving::start(lock, &log, address, key)?;
                address = post.get_or_init(|| serving).server.address();
            }
            presence.write_all_at(&[&key.0[..], &address.port().to_le_bytes()].concat(), 0)?;
        }
        presence.lock_shared()?;
        let (mut key, mut port) = (Key([0; 16]), [0; 2]);
        presence.read_exact_at(&mut key.0, 0)?;
        presence.read_exact_at(&mut port, 16)?;
        address.set_port(u16::from_le_bytes(port));
        if settings.store.is_none() && post.get().is_none() {
            stand_by(&post, log, address, key)?;
        }
        let store = settings.store.clone().unwrap_or_else(|| address.to_string());
        Ok(Self {
            key,
            store,
            is_spread,
            lodging: Some(Lodging { directory, presence, _post: post }),
        })
    }

    /// Leaves on purpose. The last rank to do so removes the job's files.
    pub fn leave(&mut self, store: &Client, rank: Rank, size: u32) {
        if self.is_spread {
            let _ = store.claim(&format!("left/{rank}"), &[], LINGER);
        }
        let Some(lodging) = &self.lodging else { return };
        let Ok(_gate) = enter_root() else { return };
        // A failed attempt gives up the shared lock too, so that one of several leavers succeeds.
        if lodging.presence.try_lock().is_ok()
            && (!self.is_spread || store.wait_all("left/", size as usize, LINGER).is_ok())
        {
            let _ = fs::remove_dir_all(&lodging.directory);
        }
    }
}

/// The user's directory, which is checked to be private.
pub fn private_root() -> io::Result<PathBuf> {
    Ok(enter_root()?.0)
}

/// The user's directory, and a lock that lets one rank at a time set up or clear up in it.
fn enter_root() -> io::Result<(PathBuf, Unshared<File>)> {
    let user = nix::unistd::geteuid().as_raw();
    let root = std::env::temp_dir().join(format!("graywire-{user}"));
    DirBuilder::new().mode(0o700).recursive(true).create(&root)?;
    let gate = File::options()
        .read(true)
        .custom_flags(libc::O_NOFOLLOW | libc::O_DIRECTORY)
        .open(&root)?;
    let (found, gate) = (gate.metadata()?, Unshared::new(gate));
    if found.uid() != user || found.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!("{} is not private to this user", root.display())));
    }
    patiently(|| gate.lock())?;
    Ok((root, gate))
}

/// Removes what was left by jobs on this machine alone whose ranks were all killed.
fn clear_abandoned(root: &Path) {
    for entry in fs::read_dir(root).into_iter().flatten().flatten() {
        let is_unheld = || {
            File::open(entry.path().join("key"))
                .is_ok_and(|key| Unshared::new(key).try_lock().is_ok())
        };
        if entry.file_name().to_string_lossy().starts_with(LOCAL) && is_unheld() {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}

fn job_name(settings: &Settings) -> u64 {
    let name = match settings.key {
        Some(key) => format!("{:x}", key.tag("home", &[])),
        None => {
            let name = format!("{:?} {} {}", settings.job, settings.master_port, settings.size);
            let mut joins = JOINS.lock();
            let count = joins.entry((name.clone(), settings.rank)).or_default();
            *count += 1;
            format!("{name} {count}")
        }
    };
    digest(format!("{name} {}", network_namespace()).as_bytes())
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// A server, and the lock that entitles it to the log.
struct Serving {
    server: Server,
    _port: UnsharedPort,
    _lock: Unshared<File>,
}

impl Serving {
    fn start(lock: Unshared<File>, log: &Path, address: SocketAddr, key: Key) -> io::Result<Self> {
        // Opened afresh, since a copy of the locked descriptor would hold the lock in a child.
        let server = Server::start(address, key, open(log)?)
            .map_err(|error| io::Error::other(format!("serving on {address}: {error}")))?;
        Ok(Self { _port: UnsharedPort::new(server.address().port()), server, _lock: lock })
    }
}

/// Waits until nobody else serves the log.
fn lock(log: &Path) -> io::Result<Unshared<File>> {
    let file = Unshared::new(open(log)?);
    patiently(|| file.lock()).map(|()| file)
}

fn patiently(lock: impl Fn() -> io::Result<()>) -> io::Result<()> {
    loop {
        match lock() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

/// Takes over when the present server ends. A wait for a lock cannot be called off, so if this rank
/// leaves first, the thread stays until then and merely passes the lock on.
fn stand_by(post: &Arc<Post>, log: PathBuf, address: SocketAddr, key: Key) -> io::Result<()> {
    let post = Arc::downgrade(post);
    let take_over = move || {
        // The lock may come free a moment before the dead server's port does.
        while post.strong_count() > 0
            && let Ok(lock) = lock(&log)
            && let Some(post) = post.upgrade()
        {
            match Serving::start(lock, &log, address, key) {
                Ok(serving) => return drop(post.set(serving)),
                Err(_) => std::thread::sleep(TAKEOVER_RETRY),
            }
        }
    };
    std::thread::Builder::new().name("graywire-heir".into()).spawn(take_over).map(drop)
}
