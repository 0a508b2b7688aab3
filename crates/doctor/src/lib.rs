//! `graywire doctor`: tests the network that a job would use, from every machine at once.
//!
//! It reads the job's own settings and binds as the job does, but runs no engine, so it works where the job does
//! not. The ranks meet through the store. Each server's first rank measures its rails, and rank 0
//! puts each bad path down to a NIC, a pair of NICs or a whole rail (`findings`). With the verbs carrier they
//! test RDMA on each rail too (`rdma`).

mod findings;
mod loss;
mod measure;
mod rail;
mod rate;
mod rdma;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_engine::CarrierKind;
use graywire_join::bootstrap::Bootstrap;
use graywire_join::{Countdown, absence, decode, encode, launches, membership};
use graywire_net::interface::{self, Interface};
use graywire_os::Error;
use graywire_os::error::During;
use graywire_os::tuning::PATIENCE;
use graywire_settings::{Settings, fresh_key};
use graywire_store::Client;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use findings::Report;
use measure::PathResult;
#[doc(hidden)]
pub use measure::exercise;
use rail::{Host, Nic, Rail};

/// Longer than any phase of the measuring, however dead the network.
const PHASE_PATIENCE: Duration = Duration::from_secs(120);

/// Rank 0's word on a run. It is empty if the run was given up before it began.
#[derive(Default, Serialize, Deserialize)]
struct Plan {
    /// Of every rank in it.
    nonces: BTreeSet<u64>,
    /// The first rank of each server, with the NICs of all its ranks.
    hosts: Vec<Host>,
    /// Who is missing, if any are.
    absence: Option<String>,
}

/// One run's entries. A store may outlive a run, and the same key may be used again.
struct Run<'a> {
    store: &'a Client,
    number: u32,
}

/// Tests the network together with the job's other ranks, and returns whether all is well.
///
/// Rank 0 has the report `show`n before any rank returns, since a launcher ends all ranks once one has failed.
pub fn examine(settings: &Settings, show: impl FnOnce(&Report)) -> Result<bool, Error> {
    settings.check()?;
    if settings.fabric.is_some() {
        return Err(Error::Settings("the doctor tests real NICs, not the emulated fabric".into()));
    }
    let (_, rails) = open_rails(settings)?;
    let own = Host {
        nonce: fresh_key()?.tag("doctor", &[]),
        rank: settings.rank,
        server: membership::server(settings),
        name: nix::unistd::gethostname().unwrap_or_default().to_string_lossy().into(),
        nics: rails.iter().map(|rail| rail.nic.clone()).collect(),
    };
    drop(rails);
    // It sums nothing, and tells its runs apart by itself, so it needs no identity.
    let launch = settings.launch.clone().or(Some("doctor".into()));
    let settings = &Settings { launch, ..settings.clone() };
    let mut bootstrap = Bootstrap::find(settings, Countdown::start(settings.join_timeout))?;
    let store = launches::connect(&bootstrap.store, bootstrap.access(settings));
    let store = store.map_err(|error| Error::Settings(error.to_string()))?;
    let (run, plan) = Run::join(&store, &own, settings).map_err(|it| bootstrap.explain(it))?;
    if let Some(absence) = plan.absence {
        return Err(Error::Start(absence));
    }
    let outcome = run.carry_out(&plan.hosts, settings, show);
    bootstrap.leave(&store, settings.rank, settings.size, Countdown::endless());
    outcome
}

fn open_rails(settings: &Settings) -> Result<(Vec<Interface>, Vec<Rail>), Error> {
    // As if in a small job, since in a very large one each rank opens only one interface.
    let (interfaces, _) = interface::choose_with_dead(&Settings { size: 1, ..settings.clone() })?;
    if let Some(absent) = interfaces.iter().find(|it| !it.exists()) {
        return Err(Error::Settings(format!("no interface is called {}", absent.name)));
    }
    let rails: Result<_, _> =
        interfaces.iter().map(|it| Rail::open(it, &interfaces, settings)).collect();
    Ok((interfaces, rails.during("opening the NIC's sockets")?))
}

impl<'a> Run<'a> {
    /// Joins the first run that has not begun without this process.
    fn join(store: &'a Client, own: &Host, settings: &Settings) -> Result<(Self, Plan), Error> {
        let (mut run, patience) = (Self { store, number: 0 }, settings.join_timeout);
        loop {
            let plan =
                if run.claim(&format!("rank/{}", own.rank), own, patience)?.nonce != own.nonce {
                    run.claim("plan", &Plan::default(), patience)?
                } else {
                    let plan = match own.rank {
                        0 => None,
                        _ => store.wait(&run.name("plan"), patience).ok(),
                    };
                    // Whoever has waited long enough ends the run for all.
                    match plan {
                        Some(plan) => read(&plan)?,
                        None => run.claim("plan", &run.plan(settings)?, PATIENCE)?,
                    }
                };
            if !plan.nonces.contains(&own.nonce) {
                // The claim on this rank may be a cancelled run's, and the others must not wait for its process.
                run.claim("begun", &false, patience)?;
            } else if plan.absence.is_some() || run.begins(settings)? {
                return Ok((run, plan));
            }
            run.number += 1;
        }
    }

    /// Whether every rank in the plan is still there.
    fn begins(&self, settings: &Settings) -> Result<bool, Error> {
        let (begun, patience) = (self.name("begun"), settings.join_timeout);
        self.claim(&format!("here/{}", settings.rank), &(), patience)?;
        let are_all_here = match settings.rank {
            0 => self
                .store
                .wait_all_or(&self.name("here/"), settings.size as usize, &begun, patience)
                .is_ok(),
            _ => self.store.wait(&begun, patience).is_ok(),
        };
        // The first word stands.
        self.claim("begun", &are_all_here, patience)
    }

    fn plan(&self, settings: &Settings) -> Result<Plan, Error> {
        let (size, waited) = (settings.size, settings.join_timeout);
        if settings.rank == 0 {
            let _ = self.store.wait_all(&self.name("rank/"), size as usize, waited);
        }
        let mut hosts: Vec<Host> = self.gather("rank/", 1)?;
        let absence = (hosts.len() < size as usize).then(|| {
            let named = absence::describe(self.store, &self.name("rank/"), size, waited);
            named.unwrap_or_else(|| format!("some ranks did not arrive in {waited:?}"))
        });
        let nonces = hosts.iter().map(|it| it.nonce).collect();
        hosts.sort_by_key(|it| (it.server, it.rank));
        hosts.dedup_by(|later, first| {
            let is_beside = later.server == first.server;
            if is_beside {
                later.nics.retain(|nic| first.nics.iter().all(|it| it.setting() != nic.setting()));
                first.nics.append(&mut later.nics);
            }
            is_beside
        });
        hosts.sort_by_key(|it| it.rank);
        Ok(Plan { nonces, hosts, absence })
    }

    fn carry_out(
        &self,
        hosts: &[Host],
        settings: &Settings,
        show: impl FnOnce(&Report),
    ) -> Result<bool, Error> {
        let (rank, tests_rdma) = (settings.rank, settings.policy.carrier == CarrierKind::Verbs);
        let (mut hosts, listening) = (hosts, &mut Vec::new());
        if let Some(own) = hosts.iter().position(|it| it.rank == rank) {
            let interfaces = hosts[own].nics.iter().map(Nic::setting).collect();
            let (interfaces, rails) = &open_rails(&Settings { interfaces, ..settings.clone() })?;
            let nics = rails.iter().map(|rail| rail.nic.clone()).collect();
            self.claim(
                &format!("host/{own}"),
                &(own, Host { nics, ..hosts[own].clone() }),
                PHASE_PATIENCE,
            )?;
            *listening = self.gather_in_order("host/", hosts.len())?;
            hosts = listening;
            let barrier = |phase: &str| {
                self.claim(&format!("{phase}/{own}"), &(), PHASE_PATIENCE)?;
                self.gather::<()>(&format!("{phase}/"), hosts.len()).map(drop)
            };
            let paths = measure::all(rails, hosts, own, barrier)?;
            self.claim(&format!("paths/{own}"), &paths, PHASE_PATIENCE)?;
            if tests_rdma {
                let swap = |addresses: &rdma::Addresses| {
                    self.claim(&format!("queue-pairs/{own}"), &(own, addresses.clone()), PATIENCE)?;
                    self.gather_in_order("queue-pairs/", hosts.len())
                };
                let nics = rdma::all(settings, interfaces, own, swap, barrier)?;
                self.claim(&format!("rdma/{own}"), &(own, nics), PHASE_PATIENCE)?;
            }
        }
        if rank != 0 {
            let verdict = self.store.wait(&self.name("verdict"), 4 * PHASE_PATIENCE);
            return read(&verdict.during("waiting for rank 0's verdict")?);
        }
        let paths = self.gather::<Vec<PathResult>>("paths/", hosts.len())?.concat();
        let mut report = Report::new(hosts, &paths);
        if tests_rdma {
            report.add_rdma(hosts, &self.gather_in_order("rdma/", hosts.len())?);
        }
        show(&report);
        self.claim("verdict", &report.problems.is_empty(), PHASE_PATIENCE)
    }

    fn name(&self, entry: &str) -> String {
        format!("doctor/{}/{entry}", self.number)
    }

    fn claim<T>(&self, entry: &str, value: &T, patience: Duration) -> Result<T, Error>
    where
        T: Serialize + DeserializeOwned,
    {
        let stands = self.store.claim(&self.name(entry), &encode(value)?, patience);
        read(&stands.during("writing to the store")?)
    }

    /// Each server's entry, which it has written beside its number.
    fn gather_in_order<T: DeserializeOwned>(
        &self,
        prefix: &str,
        count: usize,
    ) -> Result<Vec<T>, Error> {
        Ok(BTreeMap::<usize, T>::from_iter(self.gather(prefix, count)?).into_values().collect())
    }

    fn gather<T: DeserializeOwned>(&self, prefix: &str, count: usize) -> Result<Vec<T>, Error> {
        let patience = if count == 1 { PATIENCE } else { PHASE_PATIENCE };
        let entries = self.store.wait_all(&self.name(prefix), count, patience);
        entries.during("waiting for the other machines")?.iter().map(|it| read(&it.1)).collect()
    }
}

fn read<T: DeserializeOwned>(entry: &[u8]) -> Result<T, Error> {
    decode(entry, "another rank", "this rank").map_err(Error::Settings)
}
