//! What stands for UDP on a simulated wire, where switches know only frames between NICs.
//!
//! Two ports follow each frame's body. A port names an endpoint and one of its rank's threads. The
//! destination's also says if the frame is a train's head or its cargo, both of which travel as
//! `Data`, so that links and the judge take them for the payload that they are.

use graywire_engine::{EndpointId, NicId, NicMap};
use graywire_wire::frame::{self, HEADER_BYTES, TRAILER_BYTES};
use graywire_wire::{Frame, FrameKind, Rank};

use crate::sockets::Cargo;

const PORTS_BYTES: usize = 4;

/// A frame's source port and destination port.
pub(crate) type Ends = [u32; 2];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Frame,
    Head,
    Cargo,
}

const CONTENTS: [Content; 3] = [Content::Frame, Content::Head, Content::Cargo];

fn port(map: &NicMap, endpoint: EndpointId, thread: usize, content: Content) -> u32 {
    endpoint + map.endpoints() * (thread * CONTENTS.len() + content as usize) as u32
}

/// The ports that a frame on the wire claims to be between, if a kernel sent it.
pub(crate) fn of(bytes: &[u8]) -> Option<Ends> {
    use FrameKind::{Ack, Data, HostProbe, PathCheck};
    FrameKind::of(bytes).filter(|kind| matches!(kind, Data | PathCheck | Ack | HostProbe))?;
    let &[a, b, c, d, ..] = bytes.last_chunk::<{ PORTS_BYTES + TRAILER_BYTES }>()?;
    Some([[a, b], [c, d]].map(|it| u16::from_le_bytes(it).into()))
}

/// Makes a frame for the wire of an `entry` that `thread` has put in a socket, and gives its NIC and its ports.
pub(crate) fn wrap<'a>(
    map: &NicMap,
    thread: usize,
    entry: &[u8],
    out: &'a mut Vec<u8>,
) -> (NicId, Ends, &'a [u8]) {
    let kind = FrameKind::Data;
    let (frame, content) = match (Cargo::parse(entry), Frame::parse(entry)) {
        (Some(Cargo { ends: [source, destination], path, bytes: body }), _) => {
            (Frame { kind, congested: false, path, source, destination, body }, Content::Cargo)
        }
        (None, Some(it)) if it.kind == FrameKind::Train => (Frame { kind, ..it }, Content::Head),
        (None, frame) => (frame.expect("a rank sends only valid frames"), Content::Frame),
    };
    let endpoints = [frame.source, frame.destination];
    let ends = endpoints.map(|it| port(map, it, thread, Content::Frame));
    let ports = [ends[0], port(map, frame.destination, thread, content)];
    let ports = ports.map(|it| u16::try_from(it).expect("a job has few sockets").to_le_bytes());
    let nics = endpoints.map(|it| map.nic_of(it));
    (nics[1], ends, readdress(&frame, nics, [frame.body, ports.as_flattened()], out))
}

/// The rank and the thread that a frame from the wire is for, and its entry in their socket.
///
/// A damaged frame is for nobody, unless it is cargo: a NIC need not check that, and the train's tag must.
pub(crate) fn unwrap<'a>(
    map: &NicMap,
    bytes: &[u8],
    out: &'a mut Vec<u8>,
) -> Option<(Rank, usize, &'a [u8])> {
    let ports = of(bytes)?;
    let (ends, level) =
        (ports.map(|it| it % map.endpoints()), (ports[1] / map.endpoints()) as usize);
    let body = bytes.get(HEADER_BYTES..bytes.len() - PORTS_BYTES - TRAILER_BYTES)?;
    let entry = match CONTENTS[level % CONTENTS.len()] {
        Content::Frame => readdress(&Frame::parse(bytes)?, ends, [body, &[]], out),
        Content::Head => {
            let head = Frame { kind: FrameKind::Train, ..Frame::parse(bytes)? };
            readdress(&head, ends, [body, &[]], out)
        }
        Content::Cargo => Cargo { ends, path: frame::path_of(bytes), bytes: body }.write(out),
    };
    Some((map.rank_of(ends[1]), level / CONTENTS.len(), entry))
}

/// `frame`, between other `ends` and with another body.
fn readdress<'a>(
    frame: &Frame<'_>,
    ends: Ends,
    body: [&[u8]; 2],
    out: &'a mut Vec<u8>,
) -> &'a [u8] {
    out.resize(HEADER_BYTES, 0);
    body.iter().for_each(|part| out.extend_from_slice(part));
    let body_bytes = out.len() - HEADER_BYTES;
    out.extend([0; TRAILER_BYTES]);
    frame::seal_on_path(out, frame.kind, frame.path, ends[0], ends[1], body_bytes);
    if frame.congested {
        frame::mark_congested(out);
    }
    out
}
