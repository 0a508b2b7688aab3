//! One GPU's primary context, which PyTorch uses too, with the kernel loaded.

#![allow(unsafe_code)]

use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use cudarc::driver::{DriverError, result, sys};

const PTX: &str = concat!(include_str!("../kernels/jobs.ptx"), "\0");

/// Why a GPU cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The machine has no driver, or one that is too old for the kernel.
    #[error("there is no NVIDIA driver for CUDA 12.1 or later")]
    NoDriver,
    /// The driver refused a call.
    #[error(transparent)]
    Driver(#[from] DriverError),
}

/// The bytes that Graywire's sums have moved between the host and a GPU.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Traffic {
    pub to_device: usize,
    pub to_host: usize,
}

/// A GPU.
pub struct Device {
    /// Its number among those that this process sees.
    pub index: sys::CUdevice,
    context: sys::CUcontext,
    module: sys::CUmodule,
    pub(crate) kernel: sys::CUfunction,
    process: u32,
    pub(crate) bytes_to_device: AtomicUsize,
    pub(crate) bytes_to_host: AtomicUsize,
}

// SAFETY: CUDA's handles belong to no thread, and the driver locks them itself.
unsafe impl Send for Device {}
// SAFETY: as above.
unsafe impl Sync for Device {}

impl Device {
    /// Opens the GPU that this thread is using. If there is none, a server's ranks take the GPUs
    /// in turn, each by its `place` in the server.
    pub fn open(place: usize) -> Result<Arc<Self>, Error> {
        let (mut version, mut index) = (0, 0);
        // SAFETY: every pointer is to a local, and the driver is called only if it is there.
        let context = unsafe {
            if sys::is_culib_present() {
                sys::cuDriverGetVersion(&raw mut version).result()?;
            }
            if version < 12_010 {
                return Err(Error::NoDriver);
            }
            result::init()?;
            if sys::cuCtxGetDevice(&raw mut index).result().is_err() {
                index = result::device::get(place as i32 % result::device::get_count()?.max(1))?;
            }
            // It is never released, which could end the context under its other users.
            result::primary_ctx::retain(index)?
        };
        let mut device = Self {
            index,
            context,
            module: null_mut(),
            kernel: null_mut(),
            process: std::process::id(),
            bytes_to_device: 0.into(),
            bytes_to_host: 0.into(),
        };
        // SAFETY: the text ends in a zero, and the module is used only once it has been loaded.
        unsafe {
            device.module = device.with(|| result::module::load_data(PTX.as_ptr().cast()))?;
            device.kernel =
                device.with(|| result::module::get_function(device.module, c"run_jobs".into()))?;
        }
        Ok(Arc::new(device))
    }

    /// Since it was opened.
    pub fn traffic(&self) -> Traffic {
        Traffic {
            to_device: self.bytes_to_device.load(Relaxed),
            to_host: self.bytes_to_host.load(Relaxed),
        }
    }

    /// Whether this is a forked child, in which CUDA does not work and any lock may be held.
    pub(crate) fn is_inherited(&self) -> bool {
        std::process::id() != self.process
    }

    /// Makes the driver's `calls` in this GPU's context, and leaves the thread in its own.
    pub(crate) fn with<T>(
        &self,
        calls: impl FnOnce() -> Result<T, DriverError>,
    ) -> Result<T, Error> {
        if self.is_inherited() {
            return Err(DriverError(sys::CUresult::CUDA_ERROR_NOT_INITIALIZED).into());
        }
        // SAFETY: the context is retained.
        unsafe { sys::cuCtxPushCurrent_v2(self.context) }.result()?;
        let outcome = calls();
        // SAFETY: the pointer is to a temporary.
        unsafe { sys::cuCtxPopCurrent_v2(&mut null_mut()) }.result()?;
        Ok(outcome?)
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        if !self.module.is_null() {
            // SAFETY: whatever launches the kernel holds the device until the launch has ended.
            let _ = self.with(|| unsafe { result::module::unload(self.module) });
        }
    }
}
