//! A flight recorder, like PyTorch's for NCCL: a ring buffer of a rank's last events, written to a file
//! when a step fails.
//!
//! A process has one file, which each failure replaces, so both memory and disk are bounded.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use graywire_control::{EventCounts, NumberMeter, PaceMeter};
use graywire_engine::{Cause, Event, GroupId, NicId, NicMap};
use graywire_os::Process;
use graywire_os::background::Background;
use graywire_os::private_dir::private_root;
use graywire_wire::{Key, Rank, Time};
use serde::{Deserialize, Serialize};

use crate::{Settings, now};

const DIRECTORY_VARIABLE: &str = "GRAYWIRE_FLIGHTS";
/// A collective makes three events.
const MAX_EVENTS: usize = 2048;

/// One process's flight record, as its file holds it in JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlightRecord {
    /// Whose it is.
    pub rank: Rank,
    /// How many processes held the rank before.
    pub incarnation: u32,
    /// The rank's server.
    pub server: u32,
    /// What to add to an event's time to have the time since 1970.
    pub clock_offset: Duration,
    /// When it was taken.
    pub taken: Time,
    /// The oldest first.
    pub events: VecDeque<(Time, Event)>,
    #[serde(skip)]
    job: u32,
}

impl FlightRecord {
    /// Replaces this process's file, and returns its path.
    fn write(&self) -> io::Result<PathBuf> {
        let directory = match given_directory().filter(|it| it != "off") {
            Some(given) => PathBuf::from(given),
            None => private_root()?.join(format!("flights-{:08x}", self.job)),
        };
        DirBuilder::new().mode(0o700).recursive(true).create(&directory)?;
        let path = directory.join(format!("rank{}.{}.json", self.rank, self.incarnation));
        let draft = path.with_extension(format!("{}.draft", self.taken.0));
        // The directory may be one that others can read, and plant links in.
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        fs::rename(draft, &path).map(|()| path)
    }
}

/// It may be `off`, and records are then written only when an operator asks.
fn given_directory() -> Option<OsString> {
    std::env::var_os(DIRECTORY_VARIABLE).filter(|it| !it.is_empty())
}

/// What has failed since a communicator that had failed last returned a result.
#[derive(Default)]
struct Outage {
    failures: BTreeMap<GroupId, u64>,
    causes: HashSet<Cause>,
}

impl Outage {
    /// Takes a failure, and says whether it is more than another communicator's over again. A replacement reads
    /// of all the old ones, a communicator at a time.
    fn is_news(&mut self, group: GroupId, cause: &Cause) -> bool {
        let most = self.failures.values().copied().max().unwrap_or(0);
        let count = self.failures.entry(group).or_default();
        *count += 1;
        self.causes.insert(cause.clone()) && !is_recovery(cause) || *count > most
    }
}

fn is_recovery(cause: &Cause) -> bool {
    matches!(cause, Cause::Restarted(_) | Cause::Abandoned(_) | Cause::Adrift)
}

pub(crate) struct Recorder {
    flight: FlightRecord,
    pub tally: EventCounts,
    pub pace: PaceMeter,
    pub numbers: NumberMeter,
    /// Collectives under way, and since when there have been any.
    open: (u32, Time),
    /// How many collectives each communicator had committed when it last failed.
    failed_after: BTreeMap<GroupId, u64>,
    outage: Outage,
    /// The links that it owns.
    links: Vec<NicId>,
    writes_on_failure: bool,
    writer: Background,
}

impl Recorder {
    pub fn new(settings: &Settings, key: Key, own: Process, map: &NicMap) -> Self {
        // The lab fails steps on purpose, and records every event itself.
        let by_default = settings.fabric.is_none();
        let mut it = Self::of_links(key, own.rank, 0);
        (it.flight.incarnation, it.flight.server) =
            (own.incarnation, map.ranks().server_of(own.rank));
        it.links.extend(map.homes_of(own.rank).iter().filter(|&&nic| map.rank_of(nic) == own.rank));
        it.writes_on_failure = given_directory().map_or(by_default, |given| given != "off");
        it
    }

    /// For a process that has so many links and makes no calls, as under NCCL.
    pub fn of_links(key: Key, rank: Rank, links: usize) -> Self {
        Self {
            flight: FlightRecord {
                rank,
                incarnation: 0,
                server: 0,
                clock_offset: Duration::ZERO,
                taken: Time::ZERO,
                events: VecDeque::with_capacity(MAX_EVENTS),
                job: key.tag("job name", &[]) as u32,
            },
            tally: EventCounts::default(),
            pace: PaceMeter::default(),
            numbers: NumberMeter::default(),
            open: (0, Time::ZERO),
            failed_after: BTreeMap::new(),
            outage: Outage::default(),
            links: (0..links as NicId).collect(),
            writes_on_failure: false,
            writer: Background::new("graywire-flight", 1),
        }
    }

    pub fn note(&mut self, at: Time, event: Event) {
        self.count(at, &event);
        let is_fenced = matches!(event, Event::Fenced { .. });
        if self.flight.events.len() == MAX_EVENTS {
            self.flight.events.pop_front();
        }
        self.flight.events.push_back((at, event));
        if is_fenced {
            self.save();
        }
    }

    fn flight(&self) -> FlightRecord {
        let (wall, taken) = (SystemTime::now().duration_since(UNIX_EPOCH), now());
        let clock_offset = wall.unwrap_or_default().saturating_sub(taken - Time::ZERO);
        FlightRecord { clock_offset, taken, ..self.flight.clone() }
    }

    /// Writes on another thread, since a slow disk must not make the engine miss a deadline.
    pub fn save(&mut self) {
        if self.writes_on_failure {
            self.write_then(drop);
        }
    }

    /// Writes the record in the background, and gives `report` its path. It is dropped if too many writes are waiting.
    pub fn write_then(&self, report: impl FnOnce(io::Result<PathBuf>) + Send + 'static) {
        self.writer.add(|| {
            let flight = self.flight();
            move || report(flight.write())
        });
    }

    pub fn writer(&self) -> &Background {
        &self.writer
    }

    fn count(&mut self, at: Time, event: &Event) {
        let (tally, (open, since)) = (&mut self.tally, self.open);
        let still_open = match event {
            Event::Called { .. } => open + 1,
            Event::Returned { .. } => open.saturating_sub(1),
            Event::Failed { .. } | Event::Fenced { .. } => 0,
            _ => open,
        };
        tally.busy += if open > 0 { at - since } else { Duration::ZERO };
        self.open = (still_open, at);
        match event {
            Event::Returned { group, .. } => {
                tally.collectives += 1;
                if self.outage.failures.contains_key(group) {
                    self.outage = Outage::default();
                }
            }
            Event::Called { bytes, .. } => self.pace.handle_call(at, *bytes, tally.busy),
            Event::NotFinite { group, place, senders } => {
                self.numbers.handle_not_finite(*group, *place, senders)
            }
            Event::Replanned { .. } => tally.replans += 1,
            Event::Fenced { .. } => tally.fencings += 1,
            Event::Excluded { link } if self.links.contains(link) => {
                *tally.reroutes.entry(*link).or_default() += 1
            }
            Event::Failed { group, committed, cause, .. } => {
                // Recovery itself ends epochs, as ranks drop their calls and a replacement arrives.
                // Counting those would make one death look like a job that keeps failing.
                let is_at_standstill =
                    self.failed_after.insert(*group, *committed) == Some(*committed);
                if !(is_at_standstill && is_recovery(cause)) && self.outage.is_news(*group, cause) {
                    tally.failures += 1;
                    tally.last_failure = Some((at, cause.clone()));
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use graywire_engine::FailedRank;

    use super::*;

    fn recorder() -> Recorder {
        let own = Process { rank: 1, incarnation: 0 };
        let map = NicMap::one_each(graywire_plan::Layout::uniform(1, 2, 1).into());
        Recorder::new(&Settings::new(1, 2), Key([0; 16]), own, &map)
    }

    #[test]
    fn a_death_and_the_recovery_from_it_are_one_failure() {
        let mut recorder = recorder();
        let who = FailedRank { rank: 0, server: 0 };
        let story = [
            (5, Cause::Exited(who), 1),
            (5, Cause::Abandoned(who), 1),
            (5, Cause::Restarted(who), 1),
            (5, Cause::Silent(who), 2),
            (6, Cause::Restarted(who), 3),
        ];
        for (epoch, (committed, cause, count)) in (0..).zip(story) {
            let group = GroupId::WORLD;
            recorder.note(Time::ZERO, Event::Failed { group, epoch, committed, cause });
            assert_eq!(recorder.tally.failures, count);
        }
    }

    #[test]
    fn a_death_is_one_failure_however_many_communicators_it_fails() {
        let (mut recorder, who) = (recorder(), FailedRank { rank: 0, server: 0 });
        let failed = |group, committed, cause| Event::Failed {
            group: GroupId(group),
            epoch: 0,
            committed,
            cause,
        };
        let returned = |group| Event::Returned { group: GroupId(group), seq: 0 };
        let story = [
            (failed(0, 5, Cause::Exited(who)), 1),
            (failed(1, 7, Cause::Exited(who)), 1),
            // The dead rank is not in this one, which goes on until the recovery begins.
            (returned(2), 1),
            (failed(2, 9, Cause::Abandoned(who)), 1),
            (failed(1, 7, Cause::Restarted(who)), 1),
            (returned(0), 1),
            (failed(1, 7, Cause::Exited(who)), 2),
            (failed(0, 6, Cause::Exited(who)), 2),
            (failed(0, 6, Cause::Exited(who)), 3),
            (failed(1, 8, Cause::Exited(who)), 3),
            (failed(3, 1, Cause::Exited(who)), 3),
            (failed(3, 2, Cause::Exited(who)), 3),
            (failed(2, 9, Cause::Silent(who)), 4),
        ];
        for (at, (event, count)) in story.into_iter().enumerate() {
            recorder.note(Time::ZERO, event);
            assert_eq!(recorder.tally.failures, count, "at event {at}");
        }
    }
}
