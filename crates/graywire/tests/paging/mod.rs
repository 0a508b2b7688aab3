//! Page faults that are never served.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

/// Memory whose pages never come back once they are [evicted](evict), as those of a file on a lost server.
/// `None` if the kernel has no `userfaultfd` for us.
pub fn evictable_memory(bytes: usize) -> Option<(&'static mut [u8], OwnedFd)> {
    const API: u64 = 0xc018_aa3f;
    const REGISTER: u64 = 0xc020_aa00;
    let (protection, flags) = (
        libc::PROT_READ | libc::PROT_WRITE,
        libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_POPULATE,
    );
    // SAFETY: the memory is new and is never unmapped, and each request is as long as the kernel takes it to be.
    unsafe {
        let number = libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC) as i32;
        let faults = (number >= 0).then(|| OwnedFd::from_raw_fd(number))?;
        let start = libc::mmap(std::ptr::null_mut(), bytes, protection, flags, -1, 0);
        let range = [start as u64, bytes as u64, 1, 0];
        for (request, mut words) in [(API, [0xaa, 0, 0, 0]), (REGISTER, range)] {
            (libc::ioctl(faults.as_raw_fd(), request as _, &mut words) == 0).then_some(())?;
        }
        Some((std::slice::from_raw_parts_mut(start.cast(), bytes), faults))
    }
}

/// Evicts the second half of such memory.
pub fn evict(address: usize, bytes: usize) {
    // SAFETY: no other contents are ever seen there, since whoever looks waits for ever.
    unsafe { libc::madvise((address + bytes / 2) as _, bytes / 2, libc::MADV_DONTNEED) };
}
