//! The carrier's NIC. It posts and polls on the caller's thread, and leaves all else to its helper.

use std::collections::VecDeque;
use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use graywire_rdma::{Address, Arena, DEPTH, LendingNic, Nic, NicEvent, QueuePairId, Rights, Span};
use nix::sys::epoll::{EpollEvent, EpollTimeout};
use rustc_hash::FxHashMap;

use crate::abi::{Sge, WC_RECV, WC_RECV_RDMA_WITH_IMM, Wc};
use crate::device::Device;
use crate::helper::{Command, Created, Helper, Reply, Shared};
use crate::port::Rail;

/// One interface's RDMA port. Its descriptor becomes readable when there may be events.
pub struct VerbsNic {
    /// All are dropped before `commands`, so that the helper is the last to hold the device.
    pub(crate) shared: Arc<Shared>,
    /// The one that the latest queue pair is on.
    device: Option<Arc<Device>>,
    /// Each queue pair that has been asked for, until its destruction is.
    posters: FxHashMap<QueuePairId, Option<Created>>,
    replies: mpsc::Receiver<Reply>,
    commands: mpsc::Sender<Command>,
    events: VecDeque<NicEvent>,
}

impl VerbsNic {
    /// Registers `arena` with the port, which blocks. A rail that is down may have no GID to be found
    /// by. So unless it `is_up`, its thread does that once it can, and no error comes now.
    pub fn open(rail: Rail, arena: Arena, is_up: bool) -> io::Result<Self> {
        let ((commands, orders), (answers, replies)) = (mpsc::channel(), mpsc::channel());
        let mut helper = Helper::new(rail, arena, answers)?;
        if is_up {
            helper.device()?;
        }
        let shared = helper.shared.clone();
        std::thread::Builder::new().name("graywire-verbs".into()).spawn(|| helper.serve(orders))?;
        Ok(Self {
            shared,
            device: None,
            commands,
            replies,
            posters: FxHashMap::default(),
            events: VecDeque::new(),
        })
    }

    /// Learns the interface's new address, which later queue pairs will have.
    pub fn renumber(&mut self, address: IpAddr) {
        self.command(Command::Renumber(address));
    }

    /// Says whether there are no events, and any that come will make the descriptor readable.
    pub fn may_sleep(&mut self) -> bool {
        let Shared { poller, bell, .. } = &*self.shared;
        if poller.wait(&mut [EpollEvent::empty()], EpollTimeout::ZERO) != Ok(0) {
            let _ = bell.read();
            // The device may be a new one.
            self.gather();
            if let Some(Err(error)) = self.device.as_ref().map(|it| it.rearm()) {
                self.fail_all(&error);
            }
        }
        self.gather();
        self.events.is_empty()
    }

    fn command(&mut self, command: Command) {
        // The helper runs for as long as this exists.
        let _ = self.commands.send(command);
    }

    fn gather(&mut self) {
        while let Ok((event, created)) = self.replies.try_recv() {
            if let (NicEvent::Created(id, _), Some(created)) = (&event, created) {
                if self.device.as_ref().is_some_and(|it| !Arc::ptr_eq(it, &created.device)) {
                    self.fail_all(&io::Error::other("the device has been reset"));
                }
                self.device = Some(created.device.clone());
                self.posters.entry(*id).and_modify(|it| *it = Some(created));
            }
            self.events.push_back(event);
        }
        let Some(device) = &self.device else { return };
        match device.poll(&mut [Wc::default(); DEPTH]) {
            Ok(completions) => {
                let events =
                    completions.iter().filter_map(|it| event_of(device, it, &mut self.posters));
                self.events.extend(events);
            }
            Err(error) => self.fail_all(&error),
        }
    }

    /// Each is failed once, and posts nothing more.
    fn fail_all(&mut self, error: &io::Error) {
        let failed = self.posters.iter_mut().filter_map(|(&id, poster)| poster.take().map(|_| id));
        self.events.extend(failed.map(|id| NicEvent::Failed(id, error.to_string())));
    }

    fn post(&mut self, id: QueuePairId, post: impl FnOnce(&mut Created, u64) -> io::Result<()>) {
        let request_id = u64::from(id.peer) << 32 | u64::from(id.serial);
        if let Some(Some(created)) = self.posters.get_mut(&id)
            && let Err(error) = post(created, request_id)
        {
            // A later post would take this one's place in the order of completions.
            self.posters.insert(id, None);
            self.events.push_back(NicEvent::Failed(id, error.to_string()));
        }
    }
}

/// A queue pair that has failed or is being destroyed has none.
fn event_of(
    device: &Device,
    completion: &Wc,
    posters: &mut FxHashMap<QueuePairId, Option<Created>>,
) -> Option<NicEvent> {
    let id = QueuePairId { peer: (completion.wr_id >> 32) as u32, serial: completion.wr_id as u32 };
    let notes = posters.get_mut(&id)?.as_mut()?.notes.as_mut().filter(|it| it.is_receiving());
    let bytes = completion.byte_len as usize;
    Some(match (device.error_of(completion), notes) {
        (Some(error), _) => NicEvent::Failed(id, error),
        _ if completion.opcode & WC_RECV == 0 => NicEvent::Sent(id),
        (None, None) => NicEvent::Received(id, bytes),
        (None, Some(notes)) if completion.opcode == WC_RECV_RDMA_WITH_IMM => {
            notes.take(0);
            NicEvent::Written(id, u32::from_be(completion.imm_data), bytes)
        }
        (None, Some(notes)) => NicEvent::Noted(id, notes.take(bytes)),
    })
}

impl Nic for VerbsNic {
    fn create(&mut self, id: QueuePairId) {
        self.create_with(id, Rights::Sends);
    }

    fn connect(&mut self, id: QueuePairId, far: Address, psn: u32) {
        self.command(Command::Connect(id, far, psn, None));
    }

    fn destroy(&mut self, id: QueuePairId) {
        self.posters.remove(&id);
        self.command(Command::Destroy(id));
    }

    unsafe fn post_send(&mut self, id: QueuePairId, ranges: [Range<usize>; 2]) {
        // SAFETY: a poster is forgotten before its queue pair is destroyed. The caller vouches for
        // the memory.
        self.post(id, |Created { poster, device, .. }, id| unsafe {
            poster.send(device, id, &ranges.map(|it| device.span(it)))
        });
    }

    unsafe fn post_receive(&mut self, id: QueuePairId, range: Range<usize>) {
        // SAFETY: as above.
        self.post(id, |Created { poster, device, .. }, id| unsafe {
            poster.receive(device, id, device.span(range))
        });
    }

    fn counts_losses(&self) -> bool {
        self.shared.counts_losses.load(Relaxed)
    }

    fn poll(&mut self) -> Option<NicEvent> {
        if self.events.is_empty() {
            self.gather();
        }
        self.events.pop_front()
    }
}

impl LendingNic for VerbsNic {
    fn create_with(&mut self, id: QueuePairId, rights: Rights) {
        self.posters.insert(id, None);
        self.command(Command::Create(id, rights));
    }

    fn connect_in_class(&mut self, id: QueuePairId, far: Address, psn: u32, class: u8) {
        self.command(Command::Connect(id, far, psn, Some(class)));
    }

    unsafe fn send_from(&mut self, id: QueuePairId, span: Span) {
        // SAFETY: as for `post_send`.
        self.post(id, |Created { poster, device, .. }, id| unsafe {
            poster.send(device, id, &[entry(span)])
        });
    }

    unsafe fn receive_into(&mut self, id: QueuePairId, span: Span) {
        // SAFETY: as for `post_send`.
        self.post(id, |Created { poster, device, .. }, id| unsafe {
            poster.receive(device, id, entry(span))
        });
    }

    unsafe fn write_from(&mut self, id: QueuePairId, span: Span, place: Span, immediate: u32) {
        // SAFETY: as for `post_send`.
        self.post(id, |Created { poster, device, .. }, id| unsafe {
            poster.write(device, id, entry(span), (place, immediate))
        });
    }

    fn send_note(&mut self, id: QueuePairId, note: &[u8]) {
        self.post(id, |Created { poster, device, notes }, id| {
            let span = notes.as_mut().ok_or(io::ErrorKind::Unsupported)?.stage(note);
            // SAFETY: the queue pair keeps its buffers until its fence.
            unsafe { poster.send(device, id, &[span]) }
        });
    }

    fn expect_note(&mut self, id: QueuePairId) {
        self.post(id, |Created { poster, device, notes }, id| {
            let span = notes.as_mut().ok_or(io::ErrorKind::Unsupported)?.room();
            // SAFETY: as above.
            unsafe { poster.receive(device, id, span) }
        });
    }
}

fn entry(Span { address, bytes, key }: Span) -> Sge {
    Sge { addr: address as u64, length: bytes as u32, lkey: key }
}

impl AsFd for VerbsNic {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared.poller.0.as_fd()
    }
}
