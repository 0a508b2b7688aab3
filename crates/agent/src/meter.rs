//! Turns counts from a link's two ends into samples of loss.
//!
//! The sender reads its count before a query and again after the response, and the receiver reads its own
//! in between. So the frames lost so far are at most `after - received`. They are at least
//! `before - received`, unless some frames that were sent before the query arrive after it, as Linux
//! allows between cores. So a lower bound is believed only once three readings in a row support it.

use graywire_detect::Sample;

/// The losses in one sample count as separate ones up to this many, so one short burst condemns nothing.
const MAX_GAPS: u32 = 4;

/// What a reading showed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Change {
    pub frames: u32,
    /// Frames that are now believed to be lost.
    pub lost: u32,
    /// Frames that arrived after they were taken for lost, or that only the receiver counted.
    pub late: u32,
}

/// The sample for `lost` frames out of `frames`, when it is not known where they fell.
pub fn sample(frames: u32, lost: u32) -> Sample {
    let (frames, gaps) = (frames.max(lost), lost.min(MAX_GAPS) as u16);
    Sample { frames, lost: lost.try_into().unwrap_or(i32::MAX), gaps }
}

/// One comparison of the two ends' counts. All three numbers wrap.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub sent_before: u32,
    pub received: u32,
    pub sent_after: u32,
    /// Whether it is the first, or frames may have gone missing since the last through no fault of the link's.
    pub is_excused: bool,
}

/// The running comparison of one count of traffic.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    /// The difference between the two counts that is accounted for.
    deficit: u32,
    sent: u32,
    /// By how much the last two lower bounds exceeded that, the later one first.
    missing: [u16; 2],
}

impl Meter {
    /// The frames that the last reading missed, and that are not yet believed to be lost.
    pub fn missing(&self) -> u32 {
        self.missing[0].into()
    }

    /// What these counts would show if every frame arrived in order. It is no evidence, and is not kept.
    pub fn glance(&self, sent_before: u32, received: u32) -> Change {
        let lost = sent_before.wrapping_sub(received).wrapping_sub(self.deficit) as i32;
        Change { frames: sent_before.wrapping_sub(self.sent), lost: lost.max(0) as u32, late: 0 }
    }

    /// Lets the last reading count as two, because its frames had twice as long to arrive.
    pub fn repeat(&mut self) {
        self.missing[1] = self.missing[0];
    }

    pub fn add(&mut self, reading: Reading) -> Change {
        let Reading { sent_before, received, sent_after, is_excused } = reading;
        let frames = sent_before.wrapping_sub(std::mem::replace(&mut self.sent, sent_before));
        let frames = (frames as i32).max(0) as u32;
        let excess = |sent: u32| sent.wrapping_sub(received).wrapping_sub(self.deficit) as i32;
        let (least, most) = (excess(sent_before).max(0) as u32, excess(sent_after));
        if most < 0 || is_excused {
            (self.deficit, self.missing) = (self.deficit.wrapping_add_signed(most), [0; 2]);
            let change = Change { frames, lost: 0, late: most.unsigned_abs() };
            return if is_excused { Change::default() } else { change };
        }
        // The greatest value stands for any that is greater, so that one long burst is still one sample.
        let [last, before_last] =
            self.missing.map(|it| if it == u16::MAX { least } else { it.into() });
        let lost = least.min(last).min(before_last);
        self.deficit = self.deficit.wrapping_add(lost);
        self.missing = [least, last].map(|it| (it - lost).try_into().unwrap_or(u16::MAX));
        Change { frames, lost, late: 0 }
    }
}
