//! This has a process to itself, since it uses up the address space.

use graywire_shm::heap::SharedHeap;
use graywire_shm::mapping::Mapping;
use nix::sys::resource::{Resource, setrlimit};

#[test]
fn a_neighbours_heap_is_mapped_after_all_other_room_has_gone() {
    setrlimit(Resource::RLIMIT_AS, 16 << 30, 16 << 30).unwrap();
    let [(own, _), (_, file)] = [(); 2].map(|()| SharedHeap::create(2).unwrap());
    let mut taken = Vec::with_capacity(64);
    taken.extend(std::iter::from_fn(|| Mapping::private(256 << 20).ok()));
    taken.pop();
    own.take_window().unwrap().show(&file.into()).unwrap();
}
