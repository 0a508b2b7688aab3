//! Cross-memory attach (CMA): reads another process's private memory with `process_vm_readv`, where the
//! kernel allows it.
//!
//! A read waits for the other process's page faults and for the lock on its address space, and nothing can interrupt it.
//! So only the lab's own workers use this, whose pages cannot be evicted. They outnumber the cores, and cannot wait for
//! each other to stage.

use std::io::IoSliceMut;

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use nix::unistd::{Pid, getpid, getppid};

/// A word that every rank has, for finding out whether it can be read.
static LANDMARK: u64 = u64::from_le_bytes(*b"graywire");

/// A process whose memory this one may read.
#[derive(Clone, Copy, Debug)]
pub struct CmaHandle(Pid);

/// Returns this process's landmark's address, and with `GRAYWIRE_PTRACER=true` opens it to its launcher's ranks.
///
/// Most systems let a user's processes read each other anyway. Those that do not (Yama) let a process
/// name an ancestor whose descendants may.
///
/// There the variable lets the workers of `graywire run` read in place, which saves a copy of each input. That gain
/// was not measured. It is off because all of the launcher's descendants could then trace the rank. Turn it on for a
/// run of more ranks than cores under Yama, if they are all trusted. See
/// `journal/bugs/H6-a-neighbours-page-fault-holds-a-reader.md`.
#[allow(unsafe_code)]
pub fn admit_siblings() -> u64 {
    let launcher = getppid().as_raw();
    if launcher > 1 && graywire_settings::is_on("GRAYWIRE_PTRACER") {
        // SAFETY: the call takes no pointer. If it is refused, peers find out and stage instead.
        unsafe { nix::libc::prctl(nix::libc::PR_SET_PTRACER, launcher as nix::libc::c_ulong) };
    }
    std::ptr::from_ref(&LANDMARK) as u64
}

impl CmaHandle {
    /// `None` unless the landmark can be read at that address in that process.
    pub fn probe(pid: i32, landmark: u64) -> Option<Self> {
        let reach = Self(Pid::from_raw(pid));
        (reach.read(landmark, &mut [0], landmark) == Some(LANDMARK)).then_some(reach)
    }

    /// Whether `memory` is of a kind that the kernel will read for others, as a device's is not.
    pub fn is_readable(memory: &[u8]) -> bool {
        let landmark = std::ptr::from_ref(&LANDMARK) as u64;
        Self(getpid()).read(memory.as_ptr() as u64, &mut [0], landmark).is_some()
    }

    /// Fills `out` from `address`, and then reads the word at `guard`: the kernel keeps that order.
    pub fn read(self, address: u64, out: &mut [u8], guard: u64) -> Option<u64> {
        let mut word = [0; 8];
        let spans = [(address, out.len()), (guard, word.len())];
        let remote = spans.map(|(base, len)| RemoteIoVec { base: base as usize, len });
        let wanted = out.len() + word.len();
        let mut local = [IoSliceMut::new(out), IoSliceMut::new(&mut word)];
        (process_vm_readv(self.0, &mut local, &remote) == Ok(wanted))
            .then(|| u64::from_ne_bytes(word))
    }
}
