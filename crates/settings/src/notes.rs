//! What a task's processes leave for those that follow them: one small file for each task.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use graywire_os::host::{digest, machine};
use graywire_os::private_dir::private_root;

use crate::progress::{START_TICKS, field};

/// The `task`'s notes on a `topic`, oldest first.
pub fn read(task: u32, topic: u32) -> io::Result<Vec<String>> {
    let text = fs::read(private_root()?.join(name(task))).unwrap_or_default();
    let (text, topic) = (String::from_utf8_lossy(&text), format!("{topic} "));
    Ok(text.lines().filter_map(|it| it.strip_prefix(&topic)).map(Into::into).collect())
}

/// Adds to those, after it has removed the notes of tasks that have ended.
pub fn add(task: u32, topic: u32, notes: &[String]) -> io::Result<()> {
    let (root, prefix) = (private_root()?, prefix());
    for file in fs::read_dir(&root)?.flatten().map(|it| it.file_name()) {
        let pid =
            file.to_str().and_then(|it| it.strip_prefix(&prefix)?.split('-').next()?.parse().ok());
        if pid.is_some_and(|it| name(it) != file) {
            let _ = fs::remove_file(root.join(file));
        }
    }
    let lines = String::from_iter(notes.iter().map(|it| format!("{topic} {it}\n")));
    let mut file = File::options().append(true).create(true).open(root.join(name(task)))?;
    file.write_all(lines.as_bytes())
}

/// Stands for a living process of this machine, and for no other anywhere.
pub fn mark(pid: u32) -> u64 {
    digest(name(pid).as_os_str().as_encoded_bytes())
}

fn name(pid: u32) -> PathBuf {
    format!("{}{pid}-{}", prefix(), field(pid, START_TICKS).unwrap_or(0)).into()
}

fn prefix() -> String {
    let namespace = fs::read_link("/proc/self/ns/pid").unwrap_or_default();
    format!("task-{:x}-", digest(format!("{} {namespace:?}", machine()).as_bytes()))
}
