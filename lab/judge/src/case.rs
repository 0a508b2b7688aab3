//! One recording, with all that is derived from it alone.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_engine::Event as Seen;
use graywire_scenario::{Link, Scenario};
use graywire_wire::Time;

use crate::attempts::{self, Attempt, median, millis};
use crate::gray::{self, GrayInterval};
use crate::impairments::Impairments;
use crate::outages::{self, Outage};
use crate::recording::ActiveInterval;
use crate::traffic::Traffic;
use crate::{Act, Findings, Recording, Reroute, Shift, Step, Twin, Violation, check};

/// One recording, with all that is derived from it alone.
pub(crate) struct Case<'a> {
    pub scenario: &'a Scenario,
    pub recording: &'a Recording,
    pub active_intervals: Vec<ActiveInterval<'a>>,
    pub grays: Vec<GrayInterval<'a>>,
    pub attempts: Vec<Attempt>,
    pub outages: Vec<Outage>,
    pub impairments: Impairments,
    pub traffic: Traffic,
    pub shifts: Vec<Shift>,
    pub findings: Findings,
}

impl<'a> Case<'a> {
    /// Its shifts are yet to be found.
    pub fn unshifted(scenario: &'a Scenario, recording: &'a Recording) -> Self {
        let topology = &scenario.fabric.topology;
        let history = recording.history(scenario);
        let active_intervals = recording.active_intervals(scenario);
        let grays = gray::list(scenario, &active_intervals);
        let outages = outages::list(topology, recording, &history.disturbances);
        Self {
            scenario,
            recording,
            impairments: Impairments::new(scenario, &active_intervals, &grays, &outages),
            active_intervals,
            grays,
            attempts: attempts::list(scenario, recording),
            outages,
            traffic: Traffic::new(topology, &recording.samples),
            shifts: Vec::new(),
            findings: check(&history, recording.slack),
        }
    }

    /// Takes on the twin's violations, and demands the twin's bits wherever the inputs were the same.
    pub fn compare_with(&mut self, twin: &Self) {
        let in_twin = |violation: &Violation| Violation {
            id: violation.id,
            what: format!("in the twin, {}", violation.what),
        };
        let theirs = twin.digests();
        for (id, digest) in self.digests() {
            if theirs.get(&id).is_some_and(|&other| other != digest) {
                let what = "the bits differ from the twin's".into();
                self.findings.inexact.push(Violation { id, what });
                self.findings.wrong_elements += 1;
            }
        }
        self.findings.wrong_elements += twin.findings.wrong_elements;
        self.findings.inexact.extend(twin.findings.inexact.iter().map(in_twin));
        self.findings.disagreed.extend(twin.findings.disagreed.iter().map(in_twin));
    }

    fn digests(&self) -> BTreeMap<crate::CallId, u64> {
        let digests = self.recording.entries.iter().filter_map(|entry| match entry.act {
            Act::Inspected { id, inspection } => Some((id, inspection.digest)),
            _ => None,
        });
        digests.collect()
    }

    pub fn clock_ms(&self, at: Time) -> f64 {
        millis(at - self.recording.started)
    }

    pub fn is_finished(&self) -> bool {
        let steps = u64::from(self.scenario.job.steps);
        self.attempts.iter().any(|attempt| attempt.step + 1 >= steps && attempt.ok > 0)
    }

    /// An event that flaps may be off at the very end, so any in the last deadline counts.
    pub fn is_stalled(&self) -> bool {
        let lately = self.recording.ended - self.scenario.job.deadline;
        !self.is_finished() && self.active_intervals.iter().all(|it| it.until < lately)
    }

    /// The timed steps; all of them in a job too short to have any.
    fn timed(&self) -> impl Iterator<Item = &Attempt> {
        let any = self.attempts.iter().any(Attempt::is_timed);
        self.attempts.iter().filter(move |attempt| attempt.is_timed() || !any)
    }

    pub fn usual(&self, span: fn(&Attempt) -> Duration) -> Option<Duration> {
        median(self.timed().map(span))
    }

    pub fn as_twin(&self) -> Twin {
        let comm_ms_p50 = self.usual(Attempt::comm).map_or(0.0, millis);
        Twin {
            comm_ms_p50,
            links_ms: self.links_ms(),
            bound_by_processors: self.is_bound_by_processors(comm_ms_p50),
            comm_ms_max: self.timed().map(Attempt::comm).max().map_or(0.0, millis),
            step_ms_p50: self.usual(Attempt::whole).map_or(0.0, millis),
            steps: self.steps(),
            false_reroutes: self.false_reroutes(),
            machine_kept_up: self.recording.host_load.kept_up(),
            host_load: self.recording.host_load,
            fingerprint: Twin::fingerprint(self.scenario),
        }
    }

    pub fn steps(&self) -> Vec<Step> {
        // Samples are taken as steps are submitted, so those times divide the traffic best.
        let ends = self.attempts.iter().skip(1).map(|next| next.submitted).chain([Time::NEVER]);
        let step = |(attempt, until): (&Attempt, Time)| Step {
            step: attempt.step,
            attempt: attempt.number,
            ok: attempt.ok,
            failed: attempt.failed,
            fenced: attempt.fenced,
            comm_ms: millis(attempt.comm()),
            step_ms: millis(attempt.whole()),
            at_ms: self.clock_ms(attempt.submitted),
            elapsed_ms: millis(attempt.elapsed[1]),
            cause: attempt.cause.clone(),
            nic_bytes: (0..self.scenario.fabric.topology.ranks())
                .map(|rank| {
                    self.traffic
                        .growth(Link::Access(rank), attempt.submitted, until, |it| it.data_bytes)
                })
                .collect(),
        };
        self.attempts.iter().zip(ends).map(step).collect()
    }

    pub fn commit_latency(&self) -> Option<Duration> {
        let mut latest: BTreeMap<_, [Option<Time>; 2]> = BTreeMap::new();
        for seen in &self.recording.observations {
            if let Seen::Held { group, seq } | Seen::Returned { group, seq } = seen.event {
                let which = usize::from(matches!(seen.event, Seen::Returned { .. }));
                let time = &mut latest.entry((group, seq)).or_default()[which];
                *time = (*time).max(Some(seen.at));
            }
        }
        median(latest.into_values().filter_map(|[held, returned]| Some(returned? - held?)))
    }

    pub fn is_false(&self, outage: &Outage) -> bool {
        outage.is_false(
            &self.scenario.fabric.topology,
            &self.active_intervals,
            self.recording.slack,
        )
    }

    pub fn false_reroutes(&self) -> u64 {
        (self.outages.iter().filter(|outage| self.is_false(outage)).count() + self.shifts.len())
            as u64
    }

    pub fn reroutes(&self, is_wanted: fn(Link) -> bool) -> Vec<Reroute> {
        let reroute = |outage: &Outage| Reroute {
            link: outage.link.name(&self.scenario.fabric.topology),
            at_ms: self.clock_ms(outage.from),
            returned_at_ms: outage.until.map(|at| self.clock_ms(at)),
            is_false: self.is_false(outage),
        };
        self.outages.iter().filter(|outage| is_wanted(outage.link)).map(reroute).collect()
    }

    pub fn server_bytes(&self) -> Vec<u64> {
        let topology = self.scenario.fabric.topology;
        let mut bytes = vec![0; topology.servers as usize];
        for (link, [up, down]) in self.traffic.finals() {
            if let Link::Access(rank) = link {
                bytes[(rank / topology.nics) as usize] += up.data_bytes + down.data_bytes;
            }
        }
        bytes
    }
}
