//! The arguments with which `graywire agent` watches switches by gNMI.

use std::path::PathBuf;
use std::time::Duration;

use clap::{ArgGroup, Args};
use graywire_agent::SwitchesConfig;
use graywire_gnmi::{Credentials, Settings};

use crate::Failure;

/// The agent keeps the counts of so many samples.
const MAX_LAG_SAMPLES: u32 = 15;

#[derive(Args)]
#[command(next_help_heading = "Switches that run no agent")]
#[command(group(ArgGroup::new("targets").args(["gnmi", "gnmi_switches"]).multiple(true)))]
#[group(requires = "targets")]
pub struct Gnmi {
    /// Watch this switch's counters by gNMI. Give several with commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    gnmi: Vec<String>,
    /// A list of switches, one to a line: HOST:PORT [NAME]
    #[arg(long, value_name = "FILE")]
    gnmi_switches: Option<PathBuf>,
    /// A port map, which overrules LLDP, one link to a line: SWITCH PORT HOST INTERFACE
    #[arg(long, value_name = "FILE")]
    gnmi_ports: Option<PathBuf>,
    /// A file that holds USER:PASSWORD
    #[arg(long, value_name = "FILE")]
    gnmi_login_file: Option<PathBuf>,
    /// The authorities to trust, or the switches' own certificates [default: the system's]
    #[arg(long, value_name = "PEM")]
    gnmi_ca: Option<PathBuf>,
    /// The agent's certificate, for switches that ask for one
    #[arg(long, value_name = "PEM", requires = "gnmi_key")]
    gnmi_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "PEM", requires = "gnmi_cert")]
    gnmi_key: Option<PathBuf>,
    /// From one sample to the next
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = interval)]
    gnmi_interval: Duration,
    // A lower one finds a loss that leaves no frame errors sooner, in proportion. The default is
    // high because one that is too low condemns healthy links. Lower it only for a switch whose
    // timestamps are known to be those of its hardware's reads. See `journal/gnmi.md`.
    /// How much older than its timestamp a count can be [default: 3 samples, and at least 3s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    gnmi_lag: Option<Duration>,
    /// Run this for each verdict on a switch's port
    #[arg(long, value_name = "PROGRAM")]
    gnmi_hook: Option<PathBuf>,
    /// Read those files, print the switches and the port map, and exit
    #[arg(long)]
    pub gnmi_check: bool,
}

fn interval(text: &str) -> Result<Duration, &'static str> {
    let allowed = Duration::from_millis(200)..=Duration::from_secs(300);
    let interval = humantime::parse_duration(text).ok().filter(|it| allowed.contains(it));
    interval.ok_or("it must be from 200ms to 300s")
}

impl Gnmi {
    pub fn config(&self) -> Result<Option<SwitchesConfig>, Failure> {
        if self.gnmi.is_empty() && self.gnmi_switches.is_none() {
            return Ok(None);
        }
        let settings = self.settings().map_err(Failure::input)?;
        Ok(Some(SwitchesConfig { settings, hook: self.gnmi_hook.clone() }))
    }

    fn settings(&self) -> Result<Settings, String> {
        let credentials = Credentials {
            trusted: self.gnmi_ca.clone(),
            identity: self.gnmi_cert.clone().zip(self.gnmi_key.clone()),
            login: self.gnmi_login_file.clone(),
        };
        let mut settings = Settings::new(self.gnmi_interval, credentials);
        settings.lag = self.gnmi_lag.unwrap_or(settings.lag);
        if settings.lag > MAX_LAG_SAMPLES * settings.interval {
            return Err(format!(
                "--gnmi-lag can be at most {MAX_LAG_SAMPLES} times --gnmi-interval"
            ));
        }
        self.gnmi.iter().try_for_each(|it| settings.add_switch(it, None))?;
        self.gnmi_switches.iter().try_for_each(|it| settings.read_switches(it))?;
        self.gnmi_ports.iter().try_for_each(|it| settings.read_ports(it))?;
        settings.credentials.check().map(|()| settings)
    }
}
