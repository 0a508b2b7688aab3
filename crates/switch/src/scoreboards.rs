//! Lends the switch's few scoreboards to the ports whose frames come in out of order.
//!
//! If more ports want one, they take turns. A port keeps its own for as long as that holds evidence against its link.

use graywire_detect::{DetectorTuning, Scoreboard};

use crate::port::Port;

/// A turn, in which an idle link carries 1,600 probes. At 0.5% it loses eight.
const TURN_TICKS: u32 = 16;

#[derive(Debug, Default)]
pub(crate) struct Scoreboards {
    boards: [Scoreboard; 2],
    borrowers: [Option<u8>; 2],
    /// The port that was last lent one.
    last: u8,
}

impl Scoreboards {
    #[inline]
    pub fn of(&mut self, port: u32) -> Option<&mut Scoreboard> {
        let place = self.borrowers.iter().position(|&it| it == Some(port as u8))?;
        Some(&mut self.boards[place])
    }

    /// Ends tick number `tick`, which must have had its full length, and passes on the scoreboards that can be spared.
    pub fn tick<'t>(
        &mut self,
        tick: u32,
        ports: &mut [Port],
        tuning: impl Fn(u32) -> &'t DetectorTuning,
    ) {
        for place in 0..self.boards.len() {
            let (board, borrower) = (&mut self.boards[place], &mut self.borrowers[place]);
            borrower.take_if(|port| !ports[usize::from(*port)].end.wants_scoreboard());
            if let Some(port) = *borrower {
                board.tick(tick, tuning(port.into()));
                ports[usize::from(port)].watch.handle_scoreboard(board);
            }
            let is_spare =
                borrower.is_none() || board.is_clear() && tick.is_multiple_of(TURN_TICKS);
            if is_spare && let Some(port) = self.next_borrower(ports) {
                self.boards[place].clear();
                (self.borrowers[place], self.last) = (Some(port), port);
            }
        }
    }

    fn next_borrower(&self, ports: &[Port]) -> Option<u8> {
        let in_turn =
            (1..=ports.len()).map(|it| ((usize::from(self.last) + it) % ports.len()) as u8);
        let mut waiting = in_turn.filter(|&port| !self.borrowers.contains(&Some(port)));
        waiting.find(|&port| ports[usize::from(port)].end.wants_scoreboard())
    }
}
