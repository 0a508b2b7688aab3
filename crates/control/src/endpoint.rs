//! A rank's end of the control protocol: a thread that answers questions, at a limited rate.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use graywire_os::fork::Unshared;
use graywire_os::ports;
use graywire_os::tuning::MAX_READS;
use graywire_settings::fresh_key;
use graywire_wire::{Key, Rank};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{MsgFlags, send};

use crate::listener::{ControlListener, job_name, launch_mark, store_mark};
use crate::nameplate::Nameplate;
use crate::packet::{ANSWER, MAX_BYTES, PART_BYTES, Packet, QUESTION};
use crate::runners::{Asker, Runners};
use crate::{Question, errands};

/// The pause after each question, which bounds what a flood of them can take from the job.
const PAUSE: Duration = Duration::from_millis(1);

/// An address that has gone may come back, so its socket is kept until there are this many.
const MOST_SOCKETS: usize = 16;

/// A bound port that does not answer yet.
pub struct ControlSocket {
    sockets: Vec<Unshared<UdpSocket>>,
    address: SocketAddr,
    launch: Option<String>,
    interfaces: Vec<String>,
}

/// Answers on a thread of its own, until it is dropped.
pub struct ControlEndpoint {
    /// The thread watches the other end.
    presence: Unshared<UnixStream>,
    addresses: mpsc::Sender<IpAddr>,
}

impl ControlEndpoint {
    /// Has it answer on an `address` that a NIC has been given.
    pub fn listen_on(&self, address: IpAddr) {
        let _ = self.addresses.send(address);
        let _ =
            send(self.presence.as_raw_fd(), &[0], MsgFlags::MSG_NOSIGNAL | MsgFlags::MSG_DONTWAIT);
    }
}

struct ControlServer<F> {
    sockets: Vec<Arc<Unshared<UdpSocket>>>,
    new_addresses: mpsc::Receiver<IpAddr>,
    own: ControlListener,
    listener: Unshared<UnixListener>,
    nameplates: Vec<Unshared<UnixListener>>,
    owner: Unshared<UnixStream>,
    key: Key,
    store: String,
    /// What the next order must bear.
    ticket: u64,
    answer: F,
    runners: Runners,
}

impl ControlSocket {
    /// Binds a free port on `ip`, or if that is unspecified, on the address that leads to `master`.
    pub fn bind(ip: IpAddr, master: &str) -> io::Result<Self> {
        let ip = Self::specify(ip, master)?;
        Self::bind_all(ip, &[ip], None)
    }

    /// `ip`, or if that is unspecified, the address that leads to `master`.
    pub fn specify(ip: IpAddr, master: &str) -> io::Result<IpAddr> {
        if !ip.is_unspecified() {
            return Ok(ip);
        }
        let prober = UdpSocket::bind((ip, 0))?;
        prober.connect((master, 9))?;
        Ok(prober.local_addr()?.ip())
    }

    /// Binds one port on all of `addresses`, so that a rank answers by any NIC that works.
    pub fn bind_all(
        preferred: IpAddr,
        addresses: &[IpAddr],
        range: Option<&RangeInclusive<u16>>,
    ) -> io::Result<Self> {
        let (sockets, port) = ports::bind_all(addresses, range, |address| {
            let socket = bind(address)?;
            socket.local_addr().map(|it| (socket, it.port()))
        })?;
        Ok(Self {
            sockets,
            address: (preferred, port).into(),
            launch: None,
            interfaces: Vec::new(),
        })
    }

    /// Has it answer for a rank of this launch.
    pub fn for_launch(self, launch: &str) -> Self {
        Self { launch: Some(launch.into()), ..self }
    }

    /// Has it show the machine's other jobs that its rank has these interfaces.
    pub fn with_interfaces(self, interfaces: &[String]) -> Self {
        Self { interfaces: interfaces.to_vec(), ..self }
    }

    /// Where questions must be sent.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Starts to answer for `rank`, or with `None` for a machine's switches. `answer` gives its answer
    /// encoded by postcard, or `None` to say nothing.
    pub fn open(
        self,
        job: Option<&str>,
        rank: Option<Rank>,
        key: Key,
        store: String,
        answer: impl FnMut(Question) -> Option<Vec<u8>> + Send + 'static,
    ) -> io::Result<ControlEndpoint> {
        let Self { sockets, address, launch, interfaces } = self;
        let own = ControlListener {
            job: job_name(job, key),
            mark: key.tag("job mark", &[]) as u16,
            pid: std::process::id(),
            rank,
            address,
            launch: launch.as_ref().map(|it| launch_mark(key, it)),
            // On the emulated fabric a job has a key of its own, and each rank its own way to the store.
            store: launch.filter(|_| !interfaces.is_empty()).map(|_| store_mark(key, &store)),
            salt: hex::encode(&fresh_key().map_err(io::Error::other)?.0[..8]),
        };
        let (presence, owner) = UnixStream::pair()?;
        let (listener, owner) = (Unshared::new(own.listen()?), Unshared::new(owner));
        let nameplates = Nameplate::put_up(&own.job, &interfaces)?;
        let ticket = fresh_key().map_err(io::Error::other)?.tag("ticket", &[]);
        let (addresses, new_addresses) = mpsc::channel();
        let sockets = sockets.into_iter().map(Arc::new).collect();
        let mut server = ControlServer {
            sockets,
            new_addresses,
            own,
            listener,
            nameplates,
            owner,
            key,
            store,
            ticket,
            answer,
            runners: Runners::default(),
        };
        let thread = std::thread::Builder::new().name("graywire-control".into());
        thread.spawn(move || while server.serve() {})?;
        Ok(ControlEndpoint { presence: Unshared::new(presence), addresses })
    }
}

impl<F: FnMut(Question) -> Option<Vec<u8>>> ControlServer<F> {
    /// Waits for something to do and does it. `false` once the endpoint has been dropped.
    fn serve(&mut self) -> bool {
        let sources = [self.owner.as_fd(), self.listener.as_fd()].into_iter();
        let sources = sources.chain(self.sockets.iter().map(|socket| socket.as_fd()));
        let sources = sources.chain(self.nameplates.iter().map(|it| it.as_fd()));
        let mut sources =
            Vec::from_iter(sources.map(|source| PollFd::new(source, PollFlags::POLLIN)));
        let _ = poll(&mut sources, PollTimeout::NONE);
        if sources[0].any() == Some(true) && !matches!((&*self.owner).read(&mut [0]), Ok(1)) {
            return false;
        }
        while let Ok(address) = self.new_addresses.try_recv() {
            self.renumber(address);
        }
        let admit = |_| ControlListener::admit(&self.listener, self.key, &self.store);
        let _ = (0..MAX_READS).try_for_each(admit);
        for nameplate in &self.nameplates {
            Nameplate::answer(nameplate, || (self.answer)(Question::Uses));
        }
        (0..self.sockets.len()).for_each(|index| _ = self.reply(index));
        std::thread::sleep(PAUSE);
        true
    }

    /// If the port is taken on the new `address`, the rank
    /// answers only by its other NICs.
    fn renumber(&mut self, address: IpAddr) {
        let here = graywire_net::interface::all();
        let is_here =
            |at: SocketAddr| at.ip().is_loopback() || here.iter().any(|it| it.address == at.ip());
        if self.sockets.len() >= MOST_SOCKETS {
            self.sockets.retain(|it| it.local_addr().is_ok_and(is_here));
        }
        self.sockets.extend(bind((address, self.own.address.port()).into()).map(Arc::new));
    }

    fn reply(&mut self, index: usize) -> Option<()> {
        let (socket, mut datagram) = (&self.sockets[index], [0; MAX_BYTES]);
        let arrivals = std::iter::from_fn(|| {
            let (length, from) = socket.recv_from(&mut datagram).ok()?;
            let packet = Packet::open(&datagram[..length], self.key, QUESTION);
            Some(packet.and_then(|it| {
                Some((from, it.nonce, it.ticket, postcard::from_bytes::<Question>(it.body).ok()?))
            }))
        });
        // Were only one datagram of junk thrown away between pauses, a trickle would lock operators out.
        let (from, nonce, ticket, question) = arrivals.take(MAX_READS).flatten().next()?;
        if question.is_order() {
            if ticket != self.ticket {
                let packet = Packet { nonce, ticket: self.ticket, part: 0, parts: 0, body: &[] };
                return socket.send_to(&packet.seal(self.key, ANSWER), from).ok().map(drop);
            }
            self.ticket = ticket.wrapping_add(1);
        }
        let key = self.key;
        if question.is_errand() {
            let (own, socket) = (self.own.clone(), socket.clone());
            let answer =
                Box::new(move |it: &[u8]| _ = send_answer(&socket, key, (from, nonce), it));
            self.runners
                .ask(Asker { question, nonce, answer }, move |it| errands::run(&own, key, it));
            return Some(());
        }
        send_answer(socket, key, (from, nonce), &(self.answer)(question)?)
    }
}

fn bind(address: SocketAddr) -> io::Result<Unshared<UdpSocket>> {
    let socket = Unshared::new(UdpSocket::bind(address)?);
    socket.set_nonblocking(true).map(|()| socket)
}

fn send_answer(
    socket: &UdpSocket,
    key: Key,
    (to, nonce): (SocketAddr, u64),
    answer: &[u8],
) -> Option<()> {
    let parts = u16::try_from(answer.len().div_ceil(PART_BYTES).max(1)).ok()?;
    let mut bodies = answer.chunks(PART_BYTES);
    for part in 0..parts {
        let packet =
            Packet { nonce, ticket: 0, part, parts, body: bodies.next().unwrap_or_default() };
        // The operator asks again for an answer that does not arrive whole.
        socket.send_to(&packet.seal(key, ANSWER), to).ok()?;
    }
    Some(())
}
