//! One seed's run, told line by line, for whoever has to find out what went wrong.

use graywire_engine::Event as Seen;
use graywire_judge::Act;

use super::{Family, SeedRun, run_seed, scenario};

/// The scenario file of `seed`, followed by everything that happened as comments.
pub fn story(family: Family, seed: u64) -> String {
    let mut text = scenario(family, seed) + "\n";
    let lines = SeedRun::run(family, seed).map(|trial| trial.lines()).unwrap_or_default();
    for line in lines.iter().map(String::as_str).chain(run_seed(family, seed).to_string().lines()) {
        text += &format!("# {line}\n");
    }
    text
}

impl SeedRun {
    fn lines(&self) -> Vec<String> {
        let mut timed = Vec::new();
        for change in &self.recording.changes {
            let event = &self.scenario.events[change.event];
            let turn = if change.on { "begins" } else { "ends" };
            timed.push((change.at, format!("*** {} of {} {turn}", event.kind.name(), event.name)));
        }
        for seen in &self.recording.observations {
            if !matches!(seen.event, Seen::Verdict { firsthand: false, .. }) {
                timed.push((seen.at, format!("rank {}: {:?}", seen.rank, seen.event)));
            }
        }
        for entry in &self.recording.entries {
            if let Act::Returned { id, outcome } = &entry.act {
                timed.push((entry.at, format!("rank {}: {id:?} {outcome:?}", entry.rank)));
            }
        }
        let endings = self.unruly.iter().flat_map(|(endings, _)| endings);
        timed.extend(endings.map(|it| (it.at, format!("{:?} {:?}", it.call.nth, it.told))));
        timed.extend(self.recording.steering.iter().map(|turn| (turn.at, format!("{turn:?}"))));
        timed.sort_by_key(|&(at, _)| at);
        let beside = self.beside.iter().map(|(workload, _)| format!("{workload:?}"));
        let timed =
            timed.into_iter().map(|(at, line)| format!("{:10.3} ms  {line}", at.0 as f64 / 1e6));
        beside.chain(timed).collect()
    }
}
