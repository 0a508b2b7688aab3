//! The fuzzer's way in.

use graywire::control::{Overview, Reply, Vitals};

use crate::Survey;

/// Puts any answers into words, JSON and metrics.
pub fn exercise(vitals: Vec<Vitals>, overview: Option<Overview>) {
    let now = std::time::Instant::now();
    let replies = vitals.into_iter().map(|answer| Reply { answer, asked: now, heard: now });
    let mut survey = Survey { located: (0..4).collect(), ..Survey::of(replies) };
    survey.believe(Vec::from_iter(overview));
    let jobs = crate::Jobs { jobs: Vec::new(), surveys: vec![survey], troubles: Vec::new() };
    drop((jobs.text(), jobs.to_json(), crate::metrics::expose(Some(&jobs), true)));
}
