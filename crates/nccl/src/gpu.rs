//! The one thing that the plugin asks of CUDA's driver, which NCCL has loaded by then.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::io::{Error, ErrorKind, Result};
use std::sync::LazyLock;

use libloading::Library;

/// `CU_DEVICE_ATTRIBUTE_GPU_DIRECT_RDMA_FLUSH_WRITES_OPTIONS`, and its bit for a flush by the host.
const FLUSH_OPTIONS: c_int = 117;
const BY_THE_HOST: c_int = 1;
/// `CU_DEVICE_ATTRIBUTE_GPU_DIRECT_RDMA_WRITES_ORDERING`: to whom writes are visible with no flush.
const WRITES_ORDERING: c_int = 118;
/// `CU_FLUSH_GPU_DIRECT_RDMA_WRITES_TARGET_CURRENT_CTX` and `..._TO_OWNER`.
const CURRENT_CONTEXT: c_int = 0;
const TO_OWNER: c_int = 100;

/// The driver's functions, as CUDA 11.3 and later have them.
struct Driver {
    current_device: extern "C" fn(&mut c_int) -> c_int,
    attribute: extern "C" fn(&mut c_int, c_int, c_int) -> c_int,
    flush: extern "C" fn(c_int, c_int) -> c_int,
}

/// Returns once this thread's GPU sees all that NICs have written to its memory.
pub fn flush_writes() -> Result<()> {
    // SAFETY: that is the driver's name, those are its functions' types, and it stays loaded.
    static DRIVER: LazyLock<std::result::Result<Driver, libloading::Error>> =
        LazyLock::new(|| unsafe {
            let library = Box::leak(Box::new(Library::new("libcuda.so.1")?));
            Ok(Driver {
                current_device: *library.get(b"cuCtxGetDevice")?,
                attribute: *library.get(b"cuDeviceGetAttribute")?,
                flush: *library.get(b"cuFlushGPUDirectRDMAWrites")?,
            })
        });
    DRIVER.as_ref().map_err(Error::other)?.flush_writes()
}

impl Driver {
    fn flush_writes(&self) -> Result<()> {
        let (mut device, mut ordering, mut options) = (0, 0, 0);
        check((self.current_device)(&mut device))?;
        check((self.attribute)(&mut ordering, WRITES_ORDERING, device))?;
        if ordering >= TO_OWNER {
            return Ok(());
        }
        check((self.attribute)(&mut options, FLUSH_OPTIONS, device))?;
        if options & BY_THE_HOST == 0 {
            let problem = "this GPU's driver cannot make it see what a NIC has written: \
                unset GRAYWIRE_GPU_DIRECT";
            return Err(Error::new(ErrorKind::InvalidInput, problem));
        }
        check((self.flush)(CURRENT_CONTEXT, TO_OWNER))
    }
}

fn check(code: c_int) -> Result<()> {
    match code {
        0 => Ok(()),
        _ => Err(Error::other(format!(
            "flushing a NIC's writes has failed with CUDA's error {code}"
        ))),
    }
}

#[test]
fn a_gpu_is_flushed_only_if_it_needs_that_and_can_be() {
    extern "C" fn device<const NUMBER: c_int>(out: &mut c_int) -> c_int {
        *out = NUMBER;
        0
    }
    /// GPU 0 orders its writes, and GPU 1 can be flushed.
    extern "C" fn attribute(out: &mut c_int, which: c_int, device: c_int) -> c_int {
        *out = match (which, device) {
            (WRITES_ORDERING, 0) => TO_OWNER,
            (FLUSH_OPTIONS, 1) => BY_THE_HOST,
            _ => 0,
        };
        0
    }
    extern "C" fn flush(_: c_int, _: c_int) -> c_int {
        999
    }
    let outcome = |current_device| {
        Driver { current_device, attribute, flush }.flush_writes().map_err(|it| it.to_string())
    };
    assert_eq!(outcome(device::<0>), Ok(()));
    assert!(outcome(device::<1>).unwrap_err().contains("999"));
    assert!(outcome(device::<2>).unwrap_err().contains("unset GRAYWIRE_GPU_DIRECT"));
}
