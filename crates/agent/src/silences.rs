//! Keeps verdicts of silence on disk, as an empty file for each port. Agents meet only over their link, so
//! if both restart while it is dead, nothing else would say that it ever worked.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::mpsc;
use std::{fs, io};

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
        let files = fs::read_dir(&directory).into_iter().flatten().flatten();
        let names = files.filter_map(|it| it.file_name().into_string().ok()).collect();
        let (changes, waiting) = mpsc::channel::<(String, bool)>();
        let write = move || {
            for (name, is_silent) in waiting {
                let path = directory.join(name);
                let result = match is_silent {
                    true => fs::create_dir_all(&directory).and_then(|()| fs::write(&path, "")),
                    false => fs::remove_file(&path),
                };
                if let Err(error) = result {
                    log(format_args!("cannot keep a verdict in {}: {error}", path.display()));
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
