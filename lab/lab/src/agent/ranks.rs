//! This machine's ranks: workers, or the launched command.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use graywire::{Feed, now};
use graywire_scenario::Scenario;
use graywire_wire::{Key, Rank};
use nix::sys::signal::Signal;
use nix::unistd::Pid;

use super::proxy::Proxy;
use super::{Context, Input, Wanted, environment};
use crate::channel::{Reader, Writer};
use crate::process::{Group, await_exit};
use crate::protocol::{AgentMessage, Exit, RankMessage, WorkerCommand};

/// A worker reads its commands on a thread of its own, so only a paused one could hold the agent up.
const COMMAND_TIMEOUT: Duration = Duration::from_millis(20);

pub struct Ranks {
    scenario: Scenario,
    seats: BTreeMap<Rank, Seat>,
    /// Only a launched command needs this: a worker has a line of its own.
    feed: Option<Feed>,
    is_stopping: bool,
}

/// One rank, whichever process holds it.
struct Seat {
    variables: Vec<(String, String)>,
    wanted: Wanted,
    straggle: Duration,
    holder: Option<Holder>,
    starts: u32,
    failures: u32,
    /// Its command has ended by itself, and is not run again.
    is_retired: bool,
}

struct Holder {
    group: Group,
    commands: Option<Writer<WorkerCommand>>,
    told_straggle: Duration,
    was_killed: bool,
}

impl Ranks {
    /// Starts nothing until [`set`](Self::set) says what is wanted.
    pub fn new(
        context: &Context<'_>,
        scenario: &Scenario,
        key: Key,
        life: u32,
        proxy: &Proxy,
    ) -> io::Result<Self> {
        let seat = |rank| Seat {
            variables: environment::variables(context, scenario, key, rank, proxy.address(rank)),
            wanted: Wanted::Dead,
            straggle: Duration::ZERO,
            holder: None,
            starts: life,
            failures: 0,
            is_retired: false,
        };
        let ranks = context.placement.ranks_on(context.machine);
        let (is_launch, inbox) = (context.setup.launch.is_some(), context.inbox.clone());
        let relay =
            move |rank, at, event| drop(inbox.send(Input::Word(rank, RankMessage::Saw(at, event))));
        Ok(Self {
            scenario: scenario.clone(),
            seats: ranks.map(|rank| (rank, seat(rank))).collect(),
            feed: is_launch.then(|| Feed::listen(key, relay)).transpose()?,
            is_stopping: false,
        })
    }

    /// Adds a variable to every rank's environment.
    pub fn export(&mut self, name: &str, value: &str) {
        for seat in self.seats.values_mut() {
            seat.variables.push((name.into(), value.into()));
        }
    }

    /// `wish` gives each rank's state and extra compute.
    pub fn set(
        &mut self,
        context: &Context<'_>,
        wish: impl Fn(Rank) -> (Wanted, Duration),
    ) -> io::Result<()> {
        for (&rank, seat) in &mut self.seats {
            (seat.wanted, seat.straggle) = wish(rank);
            seat.enforce();
        }
        let mut ranks = context.placement.ranks_on(context.machine);
        ranks.try_for_each(|rank| self.fill(context, rank))
    }

    /// Starts a process for `rank`, if it should have one and has none.
    fn fill(&mut self, context: &Context<'_>, rank: Rank) -> io::Result<()> {
        let is_vacant = |seat: &&mut Seat| {
            seat.holder.is_none() && !seat.is_retired && seat.wanted != Wanted::Dead
        };
        let Some(seat) = self.seats.get_mut(&rank).filter(is_vacant).filter(|_| !self.is_stopping)
        else {
            return Ok(());
        };
        let (mut command, mut line) = (context.setup.program.internal("worker"), None);
        if let Some(launch) = &context.setup.launch {
            command = context.setup.program.supervising(&launch.command);
            command.envs(self.feed.iter().map(Feed::variable));
        } else {
            let (ours, theirs) = UnixStream::pair()?;
            command.stdin(OwnedFd::from(theirs));
            crate::os::give_way_to_switches(&mut command);
            line = Some(ours);
        }
        command.envs(seat.variables.iter().cloned());
        command.env("TORCHELASTIC_RESTART_COUNT", seat.starts.to_string());
        let group = match context.setup.launch {
            Some(_) => Group::spawn_supervisor(&mut command)?,
            None => Group::spawn(&mut command)?,
        };
        context.tell(AgentMessage::Spawned(rank));
        let words = line.as_ref().map(UnixStream::try_clone).transpose()?;
        attend(context, rank, group.id(), words);
        let mut holder = Holder {
            group,
            commands: line.as_ref().map(UnixStream::try_clone).transpose()?.map(Writer::new),
            told_straggle: Duration::ZERO,
            was_killed: false,
        };
        holder.command(WorkerCommand::Brief(Box::new(self.scenario.clone())));
        line.map_or(Ok(()), |line| line.set_write_timeout(Some(COMMAND_TIMEOUT)))?;
        (seat.holder, seat.starts) = (Some(holder), seat.starts + 1);
        seat.enforce();
        Ok(())
    }

    pub fn command_all(&mut self, cue: &WorkerCommand) {
        self.holders().for_each(|holder| holder.command(cue.clone()));
    }

    pub fn process_ids(&self) -> impl Iterator<Item = Pid> {
        self.seats.values().filter_map(|seat| Some(seat.holder.as_ref()?.group.id()))
    }

    fn holders(&mut self) -> impl Iterator<Item = &mut Holder> {
        self.seats.values_mut().filter_map(|seat| seat.holder.as_mut())
    }

    pub fn handle_hang_up(&mut self, rank: Rank, id: Pid) {
        let holder = self.seats.get_mut(&rank).and_then(|seat| seat.holder.as_mut());
        if let Some(holder) = holder.filter(|holder| holder.group.id() == id) {
            holder.commands = None;
        }
    }

    pub fn handle_gone(&mut self, context: &Context<'_>, rank: Rank, id: Pid) -> io::Result<()> {
        let Some(seat) = self.seats.get_mut(&rank) else {
            return Ok(());
        };
        let Some(holder) = seat.holder.take_if(|holder| holder.group.id() == id) else {
            return Ok(());
        };
        let status = holder.group.finish()?;
        let exit = match holder.was_killed || self.is_stopping {
            true => Exit::Ordered,
            false => seat.judge_exit(context, status),
        };
        seat.is_retired = matches!(exit, Exit::Clean | Exit::Failed(_));
        context.tell(AgentMessage::Exited(rank, context.clock.shared(now()), exit));
        self.fill(context, rank)
    }

    /// Asks every process to end. A paused one is not woken to report on a run that is over.
    pub fn stop(&mut self) {
        self.is_stopping = true;
        let is_launch = self.feed.is_some();
        for holder in self.holders() {
            if holder.group.is_paused {
                holder.group.signal(Signal::SIGKILL);
            } else if is_launch {
                holder.group.signal(Signal::SIGTERM);
            }
            holder.command(WorkerCommand::Stop);
        }
    }

    pub fn have_stopped(&self) -> bool {
        let is_done = |holder: &Holder| self.feed.is_none() && holder.commands.is_none();
        self.seats.values().all(|seat| seat.holder.as_ref().is_none_or(is_done))
    }
}

impl Drop for Ranks {
    /// All are killed before any is waited for, so that they free their memory side by side.
    fn drop(&mut self) {
        for holder in self.seats.values().filter_map(|seat| seat.holder.as_ref()) {
            holder.group.signal(Signal::SIGKILL);
        }
    }
}

impl Seat {
    fn enforce(&mut self) {
        let Some(holder) = self.holder.as_mut().filter(|holder| !holder.was_killed) else {
            return;
        };
        if self.wanted == Wanted::Dead {
            holder.was_killed = true;
            return holder.group.signal(Signal::SIGKILL);
        }
        holder.group.set_paused(self.wanted == Wanted::Paused);
        if self.wanted == Wanted::Running && holder.told_straggle != self.straggle {
            holder.told_straggle = self.straggle;
            holder.command(WorkerCommand::Straggle(self.straggle));
        }
    }

    /// A worker ends by itself only through a bug, but anyone may kill one to see what happens.
    fn judge_exit(&mut self, context: &Context<'_>, status: ExitStatus) -> Exit {
        let restarts = match &context.setup.launch {
            Some(_) if status.success() => return Exit::Clean,
            Some(launch) => self.failures < launch.max_restarts,
            None => matches!(status.signal(), Some(libc::SIGKILL | libc::SIGTERM)),
        };
        self.failures += 1;
        match restarts {
            true => Exit::Restarting(status.to_string()),
            false => Exit::Failed(status.to_string()),
        }
    }
}

impl Holder {
    fn command(&mut self, cue: WorkerCommand) {
        // A worker that cannot be reached has died, which its attendant reports.
        let _ = self.commands.as_mut().map(|commands| commands.send(cue));
    }
}

/// Passes on all that a process says, and then its end.
fn attend(context: &Context<'_>, rank: Rank, id: Pid, words: Option<UnixStream>) {
    let inbox = context.inbox.clone();
    std::thread::spawn(move || {
        for word in words.into_iter().flat_map(Reader::new) {
            inbox.send(Input::Word(rank, word)).ok()?;
        }
        inbox.send(Input::HungUp(rank, id)).ok()?;
        await_exit(id);
        inbox.send(Input::Gone(rank, id)).ok()
    });
}
