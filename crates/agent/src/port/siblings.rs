//! What a port makes of its agent's other ports, and what it asks of their common budget.

use super::{Liveness, OVERDUE_TICKS, Port, PortConfig};

impl Port {
    /// What all of its agent's `ports` say of its neighbour. It is compared with those that have the same neighbour, or if
    /// there are none, with all that have any.
    pub fn liveness<'a>(&self, ports: impl Iterator<Item = &'a Port> + Clone) -> Liveness {
        let agent = |it: &Port| Some(it.neighbour?.address.agent);
        let has_heard = |it: &Port| it.neighbour.is_some_and(|it| it.unheard_ticks == 0);
        if !has_heard(self) && !ports.clone().any(|it| has_heard(it) && agent(it) == agent(self)) {
            return Liveness::Unheard;
        }
        let is_answered = |it: &Port| it.quiet_ticks < OVERDUE_TICKS;
        if is_answered(self) {
            return Liveness::Running;
        }
        let others = ports.filter(|it| it.address != self.address && it.damping.is_healthy());
        let answers = |is_alike: &dyn Fn(&&Port) -> bool| {
            others.clone().filter(is_alike).map(is_answered).max()
        };
        match answers(&|it| agent(it) == agent(self)).or(answers(&|it| agent(it).is_some())) {
            Some(false) => Liveness::Stalled,
            Some(true) | None => Liveness::Running,
        }
    }

    /// Whether its siblings' losses call for more probes here.
    pub(super) fn is_suspect(&self, config: &PortConfig) -> bool {
        config.suspects_all() && self.damping.is_healthy() && !self.meters.is_settling(config)
    }

    pub(crate) fn suspicion(&self) -> u32 {
        if self.damping.is_healthy() { self.meters.suspicion() } else { 0 }
    }

    pub(crate) fn wants_boost(&self, config: &PortConfig) -> bool {
        self.neighbour.is_some() && (self.probing.is_boosted() || self.is_suspect(config))
    }

    pub(crate) fn routine_probes(&self, config: &PortConfig) -> u32 {
        self.neighbour.map_or(0, |_| self.probing.routine(config) / self.restraint(config))
    }

    /// A link whose case is made yields to those that are still in doubt.
    pub(super) fn restraint(&self, config: &PortConfig) -> u32 {
        if config.suspects_all() && !self.is_suspect(config) && !self.probing.is_boosted() {
            8
        } else {
            1
        }
    }
}
