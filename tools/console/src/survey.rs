//! One round of questions to a job.
//!
//! Every rank is asked about itself, which takes one small datagram each way. Only a few
//! *observers* are asked about the whole job, since all ranks hear every verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use graywire::GroupId;
use graywire::control::{
    Host, Job, NCCL_JOB, NicPlace, OtherJob, Overview, Question, Reply, Vitals,
};
use graywire_lab::monitor::Readings;
use graywire_link::{PortTelemetry, SwitchId};
use graywire_wire::{MAX_RANKS, Rank, Time, VerdictSource};

/// A rank that takes longer is called silent.
const ROLL_CALL: Duration = Duration::from_millis(800);
pub(crate) const FOLLOW_UP: Duration = Duration::from_millis(450);
/// For a question that a rank passes on, which may be to one that is stopped.
pub(crate) const ERRAND: Duration = Duration::from_millis(1200);

/// All that a job said.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    pub(crate) name: String,
    pub(crate) size: u32,
    /// The ranks that were asked.
    pub(crate) located: BTreeSet<Rank>,
    pub(crate) store_trouble: Option<String>,
    pub(crate) ranks: BTreeMap<Rank, Reply<Vitals>>,
    /// Those of them that answered only through another rank of their server.
    pub(crate) relayed: BTreeSet<Rank>,
    /// Whether a rank that did not answer has since taken part in a collective, as all ranks did.
    pub(crate) is_stepping: bool,
    pub(crate) overview: Overview,
    /// Each rank's machine and cards, as the job's directory has them.
    pub(crate) listed: BTreeMap<Rank, Arc<Host>>,
    /// The other jobs of each server that has a link out of service.
    pub(crate) other_jobs: BTreeMap<u32, Vec<OtherJob>>,
    /// How many failures the job is known to have had, though their witnesses may be gone.
    pub(crate) least_failures: u64,
    /// Each server's machine.
    pub(crate) hosts: BTreeMap<u32, String>,
    /// Each switch's clock and ports.
    pub(crate) switches: BTreeMap<SwitchId, (Time, Vec<PortTelemetry>)>,
}

impl Survey {
    /// Questions every rank and switch.
    pub fn take(job: &Job) -> io::Result<Self> {
        let everyone = Vec::from_iter(job.ranks.values().copied());
        let replies = job.ask::<Vitals>(&everyone, Question::Vitals, ROLL_CALL)?;
        let mut survey = Self {
            name: job.name.clone(),
            located: job.ranks.keys().copied().collect(),
            listed: job.hosts.clone(),
            store_trouble: job.store_trouble.clone(),
            ..Self::of(replies.into_values())
        };
        let named = survey.ranks.values().filter_map(|it| it.answer.monitor);
        let monitors = Vec::from_iter(named.chain(job.monitors.iter().copied()));
        let observers = survey.observers(job);
        let has_silent = survey.ranks.len() < job.ranks.len();
        let witnesses = if has_silent { &observers[..] } else { &[] };
        let (overviews, readings, later) = std::thread::scope(|scope| {
            let later = scope.spawn(|| job.ask::<Vitals>(witnesses, Question::Vitals, FOLLOW_UP));
            let readings =
                scope.spawn(|| job.ask::<Readings>(&monitors, Question::Switches, FOLLOW_UP));
            (job.ask(&observers, Question::Overview, FOLLOW_UP), readings.join(), later.join())
        });
        let later = later.map_err(|_| io::ErrorKind::Other)??;
        survey.is_stepping = later.values().any(|it| survey.has_stepped(&it.answer));
        survey.believe(overviews?.into_values().map(|it| it.answer).collect());
        for reply in readings.map_err(|_| io::ErrorKind::Other)??.into_values() {
            survey.read(reply.answer);
        }
        let (other_jobs, relayed) = std::thread::scope(|scope| {
            let relayed = scope.spawn(|| survey.ask_siblings(job));
            (survey.ask_other_jobs(job, survey.overview.excluded.iter().copied()), relayed.join())
        });
        survey.other_jobs = other_jobs?;
        for reply in relayed.map_err(|_| io::ErrorKind::Other)?? {
            survey.relayed.insert(reply.answer.rank);
            survey.ranks.insert(reply.answer.rank, reply);
        }
        let arrivals = survey.ask_arrivals(job)?;
        survey.ranks.extend(arrivals.into_iter().map(|it| (it.answer.rank, it)));
        Ok(survey)
    }

    /// The answers of silent ranks, by way of their servers' others. A rank that has one NIC is cut
    /// off from the operator if that is out of service, or if the operator's on its rail is.
    fn ask_siblings(&self, job: &Job) -> io::Result<Vec<Reply<Vitals>>> {
        if self.overview.topology.is_some() || self.overview.excluded.is_empty() {
            return Ok(Vec::new());
        }
        let is_silent = |it: &Rank| self.located.contains(it) && !self.ranks.contains_key(it);
        let silent = self.located.iter().copied().filter(is_silent);
        let servers = BTreeSet::from_iter(silent.filter_map(|it| self.server_of(it)));
        let speakers =
            Vec::from_iter(servers.into_iter().filter_map(|it| self.speaker_for(job, it)));
        let replies = job.ask::<Vec<Vitals>>(&speakers, Question::Siblings, ERRAND)?.into_values();
        let each = replies.flat_map(|Reply { answer, asked, heard }| {
            answer.into_iter().map(move |answer| Reply { answer, asked, heard })
        });
        Ok(each.filter(|it| is_silent(&it.answer.rank)).collect())
    }

    /// Whether this rank has answered by itself.
    pub(crate) fn reaches(&self, rank: Rank) -> bool {
        self.ranks.contains_key(&rank) && !self.relayed.contains(&rank)
    }

    /// The other jobs of each server that has one of these `links`, if any of its ranks answers.
    pub(crate) fn ask_other_jobs(
        &self,
        job: &Job,
        links: impl Iterator<Item = Rank>,
    ) -> io::Result<BTreeMap<u32, Vec<OtherJob>>> {
        let real = links.filter(|_| self.overview.topology.is_none());
        let servers = BTreeSet::from_iter(
            real.filter_map(|it| Some(self.overview.nics.get(it as usize)?.server)),
        );
        let speakers = servers.into_iter().filter_map(|it| Some((self.speaker_for(job, it)?, it)));
        // Jobs on loopback share no cable.
        let (on_loopback, speakers): (BTreeMap<_, _>, _) =
            speakers.partition(|it| it.0.ip().is_loopback() && !self.overview.is_under_nccl);
        let replies =
            job.ask(&Vec::from_iter(speakers.keys().copied()), Question::OtherJobs, ERRAND)?;
        let answers = replies.into_iter().map(|(from, it)| (speakers[&from], it.answer));
        Ok(answers.chain(on_loopback.into_values().map(|it| (it, Vec::new()))).collect())
    }

    /// A rank of this `server` that has answered.
    pub(crate) fn speaker_for(&self, job: &Job, server: u32) -> Option<SocketAddr> {
        let can_speak = |&&it: &&Rank| self.server_of(it) == Some(server) && self.reaches(it);
        job.ranks.get(self.ranks.keys().find(can_speak)?).copied()
    }

    pub(crate) fn of(replies: impl Iterator<Item = Reply<Vitals>>) -> Self {
        let possible =
            replies.filter(|it| it.answer.rank < it.answer.size && it.answer.size <= MAX_RANKS);
        let ranks = BTreeMap::from_iter(possible.map(|it| (it.answer.rank, it)));
        let size = ranks.values().map(|it| it.answer.size).max().unwrap_or(0);
        Self { size, ranks, ..Self::default() }
    }

    /// The answers of the ranks that the job has not shrunk away.
    pub(crate) fn members(&self) -> impl Iterator<Item = &Reply<Vitals>> {
        let left_out = BTreeSet::from_iter(&self.overview.left_out);
        self.ranks.values().filter(move |it| !left_out.contains(&it.answer.rank))
    }

    /// Whether all ranks have committed a call that this one had not yet made at the roll call.
    fn has_stepped(&self, later: &Vitals) -> bool {
        let world = |vitals: &Vitals| {
            vitals.snapshot.as_ref()?.groups.iter().find(|it| it.group == GroupId::WORLD).cloned()
        };
        let earlier = self.ranks.get(&later.rank).and_then(|it| world(&it.answer));
        earlier.zip(world(later)).is_some_and(|(earlier, later)| {
            later.epoch == earlier.epoch && later.committed > earlier.called
        })
    }

    /// Three ranks as far apart as can be, so that one cut-off server does not speak for the job.
    /// Under NCCL each process knows only its own paths, so there it is all of them.
    pub(crate) fn observers(&self, job: &Job) -> Vec<SocketAddr> {
        let running =
            self.ranks.iter().filter(|it| it.1.answer.snapshot.is_some() && self.reaches(*it.0));
        let all: Vec<_> = running.filter_map(|(rank, _)| job.ranks.get(rank)).collect();
        if self.name == NCCL_JOB {
            return all.into_iter().copied().collect();
        }
        let picks = [0, all.len() / 2, all.len().saturating_sub(1)];
        picks.into_iter().filter_map(|at| all.get(at).copied().copied()).collect()
    }

    /// Takes the word of the observer that differs least from the others.
    pub(crate) fn believe(&mut self, mut overviews: Vec<Overview>) {
        overviews.retain(|it| it.topology.is_none_or(|it| it.is_possible()));
        let claims = |it: &Overview| -> BTreeSet<_> {
            let faulty = it.faulty.iter().map(|(verdict, _)| (verdict.link, Some(verdict.judge)));
            faulty.chain(it.exited.iter().map(|&rank| (rank, None))).collect()
        };
        let all: Vec<_> = overviews.iter().map(claims).collect();
        let dissent = |it: &Overview| -> usize {
            let own = claims(it);
            all.iter().map(|other| other.symmetric_difference(&own).count()).sum()
        };
        self.overview = match overviews.iter().any(|it| it.is_under_nccl) {
            true => combine(overviews),
            false => overviews.into_iter().min_by_key(dissent).unwrap_or_default(),
        };
        self.find_hosts();
    }

    pub(crate) fn read(&mut self, Readings { topology, now, switches }: Readings) {
        (self.overview.topology, self.size) = (Some(topology), topology.ranks());
        self.overview.homes = (0..self.size).collect();
        self.overview.nics = NicPlace::one_each(topology.servers, topology.nics);
        self.switches.extend(switches.into_iter().map(|(id, ports)| (id, (now, ports))));
        self.find_hosts();
    }

    fn find_hosts(&mut self) {
        let host =
            |it: &Reply<Vitals>| Some((self.server_of(it.answer.rank)?, it.answer.host.clone()));
        let listed = self
            .listed
            .iter()
            .filter_map(|(&rank, it)| Some((self.server_of(rank)?, it.name.clone())));
        self.hosts = listed.chain(self.ranks.values().filter_map(host)).collect();
    }

    /// `s5.n3`, or `rank43` in a job that has not gathered.
    pub(crate) fn link_name(&self, nic: Rank) -> String {
        match self.overview.nics.get(nic as usize) {
            Some(NicPlace { server, rail, .. }) => format!("s{server}.n{rail}"),
            None => format!("rank{nic}"),
        }
    }

    /// The NIC that `rank` prefers.
    pub(crate) fn home_of(&self, rank: Rank) -> Rank {
        self.overview.homes.get(rank as usize).copied().unwrap_or(rank)
    }

    pub(crate) fn server_of(&self, rank: Rank) -> Option<u32> {
        Some(self.overview.nics.get(*self.overview.homes.get(rank as usize)? as usize)?.server)
    }

    /// Each server's NICs.
    pub(crate) fn servers(&self) -> BTreeMap<u32, Vec<Rank>> {
        let mut servers = BTreeMap::<_, Vec<_>>::new();
        for (nic, place) in (0..).zip(&self.overview.nics) {
            servers.entry(place.server).or_default().push(nic);
        }
        servers
    }
}

/// One machine's links as all its processes under NCCL find them. A faulty link has been left once
/// those that hold it faulty have left it, and a drained one once all have.
fn combine(mut overviews: Vec<Overview>) -> Overview {
    // Of one judge's verdicts on a link, the worst is kept.
    let mut all = Vec::from_iter(overviews.iter().flat_map(|it| &it.faulty));
    all.sort_by_key(|it| it.0.fault.map(|it| it.loss_ppm));
    let faulty = BTreeMap::from_iter(all.into_iter().map(|&it| ((it.0.link, it.0.judge), it)));
    let is_left = |&(link, judge): &(Rank, VerdictSource)| {
        let knows = |it: &&Overview| it.faulty.iter().any(|it| it.0.link == link);
        let mut bound = overviews.iter().filter(|it| judge == VerdictSource::Operator || knows(it));
        bound.all(|it| it.excluded.contains(&link))
    };
    let (left, kept): (BTreeSet<_>, BTreeSet<_>) = faulty.keys().copied().partition(is_left);
    let excluded = left.iter().map(|it| it.0).filter(|&link| kept.iter().all(|it| it.0 != link));
    let excluded = Vec::from_iter(BTreeSet::from_iter(excluded));
    overviews.sort_by_key(|it| it.homes.len());
    Overview {
        faulty: faulty.into_values().collect(),
        excluded,
        ..overviews.pop().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(rank: Rank, size: u32) -> Reply<Vitals> {
        let (host, pid, interfaces, far_ends, monitor, snapshot, tally) = Default::default();
        let (now, asked) = (Time::ZERO, std::time::Instant::now());
        let answer =
            Vitals { rank, size, host, pid, interfaces, far_ends, monitor, now, snapshot, tally };
        Reply { answer, asked, heard: asked }
    }

    #[test]
    fn an_answer_that_no_rank_could_give_is_left_out() {
        let survey = Survey::of([claim(0, 4), claim(1, u32::MAX), claim(9, 4)].into_iter());
        assert_eq!((survey.size, survey.ranks.len()), (4, 1));
    }

    #[test]
    fn so_is_a_fabric_that_cannot_be() {
        let wiring = graywire_wire::Wiring::Rail;
        let topology = graywire_wire::Topology {
            servers: 2,
            nics: 2,
            wiring,
            servers_per_leaf: 1,
            spines: u32::MAX,
        };
        let mut survey = Survey::default();
        survey.believe(vec![Overview { topology: Some(topology), ..Overview::default() }]);
        assert_eq!(survey.overview.topology, None);
    }

    #[test]
    fn the_largest_job_is_described_though_one_rank_answers() {
        let status = crate::Status::of(&Survey::of([claim(0, MAX_RANKS)].into_iter()));
        assert_eq!(status.missing.len(), MAX_RANKS as usize - 1);
    }
}
