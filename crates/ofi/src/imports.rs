//! Redirects libfabric's calls of a function of the C library, by its global offset table, as a profiler would.
//! No other library is touched. A process may hold a real profiler, or a second copy of this crate,
//! so calls are passed on to whoever had redirected them before.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};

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

/// A function whose calls may be redirected.
pub struct Import {
    name: &'static CStr,
    /// The entries that have been written. To write one again could close a loop with a later redirection.
    written: Mutex<BTreeSet<usize>>,
    next: AtomicUsize,
}

struct Request<'a> {
    import: &'a Import,
    written: &'a mut BTreeSet<usize>,
    to: usize,
    /// How many entries lead there.
    result: io::Result<usize>,
}

impl Import {
    pub const fn new(name: &'static CStr) -> Self {
        Self { name, written: Mutex::new(BTreeSet::new()), next: AtomicUsize::new(0) }
    }

    /// Has libfabric, and the providers that it has loaded, call the function at `to` instead. To repeat it does no harm.
    ///
    /// # Safety
    /// That function must have this one's type, and last for good.
    pub unsafe fn redirect(&self, to: usize) -> io::Result<()> {
        let mut written = self.written.lock().unwrap_or_else(PoisonError::into_inner);
        let mut request = Request { import: self, written: &mut written, to, result: Ok(0) };
        // SAFETY: `visit` is given the request, which outlives the call.
        unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut request).cast()) };
        match request.result? {
            0 => Err(io::Error::other(format!("libfabric does not import {:?}", self.name))),
            _ => Ok(()),
        }
    }

    /// Where the calls went before, unless the loader had yet to look that up.
    pub fn next(&self) -> Option<usize> {
        Some(self.next.load(SeqCst)).filter(|&it| it != 0)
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
            request.result = patch(object, request).map(|more| count + more);
        }
    }
    0
}

/// # Safety
/// `object` must describe a loaded object, and the request be as for [`Import::redirect`].
unsafe fn patch(object: &libc::dl_phdr_info, request: &mut Request<'_>) -> io::Result<usize> {
    let Request { import, written, to, .. } = request;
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
        let is_own = |at: usize| {
            let mut loaded = headers.iter().filter(|it| it.p_type == libc::PT_LOAD);
            loaded.any(|it| at.wrapping_sub(base + it.p_vaddr as usize) < it.p_memsz as usize)
        };
        for (table, bytes) in [(DT_JMPREL, DT_PLTRELSZ), (DT_RELA, DT_RELASZ)] {
            let length = value(bytes) / size_of::<Relocation>();
            for it in std::slice::from_raw_parts(address(table) as *const Relocation, length) {
                let symbol =
                    &*(address(DT_SYMTAB) as *const libc::Elf64_Sym).add((it.info >> 32) as usize);
                let text = (address(DT_STRTAB) + symbol.st_name as usize) as *const c_char;
                if CStr::from_ptr(text) != import.name || it.addend != 0 {
                    continue;
                }
                let at = base + it.offset;
                count += 1;
                if written.contains(&at) {
                    continue;
                }
                let entry = AtomicUsize::from_ptr(at as *mut usize);
                // An entry that has never been used leads to a stub, which would overwrite it.
                if !is_own(entry.load(SeqCst)) {
                    let _ = import.next.compare_exchange(0, entry.load(SeqCst), SeqCst, SeqCst);
                }
                let protect = |how| {
                    let is_done = !sealed.contains(&at)
                        || libc::mprotect(page_of(at) as _, page_bytes, how) == 0;
                    if is_done { Ok(()) } else { Err(io::Error::last_os_error()) }
                };
                protect(libc::PROT_READ | libc::PROT_WRITE)?;
                entry.store(*to, SeqCst);
                written.insert(at);
                protect(libc::PROT_READ)?;
            }
        }
    }
    Ok(count)
}
