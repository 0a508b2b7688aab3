//! How soon hosts alone leave a faulty link, and how often they leave a healthy one, over many
//! seeds: `onsets FIRST_SEED SEEDS [CASE...]`. A case is named by the start of its name.
//! `spare=PERCENT`, among the cases, tells each rank that only so much of a core is spare.

use std::error::Error;
use std::time::Duration;

use graywire_judge::Report;
use graywire_scenario::{Options, Scenario};
use rayon::prelude::*;

type Failure = Box<dyn Error + Send + Sync>;

/// For how long a fault is watched. The promise is half of that.
const WATCH_MS: u64 = 400;
const IDLE: &str = r#"compute = "1s", buckets = ["f32[1024]"]"#;
const STEPS: &str = r#"compute = "50ms", buckets = ["f32[131072]"]"#;
const NONSTOP: &str = r#"compute = "0ms", buckets = ["2 x f32[262144]"]"#;
const LONG_CALLS: &str = r#"compute = "0ms", buckets = ["2 x f32[524288]"]"#;
/// A tenant on one link, and a second event that makes every link lose a little.
const NOISY_INCAST: &str =
    r#""incast", senders = 4, every = "50ms" }, { target = "access", kind = "loss", rate = 1e-5"#;

/// What happens to one link.
enum Trouble {
    /// A loss, which goes up on odd seeds and down on even ones, within 400 ms of this many.
    Loss(u64, &'static str),
    /// Nothing, for so many seconds, but for a tenant's traffic if there is one.
    Healthy(u64, &'static str),
}
use Trouble::{Healthy, Loss};

/// Each case's name, its links' Mbit/s, its queues' frames, its job and its trouble.
const CASES: &[(&str, u32, u32, &str, Trouble)] = &[
    ("gray-idle", 100, 280, IDLE, Loss(300, "rate = 0.005")),
    ("gray-steps", 100, 280, STEPS, Loss(300, "rate = 0.005")),
    ("gray-nonstop", 100, 280, NONSTOP, Loss(300, "rate = 0.005")),
    ("gray-slow", 40, 280, NONSTOP, Loss(900, "rate = 0.005")),
    ("start-slow", 40, 280, NONSTOP, Loss(300, "rate = 0.005")),
    ("large-all", 100, 280, LONG_CALLS, Loss(300, "rate = 1.0, min_bytes = 1200")),
    ("large-third", 100, 280, LONG_CALLS, Loss(300, "rate = 0.3, min_bytes = 1200")),
    ("large-some", 100, 280, NONSTOP, Loss(300, "rate = 0.05, min_bytes = 1200")),
    ("fast-large", 1000, 280, NONSTOP, Loss(300, "rate = 0.005, min_bytes = 1200")),
    ("fast-gray", 1000, 280, NONSTOP, Loss(300, "rate = 0.005")),
    ("fast-dead", 1000, 280, NONSTOP, Loss(300, "rate = 1.0")),
    ("short-gray", 40, 33, NONSTOP, Loss(900, "rate = 0.005")),
    ("healthy-nonstop", 100, 280, NONSTOP, Healthy(3, "")),
    ("healthy-slow", 40, 280, NONSTOP, Healthy(6, "")),
    ("healthy-shallow", 100, 16, NONSTOP, Healthy(3, "")),
    ("healthy-short", 100, 48, NONSTOP, Healthy(3, "")),
    ("tenant-down", 100, 64, STEPS, Healthy(4, r#""cross", load = 1.05, direction = "down""#)),
    ("tenant-up", 100, 280, NONSTOP, Healthy(4, r#""cross", load = 0.95, direction = "up""#)),
    ("tenant-volleys", 100, 64, NONSTOP, Healthy(4, r#""incast", senders = 4, every = "50ms""#)),
    ("incast-noisy", 100, 64, STEPS, Healthy(30, NOISY_INCAST)),
    ("standing-up", 40, 280, IDLE, Healthy(150, r#""cross", load = 0.95, direction = "up""#)),
    ("standing-down", 40, 280, IDLE, Healthy(150, r#""cross", load = 1.05, direction = "down""#)),
];

fn run(
    (_, rate, queue, job, trouble): &(&str, u32, u32, &str, Trouble),
    seed: u64,
    spare: &str,
) -> Result<Report, Failure> {
    let (offset_ms, way) = (seed * 37 % 400, ["down", "up"][seed as usize % 2]);
    let (event, length_ms) = match trouble {
        Loss(first_ms, loss) => (
            format!(r#""loss", at = "{}ms", direction = "{way}", {loss}"#, first_ms + offset_ms),
            first_ms + offset_ms + WATCH_MS,
        ),
        Healthy(seconds, tenant) => (tenant.to_string(), 1000 * seconds),
    };
    let event = (!event.is_empty()).then(|| format!(r#"{{ target = "s1.n1", kind = {event} }}"#));
    let text = format!(
        r#"event = [{}]
        job = {{ steps = 1000, {job} }}
        [fabric]
        switches = "plain"
        subnets = "rail"
        link_delay = "50us"
        frame_bytes = 1400
        spare_core_percent = {spare}
        servers = 4
        nics = 3
        nic_rate = "{rate}Mbit"
        queue_frames = {queue}"#,
        event.unwrap_or_default()
    );
    let scenario = Scenario::parse(&text, &Options { seed: Some(seed), ..Options::default() })?;
    let mut load = graywire_sim::Load::new(&scenario)?;
    load.run_until(Duration::from_millis(length_ms))?;
    let recording = load.finish();
    Ok(Report::new(&scenario, &recording, &recording))
}

fn summary(trouble: &Trouble, reports: &[Report]) -> String {
    if let Healthy(seconds, _) = trouble {
        let steps = Vec::from_iter(reports.iter().flat_map(|it| &it.steps).map(|it| it.comm_ms));
        let mean_ms = steps.iter().sum::<f64>() / steps.len() as f64;
        let drops: u64 = reports.iter().map(|it| it.congestion_drops).sum();
        let seconds = seconds * reports.len() as u64;
        return format!("{seconds} s, {drops} queue drops, {mean_ms:.1} ms a step");
    }
    let took_ms = |it: &Report| it.faults[0].rerouted_ms.unwrap_or(f64::INFINITY);
    let late = Vec::from_iter(reports.iter().filter(|it| took_ms(it) > 200.0).map(|it| it.seed));
    let mut times = Vec::from_iter(reports.iter().map(took_ms));
    times.sort_by(f64::total_cmp);
    let [median, high, worst] = [5, 9, 10].map(|tenths| times[(times.len() - 1) * tenths / 10]);
    format!(
        "{} of {} late; median {median:.0}, 90% {high:.0}, worst {worst:.0} ms; seeds {:?}",
        late.len(),
        times.len(),
        &late[..late.len().min(8)]
    )
}

fn main() -> Result<(), Failure> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [first, count, names @ ..] = &arguments[..] else {
        return Err("usage: onsets FIRST_SEED SEEDS [CASE...]".into());
    };
    let (first, count) = (first.parse::<u64>()?, count.parse::<std::num::NonZeroU64>()?);
    let spare = names.iter().find_map(|it| it.strip_prefix("spare=")).unwrap_or("100");
    let names = Vec::from_iter(names.iter().filter(|it| !it.contains('=')));
    let is_named = |case: &str| names.is_empty() || names.iter().any(|it| case.starts_with(*it));
    for case in CASES.iter().filter(|it| is_named(it.0)) {
        let seeds = (first..first.saturating_add(count.get())).into_par_iter();
        let reports = seeds.map(|seed| run(case, seed, spare)).collect::<Result<Vec<_>, _>>()?;
        let wrong = reports.iter().flat_map(|it| &it.reroutes).filter(|it| it.is_false).count();
        println!("{:16} {wrong} healthy links left; {}", case.0, summary(&case.4, &reports));
    }
    Ok(())
}
