//! Opens libfabric's endpoints: at the start, and again for a NIC that has another address.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use graywire_ofi::Endpoint;
use graywire_os::error::During;
use graywire_os::ports;
use graywire_wire::Key;
use parking_lot::Mutex;

use super::{DriverInbox, DriverInput};
use crate::{Error, fresh_key};

const SIGNING: &str =
    "signing libfabric's connections, which GRAYWIRE_AUTHENTICATE_DATA=false would do without";

/// A new address may not be usable at once, as while IPv6 looks for a duplicate.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What all of a rank's endpoints are opened with.
pub struct Provider {
    name: String,
    // Whether the name ends in `,trusted`. That gains the use of a provider whose connections the kernel cannot
    // sign. None has been measured. It is off because one message from a stranger can
    // then crash the rank. Turn it on only if no stranger can reach that provider's network. See
    // `journal/bugs/S13-libfabric-open-to-strangers.md`.
    is_trusted: bool,
    ports: Option<RangeInclusive<u16>>,
    /// What a peer must sign its connections with.
    secret: Option<[u8; 16]>,
    /// Where its endpoints have listened.
    used: Mutex<Vec<SocketAddr>>,
}

impl Provider {
    /// If it `authenticates`, nobody may connect until it has been told whom to [`admit`](Self::admit).
    pub fn new(
        name: &str,
        ports: Option<RangeInclusive<u16>>,
        authenticates: bool,
    ) -> Result<Self, Error> {
        let trusted = name.strip_suffix(",trusted");
        let secret = authenticates.then(fresh_key).transpose()?.map(|key| key.0);
        let name = trusted.unwrap_or(name).into();
        Ok(Self { name, is_trusted: trusted.is_some(), ports, secret, used: Mutex::default() })
    }

    pub fn open(&self, ip: IpAddr) -> Result<Endpoint, Error> {
        let Self { name, is_trusted, secret, .. } = self;
        let mut endpoint = self.listen(ip).during("opening libfabric")?;
        let is_closed = secret.map(|it| endpoint.require(it)).transpose().during(SIGNING)?;
        if is_closed == Some(false) && !is_trusted {
            return Err(Error::Settings(format!(
                "libfabric's {name} cannot be closed to strangers, who could crash this rank; \
                 if none can reach it, set GRAYWIRE_LIBFABRIC={name},trusted"
            )));
        }
        Ok(endpoint)
    }

    /// Takes a port that no earlier endpoint had at this address, if there is one. A peer may keep its connection to
    /// that endpoint for seconds, and until then would refuse the new one's as duplicates.
    fn listen(&self, ip: IpAddr) -> io::Result<Endpoint> {
        let (ports, mut used) = (self.ports.as_ref(), self.used.lock());
        let open = |at| Endpoint::open(&self.name, at);
        if ip.is_unspecified() {
            // A dead rail has no address. Until it gets one it listens where it takes no port of the range.
            let loopback: IpAddr =
                if ip.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
            return open((loopback, 0).into());
        }
        let open_unused =
            |at| if used.contains(&at) { Err(io::ErrorKind::AddrInUse.into()) } else { open(at) };
        let endpoint = ports::bind_one(ip, ports, open_unused)
            .or_else(|_| ports::bind_one(ip, ports, open))?;
        let address = endpoint.address()?;
        if !used.contains(&address) {
            used.push(address);
        }
        Ok(endpoint)
    }

    /// Lets the holders of `key` connect to these `endpoints`, and to all later ones.
    pub fn admit(&mut self, key: Key, endpoints: &mut [Endpoint]) -> Result<(), Error> {
        let Some(secret) = &mut self.secret else { return Ok(()) };
        let half = |index| u128::from(key.tag("libfabric", &[&[index]]));
        *secret = (half(0) << 64 | half(1)).to_le_bytes();
        endpoints.iter_mut().try_for_each(|it| it.require(*secret).map(drop)).during(SIGNING)
    }

    /// To open an endpoint may block, so a thread does that and posts it. The thread ends once this is dropped.
    pub fn reopener(self, inbox: Arc<DriverInbox>) -> io::Result<Reopener> {
        let (reopener, requests) = mpsc::channel();
        std::thread::Builder::new().name("graywire-libfabric".into()).spawn(move || {
            let mut wanted = BTreeMap::new();
            loop {
                let wait = if wanted.is_empty() { Duration::MAX } else { RETRY_INTERVAL };
                match requests.recv_timeout(wait) {
                    Err(RecvTimeoutError::Disconnected) => return,
                    first => wanted.extend(first.into_iter().chain(requests.try_iter())),
                }
                wanted.retain(|&index, &mut ip| {
                    let post = |it| inbox.post(DriverInput::Reopened(index, Box::new(it)));
                    self.open(ip).map(post).is_err()
                });
            }
        })?;
        Ok(reopener)
    }
}

/// Takes the index of an interface, and its new address.
pub type Reopener = mpsc::Sender<(usize, IpAddr)>;

#[test]
fn an_address_that_comes_back_gets_another_port_while_there_is_one() {
    let provider = Provider::new("tcp", Some(21_000..=21_001), false).unwrap();
    let port = || provider.open([127, 0, 16, 1].into()).map(|it| it.address().unwrap().port());
    // It fails where there is no libfabric.
    let Ok(first) = port() else { return };
    assert_ne!(port().unwrap(), first);
    port().unwrap();
}
