//! The part of `infiniband/verbs.h` that is used, for 64-bit Linux. Names are the header's.

use std::ffi::{c_char, c_int, c_void};
use std::io;
use std::sync::OnceLock;

use libloading::Library;
use nix::errno::Errno;
use nix::sys::resource::{RLIM_INFINITY, Resource, getrlimit};

/// An object of which no field is read.
pub type Handle = *mut c_void;

pub const ACCESS_LOCAL_WRITE: c_int = 1;
pub const ACCESS_REMOTE_WRITE: c_int = 2;
/// The library leaves it out if the kernel does not know it.
pub const ACCESS_RELAXED_ORDERING: c_int = 1 << 20;
pub const GID_TYPE_IB: u32 = 0;
pub const GID_TYPE_ROCE_V2: u32 = 2;
pub const QPT_RC: u32 = 2;
pub const WR_RDMA_WRITE_WITH_IMM: u32 = 1;
pub const WR_SEND: u32 = 2;
pub const WC_RECV: u32 = 1 << 7;
pub const WC_RECV_RDMA_WITH_IMM: u32 = WC_RECV + 1;

pub const QPS_INIT: u32 = 1;
pub const QPS_RTR: u32 = 2;
pub const QPS_RTS: u32 = 3;
pub const QP_STATE: c_int = 1;
pub const QP_ACCESS_FLAGS: c_int = 1 << 3;
pub const QP_PKEY_INDEX: c_int = 1 << 4;
pub const QP_PORT: c_int = 1 << 5;
pub const QP_AV: c_int = 1 << 7;
pub const QP_PATH_MTU: c_int = 1 << 8;
pub const QP_TIMEOUT: c_int = 1 << 9;
pub const QP_RETRY_CNT: c_int = 1 << 10;
pub const QP_RNR_RETRY: c_int = 1 << 11;
pub const QP_RQ_PSN: c_int = 1 << 12;
pub const QP_MAX_QP_RD_ATOMIC: c_int = 1 << 13;
pub const QP_MIN_RNR_TIMER: c_int = 1 << 15;
pub const QP_SQ_PSN: c_int = 1 << 16;
pub const QP_MAX_DEST_RD_ATOMIC: c_int = 1 << 17;
pub const QP_DEST_QPN: c_int = 1 << 20;

/// The start of `ibv_context`. The header's inline functions call the provider through these.
#[repr(C)]
pub struct Context {
    pub device: Handle,
    _before: [usize; 11],
    pub poll_cq: unsafe extern "C" fn(Handle, c_int, *mut Wc) -> c_int,
    pub req_notify_cq: unsafe extern "C" fn(Handle, c_int) -> c_int,
    _between: [usize; 12],
    pub post_send: unsafe extern "C" fn(*mut Qp, *const SendWr, *mut Handle) -> c_int,
    pub post_recv: unsafe extern "C" fn(*mut Qp, *const RecvWr, *mut Handle) -> c_int,
}

#[repr(C)]
pub struct CompChannel {
    _context: Handle,
    pub fd: c_int,
}

#[repr(C)]
pub struct Mr {
    _before: [u32; 9],
    pub lkey: u32,
    pub rkey: u32,
}

#[repr(C)]
pub struct Qp {
    _before: [u32; 13],
    pub qp_num: u32,
}

#[repr(C, align(8))]
#[derive(Clone, Copy, Default)]
pub struct GidEntry {
    pub gid: [u8; 16],
    pub gid_index: u32,
    pub port_num: u32,
    pub gid_type: u32,
    _ndev_ifindex: u32,
}

/// With room for the fields that later versions add.
#[repr(C)]
#[derive(Default)]
pub struct PortAttr {
    _state_and_max_mtu: [u32; 2],
    pub active_mtu: u32,
    _between: [u32; 5],
    pub pkey_tbl_len: u16,
    pub lid: u16,
    _rest: [u32; 24],
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Wc {
    pub wr_id: u64,
    pub status: u32,
    pub opcode: u32,
    _vendor_err: u32,
    pub byte_len: u32,
    pub imm_data: u32,
    _rest: [u32; 5],
}

#[repr(C)]
#[derive(Clone, Copy)]
pub struct Sge {
    pub addr: u64,
    pub length: u32,
    pub lkey: u32,
}

#[repr(C)]
pub struct RecvWr {
    pub wr_id: u64,
    pub next: usize,
    pub sg_list: *const Sge,
    pub num_sge: c_int,
}

#[repr(C)]
pub struct SendWr {
    pub wr_id: u64,
    pub next: usize,
    pub sg_list: *const Sge,
    pub num_sge: c_int,
    pub opcode: u32,
    pub send_flags: u32,
    pub imm_data: u32,
    pub remote_addr: u64,
    pub rkey: u32,
    pub rest: [u32; 19],
}

impl SendWr {
    /// It points at the `spans`, which must outlast it.
    pub fn new(wr_id: u64, opcode: u32, spans: &[Sge]) -> Self {
        let (sg_list, num_sge) = (spans.as_ptr(), spans.len() as c_int);
        let (next, send_flags, imm_data, remote_addr, rkey, rest) = Default::default();
        Self {
            wr_id,
            next,
            sg_list,
            num_sge,
            opcode,
            send_flags,
            imm_data,
            remote_addr,
            rkey,
            rest,
        }
    }
}

#[repr(C)]
#[derive(Clone, Copy)]
pub struct QpInitAttr {
    pub qp_context: usize,
    pub send_cq: Handle,
    pub recv_cq: Handle,
    pub srq: usize,
    pub max_send_wr: u32,
    pub max_recv_wr: u32,
    pub max_send_sge: u32,
    pub max_recv_sge: u32,
    pub max_inline_data: u32,
    pub qp_type: u32,
    pub sq_sig_all: c_int,
    /// Padding, unless this is the start of an `ibv_qp_init_attr_ex`.
    pub comp_mask: u32,
}

impl QpInitAttr {
    /// With room for `depth` sends and as many receives, which all complete in `queue`.
    pub fn reliable(queue: Handle, depth: usize) -> Self {
        Self {
            qp_context: 0,
            send_cq: queue,
            recv_cq: queue,
            srq: 0,
            max_send_wr: depth as u32,
            max_recv_wr: depth as u32,
            max_send_sge: 2,
            max_recv_sge: 1,
            max_inline_data: 0,
            qp_type: QPT_RC,
            sq_sig_all: 1,
            comp_mask: 0,
        }
    }
}

#[repr(C, align(8))]
#[derive(Default)]
pub struct AhAttr {
    pub dgid: [u8; 16],
    pub flow_label: u32,
    pub sgid_index: u8,
    pub hop_limit: u8,
    pub traffic_class: u8,
    pub padding: u8,
    pub dlid: u16,
    pub sl: u8,
    pub src_path_bits: u8,
    pub static_rate: u8,
    pub is_global: u8,
    pub port_num: u8,
}

#[repr(C)]
#[derive(Default)]
pub struct QpAttr {
    pub qp_state: u32,
    pub cur_qp_state: u32,
    pub path_mtu: u32,
    pub path_mig_state_and_qkey: [u32; 2],
    pub rq_psn: u32,
    pub sq_psn: u32,
    pub dest_qp_num: u32,
    pub qp_access_flags: u32,
    pub cap: [u32; 5],
    pub ah_attr: AhAttr,
    pub alt_ah_attr: AhAttr,
    pub pkey_index: u16,
    pub alt_pkey_index: u16,
    pub draining_and_reads: [u8; 4],
    pub min_rnr_timer: u8,
    pub port_num: u8,
    pub timeout: u8,
    pub retry_cnt: u8,
    pub rnr_retry: u8,
    pub rest: [u8; 11],
}

/// Declares the exported functions. Where one has two versions, the default is the one wanted.
macro_rules! functions {
    ($($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub struct Functions {
            $(pub $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
            /// Only rdma-core 34 and later have it.
            pub ibv_reg_dmabuf_mr: Option<RegisterDmaBuf>,
            _library: Library,
        }

        /// # Safety
        /// Whatever has this name must be libibverbs.
        unsafe fn load(name: &str) -> Result<Functions, libloading::Error> {
            // SAFETY: its functions have these types.
            unsafe {
                let library = Library::new(name)?;
                Ok(Functions {
                    $($name: *library.get(stringify!($name).as_bytes())?,)*
                    ibv_reg_dmabuf_mr: library.get(b"ibv_reg_dmabuf_mr").ok().map(|it| *it),
                    _library: library,
                })
            }
        }
    };
}

/// Takes a domain, an offset in the dma-buf, a length, the address that requests will use, the
/// dma-buf's descriptor, and the rights.
pub type RegisterDmaBuf = unsafe extern "C" fn(Handle, u64, usize, u64, c_int, c_int) -> *mut Mr;

functions! {
    ibv_fork_init() -> c_int;
    ibv_get_device_list(*mut c_int) -> *mut Handle;
    ibv_free_device_list(*mut Handle);
    ibv_get_device_name(Handle) -> *const c_char;
    ibv_open_device(Handle) -> *mut Context;
    ibv_close_device(*mut Context) -> c_int;
    _ibv_query_gid_table(*mut Context, *mut GidEntry, usize, u32, usize) -> isize;
    ibv_query_port(*mut Context, u8, *mut PortAttr) -> c_int;
    ibv_alloc_pd(*mut Context) -> Handle;
    ibv_dealloc_pd(Handle) -> c_int;
    ibv_reg_mr(Handle, *mut u8, usize, c_int) -> *mut Mr;
    ibv_reg_mr_iova2(Handle, *mut u8, usize, u64, c_int) -> *mut Mr;
    ibv_dereg_mr(*mut Mr) -> c_int;
    ibv_create_comp_channel(*mut Context) -> *mut CompChannel;
    ibv_destroy_comp_channel(*mut CompChannel) -> c_int;
    ibv_create_cq(*mut Context, c_int, usize, *mut CompChannel, c_int) -> Handle;
    ibv_destroy_cq(Handle) -> c_int;
    ibv_get_cq_event(*mut CompChannel, *mut Handle, *mut Handle) -> c_int;
    ibv_ack_cq_events(Handle, u32);
    ibv_create_qp(Handle, *mut QpInitAttr) -> *mut Qp;
    ibv_modify_qp(*mut Qp, *const QpAttr, c_int) -> c_int;
    ibv_destroy_qp(*mut Qp) -> c_int;
    ibv_wc_status_str(u32) -> *const c_char;
}

impl Functions {
    /// Loads the library, once and for good.
    pub fn get() -> io::Result<&'static Self> {
        static LOADED: OnceLock<Result<Functions, libloading::Error>> = OnceLock::new();
        // SAFETY: that is its name. Before Linux 5.12 a fork could move pinned pages from under the
        // NIC unless the library is told first. It refuses only if another user has come earlier.
        let loaded = LOADED.get_or_init(|| unsafe {
            load("libibverbs.so.1").inspect(|it| _ = (it.ibv_fork_init)())
        });
        loaded.as_ref().map_err(|error| {
            let advice =
                "install rdma-core 32 or later (libibverbs1 and ibverbs-providers on Debian)";
            io::Error::new(io::ErrorKind::NotFound, format!("{error}: {advice}"))
        })
    }
}

/// One of the library's objects, which is destroyed with this.
pub struct Owned<T> {
    pub raw: *mut T,
    destroy: unsafe extern "C" fn(*mut T) -> c_int,
}

// SAFETY: libibverbs lets any thread use any object.
unsafe impl<T> Send for Owned<T> {}
// SAFETY: as above.
unsafe impl<T> Sync for Owned<T> {}

impl<T> Owned<T> {
    /// Takes what the last call has returned, or its error while `doing` something.
    ///
    /// # Safety
    /// `destroy` must be that object's destructor, and its parents must outlive the result.
    pub unsafe fn new(
        doing: &str,
        raw: *mut T,
        destroy: unsafe extern "C" fn(*mut T) -> c_int,
    ) -> io::Result<Self> {
        match raw.is_null() {
            true => Err(explain(doing, io::Error::last_os_error())),
            false => Ok(Self { raw, destroy }),
        }
    }

    /// Destroys it now. If that fails, the object is left for good.
    pub fn destroy(self) -> io::Result<()> {
        let this = std::mem::ManuallyDrop::new(self);
        // SAFETY: `new` was promised this.
        match unsafe { (this.destroy)(this.raw) } {
            // Its device has been reset or removed, and the kernel has destroyed all that was on it.
            status if status == Errno::EIO as c_int => Ok(()),
            status => check("destroying", status),
        }
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: `new` was promised this.
        unsafe { (self.destroy)(self.raw) };
    }
}

/// Turns a status, which is an `errno` or zero, into an error that says what was being done.
pub fn check(doing: &str, status: c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(explain(doing, io::Error::from_raw_os_error(status))) }
}

/// Regions and queues are both pinned, and the kernel says no more than this if it may pin no more.
fn explain(doing: &str, error: io::Error) -> io::Error {
    let may_be_limit =
        matches!(error.kind(), io::ErrorKind::OutOfMemory | io::ErrorKind::PermissionDenied);
    let advice = match getrlimit(Resource::RLIMIT_MEMLOCK) {
        Ok((limit, _)) if may_be_limit && limit != RLIM_INFINITY => format!(
            "; this process may lock only {} KiB of memory, and each NIC counts apart: raise \
             `ulimit -l`, or give a container `--ulimit memlock=-1`",
            limit >> 10
        ),
        _ => String::new(),
    };
    io::Error::new(error.kind(), format!("{doing}: {error}{advice}"))
}

// As a C compiler lays out the structures of rdma-core 44, whose ABI is stable.
const _: () = {
    use std::mem::offset_of;
    assert!(offset_of!(Context, poll_cq) == 96 && offset_of!(Context, post_send) == 208);
    assert!(offset_of!(Mr, lkey) == 36 && offset_of!(Qp, qp_num) == 52);
    assert!(size_of::<GidEntry>() == 32 && offset_of!(PortAttr, lid) == 34);
    assert!(size_of::<Wc>() == 48 && size_of::<SendWr>() == 128 && size_of::<RecvWr>() == 32);
    assert!(offset_of!(Wc, imm_data) == 24 && offset_of!(SendWr, remote_addr) == 40);
    assert!(size_of::<QpInitAttr>() == 64 && size_of::<QpAttr>() == 144);
    assert!(offset_of!(QpAttr, ah_attr) == 56 && offset_of!(AhAttr, dlid) == 24);
    assert!(offset_of!(QpAttr, pkey_index) == 120 && offset_of!(QpAttr, timeout) == 130);
};
