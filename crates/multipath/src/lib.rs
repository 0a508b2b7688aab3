//! Delivers messages to a peer, once, over whichever of several NICs work.
//!
//! This is multipath TCP's service (RFC 8684) without the ordering. It knows nothing of collectives: a message is a
//! small header and a body, both opaque, and like the rest of Graywire it opens no socket and reads no clock.
//!
//! Two mechanisms keep traffic off a bad path. The *scheduler* acts alone, within a few round trips, on how long
//! messages take. *Link health* acts on verdicts, which name a link and take it out of service for the whole job.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `layer`, `event` | The entry points, and what they report. Start here |
//! | `carrier` | The interfaces to a transport, and to a monitor of its link |
//! | `message` | The header, and requests to relay |
//! | `router` | Keeping a message until it has arrived, and sending it again |
//! | `router::{copies, overdue}` | Which paths it is on, and when it needs another |
//! | `router::{transfers, incoming}` | What goes to the carriers, and what comes from them |
//! | `router::search` | Finding a path that works when the trusted ones do not |
//! | `router::search::{rounds, turns}` | Its checks, and how a server's ranks share them |
//! | `router::crowd` | Doing all that slowly, where every rank may be doing it to the same one |
//! | `duplicates` | Accepting it once |
//! | `paths` | Which ways there are to a peer |
//! | `scheduler`, `baseline`, `share`, `latency`, `rate`, `board` | Which of them to use |
//! | `scheduler::{delivery, stalls}` | How each is doing |
//! | `load` | What came of that, for an operator |
//! | `usage` | Whether a link that is only slow or late is worth keeping |
//! | `health`, `gossip`, `news` | Which links are in service, who tells whom, and how fast |

mod baseline;
mod board;
mod carrier;
mod duplicates;
mod event;
mod gossip;
mod health;
mod jitter;
mod latency;
mod layer;
mod load;
mod message;
mod news;
mod paths;
mod rate;
mod router;
mod scheduler;
mod share;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_topology::NicMap;
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

pub use board::{BOARD_WORDS, Board, PrivateBoard};
pub use carrier::{
    CARRIERS_OWN_HEAD, Carrier, CarrierEvent, HEAD_BYTES, HealthEvent, HealthSource, Packet,
    SIGNAL_BYTES,
};
pub use event::LinkEvent;
pub use health::Health;
pub use layer::Multipath;
pub use load::NicLoad;
pub use message::{HEADER_BYTES, Incarnation};

/// One rank's settings.
#[derive(Clone, Debug)]
pub struct MultipathConfig {
    /// This rank.
    pub rank: Rank,
    /// How many processes held it before this one.
    pub incarnation: u32,
    /// The job's ranks and NICs.
    pub map: Arc<NicMap>,
    /// Whether NICs on different rails are expected to reach each other.
    pub cross_rail: bool,
    /// How a server's NICs share its traffic.
    pub striping: Striping,
    /// Where an excluded link's traffic goes.
    pub detour: Detour,
    /// Whether the carriers recover by go-back-N, for which a little loss costs more than a missing link.
    pub goes_back: bool,
    /// Differences in time that are smaller than this mean nothing: about what one large message takes to send.
    pub granularity: Duration,
    /// For how long an emulated link gathers frames. A round trip under load takes ten or more of these.
    pub batch_time: Duration,
    /// About how much a rank keeps in flight on one NIC.
    pub window_bytes: usize,
    /// The backlog beyond which a NIC sheds work to idle ones, if it ever should.
    pub shed_bytes: Option<usize>,
}

/// How a server's NICs share its traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Striping {
    /// Each path gets what it can deliver in time.
    #[default]
    Dynamic,
    /// Each NIC keeps its share unless it is taken out of service.
    ///
    /// It gains steadier steps while nothing is wrong: 128 modelled servers took 1.21 floors, against 1.22 to 1.27.
    /// It is not the default because a slow link then slows the whole job until it is left. Choose it for
    /// comparison. See `journal/tight-sums.md` and `journal/no-hooks.md`.
    Static,
}

/// Where an excluded link's traffic goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Detour {
    /// Over all the server's other NICs, and a re-plan follows.
    #[default]
    Spread,
    /// To the next NIC alone, with no re-plan: what other libraries do, kept for comparison.
    ///
    /// It gains nothing, and is not the default because the demo's fault then cost 1.80 times, against 1.20. Choose
    /// it only to show that. See `journal/rulings.md`.
    Backup,
    /// Over all the server's other NICs, with no re-plan: a rival in the regret campaign.
    ///
    /// No gain was measured. It is not the default because a degraded server keeps its full share of the work.
    /// Choose it only to see what a re-plan is worth. See `journal/regret.md`.
    Relay,
}

/// How a message is to be treated. A *stream* is any number by which the sender counts and cancels messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Payload of this stream.
    Bulk(u64),
    /// The same, from a sender that has given every NIC in service its fill. A detour changes only the end
    /// that is out of service, and so crosses rails.
    Balanced(u64),
    /// The same, from a call so small that it may leave rails idle. It goes by the shortest round trip.
    Small(u64),
    /// A small message of this stream, which goes ahead of payload.
    Urgent(u64),
    /// The same, where one rank sends such a message to every other, or every other to one. It is sent again only at a
    /// pace at which that rank can bear them all.
    Crowded(u64),
    /// It goes by the two ranks' own NICs while those are in service, and so can test them. Nobody waits for it.
    Probe,
    /// The multipath layer's own.
    Control,
}

impl Class {
    /// Whether a message's time is mostly its path's round trip.
    fn is_small(self) -> bool {
        matches!(self, Self::Small(_) | Self::Urgent(_) | Self::Crowded(_) | Self::Control)
    }

    fn stream(self) -> Option<u64> {
        match self {
            Self::Bulk(stream)
            | Self::Balanced(stream)
            | Self::Small(stream)
            | Self::Urgent(stream)
            | Self::Crowded(stream) => Some(stream),
            Self::Probe | Self::Control => None,
        }
    }
}

/// A message to or from another rank. Those within a server arrive in order, and others in any.
#[derive(Clone, Debug)]
pub struct PeerMessage {
    /// The other rank.
    pub peer: Rank,
    /// The header of the layer above, which is always authenticated.
    pub header: [u8; HEADER_BYTES],
    /// The payload, which may be empty.
    pub body: Bytes,
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RouterCounters {
    /// Bytes that this rank sent for others.
    pub bytes_relayed: u64,
    /// Bytes that it sent by a second path while the first still had them.
    pub bytes_duplicated: u64,
    /// Messages that it received again, and dropped.
    pub messages_duplicate: u64,
}

/// What one rank's multipath layer says to another's.
#[derive(Serialize, Deserialize)]
enum Control {
    /// Verdicts, and whether they are all that the sender knows of, for a restarted rank to catch up by.
    Verdicts(Vec<health::HealthUpdate>, bool),
    /// A forwarder has delivered the receiver's message of this number for rank `to`, to rank `at` of that one's server.
    Receipt { to: Rank, sequence: u64, at: Rank },
    /// Relays have passed the sender the receiver's messages of these numbers.
    Received(Vec<u64>),
}

impl Control {
    fn encode(&self) -> Bytes {
        postcard::to_allocvec(self).unwrap_or_default().into()
    }

    fn decode(body: &[u8]) -> Option<Self> {
        postcard::from_bytes(body).ok()
    }
}
