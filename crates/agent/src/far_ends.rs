//! Tells any program on this machine which switch and port each interface leads to.
//!
//! Each connection gets one packet, a JSON object by interface, and is closed.

use std::cell::LazyCell;

use serde_json::{Map, Value, json};
use socket2::Socket;

use crate::subscribers::{listen, newcomers, send};
use crate::watched::Watched;

#[derive(Default)]
pub struct FarEnds {
    /// Another user may have the name for a while.
    listener: Option<Socket>,
}

impl FarEnds {
    pub fn serve(&mut self, ports: &[Watched]) {
        self.listener =
            self.listener.take().or_else(|| listen(graywire_wire::FAR_ENDS_SOCKET).ok());
        // Once for all who ask, since this is the detector's thread.
        let packet = LazyCell::new(|| {
            let known = ports.iter().filter_map(|it| {
                let (switch, port) = it.far_end()?;
                Some((it.interface.name.clone(), json!({"switch": switch, "port": port})))
            });
            Value::from(Map::from_iter(known)).to_string()
        });
        for asker in self.listener.iter().flat_map(newcomers) {
            send(&asker, packet.as_bytes());
        }
    }
}
