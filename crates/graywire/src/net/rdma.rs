//! What a job and the doctor both give an RDMA NIC: its rail, and the memory to register.

use std::io;

use graywire_engine::Block;
use graywire_verbs::{Options, Rail};

use super::interface::Interface;
use crate::shm::heap::SharedHeap;
use crate::{RdmaSettings, Settings};

/// The RDMA port of `interface`, as these `settings` would use it.
pub fn rail(interface: &Interface, settings: &Settings) -> Rail {
    let RdmaSettings { traffic_class, service_level, pkey_index, .. } = settings.rdma;
    let options = Options { traffic_class, service_level, pkey_index, mtu: settings.mtu };
    Rail { interface: interface.name.clone(), address: interface.address, options }
}

/// So many bytes of `heap`, where neighbours can read them.
pub fn memory(heap: &SharedHeap, bytes: usize) -> io::Result<Box<dyn Block>> {
    heap.allocate_shared(bytes).ok_or_else(|| {
        let advice = "raise `ulimit -f` and `ulimit -v`, or lower GRAYWIRE_REGISTERED_MIB";
        let problem = format!("the heap has no room for {} MiB: {advice}", bytes >> 20);
        io::Error::new(io::ErrorKind::OutOfMemory, problem)
    })
}
