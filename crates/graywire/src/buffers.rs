//! The caller's memory, in the forms that the engine can hold.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use graywire_engine::{Buffers, SharedBuffer};
use graywire_sum::Dtype;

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

/// Elements in memory that [`Communicator::allocate`](crate::Communicator::allocate) has given. An all-reduce of them
/// is spared two copies, and moves them to another address.
pub struct SharedVec<T>(pub(crate) Box<SharedBuffer>, pub(crate) PhantomData<T>);

impl<T> SharedVec<T> {
    /// The same memory, for a [`Request`](crate::Request) that works in place.
    pub fn into_buffers(self) -> Box<dyn Buffers> {
        self.0
    }
}

impl<T: Element> Deref for SharedVec<T> {
    type Target = [T];
    fn deref(&self) -> &[T] {
        cast_slice(self.0.bytes())
    }
}

impl<T: Element> DerefMut for SharedVec<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        cast_slice_mut(self.0.bytes_mut())
    }
}
