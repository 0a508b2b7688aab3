//! Ordered, one-way connections between processes that share no job, store or layout. NCCL's network plugin is made
//! of them.
//!
//! The connections from one process to another, of one class and one near rail, share a *session*, which is a job of two ranks as far as the
//! multipath layer knows: it has a key and its own scheduler, and shares a socket on each NIC. So there is failover between NICs,
//! but no relaying by a third process. The process judges its links from all its sessions' frames, and follows
//! its machine's verdicts too.
//!
//! A caller that polls runs the sessions, or else a thread does. [`Sender::write`] and [`Receiver::read`] copy on their callers' threads.
//! With the verbs carrier, buffers can instead be lent, and RDMA NICs then read and write them.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `stream` | Cutting messages into pieces, ordering them again, and flow control |
//! | `lending` | Registered buffers, and their return |
//! | `connection`, `commands` | What callers share with the thread |
//! | `handshake` | The handle, and the two datagrams that start a session |
//! | `session` | Sharing the multipath layer among connections, and giving up on a peer |
//! | `stopwatch` | The time by which deadlines run |
//! | `links` | Which links are faulty, and when to probe them |
//! | `driver` | Sockets, turns, verdicts, and the lifelines that tell of a killed peer |
//! | `status` | What an operator is told, and may order |

mod commands;
mod connection;
mod driver;
mod handshake;
mod lending;
mod links;
mod session;
mod status;
mod stopwatch;
mod stream;

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use graywire_os::error::During;
use graywire_os::inbox::new_eventfd;
use graywire_rdma::SLOT_BYTES;
pub use graywire_verbs::Kind as MemoryKind;
use graywire_verbs::{Access, Registrar};
use parking_lot::Mutex;

use crate::driver::log;
use crate::flight::Recorder;
use crate::{CarrierKind, Error, Key, RdmaSettings, Settings, fresh_key};
use commands::{Command, Commands, DriverState};
use connection::{Connection, INHERITED, LINGER};
use graywire_net::interface;
#[doc(hidden)]
pub use graywire_net::interface::{Candidate, candidates};
#[doc(hidden)]
pub use graywire_net::pci;
use graywire_net::rdma;
#[doc(hidden)]
pub use graywire_os::fork::ProcessLocal;
use graywire_shm::heap::SharedHeap;
pub use handshake::HANDLE_BYTES;
use handshake::{Handle, Near, Target};
use lending::Rendezvous;
pub use lending::{Buffer, Region};
#[doc(hidden)]
pub use session::exercise;
pub use stream::{Receiver, Sender};

/// A shorter message is copied, which takes less than the round trip that a grant does.
const LEAST_LENT_BYTES: usize = 16 << 10;

/// One process's end of all its connections. Its thread runs until the process ends.
pub struct Node {
    commands: Commands,
    interfaces: Vec<String>,
    heap: ProcessLocal<SharedHeap>,
    /// Every handle is this one, with another connection's number and the addresses of its time.
    handle: Handle,
    /// How many senders it has made.
    senders: AtomicU32,
    rdma: RdmaSettings,
    registrar: ProcessLocal<Registrar>,
}

impl Node {
    /// Of the `settings`, it uses the interfaces, MTU, ports, RDMA's settings, key, deadline and policy.
    pub fn start(settings: &Settings) -> Result<Self, Error> {
        let is_verbs = settings.policy.carrier == CarrierKind::Verbs;
        if settings.rdma.gpu_direct && (!is_verbs || settings.policy_for(true).authenticate_data) {
            let problem = "GRAYWIRE_GPU_DIRECT needs GRAYWIRE_CARRIER=verbs, and also \
                GRAYWIRE_AUTHENTICATE_DATA=false, since the processor cannot check a GPU's memory";
            return Err(Error::Settings(problem.into()));
        }
        let (interfaces, _) = interface::choose_with_dead(settings)?;
        log::write_absent(&interfaces);
        let (heap, _) = SharedHeap::create(1).during("reserving memory")?;
        // The arena holds only the checks of new queue pairs.
        let opened = is_verbs.then(|| rdma::open(settings, &interfaces, &heap, SLOT_BYTES));
        let nics = opened.transpose()?.map(|(nics, _)| nics).unwrap_or_default();
        let is_writable = !settings.policy_for(true).authenticate_data;
        let access = Access { is_writable, is_relaxed: settings.rdma.relaxed_ordering };
        let registrar = ProcessLocal::new(Registrar::new(&nics, access));
        let (queue, inbox) = mpsc::channel();
        let (eventfd, is_asleep, has_stopped) =
            (new_eventfd().during("making an eventfd")?, false.into(), false.into());
        let commands = Commands {
            queue,
            shared: Arc::new(ProcessLocal::new(DriverState {
                try_turn: Default::default(),
                nics_leased_until: 0.into(),
                all_leased_until: 0.into(),
                bulk_until: 0.into(),
                listeners: Mutex::default(),
                addresses: Mutex::default(),
                deadline: settings.deadline,
                eventfd,
                is_asleep,
                has_stopped,
            })),
        };
        let lent = Rendezvous::new(nics, fresh_key()?);
        let names = Vec::from_iter(interfaces.iter().map(|it| it.name.clone()));
        // The job must not fail for want of a temporary folder.
        let place = status::enrol(settings).ok();
        let (job, rank) = place.as_ref().map_or((Key([0; 16]), 0), |it| (it.0, it.1));
        let (memory, recorder) = ((heap.clone(), lent), Recorder::of_links(job, rank, names.len()));
        let (driver, handle) =
            driver::open(settings, interfaces, memory, &commands, inbox, recorder)?;
        let driver = Arc::new(Mutex::new(driver));
        let control = place.and_then(|it| status::serve(it, &names, driver.clone()).ok());
        driver::thread::spawn(driver, commands.clone(), control).during("starting a thread")?;
        Ok(Self {
            commands,
            interfaces: names,
            heap: ProcessLocal::new(heap),
            handle,
            senders: 0.into(),
            rdma: settings.rdma,
            registrar,
        })
    }

    /// The names of the interfaces that have an address and a carrier signal.
    pub fn usable_interfaces() -> Vec<String> {
        let usable = candidates().into_iter().filter(|it| it.has_address && it.has_carrier);
        usable.map(|it| it.name).collect()
    }

    /// A connection's receiving end, and a handle by which one process can make the other.
    /// Its messages are spread over all the NICs.
    pub fn listen(&self) -> Result<(Receiver, [u8; HANDLE_BYTES]), Error> {
        self.listen_near(None)
    }

    /// The same for a connection that keeps to one rail while that is healthy, at both ends. The rail
    /// is that of this index among the [`interfaces`](Self::interfaces), and the others are standbys.
    pub fn listen_on(&self, rail: usize) -> Result<(Receiver, [u8; HANDLE_BYTES]), Error> {
        let near = u8::try_from(rail).ok().filter(|_| rail < self.interfaces.len());
        let problem = || format!("there is no rail {rail} among {:?}", self.interfaces);
        self.listen_near(Some(near.ok_or_else(|| Error::Settings(problem()))?))
    }

    /// The names of its NICs, in the order of their rails.
    pub fn interfaces(&self) -> &[String] {
        &self.interfaces
    }

    fn listen_near(&self, near: Near) -> Result<(Receiver, [u8; HANDLE_BYTES]), Error> {
        self.check_process()?;
        let number = fresh_key()?.tag("connection", &[]);
        let connection = Connection::new((number, 0));
        let addresses = self.commands.shared.addresses.lock().clone();
        let handle = Handle { connection: number, near, addresses, ..self.handle.clone() };
        self.commands.shared.listeners.lock().insert(connection.name(), connection.clone());
        Ok((Receiver::new(connection, self.commands.clone()), handle.encode()))
    }

    /// Starts to connect, and does not wait. If the handle has been used before, the connection is closed at once.
    pub fn connect(&self, handle: &[u8; HANDLE_BYTES]) -> Result<Sender, Error> {
        self.connect_in_class(handle, 0)
    }

    /// The same for a connection whose packets, both ways, have this traffic class. One that the
    /// settings give comes first. Each class has its own session.
    pub fn connect_in_class(
        &self,
        handle: &[u8; HANDLE_BYTES],
        class: u8,
    ) -> Result<Sender, Error> {
        self.check_process()?;
        let handle = Handle::decode(handle)?;
        let class = if self.rdma.traffic_class == 0 { class } else { self.rdma.traffic_class };
        let sender = self.senders.fetch_add(1, Relaxed).wrapping_add(1);
        let connection = Connection::new((handle.connection, sender));
        self.commands.post(Command::Connect(Target { handle, class }, connection.clone()));
        // Any receiver's buffer may be a GPU's, which only a NIC can fill.
        let least_lent_bytes = if self.rdma.gpu_direct { 1 } else { LEAST_LENT_BYTES };
        Ok(Sender::new(connection, self.commands.clone(), (*self.heap).clone(), least_lent_bytes))
    }

    /// Lets the RDMA NICs, if there are any, use so many `bytes` at `data`. It blocks while the kernel
    /// pins them. No peer gets the right to read them, nor to write them unless the fabric is trusted.
    pub fn register(&self, data: *mut u8, bytes: usize, kind: MemoryKind) -> Result<Region, Error> {
        self.check_process()?;
        if !self.takes_gpu_memory() && !matches!(kind, MemoryKind::Host) {
            return Err(Error::Settings("a GPU's memory needs GRAYWIRE_GPU_DIRECT=true".into()));
        }
        let region = self.registrar.register(data.addr()..data.addr().saturating_add(bytes), kind);
        let region = region.during("registering a buffer")?;
        for (rail, cause) in region.refusals() {
            log::write_no_rdma(&self.interfaces[rail], "any", &cause.to_string());
        }
        Ok(Region(ProcessLocal::new(region)))
    }

    /// Whether a GPU's memory may be registered.
    pub fn takes_gpu_memory(&self) -> bool {
        self.rdma.gpu_direct
    }

    /// Waits until peers have all that they were told, since no kernel sends it after an exit. It waits
    /// for a second at most, but for a completed send until its peer has died or the deadline has passed.
    pub fn flush(&self) {
        self.wait_for_delivery(false);
    }

    /// Says that the caller has given up its work, as at an abort or after an error. The sends that have
    /// been completed so far go on, but no flush waits longer for them than for the rest. Later ones count.
    pub fn write_off_sends(&self) {
        self.commands.post(Command::WriteOff);
    }

    /// As [`flush`](Self::flush), and then tells every peer that this process is leaving.
    pub fn leave(&self) {
        self.wait_for_delivery(true);
    }

    /// Whether this is a forked child's copy. Its calls and its connections' fail, and the child may start its own.
    pub fn is_inherited(&self) -> bool {
        self.commands.is_inherited()
    }

    fn check_process(&self) -> Result<(), Error> {
        if self.is_inherited() { Err(Error::Stopped(INHERITED.into())) } else { Ok(()) }
    }

    fn wait_for_delivery(&self, is_leaving: bool) {
        if !self.is_inherited() {
            let (done, wait) = mpsc::channel();
            self.commands.post(Command::Flush { is_leaving, done });
            while wait.recv_timeout(LINGER) == Err(mpsc::RecvTimeoutError::Timeout)
                && !self.commands.has_stopped()
            {}
        }
    }
}
