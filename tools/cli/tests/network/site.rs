//! Hosts on a Linux bridge for each rail, and a management network that is never harmed.

use std::time::Duration;

use graywire::{Communicator, Key, Settings};

use crate::machine::{Machine, Process, eventually};

pub const STEP_FOR_EVER: &str = "perf all-reduce -b 64K -e 64K -n 100000000";

pub struct Site {
    pub switch: Machine,
    pub hosts: Vec<Machine>,
    rails: usize,
    key: Key,
}

impl Site {
    /// Host `h`'s interface `nicR` is 10.(R+1).0.(h+1), and is cabled to the switch's `hH-nicR`.
    pub fn new(hosts: usize, rails: usize) -> Self {
        let (switch, hosts) = (Machine::new(), Vec::from_iter((0..hosts).map(|_| Machine::new())));
        let key = graywire::fresh_key().unwrap();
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
        let start = |rank: usize| {
            let (local, size) = (rank % each, each * self.hosts.len());
            let place = format!("RANK={rank} LOCAL_RANK={local} WORLD_SIZE={size}");
            self.launch_on(&self.hosts[rank / each], &format!("{place} {variables}"), command)
        };
        ranks.into_iter().map(start).collect()
    }

    /// Starts one rank, whose place is among the `variables`.
    pub fn launch_on(&self, machine: &Machine, variables: &str, command: &str) -> Process {
        let interfaces = self.interfaces().join(",");
        machine.start(&format!(
            "env MASTER_ADDR=10.0.0.1 GRAYWIRE_KEY={} GRAYWIRE_FLIGHTS=off GRAYWIRE_LAUNCH=test \
             GRAYWIRE_INTERFACES={interfaces} {variables} $GRAYWIRE {command} >&2",
            self.key.0.map(|byte| format!("{byte:02x}")).concat(),
        ))
    }

    /// Those of a rank of the same job as [`launch`](Self::launch) starts, for this process.
    pub fn settings(&self, rank: u32, size: u32) -> Settings {
        Settings {
            key: Some(self.key),
            deadline: Duration::from_secs(60),
            join_timeout: Duration::from_secs(60),
            master: "10.0.0.1".into(),
            interfaces: self.interfaces(),
            local_rank: Some(0),
            launch: Some("test".into()),
            ..Settings::new(rank, size)
        }
    }

    /// Starts a rank in this process, with [`Communicator::init`] or `connect`. It stands for a new
    /// process on this `host`, and not for this one's next job.
    pub fn start_here(
        &self,
        host: usize,
        settings: Settings,
        start: fn(Settings) -> Result<Communicator, graywire::Error>,
    ) -> Communicator {
        self.hosts[host].within(|| {
            graywire::Venue::forget(&settings);
            start(settings).unwrap()
        })
    }

    fn interfaces(&self) -> Vec<String> {
        (0..self.rails).map(|rail| format!("nic{rail}")).collect()
    }

    /// How many bytes this `host` has received, and sent, by the NIC of this `rail`.
    pub fn bytes(&self, host: usize, rail: usize) -> [u64; 2] {
        let line = self.hosts[host].shell(&format!("grep nic{rail}: /proc/net/dev | cut -d: -f2"));
        [0, 8].map(|column| line.split_whitespace().nth(column).unwrap().parse().unwrap())
    }

    /// What follows a command's variables to run it as another user, by way of `wrapper`.
    pub fn as_other_user(&self, wrapper: &str) -> String {
        self.hosts.iter().for_each(|it| _ = it.shell("chmod 1777 .; cp $GRAYWIRE graywire"));
        format!("TMPDIR=. setpriv --reuid 4321 {wrapper} sh -c 'exec ./graywire \"$@\"'")
    }

    /// Gives this order at this host until it is confirmed.
    #[track_caller]
    pub fn drain(&self, host: usize, link: &str) {
        let order = format!("$GRAYWIRE drain {link}");
        eventually("it is drained", || self.hosts[host].attempt(&order).0 == 0);
    }

    /// Gives it at host 0 until that fails for this `reason`, since a rank may be slow to answer. It
    /// must never succeed.
    #[track_caller]
    pub fn refuses_to_drain(&self, link: &str, reason: &str) {
        eventually(reason, || {
            let (status, text) = self.hosts[0].attempt(&format!("$GRAYWIRE drain {link}"));
            assert_ne!(status, 0, "{text}");
            text.contains(reason)
        });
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

pub fn together<A: Send, B>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B,
) -> (A, B) {
    std::thread::scope(|scope| {
        let (first, second) = (scope.spawn(first), second());
        (first.join().unwrap(), second)
    })
}
