//! What a process has one of, however many communicators it makes.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::io::{Error, ErrorKind, Result, Write};
use std::time::{Duration, Instant};

use graywire::Settings;
use graywire::connections::{HANDLE_BYTES, Node, Receiver, Sender, candidates, pci};
use parking_lot::Mutex;

use crate::choice;
use crate::devices::{self, Device};

pub type Handle = [u8; HANDLE_BYTES];

pub struct Plugin {
    pub node: Node,
    /// One for each of the node's interfaces.
    pub devices: Vec<Device>,
    /// Whether NCCL says which receives a GPU polls. If not, any may be.
    pub is_told_of_polling: bool,
    /// NCCL calls again with the same handle until it is given a connection. Each has the time of its last call.
    connecting: Mutex<BTreeMap<(ContextId, Handle), (Sender, Instant)>>,
    deadline: Duration,
}

/// One of NCCL's communicators. Version 10 does not tell them apart, and has 0 for all.
pub type ContextId = usize;

/// The traffic class in a communicator's configuration, which is negative if it has none.
pub fn traffic_class(configured: Option<&c_int>) -> Result<u8> {
    let class = configured.map_or(0, |&class| class.max(0));
    let problem = |_| format!("a trafficClass of {class} does not fit in a packet's header");
    u8::try_from(class).map_err(|it| Error::new(ErrorKind::InvalidInput, problem(it)))
}

pub struct Listener {
    receiver: Option<Receiver>,
}

impl Plugin {
    pub fn start() -> Result<Self> {
        let mut settings = Settings::from_lookup(|name| match name {
            "RANK" => Some("0".into()),
            "WORLD_SIZE" => Some("1".into()),
            "GRAYWIRE_LAUNCHER" => None,
            "MASTER_PORT" | "SLURM_JOB_ID" => variable(name),
            _ if name.starts_with("NCCL_IB_") => variable(name),
            _ => variable(name).filter(|_| name.starts_with("GRAYWIRE_")),
        })
        .map_err(Error::other)?;
        if settings.interfaces.is_empty() {
            settings.interfaces = choose_interfaces()?;
        }
        Self::with(settings)
    }

    fn with(settings: Settings) -> Result<Self> {
        let describe = |interfaces| devices::describe(pci::CLASSES.as_ref(), interfaces);
        if settings.rdma.gpu_direct {
            let protocols = variable("NCCL_PROTO");
            devices::check_detours(&describe(&settings.interfaces), protocols.as_deref())?;
        }
        let node = Node::start(&settings).map_err(Error::other)?;
        let is_told_of_polling =
            std::env::var_os("NCCL_NET_OPTIONAL_RECV_COMPLETION").is_none_or(|it| it == "1");
        Ok(Self {
            devices: describe(node.interfaces()),
            node,
            is_told_of_polling,
            connecting: Mutex::default(),
            deadline: settings.deadline,
        })
    }

    /// One that NCCL knows by this `number`.
    pub fn device(&self, number: c_int) -> Result<(usize, &Device)> {
        let index = usize::try_from(number).ok().filter(|&it| it < self.devices.len());
        let problem =
            || Error::new(ErrorKind::InvalidInput, format!("there is no device {number}"));
        index.map(|it| (it, &self.devices[it])).ok_or_else(problem)
    }

    /// The connection takes the rail of this `device`, whichever the sender is given.
    pub fn listen(&self, device: c_int) -> Result<(Listener, Handle)> {
        let (receiver, handle) =
            self.node.listen_on(self.device(device)?.0).map_err(Error::other)?;
        Ok((Listener { receiver: Some(receiver) }, handle))
    }

    pub fn connect(
        &self,
        context: ContextId,
        handle: &Handle,
        class: u8,
    ) -> Result<Option<Sender>> {
        let begun = self.connecting.lock().remove(&(context, *handle));
        let begin = || {
            self.close_abandoned(Instant::now());
            self.node.connect_in_class(handle, class).map_err(Error::other)
        };
        let sender = begun.map_or_else(begin, |(sender, _)| Ok(sender))?;
        if sender.is_open()? {
            return Ok(Some(sender));
        }
        self.connecting.lock().insert((context, *handle), (sender, Instant::now()));
        Ok(None)
    }

    /// Closes what a communicator had begun to connect. NCCL says nothing else when it gives that up.
    pub fn finalize(&self, context: ContextId) {
        self.connecting.lock().retain(|&(owner, _), _| owner != context);
    }

    /// Version 10 never says that a communicator has ended. But NCCL asks in a tight loop, so what it
    /// has not asked for in a whole deadline has been given up.
    fn close_abandoned(&self, now: Instant) {
        let is_recent = |asked_at: Instant| now.duration_since(asked_at) <= self.deadline;
        self.connecting.lock().retain(|&(owner, _), (_, at)| owner != 0 || is_recent(*at));
    }

    /// It has no deadline, as in NCCL's own transports: the peer may hold the handle while it waits for a third rank.
    /// A peer that cannot be reached finds that out itself.
    pub fn accept(&self, listener: &mut Listener) -> Result<Option<Receiver>> {
        let is_open = listener.receiver.as_ref().ok_or(ErrorKind::InvalidInput)?.is_open()?;
        Ok(listener.receiver.take_if(|_| is_open))
    }
}

/// The interfaces that NCCL itself would send payload by.
fn choose_interfaces() -> Result<Vec<String>> {
    let (candidates, filter) = (candidates(), variable("NCCL_IB_HCA"));
    let is_rdma_off = variable("NCCL_IB_DISABLE").is_some_and(|it| it != "0");
    let ports = if is_rdma_off { Vec::new() } else { choice::rdma_ports(pci::CLASSES.as_ref()) };
    let by_rdma = choice::by_rdma(filter.as_deref().unwrap_or_default(), &ports, &candidates);
    if !by_rdma.is_empty() {
        return Ok(by_rdma);
    }
    let by_name = choice::by_name(variable("NCCL_SOCKET_IFNAME").as_deref(), candidates);
    if by_name.is_empty() {
        return Err(Error::other("NCCL_SOCKET_IFNAME names no interface that is up"));
    }
    if !is_rdma_off && (filter.is_some() || !ports.is_empty()) {
        let _ = writeln!(
            std::io::stderr(),
            "graywire: no RDMA port that NCCL_IB_HCA admits is up and has an IP address, so the \
             plugin sends by {}; GRAYWIRE_INTERFACES names others",
            by_name.join(", ")
        );
    }
    Ok(by_name)
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|text| !text.is_empty())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::{Plugin, Settings};

    #[test]
    fn a_peer_that_is_late_to_connect_is_no_failure() {
        let (interfaces, deadline) = (vec!["lo".into()], Duration::from_millis(10));
        let plugin =
            Plugin::with(Settings { interfaces, deadline, ..Settings::new(0, 1) }).unwrap();
        let (mut listener, _) = plugin.listen(0).unwrap();
        for _ in 0..3 {
            assert!(plugin.accept(&mut listener).unwrap().is_none());
            std::thread::sleep(2 * deadline);
        }
    }

    #[test]
    fn a_connect_that_version_10_gives_up_is_closed_after_the_deadline() {
        let settings = Settings { interfaces: vec!["lo".into()], ..Settings::new(0, 1) };
        // It has another key, and so never answers.
        let peer = Plugin::with(Settings { key: graywire::fresh_key().ok(), ..settings.clone() });
        let (plugin, (_listener, handle)) =
            (Plugin::with(settings).unwrap(), peer.unwrap().listen(0).unwrap());
        assert!(
            [0, 1].iter().all(|&context| plugin.connect(context, &handle, 0).unwrap().is_none())
        );
        let owners = || Vec::from_iter(plugin.connecting.lock().keys().map(|it| it.0));
        assert_eq!(owners(), [0, 1]);
        plugin.close_abandoned(Instant::now() + 2 * plugin.deadline);
        assert_eq!(owners(), [1]);
    }
}
