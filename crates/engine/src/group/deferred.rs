//! Delays sending results, to keep the link busy at the end of a step.
//!
//! A result exists only once the slowest partial sum has arrived, which is a full queue's length after
//! it was made. If results left at once, the end of a step would be a trickle of them on a link that is
//! mostly idle. So partial sums go first, until a window's worth of results is waiting.
//!
//! Results for a server with less bandwidth are the exception, and go before partial sums. Most of what it
//! receives is results, and it could not make up at the end of the step for having been idle at the start.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use graywire_multipath::Class;
use graywire_plan::{Member, Planner};

use super::membership::{Membership, SendContext};
use crate::garbage::Garbage;
use crate::message::{Label, MessageKind};

/// How many times as much a degraded server holds back, since every result waits for its partial sums.
const DEGRADED_FACTOR: usize = 3;
/// How many times as much is held back while no server is degraded, to cover a rank that began late. Beside
/// a degraded one that would end the step with a long run of results, in which its links would be idle.
const HEALTHY_FACTOR: usize = 2;

pub(super) struct DeferredSends {
    usual_bytes: usize,
    limit_bytes: usize,
    /// Each server's, as the latest plan has it.
    bandwidths: Arc<[u16]>,
    /// Those for servers with less bandwidth than this one, which wait only for room.
    urgent: VecDeque<(Member, Label, Bytes)>,
    /// The others, and their bytes.
    pieces: VecDeque<(Member, Label, Bytes)>,
    bytes: usize,
    /// `Balanced` if the latest plan counts on detours that cross rails.
    pub class: fn(u64) -> Class,
}

impl DeferredSends {
    pub fn new(usual_bytes: usize) -> Self {
        let (bandwidths, urgent, pieces) = Default::default();
        Self {
            usual_bytes,
            limit_bytes: usual_bytes,
            bandwidths,
            urgent,
            pieces,
            bytes: 0,
            class: Class::Bulk,
        }
    }

    /// Adapts to the servers' health, as `planner` has it.
    pub fn suit(&mut self, planner: &Planner, me: Member) {
        self.bandwidths = Arc::clone(planner.bandwidths());
        self.class = if planner.crosses_rails() { Class::Balanced } else { Class::Bulk };
        let factor = match (planner.is_uneven(), planner.is_degraded(me)) {
            (false, _) => HEALTHY_FACTOR,
            (true, true) => DEGRADED_FACTOR,
            (true, false) => 1,
        };
        self.limit_bytes = factor * self.usual_bytes;
    }

    pub fn push(&mut self, to: Member, label: Label, piece: Bytes, membership: &Membership) {
        let bandwidth = |member| self.bandwidths.get(membership.layout.server_of(member) as usize);
        if bandwidth(to) < bandwidth(membership.me) {
            return self.urgent.push_back((to, label, piece));
        }
        self.bytes += piece.len();
        self.pieces.push_back((to, label, piece));
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.pieces.is_empty()
    }

    pub fn discard(self, garbage: &mut Garbage) {
        garbage.add(self.urgent);
        garbage.add(self.pieces);
    }

    /// Sends what is urgent or beyond the limit, as far as the network has room.
    pub fn send_excess(&mut self, room_bytes: &mut usize, context: &mut SendContext<'_>) {
        self.send_down_to(self.limit_bytes, room_bytes, context);
    }

    /// Fills whatever room the network has.
    pub fn send_any(&mut self, room_bytes: &mut usize, context: &mut SendContext<'_>) {
        self.send_down_to(0, room_bytes, context);
    }

    fn send_down_to(
        &mut self,
        bytes: usize,
        room_bytes: &mut usize,
        context: &mut SendContext<'_>,
    ) {
        while *room_bytes > 0
            && let Some((to, label, piece)) = self.urgent.pop_front().or_else(|| {
                let next = self.pieces.pop_front_if(|_| self.bytes > bytes)?;
                self.bytes -= next.2.len();
                Some(next)
            })
        {
            *room_bytes = room_bytes.saturating_sub(piece.len());
            context.send_as(to, MessageKind::Piece(label), piece, self.class);
        }
    }
}
