//! Whether this process's buckets could be detached at any moment, and do no harm by that.

use std::ffi::OsStr;
use std::path::Path;

use nix::sys::resource::{RLIM_INFINITY, Resource, getrlimit};

/// What CUDA and ROCm open, natively or under WSL.
const GPU_DEVICES: [&str; 3] = ["dev/nvidiactl", "dev/kfd", "dev/dxg"];

pub fn is_fit() -> bool {
    let visible = std::env::var_os("CUDA_VISIBLE_DEVICES");
    !limits_private_memory(Path::new("/")) && !has_gpu(Path::new("/"), visible.as_deref())
}

/// The kernel counts a detached bucket as private memory, whole, and an attached one not at all.
fn limits_private_memory(root: &Path) -> bool {
    let overcommit = std::fs::read_to_string(root.join("proc/sys/vm/overcommit_memory"));
    overcommit.is_ok_and(|it| it.trim() == "2")
        || getrlimit(Resource::RLIMIT_DATA).is_ok_and(|it| it.0 != RLIM_INFINITY)
}

/// A GPU that had pinned a bucket would keep its old pages, and nothing tells that one has. A
/// program may first use its GPU long after it has made its buckets.
fn has_gpu(root: &Path, visible: Option<&OsStr>) -> bool {
    visible.is_none_or(|it| !it.is_empty()) && GPU_DEVICES.iter().any(|it| root.join(it).exists())
}

#[test]
fn a_visible_gpu_or_strict_overcommit_is_noticed() {
    let root = std::env::temp_dir().join(format!("graywire-fitness-{}", std::process::id()));
    for folder in ["dev", "proc/sys/vm"] {
        std::fs::create_dir_all(root.join(folder)).unwrap();
    }
    assert!(!has_gpu(&root, None));
    std::fs::write(root.join("dev/nvidiactl"), "").unwrap();
    let found = [None, Some("0"), Some("")].map(|it| has_gpu(&root, it.map(OsStr::new)));
    assert_eq!(found, [true, true, false]);
    for (mode, is_strict) in [("0\n", false), ("2\n", true)] {
        std::fs::write(root.join("proc/sys/vm/overcommit_memory"), mode).unwrap();
        assert_eq!(limits_private_memory(&root), is_strict);
    }
    std::fs::remove_dir_all(root).unwrap();
}
