//! Digests the source of everything that ranks must agree on, for `src/build.rs`.
//!
//! A protocol number can be forgotten, and sample plans miss most changes to the planner's thresholds.

use std::error::Error;
use std::hash::Hasher;
use std::path::{Path, PathBuf};

use siphasher::sip::SipHasher13;

const CRATES: [&str; 22] = [
    "wire",
    "detect",
    "sum",
    "plan",
    "transport",
    "probe",
    "topology",
    "multipath",
    "nic",
    "ofi",
    "engine",
    "store",
    "os",
    "settings",
    "shm",
    "net",
    "join",
    "control",
    "watch",
    "doctor",
    "graywire",
    "python",
];

fn main() -> Result<(), Box<dyn Error>> {
    let root = Path::new("../..");
    for folder in folders(root) {
        println!("cargo::rerun-if-changed={}", folder.display());
    }
    println!("cargo::rustc-env=GRAYWIRE_SOURCE_DIGEST={:016x}", digest(root)?);
    Ok(())
}

/// The Python package has protocols of its own, such as the hand-over of a model's state.
pub(crate) fn folders(root: &Path) -> impl Iterator<Item = PathBuf> {
    let crates = CRATES.iter().map(|name| root.join(format!("crates/{name}/src")));
    crates.chain([root.join("python/graywire")])
}

pub(crate) fn digest(root: &Path) -> std::io::Result<u64> {
    let mut files = Vec::new();
    for folder in folders(root) {
        list(&folder, &mut files)?;
    }
    files.sort();
    let mut digest = SipHasher13::new();
    for file in files {
        // A checkout's line endings are no difference.
        std::fs::read_to_string(file)?.lines().for_each(|line| digest.write(line.as_bytes()));
    }
    Ok(digest.finish())
}

fn list(folder: &Path, files: &mut Vec<PathBuf>) -> std::io::Result<()> {
    for entry in folder.read_dir()? {
        let path = entry?.path();
        if path.is_dir() {
            list(&path, files)?;
        } else if path.is_file() && path.extension().is_some_and(|it| it == "rs" || it == "py") {
            files.push(path);
        }
    }
    Ok(())
}
