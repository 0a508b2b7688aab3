//! The `[[event]]` tables.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use graywire_link::Effect;
use graywire_wire::{Direction, Rank, Topology};
use serde::{Deserialize, Serialize};

use crate::document::Keys;
use crate::units::parse_duration;
use crate::{Error, Fabric, Link, Target};

const COMMON_KEYS: [&str; 7] =
    ["at", "for", "target", "kind", "direction", "pattern", "background"];
const DEFAULT_RATE: f64 = 0.01;

/// Each phase of a flapping event is ordered, applied and recorded, and a driver must keep up with that.
const LEAST_REAL_PHASE: Duration = Duration::from_millis(1);
const LEAST_SIMULATED_PHASE: Duration = Duration::from_micros(100);

/// Something that happens to part of the fabric, for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// When it begins.
    pub at: When,
    /// How long it goes on, flapping included; `None` is to the end.
    pub lasts: Option<Duration>,
    /// On, off, on, off, repeating; empty for an event that does not flap.
    pub pattern: Vec<Duration>,
    /// The target as it was written, a list joined by commas.
    pub name: String,
    /// The target resolved, ascending and without repeats.
    pub targets: Vec<Target>,
    /// Which way on a link. For a partition, `Up` loses what the targets send and `Down` what they
    /// are sent.
    pub direction: Direction,
    /// Whether it was declared a condition, which the twin has too.
    pub background: bool,
    /// What happens.
    pub kind: Kind,
}

/// A time, counted from a point in the job's progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct When {
    /// The point.
    pub after: Milestone,
    /// How much later.
    pub offset: Duration,
}

/// A point in the job's progress. Only the first time that it is reached counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Milestone {
    /// Every rank has joined, and the gap before step 0 begins.
    Start,
    /// The last rank begins the compute before this step.
    Gap(u32),
    /// The last rank submits this step.
    Step(u32),
    /// The first rank is about to return from this step's last collective.
    Return(u32),
}

/// What an event does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// Something happens to the frames on a link, or inside a switch.
    Wire(Effect),
    /// A process dies, and restarts empty when the event ends.
    Kill,
    /// A process stops, and resumes when the event ends.
    Pause,
    /// The targets are cut from all the rest, the store included.
    Partition,
    /// The targets are cut from all the rest too, but still reach each other, and no link loses a frame.
    Split,
    /// A rank computes for longer.
    Straggle {
        /// How much longer.
        by: Duration,
    },
}

impl Event {
    pub(crate) fn read(keys: &Keys<'_>, fabric: &Fabric, is_real: bool) -> Result<Self, Error> {
        let kind = Kind::read(keys)?;
        let (name, targets) = read_targets(keys, fabric, kind)?;
        let pattern = keys.list("pattern", parse_duration)?.unwrap_or_default();
        if pattern.contains(&Duration::ZERO) {
            return Err(keys.error("pattern", "a phase must not be zero"));
        }
        let least = if is_real { LEAST_REAL_PHASE } else { LEAST_SIMULATED_PHASE };
        let period = pattern.iter().fold(Duration::ZERO, |sum, phase| sum.saturating_add(*phase));
        if period < least.saturating_mul(pattern.len() as u32) {
            return Err(
                keys.error("pattern", format!("the phases must average at least {least:?}"))
            );
        }
        let at = keys.text("at", When::parse)?;
        Ok(Self {
            at: at.unwrap_or(When::START),
            lasts: keys.period("for")?,
            pattern,
            name,
            targets,
            direction: keys.choice("direction")?.unwrap_or_default(),
            background: keys.choice("background")?.unwrap_or_default(),
            kind,
        })
    }

    /// Whether the twin is spared it. What is not a fault is a condition.
    pub fn is_fault(&self) -> bool {
        !self.background && !self.kind.is_load()
    }
}

fn read_targets(
    keys: &Keys<'_>,
    fabric: &Fabric,
    kind: Kind,
) -> Result<(String, Vec<Target>), Error> {
    let names = keys.list("target", |name| Ok(name.to_owned()))?;
    let names = names.filter(|names| !names.is_empty());
    let name = (names.ok_or_else(|| keys.error("target", "an event needs one"))?).join(",");
    let mut targets =
        Target::parse(&name, &fabric.topology).map_err(|why| keys.error("target", why))?;
    targets.sort_unstable();
    targets.dedup();
    if kind == Kind::Split && one_side(&targets, &fabric.topology).is_none() {
        let problem = format!("kind \"split\" needs consecutive ranks or servers, not \"{name}\"");
        return Err(keys.error("target", problem));
    }
    match targets.iter().find_map(|&target| kind.config_error(target)) {
        None => Ok((name, targets)),
        Some(fitting) => {
            let problem = format!("kind \"{}\" needs {fitting}, not \"{name}\"", kind.name());
            Err(keys.error("target", problem))
        }
    }
}

/// The ranks that `targets` stand for, if there are some and they are consecutive.
pub(crate) fn one_side(targets: &[Target], topology: &Topology) -> Option<RangeInclusive<Rank>> {
    let ranks: BTreeSet<_> = targets.iter().flat_map(|target| target.ranks(topology)).collect();
    let side = *ranks.first()?..=*ranks.last()?;
    (side.clone().count() == ranks.len()).then_some(side)
}

impl When {
    /// As soon as the job begins.
    pub const START: Self = Self { after: Milestone::Start, offset: Duration::ZERO };

    /// A step past the job's last is allowed, so that `--set job.steps=3` shortens any scenario.
    fn parse(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let forms = [
            ("step", Milestone::Step as fn(u32) -> Milestone),
            ("gap", Milestone::Gap),
            ("return", Milestone::Return),
        ];
        let named = (forms.iter()).find_map(|(word, form)| Some((form, text.strip_prefix(word)?)));
        let when = match named {
            None => (parse_duration(text).ok()).map(|offset| (Milestone::Start, offset)),
            Some((form, rest)) => {
                let (step, offset) = rest.split_once('+').unwrap_or((rest, "0"));
                (step.trim().parse().ok().map(form)).zip(parse_duration(offset).ok())
            }
        };
        when.map(|(after, offset)| Self { after, offset }).ok_or_else(|| {
            format!(
                "expected \"2.5s\", \"step 10 + 20ms\", \"gap 10 + 50ms\" or \"return 10\", \
                     found \"{text}\""
            )
        })
    }
}

impl Kind {
    /// Each kind's name, and the keys that it adds to the common ones.
    pub const KEYS: [(&str, &[&str]); 16] = [
        ("loss", &["rate", "burst", "min_bytes", "max_bytes"]),
        ("loss-under-load", &["rate", "min_load"]),
        ("down", &[]),
        ("corrupt", &["rate"]),
        ("duplicate", &["rate", "by"]),
        ("reorder", &["rate", "by"]),
        ("delay", &["by"]),
        ("stall", &["by", "every"]),
        ("slow", &["fraction"]),
        ("kill", &[]),
        ("pause", &[]),
        ("partition", &[]),
        ("split", &[]),
        ("straggle", &["by"]),
        ("incast", &["senders", "frames", "every"]),
        ("cross", &["load", "burst_time"]),
    ];

    fn read(keys: &Keys<'_>) -> Result<Self, Error> {
        let name = keys.text("kind", |name| Ok(name.to_owned()))?;
        let name = name.ok_or_else(|| keys.error("kind", "an event needs one"))?;
        let Some((_, own)) = Self::KEYS.iter().find(|(known, _)| *known == name) else {
            let known = Self::KEYS.map(|(known, _)| known).join(", ");
            return Err(keys.error("kind", format!("unknown kind \"{name}\"; expected {known}")));
        };
        keys.allow(&[&COMMON_KEYS, *own].concat())?;
        let millis = Duration::from_millis;
        let rate = keys.number("rate", 0.0..=1.0)?.unwrap_or(DEFAULT_RATE);
        let by = keys.duration("by")?;
        Ok(match name.as_str() {
            "loss" => Self::read_loss(keys, rate)?,
            "loss-under-load" => Self::Wire(Effect::LossUnderLoad {
                rate,
                min_load: keys.number("min_load", 0.0..=0.99)?.unwrap_or(0.5),
            }),
            "down" => Self::Wire(Effect::Down),
            "corrupt" => Self::Wire(Effect::Corrupt { rate }),
            "duplicate" => Self::Wire(Effect::Duplicate { rate, by: by.unwrap_or(millis(1)) }),
            "reorder" => Self::Wire(Effect::Reorder { rate, by: by.unwrap_or(millis(1)) }),
            "delay" => Self::Wire(Effect::Delay { by: by.unwrap_or(millis(1)) }),
            "stall" => Self::read_stall(keys, by.unwrap_or(millis(50)))?,
            "slow" => Self::Wire(Effect::Slow {
                fraction: keys.number("fraction", 0.000_001..=1.0)?.unwrap_or(0.5),
            }),
            "kill" => Self::Kill,
            "pause" => Self::Pause,
            "partition" => Self::Partition,
            "split" => Self::Split,
            "straggle" => Self::Straggle { by: by.unwrap_or(millis(100)) },
            "incast" => Self::Wire(Effect::Incast {
                senders: keys.whole("senders", 1..=65_536)?.unwrap_or(16),
                frames: keys.whole("frames", 1..=65_535)?.unwrap_or(64),
                every: keys.period("every")?.unwrap_or(millis(40)),
            }),
            _ => Self::Wire(Effect::Cross {
                load: keys.number("load", 0.0..=4.0)?.unwrap_or(0.3),
                burst_time: keys.period("burst_time")?.unwrap_or(millis(4)),
            }),
        })
    }

    fn read_loss(keys: &Keys<'_>, rate: f64) -> Result<Self, Error> {
        let min_bytes = keys.whole("min_bytes", 0..=u32::MAX)?.unwrap_or(0);
        Ok(Self::Wire(Effect::Loss {
            rate,
            burst: keys.number("burst", 1.0..=1e6)?.unwrap_or(1.0),
            min_bytes,
            max_bytes: (keys.whole("max_bytes", min_bytes..=u32::MAX)?).unwrap_or(u32::MAX),
        }))
    }

    fn read_stall(keys: &Keys<'_>, by: Duration) -> Result<Self, Error> {
        match keys.period("every")? {
            Some(every) if every <= by => Err(keys.error("every", "must be longer than `by`")),
            every => Ok(Self::Wire(Effect::Stall { by, every: every.unwrap_or(Duration::MAX) })),
        }
    }

    /// Whether it is only more work, for a rank or for a link. Nothing is then broken.
    pub fn is_load(self) -> bool {
        matches!(
            self,
            Self::Straggle { .. } | Self::Wire(Effect::Incast { .. } | Effect::Cross { .. })
        )
    }

    /// The name that scenarios use.
    pub fn name(self) -> &'static str {
        match self {
            Self::Wire(Effect::Loss { .. }) => "loss",
            Self::Wire(Effect::LossUnderLoad { .. }) => "loss-under-load",
            Self::Wire(Effect::Down) => "down",
            Self::Wire(Effect::Corrupt { .. }) => "corrupt",
            Self::Wire(Effect::Duplicate { .. }) => "duplicate",
            Self::Wire(Effect::Reorder { .. }) => "reorder",
            Self::Wire(Effect::Delay { .. }) => "delay",
            Self::Wire(Effect::Stall { .. }) => "stall",
            Self::Wire(Effect::Slow { .. }) => "slow",
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Partition => "partition",
            Self::Split | Self::Wire(Effect::Split { .. }) => "split",
            Self::Straggle { .. } => "straggle",
            Self::Wire(Effect::Incast { .. }) => "incast",
            Self::Wire(Effect::Cross { .. }) => "cross",
        }
    }

    /// What this kind needs, if `target` is not it.
    fn config_error(self, target: Target) -> Option<&'static str> {
        match (self, target) {
            (Self::Kill | Self::Pause, Target::Link(_)) => {
                Some("a rank, a server, a switch or the store")
            }
            (
                Self::Straggle { .. },
                Target::Link(Link::Uplink { .. }) | Target::Switch(_) | Target::Store,
            ) => Some("a rank or a server"),
            (Self::Split, Target::Link(_) | Target::Switch(_)) => {
                Some("ranks or servers, with or without the store")
            }
            (
                Self::Kill | Self::Pause | Self::Partition | Self::Split | Self::Wire(Effect::Down),
                _,
            ) => None,
            (_, Target::Store) => Some("a link, a rank, a server or a switch"),
            _ => None,
        }
    }
}
