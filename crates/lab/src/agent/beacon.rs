//! Shows a stopped switch's neighbours that the machines' own network still works.
//!
//! Neighbours that hear nothing at all take that for a stall of the carrier, and wait. Beacons make the
//! silence count, as it would on a real cable. They depend only on whether the switch is going round
//! its loop, and not on why it is not.

use std::net::{SocketAddr, UdpSocket};

use graywire_wire::Time;
use graywire_wire::datagram::{BEACON, LONGEST_LULL};

pub struct Beacon {
    neighbours: Vec<SocketAddr>,
    rounds: Option<u64>,
    due: Time,
}

impl Beacon {
    pub fn new(neighbours: Vec<SocketAddr>) -> Self {
        Self { neighbours, rounds: None, due: Time::ZERO }
    }

    /// Takes the switch's count of `rounds`, if it has a process, and speaks if that has stood still.
    pub fn tick(&mut self, now: Time, rounds: Option<u64>, socket: &UdpSocket) {
        if std::mem::replace(&mut self.rounds, rounds) != rounds {
            self.due = now + LONGEST_LULL;
        } else if now >= self.due {
            self.due = now + LONGEST_LULL / 2;
            for neighbour in &self.neighbours {
                // One that is lost only delays a verdict.
                let _ = socket.send_to(BEACON, neighbour);
            }
        }
    }
}
