//! Counts the frames that arrive with a protocol which this machine does not speak.
//!
//! The kernel adds them to `rx_dropped`, where some drivers also count a full ring. That excuses a round, so were they
//! not taken out again, any host of the LAN could blind the agent with a trickle of broadcasts.
//!
//! To count them, a socket must see every frame that arrives, which adds a tenth to the agent's
//! cost. So it begins only once the port has dropped a frame, and that one excuses its round.

use std::io;

use socket2::{SockFilter, Socket, Type};

use super::packet::{JUMP_IF, KEEP, LOAD_WORD, MESSAGE, PROBE, arrivals, open_filtered};
use super::sys;

pub struct Strays {
    /// It is never read.
    socket: Socket,
    /// The interface to which it has yet to listen.
    unbound: Option<u32>,
    /// `rx_dropped` as last read, and the strays in it so far.
    dropped: Option<u32>,
    total: u32,
    /// Those that came too late for the last reading of `rx_dropped`, or that it will never count.
    spare: u32,
}

impl Strays {
    pub fn open(index: u32) -> io::Result<Self> {
        let table = std::fs::read_to_string("/proc/thread-self/net/ptype")?;
        // A line with three words is a socket's, on one interface.
        let spoken =
            table.lines().filter_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
                [protocol, _] => u16::from_str_radix(protocol, 16).ok(),
                _ => None,
            });
        let protocol = (libc::SKF_AD_OFF + libc::SKF_AD_PROTOCOL) as u32;
        let mut filter = vec![SockFilter::new(LOAD_WORD, 0, 0, protocol)];
        for known in spoken.chain([MESSAGE, PROBE]) {
            filter.extend([
                SockFilter::new(JUMP_IF, 0, 1, known.into()),
                SockFilter::new(KEEP, 0, 0, 0),
            ]);
        }
        filter.push(SockFilter::new(KEEP, 0, 0, 1));
        // No frame is of protocol 0.
        let socket = open_filtered(Type::RAW, 0, index, &filter)?;
        socket.set_recv_buffer_size(0)?;
        sys::set_packet_option(&socket, sys::PACKET_IGNORE_OUTGOING, &1_i32.to_ne_bytes())?;
        Ok(Self { socket, unbound: Some(index), dropped: None, total: 0, spare: 0 })
    }

    /// How many of `dropped`, which has just been read, are strays. Both wrap. A bridge's or a bond's port has none,
    /// as it passes them on.
    pub fn among(&mut self, dropped: u32, has_master: bool) -> u32 {
        let new = self.dropped.replace(dropped).map_or(0, |last| dropped.wrapping_sub(last));
        let bind = |index: &mut u32| sys::bind_packet(&self.socket, libc::ETH_P_ALL as u16, *index);
        self.unbound.take_if(|index| new > 0 && !has_master && bind(index).is_ok());
        if self.unbound.is_some() {
            return 0;
        }
        let arrived = arrivals(&self.socket).ok().filter(|_| !has_master).map_or(0, |[it, _]| it);
        let waiting = self.spare.saturating_add(arrived);
        let strays = new.min(waiting);
        (self.total, self.spare) =
            (self.total.wrapping_add(strays), (waiting - strays).min(arrived));
        self.total
    }
}
