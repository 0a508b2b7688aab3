//! What a port needs from the machine.

use crate::{Counts, Page, Query};

/// What a port has sent. All counts are cumulative, wrap, and are taken after the queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sent {
    /// Frames of each colour, if the eBPF programs count them.
    pub colours: Option<[u32; 2]>,
    /// Frames that already had a colour's DSCP.
    pub clashes: u32,
    /// The interface's own count of frames.
    pub frames: u32,
    /// Frames that the driver discarded.
    pub discards: u32,
}

/// What the eBPF programs should do to frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Colouring {
    /// The colour for those that leave, 0 or 1.
    pub mark: Option<u8>,
    /// If given, only frames to this address are marked.
    pub only_to: Option<[u8; 6]>,
    /// Whether those that arrive have their colours taken off.
    pub unmark: bool,
}

/// What an interface says of its speed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Speed {
    /// If it is known.
    pub bits_per_s: Option<u64>,
    /// Whether that should be its wire's own, as a tunnel's is not.
    pub is_own: bool,
}

/// One network interface. Probes and queries pass its queue by.
pub trait Device {
    /// Reads the counts of frames sent, if it can. The interface's own may be left out unless it is wanted.
    fn sent(&mut self, wants_frames: bool) -> Option<Sent>;
    /// Reads the counts of frames received, if it can.
    fn received(&mut self) -> Option<Counts>;
    /// Sends probes, of which one in `full_every` fills `mtu`. Returns how many the driver took.
    fn send_probes(&mut self, count: u32, full_every: u32, mtu: u16) -> u32;
    /// Sends a query on the link, and says whether the driver took it.
    fn send_query(&mut self, query: Query) -> bool;
    /// Sends a query to the neighbour's IP addresses, by whichever links lead there.
    fn route_query(&mut self, query: Query);
    /// Changes what is done to frames.
    fn set_colouring(&mut self, colouring: Colouring);
    /// Changes whenever this machine may have discarded a message.
    fn overruns(&self) -> u8;
    /// Whether to ask the neighbour who it is.
    fn wants_card(&self) -> bool;
    /// The next page of the destinations that this router reaches only by faulty links.
    fn next_warnings(&mut self) -> Option<Page> {
        None
    }
    /// Takes the same from the neighbour.
    fn handle_warnings(&mut self, _: Option<Page>) {}
    /// Whether there is a carrier.
    fn has_carrier(&self) -> bool;
    /// The interface's MTU.
    fn mtu(&self) -> u16;
    /// The only destination that it is sure to accept, unless it accepts all.
    fn only_to(&self) -> Option<[u8; 6]>;
    /// The link's speed.
    fn speed(&self) -> Speed;
}
