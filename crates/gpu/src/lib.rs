//! Sums on NVIDIA GPUs, with the bits that `graywire-sum` gives and in its format of partial sums.
//!
//! It has run on `lab/gpu-emulator` and on one H200 that the ranks shared, and never between GPUs.
//!
//! The kernel is in `kernels/`. Its PTX is checked in, and CUDA's driver is loaded at run time, so
//! nothing here needs CUDA to build or to load.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `device` | One GPU, with the kernel loaded |
//! | `memory` | A rank's arena, which its neighbours map for reading |
//! | `batch` | Many sums and copies in one launch |
//! | `buffers` | One call's input and result, in the arena |
//! | `compute`, `runner` | The engine's `Compute`, and the thread that makes its CUDA calls |

mod batch;
mod buffers;
mod compute;
mod device;
mod memory;
mod runner;

pub use batch::{Batch, Order, Outcome, Place, Work};
pub use buffers::{Annexes, GpuBuffers, Unshared};
pub use compute::Gpu;
pub use device::{Device, Error, Traffic};
pub use memory::{Arena, Span};
