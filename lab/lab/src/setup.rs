//! What a run is given, and what it gives back.

use graywire_judge::Recording;
use graywire_scenario::Scenario;
use graywire_wire::Key;

use crate::error::Error;
use crate::placement::Placement;
use crate::process::Program;

/// Holds the secret that the machines of one run share.
pub const KEY_VARIABLE: &str = "GRAYWIRE_KEY";

/// What one machine's part of the lab is told.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Runs Graywire's own command, which must pass `internal ROLE` on to [`serve`].
    pub program: Program,
    /// What each rank runs, if not the scenario's training loop.
    pub launch: Option<Launch>,
    /// The machines, if there are several.
    pub cluster: Option<Cluster>,
    /// A store to use in place of the embedded one.
    pub store: Option<graywire_store::Address>,
    /// The largest datagram to send, in place of the largest that needs no fragments.
    pub datagram_bytes: Option<usize>,
}

impl Setup {
    /// For the scenario's training loop, on this machine alone.
    pub fn new(program: Program) -> Self {
        Self { program, launch: None, cluster: None, store: None, datagram_bytes: None }
    }
}

/// A user's command as each rank.
#[derive(Clone, Debug)]
pub struct Launch {
    /// The command.
    pub command: Program,
    /// How often a rank that fails by itself is started again. Those that an event kills always are.
    pub max_restarts: u32,
}

/// Machines that each run the same command.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// Their names or addresses, alike on all.
    pub machines: Vec<String>,
    /// Which of them this is.
    pub machine: u32,
    /// The first of the ports that they use.
    pub port: u16,
    /// Their shared secret.
    pub key: Key,
}

/// One run of a scenario.
#[derive(Clone, Debug)]
pub struct Run {
    /// The scenario, with whatever else befell the job added to its events.
    pub scenario: Scenario,
    /// All that was seen.
    pub recording: Recording,
    /// Why the job did not finish, if it did not.
    pub failure: Option<String>,
    /// Whether a machine was lost or silent at the end.
    pub has_lost_machine: bool,
}

impl Cluster {
    pub(crate) fn placement(&self, scenario: &Scenario) -> Result<Placement, Error> {
        if self.machine as usize >= self.machines.len() {
            let (machine, count) = (self.machine, self.machines.len());
            return Err(Error::Input(format!("--machine: {machine} is not below {count}")));
        }
        Placement::across(scenario.fabric.topology, &self.machines, self.port)
    }
}
