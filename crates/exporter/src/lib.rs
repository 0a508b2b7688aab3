//! Answers Prometheus's scrapes over HTTP, on one thread.
//!
//! Anyone may connect, and the process may be root's. So connections are limited in number, size and time, none
//! can hold up another, and no error ends the service.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::rc::Rc;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, poll};

/// A newcomer takes the place of the oldest.
const MAX_CONNECTIONS: usize = 64;
/// So that a connection has several turns before a flood pushes it out.
const ACCEPTS_A_TURN: usize = 8;
const MAX_REQUEST_BYTES: usize = 8 << 10;
const MAX_HEADERS: usize = 64;
/// Prometheus's own default timeout.
const PATIENCE: Duration = Duration::from_secs(10);
const TURN_MS: u16 = 1000;
/// The pause after `accept` has failed, as for want of descriptors.
const RETRY: Duration = Duration::from_millis(20);

/// What the bytes that have come so far ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// More must come.
    Incomplete,
    /// `GET /metrics`.
    Metrics,
    /// Anything else, well formed or not.
    Other,
}

impl Request {
    /// Reads the head of a request. A body is never waited for.
    pub fn parse(bytes: &[u8]) -> Self {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        let status = request.parse(bytes);
        let path = request.path.and_then(|it| it.split('?').next());
        match (status, request.method, path) {
            (Ok(httparse::Status::Partial), ..) if bytes.len() < MAX_REQUEST_BYTES => {
                Self::Incomplete
            }
            (Ok(httparse::Status::Complete(_)), Some("GET"), Some("/metrics")) => Self::Metrics,
            _ => Self::Other,
        }
    }
}

struct Connection {
    stream: TcpStream,
    until: Instant,
    request: Vec<u8>,
    /// With how much of it has been sent.
    response: Option<(Rc<str>, usize)>,
}

/// One label of a sample, with its value escaped.
pub fn label(name: &str, value: &str) -> String {
    format!("{name}=\"{}\"", value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n"))
}

/// Serves `/metrics` for ever. `expose` gives the text, once for all the scrapes that are waiting.
pub fn serve(listener: &TcpListener, mut expose: impl FnMut() -> String) -> ! {
    let mut connections = VecDeque::new();
    let _ = listener.set_nonblocking(true);
    loop {
        let mut polled = Vec::from_iter(connections.iter().map(Connection::interest));
        polled.push(PollFd::new(listener.as_fd(), PollFlags::POLLIN));
        let _ = poll(&mut polled, TURN_MS);
        let metrics = LazyCell::new(|| response("200 OK", &expose()));
        connections
            .retain_mut(|it| it.advance(|| Rc::clone(&metrics)) && Instant::now() < it.until);
        for accepted in listener.incoming().take(ACCEPTS_A_TURN) {
            match accepted.and_then(|stream| stream.set_nonblocking(true).map(|()| stream)) {
                Ok(stream) => {
                    let until = Instant::now() + PATIENCE;
                    connections.push_back(Connection {
                        stream,
                        until,
                        request: Vec::new(),
                        response: None,
                    });
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(_) => std::thread::sleep(RETRY),
            }
        }
        connections.drain(..connections.len().saturating_sub(MAX_CONNECTIONS));
    }
}

fn response(status: &str, body: &str) -> Rc<str> {
    let (kind, length) = ("text/plain; version=0.0.4", body.len());
    let headers = format!("Content-Type: {kind}\r\nContent-Length: {length}\r\nConnection: close");
    format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").into()
}

impl Connection {
    fn interest(&self) -> PollFd<'_> {
        let flags = if self.response.is_some() { PollFlags::POLLOUT } else { PollFlags::POLLIN };
        PollFd::new(self.stream.as_fd(), flags)
    }

    /// Reads or writes what it can, and says whether there is more to do.
    fn advance(&mut self, metrics: impl FnOnce() -> Rc<str>) -> bool {
        if self.response.is_none() {
            let mut room = [0; MAX_REQUEST_BYTES];
            match self.stream.read(&mut room[self.request.len()..]) {
                Ok(0) => return false,
                Ok(length) => self.request.extend(&room[..length]),
                Err(error) => return error.kind() == ErrorKind::WouldBlock,
            }
            self.response = match Request::parse(&self.request) {
                Request::Incomplete => None,
                Request::Metrics => Some((metrics(), 0)),
                Request::Other => Some((response("404 Not Found", "see /metrics\n"), 0)),
            };
        }
        let Some((text, sent)) = &mut self.response else { return true };
        match self.stream.write(&text.as_bytes()[*sent..]) {
            Ok(length) => *sent += length,
            Err(error) => return error.kind() == ErrorKind::WouldBlock,
        }
        *sent < text.len()
    }
}
