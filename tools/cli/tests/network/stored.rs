//! A job obeys the drains and verdicts that an earlier release has left on its machines.
//!
//! `stored/7c2265bb` has the files as that release wrote them. Never edit them. Their names stand for a
//! boot, a namespace and a card, so each is given the name that it would have had on the test's host.

use std::os::unix::fs::MetadataExt;

use graywire_os::host::digest;

use crate::machine::{can_run, stored};
use crate::site::{STEP_FOR_EVER, Site};

const STORED_BOOT: &[u8] = b"dc189ff0-139a-454d-bc55-2e46a8bfbfee\n";

/// That of the file for this `host`'s `nic1`, in a namespace of this inode and cookie.
fn name(boot: &[u8], (inode, cookie): (u64, u64), host: usize) -> String {
    let namespace = digest(&[digest(boot).to_le_bytes(), inode.to_le_bytes()].concat());
    let device = format!("({namespace}, {cookie}) nic1 Some([2, 0, 0, 0, 2, {host}])");
    format!("link-{:016x}.json", digest(device.as_bytes()))
}

#[test]
fn an_earlier_releases_drain_and_verdict_are_obeyed() {
    if !can_run(&[]) {
        return;
    }
    let (site, boot) = (Site::new(3, 2), std::fs::read("/proc/sys/kernel/random/boot_id").unwrap());
    for (index, written_in) in [(1, (4_026_542_488, 39_054)), (2, (4_026_542_737, 39_056))] {
        let host = &site.hosts[index];
        let namespace = (std::fs::metadata(host.path()).unwrap().ino(), host.cookie());
        let from = stored("7c2265bb").join(name(STORED_BOOT, written_in, index));
        let to = host.folder.path().join("graywire-0").join(name(&boot, namespace, index));
        host.shell("mkdir -m 700 graywire-0");
        std::fs::copy(from, to).unwrap();
    }
    let job = site.launch(1, 0..3, "TMPDIR=.", STEP_FOR_EVER);
    job[1].says("link=s1.n1 judge=operator state=drained");
    job[2].says("link=s2.n1 judge=host state=silent");
    job[2].says("link=s2.n1 judge=host state=fit");
}
