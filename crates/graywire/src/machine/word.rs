//! What a machine holds of a link: its detector's last verdict, and its operator's.
//!
//! Each is a register in which the greater version wins, so copies merge in any order. The ranks
//! also keep them in a file, for the next job.

use std::fs;
use std::io;
use std::path::PathBuf;

use graywire_os::private_dir::private_root;
use graywire_wire::{LinkFault, VerdictSource};
use serde::{Deserialize, Serialize};

use super::device::Device;

/// Whose words a machine holds.
pub const SOURCES: [VerdictSource; 2] = [VerdictSource::Host, VerdictSource::Operator];

/// One source's latest statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    pub version: u64,
    pub fault: Option<LinkFault>,
}

/// One for each of [`SOURCES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Words(pub [Word; 2]);

impl Word {
    /// Two probers may speak at once as the duty changes hands. The worse word then stands, under
    /// a version that is news to the jobs of both.
    fn merged(self, other: Self) -> Self {
        let precedence = |it: &Self| {
            let loss_ppm = it.fault.map(|it| it.loss_ppm);
            (it.version, loss_ppm, postcard::to_allocvec(&it.fault).ok())
        };
        let is_clash = self.version == other.version && self != other;
        let Self { version, fault } = std::cmp::max_by_key(self, other, precedence);
        Self { version: version.saturating_add(is_clash.into()), fault }
    }
}

impl Words {
    /// Takes whatever is later in `other`, and says whether anything was.
    pub fn merge(&mut self, other: Self) -> bool {
        let earlier = *self;
        if earlier != other {
            self.0 = std::array::from_fn(|it| earlier.0[it].merged(other.0[it]));
        }
        *self != earlier
    }

    /// What earlier jobs have left. A file that is missing or damaged says nothing.
    pub fn load(device: Device) -> Self {
        let text = path(device).and_then(fs::read).unwrap_or_default();
        serde_json::from_slice(&text).unwrap_or_default()
    }

    /// Adds these to the file. It is replaced whole and never locked, since a writer may be paused.
    pub fn save(self, device: Device) -> io::Result<()> {
        let mut words = Self::load(device);
        if !words.merge(self) {
            return Ok(());
        }
        let path = path(device)?;
        let draft = path.with_extension(nix::unistd::gettid().to_string());
        fs::write(&draft, serde_json::to_vec(&words)?)?;
        fs::rename(draft, path)
    }
}

fn path(device: Device) -> io::Result<PathBuf> {
    Ok(private_root()?.join(format!("link-{device:016x}.json")))
}
