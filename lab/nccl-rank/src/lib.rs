//! One rank of a job that makes all-reduces with the released `libnccl`, and checks every sum.
//!
//! NCCL's bootstrap, topology search, tuning, proxy and network transport are its own. CUDA and the
//! kernel are stand-ins, so no GPU is needed. `docs/internals/plugin.md` says what that cannot show.
//!
//! It is a library that `real_nccl.py` has Python call, since only Python can load the wheel's plugin.
//!
//! | Module | What it is |
//! |---|---|
//! | `nccl` | The library's public calls |
//! | `patch` | Sends its calls of CUDA and NVML to the stand-ins |
//! | `cuda`, `memory` | Eight GPUs that are only asked about, and their memory |
//! | `kernel`, `layout` | The ring all-reduce on NCCL's own buffers, and how those are described |

#![allow(unsafe_code)]

mod cuda;
mod kernel;
mod layout;
mod memory;
mod nccl;
mod patch;

use std::ffi::c_int;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use clap::Parser;

use nccl::{Communicator, Library, UniqueId};

/// Prints `step NUMBER END SPAN`, in seconds, for each all-reduce, until a file called `stop` appears
/// in the folder. It exits with 1 at a wrong sum, and with 3 at an error from NCCL.
#[derive(Parser)]
struct Options {
    /// The path of libnccl.so.2.
    #[arg(long)]
    library: PathBuf,
    /// One that the job's ranks share.
    #[arg(long)]
    folder: PathBuf,
    #[arg(long)]
    rank: i32,
    #[arg(long)]
    size: i32,
    /// Which of its server's GPUs it has.
    #[arg(long)]
    gpu: i32,
    /// The all-reduces' sizes, which are taken in turn.
    #[arg(long, required = true, value_delimiter = ',')]
    bytes: Vec<usize>,
    /// Launch one of each size and run none, so that NCCL's log shows its choices. It never exits.
    #[arg(long)]
    only_plan: bool,
}

/// Returns the exit status. The options are the process's arguments after `--`.
#[unsafe(no_mangle)]
extern "C" fn run_rank() -> c_int {
    let options = Options::parse_from(std::env::args().skip_while(|it| it != "--"));
    let library = Library::load(&options.library);
    cuda::set_device(options.gpu);
    let report = |error: &_| println!("error {error} from NCCL");
    let joined = share_id(&library, &options)
        .and_then(|id| library.join(id, options.rank, options.size))
        .inspect_err(report);
    let Ok(communicator) = joined else { return 3 };
    if run(&communicator, &options).inspect_err(report).is_err() {
        communicator.abort().expect("an abort succeeds");
        return 3;
    }
    communicator.destroy().expect("a sound communicator can be destroyed");
    println!("every sum was right");
    0
}

fn run(communicator: &Communicator<'_>, options: &Options) -> nccl::Result<()> {
    if options.only_plan {
        for bytes in &options.bytes {
            communicator.launch(&mut vec![0; bytes / 4])?;
        }
        println!("planned");
        // Its peers may still be connecting.
        loop {
            std::thread::park();
        }
    }
    for (step, bytes) in (0..).zip(options.bytes.iter().cycle()) {
        if checked_step(communicator, options, step, bytes / 4)? {
            break;
        }
    }
    Ok(())
}

/// Says whether it was the last. The first element is the ranks' vote on that.
fn checked_step(
    communicator: &Communicator<'_>,
    options: &Options,
    step: u32,
    count: usize,
) -> nccl::Result<bool> {
    let weight = |rank: i32| mix(rank as u32 + 1) | 1;
    let (own, all) =
        (weight(options.rank), (0..options.size).map(weight).fold(0, u32::wrapping_add));
    let term = |index: u32, weight: u32| mix(index ^ mix(step)).wrapping_mul(weight);
    let mut numbers = Vec::from_iter((0..count as u32).map(|index| term(index, own)));
    numbers[0] = options.folder.join("stop").exists().into();
    let began = Instant::now();
    communicator.all_reduce(&mut numbers)?;
    let (end, span) = (clock(), began.elapsed().as_secs_f64());
    let wrong = (1..).zip(&numbers[1..]).filter(|&(index, &sum)| sum != term(index, all)).count();
    if wrong > 0 || numbers[0] > options.size as u32 {
        println!("WRONG: {wrong} of the {count} sums of step {step}");
        std::process::exit(1);
    }
    println!("step {step} {end:.6} {span:.6}");
    Ok(numbers[0] > 0)
}

fn share_id(library: &Library, options: &Options) -> nccl::Result<UniqueId> {
    let path = options.folder.join("id");
    if options.rank == 0 {
        std::fs::write(&path, library.unique_id()?.0).expect("the folder can be written");
    }
    loop {
        match std::fs::read(&path).ok().and_then(|it| it.try_into().ok()) {
            Some(id) => return Ok(UniqueId(id)),
            None => std::thread::sleep(Duration::from_millis(5)),
        }
    }
}

fn mix(number: u32) -> u32 {
    let spread = number.wrapping_mul(0x9e37_79b1);
    spread ^ spread >> 15
}

fn clock() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
