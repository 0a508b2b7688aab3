//! The embedded store, as a process that can be killed, paused and restarted from its file.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::process::Stdio;

use graywire_wire::Key;
use nix::sys::memfd::{MFdFlags, memfd_create};

use super::Wanted;
use crate::Error;
use crate::process::{Group, Program};

const ADDRESS_VARIABLE: &str = "GRAYWIRE_STORE";

pub struct Store {
    program: Program,
    address: SocketAddr,
    key: Key,
    /// It has no name, so it goes when its last holder does.
    file: File,
    process: Option<Group>,
}

impl Store {
    /// Returns once the store is listening.
    pub fn start(program: &Program, address: SocketAddr, key: Key) -> io::Result<Self> {
        let mut store = Self {
            program: program.clone(),
            address,
            key,
            file: memfd_create(c"store", MFdFlags::MFD_CLOEXEC)?.into(),
            process: None,
        };
        let (mut ready, writer) = io::pipe()?;
        store.spawn(writer.into())?;
        let failed = |_| io::Error::other(format!("the store could not start on {address}"));
        ready.read_exact(&mut [0]).map_err(failed)?;
        Ok(store)
    }

    pub fn set(&mut self, wanted: Wanted) -> io::Result<()> {
        if wanted == Wanted::Dead {
            self.process = None;
        } else if self.process.is_none() {
            self.spawn(Stdio::null())?;
        }
        if let Some(process) = &mut self.process {
            process.set_paused(wanted == Wanted::Paused);
        }
        Ok(())
    }

    /// Only an event may end it.
    pub fn watch(&mut self) -> Result<(), Error> {
        match self.process.take_if(|process| process.has_ended()).map(Group::finish).transpose()? {
            Some(status) => Err(Error::Broken(format!("the store exited unbidden ({status})"))),
            None => Ok(()),
        }
    }

    fn spawn(&mut self, ready: Stdio) -> io::Result<()> {
        self.file.rewind()?;
        let mut command = self.program.internal("store");
        command.env(crate::KEY_VARIABLE, hex::encode(self.key.0));
        command.env(ADDRESS_VARIABLE, self.address.to_string());
        command.stdin(self.file.try_clone()?).stdout(ready);
        self.process = Some(Group::spawn(&mut command)?);
        Ok(())
    }
}

/// The store's process: its file is its standard input.
pub fn serve() -> io::Result<()> {
    let variable = |name| std::env::var(name).map_err(io::Error::other);
    let address = variable(ADDRESS_VARIABLE)?.parse().map_err(io::Error::other)?;
    let key = graywire::derive_key(&variable(crate::KEY_VARIABLE)?);
    let file = io::stdin().as_fd().try_clone_to_owned()?.into();
    let _server = graywire_store::Server::start(address, key, file).map_err(io::Error::other)?;
    io::stdout().write_all(b"\n")?;
    loop {
        std::thread::park();
    }
}
