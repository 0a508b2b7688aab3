//! How closely a link that is under no suspicion is watched.
//!
//! Every datagram is a chance to see a first loss, so probes need only make up what traffic lacks. And
//! a job that steps is at work between its steps too: it is told from an idle one by its rhythm.

use std::time::Duration;

use graywire_wire::Time;

use crate::cadence::Cadence;

/// A NIC is at work for at least this long after its last payload. A shorter lull is not noted.
const LEAST_AT_WORK: Duration = Duration::from_millis(120);
/// A longer lull is no part of a rhythm.
const LONGEST_LULL: Duration = Duration::from_secs(10);
const LULLS: usize = 8;

/// What the transport's traffic has lately done for the patrol.
#[derive(Default)]
pub(crate) struct Watch {
    /// The transport's count of frames, now and at the last round.
    frames_sent: [u64; 2],
    /// The messages that brought traffic in this round; `None` if the driver does not say.
    arrivals: Option<u64>,
    is_arrival_counted: bool,
    /// The chances of a loss that traffic has given, up and down, and that have spared no probes yet.
    chances: [u64; 2],
    worked_at: Option<Time>,
    at_work_until: Time,
    /// The latest first.
    lulls: [Duration; LULLS],
}

impl Watch {
    /// Says whether any are new.
    pub fn note_sent(&mut self, total_frames: u64) -> bool {
        std::mem::replace(&mut self.frames_sent[0], total_frames) != total_frames
    }

    /// A train that arrives whole may have been lost whole, so it is one chance however long it is.
    #[inline]
    pub fn note_arrival(&mut self) {
        self.arrivals.get_or_insert(0);
        self.is_arrival_counted = false;
    }

    /// An arrival is traffic if the first frame after it is.
    #[inline]
    pub fn note_frame(&mut self, is_traffic: bool) {
        let is_first = !std::mem::replace(&mut self.is_arrival_counted, true);
        if let Some(arrivals) = &mut self.arrivals {
            *arrivals += u64::from(is_first && is_traffic);
        }
    }

    /// Begins a round, and says whether traffic has done the patrol's work for it.
    pub fn begin_round(&mut self, now: Time, cadence: &Cadence) -> bool {
        let sent = self.frames_sent[0] - self.frames_sent[1];
        self.frames_sent[1] = self.frames_sent[0];
        if sent > 0 {
            self.note_work(now);
        }
        let received = self.arrivals.as_mut().map_or(sent, std::mem::take);
        let chances = [self.chances[0] + sent, self.chances[1] + received];
        // A NIC is party to its own probes, and to as many of others'.
        let ample = 2 * cadence.patrol.small as u64;
        let is_ample = chances.iter().all(|&count| count >= ample);
        let spent = if is_ample { ample } else { 0 };
        self.chances = chances.map(|count| (count - spent).min(cadence.rounds_of_credit * ample));
        is_ample
    }

    pub fn is_at_work(&self, now: Time) -> bool {
        now < self.at_work_until
    }

    fn note_work(&mut self, now: Time) {
        let lull = self.worked_at.replace(now).map_or(Duration::ZERO, |at| now - at);
        if (LEAST_AT_WORK / 2..LONGEST_LULL).contains(&lull) {
            self.lulls.rotate_right(1);
            self.lulls[0] = lull;
        }
        // One lull is no rhythm, so the second longest counts.
        let mut lulls = self.lulls;
        lulls.sort_unstable();
        self.at_work_until = now + LEAST_AT_WORK.max(2 * lulls[LULLS - 2]);
    }
}
