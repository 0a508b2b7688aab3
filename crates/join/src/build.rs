//! Keeps different builds out of one job.
//!
//! Members plan apart, and a piece says nothing of where it belongs, so builds that differ could add the
//! wrong elements. A build is named by its release and a digest of the library's source.
//!
//! Every entry of the store's directory begins with a line of text that names the build that wrote it.
//! That much must never change, so that any build can name another whose entries it cannot parse.

use std::io;

use graywire_os::Error;
use graywire_os::error::During;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const OWN: &str = concat!(
    "Graywire ",
    env!("CARGO_PKG_VERSION"),
    " (source ",
    env!("GRAYWIRE_SOURCE_DIGEST"),
    ")"
);

const NAMELESS: &str = "an older Graywire, which names no version";

pub fn encode(value: &impl Serialize) -> Result<Vec<u8>, Error> {
    let body = postcard::to_allocvec(value).during("writing to the store")?;
    Ok([OWN.as_bytes(), b"\n", &body].concat())
}

/// Reads what this build wrote. Otherwise the error names the builds of the `writer` and the `reader`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8], writer: &str, reader: &str) -> Result<T, String> {
    match split(bytes) {
        Some((build, body)) if build == OWN => postcard::from_bytes(body)
            .map_err(|error| format!("{writer}'s entry in the store makes no sense: {error}")),
        other => Err(format!(
            "{writer} runs {}, but {reader} runs {OWN}; every rank must run the same build",
            other.map_or(NAMELESS, |(build, _)| build),
        )),
    }
}

/// Reads what any build wrote, if it can. An operator's build need not be the job's.
pub fn decode_any<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let (build, body) = split(bytes).ok_or_else(|| unreadable(NAMELESS))?;
    parse_whole(body).ok_or_else(|| unreadable(build))
}

/// The same for a rank's answer to an operator, which names no build.
pub fn decode_answer<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    parse_whole(bytes).ok_or_else(|| unreadable("another build"))
}

/// Bytes that are left over show that the writer's fields are not the reader's.
fn parse_whole<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}

fn unreadable(build: &str) -> io::Error {
    let problem =
        format!("the job runs {build}, which {OWN} cannot read; use the job's own command");
    io::Error::new(io::ErrorKind::InvalidData, problem)
}

fn split(bytes: &[u8]) -> Option<(&str, &[u8])> {
    let (line, rest) = bytes.split_at(bytes.iter().position(|&byte| byte == b'\n')?);
    Some((str::from_utf8(line).ok().filter(|line| line.starts_with("Graywire "))?, &rest[1..]))
}
