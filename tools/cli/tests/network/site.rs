//! Hosts on a Linux bridge for each rail, and a management network that is never harmed.

use crate::machine::{Machine, Process, eventually};

pub const STEP_FOR_EVER: &str = "perf all-reduce -b 64K -e 64K -n 100000000";

pub struct Site {
    pub switch: Machine,
    pub hosts: Vec<Machine>,
    rails: usize,
    key: String,
}

impl Site {
    /// Host `h`'s interface `nicR` is 10.(R+1).0.(h+1), and is cabled to the switch's `hH-nicR`.
    pub fn new(hosts: usize, rails: usize) -> Self {
        let (switch, hosts) = (Machine::new(), Vec::from_iter((0..hosts).map(|_| Machine::new())));
        let key = graywire::fresh_key().unwrap().0.map(|byte| format!("{byte:02x}")).concat();
        let site = Self { switch, hosts, rails, key };
        let names = (0..rails).map(|rail| format!("nic{rail}"));
        for (subnet, name) in ["manage".into()].into_iter().chain(names).enumerate() {
            site.switch.shell(&format!("ip link add name {name}-rail up type bridge"));
            (0..site.hosts.len()).for_each(|index| site.plug(index, subnet, &name));
        }
        site
    }

    /// Gives a host the interface of this name.
    pub fn plug(&self, index: usize, subnet: usize, name: &str) {
        let (switch, host) = (&self.switch, &self.hosts[index]);
        switch.connect(&format!("h{index}-{name}"), host, name);
        switch.shell(&format!("ip link set dev h{index}-{name} master {name}-rail"));
        // Unless the sender cuts its bursts into frames, they would be dropped only whole. A NIC keeps its MAC address.
        host.shell(&format!(
            "ip link set dev {name} gso_max_segs 1 address 2:0:0:0:{subnet:x}:{index:x}
             ip address add 10.{subnet}.0.{}/24 dev {name}",
            index + 1
        ));
    }

    /// Has the switch apply these rules of nftables to all that it forwards.
    pub fn filter(&self, rules: &str) {
        let table = format!(
            "table bridge faults {{ chain wire {{ type filter hook forward priority 0; {rules}; }}; }}"
        );
        self.switch.shell(&format!("echo '{table}' | nft -f -"));
    }

    /// Starts these ranks of a job that has `each` on every host. All that they print is in their logs.
    pub fn launch(
        &self,
        each: usize,
        ranks: impl IntoIterator<Item = usize>,
        variables: &str,
        command: &str,
    ) -> Vec<Process> {
        let interfaces = Vec::from_iter((0..self.rails).map(|rail| format!("nic{rail}"))).join(",");
        let start = |rank: usize| {
            self.hosts[rank / each].start(&format!(
                "env RANK={rank} LOCAL_RANK={} WORLD_SIZE={} MASTER_ADDR=10.0.0.1 GRAYWIRE_KEY={} GRAYWIRE_FLIGHTS=off \
                 GRAYWIRE_LAUNCH=test GRAYWIRE_INTERFACES={interfaces} {variables} $GRAYWIRE {command} >&2",
                rank % each,
                each * self.hosts.len(),
                self.key,
            ))
        };
        ranks.into_iter().map(start).collect()
    }

    /// Starts a job that never ends, and waits for it to step.
    pub fn step(&self, each: usize, variables: &str) -> Vec<Process> {
        let job = self.launch(each, 0..each * self.hosts.len(), variables, STEP_FOR_EVER);
        self.status_with(0, "HEALTHY at step");
        job
    }

    /// What `status --json` prints at this host, or null if it fails.
    pub fn json(&self, host: usize, options: &str) -> serde_json::Value {
        let text = self.hosts[host].attempt(&format!("$GRAYWIRE status --json {options}")).1;
        serde_json::from_str(&text).unwrap_or_default()
    }

    /// The first status at this host that holds `text`.
    #[track_caller]
    pub fn status_with(&self, host: usize, text: &str) -> String {
        let mut status = String::new();
        eventually(text, || {
            status = self.hosts[host].attempt("$GRAYWIRE status").1;
            status.contains(text)
        });
        println!("{status}");
        status
    }
}

/// Each one's exit status, and all that it printed.
pub fn ends(job: Vec<Process>) -> Vec<(i32, String)> {
    let end = |mut rank: Process| {
        eventually("the rank exits", || rank.child.try_wait().unwrap().is_some());
        (rank.child.wait().unwrap().code().unwrap_or(-1), rank.log())
    };
    job.into_iter().map(end).collect()
}

/// The same settings, for a process that stands for a new one and not for its own next job.
pub fn anew(settings: graywire::Settings) -> graywire::Settings {
    graywire::Venue::forget(&settings);
    settings
}
