//! A run's report as one page that needs no network and no other file.

mod chart;
mod facts;
mod map;

use std::collections::BTreeMap;

use graywire_judge::{Fault, LinkLoad, Report, Reroute, Ruling, ShareCause};
use graywire_wire::Symptom;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::words::{number, span};
use facts::{has_failed, servers, setting};

/// The rest of a longer table is folded away, up to a limit. The JSON report has every row.
const MAX_ROWS: usize = 24;
const MAX_FOLDED_ROWS: usize = 1000;
const PROMISES: [&str; 5] = [
    "A completed all-reduce is the exact sum",
    "A step has one outcome on every rank, by its deadline",
    "A gray link is left within 200 ms, and then costs at most 15%",
    "Healthy links stay in service, however congested",
    "A switch stays within 32 KB",
];

/// The chart at the top of the page, as a file of its own.
pub fn svg(report: &Report) -> String {
    chart::draw(report) + "\n"
}

/// The whole page.
pub fn html(report: &Report) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                link rel="icon" href="data:,";
                title { "Graywire: " (headline(report)) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                (header(report))
                section { h2 { "Step time against the fault-free twin" } (PreEscaped(chart::draw(report))) }
                section { h2 { "The five promises" } (promises(report)) }
                section { h2 { "Load and health of every NIC" } (map::draw(report)) }
                (links(report))
                (faults(report))
                (reroutes(report))
                (failures(report))
            }
        }
    };
    page.into_string()
}

/// Names the promises under each ruling, the gravest first.
fn headline(report: &Report) -> String {
    let clause = |wanted: Ruling| {
        let ruled = (1..).zip(report.rulings()).filter(|&(_, (_, it, _))| it == wanted);
        let names = Vec::from_iter(ruled.map(|(number, _)| format!("P{number}")));
        (!names.is_empty()).then(|| format!("{} {}", names.join(", "), wanted.words()))
    };
    let order =
        [Ruling::Broken, Ruling::BeyondThePromise, Ruling::Unsure, Ruling::Held, Ruling::NotTested];
    let stalled = (!report.finished).then(|| "The job did not finish".to_owned());
    Vec::from_iter(stalled.into_iter().chain(order.into_iter().filter_map(clause))).join("; ")
}

fn header(report: &Report) -> Markup {
    let worst =
        |of: fn(&Fault) -> Option<f64>| report.faults.iter().filter_map(of).reduce(f64::max);
    // Faults that begin together are each charged all that follows.
    let by_onset = report.faults.iter().map(|fault| (fault.at_ms.to_bits(), fault.seconds_lost));
    let lost_s = BTreeMap::from_iter(by_onset).into_values().fold(0.0, |sum, lost| sum + lost);
    let figures = [
        (Some(span(lost_s * 1e3)), "training time lost".into()),
        (worst(|it| it.rerouted_ms).map(span), "slowest reroute".into()),
        (worst(|it| it.settled_comm_ratio).map(ratio), "settled communication time".into()),
        (worst(|it| it.worst_comm_ratio).map(ratio), "worst settled step".into()),
        (Some(number(report.false_reroutes)), "false reroutes".into()),
        (
            Some(number(report.wrong_elements)),
            format!("wrong of {} elements", number(report.elements_checked)),
        ),
    ];
    html! {
        header {
            p.quiet { b { "Graywire" } " · " (setting(report)) " · seed " (report.seed) }
            h1.bad[!report.held() || !report.finished] { (headline(report)) }
            @if let Some(excuse) = report.why_no_evidence() {
                p.warning { (excuse) }
            }
            div.figures {
                @for (value, label) in figures {
                    @if let Some(value) = value { div { b { (value) } span { (label) } } }
                }
            }
        }
    }
}

fn promises(report: &Report) -> Markup {
    let rows = report.rulings().into_iter().zip(PROMISES);
    let badge = |ruling| match ruling {
        Ruling::Held => "held",
        Ruling::NotTested => "untested",
        Ruling::Unsure | Ruling::BeyondThePromise => "unsure",
        Ruling::Broken => "broke",
    };
    html! {
        table.promises {
            @for (index, ((name, ruling, evidence), words)) in (1..).zip(rows) {
                tr {
                    td { span.badge.(badge(ruling)) { (ruling.words()) } }
                    td { b { "P" (index) " " (name) } br; span.quiet { (words) } }
                    td { (evidence) }
                }
            }
        }
    }
}

/// The most remarkable come first.
fn links(report: &Report) -> Markup {
    let mut all = Vec::from_iter(&report.links);
    all.sort_by_key(|it| std::cmp::Reverse((it.lately.cause, it.lately.loss_rate.to_bits())));
    let row = |LinkLoad { link, lately, .. }: &LinkLoad| {
        let why = match (lately.cause, lately.symptom) {
            (ShareCause::KeepsUp, _) => "keeps up",
            (ShareCause::LessToCarry, _) => "no worse than the others, but had less to carry",
            (ShareCause::Slower, _) => "in service, but slower than the others",
            (ShareCause::Lossy, _) => "in service, but loses frames",
            (_, None) => "out of service",
            (_, Some(Symptom::Lossy | Symptom::Degraded)) => "out of service: it lost frames",
            (_, Some(Symptom::Silent)) => "out of service: it carried nothing",
            (_, Some(Symptom::NoCarrier)) => "out of service: it had no carrier",
            (_, Some(Symptom::Slow | Symptom::VerySlow)) => "out of service: it ran below its rate",
            (_, Some(Symptom::Late)) => "out of service: it was late",
            (_, Some(Symptom::Stalling)) => "out of service: it stalled",
            (_, Some(Symptom::FaultySwitch)) => "out of service: its switch was faulty",
            (_, Some(Symptom::Drained)) => "out of service: it was drained",
        };
        [
            link.clone(),
            format!("{:.3}%", 100.0 * lately.loss_rate),
            format!("{:.3} ms", lately.delay_ms),
            format!("{:.0}%", 100.0 * lately.share),
            why.into(),
        ]
    };
    let heads = ["Link", "Loss", "Delay", "Share of its server's or leaf's load", "Why"];
    table("Links, over the last third of the steps", heads, all.into_iter().map(row).collect())
}

fn faults(report: &Report) -> Markup {
    let heads = [
        "Target",
        "Fault",
        "Onset",
        "Frames dropped",
        "First loss after",
        "Verdict after",
        "Rerouted after",
        "Settled",
        "Worst step",
        "Best possible",
        "Time lost",
    ];
    let or_dash = |text: Option<String>| text.unwrap_or("–".into());
    let row = |fault: &Fault| {
        [
            fault.target.clone(),
            fault.kind.clone(),
            span(fault.at_ms),
            number(fault.frames_dropped),
            or_dash(fault.first_loss_ms.map(span)),
            or_dash(fault.detected_ms.map(span)),
            or_dash(fault.rerouted_ms.map(span)),
            or_dash(fault.settled_comm_ratio.map(ratio)),
            or_dash(fault.worst_comm_ratio.map(ratio)),
            or_dash(fault.bound_comm_ratio.map(ratio)),
            span(fault.seconds_lost * 1e3),
        ]
    };
    table("Faults", heads, report.faults.iter().map(row).collect())
}

fn reroutes(report: &Report) -> Markup {
    let mut all: Vec<_> = report.reroutes.iter().chain(&report.uplink_reroutes).collect();
    all.sort_by_key(|reroute| !reroute.is_false);
    let row = |reroute: &Reroute| {
        [
            reroute.link.clone(),
            span(reroute.at_ms),
            reroute.returned_at_ms.map_or("not in this run".into(), span),
            (if reroute.is_false { "no: it was healthy" } else { "yes" }).into(),
        ]
    };
    let heads = ["Link", "Left service", "Returned", "Deserved"];
    table("Reroutes", heads, all.into_iter().map(row).collect())
}

fn failures(report: &Report) -> Markup {
    let failed = report.steps.iter().filter(|step| has_failed(step));
    let rows = failed.map(|step| {
        [
            step.step.to_string(),
            step.attempt.to_string(),
            span(step.comm_ms),
            number(step.failed.into()),
            number(step.fenced.into()),
            step.cause.clone().unwrap_or_default(),
        ]
    });
    let heads = ["Step", "Attempt", "Ended after", "Ranks failed", "Ranks fenced", "Cause"];
    table("Failed steps", heads, rows.collect())
}

/// Nothing, if there are no rows.
fn table<const N: usize>(title: &str, heads: [&str; N], rows: Vec<[String; N]>) -> Markup {
    let (shown, rest) = rows.split_at(rows.len().min(MAX_ROWS));
    let (folded, left_out) = rest.split_at(rest.len().min(MAX_FOLDED_ROWS));
    let body = |rows: &[[String; N]]| {
        html! {
            table {
                tr { @for head in heads { th { (head) } } }
                @for row in rows { tr { @for cell in row { td { (cell) } } } }
            }
        }
    };
    html! {
        @if !rows.is_empty() {
            section {
                h2 { (title) }
                (body(shown))
                @if !folded.is_empty() {
                    details { summary.quiet { (folded.len()) " more" } (body(folded)) }
                }
                @if !left_out.is_empty() {
                    p.quiet { "The JSON report has " (left_out.len()) " more." }
                }
            }
        }
    }
}

fn ratio(value: f64) -> String {
    format!("{value:.3}×")
}
