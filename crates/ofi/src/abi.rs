//! The part of libfabric's binary interface that is used, as of its version 1.9.
//!
//! The library exports only a few functions. The rest are inline in its headers, and call through tables in each
//! object. Structures that only the library allocates are declared up to the last field that is needed.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io;
use std::sync::OnceLock;

use libloading::Library;

pub const VERSION: u32 = 1 << 16 | 9;
pub const MSG: u64 = 1 << 1;
pub const RECV: u64 = 1 << 10;
pub const SEND: u64 = 1 << 11;
pub const SOURCE: u64 = 1 << 57;
pub const ANY_ADDRESS: u64 = u64::MAX;
pub const SOCKADDR_IN: u32 = 2;
pub const SOCKADDR_IN6: u32 = 3;
pub const EP_RDM: c_int = 3;
pub const THREAD_DOMAIN: c_int = 3;
pub const AV_TABLE: c_int = 2;
pub const CQ_FORMAT_MSG: c_int = 2;
pub const WAIT_FD: c_int = 3;
pub const GET_WAIT: c_int = 5;
pub const ENABLE: c_int = 6;
pub const AGAIN: isize = -(libc::EAGAIN as isize);
/// A failed operation's entry is next in the completion queue.
pub const ERROR_AVAILABLE: isize = -259;

pub type Context = *mut c_void;
type Unused = *const c_void;
/// Makes an object from its parent and its attributes.
pub type Open<Parent, Attributes, Made> =
    unsafe extern "C" fn(*mut Parent, *mut Attributes, *mut *mut Made, Context) -> c_int;

#[repr(C)]
pub struct Info {
    next: Unused,
    pub caps: u64,
    mode: u64,
    pub addr_format: u32,
    addresses_to_rx_attr: [usize; 7],
    /// The first field of `fi_ep_attr`.
    pub ep_type: *mut c_int,
    pub domain_attr: *mut DomainAttr,
    pub fabric_attr: *mut FabricAttr,
}

#[repr(C)]
pub struct DomainAttr {
    domain_and_name: [Unused; 2],
    pub threading: c_int,
}

#[repr(C)]
pub struct FabricAttr {
    fabric_and_name: [Unused; 2],
    pub prov_name: *mut c_char,
}

#[repr(C)]
#[derive(Default)]
pub struct AvAttr {
    pub kind: c_int,
    pub rx_ctx_bits: c_int,
    pub rest: [usize; 5],
}

#[repr(C)]
#[derive(Default)]
pub struct CqAttr {
    pub size_and_flags: [usize; 2],
    pub format: c_int,
    pub wait_obj: c_int,
    pub rest: [usize; 2],
}

/// `fi_cq_msg_entry`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Completion {
    pub context: usize,
    pub flags: u64,
    pub bytes: usize,
}

/// `fi_cq_err_entry`, with room for what later versions have added.
#[repr(C)]
#[derive(Default)]
pub struct Failure {
    pub completion: Completion,
    rest: [usize; 13],
}

/// What every object begins with, followed by its own table.
#[repr(C)]
pub struct Object<Ops> {
    class_and_context: [usize; 2],
    pub fid: *const FidOps,
    pub ops: *const Ops,
}

pub type Fid = Object<()>;
pub type Fabric = Object<FabricOps>;
pub type Domain = Object<DomainOps>;
pub type AddressVector = Object<AvOps>;
pub type CompletionQueue = Object<CqOps>;

#[repr(C)]
pub struct FidEp {
    object: Fid,
    pub cm: *const CmOps,
    pub msg: *const MsgOps,
}

#[repr(C)]
pub struct FidOps {
    size: usize,
    pub close: unsafe extern "C" fn(*mut Fid) -> c_int,
    pub bind: unsafe extern "C" fn(*mut Fid, *mut Fid, u64) -> c_int,
    pub control: unsafe extern "C" fn(*mut Fid, c_int, Context) -> c_int,
}

#[repr(C)]
pub struct FabricOps {
    size: usize,
    pub domain: Open<Fabric, Info, Domain>,
    passive_ep_to_wait_open: [Unused; 3],
    pub trywait: unsafe extern "C" fn(*mut Fabric, *mut *mut Fid, c_int) -> c_int,
}

#[repr(C)]
pub struct DomainOps {
    size: usize,
    pub av_open: Open<Domain, AvAttr, AddressVector>,
    pub cq_open: Open<Domain, CqAttr, CompletionQueue>,
    pub endpoint: Open<Domain, Info, FidEp>,
}

#[repr(C)]
pub struct AvOps {
    size: usize,
    pub insert:
        unsafe extern "C" fn(*mut AddressVector, Unused, usize, *mut u64, u64, Context) -> c_int,
}

#[repr(C)]
pub struct CqOps {
    size: usize,
    pub read: unsafe extern "C" fn(*mut CompletionQueue, *mut Completion, usize) -> isize,
    readfrom: Unused,
    pub readerr: unsafe extern "C" fn(*mut CompletionQueue, *mut Failure, u64) -> isize,
}

#[repr(C)]
pub struct CmOps {
    size: usize,
    setname: Unused,
    pub getname: unsafe extern "C" fn(*mut Fid, Context, *mut usize) -> c_int,
}

#[repr(C)]
pub struct MsgOps {
    size: usize,
    pub recv: unsafe extern "C" fn(*mut FidEp, *mut u8, usize, Context, u64, usize) -> isize,
    recvv_and_recvmsg: [Unused; 2],
    pub send: unsafe extern "C" fn(*mut FidEp, *const u8, usize, Context, u64, usize) -> isize,
}

/// The library's exported functions.
pub struct Functions {
    pub getinfo: unsafe extern "C" fn(
        u32,
        *const c_char,
        *const c_char,
        u64,
        *const Info,
        *mut *mut Info,
    ) -> c_int,
    pub dupinfo: unsafe extern "C" fn(*const Info) -> *mut Info,
    pub freeinfo: unsafe extern "C" fn(*mut Info),
    pub fabric: unsafe extern "C" fn(*mut FabricAttr, *mut *mut Fabric, Context) -> c_int,
    strerror: unsafe extern "C" fn(c_int) -> *const c_char,
    _library: Library,
}

impl Functions {
    /// Loads the library, once and for good.
    pub fn get() -> io::Result<&'static Self> {
        static LOADED: OnceLock<Result<Functions, libloading::Error>> = OnceLock::new();
        // SAFETY: whatever has this name is libfabric, whose functions have these types.
        let loaded = LOADED.get_or_init(|| unsafe {
            let library = keeping_signal_handlers(|| Library::new("libfabric.so.1"))?;
            Ok(Self {
                getinfo: *library.get(b"fi_getinfo")?,
                dupinfo: *library.get(b"fi_dupinfo")?,
                freeinfo: *library.get(b"fi_freeinfo")?,
                fabric: *library.get(b"fi_fabric")?,
                strerror: *library.get(b"fi_strerror")?,
                _library: library,
            })
        });
        loaded.as_ref().map_err(|error| io::Error::new(io::ErrorKind::NotFound, error.to_string()))
    }

    /// Turns a negative status into an error that names the `call`.
    pub fn check(&self, call: &str, status: c_int) -> io::Result<()> {
        if status >= 0 {
            return Ok(());
        }
        // SAFETY: every number has a static string.
        let text = unsafe { CStr::from_ptr((self.strerror)(-status)) }.to_string_lossy();
        Err(io::Error::new(io::Error::from_raw_os_error(-status).kind(), format!("{call}: {text}")))
    }
}

/// A library that some builds of libfabric link to, `libinfinipath`, takes over SIGINT, SIGTERM and more as it is loaded.
fn keeping_signal_handlers<T>(load: impl FnOnce() -> T) -> T {
    // SAFETY: zeros are a valid action, and each signal is given back only what it had.
    unsafe {
        let mut before = [std::mem::zeroed::<libc::sigaction>(); 32];
        for (signal, action) in (0..).zip(&mut before) {
            libc::sigaction(signal, std::ptr::null(), action);
        }
        let loaded = load();
        for (signal, action) in (0..).zip(&before) {
            libc::sigaction(signal, action, std::ptr::null_mut());
        }
        loaded
    }
}
