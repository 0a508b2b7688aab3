//! A survey in Prometheus's text format.
//!
//! The exporter is a process of its own that surveys the job at each scrape. So no rank serves HTTP,
//! there is one target however many ranks die, and a silent rank is a metric instead of a gap.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io;
use std::net::{SocketAddr, TcpListener};

use graywire::control::{Found, Needs, Vitals};
use graywire::{NicCounters, Snapshot};
use graywire_exporter::label;
use graywire_scenario::Link;

use crate::memory::Memory;
use crate::status::Place;
use crate::{Jobs, Status, Survey};

type Count<T> = (&'static str, &'static str, fn(&T) -> u64);

/// These are a rank's, and have the labels of the NIC that it prefers.
const RANK_COUNTERS: [Count<Snapshot>; 2] = [
    ("relayed_bytes", "Payload that its rank sent for other ranks.", |it| it.bytes_relayed),
    ("duplicated_bytes", "Payload that its rank sent again by a second path.", |it| {
        it.bytes_duplicated
    }),
];

const NIC_COUNTERS: [Count<NicCounters>; 10] = [
    ("sent_bytes", "Payload sent for the first time.", |it| it.transport.bytes_sent),
    ("received_bytes", "Payload received.", |it| it.transport.bytes_received),
    ("sent_frames", "Data frames sent, repeats included.", |it| it.transport.frames_sent),
    ("resent_frames", "Data frames sent again.", |it| it.transport.frames_resent),
    ("timeouts", "Retransmission timeouts.", |it| it.transport.timeouts),
    ("invalid_frames", "Frames that were corrupt or not authentic.", |it| {
        it.frames_invalid + it.transport.frames_rejected
    }),
    ("missed_frames", "Frames that found the socket full.", |it| it.frames_missed),
    ("rdma_sent_bytes", "Payload sent by RDMA.", |it| it.transport.rdma_bytes_sent),
    ("rdma_copied_bytes", "Payload copied to or from registered memory.", |it| {
        it.transport.rdma_bytes_copied
    }),
    ("abandoned_queue_pairs", "Queue pairs given up for a stall or an error.", |it| {
        it.transport.queue_pairs_abandoned
    }),
];

/// A name that ends in `_total` is a counter, and any other a gauge.
#[derive(Default)]
struct Families {
    texts: BTreeMap<String, String>,
    /// The label of the job whose samples are being added, if jobs must be told apart.
    job_label: String,
}

/// The labels for a link's ends. Prometheus takes an empty one for none.
fn place_labels(Place { host, interface, switch, port }: &Place) -> String {
    let port = port.as_ref().map(ToString::to_string);
    let each = [("host", host), ("interface", interface), ("switch", switch), ("port", &port)];
    each.map(|(name, value)| label(name, value.as_deref().unwrap_or_default())).join(",")
}

impl Families {
    fn add(&mut self, name: &str, help: &str, labels: &str, value: f64) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let family = self.texts.entry(name.into());
        let family = family.or_insert_with(|| {
            format!("# HELP graywire_{name} {help}\n# TYPE graywire_{name} {kind}\n")
        });
        let _ = match format!("{labels},{}", self.job_label).trim_matches(',') {
            "" => writeln!(family, "graywire_{name} {value}"),
            labels => writeln!(family, "graywire_{name}{{{labels}}} {value}"),
        };
    }

    fn job(&mut self, status: &Status) {
        self.add("ranks", "Ranks in the job.", "", status.ranks.into());
        if let Some(step) = status.step {
            self.add("step", "The latest step that any rank has begun.", "", step as f64);
        }
        let wait = status.waiting_ms.unwrap_or(0) as f64 / 1e3;
        self.add("waiting_seconds", "The age of the oldest unfinished call.", "", wait);
        self.add("failures_total", "Failed steps.", "", status.failures as f64);
        let answers = status.store_trouble.is_none().into();
        self.add("store_up", "Whether the job's store answers.", "", answers);
        if let Some(it) = status.launcher {
            self.add("spares", "Hosts that could take a lost one's place.", "", it.spares.into());
            self.add("spares_wanted", "How many it was started with.", "", it.spares_wanted.into());
            self.add("restarts_total", "Jobs of this run that have ended.", "", it.restarts.into());
        }
        if let Some(age_ms) = status.snapshot_age_ms {
            let help = "The time since the last snapshot or save.";
            self.add("snapshot_age_seconds", help, "", age_ms as f64 / 1e3);
        }
        if status.answering == 0 {
            self.unasked("silent");
        }
    }

    fn unasked(&mut self, reason: &str) {
        let help = "Present while a job has processes here, and none of its ranks can be asked.";
        self.add("job_unasked", help, &label("reason", reason), 1.0);
    }

    fn troubled_ranks(&mut self, status: &Status) {
        // Ranks that could not be located may be well.
        let missing = if status.store_trouble.is_some() { &[] } else { &status.missing[..] };
        let lists = [
            ("exited", &status.exited[..]),
            ("silent", &status.silent),
            ("unreachable", &status.unreachable),
            ("late", &status.late),
            ("missing", missing),
        ];
        for (state, who) in
            lists.iter().flat_map(|(state, ranks)| ranks.iter().map(move |who| (state, who)))
        {
            let state = if who.is_starting { "starting" } else { state };
            let server = who.server.map(|server| server.to_string()).unwrap_or_default();
            let host = label("host", who.host.as_deref().unwrap_or_default());
            let labels = format!(r#"rank="{}",server="{server}",{host},state="{state}""#, who.rank);
            self.add("rank_trouble", "Present while a rank holds the job up.", &labels, 1.0);
        }
    }

    fn fault(&mut self, status: &Status) {
        for slow in &status.stragglers {
            let host = label("host", slow.host.as_deref().unwrap_or_default());
            let labels = format!(r#"server="{}",{host}"#, slow.server);
            let help =
                "Present while a server is late in every step: the share that it adds to one.";
            self.add("straggler_cost_ratio", help, &labels, slow.cost);
        }
        for bad in &status.bad_numbers {
            let host = label("host", bad.host.as_deref().unwrap_or_default());
            let server = bad.server.map(|it| it.to_string()).unwrap_or_default();
            let (rank, kind) = (bad.rank, serde_json::json!(bad.kind));
            let labels = format!(r#"rank="{rank}",server="{server}",{host},kind={kind}"#);
            let help = "Present for a rank that had bad numbers first: 0 if it may be an overflow that has passed.";
            self.add("bad_numbers", help, &labels, bad.is_problem().into());
        }
        for switch in &status.faulty_switches {
            let labels = format!(r#"switch="{}""#, switch.switch);
            self.add("switch_sick", "Present while a whole switch is to blame.", &labels, 1.0);
        }
        for load in &status.links {
            let labels = format!(r#"link="{}",{}"#, load.link, place_labels(&load.place));
            self.add(
                "link_delivery_seconds",
                "How long a link's messages take.",
                &labels,
                load.delivery_ms / 1e3,
            );
            let labels = format!("{labels},reason={}", serde_json::json!(load.reason));
            self.add("link_share", "A link's part of what its server sends.", &labels, load.share);
        }
        for link in &status.faulty_links {
            let labels = format!(
                r#"link="{}",{},symptom={},direction={},drained="{}",part_of="{}""#,
                link.link,
                place_labels(&link.place),
                serde_json::json!(link.link_problem.symptom),
                serde_json::json!(link.link_problem.direction),
                link.drained,
                link.part_of.as_deref().unwrap_or_default(),
            );
            self.add("link_sick", "Present while a link is faulty or drained.", &labels, 1.0);
            self.add(
                "link_loss_ratio",
                "The share of frames that a faulty link loses.",
                &labels,
                link.link_problem.loss_rate,
            );
        }
    }

    fn servers(&mut self, survey: &Survey) {
        let faulty = survey.overview.faulty.iter().map(|(verdict, _)| verdict.link);
        let faulty: std::collections::BTreeSet<_> = faulty.collect();
        let mut answers = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (&rank, reply) in &survey.ranks {
            answers.entry(survey.server_of(rank)).or_default().push(&reply.answer);
        }
        for (server, nics) in Needs::of(&survey.overview).servers {
            let host = label("host", survey.hosts.get(&server).map_or("", String::as_str));
            let labels = format!(r#"server="{server}",{host}"#);
            let answers = answers.remove(&Some(server)).unwrap_or_default();
            let clean = nics.iter().filter(|nic| !faulty.contains(nic)).count();
            self.add("server_links", "Access links.", &labels, nics.len() as f64);
            self.add(
                "server_clean_links",
                "Access links that no judge holds faulty.",
                &labels,
                clean as f64,
            );
            self.add(
                "server_answering_ranks",
                "Ranks that answered.",
                &labels,
                answers.len() as f64,
            );
            if let Some(tally) = answers.first().map(|first| &first.tally) {
                self.add(
                    "server_collectives_total",
                    "Collectives that its first rank completed.",
                    &labels,
                    tally.collectives as f64,
                );
                self.add(
                    "server_communication_seconds_total",
                    "Time that its first rank spent in collectives.",
                    &labels,
                    tally.busy.as_secs_f64(),
                );
                self.add(
                    "server_replans_total",
                    "Re-plans that its first rank followed.",
                    &labels,
                    tally.replans as f64,
                );
            }
            for vitals in answers {
                self.nic(survey, server, vitals);
            }
        }
    }

    fn nic(&mut self, survey: &Survey, server: u32, vitals: &Vitals) {
        let Some(snapshot) = &vitals.snapshot else {
            return;
        };
        let labels_of = |nic| {
            let (link, place) =
                (survey.link_name(nic), place_labels(&Place::of(survey, Link::Access(nic))));
            format!(r#"server="{server}",link="{link}",{place},rank="{}""#, vitals.rank)
        };
        let labels = labels_of(survey.home_of(vitals.rank));
        for (load, counters) in snapshot.nics.iter().zip(&snapshot.nic_counters) {
            let labels = labels_of(load.nic);
            for (name, help, count) in NIC_COUNTERS {
                self.add(&format!("nic_{name}_total"), help, &labels, count(counters) as f64);
            }
        }
        for (name, help, count) in RANK_COUNTERS {
            self.add(&format!("nic_{name}_total"), help, &labels, count(snapshot) as f64);
        }
        let is_own = |nic: &u32| {
            survey.overview.nics.get(*nic as usize).is_some_and(|it| it.owner == vitals.rank)
        };
        for nic in snapshot.nics.iter().map(|it| it.nic).filter(is_own) {
            let count = vitals.tally.reroutes.get(&nic).copied().unwrap_or(0) as f64;
            self.add(
                "nic_reroutes_total",
                "Times that its link left service.",
                &labels_of(nic),
                count,
            );
        }
        self.add(
            "nic_fencings_total",
            "Times that its rank was fenced.",
            &labels,
            vitals.tally.fencings as f64,
        );
    }

    /// A switch's counters have 32 bits, and Prometheus takes a wrap for a restart.
    fn switches(&mut self, survey: &Survey) {
        let Some(topology) = &survey.overview.topology else {
            return;
        };
        for (&id, (_, ports)) in &survey.switches {
            for (port, it) in (0..).zip(ports) {
                let link = Link::at(id, port, topology).name(topology);
                let labels = format!(r#"switch="{id}",port="{port}",link="{link}""#);
                let counters = [
                    ("sent_frames_total", "Frames put on the link.", it.sent),
                    ("received_frames_total", "Frames taken from the link.", it.received),
                    (
                        "lost_out_frames_total",
                        "Frames lost on the wire, leaving this port.",
                        it.lost_out,
                    ),
                    (
                        "lost_in_frames_total",
                        "Frames lost on the wire, coming to this port.",
                        it.lost_in,
                    ),
                    (
                        "queue_drops_total",
                        "Frames dropped by congestion, which is no fault.",
                        it.queue_drops,
                    ),
                    (
                        "in_service",
                        "Whether the switch holds the link fit.",
                        it.fault.is_none().into(),
                    ),
                ];
                for (name, help, value) in counters {
                    self.add(&format!("switch_port_{name}"), help, &labels, value.into());
                }
            }
        }
    }
}

/// What a scrape returns. `None` is for when no job was found. Each sample has its job's name if there
/// are several jobs, or if that is `always_named`.
pub fn expose(jobs: Option<&Jobs>, always_named: bool) -> String {
    let mut families = Families::default();
    families.add("job_found", "Whether the exporter found its job.", "", jobs.is_some().into());
    let surveys = jobs.map_or(&[][..], |it| &it.surveys);
    for (survey, status) in surveys.iter().zip(Status::of_all(surveys)) {
        if always_named || jobs.is_some_and(Jobs::are_several) {
            families.job_label = label("job_name", &survey.name);
        }
        families.job(&status);
        families.troubled_ranks(&status);
        families.fault(&status);
        families.servers(survey);
        families.switches(survey);
    }
    for (name, error) in jobs.iter().flat_map(|it| &it.troubles) {
        families.job_label = label("job_name", name);
        families.unasked(if error.kind() == io::ErrorKind::TimedOut {
            "silent"
        } else {
            "unreadable"
        });
    }
    families.texts.into_values().collect()
}

/// Answers scrapes for ever, with the jobs that it can `find` each time.
pub fn serve(
    address: SocketAddr,
    announce: impl FnOnce(String),
    find: impl Fn() -> io::Result<Vec<Found>>,
) -> io::Result<()> {
    let listener = TcpListener::bind(address)
        .map_err(|error| io::Error::other(format!("{address}: {error}")))?;
    announce(listener.local_addr()?.to_string());
    let mut memory = Memory::default();
    graywire_exporter::serve(&listener, || {
        expose(find().ok().map(|it| memory.survey(it)).as_ref(), true)
    })
}
