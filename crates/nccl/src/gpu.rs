//! The one thing that the plugin asks of CUDA's driver, which NCCL has loaded by then.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::io::{Error, Result};
use std::sync::LazyLock;

use libloading::Library;

/// `CU_FLUSH_GPU_DIRECT_RDMA_WRITES_TARGET_CURRENT_CTX` and `..._TO_OWNER`.
const CURRENT_CONTEXT: c_int = 0;
const TO_OWNER: c_int = 100;

type Flush = unsafe extern "C" fn(c_int, c_int) -> c_int;

/// Blocks until this thread's GPU sees all that NICs have written to its memory.
pub fn flush_writes() -> Result<()> {
    // SAFETY: that is the driver's name, and from CUDA 11.3 on its function has this type.
    static LOADED: LazyLock<std::result::Result<(Flush, Library), libloading::Error>> =
        LazyLock::new(|| unsafe {
            let library = Library::new("libcuda.so.1")?;
            let flush = *library.get(b"cuFlushGPUDirectRDMAWrites")?;
            Ok((flush, library))
        });
    let (flush, _) = LOADED.as_ref().map_err(Error::other)?;
    // SAFETY: it takes no pointer.
    match unsafe { flush(CURRENT_CONTEXT, TO_OWNER) } {
        0 => Ok(()),
        code => {
            Err(Error::other(format!("cuFlushGPUDirectRDMAWrites has failed with error {code}")))
        }
    }
}
