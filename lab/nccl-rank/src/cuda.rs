//! What CUDA and NVML say of a server of eight H100s. Every call is done when it returns, so streams
//! and events mean nothing. A function here may ignore its last arguments, as the C ABI allows.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use crate::{kernel, memory};

/// Any stream, event or function.
pub const STREAM: usize = 0x100;
const GPUS: c_int = 8;
const COMPUTE_CAPABILITY: [c_int; 2] = [9, 0];

static DEVICE: AtomicI32 = AtomicI32::new(0);

/// The stand-in for the function of this name.
pub fn stand_in(name: &str) -> Option<*const ()> {
    Some(match name {
        "cudaSetDevice" => set_device as _,
        "cudaGetDevice" => device as _,
        "cudaGetDeviceCount" | "nvmlDeviceGetCount_v2" => count as _,
        "cudaDriverGetVersion" | "cudaRuntimeGetVersion" => version as _,
        "cudaGetDriverEntryPointByVersion" => entry_point as _,
        "cudaDeviceGetAttribute" | "cuDeviceGetAttribute" => attribute as _,
        "cudaGetDeviceProperties" => properties as _,
        "cudaDeviceGetPCIBusId" => bus_id as _,
        "cuDeviceGetUuid" => uuid as _,
        "cuDeviceGet" => same_number as _,
        "cudaDeviceCanAccessPeer" => yes as _,
        "cudaStreamIsCapturing" => not_capturing as _,
        "cudaStreamGetCaptureInfo" => not_capturing as _,
        "cudaStreamCreateWithFlags"
        | "cudaEventCreateWithFlags"
        | "cudaGetFuncBySymbol"
        | "cuCtxGetCurrent" => handle as _,
        "cudaMalloc" | "cudaHostAlloc" => memory::allocate as _,
        "cudaFree" | "cudaFreeHost" | "cudaIpcCloseMemHandle" => memory::free as _,
        "cudaIpcGetMemHandle" => memory::export as _,
        "cudaIpcOpenMemHandle" => memory::import as _,
        "cudaMemcpy" | "cudaMemcpyAsync" => memory::copy as _,
        "cudaMemset" | "cudaMemsetAsync" => memory::fill as _,
        "cudaHostGetDevicePointer" => same_address as _,
        "cudaLaunchHostFunc" => call_back as _,
        "cuLaunchKernelEx" => kernel::launch as _,
        "nvmlDeviceGetHandleByIndex" => handle_by_index as _,
        "nvmlDeviceGetHandleByPciBusId" => handle_by_bus_id as _,
        "nvmlDeviceGetIndex" => index_of_handle as _,
        "nvmlDeviceGetCudaComputeCapability" => capability as _,
        "nvmlDeviceGetP2PStatus" => peers_are_reachable as _,
        "cudaDeviceEnablePeerAccess"
        | "cudaEventDestroy"
        | "cudaEventQuery"
        | "cudaEventRecord"
        | "cudaEventSynchronize"
        | "cudaFuncGetAttributes"
        | "cudaFuncSetAttribute"
        | "cudaGetLastError"
        | "cudaHostRegister"
        | "cudaHostUnregister"
        | "cudaStreamDestroy"
        | "cudaStreamSynchronize"
        | "cudaStreamWaitEvent"
        | "cudaThreadExchangeStreamCaptureMode"
        | "cuGetErrorName"
        | "cuGetErrorString"
        | "nvmlInit"
        | "nvmlInit_v2" => succeed as _,
        "nvmlErrorString" => explanation as _,
        _ if name.starts_with("nvml") => not_supported as _,
        _ => return None,
    })
}

fn put<T>(out: &mut T, value: T) -> c_int {
    *out = value;
    0
}

/// As in the tree that `real_nccl.py` describes.
fn bus_id_of(device: c_int) -> String {
    format!("0000:{}3:00.0", device + 1)
}

extern "C" fn succeed() -> c_int {
    0
}

extern "C" fn not_supported() -> c_int {
    3
}

extern "C" fn explanation() -> *const c_char {
    c"the stand-in does not have it".as_ptr()
}

/// A process has one GPU, so all its threads have the same.
pub extern "C" fn set_device(device: c_int) -> c_int {
    DEVICE.store(device, Relaxed);
    0
}

extern "C" fn device(out: &mut c_int) -> c_int {
    put(out, DEVICE.load(Relaxed))
}

extern "C" fn count(out: &mut c_int) -> c_int {
    put(out, GPUS)
}

extern "C" fn version(out: &mut c_int) -> c_int {
    put(out, 13_000)
}

unsafe extern "C" fn entry_point(
    name: *const c_char,
    out: &mut *const (),
    _version: c_int,
    _flags: u64,
    is_missing: &mut c_int,
) -> c_int {
    // SAFETY: it is one of NCCL's constants.
    let function = stand_in(&unsafe { CStr::from_ptr(name) }.to_string_lossy());
    *is_missing = function.is_none().into();
    put(out, function.unwrap_or_default())
}

/// It has no optional feature but GPUDirect RDMA.
extern "C" fn attribute(out: &mut c_int, which: c_int) -> c_int {
    const MAJOR: c_int = 75;
    const MINOR: c_int = 76;
    const SHARED_BYTES: c_int = 97;
    const GPU_DIRECT_RDMA: c_int = 116;
    let value = match which {
        MAJOR => COMPUTE_CAPABILITY[0],
        MINOR => COMPUTE_CAPABILITY[1],
        SHARED_BYTES => 227 << 10,
        GPU_DIRECT_RDMA => 1,
        _ => 0,
    };
    put(out, value)
}

/// NCCL reads only the name and the size of the memory, which are near the start.
extern "C" fn properties(out: &mut [u8; 512]) -> c_int {
    put(out, [0; 512])
}

extern "C" fn bus_id(out: &mut [u8; 13], _room: c_int, device: c_int) -> c_int {
    out.copy_from_slice((bus_id_of(device) + "\0").as_bytes());
    0
}

/// It must differ between servers too.
extern "C" fn uuid(out: &mut [u32; 4], device: c_int) -> c_int {
    put(out, [std::process::id(), device as u32, 0, 0])
}

extern "C" fn same_number(out: &mut c_int, number: c_int) -> c_int {
    put(out, number)
}

extern "C" fn same_address(out: &mut usize, address: usize) -> c_int {
    put(out, address)
}

extern "C" fn yes(out: &mut c_int) -> c_int {
    put(out, 1)
}

extern "C" fn not_capturing(_stream: usize, out: &mut c_int) -> c_int {
    put(out, 0)
}

extern "C" fn handle(out: &mut usize) -> c_int {
    put(out, STREAM)
}

extern "C" fn call_back(
    _stream: usize,
    function: extern "C" fn(*mut c_void),
    with: *mut c_void,
) -> c_int {
    function(with);
    0
}

/// A handle of NVML's is the GPU's index, plus one so that it is not null.
extern "C" fn handle_by_index(index: c_int, out: &mut usize) -> c_int {
    put(out, index as usize + 1)
}

extern "C" fn index_of_handle(handle: usize, out: &mut c_int) -> c_int {
    put(out, handle as c_int - 1)
}

unsafe extern "C" fn handle_by_bus_id(bus_id: *const c_char, out: &mut usize) -> c_int {
    // SAFETY: NCCL has terminated it.
    let wanted = unsafe { CStr::from_ptr(bus_id) }.to_string_lossy();
    handle_by_index((0..GPUS).find(|&it| bus_id_of(it) == wanted).expect("it is a GPU's"), out)
}

extern "C" fn capability(_handle: usize, major: &mut c_int, minor: &mut c_int) -> c_int {
    [*major, *minor] = COMPUTE_CAPABILITY;
    0
}

extern "C" fn peers_are_reachable(_: usize, _: usize, _way: c_int, out: &mut c_int) -> c_int {
    put(out, 0)
}
