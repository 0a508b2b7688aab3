//! Keeps verdicts of silence on disk, as an empty file for each port. Agents meet only over their link, so
//! if both restart while it is dead, nothing else would say that it ever worked. A link between two agents that has
//! lost its carrier is kept as silent too, or it would pass for an unused port.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use crate::linux::netlink::Interface;
use crate::log;

pub struct Silences {
    /// Tells this network namespace's ports from others of the same name and address.
    namespace: u64,
    names: BTreeSet<String>,
    /// To a thread, since a disk may be slow.
    changes: mpsc::Sender<(String, bool)>,
}

impl Silences {
    pub fn open(directory: PathBuf, namespace: u64) -> io::Result<Self> {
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
        let (changes, waiting) = mpsc::channel::<(String, bool)>();
        let write = move || {
            for (name, is_silent) in waiting {
                let result = match is_silent {
                    true => (DirBuilder::new().recursive(true).mode(0o755).create(&directory))
                        .and_then(|()| within(&directory, |own| fs::write(own.join(name), ""))),
                    false => within(&directory, |own| fs::remove_file(own.join(name))),
                };
                if let Err(error) = result {
                    log(format_args!("cannot keep a verdict in {}: {error}", directory.display()));
                }
            }
        };
        std::thread::Builder::new().name("silences".into()).spawn(write)?;
        Ok(Self { namespace, names, changes })
    }

    pub fn contains(&self, interface: &Interface) -> bool {
        self.names.contains(&self.name(interface))
    }

    pub fn set(&mut self, interface: &Interface, is_silent: bool) {
        if !is_silent && self.names.is_empty() {
            return;
        }
        let name = self.name(interface);
        let has_changed =
            if is_silent { self.names.insert(name.clone()) } else { self.names.remove(&name) };
        if has_changed {
            let _ = self.changes.send((name, is_silent));
        }
    }

    fn name(&self, Interface { name, address, .. }: &Interface) -> String {
        format!("{name}-{}-{}", address.map(|it| format!("{it:02x}")).concat(), self.namespace)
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
