//! The ring schedule: a chunk is summed along a path round the servers and comes back along it.
//!
//! A server inside a path moves the chunk twice each way, and one at an end only once. So a weak
//! server is relieved by *hanging* it off the path for some of the chunks. The strongest servers take
//! turns as the root and as the hosts of those that hang, which spreads the extra load evenly.

use crate::axis::Axis;
use crate::balance::{census, least_time, load, most_fan};
use crate::tree::{Grid, Node, Pick, Trees};

#[derive(Debug)]
pub(crate) struct Ring {
    /// The servers that are on every path, in order.
    strong: Vec<u32>,
    /// The others, each with the fraction of the paths that it is on, in descending order of that.
    weak: Vec<(u32, f64)>,
    /// Each server's index in `strong` followed by `weak`.
    places: Vec<usize>,
    grid: Grid,
}

impl Ring {
    /// `permille` is indexed by server, and `width` is a partial sum's size over a result's.
    pub fn new(order: Vec<u32>, permille: &[u16], width: f64) -> Self {
        let bandwidth = |server: u32| permille[server as usize];
        let kinds = census(order.iter().map(|&server| bandwidth(server)));
        let (mut strong, mut weak) = (order, Vec::new());
        if let Some((best, time)) = relief(&kinds, width) {
            let others = strong.extract_if(.., |&mut server| bandwidth(server) < best);
            weak.extend(others.map(|server| (server, on_path(bandwidth(server), width, time))));
            weak.sort_by(|a, b| b.1.total_cmp(&a.1));
        }
        let mut places = vec![0; permille.len()];
        for (place, &server) in
            strong.iter().chain(weak.iter().map(|(server, _)| server)).enumerate()
        {
            places[server as usize] = place;
        }
        let variants = Axis::even(1, weak.iter().map(|&(_, fraction)| fraction));
        let grid = Grid { owners: Axis::even(strong.len(), []), variants };
        Self { strong, weak, places, grid }
    }

    fn root_place(&self, pick: Pick) -> usize {
        ((pick.owner * self.strong.len() as f64) as usize).min(self.strong.len() - 1)
    }
}

/// The fraction of the paths that a weak server can be on.
fn on_path(permille: u16, width: f64, time: f64) -> f64 {
    most_fan(width, 0.0, time * f64::from(permille) / 1000.0).min(1.0)
}

/// The bandwidth of the strongest servers and the time that they take when the others are relieved,
/// unless a plain ring is as fast.
fn relief(kinds: &[(u16, usize)], width: f64) -> Option<(u16, f64)> {
    let (&(best, strong), weak) = kinds.split_last()?;
    let worst = f64::from(weak.first()?.0) / 1000.0;
    let servers = kinds.iter().map(|&(_, count)| count).sum::<usize>() as f64;
    let strong = strong as f64;
    let time = least_time(|time| {
        let weak =
            weak.iter().map(|&(permille, count)| on_path(permille, width, time) * count as f64);
        let strong = strong * most_fan(width, 1.0 / strong, time * f64::from(best) / 1000.0);
        weak.sum::<f64>() + strong >= servers - 1.0
    });
    let plain = load(width, 1.0 / servers, 1.0 - 1.0 / servers) / worst;
    (time.max(load(width, 0.0, 0.0) / worst) < plain).then_some((best, time))
}

/// One tree: the strong servers from the root onward, with the first `riders` of the weak ones just
/// before the last of them. The other weak ones hang, the first off the end of the path.
struct Path<'a> {
    ring: &'a Ring,
    root: usize,
    riders: usize,
}

impl Path<'_> {
    /// How many strong servers come before the riders.
    fn lead(&self) -> usize {
        (self.ring.strong.len() - 1).max(1)
    }

    fn len(&self) -> usize {
        self.ring.strong.len() + self.riders
    }

    /// The strong server that is `steps` round the ring from the root.
    fn strong(&self, steps: usize) -> u32 {
        self.ring.strong[(self.root + steps) % self.ring.strong.len()]
    }

    fn at(&self, depth: usize) -> u32 {
        match depth.checked_sub(self.lead()) {
            None => self.strong(depth),
            Some(rider) if rider < self.riders => self.ring.weak[rider].0,
            Some(_) => self.strong(self.lead()),
        }
    }

    fn node(&self, server: u32) -> Node {
        let (place, strong) = (self.ring.places[server as usize], self.ring.strong.len());
        let hanging = &self.ring.weak[self.riders..];
        let mut fold = Vec::new();
        let depth = if place < strong {
            let steps = (place + strong - self.root) % strong;
            let guests = hanging.iter().skip(strong - 1 - steps).step_by(strong);
            fold.extend(guests.map(|&(guest, _)| guest));
            if steps < self.lead() { steps } else { self.len() - 1 }
        } else if let Some(guest) = (place - strong).checked_sub(self.riders) {
            return Node {
                parent: Some(self.strong(strong - 1 - guest % strong)),
                ..Node::default()
            };
        } else {
            self.lead() + place - strong
        };
        fold.extend((depth + 1 < self.len()).then(|| self.at(depth + 1)));
        let mut node =
            Node { parent: depth.checked_sub(1).map(|depth| self.at(depth)), ..Node::default() };
        if !fold.is_empty() {
            fold.push(server);
            node.folds.push(fold);
        }
        node
    }
}

impl Trees for Ring {
    fn grid(&self) -> &Grid {
        &self.grid
    }

    fn home(&self, server: u32) -> f64 {
        ((self.places[server as usize] as f64 + 0.5) / self.strong.len() as f64).fract()
    }

    fn root(&self, pick: Pick) -> u32 {
        self.strong[self.root_place(pick)]
    }

    fn node(&self, server: u32, pick: Pick) -> Node {
        let riders = self.weak.partition_point(|&(_, fraction)| pick.variant < fraction);
        Path { ring: self, root: self.root_place(pick), riders }.node(server)
    }

    /// Only for a ring of like servers, in which any may be the root.
    fn node_toward(&self, server: u32, root: u32, _phase: f64) -> Node {
        debug_assert!(self.weak.is_empty());
        Path { ring: self, root: self.places[root as usize], riders: 0 }.node(server)
    }
}
