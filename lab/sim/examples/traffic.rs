//! How each step of a scenario in direct mode ended, and what it asked of the busiest rank, the
//! servers and the store: `traffic FILE PART[,PART...] [KEY=VALUE...]`. Each part is counted by
//! itself, and is the time at which it ends, or `shrink`. Behind a `tunnel`, ranks send trains. See
//! `docs/internals/clusters.md`.

use std::collections::BTreeMap;
use std::error::Error;

use graywire_engine::Event;
use graywire_judge::{Act, check};
use graywire_scenario::{Options, Scenario, Target, parse_duration};
use graywire_sim::{Load, Traffic};
use graywire_wire::Time;

fn main() -> Result<(), Box<dyn Error>> {
    let mut words = std::env::args().skip(1);
    let path = words.next().ok_or("which scenario file?")?;
    let parts = words.next().ok_or("until when?")?;
    let scenario =
        Scenario::load(path.as_ref(), &Options { set: words.collect(), ..Options::default() })?;
    let has_tunnel = scenario.fabric.direct.is_some_and(|it| it.tunnel.is_some());
    let mut load = if has_tunnel { Load::as_shipped(&scenario) } else { Load::new(&scenario) }?;
    for part in parts.split(',') {
        if part == "shrink" {
            let (shrunk, traffic) = load.shrink()?;
            println!(
                "{} of {} ranks shrank in {:.3?}",
                shrunk.succeeded, shrunk.asked, shrunk.took
            );
            describe(&scenario, &traffic);
        } else {
            println!("until {part}");
            describe(&scenario, &load.run_until(parse_duration(part)?)?);
        }
    }
    let recording = load.finish();
    let since_start = |at: Time| at - recording.launched;
    println!("the ranks joined at {:.3?}", since_start(recording.started));

    let mut outcomes = BTreeMap::<_, (u32, Time)>::new();
    for entry in &recording.entries {
        if let Act::Returned { id, outcome } = &entry.act {
            let key = (id.step, id.attempt, format!("{outcome:?}"));
            let (ranks, last_at) = outcomes.entry(key).or_default();
            (*ranks, *last_at) = (*ranks + 1, entry.at.max(*last_at));
        }
    }
    for ((step, attempt, outcome), (ranks, at)) in outcomes {
        println!(
            "step {step}, attempt {attempt}: {ranks} calls by {:.3?}: {outcome}",
            since_start(at)
        );
    }
    let is_blame = |event: &Event| matches!(event, Event::Verdict { verdict, firsthand: true } if verdict.is_failure());
    let blames = recording.observations.iter().filter(|it| is_blame(&it.event));
    println!("links were found faulty {} times", blames.count());
    let findings = check(&recording.history(&scenario), recording.slack);
    findings.inexact.iter().chain(&findings.disagreed).take(1).for_each(|it| println!("{it}"));
    Ok(())
}

fn describe(scenario: &Scenario, traffic: &Traffic) {
    let (mut frames, (rank, most)) = (traffic.frames.clone(), traffic.busiest_rank());
    frames.sort_unstable();
    println!("  frames: {most} at rank {rank}, and {} at the median", frames[frames.len() / 2]);
    println!(
        "  {} frames found a queue full; the store moved {} bytes",
        traffic.dropped_frames, traffic.store_bytes
    );
    println!("  {:?}; the longest wait was {:.3?}", traffic.sent, traffic.worst_wait);
    if let Some(event) = scenario.events.first()
        && let [Target::Server(server)] = event.targets[..]
    {
        let most = traffic.most_packets_a_second(server);
        println!("  s{server} was sent up to {most} packets a second");
    }
}
