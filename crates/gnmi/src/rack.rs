//! The switches that one agent watches, as a state machine. Times count from any one instant.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_detect::DetectorTuning;

use crate::clock::Clock;
use crate::comparison::{Count, End, Window};
use crate::{Batch, Counter, HostCounts, Leaf, Settings, SwitchPort, lldp};

/// How often [`Rack::tick`] is due. The leaves of one sample have this long to arrive.
pub const TICK: Duration = Duration::from_millis(40);
/// A host is asked this long before a sample's window opens, so that it has answered by then.
const HEAD_START: Duration = Duration::from_millis(1);
/// For each switch, so that one cannot use up the agent's memory.
const MAX_PORTS: usize = 4096;

#[derive(Debug, Default)]
struct Target {
    clock: Clock,
    /// What its neighbours hear it call itself.
    system_name: Option<String>,
    /// Each port's place in the rack.
    ports: BTreeMap<String, usize>,
}

/// Judges every port of some switches.
#[derive(Debug)]
pub struct Rack {
    settings: Settings,
    tuning: DetectorTuning,
    targets: Vec<Target>,
    ports: Vec<SwitchPort>,
    /// When to ask for the counts of the host on which port.
    questions: BTreeSet<(Duration, usize)>,
}

impl Rack {
    /// `tuning` gives the threshold.
    pub fn new(settings: Settings, mut tuning: DetectorTuning) -> Self {
        tuning.tick = TICK;
        Self {
            tuning,
            targets: settings.switches.iter().map(|_| Target::default()).collect(),
            ports: Vec::new(),
            questions: BTreeSet::new(),
            settings,
        }
    }

    /// As they were given.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// All that have been heard of. A port keeps its place.
    pub fn ports(&self) -> &[SwitchPort] {
        &self.ports
    }

    /// The ports that the port map gives to a `switch`, and that it has not reported.
    pub fn missing_ports(&self, switch: usize) -> impl Iterator<Item = &str> {
        let mapped = self.settings.ports.keys().filter(move |it| it.0 == switch);
        mapped
            .map(|it| it.1.as_str())
            .filter(move |&it| !self.targets[switch].ports.contains_key(it))
    }

    /// Takes a notification that arrived from a `switch` at `now`.
    pub fn handle_batch(&mut self, switch: usize, batch: Batch, now: Duration) {
        for leaf in batch.leaves {
            match leaf {
                Leaf::SystemName(name) => self.targets[switch].system_name = Some(name),
                Leaf::Lldp { port, id, field, value } => {
                    let Some(place) = self.place_of(switch, port) else { continue };
                    self.ports[place].heard.set(id, field, value, now);
                }
                Leaf::Count { port, counter, value } => {
                    let Some(place) = self.place_of(switch, port) else { continue };
                    self.handle_count(place, counter, value, batch.stamp_ns, now);
                }
            }
        }
    }

    fn handle_count(
        &mut self,
        place: usize,
        counter: Counter,
        value: u64,
        stamp_ns: i64,
        now: Duration,
    ) {
        let (port, Settings { interval, lag, .. }) = (&mut self.ports[place], &self.settings);
        let clock = &mut self.targets[port.switch].clock;
        // One leaf's stamps go back only if the switch's clock has been set.
        if counter == Counter::InUnicast
            && stamp_ns < std::mem::replace(&mut port.stamp_ns, stamp_ns)
        {
            *clock = Clock::default();
        }
        let stamped = clock.place(stamp_ns, now);
        let window = Window { earliest: stamped.saturating_sub(*lag), latest: now };
        port.counters.set(counter, value, window);
        if counter.leads() && port.host().is_some() {
            // The bounds are tightest if the host is read at the very edges of each window.
            let phase = |span: Duration| {
                Duration::from_nanos((span.as_nanos() % interval.as_nanos()) as u64)
            };
            let before_next = stamped + *interval - phase(*lag + HEAD_START);
            self.questions.extend([(now + phase(port.host_lag), place), (before_next, place)]);
        }
    }

    /// When [`poll_question`](Self::poll_question) will next have one.
    pub fn next_question_at(&self) -> Option<Duration> {
        Some(self.questions.first()?.0)
    }

    /// The place of a port whose host should now be asked for its counts.
    pub fn poll_question(&mut self, now: Duration) -> Option<usize> {
        self.next_question_at().filter(|&at| at <= now)?;
        Some(self.questions.pop_first()?.1)
    }

    /// Takes the answer that arrived at `now`, to a question that was sent at `asked`.
    pub fn handle_host(
        &mut self,
        place: usize,
        counts: HostCounts,
        asked: Duration,
        now: Duration,
    ) {
        let (port, Settings { interval, lag, .. }) = (&mut self.ports[place], &self.settings);
        port.host_lag = if counts.is_current { Duration::ZERO } else { *lag };
        let window = Window { earliest: asked.saturating_sub(port.host_lag), latest: now };
        let count = |[frames, excused]: [u64; 2]| Count { frames, excused, window };
        port.receiving.add(End::Far, count(counts.sent), *interval);
        if let Some(received) = counts.received {
            port.sending.add(End::Far, count(received), *interval);
        }
    }

    /// The place of a port whose switch should now be asked for its counts. Without an answer, a
    /// verdict waits for the next sample.
    pub fn poll_recount(&mut self, now: Duration) -> Option<usize> {
        self.ports.iter_mut().position(|it| it.recounts_at.pop_if(|at| *at <= now).is_some())
    }

    /// Takes the answer.
    pub fn handle_recount(&mut self, place: usize, leaves: Vec<Leaf>) {
        let own = &mut self.ports[place];
        let mut counters = own.counters.clone();
        let unused = Window { earliest: Duration::ZERO, latest: Duration::MAX };
        for leaf in leaves {
            if let Leaf::Count { port, counter, value } = leaf
                && port == own.name
            {
                counters.set(counter, value, unused);
            }
        }
        own.handle_recount(&counters);
    }

    /// Whether it is only a host's own word, by LLDP, that it is on the port at `place`, and the port
    /// at `rival` has as good a claim to its own neighbour.
    pub fn yields_to(&self, place: usize, rival: usize, now: Duration) -> bool {
        let is_mapped =
            |it: &SwitchPort| self.settings.ports.contains_key(&(it.switch, it.name.clone()));
        let rival = &self.ports[rival];
        // A switch may list a neighbour for minutes after its cable has moved.
        let is_heard = rival.heard.is_current(now) && now < rival.arrivals.1 + lldp::INTERVAL;
        !is_mapped(&self.ports[place]) && (is_mapped(rival) || is_heard)
    }

    /// Judges the samples that are whole by `now`.
    pub fn tick(&mut self, now: Duration) {
        let (whole_by, interval) = (now.saturating_sub(TICK), self.settings.interval);
        for place in 0..self.ports.len() {
            if let Some(received) = self.ports[place].counters.take_received(whole_by) {
                self.review_neighbour(place, now);
                self.ports[place].score_errors(&received, self.tuning.threshold, interval);
                self.ports[place].receiving.add(End::Own, received, interval);
            }
            if let Some(sent) = self.ports[place].counters.take_sent(whole_by) {
                match self.far_port(place).filter(|&far| self.far_port(far) == Some(place)) {
                    Some(far) => self.ports[far].receiving.add(End::Far, sent, interval),
                    None => self.ports[place].sending.add(End::Own, sent, interval),
                }
            }
            self.ports[place].examine(now, interval, &self.tuning);
        }
    }

    fn far_port(&self, place: usize) -> Option<usize> {
        let SwitchPort { far_switch, neighbour, .. } = &self.ports[place];
        self.targets[(*far_switch)?].ports.get(&neighbour.as_ref()?.interface).copied()
    }

    fn review_neighbour(&mut self, place: usize, now: Duration) {
        let port = &mut self.ports[place];
        let mapped = self.settings.ports.get(&(port.switch, port.name.clone())).cloned();
        let neighbour = mapped.or(port.heard.neighbour(now));
        let far_switch = neighbour.as_ref().and_then(|far| {
            let announces = |it: &Target| it.system_name.as_ref() == Some(&far.name);
            let mut places = (0..self.targets.len()).filter(|&at| announces(&self.targets[at]));
            // Switches that have kept their factory's name cannot be told apart by it.
            self.settings.place_of(&far.name).or(places.next().filter(|_| places.next().is_none()))
        });
        if (&neighbour, far_switch) != (&port.neighbour, port.far_switch) {
            (port.neighbour, port.far_switch) = (neighbour, far_switch);
            port.receiving.restart();
            port.sending.restart();
        }
    }

    fn place_of(&mut self, switch: usize, name: String) -> Option<usize> {
        let known = &mut self.targets[switch].ports;
        if !known.contains_key(&name) && known.len() < MAX_PORTS {
            known.insert(name.clone(), self.ports.len());
            self.ports.push(SwitchPort::new(switch, name.clone()));
        }
        known.get(&name).copied()
    }
}
