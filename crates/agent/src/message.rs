//! What agents say to each other, and to those who submit verdicts.
//!
//! A packet is a version byte, the body's length (2 bytes), a SipHash tag of the body (8 bytes) and the
//! body in postcard's encoding. Ethernet's padding may follow.
//!
//! The tag keeps strangers out, and sequence numbers keep out replays with no need for clocks. A
//! [`Response`] counts only if it echoes a query that has not been answered yet. It gives its sender's
//! present sequence number, and from then on a [`Query`] counts only if its own is higher.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use graywire_gnmi::{Ground, HostCounts};
use graywire_wire::{Key, LinkFault};
use serde::{Deserialize, Serialize};

use crate::Page;

const VERSION: u8 = 2;
const PURPOSE: &str = "agent message";
/// No packet is longer.
pub const MAX_BYTES: usize = 512;
const MIN_SECRET_BYTES: usize = 16;

/// One port of one running agent. Both numbers are random, so neither outlives its owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// The same for all the process's ports.
    pub agent: u32,
    /// Drawn afresh whenever the port's counts start again.
    pub port: u32,
}

/// What a port has received. All counts are cumulative, and wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// The agent's own probes.
    pub probes: u32,
    /// Frames of each colour, if the eBPF programs count them.
    pub colours: Option<[u32; 2]>,
    /// Coloured buffers whose frames could not be counted.
    pub uncounted: u32,
    /// The interface's own count of frames.
    pub frames: u32,
    /// Frames that the machine itself discarded, as when a ring is full.
    pub discards: u32,
}

/// Asks the neighbour for its counts, and tells it this end's verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// Who asks.
    pub from: Address,
    /// Higher in each of its queries.
    pub sequence: u32,
    /// What it holds against the link. `Up` is the direction in which it sends.
    pub fault: Option<LinkFault>,
    /// Changes whenever its machine may have discarded a message.
    pub overruns: u8,
    /// Whether it colours its frames, or would if the neighbour agreed.
    pub colours: bool,
    /// Whether the response should carry a [`Card`].
    pub wants_card: bool,
    /// Sent as zeros, and ignored. Agents of `c39960d5` have each other take links out of routing by it.
    pub reserved: (bool, Option<[u32; 32]>),
    /// Some of the destinations that its router reaches only by faulty links, if there are any.
    pub warnings: Option<Page>,
    /// Whether the loss in `fault` has ended, so that the link only serves its hold-down.
    pub has_mended: bool,
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// Who answers.
    pub from: Address,
    /// The sequence number of its own latest query.
    pub sequence: u32,
    /// The sender and the sequence number of the query that this answers.
    pub echo: (Address, u32),
    /// Read after that query arrived.
    pub received: Counts,
    /// Whether it will take the colours off frames.
    pub unmarks: bool,
    /// The only destination that it is sure to accept, unless it accepts all.
    pub only_to: Option<[u8; 6]>,
    /// Its MTU.
    pub mtu: u16,
    /// Who it is.
    pub card: Option<Card>,
}

/// Names a port for people, and says how else its agent can be reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    /// The machine's name.
    pub host: String,
    /// The interface's name.
    pub interface: String,
    /// Its MAC address.
    pub mac: [u8; 6],
    /// Where the agent listens for UDP.
    pub addresses: Vec<SocketAddr>,
}

/// One packet's content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
#[expect(clippy::large_enum_variant, reason = "none is kept, and most are queries")]
pub enum Message {
    /// Sent on the link, and by UDP as well while the link does not answer.
    Query(Query),
    /// Sent on the link.
    Response(Response),
    /// A verdict from elsewhere, which counts only with the agent's present `ticket`.
    Submit { nonce: u64, ticket: Option<u64>, submission: Submission },
    /// The `ticket` with which to submit again. Each is good for one submission.
    Ticket { nonce: u64, ticket: u64 },
    /// The interface that a submission was applied to, if the agent watches such a one.
    Receipt { nonce: u64, interface: Option<String> },
    /// Sent by any other way, by a port whose link is silent and whose neighbour has gone.
    Report(Report),
    /// The `ticket` with which the port `to` is to report again. Each is good for one report.
    ReportTicket { to: Address, ticket: u64 },
    /// Sent by UDP, by an agent that watches a switch, to a host under that switch.
    Inquiry(Inquiry),
    /// The answer, if the host watches the interface.
    Account(Account),
    /// Sent to a neighbour by every way, until it holds nothing against the link.
    Withdrawal(Withdrawal),
}

/// Withdraws what was submitted at a link's other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The port at that end.
    pub to: Address,
    /// Of its latest query. A submission since that query stands, so a replay changes nothing.
    pub sequence: u32,
}

/// Asks for a NIC's counts, and tells what its switch's counters have shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    /// Who asks. It is random, so it does not outlive that agent.
    pub watcher: u64,
    /// The asker's own number for the port, and its clock. An account counts only if that is later
    /// than the last one's.
    pub echo: (usize, Duration),
    /// From the last account. With any other, it is answered but not believed.
    pub ticket: u64,
    /// The NIC's name, MAC address or IP address.
    pub interface: String,
    /// The switch's name.
    pub switch: String,
    /// Its port's.
    pub port: String,
    /// `Up` is the direction in which the NIC sends.
    pub verdict: Option<(LinkFault, Ground)>,
}

/// The answer to an [`Inquiry`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// As in the inquiry.
    pub watcher: u64,
    /// Likewise.
    pub echo: (usize, Duration),
    /// For the next inquiry.
    pub ticket: u64,
    /// The NIC's name.
    pub interface: String,
    /// Read after the inquiry arrived.
    pub counts: Option<HostCounts>,
}

/// Tells whichever agent now watches the far end of a link that the link is silent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Who says so.
    pub from: Address,
    /// Without one, it only asks for one.
    pub ticket: Option<u64>,
    /// The far interface's name, as its [`Card`] had it.
    pub interface: String,
    /// Likewise, its MAC address.
    pub mac: [u8; 6],
    /// `Up` is the direction in which the reporter sends.
    pub fault: LinkFault,
}

impl Message {
    /// The packet.
    pub fn seal(&self, key: Key) -> Vec<u8> {
        let body = postcard::to_allocvec(self).unwrap_or_default();
        let (length, tag) = (body.len() as u16, key.tag(PURPOSE, &[&body]));
        [&[VERSION][..], &length.to_le_bytes(), &tag.to_le_bytes(), &body].concat()
    }

    /// The content of a packet that is whole and was sealed with `key`.
    pub fn open(packet: &[u8], key: Key) -> Option<Self> {
        let (length, rest) = packet.strip_prefix(&[VERSION])?.split_first_chunk()?;
        let (tag, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u16::from_le_bytes(*length).into())?;
        let is_authentic = u64::from_le_bytes(*tag) == key.tag(PURPOSE, &[body]);
        // The last fields, if the sender does not know of them, are zero.
        is_authentic.then(|| postcard::from_bytes(&[body, &[0; 4]].concat()).ok())?
    }
}

/// Derives the agents' key from a text file that holds a secret. An error names the file.
pub fn read_key(path: &Path) -> io::Result<Key> {
    let refuse = |why: String| io::Error::new(io::ErrorKind::InvalidInput, why);
    let secret = graywire_text::read_secret(path).map_err(refuse)?;
    if secret.len() < MIN_SECRET_BYTES {
        let why = format!("the secret must have at least {MIN_SECRET_BYTES} characters");
        return Err(refuse(format!("{}: {why}", path.display())));
    }
    let derived = blake3::derive_key("graywire agent key, version 1", secret.as_bytes());
    Ok(Key(std::array::from_fn(|at| derived[at])))
}

/// A verdict on one link. It replaces any earlier submission for that link, and none of the agent's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// The name of an interface that the agent watches, its MAC address, or one of its IP addresses.
    pub interface: String,
    /// What is wrong, or `None` to withdraw the last. `Up` is the direction in which that interface sends.
    /// It lapses after `hold_ms`, so a submitter that dies cannot keep a link out.
    pub fault: Option<LinkFault>,
}
