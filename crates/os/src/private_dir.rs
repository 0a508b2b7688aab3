//! The user's own directory for temporary files, which holds flight records and stores' logs.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

/// The user's directory, which is checked to be private. If another user has taken its name, a number is added.
pub fn private_root() -> io::Result<PathBuf> {
    let parent = std::env::var_os("TMPDIR").filter(|it| !it.is_empty()).unwrap_or("/tmp".into());
    let parent = std::path::absolute(parent)?;
    private_root_in(&parent).map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("{}, which TMPDIR may change: {error}", parent.display()),
        )
    })
}

fn private_root_in(parent: &Path) -> io::Result<PathBuf> {
    let user = nix::unistd::geteuid().as_raw();
    let usual = format!("graywire-{user}");
    let path = |number: u64| match number {
        0 => parent.join(&usual),
        _ => parent.join(format!("{usual}.{number}")),
    };
    let is_own = |number: &u64| path(*number).symlink_metadata().is_ok_and(|it| it.uid() == user);
    // One that is in use stays so, even if the other user has given an earlier name back.
    let existing = || {
        let entries = fs::read_dir(parent).into_iter().flatten().flatten();
        let names = entries.filter_map(|it| it.file_name().into_string().ok());
        let numbers =
            names.filter_map(|it| it.strip_prefix(&usual)?.strip_prefix('.')?.parse().ok());
        numbers.filter(is_own).min()
    };
    let mut number = Some(0).filter(is_own).or_else(existing).unwrap_or(0);
    DirBuilder::new().mode(0o700).recursive(true).create(parent)?;
    while !is_own(&number) {
        match DirBuilder::new().mode(0o700).create(path(number)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                number += u64::from(!is_own(&number));
            }
            made => return made.and_then(|()| check_private(path(number))),
        }
    }
    check_private(path(number))
}

fn check_private(root: PathBuf) -> io::Result<PathBuf> {
    let found = root.symlink_metadata()?;
    if !found.is_dir()
        || found.uid() != nix::unistd::geteuid().as_raw()
        || found.mode() & 0o077 != 0
    {
        return Err(io::Error::other(format!("{} is not private to this user", root.display())));
    }
    Ok(root)
}
