//! The carrier's NIC. It posts and polls on the caller's thread, and leaves all else to its helper.

use std::collections::VecDeque;
use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use graywire_rdma::{Address, Arena, DEPTH, LendingNic, Nic, NicEvent, QueuePairId, Span};
use nix::sys::epoll::{EpollEvent, EpollTimeout};
use rustc_hash::FxHashMap;

use crate::abi::{Sge, WC_RECV, Wc};
use crate::device::Device;
use crate::helper::{Command, Helper, Reply, Shared};
use crate::port::Rail;
use crate::queue_pair::Poster;

/// One interface's RDMA port. Its descriptor becomes readable when there may be events.
pub struct VerbsNic {
    /// Dropped before `commands`, so that the helper is the last to hold the device.
    pub(crate) shared: Arc<Shared>,
    commands: mpsc::Sender<Command>,
    replies: mpsc::Receiver<Reply>,
    /// Each queue pair that has been asked for, until its destruction is.
    posters: FxHashMap<QueuePairId, Option<Poster>>,
    events: VecDeque<NicEvent>,
}

impl VerbsNic {
    /// Registers `arena` with the port, which blocks. A rail that is down may have no GID to be found
    /// by. So unless it `is_up`, that waits for its first queue pair, and no error comes now.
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
        let Shared { poller, bell, device, .. } = &*self.shared;
        if poller.wait(&mut [EpollEvent::empty()], EpollTimeout::ZERO) != Ok(0) {
            let _ = bell.read();
            if let Some(Err(error)) = device.get().map(|it| it.rearm()) {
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
        for (event, poster) in self.replies.try_iter() {
            if let NicEvent::Created(id, _) = event {
                self.posters.entry(id).and_modify(|it| *it = poster);
            }
            self.events.push_back(event);
        }
        let Some(device) = self.shared.device.get() else { return };
        match device.poll(&mut [Wc::default(); DEPTH]) {
            Ok(completions) => {
                self.events.extend(completions.iter().map(|it| event_of(device, it)))
            }
            Err(error) => self.fail_all(&error),
        }
    }

    /// Each is failed once, and posts nothing more.
    fn fail_all(&mut self, error: &io::Error) {
        let failed = self.posters.iter_mut().filter_map(|(&id, poster)| poster.take().map(|_| id));
        self.events.extend(failed.map(|id| NicEvent::Failed(id, error.to_string())));
    }

    fn post(&mut self, id: QueuePairId, post: impl FnOnce(Poster, &Device, u64) -> io::Result<()>) {
        let request_id = u64::from(id.peer) << 32 | u64::from(id.serial);
        if let (Some(&Some(poster)), Some(device)) =
            (self.posters.get(&id), self.shared.device.get())
            && let Err(error) = post(poster, device, request_id)
        {
            // A later post would take this one's place in the order of completions.
            self.posters.insert(id, None);
            self.events.push_back(NicEvent::Failed(id, error.to_string()));
        }
    }
}

fn event_of(device: &Device, completion: &Wc) -> NicEvent {
    let id = QueuePairId { peer: (completion.wr_id >> 32) as u32, serial: completion.wr_id as u32 };
    match device.error_of(completion) {
        Some(error) => NicEvent::Failed(id, error),
        None if completion.opcode & WC_RECV == 0 => NicEvent::Sent(id),
        None => NicEvent::Received(id, completion.byte_len as usize),
    }
}

impl Nic for VerbsNic {
    fn create(&mut self, id: QueuePairId) {
        self.posters.insert(id, None);
        self.command(Command::Create(id));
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
        self.post(id, |poster, device, id| unsafe {
            poster.send(device, id, &ranges.map(|it| device.span(it)))
        });
    }

    unsafe fn post_receive(&mut self, id: QueuePairId, range: Range<usize>) {
        // SAFETY: as above.
        self.post(id, |poster, device, id| unsafe {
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
    fn connect_in_class(&mut self, id: QueuePairId, far: Address, psn: u32, class: u8) {
        self.command(Command::Connect(id, far, psn, Some(class)));
    }

    unsafe fn send_from(&mut self, id: QueuePairId, span: Span) {
        // SAFETY: as for `post_send`.
        self.post(id, |poster, device, id| unsafe { poster.send(device, id, &[entry(span)]) });
    }

    unsafe fn receive_into(&mut self, id: QueuePairId, span: Span) {
        // SAFETY: as for `post_send`.
        self.post(id, |poster, device, id| unsafe { poster.receive(device, id, entry(span)) });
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
