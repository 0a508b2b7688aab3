//! This member's [`PeerStream`]s, one for each process that it has exchanged messages with.
//!
//! A process that replaces another takes part only in later epochs. So a message whose epoch is before the first of
//! either end's process was from or for a predecessor, and is dropped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use graywire_datapath::{Command, Demand, Garbage, Resources};
use graywire_plan::Member;
use graywire_wire::Time;

use super::stream::{ENVELOPE_BYTES, PeerStream, Posting, Reassembly};
use crate::effects::Effects;
use crate::group::context::SendContext;
use crate::message::{Content, Fragment, MessageKind, StreamMessage};

/// The most shares into which what may be in flight is divided. A receiver acknowledges each.
const MOST_SHARES: u64 = 16;

pub(super) struct Streams {
    /// How much may be in flight to other servers. The members that are being sent to have equal
    /// shares, so one that is silent holds up no other.
    flight_bytes: u64,
    /// The last that this member has joined, which its messages bear.
    pub epoch: u32,
    /// No fragment is posted before then.
    pub held_until: Time,
    /// The first epoch of each member's process, unless that is its first process.
    first_epochs: BTreeMap<Member, u32>,
    streams: BTreeMap<Member, PeerStream>,
    /// The members whose streams may have fragments to post.
    ready: BTreeSet<Member>,
    /// Those of other servers whose fragments wait for an acknowledgement.
    sharing: BTreeSet<Member>,
    /// Those that may be owed an acknowledgement.
    heard: BTreeSet<Member>,
    /// Those whose process was replaced before it had confirmed every message that was sent OK.
    lost: BTreeSet<Member>,
}

impl Streams {
    pub fn new(resources: &Resources) -> Self {
        // The acknowledgements are delayed, and come from further away than the transport's.
        let flight_bytes = 2 * resources.network.window_bytes() as u64;
        let (first_epochs, streams, ready, sharing, heard, lost) = Default::default();
        Self {
            flight_bytes,
            epoch: 0,
            held_until: Time::ZERO,
            first_epochs,
            streams,
            ready,
            sharing,
            heard,
            lost,
        }
    }

    /// The first epoch that has the present processes of both members.
    pub fn first_epoch(&self, one: Member, other: Member) -> u32 {
        let of = |member| self.first_epochs.get(&member).copied().unwrap_or(0);
        of(one).max(of(other))
    }

    pub fn get(&self, peer: Member) -> Option<&PeerStream> {
        self.streams.get(&peer)
    }

    pub fn with(&mut self, peer: Member) -> &mut PeerStream {
        self.streams.entry(peer).or_default()
    }

    /// The same, for a change after which it may have more to post.
    pub fn sending(&mut self, peer: Member) -> &mut PeerStream {
        self.ready.insert(peer);
        self.with(peer)
    }

    /// Returns the message's number.
    pub fn send(&mut self, to: Member, tag: u32, content: Content, bodies: VecDeque<Bytes>) -> u64 {
        let epoch = self.epoch;
        self.sending(to).send(epoch, tag, content, bodies)
    }

    /// Sends what needs no place among the messages. The other may have joined an epoch before this member knows it.
    pub fn say(&self, to: Member, message: StreamMessage, context: &mut SendContext<'_>) {
        let epoch = self.get(to).and_then(|it| it.heard_in).unwrap_or(0).max(self.epoch);
        context.in_epoch(epoch).say(to, MessageKind::Stream(message));
    }

    pub fn handle_fragment(
        &mut self,
        from: Member,
        fragment: Fragment,
        body: Bytes,
        context: &mut SendContext<'_>,
    ) {
        match self.with(from).handle_fragment(from, context.epoch, fragment, body) {
            true => _ = self.heard.insert(from),
            false => context.effects.output.stale_messages += 1,
        }
    }

    pub fn poll_reassembly(&mut self, from: Member) -> Option<Reassembly> {
        self.streams.get_mut(&from)?.poll_reassembly()
    }

    /// Makes room at the sender of a message that has been received or discarded.
    pub fn take(&mut self, reassembly: &Reassembly, context: &mut SendContext<'_>) {
        let Reassembly { from, epoch, content, .. } = *reassembly;
        if let Content::Data(bytes) = content
            && epoch >= self.first_epoch(from, context.membership.me)
            && let Some(taken) = self.with(from).take(bytes)
        {
            self.say(from, taken, context);
        }
    }

    /// Tells a sender that waits for room exactly how much it has.
    pub fn tell_taken(&mut self, to: Member, context: &mut SendContext<'_>) {
        self.with(to).tell_taken().into_iter().for_each(|it| self.say(to, it, context));
    }

    /// Posts acknowledgements, and about `bytes` of fragments. A fragment's body is not copied again, so only its
    /// envelope counts.
    pub fn post(&mut self, mut bytes: usize, context: &mut SendContext<'_>) {
        while let Some(peer) = self.heard.pop_first() {
            let flight_bytes = self.flight_bytes(peer, context);
            let arrived = self
                .streams
                .get_mut(&peer)
                .and_then(|it| it.poll_arrived(flight_bytes / MOST_SHARES));
            arrived.into_iter().for_each(|arrived| self.say(peer, arrived, context));
        }
        while bytes > 0
            && self.held_until <= context.effects.now
            && let Some(&peer) = self.ready.first()
        {
            let shares = self.sharing.len().max(self.ready.len()) as u64;
            let flight_bytes = self.flight_bytes(peer, context) / shares.min(MOST_SHARES);
            // What a neighbour had posted must be read before its exit, which only the engine sees to.
            let workers = match context.effects.orders.demand {
                _ if context.membership.is_local(peer) => 0,
                Demand::Unproven => 0,
                Demand::Presumed | Demand::Proven => context.effects.orders.workers(),
            };
            let stream = self.streams.get_mut(&peer);
            match stream.and_then(|it| it.poll_fragment(flight_bytes, workers)) {
                Some(Posting { epoch, fragment, body, worker }) => {
                    let kind = MessageKind::Stream(StreamMessage::Fragment(fragment));
                    let message = context.in_epoch(epoch).message(peer, kind, body);
                    let Effects { output, orders, .. } = context.effects;
                    match worker {
                        Some(worker) => orders.push(worker, Command::Post(Box::new(message))),
                        None => output.messages.push_back(message),
                    }
                }
                None => {
                    self.ready.remove(&peer);
                    match self.get(peer).is_some_and(PeerStream::has_outgoing) {
                        true => self.sharing.insert(peer),
                        false => self.sharing.remove(&peer),
                    };
                }
            }
            bytes = bytes.saturating_sub(ENVELOPE_BYTES);
        }
    }

    /// What the process had sent may still come, and so may its last acknowledgement.
    pub fn handle_exit(&mut self, member: Member, garbage: &mut Garbage) {
        self.sharing.remove(&member);
        self.streams.get_mut(&member).into_iter().for_each(|it| it.stop_sending(garbage));
    }

    pub fn handle_replacement(&mut self, member: Member, first_epoch: u32, garbage: &mut Garbage) {
        self.first_epochs.insert(member, first_epoch);
        self.sharing.remove(&member);
        if let Some(stream) = self.streams.remove(&member) {
            self.lost.extend((!stream.owed.is_empty()).then_some(member));
            stream.discard(garbage);
        }
    }

    /// Nobody has sent to this process, which is member `me`, before `first_epoch`.
    pub fn begin(&mut self, me: Member, first_epoch: u32) {
        self.first_epochs.entry(me).and_modify(|it| *it = first_epoch);
    }

    /// The messages from before a resync are still sent, which keeps both ends' counts alike. Nobody waits for them.
    pub fn resync(&mut self, epoch: u32) {
        self.epoch = self.epoch.max(epoch);
        self.forget(|_| true);
    }

    /// Waits no more for the messages to these members.
    pub fn forget(&mut self, to: impl Fn(Member) -> bool) {
        self.lost.retain(|&it| !to(it));
        self.streams.iter_mut().filter(|it| to(*it.0)).for_each(|it| it.1.owed.clear());
    }

    pub fn limit(&mut self, until: Time) {
        let deadlines = self.streams.values_mut().flat_map(|it| it.owed.values_mut());
        deadlines.for_each(|deadline| *deadline = until.min(*deadline));
    }

    /// The members that may lack a message that was sent OK, each with that message's deadline.
    pub fn undelivered(&self) -> impl Iterator<Item = (Member, Time)> {
        let streams = self.streams.iter();
        let owed = streams.flat_map(|(&peer, it)| it.owed.values().map(move |&at| (peer, at)));
        owed.chain(self.lost.iter().map(|&peer| (peer, Time::ZERO)))
    }

    pub fn next_wake(&self) -> Time {
        match (self.heard.is_empty(), self.ready.is_empty()) {
            (false, _) => Time::ZERO,
            (true, false) => self.held_until,
            (true, true) => Time::NEVER,
        }
    }

    pub fn has_sent_all(&self) -> bool {
        self.heard.is_empty() && self.streams.values().all(PeerStream::has_sent_all)
    }

    pub fn is_unused(&self) -> bool {
        self.streams.is_empty() && self.first_epochs.is_empty()
    }

    /// Within a server a fragment is only lent, and holds nothing up.
    fn flight_bytes(&self, peer: Member, context: &SendContext<'_>) -> u64 {
        if context.membership.is_local(peer) { u64::MAX } else { self.flight_bytes }
    }
}
