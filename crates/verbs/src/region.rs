//! A caller's memory, registered with every NIC. Peers get no right to read any of it.

use std::io;
use std::mem::{Discriminant, discriminant};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Weak};

use graywire_rdma::rendezvous::{Keys, Memory};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::VerbsNic;
use crate::abi::{ACCESS_LOCAL_WRITE, ACCESS_RELAXED_ORDERING, ACCESS_REMOTE_WRITE, Mr, Owned};
use crate::device::Device;
use crate::helper::Shared;

/// Whose memory a region is.
#[derive(Debug)]
pub enum Kind {
    /// The host's.
    Host,
    /// A GPU's, which a module such as `nvidia-peermem` lets a NIC find by its address.
    Gpu,
    /// A GPU's, at this offset in this dma-buf.
    DmaBuf(OwnedFd, u64),
}

/// How NICs may use the memory that is registered.
#[derive(Clone, Copy, Debug)]
pub struct Access {
    /// Whether a peer may write it, by a queue pair that allows that too.
    pub is_writable: bool,
    /// Whether PCIe may reorder a NIC's writes to it, which some processors need for full speed.
    pub is_relaxed: bool,
}

type Name = (Range<usize>, Discriminant<Kind>);

/// Registers memory with some NICs, from any thread.
pub struct Registrar {
    nics: Vec<Arc<Shared>>,
    access: Access,
    /// NCCL registers a buffer once for each connection that shares it.
    regions: Mutex<FxHashMap<Name, Weak<Region>>>,
}

/// The registrations end when this is dropped.
pub struct Region {
    addresses: Range<usize>,
    kind: Kind,
    access: Access,
    /// It is tried once with each device that a rail has, which may be opened or replaced later.
    rails: Vec<(Arc<Shared>, Mutex<Option<Registration>>)>,
}

/// The fields are dropped in their order.
struct Registration {
    region: io::Result<Owned<Mr>>,
    device: Arc<Device>,
}

impl Registrar {
    /// For these NICs, in the order of their rails. There may be none.
    pub fn new(nics: &[VerbsNic], access: Access) -> Self {
        Self {
            nics: nics.iter().map(|it| it.shared.clone()).collect(),
            access,
            regions: Mutex::default(),
        }
    }

    /// It blocks while the kernel pins the memory. A device that refuses it is not used for this region,
    /// and only a refusal by all is an error: NCCL registers whenever it connects, even in mid-job.
    pub fn register(&self, addresses: Range<usize>, kind: Kind) -> io::Result<Arc<Region>> {
        let name = (addresses.clone(), discriminant(&kind));
        if let Some(region) = self.regions.lock().get(&name).and_then(Weak::upgrade) {
            return Ok(region);
        }
        let rails = self.nics.iter().filter(|_| !addresses.is_empty());
        let rails = rails.map(|it| (it.clone(), Mutex::default())).collect();
        let region = Arc::new(Region { addresses, kind, access: self.access, rails });
        if region.keys().flatten().count() == 0
            && let Some((_, error)) = region.refusals().next()
        {
            return Err(error);
        }
        let mut regions = self.regions.lock();
        regions.retain(|_, it| it.strong_count() > 0);
        regions.insert(name, Arc::downgrade(&region));
        Ok(region)
    }
}

impl Region {
    /// Where NICs find so many `bytes` at `address`. They find nothing that lies outside the region.
    pub fn memory(&self, address: usize, bytes: usize) -> Memory {
        let Range { start, end } = self.addresses;
        let is_inside = bytes == 0 || start <= address && address.saturating_add(bytes) <= end;
        let keys = self.keys().map(|it| it.filter(|_| is_inside)).collect();
        Memory { address, bytes, keys, is_host: matches!(self.kind, Kind::Host) }
    }

    /// Each rail whose device has refused it, and why.
    pub fn refusals(&self) -> impl Iterator<Item = (usize, io::Error)> {
        self.rails.iter().enumerate().filter_map(|(rail, (_, made))| {
            let made = made.lock();
            let error = made.as_ref()?.region.as_ref().err()?;
            Some((rail, io::Error::new(error.kind(), error.to_string())))
        })
    }

    fn keys(&self) -> impl Iterator<Item = Option<Keys>> {
        self.rails.iter().map(|(shared, made)| {
            let (device, mut made) = (shared.device.lock().clone()?, made.lock());
            made.take_if(|it| !Arc::ptr_eq(&it.device, &device));
            let register = || Registration { region: self.register_with(&device), device };
            let raw = made.get_or_insert_with(register).region.as_ref().ok()?.raw;
            // SAFETY: it is registered.
            Some(unsafe { Keys { local: (*raw).lkey, remote: (*raw).rkey } })
        })
    }

    fn register_with(&self, device: &Device) -> io::Result<Owned<Mr>> {
        let (verbs, domain) = (device.port.functions, device.domain.raw);
        let access = ACCESS_LOCAL_WRITE
            | if self.access.is_writable { ACCESS_REMOTE_WRITE } else { 0 }
            | if self.access.is_relaxed { ACCESS_RELAXED_ORDERING } else { 0 };
        let (address, bytes) = (self.addresses.start, self.addresses.len());
        let doing = format!("registering {} KiB with {}", bytes >> 10, device.port.device);
        // SAFETY: the kernel checks the addresses, and a registration keeps its device.
        unsafe {
            let raw = match &self.kind {
                Kind::DmaBuf(file, offset) => {
                    let register = (verbs.ibv_reg_dmabuf_mr)
                        .ok_or_else(|| io::Error::other("a dma-buf needs rdma-core 34 or later"))?;
                    register(domain, *offset, bytes, address as u64, file.as_raw_fd(), access)
                }
                Kind::Host | Kind::Gpu => {
                    (verbs.ibv_reg_mr_iova2)(domain, address as _, bytes, address as u64, access)
                }
            };
            Owned::new(&doing, raw, verbs.ibv_dereg_mr)
        }
    }
}
