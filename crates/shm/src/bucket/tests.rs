use std::io::{Read, Write};

use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, fork};

use super::*;

/// A fork detaches every bucket of the process.
static FORKING: Mutex<()> = Mutex::new(());

const ANY_TIME: Duration = Duration::MAX;
const BYTES: usize = 2 * LEAST_BYTES + 100;

fn filled(value: u8) -> (SharedHeap, Buckets, Bucket) {
    let heap = SharedHeap::create(2).unwrap().0;
    let buckets = Buckets::new(&heap);
    let mut bucket = buckets.allocate(BYTES).unwrap();
    bucket.fill(value);
    (heap, buckets, bucket)
}

#[test]
fn any_large_part_of_a_bucket_is_lent_from_the_heap_and_nothing_else_is() {
    let _no_fork = FORKING.lock();
    let (heap, buckets, mut bucket) = filled(1);
    bucket[LEAST_BYTES] = 2;
    let lent = buckets.lend(&bucket[LEAST_BYTES..], ANY_TIME).unwrap().bytes();
    assert!(heap.mapping().offset_of(&lent).is_some() && lent == bucket[LEAST_BYTES..]);
    assert!(
        buckets.lend(&bucket[..100], ANY_TIME).is_none()
            && buckets.lend(&vec![0; BYTES], ANY_TIME).is_none()
    );
    assert!(filled(1).1.lend(&bucket, ANY_TIME).is_none(), "it is another job's");
}

#[test]
fn a_reader_of_a_failed_call_keeps_what_it_was_lent() {
    let _no_fork = FORKING.lock();
    let (_heap, buckets, mut bucket) = filled(1);
    let (address, call) = (bucket.as_ptr(), buckets.lend(&bucket, ANY_TIME).unwrap());
    let reader = call.bytes();
    call.withdraw();
    bucket[5000..].fill(2);
    let expected = [vec![1; 5000], vec![2; BYTES - 5000]].concat();
    assert!(reader == vec![1; BYTES] && *bucket == expected && bucket.as_ptr() == address);
    assert!(buckets.lend(&bucket, ANY_TIME).is_none(), "the block is still being read");

    drop(reader);
    assert!(
        buckets.lend(&bucket[1..], ANY_TIME).is_none(),
        "only a call that has all may attach it"
    );
    assert!(buckets.lend(&bucket, ANY_TIME).unwrap().bytes() == expected && *bucket == expected);
    bucket[1] = 3;
    assert_eq!(buckets.lend(&bucket[1..], ANY_TIME).unwrap().bytes()[0], 3);
}

#[test]
fn a_reader_outlives_the_bucket() {
    let _no_fork = FORKING.lock();
    let (heap, buckets, bucket) = filled(1);
    let reader = buckets.lend(&bucket, ANY_TIME).unwrap().bytes();
    drop(bucket);
    buckets.allocate(BYTES).unwrap().fill(2);
    assert!(reader == vec![1; BYTES] && heap.mapping().offset_of(&reader).is_some());
}

/// A rank that stops drops its loans, and its neighbours read on.
#[test]
fn nothing_changes_a_block_that_was_lent_when_its_rank_stopped() {
    let _no_fork = FORKING.lock();
    let (heap, buckets, mut bucket) = filled(1);
    let (offset, call) =
        (offset_of(&heap, &buckets, &bucket), buckets.lend(&bucket, ANY_TIME).unwrap());
    drop(crate::peers::Peers::new(0, 0, heap.clone()));
    call.withdraw();
    bucket.fill(2);
    assert!(buckets.lend(&bucket, ANY_TIME).is_none());
    drop(bucket);
    // SAFETY: nothing is left that could write it.
    assert!(unsafe { heap.mapping().read(&(offset..offset + BYTES)) } == vec![1; BYTES]);
}

#[test]
fn a_lone_rank_has_no_buckets() {
    let heap = SharedHeap::create(1).unwrap().0;
    assert!(Buckets::new(&heap).allocate(BYTES).is_none());
}

fn offset_of(heap: &SharedHeap, buckets: &Buckets, bucket: &Bucket) -> usize {
    heap.mapping().offset_of(&buckets.lend(bucket, ANY_TIME).unwrap().bytes()).unwrap()
}

fn is_resident(heap: &SharedHeap, offset: usize) -> bool {
    // SAFETY: the byte is not read.
    crate::mapping::is_resident(&unsafe { heap.mapping().read(&(offset..offset + 1)) }[0])
}

#[test]
fn only_a_length_that_recurs_keeps_its_pages() {
    let _no_fork = FORKING.lock();
    let (heap, buckets, bucket) = filled(1);
    let offset = offset_of(&heap, &buckets, &bucket);
    drop(bucket);
    assert!(!is_resident(&heap, offset));
    buckets.allocate(BYTES).unwrap().fill(2);
    assert!(is_resident(&heap, offset));
    assert_eq!(offset_of(&heap, &buckets, &buckets.allocate(BYTES).unwrap()), offset);
}

#[test]
fn a_large_bucket_lies_on_huge_pages_boundaries_in_every_mapping() {
    let _no_fork = FORKING.lock();
    let (heap, buckets, _) = filled(1);
    let bucket = buckets.allocate(5 << 20).unwrap();
    let lent = buckets.lend(&bucket, ANY_TIME).unwrap().bytes();
    let places =
        [bucket.as_ptr().addr(), lent.as_ptr().addr(), offset_of(&heap, &buckets, &bucket)];
    assert_eq!(places.map(|it| it % crate::mapping::HUGE_PAGE_BYTES), [0; 3]);
}

/// A child that checks and writes its buckets when it is told to.
struct Child(Pid, std::io::PipeWriter);

impl Child {
    fn fork(bucket: &mut Bucket, expected: u8) -> Self {
        let (mut cue, writer) = std::io::pipe().unwrap();
        // SAFETY: the child only reads a pipe, touches memory and exits.
        match unsafe { fork() }.unwrap() {
            ForkResult::Parent { child } => Self(child, writer),
            ForkResult::Child => {
                drop(writer);
                let is_right =
                    cue.read(&mut [0]).is_ok() && bucket.iter().all(|&it| it == expected);
                bucket.fill(0xff);
                // SAFETY: it ends the process.
                unsafe { libc::_exit(i32::from(!is_right)) }
            }
        }
    }

    fn check(mut self) {
        self.1.write_all(&[0]).unwrap();
        assert_eq!(waitpid(self.0, None), Ok(WaitStatus::Exited(self.0, 0)));
    }
}

#[test]
fn a_child_has_the_bucket_as_it_was_and_neither_sees_the_others_writes() {
    let _no_fork = FORKING.lock();
    let (heap, buckets, mut bucket) = filled(1);
    let first = Child::fork(&mut bucket, 1);
    bucket.fill(2);
    let second = Child::fork(&mut bucket, 2);
    let moved = offset_of(&heap, &buckets, &bucket);
    bucket.fill(3);
    let third = Child::fork(&mut bucket, 3);
    bucket.fill(4);
    assert!(offset_of(&heap, &buckets, &bucket) != moved);
    // None of these may take a block that a child has.
    let others = [5, 6, 7].map(|_| buckets.allocate(BYTES).unwrap()).map(|mut it| (it.fill(9), it));
    [first, second, third].into_iter().for_each(Child::check);
    assert!(
        buckets.lend(&bucket, ANY_TIME).unwrap().bytes() == vec![4; BYTES] && *bucket == [4; BYTES]
    );
    drop(others);
}

#[test]
fn a_block_is_used_again_once_its_children_have_gone() {
    let _no_fork = FORKING.lock();
    let (heap, buckets, mut bucket) = filled(1);
    let (offset, child) = (offset_of(&heap, &buckets, &bucket), Child::fork(&mut bucket, 1));
    drop(bucket);
    let mut other = buckets.allocate(BYTES).unwrap();
    other.fill(2);
    child.check();
    assert_eq!(offset_of(&heap, &buckets, &buckets.allocate(BYTES).unwrap()), offset);
}

#[test]
fn a_bucket_that_cannot_be_attached_in_time_keeps_its_contents_for_a_later_call() {
    let _no_fork = FORKING.lock();
    let (_heap, buckets, mut bucket) = filled(1);
    Child::fork(&mut bucket, 1).check();
    bucket.fill(2);
    assert!(buckets.lend(&bucket, Duration::ZERO).is_none() && *bucket == [2; BYTES]);
    assert!(buckets.lend(&bucket, ANY_TIME).unwrap().bytes() == vec![2; BYTES]);
}

#[test]
fn two_sweeps_free_the_pages_of_a_block_whose_children_have_gone() {
    let _no_fork = FORKING.lock();
    let (heap, buckets, mut bucket) = filled(1);
    let (offset, child) = (offset_of(&heap, &buckets, &bucket), Child::fork(&mut bucket, 1));
    drop(bucket);
    let sweep_twice = || (0..2).for_each(|_| while !heap.sweep() {});
    sweep_twice();
    child.check();
    assert!(is_resident(&heap, offset));
    sweep_twice();
    assert!(!is_resident(&heap, offset));
}
