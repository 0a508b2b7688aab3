//! Two ports and the link between them, in virtual time.

use std::collections::BTreeMap;

use graywire_agent::{
    Address, Colouring, Counts, Device, Evidence, Port, PortConfig, Query, Response, Sent, Speed,
    TICK,
};
use graywire_wire::{Direction, LinkFault};

/// The model's step, in microseconds.
const STEP_US: u64 = 250;
const STEPS_A_MS: u64 = 1000 / STEP_US;

#[derive(Clone, Debug)]
pub enum Frame {
    Probes(u32),
    /// They arrive as `Probes`.
    FullProbes(u32),
    Traffic(u32, Option<u8>),
    Query(Query),
    Routed(Query),
    Response(Response),
}

/// One end, and the direction in which it sends.
#[derive(Default)]
pub struct Nic {
    pub has_colours: bool,
    pub is_down: bool,
    /// Whether there is another way to the far end.
    pub can_route: bool,
    pub loss: f64,
    /// Loss of traffic and of full-size probes.
    pub large_loss: f64,
    /// Loss that spares probes and messages.
    pub traffic_loss: f64,
    /// If 0.5% is lost in evenly spaced runs of 8, the frames that have been sent since one began.
    pub since_run: Option<u32>,
    pub frames_per_ms: u32,
    /// How long traffic waits in the queue, between being marked and being sent.
    pub queue_ms: u64,
    /// Traffic may be overtaken for up to this long.
    pub disorder_ms: u64,
    /// All traffic is overtaken for this long besides.
    pub backlog_ms: u64,
    /// Whether its interface counts 8 arriving frames of traffic as one, as after GRO.
    pub counts_buffers: bool,
    /// The share of arriving traffic that finds its ring full.
    pub overflow: f64,
    pub speed: Speed,
    /// Probes beyond this in one burst are lost.
    pub burst_bytes: Option<u32>,
    pub probes_sent: u64,
    pub colouring: Colouring,
    pub sent: Sent,
    /// The step until which all that it sends is held up.
    stalled_until: u64,
    received: Counts,
    outbox: Vec<Frame>,
}

pub struct End {
    pub port: Port,
    pub nic: Nic,
    pub is_running: bool,
    pub submitted: Option<LinkFault>,
    /// In place of the link's.
    pub config: Option<PortConfig>,
    /// How often it has found the link lossy.
    pub verdicts: u32,
    pub phase: u64,
}

pub struct Link {
    pub ends: [End; 2],
    pub config: PortConfig,
    pub delay_us: u64,
    /// Every message that has crossed to end 0, if wanted.
    pub recording: Option<Vec<Frame>>,
    /// The ports of another link between the same two agents.
    siblings: Option<[Port; 2]>,
    step: u64,
    /// By step: the sending end, the frame, and whether it has left the queue.
    pending: BTreeMap<u64, Vec<(usize, Frame, bool)>>,
    random: fastrand::Rng,
}

impl Link {
    pub fn new(seed: u64, has_colours: bool, frames_per_ms: u32) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let ends = [(); 2].map(|()| {
            // The counts are about to wrap.
            let sent = Sent { frames: u32::MAX - 9000, ..Sent::default() };
            let nic = Nic { has_colours, frames_per_ms, sent, ..Nic::default() };
            let port = Port::new(Address { agent: random.u32(..), port: random.u32(..) });
            let phase = random.u64(..1000);
            End { port, nic, is_running: true, submitted: None, config: None, verdicts: 0, phase }
        });
        let (config, pending) = (PortConfig::new(PortConfig::PROBES_PER_S), BTreeMap::new());
        Self {
            ends,
            config,
            delay_us: 250,
            recording: None,
            siblings: None,
            step: 0,
            pending,
            random,
        }
    }

    /// Two links between the same two agents.
    pub fn pair(seed: u64) -> [Self; 2] {
        [0, 1].map(|port| {
            let mut link = Self::new(2 * seed + u64::from(port), true, 0);
            for (end, agent) in link.ends.iter_mut().zip(1..) {
                end.port = Port::new(Address { agent, port });
            }
            link
        })
    }

    /// Runs a pair for `ms`, and says which of its links had a verdict at either end.
    pub fn run_pair(links: &mut [Self; 2], ms: u64) -> [bool; 2] {
        let mut has_failed = [false; 2];
        for at in (0..ms * STEPS_A_MS).flat_map(|_| 0..2) {
            links[at].siblings = Some(links[1 - at].ends.each_ref().map(|it| it.port));
            links[at].advance();
            has_failed[at] |= links[at].verdict(0).or(links[at].verdict(1)).is_some();
        }
        has_failed
    }

    pub fn stall(&mut self, end: usize, ms: u64) {
        self.ends[end].nic.stalled_until = self.step + ms * STEPS_A_MS;
    }

    pub fn restart(&mut self, end: usize) {
        let address = Address { agent: self.random.u32(..), port: self.random.u32(..) };
        let End { port, nic, is_running, .. } = &mut self.ends[end];
        let was_silent = port.is_silent();
        (*port, *is_running, nic.colouring) = (Port::new(address), true, Colouring::default());
        if was_silent {
            port.recall_silence(Direction::Both, &self.config);
        }
        (nic.received.probes, nic.received.colours, nic.sent.colours) = (0, None, None);
    }

    pub fn verdict(&self, end: usize) -> Option<(LinkFault, Evidence)> {
        self.ends[end].port.verdict()
    }

    /// Runs for at most `ms`, and returns how many passed before `is_done`.
    pub fn until(&mut self, ms: u64, is_done: impl Fn(&Self) -> bool) -> Option<u64> {
        let steps = (0..ms * STEPS_A_MS).find(|_| {
            self.advance();
            is_done(self)
        });
        steps.map(|steps| steps / STEPS_A_MS)
    }

    #[track_caller]
    pub fn stays_fit(&mut self, ms: u64) {
        let when = self.until(ms, |it| it.verdict(0).or(it.verdict(1)).is_some());
        assert_eq!(when, None, "{:?} {:?}", self.verdict(0), self.verdict(1));
    }

    fn advance(&mut self) {
        self.step += 1;
        for (from, frame, has_left) in self.pending.remove(&self.step).unwrap_or_default() {
            match has_left {
                true => self.deliver(1 - from, frame),
                false => self.transmit(from, frame),
            }
        }
        for from in 0..2 {
            let End { port, nic, submitted, is_running, phase, config, .. } = &mut self.ends[from];
            if *is_running && (self.step + *phase).is_multiple_of(TICK.as_micros() as u64 / STEP_US)
            {
                let ports =
                    std::iter::once(&*port).chain(self.siblings.as_ref().map(|it| &it[from]));
                port.tick(nic, port.liveness(ports), *submitted, &config.unwrap_or(self.config));
            }
            if nic.frames_per_ms > 0 {
                let frame =
                    Frame::Traffic(nic.frames_per_ms / STEPS_A_MS as u32, nic.colouring.mark);
                let leaves_at = self.step + 1 + nic.queue_ms * STEPS_A_MS;
                self.pending.entry(leaves_at).or_default().push((from, frame, false));
            }
            for frame in std::mem::take(&mut nic.outbox) {
                self.transmit(from, frame);
            }
        }
    }

    /// How many of `count` frames are spared, each by itself.
    fn spared(&mut self, count: u32, loss: f64) -> u32 {
        let (mut place, mut lost) = (0.0, 0);
        while loss > 0.0 && lost < count {
            place += ((1.0 - self.random.f64()).ln() / (1.0 - loss).ln()).floor() + 1.0;
            if place > f64::from(count) {
                break;
            }
            lost += 1;
        }
        count - lost
    }

    fn transmit(&mut self, from: usize, frame: Frame) {
        let nic = &mut self.ends[from].nic;
        let stall = nic.stalled_until.saturating_sub(self.step);
        let (loss, mut steps) = (nic.loss, stall + self.delay_us / STEP_US);
        let frame = match frame {
            Frame::Probes(count) => {
                let count = nic.between_runs(count);
                Frame::Probes(self.spared(count, loss))
            }
            Frame::FullProbes(count) => {
                let loss = loss.max(nic.large_loss);
                Frame::Probes(self.spared(count, loss))
            }
            Frame::Traffic(count, colour) => {
                nic.sent.frames = nic.sent.frames.wrapping_add(count);
                if let Some(colour) = colour {
                    nic.sent.colours.get_or_insert_default()[usize::from(colour)] += count;
                }
                steps +=
                    nic.backlog_ms * STEPS_A_MS + self.random.u64(..=nic.disorder_ms * STEPS_A_MS);
                let loss = loss.max(nic.traffic_loss).max(nic.large_loss);
                let count = nic.between_runs(count);
                Frame::Traffic(self.spared(count, loss), colour)
            }
            Frame::Routed(_) => frame,
            _ if self.spared(1, loss) == 0 => return,
            _ => frame,
        };
        self.pending.entry(self.step + steps).or_default().push((from, frame, true));
    }

    pub fn deliver(&mut self, to: usize, frame: Frame) {
        if let (0, Some(all), Frame::Query(_) | Frame::Response(_)) =
            (to, &mut self.recording, &frame)
        {
            all.push(frame.clone());
        }
        let admitted = match frame {
            Frame::Traffic(count, _) => self.spared(count, self.ends[to].nic.overflow),
            Frame::Probes(count) | Frame::FullProbes(count) => count,
            Frame::Routed(_) => 0,
            _ => 1,
        };
        let End { port, nic, submitted, is_running, config, verdicts, .. } = &mut self.ends[to];
        let is_merged = nic.counts_buffers && matches!(frame, Frame::Traffic(..));
        nic.received.frames += if is_merged { admitted.div_ceil(8) } else { admitted };
        match frame {
            Frame::Probes(count) | Frame::FullProbes(count) => nic.received.probes += count,
            Frame::Traffic(count, colour) => {
                nic.received.discards += count - admitted;
                if let Some(colour) = colour {
                    nic.received.colours.get_or_insert_default()[usize::from(colour)] += admitted;
                }
            }
            _ if !*is_running => {}
            Frame::Query(query) => {
                let response = port.handle_query(nic, &query);
                nic.sent.frames = nic.sent.frames.wrapping_add(response.is_some().into());
                nic.outbox.extend(response.map(Frame::Response));
            }
            Frame::Routed(query) => _ = port.handle_routed_query(&query),
            Frame::Response(response) => {
                let config = config.unwrap_or(self.config);
                let round = port.handle_response(nic, &response, *submitted, &config);
                *verdicts += u32::from(round.is_some_and(|it| it.has_condemned));
            }
        }
    }
}

impl Nic {
    /// How many of the next `count` frames fall in no run of losses.
    fn between_runs(&mut self, count: u32) -> u32 {
        let Some(since) = &mut self.since_run else { return count };
        let lost_in = |frames: u32| frames / 1600 * 8 + (frames % 1600).min(8);
        let before = std::mem::replace(since, *since + count);
        count - (lost_in(*since) - lost_in(before))
    }
}

impl Device for Nic {
    fn sent(&mut self, wants_frames: bool) -> Option<Sent> {
        let colours = self.has_colours.then(|| self.sent.colours.unwrap_or_default());
        Some(Sent { colours, frames: if wants_frames { self.sent.frames } else { 0 }, ..self.sent })
    }

    fn received(&mut self) -> Option<Counts> {
        let colours = self.has_colours.then(|| self.received.colours.unwrap_or_default());
        Some(Counts { colours, ..self.received })
    }

    fn send_probes(&mut self, count: u32, full_every: u32, _: u16) -> u32 {
        self.sent.frames = self.sent.frames.wrapping_add(count);
        self.probes_sent += u64::from(count);
        let each = 84 + 1500 / full_every;
        let (taken, count) = (count, count.min(self.burst_bytes.map_or(count, |it| it / each)));
        let full = if self.large_loss > 0.0 { count / full_every } else { 0 };
        self.outbox.push(Frame::Probes(count - full));
        self.outbox.extend((full > 0).then_some(Frame::FullProbes(full)));
        taken
    }

    fn send_query(&mut self, query: Query) -> bool {
        self.sent.frames = self.sent.frames.wrapping_add(1);
        self.outbox.push(Frame::Query(query));
        true
    }

    fn route_query(&mut self, query: Query) {
        self.outbox.extend(self.can_route.then_some(Frame::Routed(query)));
    }

    fn set_colouring(&mut self, colouring: Colouring) {
        self.colouring = colouring;
    }

    fn overruns(&self) -> u8 {
        self.received.discards as u8
    }

    fn wants_card(&self) -> bool {
        false
    }

    fn has_carrier(&self) -> bool {
        !self.is_down
    }

    fn mtu(&self) -> u16 {
        1500
    }

    fn only_to(&self) -> Option<[u8; 6]> {
        None
    }

    fn speed(&self) -> Speed {
        self.speed
    }
}
