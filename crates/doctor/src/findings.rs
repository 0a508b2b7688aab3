//! Puts bad paths down to their cause, as Boolean network tomography does: a NIC is named if all its paths share a
//! symptom, a rail if all its NICs' do, and otherwise the two ends of each path.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;

use super::loss::is_lossy;
use super::measure::PathResult;
use super::rail::Host;
use super::rdma::{NicResult, Tested};

/// A path is slow if the upper quartile of all paths is so many times quicker.
const SLOW_FACTOR: f64 = 4.0;
const MOST_PRINTED: usize = 32;

/// What the doctor found. `Display` gives what `graywire doctor` prints.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// One sentence for each thing that is wrong.
    pub problems: Vec<String>,
    servers: usize,
    rails: Vec<RailSummary>,
    /// One for each rail, if the verbs carrier is to be used.
    rdma: Vec<RdmaSummary>,
}

/// How many of a rail's NICs passed each test.
#[derive(Clone, Debug, Default, Serialize)]
struct RdmaSummary {
    opened: usize,
    reached: usize,
    fences_held: usize,
}

#[derive(Clone, Debug, Serialize)]
struct RailSummary {
    rail: usize,
    paths: usize,
    reached: usize,
    least_mtu: Option<usize>,
    worst_loss_rate: Option<f64>,
    least_bits_per_second: Option<f64>,
    median_bits_per_second: Option<f64>,
}

/// Says whether a path has a symptom, if that was measured.
type Test<'a> = &'a dyn Fn(&PathResult) -> Option<bool>;
/// Puts in words a symptom that these paths share.
type Wording<'a> = &'a dyn Fn(&[&PathResult]) -> String;

impl Report {
    pub(super) fn new(hosts: &[Host], paths: &[PathResult]) -> Self {
        let has = |host: usize, rail| hosts.get(host).is_some_and(|it| rail < it.nics.len());
        let paths =
            Vec::from_iter(paths.iter().filter(|it| has(it.from, it.rail) && has(it.to, it.rail)));
        let usual_rate =
            quantile(paths.iter().filter_map(|it| it.bits_per_second()), 0.75).unwrap_or(0.0);
        let (problems, rails, rdma) = Default::default();
        let mut report = Self { problems, servers: hosts.len(), rails, rdma };
        for rail in 0..hosts.iter().map(|it| it.nics.len()).max().unwrap_or(0) {
            let paths = Vec::from_iter(paths.iter().copied().filter(|it| it.rail == rail));
            report.check_settings(hosts, rail);
            report.check_paths(hosts, &paths, usual_rate);
            let rates = || paths.iter().filter_map(|it| it.bits_per_second());
            report.rails.push(RailSummary {
                rail,
                paths: paths.len(),
                reached: paths.iter().filter(|it| it.round_trip.is_some()).count(),
                least_mtu: paths.iter().filter_map(|it| it.mtu).min(),
                worst_loss_rate: quantile(paths.iter().filter_map(|it| loss_rate(&[it])), 1.0),
                least_bits_per_second: quantile(rates(), 0.0),
                median_bits_per_second: quantile(rates(), 0.5),
            });
        }
        report
    }

    /// Takes what each server has found of its RDMA NICs.
    pub(super) fn add_rdma(&mut self, hosts: &[Host], servers: &[Vec<NicResult>]) {
        self.rdma.resize(self.rails.len(), RdmaSummary::default());
        for (server, (host, results)) in hosts.iter().zip(servers).enumerate() {
            for (rail, result) in results.iter().enumerate().take(host.nics.len()) {
                let name = name_of(hosts, server, rail);
                match result {
                    Ok(tested) => self.check_rdma(hosts, (&name, rail), tested),
                    Err(error) => self.problems.push(format!("{name} has no RDMA: {error}")),
                }
            }
        }
    }

    fn check_rdma(&mut self, hosts: &[Host], (name, rail): (&str, usize), tested: &Tested) {
        let Tested { device, from, arrival, fences_hold } = tested;
        let summary = &mut self.rdma[rail];
        summary.opened += 1;
        summary.reached += usize::from(arrival.is_ok());
        summary.fences_held += usize::from(*fences_hold == Ok(true));
        let is_known = hosts.get(*from).is_some_and(|it| rail < it.nics.len());
        let sender = if is_known { name_of(hosts, *from, rail) } else { "a server".into() };
        self.problems.extend(match *arrival {
            Err(ref error) => Some(format!("RDMA from {sender} to {name} fails: {error}")),
            Ok((gaps, packets)) => is_lossy(gaps, packets).then(|| {
                format!("RDMA from {sender} to {name} loses packets: {gaps} gaps in {packets}")
            }),
        });
        self.problems.extend(match fences_hold {
            Ok(true) => None,
            Ok(false) => Some(format!(
                "{device} of {name} wrote to memory after its queue pair was destroyed, so sums \
                 could be wrong: do not use GRAYWIRE_CARRIER=verbs with it"
            )),
            Err(error) => Some(format!("the fences of {device} of {name} are untested: {error}")),
        });
    }

    /// What needs no traffic to see.
    fn check_settings(&mut self, hosts: &[Host], rail: usize) {
        let mtus = hosts.iter().filter_map(|it| Some(it.nics.get(rail)?.mtu as f64));
        let usual_mtu = quantile(mtus, 0.5).unwrap_or(0.0) as usize;
        for (server, host) in hosts.iter().enumerate() {
            let Some(nic) = host.nics.get(rail) else {
                let name = &host.name;
                self.problems
                    .push(format!("server {server} ({name}) lists no interface for rail {rail}"));
                continue;
            };
            let findings = [
                (nic.has_address() && !nic.has_carrier).then(|| "has no carrier".into()),
(!nic.has_address()).then(|| "has no address".into()),
                (nic.mtu < usual_mtu).then(|| {
                    format!("has an MTU of {} where others have {usual_mtu}, and the job uses the least", nic.mtu)
                }),
                nic.answers_for_others.then(|| {
                    "shares its subnet with another rail and answers ARP for both; set arp_ignore to 1".into()
                }),
            ];
            let name = name_of(hosts, server, rail);
            self.problems
                .extend(findings.into_iter().flatten().map(|it: String| format!("{name} {it}")));
        }
    }

    fn check_paths(&mut self, hosts: &[Host], paths: &[&PathResult], usual_rate: f64) {
        let end_mtu =
            |it: &PathResult| hosts[it.from].nics[it.rail].mtu.min(hosts[it.to].nics[it.rail].mtu);
        // A low rate that a busy sender set says nothing of the path.
        let is_slow = |it: &PathResult| {
            let rate = it.rate?;
            let is_low = rate.bits_per_second * SLOW_FACTOR < usual_rate;
            (!is_low || !rate.is_application_limited).then_some(is_low)
        };
        let symptoms: [(Test<'_>, Wording<'_>); 5] = [
            (&|it| Some(it.round_trip.is_none()), &|bad| match bad
                .iter()
                .any(|it| it.tcp == Some(true))
            {
                true => "passes no UDP, though TCP connects: look for a firewall".into(),
                false => "passes nothing: look at cables, routes, rp_filter and firewalls".into(),
            }),
            (&|it| it.round_trip.and(it.tcp).map(|connects| !connects), &|_| {
                "passes UDP but no TCP, so an exit may be noticed only at the deadline: look for a firewall".into()
            }),
            (&|it| Some(it.mtu? < end_mtu(it)), &|bad| {
                let (passes, set) = bad
                    .iter()
                    .filter_map(|it| Some((it.mtu?, end_mtu(it))))
                    .max()
                    .unwrap_or_default();
                format!("drops packets of more than {passes} bytes, though the MTU is {set}")
            }),
            (&|it| it.loss.map(|(lost, sent)| is_lossy(lost, sent)), &|bad| {
                format!("loses {:.2}%", loss_rate(bad).unwrap_or(0.0) * 100.0)
            }),
            (&is_slow, &|bad| {
                let best = quantile(bad.iter().filter_map(|it| it.bits_per_second()), 1.0);
                format!("carries {} where others carry {}", rate(best), rate(Some(usual_rate)))
            }),
        ];
        for (test, wording) in symptoms {
            self.problems.extend(blame(hosts, paths, test, wording));
        }
    }
}

/// One sentence for each cause of one symptom on one rail.
fn blame(
    hosts: &[Host],
    paths: &[&PathResult],
    test: Test<'_>,
    wording: Wording<'_>,
) -> Vec<String> {
    let tested = Vec::from_iter(paths.iter().copied().filter(|it| test(it).is_some()));
    let is_bad = |it: &&PathResult| test(it) == Some(true);
    let mut bad = Vec::from_iter(tested.iter().copied().filter(is_bad));
    let Some(rail) = bad.first().map(|it| it.rail) else { return Vec::new() };
    if bad.len() == tested.len() && BTreeSet::from_iter(bad.iter().map(|it| it.from)).len() > 2 {
        return vec![format!("all of rail {rail} {}", wording(&bad))];
    }
    let mut sentences = Vec::new();
    // With one peer, either end may be at fault.
    let are_all_bad = |pick: &dyn Fn(&&&PathResult) -> bool| {
        tested.iter().filter(pick).count() > 1 && tested.iter().filter(pick).all(is_bad)
    };
    for host in BTreeSet::from_iter(bad.iter().flat_map(|it| [it.from, it.to])) {
        let way = match (are_all_bad(&|it| it.from == host), are_all_bad(&|it| it.to == host)) {
            (true, true) => "",
            (true, false) => ", when it sends,",
            (false, true) => ", when it receives,",
            (false, false) => continue,
        };
        let is_own = |it: &&PathResult| it.from == host || it.to == host;
        let own = Vec::from_iter(tested.iter().copied().filter(is_own).filter(is_bad));
        sentences.push(format!("{}{way} {}", name_of(hosts, host, rail), wording(&own)));
        bad.retain(|it| !is_own(it));
    }
    let ends = |it: &PathResult| (it.from.min(it.to), it.from.max(it.to));
    for pair in BTreeSet::from_iter(bad.iter().map(|it| ends(it))) {
        let own = Vec::from_iter(bad.iter().copied().filter(|it| ends(it) == pair));
        let [a, b] = [pair.0, pair.1].map(|host| name_of(hosts, host, rail));
        sentences.push(format!("the path between {a} and {b} {}", wording(&own)));
    }
    sentences
}

fn name_of(hosts: &[Host], server: usize, rail: usize) -> String {
    let (host, nic) = (&hosts[server].name, &hosts[server].nics[rail]);
    format!("s{server}.n{rail} ({host}, {}, {})", nic.name, nic.udp.ip())
}

fn loss_rate(paths: &[&PathResult]) -> Option<f64> {
    let each = paths.iter().filter_map(|it| it.loss).map(|(lost, sent)| (lost as f64, sent as f64));
    each.reduce(|a, b| (a.0 + b.0, a.1 + b.1)).map(|(lost, sent)| lost / sent.max(1.0))
}

fn quantile(values: impl Iterator<Item = f64>, fraction: f64) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get((values.len() as f64 * fraction) as usize).or(values.last()).copied()
}

fn rate(bits_per_second: Option<f64>) -> String {
    match bits_per_second {
        Some(rate) if rate >= 1e9 => format!("{:.1} Gbit/s", rate / 1e9),
        Some(rate) => format!("{:.0} Mbit/s", rate / 1e6),
        None => "-".into(),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "rail  paths reached    MTU  worst loss    least rate   median rate")?;
        for it in &self.rails {
            writeln!(
                f,
                "{:>4} {:>14} {:>6} {:>11} {:>13} {:>13}",
                it.rail,
                format!("{} of {}", it.reached, it.paths),
                it.least_mtu.map_or("-".into(), |mtu| mtu.to_string()),
                it.worst_loss_rate.map_or("-".into(), |rate| format!("{:.2}%", rate * 100.0)),
                rate(it.least_bits_per_second),
                rate(it.median_bits_per_second),
            )?;
        }
        if !self.rdma.is_empty() {
            writeln!(f, "\nrail    RDMA opened        reached    fences held")?;
        }
        for (rail, it) in self.rdma.iter().enumerate() {
            let [opened, reached, held] = [it.opened, it.reached, it.fences_held]
                .map(|it| format!("{it} of {}", self.servers));
            writeln!(f, "{rail:>4} {opened:>14} {reached:>14} {held:>14}")?;
        }
        writeln!(f)?;
        self.problems.iter().take(MOST_PRINTED).try_for_each(|it| writeln!(f, "! {it}"))?;
        match (self.problems.len(), self.servers) {
            (0, 1) => write!(f, "All the ranks are on one server, so there is no path to test."),
            (0, servers) => write!(f, "Nothing is wrong between these {servers} servers."),
            (1, _) => write!(f, "1 problem."),
            (count @ ..=MOST_PRINTED, _) => write!(f, "{count} problems."),
            (count, _) => write!(f, "{count} problems, which --json lists."),
        }
    }
}
