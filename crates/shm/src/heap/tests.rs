use std::fs::File;
use std::os::unix::fs::MetadataExt;

use super::*;

fn filled(heap: &SharedHeap, bytes: usize, value: u8) -> Bytes {
    let mut block = heap.allocate(bytes);
    (*block).as_mut().fill(value);
    block.freeze(bytes)
}

fn resident_mib(file: &File) -> u64 {
    (file.metadata().unwrap().blocks() * 512) >> 20
}

#[test]
fn live_blocks_survive_their_neighbours_going_cold() {
    for ranks in [1, 2] {
        let (heap, _) = SharedHeap::create(ranks).unwrap();
        let sizes = (0..200).map(|n| n * n * 7 + n % 3);
        let mut blocks: Vec<_> = sizes.map(|bytes| filled(&heap, bytes, bytes as u8)).collect();
        blocks.retain(|block| block.len() % 2 == 0);
        while !heap.sweep() {}
        while !heap.sweep() {}
        assert!(blocks.iter().all(|block| block.iter().all(|&byte| byte == block.len() as u8)));
        drop(heap.allocate(20 << 30));
    }
}

#[test]
fn only_most_of_the_block_on_show_is_adopted() {
    let (heap, _) = SharedHeap::create(1).unwrap();
    let (other, mut adopted) = (filled(&heap, 1000, 1), None);
    heap.while_adoptable(filled(&heap, 1000, 2), |block| {
        assert_eq!((heap.adopt(&other), heap.adopt(&block[..100])), (None, None));
        adopted = heap.adopt(&block[100..]);
    });
    drop(filled(&heap, 1000, 3));
    assert_eq!(adopted.unwrap(), [2; 900][..]);
}

#[test]
fn a_sweep_gives_memory_back_a_little_at_a_time() {
    let (heap, file) = SharedHeap::create(2).unwrap();
    let file = File::from(file);
    drop(Vec::from_iter((0..512).map(|_| filled(&heap, 64 << 10, 1))));
    heap.sweep();
    heap.sweep();
    assert_eq!(resident_mib(&file), 30);
}

#[test]
fn a_large_block_goes_cold_a_little_at_a_time() {
    let (heap, file) = SharedHeap::create(2).unwrap();
    let file = File::from(file);
    drop(filled(&heap, 32 << 20, 1));
    heap.sweep();
    heap.sweep();
    assert_eq!(resident_mib(&file), 30);
    drop(filled(&heap, 32 << 20, 1));
    (0..2).for_each(|_| while !heap.sweep() {});
    assert_eq!(resident_mib(&file), 0);
}

#[test]
fn memory_follows_use() {
    let (heap, file) = SharedHeap::create(2).unwrap();
    let file = File::from(file);
    for kib in (64..1024).step_by(40) {
        let blocks: Vec<_> = (0..(16 << 10) / kib).map(|_| filled(&heap, kib << 10, 1)).collect();
        drop(blocks);
        assert!(resident_mib(&file) <= 32, "each size kept its own peak");
    }
    while !heap.sweep() {}
    assert!(resident_mib(&file) >= 15, "blocks in recent use went cold");
    while !heap.sweep() {}
    assert_eq!(resident_mib(&file), 0);
}

#[test]
fn a_block_of_a_new_size_cools_the_old_one_a_little_at_a_time() {
    let (heap, file) = SharedHeap::create(2).unwrap();
    let file = File::from(file);
    drop(filled(&heap, 64 << 20, 1));
    let _other = heap.allocate(48 << 20);
    assert_eq!(resident_mib(&file), 62);
    while heap.trim() {}
    assert_eq!(resident_mib(&file), 0);
}

#[test]
fn a_retired_heap_keeps_what_was_in_use() {
    let (heap, file) = SharedHeap::create(2).unwrap();
    let lent = filled(&heap, 1 << 20, 1);
    let offset = heap.mapping().offset_of(&lent);
    heap.retire();
    drop(lent);
    assert_ne!(heap.mapping().offset_of(&filled(&heap, 1 << 20, 2)), offset);
    (0..2).for_each(|_| while !heap.sweep() {});
    assert_eq!(resident_mib(&File::from(file)), 2);
}

#[test]
fn a_size_that_no_memory_has_is_refused() {
    let (heap, _) = SharedHeap::create(2).unwrap();
    for bytes in [usize::MAX, usize::MAX - 100, usize::MAX / 2 + 2] {
        let allocate = std::panic::AssertUnwindSafe(|| drop(heap.allocate(bytes)));
        let panic = std::panic::catch_unwind(allocate).unwrap_err();
        assert!(panic.downcast_ref::<String>().unwrap().contains("no memory"));
    }
}
