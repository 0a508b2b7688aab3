//! Takes access links out of service on an operator's word, and says so only once it is true.

use std::collections::BTreeSet;
use std::io::{Error, ErrorKind, Result};
use std::time::{Duration, Instant};

use graywire::control::{Job, Question, drain_version};
use graywire_scenario::Link;
use graywire_wire::Rank;

use crate::status::Place;
use crate::survey::FOLLOW_UP;
use crate::{Jobs, Status, Survey};

/// How long the order may take to reach the observers that were not given it.
const PATIENCE: Duration = Duration::from_secs(10);

/// Drains or undrains `names`, which have commas between them, and describes what came of it.
///
/// Every job that uses a link is told, and none is unless all of them can do without it.
pub fn order(jobs: &Jobs, names: &str, drained: bool) -> Result<String> {
    let mut links = vec![Vec::new(); jobs.surveys.len()];
    for name in names.split(',').map(str::trim) {
        let mut is_known = false;
        for (survey, links) in jobs.surveys.iter().zip(&mut links) {
            let link = resolve(survey, name)?;
            is_known |= link.is_some();
            links.extend(link);
        }
        if !is_known {
            return Err(unknown(&jobs.surveys[0], name));
        }
    }
    let prefix =
        |it: &Survey| if jobs.are_several() { format!("job {}: ", it.name) } else { String::new() };
    let touched = || jobs.jobs.iter().zip(&jobs.surveys).zip(&links).filter(|it| !it.1.is_empty());
    let in_job = |survey, it: Error| Error::new(it.kind(), format!("{}{it}", prefix(survey)));
    for ((_, survey), links) in touched() {
        check(survey, links, drained).map_err(|it| in_job(survey, it))?;
    }
    let mut lines = Vec::from_iter(jobs.troubles.iter().map(|it| format!("not told: {it}")));
    for ((job, survey), links) in touched() {
        let outcomes = tell(job, survey, links, drained).map_err(|it| in_job(survey, it))?;
        lines.extend(outcomes.iter().map(|line| format!("{}{line}", prefix(survey))));
    }
    Ok(lines.join("\n"))
}

/// Whether these names mean the same links in every job, as `HOST:INTERFACE` and `SWITCH:PORT` do.
pub fn are_physical(names: &str) -> bool {
    names.split(',').all(|name| name.contains(':'))
}

fn check(survey: &Survey, links: &[Rank], drained: bool) -> Result<()> {
    if survey.overview.is_under_nccl {
        return Err(Error::new(ErrorKind::InvalidInput, "links cannot be drained under NCCL"));
    }
    if drained {
        spare_a_path(survey, links)?;
        spare_a_rail(survey, links)?;
    }
    Ok(())
}

fn tell(job: &Job, survey: &Survey, links: &[Rank], drained: bool) -> Result<Vec<String>> {
    let version = drain_version();
    let (observers, until) = (survey.observers(job), Instant::now() + PATIENCE);
    let mut problem = "the job has not confirmed the order; see `graywire status`".to_owned();
    // One rank is told, and the news must spread to the others as any verdict does. If it does not,
    // that rank may be cut off, and the next is told.
    for observer in observers.iter().cycle().take_while(|_| Instant::now() < until) {
        for &link in links {
            job.ask::<()>(&[*observer], Question::Drain { link, drained, version }, FOLLOW_UP)?;
        }
        std::thread::sleep(Duration::from_millis(200));
        let later = Survey::take(job)?;
        let status = Status::of(&later);
        let outcome = |&link: &Rank| outcome(&status, &survey.link_name(link), drained);
        if let Some(lines) = links.iter().map(outcome).collect::<Option<Vec<_>>>() {
            let unkept =
                links.iter().find_map(|&it| Some((it, keep(job, &later, it, drained).err()?)));
            let Some((link, why)) = unkept else { return Ok(lines) };
            problem = format!(
                "this job obeys the order for {}, but the next job may not, since {why}; mend \
                 that, and give the order again",
                survey.link_name(link)
            );
        }
    }
    Err(Error::new(ErrorKind::TimedOut, problem))
}

/// Only a rank that has the link can write an order down. An emulated fabric keeps none.
fn keep(job: &Job, survey: &Survey, link: Rank, drained: bool) -> Result<()> {
    type Kept = std::result::Result<Option<bool>, String>;
    if survey.overview.topology.is_some() {
        return Ok(());
    }
    let owner = survey.overview.nics.get(link as usize).and_then(|it| job.ranks.get(&it.owner));
    let replies = job.ask::<Kept>(owner.copied().as_slice(), Question::Keep { link }, FOLLOW_UP)?;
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
    match Vec::from_iter((0..survey.overview.nics.len() as Rank).filter(is_named))[..] {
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

/// Ranks never give up a server's last link, so to say that it was drained would be a trap.
fn spare_a_path(survey: &Survey, links: &[Rank]) -> Result<()> {
    let is_faulty = |nic| survey.overview.faulty.iter().any(|(verdict, _)| verdict.link == nic);
    let is_spare = |nic: &Rank| {
        !links.contains(nic) && !is_faulty(*nic) && !survey.unattended().any(|it| it == *nic)
    };
    for (server, nics) in survey.servers() {
        if nics.iter().any(|nic| links.contains(nic)) && !nics.iter().any(is_spare) {
            let problem = format!("that would leave server {server} with no clean link");
            return Err(Error::new(ErrorKind::InvalidInput, problem));
        }
    }
    Ok(())
}

/// Where no route joins the rails, two servers keep using the last rail that they share, whatever is said of it.
fn spare_a_rail(survey: &Survey, links: &[Rank]) -> Result<()> {
    let overview = &survey.overview;
    if overview.cross_rail {
        return Ok(());
    }
    let avoided = BTreeSet::from_iter(overview.excluded.iter().copied().chain(survey.unattended()));
    let is_in_job = |nic: &Rank| !overview.left_out.contains(&overview.nics[*nic as usize].owner);
    let mut servers = survey.servers();
    servers.retain(|_, nics| nics.iter().any(is_in_job));
    let touched = servers.iter().filter(|(_, nics)| nics.iter().any(|it| links.contains(it)));
    for (server, ours) in touched {
        for (other, theirs) in servers.iter().filter(|(other, _)| *other != server) {
            let rails = || ours.iter().zip(theirs).map(|(near, far)| [near, far]);
            let is_working = |ends: &[&Rank; 2]| !ends.iter().any(|it| avoided.contains(it));
            let is_drained = |ends: [&Rank; 2]| ends.iter().any(|it| links.contains(it));
            if rails().any(is_drained) && rails().filter(is_working).all(is_drained) {
                let problem = format!(
                    "that would leave servers {server} and {other} with no clean rail in common"
                );
                return Err(Error::new(ErrorKind::InvalidInput, problem));
            }
        }
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use graywire::control::{NicPlace, Overview};

    use super::*;

    /// Three servers of two NICs, of which `s1.n1` is out of service.
    fn survey(cross_rail: bool, left_out: Vec<Rank>) -> Survey {
        let nics = NicPlace::one_each(3, 2);
        let overview =
            Overview { nics, excluded: vec![3], cross_rail, left_out, ..Overview::default() };
        Survey { overview, ..Survey::default() }
    }

    #[test]
    fn the_last_rail_between_two_servers_is_not_drained() {
        let error = spare_a_rail(&survey(false, vec![]), &[0]).unwrap_err();
        assert!(error.to_string().contains("servers 0 and 1"), "{error}");
        spare_a_rail(&survey(false, vec![]), &[1, 3, 5]).unwrap();
        spare_a_rail(&survey(true, vec![]), &[0]).unwrap();
        spare_a_rail(&survey(false, vec![2, 3]), &[0]).unwrap();
        spare_a_rail(&survey(false, vec![2, 3]), &[0, 5]).unwrap_err();
    }
}
