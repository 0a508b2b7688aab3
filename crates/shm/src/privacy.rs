//! Asks the kernel whether some memory ends with this process.
//!
//! Linux 6.11 answers for a whole mapping at once. An older kernel is asked about each page, which
//! takes a twentieth as long as an all-reduce of those pages.

#![allow(unsafe_code)]

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

/// The start of `struct procmap_query`. The kernel fills in only as much as `size` says.
#[repr(C)]
#[derive(Default)]
struct MappingQuery {
    size: u64,
    query_flags: u64,
    address: u64,
    start: u64,
    end: u64,
    flags: u64,
    page_bytes: u64,
    offset: u64,
    inode: u64,
}

/// The request's number has the size of the whole structure.
const PROCMAP_QUERY: libc::Ioctl = libc::_IOWR::<[u64; 13]>(b'f' as u32, 17);
const SHARED_MAPPING: u64 = 8;

/// Whether the kernel shows all of `bytes` to be anonymous memory that no other process can see.
pub fn is_private(bytes: &[u8]) -> bool {
    let addresses = bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len();
    ask_by_mapping(addresses.clone()).or_else(|| ask_by_page(addresses)).unwrap_or(false)
}

fn ask_by_mapping(mut addresses: Range<usize>) -> Option<bool> {
    let file = File::open("/proc/self/maps").ok()?;
    while !addresses.is_empty() {
        let (size, address) = (size_of::<MappingQuery>() as u64, addresses.start as u64);
        let mut query = MappingQuery { size, address, ..MappingQuery::default() };
        // SAFETY: the kernel reads and writes only the `size` bytes of the query.
        (unsafe { libc::ioctl(file.as_raw_fd(), PROCMAP_QUERY, &raw mut query) } == 0)
            .then_some(())?;
        if query.flags & SHARED_MAPPING != 0 || query.inode != 0 {
            return Some(false);
        }
        addresses.start = query.end as usize;
    }
    Some(true)
}

fn ask_by_page(addresses: Range<usize>) -> Option<bool> {
    const PRESENT_AND_EXCLUSIVE: u64 = 1 << 63 | 1 << 56;
    const FILE_OR_SHARED: u64 = 1 << 61;
    /// To ask about more would make a turn last several milliseconds.
    const MOST_PAGES: usize = 1 << 18;
    let page_bytes = nix::unistd::sysconf(nix::unistd::SysconfVar::PAGE_SIZE).ok()?? as usize;
    let pages = addresses.start / page_bytes..addresses.end.div_ceil(page_bytes);
    let mut entries = (pages.len() <= MOST_PAGES).then(|| vec![0_u64; pages.len()])?;
    let file = File::open("/proc/self/pagemap").ok()?;
    file.read_exact_at(bytemuck::cast_slice_mut(&mut entries), 8 * pages.start as u64).ok()?;
    let is_own = |it: &u64| it & (PRESENT_AND_EXCLUSIVE | FILE_OR_SHARED) == PRESENT_AND_EXCLUSIVE;
    Some(entries.iter().all(is_own))
}

#[cfg(test)]
mod tests {
    use nix::sys::mman::{MapFlags, ProtFlags, mmap_anonymous};

    use super::*;
    use crate::mapping::Mapping;

    const BYTES: usize = 1 << 20;

    /// Each way of asking that this kernel has must give the `expected` answer.
    fn check(mapping: &Mapping, range: Range<usize>, expected: bool) {
        assert!(mapping.covers(0, range.end));
        // SAFETY: nothing else has the mapping.
        let bytes = unsafe { mapping.write(&range) };
        bytes.fill(1);
        let addresses = bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len();
        let answers = [ask_by_mapping(addresses.clone()), ask_by_page(addresses)];
        assert!(answers.iter().flatten().all(|&it| it == expected), "{answers:?}");
        assert_eq!(is_private(bytes), expected && answers != [None, None]);
    }

    #[test]
    fn only_anonymous_memory_of_this_process_is_private() {
        check(&Mapping::private(BYTES).unwrap(), 100..BYTES, true);
        check(&Mapping::create(BYTES).unwrap().0, 100..BYTES, false);
    }

    #[test]
    fn memory_is_not_private_if_its_last_byte_is_shared() {
        let mapping = Mapping::private(BYTES).unwrap();
        assert!(mapping.covers(0, BYTES));
        let half = mapping.base().addr().checked_add(BYTES / 2);
        let protection = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        let flags = MapFlags::MAP_SHARED | MapFlags::MAP_FIXED;
        // SAFETY: the addresses are the mapping's own, and nothing has read them.
        unsafe { mmap_anonymous(half, (BYTES / 2).try_into().unwrap(), protection, flags) }
            .unwrap();
        check(&mapping, 100..BYTES / 2, true);
        check(&mapping, 100..BYTES / 2 + 1, false);
    }
}
