//! `graywire store`.

use std::fs::{File, TryLockError};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use graywire_store::{Error, Server};

use crate::failure::Failure;

/// How often the server is asked whether anything is wrong.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Store {
    /// Where to listen. Give the ranks this address in GRAYWIRE_STORE, and the same GRAYWIRE_KEY
    #[arg(long, value_name = "IP:PORT", required_unless_present = "job", requires = "log")]
    listen: Option<SocketAddr>,
    /// The store's file. A store that is started again with it goes on where it left off
    #[arg(long, value_name = "FILE")]
    log: Option<PathBuf>,
    /// What a rank passes when it starts the store of a job that was given none
    #[arg(long, hide = true, conflicts_with = "listen")]
    job: Option<String>,
}

impl Store {
    pub fn execute(self) -> Result<u8, Failure> {
        let Some((address, path)) = self.listen.zip(self.log) else {
            return Ok(graywire::serve_store(&self.job.unwrap_or_default()).map(|()| 0)?);
        };
        let key = std::env::var("GRAYWIRE_KEY").ok().filter(|key| !key.is_empty());
        let key = key.ok_or_else(|| Failure::input("GRAYWIRE_KEY is not set"))?;
        let key = graywire::read_key(&key).map_err(Failure::input)?;
        let log = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(&path)
            .map_err(Failure::file(&path))?;
        match log.try_lock() {
            Err(TryLockError::WouldBlock) => {
                Err(Failure::file(&path)("another store is serving it"))
            }
            locked => locked.map_err(Failure::file(&path)),
        }?;
        let server = Server::start(address, key, log.try_clone()?).map_err(|error| match error {
            Error::BadFile(_) => Failure::broken(format_args!(
                "{error}; start with another than {}, and ranks that are running will refill it",
                path.display()
            )),
            _ => Failure::broken(error),
        })?;
        crate::say(format_args!("serving on {}", server.address()));
        let mut told = None;
        while let Some(census) = server.census() {
            if let Some(trouble) = census.trouble.as_ref().filter(|_| census.trouble != told) {
                crate::remark(format_args!("graywire: the store is impaired: {trouble}"));
            }
            told = census.trouble;
            std::thread::sleep(CHECK_INTERVAL);
        }
        Err(Failure::broken("the store has stopped"))
    }
}
