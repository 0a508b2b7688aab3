//! The public calls of NCCL that a rank makes.

use std::ffi::{c_int, c_void};
use std::path::Path;
use std::ptr::null_mut;
use std::time::Duration;

use crate::kernel::Kernel;
use crate::{cuda, patch};

/// The release whose structures `layout` describes.
const VERSION: c_int = 23_203;
const UINT32: c_int = 3;
const SUM: c_int = 0;
/// After so many turns with no progress the kernel sleeps between them, to spare a busy machine.
const EAGER_TURNS: u32 = 2000;

/// The error is an `ncclResult_t`.
pub type Result<T> = std::result::Result<T, c_int>;
type Handle = *mut c_void;

#[repr(C)]
pub struct UniqueId(pub [u8; 128]);

/// It is never unloaded, since NCCL's threads may outlive it.
pub struct Library(&'static libloading::Library);

pub struct Communicator<'a> {
    library: &'a Library,
    handle: Handle,
}

/// Calls a function of `nccl.h` with these arguments, each of the type that is declared there.
macro_rules! call {
    ($library:expr, $name:literal $(, $argument:expr => $type:ty)*) => {{
        // SAFETY: each use has the function's type, and pointers that outlive the call's work.
        let status = unsafe {
            let function = $library.0.get::<unsafe extern "C" fn($($type),*) -> c_int>($name);
            function.expect("NCCL has it")($($argument),*)
        };
        if status == 0 { Ok(()) } else { Err(status) }
    }};
}

impl Library {
    pub fn load(path: &Path) -> Self {
        // SAFETY: its initializers only register kernels with its own copy of CUDA's runtime.
        let loaded = unsafe { libloading::Library::new(path) }.expect("the library loads");
        let (library, mut version) = (Self(Box::leak(Box::new(loaded))), 0);
        call!(library, "ncclGetVersion", &mut version => &mut c_int).expect("it has a version");
        assert_eq!(version, VERSION, "the stand-in knows the structures of one release of NCCL");
        patch::install(path, library.0);
        library
    }

    pub fn unique_id(&self) -> Result<UniqueId> {
        let mut id = UniqueId([0; 128]);
        call!(self, "ncclGetUniqueId", &mut id => &mut UniqueId).map(|()| id)
    }

    pub fn join(&self, id: UniqueId, rank: c_int, size: c_int) -> Result<Communicator<'_>> {
        let mut handle = null_mut();
        call!(self, "ncclCommInitRank",
            &mut handle => &mut Handle, size => c_int, id => UniqueId, rank => c_int)?;
        Ok(Communicator { library: self, handle })
    }
}

impl Communicator<'_> {
    /// Has NCCL plan a sum in place and set its proxy going. The kernel has yet to run.
    pub fn launch(&self, numbers: &mut [u32]) -> Result<()> {
        let (data, count) = (numbers.as_mut_ptr(), numbers.len());
        call!(self.library, "ncclAllReduce",
            data => *mut u32, data => *mut u32, count => usize, UINT32 => c_int, SUM => c_int,
            self.handle => Handle, cuda::STREAM => usize)
    }

    /// Runs the kernel, and looks for errors meanwhile as a framework's watchdog does.
    pub fn all_reduce(&self, numbers: &mut [u32]) -> Result<()> {
        self.launch(numbers)?;
        let (mut kernel, mut idle_turns) = (Kernel::take_launched(), 0);
        while !kernel.has_ended() {
            // SAFETY: the communicator and the numbers outlive the kernel.
            idle_turns = if unsafe { kernel.advance() } { 0 } else { idle_turns + 1 };
            match idle_turns {
                0 => {}
                1..EAGER_TURNS => std::thread::yield_now(),
                _ => std::thread::sleep(Duration::from_micros(200)),
            }
            let mut error = 0;
            call!(self.library, "ncclCommGetAsyncError",
                self.handle => Handle, &mut error => &mut c_int)?;
            if error != 0 {
                return Err(error);
            }
        }
        Ok(())
    }

    pub fn abort(self) -> Result<()> {
        call!(self.library, "ncclCommAbort", self.handle => Handle)
    }

    pub fn destroy(self) -> Result<()> {
        call!(self.library, "ncclCommDestroy", self.handle => Handle)
    }
}
