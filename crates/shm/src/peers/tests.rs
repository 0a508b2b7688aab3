use std::os::fd::OwnedFd;

use super::*;
use crate::ring_pair::HALF_BYTES;

struct End {
    process: Process,
    file: OwnedFd,
    peers: Peers,
}

fn end(rank: Rank, incarnation: u32) -> End {
    let (heap, file) = SharedHeap::create(8).unwrap();
    End { process: Process { rank, incarnation }, file, peers: Peers::new(rank, 0, heap) }
}

fn connect(a: &mut End, b: &mut End) {
    let halves = [&a, &b].map(|end| end.peers.heap.reserve(HALF_BYTES).unwrap());
    let link = |to: &End, ours, theirs| Link {
        process: to.process,
        mapping: to
            .peers
            .heap
            .take_window()
            .unwrap()
            .show(&to.file.try_clone().unwrap().into())
            .unwrap()
            .into(),
        eventfd: File::create("/dev/null").unwrap(),
        ring_pair: RingPair::new(ours, theirs),
        window_bytes: usize::MAX,
    };
    a.peers.connect(link(b, halves[0], halves[1]));
    b.peers.connect(link(a, halves[1], halves[0]));
}

fn post(from: &mut End, to: Rank, number: u32) {
    let body = Bytes::from(number.to_le_bytes().repeat(100));
    from.peers.send(to, Packet { head: [number as u8; HEAD_BYTES], body });
    from.peers.flush();
}

fn holds(message: &Packet, number: u32) -> bool {
    message.head == [number as u8; HEAD_BYTES] && message.body == number.to_le_bytes().repeat(100)
}

fn collect(at: &mut End) -> Vec<Packet> {
    let mut messages = Vec::new();
    at.peers.receive(|_, message| messages.push(message));
    at.peers.flush();
    messages
}

#[test]
fn a_full_ring_loses_nothing_and_every_loan_returns() {
    let (mut a, mut b) = (end(0, 0), end(1, 0));
    (0..1000).for_each(|number| post(&mut a, 1, number));
    connect(&mut a, &mut b);
    (1000..5000).for_each(|number| post(&mut a, 1, number));
    let mut messages = Vec::new();
    while a.peers.has_work() || b.peers.has_work() {
        messages.extend(collect(&mut b));
        collect(&mut a);
    }
    assert_eq!(messages.len(), 5000);
    assert!((0..).zip(&messages).all(|(number, message)| holds(message, number)));
    drop(messages);
    for _ in 0..5 {
        collect(&mut b);
        collect(&mut a);
    }
    assert!(a.peers.neighbours[0].loans.is_empty());
}

#[test]
fn a_dead_neighbours_last_messages_outlive_it() {
    let (mut a, mut b) = (end(0, 0), end(1, 0));
    connect(&mut a, &mut b);
    post(&mut a, 1, 7);
    let (process, votes) = (a.process, Votes::from_words([3; Votes::WORDS]));
    a.peers.publish(votes);
    drop(a);
    let mut messages = Vec::new();
    let exit = b.peers.disconnect(process, |_, message| messages.push(message));
    assert_eq!(exit, Exit { is_clean: false, votes: Some(votes) });
    drop(b);
    assert!(holds(&messages[0], 7));
}

#[test]
fn a_replaced_process_keeps_its_loans_until_it_exits() {
    let (mut a, mut old, mut new) = (end(0, 0), end(1, 0), end(1, 1));
    connect(&mut a, &mut old);
    post(&mut a, 1, 1);
    let held = collect(&mut old);
    a.peers.expect(new.process);
    post(&mut a, 1, 2);
    connect(&mut a, &mut new);
    post(&mut a, 1, 3);
    assert!(collect(&mut old).is_empty());
    assert!(matches!(&collect(&mut new)[..], [two, three] if holds(two, 2) && holds(three, 3)));
    assert!(holds(&held[0], 1));
}

#[test]
fn a_dead_neighbours_heap_is_unmapped_in_the_background() {
    let (mut a, mut b) = (end(0, 0), end(1, 0));
    connect(&mut a, &mut b);
    let start = Header::Sleep(0).of(&b.peers.neighbours[0].lender.mapping).as_ptr().addr();
    let (release, released) = std::sync::mpsc::channel::<()>();
    b.peers.unmapping.add(|| move || _ = released.recv());
    b.peers.disconnect(a.process, |_, _| {});
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    assert!(maps.contains(&format!("{start:x}-")));
    drop(release);
}

#[test]
fn a_neighbour_sees_where_each_thread_sits_until_it_leaves_or_exits() {
    let (mut a, mut b) = (end(0, 0), end(1, 0));
    connect(&mut a, &mut b);
    let last_worker = Peers::new(0, MOST_WORKERS, a.peers.heap.sibling());
    let seen = |by: &End| Vec::from_iter(by.peers.neighbours_seats());
    a.peers.publish_seat(Some(0));
    last_worker.publish_seat(Some(700));
    assert_eq!([seen(&a), seen(&b)], [vec![], vec![0, 700]]);
    assert!(b.peers.drivers_seats().eq([0]));
    a.peers.publish_seat(None);
    assert_eq!(seen(&b), [700]);
    assert!(!b.peers.disconnect(a.process, |_, _| {}).is_clean && seen(&b).is_empty());
}
