//! Where a NIC is in its machine's PCI tree, as Linux shows it.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};

/// Where Linux shows interfaces and RDMA devices.
pub const CLASSES: &str = "/sys/class";

/// A virtual interface, or one that has gone, has the default.
#[derive(Clone, Debug, Default)]
pub struct Place {
    /// The folder of its PCI function, which names every bridge above it.
    pub path: Option<PathBuf>,
    processor: Option<u32>,
}

/// How far traffic between one NIC's GPU and another NIC has to go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Distance {
    /// It stays below one root port, and so crosses no processor.
    SameSwitch,
    SameProcessor,
    /// It crosses between processors, or nobody knows.
    Far,
}

impl Place {
    /// A VLAN or a bond is where its first port is.
    pub fn of(classes: &Path, interface: &str) -> Self {
        let path = function_under(&classes.join("net").join(interface));
        let processor = path.as_ref().and_then(|it| read(&it.join("numa_node"))?.parse().ok());
        Self { path, processor }
    }

    /// What NICs of one model have alike.
    pub fn model(&self) -> Option<String> {
        read(&self.path.as_ref()?.join("device"))
    }

    pub fn distance(&self, other: &Self) -> Distance {
        if self.root_port().is_some_and(|it| Some(it) == other.root_port()) {
            Distance::SameSwitch
        } else if self.processor.is_some() && self.processor == other.processor {
            Distance::SameProcessor
        } else {
            Distance::Far
        }
    }

    fn root_port(&self) -> Option<&OsStr> {
        self.path.as_ref()?.iter().find(|it| is_function(it))
    }
}

/// The value in one of the kernel's files.
pub fn read(path: &Path) -> Option<String> {
    Some(fs::read_to_string(path).ok()?.trim().into())
}

/// The names in one of the kernel's folders, in order.
pub fn list(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut names = Vec::from_iter(entries.filter_map(|it| it.file_name().into_string().ok()));
    names.sort();
    names
}

fn function_under(interface: &Path) -> Option<PathBuf> {
    let Ok(device) = interface.join("device").canonicalize() else {
        let mut ports = list(interface).into_iter().filter(|it| it.starts_with("lower_"));
        return ports.find_map(|it| function_under(&interface.join(it)));
    };
    // A device of virtio is a child of its function.
    device.ancestors().find(|it| it.file_name().is_some_and(is_function)).map(Into::into)
}

/// Whether it is like `0000:3b:00.1`.
fn is_function(name: &OsStr) -> bool {
    let rest = name.as_encoded_bytes().iter().filter(|it| !it.is_ascii_hexdigit());
    rest.eq(b"::.")
}
