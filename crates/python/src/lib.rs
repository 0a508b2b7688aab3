//! `graywire._native`, the extension module behind the Python package.
//!
//! It pins memory, lets go of the interpreter's lock whenever it may block, turns errors into
//! exceptions, and runs PyTorch's plain calls. What a user sees is in `python/graywire`.

mod bucket;
mod claims;
mod communicator;
mod error;
mod exit_status;
mod handle;
mod hooks;
mod keys;
mod late;
mod launch;
mod memory;
mod pending;
mod plain;
mod queue;
mod shelter;
mod spans;
mod standing;
mod suspects;
mod tensors;
mod unwinding;
mod walk;
mod watch;

// This library exports the plugin's tables too, so the wheel holds one copy of the code for both.
use nccl_net_graywire as _;
use pyo3::prelude::*;

#[pymodule(name = "_native")]
mod native {
    use std::ffi::OsString;

    use graywire::control::Protection;
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::{
        communicator::Communicator, handle::Handle, memory::Memory, queue::Queue, spans::Spans,
    };

    #[pymodule_export]
    use crate::{exit_status::create_at_success, memory::digest, walk::Walk};

    #[pymodule_export]
    use crate::{bucket::Bucket, bucket::KeptResult, keys::read_key};

    #[pymodule_export]
    use crate::{
        plain::{PlainCall, find_verdict},
        unwinding::{needs_watch, on_unwinding, runs_handlers},
    };

    #[pymodule_export]
    use crate::launch::{
        Reservation, are_alike, are_one_program, compare_turns, count_run, finished_jobs, has_gap,
        identity, is_late_to_replace, is_next_run, is_uninvited, latecomers, lose_count_of_tries,
        may_replace, neighbourhood, note_failure, note_job, origin, record_of_rank, seat,
        set_command, stale_variables, turn,
    };

    #[pymodule_export]
    use crate::{
        handle::wait_soundly,
        shelter::run_locked,
        shelter::shelter,
        watch::{watch, watcher},
    };

    /// Names the command that serves the store of a job that is given none.
    #[pyfunction]
    fn set_store_command(command: Vec<OsString>) {
        graywire::set_store_command(command);
    }

    #[pyfunction]
    fn note_lease(descriptor: i32) {
        Protection::note_lease(descriptor);
    }

    #[pyfunction]
    fn note_snapshot() {
        Protection::note_snapshot();
    }

    #[pyfunction]
    fn note_apart(step: Option<u64>) {
        Protection::note_apart(step);
    }

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_export]
    const IN_USE: &str = crate::handle::IN_USE;

    /// Runs the `graywire` command. `program` is how it may start more of itself.
    #[pyfunction]
    fn main(py: Python<'_>, program: Vec<OsString>, args: Vec<OsString>) -> u8 {
        py.detach(|| graywire_cli::main_as(program, args))
    }
}
