//! Collectives in which each element has one sender and one receiver, and so needs no tree.
//!
//! The root of a gather or scatter would be held to the speed of its one NIC, so its peers carry
//! for it: each piece crosses the network in the channel of the member at the far end.

use smallvec::smallvec;

use crate::cut::{Chunk, Sizes};
use crate::shares::Span;
use crate::shares::shifted;
use crate::thrift::Thrift;
use crate::writer::{Audience, PlanWriter, Step};
use crate::{FlowClass, Input, Member, Task};

impl PlanWriter<'_> {
    pub fn gather(&mut self, root: Member, elements: usize, sizes: Sizes) {
        for (far, chunk) in self.exchanges(root, elements, sizes) {
            let (via, keep) =
                (self.relay(root, far, &chunk), far as usize * elements + chunk.span.start);
            let own = Input::Own(chunk.span.start);
            if far == self.member {
                match via {
                    Some(via) => self.send(Step::Up, &chunk, own, via),
                    None if far == root => self.keep_own(&chunk, keep),
                    None => self.send(Step::Down, &chunk, own, root),
                }
            } else if via == Some(self.member) {
                let task = Step::Down.task(&chunk, Step::Up.from(far, &chunk));
                self.tasks.push(Task { to: smallvec![root], ..task });
            } else {
                self.collect(&chunk, via.unwrap_or(far), Audience::Only(root), keep);
            }
        }
    }

    pub fn scatter(&mut self, root: Member, elements: usize, sizes: Sizes) {
        for (far, mut chunk) in self.exchanges(root, elements, sizes) {
            let (via, keep) = (self.relay(root, far, &chunk), chunk.span.start);
            chunk.span = shifted(chunk.span, far as usize * elements);
            match via {
                None if far == root && self.member == root => self.keep_own(&chunk, keep),
                Some(via) if self.member == root => self.stage(&chunk, via),
                _ if self.member == via.unwrap_or(root) => {
                    self.send(Step::Down, &chunk, self.input_of(root, &chunk), far)
                }
                _ => self.collect(&chunk, via.unwrap_or(root), Audience::Only(far), keep),
            }
        }
    }

    pub fn all_to_all(&mut self, send: &[usize], receive: &[usize], sizes: Sizes, thrift: Thrift) {
        let (size, me) = (self.layout.size() as usize, self.member as usize);
        let (send, receive) = (runs(send, size), runs(receive, size));
        let chunks = |writer: &mut Self, run: &Span| {
            let (start, elements, cursor) =
                (run.start, run.len(), writer.cursor.among(thrift.shares_of_block(run.len())));
            let chunk = move |id| Chunk {
                id,
                channel: 0,
                span: shifted(sizes.piece(elements, id), start),
                share: cursor.share_of(id),
            };
            writer.part_of(sizes.pieces(elements)).map(chunk)
        };
        // Everyone starts with its successor, so that at any moment each member hears from one other.
        for peer in (me + 1..size).chain(0..me) {
            for chunk in chunks(self, &send[peer]) {
                self.send(Step::Down, &chunk, Input::Own(chunk.span.start), peer as Member);
            }
            for chunk in chunks(self, &receive[peer]) {
                self.collect(&chunk, peer as Member, Audience::All, chunk.span.start);
            }
        }
        let own = send[me].start..send[me].start + send[me].len().min(receive[me].len());
        for chunk in chunks(self, &own) {
            self.keep_own(&chunk, chunk.span.start - own.start + receive[me].start);
        }
    }

    /// The chunks between `root` and each member that may concern this one.
    fn exchanges(&mut self, root: Member, elements: usize, sizes: Sizes) -> Vec<(Member, Chunk)> {
        let size = self.layout.size();
        let members = if self.server == self.layout.server_of(root) {
            0..size
        } else {
            self.member..self.member + 1
        };
        let chunks = self.part_of(sizes.pieces(elements) * members.len()).map(|index| {
            let (piece, far) =
                (index / members.len(), members.start + (index % members.len()) as u32);
            let id = piece * size as usize + far as usize;
            (
                far,
                Chunk {
                    id,
                    channel: self.layout.place_of(far),
                    span: sizes.piece(elements, piece),
                    share: self.cursor.share_of(piece),
                },
            )
        });
        chunks.collect()
    }

    /// The peer of `root` that carries `chunk` to or from `far`, if one does.
    fn relay(&self, root: Member, far: Member, chunk: &Chunk) -> Option<Member> {
        let server = self.layout.server_of(root);
        let carrier = self.carrier(server, chunk);
        (self.layout.server_of(far) != server && carrier != root).then_some(carrier)
    }

    fn send(&mut self, step: Step, chunk: &Chunk, input: Input, to: Member) {
        self.tasks.push(Task {
            to: smallvec![to],
            pace: FlowClass::Feed,
            ..step.task(chunk, input)
        });
    }

    fn keep_own(&mut self, chunk: &Chunk, keep: usize) {
        let task = Step::Server.task(chunk, Input::Own(chunk.span.start));
        self.tasks.push(Task { keep: Some(keep), ..task });
    }
}

/// `size` consecutive runs of these lengths; any that are not given are empty.
fn runs(lengths: &[usize], size: usize) -> Vec<Span> {
    let mut end = 0;
    let run = |index| {
        let start = end;
        end += lengths.get(index).unwrap_or(&0);
        start..end
    };
    (0..size).map(run).collect()
}
