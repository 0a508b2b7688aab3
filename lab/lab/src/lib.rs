//! The fabric as real processes, on one machine or many.
//!
//! ```text
//! coordinator --TCP-- agent --+-- switches      one agent on each machine; the coordinator and
//!                             +-- ranks         the embedded store are on machine 0
//!                             +-- store proxy
//! ```
//!
//! The *coordinator* follows the job, decides when each event is in force and writes everything
//! down. An *agent* makes that so for the processes on its machine. It is sent only descriptions,
//! and starts nothing but Graywire's own processes and the command that it was itself given. A rank
//! is a *worker*, which runs the scenario's training loop, or that command.
//!
//! A run on one machine is the same with one agent. None of this carries the job's own traffic.

mod agent;
mod barrier;
mod channel;
pub mod chaos;
mod control;
mod coordinator;
mod crowd;
mod error;
pub mod monitor;
mod os;
mod placement;
mod process;
mod protocol;
mod setup;
mod supervisor;
mod worker;

use std::net::TcpListener;
use std::thread::JoinHandle;

use graywire_scenario::{Limits, Scenario};

pub use control::{Request, ask};
pub use coordinator::Progress;
use coordinator::Roster;
pub use error::{Error, ExitSummary};
use placement::Placement;
pub use process::Program;
pub use setup::{Cluster, KEY_VARIABLE, Launch, Run, Setup};

/// What a scenario must fit in to run on `machines` like this one.
pub fn limits(machines: u32) -> Limits {
    Limits { ports: graywire_link::MAX_PORTS as u32, memory_bytes: os::memory_bytes(), machines }
}

/// The coordinator, with this machine's agent.
pub struct Lab {
    roster: Roster,
    agent: JoinHandle<Result<ExitSummary, Error>>,
    is_launch: bool,
    _claims: Vec<TcpListener>,
}

impl Lab {
    /// Opens the lab on machine 0. Every run must have `scenario`'s fabric.
    pub fn open(setup: Setup, scenario: &Scenario) -> Result<Self, Error> {
        let (placement, key, mut claims) = match &setup.cluster {
            Some(cluster) => (cluster.placement(scenario)?, cluster.key, Vec::new()),
            None => {
                let (placement, claims) = Placement::alone(scenario.fabric.topology)?;
                let key = graywire::fresh_key().map_err(std::io::Error::other)?;
                (placement, key, claims)
            }
        };
        agent::prepare(&setup, scenario, &placement)?;
        if claims.is_empty() {
            let address = placement.listening(placement.coordinator());
            let taken =
                |error| Error::Input(format!("--port: cannot listen on {address}: {error}"));
            claims.push(TcpListener::bind(address).map_err(taken)?);
        }
        let hello = protocol::Hello::new(&setup, scenario, key);
        let roster = Roster::listen(claims.remove(0), placement.clone(), key, hello)?;
        Ok(Self {
            roster,
            is_launch: setup.launch.is_some(),
            agent: std::thread::spawn(move || agent::run(&setup, &placement, key, hello)),
            _claims: claims,
        })
    }

    /// Starts every process afresh, sees the job through, and stops them.
    pub fn run(
        &mut self,
        scenario: &Scenario,
        show: &mut dyn FnMut(Progress),
    ) -> Result<Run, Error> {
        coordinator::run(&mut self.roster, scenario, self.is_launch, false, show)
    }

    /// Runs `scenario`'s twin. An operator's faults wait for the next run.
    pub fn run_twin(
        &mut self,
        scenario: &Scenario,
        show: &mut dyn FnMut(Progress),
    ) -> Result<Run, Error> {
        coordinator::run(&mut self.roster, &scenario.twin(), self.is_launch, true, show)
    }

    /// Gives every machine the outcome, and lets them go.
    pub fn close(self, exit_summary: &ExitSummary) {
        self.roster.dismiss(exit_summary);
        // Whatever went wrong with the agent has already ended a run.
        let _ = self.agent.join();
    }
}

/// Does the share of a machine other than the first, for as many runs as its coordinator makes.
pub fn follow(setup: &Setup, cluster: &Cluster, scenario: &Scenario) -> Result<ExitSummary, Error> {
    let placement = cluster.placement(scenario)?;
    agent::prepare(setup, scenario, &placement)?;
    let hello = protocol::Hello::new(setup, scenario, cluster.key);
    agent::run(setup, &placement, cluster.key, hello)
}

/// The whole life of one of the lab's own processes. Only a supervisor has a `command`.
pub fn serve(role: &str, command: &Program) -> Result<(), Error> {
    match role {
        "worker" => worker::serve(),
        "store" => Ok(agent::serve_store()?),
        "supervisor" => Ok(supervisor::serve(command)?),
        _ => Err(Error::Input(format!("there is no role {role:?}"))),
    }
}
