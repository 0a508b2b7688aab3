//! Where the communicators meet the multipath layer: their messages go down, and arrivals and verdicts come up.

use std::sync::Arc;
use std::time::Duration;

use graywire_multipath::{Board, Carrier, Multipath, MultipathConfig};
use graywire_nic::{FrameCarrier, Monitoring, RailCarrier, Reachability, Watch};
use graywire_sum::Packing;
use graywire_topology::{EndpointId, NicId};
use graywire_transport::{Heap, RetryWindow};
use graywire_wire::{Rank, Time};

use crate::compressor::Compressor;
use crate::compute::Processor;
use crate::config::{CarrierKind, Config, Detection, Uplinks};
use crate::counters::NicCounters;
use crate::message::{Header, Message, Words};
use crate::names::GroupId;
use crate::neighbours::Neighbours;
use crate::output::Output;
use crate::strain::Strain;

/// Turns are so many times as long on fast links, or each would pay the sockets' system calls for a
/// piece or two. See `journal/bound-by-processors.md`.
const FAST_TURN_FACTOR: usize = 4;
/// The longest nap of a rank whose links have the usual queue target.
const USUAL_NAP: Duration = Duration::from_millis(1);

/// How much may be done in one turn.
pub struct Budget {
    /// Bytes that may be copied or reduced.
    pub work_bytes: usize,
    /// Bytes that may be fed to the network.
    pub network_bytes: usize,
    /// Whether partial sums should spare the processor or the links.
    pub packing: Packing,
    /// Whether the links are so slow that plain pieces are worth compressing.
    pub has_slow_links: bool,
    /// Whether hosts also stall, so that queues are kept long and ranks take long naps.
    pub naps_long: bool,
    /// Whether processors are the limit, so that the local peers must never lack input.
    pub has_fast_links: bool,
    /// Whether this server has lost a link, and those that are left are full.
    pub misses_link: bool,
}

/// One thread's way to the same thread of every other rank.
pub struct Links {
    rank: Rank,
    /// With a carrier for each of the rank's endpoints.
    pub multipath: Multipath<Box<dyn RailCarrier>>,
    /// Whether they have proved to keep up with the processor.
    pub(crate) are_proven: bool,
    /// Each carrier's.
    nics: Box<[NicId]>,
    strain: Strain,
}

impl Config {
    /// The multipath layer of this rank, with a carrier for each of its endpoints. `carry` makes
    /// each from the index of its interface and the part that sends frames.
    pub fn multipath<C: Carrier>(
        &self,
        heap: Arc<dyn Heap>,
        board: Arc<dyn Board>,
        now: Time,
        mut carry: impl FnMut(usize, FrameCarrier) -> C,
    ) -> Multipath<C> {
        let Config { rank, incarnation, key, policy, network, ref map, .. } = *self;
        let monitoring = match (policy.detection, network.fabric) {
            (Detection::Off, _) => Monitoring::Off,
            (Detection::Switch, Some(fabric)) => Monitoring::Counts(fabric, network.link_delay),
            (_, fabric) => {
                let reach =
                    Reachability { cross_rail: network.cross_rail, steered: fabric.is_some() };
                let watch = match (policy.watch_idle_links, network.has_wires) {
                    (true, true) => Watch::Always,
                    (false, true) => Watch::AtWork,
                    (_, false) => Watch::OnLoss,
                };
                Monitoring::Probes(reach, watch)
            }
        };
        let neighbours = map.ranks().members_of(map.ranks().server_of(rank)).len();
        let retries = RetryWindow::new(neighbours as u32, map.ranks().size());
        let carrier = |(index, &endpoint)| {
            let transport = graywire_transport::TransportConfig {
                rank: endpoint,
                incarnation,
                key,
                recovery: policy.transport,
                frame_bytes: network.frame_bytes,
                rate: network.rate,
                round_trip: network.link_delay * 4,
                queue_bytes: network.queue_bytes,
                oversubscribed: match network.uplinks {
                    Uplinks::Oversubscribed(rate) => network.fabric.zip(Some(rate)),
                    Uplinks::Unknown | Uplinks::NonBlocking => None,
                },
                authenticate_data: policy.authenticate_data,
                repath: policy.detection == Detection::Host,
                scale: network.scale,
            };
            let mut frames = FrameCarrier::new(transport, monitoring, map, Arc::clone(&heap), now);
            frames.retry_within(&retries);
            carry(index, frames)
        };
        let carriers = map.endpoints_of(rank).iter().enumerate().map(carrier).collect();
        let settings = MultipathConfig {
            rank,
            incarnation,
            map: Arc::clone(map),
            cross_rail: network.cross_rail,
            striping: policy.striping,
            detour: policy.detour,
            goes_back: policy.transport == graywire_transport::Recovery::GoBackN
                || policy.carrier == CarrierKind::Verbs,
            granularity: network.sizes().granularity,
            batch_time: network.sizes().batch_time,
            window_bytes: network.window_bytes(),
            shed_bytes: Some(network.window_bytes() / 4),
        };
        Multipath::new(&settings, carriers, board)
    }
}

impl Links {
    /// The engine's links, which judge the network. `carry` is as for [`Config::multipath`].
    pub fn new(
        config: &Config,
        heap: Arc<dyn Heap>,
        neighbours: Arc<dyn Neighbours>,
        now: Time,
        carry: impl FnMut(usize, FrameCarrier) -> Box<dyn RailCarrier>,
    ) -> Self {
        let multipath = config.multipath(heap, neighbours, now, carry);
        Self::over(multipath, config, false)
    }

    /// A worker's links, which judge nothing and follow the engine's.
    pub(crate) fn following(
        config: &Config,
        heap: Arc<dyn Heap>,
        board: Arc<dyn Board>,
        now: Time,
    ) -> Self {
        let carry =
            |_, frames: FrameCarrier| Box::new(frames.unmonitored()) as Box<dyn RailCarrier>;
        let multipath = config.multipath(heap, board, now, carry).following();
        // Calls are dealt to workers only on fast links, unless those are emulated.
        Self::over(multipath, config, config.network.rate.is_none())
    }

    fn over(multipath: Multipath<Box<dyn RailCarrier>>, config: &Config, are_proven: bool) -> Self {
        let Config { rank, ref map, .. } = *config;
        let nics = map.endpoints_of(rank).iter().map(|&it| map.nic_of(it)).collect();
        Self { rank, multipath, are_proven, nics, strain: Strain::default() }
    }

    /// An output whose sums and copies the processor does, in `heap`. All the carriers then use the
    /// digests that it makes of their pieces.
    pub fn output(
        &mut self,
        heap: Arc<dyn Heap>,
        neighbours: Option<Arc<dyn Neighbours>>,
    ) -> Output {
        let mut all = self.multipath.carriers_mut().iter_mut().map(|it| it.frames_mut().digests());
        let digests = all.next().cloned();
        digests.iter().for_each(|first| all.by_ref().for_each(|it| *it = first.clone()));
        let compressor = Compressor(Arc::clone(&heap));
        let compute = Box::new(Processor::new(heap, neighbours).preparing(digests));
        Output { compute, compressor, ..Output::default() }
    }

    /// How much a communicator may do in this turn. `are_fast` says whether the links have proved so.
    pub fn budget(&self, config: &Config, group: GroupId, are_fast: bool) -> Budget {
        let (health, homes) = (self.multipath.health(), config.map.homes_of(self.rank));
        // A rank has one window for each of its links. One with no link needs two, as its messages wait
        // behind other ranks' own.
        let windows = match homes.iter().filter(|&&nic| health.is_in_service(nic)).count() {
            0 => 2,
            links => links,
        };
        let sizes = config.network.sizes();
        let undelivered_bytes = self.multipath.undelivered_bytes(group.0);
        let has_fast_links = are_fast || !config.network.has_wires;
        let has_slow_links =
            sizes.processor_bound && self.strain.is_lasting() && self.strain.is_slow();
        let factor = if has_fast_links { FAST_TURN_FACTOR } else { 1 };
        Budget {
            has_fast_links,
            has_slow_links,
            naps_long: has_slow_links
                && self.multipath.carriers().iter().any(|it| it.batch_interval() > USUAL_NAP),
            misses_link: self.strain.is_lasting()
                && self.nics.iter().any(|&nic| !health.is_in_service(nic)),
            work_bytes: factor * sizes.turn_bytes,
            network_bytes: (windows * sizes.window_bytes).saturating_sub(undelivered_bytes),
            // Packing is worth its processor time only if the links may be the limit.
            packing: match (self.may_be_full() && self.is_link_bound(), has_fast_links) {
                (true, _) => Packing::Tight,
                (false, false) => Packing::Quick,
                (false, true) => Packing::Plain,
            },
        }
    }

    /// How long input may go unread at no cost, because the link has plenty to send or to receive
    /// anyway. Each communicator's oldest call has one of the counts of `awaited_pieces`.
    pub fn coalesce_interval(
        &self,
        config: &Config,
        mut awaited_pieces: impl Iterator<Item = usize>,
    ) -> Duration {
        if !self.may_be_full() {
            return Duration::ZERO;
        }
        let (sizes, map) = (config.network.sizes(), &config.map);
        let is_busy = self.multipath.exceeds(2 * sizes.piece_bytes)
            || sizes.processor_bound
                && awaited_pieces.any(|it| it * sizes.piece_bytes > sizes.window_bytes);
        let carriers = map.endpoints_of(self.rank).iter().zip(self.multipath.carriers());
        let in_use = carriers
            .filter(|&(&it, _)| is_busy && map.homes_of(self.rank).contains(&map.nic_of(it)));
        in_use.map(|(_, carrier)| carrier.batch_interval()).min().unwrap_or_default()
    }

    fn may_be_full(&self) -> bool {
        !self.are_proven || self.strain.is_lasting()
    }

    pub(crate) fn is_link_bound(&self) -> bool {
        // A link that has been left for others sends nothing, and so keeps the last queue that it saw.
        let is_used = |nic| self.nics.len() == 1 || self.multipath.health().is_in_service(nic);
        let mut each = self.multipath.carriers().iter().zip(&self.nics);
        each.any(|(carrier, &nic)| carrier.is_link_bound() && is_used(nic))
    }

    /// Acts on all that has arrived, up to the next message.
    pub fn receive(&mut self, now: Time) -> Option<Message> {
        self.multipath.poll_received_from(now).map(Message::decode)
    }

    /// Sends what the communicators have written.
    pub fn send(&mut self, now: Time, output: &mut Output) {
        if let bytes @ 1.. = std::mem::take(&mut output.fed_bytes) {
            self.strain.note(bytes, self.is_link_bound());
        }
        for outgoing in output.messages.drain(..) {
            self.multipath.send(now, outgoing.class, outgoing.message);
        }
        self.strain.handle_turn(now, self.multipath.exceeds(0));
    }

    /// Drops what has been sent in a communicator's epochs before `epoch`, unless it `outlasts` them.
    pub fn cancel(&mut self, group: GroupId, epoch: u32, outlasts: fn(Words) -> bool) {
        self.multipath.cancel(group.0, |header| {
            let header = Header::decode(*header);
            header.epoch < epoch && !outlasts(header.words)
        });
    }

    /// Learns when the replacement that has these `endpoints` started. A store that has gone back to a backup gives
    /// incarnations out again, so only that keeps a recording of one restart out of the next.
    pub fn handle_start(&mut self, endpoints: &[EndpointId], started: Time) {
        for carrier in self.multipath.carriers_mut() {
            endpoints.iter().for_each(|&it| carrier.set_salt(it, started.0));
        }
    }

    /// Learns that `rank`'s process has ended, and which has taken its place, if any.
    pub fn handle_exit(&mut self, now: Time, rank: Rank, successor: Option<u32>) {
        match successor {
            Some(incarnation) => self.multipath.handle_replacement(now, rank, incarnation),
            None => self.multipath.handle_exit(now, rank),
        }
    }

    /// The counters of each of its NICs.
    pub fn counters(&self) -> Vec<NicCounters> {
        NicCounters::of_each(self.multipath.carriers().iter().map(|it| &**it))
    }
}
