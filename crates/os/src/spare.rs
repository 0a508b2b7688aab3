//! How much processor time this process could have without taking it from other work.
//!
//! That is the idle time of the cores that it may run on, or what its control groups' quotas leave
//! if that is less.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::time::Duration;

use graywire_wire::Time;
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

use crate::now;

/// `/proc/stat` counts in hundredths of a second, so this measures a core to within 4%.
const LEAST_INTERVAL: Duration = Duration::from_millis(250);
/// On a machine of many cores it is slow to read, which may take one part in so many of the time.
const TIME_PARTS: u32 = 1000;

/// A control group's limit.
struct Quota {
    cores: f64,
    /// The file that has the processor time which the group has used, and its units in a second.
    usage: (PathBuf, f64),
}

impl Quota {
    /// Those of the groups that `listing` names, as `/proc/self/cgroup` does, and of their parents.
    fn all(root: &Path, listing: &str) -> Vec<Self> {
        let groups = listing.lines().filter_map(|it| it.split_once(':')?.1.split_once(":/"));
        let groups = groups.filter(|it| it.0.is_empty() || it.0.split(',').any(|it| it == "cpu"));
        let quota = |group: &Path| {
            let (two, one) = (root.join(group), root.join("cpu").join(group));
            if let Some(cores) =
                number(&two.join("cpu.max"), 0).zip(number(&two.join("cpu.max"), 1))
            {
                return Some(Self { cores: cores.0 / cores.1, usage: (two.join("cpu.stat"), 1e6) });
            }
            let allowed = number(&one.join("cpu.cfs_quota_us"), 0).filter(|&it| it > 0.0)?;
            let cores = allowed / number(&one.join("cpu.cfs_period_us"), 0)?;
            Some(Self {
                cores,
                usage: (root.join("cpuacct").join(group).join("cpuacct.usage"), 1e9),
            })
        };
        groups.flat_map(|it| Path::new(it.1).ancestors()).filter_map(quota).collect()
    }

    /// The seconds that it has left unused by this time, from some start.
    fn unused(&self, at: Time) -> Option<f64> {
        Some(self.cores * at.0 as f64 / 1e9 - number(&self.usage.0, 0)? / self.usage.1)
    }
}

/// The number at this place among those in a file.
fn number(path: &Path, place: usize) -> Option<f64> {
    read_to_string(path).ok()?.split_whitespace().filter_map(|it| it.parse().ok()).nth(place)
}

/// The seconds for which the `allowed` cores have been idle, by the text of `/proc/stat`.
fn idle_seconds(stat: &str, allowed: &CpuSet) -> f64 {
    let ticks = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        allowed.is_set(words.next()?.parse().ok()?).ok()?.then_some(())?;
        Some(words.skip(3).take(2).filter_map(|it| it.parse::<f64>().ok()).sum::<f64>())
    };
    stat.lines().filter_map(ticks).sum::<f64>() / 100.0
}

/// Measures that from time to time.
pub struct SpareCores {
    quotas: Vec<Quota>,
    /// The last reading: its time, the affinity, and the idle seconds by that and by each quota.
    last: (Time, CpuSet, Vec<Option<f64>>),
    due_at: Time,
}

impl Default for SpareCores {
    fn default() -> Self {
        let listing = read_to_string("/proc/self/cgroup").unwrap_or_default();
        let quotas = Quota::all(Path::new("/sys/fs/cgroup"), &listing);
        Self { quotas, last: Default::default(), due_at: Time::ZERO }
    }
}

impl SpareCores {
    pub fn next_wake(&self) -> Time {
        self.due_at
    }

    /// How many cores have been spare since the last answer, if it is time for the next.
    pub fn poll(&mut self, at: Time) -> Option<f32> {
        if at < self.due_at {
            return None;
        }
        let (began, allowed) = (crate::processor_time(), sched_getaffinity(Pid::this()));
        let (allowed, stat) = (allowed.unwrap_or_default(), read_to_string("/proc/stat"));
        // A sandbox may show no time at all.
        let idle = stat.ok().map(|it| idle_seconds(&it, &allowed)).filter(|&it| it > 0.0);
        let at = now();
        let all = [idle].into_iter().chain(self.quotas.iter().map(|it| it.unused(at))).collect();
        self.due_at = at + LEAST_INTERVAL.max(TIME_PARTS * (crate::processor_time() - began));
        let (then, was_allowed, before) = std::mem::replace(&mut self.last, (at, allowed, all));
        let spare = self.last.2.iter().zip(before).filter_map(|(&to, from)| Some(to? - from?));
        let least = spare.reduce(f64::min).filter(|_| was_allowed == allowed)?;
        Some((least / (at - then).as_secs_f64()).max(0.0) as f32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_idle_time_counts() {
        let mut allowed = CpuSet::new();
        [1, 2].into_iter().for_each(|it| allowed.set(it).unwrap());
        let stat =
            "cpu  9 9 9 900 9\ncpu0 1 1 1 500 1\ncpu1 1 1 1 100 20 7\ncpu2 1 1 1 30 0\nintr 1";
        assert_eq!(idle_seconds(stat, &allowed), 1.5);
    }

    #[test]
    fn quotas_are_found_in_both_versions_and_in_parents() {
        let root = tempfile::tempdir().unwrap();
        let files = [
            ("pod/cpu.max", "150000 100000\n"),
            ("pod/cpu.stat", "usage_usec 2000000\nuser_usec 5\n"),
            ("pod/job/cpu.max", "max 100000\n"),
            ("cpu/old/cpu.cfs_quota_us", "50000\n"),
            ("cpu/old/cpu.cfs_period_us", "100000\n"),
            ("cpuacct/old/cpuacct.usage", "1000000000\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
        ];
        for (name, text) in files {
            std::fs::create_dir_all(root.path().join(name).parent().unwrap()).unwrap();
            std::fs::write(root.path().join(name), text).unwrap();
        }
        let quotas = Quota::all(root.path(), "3:cpuset:/pod\n2:cpu,cpuacct:/old\n0::/pod/job\n");
        let unused = Vec::from_iter(quotas.iter().map(|it| it.unused(Time(4_000_000_000))));
        assert_eq!(unused, [Some(1.0), Some(4.0)]);
    }
}
