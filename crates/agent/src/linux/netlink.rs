//! The list of interfaces, and their counters, from rtnetlink.

use std::io::{self, Read};

use socket2::{Domain, Socket, Type};

pub(super) const HEADER_BYTES: usize = 16;
const IFLA_STATS_LINK_64: u16 = 1;
const IFLA_XDP_ATTACHED: u16 = 2;

/// An Ethernet interface.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Interface {
    pub index: u32,
    pub name: String,
    /// Such as `veth` or `bridge`. A NIC has none.
    pub kind: Option<String>,
    pub address: [u8; 6],
    pub mtu: u16,
    pub has_carrier: bool,
    /// Whether its operational state is `testing`, as when it is out of routing.
    pub is_testing: bool,
    pub is_promiscuous: bool,
    /// Whether it belongs to a bridge or a bond.
    pub has_master: bool,
    /// Whether an XDP program or a switch's ASIC may take frames before the kernel's stack sees them.
    pub is_bypassed: bool,
}

/// The counters of `rtnl_link_stats64` that matter here. They wrap.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub received: u32,
    pub sent: u32,
    /// Frames that arrived intact, and found no room or no taker.
    pub discarded_in: u32,
    /// The part of that which is `rx_dropped`, where those with no taker are.
    pub dropped_in: u32,
    pub discarded_out: u32,
}

pub struct Netlink {
    requests: Socket,
    buffer: Vec<u8>,
}

impl Netlink {
    pub fn open() -> io::Result<Self> {
        let requests = Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, None)?;
        requests.set_nonblocking(true)?;
        Ok(Self { requests, buffer: vec![0; 32 << 10] })
    }

    pub fn interfaces(&mut self) -> io::Result<Vec<Interface>> {
        self.send(libc::RTM_GETLINK, libc::NLM_F_DUMP, &[0; 4])?;
        let mut all = Vec::new();
        loop {
            let length = (&self.requests).read(&mut self.buffer)?;
            for (kind, body) in messages(&self.buffer[..length]) {
                match i32::from(kind) {
                    libc::NLMSG_DONE => return Ok(all),
                    libc::NLMSG_ERROR => return Err(io::ErrorKind::InvalidData.into()),
                    _ => all.extend(interface(body)),
                }
            }
        }
    }

    /// For an interface that has no [`Counters`](super::counters::Counters).
    pub fn statistics(&mut self, index: u32) -> Option<Statistics> {
        self.send(libc::RTM_GETSTATS, 0, &[0, index, 1 << (IFLA_STATS_LINK_64 - 1)]).ok()?;
        let length = (&self.requests).read(&mut self.buffer).ok()?;
        statistics(&self.buffer[..length], index)
    }

    /// The kernel has queued its answer by the time that this returns.
    fn send(&self, kind: u16, flags: i32, body: &[u32]) -> io::Result<()> {
        let mut request = ((HEADER_BYTES + 4 * body.len()) as u32).to_ne_bytes().to_vec();
        request.extend(kind.to_ne_bytes());
        request.extend(((libc::NLM_F_REQUEST | flags) as u16).to_ne_bytes());
        request.extend([0, 0].iter().chain(body).flat_map(|word| word.to_ne_bytes()));
        self.requests.send(&request).map(drop)
    }
}

fn statistics(datagram: &[u8], index: u32) -> Option<Statistics> {
    let (kind, body) = messages(datagram).next()?;
    let is_answer = kind == libc::RTM_NEWSTATS && word(body.get(4..)?) == Some(index);
    let all = attribute(body.get(12..).filter(|_| is_answer)?, IFLA_STATS_LINK_64)?;
    let at = |place: usize| Some(u64::from_ne_bytes(*all.get(8 * place..)?.first_chunk()?) as u32);
    // rx_dropped, rx_over_errors, rx_fifo_errors and rx_missed_errors.
    let discarded_in = [at(6)?, at(11)?, at(14)?, at(15)?].into_iter().fold(0, u32::wrapping_add);
    Some(Statistics {
        received: at(0)?,
        sent: at(1)?,
        discarded_in,
        dropped_in: at(6)?,
        discarded_out: at(7)?,
    })
}

fn interface(body: &[u8]) -> Option<Interface> {
    let (header, rest) = body.split_first_chunk::<16>()?;
    let (find, flags) = (|kind| attribute(rest, kind), word(&header[8..])? as i32);
    let text =
        |bytes| Some(std::ffi::CStr::from_bytes_until_nul(bytes).ok()?.to_string_lossy().into());
    let xdp = find(libc::IFLA_XDP).and_then(|it| attribute(it, IFLA_XDP_ATTACHED));
    (header[2..4] == libc::ARPHRD_ETHER.to_ne_bytes()).then_some(Interface {
        index: word(&header[4..])?,
        name: text(find(libc::IFLA_IFNAME)?)?,
        kind: find(libc::IFLA_LINKINFO).and_then(|it| text(attribute(it, libc::IFLA_INFO_KIND)?)),
        address: find(libc::IFLA_ADDRESS)?.try_into().ok()?,
        mtu: word(find(libc::IFLA_MTU)?)?.try_into().unwrap_or(u16::MAX),
        has_carrier: flags & libc::IFF_LOWER_UP != 0,
        is_testing: find(libc::IFLA_OPERSTATE) == Some(&[libc::IF_OPER_TESTING as u8]),
        is_promiscuous: find(libc::IFLA_PROMISCUITY).and_then(word) > Some(0),
        has_master: find(libc::IFLA_MASTER).is_some(),
        is_bypassed: xdp.is_some_and(|it| it != [0]) || find(libc::IFLA_PHYS_SWITCH_ID).is_some(),
    })
}

pub(super) fn word(bytes: &[u8]) -> Option<u32> {
    bytes.first_chunk().copied().map(u32::from_ne_bytes)
}

pub(super) fn half(bytes: &[u8]) -> Option<u16> {
    bytes.first_chunk().copied().map(u16::from_ne_bytes)
}

/// The type and body of each message in a datagram.
pub(super) fn messages(mut rest: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let length = word(rest)? as usize;
        let message = (half(rest.get(4..)?)?, rest.get(HEADER_BYTES..length)?);
        rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
        Some(message)
    })
}

/// The type and value of each attribute.
pub(super) fn attributes(mut rest: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let (length, kind) = (usize::from(half(rest)?), half(rest.get(2..)?)?);
        let value = rest.get(4..length)?;
        rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
        Some((kind & libc::NLA_TYPE_MASK as u16, value))
    })
}

pub(super) fn attribute(all: &[u8], wanted: u16) -> Option<&[u8]> {
    attributes(all).find(|(kind, _)| *kind == wanted).map(|(_, value)| value)
}

/// For the fuzzer: takes `input` for each of the kernel's answers, in which others choose the interfaces' names.
pub fn exercise(input: &[u8]) {
    statistics(input, 1);
    messages(input).for_each(|(_, body)| drop(interface(body)));
}
