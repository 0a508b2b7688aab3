//! The typed calls. Every member must make the same collectives in the same order.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{Call, Done, Request};
use graywire_plan::{Collective, Member};
use graywire_sum::Op;

use crate::borrowed::block_on;
use crate::buffers::Owned;
use crate::{Bucket, Communicator, Element, Error, GpuMemory, Pending, RawBucket, SharedVec};

impl Communicator {
    /// Returns once every member has called it.
    pub fn barrier(&self) -> Result<(), Error> {
        self.blocking::<u8>(Collective::Barrier, Op::Sum, None, &mut [])
    }

    /// Combines all members' `data`, element by element, and leaves the result in each.
    pub fn all_reduce<T: Element>(&self, data: &mut [T], op: Op) -> Result<(), Error> {
        self.blocking(Collective::AllReduce, op, None, data)
    }

    /// Zeros in this rank's shared memory, which must not be used after a `fork`. Like a `Vec`, it panics if no
    /// memory could hold so many.
    pub fn allocate<T: Element>(&self, elements: usize) -> SharedVec<T> {
        SharedVec::new(Arc::clone(&self.driver().identity().heap), elements)
    }

    /// Zeros that the server's other ranks read where they lie, if they are the input of a large
    /// all-reduce or reduce-scatter. That spares the call one copy. It panics as a `Vec` would.
    pub fn bucket<T: Element>(&self, elements: usize) -> Bucket<T> {
        Bucket::new(self.allocate_bucket(elements.saturating_mul(size_of::<T>())), elements)
    }

    /// For bindings: the same, with any contents. `None` if ordinary memory would do as well.
    #[doc(hidden)]
    pub fn allocate_bucket(&self, bytes: usize) -> Option<RawBucket> {
        let identity = self.driver().identity();
        let server = |&rank| self.layout().server_of(rank);
        let own = server(&self.members()[self.rank() as usize]);
        self.members().iter().filter(|it| server(it) == own).nth(1)?;
        identity.buckets.allocate(bytes)
    }

    /// For bindings: the memory of [`Settings::gpu_mib`](crate::Settings::gpu_mib), if there is any.
    #[doc(hidden)]
    pub fn gpu(&self) -> Option<Arc<GpuMemory>> {
        self.driver().identity().gpu.upgrade()
    }

    /// As [`all_reduce`](Self::all_reduce), and quicker for large `data`. Other members may use either.
    pub fn all_reduce_shared<T: Element>(
        &self,
        data: &mut SharedVec<T>,
        op: Op,
    ) -> Result<(), Error> {
        let call = self.call(Collective::AllReduce, op, None, data);
        let buffers = std::mem::replace(data, self.allocate(0)).into_buffers();
        let handle = self.run_for(Request::Collective(call, buffers), Duration::MAX);
        let result = handle.wait().map(drop);
        if let Some(Ok(buffer)) = handle.take_buffers().map(|it| (it as Box<dyn Any>).downcast()) {
            data.buffer = buffer;
        }
        result
    }

    /// Combines all members' `data` into `root`'s. The others' is left as it was.
    pub fn reduce<T: Element>(&self, data: &mut [T], op: Op, root: Member) -> Result<(), Error> {
        if self.rank() == root {
            self.blocking(Collective::Reduce(root), op, None, data)
        } else {
            self.blocking(Collective::Reduce(root), op, Some(data), &mut [])
        }
    }

    /// Copies `root`'s `data` over every other member's.
    pub fn broadcast<T: Element>(&self, data: &mut [T], root: Member) -> Result<(), Error> {
        if self.rank() == root {
            self.blocking(Collective::Broadcast(root), Op::Sum, Some(data), &mut [])
        } else {
            self.blocking(Collective::Broadcast(root), Op::Sum, Some(&[]), data)
        }
    }

    /// Fills `output` with every member's `input`, in order.
    pub fn all_gather<T: Element>(&self, input: &[T], output: &mut [T]) -> Result<(), Error> {
        self.blocking(Collective::AllGather, Op::Sum, Some(input), output)
    }

    /// Combines all members' `input`, and gives each member its own run of the result.
    pub fn reduce_scatter<T: Element>(
        &self,
        input: &[T],
        output: &mut [T],
        op: Op,
    ) -> Result<(), Error> {
        self.blocking(Collective::ReduceScatter, op, Some(input), output)
    }

    /// Fills `root`'s `output` with every member's `input`, in order. The others' is empty.
    pub fn gather<T: Element>(
        &self,
        input: &[T],
        output: &mut [T],
        root: Member,
    ) -> Result<(), Error> {
        self.blocking(Collective::Gather(root), Op::Sum, Some(input), output)
    }

    /// Gives each member its own run of `root`'s `input`. The others' is empty.
    pub fn scatter<T: Element>(
        &self,
        input: &[T],
        output: &mut [T],
        root: Member,
    ) -> Result<(), Error> {
        self.blocking(Collective::Scatter(root), Op::Sum, Some(input), output)
    }

    /// Sends consecutive runs of `input`, of the lengths in `send`, to each member in turn, and
    /// fills `output` with runs of the lengths in `receive`.
    pub fn all_to_all<T: Element>(
        &self,
        input: &[T],
        send: &[usize],
        output: &mut [T],
        receive: &[usize],
    ) -> Result<(), Error> {
        let (send, receive) = (send.to_vec(), receive.to_vec());
        self.blocking(Collective::AllToAll { send, receive }, Op::Sum, Some(input), output)
    }

    /// Sends `data` to one member. It returns once `data` is copied, without waiting for the receiver.
    /// If it times out, later sends with this `tag` to that member fail until a resync.
    pub fn send<T: Element>(&self, data: &[T], to: Member, tag: u32) -> Result<(), Error> {
        block_on(self, Some(data), &mut [], |buffers| Request::Send { to, tag, buffers }).map(drop)
    }

    /// Fills `data` with the oldest message of this `tag` that came `from` a member, or from anyone,
    /// and returns its sender. If it times out, later receives that could take its message fail until a resync.
    pub fn receive<T: Element>(
        &self,
        data: &mut [T],
        from: Option<Member>,
        tag: u32,
    ) -> Result<Member, Error> {
        match block_on(self, Some(&[]), data, |buffers| Request::Receive { from, tag, buffers })? {
            Done::Received(sender) => Ok(sender),
            other => Err(Error::Stopped(format!("a receive ended as {other:?}"))),
        }
    }

    /// Starts an all-reduce and returns at once. Calls overlap, and commit in the order made.
    pub fn start_all_reduce<T: Element>(&self, data: Vec<T>, op: Op) -> Pending<T> {
        self.start(Collective::AllReduce, op, None, data)
    }

    /// Starts any collective and returns at once. Without `input` it works in place on `output`.
    ///
    /// It has no error to return, so a call that makes no sense is counted, and fails on every member.
    pub fn start<T: Element>(
        &self,
        collective: Collective,
        op: Op,
        input: Option<Vec<T>>,
        output: Vec<T>,
    ) -> Pending<T> {
        let call = self.call(collective, op, input.as_deref(), &output);
        let buffers = Box::new(Owned { input, output });
        Pending::new(self.submit(Request::Collective(call, buffers)))
    }

    fn blocking<T: Element>(
        &self,
        collective: Collective,
        op: Op,
        input: Option<&[T]>,
        output: &mut [T],
    ) -> Result<(), Error> {
        let call = self.call(collective, op, input, output);
        block_on(self, input, output, |buffers| Request::Collective(call, buffers)).map(drop)
    }

    fn call<T: Element>(
        &self,
        collective: Collective,
        op: Op,
        input: Option<&[T]>,
        output: &[T],
    ) -> Call {
        let (input, output) = (input.unwrap_or(output).len(), output.len());
        let elements = match collective {
            Collective::Barrier | Collective::AllToAll { .. } => 0,
            Collective::ReduceScatter | Collective::Scatter(_) => output,
            Collective::Broadcast(root) if root != self.rank() => output,
            _ => input,
        };
        Call { collective, elements, dtype: T::DTYPE, op, sum: self.sum(), step: None }
    }
}
