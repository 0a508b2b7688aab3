//! One collective at one size: what a rank gives, what it must get, and where both lie.

use std::ops::{DerefMut, Range};

use bytemuck::{cast_slice, cast_slice_mut};
use graywire::{Buffers, Collective, Communicator, SharedBuffer};

use crate::args::{Args, Test};
use crate::data::{Number, Source, Tables};

pub struct Trial {
    pub collective: Collective,
    /// The call's count, which is one rank's share for the collectives that have shares.
    pub elements: usize,
    /// The larger of any rank's input and output.
    pub whole_elements: usize,
    rank: u32,
    input_elements: usize,
    /// The output's runs, each of `elements`: whose input it is, and from where in that.
    runs: Vec<(Source, usize)>,
}

/// One allocation that holds a call's input and its output.
pub struct Memory<T> {
    data: Box<dyn DerefMut<Target = [T]> + Send>,
    /// Stands for all of `data`, in an all-reduce in place.
    shared: Option<Box<dyn Buffers>>,
    input: Range<usize>,
    output: Range<usize>,
}

impl<T: Number> Buffers for Memory<T> {
    fn input(&self) -> &[u8] {
        self.shared
            .as_ref()
            .map_or_else(|| cast_slice(&self.data[self.input.clone()]), |it| it.input())
    }
    fn output(&mut self) -> &mut [u8] {
        self.shared
            .as_mut()
            .map_or_else(|| cast_slice_mut(&mut self.data[self.output.clone()]), |it| it.output())
    }
    fn as_shared(&mut self) -> Option<&mut SharedBuffer> {
        self.shared.as_mut()?.as_shared()
    }
}

impl Trial {
    pub fn new(test: Test, elements: usize, rank: u32, ranks: u32, root: u32) -> Self {
        let has_shares = !matches!(test, Test::AllReduce | Test::Broadcast | Test::Reduce);
        let shares = if has_shares { ranks as usize } else { 1 };
        let (n, is_root) = (elements / shares, rank == root);
        let (own, whole) = (rank as usize * n, shares * n);
        let from_each = |first| (0..ranks).map(|rank| (Source::Rank(rank), first)).collect();
        let (collective, input_elements, runs) = match test {
            Test::AllReduce => (Collective::AllReduce, n, vec![(Source::Everyone, 0)]),
            Test::AllGather => (Collective::AllGather, n, from_each(0)),
            Test::ReduceScatter => {
                (Collective::ReduceScatter, whole, vec![(Source::Everyone, own)])
            }
            Test::Broadcast if is_root => (Collective::Broadcast(root), n, Vec::new()),
            Test::Broadcast => (Collective::Broadcast(root), 0, vec![(Source::Rank(root), 0)]),
            Test::Reduce if is_root => (Collective::Reduce(root), n, vec![(Source::Everyone, 0)]),
            Test::Reduce => (Collective::Reduce(root), n, Vec::new()),
            Test::Gather if is_root => (Collective::Gather(root), n, from_each(0)),
            Test::Gather => (Collective::Gather(root), n, Vec::new()),
            Test::Scatter => (
                Collective::Scatter(root),
                whole * usize::from(is_root),
                vec![(Source::Rank(root), own)],
            ),
            Test::AllToAll => (
                Collective::AllToAll { send: vec![n; shares], receive: vec![n; shares] },
                whole,
                from_each(own),
            ),
        };
        Self { collective, elements: n, whole_elements: whole, rank, input_elements, runs }
    }

    pub fn allocate<T: Number>(
        &self,
        in_place: bool,
        (world, args): (&Communicator, &Args),
    ) -> Box<Memory<T>> {
        let first = if in_place { 0 } else { self.input_elements };
        let (input, output) =
            (0..self.input_elements, first..first + self.runs.len() * self.elements);
        let shares = args.shared_buffers && in_place && self.collective == Collective::AllReduce;
        let shared = shares.then(|| world.allocate::<T>(self.elements).into_buffers());
        let elements = if shared.is_some() { 0 } else { input.end.max(output.end) };
        let mut data: Box<dyn DerefMut<Target = [T]> + Send> = match args.buckets {
            true => Box::new(world.bucket(elements)),
            false => Box::new(vec![T::zeroed(); elements]),
        };
        data.fill(T::narrow(1.0));
        Box::new(Memory { data, shared, input, output })
    }

    pub fn fill<T: Number>(&self, tables: &Tables<T>, call: usize, memory: &mut Memory<T>) {
        let data =
            memory.shared.as_mut().map_or(&mut memory.data[..], |it| cast_slice_mut(it.output()));
        tables.fill(self.rank, call, &mut data[memory.input.clone()]);
    }

    pub fn count_wrong<T: Number>(
        &self,
        tables: &Tables<T>,
        call: usize,
        memory: &Memory<T>,
    ) -> usize {
        let data = memory.shared.as_ref().map_or(&memory.data[..], |it| cast_slice(it.input()));
        let found = data[memory.output.clone()].chunks(self.elements.max(1));
        let runs = self.runs.iter().zip(found);
        runs.map(|(&(source, first), found)| tables.count_wrong(source, call, first, found)).sum()
    }
}

/// What nccl-tests multiplies a size by to get the bytes that cross each rank's link.
pub fn bus_factor(test: Test, ranks: u32) -> f64 {
    let others = f64::from(ranks - 1) / f64::from(ranks);
    match test {
        Test::AllReduce => 2.0 * others,
        Test::Broadcast | Test::Reduce => 1.0,
        _ => others,
    }
}
