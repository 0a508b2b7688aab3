//! A rank for the Soft-RoCE rig. It makes every kind of call in turn, and checks every element.
//!
//! `rdma-rank [ELEMENTS [KIND]]` prints `call NUMBER KIND ok|failed|fenced MILLISECONDS` for each
//! call. It exits with an error at the first wrong result. After a failed call it waits for the job
//! to be whole. The job ends once there is a file named `stop` where rank 0 runs, and each
//! rank then prints its carriers' `totals`.

mod calls;

use std::path::Path;
use std::process::ExitCode;

use calls::{Call, KINDS};
use graywire::{Communicator, Error};

/// No power of two, so that the last piece is short.
const ELEMENTS: usize = 100_003;

fn main() -> ExitCode {
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{error}");
            ExitCode::FAILURE
        }
    }
}

fn run() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let elements = arguments.next().map_or(Ok(ELEMENTS), |text| text.parse())?;
    let mut kinds = KINDS.to_vec();
    if let Some(only) = arguments.next() {
        let kind = KINDS.iter().find(|kind| kind.0 == only).ok_or("there is no such kind")?;
        kinds = vec![KINDS[0], *kind];
    }
    let world = Communicator::from_env()?;
    // Inputs depend only on a call's number, which the ranks agree on, so any step will do.
    let resync = || world.resync_at(0);
    if world.is_replacement() {
        resync()?;
    }
    loop {
        let number = world.calls()?;
        let (name, make) = kinds[number as usize % kinds.len()];
        let wants_stop = world.rank() == 0 && Path::new("stop").exists();
        let mut call = Call::new(&world, number, elements, wants_stop);
        let outcome = match make(&mut call) {
            Ok(true) => "ok",
            Ok(false) => return Err(format!("call {number} {name} is WRONG").into()),
            Err(Error::Failed { .. }) => "failed",
            Err(Error::Fenced { .. }) => "fenced",
            Err(error) => return Err(error.into()),
        };
        println!("call {number} {name} {outcome} {:.1}", call.took.as_secs_f64() * 1e3);
        if outcome != "ok" {
            resync()?;
        } else if call.is_last {
            let totals = world.snapshot()?.transport;
            println!(
                "totals sent {} rdma {} copied {} abandoned {} rejected {}",
                totals.bytes_sent,
                totals.rdma_bytes_sent,
                totals.rdma_bytes_copied,
                totals.queue_pairs_abandoned,
                totals.frames_rejected
            );
            return Ok(world.close()?);
        }
    }
}
