//! Loads and drives the eBPF programs of `bpf/colours.c`.
//!
//! Everything is attached by a BPF link (tcx needs Linux 6.6), which the kernel removes when this process
//! ends, however it ends.

use std::error::Error;
use std::os::unix::fs::MetadataExt;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use aya::maps::{Array, MapData};
use aya::programs::tc::{SchedClassifierLink, TcAttachOptions};
use aya::programs::{BtfTracePoint, LinkOrder, SchedClassifier, TcAttachType};
use aya::{Btf, Ebpf, EbpfLoader};
use bytemuck::{Pod, Zeroable};
use nix::time::ClockId;

use crate::Colouring;

/// The most ports that one agent watches.
pub const MAX_PORTS: usize = 128;

const OBJECT: &[u8] = aya::include_bytes_aligned!("../../bpf/colours.o");
const UNMARK: u8 = 0x80;
const DSCPS: [u8; 2] = [5, 7];
/// A slot that a search must pass over. It is no interface's index.
const VACATED: u32 = u32::MAX;
/// How long frames go on being marked without a word from the agent: half as long as the neighbour unmarks them.
const LEASE: Duration = Duration::from_millis(500);
/// What the two maps hold for each port.
pub const BYTES_A_PORT: usize = size_of::<Setting>() + size_of::<Tally>();
pub const LEASE_BYTES: usize = size_of::<u64>();

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// The programs' `struct port`.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Setting {
    index: u32,
    only_to: [u8; 3],
    flags: u8,
}

/// The programs' `struct counts`.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Tally {
    pub sent: [u32; 2],
    pub received: [u32; 2],
    pub probes: u32,
    pub clashes: u16,
    pub uncounted: u16,
}

/// The loaded programs, and their maps.
pub struct Colours {
    programs: Ebpf,
    settings: Mutex<Array<MapData, [u32; 2]>>,
    tallies: Array<MapData, [u32; 6]>,
    lease: Array<MapData, u64>,
    leased_until: Duration,
}

/// One port's place in the maps. Dropping it detaches the programs from the port.
pub struct Attachment {
    slot: u32,
    index: u32,
    _links: [SchedClassifierLink; 2],
}

fn kernel_time() -> Duration {
    ClockId::CLOCK_MONOTONIC.now().map_or(Duration::ZERO, Into::into)
}

impl Colours {
    pub fn load() -> Result<Self> {
        let namespace = std::fs::metadata("/proc/thread-self/ns/net")?.ino() as u32;
        let mut programs =
            EbpfLoader::new().override_global("namespace", &namespace, true).load(OBJECT)?;
        for name in ["mark", "unmark"] {
            <&mut SchedClassifier>::try_from(programs.program_mut(name).ok_or(name)?)?.load()?;
        }
        let kernel = Btf::from_sys_fs()?;
        for (name, event) in [("refused", "net_dev_xmit"), ("offered", "net_dev_start_xmit")] {
            let program = <&mut BtfTracePoint>::try_from(programs.program_mut(name).ok_or(name)?)?;
            program.load(event, &kernel)?;
            program.attach()?;
        }
        let mut take = |name| programs.take_map(name).ok_or(name);
        let (settings, tallies) =
            (Mutex::new(take("ports")?.try_into()?), take("counts")?.try_into()?);
        let lease = take("lease")?.try_into()?;
        Ok(Self { programs, settings, tallies, lease, leased_until: Duration::ZERO })
    }

    /// Whether the programs have stopped marking, because the agent has not run for long.
    pub fn has_lapsed(&self) -> bool {
        kernel_time() > self.leased_until
    }

    pub fn renew(&mut self) {
        self.leased_until = kernel_time() + LEASE;
        let _ = self.lease.set(0, self.leased_until.as_nanos() as u64, 0);
    }

    pub fn attach(&mut self, name: &str, index: u32) -> Result<Attachment> {
        let mut link = |program, way, order| -> Result<_> {
            let program = self.programs.program_mut(program).ok_or(program)?;
            let program = <&mut SchedClassifier>::try_from(program)?;
            let id = program.attach_with_options(name, way, TcAttachOptions::TcxOrder(order))?;
            Ok(program.take_link(id)?)
        };
        // Nearest the wire, so that other tcx programs see no colours, and what they drop is not loss.
        let _links = [
            link("unmark", TcAttachType::Ingress, LinkOrder::first())?,
            link("mark", TcAttachType::Egress, LinkOrder::last())?,
        ];
        let is_free = |slot: &u32| matches!(self.settings().get(slot, 0), Ok([0 | VACATED, ..]));
        let mut slots = (0..MAX_PORTS as u32).map(|step| (index + step) % MAX_PORTS as u32);
        let slot = slots.find(is_free).ok_or("too many ports")?;
        self.tallies.set(slot, [0; 6], 0)?;
        let attachment = Attachment { slot, index, _links };
        self.set(&attachment, Colouring::default());
        Ok(attachment)
    }

    pub fn detach(&mut self, attachment: Attachment) {
        let _ = self.settings().set(attachment.slot, [VACATED, 0], 0);
    }

    pub fn set(&self, port: &Attachment, colouring: Colouring) {
        let setting = Setting {
            index: port.index,
            only_to: colouring.only_to.map_or([0; 3], |[.., a, b, c]| [a, b, c]),
            flags: colouring.mark.map_or(0, |colour| DSCPS[usize::from(colour % 2)])
                | if colouring.unmark { UNMARK } else { 0 },
        };
        let _ = self.settings().set(port.slot, bytemuck::cast::<_, [u32; 2]>(setting), 0);
    }

    fn settings(&self) -> MutexGuard<'_, Array<MapData, [u32; 2]>> {
        self.settings.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn read(&self, port: &Attachment) -> Option<Tally> {
        self.tallies.get(&port.slot, 0).ok().map(bytemuck::cast)
    }
}
