//! `graywire agent`, and `graywire agent submit`.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;

use clap::{Args, Subcommand, ValueEnum};
use graywire_agent::{Config, DEFAULT_PORT, Submission};
use graywire_wire::{Direction, Key, LinkFault, Symptom};

use crate::gnmi::Gnmi;
use crate::{Failure, say};

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Agent {
    #[command(subcommand)]
    command: Option<Command>,
    /// The interfaces to watch, as in eth0 or 'swp*' [default: every physical Ethernet interface]
    interfaces: Vec<String>,
    #[command(flatten)]
    secret: Secret,
    /// How to count the link's traffic. Probes are counted either way
    #[arg(long, value_enum, default_value = "colours")]
    counting: Counting,
    /// The frames a second that a link should carry each way, if need be as probes
    #[arg(long, value_name = "FRAMES", default_value_t = graywire_agent::PortConfig::PROBES_PER_S)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=100_000))]
    probe_rate: u32,
    /// What to do about a faulty uplink, where a routing daemon such as FRR runs
    // `withdraw` moves traffic off a gray uplink within 200 ms. It is off because a second fault can then
    // part two leaves, and suits a fabric with no aggregates. See `journal/uplinks-that-never-part.md`.
    #[arg(long, value_enum, default_value = "report")]
    uplinks: Uplinks,
    /// Where to take submissions, and word from neighbours whose link is dead (UDP)
    #[arg(long, value_name = "ADDRESS", default_value_t = ([0; 4], DEFAULT_PORT).into())]
    listen: SocketAddr,
    // It gains a history of each link's loss; there is no figure for that, or for its cost. It is off because it
    // opens a port that asks for no key. Turn it on where Prometheus scrapes. See `journal/operator.md`.
    /// Serve Prometheus metrics here, as in 127.0.0.1:9465
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    // It gains an action outside Graywire, such as draining a node in Slurm; nothing was measured. It is off because
    // that action is each site's own. Turn it on where something should follow a verdict. No journal entry covers
    // it; see "Hooks, and Slurm" in `docs/agent.md`.
    /// Run this for each verdict, which it finds in its environment
    #[arg(long, value_name = "PROGRAM")]
    hook: Option<PathBuf>,
    /// Where to remember which links are dead
    #[arg(long, value_name = "DIRECTORY", default_value = "/run/graywire-agent")]
    state: PathBuf,
    #[command(flatten)]
    gnmi: Box<Gnmi>,
}

#[derive(Args)]
struct Secret {
    /// A file that holds the secret which all agents share
    #[arg(long, value_name = "FILE", default_value = "/etc/graywire/agent.key")]
    key_file: PathBuf,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Counting {
    /// By eBPF where both ends can, and otherwise by the interfaces' counters
    Colours,
    /// Only by the interfaces' counters. No eBPF is loaded, and no frame is altered
    Counters,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Uplinks {
    /// Take it out of ECMP until it is fit, wherever there is a better way. A second fault can then part two leaves
    Withdraw,
    /// Only tell the log, the metrics and the hook
    Report,
}

#[derive(Subcommand)]
enum Command {
    /// Give a running agent a verdict from other telemetry
    Submit(Submit),
}

#[derive(Args)]
struct Submit {
    /// An interface that the agent watches, by its name, its MAC address or one of its IP addresses
    interface: String,
    /// The share of frames that its link loses, as in 0.005; 1 if it is dead
    #[arg(long, value_name = "SHARE", required_unless_present = "clear", value_parser = share)]
    loss: Option<f64>,
    /// Withdraw the last submission, and any verdict of silence whose far agent has gone
    #[arg(long, conflicts_with = "loss")]
    clear: bool,
    /// Which way, as that interface sees it
    #[arg(long, value_enum, default_value = "both")]
    direction: Way,
    /// For how many seconds the verdict stands, unless it is submitted again
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    seconds: u32,
    /// The agent's machine, as HOST or HOST:PORT. Give several of its addresses with commas
    #[arg(long, value_name = "HOST", default_value = "127.0.0.1", value_delimiter = ',')]
    to: Vec<String>,
    #[command(flatten)]
    secret: Secret,
}

#[derive(Clone, Copy, ValueEnum)]
enum Way {
    Sending,
    Receiving,
    Both,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (1e-6..=1.0).contains(it)).ok_or("it must be from 0.000001 to 1")
}

impl Secret {
    fn read(&self) -> Result<Key, Failure> {
        graywire_agent::read_key(&self.key_file).map_err(Failure::input)
    }
}

impl Agent {
    pub fn execute(self) -> Result<u8, Failure> {
        let Self {
            command,
            interfaces,
            secret,
            counting,
            probe_rate,
            uplinks,
            listen,
            metrics,
            hook,
            state,
            gnmi,
        } = self;
        if let Some(Command::Submit(submit)) = command {
            return submit.execute();
        }
        let switches = gnmi.config()?;
        if let Some(switches) = switches.as_ref().filter(|_| gnmi.gnmi_check) {
            say(format_args!("{}", switches.settings.to_string().trim_end()));
            return Ok(0);
        }
        let (key, colours) = (secret.read()?, counting == Counting::Colours);
        let probes_per_s = probe_rate;
        graywire_agent::run(Config {
            interfaces,
            key,
            colours,
            probes_per_s,
            withdraws: uplinks == Uplinks::Withdraw,
            listen,
            metrics,
            hook,
            state,
            switches,
        })?;
        Ok(0)
    }
}

impl Submit {
    fn execute(self) -> Result<u8, Failure> {
        let mut addresses = Vec::new();
        for host in &self.to {
            let found = graywire_agent::resolve(host);
            addresses
                .extend(found.map_err(|error| Failure::input(format!("--to {host}: {error}")))?);
        }
        let fault = self.loss.map(|loss| LinkFault {
            symptom: if loss < 1.0 { Symptom::Lossy } else { Symptom::Silent },
            direction: match self.direction {
                Way::Sending => Direction::Up,
                Way::Receiving => Direction::Down,
                Way::Both => Direction::Both,
            },
            loss_ppm: (loss * 1e6).round() as u32,
            delay_us: 0,
            hold_ms: 1000 * self.seconds,
        });
        let submission = Submission { interface: self.interface, fault };
        match graywire_agent::submit(&addresses, self.secret.read()?, &submission) {
            Ok(name) if self.clear => {
                say(format_args!("{name}: the submitted verdict is withdrawn"))
            }
            Ok(name) => say(format_args!("{name}: held faulty for {} s", self.seconds)),
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(Failure::input(error)),
            Err(error) => return Err(error.into()),
        }
        Ok(0)
    }
}
