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
        self.wrapper.runs(&self.notes, u64::MAX, |_| true, |_| self.wrapper.task.into())
    }

    fn trial(&self) -> usize {
        self.notes.len()
    }

    /// Every run has the same process id.
    fn end_run(&mut self, stage: Stage) {
        let birth = self.notes.len() as u64;
        self.notes.push(((7, birth), self.wrapper.rank, birth, stage));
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
    let (wrapper, note) = (Wrapper::default(), ((7, 10), None, 50, Stage::Starting));
    let count = |birth, has_ended| wrapper.runs(&[note], birth, |_| has_ended, |_| 0).count;
    assert_eq!([count(50, true), count(11, true), count(50, false)], [1, 0, 0]);
}

#[test]
fn a_script_that_starts_all_the_ranks_for_each_trial_keeps_them_in_step_itself() {
    // Each rank's line has the births of its processes, which also stand for them.
    let fit = |is_shared: bool, lines: [&[u64]; 2]| {
        let notes = [5, 50].map(|at| ((7, at), is_shared.then_some(1), at, Stage::Starting));
        let [zero, one] = [0, 1].map(|rank| {
            let wrapper = Wrapper { rank: is_shared.then_some(rank), ..Wrapper::default() };
            let line = lines[rank as usize];
            let lasting = |since| *line.iter().find(|&&it| it < since).unwrap();
            wrapper.runs(&notes, line[0], |_| true, lasting)
        });
        zero.fits(one)
    };
    assert!(fit(true, [&[60, 1], &[61, 1]]));
    assert!(fit(true, [&[60, 2, 1], &[70, 60, 2, 1]]), "one rank has started the other");
    assert!(!fit(true, [&[60, 2, 1], &[62, 61, 3, 1]]), "each rank has a loop of its own");
    assert!(!fit(true, [&[60, 2, 1], &[61, 1]]), "one has");
    assert!(!fit(true, [&[40, 1], &[61, 1]]), "one was there before the other's last run");
    assert!(!fit(false, [&[40, 1], &[61, 1]]), "that is its own earlier run");
}
