//! A status in words. However large the job, what matters fits on one screen.

use std::fmt;

use graywire_wire::{Direction, Rank, Symptom};

use super::links::LinkProblem;
use super::loads::{LinkLoad, ShareReason};
use super::numbers::{BadNumbers, Kind};
use super::ranks::Who;
use super::stragglers::SlowServer;
use super::{FaultyLink, FaultySwitch, Health, LONG_WAIT_MS, Status};
use crate::words::{count, number, some, span};

const MAX_PROBLEMS: usize = 10;
const MAX_NAMES: usize = 8;

/// What the terminal shows.
#[derive(Clone, Debug)]
pub struct Text {
    pub(crate) health: Health,
    pub(crate) title: String,
    pub(crate) problems: Vec<Problem>,
    pub(crate) footer: Vec<String>,
}

#[derive(Clone, Debug)]
pub(crate) struct Problem {
    pub headline: String,
    pub details: Vec<(&'static str, String)>,
    /// Whether it holds the job up, or only slows it.
    pub is_severe: bool,
}

impl Status {
    /// Puts it in words, the gravest first.
    pub fn text(&self) -> Text {
        let late_ms = self.late.iter().filter_map(|who| who.late_ms).max().unwrap_or(0);
        let missing = match &self.store_trouble {
            Some(_) => "could not be located, since the store does not answer".into(),
            None => "not started, or gone".into(),
        };
        let ranks = [
            (&self.exited, "exited, and not yet replaced".into()),
            (&self.silent, "silent (stopped, hung or unreachable)".into()),
            (
                &self.late,
                format!("late by {} (alive, but yet to make the call)", span(late_ms as f64)),
            ),
            (&self.missing, missing),
        ];
        let ranks = ranks.into_iter().filter_map(|(who, what)| of_ranks(who, what));
        let unreachable = "stepping, but cannot be reached from here (a firewall, or no route)";
        let unreachable = of_ranks(&self.unreachable, unreachable.into());
        let ranks = ranks.chain(unreachable.map(|it| Problem { is_severe: false, ..it }));
        let ranks = ranks.chain(self.store_trouble.iter().map(|why| Problem {
            headline: "the store does not answer, so no rank can be replaced".into(),
            details: vec![("cause", why.clone())],
            is_severe: false,
        }));
        let sources = || self.bad_numbers.chunk_by(|a, b| a.kind == b.kind);
        let ranks = ranks.chain(sources().filter(|it| it[0].is_problem()).map(of_numbers));
        let ranks = ranks.chain(self.stragglers.iter().map(of_straggler));
        let links = self.faulty_links.iter().filter(|link| link.part_of.is_none());
        let problems =
            ranks.chain(self.faulty_switches.iter().map(of_switch)).chain(links.map(of_link));
        let problems = problems.chain(self.links.iter().filter_map(of_load));

        let step = match self.step {
            Some(step) => format!("at step {step}"),
            None if self.fabric == "NCCL" => "on this machine".into(),
            None => "before its first step".into(),
        };
        let wait = self.waiting_ms.filter(|&ms| ms >= LONG_WAIT_MS);
        let wait = wait.map_or(String::new(), |ms| format!(", waiting for {}", span(ms as f64)));
        let mut footer = vec![format!(
            "{} of {} answer; {}, {} fabric; {} out of service",
            number(self.answering as u64),
            count(self.ranks as usize, "rank"),
            count(self.servers, "server"),
            self.fabric,
            count(self.faulty_links.iter().filter(|link| !link.in_use).count(), "link"),
        )];
        footer.extend(self.protection());
        let passed = sources().filter(|it| !it[0].is_problem()).map(of_numbers);
        footer.extend(passed.map(|it| format!("{}; that has passed", it.headline)));
        footer.extend(of_ranks(&self.closed, "closed".into()).map(|it| it.headline));
        footer.extend(self.last_failure.iter().map(|last| {
            let (failures, ago) =
                (count(self.failures as usize, "failure"), span(last.ago_ms as f64));
            format!("{failures} so far; the last, {ago} ago: {}", last.cause)
        }));
        Text {
            health: self.health,
            title: format!("job {} is {} {step}{wait}", self.job, self.health),
            problems: problems.collect(),
            footer,
        }
    }

    fn protection(&self) -> Option<String> {
        let launcher = self.launcher.map(|it| {
            let restarts = count(it.restarts as usize, "restart");
            match it.spares_wanted {
                0 => restarts,
                wanted => format!(
                    "{} of {} ready; {restarts}",
                    it.spares,
                    count(wanted as usize, "spare")
                ),
            }
        });
        let age = self.snapshot_age_ms.map(|it| format!("last snapshot {} ago", span(it as f64)));
        launcher.into_iter().chain(age).reduce(|first, second| format!("{first}; {second}"))
    }
}

/// Of one kind, and not empty.
fn of_numbers(bad: &[BadNumbers]) -> Problem {
    let BadNumbers { kind, step, ago_ms, times, .. } = bad[0];
    let what = match kind {
        Kind::NotFinite => format!("first to send a NaN or an infinity, at step {step}"),
        Kind::Huge => {
            let times = times.unwrap_or_default();
            format!("sent values about {times:.0e} times the usual size, at step {step}")
        }
        Kind::ReplicaDiffers => {
            format!("has had other weights than its replicas since step {step} or before")
        }
    };
    let ranks = bad.iter().map(|it| (it.rank, it.server, &it.host));
    let mut problem = about(&Vec::from_iter(ranks), what);
    problem.details.extend(ago_ms.map(|it| ("when", format!("{} ago", span(it as f64)))));
    problem
}

fn of_ranks(ranks: &[Who], what: String) -> Option<Problem> {
    let ranks = Vec::from_iter(ranks.iter().map(|who| (who.rank, who.server, &who.host)));
    (!ranks.is_empty()).then(|| about(&ranks, what))
}

/// Each rank comes with its server and its host.
fn about(ranks: &[(Rank, Option<u32>, &Option<String>)], what: String) -> Problem {
    let names: Vec<_> = ranks.iter().map(|who| who.0.to_string()).collect();
    let noun = if ranks.len() == 1 { "rank" } else { "ranks" };
    let mut places: Vec<_> = ranks.iter().filter_map(|who| Some(server(who.1?, who.2))).collect();
    places.dedup();
    Problem {
        headline: format!("{noun} {}: {what}", some(&names, MAX_NAMES)),
        details: Vec::from_iter((!places.is_empty()).then(|| ("where", some(&places, 4)))),
        is_severe: true,
    }
}

fn of_straggler(slow: &SlowServer) -> Problem {
    let ranks = Vec::from_iter(slow.ranks.iter().map(ToString::to_string));
    let (place, percent) = (server(slow.server, &slow.host), 100.0 * slow.cost);
    Problem {
        headline: format!("{place} is a straggler: it makes steps about {percent:.0}% longer"),
        details: vec![
            ("ranks", some(&ranks, MAX_NAMES)),
            ("late", format!("by {} in each step, beside most ranks", span(slow.late_ms))),
        ],
        is_severe: false,
    }
}

fn of_switch(switch: &FaultySwitch) -> Problem {
    let what = match switch.link_problem.map(|it| it.symptom) {
        _ if !switch.answers => "does not answer",
        Some(Symptom::FaultySwitch) => "drops frames inside itself, or has no way up",
        _ => "is faulty on every link below it",
    };
    let mut details = Vec::new();
    if let Some(link_problem) = &switch.link_problem {
        let traffic = match switch.switch.starts_with("spine") {
            true => "moved to the other spines, where there are any",
            false => "moved to each server's NICs on other leaves, where there are any",
        };
        details = vec![
            ("links", some(&switch.links, MAX_NAMES)),
            ("loss", format!("up to {}", percent(link_problem.loss_rate))),
            ("since", since(link_problem)),
            ("traffic", traffic.into()),
            ("returns", returns(link_problem)),
        ];
    }
    Problem { headline: format!("switch {} {what}", switch.switch), details, is_severe: false }
}

fn of_link(link: &FaultyLink) -> Problem {
    let link_problem = &link.link_problem;
    let way = match link_problem.direction {
        Direction::Up => "going up (toward the spines)",
        Direction::Down => "going down (toward the hosts)",
        Direction::Both => "in both directions",
    };
    let what = match link_problem.symptom {
        Symptom::Lossy | Symptom::Degraded | Symptom::FaultySwitch => {
            format!("loses {} {way}", percent(link_problem.loss_rate))
        }
        Symptom::Silent => format!("carries nothing {way}"),
        Symptom::Slow => format!("runs below its rate {way}"),
        Symptom::VerySlow => format!("runs at under a fifth of its rate {way}"),
        Symptom::Late => format!("adds {:.1} ms to a round trip", link_problem.delay_ms),
        Symptom::Stalling => format!("stalls for about {:.0} ms {way}", link_problem.delay_ms),
        Symptom::NoCarrier => "has no carrier".into(),
        Symptom::Drained => "is drained".into(),
    };
    let interface =
        link.place.interface.as_ref().map_or(String::new(), |name| format!(" ({name})"));
    let ends = [
        link.server
            .zip(link.nic)
            .map(|(it, nic)| format!("{} NIC {nic}{interface}", server(it, &link.place.host))),
        link.rank.map(|rank| format!("rank {rank}")),
        link.place.far_name(),
    ];
    let traffic = match link.in_use {
        true if !link.used_by.is_empty() && !link.traffic_moved_to.is_empty() => {
            format!("STILL ON IT, or may be, from job {}", some(&link.used_by, MAX_NAMES))
        }
        true if !link_problem.symptom.is_failure() => {
            "still on it, since leaving would cost more".into()
        }
        true => "STILL ON IT, since there is no cleaner link".into(),
        false if link.traffic_moved_to.is_empty() => {
            "NONE, since its server has no other link".into()
        }
        false => format!("moved to {}", some(&link.traffic_moved_to, MAX_NAMES)),
    };
    let undrain = || format!("after `graywire undrain {}`", link.link);
    Problem {
        headline: format!("link {} {what}", link.link),
        details: vec![
            ("where", ends.into_iter().flatten().collect::<Vec<_>>().join(", ")),
            ("since", since(link_problem)),
            ("traffic", traffic),
            ("returns", if link.drained { undrain() } else { returns(link_problem) }),
        ],
        is_severe: link.in_use,
    }
}

/// A link that is in service, and that the scheduler is sparing.
fn of_load(load: &LinkLoad) -> Option<Problem> {
    let what = match load.reason {
        ShareReason::Slow => "is slower than the other rails, so it is given less",
        ShareReason::Stalled => "is not answering, so its messages go by the other rails",
        ShareReason::KeepsUp | ShareReason::OutOfService => return None,
    };
    let share = format!(
        "{:.0}% of what its server sends, at {} a message",
        load.share * 100.0,
        span(load.delivery_ms)
    );
    let place = load.place.in_words().map(|it| ("where", it));
    Some(Problem {
        headline: format!("link {} {what}", load.link),
        details: place.into_iter().chain([("traffic", share)]).collect(),
        is_severe: false,
    })
}

fn server(server: u32, host: &Option<String>) -> String {
    match host {
        Some(host) => format!("server {server} ({host})"),
        None => format!("server {server}"),
    }
}

fn percent(rate: f64) -> String {
    format!("{:.2}%", rate * 100.0)
}

fn since(link_problem: &LinkProblem) -> String {
    let (clock, ago) =
        (link_problem.since.strftime("%H:%M:%S UTC"), span(link_problem.for_ms as f64));
    let judge = format!("{:?}", link_problem.judge).to_lowercase();
    format!("{clock}, {ago} ago, on the {judge}'s word")
}

fn returns(link_problem: &LinkProblem) -> String {
    match link_problem.returns_after_clean_ms {
        0 => "by itself, once it is clean".into(),
        ms => format!("by itself, once it has been clean for {}", span(ms.into())),
    }
}

impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_uppercase())
    }
}

impl fmt::Display for Text {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.title)?;
        for problem in self.problems.iter().take(MAX_PROBLEMS) {
            writeln!(f, "! {}", problem.headline)?;
            for (label, detail) in &problem.details {
                writeln!(f, "    {label:8} {detail}")?;
            }
            writeln!(f)?;
        }
        if let Some(more @ 1..) = self.problems.len().checked_sub(MAX_PROBLEMS) {
            writeln!(f, "! and {} more, which --json lists\n", number(more as u64))?;
        }
        self.footer.iter().try_for_each(|line| writeln!(f, "{line}"))
    }
}
