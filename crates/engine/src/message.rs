//! What engines say to each other, and how it is packed into a message's header.

use std::time::Duration;

use bytes::Bytes;
use graywire_datapath::{DataKind, Header, Outgoing, Words};
use graywire_multipath::Class;
use graywire_wire::{Rank, Time};

use crate::GroupId;
use crate::entry::encode;
use crate::outcome::{CallDigest, CommitMessage, Instance};

/// Another rank's message, by whatever route it has come.
pub(crate) type Message = graywire_datapath::Message<MessageKind>;

/// What a message says. They may arrive out of order, except within a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MessageKind {
    /// It is for the data path.
    Data(DataKind),
    /// This call, an all-to-all, is overdue. The body says how much the sender gives the receiver in it, and takes.
    Splits {
        number: u64,
    },
    /// The body is a child's part of a carried call, or its result from the parent.
    Carried {
        number: u64,
        signature: u64,
    },
    CommitMessage(CommitMessage),
    /// The body is an entry for the job's log, which cannot wait for the store. It names its own epoch.
    /// With it comes the time that the sender has to settle a call.
    Entry(Purpose, Option<Hurry>),
    /// The body is a step in choosing one of several shrinks.
    Election,
    /// The body is part of a [canvass](crate::canvass).
    Canvass,
    /// The sender, or a member beyond it, has waited long for this call. The body says which, and how long.
    Ask {
        number: u64,
        signature: u64,
        /// Its deadline, once the call is overdue.
        overdue: Option<Duration>,
    },
    /// The sender has made the calls below this number, and has had none under way for so long. The body,
    /// if any, is the worst stall in its server, with whom it is waiting for if it `has_holdup`.
    Answer {
        called: u64,
        idle: Duration,
        has_holdup: bool,
    },
    Replan(ReplanPhase),
    /// For member 0: what calls cost the sender's processor.
    Workload(Workload),
    /// The body says what keeps that rank's caller away, in place of any earlier version.
    Excuse {
        rank: Rank,
        version: u64,
    },
    /// A decider wants this rank's excuse, from one that keeps it.
    AskExcuse(Rank),
    /// It is about sends and receives. Its epoch is the last that its sender had joined, and may have ended.
    Stream(StreamMessage),
    /// Asks for a `Pong`, for the sake of a call with this deadline. It belongs to no communicator.
    Ping(Duration),
    /// The sender's NIC has been unreachable for so much of the last deadline.
    Pong(Duration),
    /// The sender has waited so long in a send or a receive. It belongs to no communicator.
    AskWait(Duration),
    /// The body, if any, says what has kept the sender's caller away for most of that time.
    AnswerWait,
}

/// Why an entry is sent straight to a rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The receiver is to read it, and answer with what it knows of that epoch.
    Ask,
    /// The receiver is to read it.
    Tell,
    /// It is a close, which the receiver writes to the log if it seconds it.
    Nominate,
    /// It is a close, which takes effect if the receiver seconds it.
    Propose,
}

/// By when the sender must settle a call. The receiver's clock differs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hurry {
    /// The deadline from which its timers follow.
    pub pace: Duration,
    /// Until its fence.
    pub left: Duration,
}

/// What one member of each server reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Workload {
    /// How many nanoseconds of its turns a megabyte has lately taken.
    pub cost: u64,
    pub is_busy: bool,
}

/// The three messages of a re-plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplanPhase {
    /// Start no collective until this version is known.
    Hold { version: u32 },
    /// The sender's subtree is waiting for that version, and has started only numbers below `next`.
    Holding { version: u32, next: u64 },
    /// The body lists the degraded servers and the busy ones, for numbers from `first` on.
    Adopt { version: u32, first: u64, uses_reserve: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StreamMessage {
    /// The body is part of a message from one member to another.
    Fragment(Fragment),
    /// The sender's caller has received this many bytes of the receiver's messages, in all.
    Taken(u64),
    /// So many have reached the sender, and so many messages are whole, whether or not its caller has received them.
    Arrived { bytes: u64, messages: u64 },
    /// A receive waits for the send that made this request.
    Clear { tag: u32, request: u32 },
    /// A send of rank `origin` waits for the receiver, directly or through other ranks' sends.
    Probe { origin: u32, number: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fragment {
    /// Counts the sender's messages to this receiver.
    pub message: u32,
    pub index: u32,
    pub tag: u32,
    pub content: Content,
}

/// What takes a place in the order of one member's messages to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Content {
    /// A caller's message of so many bytes.
    Data(u64),
    /// A send of this tag has timed out.
    Gap,
    /// A send of this tag waits for room.
    Request,
}

impl Content {
    pub fn bytes(self) -> u64 {
        if let Self::Data(bytes) = self { bytes } else { 0 }
    }
}

impl StreamMessage {
    fn pack(self) -> Words {
        match self {
            Self::Fragment(Fragment { message, index, tag, content }) => {
                let code = match content {
                    Content::Data(_) => 8,
                    Content::Gap => 0x60,
                    Content::Request => 0x61,
                };
                (code, tag, u64::from(message) << 32 | u64::from(index), content.bytes())
            }
            Self::Taken(bytes) => (10, 0, bytes, 0),
            Self::Arrived { bytes, messages } => (0x48, 0, bytes, messages),
            Self::Clear { tag, request } => (0x62, tag, request.into(), 0),
            Self::Probe { origin, number } => (0x63, origin, number, 0),
        }
    }

    fn unpack(code: u8, small: u32, first: u64, second: u64) -> Option<Self> {
        let (message, index) = ((first >> 32) as u32, first as u32);
        let fragment = |content| Self::Fragment(Fragment { message, index, tag: small, content });
        Some(match code {
            8 => fragment(Content::Data(second)),
            0x60 => fragment(Content::Gap),
            0x61 => fragment(Content::Request),
            10 => Self::Taken(first),
            0x48 => Self::Arrived { bytes: first, messages: second },
            0x62 => Self::Clear { tag: small, request: first as u32 },
            0x63 => Self::Probe { origin: small, number: first },
            _ => return None,
        })
    }
}

/// A send that is no larger never has the backlog to make it try other rails.
const SMALL_SEND_BYTES: u64 = 256 << 10;

/// Callers' messages have windows of their own, and must not use up those of a communicator's collectives. No
/// communicator or election has this number.
const MESSAGES_STREAM: u64 = 4;

const ASK_WAIT: u8 = 0x23;
const ANSWER_WAIT: u8 = 0x24;

impl MessageKind {
    fn pack(self) -> Words {
        let ms = |time: Duration| u32::try_from(time.as_millis()).unwrap_or(u32::MAX);
        match self {
            Self::Data(kind) => kind.pack(),
            Self::Carried { number, signature } => (0x50, 0, number, signature),
            Self::CommitMessage(CommitMessage::Vote(number, digest, _)) => {
                (1, digest.balance, number, digest.signature)
            }
            Self::CommitMessage(CommitMessage::Commit(count)) => (2, 0, count, 0),
            Self::CommitMessage(CommitMessage::Join(_, roster)) => (0x30, 0, 0, roster),
            Self::CommitMessage(CommitMessage::Start(_)) => (0x31, 0, 0, 0),
            Self::CommitMessage(CommitMessage::Propose(count, arbiter)) => {
                (11, 0, count, arbiter.map_or(0, Instance::get))
            }
            Self::CommitMessage(CommitMessage::Accept(count)) => (0x3e, 0, count, 0),
            Self::CommitMessage(CommitMessage::Made(count)) => (0x3f, 0, count, 0),
            Self::Entry(purpose, hurry) => {
                let spans = hurry.map(|it| [it.pace, it.left]).unwrap_or_default();
                let [pace, left] = spans.map(|it| (Time::ZERO + it).0);
                (12, purpose as u32, pace, left)
            }
            Self::Ask { number, signature, overdue } => {
                (3, overdue.map_or(0, ms), number, signature)
            }
            Self::Answer { called, idle, has_holdup } => (4, ms(idle), called, has_holdup.into()),
            Self::Replan(ReplanPhase::Hold { version }) => (5, version, 0, 0),
            Self::Replan(ReplanPhase::Holding { version, next }) => (6, version, next, 0),
            Self::Replan(ReplanPhase::Adopt { version, first, uses_reserve }) => {
                (7, version, first, uses_reserve.into())
            }
            Self::Workload(Workload { cost, is_busy }) => (0x6e, is_busy.into(), cost, 0),
            Self::Stream(message) => message.pack(),
            Self::Ping(deadline) => (0x20, ms(deadline), 0, 0),
            Self::Pong(unreachable) => (0x21, ms(unreachable), 0, 0),
            Self::AskWait(waited) => (ASK_WAIT, ms(waited), 0, 0),
            Self::AnswerWait => (ANSWER_WAIT, 0, 0, 0),
            Self::Splits { number } => (0x4a, 0, number, 0),
            Self::Election => (0x32, 0, 0, 0),
            Self::Canvass => (0x33, 0, 0, 0),
            Self::Excuse { rank, version } => (0x22, rank, version, 0),
            Self::AskExcuse(rank) => (0x25, rank, 0, 0),
        }
    }

    /// `None` if the header makes no sense.
    pub fn unpack(words: Words, body: &[u8]) -> Option<Self> {
        DataKind::unpack(words).map(Self::Data).or_else(|| Self::unpack_own(words, body))
    }

    fn unpack_own((code, small, first, second): Words, body: &[u8]) -> Option<Self> {
        let time = || Duration::from_millis(small.into());
        Some(match code {
            1 => Self::CommitMessage(CommitMessage::Vote(
                first,
                CallDigest { signature: second, balance: small },
                postcard::from_bytes(body).ok(),
            )),
            2 => Self::CommitMessage(CommitMessage::Commit(first)),
            3 => Self::Ask { number: first, signature: second, overdue: (small > 0).then(time) },
            4 => Self::Answer { called: first, idle: time(), has_holdup: second != 0 },
            5 => Self::Replan(ReplanPhase::Hold { version: small }),
            6 => Self::Replan(ReplanPhase::Holding { version: small, next: first }),
            7 => Self::Replan(ReplanPhase::Adopt {
                version: small,
                first,
                uses_reserve: second != 0,
            }),
            0x6e => Self::Workload(Workload { cost: first, is_busy: small != 0 }),
            11 => Self::CommitMessage(CommitMessage::Propose(first, Instance::new(second))),
            12 => Self::Entry(
                *[Purpose::Ask, Purpose::Tell, Purpose::Nominate, Purpose::Propose]
                    .get(small as usize)?,
                (second > 0).then(|| Hurry {
                    pace: Duration::from_nanos(first),
                    left: Duration::from_nanos(second),
                }),
            ),
            0x30 => {
                Self::CommitMessage(CommitMessage::Join(postcard::from_bytes(body).ok()?, second))
            }
            0x31 => Self::CommitMessage(CommitMessage::Start(postcard::from_bytes(body).ok()?)),
            0x3e => Self::CommitMessage(CommitMessage::Accept(first)),
            0x3f => Self::CommitMessage(CommitMessage::Made(first)),
            0x20 => Self::Ping(time()),
            0x21 => Self::Pong(time()),
            ASK_WAIT => Self::AskWait(time()),
            ANSWER_WAIT => Self::AnswerWait,
            0x50 => Self::Carried { number: first, signature: second },
            0x4a => Self::Splits { number: first },
            0x32 => Self::Election,
            0x33 => Self::Canvass,
            0x22 => Self::Excuse { rank: small, version: first },
            0x25 => Self::AskExcuse(small),
            _ => Self::Stream(StreamMessage::unpack(code, small, first, second)?),
        })
    }

    /// How a message of this kind is treated, unless its sender knows better.
    pub fn class(self, group: GroupId) -> Class {
        match self {
            Self::Stream(StreamMessage::Fragment(it)) => {
                let class =
                    if it.content.bytes() <= SMALL_SEND_BYTES { Class::Small } else { Class::Bulk };
                class(MESSAGES_STREAM)
            }
            Self::Ping(_) | Self::Pong(_) => Class::Probe,
            _ => Class::Urgent(group.0),
        }
    }

    /// A message of this kind, of a communicator's epoch.
    pub fn message(self, to: Rank, (group, epoch): (GroupId, u32), body: Bytes) -> Outgoing {
        // These do not fit in the header.
        let body = match self {
            Self::CommitMessage(CommitMessage::Join(ballot, _)) => encode(&ballot).into(),
            Self::CommitMessage(CommitMessage::Start(start)) => encode(&start).into(),
            Self::CommitMessage(CommitMessage::Vote(.., Some(arbiter))) => encode(&arbiter).into(),
            _ => body,
        };
        Outgoing::new(to, self.class(group), Header { group, epoch, words: self.pack() }, body)
    }

    /// Whether a message with these words is still of use once its epoch has ended.
    pub fn outlasts_epoch((code, ..): Words) -> bool {
        matches!(code, ASK_WAIT | ANSWER_WAIT) || StreamMessage::unpack(code, 0, 0, 0).is_some()
    }
}

#[test]
fn no_kind_of_the_engine_has_a_code_of_the_data_path() {
    for words in (0..=u8::MAX).map(|code| (code, 0, 0, 0)) {
        let is_both = DataKind::unpack(words).and(MessageKind::unpack_own(words, &[0; 64]));
        assert_eq!(is_both, None);
    }
}
