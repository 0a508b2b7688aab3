//! Shows a stopped switch's neighbours that the machines' own network still works.
//!
//! Neighbours that hear nothing at all take that for a stall of the carrier, and wait. Beacons make the
//! silence count, as it would on a real cable. They are sent for a process that is dead or stopped. One
//! that waits for a processor has none: no ASIC does that, so it is one more stall of the emulator's.

use std::net::{SocketAddr, UdpSocket};

use graywire_wire::Time;
use graywire_wire::datagram::{BEACON, LONGEST_IDLE_GAP};

pub struct Beacon {
    neighbours: Vec<SocketAddr>,
    due: Time,
}

impl Beacon {
    pub fn new(neighbours: Vec<SocketAddr>) -> Self {
        Self { neighbours, due: Time::ZERO }
    }

    /// Speaks if the switch `is_stopped`, and it is time to.
    pub fn tick(&mut self, now: Time, is_stopped: bool, socket: &UdpSocket) {
        if is_stopped && now >= self.due {
            self.due = now + LONGEST_IDLE_GAP / 2;
            for neighbour in &self.neighbours {
                // One that is lost only delays a verdict.
                let _ = socket.send_to(BEACON, neighbour);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn it_speaks_only_for_a_switch_that_is_stopped() {
        let [switch, host] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let address = host.local_addr().unwrap();
        let mut beacon = Beacon::new(vec![address]);
        let mut sent = |ms, is_stopped| {
            beacon.tick(Time::ZERO + Duration::from_millis(ms), is_stopped, &switch);
            switch.send_to(b"end", address).unwrap();
            std::iter::repeat_with(|| host.recv(&mut [0; 16]).unwrap())
                .take_while(|&length| length == BEACON.len())
                .count()
        };
        assert_eq!([0, 8, 16, 24].map(|ms| sent(ms, false)), [0; 4]);
        assert_eq!([32, 36, 40, 48].map(|ms| sent(ms, true)), [1, 0, 1, 1]);
        assert_eq!(sent(56, false), 0);
    }
}
