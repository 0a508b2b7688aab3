//! The control messages of the RDMA carrier and of NCCL's rendezvous, from a peer that has the key.

#![allow(unsafe_code)]

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use graywire_multipath::{CARRIERS_OWN_HEAD, Carrier, CarrierEvent, Packet};
use graywire_nic::RailCarrier;
use graywire_rdma::rendezvous::*;
use graywire_rdma::*;
use graywire_transport::{Heap, PrivateHeap};
use graywire_wire::Time;

use crate::KEY;
use crate::tape::Tape;
use crate::trains::{carrier, pass_frames};

/// A NIC that moves no bytes, and panics at any request that a real one could not bear.
#[derive(Default)]
struct StrictNic {
    /// The lengths of the receives that are posted to each queue pair.
    posted: BTreeMap<QueuePairId, VecDeque<usize>>,
    events: VecDeque<NicEvent>,
    /// The addresses of the caller's buffer.
    lent: Range<usize>,
    /// What it has sent by way of notes and immediates, which the other end may be given.
    said: Vec<Result<Vec<u8>, (u32, usize)>>,
}

impl StrictNic {
    fn post(&mut self, id: QueuePairId, bytes: usize) {
        let posted = self.posted.get_mut(&id).expect("the queue pair exists");
        posted.push_back(bytes);
        assert!(posted.len() <= DEPTH, "a receive queue has overflowed");
    }

    fn finish(&mut self, id: QueuePairId, event: fn(QueuePairId) -> NicEvent) {
        assert!(self.posted.contains_key(&id), "there is no such queue pair");
        self.events.push_back(event(id));
    }

    fn check(&self, Span { address, bytes, .. }: Span) {
        assert!(self.lent.start <= address && address + bytes <= self.lent.end, "it is not lent");
    }

    /// Completes some receives, at any length that fits.
    fn receive(&mut self, tape: &mut Tape<'_>) {
        for (&id, posted) in &mut self.posted {
            let is_taken = |&mut room: &mut usize| room > 0 && tape.byte() & 1 != 0;
            let Some(room) = posted.pop_front_if(is_taken) else { continue };
            let bytes = tape.pick(&[room, 4096, 4128, 32, 0]).min(room);
            self.events.push_back(NicEvent::Received(id, bytes));
        }
    }

    /// Takes a note or a write from the other end, perhaps altered, if it has a receive for one.
    fn hear(&mut self, said: Result<Vec<u8>, (u32, usize)>, tape: &mut Tape<'_>) {
        let mut each = self.posted.iter_mut();
        let Some(id) = each.find_map(|(&id, it)| it.pop_front_if(|it| *it == 0).map(|_| id)) else {
            return;
        };
        self.events.push_back(match said {
            Ok(note) => NicEvent::Noted(id, tape.perhaps_altered(&note)),
            Err((immediate, bytes)) => {
                NicEvent::Written(id, tape.pick(&[immediate, !0]), tape.pick(&[bytes, 0, 1 << 30]))
            }
        });
    }
}

impl Nic for StrictNic {
    fn create(&mut self, id: QueuePairId) {
        assert!(self.posted.insert(id, VecDeque::new()).is_none(), "the name is in use");
        self.finish(id, |id| NicEvent::Created(id, Address::default()));
    }

    fn connect(&mut self, id: QueuePairId, _: Address, _: u32) {
        self.finish(id, NicEvent::Connected);
    }

    fn destroy(&mut self, id: QueuePairId) {
        self.finish(id, NicEvent::Destroyed);
        self.posted.remove(&id);
    }

    unsafe fn post_send(&mut self, id: QueuePairId, _: [Range<usize>; 2]) {
        self.finish(id, NicEvent::Sent);
    }

    unsafe fn post_receive(&mut self, id: QueuePairId, range: Range<usize>) {
        self.post(id, range.len());
    }

    fn counts_losses(&self) -> bool {
        false
    }

    fn poll(&mut self) -> Option<NicEvent> {
        self.events.pop_front()
    }
}

impl LendingNic for StrictNic {
    fn create_with(&mut self, id: QueuePairId, _: Rights) {
        self.create(id);
    }

    unsafe fn write_from(&mut self, id: QueuePairId, span: Span, place: Span, immediate: u32) {
        assert!(span.bytes <= place.bytes, "a write is longer than its grant");
        self.check(span);
        self.said.push(Err((immediate, span.bytes)));
        self.finish(id, NicEvent::Sent);
    }

    fn send_note(&mut self, id: QueuePairId, note: &[u8]) {
        assert!(note.len() <= NOTE_BYTES, "a note is too long");
        self.said.push(Ok(note.into()));
        self.finish(id, NicEvent::Sent);
    }

    fn expect_note(&mut self, id: QueuePairId) {
        self.post(id, 0);
    }

    fn connect_in_class(&mut self, id: QueuePairId, far: Address, psn: u32, _: u8) {
        self.connect(id, far, psn);
    }

    unsafe fn send_from(&mut self, id: QueuePairId, span: Span) {
        self.check(span);
        self.finish(id, NicEvent::Sent);
    }

    unsafe fn receive_into(&mut self, id: QueuePairId, span: Span) {
        self.check(span);
        self.post(id, span.bytes);
    }
}

fn arena(slots: usize) -> Arena {
    Arena::new(PrivateHeap.allocate(slots * SLOT_BYTES), Arc::new(PrivateHeap))
}

fn pause(tape: &mut Tape<'_>) -> Duration {
    Duration::from_millis(tape.pick(&[1, 1, 30, 1000, 20_000]))
}

/// A carrier sends bodies to a peer that says anything of its queue pairs, by their right names.
pub fn queue_pairs(input: &[u8]) {
    let (mut tape, mut now, mut peer) = (Tape(input), Time::ZERO, carrier(1));
    let config = RdmaConfig { own: 0, key: KEY, seed: KEY, authenticate_data: tape.byte() < 128 };
    let mut victim = RdmaCarrier::new(config, carrier(0), StrictNic::default(), arena(40));
    let mut name = 0_u64;
    for token in (0..200).take(input.len() / 4) {
        now = now + pause(&mut tape);
        let mut head = [0; _];
        if tape.byte() < 64 {
            victim.send(now, 1, token, Packet { head, body: vec![0; 5000].into() }, false);
        } else {
            let start =
                (CARRIERS_OWN_HEAD, tape.pick(&[1, 1, 0, 2, u32::MAX]), tape.pick(&[name, 0, 1]));
            let at = postcard::to_slice(&start, &mut head).expect("it fits").len();
            let count = usize::from(tape.byte() % 32);
            head[at..].iter_mut().zip(tape.bytes(count)).for_each(|(to, it)| *to = *it);
            peer.send(now, 0, token, Packet { head, body: Default::default() }, true);
        }
        pass_frames(now, &mut peer, victim.frames_mut());
        victim.nic().receive(&mut tape);
        while victim.poll_event().is_some() {}
        victim.service(now);
        pass_frames(now, victim.frames_mut(), &mut peer);
        while let Some(event) = peer.poll_event() {
            if let CarrierEvent::Received(packet) = event
                && let Ok((CARRIERS_OWN_HEAD, 0_u32, said)) = postcard::from_bytes(&packet.head)
            {
                name = said;
            }
        }
    }
}

/// Two ends pass messages between lent buffers, while their announcements and notes are altered.
pub fn rendezvous(input: &[u8]) {
    let (mut tape, mut now) = (Tape(input), Time::ZERO);
    let (key, is_host) = (tape.pick(&[None, Some(KEY)]), tape.pick(&[true, false]));
    let bytes = tape.pick(&[100, SEGMENT_BYTES + 100]);
    let mut buffers = [(); 2].map(|()| vec![0_u8; bytes]);
    let mut ends = buffers.each_mut().map(|buffer| {
        let address = buffer.as_mut_ptr().expose_provenance();
        let nic = || StrictNic { lent: address..address + bytes, ..StrictNic::default() };
        let mut end = Rendezvous::new(vec![nic(), nic()], KEY);
        end.add_peer(
            0,
            PeerConfig { rails: 2, key, grants_early: key.is_none(), ..PeerConfig::default() },
        );
        // SAFETY: nothing else uses the buffers, which are dropped after the ends.
        (end, unsafe {
            Loan::new(Memory { address, bytes, keys: vec![Some(Keys::default()); 2], is_host })
        })
    });
    for number in (0..100).take(input.len() / 4) {
        now = now + pause(&mut tape);
        let [(sender, source), (receiver, sink)] = &mut ends;
        match tape.byte() % 8 {
            0 => {
                let said = tape.perhaps_altered(&Announcement::of(source, key).encode());
                let said =
                    Announcement::decode(&said, key.is_some()).filter(|it| it.bytes == bytes);
                sender.send(0, (0, number), source.clone());
                if said.is_some() {
                    receiver.receive(0, (0, number), sink.clone(), said.filter(|_| key.is_some()));
                }
            }
            1 => sender.withdraw(now, 0, 0),
            2 => receiver.withdraw(now, 0, 0),
            _ => {}
        }
        for from in [0, 1] {
            ends[from].0.nics().for_each(|it| it.receive(&mut tape));
            ends[from].0.service(now);
            let said = Vec::from_iter(ends[from].0.nics().map(|it| std::mem::take(&mut it.said)));
            for (nic, said) in ends[1 - from].0.nics().zip(said) {
                said.into_iter().for_each(|it| nic.hear(it, &mut tape));
            }
            while let Some((_, output)) = ends[from].0.poll_output() {
                let Output::Note(note, body) = output else { continue };
                let note =
                    tape.perhaps_altered(&postcard::to_allocvec(&note).expect("it is plain"));
                if let Ok(note) = postcard::from_bytes(&note) {
                    ends[1 - from].0.handle_note(0, note, tape.perhaps_altered(&body).into());
                }
            }
        }
    }
}
