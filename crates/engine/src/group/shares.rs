//! Gives workers their shares of a communicator's calls, and takes the ends of shares and of jobs.

use std::sync::Arc;

use graywire_datapath::{Command, Epoch, Pieces, Share};
use graywire_plan::Member;

use super::{Group, SendContext};
use crate::compute::{Finished, Purpose};
use crate::effects::Effects;

impl Group {
    pub(super) fn deal(&self, shares: Vec<(usize, Share)>, effects: &mut Effects) {
        if shares.is_empty() {
            return;
        }
        let (ledger, members) = (self.participant.ledger(), 0..self.membership.size());
        let epoch = Epoch {
            group: self.membership.id,
            members: Arc::clone(&self.membership),
            number: self.epoch.number,
            successors: members
                .map(|it| (it, ledger.began_with(it)))
                .filter(|it| it.1 > 0)
                .collect(),
        };
        for (worker, share) in shares {
            effects.orders.push(worker, Command::Run(Box::new((epoch.clone(), share))));
        }
    }

    /// Takes a worker's part of the result of this epoch's call `number`, or the member that it misfits.
    pub fn handle_share(
        &mut self,
        number: u64,
        outcome: Result<Pieces, Member>,
        effects: &mut Effects,
    ) {
        self.epoch.executor.handle_share(number, outcome, &mut effects.output.garbage);
    }

    /// Takes the end of a job that did not finish at once.
    pub fn handle_finished(&mut self, finished: Finished, effects: &mut Effects) {
        let epoch = self.epoch.number;
        match finished.id.purpose {
            Purpose::Collective { epoch: its, number }
                if its == epoch && self.epoch.executor.carried(number).is_some() =>
            {
                self.handle_input(number, finished, effects)
            }
            Purpose::Collective { .. } => {
                let context = &mut SendContext { membership: &self.membership, epoch, effects };
                self.epoch.executor.dealer.handle_finished(finished, &mut context.for_data())
            }
            Purpose::Send(_) => self.point_to_point.handle_finished(finished),
        }
    }

    /// Restores the inputs of the calls that have no outcome, and lets no share touch them again.
    pub fn roll_back(&self) {
        self.epoch.executor.pending().for_each(|(_, call)| call.buffers.roll_back());
    }

    /// Frees what the workers have of a call that has failed.
    pub(super) fn recall_shares(
        &self,
        number: u64,
        workers: impl IntoIterator<Item = usize>,
        effects: &mut Effects,
    ) {
        effects
            .orders
            .tell(workers, || Command::Drop(self.membership.id, self.epoch.number, number));
    }
}
