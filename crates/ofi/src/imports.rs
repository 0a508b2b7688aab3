//! Redirects libfabric's calls of a function of the C library, by its global offset table, as a profiler would.
//! No other library is touched.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// Tags of the dynamic section.
const DT_PLTRELSZ: usize = 2;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_JMPREL: usize = 23;

/// `Elf64_Rela`.
#[repr(C)]
struct Relocation {
    offset: usize,
    info: u64,
    addend: i64,
}

struct Request<'a> {
    name: &'a CStr,
    to: usize,
    /// How many entries lead there.
    result: io::Result<usize>,
}

/// Has libfabric, and the providers that it has loaded, call the function at `to` for `name`. To repeat it does no harm.
///
/// # Safety
/// That function must have the type of `name`, and last for good.
pub unsafe fn redirect(name: &CStr, to: usize) -> io::Result<()> {
    static ALONE: Mutex<()> = Mutex::new(());
    let (_alone, mut request) = (ALONE.lock(), Request { name, to, result: Ok(0) });
    // SAFETY: `visit` is given the request, which outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut request).cast()) };
    match request.result? {
        0 => Err(io::Error::other(format!("libfabric does not import {name:?}"))),
        _ => Ok(()),
    }
}

unsafe extern "C" fn visit(
    object: *mut libc::dl_phdr_info,
    _: usize,
    request: *mut c_void,
) -> c_int {
    // SAFETY: the loader describes an object that stays loaded meanwhile, and passes the request on.
    unsafe {
        let (object, request) = (&*object, &mut *request.cast::<Request<'_>>());
        let path = CStr::from_ptr(object.dlpi_name).to_string_lossy();
        let file = path.rsplit('/').next().unwrap_or_default();
        if let Ok(count) = request.result
            && (file.starts_with("libfabric") || file.contains("-fi.so"))
        {
            request.result = patch(object, request.name, request.to).map(|more| count + more);
        }
    }
    0
}

/// # Safety
/// `object` must describe a loaded object, and `to` be as for [`redirect`].
unsafe fn patch(object: &libc::dl_phdr_info, name: &CStr, to: usize) -> io::Result<usize> {
    let (base, mut count) = (object.dlpi_addr as usize, 0);
    // SAFETY: these are the tables that the loader itself has read, and the entries that it has written.
    unsafe {
        let headers = std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
        let segment = |kind| {
            let header = headers.iter().find(|it| it.p_type == kind)?;
            let start = base + header.p_vaddr as usize;
            Some(start..start + header.p_memsz as usize)
        };
        let Some(dynamic) = segment(libc::PT_DYNAMIC) else { return Ok(0) };
        let dynamic =
            std::slice::from_raw_parts(dynamic.start as *const [usize; 2], dynamic.len() / 16);
        let value = |tag| dynamic.iter().find(|it| it[0] == tag).map_or(0, |it| it[1]);
        // Some loaders add the base to these, and some do not.
        let address = |tag| if value(tag) < base { base + value(tag) } else { value(tag) };
        let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        let page_of = |at: usize| at - at % page_bytes;
        let sealed =
            segment(libc::PT_GNU_RELRO).map_or(0..0, |it| page_of(it.start)..page_of(it.end));
        for (table, bytes) in [(DT_JMPREL, DT_PLTRELSZ), (DT_RELA, DT_RELASZ)] {
            let length = value(bytes) / size_of::<Relocation>();
            for it in std::slice::from_raw_parts(address(table) as *const Relocation, length) {
                let symbol =
                    &*(address(DT_SYMTAB) as *const libc::Elf64_Sym).add((it.info >> 32) as usize);
                let text = (address(DT_STRTAB) + symbol.st_name as usize) as *const c_char;
                if CStr::from_ptr(text) != name || it.addend != 0 {
                    continue;
                }
                let at = base + it.offset;
                let protect = |how| {
                    let is_done = !sealed.contains(&at)
                        || libc::mprotect(page_of(at) as _, page_bytes, how) == 0;
                    if is_done { Ok(()) } else { Err(io::Error::last_os_error()) }
                };
                protect(libc::PROT_READ | libc::PROT_WRITE)?;
                AtomicUsize::from_ptr(at as *mut usize).store(to, SeqCst);
                protect(libc::PROT_READ)?;
                count += 1;
            }
        }
    }
    Ok(count)
}
