use super::*;

const STREAM: Stream = (GroupId::WORLD, 0);
const HOP: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Outcome {
    answers: BTreeMap<Rank, Vec<u8>>,
    last_answer_at: Time,
    /// The most notes that one rank sent and took, and the most ranks at their other ends.
    most_notes: usize,
    most_peers: usize,
}

/// Rank 0 asks a job of which the last eight are no members. Each answers with its rank's parity.
fn canvass(size: u32, is_silent: impl Fn(Rank) -> bool) -> Outcome {
    let mut ranks = Vec::from_iter((0..size).map(|rank| Canvasses::new(rank, 0, size)));
    let audience = Audience::new(&Vec::from_iter(0..size - 8), 0..size).unwrap();
    ranks[0].begin(STREAM, audience, b"?".into(), true);
    let (mut outcome, mut peers) = (Outcome::default(), vec![Vec::new(); size as usize]);
    for now in (0..200).map(|hops| Time::ZERO + HOP * hops) {
        let mut notes = Vec::new();
        for (rank, it) in (0..).zip(&mut ranks) {
            for _ in 0..2 {
                while let Some(output) = it.poll() {
                    match output {
                        Output::Send { to, note, .. } => notes.push((rank, to, note)),
                        Output::Question(stream, id, _) => {
                            it.answer(stream, id, vec![rank as u8 % 2])
                        }
                        Output::Word(word) => {
                            assert_eq!(
                                (rank, outcome.answers.insert(word.rank, word.body)),
                                (0, None)
                            );
                            outcome.last_answer_at = now;
                        }
                    }
                }
                it.advance(now, 2 * HOP, |_| false);
            }
        }
        for (from, to, note) in notes.into_iter().filter(|it| !is_silent(it.1)) {
            ranks[to as usize].handle(STREAM, from, &note);
            peers[to as usize].push(from);
            peers[from as usize].push(to);
        }
    }
    assert!(
        outcome.answers.iter().all(|(&rank, body)| *body == [rank as u8 % 2] && !is_silent(rank))
    );
    outcome.most_notes = peers.iter().map(Vec::len).max().unwrap();
    outcome.most_peers = peers.iter().map(|it| BTreeSet::from_iter(it).len()).max().unwrap();
    outcome
}

#[test]
fn every_answer_comes_once_and_no_rank_has_many_peers() {
    for size in [73, 512, 4096] {
        let outcome = canvass(size, |_| false);
        assert_eq!(outcome.answers.len() as u32, size - 1);
        assert!(outcome.most_peers <= 32 && outcome.most_notes <= 100, "{}", outcome.most_notes);
    }
}

#[test]
fn silent_relays_cost_a_pause_for_each_level_and_hardly_an_answer() {
    let is_silent = |rank| rank / 8 % 10 == 3;
    let (outcome, running) = (canvass(4096, is_silent), (1..4096).filter(|&it| !is_silent(it)));
    assert!(outcome.answers.len() >= running.count() * 99 / 100, "{}", outcome.answers.len());
    assert!(outcome.last_answer_at <= Time::ZERO + 10 * LEAST_PAUSE && outcome.most_notes <= 150);
}

#[test]
fn notes_about_ranks_that_the_job_lacks_are_ignored() {
    let (mut large, mut small) = (Canvasses::new(0, 0, 200), Canvasses::new(1, 0, 100));
    large.begin(STREAM, Audience::new(&Vec::from_iter(0..200), []).unwrap(), vec![], true);
    let Some(Output::Send { note, .. }) = large.poll() else { panic!("nothing was sent") };
    small.handle(STREAM, 0, &note);
    let answers = vec![((0, vec![]), vec![100]), ((0, vec![]), vec![Rank::MAX; 2])];
    small.handle(STREAM, 0, &encode(&(small.own, Note::Up { answers, is_whole: true })));
    assert!(small.poll().is_none());
}
