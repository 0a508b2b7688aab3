//! Keeps on disk the verdicts that a restarted agent could not find again, each as an empty file's name.
//!
//! One kind is silence. Agents meet only over their link, so if both restart while it is dead, nothing else would
//! say that it ever worked. A link between two agents that has lost its carrier is kept as silent too, or it would
//! pass for an unused port. With no far agent it is kept as unplugged, which its carrier alone can end.
//! The last kind is what other telemetry has submitted.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use graywire_wire::LinkFault;

use crate::linux::netlink::Interface;
use crate::log;

/// How long after a failure, as on a full disk, a change is tried again.
const RETRY: Duration = Duration::from_secs(1);

/// A verdict, and when it lapses.
pub type Submitted = Option<(LinkFault, Instant)>;

pub struct Kept {
    /// Tells this network namespace's ports from others of the same name and address.
    namespace: u64,
    silent: Folder,
    unplugged: Folder,
    submitted: Folder,
}

impl Kept {
    pub fn open(state: &Path, namespace: u64) -> io::Result<Self> {
        let (silent, submitted) =
            (Folder::open(state.join("silent"))?, Folder::open(state.join("submitted"))?);
        let unplugged = Folder::open(state.join("unplugged"))?;
        Ok(Self { namespace, silent, unplugged, submitted })
    }

    pub fn is_silent(&self, interface: &Interface) -> bool {
        self.silent.names.contains(&self.name(interface))
    }

    pub fn set_silent(&mut self, interface: &Interface, is_silent: bool) {
        if is_silent || !self.silent.names.is_empty() {
            self.silent.set(self.name(interface), is_silent);
        }
    }

    pub fn is_unplugged(&self, interface: &Interface) -> bool {
        self.unplugged.names.contains(&self.name(interface))
    }

    pub fn set_unplugged(&mut self, interface: &Interface, is_unplugged: bool) {
        if is_unplugged || !self.unplugged.names.is_empty() {
            self.unplugged.set(self.name(interface), is_unplugged);
        }
    }

    pub fn submitted(&self, interface: &Interface) -> Submitted {
        let prefix = self.name(interface) + "-";
        let text = self.submitted.names.iter().find_map(|it| it.strip_prefix(&prefix))?;
        let (fault, end): (LinkFault, SystemTime) =
            postcard::from_bytes(&hex::decode(text).ok()?).ok()?;
        // The clock may have been set back.
        let left = end.duration_since(SystemTime::now()).unwrap_or_default();
        Some((fault, Instant::now() + left.min(Duration::from_millis(fault.hold_ms.into()))))
    }

    pub fn set_submitted(&mut self, interface: &Interface, submitted: Submitted) {
        let prefix = self.name(interface) + "-";
        let earlier = Vec::from_iter(
            self.submitted.names.iter().filter(|it| it.starts_with(&prefix)).cloned(),
        );
        let record =
            submitted.map(|(fault, end)| (fault, SystemTime::now() + (end - Instant::now())));
        if let Some(bytes) = record.and_then(|it| postcard::to_allocvec(&it).ok()) {
            self.submitted.set(prefix + &hex::encode(bytes), true);
        }
        earlier.into_iter().for_each(|name| self.submitted.set(name, false));
    }

    fn name(&self, Interface { name, address, .. }: &Interface) -> String {
        format!("{name}-{}-{}", hex::encode(address), self.namespace)
    }
}

/// A set of names that outlasts the process.
struct Folder {
    names: BTreeSet<String>,
    /// To a thread, since a disk may be slow.
    changes: mpsc::Sender<(String, bool)>,
}

impl Folder {
    fn open(directory: PathBuf) -> io::Result<Self> {
        let list = |own: &Path| {
            let files = fs::read_dir(own)?.flatten();
            Ok(files.filter_map(|it| it.file_name().into_string().ok()).collect())
        };
        let names = within(&directory, list).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                log(format_args!("cannot read the verdicts in {}: {error}", directory.display()));
            }
            BTreeSet::new()
        });
        let (changes, waiting) = mpsc::channel();
        std::thread::Builder::new()
            .name("kept".into())
            .spawn(move || write(&directory, &waiting))?;
        Ok(Self { names, changes })
    }

    fn set(&mut self, name: String, exists: bool) {
        let has_changed =
            if exists { self.names.insert(name.clone()) } else { self.names.remove(&name) };
        if has_changed {
            let _ = self.changes.send((name, exists));
        }
    }
}

/// Makes each change, however many tries it takes.
fn write(directory: &Path, changes: &mpsc::Receiver<(String, bool)>) {
    let apply = |name: &str, exists| match exists {
        true => (DirBuilder::new().recursive(true).mode(0o755).create(directory))
            .and_then(|()| within(directory, |own| fs::write(own.join(name), ""))),
        false => match within(directory, |own| fs::remove_file(own.join(name))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        },
    };
    let mut failed = BTreeMap::<String, bool>::new();
    loop {
        match changes.recv_timeout(if failed.is_empty() { Duration::MAX } else { RETRY }) {
            Ok((name, exists)) => {
                failed.remove(&name);
                if let Err(error) = apply(&name, exists) {
                    log(format_args!("cannot keep a verdict in {}: {error}", directory.display()));
                    failed.insert(name, exists);
                }
            }
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
        failed.retain(|name, exists| apply(name, *exists).is_err());
    }
}

/// Gives `work` a path that leads to `directory` whatever is renamed meanwhile, unless another user may write there,
/// and so could condemn a link, or plant a symbolic link for root to write through.
fn within<T>(directory: &Path, work: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
    let held = File::options().read(true).custom_flags(flags).open(directory)?;
    let metadata = held.metadata()?;
    if metadata.uid() != nix::unistd::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other("another user may write there"));
    }
    work(format!("/proc/self/fd/{}", held.as_raw_fd()).as_ref())
}
