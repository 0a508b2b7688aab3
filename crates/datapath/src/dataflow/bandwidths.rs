//! What a plan says of the servers' health, as far as it bears on [holding results back](super::deferred).

use std::sync::Arc;

use graywire_plan::{Member, Planner};

/// How many times as much a degraded server holds back, since every result waits for its partial sums.
const DEGRADED_FACTOR: usize = 3;
/// How many times as much is held back while no server is degraded, to cover a rank that began late. Beside
/// a degraded one that would end the step with a long run of results, in which its links would be idle.
const HEALTHY_FACTOR: usize = 2;

#[derive(Clone)]
pub(crate) struct Bandwidths {
    /// Each server's.
    pub permille: Arc<[u16]>,
    /// Whether the plan counts on detours that cross rails.
    pub crosses_rails: bool,
    /// How many times the usual amount is held back.
    pub factor: usize,
}

impl Bandwidths {
    pub fn of(planner: &Planner, me: Member) -> Self {
        let factor = match (planner.is_uneven(), planner.is_degraded(me)) {
            (false, _) => HEALTHY_FACTOR,
            (true, true) => DEGRADED_FACTOR,
            (true, false) => 1,
        };
        let permille = Arc::clone(planner.bandwidths());
        Self { permille, crosses_rails: planner.crosses_rails(), factor }
    }
}
