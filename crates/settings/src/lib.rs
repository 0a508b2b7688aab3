//! What a rank must be told, in code or through its environment.
//!
//! `docs/settings.md` lists the variables.

#[doc(hidden)]
pub mod inherited;
mod launcher;
mod likeness;
mod notes;
mod origin;
mod progress;
mod rdma;
mod trial;
mod variables;
mod wrapper;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io::Write;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::os::fd::RawFd;
use std::time::Duration;

use graywire_engine::{CarrierKind, MOST_WORKERS, Network, Policy};
use graywire_os::Error;
use graywire_os::error::During;
use graywire_os::tuning::LEAST_MTU;
use graywire_store::Credentials;
use graywire_sum::SumMode;
use graywire_wire::{Key, MAX_RANKS, Rank};
use serde::{Deserialize, Serialize};
use serde_json::Value;

#[doc(hidden)]
pub use launcher::{ATTEMPT, MEETING, PART, PROGRAM, has_word, without_word};
use launcher::{Placement, qualify};
#[doc(hidden)]
pub use origin::{Caller, Command, Origin, Threads, set_command};
#[doc(hidden)]
pub use progress::Progress;
pub use rdma::RdmaSettings;
pub use trial::is_first_child_with_a_job;
use variables::Variables;
#[doc(hidden)]
pub use wrapper::{Runs, Wrapper};

const STORE_PORT: &str = "GRAYWIRE_STORE_PORT";
const JOB_NAMES: [&str; 3] = ["GRAYWIRE_JOB", "SLURM_JOB_ID", "PMIX_NAMESPACE"];
/// A key of fewer characters, or of fewer different ones, can be guessed from one recorded frame.
const KEY_CHARACTERS: usize = 16;
const KEY_DIFFERENT_CHARACTERS: usize = 5;

const NO_LAUNCH: &str = "nothing identifies this start of the job, so its ranks could be summed \
    with another's; give all of them, and their replacements, one GRAYWIRE_LAUNCH that is new for \
    each start, such as that of `openssl rand -hex 8`. srun and mpirun need none. Nor does \
    torchrun, except for a program that is not Python's on several nodes, which needs either that \
    and a static rendezvous with --max-restarts=0, or TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1";

/// Everything that one rank needs in order to join its job.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// This process's rank.
    pub rank: Rank,
    /// How many ranks the job has.
    pub size: u32,
    /// This rank's number within its machine, which picks its interface.
    pub local_rank: Option<u32>,
    /// Rank 0's host.
    pub master: String,
    /// The launcher's port on the master. The embedded store of a job that spans machines listens on the
    /// next, or on this one if another program has that.
    pub master_port: u16,
    /// The port of that store, in place of those two.
    pub store_port: Option<u16>,
    /// What an operator calls the job. It may be the same for many starts.
    pub job: Option<String>,
    /// The identity of this start of the job: the same on all its ranks and their replacements, and on
    /// no other process. Processes that differ in it never meet. A job of several ranks must have one.
    pub launch: Option<String>,
    /// What was found out about this process's program, if a launcher started it.
    #[doc(hidden)]
    pub origin: Option<Origin>,
    #[doc(hidden)]
    pub caller: Option<Caller>,
    /// Added to the `launch`, by a launcher that counts its restarts of all ranks.
    pub attempt: Option<String>,
    /// The job's secret. A job on one machine makes its own if it has none.
    pub key: Option<Key>,
    /// The store's address. Without one, the ranks on the master start an embedded store.
    pub store: Option<String>,
    /// What etcd asks of its clients. By default the process's environment says.
    pub etcd: Option<Credentials>,
    /// Interface names or addresses, indexed by local rank. If empty, the route to the master decides.
    pub interfaces: Vec<String>,
    /// Ranks with the same name share memory. By default, those of one machine and network namespace.
    pub server: Option<String>,
    /// The largest packet to send in direct mode, if less than the interface's.
    pub mtu: Option<usize>,
    /// How many threads share a large collective, the engine's own included: 1 to 16, where each
    /// rank has all its server's interfaces.
    ///
    /// The job has the least that any rank gives. By default that is the
    /// rank's share of its cores, up to 8, but 1 on the loopback interface or with a range of
    /// `ports`. If no rank gives any, a server with fewer ranks than others may use more for each.
    /// Links of under about 3 Gbit/s are left to one thread.
    pub workers: Option<usize>,
    /// The ports on which a rank may listen in direct mode. By default the kernel chooses.
    pub ports: Option<RangeInclusive<u16>>,
    /// The libfabric provider that carries direct mode's frames, such as `tcp`. By default UDP does.
    ///
    /// It gains a way through a network that blocks UDP. It is off because it is slower, and hides losses from the
    /// hosts' detector: `tcp` took 1.11 to 1.53 times as long as UDP, and signing has since more than halved its
    /// rate. Turn it on where UDP is blocked. See `journal/libfabric.md`, and
    /// S13 in `journal/bugs`.
    pub libfabric: Option<String>,
    /// How packets are marked, and how much memory RDMA NICs are given. The policy chooses the carrier.
    pub rdma: RdmaSettings,
    /// How much of its GPU's memory a rank takes in order to sum CUDA tensors there: twice the
    /// tensors of its open all-reduces and of the one before. With 0, the processor sums them.
    ///
    /// It gains PCIe's time and the processor's: among 2 servers of 8 ranks, 0.21 of a tensor
    /// crosses each way, in place of all. It is off because it weakens two promises: a GPU that
    /// sticks can hold its rank past the deadline, and one that fails after the commit raises on
    /// that rank alone. Turn it on if you can bear both, and `scripts/test-gpu` shows it right and
    /// faster on your GPUs. See `journal/gpu-sums.md`.
    pub gpu_mib: u32,
    /// How long a call may take.
    pub deadline: Duration,
    /// How long to wait for the other ranks, at the start and in recovery.
    pub join_timeout: Duration,
    /// How floats are added.
    pub sum: SumMode,
    /// The choices that all ranks make alike. With no switches to ask, hosts do the detecting.
    pub policy: Policy,
    /// Whether payload may go by RDMA with only the NIC's checksum, and TCP unsigned. Frames have a keyed tag in any
    /// case, but on the emulated fabric, where the policy alone decides.
    ///
    /// It spares RDMA's payload a pass at each end. It is off because anyone on the path could then change a sum. Turn it
    /// on only where the processor is the limit and no stranger can reach the network. See `journal/bugs/KN10-crc32c-alone.md`.
    pub trusts_network: bool,
    /// The launcher's word that every process that has held this rank has ended, though nobody may have seen it.
    ///
    /// It lets replacements join after most of a job was lost unseen, where they would otherwise time out. That is
    /// no gain in speed, and nothing was measured. It is off because, if it is untrue, the old processes and the new
    /// may both go on as the job. Turn it on for replacements once the old processes are known to have been stopped.
    /// See `journal/bugs/X2405-a-majority-goes-on-beside-its-replacements.md`.
    pub predecessors_stopped: bool,
    /// The program's word that after an error it repeats or skips only the calls that failed, so
    /// that subgroups and messages need no resync.
    pub retry_in_place: bool,
    /// Where this rank plugs into the emulated fabric. `None` is direct mode.
    pub fabric: Option<Attachment>,
}

/// A rank's place on the emulated fabric.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The fabric and its links.
    pub network: Network,
    /// Where all this rank's datagrams go.
    pub leaf: SocketAddr,
    /// The leaf's port that they enter by.
    pub port: u32,
    /// Where the leaf sends to.
    pub socket: Socket,
}

/// A rank's UDP socket on the emulated fabric.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Socket {
    /// The rank binds this address.
    Bind(SocketAddr),
    /// The launcher bound it, and left it open under this number. The rank uses a duplicate.
    Inherited(RawFd),
}

impl Settings {
    /// The defaults, for a job on one machine.
    pub fn new(rank: Rank, size: u32) -> Self {
        Self {
            rank,
            size,
            local_rank: None,
            master: "127.0.0.1".into(),
            master_port: 29_500,
            store_port: None,
            job: None,
            launch: None,
            origin: None,
            caller: None,
            attempt: None,
            key: None,
            store: None,
            etcd: None,
            interfaces: Vec::new(),
            server: None,
            mtu: None,
            workers: None,
            ports: None,
            libfabric: None,
            rdma: RdmaSettings::default(),
            gpu_mib: 0,
            deadline: Duration::from_secs(300),
            join_timeout: Duration::from_secs(600),
            sum: SumMode::default(),
            policy: Policy::default(),
            trusts_network: false,
            predecessors_stopped: false,
            retry_in_place: false,
            fabric: None,
        }
    }

    /// Reads the launcher's variables.
    pub fn from_env() -> Result<Self, Error> {
        let text = |(name, value): (OsString, OsString)| {
            name.into_string().ok().zip(value.into_string().ok())
        };
        Self::from_variables(&std::env::vars_os().filter_map(text).collect())
    }

    /// Reads these variables. It refuses a misspelt name, and rank 0 warns of any other that is unknown.
    pub fn from_variables(variables: &BTreeMap<String, String>) -> Result<Self, Error> {
        let lookup = |name: &str| variables.get(name).cloned();
        let env = Variables::new(&lookup).without(inherited::stale(lookup));
        let settings = Self::read(&env)?;
        // Kubernetes gives each service's address in NAME_PORT.
        let is_service =
            |it: &str| ["tcp://", "udp://", "sctp://"].iter().any(|kind| it.starts_with(kind));
        let set = variables.iter().filter(|(_, value)| !value.is_empty() && !is_service(value));
        for warning in env.check_names(set.map(|(name, _)| name.as_str()))? {
            if settings.rank == 0 {
                let _ = writeln!(std::io::stderr(), "graywire: {warning}");
            }
        }
        Ok(settings)
    }

    /// Reads the variables from `lookup`, which lets a caller override or supply some.
    pub fn from_lookup(lookup: impl Fn(&str) -> Option<String>) -> Result<Self, Error> {
        Self::read(&Variables::new(&lookup).without(inherited::stale(&lookup)))
    }

    fn read(env: &Variables<'_>) -> Result<Self, Error> {
        env.get::<LogStyle>("GRAYWIRE_LOG")?;
        let Placement { seat, local_rank, is_spread, launch, origin } = env.placement()?;
        let base = Self::new(seat.rank, seat.size);
        let interfaces = env.text("GRAYWIRE_INTERFACES").unwrap_or_default();
        let policy = env.policy()?;
        let settings = Self {
            local_rank,
            master: env.master(is_spread)?.unwrap_or(base.master),
            job: JOB_NAMES.iter().find_map(|name| env.text(name)),
            launch,
            origin,
            attempt: env.text("GRAYWIRE_ATTEMPT"),
            master_port: env.get("MASTER_PORT")?.unwrap_or(base.master_port),
            store_port: env.get(STORE_PORT)?,
            key: env.text("GRAYWIRE_KEY").map(|text| read_key(&text)).transpose()?,
            store: env.text("GRAYWIRE_STORE"),
            etcd: Credentials::from_lookup(|name| env.raw(name)),
            interfaces: interfaces.split_terminator(',').map(|name| name.trim().into()).collect(),
            server: env.text("GRAYWIRE_SERVER"),
            mtu: env.get("GRAYWIRE_MTU")?,
            workers: env.get("GRAYWIRE_WORKERS")?,
            ports: env.ports("GRAYWIRE_PORTS")?,
            libfabric: env.text("GRAYWIRE_LIBFABRIC"),
            deadline: env.seconds("GRAYWIRE_DEADLINE")?.unwrap_or(base.deadline),
            join_timeout: env.seconds("GRAYWIRE_JOIN_TIMEOUT")?.unwrap_or(base.join_timeout),
            sum: env.get("GRAYWIRE_SUM")?.unwrap_or(base.sum),
            rdma: RdmaSettings::read(env, policy.carrier)?,
            gpu_mib: env.get("GRAYWIRE_GPU_MIB")?.unwrap_or(base.gpu_mib),
            policy,
            trusts_network: env.get("GRAYWIRE_AUTHENTICATE_DATA")? == Some(false),
            predecessors_stopped: env.get("GRAYWIRE_PREDECESSORS_STOPPED")? == Some(true),
            retry_in_place: env.get("GRAYWIRE_RETRY_IN_PLACE")? == Some(true),
            fabric: env.get("GRAYWIRE_FABRIC")?,
            ..base
        };
        settings.check().map(|()| settings)
    }

    /// The variables from which [`from_env`](Self::from_env) makes these settings again.
    pub fn to_env(&self) -> Vec<(String, String)> {
        let policy = self.policy;
        let interfaces = Some(self.interfaces.join(",")).filter(|list| !list.is_empty());
        let is_chosen = policy.authenticate_data || self.trusts_network;
        let variables = [
            ("RANK", show(self.rank)),
            ("WORLD_SIZE", show(self.size)),
            ("LOCAL_RANK", show(self.local_rank)),
            ("MASTER_ADDR", show(&self.master)),
            ("MASTER_PORT", show(self.master_port)),
            (STORE_PORT, show(self.store_port)),
            ("GRAYWIRE_JOB", show(&self.job)),
            ("GRAYWIRE_LAUNCH", show(&self.launch)),
            ("GRAYWIRE_ATTEMPT", show(&self.attempt)),
            ("GRAYWIRE_KEY", self.key.map(|key| hex::encode(key.0))),
            ("GRAYWIRE_STORE", show(&self.store)),
            ("GRAYWIRE_INTERFACES", interfaces),
            ("GRAYWIRE_SERVER", show(&self.server)),
            ("GRAYWIRE_MTU", show(self.mtu)),
            ("GRAYWIRE_WORKERS", show(self.workers)),
            (
                "GRAYWIRE_PORTS",
                self.ports.as_ref().map(|it| format!("{}-{}", it.start(), it.end())),
            ),
            ("GRAYWIRE_LIBFABRIC", show(&self.libfabric)),
            ("GRAYWIRE_DEADLINE", show(self.deadline.as_secs_f64())),
            ("GRAYWIRE_JOIN_TIMEOUT", show(self.join_timeout.as_secs_f64())),
            ("GRAYWIRE_SUM", show(self.sum)),
            ("GRAYWIRE_GPU_MIB", show(self.gpu_mib)),
            ("GRAYWIRE_SCHEDULE", show(policy.schedule)),
            ("GRAYWIRE_STRIPING", show(policy.striping)),
            ("GRAYWIRE_TRANSPORT", show(policy.transport)),
            ("GRAYWIRE_DETECTION", show(policy.detection)),
            ("GRAYWIRE_WATCH_IDLE_LINKS", show(policy.watch_idle_links)),
            ("GRAYWIRE_CARRIER", show(policy.carrier)),
            ("GRAYWIRE_DETOUR", show(policy.detour)),
            ("GRAYWIRE_AUTHENTICATE_DATA", show(is_chosen.then_some(policy.authenticate_data))),
            ("GRAYWIRE_PREDECESSORS_STOPPED", show(self.predecessors_stopped.then_some(true))),
            ("GRAYWIRE_RETRY_IN_PLACE", show(self.retry_in_place.then_some(true))),
            ("GRAYWIRE_FABRIC", show(self.fabric)),
        ];
        let set = variables.into_iter().filter_map(|(name, value)| Some((name.into(), value?)));
        set.chain(self.rdma.to_env())
            .chain(self.etcd.iter().flat_map(Credentials::to_env))
            .collect()
    }

    /// The whole identity of this start, which a replacement must be given as its `launch`.
    pub fn identity(&self) -> Result<String, Error> {
        // A plus would end its word.
        let attempt = self.attempt.as_ref().map(|it| it.replace('+', "%2B"));
        let problem = match (self.launch.clone(), attempt.as_deref()) {
            (_, Some(word @ ("latest" | "next"))) => format!(
                "GRAYWIRE_ATTEMPT={word} could join another start's ranks; unset it, and give a \
                 replacement the GRAYWIRE_LAUNCH of its job"
            ),
            (Some(launch), attempt) if qualify(launch.clone(), ATTEMPT, attempt) == launch => {
                return Ok(launch);
            }
            // A replacement that was given a whole launch has gone on to its program's next attempt.
            (Some(launch), attempt) => {
                // The name also takes the place of what was inferred of the program.
                let launch = [ATTEMPT, PART, PROGRAM]
                    .iter()
                    .fold(launch, |it, kind| without_word(&it, kind));
                return Ok(qualify(launch, ATTEMPT, attempt));
            }
            (None, _) if self.size == 1 => return Ok(hex::encode(&fresh_key()?.0[..8])),
            (None, _) => NO_LAUNCH.into(),
        };
        Err(Error::Settings(problem))
    }

    /// The policy of a rank whose payload is, or is not, within a stranger's reach.
    pub fn policy_for(&self, is_exposed: bool) -> Policy {
        let is_needed = is_exposed && !self.trusts_network;
        Policy { authenticate_data: self.policy.authenticate_data || is_needed, ..self.policy }
    }

    #[doc(hidden)]
    pub fn check(&self) -> Result<(), Error> {
        let (rank, size) = (self.rank, self.size);
        let fits = |attachment: Attachment| {
            attachment.network.fabric.is_some_and(|fabric| {
                fabric.servers.checked_mul(fabric.nics) == Some(size) && fabric.servers_per_leaf > 0
            })
        };
        let problem = if !(1..=MAX_RANKS).contains(&size) {
            format!("a job has 1 to {MAX_RANKS} ranks, not {size}")
        } else if rank >= size {
            format!("there is no rank {rank} in a job of {size}")
        } else if !self.fabric.is_none_or(fits) {
            format!("the fabric must have one NIC for each of the {size} ranks")
        } else if self.store_port == Some(0) {
            format!("{STORE_PORT} must be a port from 1 to 65535")
        } else if self.mtu.is_some_and(|mtu| mtu < LEAST_MTU) {
            format!("the MTU must be at least {LEAST_MTU}")
        } else if self.libfabric.as_ref().is_some_and(|it| it.to_lowercase().contains("verbs")) {
            "libfabric's verbs provider crashes at exit: unset GRAYWIRE_LIBFABRIC, and set \
             GRAYWIRE_CARRIER=verbs"
                .into()
        } else if self.policy.carrier == CarrierKind::Verbs
            && (self.libfabric.is_some() || self.fabric.is_some())
        {
            "GRAYWIRE_CARRIER=verbs cannot be used with libfabric or the emulated fabric".into()
        } else if self.policy.carrier == CarrierKind::Verbs && self.gpu_mib > 0 {
            "GRAYWIRE_CARRIER=verbs cannot be used with GRAYWIRE_GPU_MIB".into()
        } else if let Some(problem) = self.rdma.problem() {
            problem
        } else if self.workers.is_some_and(|it| !(1..=1 + MOST_WORKERS).contains(&it)) {
            format!("GRAYWIRE_WORKERS must be from 1 to {}", 1 + MOST_WORKERS)
        } else {
            return Ok(());
        };
        Err(Error::Settings(problem))
    }
}

/// A key for a new job, from the operating system's randomness.
pub fn fresh_key() -> Result<Key, Error> {
    use std::io::Read;
    let mut key = Key([0; 16]);
    let mut source = std::fs::File::open("/dev/urandom").during("making a key")?;
    source.read_exact(&mut key.0).during("making a key")?;
    Ok(key)
}

/// Like [`derive_key`], for a secret that a person has chosen, which is refused if it is plainly weak.
/// What a file adds around it, such as a final newline, is no part of it.
pub fn read_key(text: &str) -> Result<Key, Error> {
    let text = text.trim_start_matches('\u{feff}').trim();
    let is_whole_key = hex::decode(text).is_ok_and(|bytes| bytes.len() == size_of::<Key>());
    let different: BTreeSet<char> = text.chars().collect();
    let is_long = text.chars().count() >= KEY_CHARACTERS;
    if is_whole_key || is_long && different.len() >= KEY_DIFFERENT_CHARACTERS {
        return Ok(derive_key(text));
    }
    Err(Error::Settings(format!(
        "GRAYWIRE_KEY is too easy to guess: it must have at least {KEY_CHARACTERS} random \
         characters, such as those of `openssl rand -hex 16`"
    )))
}

/// The key that `text` stands for: itself if it is 32 hexadecimal digits, and otherwise its hash.
pub fn derive_key(text: &str) -> Key {
    let mut key = Key([0; 16]);
    if hex::decode_to_slice(text, &mut key.0).is_err() {
        key.0.copy_from_slice(&blake3::derive_key("graywire job key", text.as_bytes())[..16]);
    }
    key
}

/// A value as JSON, except that a string goes bare and an absent value not at all.
fn show(value: impl Serialize) -> Option<String> {
    match serde_json::to_value(value).ok()? {
        Value::Null => None,
        Value::String(text) => Some(text),
        other => Some(other.to_string()),
    }
}

/// What `GRAYWIRE_LOG` may be. The log reads it for itself.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum LogStyle {
    Text,
    Json,
    Off,
}

impl Variables<'_> {
    /// `None` if the launcher says that the whole job is here, so that it stays on loopback,
    /// unless its store has been given a port.
    fn master(&self, is_spread: Option<bool>) -> Result<Option<String>, Error> {
        // An IPv6 address may be in brackets.
        let master = self.text("MASTER_ADDR").map(|it| it.trim_matches(['[', ']']).into());
        if is_spread == Some(true) && master.is_none() && self.text("GRAYWIRE_STORE").is_none() {
            return Err(Error::Settings("a job that spans machines needs MASTER_ADDR".into()));
        }
        Ok(master.filter(|_| is_spread != Some(false) || self.text(STORE_PORT).is_some()))
    }

    fn policy(&self) -> Result<Policy, Error> {
        let base = Policy::default();
        Ok(Policy {
            schedule: self.get("GRAYWIRE_SCHEDULE")?.unwrap_or(base.schedule),
            striping: self.get("GRAYWIRE_STRIPING")?.unwrap_or(base.striping),
            transport: self.get("GRAYWIRE_TRANSPORT")?.unwrap_or(base.transport),
            detection: self.get("GRAYWIRE_DETECTION")?.unwrap_or(base.detection),
            watch_idle_links: self
                .get("GRAYWIRE_WATCH_IDLE_LINKS")?
                .unwrap_or(base.watch_idle_links),
            carrier: self.get("GRAYWIRE_CARRIER")?.unwrap_or(base.carrier),
            detour: self.get("GRAYWIRE_DETOUR")?.unwrap_or(base.detour),
            authenticate_data: self
                .get("GRAYWIRE_AUTHENTICATE_DATA")?
                .unwrap_or(base.authenticate_data),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(pairs: &[(&str, &str)]) -> Result<Settings, Error> {
        let find = |name: &str| pairs.iter().find(|pair| pair.0 == name);
        Settings::from_lookup(|name| find(name).map(|pair| pair.1.into()))
    }

    #[test]
    fn survives_the_environment() {
        let settings = Settings {
            key: Some(Key([7; 16])),
            interfaces: vec!["eth0".into(), "10.0.0.1".into()],
            server: Some("12".into()),
            attempt: Some("second".into()),
            etcd: Some(Credentials { user: Some("me:secret".into()), ..Credentials::default() }),
            ports: Some(40_000..=40_099),
            deadline: Duration::from_millis(1500),
            sum: SumMode::Ordered,
            policy: Policy { watch_idle_links: false, ..Policy::default() },
            ..Settings::new(3, 8)
        };
        let env = settings.to_env();
        let pairs: Vec<_> = env.iter().map(|(name, value)| (&name[..], &value[..])).collect();
        assert_eq!(read(&pairs), Ok(settings));
    }

    fn with(name: &str, value: &str) -> Result<Settings, String> {
        let pairs = [("RANK", "1"), ("WORLD_SIZE", "2"), (name, value)];
        let variables = pairs.map(|(name, value)| (name.into(), value.into())).into();
        Settings::from_variables(&variables).map_err(|error| error.to_string())
    }

    #[test]
    fn accepts_the_usual_ways_to_write_a_time_and_a_switch() {
        for (text, ms) in
            [("30", 30_000), (".5", 500), ("30s", 30_000), ("1.5s", 1500), ("2m", 120_000)]
        {
            assert_eq!(with("GRAYWIRE_DEADLINE", text).unwrap().deadline.as_millis(), ms);
        }
        for (text, is_on) in [("1", true), ("0", false), ("True", true), ("off", false)] {
            let policy = with("GRAYWIRE_AUTHENTICATE_DATA", text).unwrap().policy;
            assert_eq!(policy.authenticate_data, is_on);
        }
        assert_eq!(with("GRAYWIRE_SERVICE_HOST", "10.0.0.1"), Ok(Settings::new(1, 2)));
    }

    #[test]
    fn a_key_is_the_same_however_its_file_was_saved() {
        for key in ["000102030405060708090a0b0c0d0e0f", "correct horse battery staple"] {
            for saved in [format!("{key}\n"), format!(" {key} \r\n"), format!("\u{feff}{key}")] {
                assert_eq!(with("GRAYWIRE_KEY", &saved).unwrap().key, Some(derive_key(key)));
            }
        }
    }

    #[test]
    fn a_kubernetes_service_named_graywire_is_no_slip() {
        assert_eq!(with("GRAYWIRE_PORT", "tcp://10.96.0.7:29500"), Ok(Settings::new(1, 2)));
        assert!(with("GRAYWIRE_PORT", "40000-40099").is_err());
    }

    #[test]
    fn the_next_attempt_takes_the_place_of_the_one_in_a_given_launch() {
        let launch = Some("one+attempt=0+part=1".to_string());
        let identity = |it: &str| {
            Settings { launch: launch.clone(), attempt: Some(it.into()), ..Settings::new(0, 2) }
                .identity()
                .ok()
        };
        assert_eq!(
            [identity("0"), identity("+1")],
            [launch.clone(), Some("one+attempt=%2B1".into())]
        );
    }

    #[test]
    fn knows_every_variable_that_is_documented() {
        let env =
            Variables::new(&|name| ["RANK", "WORLD_SIZE"].contains(&name).then(|| "1".into()));
        let _ = Settings::read(&env);
        let quoted = include_str!("../../../docs/settings.md").split('`');
        let is_name = |text: &&str| {
            text.starts_with("GRAYWIRE_") && !text.contains('=') && !text.ends_with('_')
        };
        assert_eq!(env.check_names(quoted.filter(is_name)), Ok(Vec::new()));
    }

    #[test]
    fn says_what_would_be_right() {
        for (name, value, advice) in [
            ("GRAYWIRE_INTERFACE", "eth0", "did you mean GRAYWIRE_INTERFACES?"),
            ("GREYWIRE_DEADLINE", "5", "did you mean GRAYWIRE_DEADLINE?"),
            ("GRAYWIRE_LOG", "debug", "must be one of `text`, `json`, `off`"),
            ("GRAYWIRE_SUM", "1", "must be `exact` or `ordered`"),
            ("GRAYWIRE_MTU", "big", "must be a whole number"),
            ("GRAYWIRE_PORTS", "41000-40000", "such as 40000-40999"),
            ("MASTER_PORT", "70000", "must be a whole number up to 65535"),
            ("GRAYWIRE_DEADLINE", "soon", "such as 30, 30s, 500ms or 5min"),
            ("GRAYWIRE_AUTHENTICATE_DATA", "2", "must be 1 or 0 (or true or false)"),
            ("GRAYWIRE_FABRIC", "1", "as `graywire launch` sets it"),
            ("GRAYWIRE_KEY", "a", "`openssl rand -hex 16`"),
            ("GRAYWIRE_KEY", "abababababababababab", "`openssl rand -hex 16`"),
        ] {
            let error = with(name, value).unwrap_err();
            assert!(error.contains(name) && error.ends_with(advice), "{error}");
        }
    }

    #[test]
    fn names_what_is_wrong() {
        let slurm = [("SLURM_PROCID", "1"), ("SLURM_NTASKS", "2")];
        assert_eq!(read(&slurm), Ok(Settings::new(1, 2)));
        for (name, value) in [("GRAYWIRE_SUM", "fast"), ("GRAYWIRE_DEADLINE", "-1"), ("RANK", "x")]
        {
            let error = read(&[slurm[0], slurm[1], (name, value)]).unwrap_err();
            assert!(error.to_string().contains(name), "{error}");
        }
    }
}
