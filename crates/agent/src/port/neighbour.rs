//! What a port knows of the one at the other end.

use graywire_detect::Finding;

use crate::{Address, Query, Response};

const ALL_PPM: u32 = 1_000_000;

/// The port at the other end.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(2))]
pub struct Neighbour {
    pub address: Address,
    /// The highest that it has used.
    pub sequence: u32,
    /// Its verdict, turned to this end's point of view. The hold-down is in seconds.
    pub finding: Option<Finding>,
    pub hold_s: u8,
    pub has_mended: bool,
    pub overruns: u8,
    pub mtu: u16,
    pub unheard_ticks: u8,
    /// Ticks with no response, each times its [weight](super::Liveness::weight).
    pub silent_ticks: u8,
    pub unmark_ticks: u8,
    /// Whether one of its queries has come over the link since it last answered.
    pub is_audible: bool,
}

impl Neighbour {
    /// The sender of a fresh response.
    pub fn new(response: &Response) -> Self {
        Self {
            address: response.from,
            sequence: response.sequence,
            finding: None,
            hold_s: 0,
            has_mended: false,
            overruns: 0,
            mtu: response.mtu,
            unheard_ticks: 0,
            silent_ticks: 0,
            unmark_ticks: 0,
            is_audible: false,
        }
    }

    /// Takes a query of its own that is newer than any before.
    pub fn hear(&mut self, query: &Query) {
        (self.sequence, self.unheard_ticks) = (query.sequence, 0);
        if std::mem::replace(&mut self.overruns, query.overruns) != query.overruns {
            self.silent_ticks = 0;
        }
        self.finding = query.fault.map(|it| Finding {
            symptom: it.symptom,
            direction: it.direction.reversed(),
            loss_ppm: it.loss_ppm.min(ALL_PPM),
        });
        self.has_mended = query.has_mended;
        self.hold_s = query.fault.map_or(0, |it| (it.hold_ms / 1000).min(255) as u8);
    }
}
