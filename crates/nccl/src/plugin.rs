//! What a process has one of, however many communicators it makes.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::io::{Error, ErrorKind, Result};
use std::time::{Duration, Instant};

use graywire::Settings;
use graywire::connections::{Candidate, HANDLE_BYTES, Node, Receiver, Sender, candidates};
use parking_lot::Mutex;

/// What NCCL's own socket transport takes an interface for if the kernel does not say.
const DEFAULT_MBITS: i32 = 10_000;

pub type Handle = [u8; HANDLE_BYTES];

pub struct Plugin {
    pub node: Node,
    pub interfaces: Vec<String>,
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
        let variable = |name: &str| std::env::var(name).ok().filter(|text| !text.is_empty());
        let mut settings = Settings::from_lookup(|name| match name {
            "RANK" => Some("0".into()),
            "WORLD_SIZE" => Some("1".into()),
            "GRAYWIRE_LAUNCHER" => None,
            "MASTER_PORT" | "SLURM_JOB_ID" | "NCCL_IB_TC" | "NCCL_IB_SL" | "NCCL_IB_PKEY" => {
                variable(name)
            }
            _ => variable(name).filter(|_| name.starts_with("GRAYWIRE_")),
        })
        .map_err(Error::other)?;
        if settings.interfaces.is_empty() {
            settings.interfaces = choose(variable("NCCL_SOCKET_IFNAME"), candidates());
        }
        if settings.interfaces.is_empty() {
            return Err(Error::other("NCCL_SOCKET_IFNAME names no interface that is up"));
        }
        Self::with(settings)
    }

    fn with(settings: Settings) -> Result<Self> {
        let node = Node::start(&settings).map_err(Error::other)?;
        let is_told_of_polling =
            std::env::var_os("NCCL_NET_OPTIONAL_RECV_COMPLETION").is_none_or(|it| it == "1");
        Ok(Self {
            node,
            interfaces: settings.interfaces,
            is_told_of_polling,
            connecting: Mutex::default(),
            deadline: settings.deadline,
        })
    }

    /// The speed of all the interfaces together, from which NCCL decides how many channels to use.
    pub fn mbits(&self) -> i32 {
        let speed = |name| {
            let text = std::fs::read_to_string(format!("/sys/class/net/{name}/speed")).ok()?;
            text.trim().parse().ok().filter(|&mbits| mbits > 0)
        };
        self.interfaces
            .iter()
            .map(|name| speed(name).unwrap_or(DEFAULT_MBITS))
            .fold(0, i32::saturating_add)
    }

    pub fn listen(&self) -> Result<(Listener, Handle)> {
        let (receiver, handle) = self.node.listen().map_err(Error::other)?;
        Ok((Listener { receiver: Some(receiver) }, handle))
    }

    pub fn connect(
        &self,
        context: ContextId,
        handle: &Handle,
        class: u8,
    ) -> Result<Option<Sender>> {
        let begun = self.connecting.lock().remove(&(context, *handle));
        let begin = || self.node.connect_in_class(handle, class).map_err(Error::other);
        let sender = begun.map_or_else(begin, |(sender, _)| Ok(sender))?;
        self.close_abandoned(Instant::now());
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

/// Chooses as NCCL's socket transport does, and in the order of the names, which must be that of the rails.
///
/// Unlike NCCL it keeps a NIC that is down, so that the others keep their places and it can be taken back. A machine also
/// has idle bridges and unused ports, so the less the filter says of one, the more it must look like a rail.
fn choose(filter: Option<String>, mut candidates: Vec<Candidate>) -> Vec<String> {
    candidates.sort_by(|a, b| a.name.cmp(&b.name));
    let (is_given, is_up) = (filter.is_some(), |it: &Candidate| it.has_address && it.has_carrier);
    let matching = |filter: &str| {
        let (is_excluded, filter) =
            filter.strip_prefix('^').map_or((false, filter), |it| (true, it));
        let (is_exact, list) = filter.strip_prefix('=').map_or((false, filter), |it| (true, it));
        let is_listed = |name: &str| {
            list.split_terminator(',')
                .any(|it| if is_exact { name == it } else { name.starts_with(it) })
        };
        let is_rail = |it: &&Candidate| match (it.has_address, it.has_carrier) {
            (true, true) => true,
            (true, false) => !is_excluded || it.is_hardware,
            (false, false) => !is_excluded && is_given,
            (false, true) => list.split(',').any(|name| name == it.name),
        };
        let rails =
            candidates.iter().filter(|it| is_listed(&it.name) != is_excluded).filter(is_rail);
        rails.clone().any(is_up).then(|| rails.map(|it| it.name.clone()).collect())
    };
    let filters =
        filter.as_deref().map_or(vec!["ib", "^docker,lo,virbr", "docker", "lo"], |it| vec![it]);
    filters.into_iter().find_map(matching).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::{Candidate, Plugin, Settings};

    #[test]
    fn a_peer_that_is_late_to_connect_is_no_failure() {
        let (interfaces, deadline) = (vec!["lo".into()], Duration::from_millis(10));
        let plugin =
            Plugin::with(Settings { interfaces, deadline, ..Settings::new(0, 1) }).unwrap();
        let (mut listener, _) = plugin.listen().unwrap();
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
            (Plugin::with(settings).unwrap(), peer.unwrap().listen().unwrap());
        assert!(
            [0, 1].iter().all(|&context| plugin.connect(context, &handle, 0).unwrap().is_none())
        );
        let owners = || Vec::from_iter(plugin.connecting.lock().keys().map(|it| it.0));
        assert_eq!(owners(), [0, 1]);
        plugin.close_abandoned(Instant::now() + 2 * plugin.deadline);
        assert_eq!(owners(), [1]);
    }

    /// After a name, `!` says that it has no carrier, and `?` that it has no address.
    fn choose(filter: Option<&str>, names: &str) -> String {
        let candidate = |it: &str| Candidate {
            name: it.trim_end_matches(['!', '?']).into(),
            has_address: !it.contains('?'),
            has_carrier: !it.contains('!'),
            is_hardware: it.starts_with("eth") || it.starts_with("ib"),
        };
        super::choose(filter.map(Into::into), names.split(' ').map(candidate).collect()).join(" ")
    }

    #[test]
    fn a_nic_that_is_down_keeps_its_place() {
        assert_eq!(choose(Some("eth"), "eth0! eth1!? eth2 eth3?"), "eth0 eth1 eth2");
        assert_eq!(choose(Some("eth2,eth3"), "eth0! eth2 eth3?"), "eth2 eth3");
        assert_eq!(choose(None, "br0! eth0! eth1 eth2!? veth0?"), "eth0 eth1");
        assert_eq!(choose(None, "eth0 ib0! ib1 ib2!?"), "ib0 ib1");
        assert_eq!(choose(Some("eth"), "eth0! lo"), "");
    }

    #[test]
    fn chooses_interfaces_as_nccl_does() {
        assert_eq!(choose(None, "lo eth1 docker0 eth0"), "eth0 eth1");
        assert_eq!(choose(None, "lo eth0 ib0"), "ib0");
        assert_eq!(choose(None, "lo"), "lo");
        assert_eq!(choose(Some("eth1,ib"), "eth0 eth1 eth10 ib0"), "eth1 eth10 ib0");
        assert_eq!(choose(Some("=eth1"), "eth0 eth1 eth10"), "eth1");
        assert_eq!(choose(Some("^=eth1,lo"), "lo eth1 eth10"), "eth10");
        assert_eq!(choose(Some("x"), "lo"), "");
    }
}
