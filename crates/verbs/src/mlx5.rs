//! Makes queue pairs that may receive into a GPU's memory on NVIDIA's NICs.
//!
//! By default those put a message of up to 64 bytes in its completion, and the processor copies it to its place, which
//! faults on a GPU's address. mlx5dv_create_qp(3) turns that off. Names are those of `infiniband/mlx5dv.h`.

use std::sync::OnceLock;

use libloading::Library;

use crate::abi::{Context, Handle, Qp, QpInitAttr};

const QP_INIT_ATTR_PD: u32 = 1;
const QP_INIT_ATTR_MASK_QP_CREATE_FLAGS: u64 = 1;
const QP_CREATE_DISABLE_SCATTER_TO_CQE: u32 = 1 << 3;

/// Only the fields that its `comp_mask` names are read, as in the next.
#[repr(C)]
struct QpInitAttrEx {
    start: QpInitAttr,
    pd: Handle,
    _rest: [u64; 16],
}

#[repr(C)]
struct DvQpInitAttr {
    comp_mask: u64,
    create_flags: u32,
    _rest: [u32; 15],
}

pub struct Mlx5 {
    is_supported: unsafe extern "C" fn(Handle) -> bool,
    create_qp: unsafe extern "C" fn(*mut Context, *mut QpInitAttrEx, *mut DvQpInitAttr) -> *mut Qp,
    _library: Library,
}

impl Mlx5 {
    /// The library is also libibverbs's provider for those NICs, so none is open without it.
    pub fn get() -> Option<&'static Self> {
        static LOADED: OnceLock<Option<Mlx5>> = OnceLock::new();
        // SAFETY: that is its name, and its functions have these types.
        let load = || unsafe {
            let library = Library::new("libmlx5.so.1").ok()?;
            Some(Self {
                is_supported: *library.get(b"mlx5dv_is_supported").ok()?,
                create_qp: *library.get(b"mlx5dv_create_qp").ok()?,
                _library: library,
            })
        };
        LOADED.get_or_init(load).as_ref()
    }

    /// As `ibv_create_qp`, or `None` for another maker's NIC.
    ///
    /// # Safety
    /// `context` must be open, and have `domain` and the queues of `shape`.
    pub unsafe fn create(
        &self,
        context: *mut Context,
        domain: Handle,
        shape: QpInitAttr,
    ) -> Option<*mut Qp> {
        let start = QpInitAttr { comp_mask: QP_INIT_ATTR_PD, ..shape };
        let mut shape = QpInitAttrEx { start, pd: domain, _rest: [0; _] };
        let mut extras = DvQpInitAttr {
            comp_mask: QP_INIT_ATTR_MASK_QP_CREATE_FLAGS,
            create_flags: QP_CREATE_DISABLE_SCATTER_TO_CQE,
            _rest: [0; _],
        };
        // SAFETY: the caller vouches for it.
        unsafe {
            (self.is_supported)((*context).device)
                .then(|| (self.create_qp)(context, &mut shape, &mut extras))
        }
    }
}

/// The stand-in reads the request where a C compiler puts its fields, by the headers of rdma-core 44.
#[test]
fn an_mlx5_nic_is_told_to_put_no_payload_in_completions() {
    unsafe extern "C" fn is_supported(device: Handle) -> bool {
        device.addr() == 5
    }
    unsafe extern "C" fn create_qp(
        _: *mut Context,
        shape: *mut QpInitAttrEx,
        extras: *mut DvQpInitAttr,
    ) -> *mut Qp {
        // SAFETY: each is longer, and has no padding there.
        let (shape, extras) = unsafe { (*shape.cast::<[u32; 18]>(), *extras.cast::<[u32; 3]>()) };
        std::ptr::without_provenance_mut(
            (shape[13..] == [2, 1, 1, 7, 0] && extras == [1, 0, 8]).into(),
        )
    }
    let mlx5 =
        Mlx5 { is_supported, create_qp, _library: libloading::os::unix::Library::this().into() };
    let create = |device: usize| {
        let (mut context, handle) = ([device; 32], std::ptr::without_provenance_mut(7));
        // SAFETY: only the context's first word is read.
        unsafe { mlx5.create(context.as_mut_ptr().cast(), handle, QpInitAttr::reliable(handle, 1)) }
    };
    assert_eq!([5, 4].map(|it| create(it).map(|it| it.addr())), [Some(1), None]);
}
