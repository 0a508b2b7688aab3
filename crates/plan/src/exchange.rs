//! A short all-reduce of two servers, in one hop: each sends the other its partial sums, and both
//! finish them. That is the last step of recursive doubling.
//!
//! Owners would take two hops, and twice the messages both between the servers and within them.
//! See `journal/short-calls.md`.

use smallvec::smallvec;

use crate::cut::{Chunk, Sizes};
use crate::shares::even_part;
use crate::tree::Node;
use crate::writer::{Audience, PlanWriter, Step};
use crate::{Action, Shape, Task};

impl PlanWriter<'_> {
    /// The layout must have two servers, of which the larger has so many `channels`.
    pub fn exchange(&mut self, shape: &Shape, channels: usize, sizes: Sizes) {
        // A partial sum of several members may be twice as large, and should still be one packet.
        let most = if channels > 1 { sizes.usual.div_ceil(2) } else { sizes.usual };
        let count = (shape.elements / sizes.small).min(channels).max(shape.elements.div_ceil(most));
        for id in self.part_of(count) {
            let channel = (shape.turn as usize + id) % channels;
            let span = even_part(shape.elements, count, id);
            self.exchange_chunk(&Chunk { id, channel, span, share: 0 });
        }
    }

    fn exchange_chunk(&mut self, chunk: &Chunk) {
        let (carrier, keep) = (self.carrier(self.server, chunk), chunk.span.start);
        if carrier != self.member {
            self.stage(chunk, carrier);
            return self.collect(chunk, carrier, Audience::All, keep);
        }
        let (alone, far) = (Node::default(), self.carrier(1 - self.server, chunk));
        let partial = self.reduce(chunk, &alone);
        self.tasks.push(Task { to: smallvec![far, carrier], ..partial });
        // Both add in the order of the trees, and so get the same bits.
        let mut servers = [0, 1];
        servers.sort_by_key(|&it| self.layout.leaf_group_of(it));
        let inputs = servers.map(|server| Step::Up.from(self.carrier(server, chunk), chunk));
        let sum = Task {
            inputs: inputs[..].into(),
            action: Action::Finish,
            ..Step::Down.task(chunk, inputs[0])
        };
        self.deliver(sum, chunk, &alone, Audience::All, keep);
    }
}
