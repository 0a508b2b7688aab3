//! What the engine asks of the carrier on one of a rank's rails, whatever moves its payload.

use std::any::Any;
use std::time::Duration;

use graywire_multipath::Carrier;
use graywire_topology::EndpointId;
use graywire_transport::Counters;

use crate::FrameCarrier;

/// A carrier that the engine can use.
///
/// Votes, probes and other small packets always go in frames, so every such carrier holds a
/// [`FrameCarrier`], which the driver connects to a socket. The carrier may move large bodies in any
/// other way. Every implementation must pass [`contract::check`](crate::contract::check).
pub trait RailCarrier: Carrier + Any + Send {
    /// The part that sends frames.
    fn frames(&self) -> &FrameCarrier;

    /// The same, for its input and output.
    fn frames_mut(&mut self) -> &mut FrameCarrier;

    /// Learns that a new process holds the endpoint `receiver`, which may be this one. Nothing that
    /// was sent to an earlier process may pass as sent to the one that has this `salt`.
    fn set_salt(&mut self, receiver: EndpointId, salt: u64) {
        self.frames_mut().transport.set_salt(receiver, salt);
    }

    /// Whether the link, and not the processor, is what holds payload back.
    fn is_link_bound(&self) -> bool {
        let FrameCarrier { pacer, transport, .. } = self.frames();
        pacer.batch_interval().is_some() || transport.has_standing_queue()
    }

    /// How long a busy link can go unattended.
    fn batch_interval(&self) -> Duration {
        let FrameCarrier { pacer, transport, .. } = self.frames();
        pacer.batch_interval().unwrap_or_else(|| transport.batch_interval())
    }

    /// Running totals of all that the carrier has moved.
    fn counters(&self) -> Counters {
        self.frames().transport.counters()
    }
}

impl RailCarrier for FrameCarrier {
    fn frames(&self) -> &FrameCarrier {
        self
    }

    fn frames_mut(&mut self) -> &mut FrameCarrier {
        self
    }
}
