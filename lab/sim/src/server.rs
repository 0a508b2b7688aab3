//! The ranks that share memory, run in the order of their wake-ups.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::BOARD_WORDS;
use graywire_scenario::Direct;
use graywire_wire::{Time, prefetch};

use crate::batch::Duplex;
use crate::deferred::SharedInputs;
use crate::host::Host;
use crate::kernel::Kernel;
use crate::process::Output;
use crate::rng;
use crate::setup::Setup;
use crate::view::View;

/// How long a message takes between two ranks of a server, at least and at most.
const LOCAL_LATENCY: [Duration; 2] = [Duration::from_micros(1), Duration::from_micros(10)];

pub(crate) struct Server {
    pub hosts: Vec<Host>,
    /// `None` if each rank's socket is its NIC's cable.
    pub kernel: Option<Kernel>,
    pub output: Output,
    /// When a host next has something to do.
    pub wake: Time,
    /// When a worker next needs its inputs.
    pub housekeeping_tasks_due: Time,
    rng: Rng,
}

impl Server {
    pub fn new(setup: &Setup, index: u32) -> Self {
        let nics = setup.scenario.fabric.topology.nics;
        let board: Arc<[AtomicU64]> =
            (0..BOARD_WORDS * nics as usize).map(|_| AtomicU64::new(0)).collect();
        let shelf = |_| Some(Arc::new(SharedInputs::new(setup.blank.clone()?)));
        let shelves: Vec<_> = (0..nics).filter_map(shelf).collect();
        let mut output = Output::default();
        let host = |nic: u32| {
            let view = Arc::new(View {
                own: nic as usize,
                nics: nics as usize,
                board: board.clone(),
                shelves: shelves.clone(),
            });
            Host::new(setup, index * nics + nic, view, &mut output)
        };
        let needs_kernel =
            |it: &Direct| it.shared_nics || !it.packet_time.is_zero() || setup.threading.is_some();
        let direct = setup.scenario.fabric.direct.filter(needs_kernel);
        Self {
            hosts: (0..nics).map(host).collect(),
            kernel: direct
                .map(|it| Kernel::new(&setup.scenario.fabric, &it, setup.threading.is_some())),
            output,
            wake: Time::ZERO,
            housekeeping_tasks_due: Time::NEVER,
            rng: rng::stream(setup.scenario.seed, "server", &[index.into()]),
        }
    }

    /// The server's end of the link of this `rail`.
    pub fn cable(&mut self, rail: usize) -> &mut Duplex {
        match &mut self.kernel {
            Some(kernel) => kernel.cable(rail),
            None => self.hosts[rail].socket_on(0, rail),
        }
    }

    /// Among thousands of hosts, none is still in the cache from the last round.
    fn prefetch(&self) {
        self.hosts.iter().for_each(prefetch);
        let sockets = self.hosts.iter().flat_map(|host| &host.sockets).flatten();
        sockets.for_each(|it| it.inbound.prefetch());
    }

    /// Lives through the round from `start` to `end`.
    pub fn run(&mut self, setup: &Setup, start: Time, end: Time) {
        let nics = self.hosts.len();
        if setup.is_large {
            self.prefetch();
        }
        self.kernel.iter_mut().for_each(|it| it.receive(&setup.map, &mut self.hosts, end));
        let mut wakes: Vec<_> = self.hosts.iter().map(|host| host.next_wake(setup, end)).collect();
        let mut held = vec![false; nics];
        while let Some((place, &(wake, thread))) = (wakes.iter().enumerate())
            .filter(|&(place, &(wake, _))| wake <= end && !held[place])
            .min_by_key(|&(_, &(wake, _))| wake)
        {
            let now = wake.max(start);
            let host = &mut self.hosts[place];
            host.run(setup, now, thread, &mut self.output);
            self.kernel.iter_mut().for_each(|it| it.send(&setup.map, host, thread));
            (wakes[place], held[place]) = (host.next_wake(setup, end), host.is_held());
            let (from, sent_at) = (host.rank, host.busy_until().max(now));
            for (to, thread, packet) in self.output.locals.drain(..) {
                assert_eq!(
                    to as usize / nics,
                    from as usize / nics,
                    "a local message left its server"
                );
                let latency = rng::between(&mut self.rng, LOCAL_LATENCY[0], LOCAL_LATENCY[1]);
                let place = to as usize % nics;
                self.hosts[place].post_local(sent_at + latency, from, thread, packet);
                wakes[place] = self.hosts[place].next_wake(setup, end);
            }
        }
        self.kernel.iter_mut().for_each(|it| it.transmit(end));
        let wakes = wakes.into_iter().map(|(wake, _)| wake);
        self.wake =
            wakes.chain(self.kernel.as_ref().map(Kernel::next_wake)).min().unwrap_or(Time::NEVER);
        let workers = self.hosts.iter().flat_map(Host::workers);
        self.housekeeping_tasks_due =
            workers.map(|(_, worker)| worker.housekeeping_tasks_due()).min().unwrap_or(Time::NEVER);
    }
}
