//! Where the embedded store of a job listens, and whether this machine is the one to serve it.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::time::Instant;

use graywire_net::interface::{self, resolve, unspecified};
use graywire_os::Error;
use graywire_os::tuning::{PATIENCE, POLL_INTERVAL};
use graywire_settings::Settings;
use graywire_store::{Access, Server};
use graywire_wire::Key;

use crate::lease::ask_to_yield;
use crate::{Countdown, launches};

pub struct Site {
    /// The master's address. It is the loopback's if the whole job is on this machine.
    pub host: IpAddr,
    /// What the store binds. It is every address if the master's name does not say which the others use.
    pub bound: IpAddr,
    /// This machine's other addresses in the job.
    pub rails: Vec<IpAddr>,
    /// The store's port, and the one that it takes if another program has that. 0 stands for any.
    pub port: u16,
    pub spare_port: Option<u16>,
}

impl Site {
    /// It may wait for a name server.
    pub fn of(settings: &Settings) -> Result<Self, Error> {
        let found = resolve((settings.master.as_str(), 0))?.ip();
        let rails = Vec::from_iter(interface::rails(settings).into_iter().map(|it| it.address));
        // On the master itself its name may lead to the loopback, as Debian's 127.0.1.1 does.
        let is_own_name = found.is_loopback() && settings.master.parse::<IpAddr>().is_err();
        let outward = rails.iter().copied().find(|it| !it.is_loopback());
        let outward = outward.filter(|_| is_own_name && settings.key.is_some());
        let (host, bound) = outward.map_or((found, found), |it| (it, unspecified(it)));
        // The launcher's own port may be wanted for PyTorch's store, so it is the second choice.
        let (port, spare_port) = match (settings.store_port, settings.master_port.checked_add(1)) {
            _ if host.is_loopback() => {
                return Ok(Self { host, bound, rails: Vec::new(), port: 0, spare_port: None });
            }
            (Some(port), _) => (port, None),
            (None, Some(next)) => (next, Some(settings.master_port)),
            (None, None) => (settings.master_port, None),
        };
        Ok(Self { host, bound, rails, port, spare_port })
    }

    pub fn is_spread(&self) -> bool {
        !self.host.is_loopback()
    }

    pub fn is_here(&self) -> bool {
        TcpListener::bind((self.host, 0)).is_ok()
    }

    pub fn address(&self, port: u16) -> String {
        SocketAddr::new(self.host, port).to_string()
    }

    /// It fails with `AlreadyExists` if a store with the job's `key` has the port, as another user's may.
    pub fn listen(&self, key: Option<Key>, countdown: Countdown) -> io::Result<TcpListener> {
        let began = Instant::now();
        let error = loop {
            let error = match Server::listen((self.bound, self.port).into()) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => error,
                listener => return listener,
            };
            // The last job's store takes one `PATIENCE` to give the port up, and a moment to end.
            let patience = if ask_to_yield(self.port) { 2 * PATIENCE } else { PATIENCE / 4 };
            if began.elapsed() > patience || countdown.rest().is_zero() {
                break error;
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        if key.is_some_and(|key| is_store_of(key, &self.address(self.port), countdown)) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let spare = self.spare_port.and_then(|port| Server::listen((self.bound, port).into()).ok());
        spare.ok_or_else(|| {
            let address = self.address(self.port);
            io::Error::other(format!(
                "serving on {address}: {error}; GRAYWIRE_STORE_PORT names another port"
            ))
        })
    }
}

fn is_store_of(key: Key, address: &str, countdown: Countdown) -> bool {
    let client = launches::connect(address, Access { is_visitor: true, ..Access::new(key) });
    client.is_ok_and(|it| launches::listed(&it, PATIENCE.min(countdown.rest() / 2)).is_ok())
}
