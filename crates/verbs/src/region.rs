//! A caller's memory, registered with every NIC. Peers get no right to read or write any of it.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use graywire_rdma::rendezvous::Memory;

use crate::VerbsNic;
use crate::abi::{ACCESS_LOCAL_WRITE, Mr, Owned};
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

/// Registers memory with some NICs, from any thread.
#[derive(Clone)]
pub struct Registrar(Vec<Arc<Shared>>);

/// The registrations end when this is dropped.
pub struct Region {
    addresses: Range<usize>,
    kind: Kind,
    /// A rail that was down at first has its registration tried once, when its device is open.
    rails: Vec<(Arc<Shared>, OnceLock<io::Result<Registration>>)>,
}

/// The fields are dropped in their order.
struct Registration {
    region: Owned<Mr>,
    _device: Arc<Device>,
}

impl Registrar {
    /// For these NICs, in the order of their rails. There may be none.
    pub fn new(nics: &[VerbsNic]) -> Self {
        Self(nics.iter().map(|it| it.shared.clone()).collect())
    }

    /// It blocks while the kernel pins the memory. A device that refuses it is not used for this region,
    /// and only a refusal by all is an error: NCCL registers whenever it connects, even in mid-job.
    pub fn register(&self, addresses: Range<usize>, kind: Kind) -> io::Result<Region> {
        let rails = self.0.iter().filter(|_| !addresses.is_empty());
        let rails = rails.map(|it| (it.clone(), OnceLock::new())).collect();
        let region = Region { addresses, kind, rails };
        if region.registrations().flatten().all(Result::is_err)
            && let Some((_, error)) = region.refusals().next()
        {
            return Err(io::Error::new(error.kind(), error.to_string()));
        }
        Ok(region)
    }
}

impl Region {
    /// Where NICs find so many `bytes` at `address`. They find nothing that lies outside the region.
    pub fn memory(&self, address: usize, bytes: usize) -> Memory {
        let Range { start, end } = self.addresses;
        let is_inside = start <= address && address.saturating_add(bytes) <= end;
        let usable = self.registrations().map(|it| it?.as_ref().ok().filter(|_| is_inside));
        // SAFETY: each is registered.
        let keys = usable.map(|it| it.map(|it| unsafe { (*it.region.raw).lkey })).collect();
        Memory { address, bytes, keys, is_host: matches!(self.kind, Kind::Host) }
    }

    /// Each rail whose device has refused it, and why.
    pub fn refusals(&self) -> impl Iterator<Item = (usize, &io::Error)> {
        self.registrations().enumerate().filter_map(|(rail, it)| Some((rail, it?.as_ref().err()?)))
    }

    fn registrations(&self) -> impl Iterator<Item = Option<&io::Result<Registration>>> {
        self.rails.iter().map(|(shared, made)| {
            shared.device.get().map(|device| made.get_or_init(|| self.register_with(device)))
        })
    }

    fn register_with(&self, device: &Arc<Device>) -> io::Result<Registration> {
        let (verbs, domain, access) =
            (device.port.functions, device.domain.raw, ACCESS_LOCAL_WRITE);
        let (address, bytes) = (self.addresses.start, self.addresses.len());
        let doing = format!("registering {} KiB with {}", bytes >> 10, device.port.device);
        // SAFETY: the kernel checks the addresses, and the result keeps the device.
        let region = unsafe {
            let raw = match &self.kind {
                Kind::DmaBuf(file, offset) => {
                    let register = (verbs.ibv_reg_dmabuf_mr)
                        .ok_or_else(|| io::Error::other("a dma-buf needs rdma-core 34 or later"))?;
                    register(domain, *offset, bytes, address as u64, file.as_raw_fd(), access)
                }
                Kind::Host | Kind::Gpu => (verbs.ibv_reg_mr)(domain, address as _, bytes, access),
            };
            Owned::new(&doing, raw, verbs.ibv_dereg_mr)?
        };
        Ok(Registration { region, _device: device.clone() })
    }
}
