//! The engine's entry points, which pass its input to the links and the communicators.

mod log;
mod requests;
mod shrinks;
mod unheard;
mod uninvited;
mod usage;
mod views;
mod workers;

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use graywire_datapath::{Demand, Links, Members, Output, Resources};
use graywire_multipath::Packet;
use graywire_nic::{FrameCarrier, RailCarrier};
use graywire_topology::NicId;
use graywire_transport::{Heap, Outbound, Queue};
use graywire_wire::{Direction, LinkFault, Rank, Symptom, Time, Verdict, VerdictSource};

use self::shrinks::Shrinks;
pub use self::shrinks::shrunk_name;
pub use self::usage::Heard;
use self::views::Views;
use crate::agent_verdicts::AgentVerdicts;
use crate::canvass::Canvasses;
use crate::early_closes::EarlyCloses;
use crate::effects::Effects;
use crate::entry::{LogEntry, Predecessors, encode};
use crate::group::{Group, Membership, MessageProbe, SelfTest};
use crate::groups::Groups;
use crate::intervals::tick;
use crate::message::{Message, MessageKind};
use crate::processes::{ProcessStage, Processes};
use crate::recent::Recent;
use crate::unconfirmed::Unconfirmed;
use crate::{
    Completion, Config, Detour, Event, FailedRank, GroupId, GroupSnapshot, Neighbours, Snapshot,
    Ticket, Votes,
};

/// One rank's whole protocol, as a state machine that opens no socket and reads no clock.
///
/// A driver loops: give it all input (`submit`, `handle_*`), call [`advance`](Self::advance), drain
/// every `poll_*` (local messages before frames), and sleep until [`next_wake`](Self::next_wake).
pub struct Engine {
    config: Config,
    started: Time,
    resources: Resources,
    links: Links,
    agent: AgentVerdicts,
    self_test: SelfTest,
    message_probe: MessageProbe,
    /// All the ranks.
    job: Membership,
    groups: Groups,
    /// One for each list of ranks, which communicators of the same members share.
    memberships: BTreeMap<Vec<Rank>, Membership>,
    /// Messages for communicators that other members have opened first.
    unopened: Vec<Message>,
    views: Views,
    shrinks: Shrinks,
    uninvited: uninvited::Uninvited,
    canvasses: Canvasses,
    processes: Processes,
    unconfirmed: Unconfirmed,
    recent: Recent,
    /// The names of the closes and exits that this rank has passed on.
    relayed: BTreeSet<String>,
    early_closes: EarlyCloses,
    effects: Effects,
    next_ticket: u64,
    usage: usage::Usage,
    has_work: bool,
    /// Whether a communicator has been opened since they were all told of the degraded servers.
    has_opened: bool,
}

impl Engine {
    /// An engine that knows nothing yet. The driver must feed it the log from the first entry.
    pub fn new(
        config: Config,
        heap: Arc<dyn Heap>,
        neighbours: Arc<dyn Neighbours>,
        now: Time,
    ) -> Self {
        Self::with_carriers(config, heap, neighbours, now, |_, frames| Box::new(frames))
    }

    /// The same with other carriers. `carry` makes each from the index of its interface and the part
    /// that sends frames.
    pub fn with_carriers(
        config: Config,
        heap: Arc<dyn Heap>,
        neighbours: Arc<dyn Neighbours>,
        now: Time,
        carry: impl FnMut(usize, FrameCarrier) -> Box<dyn RailCarrier>,
    ) -> Self {
        let Config { rank, incarnation, ended_from, .. } = config;
        let job = Membership::new(GroupId::WORLD, Members::world(&config), &config);
        let resources = Resources::new(&config, Arc::clone(&heap), Arc::clone(&neighbours));
        let world = Group::new(job.clone(), incarnation, resources.clone());
        let mut links = Links::new(&config, Arc::clone(&heap), Arc::clone(&neighbours), now, carry);
        let output = links.output(heap, Some(neighbours));
        let mut effects = Effects { now, output, ..Effects::default() };
        let mut groups = Groups::default();
        groups.add(GroupId::WORLD, world, &mut effects);
        let predecessors = match config.predecessors_stopped {
            true => Predecessors::Stopped,
            false => Predecessors::EndedFrom(ended_from, config.unannounced.clone()),
        };
        let announcement = LogEntry::Replaced { rank, incarnation, started: now, predecessors };
        effects.entries.extend((incarnation > 0).then_some(announcement));
        if incarnation > 0 {
            effects.tell_start(&mut links, config.map.endpoints_of(rank), now);
        }
        Self {
            started: now,
            links,
            agent: AgentVerdicts::default(),
            self_test: SelfTest::new(
                rank,
                Arc::clone(config.map.ranks()),
                config.network.cross_rail,
            ),
            message_probe: MessageProbe::new(rank, Arc::clone(config.map.ranks())),
            canvasses: Canvasses::new(rank, incarnation, job.size()),
            views: Views::new(config.layout()),
            job,
            config,
            resources,
            groups,
            memberships: BTreeMap::new(),
            unopened: Vec::new(),
            shrinks: Shrinks::default(),
            uninvited: Default::default(),
            processes: Processes::default(),
            unconfirmed: Unconfirmed::default(),
            recent: Recent::default(),
            relayed: BTreeSet::new(),
            early_closes: EarlyCloses::default(),
            effects,
            next_ticket: 0,
            usage: usage::Usage::default(),
            has_work: false,
            has_opened: false,
        }
    }

    /// Takes an access link out of service for the whole job, or ends that. `version` must grow from
    /// one order to the next, wherever each is given.
    pub fn drain(&mut self, now: Time, link: NicId, drained: bool, version: u64) {
        self.effects.now = now;
        let (symptom, direction) = (Symptom::Drained, Direction::Both);
        let fault = drained.then_some(LinkFault {
            symptom,
            direction,
            loss_ppm: 0,
            delay_us: 0,
            hold_ms: 0,
        });
        let verdict = Verdict { link, judge: VerdictSource::Operator, version, fault };
        self.links.multipath.handle_verdict(now, verdict);
        self.effects.flush(&mut self.links);
    }

    /// Takes a verdict that this machine holds, and tells the job if the job believes otherwise.
    pub fn handle_machine_verdict(&mut self, now: Time, verdict: Verdict) {
        let known = self.links.multipath.health().verdict_of(verdict.link, verdict.judge);
        if known.and_then(|it| it.fault) != verdict.fault {
            self.effects.now = now;
            self.links.multipath.handle_verdict(now, verdict);
            self.effects.flush(&mut self.links);
        }
    }

    /// The version of the last order for `link` of which this rank knows.
    pub fn last_order(&self, link: NicId) -> graywire_wire::OrderVersion {
        let last = self.links.multipath.health().verdict_of(link, VerdictSource::Operator);
        graywire_wire::OrderVersion(last.map_or(0, |it| it.version))
    }

    /// The version of an order that is given at the time of day `micros`. It overrides the last, and
    /// is for the same device.
    pub fn next_drain_version(&self, link: NicId, micros: u64) -> u64 {
        let last = self.last_order(link);
        last.overridden(micros, last.mark()).0
    }

    /// Takes what this machine's agent says of a link. `version` is the time of day, in any unit.
    pub fn handle_agent(&mut self, now: Time, link: NicId, fault: Option<LinkFault>, version: u64) {
        self.effects.now = now;
        self.agent.note(link, fault, version);
        self.agent.pass_on(now, &self.config, &mut self.links.multipath);
        self.effects.flush(&mut self.links);
    }

    /// Whom the oldest undelivered message is for, and since when.
    pub fn oldest_unacknowledged(&self) -> Option<(Rank, Time)> {
        self.links.multipath.oldest_unacknowledged()
    }

    /// The link of the rank's interface of this index.
    pub fn link_of(&self, index: usize) -> NicId {
        self.config.map.nic_of(self.config.map.endpoints_of(self.config.rank)[index])
    }

    /// What sends and takes the frames of the rank's interface of this index.
    pub fn carrier(&mut self, index: usize) -> &mut FrameCarrier {
        self.links.multipath.carriers_mut()[index].frames_mut()
    }

    /// That interface's whole carrier, if it is a `C`, for input and output other than frames.
    pub fn carrier_as<C: RailCarrier>(&mut self, index: usize) -> Option<&mut C> {
        (&mut *self.links.multipath.carriers_mut()[index] as &mut dyn Any).downcast_mut()
    }

    /// Takes a packet from a rank of this server. They must come in the order sent.
    pub fn handle_local(&mut self, now: Time, from: Rank, packet: Packet) {
        self.links.multipath.handle_local(now, from, packet);
    }

    /// Learns for certain that a process has ended; `clean` if it said goodbye first.
    pub fn handle_exit(&mut self, now: Time, rank: Rank, incarnation: u32, clean: bool) {
        self.handle_exit_with(now, (rank, incarnation), clean, None);
    }

    /// The same, with the last of its [`votes`](Self::votes) if those are certain.
    pub fn handle_exit_with(
        &mut self,
        now: Time,
        process @ (rank, _): (Rank, u32),
        clean: bool,
        votes: Option<Votes>,
    ) {
        self.effects.now = now;
        let is_peer = rank != self.config.rank && rank < self.config.layout().size();
        if is_peer && self.processes.note_exit(now, process, clean, votes) {
            self.effects.tell_exit(&mut self.links, rank, None);
            self.self_test.forget(now, rank);
        }
        self.review_processes();
    }

    /// Learns since when the store has not answered, or that it does. A driver need not say, but
    /// calls may then name an arbiter that is lost.
    pub fn handle_store_silence(&mut self, since: Option<Time>) {
        self.effects.store_silent_since = since;
    }

    /// Learns by how much waits for a core may lengthen the settling of an outcome. The margins of the collectives that
    /// are called or [brought forward](Self::bring_forward) from now on allow for that.
    pub fn handle_settling_delay(&mut self, delay: Duration) {
        self.effects.settling_delay = delay;
    }

    /// Learns how long the driver has waited for a core so far, so that an error can say so.
    pub fn handle_core_waits(&mut self, total: Duration) {
        self.effects.core_waits = total;
    }

    /// Has the collectives that are called from now on end so long before their deadlines, with
    /// their margins whole.
    pub fn handle_shortening(&mut self, by: Duration) {
        self.effects.shortening = by;
    }

    /// Takes the messages that have arrived, tells the communicators of any change in the links, and
    /// runs timers and a bounded amount of copying and arithmetic.
    pub fn advance(&mut self, now: Time) {
        self.effects.now = now;
        self.collect_work();
        if self.effects.orders.workers() > 0 && self.is_superseded() {
            self.effects.orders.silence();
        }
        let Self { links, self_test, groups, effects, .. } = self;
        let health = links.multipath.health();
        self_test.advance(|it| health.has_link(it), |it| health.relies_on_lossy_link(it), effects);
        links.multipath.service(now);
        let (mut told, mut steps) = (Vec::new(), Vec::new());
        while let Some(message) = effects.receive(links) {
            match message.kind {
                MessageKind::Entry(purpose, hurry) => {
                    told.push((message.from, purpose, hurry, message.body))
                }
                MessageKind::Election | MessageKind::Canvass => steps.push(message),
                MessageKind::Ping(deadline) => {
                    self_test.handle_ping(message.from, deadline, effects)
                }
                MessageKind::Pong(lasted) => self_test.handle_pong(now, message.from, lasted),
                MessageKind::AskWait(waited) => {
                    self.message_probe.handle_question(now, message.from, waited)
                }
                MessageKind::AnswerWait => {
                    let Message { from, body, .. } = message;
                    let is_in_transit = groups.is_in_transit(from);
                    self.message_probe.handle_answer(now, from, &body, is_in_transit, &self.job)
                }
                _ => match groups.fetch(message.group, effects) {
                    Some(group) => group.handle_message(message, effects),
                    None => self.unopened.push(message),
                },
            }
        }
        self.bypass_store(told);
        steps.iter().for_each(|it| self.handle_election(it));
        let Self { links, self_test, groups, effects, .. } = self;
        while let Some(probe) = effects.probes.poll(self.config.rank, self.config.layout().size()) {
            groups.active.values_mut().for_each(|group| group.handle_probe(probe, effects));
        }
        let has_changed = links.multipath.take_change();
        if has_changed {
            self.agent.pass_on(now, &self.config, &mut links.multipath);
        }
        let health = links.multipath.health();
        if has_changed {
            groups.activate_held();
        }
        if std::mem::take(&mut self.has_opened) || has_changed {
            let degraded = match self.config.policy.detour {
                Detour::Spread => health.degraded_servers(),
                Detour::Backup | Detour::Relay => BTreeMap::new(),
            };
            effects.unlinked = health.ranks_without_link();
            groups.active.values_mut().for_each(|it| it.set_degraded(&degraded, &effects.unlinked));
        }

        self.has_work = false;
        let mut ended = Vec::new();
        for (&id, group) in &mut groups.active {
            let mut budget =
                links.budget(&self.config, id, effects.orders.demand == Demand::Proven);
            let epoch = group.epoch();
            group.advance(&mut budget, self_test, effects);
            ended.extend((group.epoch() != epoch).then_some((id, group.epoch())));
            self.has_work |= budget.work_bytes == 0;
        }
        ended.into_iter().for_each(|(id, epoch)| effects.cancel(links, id, epoch));
        effects.round_trip = links.multipath.round_trip(now);
        let health = links.multipath.health();
        let running = |rank| !health.exited().contains(&rank);
        let waits = groups.active.values_mut().flat_map(|it| it.waits(now));
        self.message_probe.advance(waits, running, self_test, &self.job, effects);
        self.message_probe.answer(|to| groups.is_in_transit(to), effects);
        if let Some(deadline) = effects.overdue.take() {
            let oldest = links.multipath.oldest_unacknowledged();
            effects.unacknowledged = oldest.filter(|it| now - it.1 > tick(deadline)).map(|it| it.0);
            let server = |rank| self.config.layout().server_of(rank);
            effects.sole_debtor =
                effects.unacknowledged.map(|it| (it, now)).filter(|&(first, _)| {
                    let mut debtors = links.multipath.debtors(now - tick(deadline));
                    debtors.all(|it| server(it) == server(first))
                });
            self_test.start(deadline, running, effects);
        }
        self.advance_views();
        self.groups.pass_on_first_cause(self.self_test.deadline(), &mut self.effects);
        let Self { links, groups, effects, .. } = self;
        self.has_work |= effects.output.garbage.collect();
        groups.compact();
        self.processes.report(effects);
        effects.flush(links);
        effects.orders.measure_demand(now, &self.config, links, &mut effects.output);
    }

    /// The next packet for a rank of this server. Its body may lie outside this rank's heap.
    pub fn poll_local(&mut self) -> Option<(Rank, Packet)> {
        self.links.multipath.poll_local()
    }

    /// Writes the next frame of the interface of this index into `out`, which must hold `frame_bytes +
    /// MAX_OVERHEAD_BYTES`, and returns the endpoint that it is for (this one, if it is for the leaf) and its length.
    pub fn poll_frame(&mut self, now: Time, index: usize, out: &mut [u8]) -> Option<(Rank, usize)> {
        self.poll_outbound(now, index, out).map(|frame| frame.fill(out))
    }

    /// As [`poll_frame`](Self::poll_frame), for a driver that can send a payload from where it lies.
    pub fn poll_outbound(&mut self, now: Time, index: usize, out: &mut [u8]) -> Option<Outbound> {
        if self.is_superseded() {
            return None;
        }
        self.carrier(index).poll_frame(now, out).or_else(|| {
            // The monitors' timers run as they are polled, and their verdicts must not wait.
            self.links.multipath.poll_monitors(now);
            self.effects.flush(&mut self.links);
            None
        })
    }

    /// Whether [`poll_completion`](Self::poll_completion) has anything.
    pub fn has_completions(&self) -> bool {
        !self.effects.completions.is_empty()
    }

    /// The next request that has ended, for a driver that tells its caller at once.
    pub fn poll_completion(&mut self) -> Option<Completion> {
        let (completion, target) = self.next_completion()?;
        if let (Some((group, _)), Err(error)) = (target, &completion.result) {
            self.handle_heard(Heard::of(group, Some(completion.ticket), error));
        }
        Some(completion)
    }

    /// The same for a driver whose caller may hear later or never, and that [says when](Self::handle_heard).
    pub fn poll_unheard(&mut self) -> Option<Completion> {
        let (completion, target) = self.next_completion()?;
        if let Err(error) = &completion.result {
            self.note_unheard(completion.ticket, target, error);
        }
        Some(completion)
    }

    fn next_completion(&mut self) -> Option<(Completion, Option<unheard::Target>)> {
        let completion = self.effects.completions.pop_front()?;
        let target = self.note_completion(&completion);
        self.links
            .multipath
            .carriers_mut()
            .iter_mut()
            .for_each(|it| it.frames_mut().handle_completion(self.effects.now));
        Some((completion, target))
    }

    /// The next thing that observers may care about.
    pub fn poll_event(&mut self) -> Option<(Time, Event)> {
        self.effects.events.take_next()
    }

    /// When to run the loop again if no input comes; in the past if there is work now.
    pub fn next_wake(&self) -> Time {
        let has_news = self.has_opened || self.links.multipath.has_output();
        let Effects { output, orders, returns, now, .. } = &self.effects;
        let Output { messages, compute, .. } = output;
        if self.has_work || has_news || !messages.is_empty() || !orders.is_empty() {
            return Time::ZERO;
        }
        let nic = match self.is_superseded() {
            true => Time::NEVER,
            false => self.links.multipath.next_wake().min(self.self_test.next_wake()),
        };
        let groups = self.groups.active.values().map(|group| group.next_wake());
        let timers =
            [self.processes.next_wake(), self.unconfirmed.next_wake(), self.shrinks.next_wake()];
        groups
            .chain(timers)
            .chain([
                self.views.next_wake(),
                self.early_closes.next_wake(),
                self.canvasses.next_wake(),
            ])
            .chain([self.message_probe.next_wake(), compute.next_wake(), returns.next_wake(*now)])
            .fold(nic, Time::min)
    }

    /// How long input may go unread at no cost, because the link has plenty to send or to receive anyway. A driver
    /// that then takes input in batches saves most of its wake-ups, as a NIC's does by moderating
    /// interrupts.
    pub fn coalesce_interval(&self) -> Duration {
        let awaited_pieces = self.groups.active.values().map(|it| it.awaited_pieces());
        self.links.coalesce_interval(&self.config, awaited_pieces)
    }

    /// Whether this rank may stop without delaying anyone or leaving half a result in a buffer.
    pub fn is_drained(&self) -> bool {
        let has_sent_all = self.effects.output.messages.is_empty()
            && self.links.multipath.is_drained()
            && self.groups.active.values().all(|it| it.has_sent_all());
        (has_sent_all || self.is_superseded()) && !self.is_copying()
    }

    /// Learns that its process is about to end, though it is not [drained](Self::is_drained). What has committed may
    /// be known only to ranks that are leaving, so it goes in the log wherever a peer has yet to be told.
    pub fn handle_leaving(&mut self, now: Time) {
        self.effects.now = now;
        for id in self.links.multipath.owing_streams().map(GroupId) {
            if let Some(group) = self.groups.fetch(id, &mut self.effects) {
                group.log_commits(&mut self.effects);
            }
        }
    }

    /// Whether any communicator [is copying out](Self::is_copying_out).
    pub fn is_copying(&self) -> bool {
        self.groups.active.values().any(|it| it.is_copying_out())
            || !self.effects.returns.is_empty()
    }

    /// The present state, for an operator.
    pub fn snapshot(&self) -> Snapshot {
        self.snapshot_with(|_, called_at| Some(called_at))
    }

    /// The same, by a driver that knows since when the caller has awaited a send or a receive, which
    /// may have been posted long before.
    pub fn snapshot_with(&self, awaited_since: impl Fn(Ticket, Time) -> Option<Time>) -> Snapshot {
        let multipath = &self.links.multipath;
        let mut groups = Vec::from_iter(self.groups.iter().map(|it| GroupSnapshot {
            awaited_peer: it.awaited_peer(&awaited_since),
            ..it.snapshot()
        }));
        groups.sort_by_key(|it| it.group);
        let (health, totals) = (multipath.health(), multipath.counters());
        let unjoined = groups.iter().filter(|it| !it.joined && it.group != GroupId::WORLD);
        let unjoined = unjoined
            .filter_map(|it| Some((it.group, self.groups.get(it.group)?.ranks().collect())));
        self.count_workers(Snapshot {
            unjoined: unjoined.collect(),
            is_ending: self.groups.get(GroupId::WORLD).is_some_and(Group::is_ending),
            groups,
            faulty: health.verdicts().filter(|(verdict, _)| verdict.fault.is_some()).collect(),
            excluded: health.excluded().iter().copied().collect(),
            exited: health.exited().iter().copied().collect(),
            nics: multipath.loads(self.effects.now),
            bytes_relayed: totals.bytes_relayed,
            bytes_duplicated: totals.bytes_duplicated,
            messages_stale: self.effects.output.stale_messages + totals.messages_duplicate,
            ..Snapshot::default()
        })
    }

    /// Whether `rank`'s process has ended, and no other has taken its place.
    pub fn has_exited(&self, rank: Rank) -> bool {
        self.links.multipath.health().exited().contains(&rank)
    }

    /// Whether this rank should be the one to tell people of a communicator's news: it is the lowest
    /// member that runs, and as far from the `culprit` as any.
    pub fn speaks_for(&self, group: GroupId, culprit: Option<FailedRank>) -> bool {
        let nearness = |&rank: &Rank| {
            culprit.map(|it| (it.server == self.config.layout().server_of(rank), it.rank == rank))
        };
        let members = self.groups.get(group).into_iter().flat_map(|it| it.ranks());
        let running = members.filter(|&rank| !self.has_exited(rank));
        // Every rank asks, so the search must not go through all the members.
        let nearby = culprit.map_or(0, |it| self.config.layout().members_of(it.server).len());
        running.take(nearby + 1).min_by_key(nearness) == Some(self.config.rank)
    }

    fn id_of(&self, name: &str, ranks: &[Rank]) -> GroupId {
        GroupId(self.config.key.tag("communicator", &[&encode(&(name, ranks))]) | 1)
    }

    fn is_superseded(&self) -> bool {
        let own = ProcessStage { incarnation: self.config.incarnation, has_exited: false };
        self.processes.stage_of(self.config.rank) > own
    }
}
