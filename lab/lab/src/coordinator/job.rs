//! What the coordinator needs of a job, whether it trains or runs a user's command.

use graywire_wire::Rank;

use crate::coordinator::stage::Stage;
use crate::protocol::{Exit, RankMessage};

/// How a job ended.
pub(crate) enum Ending {
    Finished,
    /// It could not go on, which the faults may explain: that is for the judge to say.
    Failed(String),
    /// Graywire's own processes crashed or never got going, which nothing excuses.
    Broken(String),
}

/// Follows one kind of job by what its ranks say, and tells the stage of its milestones.
pub(crate) trait Job {
    fn handle_word(&mut self, stage: &mut Stage<'_>, rank: Rank, word: &RankMessage);
    fn handle_spawn(&mut self, _rank: Rank) {}
    fn handle_exit(&mut self, stage: &mut Stage<'_>, rank: Rank, exit: &Exit);
    /// The rank's machine has gone, and its process with it.
    fn handle_loss(&mut self, stage: &mut Stage<'_>, rank: Rank) {
        self.handle_exit(stage, rank, &Exit::Ordered);
    }
    fn poll(&mut self, stage: &mut Stage<'_>) -> Option<Ending>;
}
