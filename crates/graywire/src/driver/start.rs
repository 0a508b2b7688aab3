//! From settings to a running engine.

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use graywire_control::{ControlEndpoint, ControlSocket};
use graywire_engine::{CarrierKind, Config, Detection, Engine, Network, NicMap};
use graywire_join::bootstrap::{Bootstrap, follow_to_loopback};
use graywire_join::cores::{Cores, USUAL_THREADS};
use graywire_join::directory::{Directory, Listing};
use graywire_join::host::Host;
use graywire_join::membership::{self, JobMembership, RankInfo};
use graywire_join::presence::{Presence, Task};
use graywire_join::{Contact, Countdown, Turn, parts};
use graywire_net::interface::{self, Interface};
use graywire_net::socket::DatagramSocket;
use graywire_net::{Destination, NicConfig, SocketSet};
use graywire_os::Process;
use graywire_os::error::During;
use graywire_os::fork::{ProcessLocal, Unshared};
use graywire_os::inbox::new_eventfd;
use graywire_os::tuning::{LINGER, PATIENCE};
use graywire_plan::Layout;
use graywire_shm::gpu::GpuMemory;
use graywire_shm::heap::SharedHeap;
use graywire_shm::peers::Peers;
use graywire_store::Client;
use graywire_sum::with_default_floats;
use graywire_watch::liveness_connection::{self, LivenessConnections};
use graywire_watch::neighbours::{LocalPeers, PeerListener};
use graywire_watch::{Agent, CarrierMonitor, Monitor, Monitored};
use graywire_wire::{Key, Rank};
use parking_lot::Mutex;

use super::answers::{self, DriverCell};
use super::bar::Bar;
use super::core::{Core, CoreParts};
use super::crew::Crew;
use super::first_join::FirstJoin;
use super::libfabric::Provider;
use super::log::Log;
use super::placement::Placement;
use super::restarts::Restarts;
use super::ring::{self, Ring};
use super::slot::Completions;
use super::store_work::look_up_in;
use super::thread_io::ThreadIo;
use super::turns::Venue;
use super::verbs::{VerbsNics, VerbsRails};
use super::{Driver, DriverInbox, DriverInput, Identity, panics, sleep};
use crate::driver::place::{self, Ended, Place};
use crate::event_loop::Polling;
use crate::flight::Recorder;
use crate::machine::{Lineage, Machine};
use crate::{Attachment, Error, Settings, fresh_key, now};

/// A rank's sockets, and what it tells the job about them.
struct Ports {
    sockets: Vec<DatagramSocket>,
    /// The same for each worker that the job may turn out to have.
    workers: Vec<Vec<DatagramSocket>>,
    ofi: Vec<graywire_ofi::Endpoint>,
    provider: Option<Provider>,
    liveness_connections: Vec<Unshared<TcpListener>>,
    /// Each socket's; none on the emulated fabric.
    interfaces: Vec<Interface>,
    /// All of the machine's, and those in the settings' list, as they were when the sockets were opened.
    here: Vec<Interface>,
    rails: Vec<Interface>,
    rank_info: RankInfo,
    presence: Presence,
}

/// What a rank knows of the job.
struct Map {
    nics: Arc<NicMap>,
    network: Network,
    route: Destination,
    /// One for each worker.
    worker_routes: Vec<Destination>,
    datagram_bytes: usize,
    /// Whether each rank of this machine can have a core to poll on.
    may_poll: bool,
    /// Whether this host poses as several servers.
    is_posing: bool,
    /// It is empty on the emulated fabric.
    directory: Directory,
}

/// A process that holds its rank, and has no engine yet.
struct Registration {
    settings: Settings,
    own: Process,
    ended: Ended,
    inbox: Arc<DriverInbox>,
    store: Arc<Client>,
    bootstrap: Bootstrap,
    countdown: Countdown,
}

impl Driver {
    /// The library's threads inherit the default floating-point mode, and not the caller's traps.
    pub fn start(settings: Settings, turn: Turn, timeout: Duration) -> Result<Arc<Self>, Error> {
        panics::install_hook();
        let (venue, has_key) = (Venue::of(&settings), settings.key.is_some());
        let driver =
            with_default_floats(|| Self::join_job(settings, turn, Countdown::start(timeout)));
        // A rank that then falls back on other settings is at the same start as the others.
        if let (Some(venue), Err(Error::Settings(_))) = (venue, &driver) {
            venue.repeat();
        }
        let driver = driver?;
        if let (Some(venue), Some(launch)) = (venue, &driver.identity.settings.launch) {
            let weak = Arc::downgrade(&driver);
            let is_open = move || {
                weak.upgrade().is_some_and(|it| it.core.try_lock().is_none_or(|it| it.is_some()))
            };
            driver.venue.get_or_init(|| venue).enter(
                parts::number(launch),
                has_key,
                Box::new(is_open),
            );
        }
        Ok(driver)
    }

    fn join_job(
        mut settings: Settings,
        turn: Turn,
        countdown: Countdown,
    ) -> Result<Arc<Self>, Error> {
        if settings.fabric.is_none() && settings.policy.detection == Detection::Switch {
            settings.policy.detection = Detection::Host;
        }
        let turn = Turn { start: settings.origin.as_ref().and_then(|it| it.start), ..turn };
        follow_to_loopback(&mut settings);
        let (wanted, mut given) = (settings.clone(), settings.clone());
        let (mut ports, control_socket) =
            countdown
                .within(move || Ports::open(&wanted, turn))
                .during("looking up the master and this machine's interfaces")??;
        settings.policy = ports.rank_info.policy;
        let (mut bootstrap, driver_cell) =
            (Bootstrap::find_after(turn, &settings, countdown)?, DriverCell::default());
        (settings.key, settings.store) = (Some(bootstrap.key), Some(bootstrap.store.clone()));
        settings.launch = Some(bootstrap.launch.clone());
        ports.provider.iter_mut().try_for_each(|it| it.admit(bootstrap.key, &mut ports.ofi))?;
        let interfaces = Vec::from_iter(ports.interfaces.iter().map(|own| own.name.clone()));
        let control =
            answers::open(control_socket, &settings, &bootstrap, interfaces, driver_cell.clone())?;
        let place = Place::take(
            &settings,
            &mut bootstrap,
            &ports.rank_info,
            ports.rails.clone(),
            countdown,
        )?;
        let Some(Place { own, ended, membership, store, inbox }) = place else {
            // An operator finds a rank by its launch. The `bootstrap` keeps the store meanwhile.
            drop((ports, control));
            given.launch = Some(bootstrap.launch.clone());
            given.origin.iter_mut().for_each(|it| it.is_named = true);
            return Self::join_job(given, turn, countdown);
        };
        let Settings { rank, fabric, .. } = settings;
        let map = match (&membership, fabric) {
            (Some(membership), _) => {
                let is_posing = ports.is_posing(membership, rank);
                let map = Map::of_membership(membership, rank, is_posing);
                if !is_posing
                    && (settings.interfaces.len() > 1 || ports.reaches_its_rail(&map, rank))
                {
                    ports.pin();
                }
                for contact in membership.contacts() {
                    interface::follow_peer(&mut ports.interfaces, &settings, &contact.nics);
                }
                map
            }
            (None, attachment) => Map::of_fabric(attachment, &ports.rank_info, rank)?,
        };
        let member = Registration {
            settings,
            own,
            ended,
            inbox,
            store: store.clone(),
            bootstrap,
            countdown,
        };
        let layout = map.nics.ranks().clone();
        let mut ring = Ring::new(rank, layout.clone());
        for (rank, contact) in (0..).zip(membership.iter().flat_map(|it| it.contacts())) {
            ring.meet(Process { rank, incarnation: 0 }, contact.liveness_addresses());
        }
        // The fabric's launcher has made a key for this run already, and its switches hold it.
        let secret = member.bootstrap.key;
        let run_key = membership.as_ref().map_or(secret, |it| it.run_key(secret));
        let driver = Arc::new(member.assemble(ports, map, ring, control, run_key)?);
        driver_cell.get_or_init(|| Arc::downgrade(&driver));
        let serving = driver.clone();
        let thread = std::thread::Builder::new().name("graywire".into());
        thread.spawn(move || serving.serve()).during("starting the engine's thread")?;

        // The engine is running by now, so that on the fabric its leaf hears from it meanwhile.
        if let Some(rank) =
            ring::successor(rank, &layout, 0..layout.size()).filter(|_| membership.is_none())
        {
            let first = Process { rank, incarnation: 0 };
            let contact = graywire_join::contact_of(&store, first, countdown.rest())
                .inspect_err(|_| driver.give_up())?;
            driver.inbox.post(DriverInput::Arrival(first, contact));
        }
        // This has the arrivals so far read first.
        let _ = driver.command(|_, _| ());
        // A server that has been left out may never answer, so this leaves time to join.
        driver.watch(&(0..layout.size()).collect(), PATIENCE.min(countdown.rest() / 2));
        // A join that fails leaves some time for the others to be told.
        let rest = countdown.rest();
        *driver.first_join_timeout.lock() = Some(rest - LINGER.min(rest / 10));
        Ok(driver)
    }
}

impl Ports {
    fn open(settings: &Settings, turn: Turn) -> Result<(Self, ControlSocket), Error> {
        let (interfaces, preferred) = match settings.fabric {
            Some(_) => (Vec::new(), 0),
            None => interface::choose_with_dead(settings)?,
        };
        let range = settings.ports.as_ref();
        let bind_each = || DatagramSocket::bind_each(interfaces.iter().map(|it| it.address), range);
        let sockets: std::io::Result<Vec<_>> = match settings.fabric.map(|it| it.socket) {
            Some(graywire_settings::Socket::Inherited(number)) => {
                DatagramSocket::inherit(number).map(|it| vec![it])
            }
            Some(graywire_settings::Socket::Bind(address)) => {
                DatagramSocket::bind(address).map(|it| vec![it])
            }
            None => bind_each(),
        };
        let sockets = sockets.during("opening the NIC's socket")?;
        sockets.iter().for_each(|socket| socket.mark(settings.rdma.traffic_class));
        let nics: Result<Vec<_>, _> = sockets.iter().map(DatagramSocket::address).collect();
        let mut nics = nics.during("opening the NIC's socket")?;
        let (mut datagram_bytes, mut queue_bytes) = (usize::MAX, usize::MAX);
        for (index, socket) in sockets.iter().enumerate() {
            let mtu = interfaces.get(index).map_or(Ok(usize::MAX), |it| socket.mtu_of(&it.name));
            let mtu = mtu.during("reading the MTU")?.min(settings.mtu.unwrap_or(usize::MAX));
            datagram_bytes = datagram_bytes.min(graywire_net::datagram_bytes(mtu, nics[index]));
            queue_bytes = queue_bytes.min(socket.queue_bytes().during("sizing the NIC's socket")?);
        }
        // Any user of the machine could reach a provider's listener.
        let is_exposed =
            interfaces.iter().any(|it| !it.address.is_loopback() || settings.libfabric.is_some());
        let (mut ofi, policy) = (Vec::new(), settings.policy_for(is_exposed));
        let provider = settings.libfabric.as_deref().filter(|_| settings.fabric.is_none());
        let provider = provider
            .map(|it| Provider::new(it, range.cloned(), policy.authenticate_data))
            .transpose()?;
        if let Some(provider) = &provider {
            for nic in &mut nics {
                let is_dead = nic.ip().is_unspecified();
                let endpoint = provider.open(nic.ip())?;
                let address = endpoint.address().during("opening libfabric")?;
                *nic = if is_dead { (nic.ip(), address.port()).into() } else { address };
                ofi.push(endpoint);
            }
            // The provider cuts datagrams to the MTU.
            datagram_bytes =
                graywire_net::datagram_bytes(settings.mtu.unwrap_or(usize::MAX), nics[0]);
            datagram_bytes = ofi.iter().map(|it| it.whole_bytes()).fold(datagram_bytes, usize::min);
            queue_bytes = graywire_ofi::QUEUE_BYTES;
        }
        let is_plain =
            settings.fabric.is_none() && provider.is_none() && policy.carrier == CarrierKind::Udp;
        // A range has no ports to spare, and on the loopback interface ranks would rather share memory.
        let usual = if is_exposed && range.is_none() { USUAL_THREADS } else { 1 };
        let threads = if is_plain { settings.workers.unwrap_or(usual) } else { 1 };
        let open = |_| {
            let sockets = bind_each()?;
            sockets.iter().for_each(|socket| socket.mark(settings.rdma.traffic_class));
            let ports = sockets.iter().map(|it| Ok(it.address()?.port()));
            ports.collect::<std::io::Result<Vec<_>>>().map(|ports| (sockets, ports))
        };
        let opened: std::io::Result<(Vec<_>, Vec<_>)> = (1..threads).map(open).collect();
        let (workers, worker_ports) = opened.during("opening the workers' sockets")?;
        // A socket that listens on every interface is found by the one that reaches the master.
        let address = ControlSocket::specify(nics[preferred].ip(), &settings.master);
        let address = address.during("finding a route to the master")?;
        nics[preferred].set_ip(address);
        // An interface may be listed twice, by its name and by its address.
        let mut addresses = Vec::new();
        for address in nics.iter().map(SocketAddr::ip).filter(|it| !it.is_unspecified()) {
            addresses.extend((!addresses.contains(&address)).then_some(address));
        }
        let (liveness_connections, port) = liveness_connection::listen(&addresses, range)
            .during("listening for liveness connections")?;
        let control_socket = ControlSocket::bind_all(address, &addresses, range)
            .during("listening for an operator")?;
        let prefix_bits = interfaces.iter().map(|interface| interface.prefix_bits).max();
        let nonce = fresh_key()?.0;
        let mut rank_info = RankInfo {
            nonce,
            contact: Contact {
                nics,
                liveness_connection: (address, port).into(),
                workers: worker_ports,
            },
            control: control_socket.address(),
            host: Arc::new(Host::own(&interfaces)),
            task: Task::own(&nonce),
            turn,
            machine: graywire_os::host::machine(),
            cores: Cores::own(),
            threads: settings.workers,
            network: graywire_os::host::network_namespace(),
            server: membership::server(settings),
            rail_bits: prefix_bits.unwrap_or(0),
            datagram_bytes,
            queue_bytes,
            size: settings.size,
            libfabric: settings.libfabric.clone(),
            policy,
        };
        let (here, rails) = (interface::all(), interface::rails(settings));
        let ports = Self {
            sockets,
            workers,
            ofi,
            provider,
            liveness_connections,
            interfaces,
            here,
            rails,
            presence: Presence::show(&mut rank_info.task).during("listening for successors")?,
            rank_info,
        };
        Ok((ports, control_socket))
    }

    /// Whether this host poses as several servers, whose traffic must be free to loop back. The
    /// `membership` has the first processes, so a replacement may find that one of another server began here.
    fn is_posing(&self, membership: &JobMembership, rank: Rank) -> bool {
        let layout = membership.layout();
        let is_here = |contact: &Contact| {
            self.here.iter().any(|own| own.address == contact.liveness_connection.ip())
        };
        let here = (0..).zip(membership.contacts()).filter(|it| is_here(it.1));
        let servers = BTreeSet::from_iter(here.map(|it| layout.server_of(it.0)));
        servers.len() > 1 && servers.contains(&layout.server_of(rank))
    }

    /// Whether its only NIC is one of several in the server, and has a way of its own to the rest of its
    /// rail. A scheduler may hand out other NICs on each host, and then only the routing table knows the way.
    fn reaches_its_rail(&self, Map { nics, route, .. }: &Map, rank: Rank) -> bool {
        let (layout, nic) = (nics.nics(), nics.homes_of(rank)[0]);
        let ([own], Destination::Direct(addresses)) = (&self.interfaces[..], route) else {
            return false;
        };
        layout.members_of(layout.server_of(nic)).len() > 1
            && (0..layout.servers()).map(|it| layout.members_of(it)).all(|theirs| {
                own.leads_to(addresses[theirs[layout.place_of(nic) % theirs.len()] as usize])
            })
    }

    /// Keeps a rail's traffic on its own interface.
    fn pin(&self) {
        let threads = self.workers.iter().chain([&self.sockets]);
        for (socket, interface) in threads.flat_map(|it| it.iter().zip(&self.interfaces)) {
            socket.leave_by(Some(&interface.name));
        }
    }
}

impl Map {
    fn of_fabric(
        attachment: Option<Attachment>,
        rank_info: &RankInfo,
        rank: Rank,
    ) -> Result<Self, Error> {
        let (attachment, fabric) = attachment
            .and_then(|it| Some((it, it.network.fabric?)))
            .ok_or(Error::Settings("the fabric has no topology".into()))?;
        let layout = Layout::uniform(fabric.servers, fabric.nics, fabric.servers_per_leaf);
        Ok(Self {
            nics: Arc::new(NicMap::one_each(Arc::new(layout))),
            network: attachment.network,
            route: Destination::Leaf(attachment.leaf, fabric.attachment(rank).0, attachment.port),
            worker_routes: Vec::new(),
            datagram_bytes: rank_info.datagram_bytes,
            // The emulator needs the cores more, and its links take milliseconds.
            may_poll: false,
            is_posing: true,
            directory: Directory::default(),
        })
    }

    fn of_membership(membership: &JobMembership, rank: Rank, is_posing: bool) -> Self {
        let cores = Cores::own().count;
        let nics = Arc::new(membership.map());
        let route = |sockets_of: &dyn Fn(&Contact) -> Vec<SocketAddr>| {
            let mut addresses = vec![SocketAddr::from(([0; 4], 0)); nics.endpoints() as usize];
            for (rank, contact) in (0..).zip(membership.contacts()) {
                for (&endpoint, address) in nics.endpoints_of(rank).iter().zip(sockets_of(contact))
                {
                    addresses[endpoint as usize] = address;
                }
            }
            Destination::Direct(addresses)
        };
        let worker_route = |worker| route(&|it| it.worker_addresses(worker));
        Self {
            route: route(&|it| it.nics.clone()),
            worker_routes: (0..membership.workers()).map(worker_route).collect(),
            nics,
            network: membership.network(),
            is_posing,
            directory: Directory::of(membership),
            datagram_bytes: membership.datagram_bytes,
            may_poll: membership.ranks_beside(rank) <= cores,
        }
    }
}

impl Registration {
    fn assemble(
        self,
        ports: Ports,
        map: Map,
        ring: Ring,
        control: ControlEndpoint,
        run_key: Key,
    ) -> Result<Driver, Error> {
        let Self { settings, own, ended, inbox, store, bootstrap, countdown } = self;
        let listener = PeerListener::open(run_key, own).during("listening for neighbours")?;
        let Map {
            nics,
            network,
            route,
            worker_routes,
            datagram_bytes,
            may_poll,
            is_posing,
            directory,
        } = map;
        let layout = nics.ranks().clone();
        let (key, Process { rank, incarnation }) = (bootstrap.key, own);
        let local_ranks = layout.members_of(layout.server_of(rank));
        let (heap, heap_file) =
            SharedHeap::create(local_ranks.len()).during("making shared memory")?;
        let verbs = VerbsNics::open(&settings, &ports.interfaces, &nics, &heap)?;
        let (log, size) = (Log::new(rank, nics.clone(), &ports.interfaces), settings.size);
        let place = local_ranks.iter().filter(|&&other| other < rank).count();
        let gpu =
            (settings.gpu_mib > 0).then(|| GpuMemory::new(own, place, settings.gpu_mib, &heap));
        let gpu = gpu.and_then(|gpu| gpu.inspect_err(|error| log.no_gpu(error)).ok());
        let callers_heap = Arc::new(heap.downgrade());
        let mut eventfds = vec![inbox.eventfd.clone()];
        for _ in &worker_routes {
            eventfds.push(Arc::new(new_eventfd().during("making a worker's eventfd")?));
        }
        let watched = Monitored {
            neighbours: LocalPeers::new(
                listener,
                local_ranks,
                heap.clone(),
                heap_file,
                gpu.clone(),
                eventfds.clone(),
                settings.fabric.is_some_and(|it| it.reads_in_place),
            )
            .during("making shared memory")?,
            liveness_connections: LivenessConnections::new(
                run_key,
                own,
                ports.liveness_connections,
            )
            .trusting(settings.trusts_network),
            agent: Agent::of(&ports.interfaces),
            carrier: CarrierMonitor::of(&ports.interfaces),
        };
        let watch = Monitor::start(watched, inbox.clone()).during("starting the watch's thread")?;
        let mut placement = Placement::new(rank, ports.rank_info.network, local_ranks);
        let listing = Listing::of(incarnation, &ports.rank_info);
        let first = directory.0.get(&rank).unwrap_or(&listing).clone();
        let mut lineage = Lineage { own: listing, previous: first.clone(), first };
        if incarnation > 0 {
            if let Some(previous) = place::predecessor(&store, own, countdown.rest())? {
                lineage.previous = previous;
            }
            // The log tells only of replacements.
            for (first, network) in place::first_namespaces(&store, local_ranks, countdown.rest())?
            {
                placement.handle_process(first, network);
            }
            // Not before now, so that a process that is refused has ended no epoch.
            place::announce(&store, own, ports.rank_info)?;
        }

        let frame_bytes = network.frame_bytes;
        let endpoint = nics.endpoint_on(rank, nics.homes_of(rank)[0]).unwrap_or(rank);
        let wiring = NicConfig { key, endpoint, incarnation, datagram_bytes, frame_bytes };
        let mut sockets = SocketSet::new(ports.sockets, nics.clone(), route, wiring, &heap)
            .and_then(|sockets| sockets.with_ofi(ports.ofi, wiring, &heap))
            .during("setting up epoll")?;
        // A range has no ports to spare, and a firewall may drop what comes from outside it.
        if settings.ports.is_none() {
            sockets.vary_source_ports();
        }
        let (poller, interest, outer_poller) =
            sleep::create_pollers(&sockets, sockets.others(), &*inbox.eventfd)
                .during("setting up epoll")?;
        verbs.iter().try_for_each(|it| it.join(&poller)).during("setting up epoll")?;
        let reopener = ports
            .provider
            .map(|it| it.reopener(inbox.clone()))
            .transpose()
            .during("starting libfabric's thread")?;
        let peers = Peers::new(rank, 0, heap.clone());
        let config = Config {
            rank,
            incarnation,
            ended_from: ended.first,
            unannounced: ended.unannounced,
            predecessors_stopped: settings.predecessors_stopped,
            retry_in_place: settings.retry_in_place,
            map: nics.clone(),
            key: run_key,
            policy: if settings.fabric.is_none() {
                graywire_net::direct_policy(settings.policy)
            } else {
                settings.policy
            },
            network,
        };
        let (mut engine, verbs) = match verbs {
            Some(nics) => nics.start(config, peers.peer_view()),
            None => (
                Engine::new(config, Arc::new(heap.clone()), peers.peer_view(), now()),
                VerbsRails::default(),
            ),
        };
        if let Some(gpu) = &gpu {
            peers.peer_view().gpu.get_or_init(|| gpu.clone());
            engine.set_compute(gpu.compute(&heap).during("starting the GPU's thread")?);
        }
        let mut crew = Crew::new(local_ranks.len() > 1);
        for (thread, (own, route)) in (1..).zip(ports.workers.into_iter().zip(worker_routes)) {
            let heap = heap.sibling();
            let peers = (Peers::new(rank, thread, heap.clone()), eventfds[thread].clone());
            let mut own = SocketSet::new(own, nics.clone(), route, wiring, &heap)
                .during("setting up epoll")?;
            own.share_source_ports(&sockets);
            crew.add(&mut engine, (own, heap, gpu.as_ref()), peers, inbox.clone(), may_poll)
                .during("starting a worker's thread")?;
        }
        if network.has_wires {
            engine.reserve_workers();
        }
        let recorder = Recorder::new(&settings, key, own, &nics);
        let writers = ProcessLocal::new([log.writer().clone(), recorder.writer().clone()]);
        let completions = Completions::start().during("starting the callbacks' thread")?;
        let uses_udp = settings.fabric.is_none() && layout.servers() > 1;
        // With no second NIC a link is never left. A job of one server still keeps the drains.
        let rails = nics.nics().members_of(layout.server_of(rank)).len();
        let machine = if rails > 1 && !is_posing {
            let identity = (run_key.tag("machine", &[]), own);
            Machine::join(
                &mut engine,
                (&ports.interfaces, &lineage),
                &nics,
                identity,
                inbox.clone(),
            )
            .during("joining this machine's other ranks")?
        } else {
            None
        };
        let parts = CoreParts {
            machine,
            directory,
            first_join: (uses_udp && incarnation == 0).then(|| FirstJoin::new(now())),
            restarts: Restarts::new(own, settings.join_timeout),
            bar: Bar::new(rank, local_ranks, placement),
            engine,
            crew,
            verbs,
            reopener,
            io: ThreadIo::new(sockets, interest, peers, heap),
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
            size,
        };
        let polling = if may_poll { Polling::of_callers() } else { Polling::default() };
        Ok(Driver {
            identity: Identity {
                settings,
                layout,
                nics,
                cross_rail: network.cross_rail,
                incarnation,
                heap: callers_heap,
                gpu: gpu.as_ref().map(Arc::downgrade).unwrap_or_default(),
            },
            core: ProcessLocal::new(Mutex::new(Some(Core::new(parts)))),
            driver_lock: ProcessLocal::new(Mutex::new((poller, polling))),
            outer_poller: ProcessLocal::new(outer_poller),
            inbox: ProcessLocal::new(inbox),
            completions: ProcessLocal::new(Arc::new(completions)),
            writers,
            start: countdown,
            first_join_timeout: Mutex::new(None),
            venue: OnceLock::new(),
            flush_until: OnceLock::new(),
        })
    }
}
