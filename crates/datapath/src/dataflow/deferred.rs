//! Delays sending results, to keep the link busy at the end of a step.
//!
//! A result exists only once the slowest partial sum has arrived, which is a full queue's length after
//! it was made. If results left at once, the end of a step would be a trickle of them on a link that is
//! mostly idle. So partial sums go first, until a window's worth of results is waiting.
//!
//! Results for a server with less bandwidth are the exception, and go before partial sums. Most of what it
//! receives is results, and it could not make up at the end of the step for having been idle at the start.

use std::collections::VecDeque;

use bytes::Bytes;
use graywire_multipath::Class;
use graywire_plan::Member;

use super::bandwidths::Bandwidths;
use crate::garbage::Garbage;
use crate::members::Members;
use crate::message::Label;
use crate::output::Context;

pub(super) struct DeferredSends {
    usual_bytes: usize,
    /// As the latest plan has them.
    bandwidths: Bandwidths,
    /// Those for servers with less bandwidth than this one, which wait only for room.
    urgent: VecDeque<(Member, Label, Bytes)>,
    /// The others, and their bytes.
    pieces: VecDeque<(Member, Label, Bytes)>,
    bytes: usize,
}

impl DeferredSends {
    pub fn new(usual_bytes: usize) -> Self {
        let (permille, urgent, pieces) = Default::default();
        let bandwidths = Bandwidths { permille, crosses_rails: false, factor: 1 };
        Self { usual_bytes, bandwidths, urgent, pieces, bytes: 0 }
    }

    pub fn suit(&mut self, bandwidths: Bandwidths) {
        self.bandwidths = bandwidths;
    }

    /// How the pieces of a call that is not small are to be treated.
    pub fn class(&self) -> fn(u64) -> Class {
        if self.bandwidths.crosses_rails { Class::Balanced } else { Class::Bulk }
    }

    pub fn push(&mut self, to: Member, label: Label, piece: Bytes, members: &Members) {
        let bandwidth =
            |member| self.bandwidths.permille.get(members.layout.server_of(member) as usize);
        if bandwidth(to) < bandwidth(members.me) {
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
    pub fn send_excess(&mut self, room_bytes: &mut usize, context: &mut Context<'_>) {
        self.send_down_to(self.bandwidths.factor * self.usual_bytes, room_bytes, context);
    }

    /// Fills whatever room the network has.
    pub fn send_any(&mut self, room_bytes: &mut usize, context: &mut Context<'_>) {
        self.send_down_to(0, room_bytes, context);
    }

    fn send_down_to(&mut self, bytes: usize, room_bytes: &mut usize, context: &mut Context<'_>) {
        while *room_bytes > 0
            && let Some((to, label, piece)) = self.urgent.pop_front().or_else(|| {
                let next = self.pieces.pop_front_if(|_| self.bytes > bytes)?;
                self.bytes -= next.2.len();
                Some(next)
            })
        {
            *room_bytes = room_bytes.saturating_sub(piece.len());
            context.send_piece(to, label, piece, self.class());
        }
    }
}
