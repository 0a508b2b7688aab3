//! Page faults that are never served.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

/// Memory whose pages never come, as those of a file on a lost server. `None` if the kernel has no `userfaultfd` for us.
pub fn stalled_memory(bytes: usize) -> Option<(&'static mut [u8], OwnedFd)> {
    const API: u64 = 0xc018_aa3f;
    const REGISTER: u64 = 0xc020_aa00;
    let (protection, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the memory is new and is never unmapped, and each request is as long as the kernel takes it to be.
    unsafe {
        let number = libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC) as i32;
        let faults = (number >= 0).then(|| OwnedFd::from_raw_fd(number))?;
        let start = libc::mmap(std::ptr::null_mut(), bytes, protection, flags, -1, 0);
        let second_half = [start as u64 + bytes as u64 / 2, bytes as u64 / 2, 1, 0];
        for (request, mut words) in [(API, [0xaa, 0, 0, 0]), (REGISTER, second_half)] {
            (libc::ioctl(faults.as_raw_fd(), request as _, &mut words) == 0).then_some(())?;
        }
        Some((std::slice::from_raw_parts_mut(start.cast(), bytes), faults))
    }
}
