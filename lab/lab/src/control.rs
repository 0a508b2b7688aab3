//! How `graywire fault` finds a running fabric and talks to it.
//!
//! Every agent listens on an abstract Unix socket, which leaves no file behind and which the kernel
//! lists. Each end has the kernel vouch that the other belongs to the same user. The agent passes a
//! request on to the coordinator under the job's key, so any machine will do.

use std::collections::BTreeMap;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::mpsc;
use std::time::Duration;

use graywire::control::local::{connect_to_own, is_in_this_directory, is_same_user, names_after};
use nix::unistd::geteuid;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::channel::{Reader, Writer};

/// Tells launched commands, and whatever they run, which job is theirs.
pub const JOB_VARIABLE: &str = "GRAYWIRE_JOB";
const PATIENCE: Duration = Duration::from_secs(30);

/// What an operator may ask of a running fabric.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Applies an event, or with the kind `clear` ends those on the target.
    Fault {
        /// As in a scenario.
        target: String,
        /// As in a scenario, or `clear`.
        kind: String,
        /// The event's other keys, each as `key=value`.
        keys: Vec<String>,
    },
}

/// What was done, or what was wrong with the request.
pub type Answer = Result<String, String>;

fn prefix() -> String {
    format!("graywire-lab/{}/", geteuid())
}

/// An agent's endpoint. It closes when dropped.
pub(crate) struct Endpoint(UnixListener);

impl Endpoint {
    /// `handle` must see to it that each request is answered.
    pub fn listen(
        job: &str,
        handle: impl Fn(Request, mpsc::Sender<Answer>) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let name = format!("{}{job}/{}", prefix(), std::process::id());
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
        let endpoint = Self(listener.try_clone()?);
        std::thread::spawn(move || {
            for stream in listener.incoming().map_while(Result::ok).filter(is_same_user) {
                let handle = handle.clone();
                std::thread::spawn(move || answer(stream, handle));
            }
        });
        Ok(endpoint)
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        stop_accepting(&self.0);
    }
}

/// Wakes the thread that is blocked in `accept` on this listener, with an error.
pub(crate) fn stop_accepting(listener: &impl std::os::fd::AsRawFd) {
    let _ = nix::sys::socket::shutdown(listener.as_raw_fd(), nix::sys::socket::Shutdown::Both);
}

fn answer(stream: UnixStream, handle: impl Fn(Request, mpsc::Sender<Answer>)) -> io::Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    let (reply, answer) = mpsc::channel();
    handle(Reader::new(stream.try_clone()?).receive()?, reply);
    Writer::new(stream).send(answer.recv_timeout(PATIENCE).map_err(io::Error::other)?)
}

/// Sends `request` to one of this user's fabrics on this machine.
///
/// `job` is a job's name or its launcher's process id. Without it `GRAYWIRE_JOB` decides; or else
/// there must be only one job, or only one that was started in the current directory.
pub fn ask(job: Option<&str>, request: Request) -> Result<String, Error> {
    let job = job.map(str::to_owned).or(std::env::var(JOB_VARIABLE).ok());
    let name = choose(job.as_deref())?;
    let stream = connect_to_own(&name)?;
    Writer::new(stream.try_clone()?).send(request)?;
    let answer: io::Result<Answer> = Reader::new(stream).receive();
    let answer = answer.map_err(|_| Error::Broken("the fabric did not answer".into()))?;
    answer.map_err(Error::Input)
}

fn choose(wanted: Option<&str>) -> Result<String, Error> {
    let prefix = prefix();
    let names = names_after(&prefix)?;
    let mut jobs: BTreeMap<&str, &str> = names
        .iter()
        .filter_map(|name| name.split_once('/'))
        .filter(|&(job, pid)| wanted.is_none_or(|wanted| wanted == job || wanted == pid))
        .collect();
    if jobs.values().any(is_in_this_directory) {
        jobs.retain(|_, pid| is_in_this_directory(pid));
    }
    match Vec::from_iter(jobs).as_slice() {
        [(job, pid)] => Ok(format!("{prefix}{job}/{pid}")),
        [] => Err(Error::Input(
            "found no such fabric; start one with `graywire run` or `graywire launch`".into(),
        )),
        several => {
            let listed = several.iter().map(|(job, pid)| format!("{job} (process {pid})"));
            let listed = listed.collect::<Vec<_>>().join(", ");
            Err(Error::Input(format!("several fabrics are running; pick one with --job: {listed}")))
        }
    }
}
