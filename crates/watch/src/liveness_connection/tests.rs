use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;

use graywire_os::Exit;
use graywire_os::tuning::PATIENCE;
use nix::sys::socket;

use super::resets::believed_at;
use super::*;
use crate::signing;

#[path = "../../../graywire/tests/segments/mod.rs"]
mod segments;
#[path = "../../../graywire/tests/skipping/mod.rs"]
mod skipping;

const KEY: Key = Key([3; 16]);
const DIALLER: Process = Process { rank: 0, incarnation: 0 };
const LISTENER: Process = Process { rank: 1, incarnation: 0 };

fn end(own: Process) -> (LivenessConnections, SocketAddr) {
    let (sockets, port) = listen(&[Ipv4Addr::LOCALHOST.into()], None).unwrap();
    (LivenessConnections::new(KEY, own, sockets), (Ipv4Addr::LOCALHOST, port).into())
}

/// A listener, which the test drives step by step, and a dialler of it.
struct Pair {
    listener: LivenessConnections,
    inbox: Inbox<Sighting>,
    dialler: Connection,
}

impl Pair {
    /// The dialler has sent its proof, and the listener has yet to read it.
    fn proving() -> Self {
        let (sockets, port) = listen(&[Ipv4Addr::LOCALHOST.into()], None).unwrap();
        let socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        let mut pair = Self {
            listener: LivenessConnections::new(KEY, LISTENER, sockets),
            inbox: Inbox::<Sighting>::new().unwrap(),
            dialler: Connection::dialled(socket, LISTENER, 0),
        };
        pair.serve_until(|it| it.connections.len() == 1);
        pair.hear();
        pair
    }

    fn hear(&mut self) {
        self.dialler.hear(Credentials { key: KEY, own: DIALLER, votes: Votes::default() }).unwrap();
    }

    fn serve_until(&mut self, is_done: impl Fn(&LivenessConnections) -> bool) {
        let began = now();
        while !is_done(&self.listener) {
            assert!(now() - began < Duration::from_secs(30));
            self.listener.serve(&|_| true, &self.inbox);
        }
    }

    fn serve_the_proof(&mut self) {
        let is_unread = |it: &Connection| matches!(it.stage, ConnectionStage::Challenging(_));
        self.serve_until(|it| !it.connections.iter().any(is_unread));
    }

    /// Whether the listener takes the end of the dialler's stream for an exit.
    fn hang_up(mut self) -> bool {
        self.dialler.socket.shutdown(std::net::Shutdown::Write).unwrap();
        self.serve_until(|it| it.connections.is_empty());
        matches!(self.inbox.pop(), Some(Sighting::Exit(DIALLER, Exit { is_clean: false, .. })))
    }
}

/// Otherwise both kernels would repeat their FINs for weeks, and hold their ports.
#[test]
fn the_end_of_a_connection_is_answered_in_a_way_that_its_kernel_accepts() {
    let mut pair = Pair::proving();
    pair.serve_the_proof();
    pair.hear();
    let mut socket = pair.dialler.socket.try_clone().unwrap();
    assert!(pair.hang_up());
    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    socket.read_to_end(&mut Vec::new()).expect("the other end's FIN never came");
}

#[test]
fn a_kernel_tries_for_as_long_as_its_process_runs_and_only_an_hour_more() {
    let mut pair = Pair::proving();
    pair.serve_the_proof();
    pair.hear();
    pair.serve_until(|it| it.connections[0].peer().is_some());
    if !signing::can_sign(&Pair::proving().listener.connections[0].socket) {
        return;
    }
    let limit = |it: &Connection| {
        Duration::from_millis(
            socket::getsockopt(&it.socket, socket::sockopt::TcpUserTimeout).unwrap().into(),
        )
    };
    assert_eq!([&pair.dialler, &pair.listener.connections[0]].map(limit), [ORPHAN_LIFE; 2]);

    // With another secret, nothing more is acknowledged.
    signing::sign(&pair.dialler.socket, [0; 16]).unwrap();
    pair.listener.publish(Votes::default());
    std::thread::sleep(Duration::from_millis(5));
    pair.listener.renew_at = now();
    pair.listener.serve(&|_| false, &pair.inbox);
    let connection = &mut pair.listener.connections[0];
    assert!(limit(connection) > ORPHAN_LIFE);
    connection.renew(now() + 5 * ORPHAN_LIFE);
    assert!((6 * ORPHAN_LIFE..7 * ORPHAN_LIFE).contains(&limit(connection)));
}

#[test]
fn the_end_of_a_confirmed_connection_is_an_exit() {
    let mut pair = Pair::proving();
    pair.serve_the_proof();
    pair.hear();
    assert!(pair.hang_up());
}

/// What the listener makes of it when `end` has its way with an established connection that is not signed.
fn end_unsigned(end: impl FnOnce(Connection) + Send) -> Option<Exit> {
    segments::without_signing(|| {
        let mut pair = Pair::proving();
        pair.serve_the_proof();
        pair.hear();
        pair.serve_until(|it| {
            matches!(it.connections[0].stage, ConnectionStage::Established { .. })
        });
        pair.hear();
        end(std::mem::replace(&mut pair.dialler, Pair::proving().dialler));
        pair.serve_until(|it| it.connections.is_empty());
        let Some(Sighting::Exit(DIALLER, exit)) = pair.inbox.pop() else { return None };
        Some(exit)
    })
}

#[test]
fn a_will_tells_of_an_exit_and_its_last_status() {
    for (votes, goodbye) in
        [(7, false), (9, true)].map(|it| (Votes::from_words([it.0; Votes::WORDS]), it.1))
    {
        let exit = end_unsigned(|mut dialler| {
            dialler.update(Credentials { key: KEY, own: DIALLER, votes }, goodbye);
            dialler.close_for_good();
        });
        assert_eq!(exit.map(|it| (it.votes, it.is_clean)), Some((Some(votes), goodbye)));
    }
}

/// As it is when a stranger has forged the other end's close.
#[test]
fn a_connection_that_is_given_up_leaves_no_will() {
    assert!(end_unsigned(drop).is_none());
}

#[test]
#[allow(unsafe_code)]
fn nor_does_it_if_the_rank_has_since_lost_the_right_to_kill_its_executor() {
    if !nix::unistd::geteuid().is_root() {
        return skipping::skip("changing users needs root");
    }
    // SAFETY: the bare call takes no pointers, and changes this thread alone.
    let become_user = |id: u64| unsafe { libc::syscall(libc::SYS_setresuid, id, id, 0_u64) };
    let exit = end_unsigned(|dialler| {
        become_user(65_534);
        drop(dialler);
        become_user(0);
    });
    assert!(exit.is_none());
}

#[test]
fn neither_a_guess_nor_the_listeners_own_seal_is_a_will() {
    let guess = |dialler: Connection| (&*dialler.socket).write_all(&[2; 18]).unwrap();
    let reflect = |mut dialler: Connection| {
        dialler.update(Credentials { key: KEY, own: LISTENER, votes: Votes::default() }, false);
        dialler.close_for_good();
    };
    assert!(end_unsigned(guess).is_none() && end_unsigned(reflect).is_none());
}

/// Nobody tells the listener of a reset that is forged to the dialler.
#[test]
fn forged_resets_leave_no_executors_behind() {
    segments::without_signing(|| {
        let mut pair = Pair::proving();
        pair.serve_the_proof();
        pair.hear();
        pair.serve_until(|it| {
            matches!(it.connections[0].stage, ConnectionStage::Established { .. })
        });
        // A late acknowledgement would tell it.
        pair.serve_until(|it| !has_backlog(&it.connections[0].socket));
        let began = now();
        while has_backlog(&pair.dialler.socket) && now() - began < PATIENCE {}
        let (victim, address) = (pair.dialler.socket.as_raw_fd(), pair.dialler.socket.peer_addr());
        let forge = |raw| segments::forge(&raw, victim, segments::RESET, 0);
        if segments::raw_socket().ok().and_then(forge).is_none() {
            return skipping::skip("forging needs root");
        }
        let began = now();
        while pair.dialler.socket.peer_addr().is_ok() && now() - began < PATIENCE {}
        pair.dialler =
            Connection::dialled(TcpStream::connect(address.unwrap()).unwrap(), LISTENER, 0);
        pair.serve_until(|it| it.connections.len() == 2);
        pair.hear();
        pair.serve_until(|it| it.connections.len() == 1);
        assert!(pair.inbox.is_empty());
    });
}

/// A relay keeps the listener's end of each of the dialler's tries open, with or without its last message.
#[test]
fn relayed_handshakes_leave_few_executors_behind() {
    for confirms in [false, true] {
        segments::without_signing(|| {
            let mut pair = Pair::proving();
            let (address, mut kept) = (pair.dialler.socket.peer_addr().unwrap(), Vec::new());
            for _ in 0..3 * MAX_UNSIGNED {
                pair.serve_the_proof();
                if confirms {
                    pair.hear();
                }
                let next = Connection::dialled(TcpStream::connect(address).unwrap(), LISTENER, 0);
                kept.push(std::mem::replace(&mut pair.dialler, next));
                pair.serve_until(|it| !it.connections.iter().all(Connection::has_will));
                pair.hear();
            }
            let executors = pair.listener.connections.iter().filter(|it| it.has_will()).count();
            assert_eq!(executors, MAX_UNSIGNED);
            assert!(pair.inbox.is_empty());
        });
    }
}

/// Each cut that a dialler goes round leaves it one more connection.
#[test]
fn a_connection_that_is_dropped_to_make_room_is_no_exit_and_is_not_dialled_again() {
    segments::without_signing(|| {
        let ((mut dialler, _), (mut listener, address)) = (end(DIALLER), end(LISTENER));
        let (inbox, began) = (Inbox::<Sighting>::new().unwrap(), now());
        dialler.watch(LISTENER, &[address]);
        for _ in 0..MAX_UNSIGNED {
            dialler.watched.get_mut(&LISTENER).unwrap()[0].dial_at = Time::ZERO;
            dialler.dial();
        }
        while dialler.connections.len() > MAX_UNSIGNED
            || !dialler.connections.iter().all(Connection::has_will)
        {
            assert!(now() - began < Duration::from_secs(30));
            listener.serve(&|_| true, &inbox);
            dialler.serve(&|_| true, &inbox);
        }
        assert!(inbox.is_empty() && dialler.patience().is_none());
        drop(dialler);
        while !matches!(inbox.pop(), Some(Sighting::Exit(DIALLER, _))) {
            assert!(now() - began < Duration::from_secs(30));
            listener.serve(&|_| true, &inbox);
        }
    });
}

#[test]
fn a_dialler_that_gives_up_in_the_handshake_has_not_exited() {
    let mut pair = Pair::proving();
    pair.serve_the_proof();
    assert!(!pair.hang_up());
}

/// A stranger's segments are accepted until the listener has begun signing. Here they come by way of a relay.
#[test]
fn what_came_before_the_signing_confirms_nothing() {
    let mut pair = Pair::proving();
    let socket = TcpStream::connect(pair.dialler.socket.peer_addr().unwrap()).unwrap();
    pair.serve_until(|it| it.connections.len() == 2);
    let relay = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let near = TcpStream::connect(relay.local_addr().unwrap()).unwrap();
    let (mut far, _) = relay.accept().unwrap();
    let (mut nonce, mut hello) = ([0; 16], [0; 41]);
    (&socket).read_exact(&mut nonce).unwrap();
    far.write_all(&nonce).unwrap();
    let mut dialler = Connection::dialled(near, LISTENER, 0);
    dialler.hear(Credentials { key: KEY, own: DIALLER, votes: Votes::default() }).unwrap();
    far.read_exact(&mut hello[..32]).unwrap();
    (&socket).write_all(&hello).unwrap();
    socket.shutdown(std::net::Shutdown::Write).unwrap();
    pair.serve_until(|it| it.connections.len() == 1);
    assert!(pair.inbox.is_empty());
}

/// The kernel keeps it until the dialler's confirmation fills the gap.
#[test]
fn a_close_that_was_forged_ahead_of_the_stream_is_no_exit() {
    let mut pair = Pair::proving();
    let victim = &pair.listener.connections[0].socket;
    while victim.peek(&mut [0]).is_err() {}
    let forge = |raw| segments::forge(&raw, victim.as_raw_fd(), segments::FIN_ACK, 1);
    if segments::raw_socket().ok().and_then(forge).is_none() {
        return skipping::skip("forging needs root");
    }
    let began = now();
    while !crate::signing::has_had_gaps(victim) && now() - began < PATIENCE {}
    pair.serve_the_proof();
    if !pair.listener.connections.is_empty() {
        pair.hear();
    }
    pair.serve_until(|it| it.connections.is_empty());
    assert!(pair.inbox.is_empty());
}

#[test]
fn a_join_waits_until_its_successors_exit_would_be_seen() {
    let ((mut dialler, _), (mut listener, address)) = (end(DIALLER), end(LISTENER));
    let (inbox, (waiter, closed), began) =
        (Inbox::<Sighting>::new().unwrap(), mpsc::channel(), now());
    dialler.watch(LISTENER, &[address]);
    dialler.notify(LISTENER.rank, waiter);
    while closed.try_recv() == Err(mpsc::TryRecvError::Empty) {
        assert!(now() - began < Duration::from_secs(30));
        listener.serve(&|_| true, &inbox);
        dialler.serve(&|_| true, &inbox);
    }
    drop(listener);
    while !matches!(inbox.pop(), Some(Sighting::Exit(LISTENER, Exit { is_clean: false, .. }))) {
        assert!(now() - began < Duration::from_secs(30));
        dialler.serve(&|_| true, &inbox);
    }
}

#[test]
fn a_close_shows_the_last_votes_and_a_reset_shows_none() {
    for is_reset in [false, true] {
        let mut pair = Pair::proving();
        pair.serve_the_proof();
        pair.hear();
        let votes = Votes::from_words([7; Votes::WORDS]);
        pair.dialler.update(Credentials { key: KEY, own: DIALLER, votes }, false);
        pair.serve_until(|it| {
            matches!(it.connections[0].stage, ConnectionStage::Established { status, .. } if status.votes == Some(votes))
        });
        // Nothing listens there.
        pair.listener.watch(DIALLER, &[(Ipv4Addr::LOCALHOST, 0).into()]);
        let socket = &pair.dialler.socket;
        match is_reset {
            // The listener's status is unread.
            true => pair.dialler = Pair::proving().dialler,
            false => socket.shutdown(std::net::Shutdown::Write).unwrap(),
        }
        pair.serve_until(|it| it.connections.is_empty() && it.resets.is_empty());
        let Some(Sighting::Exit(DIALLER, exit)) = pair.inbox.pop() else { panic!() };
        assert_eq!(exit.votes, (!is_reset).then_some(votes));
    }
}

/// Does to one end's connection what `ss -K` does, and says whether the other end takes that for an exit.
fn is_a_destroyed_socket_an_exit(victim: usize, is_paused: bool) -> bool {
    let ((mut dialler, back), (listener, address)) = (end(DIALLER), end(LISTENER));
    let (inbox, began) = (Inbox::<Sighting>::new().unwrap(), now());
    dialler.watch(LISTENER, &[address]);
    let mut ends = [dialler, listener];
    let is_whole = |it: &Connection| matches!(it.stage, ConnectionStage::Established { status, .. } if status.votes.is_some());
    while !ends.iter().all(|it| it.connections.iter().any(is_whole)) {
        assert!(now() - began < Duration::from_secs(30));
        ends.iter_mut().for_each(|it| it.serve(&|_| true, &inbox));
    }
    // The test may be kept waiting for longer than the usual grace.
    ends[1 - victim].reset_grace = if is_paused { RESET_GRACE } else { Duration::from_secs(20) };
    let destroyed = ends[victim].connections.remove(0);
    let at_once = libc::linger { l_onoff: 1, l_linger: 0 };
    socket::setsockopt(&destroyed.socket, socket::sockopt::Linger, &at_once).unwrap();
    ends[victim].hung_up(&destroyed, ErrorKind::ConnectionAborted, &inbox);
    drop(destroyed);
    let wakes_at = if is_paused { now() + 5 * RESET_GRACE } else { Time::ZERO };
    loop {
        assert!(now() - began < Duration::from_secs(60));
        let running = ends.iter_mut().enumerate().filter(|it| it.0 != victim || wakes_at <= now());
        running.for_each(|(_, it)| it.serve(&|_| true, &inbox));
        match inbox.pop() {
            Some(Sighting::Reset(DIALLER)) => ends[1].watch(DIALLER, &[back]),
            Some(_) => return true,
            None => {}
        }
        if ends.iter().all(|it| it.connections.iter().any(is_whole)) {
            return ends.iter().any(|it| !it.resets.is_empty());
        }
    }
}

#[test]
fn a_socket_that_is_destroyed_is_no_exit() {
    assert!(!is_a_destroyed_socket_an_exit(0, false) && !is_a_destroyed_socket_an_exit(1, false));
}

#[test]
fn a_reset_is_not_believed_in_the_middle_of_the_next_handshake() {
    let mut pair = Pair::proving();
    pair.serve_the_proof();
    let grace_ends = now();
    assert!(believed_at(DIALLER, grace_ends, &pair.listener.connections) > grace_ends);
    assert_eq!(believed_at(LISTENER, grace_ends, &pair.listener.connections), grace_ends);
}

#[test]
fn a_paused_rank_whose_socket_is_destroyed_has_not_exited() {
    assert!(!is_a_destroyed_socket_an_exit(0, true) && !is_a_destroyed_socket_an_exit(1, true));
}

/// The first connection stays cut here, as it does in effect until its next retransmission.
#[test]
#[allow(unsafe_code)]
fn an_exit_does_not_wait_behind_a_status_that_was_lost() {
    let ((mut dialler, _), (mut listener, address)) = (end(DIALLER), end(LISTENER));
    let (inbox, began) = (Inbox::<Sighting>::new().unwrap(), now());
    let connect = |count, [dialler, listener]: [&mut LivenessConnections; 2]| {
        let is_whole = |it: &&Connection| matches!(it.stage, ConnectionStage::Established { status, .. } if status.votes.is_some());
        while [&*dialler, &*listener]
            .iter()
            .any(|it| it.connections.iter().filter(is_whole).count() < count)
        {
            assert!(now() - began < Duration::from_secs(30));
            listener.serve(&|_| true, &inbox);
            dialler.serve(&|_| true, &inbox);
        }
    };
    dialler.watch(LISTENER, &[address]);
    connect(1, [&mut dialler, &mut listener]);
    let mut nothing = libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: 0 };
    let filter = libc::sock_fprog { len: 1, filter: &raw mut nothing };
    let (value, length) = ((&raw const filter).cast(), size_of_val(&filter) as libc::socklen_t);
    let socket = listener.connections[0].socket.as_raw_fd();
    // SAFETY: the kernel copies the filter.
    unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, length) };

    let votes = Votes::from_words([1; Votes::WORDS]);
    dialler.publish(votes);
    connect(2, [&mut dialler, &mut listener]);
    drop(dialler);
    while !matches!(inbox.pop(), Some(Sighting::Exit(DIALLER, exit)) if exit.votes == Some(votes)) {
        assert!(now() - began < Duration::from_secs(30));
        listener.serve(&|_| true, &inbox);
    }
}

/// The dialler was paused until after the restart.
#[test]
fn a_reset_is_an_exit_though_a_successor_has_the_port() {
    let ((mut dialler, _), (mut listener, address)) = (end(DIALLER), end(LISTENER));
    let (inbox, began) = (Inbox::<Sighting>::new().unwrap(), now());
    dialler.watch(LISTENER, &[address]);
    while !listener.connections.iter().any(|it| it.peer().is_some()) {
        assert!(now() - began < Duration::from_secs(30));
        [&mut listener, &mut dialler].into_iter().for_each(|it| it.serve(&|_| true, &inbox));
    }
    let at_once = libc::linger { l_onoff: 1, l_linger: 0 };
    socket::setsockopt(&listener.connections[0].socket, socket::sockopt::Linger, &at_once).unwrap();
    let port = std::mem::take(&mut listener.listeners);
    listener = LivenessConnections::new(KEY, Process { incarnation: 1, ..LISTENER }, port);
    while !matches!(inbox.pop(), Some(Sighting::Exit(LISTENER, _))) {
        assert!(now() - began < Duration::from_secs(30));
        [&mut listener, &mut dialler].into_iter().for_each(|it| it.serve(&|_| true, &inbox));
    }
}

#[test]
fn a_reset_is_no_exit_though_the_next_handshake_is_never_finished() {
    let ((mut dialler, _), (mut listener, address)) = (end(DIALLER), end(LISTENER));
    let (inbox, began) = (Inbox::<Sighting>::new().unwrap(), now());
    dialler.watch(LISTENER, &[address]);
    let mut serve_until = |listener: &mut LivenessConnections, is_done: fn(&Connection) -> bool| {
        while !listener.connections.iter().any(is_done) {
            assert!(now() - began < Duration::from_secs(30));
            [&mut dialler, listener].into_iter().for_each(|it| it.serve(&|_| true, &inbox));
        }
    };
    serve_until(&mut listener, |it| it.peer().is_some());
    let at_once = libc::linger { l_onoff: 1, l_linger: 0 };
    socket::setsockopt(&listener.connections.remove(0).socket, socket::sockopt::Linger, &at_once)
        .unwrap();
    serve_until(&mut listener, |_| true);
    let until = now() + 3 * PATIENCE;
    while now() < until {
        dialler.serve(&|_| true, &inbox);
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(inbox.is_empty() && !dialler.resets.is_empty());
}

#[test]
#[should_panic = "it stays open"]
fn known_issue_a_handshake_that_a_new_address_interrupts_stays_open() {
    let ((mut dialler, _), (_silent, old)) = (end(DIALLER), end(LISTENER));
    let new = Ipv4Addr::new(127, 0, 0, 2);
    let (sockets, port) = listen(&[new.into()], None).unwrap();
    let mut listener = LivenessConnections::new(KEY, LISTENER, sockets);
    let (inbox, began) = (Inbox::<Sighting>::new().unwrap(), now());
    dialler.watch(LISTENER, &[old]);
    dialler.watch(LISTENER, &[(new, port).into()]);
    while !dialler.connections.iter().any(|it| it.peer().is_some()) {
        assert!(now() - began < Duration::from_secs(30));
        [&mut listener, &mut dialler].into_iter().for_each(|it| it.serve(&|_| true, &inbox));
    }
    assert_eq!(dialler.connections.len(), 1, "it stays open");
}

#[test]
fn a_ranks_keepalives_do_not_grow_with_its_connections() {
    let Pair { mut listener, inbox, .. } = Pair::proving();
    let address = listener.connections[0].socket.local_addr().unwrap();
    let mut diallers = Vec::new();
    for (count, seconds) in [(4, 2), (32, 8), (100, 20)] {
        while diallers.len() < count {
            let own = Process { rank: 2 + diallers.len() as u32, incarnation: 0 };
            let socket = TcpStream::connect(address).unwrap();
            socket.set_nonblocking(true).unwrap();
            let (mut dialler, began) = (Connection::dialled(socket, LISTENER, 0), now());
            while !listener.connections.iter().any(|it| it.peer() == Some(own)) {
                assert!(now() - began < Duration::from_secs(30));
                listener.serve(&|_| true, &inbox);
                dialler.hear(Credentials { key: KEY, own, votes: Votes::default() }).unwrap();
            }
            diallers.push(dialler);
        }
        listener.serve(&|_| true, &inbox);
        for it in listener.connections.iter().filter(|it| it.peer().is_some()) {
            assert_eq!(socket::getsockopt(&it.socket, socket::sockopt::TcpKeepIdle), Ok(seconds));
        }
    }
}

/// With something unread a close is a reset, which discards whatever the kernel has held back.
#[test]
fn a_goodbye_is_not_held_behind_an_unacknowledged_confirmation() {
    let mut pair = Pair::proving();
    pair.serve_the_proof();
    rustix::net::sockopt::set_tcp_quickack(&*pair.listener.connections[0].socket, false).unwrap();
    pair.hear();
    pair.dialler.update(Credentials { key: KEY, own: DIALLER, votes: Votes::default() }, true);
    // The listener's status is unread.
    pair.dialler = Pair::proving().dialler;
    pair.serve_until(|it| it.connections.is_empty());
    let sighting = pair.inbox.pop();
    assert!(matches!(sighting, Some(Sighting::Exit(DIALLER, Exit { is_clean: true, .. }))));
}
