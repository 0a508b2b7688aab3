//! One line for each verdict, re-plan and failure, from one rank and never from all 4,096.
//!
//! A verdict is told by a rank of the link's own server, and a communicator's news by its lowest
//! member that is not to blame. Lines go to `tracing` if the program has a subscriber, and otherwise
//! to standard error. `GRAYWIRE_LOG` may be `text` (logfmt), `json` or `off`.
//!
//! Either may block, so a thread of its own writes them. If it falls far behind, lines are dropped, and the next says how many.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use graywire_control::FarEnd;
use graywire_engine::{Cause, Engine, Event, GroupId, NicMap};
use graywire_net::interface::Interface;
use graywire_os::background::Background;
use graywire_os::tuning::SWEEP_INTERVAL;
use graywire_store::Notice;
use graywire_watch::far_ends::far_ends;
use graywire_wire::{Rank, Time, Verdict};
use serde_json::{Value, json};
use tracing::Level;

use super::panics::Panic;

/// How many lines may wait to be written.
const MAX_LINES: usize = 1024;

type Fields = Vec<(&'static str, Value)>;

/// Where lines go.
struct Sink {
    style: String,
    writer: Background,
    dropped: Cell<u64>,
}

pub struct Log {
    rank: Rank,
    map: Arc<NicMap>,
    /// The names of this rank's interfaces, in direct mode.
    interfaces: Vec<String>,
    sink: Sink,
    /// The first epoch to end since each join, until it fails a call here. When a job ends, the first exit ends
    /// its last epoch, and that is no failure.
    unfelt: BTreeMap<GroupId, (u32, Cause)>,
    /// When a full heap may next be told of.
    heap_warning_at: Time,
    /// What the program calls its communicators.
    pub names: BTreeMap<GroupId, String>,
}

impl Log {
    pub fn new(rank: Rank, map: Arc<NicMap>, interfaces: &[Interface]) -> Self {
        Self {
            rank,
            map,
            interfaces: interfaces.iter().map(|it| it.name.clone()).collect(),
            sink: Sink::from_env(),
            unfelt: BTreeMap::new(),
            heap_warning_at: Time::ZERO,
            names: BTreeMap::new(),
        }
    }

    pub fn writer(&self) -> &Background {
        &self.sink.writer
    }

    pub fn write(&mut self, event: &Event, engine: &Engine) {
        let is_first_of = |server| {
            let mut running = self.map.ranks().members_of(server).iter().copied();
            running.find(|&rank| !engine.has_exited(rank)) == Some(self.rank)
        };
        match *event {
            Event::Verdict { verdict, .. }
                if is_first_of(self.map.nics().server_of(verdict.link)) =>
            {
                let level = verdict.fault.map_or(Level::INFO, |_| Level::WARN);
                let mut fields = describe(&self.map.name_of(verdict.link), verdict);
                fields.push(("rank", json!(self.rank)));
                let mut own = self.interfaces.iter().enumerate();
                let interface =
                    own.find(|it| engine.link_of(it.0) == verdict.link).map(|it| it.1.clone());
                self.sink.say_with(level, "verdict", fields, move || locate(interface));
            }
            Event::NoCleanPath { server } if is_first_of(server) => {
                self.say(Level::WARN, "no-clean-link", vec![("server", json!(server))]);
            }
            Event::Replanned { group, seq, ref degraded } if engine.speaks_for(group, None) => {
                let each = degraded
                    .iter()
                    .take(16)
                    .map(|it| format!("s{}:{}%", it.server, it.permille / 10));
                let fields = vec![
                    ("group", json!(group.0)),
                    ("seq", json!(seq)),
                    ("weak_servers", json!(degraded.len())),
                    ("bandwidth", json!(each.collect::<Vec<_>>().join(","))),
                ];
                self.say(Level::INFO, "re-plan", fields);
            }
            Event::Spared { group, seq, ref servers } if engine.speaks_for(group, None) => {
                let each = Vec::from_iter(servers.iter().take(16).map(|it| format!("s{it}")));
                let fields = vec![
                    ("group", json!(group.0)),
                    ("seq", json!(seq)),
                    ("count", json!(servers.len())),
                    ("servers", json!(each.join(","))),
                ];
                self.say(Level::INFO, "busy-servers", fields);
            }
            Event::Failed { group, epoch, ref cause, .. } => {
                self.unfelt.entry(group).or_insert((epoch, cause.clone()));
            }
            Event::Joined { group, .. } => drop(self.unfelt.remove(&group)),
            Event::TimedOut { ref cause } => {
                self.say(
                    Level::ERROR,
                    "message-timeout",
                    vec![("cause", json!(cause.to_string()))],
                );
            }
            Event::Fenced { group, epoch } => {
                let fields = vec![("group", json!(group.0)), ("epoch", json!(epoch))];
                self.say(Level::ERROR, "fenced", fields);
            }
            _ => {}
        }
    }

    /// Learns that a call has failed, and says whether it is the first to do so in its epoch.
    pub fn fail(&mut self, step: u64, cause: &Cause, engine: &Engine) -> bool {
        let Some((group, (epoch, _))) = self.unfelt.extract_if(.., |_, it| it.1 == *cause).next()
        else {
            return false;
        };
        if engine.speaks_for(group, cause.culprit()) {
            let fields = vec![
                ("step", json!(step)),
                ("cause", json!(cause.to_string())),
                ("group", json!(group.0)),
                ("epoch", json!(epoch)),
            ];
            self.say(Level::ERROR, "failure", fields);
        }
        true
    }

    /// Tells now and then that the heap is full, for as long as it is.
    pub fn follow_heap(&mut self, now: Time, is_full: bool, bytes: usize) {
        if is_full && now >= self.heap_warning_at {
            self.heap_warning_at = now + SWEEP_INTERVAL;
            let cause =
                "shared memory is full, so calls are slow; raise `ulimit -f` and `ulimit -v`";
            self.say(
                Level::WARN,
                "heap-full",
                vec![("bytes", json!(bytes)), ("cause", json!(cause))],
            );
        }
    }

    pub fn barred(&self, ranks: usize, cause: &str) {
        self.say(Level::WARN, "barred", vec![("ranks", json!(ranks)), ("cause", json!(cause))]);
    }

    pub fn misplaced(&self, cause: &str) {
        self.say(Level::WARN, "misplaced", vec![("cause", json!(cause))]);
    }

    pub fn unreachable(&self, evidence: &str) {
        self.say(Level::WARN, "unreachable", vec![("cause", json!(evidence))]);
    }

    /// Tells that payload from this `link` to that endpoint goes by UDP, though RDMA was asked for.
    pub fn no_rdma(&self, link: Rank, peer: Rank, cause: &str) {
        let [link, peer] = [link, self.map.nic_of(peer)].map(|nic| json!(self.map.name_of(nic)));
        let fields = vec![("link", link), ("peer", peer), ("cause", json!(cause))];
        self.say(Level::WARN, "no-rdma", fields);
    }

    /// Tells that the processor sums CUDA tensors, though the GPU was asked to.
    pub fn no_gpu(&self, cause: &std::io::Error) {
        self.say(Level::WARN, "no-gpu", vec![("cause", json!(cause.to_string()))]);
    }

    pub fn breakdown(&self, reason: &str, panic: &Panic) {
        let mut fields = vec![("cause", json!(reason))];
        fields.extend(panic.origin.as_ref().map(|origin| ("at", json!(origin))));
        self.say(Level::ERROR, "breakdown", fields);
    }

    pub fn follow_store(&self, notice: &Notice, engine: &Engine) {
        match notice {
            Notice::Refilled(count) => {
                let cause =
                    "the store came back with an old or empty disk, and was given what it had lost";
                self.say(
                    Level::WARN,
                    "store-refilled",
                    vec![("entries", json!(count)), ("cause", json!(cause))],
                );
            }
            Notice::Impaired(cause) if engine.speaks_for(GroupId::WORLD, None) => {
                self.say(Level::ERROR, "store-impaired", vec![("cause", json!(cause))]);
            }
            _ => {}
        }
    }

    fn say(&self, level: Level, event: &str, mut fields: Fields) {
        let group = fields.iter().find(|it| it.0 == "group").and_then(|it| it.1.as_u64());
        let name = group.and_then(|it| self.names.get(&GroupId(it)));
        fields.push(("rank", json!(self.rank)));
        fields.extend(name.map(|it| ("group_name", json!(it))));
        self.sink.say(level, event, fields);
    }
}

/// Tells of a verdict on an interface, outside any job. With a `peer`, either end may be at fault.
pub fn write_verdict(interface: &str, peer: Option<&str>, verdict: Verdict) {
    let mut fields = describe(interface, verdict);
    fields.extend(peer.map(|it| ("peer", json!(it))));
    let level = verdict.fault.map_or(Level::INFO, |_| Level::WARN);
    let interface = Some(interface.into());
    SINK.with(|sink| sink.say_with(level, "verdict", fields, || locate(interface)));
}

/// The same for a rail on which queue pairs keep failing.
pub fn write_no_rdma(interface: &str, peer: &str, cause: &str) {
    let fields = vec![("link", json!(interface)), ("peer", json!(peer)), ("cause", json!(cause))];
    SINK.with(|sink| sink.say(Level::WARN, "no-rdma", fields));
}

/// Tells of each interface that the settings name and the machine lacks, since that may be a slip.
pub fn write_absent(interfaces: &[Interface]) {
    for interface in interfaces.iter().filter(|it| !it.exists()) {
        SINK.with(|sink| {
            sink.say(Level::WARN, "no-such-nic", vec![("link", json!(interface.name))])
        });
    }
}

/// Tells why a verdict or a drain will not outlast the machine's jobs.
pub fn write_unkept_verdict(cause: &std::io::Error) {
    let fields = vec![("cause", json!(cause.to_string()))];
    SINK.with(|sink| sink.say(Level::WARN, "verdict-not-kept", fields));
}

thread_local!(static SINK: Sink = Sink::from_env());

/// Names one of this machine's links as an operator knows it. It waits for the agent.
fn locate(interface: Option<String>) -> Fields {
    let host = nix::unistd::gethostname().unwrap_or_default();
    let mut fields = vec![("host", json!(host.to_string_lossy()))];
    if let Some(interface) = interface {
        fields.push(("interface", json!(interface)));
        if let Some(FarEnd { switch, port }) = far_ends().remove(&interface) {
            fields.extend([("switch", json!(switch)), ("port", json!(port))]);
        }
    }
    fields
}

fn describe(name: &str, Verdict { judge, fault, .. }: Verdict) -> Fields {
    let mut fields = vec![("link", json!(name)), ("judge", json!(judge))];
    match fault {
        None => fields.push(("state", json!("fit"))),
        Some(fault) => fields.extend([
            ("state", json!(fault.symptom)),
            ("direction", json!(fault.direction)),
            ("loss", json!(f64::from(fault.loss_ppm) / 1e6)),
            ("hold_ms", json!(fault.hold_ms)),
        ]),
    }
    fields
}

impl Sink {
    fn from_env() -> Self {
        let style = std::env::var("GRAYWIRE_LOG").unwrap_or_default();
        Self { style, writer: Background::new("graywire-log", MAX_LINES), dropped: Cell::new(0) }
    }

    fn say(&self, level: Level, event: &str, fields: Fields) {
        self.say_with(level, event, fields, Fields::new);
    }

    /// `more` gives the line's last fields, on the writer's thread.
    fn say_with(
        &self,
        level: Level,
        event: &str,
        mut fields: Fields,
        more: impl FnOnce() -> Fields + Send + 'static,
    ) {
        let dropped = self.dropped.get();
        fields.insert(0, ("event", json!(event)));
        fields.extend((dropped > 0).then(|| ("lines_dropped", json!(dropped))));
        let is_taken = match self.style.as_str() {
            "off" => true,
            "" if tracing::dispatcher::has_been_set() => {
                let subscriber = tracing::dispatcher::get_default(Clone::clone);
                self.writer
                    .add(|| move || trace(&subscriber, level, &logfmt(&[fields, more()].concat())))
            }
            style => {
                let (time, level) =
                    (format!("{:.3}", jiff::Timestamp::now()), level.as_str().to_lowercase());
                fields.splice(..0, [("time", json!(time)), ("level", json!(level))]);
                let is_json = style == "json";
                let line = move |fields| match is_json {
                    true => format!("{}\n", Value::from_iter(fields)),
                    false => format!("graywire {}\n", logfmt(&fields)),
                };
                self.writer.add(|| move || print(line([fields, more()].concat()).as_bytes()))
            }
        };
        self.dropped.set(if is_taken { 0 } else { dropped + 1 });
    }
}

fn trace(subscriber: &tracing::Dispatch, level: Level, line: &str) {
    tracing::dispatcher::with_default(subscriber, || match level {
        Level::ERROR => tracing::error!("{line}"),
        Level::WARN => tracing::warn!("{line}"),
        _ => tracing::info!("{line}"),
    });
}

/// One write, so that ranks which share a terminal do not mix their lines. It takes no lock that the program may want.
fn print(mut line: &[u8]) {
    while !line.is_empty() {
        match nix::unistd::write(std::io::stderr(), line) {
            Ok(count @ 1..) => line = &line[count..],
            Err(nix::errno::Errno::EINTR) => {}
            _ => return,
        }
    }
}

fn logfmt(fields: &Fields) -> String {
    let pair = |(name, value): &(&str, Value)| match value.as_str() {
        Some(word) if !word.is_empty() && !word.contains([' ', '"', '\n']) => {
            format!("{name}={word}")
        }
        _ => format!("{name}={value}"),
    };
    fields.iter().map(pair).collect::<Vec<_>>().join(" ")
}
