//! A job of engines on a perfect network, in virtual time. Links and switches are the simulator's
//! business; this is for what callers see.

use std::any::Any;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::outcome::Instance;
use graywire_engine::*;
use graywire_plan::{Collective, Layout};
use graywire_sum::{Dtype, Op, SumMode};
use graywire_wire::{FrameKind, Key, Rank, Time};

use crate::crew::Hand;
use crate::probes::{self, Revocable};

pub const DEADLINE: Duration = Duration::from_secs(2);
const WIRE: Duration = Duration::from_micros(100);
const STORE: Duration = Duration::from_millis(2);
const QUEUE_FRAMES: usize = 1000;

thread_local! {
    static IS_LIKE_ETCD: Cell<bool> = const { Cell::new(false) };
    static PLANS_SMALL_CALLS: Cell<bool> = const { Cell::new(false) };
}

/// Runs a test with small calls that are carried, as they are by default, and again with them [`planned`].
pub fn on_both_paths<T>(test: impl Fn() -> T) -> [T; 2] {
    [test(), planned(test)]
}

/// Runs a test whose calls have plans, as large ones do.
pub fn planned<T>(test: impl FnOnce() -> T) -> T {
    PLANS_SMALL_CALLS.set(true);
    let result = test();
    PLANS_SMALL_CALLS.set(false);
    result
}

/// Runs a test whose jobs have a store that can be no arbiter.
pub fn like_etcd<T>(test: impl FnOnce() -> T) -> T {
    IS_LIKE_ETCD.set(true);
    let result = test();
    IS_LIKE_ETCD.set(false);
    result
}

pub enum Input {
    /// For the interface of this index.
    Frame(usize, Vec<u8>),
    Local(Rank, Packet),
    /// For the worker of this index.
    Worker(usize, Box<Input>),
}

struct Process {
    engine: Engine,
    crew: Vec<Hand>,
    inbox: VecDeque<(Time, Input)>,
    /// When it will have read the frames in its inbox, if that takes time.
    reads_until: Time,
    entries_read: usize,
    wake: Time,
    paused: bool,
    view: ViewId,
}

pub struct Job {
    pub now: Time,
    pub config: Config,
    processes: Vec<Option<Process>>,
    /// How many processes each rank has had.
    pub incarnations: Vec<u32>,
    /// Those of each rank's last process to have ended.
    pub last_votes: BTreeMap<Rank, Votes>,
    /// Whether an exit shows no votes at all, as if a process could have kept them to itself.
    pub hides_votes: bool,
    /// Whether replacements are on other machines, with no word that their predecessors have ended.
    pub replaces_blindly: bool,
    /// Whether the test says for itself when a caller hears of an error.
    pub hears_late: bool,
    /// Every view that any process has had, by its number.
    views: BTreeMap<ViewId, u64>,
    log: Vec<(Time, Append)>,
    /// Writes asked of the store, repeats included.
    pub appends: usize,
    /// The store's present process, unless it is like etcd.
    pub store_instance: Option<Instance>,
    /// Loses every write to the store.
    pub store_is_down: bool,
    /// Loses these ranks' writes.
    pub storeless: BTreeSet<Rank>,
    /// The writes that have been lost in either way, and whose they were.
    pub lost_appends: Vec<(Rank, Append)>,
    /// Ranks that read the log this much later than the rest.
    pub lagging: BTreeMap<Rank, Duration>,
    /// Ranks that get no frame.
    pub deaf: BTreeSet<Rank>,
    /// Links that lose everything.
    pub dead_links: BTreeSet<Rank>,
    /// Loses every frame between two rails.
    pub rails_are_separate: bool,
    /// How many frames of payload have been sent by or to each link.
    pub payload_frames: BTreeMap<Rank, usize>,
    /// How many frames of any kind have been sent to each rank.
    pub frames_to: BTreeMap<Rank, usize>,
    /// The frames that have been sent to these ranks.
    pub recordings: BTreeMap<Rank, Vec<Vec<u8>>>,
    /// How long these ranks take to read a frame. Each loses those that would wait behind [`QUEUE_FRAMES`] others.
    pub reading_time: BTreeMap<Rank, Duration>,
    /// Loses the messages within a server, from and to these ranks.
    pub muted: BTreeSet<(Rank, Rank)>,
    /// Loses every frame from and to these links.
    pub cut: BTreeSet<(Rank, Rank)>,
    /// How many each rank has.
    pub workers: usize,
    /// The workers that take no turn, each with its rank.
    pub stuck: BTreeSet<(Rank, usize)>,
    pub events: Vec<(Rank, Event)>,
    /// The most calls to the allocator that one turn has made.
    pub busiest_turn: u64,
    /// How many turns each rank has had.
    pub turns: BTreeMap<Rank, usize>,
    completions: BTreeMap<(Rank, Ticket), Ended>,
}

pub struct Ended {
    pub at: Time,
    pub result: Result<Done, Error>,
    pub output: Vec<i32>,
}

pub struct Pair {
    /// `None` if the output is the input too.
    input: Option<Vec<u8>>,
    output: Vec<u8>,
}

impl Buffers for Pair {
    fn input(&self) -> &[u8] {
        self.input.as_ref().unwrap_or(&self.output)
    }
    fn output(&mut self) -> &mut [u8] {
        &mut self.output
    }
}

pub fn buffers(input: &[i32], output_elements: usize) -> Box<Pair> {
    let input = input.iter().flat_map(|value| value.to_le_bytes()).collect();
    Box::new(Pair { input: Some(input), output: vec![0; 4 * output_elements] })
}

pub fn in_place(input: &[i32]) -> Box<Pair> {
    Box::new(Pair { output: buffers(input, 0).input.unwrap(), input: None })
}

/// Takes no memory until it is written to.
pub fn zeros(input_bytes: usize) -> Box<Pair> {
    Box::new(Pair { input: Some(vec![0; input_bytes]), output: Vec::new() })
}

pub fn call(collective: Collective, elements: usize) -> Call {
    Call { collective, elements, dtype: Dtype::I32, op: Op::Sum, sum: SumMode::Exact, step: None }
}

impl Job {
    /// A job whose ranks have all joined.
    pub fn new(servers: u32, nics: u32) -> Self {
        Self::with(servers, nics, |_| {})
    }

    /// The same, of callers that repeat only the calls that failed.
    pub fn retrying_in_place(servers: u32, nics: u32) -> Self {
        Self::adjusted(servers, nics, |job| job.config.retry_in_place = true)
    }

    /// The same on another network.
    pub fn with(servers: u32, nics: u32, change: impl FnOnce(&mut Network)) -> Self {
        Self::adjusted(servers, nics, |job| change(&mut job.config.network))
    }

    /// The same, once `adjust` has changed what they start with.
    pub fn adjusted(servers: u32, nics: u32, adjust: impl FnOnce(&mut Self)) -> Self {
        let config = Config {
            rank: 0,
            incarnation: 0,
            ended_from: 0,
            unannounced: Vec::new(),
            predecessors_stopped: false,
            retry_in_place: false,
            map: Arc::new(NicMap::one_each(Arc::new(Layout::uniform(servers, nics, 32)))),
            key: Key([7; 16]),
            policy: Policy { detection: Detection::Off, ..Policy::default() },
            network: Network {
                fabric: None,
                rate: None,
                link_delay: WIRE / 2,
                frame_bytes: 4096,
                queue_bytes: 1 << 20,
                cross_rail: true,
                uplinks: graywire_engine::Uplinks::NonBlocking,
                has_wires: true,
                scale: Default::default(),
            },
        };
        let mut job = Self {
            now: Time(1),
            config,
            processes: (0..servers * nics).map(|_| None).collect(),
            incarnations: vec![0; (servers * nics) as usize],
            last_votes: BTreeMap::new(),
            hides_votes: false,
            replaces_blindly: false,
            hears_late: false,
            views: BTreeMap::new(),
            log: Vec::new(),
            appends: 0,
            store_instance: (!IS_LIKE_ETCD.get()).then_some(Instance::MIN),
            store_is_down: false,
            storeless: BTreeSet::new(),
            lost_appends: Vec::new(),
            lagging: BTreeMap::new(),
            deaf: BTreeSet::new(),
            dead_links: BTreeSet::new(),
            rails_are_separate: false,
            payload_frames: BTreeMap::new(),
            frames_to: BTreeMap::new(),
            recordings: BTreeMap::new(),
            reading_time: BTreeMap::new(),
            muted: BTreeSet::new(),
            cut: BTreeSet::new(),
            workers: 0,
            stuck: BTreeSet::new(),
            events: Vec::new(),
            busiest_turn: 0,
            turns: BTreeMap::new(),
            completions: BTreeMap::new(),
        };
        adjust(&mut job);
        job.ranks().into_iter().for_each(|rank| job.start(rank));
        job.join(GroupId::WORLD, &job.ranks());
        job
    }

    pub fn ranks(&self) -> Vec<Rank> {
        (0..self.config.layout().size()).collect()
    }

    pub fn start(&mut self, rank: Rank) {
        let incarnation = self.incarnations[rank as usize];
        self.incarnations[rank as usize] += 1;
        let ended_from = if self.replaces_blindly { incarnation } else { 0 };
        let config = Config { rank, incarnation, ended_from, ..self.config.clone() };
        let mut engine = Engine::new(config, Arc::new(PrivateHeap), Arc::new(Revocable), self.now);
        engine.plan_small_calls(PLANS_SMALL_CALLS.get());
        let hire = |_| {
            let worker = engine.add_worker(Arc::new(PrivateHeap), self.now).unwrap();
            Hand { worker, orders: VecDeque::new(), inbox: VecDeque::new() }
        };
        let (crew, inbox) = ((0..self.workers).map(hire).collect(), VecDeque::new());
        self.processes[rank as usize] = Some(Process {
            view: engine.view_id(),
            engine,
            crew,
            inbox,
            reads_until: self.now,
            entries_read: 0,
            wake: self.now,
            paused: false,
        });
    }

    /// Starts a process with its predecessor's incarnation, as a store that has lost that one may let it.
    pub fn start_with_the_last_incarnation(&mut self, rank: Rank) {
        self.incarnations[rank as usize] -= 1;
        self.start(rank);
    }

    /// Ends a process, as seen by its server and by one rank of the next.
    pub fn kill(&mut self, rank: Rank) {
        self.end(rank, false);
    }

    /// The same, as seen by every rank.
    pub fn kill_in_sight_of_all(&mut self, rank: Rank) {
        self.kill(rank);
        self.ranks().into_iter().for_each(|other| self.show_exit(rank, other, false));
    }

    /// Lets the `observer`, if it runs, see the exit of the rank's last process.
    pub fn show_exit(&mut self, rank: Rank, observer: Rank, is_orderly: bool) {
        let (now, process) = (self.now, (rank, self.incarnations[rank as usize] - 1));
        let votes = if self.hides_votes { Votes::default() } else { self.last_votes[&rank] };
        if self.processes[observer as usize].is_some() {
            self.engine(observer).handle_exit_with(now, process, is_orderly, Some(votes));
        }
    }

    /// Ends a process, and nobody sees it.
    pub fn power_off(&mut self, rank: Rank) {
        let process = self.processes[rank as usize].take();
        self.last_votes.extend(process.map(|it| (rank, it.engine.votes())));
    }

    /// The same for one that says goodbye.
    pub fn close(&mut self, rank: Rank) {
        self.end(rank, true);
    }

    fn end(&mut self, rank: Rank, is_orderly: bool) {
        self.power_off(rank);
        let layout = Arc::clone(self.config.layout());
        let server = layout.server_of(rank);
        let monitor_peer = layout.members_of((server + 1) % layout.servers())[0];
        for &target in layout.members_of(server).iter().chain([&monitor_peer]) {
            self.show_exit(rank, target, is_orderly);
        }
    }

    /// The store comes back with none of its entries, and returns them.
    pub fn wipe_store(&mut self) -> Vec<Append> {
        self.processes.iter_mut().flatten().for_each(|process| process.entries_read = 0);
        self.store_instance = self.store_instance.map(|it| it.saturating_add(1));
        self.log.drain(..).map(|(_, append)| append).collect()
    }

    /// Appends these entries, but for those whose keys are taken.
    pub fn write(&mut self, appends: impl IntoIterator<Item = Append>) {
        for append in appends {
            if self.log.iter().all(|(_, entry)| entry.key != append.key) {
                self.log.push((self.now + STORE, append));
            }
        }
    }

    pub fn has_logged(&self, name: &str) -> bool {
        self.log.iter().any(|(_, entry)| entry.key.ends_with(name))
    }

    pub fn set_paused(&mut self, rank: Rank, paused: bool) {
        self.process(rank).paused = paused;
    }

    pub fn engine(&mut self, rank: Rank) -> &mut Engine {
        let process = self.process(rank);
        process.wake = Time::ZERO;
        &mut process.engine
    }

    pub fn worker(&mut self, rank: Rank, index: usize) -> &mut Worker {
        &mut self.process(rank).crew[index].worker
    }

    pub fn submit(&mut self, rank: Rank, group: GroupId, request: Request) -> (Rank, Ticket) {
        let now = self.now;
        (rank, self.engine(rank).submit(now, group, request, DEADLINE))
    }

    /// Starts an all-reduce in the world of `elements` copies of the rank's number.
    pub fn all_reduce(&mut self, rank: Rank, elements: usize) -> (Rank, Ticket) {
        let buffers = buffers(&vec![rank as i32; elements], elements);
        self.submit(
            rank,
            GroupId::WORLD,
            Request::Collective(call(Collective::AllReduce, elements), buffers),
        )
    }

    pub fn join(&mut self, group: GroupId, ranks: &[Rank]) {
        let tickets: Vec<_> =
            ranks.iter().map(|&rank| self.submit(rank, group, Request::Join)).collect();
        for ticket in tickets {
            self.wait(ticket).result.unwrap();
        }
    }

    /// Joins, and then has all give one step if there is a replacement among them.
    pub fn admit(&mut self, group: GroupId, ranks: &[Rank]) {
        self.join(group, ranks);
        self.give_step(group, ranks);
    }

    /// What callers must do once a replacement has joined.
    #[track_caller]
    pub fn give_step(&mut self, group: GroupId, ranks: &[Rank]) {
        if self.engine(ranks[0]).must_resync(group) {
            assert!(self.incarnations.iter().any(|&it| it > 1), "nobody has been replaced");
            let resync = |&rank| self.submit(rank, group, Request::ResyncAt(0));
            for ticket in Vec::from_iter(ranks.iter().map(resync)) {
                self.wait(ticket).result.unwrap();
            }
        }
    }

    pub fn wait(&mut self, ticket: (Rank, Ticket)) -> Ended {
        let limit = self.now + DEADLINE;
        loop {
            if let Some(ended) = self.completions.remove(&ticket) {
                return ended;
            }
            assert!(self.step(limit), "{ticket:?} outlived its deadline");
        }
    }

    /// Drops the results that a rank has not taken, since its next process has the same tickets.
    pub fn forget_results(&mut self, rank: Rank) {
        self.completions.retain(|it, _| it.0 != rank);
    }

    pub fn has_ended(&self, ticket: (Rank, Ticket)) -> bool {
        self.completions.contains_key(&ticket)
    }

    pub fn run_for(&mut self, span: Duration) {
        let limit = self.now + span;
        while self.step(limit) {}
        self.now = limit;
    }

    fn process(&mut self, rank: Rank) -> &mut Process {
        self.processes[rank as usize].as_mut().unwrap()
    }

    fn lag(&self, rank: Rank) -> Duration {
        self.lagging.get(&rank).copied().unwrap_or_default()
    }

    fn due(&self, rank: Rank) -> Time {
        let Some(process) =
            self.processes[rank as usize].as_ref().filter(|process| !process.paused)
        else {
            return Time::NEVER;
        };
        let inputs = [
            process.inbox.front().map(|input| input.0),
            self.log.get(process.entries_read).map(|entry| entry.0 + self.lag(rank)),
        ];
        inputs.into_iter().flatten().fold(process.wake, Time::min)
    }

    /// Runs every process that is due next, unless that is after `limit`.
    fn step(&mut self, limit: Time) -> bool {
        let ranks = 0..self.config.layout().size();
        let next = ranks.clone().map(|rank| self.due(rank)).min().unwrap();
        if next > limit {
            return false;
        }
        self.now = self.now.max(next);
        for rank in ranks {
            if self.due(rank) <= self.now {
                let before = probes::allocator_calls();
                self.turn(rank);
                *self.turns.entry(rank).or_default() += 1;
                self.busiest_turn = self.busiest_turn.max(probes::allocator_calls() - before);
            }
        }
        true
    }

    fn turn(&mut self, rank: Rank) {
        let (now, mut process) = (self.now, self.processes[rank as usize].take().unwrap());
        let engine = &mut process.engine;
        while let Some((_, input)) = process.inbox.pop_front_if(|input| input.0 <= now) {
            match input {
                Input::Frame(index, frame) => engine.carrier(index).handle_frame(now, &frame),
                Input::Local(from, message) => engine.handle_local(now, from, message),
                Input::Worker(index, input) => process.crew[index].inbox.push_back(*input),
            }
        }
        self.store_instance.into_iter().for_each(|it| engine.handle_store_instance(it));
        let unread = self.log[process.entries_read..].iter();
        for (_, entry) in unread.take_while(|entry| entry.0 + self.lag(rank) <= now) {
            engine.handle_entry(now, &entry.value);
            process.entries_read += 1;
        }
        engine.advance(now);
        if std::mem::replace(&mut process.view, engine.view_id()) != process.view {
            let digest = engine.view_digest();
            let first = *self.views.entry(process.view).or_insert(digest);
            // Exits that lie about their votes can hide a view that was chosen.
            assert!(first == digest || self.hides_votes, "two views have one number");
        }

        while let Some((to, message)) = engine.poll_local() {
            if !self.muted.contains(&(rank, to)) {
                self.deliver(to, Input::Local(rank, message));
            }
        }
        let mut frame = [0; 8192];
        let map = Arc::clone(&self.config.map);
        for (index, &from) in map.endpoints_of(rank).iter().enumerate() {
            while let Some((to, length)) = engine.poll_frame(now, index, &mut frame) {
                self.carry(from, to, &frame[..length], |it| it);
            }
        }
        while let Some(append) = engine.poll_append() {
            self.appends += 1;
            match self.store_is_down || self.storeless.contains(&rank) {
                true => self.lost_appends.push((rank, append)),
                false => self.write([append]),
            }
        }
        let poll = if self.hears_late { Engine::poll_unheard } else { Engine::poll_completion };
        while let Some(Completion { ticket, result, buffers }) = poll(engine) {
            let pair = buffers.map(|buffers| (buffers as Box<dyn Any>).downcast::<Pair>().unwrap());
            let words = pair.iter().flat_map(|pair| pair.output.as_chunks().0);
            let output = words.copied().map(i32::from_le_bytes).collect();
            self.completions.insert((rank, ticket), Ended { at: now, result, output });
        }
        self.events
            .extend(std::iter::from_fn(|| engine.poll_event()).map(|(_, event)| (rank, event)));
        while let Some((index, order)) = engine.poll_order() {
            process.crew[index].orders.push_back(order);
        }
        let crew = process.crew.iter_mut().enumerate();
        let wakes = Vec::from_iter(crew.map(|(index, it)| self.work(rank, index, it, engine)));
        let wake = wakes.into_iter().fold(engine.next_wake(), Time::min);
        process.wake = wake.max(now + Duration::from_micros(1));
        self.processes[rank as usize] = Some(process);
    }

    /// Gives a worker a turn unless it is stuck, and returns when it wants the next.
    fn work(&mut self, rank: Rank, index: usize, hand: &mut Hand, engine: &mut Engine) -> Time {
        if self.stuck.contains(&(rank, index)) {
            return Time::NEVER;
        }
        let (now, Hand { worker, orders, inbox }) = (self.now, hand);
        orders.drain(..).for_each(|order| worker.handle_order(now, order));
        for input in inbox.drain(..) {
            match input {
                Input::Frame(nic, frame) => worker.carrier(nic).handle_frame(now, &frame),
                Input::Local(from, packet) => worker.handle_local(now, from, packet),
                Input::Worker(..) => unreachable!("a worker has no workers"),
            }
        }
        worker.advance(now);
        let address = |input| Input::Worker(index, Box::new(input));
        while let Some((to, packet)) = worker.poll_local() {
            self.deliver(to, address(Input::Local(rank, packet)));
        }
        let (map, mut frame) = (Arc::clone(&self.config.map), [0; 8192]);
        for (nic, &from) in map.endpoints_of(rank).iter().enumerate() {
            while let Some(outbound) = worker.poll_outbound(now, nic, &mut frame) {
                let (to, length) = outbound.fill(&mut frame);
                self.carry(from, to, &frame[..length], address);
            }
        }
        std::iter::from_fn(|| worker.poll_report()).for_each(|it| engine.handle_report(now, it));
        worker.next_wake()
    }

    fn carry(
        &mut self,
        from: EndpointId,
        to: EndpointId,
        frame: &[u8],
        address: impl Fn(Input) -> Input,
    ) {
        let map = &self.config.map;
        let ([near, far], rank) = ([from, to].map(|end| map.nic_of(end)), map.rank_of(to));
        *self.frames_to.entry(rank).or_default() += 1;
        self.recordings.entry(rank).and_modify(|it| it.push(frame.to_vec()));
        if FrameKind::of(frame) == Some(FrameKind::Data) {
            for link in [near, far] {
                *self.payload_frames.entry(link).or_default() += 1;
            }
        }
        if (!self.rails_are_separate || map.nics().place_of(near) == map.nics().place_of(far))
            && !self.cut.contains(&(near, far))
            && !self.dead_links.contains(&near)
            && !self.dead_links.contains(&far)
            && !self.deaf.contains(&rank)
        {
            let index = map.endpoints_of(rank).iter().position(|&it| it == to).unwrap();
            self.deliver(rank, address(Input::Frame(index, frame.to_vec())));
        }
    }

    fn deliver(&mut self, to: Rank, input: Input) {
        if let Some(process) = &mut self.processes[to as usize] {
            let mut at = self.now + WIRE;
            if let (Some(&time), Input::Frame(..)) = (self.reading_time.get(&to), &input) {
                if process.inbox.len() >= QUEUE_FRAMES {
                    return;
                }
                process.reads_until = process.reads_until.max(at) + time;
                at = process.reads_until;
            }
            process.inbox.push_back((at, input));
        }
    }
}
