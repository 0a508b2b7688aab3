//! Results that are held back, to keep the link busy at the end of a step.
//!
//! A result exists only once the slowest partial sum has arrived, which is a full queue's length after
//! it was made. If results left at once, the end of a step would be a trickle of them on a link that is
//! mostly idle. So partial sums go first, until a window's worth of results is waiting.

use std::collections::VecDeque;

use bytes::Bytes;
use graywire_plan::Member;

use super::roster::Pen;
use crate::mail::{Label, Note};

pub(super) struct Reserve {
    limit_bytes: usize,
    bytes: usize,
    pieces: VecDeque<(Member, Label, Bytes)>,
}

impl Reserve {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, bytes: 0, pieces: VecDeque::new() }
    }

    pub fn push(&mut self, to: Member, label: Label, piece: Bytes) {
        self.bytes += piece.len();
        self.pieces.push_back((to, label, piece));
    }

    /// Sends what is beyond the limit, as far as the network has room.
    pub fn send_excess(&mut self, room_bytes: &mut usize, pen: &mut Pen<'_>) {
        self.send_down_to(self.limit_bytes, room_bytes, pen);
    }

    /// Fills whatever room the network has.
    pub fn send_any(&mut self, room_bytes: &mut usize, pen: &mut Pen<'_>) {
        self.send_down_to(0, room_bytes, pen);
    }

    fn send_down_to(&mut self, bytes: usize, room_bytes: &mut usize, pen: &mut Pen<'_>) {
        while self.bytes > bytes
            && *room_bytes > 0
            && let Some((to, label, piece)) = self.pieces.pop_front()
        {
            self.bytes -= piece.len();
            *room_bytes = room_bytes.saturating_sub(piece.len());
            pen.send(to, Note::Piece(label), piece);
        }
    }
}
