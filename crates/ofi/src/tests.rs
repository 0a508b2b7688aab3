use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use graywire_transport::PrivateHeap;

use crate::imports::Import;
use crate::tcp::Connect;
use crate::{Endpoint, MOST_WAIT, abi};

static IS_CALLED: AtomicBool = AtomicBool::new(false);

fn redirect() {
    static OTHER: Import = Import::new(c"connect");
    unsafe extern "C" fn note(number: c_int, to: *const libc::sockaddr, length: u32) -> c_int {
        IS_CALLED.store(true, SeqCst);
        // SAFETY: these are the caller's own arguments.
        unsafe { libc::connect(number, to, length) }
    }
    // SAFETY: it has the type of `connect`.
    unsafe { OTHER.redirect(note as Connect as usize).unwrap() };
}

/// Whichever test opens the first endpoint, another has redirected `connect` before that.
fn open() -> std::io::Result<Endpoint> {
    let address = ([127, 0, 0, 1], 0).into();
    crate::raw::RawEndpoint::open("tcp", address).map(|_| redirect())?;
    Endpoint::open("tcp", address)
}

#[test]
fn whoever_redirected_connect_before_is_still_called() {
    let [Ok(mut from), Ok(mut to)] = [open(), open()] else { return };
    assert!(from.require([1; 16]).unwrap() && to.require([1; 16]).unwrap());
    redirect();
    let (began, mut has_arrived) = (Instant::now(), false);
    while !has_arrived {
        assert!(began.elapsed() < Duration::from_secs(60), "the connection was not signed");
        from.send(to.address().unwrap(), vec![1]);
        from.flush();
        from.receive(&PrivateHeap, |_, _| {});
        to.receive(&PrivateHeap, |_, _| has_arrived = true);
    }
    assert!(IS_CALLED.load(SeqCst));
}

#[test]
fn an_error_of_no_operation_frees_no_buffer() {
    let Ok(mut endpoint) = open() else { return };
    endpoint.receive(&PrivateHeap, |_, _| {});
    assert!(!endpoint.posted.contains_key(&abi::Failure::default().completion.context));
}

#[test]
fn a_peer_that_has_gone_is_not_dialled_for_ever() {
    let (Ok(mut endpoint), Ok(gone)) = (open(), open().and_then(|it| it.address())) else { return };
    endpoint.send(gone, vec![0; 100]);
    let began = Instant::now();
    while !endpoint.backlogged.is_empty() {
        assert!(began.elapsed() < 20 * MOST_WAIT);
        endpoint.flush();
        endpoint.receive(&PrivateHeap, |_, _| {});
        std::thread::sleep(Duration::from_millis(10));
    }
}
