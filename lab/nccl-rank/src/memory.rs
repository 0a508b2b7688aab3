//! A GPU's memory. Each allocation is a `memfd`, so that the server's other ranks can map it.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::Mutex;

pub const PAGE_BYTES: usize = 4096;

/// `cudaIpcMemHandle_t`.
#[repr(C)]
pub struct IpcHandle {
    process: u32,
    descriptor: c_int,
    unused: [u8; 56],
}

/// Each mapping's length and file, by its address.
static MAPPINGS: Mutex<BTreeMap<usize, (usize, File)>> = Mutex::new(BTreeMap::new());

pub fn map(descriptor: c_int, bytes: usize, access: c_int) -> *mut u8 {
    // SAFETY: the kernel chooses the place.
    let data =
        unsafe { libc::mmap(std::ptr::null_mut(), bytes, access, libc::MAP_SHARED, descriptor, 0) };
    assert_ne!(data, libc::MAP_FAILED, "{}", std::io::Error::last_os_error());
    data.cast()
}

fn keep_mapped(file: File) -> *mut u8 {
    let bytes = file.metadata().expect("it is open").len() as usize;
    let data = map(file.as_raw_fd(), bytes, libc::PROT_READ | libc::PROT_WRITE);
    MAPPINGS.lock().unwrap().insert(data.addr(), (bytes, file));
    data
}

pub extern "C" fn allocate(out: &mut *mut u8, bytes: usize) -> c_int {
    // SAFETY: the name is terminated, and the descriptor is new.
    let file = unsafe { File::from_raw_fd(libc::memfd_create(c"gpu".as_ptr(), libc::MFD_CLOEXEC)) };
    file.set_len(bytes.max(1) as u64).expect("there is a descriptor to spare");
    *out = keep_mapped(file);
    0
}

pub extern "C" fn free(data: *mut u8) -> c_int {
    if let Some((bytes, _)) = MAPPINGS.lock().unwrap().remove(&data.addr()) {
        // SAFETY: it is a whole mapping, which NCCL has given up.
        unsafe { libc::munmap(data.cast(), bytes) };
    }
    0
}

pub extern "C" fn export(out: &mut IpcHandle, data: *mut u8) -> c_int {
    let descriptor = MAPPINGS.lock().unwrap()[&data.addr()].1.as_raw_fd();
    *out = IpcHandle { process: std::process::id(), descriptor, unused: [0; 56] };
    0
}

pub extern "C" fn import(out: &mut *mut u8, handle: IpcHandle) -> c_int {
    let path = format!("/proc/{}/fd/{}", handle.process, handle.descriptor);
    *out = keep_mapped(File::options().read(true).write(true).open(path).expect("it is exported"));
    0
}

pub unsafe extern "C" fn copy(to: *mut u8, from: *const u8, bytes: usize) -> c_int {
    // SAFETY: NCCL vouches for both.
    unsafe { to.copy_from(from, bytes) };
    0
}

/// NCCL clears gigabytes of buffers that a job never uses, so those are given no pages.
pub unsafe extern "C" fn fill(data: *mut u8, value: c_int, bytes: usize) -> c_int {
    let is_whole = MAPPINGS.lock().unwrap().get(&data.addr()).is_some_and(|it| it.0 == bytes);
    // SAFETY: NCCL vouches for it.
    unsafe {
        match is_whole && value == 0 {
            true => assert_eq!(libc::madvise(data.cast(), bytes, libc::MADV_REMOVE), 0),
            false => data.write_bytes(value as u8, bytes),
        }
    }
    0
}
