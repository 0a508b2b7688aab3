//! `graywire perf`: a size sweep of one collective, with the flags and columns of nccl-tests.
//!
//! Under a launcher each process is one rank. Otherwise it starts its own ranks on this machine, in
//! direct mode. Unlike in nccl-tests, every timed call has fresh input and every result is checked,
//! both outside the timed span: what an exact sum costs depends on the data.

mod args;
mod data;
mod error;
mod footprint;
mod ranks;
mod sweep;
mod table;
mod trial;

pub use args::Args;
pub use data::{Number, Source, Tables};
pub use error::Error;

/// Runs the sweep, and says whether every result was right.
///
/// To start its own ranks it runs this program again with the same arguments.
pub fn run(args: &Args) -> Result<bool, Error> {
    args.check()?;
    if ranks::has_launcher() {
        sweep::run(args, &graywire::Communicator::from_env()?)
    } else {
        ranks::launch(args)
    }
}
