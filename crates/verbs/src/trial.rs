//! The doctor's tests of one RDMA port. They block, and use no carrier.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use graywire_rdma::{Address, Arena};
use graywire_transport::{Block, PrivateHeap};

use crate::abi::Wc;
use crate::counters::LossCounters;
use crate::device::{COMPLETIONS, Device};
use crate::port::Rail;
use crate::queue_pair::QueuePair;

const MESSAGE_BYTES: usize = 1 << 20;
/// So many go to the next host, which is 4,096 packets of the largest MTU.
const MESSAGES: usize = 16;
/// What is sent lies at the start of the arena, and what is received after it.
const SOURCE: [Range<usize>; 2] = [0..MESSAGE_BYTES / 2, MESSAGE_BYTES / 2..MESSAGE_BYTES];
/// A stream of so many lasts 20 ms at 400 Gbit/s, and so outlasts the destruction of its receiver.
const STREAM_MESSAGES: usize = COMPLETIONS / 4;
const FENCES: u32 = 8;
/// For how long memory is watched after a fence.
const WATCH: Duration = Duration::from_millis(100);
/// The longest wait for one message. It lets the NIC's timer run out several times.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_micros(50);
/// No word of the source has this value.
const MARK: u64 = 0;

/// A port under test, with a queue pair to the next host and one from the last.
pub struct Trial {
    outlet: QueuePair,
    inlet: QueuePair,
    can_send: bool,
    device: Arc<Device>,
    rail: Rail,
    counters: LossCounters,
    arena: Arena,
}

impl Trial {
    /// The least memory that the tests need.
    pub const LEAST_BYTES: usize = (1 + MESSAGES) * MESSAGE_BYTES;

    /// Opens the port as a job would, and registers all of `block`.
    pub fn open(rail: Rail, block: Box<dyn Block>) -> io::Result<Self> {
        let arena = Arena::new(block, Arc::new(PrivateHeap));
        if arena.memory().len() < Self::LEAST_BYTES || !arena.memory().cast::<u64>().is_aligned() {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let device = Arc::new(Device::open(&rail, arena.clone())?);
        let create = || QueuePair::create(&device, &rail, MESSAGES);
        let (outlet, inlet, counters) = (create()?, create()?, LossCounters::of(&device.port));
        let trial = Self { outlet, inlet, can_send: false, device, rail, counters, arena };
        trial.fill(0..MESSAGE_BYTES, pattern);
        Ok(trial)
    }

    /// The RDMA device's name.
    pub fn device(&self) -> &str {
        &self.device.port.device
    }

    /// Where its queue pairs are: the one that sends, and the one that receives.
    pub fn addresses(&self) -> [Address; 2] {
        [self.outlet.address(), self.inlet.address()]
    }

    /// Connects to the `next` host's receiver and the `last` one's sender, and grants the latter
    /// room. The error is of the way in. If the way out fails, the next host will say so.
    pub fn connect(&mut self, next: Address, last: Address, psn: u32) -> io::Result<()> {
        self.can_send = self.outlet.connect(next, psn).is_ok();
        self.inlet.connect(last, psn)?;
        self.counters.read();
        // SAFETY: the queue pair exists, and each range is read only after its completion.
        let grant = |index| unsafe {
            self.inlet.poster().receive(&self.device, 0, self.device.span(target(index)))
        };
        (0..MESSAGES).try_for_each(grant)
    }

    /// Starts to send to the next host, which must have connected.
    pub fn send(&self) {
        for _ in (0..MESSAGES).filter(|_| self.can_send) {
            // SAFETY: the queue pair exists, and the source is never written again.
            let _ = unsafe {
                self.outlet.poster().send(&self.device, 1, &SOURCE.map(|it| self.device.span(it)))
            };
        }
    }

    /// Checks every byte from the last host. Returns how many gaps the port has counted meanwhile,
    /// and how many packets have come.
    pub fn receive(&mut self) -> io::Result<(u64, u64)> {
        for index in 0..MESSAGES {
            self.await_receive(0)?;
            if !self.holds(target(index), pattern) {
                return Err(io::Error::other("a message arrived with wrong bytes"));
            }
        }
        sleep(WATCH);
        let [_, (_, gaps)] = self.counters.read();
        Ok((gaps, (MESSAGES * MESSAGE_BYTES / (128 << self.inlet.address().mtu)) as u64))
    }

    /// Tests that once a queue pair has been destroyed, the NIC never again
    /// writes to what was posted to it. The port streams to itself, and the receiver is destroyed in
    /// mid-stream. Says whether every fence held. The other hosts must have received all.
    pub fn fences_hold(mut self) -> io::Result<bool> {
        self.outlet.destroy()?;
        self.inlet.destroy()?;
        (1..=FENCES).try_fold(true, |held, round| Ok(self.fence_holds(round)? && held))
    }

    fn fence_holds(&self, round: u32) -> io::Result<bool> {
        let create = || QueuePair::create(&self.device, &self.rail, STREAM_MESSAGES);
        let (sender, mut receiver, id) = (create()?, create()?, 2 * u64::from(round));
        let (psn, later_psn) = (round << 20, round << 20 ^ 1 << 23);
        sender.connect(receiver.address(), psn)?;
        receiver.connect(sender.address(), psn)?;
        self.fill(target(0), |_| MARK);
        // SAFETY: both queue pairs exist. The NIC writes the target, and only `holds` reads it.
        unsafe {
            let (device, mut each) = (&self.device, 0..STREAM_MESSAGES);
            each.clone()
                .try_for_each(|_| receiver.poster().receive(device, id, device.span(target(0))))?;
            each.try_for_each(|_| {
                sender.poster().send(device, id + 1, &SOURCE.map(|it| device.span(it)))
            })?;
        }
        self.await_receive(id)?;
        if !self.holds(target(0), pattern) {
            return Err(io::Error::other("the stream did not reach its target"));
        }
        receiver.destroy()?;
        self.fill(target(0), |_| MARK);

        // A successor may get the same number, and must take none of what is still on its way.
        let successor = create()?;
        successor.connect(sender.address(), later_psn)?;
        // SAFETY: as above.
        unsafe { successor.poster().receive(&self.device, id + 1, self.device.span(target(0)))? };
        sleep(WATCH);
        let has_held = self.holds(target(0), |_| MARK);
        drop((sender, successor));
        while !self.device.poll(&mut [Wc::default(); 64])?.is_empty() {}
        Ok(has_held)
    }

    /// Waits for one receive that was posted with this `id`, and passes over other completions.
    fn await_receive(&self, id: u64) -> io::Result<()> {
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            match self.device.poll(&mut [Wc::default()])? {
                [completion] if completion.wr_id == id => {
                    let error = self.device.error_of(completion);
                    return error.map_or(Ok(()), |error| Err(io::Error::other(error)));
                }
                [] => sleep(POLL_INTERVAL),
                _ => {}
            }
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("no message came in {PATIENCE:?}")))
    }

    /// The words of a range, which a NIC may be writing.
    fn words(&self, range: Range<usize>) -> impl Iterator<Item = (usize, *mut u64)> {
        let base = self.arena.memory().cast::<u8>();
        range.step_by(8).map(move |offset| base.wrapping_add(offset).cast()).enumerate()
    }

    fn fill(&self, range: Range<usize>, word: impl Fn(usize) -> u64) {
        // SAFETY: the range is in the arena, which is aligned and has no slots out.
        self.words(range).for_each(|(index, at)| unsafe { at.write_volatile(word(index)) });
    }

    fn holds(&self, range: Range<usize>, word: impl Fn(usize) -> u64) -> bool {
        // SAFETY: as above.
        self.words(range).all(|(index, at)| unsafe { at.read_volatile() } == word(index))
    }
}

fn pattern(index: usize) -> u64 {
    (index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1
}

fn target(index: usize) -> Range<usize> {
    (1 + index) * MESSAGE_BYTES..(2 + index) * MESSAGE_BYTES
}
