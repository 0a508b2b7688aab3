//! Puts a train's body together from cargo, and leaves out cargo that is repeated or out of place.
//!
//! Cargo has no headers. So the head has a *sample* of each frame's worth of the body, and cargo
//! counts only where it agrees with the samples. Samples prove nothing: cargo that passes them
//! wrongly fails the digest, and costs the train. See `journal/trains.md`.

use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use graywire_wire::Frame;

use crate::train::{Manifest, Sample, TrainId, sample_of, sampled};
use crate::{Block, Heap};

/// A train whose head has come, and not all of its cargo.
pub(crate) struct Arrival {
    pub manifest: Manifest,
    /// The head, without its body.
    pub frame: Frame<'static>,
    samples: Vec<Sample>,
    /// Where the first cargo came from.
    address: Option<SocketAddr>,
    block: Option<Box<dyn Block>>,
    filled_bytes: usize,
    /// The same, without any cargo at the end that was too short to have a sample.
    checked_bytes: usize,
}

impl Arrival {
    pub fn new(manifest: Manifest, frame: &Frame<'_>) -> Self {
        Self {
            manifest,
            frame: Frame { body: &[], ..*frame },
            samples: Manifest::samples(frame.body).to_vec(),
            address: None,
            block: None,
            filled_bytes: 0,
            checked_bytes: 0,
        }
    }

    /// Whether cargo that followed the head of `train` may be this train's. An old head may have
    /// been repeated from the sender's address since this train's own.
    pub fn admits(&mut self, train: TrainId) -> bool {
        let is_named = train.number == self.manifest.number;
        self.address = self.address.or(train.address.filter(|_| is_named));
        is_named || self.address.is_some() && self.address == train.address
    }

    /// Takes the next bytes of cargo, and returns the body once it is whole, and still unchecked.
    pub fn add(&mut self, cargo: &[u8], heap: &dyn Heap) -> Option<Bytes> {
        let body_bytes = self.manifest.message.body_bytes as usize;
        let compare = |start| Some((start, self.agreements(start, cargo)?));
        let (start, agreements) = compare(self.filled_bytes)
            .or_else(|| compare(self.checked_bytes).filter(|&(_, count)| count > 0))?;
        let cargo = &cargo[..cargo.len().min(body_bytes - start)];
        if let Some(body) = (cargo.len() == body_bytes).then(|| heap.adopt(cargo)).flatten() {
            return Some(body);
        }
        let block = self.block.get_or_insert_with(|| heap.allocate(body_bytes));
        graywire_sum::copy_into_cache(&mut (**block).as_mut()[start..], cargo);
        self.filled_bytes = start + cargo.len();
        if agreements > 0 {
            self.checked_bytes = self.filled_bytes;
        }
        self.block.take_if(|_| self.filled_bytes == body_bytes).map(|it| it.freeze(body_bytes))
    }

    /// With how many samples `cargo` agrees if it belongs at `start`; `None` if any differs.
    fn agreements(&self, start: usize, cargo: &[u8]) -> Option<usize> {
        let within = |it: Range<usize>| cargo.get(it.start.checked_sub(start)?..it.end - start);
        let frame_bytes = usize::from(self.manifest.frame_bytes);
        // Only those at the ends of the frames that it touches can lie within it.
        let (first, last) = (start / frame_bytes, (start + cargo.len()).div_ceil(frame_bytes));
        sampled(&self.manifest, first..last + 1)
            .zip(self.samples.get(first..).unwrap_or_default())
            .filter_map(|(range, sample)| Some(sample_of(within(range)?) == *sample))
            .try_fold(0, |count, agrees| agrees.then_some(count + 1))
    }
}
