//! The caller's memory, in the forms that the engine can hold.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use graywire_engine::{Buffers, Heap, SharedBuffer};
use graywire_os::fork;
use graywire_sum::Dtype;

use crate::RawBucket;

/// A type that collectives can carry.
pub trait Element: Pod + Send {
    /// Its name in a [`Call`](crate::Call).
    const DTYPE: Dtype;
}

macro_rules! elements {
    ($($type:ty => $dtype:ident),*) => {
        $(impl Element for $type { const DTYPE: Dtype = Dtype::$dtype; })*
    };
}
elements!(f64 => F64, f32 => F32, half::bf16 => Bf16, half::f16 => F16);
elements!(i64 => I64, i32 => I32, i16 => I16, i8 => I8, u8 => U8);

/// Vectors that a call owns while it is under way. Without `input` it works in place.
pub(crate) struct Owned<T> {
    pub input: Option<Vec<T>>,
    pub output: Vec<T>,
}

impl<T: Element> Buffers for Owned<T> {
    fn input(&self) -> &[u8] {
        cast_slice(self.input.as_ref().unwrap_or(&self.output))
    }
    fn output(&mut self) -> &mut [u8] {
        cast_slice_mut(&mut self.output)
    }
}

/// Elements that [`Communicator::bucket`](crate::Communicator::bucket) has given. Any call takes
/// them as a slice, and a [`Request`](crate::Request) that works in place takes them in a box.
pub struct Bucket<T> {
    shared: Option<RawBucket>,
    /// Empty if there is the other.
    ordinary: Vec<T>,
}

impl<T: Element> Bucket<T> {
    pub(crate) fn new(mut shared: Option<RawBucket>, elements: usize) -> Self {
        shared.iter_mut().for_each(|it| it.fill(0));
        Self { ordinary: vec![T::zeroed(); if shared.is_some() { 0 } else { elements }], shared }
    }
}

impl<T: Element> Deref for Bucket<T> {
    type Target = [T];
    fn deref(&self) -> &[T] {
        self.shared.as_deref().map_or(&self.ordinary, cast_slice)
    }
}

impl<T: Element> DerefMut for Bucket<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        self.shared.as_deref_mut().map_or(&mut self.ordinary, cast_slice_mut)
    }
}

impl<T: Element> Buffers for Bucket<T> {
    fn input(&self) -> &[u8] {
        cast_slice(self)
    }
    fn output(&mut self) -> &mut [u8] {
        cast_slice_mut(self)
    }
}

/// Elements in memory that [`Communicator::allocate`](crate::Communicator::allocate) has given. An all-reduce of them
/// is spared two copies, and moves them to another address. A forked child does not have that memory, and panics if it
/// does anything with an inherited vector but drop it.
pub struct SharedVec<T> {
    pub(crate) buffer: Box<SharedBuffer>,
    fork_depth: u32,
    element: PhantomData<T>,
}

impl<T> SharedVec<T> {
    pub(crate) fn new(heap: Arc<dyn Heap>, elements: usize) -> Self {
        let buffer = Box::new(SharedBuffer::new(heap, elements.saturating_mul(size_of::<T>())));
        Self { buffer, fork_depth: fork::depth(), element: PhantomData }
    }

    fn check_owner(&self) {
        assert!(self.fork_depth == fork::depth(), "a shared vector was used after a fork");
    }

    /// The same memory, for a [`Request`](crate::Request) that works in place.
    pub fn into_buffers(self) -> Box<dyn Buffers> {
        self.check_owner();
        self.buffer
    }
}

impl<T: Element> Deref for SharedVec<T> {
    type Target = [T];
    fn deref(&self) -> &[T] {
        self.check_owner();
        cast_slice(self.buffer.bytes())
    }
}

impl<T: Element> DerefMut for SharedVec<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        self.check_owner();
        cast_slice_mut(self.buffer.bytes_mut())
    }
}
