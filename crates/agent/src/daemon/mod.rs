//! The agent's one loop: it waits for a message or the next tick, and gives either to the ports.

mod outsiders;
mod reports;
mod roster;
mod routing;
mod ticking;

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use graywire_wire::Key;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use self::reports::Route;
use crate::budget::Budget;
use crate::far_ends::FarEnds;
use crate::hook::Hook;
use crate::kept::Kept;
use crate::linux::colours::Colours;
use crate::linux::colours::MAX_PORTS;
use crate::linux::netlink::Netlink;
use crate::linux::nic_errors::NicErrors;
use crate::linux::packet::Inbox;
use crate::linux::survey::{self, Survey};
use crate::linux::sys::namespace_cookie;
use crate::message::MAX_BYTES;
use crate::metrics::{self, Scrapes};
use crate::standing::Standing;
use crate::subscribers::Subscribers;
use crate::uplinks::{Uplinks, Warnings};
use crate::watched::STATE_BYTES;
use crate::watched::{Machine, Watched, log_fields};
use crate::{
    Card, Colouring, Device, Message, PortConfig, SwitchesConfig, TICK, fresh, log, switches,
};

const _: () = assert!(STATE_BYTES <= 32_256);

/// So many packets are read from one socket before anything else has a turn.
const MAX_READS: usize = 4 * MAX_PORTS;
/// How often, in ticks, new subscribers are admitted, silence is reported, changes are logged, and neighbours' cards are renewed.
const SUBSCRIBER_TICKS: u64 = 4;
const REPORT_TICKS: u64 = 16;
const LOG_TICKS: u64 = 64;
const CARD_TICKS: u64 = 1024;

/// How an agent is run.
#[derive(Clone, Debug)]
pub struct Config {
    /// The interfaces to watch, where a final `*` stands for any ending. If empty, all physical ones.
    pub interfaces: Vec<String>,
    /// What all agents share.
    pub key: Key,
    /// Whether to count traffic by colour, where both ends can.
    pub colours: bool,
    /// The frames a second that a link should carry each way, if need be as probes.
    pub probes_per_s: u32,
    /// Whether to take faulty uplinks out of routing, where a routing daemon runs.
    pub withdraws: bool,
    /// Where to listen for submissions, and for neighbours that cannot use their link.
    pub listen: SocketAddr,
    /// Where to serve metrics.
    pub metrics: Option<SocketAddr>,
    /// A program to run for each verdict.
    pub hook: Option<PathBuf>,
    /// A directory for the verdicts that must outlast it.
    pub state: PathBuf,
    /// Switches to watch by gNMI.
    pub switches: Option<SwitchesConfig>,
}

struct Daemon {
    config: Config,
    port_config: PortConfig,
    budget: Budget,
    /// The thread's processor time at the last tick.
    used: Duration,
    id: u32,
    /// This machine's card, less the interface.
    card: Card,
    machine: Machine,
    surveys: mpsc::Receiver<Survey>,
    addresses: Vec<(String, IpAddr)>,
    inbox: Option<Inbox>,
    ports: Vec<Watched>,
    nic_errors: NicErrors,
    subscribers: Subscribers,
    far_ends: FarEnds,
    kept: Kept,
    hook: Option<Hook>,
    uplinks: Option<Uplinks>,
    /// The warnings that have been sent to the neighbours as news.
    warned: Warnings,
    scrapes: Option<Scrapes>,
    /// What the next submission must carry.
    ticket: u64,
    ticks: u64,
}

/// Runs an agent until it gets `SIGTERM` or `SIGINT`.
pub fn run(config: Config) -> io::Result<()> {
    let (signals, raised) = UnixStream::pair()?;
    for signal in [libc::SIGTERM, libc::SIGINT] {
        signal_hook::low_level::pipe::register(signal, raised.try_clone()?)?;
    }
    // Each port takes a dozen descriptors.
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    let mut daemon = Daemon::start(config)?;
    let mut tick_at = Instant::now();
    loop {
        let Daemon { machine, inbox, uplinks, .. } = &daemon;
        let routed = machine.udp.as_fd();
        let direct = inbox.as_ref().map_or(routed, Inbox::as_fd);
        let decided = uplinks.as_ref().map_or(routed, |it| it.bell().as_fd());
        let sources = [signals.as_fd(), routed, direct, decided];
        let mut sources = sources.map(|source| PollFd::new(source, PollFlags::POLLIN));
        let wait = tick_at.saturating_duration_since(Instant::now());
        // An interrupted poll finds nothing ready, and is repeated.
        let _ = ppoll(&mut sources, Some(wait.into()), None);
        let [is_stopped, has_routed, has_direct, has_decided] =
            sources.map(|it| it.any() != Some(false));
        if is_stopped {
            log(format_args!("stopping; its verdicts end with it"));
            // Detaching waits for the kernel at each port, so first all of them stop marking.
            for watched in &mut daemon.ports {
                let (_, mut device) = watched.split(&daemon.machine);
                device.set_colouring(Colouring { unmark: true, ..Colouring::default() });
            }
            drop(daemon.subscribers);
            daemon.uplinks.into_iter().for_each(Uplinks::stop);
            return Ok(());
        }
        if has_decided {
            daemon.follow_decision();
        }
        if has_direct {
            daemon.read_links();
        }
        if has_routed {
            daemon.read_udp();
        }
        let now = Instant::now();
        if now >= tick_at {
            // A tick's probes may take all of it, and a verdict must not wait for them.
            daemon.publish();
            daemon.tick();
            daemon.send_new_warnings();
            // Ticks that were missed are not made up for.
            tick_at = (tick_at + TICK).max(now + TICK / 2);
        }
        daemon.publish();
    }
}

fn during(what: String) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{what}: {error}"))
}

fn listen(address: SocketAddr) -> io::Result<UdpSocket> {
    let udp = UdpSocket::bind(address)?;
    udp.set_nonblocking(true).map(|()| udp)
}

impl Daemon {
    fn start(config: Config) -> io::Result<Self> {
        let subscribers = Subscribers::listen()
            .map_err(during("listening for jobs (is another agent running?)".into()))?;
        let udp = match listen(config.listen) {
            // Any user may have taken it. Neighbours learn of another from the card.
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                log(format_args!("no verdict can be submitted until {} is free", config.listen));
                listen((config.listen.ip(), 0).into())
            }
            udp => udp,
        };
        let udp = udp.map_err(during(format!("listening on {}", config.listen)))?;
        let inbox = Inbox::open()
            .inspect_err(|error| {
                log(format_args!("no neighbour can be reached without CAP_NET_RAW: {error}"));
            })
            .ok();
        let colours = (config.colours && inbox.is_some()).then(Colours::load).and_then(|loaded| {
            let say = |error: &_| {
                log(format_args!("eBPF is unavailable, so there are no colours: {error}"))
            };
            loaded.inspect_err(say).ok()
        });
        let port_config = PortConfig::new(config.probes_per_s);
        let watch = |it| switches::start(it, config.key, &port_config);
        let switches = config.switches.clone().map(watch).transpose()?;
        let more = move || switches.as_ref().map(|it| it.scrape()).unwrap_or_default();
        let serve = |address| {
            metrics::serve(address, more).map_err(during(format!("listening on {address}")))
        };
        let mut daemon = Self {
            port_config,
            budget: Budget::new(std::thread::available_parallelism().map_or(1, usize::from)),
            used: Duration::ZERO,
            id: fresh()? as u32,
            card: Card::default(),
            kept: Kept::open(&config.state, namespace_cookie(&udp))?,
            machine: Machine {
                key: config.key,
                netlink: Netlink::open()?.into(),
                colours,
                udp,
                overruns: 0,
                warnings: Default::default(),
            },
            surveys: survey::start()?,
            addresses: Vec::new(),
            inbox,
            ports: Vec::new(),
            nic_errors: NicErrors::start("/sys/class/net".into())?,
            subscribers,
            far_ends: FarEnds::default(),
            hook: config.hook.clone().map(Hook::start).transpose()?,
            uplinks: config.withdraws.then(Uplinks::start).transpose()?,
            warned: Warnings::default(),
            scrapes: None,
            ticket: fresh()?,
            ticks: 0,
            config,
        };
        daemon.review_interfaces();
        if daemon.ports.is_empty() {
            log(format_args!("no interface to watch is up yet"));
        }
        // Last, since it says so, and taking up the ports may have waited long for the kernel.
        daemon.scrapes = daemon.config.metrics.map(serve).transpose()?;
        Ok(daemon)
    }

    fn tick(&mut self) {
        self.ticks += 1;
        self.review_interfaces();
        if self.inbox.as_ref().is_some_and(Inbox::has_overrun) {
            self.machine.overruns = self.machine.overruns.wrapping_add(1);
        }
        for it in self.nic_errors.arrivals.try_iter() {
            if let Some(watched) = find(&mut self.ports, it.index) {
                watched.port.handle_nic_errors(it.frames, it.corrupt);
                watched.totals.count(3, it.frames, it.corrupt);
                watched.handles.nic_counts_all = it.is_all;
            }
        }
        self.renew_colours();
        self.tick_ports();
        for watched in &mut self.ports {
            watched.trial.tick(&watched.port);
            let is_unplugged = watched.trial.follow_carrier(watched.interface.has_carrier);
            let is_silent = watched.port.is_silent() || is_unplugged && watched.trial.has_far_agent;
            self.kept.set_silent(&watched.interface, is_silent);
            self.kept.set_unplugged(&watched.interface, is_unplugged && !is_silent);
        }
        if self.ticks.is_multiple_of(REPORT_TICKS) {
            self.send_reports();
            self.send_withdrawals();
        }
        if self.ticks.is_multiple_of(SUBSCRIBER_TICKS) {
            let watched = self.ports.iter().filter(|it| it.trial.is_watched());
            self.subscribers.serve(watched.map(|it| &it.interface.name));
            self.far_ends.serve(&self.ports);
            if let Some(scrape) = self.scrapes.as_ref().and_then(|it| it.try_recv().ok()) {
                let _ = scrape.send(metrics::expose(&self.ports, self.subscribers.count()));
            }
        }
        if self.ticks.is_multiple_of(LOG_TICKS) {
            self.ports.iter_mut().for_each(Watched::describe);
            self.reclaim_port();
        }
        if self.ticks.is_multiple_of(CARD_TICKS) {
            self.ports.iter_mut().for_each(|it| it.handles.wants_card = true);
        }
    }

    fn renew_colours(&mut self) {
        if self.machine.colours.as_ref().is_some_and(Colours::has_lapsed) {
            for watched in &mut self.ports {
                let (port, mut device) = watched.split(&self.machine);
                port.stop_colouring(&mut device);
            }
        }
        self.machine.colours.iter_mut().for_each(Colours::renew);
    }

    fn reclaim_port(&mut self) {
        let (wanted, bound) = (self.config.listen, self.machine.udp.local_addr());
        if bound.is_ok_and(|it| ![0, it.port()].contains(&wanted.port()))
            && let Ok(udp) = listen(wanted)
        {
            log(format_args!("listening on {wanted}"));
            self.machine.udp = udp;
            self.review_card();
        }
    }

    fn read_links(&mut self) {
        let (mut buffer, key) = ([0; MAX_BYTES], self.machine.key);
        for _ in 0..MAX_READS {
            let Some((index, packet)) = self.inbox.as_ref().and_then(|it| it.receive(&mut buffer))
            else {
                return;
            };
            let Some(watched) = find(&mut self.ports, index) else { continue };
            let (submitted, known) = (watched.submitted(), watched.port.neighbour());
            let (port, mut device) = watched.split(&self.machine);
            match Message::open(packet, key) {
                Some(Message::Query(query)) => {
                    let Some(mut response) = port.handle_query(&mut device, &query) else {
                        continue;
                    };
                    let card = || Card {
                        interface: watched.interface.name.clone(),
                        mac: watched.interface.address,
                        ..self.card.clone()
                    };
                    response.card = query.wants_card.then(card);
                    watched.send(&Message::Response(response), key);
                }
                Some(Message::Response(response)) => {
                    let round =
                        port.handle_response(&mut device, &response, submitted, &self.port_config);
                    let Some(round) = round else { continue };
                    watched.totals.add(&round);
                    watched.trial.handle_round(&round);
                    watched.handles.wants_card |= known != Some(response.from);
                    if let Some(card) = response.card {
                        (watched.handles.card, watched.handles.wants_card) = (card, false);
                    }
                    if round.has_condemned {
                        self.budget.handle_verdict();
                    }
                    if round.has_condemned || round.probes.lost > 0 {
                        self.share_probes();
                    }
                }
                Some(Message::Report(report)) => self.handle_report(report, Route::Link(index)),
                Some(Message::ReportTicket { to, ticket }) => {
                    self.send_report(to, Some(ticket), Route::Link(index));
                }
                Some(Message::Withdrawal(it)) => self.handle_withdrawal(it),
                _ => {
                    watched.totals.rejected += 1;
                    if watched.totals.rejected == 1 {
                        let name = &watched.interface.name;
                        log(format_args!(
                            "{name}: ignoring messages that are malformed, or under another key"
                        ));
                    }
                }
            }
        }
    }

    fn read_udp(&mut self) {
        let (mut buffer, key) = ([0; MAX_BYTES], self.machine.key);
        for _ in 0..MAX_READS {
            let Ok((length, from)) = self.machine.udp.recv_from(&mut buffer) else { return };
            let reply = match Message::open(&buffer[..length], key) {
                Some(Message::Query(query)) => {
                    self.ports.iter_mut().for_each(|it| _ = it.port.handle_routed_query(&query));
                    continue;
                }
                Some(Message::Submit { nonce, ticket, submission })
                    if ticket == Some(self.ticket) =>
                {
                    self.ticket = self.ticket.wrapping_add(1);
                    Message::Receipt { nonce, interface: self.accept(submission) }
                }
                Some(Message::Submit { nonce, .. }) => {
                    Message::Ticket { nonce, ticket: self.ticket }
                }
                Some(Message::Inquiry(inquiry)) => {
                    let Some(account) = self.answer(inquiry) else { continue };
                    Message::Account(account)
                }
                Some(Message::Report(report)) => {
                    self.handle_report(report, Route::Udp(from));
                    continue;
                }
                Some(Message::ReportTicket { to, ticket }) => {
                    self.send_report(to, Some(ticket), Route::Udp(from));
                    continue;
                }
                Some(Message::Withdrawal(it)) => {
                    self.handle_withdrawal(it);
                    continue;
                }
                _ => continue,
            };
            let _ = self.machine.udp.send_to(&reply.seal(key), from);
        }
    }

    /// Tells jobs, then the log, the hook and routing, of each verdict that has changed.
    fn publish(&mut self) {
        for at in 0..self.ports.len() {
            let watched = &self.ports[at];
            let verdict = watched.verdict();
            let standing = verdict.map(|_| Standing::Sick);
            let standing =
                standing.or_else(|| watched.trial.standing(&watched.port, watched.standing));
            self.announce(at, verdict, standing);
        }
        self.review_routing();
    }

    fn announce(
        &mut self,
        at: usize,
        verdict: Option<(graywire_wire::LinkFault, crate::Evidence)>,
        standing: Option<Standing>,
    ) {
        let watched = &mut self.ports[at];
        if (verdict, standing) == (watched.told, watched.standing) {
            return;
        }
        self.subscribers.set(&watched.interface.name, verdict.map(|(fault, _)| fault));
        watched.totals.verdicts += u64::from(watched.told.is_none() && verdict.is_some());
        (watched.told, watched.standing) = (verdict, standing);
        let mut fields = watched.fields();
        fields.push(("host", self.card.host.clone()));
        // The hook hears of a healthy link too, since an earlier agent may have stopped while it was faulty.
        if watched.totals.verdicts > 0 {
            log_fields(&fields);
        }
        if let Some(hook) = &self.hook {
            hook.call(fields);
        }
    }
}

fn find(ports: &mut [Watched], index: u32) -> Option<&mut Watched> {
    ports.iter_mut().find(|it| it.interface.index == index)
}
