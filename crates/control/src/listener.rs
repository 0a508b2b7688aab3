//! How an operator finds this machine's ranks. A listener is an abstract Unix socket, which leaves no file
//! behind and which the kernel lists. Its name says where its process listens, even while that is stopped. To
//! whoever the kernel vouches for as the same user, it hands the job's key, the store's address and any credentials for it.

use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixListener, UnixStream};
use std::time::Duration;

use graywire_os::host::digest;
use graywire_os::local::{connect_to_own, is_same_user, names_after};
use graywire_store::{Access, Credentials};
use graywire_wire::{Key, Rank};
use nix::sys::socket::{self};
use nix::unistd::geteuid;

const SPARE: &str = "SPARE";
const MAX_SOCKET_NAME_BYTES: usize = 107;
/// So that all the rest fits in that.
const MAX_NAME_LETTERS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ControlListener {
    pub job: String,
    /// Tells apart jobs of one name, such as the steps of a Slurm job.
    pub mark: u16,
    pub pid: u32,
    /// `None` for a monitor of switches.
    pub rank: Option<Rank>,
    pub address: SocketAddr,
    /// The [`launch_mark`] of a rank that is known to have a launch.
    pub launch: Option<u16>,
    /// The [`store_mark`] of its store, which tells apart jobs that were given one key and launch.
    pub store: Option<u16>,
    /// Random, so that no other user can take the socket's name first.
    pub salt: String,
}

/// Tells a job from all others on a machine: its name, and the marks of its key, launch and store.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobId {
    /// What `--job` calls it.
    pub name: String,
    pub(crate) mark: u16,
    pub(crate) launch: Option<u16>,
    pub(crate) store: Option<u16>,
}

impl JobId {
    /// All but its store.
    pub(crate) fn launch_id(&self) -> (&str, u16, Option<u16>) {
        (&self.name, self.mark, self.launch)
    }
}

/// What a job is called: by its launcher's name for it, or else by its key.
pub fn job_name(given: Option<&str>, key: Key) -> String {
    given.map_or_else(|| format!("{:08x}", key.tag("job name", &[]) as u32), listed_name)
}

/// Tells apart the launches of one key.
pub fn launch_mark(key: Key, launch: &str) -> u16 {
    key.tag("launch mark", &[launch.as_bytes()]) as u16
}

/// Stands for the address in a [description](describe_store) of a store, as it is spelt there.
pub fn store_mark(key: Key, store: &str) -> u16 {
    key.tag("store mark", &[store.split('\0').next().unwrap_or_default().as_bytes()]) as u16
}

/// A name that is not short and plain is replaced by its digest.
pub fn listed_name(name: &str) -> String {
    let is_letter = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
    match (1..=MAX_NAME_LETTERS).contains(&name.len()) && name.chars().all(is_letter) {
        true => name.into(),
        false => format!("{:08x}", digest(name.as_bytes()) as u32),
    }
}

fn prefix() -> String {
    format!("gw-job/{}/", geteuid())
}

impl ControlListener {
    /// This user's listeners on this machine.
    pub fn all() -> io::Result<Vec<Self>> {
        let parse = |name: &String| {
            let mut fields = name.split('/');
            let last = fields.next_back()?;
            let (launch, salt) = last.split_once('.').unwrap_or(("", last));
            let (store, salt) = salt.split_once('.').unwrap_or(("", salt));
            Some(Self {
                job: fields.next()?.into(),
                mark: fields.next()?.parse().ok()?,
                pid: fields.next()?.parse().ok()?,
                rank: fields.next()?.parse().ok(),
                address: fields.next()?.parse().ok()?,
                launch: u16::from_str_radix(launch, 16).ok(),
                store: u16::from_str_radix(store, 16).ok(),
                salt: salt.into(),
            })
        };
        let mut listeners: Vec<_> = names_after(&prefix())?.iter().filter_map(parse).collect();
        listeners.sort();
        Ok(listeners)
    }

    pub fn job_id(&self) -> JobId {
        JobId { name: self.job.clone(), mark: self.mark, launch: self.launch, store: self.store }
    }

    fn name(&self) -> String {
        let Self { job, mark, pid, address, salt, .. } = self;
        let rank = self.rank.map_or("-".into(), |rank| rank.to_string());
        let [launch, store] =
            [self.launch, self.store].map(|it| it.map_or(String::new(), |it| format!("{it:x}.")));
        let name = format!("{}{job}/{mark}/{pid}/{rank}/{address}/{launch}{store}{salt}", prefix());
        name.chars().take(MAX_SOCKET_NAME_BYTES).collect()
    }

    pub fn listen(&self) -> io::Result<UnixListener> {
        let listener =
            UnixListener::bind_addr(&unix::SocketAddr::from_abstract_name(self.name())?)?;
        listener.set_nonblocking(true)?;
        Ok(listener)
    }

    /// Never blocks: the welcome is far smaller than a socket's buffer.
    pub fn admit(listener: &UnixListener, key: Key, store: &str) -> io::Result<()> {
        let (stream, _) = listener.accept()?;
        if is_same_user(&stream) {
            let welcome = [&key.0[..], store.as_bytes()].concat();
            let _ = socket::send(stream.as_raw_fd(), &welcome, socket::MsgFlags::MSG_NOSIGNAL);
        }
        Ok(())
    }

    /// Never blocks, even if the process has been stopped for long and its queue is full.
    pub fn connect(&self) -> io::Result<UnixStream> {
        connect_to_own(&self.name())
    }
}

/// What a welcome says of the store: its address, and then its spare one and its credentials, as
/// variables that each follow a NUL.
pub fn describe_store(address: &str, access: Access) -> String {
    let Access { mut credentials, spare_address, .. } = access;
    let address = spare_address.map_or(address.into(), |it| format!("{address}\0{SPARE}={it}"));
    if credentials == Credentials::default() {
        return address;
    }
    let Credentials { ca, cert, key, .. } = &mut credentials;
    // The operator may be in another directory.
    for path in [ca, cert, key].into_iter().flatten() {
        *path = std::path::absolute(&path).unwrap_or(path.clone());
    }
    credentials.to_env().fold(address, |text, (name, value)| format!("{text}\0{name}={value}"))
}

/// The stores of this machine's ranks that have this `key`. Each is given `patience` to answer.
pub fn stores_here(key: Key, patience: impl Fn() -> Duration) -> impl Iterator<Item = String> {
    let welcome = move |it: ControlListener| welcome(&it.connect().ok()?, patience());
    let welcomes = ControlListener::all().into_iter().flatten().filter_map(welcome);
    welcomes.filter(move |it| it.0.key == key).map(|it| it.1)
}

/// The store's address and what lets one in, from a listener that has been connected to. The operator's own credentials come first.
pub fn welcome(mut stream: &UnixStream, patience: Duration) -> Option<(Access, String)> {
    let mut bytes = [0; 4096];
    stream.set_read_timeout(Some(patience)).ok()?;
    let length = stream.read(&mut bytes).ok()?;
    let (key, store) = bytes[..length].split_first_chunk()?;
    let text = String::from_utf8_lossy(store);
    let given = |name: &str| {
        text.split('\0').find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.into()))
    };
    let mut access = Access { spare_address: given(SPARE), ..Access::new(Key(*key)) };
    if access.credentials == Credentials::default() {
        access.credentials = Credentials::from_lookup(given).unwrap_or_default();
    }
    Some((access, text.split('\0').next()?.into()))
}
