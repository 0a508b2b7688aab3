//! Counts packets by their kind.

use graywire_wire::FrameKind;

/// What servers have sent. A packet counts as its first frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packets {
    /// Messages, or parts of them, and their repeats and copies.
    pub payload: u64,
    /// Acknowledgements, which small messages may follow in the same packet.
    pub acks: u64,
    /// Checks of paths, and repeats that have no contents.
    pub checks: u64,
    /// The detector's probes, their echoes and its liveness checks.
    pub probes: u64,
    /// The size of all of those together.
    pub bytes: u64,
}

impl Packets {
    /// How many there are of all kinds.
    pub fn total(&self) -> u64 {
        self.payload + self.acks + self.checks + self.probes
    }

    /// Counts an `entry` of a socket, which `is_first` if it begins a packet.
    pub(crate) fn count(&mut self, entry: &[u8], is_first: bool) {
        self.bytes += entry.len() as u64;
        *match FrameKind::of(entry) {
            Some(FrameKind::Ack) => &mut self.acks,
            Some(FrameKind::PathCheck) => &mut self.checks,
            Some(FrameKind::HostProbe) => &mut self.probes,
            _ => &mut self.payload,
        } += u64::from(is_first);
    }

    pub(crate) fn add(&mut self, other: Self) {
        self.payload += other.payload;
        self.acks += other.acks;
        self.checks += other.checks;
        self.probes += other.probes;
        self.bytes += other.bytes;
    }
}
