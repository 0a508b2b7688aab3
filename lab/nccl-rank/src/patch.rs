//! Sends the loaded library's calls of CUDA and NVML to the stand-ins.
//!
//! CUDA's runtime is linked into `libnccl` statically, so no other library can take its place. But
//! the file keeps its symbol table, by which each function is overwritten in this process's memory
//! with a jump of x86-64. One that has no stand-in ends the process, and says its name.

use std::ffi::{CStr, CString, c_char};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;

use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSymbol, SymbolKind};

use crate::{cuda, memory};

pub fn install(path: &Path, library: &libloading::Library) {
    let file = File::open(path).expect("it has been loaded");
    let bytes = file.metadata().expect("it is a file").len() as usize;
    // SAFETY: the mapping is never removed, and nobody changes an installed library.
    let image = unsafe {
        std::slice::from_raw_parts(memory::map(file.as_raw_fd(), bytes, libc::PROT_READ), bytes)
    };
    let elf = ElfFile64::<Endianness>::parse(image).expect("it is ELF");
    let known = elf.symbol_by_name("ncclGetVersion").expect("it has its symbols").address();
    // SAFETY: only its address is used.
    let loaded = unsafe { library.get::<*mut u8>("ncclGetVersion") }.expect("NCCL has it");
    for symbol in elf.symbols().filter(ObjectSymbol::is_definition) {
        let name = symbol.name().unwrap_or_default();
        let place = loaded.wrapping_sub(known as usize).wrapping_add(symbol.address() as usize);
        let is_cudas =
            name.strip_prefix("cuda").is_some_and(|it| it.starts_with(char::is_uppercase));
        if is_cudas && symbol.kind() == SymbolKind::Text {
            let code = redirection(name);
            if code.len() as u64 <= symbol.size() {
                // SAFETY: the function has room for it, and no thread has entered it.
                unsafe { overwrite(place, &code) };
            }
        } else if let Some(function) = nvml_pointer(name).and_then(cuda::stand_in) {
            // SAFETY: it is a variable that holds such a function's address.
            unsafe { place.cast::<*const ()>().write(function) };
        }
    }
}

/// The function of NVML whose address NCCL keeps in the variable of this mangled name. NCCL does not
/// look for that library once the variables are set.
fn nvml_pointer(name: &str) -> Option<&str> {
    name.split_once("pfn_")?.1.strip_suffix('E').filter(|it| it.starts_with("nvml"))
}

fn redirection(name: &str) -> Vec<u8> {
    const SET_RDI: [u8; 2] = [0x48, 0xbf];
    const SET_RAX: [u8; 2] = [0x48, 0xb8];
    const JUMP_TO_RAX: [u8; 2] = [0xff, 0xe0];
    let jump = |to: *const ()| [&SET_RAX[..], &to.addr().to_le_bytes(), &JUMP_TO_RAX].concat();
    cuda::stand_in(name).map(jump).unwrap_or_else(|| {
        let name = CString::new(name).expect("a symbol has no NUL").into_raw();
        [&SET_RDI[..], &name.addr().to_le_bytes(), &jump(is_missing as _)].concat()
    })
}

unsafe extern "C" fn is_missing(name: *const c_char) {
    // SAFETY: `redirection` has leaked it.
    panic!("there is no stand-in for {:?}", unsafe { CStr::from_ptr(name) });
}

unsafe fn overwrite(place: *mut u8, code: &[u8]) {
    let into_page = place.addr() % memory::PAGE_BYTES;
    let access = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
    // SAFETY: the caller vouches for the place, whose pages are this process's own copy.
    unsafe {
        assert_eq!(libc::mprotect(place.sub(into_page).cast(), into_page + code.len(), access), 0);
        place.copy_from(code.as_ptr(), code.len());
    }
}
