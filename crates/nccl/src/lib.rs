//! `libnccl-net-graywire.so`: NCCL's network API, versions 10 to 12, over [`graywire::connections`].
//!
//! NCCL is shown one device, which is all the interfaces together, and which by default takes host memory only.
//! `docs/accelerators.md` says how to use it.
//!
//! | Module | What it is |
//! |---|---|
//! | `abi` | The structures that NCCL looks for, and their functions |
//! | `properties` | What NCCL is told of the device |
//! | `plugin` | What a process has one of, and the choice of interfaces |
//! | `comm` | A connection's queue of requests |
//! | `gpu` | The flush after a NIC has written a GPU's memory |

mod abi;
mod comm;
mod gpu;
mod plugin;
mod properties;
