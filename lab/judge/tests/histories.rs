//! The checker passes good histories, and finds each kind of fault that is planted in one.

use std::time::Duration;

use graywire_judge::{
    Act, CallId, Disturbance, Entry, Findings, Harm, History, Outcome, Problem, check, overtakings,
};
use graywire_sum::{Dtype, SumMode};
use graywire_wire::{Rank, Time};

const RANKS: u32 = 3;
const ELEMENTS: usize = 3000;
const DEADLINE_MS: u64 = 1000;

fn at(ms: u64) -> Time {
    Time(ms * 1_000_000)
}

fn problem(step: u64) -> Problem {
    let id = CallId { step, attempt: 0, index: 0 };
    Problem {
        seed: 1,
        ranks: RANKS,
        id,
        dtype: Dtype::F32,
        elements: ELEMENTS,
        sum: SumMode::Exact,
    }
}

fn right() -> Vec<u8> {
    problem(1).expected(0..ELEMENTS).unwrap()
}

fn failed() -> Outcome {
    Outcome::Failed { step: 1, cause: "trouble".into() }
}

/// A history in which step 0 took 10 ms, and all ranks called step 1 at 100 ms.
struct Story(History);

impl Story {
    fn new() -> Self {
        let mut story = Self(History { ended: at(5000), ..History::default() });
        let (first, deadline) = (problem(0), Duration::from_millis(DEADLINE_MS));
        let result = first.expected(0..ELEMENTS).unwrap();
        for rank in 0..RANKS {
            story.note(rank, 0, Act::Called { problem: first, deadline });
            story.note(rank, 10, Act::Returned { id: first.id, outcome: Outcome::Ok });
            story.note(rank, 10, Act::after(&first, rank, &Outcome::Ok, &result));
            story.note(rank, 100, Act::Called { problem: problem(1), deadline });
        }
        story
    }

    fn note(&mut self, rank: Rank, ms: u64, act: Act) {
        self.0.entries.push(Entry { rank, incarnation: 0, at: at(ms), act });
    }

    fn returns(mut self, ranks: &[Rank], ms: u64, outcome: Outcome, buffer: Option<&[u8]>) -> Self {
        let problem = problem(1);
        for &rank in ranks {
            let mut input = vec![0; problem.bytes()];
            problem.fill(rank, &mut input);
            self.note(rank, ms, Act::after(&problem, rank, &outcome, buffer.unwrap_or(&input)));
            self.note(rank, ms, Act::Returned { id: problem.id, outcome: outcome.clone() });
        }
        self
    }

    fn ok(self, ranks: &[Rank], ms: u64) -> Self {
        self.returns(ranks, ms, Outcome::Ok, Some(&right()))
    }

    fn errs(self, ranks: &[Rank], ms: u64, outcome: Outcome) -> Self {
        self.returns(ranks, ms, outcome, None)
    }

    fn with(mut self, harm: Harm, from_ms: u64, until_ms: u64) -> Self {
        self.0.disturbances.push(Disturbance { from: at(from_ms), until: at(until_ms), harm });
        self
    }

    fn findings(&self) -> Findings {
        check(&self.0, Duration::ZERO)
    }

    #[track_caller]
    fn holds(&self) {
        assert!(self.findings().held(), "{:?}", self.findings());
    }

    #[track_caller]
    fn breaks(&self, phrase: &str) {
        let findings = self.findings();
        let mut violations = findings.inexact.iter().chain(&findings.disagreed);
        assert!(violations.any(|it| it.what.contains(phrase)), "{findings:?}");
    }
}

fn rank_2_dies() -> Story {
    Story::new().with(Harm::Killed(vec![2]), 105, 300)
}

#[test]
fn a_good_history_holds_and_survives_its_file() {
    let story = Story::new().ok(&[0, 1, 2], 110).with(Harm::StoreOut, 50, 60);
    story.holds();
    assert_eq!(story.findings().elements_checked, 2 * 3 * ELEMENTS as u64);
    let (mut file, mut read) = (Vec::new(), History::default());
    story.0.write(&mut file).unwrap();
    read.read(&file[..]).unwrap();
    assert_eq!(read, story.0);
    assert!(read.read(&b"{}"[..]).unwrap_err().to_string().starts_with("line 1"));
}

#[test]
fn a_file_that_names_an_impossible_call_is_refused() {
    let problem = Problem { elements: usize::MAX, ..problem(0) };
    let (deadline, mut file) = (Duration::ZERO, Vec::new());
    let entry =
        Entry { rank: 0, incarnation: 0, at: at(0), act: Act::Called { problem, deadline } };
    graywire_judge::Line::Entry(entry).write(&mut file).unwrap();
    assert!(History::default().read(&file[..]).is_err());
}

#[test]
fn a_wrong_element_is_found_in_any_slice_on_any_rank() {
    let mut wrong = right();
    wrong[4 * 2500] ^= 1;
    Story::new().returns(&[0, 1, 2], 110, Outcome::Ok, Some(&wrong)).breaks("rank 2 found 1 wrong");
    Story::new()
        .ok(&[0, 2], 110)
        .returns(&[1], 110, Outcome::Ok, Some(&wrong))
        .breaks("different bits");
    rank_2_dies().ok(&[0, 1], 110).holds();
    rank_2_dies().returns(&[0, 1], 110, Outcome::Ok, Some(&wrong)).breaks("did not check");
}

#[test]
fn a_failure_is_everyones_names_its_step_and_spares_the_input() {
    rank_2_dies().errs(&[0, 1], 120, failed()).holds();
    rank_2_dies()
        .ok(&[0], 110)
        .errs(&[1], 120, failed())
        .breaks("OK on rank 0 but failed on rank 1");
    let other = Outcome::Failed { step: 2, cause: String::new() };
    rank_2_dies().errs(&[0], 120, failed()).errs(&[1], 120, other).breaks("named step 2");
    rank_2_dies().returns(&[0, 1], 120, failed(), Some(&right())).breaks("input changed");
}

#[test]
fn only_a_pause_excuses_a_late_return() {
    let late = |ms| Story::new().ok(&[0, 1], 110).ok(&[2], ms);
    late(1100).holds();
    late(1101).breaks("with a deadline");
    late(1500).with(Harm::Paused(vec![2]), 105, 1500).holds();
    late(1501).with(Harm::Paused(vec![2]), 105, 1500).breaks("with a deadline");
    late(1500).with(Harm::Paused(vec![1]), 105, 1500).breaks("with a deadline");
    Story::new().ok(&[0, 1], 110).breaks("never returned");
}

#[test]
fn only_a_rank_that_lost_touch_may_be_fenced() {
    let fenced = || Story::new().ok(&[0, 1], 110).errs(&[2], 1090, Outcome::Fenced { step: 1 });
    fenced().with(Harm::CutOff(vec![2]), 105, 2000).holds();
    fenced().with(Harm::StoreOut, 105, 2000).holds();
    fenced().with(Harm::CutOff(vec![1]), 105, 2000).breaks("was fenced");
    fenced().with(Harm::Network, 105, 2000).breaks("was fenced");
}

#[test]
fn or_one_that_has_outlived_most_of_the_deciders() {
    let fenced = |deciders: &[Rank]| {
        let mut story = Story::new().ok(&[0, 1], 110).errs(&[2], 1090, Outcome::Fenced { step: 1 });
        story.0.deciders = deciders.into();
        story.with(Harm::Killed(vec![0, 1]), 115, 2000)
    };
    fenced(&[0, 1, 2]).holds();
    fenced(&[0, 2, 3]).breaks("was fenced");
    fenced(&[]).breaks("was fenced");
}

#[test]
fn a_failure_needs_a_cause() {
    let fails = |ms| Story::new().errs(&[0, 1, 2], ms, failed());
    fails(1000).breaks("explains");
    fails(1000).with(Harm::StoreOut, 0, 2000).breaks("explains");
    fails(1000).with(Harm::Paused(vec![1]), 105, 500).breaks("explains");
    fails(1000).with(Harm::Paused(vec![1]), 105, 990).holds();
    fails(1000).with(Harm::Network, 105, 990).holds();
    fails(300).with(Harm::Network, 105, 990).breaks("explains");
}

#[test]
fn a_wait_for_a_core_explains_an_early_failure_only_as_far_as_it_shortens_the_deadline() {
    let starved = |wait_ms, after_ms: u64| {
        let mut story = Story::new().errs(&[0, 1, 2], 100 + after_ms, failed());
        let wait = Duration::from_millis(wait_ms);
        story.note(1, 100 + after_ms, Act::Starved { id: problem(1).id, wait });
        story
    };
    let hindered = |wait_ms, after_ms| starved(wait_ms, after_ms).with(Harm::Network, 105, 990);
    let rows = [(0, 750), (20, 735), (100, 500), (120, 425), (300, 250), (600, 200), (800, 250)];
    for (wait_ms, patience_ms) in rows {
        hindered(wait_ms, patience_ms).holds();
        hindered(wait_ms, patience_ms - 1).breaks("explains");
        // Something must still have held the call up.
        starved(wait_ms, patience_ms).breaks("explains");
    }
    hindered(u64::MAX, 124).breaks("explains");
}

#[test]
fn no_deadline_is_allowed_a_margin_of_over_two_seconds() {
    let fails = |after_ms: u64| {
        let mut story = Story::new().errs(&[0, 1, 2], 100 + after_ms, failed());
        for entry in &mut story.0.entries {
            if let Act::Called { deadline, .. } = &mut entry.act {
                *deadline = Duration::from_secs(300);
            }
        }
        story.with(Harm::Network, 105, 300_000)
    };
    fails(298_000).holds();
    fails(297_999).breaks("explains");
}

/// Every rank calls `attempt` of step 1 at `called_ms`, and fails 10 ms later.
fn fails_at_once(mut story: Story, attempt: u32, called_ms: u64) -> Story {
    let problem = Problem { id: CallId { attempt, ..problem(1).id }, ..problem(1) };
    let deadline = Duration::from_millis(DEADLINE_MS);
    for rank in 0..RANKS {
        story.note(rank, called_ms, Act::Called { problem, deadline });
        story.note(rank, called_ms + 10, Act::Returned { id: problem.id, outcome: failed() });
    }
    story
}

#[test]
fn a_collective_that_a_pause_overlaps_does_not_raise_the_allowance_for_work() {
    let fails = |root_ms, from_ms, until_ms| {
        let mut story = Story::new().ok(&[1, 2], 950).ok(&[0], root_ms);
        let (next, deadline) = (problem(2), Duration::from_millis(DEADLINE_MS));
        for rank in 0..RANKS {
            let outcome = Outcome::Failed { step: 2, cause: "trouble".into() };
            story.note(rank, 1010, Act::Called { problem: next, deadline });
            story.note(rank, 1010, Act::Returned { id: next.id, outcome });
        }
        story.with(Harm::Paused(vec![0]), from_ms, until_ms)
    };
    fails(299, 300, 1000).breaks("explains");
    fails(1000, 300, 1000).breaks("explains");
    fails(110, 300, 1000).breaks("explains");
    fails(299, 300, 400).breaks("explains");
}

#[test]
fn a_recovery_that_hangs_is_not_its_own_cause() {
    // A death before the first failed attempt explains that one, and not the next.
    let first = || Story::new().with(Harm::Killed(vec![2]), 50, 60).errs(&[0, 1, 2], 120, failed());
    first().holds();
    let hangs = || fails_at_once(first(), 1, 1120);
    hangs().breaks("explains");
    hangs().with(Harm::Network, 70, 80).breaks("explains");
    hangs().with(Harm::Paused(vec![1]), 200, 300).breaks("explains");
    hangs().with(Harm::Paused(vec![1]), 200, 1100).holds();
    for harm in [Harm::Network, Harm::CutOff(vec![1]), Harm::StoreOut] {
        hangs().with(harm, 200, 1100).holds();
    }
}

#[test]
fn a_death_excuses_no_failure_after_the_recovery() {
    let again = || fails_at_once(rank_2_dies().errs(&[0, 1], 120, failed()), 1, 3000);
    again().breaks("explains");
    again().with(Harm::Killed(vec![2]), 3005, 3200).holds();
    // Without its replacement, the others may not have known of it yet.
    let mut unreplaced = again();
    unreplaced.0.entries.retain(|it| it.rank != 2 || it.at < at(3000));
    unreplaced.holds();
}

#[test]
fn an_old_disturbance_does_not_explain_a_failed_first_attempt() {
    let fails = || fails_at_once(Story(History { ended: at(5000), ..History::default() }), 0, 3000);
    for harm in [Harm::Network, Harm::CutOff(vec![1]), Harm::StoreOut, Harm::Paused(vec![1])] {
        fails().with(harm.clone(), 100, 110).breaks("explains");
        fails().with(harm, 2100, 3000).holds();
    }
    fails().with(Harm::Paused(vec![1]), 2100, 2110).breaks("explains");
}

#[test]
fn a_call_with_no_deadline_can_be_judged() {
    let mut story = Story(History::default()).with(Harm::Network, 0, 50);
    story.note(0, 10, Act::Called { problem: problem(1), deadline: Duration::MAX });
    story.note(0, 20, Act::Returned { id: problem(1).id, outcome: failed() });
    assert!(!check(&story.0, Duration::from_millis(100)).held());
}

#[test]
fn nobody_may_finish_before_all_have_begun() {
    let mut story = Story::new().ok(&[0, 1], 110);
    assert_eq!(overtakings(&story.0), []);
    story.0.entries.retain(|entry| (entry.rank, entry.at) != (2, at(100)));
    assert_eq!(overtakings(&story.0).len(), 1);
}
