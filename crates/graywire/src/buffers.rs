//! The caller's memory, in the forms that the engine can hold.

#![allow(unsafe_code)]

use std::ptr::NonNull;

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use graywire_engine::{Buffers, Done, Request};
use graywire_sum::Dtype;

use crate::{Communicator, Error};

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

/// Slices whose lifetimes [`block_on`] vouches for.
struct Borrowed {
    input: NonNull<[u8]>,
    output: NonNull<[u8]>,
}

// SAFETY: it stands for a `&[u8]` and a `&mut [u8]`, which are `Send`.
unsafe impl Send for Borrowed {}

impl Buffers for Borrowed {
    fn input(&self) -> &[u8] {
        // SAFETY: `block_on` holds the borrow, and `&self` excludes a live result of `output`.
        unsafe { self.input.as_ref() }
    }
    fn output(&mut self) -> &mut [u8] {
        // SAFETY: `block_on` holds the borrow, and `&mut self` excludes any other view.
        unsafe { self.output.as_mut() }
    }
}

/// Runs a request on borrowed slices, in place if there is no `input`.
///
/// The handle never leaves this function, so nobody can forget it while the engine has the pointers,
/// and `wait` does not unwind: it returns only once the engine has let go of them.
pub(crate) fn block_on<T: Element>(
    communicator: &Communicator,
    input: Option<&[T]>,
    output: &mut [T],
    request: impl FnOnce(Box<dyn Buffers>) -> Request,
) -> Result<Done, Error> {
    let output = NonNull::from(cast_slice_mut::<T, u8>(output));
    let input = input.map_or(output, |input| cast_slice::<T, u8>(input).into());
    communicator.run(request(Box::new(Borrowed { input, output })))
}
