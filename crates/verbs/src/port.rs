//! Finds the RDMA port that is a network interface, and the GID that is its address.
//!
//! A GID's index differs between machines, and changes when addresses do. So nobody is asked for
//! one, and it is looked up again for each queue pair.

use std::ffi::CStr;
use std::io;
use std::net::IpAddr;

use graywire_rdma::Address;

use crate::abi::{self, Context, Functions, GidEntry, Owned, PortAttr, check};

/// The table is read whole, and the kernel takes its length in 16 bits.
const MOST_GIDS: usize = u16::MAX as usize / size_of::<GidEntry>();
/// The most that RoCE's headers and checksum add to a packet, with IPv6.
const HEADERS_BYTES: usize = 40 + 8 + 12 + 4;

/// How a queue pair's packets are marked and sized.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Options {
    /// Under RoCE, the IP header's traffic class, by which a fabric chooses PFC and ECN.
    pub traffic_class: u8,
    /// InfiniBand's service level, from 0 to 15.
    pub service_level: u8,
    /// The index of InfiniBand's partition key.
    pub pkey_index: u16,
    /// The largest IP packet, if that is less than the interface's MTU.
    pub mtu: Option<usize>,
    /// Whether a receive may be into a GPU's memory.
    pub gpu_direct: bool,
}

/// A network interface whose RDMA port is to be used.
#[derive(Clone, Debug)]
pub struct Rail {
    /// The interface's name.
    pub interface: String,
    /// Its address.
    pub address: IpAddr,
    /// For all its queue pairs.
    pub options: Options,
}

/// An open device, and one of its ports.
pub(crate) struct Port {
    pub functions: &'static Functions,
    pub context: Owned<Context>,
    pub device: String,
    pub number: u8,
}

/// Where a new queue pair is, but for its number.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub address: Address,
    pub gid_index: u8,
}

impl Port {
    pub fn find(rail: &Rail) -> io::Result<Self> {
        let functions = Functions::get()?;
        let (mut count, mut others) = (0, Vec::new());
        // SAFETY: the list has `count` devices. Those that have been opened outlive it.
        let found = unsafe {
            let list = (functions.ibv_get_device_list)(&mut count);
            let found = (0..if list.is_null() { 0 } else { count as usize }).find_map(|index| {
                let port = Self::open(functions, *list.add(index), rail);
                port.map_err(|error| others.push(error)).ok()
            });
            (!list.is_null()).then(|| (functions.ibv_free_device_list)(list));
            found
        };
        let problem = match &others[..] {
            [] => {
                "this machine shows no RDMA device: look at `ibv_devices`, the NIC's driver and, \
                   in a container, /dev/infiniband"
                    .into()
            }
            _ => format!("no RDMA device has {}'s address: {}", rail.interface, others.join("; ")),
        };
        found.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, problem))
    }

    /// The device's port that is `rail`, or what is to be said of a device that has none.
    ///
    /// # Safety
    /// `device` must be in a list that has not been freed.
    unsafe fn open(
        functions: &'static Functions,
        device: abi::Handle,
        rail: &Rail,
    ) -> Result<Self, String> {
        // SAFETY: the caller vouches for the device, which has a name.
        let (name, context) = unsafe {
            let name = CStr::from_ptr((functions.ibv_get_device_name)(device)).to_string_lossy();
            let context = (functions.ibv_open_device)(device);
            (name.into_owned(), Owned::new("opening it", context, functions.ibv_close_device))
        };
        let explain = |error| format!("{name}: {error}");
        let context = context.map_err(explain)?;
        let port = Self { functions, context, device: name.clone(), number: 0 };
        Ok(Self { number: port.gid_of(rail).map_err(explain)?.port_num as u8, ..port })
    }

    /// Whether its device is still the kernel's. One that has been reset answers no question.
    pub fn exists(&self) -> bool {
        self.attributes().is_ok()
    }

    fn attributes(&self) -> io::Result<PortAttr> {
        let mut port = PortAttr::default();
        // SAFETY: the context is open, and the structure is longer than the library's.
        let status =
            unsafe { (self.functions.ibv_query_port)(self.context.raw, self.number, &mut port) };
        check("querying the port", status).map(|()| port)
    }

    /// Where a queue pair that is made now for `rail` will be.
    pub fn place_of(&self, rail: &Rail) -> io::Result<Place> {
        let (entry, port) = (self.gid_of(rail)?, self.attributes()?);
        let (Options { pkey_index, mtu, .. }, keys) = (rail.options, port.pkey_tbl_len);
        if pkey_index >= keys {
            let problem = format!("the PKey's index is {pkey_index}, and the port has only {keys}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        let mtu = (port.active_mtu as u8).min(mtu.map_or(u8::MAX, mtu_within));
        Ok(Place {
            address: Address { gid: entry.gid, lid: port.lid, number: 0, mtu },
            gid_index: entry.gid_index as u8,
        })
    }

    fn gid_of(&self, rail: &Rail) -> io::Result<GidEntry> {
        let (mut table, query) =
            (vec![GidEntry::default(); MOST_GIDS], self.functions._ibv_query_gid_table);
        // SAFETY: the context is open, and the table has room for so many entries.
        let count = unsafe {
            query(self.context.raw, table.as_mut_ptr(), table.len(), 0, size_of::<GidEntry>())
        };
        check("reading its GIDs", -count.min(0) as i32)?;
        let hardware =
            std::fs::read_to_string(format!("/sys/class/net/{}/address", rail.interface));
        let wanted = wanted_gid(rail.address, &hardware.unwrap_or_default());
        let found = table[..count as usize].iter().find(|it| (it.gid_type, it.gid) == wanted);
        let problem = || format!("it has no GID for {}, of RoCE v2 or InfiniBand", rail.address);
        found.copied().ok_or_else(|| io::Error::new(io::ErrorKind::AddrNotAvailable, problem()))
    }
}

/// Under RoCE v2 the GID is the IP address. The hardware address of IP over InfiniBand ends in it.
fn wanted_gid(address: IpAddr, hardware: &str) -> (u32, [u8; 16]) {
    let bytes = hardware.trim().split(':').filter_map(|byte| u8::from_str_radix(byte, 16).ok());
    match (<[u8; 20]>::try_from(Vec::from_iter(bytes)), address) {
        (Ok([_, _, _, _, gid @ ..]), _) => (abi::GID_TYPE_IB, gid),
        (_, IpAddr::V4(address)) => (abi::GID_TYPE_ROCE_V2, address.to_ipv6_mapped().octets()),
        (_, IpAddr::V6(address)) => (abi::GID_TYPE_ROCE_V2, address.octets()),
    }
}

/// The greatest `enum ibv_mtu` whose packets fit. Its values 1 to 5 stand for 256 to 4,096 bytes.
fn mtu_within(packet_bytes: usize) -> u8 {
    (2..=5).rfind(|value| (128 << value) + HEADERS_BYTES <= packet_bytes).unwrap_or(1)
}

#[test]
fn an_interface_is_found_by_its_address_or_by_its_infiniband_gid() {
    let gid = |text: &str| text.parse::<std::net::Ipv6Addr>().unwrap().octets();
    let wanted = |address: &str, hardware| wanted_gid(address.parse().unwrap(), hardware);
    assert_eq!(wanted("10.0.0.7", "52:54:00:77:01:00\n"), (2, gid("::ffff:10.0.0.7")));
    assert_eq!(wanted("fd00::7", ""), (2, gid("fd00::7")));
    let infiniband = "00:00:10:49:fe:80:00:00:00:00:00:00:0c:42:a1:03:00:16:05:4c\n";
    assert_eq!(wanted("10.0.0.7", infiniband), (0, gid("fe80::c42:a103:16:54c")));
}

#[test]
fn packets_fit_the_mtu() {
    assert_eq!([300, 1500, 4159, 4160, 9000].map(mtu_within), [1, 3, 4, 5, 5]);
}
