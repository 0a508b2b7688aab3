//! What a job, the plugin and the doctor give an RDMA NIC: its rail, and the memory to register.

use std::io;
use std::sync::Arc;

use graywire_engine::Block;
use graywire_os::Error;
use graywire_os::error::During;
use graywire_rdma::Arena;
use graywire_settings::{RdmaSettings, Settings};
use graywire_shm::heap::SharedHeap;
use graywire_verbs::{Options, Rail, VerbsNic};

use super::interface::Interface;

const OPENING: &str = "opening the RDMA NICs that GRAYWIRE_CARRIER=verbs asks for";

/// A NIC for each interface, and the arena of so many `bytes` that is registered with them all.
pub fn open(
    settings: &Settings,
    interfaces: &[Interface],
    heap: &SharedHeap,
    bytes: usize,
) -> Result<(Vec<VerbsNic>, Arena), Error> {
    let arena = Arena::new(memory(heap, bytes).during(OPENING)?, Arc::new(heap.clone()));
    let open = |it: &Interface| VerbsNic::open(rail(it, settings), arena.clone(), it.has_carrier);
    Ok((interfaces.iter().map(open).collect::<io::Result<_>>().during(OPENING)?, arena))
}

/// The RDMA port of `interface`, as these `settings` would use it.
pub fn rail(interface: &Interface, settings: &Settings) -> Rail {
    let RdmaSettings { traffic_class, service_level, pkey_index, gpu_direct, .. } = settings.rdma;
    let options =
        Options { traffic_class, service_level, pkey_index, mtu: settings.mtu, gpu_direct };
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
