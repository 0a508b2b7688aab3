//! The thread that makes one NIC's blocking calls, so that the thread which keeps deadlines never does.
//!
//! It owns the queue pairs. Once the NIC has been dropped, it destroys those that are left, and only
//! then lets go of the device and the arena.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use graywire_rdma::{Address, Arena, DEPTH, NicEvent, QueuePairId, Rights};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::time::ClockId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::counters::LossCounters;
use crate::device::Device;
use crate::notes::Notes;
use crate::port::Rail;
use crate::queue_pair::{Poster, QueuePair};

/// How often the port's counters are read while it has queue pairs. The kernel keeps them for 10 ms.
const READ_INTERVAL: Duration = Duration::from_millis(20);
/// On a slow processor they are read less often, so that a NIC's reading takes 1% of it at most.
const INTERVAL_PER_COST: u32 = 100;

/// How often a device that is missing is looked for.
const OPEN_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) enum Command {
    Create(QueuePairId, Rights),
    /// With its own traffic class, or else the rail's.
    Connect(QueuePairId, Address, u32, Option<u8>),
    Destroy(QueuePairId),
    /// The interface has this address from now on.
    Renumber(IpAddr),
}

/// An event, and with [`NicEvent::Created`] the way to post to the new queue pair.
pub(crate) type Reply = (NicEvent, Option<Created>);

pub(crate) struct Created {
    pub poster: Poster,
    pub notes: Option<Notes>,
    pub device: Arc<Device>,
}

/// What the NIC and its helper both have.
pub(crate) struct Shared {
    /// Holds the bell and the device's channel.
    pub poller: Epoll,
    /// Rung after each reply.
    pub bell: EventFd,
    /// It is replaced if it has been reset.
    pub device: Mutex<Option<Arc<Device>>>,
    pub counts_losses: AtomicBool,
}

pub(crate) struct Helper {
    queue_pairs: FxHashMap<QueuePairId, QueuePair>,
    pub shared: Arc<Shared>,
    rail: Rail,
    arena: Arena,
    counters: Option<LossCounters>,
    replies: Sender<Reply>,
}

impl Helper {
    pub fn new(rail: Rail, arena: Arena, replies: Sender<Reply>) -> io::Result<Self> {
        let poller = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let bell = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        poller.add(&bell, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
        let shared = Arc::new(Shared {
            poller,
            bell,
            device: Mutex::default(),
            counts_losses: false.into(),
        });
        Ok(Self { queue_pairs: FxHashMap::default(), shared, rail, arena, counters: None, replies })
    }

    /// The device, which is opened now if it has not been yet, or has been reset since.
    pub fn device(&mut self) -> io::Result<Arc<Device>> {
        let known = self.shared.device.lock().clone();
        if let Some(device) = known {
            if device.port.exists() {
                return Ok(device);
            }
            *self.shared.device.lock() = None;
        }
        let device = Arc::new(Device::open(&self.rail, self.arena.clone())?);
        // After a reset the channel stays readable.
        let events = EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, 0);
        self.shared.poller.add(device.channel(), events)?;
        let counters = self.counters.insert(LossCounters::of(&device.port));
        self.shared.counts_losses.store(counters.exist(), Relaxed);
        Ok(self.shared.device.lock().insert(device).clone())
    }

    pub fn serve(mut self, commands: Receiver<Command>) {
        let (mut read_at, mut interval) = (Instant::now(), READ_INTERVAL);
        let mut opened_at = Instant::now();
        loop {
            // No buffer has a key for a missing device, so no queue pair would be asked of it.
            let is_missing = self.shared.device.lock().is_none();
            if is_missing && opened_at.elapsed() >= OPEN_INTERVAL {
                let _ = self.device();
                opened_at = Instant::now();
            }
            let wait = match self.queue_pairs.is_empty() {
                true if is_missing => OPEN_INTERVAL,
                true => Duration::MAX,
                false => interval,
            };
            match commands.recv_timeout(wait) {
                Ok(command) => self.obey(command),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if read_at.elapsed() >= interval {
                read_at = Instant::now();
                let began = processor_time();
                let losses = self.counters.as_mut().map(LossCounters::read);
                interval =
                    READ_INTERVAL.max(processor_time().saturating_sub(began) * INTERVAL_PER_COST);
                for (way, count) in losses.into_iter().flatten().filter(|&(_, count)| count > 0) {
                    self.reply(NicEvent::Loss(way, count), None);
                }
            }
        }
    }

    fn obey(&mut self, command: Command) {
        let (id, outcome) = match command {
            Command::Create(id, rights) => (id, self.create(id, rights)),
            Command::Connect(id, far, psn, class) => {
                let Some(queue_pair) = self.queue_pairs.get_mut(&id) else { return };
                queue_pair.set_class(class.unwrap_or(self.rail.options.traffic_class));
                (id, queue_pair.connect(far, psn).map(|()| (NicEvent::Connected(id), None)))
            }
            Command::Destroy(id) => {
                let destroyed = self.queue_pairs.remove(&id).map_or(Ok(()), |mut it| it.destroy());
                (id, destroyed.map(|()| (NicEvent::Destroyed(id), None)))
            }
            Command::Renumber(address) => return self.rail.address = address,
        };
        let failure = |error: io::Error| (NicEvent::Failed(id, error.to_string()), None);
        let (event, poster) = outcome.unwrap_or_else(failure);
        self.reply(event, poster);
    }

    fn create(&mut self, id: QueuePairId, rights: Rights) -> io::Result<Reply> {
        let device = self.device()?;
        let mut queue_pair = QueuePair::create(&device, &self.rail, DEPTH)?;
        let created =
            Created { poster: queue_pair.poster(), notes: queue_pair.allow(rights)?, device };
        let reply = (NicEvent::Created(id, queue_pair.address()), Some(created));
        self.queue_pairs.insert(id, queue_pair);
        Ok(reply)
    }

    /// Neither can fail unless the NIC has been dropped, or has long had cause to wake.
    fn reply(&self, event: NicEvent, poster: Option<Created>) {
        let _ = self.replies.send((event, poster));
        let _ = self.shared.bell.write(1);
    }
}

/// How long this thread has run, which no wait for a core adds to.
pub fn processor_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default()
}
