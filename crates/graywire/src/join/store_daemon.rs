//! The process that serves the store of a job that was given none.
//!
//! Inside a rank the store would stop with that rank, just when the others need it to agree on what
//! happened. So a rank runs `graywire store`, which becomes a daemon. It lasts while the job has a rank on this
//! machine or a client on another. Then it removes the job's [`RuntimeDir`], if it has seen every client go.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant, SystemTime};

use graywire_store::{Census, Error, Options, Server};
use graywire_wire::Key;
use serde::{Deserialize, Serialize};

use super::runtime_dir::{RuntimeDir, is_removed};
use super::{Countdown, build, spawn};
use crate::tuning::{PATIENCE, POLL_INTERVAL};

/// What a store daemon is to do. The key is not in it, but in the job's runtime directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct DaemonArgs {
    pub runtime_dir: RuntimeDir,
    /// Port 0 stands for any.
    pub address: SocketAddr,
    /// This machine's other addresses in the job.
    pub rails: Vec<IpAddr>,
    pub size: u32,
    /// Whether no rank has been on this machine until now. If it has a log, it has been away, and the other
    /// machines take longer to find it again than they would a store that was merely restarted.
    pub is_back: bool,
}

/// Where the store listens, or why it does not.
type Answer = Result<SocketAddr, String>;

impl DaemonArgs {
    /// Starts a store daemon unless the job has one, and returns the store's address.
    pub fn start(&self, countdown: Countdown) -> io::Result<SocketAddr> {
        let job = serde_json::to_string(&(build::OWN, self))?;
        for command in spawn::commands() {
            match spawn::run(&command, &job, countdown.rest())
                .map(|it| serde_json::from_slice::<Answer>(&it))
            {
                Ok(Ok(answer)) => return answer.map_err(io::Error::other),
                Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
                _ => {}
            }
        }
        self.start_here(countdown.rest())?.map_err(io::Error::other)
    }

    /// Serves the store on a thread. Another rank takes over if this one ends, but not if it is paused.
    fn start_here(&self, patience: Duration) -> io::Result<Answer> {
        // Not through `tracing`, which a program without a subscriber would never show.
        let _ = writeln!(
            io::stderr(),
            "graywire: no `graywire` or `graywire-store` command of this build was found, so the job's \
             store runs inside a rank; if that rank is paused past a deadline, others may be fenced"
        );
        let (daemon_args, (reader, writer)) = (self.clone(), io::pipe()?);
        let thread = std::thread::Builder::new().name("graywire-store".into());
        thread.spawn(move || serve(&daemon_args, writer))?;
        Ok(serde_json::from_slice(&spawn::read_line(reader, patience)?)?)
    }
}

/// Turns this process into the store that a rank has asked for with the argument `job`, and returns when
/// the job is over. It forks, so call it before starting any thread.
pub fn serve_store(job: &str) -> io::Result<()> {
    let (build, daemon_args): (String, DaemonArgs) = serde_json::from_str(job)?;
    if build != build::OWN {
        return Err(io::Error::other(format!("the job runs {build}, and this is {}", build::OWN)));
    }
    serve(&daemon_args, spawn::detach()?)
}

/// Closes `answer` as soon as it has given one.
fn serve(daemon_args: &DaemonArgs, mut answer: impl Write) -> io::Result<()> {
    let store_daemon = StoreDaemon::start(daemon_args);
    let said: Answer = match &store_daemon {
        Ok(store_daemon) => {
            Ok(store_daemon.as_ref().map_or(daemon_args.address, |it| it.server.address()))
        }
        Err(error) => Err(format!("serving on {}: {error}", daemon_args.address)),
    };
    // The rank that asked may have died meanwhile, which is no reason to fail the others.
    let _ = writeln!(answer, "{}", serde_json::to_string(&said)?);
    drop(answer);
    store_daemon?.map_or(Ok(()), |store_daemon| store_daemon.outlive_job(&daemon_args.runtime_dir))
}

struct StoreDaemon {
    server: Server,
    log: File,
    presence: File,
    lease: File,
    /// Locked by whoever wants the server's port.
    port: File,
}

impl StoreDaemon {
    /// `None` if another holds the log.
    fn start(args: &DaemonArgs) -> io::Result<Option<Self>> {
        let DaemonArgs { runtime_dir, address, .. } = args;
        let (presence, lease, mut key) =
            (runtime_dir.find("key")?, runtime_dir.open("lease")?, [0; 16]);
        let log = runtime_dir.open("log")?;
        match log.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        presence.read_exact_at(&mut key, 0)?;
        let usual = Options::default();
        let options = Options {
            rails: args.rails.clone(),
            clients: args.size as usize,
            // A job on loopback ends with this machine, so a sync would only make it wait for a busy disk.
            syncs: !address.ip().is_loopback(),
            grace: if args.is_back && log.metadata()?.len() > 0 { PATIENCE } else { usual.grace },
            ..usual
        };
        let (began, port_file, mut requests) =
            (Instant::now(), format!("port-{}", address.port()), None);
        let server = loop {
            match Server::start_with(*address, Key(key), log.try_clone()?, options.clone()) {
                Ok(server) => break server,
                // The ranks have the log too.
                Err(Error::BadFile(_)) => log.set_len(0)?,
                // The last job's store daemon may still have the port, and takes one `PATIENCE` to give it up.
                Err(Error::Io(error))
                    if error.kind() == io::ErrorKind::AddrInUse
                        && began.elapsed() < 2 * PATIENCE =>
                {
                    requests.get_or_insert_with(|| {
                        let files =
                            runtime_dir.siblings().filter_map(|it| it.find(&port_file).ok());
                        Vec::from_iter(files.filter(|file| file.lock_shared().is_ok()))
                    });
                    std::thread::sleep(POLL_INTERVAL);
                }
                Err(error) => return Err(io::Error::other(error)),
            }
        };
        let port = runtime_dir.open(&format!("port-{}", server.address().port()))?;
        Ok(Some(Self { server, log, presence, lease, port }))
    }

    /// Returns when the job is over, or when its files have been removed, which its ranks then make again.
    fn outlive_job(&self, runtime_dir: &RuntimeDir) -> io::Result<()> {
        let is_spread = !self.server.address().ip().is_loopback();
        let is_unheld = |file: &File| file.try_lock().is_ok() && file.unlock().is_ok();
        let is_swept = || [&self.presence, &self.lease, &self.log].into_iter().any(is_removed);
        while !is_swept() {
            std::thread::sleep(POLL_INTERVAL);
            let census =
                self.server.census().ok_or_else(|| io::Error::other("the store has stopped"))?;
            let Census { clients, heard_at, is_complete, .. } = census;
            // Ranks on other machines may all be between connections for a while. One that is connected and
            // silent may be paused or cut off, and is waited for until another job needs the port.
            let is_awaited =
                || heard_at.elapsed() < PATIENCE || clients > 0 && is_unheld(&self.port);
            if !is_unheld(&self.lease) || is_spread && is_awaited() {
                continue;
            }
            // Asked again inside the gate, since a later job may have taken the directory's name.
            if let Ok(gate) = runtime_dir.gate(Duration::ZERO)
                && !is_swept()
                && is_unheld(&self.presence)
            {
                if !is_spread || is_complete && clients == 0 {
                    gate.remove();
                }
                return self.log.set_modified(SystemTime::now());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::thread::spawn;

    use graywire_store::Client;

    use super::super::runtime_dir::Gate;
    use super::*;

    const FOREVER: Duration = Duration::from_secs(60);

    /// A job that spans machines, and has no rank on this one.
    fn job(port: u16) -> (DaemonArgs, Key) {
        let key = crate::fresh_key().unwrap();
        let gate = Gate::enter(key.tag("job", &[]), true, FOREVER).unwrap();
        let (runtime_dir, address) = (gate.runtime_dir().clone(), ([0; 4], port).into());
        runtime_dir.open("key").unwrap().write_all(&key.0).unwrap();
        (DaemonArgs { runtime_dir, address, rails: Vec::new(), size: 2, is_back: false }, key)
    }

    fn start(args: &DaemonArgs) -> StoreDaemon {
        // A child that another test is starting may hold the last one's lock for a moment.
        std::iter::repeat_with(|| StoreDaemon::start(args).unwrap()).flatten().next().unwrap()
    }

    fn visit(address: SocketAddr, key: Key) -> Client {
        let client = Client::connect(&address.to_string(), key, Box::new(drop)).unwrap();
        client.claim("member", b"", FOREVER).unwrap();
        client
    }

    fn clear_up(args: &DaemonArgs) {
        args.runtime_dir.gate(FOREVER).unwrap().remove();
    }

    #[test]
    fn a_log_is_removed_only_if_every_client_was_seen_to_go() {
        for is_restarted in [false, true] {
            let (args, key) = job(0);
            let mut daemon = start(&args);
            visit(daemon.server.address(), key);
            if is_restarted {
                drop(daemon);
                daemon = start(&args);
            }
            daemon.outlive_job(&args.runtime_dir).unwrap();
            assert_eq!(args.runtime_dir.find("log").is_ok(), is_restarted);
            is_restarted.then(|| clear_up(&args));
        }
    }

    #[test]
    fn a_store_whose_clients_are_silent_gives_its_port_to_the_next_job() {
        let (old, key) = job(0);
        let (daemon, relay) = (start(&old), TcpListener::bind("127.0.0.1:0").unwrap());
        let (address, relayed) = (daemon.server.address(), relay.local_addr().unwrap());
        // The client's machine loses power: the store's end of its connection is never closed.
        let far_end = spawn(move || {
            let (mut client, mut store) =
                (relay.accept().unwrap().0, TcpStream::connect(address).unwrap());
            let (mut replies, mut back) = (store.try_clone().unwrap(), client.try_clone().unwrap());
            spawn(move || io::copy(&mut replies, &mut back));
            let _ = io::copy(&mut client, &mut store);
            store
        });
        drop(visit(relayed, key));
        let (_open, runtime_dir) = (far_end.join().unwrap(), old.runtime_dir.clone());
        std::thread::sleep(PATIENCE);
        let outliving = spawn(move || daemon.outlive_job(&runtime_dir).unwrap());
        let (new, _) = job(address.port());
        start(&new);
        outliving.join().unwrap();
        assert!(old.runtime_dir.find("log").is_ok(), "its job may only be cut off");
        [old, new].iter().for_each(clear_up);
    }

    #[test]
    fn an_operator_who_keeps_looking_does_not_keep_a_store_alive() {
        let (args, key) = job(0);
        let (daemon, runtime_dir) = (start(&args), args.runtime_dir.clone());
        let (address, began) = (daemon.server.address(), Instant::now());
        let outliving = spawn(move || daemon.outlive_job(&runtime_dir).unwrap());
        while !outliving.is_finished() {
            assert!(began.elapsed() < FOREVER / 2, "it outlived its job");
            let _ = crate::control::Job::at(&format!("127.0.0.1:{}", address.port()), key);
            std::thread::sleep(POLL_INTERVAL);
        }
        outliving.join().unwrap();
    }

    #[test]
    fn a_job_that_is_too_large_for_the_limit_on_descriptors_is_told_so() {
        let args = DaemonArgs { size: u32::MAX, ..job(0).0 };
        assert!(StoreDaemon::start(&args).is_err_and(|error| error.to_string().contains("ulimit")));
        clear_up(&args);
    }
}
