//! Verdicts from other telemetry, such as a vendor's switch.
//!
//! The submitter first asks for a ticket, which the agent changes with each submission that it accepts. So
//! one that is recorded cannot be used again, and no clocks need agree.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::{Duration, Instant};

use graywire_wire::Key;

use crate::Message;
use crate::message::MAX_BYTES;
use crate::message::Submission;

/// The UDP port that agents listen on unless they are told otherwise.
pub const DEFAULT_PORT: u16 = 7478;

const RETRY: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);

/// Gives a verdict to the agent that listens at any of `addresses`, and returns the interface's name.
///
/// ```no_run
/// use graywire_agent::{Submission, read_key, submit};
/// use graywire_wire::{Direction, LinkFault, Symptom};
///
/// let key = read_key("/etc/graywire/agent.key".as_ref())?;
/// let (symptom, direction) = (Symptom::Lossy, Direction::Both);
/// let fault = Some(LinkFault { symptom, direction, loss_ppm: 5000, delay_us: 0, hold_ms: 60_000 });
/// submit(&[([10, 0, 0, 7], 7478).into()], key, &Submission { interface: "eth3".into(), fault })?;
/// # std::io::Result::Ok(())
/// ```
pub fn submit(addresses: &[SocketAddr], key: Key, submission: &Submission) -> io::Result<String> {
    let (nonce, deadline) = (crate::fresh()?, Instant::now() + PATIENCE);
    let mut failure = io::Error::new(ErrorKind::TimedOut, "no agent with this key answered");
    // The link in question may be the way to one of the addresses.
    for &address in addresses.iter().cycle().take_while(|_| Instant::now() < deadline) {
        match exchange(address, key, nonce, submission) {
            Ok(Some(interface)) => return Ok(interface),
            Ok(None) => {
                let why = format!("the agent watches no interface {}", submission.interface);
                return Err(io::Error::new(ErrorKind::NotFound, why));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => {
                failure = io::Error::other(format!("no agent answered at {address}: {error}"));
                std::thread::sleep(RETRY / addresses.len() as u32);
            }
        }
    }
    Err(failure)
}

/// The addresses of the agent on `host`, which may have a port.
pub fn resolve(host: &str) -> io::Result<Vec<SocketAddr>> {
    match host.contains(':') && host.parse::<IpAddr>().is_err() {
        true => host.to_socket_addrs().map(Vec::from_iter),
        false => (host, DEFAULT_PORT).to_socket_addrs().map(Vec::from_iter),
    }
}

fn exchange(to: SocketAddr, key: Key, nonce: u64, it: &Submission) -> io::Result<Option<String>> {
    let any: IpAddr = if to.is_ipv4() { [0; 4].into() } else { [0_u16; 8].into() };
    // It is not connected, as a machine with several addresses may answer from another.
    let socket = UdpSocket::bind((any, 0))?;
    socket.set_read_timeout(Some(5 * RETRY))?;
    let (mut ticket, mut buffer) = (None, [0; MAX_BYTES]);
    // Others may take the ticket first.
    for _ in 0..64 {
        socket.send_to(&Message::Submit { nonce, ticket, submission: it.clone() }.seal(key), to)?;
        let length = socket.recv(&mut buffer)?;
        match Message::open(&buffer[..length], key) {
            Some(Message::Ticket { nonce: echo, ticket: new }) if echo == nonce => {
                ticket = Some(new)
            }
            Some(Message::Receipt { nonce: echo, interface }) if echo == nonce => {
                return Ok(interface);
            }
            _ => {}
        }
    }
    Err(ErrorKind::WouldBlock.into())
}
