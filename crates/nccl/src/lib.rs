//! `libnccl-net-graywire.so`: NCCL's network API, versions 10 to 12, over [`graywire::connections`].
//!
//! NCCL is shown one device for each NIC, which by default takes host memory only. A connection keeps
//! to its listener's rail, and has the others for standbys. `docs/nccl.md` says how to use it.
//!
//! | Module | What it is |
//! |---|---|
//! | `abi` | The structures that NCCL looks for, and their functions |
//! | `properties` | What NCCL is told of a device |
//! | `plugin` | What a process has one of |
//! | `choice`, `devices` | Which NICs it takes, and where they are |
//! | `comm` | A connection's queue of requests |
//! | `gpu` | The flush after a NIC has written a GPU's memory |

mod abi;
mod choice;
mod comm;
mod devices;
mod gpu;
mod plugin;
mod properties;
