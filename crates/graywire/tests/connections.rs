//! Connections between two nodes of one process, on loopback.

use std::io::{ErrorKind, Result};
use std::time::{Duration, Instant};

use graywire::connections::{Buffer, HANDLE_BYTES, MemoryKind, Node, Receiver, Sender};
use graywire::{Key, Settings};
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork};

fn node(deadline_ms: u64, key: Option<Key>) -> Node {
    let interfaces = vec!["127.0.0.1".into(), "127.0.0.2".into()];
    let deadline = Duration::from_millis(deadline_ms);
    Node::start(&Settings { interfaces, deadline, key, ..Settings::new(0, 1) }).unwrap()
}

fn until(mut is_so: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !is_so()? {
        assert!(start.elapsed().as_secs() < 60, "it hangs");
        std::thread::sleep(Duration::from_micros(200));
    }
    Ok(())
}

fn connect(from: &Node, to: &Node) -> (Sender, Receiver) {
    let (receiver, handle) = to.listen().unwrap();
    let sender = from.connect(&handle).unwrap();
    until(|| Ok(sender.is_open()? && receiver.is_open()?)).unwrap();
    (sender, receiver)
}

fn pass((sender, receiver): &mut (Sender, Receiver), bytes: usize) {
    let (message, mut buffer) =
        (Vec::from_iter((0..bytes).map(|at| (at % 251) as u8)), vec![0; bytes]);
    let (mut mark, mut offset, mut filled) = (None, 0, 0);
    until(|| {
        if mark.is_none() {
            mark = sender.write(&message, &mut offset)?;
        }
        receiver.read(&mut buffer, &mut filled)
    })
    .unwrap();
    until(|| sender.has_arrived(mark.unwrap())).unwrap();
    assert!(filled == bytes && buffer == message);
}

#[test]
fn connections_come_and_go_in_both_directions_and_to_a_node_itself() {
    let [a, b] = [(); 2].map(|()| node(60_000, None));
    for _ in 0..3 {
        let mut all = [connect(&a, &b), connect(&a, &b), connect(&b, &a), connect(&a, &a)];
        all.iter_mut().zip([0, 20 << 20, 1, 100_000]).for_each(|(ends, bytes)| pass(ends, bytes));
    }
}

#[test]
fn a_late_caller_is_no_failure_and_holds_up_no_other_connection() {
    let [a, b] = [(); 2].map(|()| node(1500, None));
    let (mut sender, mut receiver) = connect(&a, &b);
    let (mark, mut offset) = (sender.write(b"early", &mut 0).unwrap().unwrap(), 0);
    assert_eq!(sender.write(&vec![0; 64 << 20], &mut offset).unwrap(), None);
    assert!(offset < 8 << 20, "what is unread has no bound");
    pass(&mut connect(&a, &b), 1 << 20);
    std::thread::sleep(Duration::from_secs(2));
    assert!(!sender.has_arrived(mark).unwrap());
    until(|| receiver.read(&mut [0; 5], &mut 0)).unwrap();
    until(|| sender.has_arrived(mark)).unwrap();
}

#[test]
fn a_short_buffer_a_close_and_a_departure_are_errors() {
    let [a, b] = [(); 2].map(|()| node(60_000, None));
    let kind = |result: Result<()>| result.unwrap_err().kind();
    let (mut sender, mut receiver) = connect(&a, &b);
    let mark = sender.write(b"too long", &mut 0).unwrap().unwrap();
    assert_eq!(kind(until(|| receiver.read(&mut [0; 7], &mut 0))), ErrorKind::InvalidData);
    drop(receiver);
    assert_eq!(kind(until(|| sender.has_arrived(mark))), ErrorKind::ConnectionReset);

    let (mut sender, mut receiver) = connect(&a, &b);
    sender.write(b"last", &mut 0).unwrap();
    a.leave();
    until(|| receiver.read(&mut [0; 4], &mut 0)).unwrap();
    assert_eq!(kind(until(|| receiver.read(&mut [0; 4], &mut 0))), ErrorKind::ConnectionReset);
}

#[test]
#[allow(unsafe_code)]
fn short_messages_are_done_once_copied_and_a_close_that_overtakes_them_loses_none() {
    let [a, b] = [(); 2].map(|()| node(60_000, None));
    let (mut sender, mut receiver) = connect(&a, &b);
    for number in 0..100_u8 {
        let mut message = [number; 40_000];
        // SAFETY: it has arrived before it is dropped.
        let mark = unsafe { sender.lend(&Buffer::new(message.as_mut_ptr(), 40_000, None), &mut 0) };
        assert!(sender.has_arrived(mark.unwrap().unwrap()).unwrap());
    }
    drop(sender);
    for number in 0..100_u8 {
        let (mut buffer, mut filled, start) = ([!0; 40_000], 0, Instant::now());
        while !receiver.read(&mut buffer, &mut filled).unwrap() {
            assert!(start.elapsed().as_secs() < 60, "it hangs");
            receiver.poll();
        }
        assert!(buffer == [number; 40_000]);
    }
    let end = until(|| receiver.read(&mut [], &mut 0));
    assert_eq!(end.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn another_key_and_another_build_are_refused() {
    let (a, b) = (node(300, Some(Key([1; 16]))), node(300, Some(Key([2; 16]))));
    let (receiver, mut handle) = b.listen().unwrap();
    let sender = a.connect(&handle).unwrap();
    assert!(until(|| sender.is_open()).unwrap_err().to_string().contains("GRAYWIRE_KEY"));
    assert!(!receiver.is_open().unwrap());
    handle[0] ^= 1;
    for handle in [handle, [0; HANDLE_BYTES]] {
        assert!(a.connect(&handle).is_err_and(|it| it.to_string().contains("this build")));
    }
}

#[test]
fn a_handle_that_is_used_again_is_refused_and_the_first_connection_is_unharmed() {
    let [a, b] = [(); 2].map(|()| node(60_000, None));
    let (receiver, handle) = b.listen().unwrap();
    let mut first = (a.connect(&handle).unwrap(), receiver);
    pass(&mut first, 10);
    let (mut second, mut mark) = (a.connect(&handle).unwrap(), None);
    let refusal = until(|| {
        if mark.is_none() {
            mark = second.write(&[7; 300_000], &mut 0)?;
        }
        assert!(!first.1.read(&mut [0; 300_000], &mut 0)?, "it got the second sender's message");
        mark.map_or(Ok(false), |mark| second.has_arrived(mark))
    });
    assert_eq!(refusal.unwrap_err().kind(), ErrorKind::ConnectionReset);
    drop(second);
    pass(&mut first, 300_000);
}

#[test]
#[allow(unsafe_code)]
fn a_forked_child_is_refused_and_harms_nothing() {
    let [a, b] = [(); 2].map(|()| node(60_000, None));
    let (mut ends, (_listener, handle)) = (connect(&a, &b), b.listen().unwrap());
    pass(&mut ends, 100_000);
    // SAFETY: the child takes no lock but the allocator's, which a fork leaves free.
    match unsafe { fork() }.unwrap() {
        ForkResult::Parent { child } => {
            assert_eq!(waitpid(child, None), Ok(WaitStatus::Exited(child, 0)))
        }
        ForkResult::Child => {
            let is_refused = ends.0.write(&[7; 100_000], &mut 0).is_err()
                && ends.1.read(&mut [0; 8], &mut 0).is_err()
                && a.connect(&handle).is_err()
                && a.listen().is_err();
            drop((ends, a, b));
            // SAFETY: it only ends the process.
            unsafe { libc::_exit((!is_refused).into()) }
        }
    }
    pass(&mut ends, 100_000);
}

#[test]
#[allow(unsafe_code)]
fn with_no_rdma_lent_buffers_are_copied_and_a_gpus_are_refused() {
    let [a, b] = [(); 2].map(|()| node(60_000, None));
    let (mut sender, mut receiver) = connect(&a, &b);
    let mut memory = [vec![7_u8; 100_000], vec![0; 100_000]];
    let [from, to] = memory.each_mut().map(|it| Buffer::new(it.as_mut_ptr(), it.len(), None));
    let mut filled = 0;
    // SAFETY: the memory is not used until the message has arrived.
    unsafe {
        let mark = sender.lend(&from, &mut 0).unwrap().unwrap();
        until(|| {
            receiver
                .lend(&to, &mut filled)?
                .map_or(Ok(false), |it| receiver.has_arrived(it, &mut filled))
        })
        .unwrap();
        until(|| sender.has_arrived(mark)).unwrap();
    }
    assert!(filled == 100_000 && memory[0] == memory[1]);
    let refusal = a.register(memory[0].as_mut_ptr(), 1, MemoryKind::Gpu).err().unwrap();
    assert!(refusal.to_string().contains("GRAYWIRE_GPU_DIRECT"));
}

/// A thread stands for a GPU under LL128. Whatever word it sees of a message, all before it are there.
#[test]
#[allow(unsafe_code)]
fn a_polled_buffer_is_filled_in_ascending_order() {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Acquire;

    const WORDS: usize = 256;
    const MESSAGES: u64 = 2000;
    let [a, b] = [(); 2].map(|()| node(60_000, None));
    let (mut sender, mut receiver) = connect(&a, &b);
    let words: &[AtomicU64] = Vec::from_iter((0..WORDS).map(|_| AtomicU64::new(0))).leak();
    let poller = std::thread::spawn(move || {
        let mut stale = 0;
        while words[WORDS - 1].load(Acquire) < MESSAGES {
            stale += u32::from(words[15].load(Acquire) > words[0].load(Acquire));
        }
        stale
    });
    let mut buffer = Buffer::new(words.as_ptr().cast_mut().cast(), 8 * WORDS, None);
    buffer.is_polled = true;
    for number in 1..=MESSAGES {
        let (message, mut offset, mut filled) = (number.to_ne_bytes().repeat(WORDS), 0, 0);
        until(|| Ok(sender.write(&message, &mut offset)?.is_some())).unwrap();
        // SAFETY: the words are never freed, and nothing else writes them.
        until(|| Ok(unsafe { receiver.lend(&buffer, &mut filled) }?.is_some())).unwrap();
    }
    assert_eq!(poller.join().unwrap(), 0);
}
