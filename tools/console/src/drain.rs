//! Takes access links out of service on an operator's word, and says so only once it is true.
//!
//! A drain binds every job on the link's machine, so a rank there asks them all. The same
//! questions are asked before the order and after it, since another may be given meanwhile.

use std::io::{Error, ErrorKind, Result};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use graywire::control::{Job, Kept, LinkUse, Needs, OtherJob, Question, Reach, drain_version};
use graywire_scenario::Link;
use graywire_wire::{Rank, VerdictSource};

use crate::status::Place;
use crate::survey::{ERRAND, FOLLOW_UP};
use crate::{Jobs, Status, Survey};

/// How long the order may take to reach the observers that were not given it.
const PATIENCE: Duration = Duration::from_secs(10);

/// Drains or undrains `names`, which have commas between them, and describes what came of it.
///
/// Every job that uses a link is told, and none is unless all of them can do without it.
pub fn order(jobs: &Jobs, names: &str, drained: bool) -> Result<String> {
    let mut links = vec![Vec::new(); jobs.surveys.len()];
    for name in names.split(',').map(str::trim) {
        let found = jobs.surveys.iter().map(|it| resolve(it, name)).collect::<Result<Vec<_>>>()?;
        let takes = Vec::from_iter(
            jobs.surveys
                .iter()
                .zip(&found)
                .map(|(survey, link)| link.is_some_and(|it| can_carry_order(survey, it))),
        );
        for ((link, links), &is_taken) in found.iter().zip(&mut links).zip(&takes) {
            links.extend(link.filter(|_| is_taken || !takes.contains(&true)));
        }
        if found.iter().all(Option::is_none) {
            return Err(match jobs.troubles.first() {
                Some((_, it)) => Error::other(format!("no job that answers has {name}, and {it}")),
                None => unknown(&jobs.surveys[0], name),
            });
        }
    }
    let prefix =
        |it: &Survey| if jobs.are_several() { format!("job {}: ", it.name) } else { String::new() };
    let touched = || jobs.jobs.iter().zip(&jobs.surveys).zip(&links).filter(|it| !it.1.is_empty());
    let in_job = |survey, it: Error| Error::new(it.kind(), format!("{}{it}", prefix(survey)));
    for (((_, job), survey), links) in touched() {
        check(job, survey, links, drained).map_err(|it| in_job(survey, it))?;
    }
    // Each job's confirmation waits for the others to have left the link.
    for (((_, job), survey), links) in touched().skip(1) {
        survey
            .observers(job)
            .first()
            .map_or(Ok(()), |&it| give(job, it, links, drained, drain_version()))?;
    }
    let mut lines = Vec::new();
    for (((_, job), survey), links) in touched() {
        let outcomes = tell(job, survey, links, drained).map_err(|it| in_job(survey, it));
        if outcomes.as_ref().is_err_and(|it| it.kind() == ErrorKind::InvalidInput) {
            for (((_, job), survey), links) in touched() {
                withdraw(job, survey, links).map_err(|it| in_job(survey, it))?;
            }
        }
        lines.extend(outcomes?.iter().map(|line| format!("{}{line}", prefix(survey))));
    }
    Ok(lines.join("\n"))
}

/// Whether these names mean the same links in every job, as `HOST:INTERFACE` and `SWITCH:PORT` do.
pub fn are_physical(names: &str) -> bool {
    names.split(',').all(|name| name.contains(':'))
}

/// A job of one server, or one that has lost the link's owner, is told only if no other job has
/// the link. It is asked, and obeys, through the link's machine all the same.
fn can_carry_order(survey: &Survey, link: Rank) -> bool {
    let owner = survey.overview.nics.get(link as usize).map(|it| it.owner);
    survey.servers().len() > 1 && owner.is_some_and(|it| !survey.overview.exited.contains(&it))
}

fn refusal(why: impl Into<String>) -> Error {
    Error::new(ErrorKind::InvalidInput, why.into())
}

/// Refuses a drain to which this job objects, or another on the links' machines. Otherwise it says
/// why it is not sure that those others have left the links, if it is not.
fn check(job: &Job, survey: &Survey, links: &[Rank], drained: bool) -> Result<Option<String>> {
    if !drained {
        return Ok(None);
    }
    if let Some(objection) = Needs::of(&survey.overview).objection(links) {
        return Err(refusal(objection));
    }
    if survey.overview.topology.is_some() {
        return Ok(None);
    }
    // Only each process knows which rails it has in common with its peers.
    if survey.overview.is_under_nccl {
        let uses = job.ask::<Vec<LinkUse>>(&survey.observers(job), Question::Uses, FOLLOW_UP)?;
        let asked =
            uses.values().flat_map(|it| links.iter().filter_map(|&at| it.answer.get(at as usize)));
        if let Some(objection) = asked.filter_map(|it| it.objection.clone()).next() {
            return Err(refusal(objection));
        } else if uses.len() < survey.located.len() {
            return Err(refusal(
                "one of its processes does not answer, so resume it or end it first",
            ));
        }
    }
    let (others, mut doubt) = (survey.ask_other_jobs(job, links.iter().copied())?, None);
    for &link in links {
        let (place, name) = (Place::of(survey, Link::Access(link)), survey.link_name(link));
        let server = survey.overview.nics.get(link as usize).map(|it| it.server);
        let Some((others, interface)) = server.and_then(|it| others.get(&it)).zip(place.interface)
        else {
            doubt = Some(format!("no rank beside {name} says whether other jobs still use it"));
            continue;
        };
        let who =
            |it: &OtherJob| format!("job {} (process {}) runs beside {name}", it.name, it.pid);
        for other in others {
            if let Some(objection) = other.objection(&interface) {
                return Err(refusal(format!("{}, and {objection}", who(other))));
            }
            if other.may_use(&interface) {
                doubt = Some(match remedy(other, &interface) {
                    Some(remedy) => format!("{}, and {remedy}", who(other)),
                    None => doubt.unwrap_or(format!(
                        "{name} is not known to be free: its NIC is shared with containers or virtual \
                         functions that cannot be seen from here. Check the counters of the switch's \
                         port before you pull the cable"
                    )),
                });
            }
        }
    }
    Ok(doubt)
}

/// What an operator can do about an `other` job that may still use this `interface`, if it is seen.
fn remedy(other: &OtherJob, interface: &str) -> Option<String> {
    Some(match (other.reach, other.uses_through(interface).next()) {
        (Reach::Own, None) => "has not left it".into(),
        (Reach::Own, Some(own)) => format!("has the same cable as {own}; drain that too"),
        (Reach::OtherUser, _) => "is another user's, who must drain it too".into(),
        (Reach::OtherNamespace, _) => {
            "has it in another network namespace, so only a drain there can confirm that".into()
        }
        (Reach::Unseen, _) => return None,
    })
}

/// Ends the drains of those `links` that had none at the `survey`.
fn withdraw(job: &Job, survey: &Survey, links: &[Rank]) -> Result<()> {
    let new =
        Vec::from_iter(links.iter().copied().filter(|&link| drains(survey).all(|it| it.1 != link)));
    tell(job, survey, &new, false).map(drop).map_err(|it| {
        Error::other(format!(
            "a job needs the link after all, so undrain it; to do so here failed: {it}"
        ))
    })
}

fn give(job: &Job, to: SocketAddr, links: &[Rank], drained: bool, version: u64) -> Result<()> {
    let order = |&link| job.ask::<()>(&[to], Question::Drain { link, drained, version }, FOLLOW_UP);
    links.iter().try_for_each(|it| order(it).map(drop))
}

fn tell(job: &Job, survey: &Survey, links: &[Rank], drained: bool) -> Result<Vec<String>> {
    let version = drain_version();
    let (observers, until) = (survey.observers(job), Instant::now() + PATIENCE);
    let mut problem = "the job has not confirmed the order; see `graywire status`".to_owned();
    let (mut is_kept, mut objection) = (false, None);
    // One rank is told, and the news must spread to the others as any verdict does. If it does not,
    // that rank may be cut off, and the next is told.
    for observer in observers.iter().cycle().take_while(|_| Instant::now() < until) {
        if !is_kept && objection.is_none() {
            give(job, *observer, links, drained, version)?;
        }
        std::thread::sleep(Duration::from_millis(200));
        let later = Survey::take(job)?;
        let doubt = match check(job, &later, links, drained) {
            // Of two drains that conflict, the later is withdrawn.
            Err(error) if has_later_drain(&later, links) => {
                objection = Some(error);
                continue;
            }
            checked => checked?,
        };
        objection = None;
        let status = Status::of(&later);
        let outcome = |&link: &Rank| outcome(&status, &survey.link_name(link), drained);
        if let Some(lines) = links.iter().map(outcome).collect::<Option<Vec<_>>>() {
            let unkept =
                links.iter().find_map(|&it| Some((it, keep(job, &later, it, drained).err()?)));
            is_kept = unkept.is_none();
            problem = match (unkept, doubt) {
                (Some((link, why)), _) => format!(
                    "this job obeys the order for {}, but the next job may not, since {why}; mend \
                     that, and give the order again",
                    survey.link_name(link)
                ),
                (None, Some(doubt)) => format!("this job obeys the order, but {doubt}"),
                (None, None) => return Ok(lines),
            };
        } else if let Some(doubt) = doubt {
            problem = format!("the order is given, but {doubt}");
        }
    }
    Err(objection.unwrap_or(Error::new(ErrorKind::TimedOut, problem)))
}

/// The version and link of each drain.
fn drains(survey: &Survey) -> impl Iterator<Item = (u64, Rank)> {
    let orders = survey.overview.faulty.iter().filter(|it| it.0.judge == VerdictSource::Operator);
    orders.map(|(it, _)| (it.version, it.link))
}

fn has_later_drain(survey: &Survey, links: &[Rank]) -> bool {
    drains(survey).any(|it| links.contains(&it.1))
        && drains(survey).max().is_some_and(|it| !links.contains(&it.1))
}

/// Only a rank that has the link can write an order down. An emulated fabric keeps none.
fn keep(job: &Job, survey: &Survey, link: Rank, drained: bool) -> Result<()> {
    if survey.overview.topology.is_some() {
        return Ok(());
    }
    let place = survey.overview.nics.get(link as usize).ok_or(ErrorKind::NotFound)?;
    let (whom, question) = match survey.reaches(place.owner) {
        true => (job.ranks.get(&place.owner).copied(), Question::Keep { link }),
        false => (
            survey.speaker_for(job, place.server),
            Question::KeepThrough { link, owner: place.owner },
        ),
    };
    let replies = job.ask::<Kept>(whom.as_slice(), question, ERRAND)?;
    match replies.into_values().next().map(|it| it.answer) {
        Some(Ok(kept)) if kept != Some(!drained) => Ok(()),
        Some(Ok(_)) => Err(Error::other("its rank has not taken it")),
        Some(Err(why)) => Err(Error::other(format!("its rank cannot write to TMPDIR ({why})"))),
        None => Err(Error::other("its rank did not answer")),
    }
}

fn resolve(survey: &Survey, name: &str) -> Result<Option<Rank>> {
    let by_rank = (0..survey.size).find(|rank| format!("rank{rank}") == name);
    let is_named = |&nic: &Rank| {
        survey.link_name(nic) == name || Place::of(survey, Link::Access(nic)).is_called(name)
    };
    let nics = Needs::of(&survey.overview).servers.into_values().flatten();
    match Vec::from_iter(nics.filter(is_named))[..] {
        [] => Ok(by_rank.map(|rank| survey.home_of(rank))),
        [nic] => Ok(Some(nic)),
        [one, other, ..] => {
            let [one, other] = [one, other].map(|nic| survey.link_name(nic));
            let problem = format!("{name} could be {one} or {other}; give one of those names");
            Err(Error::new(ErrorKind::InvalidInput, problem))
        }
    }
}

fn unknown(survey: &Survey, name: &str) -> Error {
    let last = (survey.overview.nics.len() as Rank).saturating_sub(1);
    let physical = Place::of(survey, Link::Access(last)).near_name();
    let physical = physical.map_or(String::new(), |it| format!(" ({it})"));
    let last = survey.link_name(last);
    let problem =
        format!("{name} is none of this job's access links, which are s0.n0 to {last}{physical}");
    Error::new(ErrorKind::InvalidInput, problem)
}

/// `None` until the job shows the order carried out.
fn outcome(status: &Status, name: &str, drained: bool) -> Option<String> {
    let faulty = status.faulty_links.iter().find(|faulty| faulty.link == name);
    let place = status.links.iter().find(|it| it.link == name).and_then(|it| it.place.in_words());
    let name = place.map_or(name.into(), |place| format!("{name} ({place})"));
    match (faulty, drained) {
        (Some(faulty), true) if faulty.drained && !faulty.in_use => Some(format!(
            "{name} is drained; its traffic moved to {}",
            faulty.traffic_moved_to.join(", ")
        )),
        (Some(faulty), false) if !faulty.drained => {
            Some(format!("{name} is undrained, but faulty; it returns once it has stayed clean"))
        }
        (None, false) if status.answering > 0 => Some(format!("{name} is in service")),
        _ => None,
    }
}
