//! The hosts that make every step longer.

use graywire::control::stragglers;
use graywire_wire::Rank;
use serde::Serialize;

use crate::Survey;

#[derive(Clone, Debug, Serialize)]
pub struct SlowServer {
    pub server: u32,
    pub host: Option<String>,
    pub ranks: Vec<Rank>,
    /// By how much its latest rank is later in each step than the job's median rank.
    pub late_ms: f64,
    /// By what share that makes a step longer, if no other is as late.
    pub cost: f64,
}

/// The costliest first.
pub fn of(survey: &Survey) -> Vec<SlowServer> {
    let paces =
        survey.members().filter_map(|it| Some((it.answer.rank, it.answer.tally.pace.as_ref()?)));
    let mut servers = Vec::<SlowServer>::new();
    for slow in stragglers(paces) {
        let Some(server) = survey.server_of(slow.rank) else { continue };
        match servers.iter_mut().find(|it| it.server == server) {
            Some(known) => known.ranks.push(slow.rank),
            None => servers.push(SlowServer {
                server,
                host: survey.hosts.get(&server).cloned(),
                ranks: vec![slow.rank],
                late_ms: slow.late_s * 1e3,
                cost: slow.cost,
            }),
        }
    }
    servers.iter_mut().for_each(|it| it.ranks.sort_unstable());
    servers
}
