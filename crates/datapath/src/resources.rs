//! What a communicator's epochs have in common.

use std::sync::Arc;

use graywire_plan::Options;
use graywire_transport::Heap;
use graywire_wire::Key;

use crate::config::{Config, Network, Uplinks};
use crate::neighbours::Neighbours;

/// What every epoch is built from.
#[derive(Clone)]
pub struct Resources {
    pub(crate) heap: Arc<dyn Heap>,
    pub(crate) neighbours: Arc<dyn Neighbours>,
    /// The job's.
    pub key: Key,
    /// The planner's.
    pub options: Options,
    /// The job's.
    pub network: Network,
}

impl Resources {
    /// Pieces will be made in `heap`.
    pub fn new(config: &Config, heap: Arc<dyn Heap>, neighbours: Arc<dyn Neighbours>) -> Self {
        let Config { key, policy, network, .. } = *config;
        let (nics, processor_bound) = (config.map.nics(), network.sizes().processor_bound);
        let nics_of = |server| nics.members_of(server).len();
        let options = Options {
            schedule: policy.schedule,
            piece_bytes: network.scale.grow(network.piece_bytes()),
            standard_piece_bytes: network.standard_piece_bytes(),
            window_bytes: network.scale.grow(network.window_bytes()),
            non_blocking: network.uplinks == Uplinks::NonBlocking,
            spines: network.fabric.map_or(0, |it| it.spines),
            processor_bound,
            has_equal_nics: processor_bound
                && (1..nics.servers()).all(|it| nics_of(it) == nics_of(0)),
        };
        Self { heap, neighbours, key, options, network }
    }
}
