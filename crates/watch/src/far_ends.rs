//! Asks this machine's agent which switch and port each interface leads to.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd};

use graywire_control::FarEnd;
use graywire_wire::FAR_ENDS_SOCKET;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{MsgFlags, recv};

use super::agent::{MAX_BYTES, connect};

/// The agent answers within 32 ms, unless it has been stopped.
const PATIENCE_MS: u8 = 100;

/// Those that the agent knows, by interface. It blocks, so the engine's thread must not call it.
pub fn far_ends() -> BTreeMap<String, FarEnd> {
    let ask = || {
        let (agent, mut packet) = (connect(FAR_ENDS_SOCKET)?, vec![0; MAX_BYTES]);
        poll(&mut [PollFd::new(agent.as_fd(), PollFlags::POLLIN)], PATIENCE_MS).ok()?;
        let length = recv(agent.as_raw_fd(), &mut packet, MsgFlags::empty()).ok()?;
        serde_json::from_slice(&packet[..length]).ok()
    };
    ask().unwrap_or_default()
}
