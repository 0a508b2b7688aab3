//! The carrier's entry points, and which queue pairs it keeps.
//!
//! The first large body for a peer opens a queue pair. No packet ever waits for one: until it has
//! been proved, and whenever there is none, bodies go in frames on the same rail.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use graywire_multipath::{Carrier, CarrierEvent, HealthEvent, HealthSource, Packet, SIGNAL_BYTES};
use graywire_nic::{FrameCarrier, RailCarrier};
use graywire_topology::{EndpointId, NicId};
use graywire_transport::Counters;
use graywire_wire::{Time, Verdict};
use rustc_hash::FxHashMap;

use crate::arena::LEAST_BODY_BYTES;
use crate::context::{Cause, Context, RdmaConfig};
use crate::control::{Control, Name, Says};
use crate::inlet::Inlet;
use crate::outlet::Outlet;
use crate::stall::Backoff;
use crate::{Address, Arena, DEPTH, Nic, NicEvent, QueuePairId};

/// A queue pair that has been idle for this long, which is many steps, gives way to a new one.
const IDLE: Duration = Duration::from_secs(10);
/// One service takes no more events, so that checking their tags cannot hold up a deadline.
const MOST_EVENTS: usize = 4 * DEPTH;

/// One endpoint's carrier. Its driver connects [`RailCarrier::frames_mut`] to a socket, and calls
/// [`service`](Self::service) after each reading of that socket, before the multipath layer's.
pub struct RdmaCarrier<N: Nic> {
    cx: Context<N>,
    outlets: BTreeMap<EndpointId, Outlet>,
    inlets: BTreeMap<EndpointId, Inlet>,
    backoffs: FxHashMap<EndpointId, Backoff>,
    /// Control messages wait here for the next service, and some until it is no longer behind.
    unread: Vec<Control>,
    troubles: VecDeque<(EndpointId, Cause)>,
    /// Whether the last service left some of the NIC's events.
    is_behind: bool,
}

impl<N: Nic> RdmaCarrier<N> {
    /// `arena` must be registered with `nic`. Once this is dropped, the arena gives out no slots.
    pub fn new(config: RdmaConfig, frames: FrameCarrier, nic: N, arena: Arena) -> Self {
        Self {
            cx: Context::new(config, frames, nic, arena),
            outlets: BTreeMap::new(),
            inlets: BTreeMap::new(),
            backoffs: FxHashMap::default(),
            unread: Vec::new(),
            troubles: VecDeque::new(),
            is_behind: false,
        }
    }

    /// The NIC, for its driver to wait on.
    pub fn nic(&mut self) -> &mut N {
        &mut self.cx.nic
    }

    /// Acts on the NIC's events, on control messages and on timers. Says whether the NIC had any.
    pub fn service(&mut self, now: Time) -> bool {
        let mut count = 0;
        while count < MOST_EVENTS
            && let Some(event) = self.cx.nic.poll()
        {
            self.handle_nic(now, event);
            count += 1;
        }
        self.is_behind = count == MOST_EVENTS;
        while let Some(event) = self.poll_frames() {
            self.cx.events.push_back(event);
        }
        for control in std::mem::take(&mut self.unread) {
            match self.is_behind && control.says.tells_of_a_stall() {
                true => self.unread.push(control),
                false => self.handle_control(now, control),
            }
        }
        self.inlets.values_mut().for_each(|inlet| inlet.report(now, None, &mut self.cx));
        let due = self.outlets.iter().filter(|(_, outlet)| outlet.next_wake() <= now);
        for peer in Vec::from_iter(due.map(|(&peer, _)| peer)) {
            self.with_outlet(now, peer, |outlet, cx| outlet.handle_timer(now, cx));
        }
        self.cx.expire_controls(now);
        count > 0
    }

    /// The next peer to which RDMA keeps failing, so that its payload goes in frames, and why.
    pub fn poll_trouble(&mut self) -> Option<(EndpointId, Cause)> {
        self.troubles.pop_front()
    }

    /// The next event of the frames that is the multipath layer's.
    fn poll_frames(&mut self) -> Option<CarrierEvent> {
        loop {
            match self.cx.frames.poll_event()? {
                CarrierEvent::Delivered(token) if Context::<N>::is_control(token) => {
                    self.cx.handle_control_delivered(token)
                }
                CarrierEvent::Received(packet) if Control::is_one(&packet) => {
                    self.unread.extend(Control::decode(&packet))
                }
                event => return Some(event),
            }
        }
    }

    fn handle_nic(&mut self, now: Time, event: NicEvent) {
        match event {
            NicEvent::Destroyed(id) => return self.cx.handle_destroyed(id),
            NicEvent::Loss(direction, _) => self.cx.frames.handle_hidden_loss(now, direction),
            _ => {}
        }
        let Some(id @ QueuePairId { peer, .. }) = event.queue_pair() else { return };
        if self.outlets.get(&peer).is_some_and(|it| it.queue_pair.id == id) {
            self.with_outlet(now, peer, |outlet, cx| outlet.handle_nic(now, event, cx));
        } else if let Some(inlet) = self.inlets.get_mut(&peer).filter(|it| it.queue_pair.id == id)
            && let Err(cause) = inlet.handle_nic(now, event, &mut self.cx)
        {
            self.cx.counters.frames_rejected += u64::from(cause == Cause::Rejected);
            self.close_inlet(now, peer);
        }
    }

    fn handle_control(&mut self, now: Time, Control { from, name, says }: Control) {
        let inlet = self.inlets.get_mut(&from).filter(|it| it.queue_pair.name == name);
        match (says, inlet) {
            (Says::Offer(_), Some(_)) | (Says::Abandoned, None) => {}
            (Says::Offer(far), None) => self.open_inlet(now, (from, name), far),
            (Says::Query(number), Some(inlet)) => inlet.report(now, Some(number), &mut self.cx),
            (Says::Query(_), None) => self.cx.tell(now, from, name, Says::Closed),
            (Says::Abandoned, Some(_)) => self.close_inlet(now, from),
            (Says::Accept(..) | Says::Receipt { .. } | Says::Closed, _) => {
                self.with_outlet(now, from, |outlet, cx| match outlet.queue_pair.name == name {
                    true => outlet.handle_control(now, says, cx),
                    false => Ok(()),
                })
            }
        }
    }

    /// Acts on the outlet to `peer`, if there is one, and abandons it if that fails.
    fn with_outlet(
        &mut self,
        now: Time,
        peer: EndpointId,
        act: impl FnOnce(&mut Outlet, &mut Context<N>) -> Result<(), Cause>,
    ) {
        if let Some(Err(cause)) = self.outlets.get_mut(&peer).map(|it| act(it, &mut self.cx))
            && let Some(outlet) = self.outlets.remove(&peer)
        {
            if outlet.is_proven() {
                self.backoffs.remove(&peer);
                self.cx.counters.queue_pairs_abandoned += u64::from(cause != Cause::Displaced);
            }
            outlet.abandon(now, &mut self.cx);
            self.back_off(now, peer, cause);
        }
    }

    fn back_off(&mut self, now: Time, peer: EndpointId, cause: Cause) {
        if self.backoffs.entry(peer).or_default().fail(now, &cause) {
            self.troubles.push_back((peer, cause));
        }
    }

    fn open_outlet(&mut self, now: Time, peer: EndpointId) {
        if self.backoffs.get(&peer).is_some_and(|it| now < it.until) {
            return;
        }
        let room = self.cx.check_room(self.outlets.len());
        match room.and_then(|()| Outlet::open(now, peer, &mut self.cx)) {
            Ok(outlet) => drop(self.outlets.insert(peer, outlet)),
            Err(cause) => {
                let idle = self.outlets.iter().filter(|(_, it)| it.is_idle());
                if let Some(peer) =
                    longest_idle(now, idle.map(|(&peer, it)| (it.watch.moved_at, peer)))
                {
                    self.with_outlet(now, peer, |_, _| Err(Cause::Displaced));
                }
                self.back_off(now, peer, cause);
            }
        }
    }

    /// If there is no room the offer is refused, and the next may find the room that an idle inlet had.
    fn open_inlet(&mut self, now: Time, (peer, name): (EndpointId, Name), far: Address) {
        self.close_inlet(now, peer);
        let room = self.cx.check_room(self.inlets.len());
        match room.and_then(|()| Inlet::open(now, (peer, name), far, &mut self.cx)) {
            Ok(inlet) => drop(self.inlets.insert(peer, inlet)),
            Err(_) => {
                let uses = self.inlets.iter().map(|(&peer, it)| (it.moved_at, peer));
                if let Some(peer) = longest_idle(now, uses) {
                    self.close_inlet(now, peer);
                }
                self.cx.tell(now, peer, name, Says::Closed);
            }
        }
    }

    fn close_inlet(&mut self, now: Time, peer: EndpointId) {
        if let Some(inlet) = self.inlets.remove(&peer) {
            inlet.close(now, &mut self.cx);
        }
    }
}

/// Of these queue pairs' last uses and peers, the peer whose queue pair may give way.
fn longest_idle(now: Time, uses: impl Iterator<Item = (Time, EndpointId)>) -> Option<EndpointId> {
    uses.min().filter(|&(at, _)| now - at > IDLE).map(|(_, peer)| peer)
}

/// The NIC destroys its queue pairs in its own time, and their slots must not be reused meanwhile.
impl<N: Nic> Drop for RdmaCarrier<N> {
    fn drop(&mut self) {
        self.cx.arena.retire();
    }
}

impl<N: Nic> Carrier for RdmaCarrier<N> {
    fn send(&mut self, now: Time, to: EndpointId, token: u64, packet: Packet, urgent: bool) {
        if !urgent && packet.body.len() >= LEAST_BODY_BYTES {
            match self.outlets.get(&to).map(Outlet::is_proven) {
                Some(true) => {
                    return self.with_outlet(now, to, |it, cx| it.send(now, token, packet, cx));
                }
                Some(false) => {}
                None => self.open_outlet(now, to),
            }
        }
        self.cx.frames.send(now, to, token, packet, urgent);
    }

    fn send_check(&mut self, now: Time, to: EndpointId, token: u64, packet: Packet) {
        self.cx.frames.send_check(now, to, token, packet);
    }

    fn send_among(
        &mut self,
        now: Time,
        to: EndpointId,
        token: u64,
        packet: Packet,
        is_check: bool,
        crowd: u32,
    ) {
        self.cx.frames.send_among(now, to, token, packet, is_check, crowd);
    }

    fn pass_ack(&mut self, now: Time, to: EndpointId, copy: Bytes) {
        self.cx.frames.pass_ack(now, to, copy);
    }

    fn admit_copy(&mut self, now: Time, is_trial: bool) -> bool {
        self.cx.frames.admit_copy(now, is_trial)
    }

    fn handle_useful_copy(&mut self) {
        self.cx.frames.handle_useful_copy();
    }

    fn cancel(&mut self, pick: &mut dyn FnMut(u64) -> bool) {
        self.outlets.values_mut().for_each(|outlet| outlet.cancel(pick));
        self.cx.frames.cancel(&mut |token| !Context::<N>::is_control(token) && pick(token));
    }

    fn poll_event(&mut self) -> Option<CarrierEvent> {
        self.cx.events.pop_front().or_else(|| self.poll_frames())
    }

    fn backlog_bytes(&self) -> usize {
        self.outlets.values().map(Outlet::backlog_bytes).sum::<usize>()
            + self.cx.frames.backlog_bytes()
    }

    fn repeats(&self, to: EndpointId) -> f32 {
        self.cx.frames.repeats(to)
    }

    fn round_trip(&self, now: Time) -> Duration {
        self.cx.frames.round_trip(now)
    }

    fn retry_time(&self, now: Time) -> Duration {
        self.cx.frames.retry_time(now)
    }

    fn silent_since(&self, to: EndpointId) -> Option<Time> {
        let outlet = self.outlets.get(&to).and_then(Outlet::silent_since);
        outlet.into_iter().chain(self.cx.frames.silent_since(to)).min()
    }

    fn next_wake(&self) -> Time {
        if self.is_behind || !self.unread.is_empty() {
            return Time::ZERO;
        }
        let wake = self.cx.frames.next_wake().min(self.cx.next_expiry());
        self.outlets.values().map(Outlet::next_wake).fold(wake, Time::min)
    }
}

impl<N: Nic> HealthSource for RdmaCarrier<N> {
    fn poll_health(&mut self, now: Time) -> Option<HealthEvent> {
        self.cx.frames.poll_health(now)
    }

    fn handle_signal(&mut self, now: Time, signal: [u8; SIGNAL_BYTES]) {
        self.cx.frames.handle_signal(now, signal);
    }

    fn broadcast(&mut self, verdict: Verdict) {
        self.cx.frames.broadcast(verdict);
    }

    fn set_suspect(&mut self, nic: NicId, is_suspect: bool) {
        self.cx.frames.set_suspect(nic, is_suspect);
    }
}

impl<N: Nic> RailCarrier for RdmaCarrier<N> {
    fn frames(&self) -> &FrameCarrier {
        &self.cx.frames
    }

    fn frames_mut(&mut self) -> &mut FrameCarrier {
        &mut self.cx.frames
    }

    fn counters(&self) -> Counters {
        let own = Counters { bytes_sent: self.cx.counters.rdma_bytes_sent, ..self.cx.counters };
        [own, self.cx.frames.counters()].into_iter().sum()
    }
}
