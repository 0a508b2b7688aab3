use super::*;

/// A rank's wrapper, whose runs are numbered by their births.
struct Loop {
    wrapper: Wrapper,
    notes: Vec<Note>,
}

impl Loop {
    fn new(rank: u32) -> Self {
        Self {
            wrapper: Wrapper { task: rank, parent: rank, ..Wrapper::default() },
            notes: Vec::new(),
        }
    }

    fn runs(&self) -> Runs {
        self.wrapper.runs(&self.notes, u64::MAX, |_| true)
    }

    fn trial(&self) -> usize {
        self.notes.len()
    }

    /// Every run has the same process id.
    fn end_run(&mut self, stage: Stage) {
        let birth = self.notes.len() as u64;
        self.notes.push(((7, birth), self.wrapper.parent, birth, stage));
    }
}

/// Runs end on any ranks alone, and a start that fits may still be cut short on some.
#[test]
fn ranks_meet_only_in_one_trial_however_their_runs_end() {
    let (mut jobs, mut refusals) = (0, 0);
    for seed in 0..2000_u32 {
        let mut ranks = [0, 1, 2].map(Loop::new);
        for turn in 0..12_u32 {
            let chance = digest(format!("{seed} {turn}").as_bytes());
            let is_chosen = |rank: usize| chance >> (8 + rank) & 1 == 1;
            let runs = ranks.each_ref().map(Loop::runs);
            let fit = runs.iter().all(|a| a.check().is_ok() && runs.iter().all(|&b| a.fits(b)));
            let is_one_trial = ranks.iter().all(|it| it.trial() == ranks[0].trial());
            let was_refused = runs.iter().any(|it| it.check().is_err());
            assert_eq!(fit, is_one_trial && !was_refused, "seed {seed}");
            for (rank, it) in ranks.iter_mut().enumerate() {
                match chance % 8 {
                    0 | 1 if is_chosen(rank) => it.end_run(Stage::Starting),
                    0 | 1 => {}
                    _ if !fit => it.end_run(Stage::Refused),
                    2 if is_chosen(rank) => it.end_run(Stage::Starting),
                    _ => it.end_run(Stage::Joined),
                }
            }
            (jobs, refusals) = (jobs + u32::from(fit), refusals + u32::from(!fit));
        }
    }
    assert!(jobs.min(refusals) > 2000, "{jobs} and {refusals}");
}

#[test]
fn a_run_that_was_beside_this_one_is_not_before_it() {
    let (wrapper, note) = (Wrapper::default(), ((7, 10), 0, 50, Stage::Starting));
    let count = |birth, has_ended| wrapper.runs(&[note], birth, |_| has_ended).count;
    assert_eq!([count(50, true), count(11, true), count(50, false)], [1, 0, 0]);
}

#[test]
fn a_script_that_starts_all_the_ranks_for_each_trial_keeps_them_in_step_itself() {
    let after = |runs, parent, is_shared| {
        let mut it =
            Loop { wrapper: Wrapper { task: 0, parent, topic: 0, is_shared }, notes: Vec::new() };
        (0..runs).for_each(|_| it.end_run(Stage::Starting));
        it.runs()
    };
    assert!(after(1, 0, true).fits(after(0, 0, true)));
    assert!(!after(1, 5, true).fits(after(0, 6, true)), "each rank has a loop of its own");
    assert!(!after(1, 0, false).fits(after(0, 0, false)), "that is its own earlier run");
}
