//! Gives a forked child each open call's output as it was or with the whole result, and never a mixture.
//!
//! The fork halts the writing, and the child finishes or undoes it in its own copy. Only a process
//! that cannot copy the missing pieces for its child waits for the call, and so for other ranks.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, Once, PoisonError};
use std::time::Duration;

use graywire_engine::{Halted, Lookout, Repair};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::resource::{Resource, getrlimit};

static LOANS: Mutex<Vec<Lookout>> = Mutex::new(Vec::new());

thread_local! {
    static FORK: Cell<Option<Fork>> = const { Cell::new(None) };
}

struct Fork {
    /// No call begins while this is held.
    loans: MutexGuard<'static, Vec<Lookout>>,
    halted: Vec<Halted>,
    repairs: Repairs,
}

type Handler = extern "C" fn();
type Repairs = Vec<(Repair, File, Vec<u8>)>;

/// Holds a copy in a file in memory, which needs no address space, as far as `ulimit -f` allows.
#[derive(Default)]
struct Spill {
    /// With the room that it has left.
    file: Option<(File, u64)>,
    rest: Vec<u8>,
}

impl Write for Spill {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (file, room) = match &mut self.file {
            Some(it) => it,
            none => {
                let file = memfd_create(c"fork", MFdFlags::MFD_CLOEXEC)?.into();
                none.insert((file, getrlimit(Resource::RLIMIT_FSIZE)?.0))
            }
        };
        let (first, rest) = bytes.split_at((*room).min(bytes.len() as u64) as usize);
        file.write_all(first)?;
        *room -= first.len() as u64;
        self.rest.try_reserve(rest.len())?;
        self.rest.extend_from_slice(rest);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Copies what the child needs to make each half-written output whole.
fn copy_repairs(halted: &[Halted]) -> io::Result<Repairs> {
    let mut repairs = Repairs::new();
    for it in halted {
        let mut spill = Spill::default();
        if let (Some(repair), Some((mut file, _))) =
            (it.repair(&mut spill).transpose()?, spill.file)
        {
            file.rewind()?;
            repairs.push((repair, file, spill.rest));
        }
    }
    if !repairs.is_empty() {
        let areas = copied_areas(&String::from_utf8_lossy(&std::fs::read("/proc/self/smaps")?));
        repairs.retain(|it| is_within(it.0.addresses(), &areas));
    }
    Ok(repairs)
}

fn register_handlers() {
    static HANDLERS: Once = Once::new();
    // SAFETY: the child's handler only reads files and frees memory, and releases a lock that its thread holds.
    HANDLERS.call_once(|| unsafe {
        libc::pthread_atfork(Some(prepare), Some(in_parent), Some(in_child));
    });
}

/// Registers handlers of forks that may change how outputs are mapped, and so must `prepare` first.
///
/// # Safety
/// `in_child` must be safe in the child of a process that has other threads.
pub unsafe fn run_first(prepare: Handler, in_parent: Handler, in_child: Handler) {
    register_handlers();
    // SAFETY: the caller vouches for it. The latest to be registered prepares first.
    unsafe { libc::pthread_atfork(Some(prepare), Some(in_parent), Some(in_child)) };
}

/// Covers this loan's output for as long as it lasts.
pub fn keep_whole(lookout: Lookout) {
    register_handlers();
    let mut loans = LOANS.lock().unwrap_or_else(PoisonError::into_inner);
    if loans.len() == loans.capacity() {
        loans.retain(Lookout::is_live);
        let live = loans.len();
        loans.reserve(live);
    }
    loans.push(lookout);
}

impl Fork {
    /// Lets the writing go on if there is no way to `repair` the outputs.
    fn begin(repair: impl FnOnce(&[Halted]) -> Option<Repairs>) -> Option<Self> {
        let loans = LOANS.lock().unwrap_or_else(PoisonError::into_inner);
        let halted = Vec::from_iter(loans.iter().filter_map(Lookout::halt));
        let repairs = repair(&halted)?;
        Some(Self { loans, halted, repairs })
    }
}

extern "C" fn prepare() {
    let is_whole = |it: &Halted| it.repair(&mut &mut [0; 0][..]).is_none();
    let mut fork = Fork::begin(|halted| copy_repairs(halted).ok());
    // There is no room or descriptor for a copy. Each call is done or undone by its deadline.
    while fork.is_none() {
        std::thread::sleep(Duration::from_millis(1));
        fork = Fork::begin(|halted| halted.iter().all(is_whole).then(Repairs::new));
    }
    FORK.set(fork);
}

extern "C" fn in_parent() {
    FORK.take();
}

extern "C" fn in_child() {
    let Some(Fork { mut loans, halted, repairs }) = FORK.take() else { return };
    for (repair, file, rest) in &repairs {
        // SAFETY: this is such a copy, and the output lies in memory that it has its own copy of.
        unsafe { repair.apply(file.chain(&rest[..])) }
            .expect("the file has what was written to it");
    }
    // Threads that the child lacks may have held the loans' locks.
    std::mem::forget((halted, std::mem::take(&mut *loans)));
}

/// The mappings of which a child gets a copy, in order. It shares the others, or lacks them.
fn copied_areas(smaps: &str) -> Vec<Range<usize>> {
    let addresses = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let flags = smaps.lines().filter_map(|line| line.strip_prefix("VmFlags:"));
    let areas = smaps.lines().filter_map(addresses).zip(flags);
    let is_copied = |flags: &str| !flags.split(' ').any(|it| matches!(it, "ms" | "dc" | "wf"));
    areas.filter(|(_, flags)| is_copied(flags)).map(|(area, _)| area).collect()
}

fn is_within(addresses: Range<usize>, areas: &[Range<usize>]) -> bool {
    let reach = |at, area: &Range<usize>| if area.contains(&at) { area.end } else { at };
    areas.iter().fold(addresses.start, reach) >= addresses.end
}
