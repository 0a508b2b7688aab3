//! The embedded store's file, and its protocol and its relays', with the tags made right.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use graywire_store::{Access, Branch, Client, Server};
use graywire_wire::Key;

use crate::KEY;
use crate::tape::Tape;

/// Starts a server on a file of any records, and sends it any messages. It must still answer afterwards.
pub fn store(input: &[u8]) {
    let mut tape = Tape(input);
    let mut bytes = Vec::new();
    for _ in 0..tape.byte() % 4 {
        let offset = bytes.len() as u64;
        bytes.extend(record(&mut tape, KEY, "store record", offset));
    }
    let mut file = tempfile::tempfile().expect("a temporary file");
    file.write_all(&bytes).expect("room for the file");
    if let Ok(server) = Server::start((Ipv4Addr::LOCALHOST, 0).into(), KEY, file) {
        // The server hangs up on what it cannot read.
        let _ = converse(&server, tape);
        TcpStream::connect(server.address())
            .and_then(|mut it| greet(&mut it, KEY))
            .expect("the server has stopped");
    }
}

fn record(tape: &mut Tape<'_>, key: Key, purpose: &str, number: u64) -> Vec<u8> {
    let count = tape.byte().into();
    let body = tape.bytes(count);
    let tag = key.tag(purpose, &[&number.to_le_bytes(), body]);
    [&(body.len() as u32).to_le_bytes(), body, &tag.to_le_bytes()].concat()
}

/// Sends any messages to a rank that relays for a store. The rank must still reach the store.
pub fn relay(input: &[u8]) {
    let (here, file) = ((Ipv4Addr::LOCALHOST, 0), tempfile::tempfile().expect("a temporary file"));
    let server = Server::start(here.into(), KEY, file).expect("a free port");
    let listen = Arc::new(move || Ok(vec![TcpListener::bind(here)?]));
    // An earlier input's rank may not yet have let go of its door.
    let (address, place) = (server.address().to_string(), fastrand::u64(..));
    let branch = Some(Branch { rank: 0, server: place, listen });
    let access = Access { clients: 4096, branch, ..Access::new(KEY) };
    let rank = Client::connect_from(&address, access, Arc::new(|_| Vec::new()), Box::new(drop));
    let (rank, patience) = (rank.expect("the address is sound"), Duration::from_secs(60));
    rank.claim("before", b"", patience).expect("the store answers");

    let key = derive(KEY, "store door", format!("{place} 0 {address}").as_bytes());
    let name = format!("graywire-{:016x}", key.tag("name", &[&[0; 8]]));
    let door = SocketAddr::from_abstract_name(name).and_then(|it| UnixStream::connect_addr(&it));
    let mut door = door.expect("the rank holds its server's door");
    if say(&mut door, key, Tape(input)).and(door.shutdown(Shutdown::Write)).is_ok() {
        let _ = io::copy(&mut door, &mut io::sink());
    }
    rank.claim("after", b"", patience).expect("the relay has stopped");
}

fn derive(key: Key, purpose: &str, name: &[u8]) -> Key {
    let half = |index| u128::from(key.tag(purpose, &[&[index], name]));
    Key((half(0) << 64 | half(1)).to_le_bytes())
}

/// Returns the key of what is sent on this connection.
fn greet(stream: &mut (impl Read + Write), key: Key) -> io::Result<Key> {
    let mut transcript = [0; 40];
    stream.write_all(&transcript[..16])?;
    stream.read_exact(&mut transcript[16..])?;
    Ok(derive(key, "store channel", &transcript[..32]))
}

fn say(stream: &mut (impl Read + Write), key: Key, mut tape: Tape<'_>) -> io::Result<()> {
    let key = greet(stream, key)?;
    let (mut bytes, mut number) = (key.tag("store proof", &[]).to_le_bytes().to_vec(), 0);
    while !tape.0.is_empty() {
        number += 1;
        bytes.extend(record(&mut tape, key, "store message", number));
    }
    stream.write_all(&bytes)
}

/// Returns how many bytes the server has answered with.
fn converse(server: &Server, tape: Tape<'_>) -> io::Result<u64> {
    let mut stream = TcpStream::connect(server.address())?;
    say(&mut stream, KEY, tape)?;
    stream.shutdown(Shutdown::Write)?;
    io::copy(&mut stream, &mut io::sink())
}
