//! Where a chassis keeps its state.

use core::ops::DerefMut;

use graywire_switch::Switch;

/// A source of memory, asked only while a chassis is assembled. The simulator uses the heap; the
/// switch's process has none, and carves up one mapping of [`Config::memory_bytes`].
///
/// [`Config::memory_bytes`]: crate::Config::memory_bytes
pub trait Memory {
    /// An owned array.
    type Slice<T: 'static>: DerefMut<Target = [T]>;
    /// The switch's logic, which lives apart from all of these arrays.
    type Switch: DerefMut<Target = Switch>;

    /// An array of `length` items, each made from its index.
    fn slice<T: 'static>(&mut self, length: usize, make: impl FnMut(usize) -> T) -> Self::Slice<T>;

    /// A large array of bytes, most of which will never be touched. It may start shorter, and
    /// [grow](Self::reach).
    fn zeroed(&mut self, length: usize) -> Self::Slice<u8>;

    /// Makes such an array at least `length` long, which is no more than it was asked to be.
    fn reach(_bytes: &mut Self::Slice<u8>, _length: usize) {}
}

/// Memory from the global allocator.
#[cfg(feature = "alloc")]
#[derive(Clone, Copy, Debug, Default)]
pub struct Heap;

#[cfg(feature = "alloc")]
impl Memory for Heap {
    type Slice<T: 'static> = alloc::vec::Vec<T>;
    type Switch = alloc::boxed::Box<Switch>;

    fn slice<T: 'static>(&mut self, length: usize, make: impl FnMut(usize) -> T) -> Self::Slice<T> {
        (0..length).map(make).collect()
    }

    /// Hundreds of switches with full queues would not fit in a limited address space.
    fn zeroed(&mut self, _: usize) -> Self::Slice<u8> {
        alloc::vec::Vec::new()
    }

    fn reach(bytes: &mut Self::Slice<u8>, length: usize) {
        bytes.resize(length.max(bytes.len()), 0);
    }
}
