//! Times `graywire status` on 4,096 endpoints. They are the library's own, on real sockets, but live
//! in this process and give canned answers, and those of one server never answer at all.
//!
//!     ulimit -n 20000; cargo run --release -p graywire-console --example scale

use std::net::Ipv4Addr;
use std::time::Instant;

use graywire::control::{ControlSocket, EventCounts, Job, Overview, Question, Vitals};
use graywire::{Rank, Snapshot};
use graywire_console::{Jobs, metrics};

const RANKS: u32 = 4096;

fn answer(rank: Rank, question: Question) -> Option<Vec<u8>> {
    let vitals = Vitals {
        rank,
        size: RANKS,
        host: format!("host{}", rank / 8),
        pid: 0,
        interfaces: Vec::new(),
        far_ends: Default::default(),
        monitor: None,
        now: graywire::now(),
        snapshot: Some(Snapshot::default()),
        tally: EventCounts::default(),
    };
    let overview = || Overview {
        homes: (0..RANKS).collect(),
        nics: graywire::control::NicPlace::one_each(RANKS / 8, 8),
        ..Overview::default()
    };
    match question {
        Question::Vitals => postcard::to_allocvec(&vitals).ok(),
        _ => postcard::to_allocvec(&overview()).ok(),
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for (name, silent) in [("all-answer", 0..0), ("eight-silent", 800..808)] {
        let key = graywire::fresh_key()?;
        let open = |rank| {
            let is_silent = silent.contains(&rank);
            let answer = move |question| answer(rank, question).filter(|_| !is_silent);
            ControlSocket::bind(Ipv4Addr::LOCALHOST.into(), "")?.open(
                Some(name),
                Some(rank),
                key,
                String::new(),
                answer,
            )
        };
        let endpoints = (0..RANKS).map(open).collect::<Result<Vec<_>, _>>()?;
        for _ in 0..5 {
            let began = Instant::now();
            let jobs = Jobs::survey(vec![Job::found(Some(name))?])?;
            let (text, took) = (jobs.text().to_string(), began.elapsed());
            let samples = metrics::expose(Some(&jobs), false)
                .lines()
                .filter(|it| !it.starts_with('#'))
                .count();
            println!(
                "{name}: {took:.0?}, {samples} samples; {}",
                text.lines().last().unwrap_or_default()
            );
        }
        drop(endpoints);
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    Ok(())
}
