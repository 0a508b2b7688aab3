use super::*;
use crate::Settings;
use crate::connections::{Node, Receiver};

fn until<T>(mut poll: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    loop {
        match poll()? {
            Some(value) => return Ok(value),
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    }
}

/// It passes for registered, so it is lent. With no NIC, its segments are fetched in frames.
fn buffer(bytes: usize) -> Buffer {
    let mut buffer = Buffer::new(vec![0; bytes].leak().as_mut_ptr(), bytes, None);
    buffer.memory.keys.push(Some(Default::default()));
    buffer
}

fn receive(receiver: &mut Receiver, bytes: usize) -> Result<()> {
    let buffer = buffer(bytes);
    // SAFETY: its memory is never freed or used.
    let mark = until(|| unsafe { receiver.lend(&buffer, &mut 0) })?;
    until(|| Ok(receiver.has_arrived(mark, &mut 0)?.then_some(())))
}

#[test]
fn a_receive_from_a_sender_that_has_aborted_holds_up_no_other_connection() {
    abort(false);
}

#[test]
fn nor_does_it_hang_if_a_later_message_was_done() {
    abort(true);
}

fn abort(has_short_message: bool) {
    let (interfaces, deadline) = (vec!["lo".into()], Duration::from_secs(30));
    let settings = Settings { interfaces, deadline, ..Settings::new(0, 1) };
    let [from, to] = [(); 2].map(|()| Node::start(&settings).unwrap());
    let [(aborted, mut late), (_sender, mut receiver)] = [8 << 20, 1 << 20].map(|bytes| {
        let ((receiver, handle), message) = (to.listen().unwrap(), buffer(bytes));
        let mut sender = from.connect(&handle).unwrap();
        // SAFETY: as above.
        until(|| unsafe { sender.lend(&message, &mut 0) }).unwrap();
        if has_short_message {
            // SAFETY: as above.
            until(|| unsafe { sender.lend(&buffer(1), &mut 0) }).unwrap();
        }
        (sender, receiver)
    });
    from.flush();
    drop(aborted);
    from.flush();
    assert_eq!(receive(&mut late, 8 << 20).unwrap_err().kind(), ErrorKind::ConnectionReset);
    receive(&mut receiver, 1 << 20).unwrap();
}
