//! Best-effort multicast of a leaf's verdicts: the short way for them to reach the rest of the job.
//!
//! ```text
//! leaf --> two spines --> every other leaf --> all their hosts
//! ```
//!
//! Passed from host to host, news crosses the fabric three times in a large job, and waits in a NIC
//! each time. A *broadcast* crosses it once. It is sent once and copied by switches that remember nothing
//! of it, so it may be lost: the hosts still tell each other, and that is what makes the news certain.
//!
//! A dead leaf sends none. Its hosts find it silent, and their servers' other NICs each send a broadcast,
//! which their own leaves check and pass to one spine.

use graywire_detect::notice::{self, NoticePosition};
use graywire_wire::Frame;

use crate::{NextHop, Switch};

/// How many spines are sent each broadcast.
pub(crate) const COPIES: usize = 2;

impl Switch {
    /// Where a broadcast from `port` goes. It only ever moves away from where it began, and a host cannot
    /// start one in a leaf's name.
    #[cold]
    #[inline(never)]
    pub(crate) fn audience(&self, port: u32, frame: &Frame<'_>) -> Option<NextHop> {
        match self.host_ports {
            0 => Some(NextHop::Each(0..self.port_count)),
            hosts if port >= hosts => Some(NextHop::Each(0..hosts)),
            _ if !notice::is_host_broadcast(frame, &self.config.key) => None,
            hosts => (hosts..self.port_count)
                .find(|&it| self.ports[it as usize].is_usable())
                .map(NextHop::One),
        }
    }

    /// Which copy of the broadcasts is behind and goes by `port`, if any. They take the first and the last
    /// of the uplinks in service, or of them all if none is.
    pub(crate) fn owed_broadcast(&self, port: u32) -> Option<usize> {
        if self.published.iter().all(|&change| change >= self.changes) {
            return None;
        }
        let uplinks = self.host_ports..self.port_count;
        let usable = uplinks.clone().filter(|&it| self.ports[it as usize].is_usable());
        let ways = [usable.clone().min().or(uplinks.clone().min()), usable.max().or(uplinks.max())];
        (0..COPIES).find(|&copy| ways[copy] == Some(port) && self.published[copy] < self.changes)
    }

    /// Writes the next broadcast for `port`'s spine, if it is owed one, and returns its length.
    pub(crate) fn write_broadcast(&mut self, port: u32, out: &mut [u8]) -> Option<usize> {
        let copy = self.owed_broadcast(port)?;
        let after = NoticePosition { boot: self.config.boot, change: self.published[copy] };
        let (entries, seal) = (self.entries_after(after.change), self.config.seal(port));
        let (length, last) = notice::write_broadcast(after, entries, seal.key, seal.leaf, out);
        self.published[copy] = last;
        self.ports[port as usize].end.count_sent(length, &self.uplink);
        Some(length)
    }
}
