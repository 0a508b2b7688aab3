//! The `graywire` command, as a function, so that the Python package can ship it too.
//!
//! The exit status is 0 if every promise held, 1 if one broke or the run itself did, and 2 for bad
//! input, in which case nothing was started.

mod agent;
mod campaign;
mod chaos;
mod check;
mod demo;
mod doctor;
mod failure;
mod fault;
mod gnmi;
mod operate;
mod options;
mod print;
mod progress;
mod regret;
mod render;
mod run;
mod sim;
mod store;
mod study;

use std::ffi::OsString;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use graywire_lab::Program;

use failure::Failure;
use print::{remark, say};

/// Collectives that route around gray links, and a laboratory in which to watch them do it.
#[derive(Parser)]
#[command(name = "graywire", bin_name = "graywire", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Test every rail's reach, MTU, loss and rate; run it under the job's launcher
    Doctor(doctor::Doctor),
    /// Show a running job, its problems first
    Status(operate::Show),
    /// Take a link out of service without stopping the job, or hand a host's place to a spare
    Drain(operate::Drain),
    /// Let a drained link return
    Undrain(operate::Drain),
    /// Print a running job's metrics, or serve them to Prometheus
    Metrics(operate::Metrics),
    /// Merge ranks' flight records into a trace for Perfetto
    Trace(operate::Trace),
    /// Judge this machine's links from counts at their two ends, and tell running jobs
    Agent(agent::Agent),
    /// Serve one job's store, for ranks that are given its address
    Store(store::Store),
    /// Time a collective over a range of sizes, with the flags and columns of nccl-tests
    Perf(graywire_perf::Args),
    #[command(flatten)]
    Lab(Lab),
    /// Be one of the lab's own processes
    #[command(hide = true)]
    Internal {
        role: String,
        #[arg(last = true)]
        command: Vec<OsString>,
    },
}

/// The laboratory's commands, which no real job needs.
#[derive(Subcommand)]
enum Lab {
    /// Run a small job through a gray link, or another of the scenarios that are built in
    Demo(demo::Demo),
    /// Run a scenario and its fault-free twin as real processes, and check every result and promise
    Run(run::Run),
    /// Do the same in deterministic virtual time
    Sim(sim::Sim),
    /// Run a scenario over many seeds, and sum up what its faults cost
    Sweep(study::Sweep),
    /// Compare transports and detectors over many faults, in tables and plots
    Compare(study::Compare),
    /// Start a scenario's fabric, and a command of yours as each rank
    Launch(run::Launch),
    /// Apply an event to the running fabric, or end one with the kind `clear`
    Fault(fault::Fault),
    /// Judge recorded histories against the promises
    Check(check::Check),
    /// Kill, pause and partition real processes at random, and judge the histories
    Chaos(chaos::Chaos),
    /// Simulate many small jobs under random faults, and judge each
    Campaign(campaign::Campaign),
    /// Draw random conditions, and compare Graywire with ignoring the links and with unplugging them
    Regret(regret::Regret),
    /// Show an earlier report again, or draw it as a page or a chart
    Render(render::Render),
}

/// The command line, whose help lists the laboratory's commands under a heading of their own.
fn command_line() -> clap::Command {
    let mut line = Cli::command().subcommand_help_heading("Running and operating a job");
    let mut listed = String::from("The laboratory:");
    for each in Lab::augment_subcommands(clap::Command::new("lab")).get_subcommands() {
        let about = each.get_about().cloned().unwrap_or_default();
        listed += &format!("\n  {:10}{about}", each.get_name());
        line = line.mut_subcommand(each.get_name(), |it| it.hide(true));
    }
    line.after_help(listed)
}

/// Runs the command with `args`, the first of which is the program's name, and returns its status.
pub fn main(args: impl IntoIterator<Item = impl Into<OsString>>) -> u8 {
    match Program::current() {
        Ok(program) => main_as(program.0, args),
        Err(error) => Failure::from(error).complain(),
    }
}

/// Like [`main`], where the running executable is not this command. The lab starts its workers by
/// running `program` with further arguments, so it must lead here: `python -m graywire`, say.
pub fn main_as(program: Vec<OsString>, args: impl IntoIterator<Item = impl Into<OsString>>) -> u8 {
    graywire::set_store_command([&program[..], &["store".into(), "--job".into()]].concat());
    let matches = command_line().try_get_matches_from(args.into_iter().map(Into::into));
    match matches.and_then(|it| Cli::from_arg_matches(&it)) {
        Ok(cli) => execute(cli.command, Program(program)).unwrap_or_else(Failure::complain),
        Err(error) => {
            let _ = error.print();
            error.exit_code() as u8
        }
    }
}

fn execute(command: Command, program: Program) -> Result<u8, Failure> {
    match command {
        Command::Lab(Lab::Demo(demo)) => demo.execute(program),
        Command::Lab(Lab::Run(run)) => run.execute(program),
        Command::Lab(Lab::Sim(sim)) => sim.execute(),
        Command::Lab(Lab::Sweep(sweep)) => sweep.execute(program),
        Command::Lab(Lab::Compare(compare)) => compare.execute(program),
        Command::Lab(Lab::Launch(launch)) => launch.execute(program),
        Command::Lab(Lab::Fault(fault)) => fault.execute(),
        Command::Status(show) => show.execute(),
        Command::Doctor(doctor) => doctor.execute(),
        Command::Drain(drain) => drain.execute(true),
        Command::Undrain(drain) => drain.execute(false),
        Command::Metrics(metrics) => metrics.execute(),
        Command::Agent(agent) => agent.execute(),
        Command::Trace(trace) => trace.execute(),
        Command::Store(store) => store.execute(),
        Command::Perf(args) => Ok(u8::from(!graywire_perf::run(&args)?)),
        Command::Lab(Lab::Check(check)) => check.execute(),
        Command::Lab(Lab::Chaos(chaos)) => chaos.execute(&program),
        Command::Lab(Lab::Campaign(campaign)) => campaign.execute(),
        Command::Lab(Lab::Regret(regret)) => regret.execute(program),
        Command::Lab(Lab::Render(render)) => render.execute(),
        Command::Internal { role, command } => {
            Ok(graywire_lab::serve(&role, &Program(command)).map(|()| 0)?)
        }
    }
}
