//! Makes the engine and all that it is plugged into, for a process that holds its rank.

use std::fs::File;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};

use graywire_control::ControlEndpoint;
use graywire_engine::{Config, Engine, Network, NicMap};
use graywire_join::Countdown;
use graywire_join::bootstrap::Bootstrap;
use graywire_join::directory::{Directory, Listing};
use graywire_join::membership::RankInfo;
use graywire_net::interface::Interface;
use graywire_net::socket::DatagramSocket;
use graywire_net::{Destination, NicConfig, SocketSet};
use graywire_os::Process;
use graywire_os::error::During;
use graywire_os::fork::{ProcessLocal, Unshared};
use graywire_os::inbox::new_eventfd;
use graywire_shm::bucket::Buckets;
use graywire_shm::gpu::GpuMemory;
use graywire_shm::heap::SharedHeap;
use graywire_shm::peers::Peers;
use graywire_store::Client;
use graywire_watch::liveness_connection::LivenessConnections;
use graywire_watch::neighbours::{LocalPeers, PeerListener};
use graywire_watch::{Agent, CarrierMonitor, Monitor, Monitored};
use graywire_wire::{Key, Rank};
use parking_lot::Mutex;

use super::bar::Bar;
use super::core::{Core, CoreParts};
use super::crew::{Crew, Outfit};
use super::first_join::FirstJoin;
use super::log::Log;
use super::map::Map;
use super::place::{self, Ended};
use super::placement::Placement;
use super::ports::Ports;
use super::restarts::Restarts;
use super::ring::Ring;
use super::sleep::{OuterPoller, Poller};
use super::slot::Completions;
use super::store_work::look_up_in;
use super::thread_io::ThreadIo;
use super::verbs::{VerbsNics, VerbsRails};
use super::{Driver, DriverInbox, Identity};
use crate::event_loop::Polling;
use crate::flight::Recorder;
use crate::machine::{Lineage, Machine};
use crate::{Error, Settings, now};

/// A process that holds its rank, and has no engine yet.
pub struct Registration {
    pub settings: Settings,
    pub own: Process,
    pub ended: Ended,
    pub inbox: Arc<DriverInbox>,
    pub store: Arc<Client>,
    pub bootstrap: Bootstrap,
    pub countdown: Countdown,
}

/// What all of a rank's data threads are made from.
struct Basis {
    nics: Arc<NicMap>,
    network: Network,
    run_key: Key,
    nic_config: NicConfig,
    may_poll: bool,
    threads: usize,
    /// The engine's. Each worker has a sibling of it.
    heap: SharedHeap,
    gpu: Option<Arc<GpuMemory>>,
    /// One for each thread, and the engine's first.
    eventfds: Vec<Arc<File>>,
}

impl Registration {
    pub fn assemble(
        self,
        ports: Ports,
        map: Map,
        ring: Ring,
        control: ControlEndpoint,
        run_key: Key,
    ) -> Result<Driver, Error> {
        let Self { ref settings, own, ref inbox, .. } = self;
        let listener = PeerListener::open(run_key, own).during("listening for neighbours")?;
        let log = Log::new(own.rank, map.nics.clone(), &ports.interfaces);
        let (basis, heap_file) = self.basis(&map, run_key, &log)?;
        let (nics, layout) = (&basis.nics, basis.nics.ranks().clone());
        let verbs = VerbsNics::open(settings, &ports.interfaces, nics, &basis.heap)?;
        let unpinned = match (&ports.interfaces[..], &ports.sockets[..]) {
            ([only], [socket]) if socket.interface().is_none() => Some(only.clone()),
            _ => None,
        };
        let listeners = (listener, ports.liveness_connections);
        let watch = self.start_watch(&basis, heap_file, listeners, &ports.interfaces)?;
        let (lineage, placement) = self.take_over(ports.rank_info, &map.directory, nics)?;

        let sockets = self.open_sockets(&basis, ports.sockets, ports.ofi, map.route)?;
        let poller = Poller::new().during("setting up epoll")?;
        let interest = poller.attend(&sockets, sockets.others(), &*inbox.eventfd);
        let interest = interest.during("setting up epoll")?;
        let outer_poller = OuterPoller::around(&poller).during("setting up epoll")?;
        verbs.iter().try_for_each(|it| it.join(&poller)).during("setting up epoll")?;
        let reopener = ports.provider.map(|it| it.reopener(inbox.clone()));
        let reopener = reopener.transpose().during("starting libfabric's thread")?;
        let peers = Peers::new(own.rank, 0, basis.heap.clone());
        let (mut engine, verbs) = self.start_engine(&basis, verbs, &peers)?;
        let workers = ports.workers.into_iter().zip(map.worker_routes);
        let crew = self.start_crew(&basis, (&mut engine, &poller), workers, &sockets)?;

        let recorder = Recorder::new(settings, self.bootstrap.key, own, nics);
        let completions = Completions::start().during("starting the callbacks' thread")?;
        // With no second NIC a link is never left. A job of one server still keeps the drains.
        let rails = nics.nics().members_of(layout.server_of(own.rank)).len();
        let machine = if rails > 1 && !map.is_posing {
            let identity = (run_key.tag("machine", &[]), own);
            Machine::join(&mut engine, (&ports.interfaces, &lineage), nics, identity, inbox.clone())
                .during("joining this machine's other ranks")?
        } else {
            None
        };

        let Self { settings, inbox, store, bootstrap, countdown, .. } = self;
        let uses_udp = settings.fabric.is_none() && layout.servers() > 1;
        let parts = CoreParts {
            machine,
            directory: map.directory,
            first_join: (uses_udp && own.incarnation == 0).then(|| FirstJoin::new(now())),
            restarts: Restarts::new(own, settings.join_timeout),
            bar: Bar::new(own.rank, local_ranks(nics, own.rank), placement),
            engine,
            crew,
            verbs,
            reopener,
            io: ThreadIo::new(sockets, interest, peers, basis.heap.clone()),
            watch,
            ring,
            look_up: look_up_in(&store, inbox.clone(), settings.join_timeout),
            store,
            bootstrap,
            log,
            recorder,
            control,
            _presence: ports.presence,
            own,
            size: settings.size,
        };
        let polling = if basis.may_poll { Polling::of_callers() } else { Polling::default() };
        let identity = basis.into_identity(settings, own, unpinned);
        Ok(Driver::new(
            identity,
            parts,
            (poller, polling, outer_poller),
            inbox,
            completions,
            countdown,
        ))
    }

    /// Makes the rank's memory. With it comes the file by which neighbours will map that.
    fn basis(&self, map: &Map, run_key: Key, log: &Log) -> Result<(Basis, OwnedFd), Error> {
        let Map { ref nics, network, datagram_bytes, may_poll, threads, .. } = *map;
        let (Process { rank, incarnation }, gpu_mib) = (self.own, self.settings.gpu_mib);
        let local_ranks = local_ranks(nics, rank);
        let (heap, file) = SharedHeap::create(local_ranks.len()).during("making shared memory")?;
        let place = local_ranks.iter().filter(|&&other| other < rank).count();
        let gpu = (gpu_mib > 0).then(|| GpuMemory::new(self.own, place, gpu_mib, &heap));
        let gpu = gpu.and_then(|gpu| gpu.inspect_err(|error| log.no_gpu(error)).ok());
        let mut eventfds = vec![self.inbox.eventfd.clone()];
        for _ in &map.worker_routes {
            eventfds.push(Arc::new(new_eventfd().during("making a worker's eventfd")?));
        }
        let (key, frame_bytes) = (self.bootstrap.key, network.frame_bytes);
        let endpoint = nics.endpoint_on(rank, nics.homes_of(rank)[0]).unwrap_or(rank);
        let nic_config = NicConfig { key, endpoint, incarnation, datagram_bytes, frame_bytes };
        let nics = nics.clone();
        Ok((
            Basis { nics, network, run_key, nic_config, may_poll, threads, heap, gpu, eventfds },
            file,
        ))
    }

    /// Starts the thread that meets the neighbours, and notices exits and changes of interfaces.
    fn start_watch(
        &self,
        basis: &Basis,
        heap_file: OwnedFd,
        (neighbours, others): (PeerListener, Vec<Unshared<TcpListener>>),
        interfaces: &[Interface],
    ) -> Result<Monitor, Error> {
        let neighbours = LocalPeers::new(
            neighbours,
            local_ranks(&basis.nics, self.own.rank),
            basis.heap.clone(),
            heap_file,
            basis.gpu.clone(),
            basis.eventfds.clone(),
        );
        let watched = Monitored {
            neighbours: neighbours.during("making shared memory")?,
            liveness_connections: LivenessConnections::new(basis.run_key, self.own, others)
                .trusting(self.settings.trusts_network),
            agent: Agent::of(interfaces),
            carrier: CarrierMonitor::of(interfaces),
        };
        Monitor::start(watched, self.inbox.clone()).during("starting the watch's thread")
    }

    /// Learns who held this rank before and where its neighbours are. A replacement then announces
    /// itself: not before now, so that a process that is refused has ended no epoch.
    fn take_over(
        &self,
        rank_info: RankInfo,
        directory: &Directory,
        nics: &NicMap,
    ) -> Result<(Lineage, Placement), Error> {
        let Self { own, ref store, countdown, .. } = *self;
        let local_ranks = local_ranks(nics, own.rank);
        let mut placement = Placement::new(own.rank, rank_info.network, local_ranks);
        let listing = Listing::of(own.incarnation, &rank_info);
        let first = directory.0.get(&own.rank).unwrap_or(&listing).clone();
        let mut lineage = Lineage { own: listing, previous: first.clone(), first };
        if own.incarnation > 0 {
            if let Some(previous) = place::predecessor(store, own, countdown.rest())? {
                lineage.previous = previous;
            }
            // The log tells only of replacements.
            for (first, network) in place::first_namespaces(store, local_ranks, countdown.rest())? {
                placement.handle_process(first, network);
            }
            place::announce(store, own, rank_info)?;
        }
        Ok((lineage, placement))
    }

    /// Those of the engine's thread.
    fn open_sockets(
        &self,
        Basis { nics, nic_config, heap, .. }: &Basis,
        sockets: Vec<DatagramSocket>,
        ofi: Vec<graywire_ofi::Endpoint>,
        route: Destination,
    ) -> Result<SocketSet, Error> {
        let mut sockets = SocketSet::new(sockets, nics.clone(), route, *nic_config, heap)
            .and_then(|sockets| sockets.with_ofi(ofi, *nic_config, heap))
            .during("setting up epoll")?;
        // A range has no ports to spare, and a firewall may drop what comes from outside it.
        if self.settings.ports.is_none() {
            sockets.vary_source_ports();
        }
        Ok(sockets)
    }

    fn start_engine(
        &self,
        basis: &Basis,
        verbs: Option<VerbsNics>,
        peers: &Peers,
    ) -> Result<(Engine, VerbsRails), Error> {
        let Self { settings, own, ended, .. } = self;
        let config = Config {
            rank: own.rank,
            incarnation: own.incarnation,
            ended_from: ended.first,
            unannounced: ended.unannounced.clone(),
            predecessors_stopped: settings.predecessors_stopped,
            retry_in_place: settings.retry_in_place,
            map: basis.nics.clone(),
            key: basis.run_key,
            policy: match settings.fabric {
                None => graywire_net::direct_policy(settings.policy),
                Some(_) => settings.policy,
            },
            network: basis.network,
        };
        let (mut engine, verbs) = match verbs {
            Some(nics) => nics.start(config, peers.peer_view()),
            None => (
                Engine::new(config, Arc::new(basis.heap.clone()), peers.peer_view(), now()),
                VerbsRails::default(),
            ),
        };
        if let Some(gpu) = &basis.gpu {
            peers.peer_view().gpu.get_or_init(|| gpu.clone());
            engine.set_compute(gpu.compute(&basis.heap).during("starting the GPU's thread")?);
        }
        Ok((engine, verbs))
    }

    /// Starts the `workers`, which use the source ports of the `first` thread.
    fn start_crew(
        &self,
        basis: &Basis,
        (engine, poller): (&mut Engine, &Poller),
        workers: impl Iterator<Item = (Vec<DatagramSocket>, Destination)>,
        first: &SocketSet,
    ) -> Result<Crew, Error> {
        let (Basis { nics, gpu, eventfds, .. }, rank) = (basis, self.own.rank);
        let mut crew = Crew::new(local_ranks(nics, rank).len() > 1);
        let mut outfits = Vec::new();
        for (thread, (own, route)) in (1..).zip(workers) {
            let heap = basis.heap.sibling();
            let (peers, bell) = (Peers::new(rank, thread, heap.clone()), eventfds[thread].clone());
            let mut own = SocketSet::new(own, nics.clone(), route, basis.nic_config, &heap)
                .during("setting up epoll")?;
            own.share_source_ports(first);
            outfits.push(Outfit { sockets: own, heap, peers, bell });
        }
        let threads = (basis.threads, basis.may_poll);
        crew.start((engine, poller), outfits, gpu.as_ref(), &self.inbox, threads)
            .during("starting a worker's thread")?;
        if basis.network.has_wires {
            engine.reserve_workers();
        }
        Ok(crew)
    }
}

impl Driver {
    fn new(
        identity: Identity,
        parts: CoreParts,
        (poller, polling, outer_poller): (Poller, Polling, OuterPoller),
        inbox: Arc<DriverInbox>,
        completions: Completions,
        start: Countdown,
    ) -> Self {
        Self {
            identity,
            seats: ProcessLocal::new(parts.crew.seats().clone()),
            has_spare_cores: parts.crew.has_threads(),
            writers: ProcessLocal::new([
                parts.log.writer().clone(),
                parts.recorder.writer().clone(),
            ]),
            core: ProcessLocal::new(Mutex::new(Some(Core::new(parts)))),
            driver_lock: ProcessLocal::new(Mutex::new((poller, polling))),
            outer_poller: ProcessLocal::new(outer_poller),
            inbox: ProcessLocal::new(inbox),
            completions: ProcessLocal::new(Arc::new(completions)),
            start,
            first_join_timeout: Mutex::new(None),
            venue: OnceLock::new(),
            flush_until: OnceLock::new(),
        }
    }
}

impl Basis {
    fn into_identity(
        self,
        settings: Settings,
        own: Process,
        unpinned: Option<Interface>,
    ) -> Identity {
        Identity {
            settings,
            layout: self.nics.ranks().clone(),
            nics: self.nics,
            cross_rail: self.network.cross_rail,
            unpinned,
            incarnation: own.incarnation,
            heap: Arc::new(self.heap.downgrade()),
            buckets: Buckets::new(&self.heap),
            gpu: self.gpu.as_ref().map(Arc::downgrade).unwrap_or_default(),
        }
    }
}

/// Those of the server of `rank`, itself included.
fn local_ranks(nics: &NicMap, rank: Rank) -> &[Rank] {
    nics.ranks().members_of(nics.ranks().server_of(rank))
}
