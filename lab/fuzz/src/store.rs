//! The embedded store's file and its protocol, with the tags made right.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpStream};

use graywire_store::Server;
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
        greet(&server).expect("the server has stopped");
    }
}

fn record(tape: &mut Tape<'_>, key: Key, purpose: &str, number: u64) -> Vec<u8> {
    let count = tape.byte().into();
    let body = tape.bytes(count);
    let tag = key.tag(purpose, &[&number.to_le_bytes(), body]);
    [&(body.len() as u32).to_le_bytes(), body, &tag.to_le_bytes()].concat()
}

/// A connection, and the key of what is sent on it.
fn greet(server: &Server) -> io::Result<(TcpStream, Key)> {
    let (mut stream, mut transcript) = (TcpStream::connect(server.address())?, [0; 40]);
    stream.write_all(&transcript[..16])?;
    stream.read_exact(&mut transcript[16..])?;
    let half = |index| u128::from(KEY.tag("store channel", &[&[index], &transcript[..32]]));
    Ok((stream, Key((half(0) << 64 | half(1)).to_le_bytes())))
}

fn converse(server: &Server, mut tape: Tape<'_>) -> io::Result<u64> {
    let (mut stream, key) = greet(server)?;
    let (mut bytes, mut number) = (key.tag("store proof", &[]).to_le_bytes().to_vec(), 0);
    while !tape.0.is_empty() {
        number += 1;
        bytes.extend(record(&mut tape, key, "store message", number));
    }
    stream.write_all(&bytes)?;
    stream.shutdown(Shutdown::Write)?;
    io::copy(&mut stream, &mut io::sink())
}
