//! What a rank is told through its environment: torchrun's variables, and Graywire's.

use std::time::Duration;

use graywire::{Attachment, Settings, Socket};
use graywire_link::SwitchId;
use graywire_scenario::Scenario;
use graywire_wire::{Key, Rank};

use super::Context;
use crate::control::JOB_VARIABLE;

/// The coordinator decides when a worker has waited long enough.
const WORKER_JOIN_TIMEOUT: Duration = Duration::from_secs(3600);
const LOG_VARIABLE: &str = "GRAYWIRE_LOG";

pub fn variables(
    context: &Context<'_>,
    scenario: &Scenario,
    key: Key,
    rank: Rank,
    store: Option<String>,
) -> Vec<(String, String)> {
    let (placement, topology) = (context.placement, scenario.fabric.topology);
    let (server, nic) = (rank / topology.nics, rank % topology.nics);
    let (leaf, port) = topology.attachment(rank);
    let defaults = Settings::new(rank, topology.ranks());
    let launch = context.setup.launch.as_ref();
    let settings = Settings {
        local_rank: Some(nic),
        master: placement.master().ip().to_string(),
        master_port: placement.master().port(),
        // The key is fresh for each run, and the same on all its machines.
        launch: Some(format!("fabric-{:016x}", key.tag("launch", &[]))),
        key: Some(key),
        store,
        server: Some(server.to_string()),
        mtu: Some(context.datagram_bytes() + crate::placement::UDP_HEADER_BYTES),
        deadline: scenario.job.deadline,
        join_timeout: launch.map_or(WORKER_JOIN_TIMEOUT, |_| defaults.join_timeout),
        sum: scenario.job.sum,
        policy: scenario.policy(),
        fabric: Some(Attachment {
            network: scenario.network_of_processes(),
            leaf: placement.switch(SwitchId::Leaf(leaf)),
            port,
            socket: Socket::Bind(placement.listening(placement.rank(rank))),
        }),
        ..defaults
    };
    let numbers = [
        ("LOCAL_WORLD_SIZE", topology.nics),
        ("GROUP_RANK", server),
        ("GROUP_WORLD_SIZE", topology.servers),
        ("ROLE_RANK", rank),
        ("ROLE_WORLD_SIZE", topology.ranks()),
        ("TORCHELASTIC_MAX_RESTARTS", launch.map_or(0, |launch| launch.max_restarts)),
    ];
    let threads = std::env::var("OMP_NUM_THREADS").unwrap_or("1".into());
    let texts = [
        ("ROLE_NAME", "default"),
        ("OMP_NUM_THREADS", &threads),
        ("TORCHELASTIC_RUN_ID", &context.job),
        (JOB_VARIABLE, &context.job),
    ];
    let mut variables = settings.to_env();
    variables.extend(numbers.map(|(name, number)| (name.into(), number.to_string())));
    variables.extend(texts.map(|(name, text)| (name.into(), text.into())));
    // The coordinator tells a run's story itself, and the workers' log lines would bury it.
    let is_log_wanted = std::env::var_os(LOG_VARIABLE).is_some_and(|style| !style.is_empty());
    if launch.is_none() && !is_log_wanted {
        variables.push((LOG_VARIABLE.into(), "off".into()));
    }
    variables
}
