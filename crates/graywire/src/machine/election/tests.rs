use graywire_wire::{Direction, LinkFault, Symptom};

use super::*;
use crate::machine::word::Word;

const MS: Duration = Duration::from_millis(1);
const OWNER: Claim =
    Claim { is_owner: true, has_view: true, is_watchful: true, has_witnesses: false, servers: 1 };
const STAND_IN: Claim = Claim { is_owner: false, ..OWNER };

#[derive(Default)]
struct Process {
    is_paused: bool,
    unread: Vec<(Peer, Message)>,
    /// What its engine has been told.
    words: Vec<Words>,
    clues: usize,
    turns_of_duty: usize,
}

/// Ranks that share one link. Of two equal claims, the later rank's is the better.
#[derive(Default)]
struct Machine {
    now: Time,
    ranks: BTreeMap<Peer, (Election, Process)>,
    messages: usize,
}

impl Machine {
    fn of(claims: &[Claim]) -> Self {
        let mut machine = Self::default();
        (0..).zip(claims).for_each(|(rank, &claim)| machine.start(rank, claim));
        machine.run(10);
        machine
    }

    fn start(&mut self, rank: Peer, claim: Claim) {
        let (is_on_duty, words) = (claim.is_owner, Words::default());
        let post = Post { device: 7, claim: Some(claim), is_on_duty, words };
        let election = Election::new((rank as u64, 0, 0), vec![post]);
        self.ranks.values_mut().for_each(|it| it.0.greet(self.now, rank));
        self.ranks.insert(rank, (election, Process::default()));
    }

    fn kill(&mut self, rank: Peer) {
        self.ranks.remove(&rank);
        for (election, _) in self.ranks.values_mut() {
            election.handle_exit(rank);
            election.advance(self.now);
        }
    }

    fn pause(&mut self, rank: Peer) {
        self.process(rank).is_paused = true;
        for (election, _) in self.ranks.values_mut().filter(|it| it.0.relies_on(rank)) {
            election.handle_lapse(rank);
            election.advance(self.now);
        }
    }

    fn process(&mut self, rank: Peer) -> &mut Process {
        &mut self.ranks.get_mut(&rank).unwrap().1
    }

    fn tell(&mut self, rank: Peer, news: News) {
        let election = &mut self.ranks.get_mut(&rank).unwrap().0;
        election.handle_news(self.now, 0, news);
        election.advance(self.now);
        self.run(5);
    }

    /// A rank runs only for input, or when it has asked to.
    fn run(&mut self, ms: u32) {
        for _ in 0..ms {
            let (now, mut sent) = (self.now + MS, Vec::new());
            for (&rank, (election, process)) in &mut self.ranks {
                let has_input = !process.unread.is_empty() || !election.clues.is_empty();
                if process.is_paused || !has_input && election.next_wake() > now {
                    continue;
                }
                process.unread.drain(..).for_each(|it| election.handle_message(now, it.0, it.1));
                election.advance(now);
                sent.extend(std::iter::from_fn(|| election.poll_message(now).zip(Some(rank))));
                while let Some((_, news)) = election.poll_news() {
                    match news {
                        News::Words(words) => process.words.push(words),
                        News::Clues(_) => process.clues += 1,
                        other => {
                            process.turns_of_duty += matches!(other, News::Duty(true)) as usize
                        }
                    }
                }
            }
            (self.now, self.messages) = (now, self.messages + sent.len());
            sent.into_iter().for_each(|((to, it), from)| self.process(to).unread.push((from, it)));
        }
    }

    fn on_duty(&self) -> Vec<Peer> {
        let is_watching =
            |it: &(Election, Process)| it.0.own.posts[0].is_on_duty && !it.1.is_paused;
        self.ranks.iter().filter(|it| is_watching(it.1)).map(|it| *it.0).collect()
    }
}

fn verdict(version: u64, loss_ppm: Option<u32>) -> Words {
    let (symptom, direction) = (Symptom::Lossy, Direction::Up);
    let fault = loss_ppm.map(|loss_ppm| LinkFault {
        symptom,
        direction,
        loss_ppm,
        delay_us: 0,
        hold_ms: 0,
    });
    Words([Word { version, fault }, Word::default()])
}

#[test]
fn the_duty_passes_down_the_line_as_ranks_pause_and_comes_back_as_they_wake() {
    let mut machine = Machine::of(&[STAND_IN, STAND_IN, OWNER, OWNER]);
    machine.pause(1);
    for (paused, within_ms) in [(3, 2), (2, 22)] {
        assert_eq!(machine.on_duty(), [paused]);
        machine.pause(paused);
        machine.run(within_ms);
    }
    assert_eq!(machine.on_duty(), [0]);
    (1..4).for_each(|rank| machine.process(rank).is_paused = false);
    (1..4).for_each(|rank| machine.tell(rank, News::Late));
    assert_eq!(machine.on_duty(), [3]);
}

#[test]
fn only_the_first_in_line_steps_in_for_a_rank_that_has_exited() {
    let mut machine = Machine::of(&[STAND_IN, STAND_IN, STAND_IN, OWNER]);
    machine.kill(3);
    assert_eq!(machine.on_duty(), [2]);
    machine.run(10_000);
    assert_eq!([0, 1, 2].map(|it| machine.process(it).turns_of_duty), [0, 0, 1]);
}

#[test]
fn nobody_stands_in_for_an_owner_that_has_yet_to_start() {
    let mut machine = Machine::of(&[STAND_IN, STAND_IN]);
    machine.run(1000);
    assert!(machine.on_duty().is_empty());
}

#[test]
fn ranks_that_stand_by_are_never_woken() {
    let mut machine = Machine::of(&[OWNER; 64]);
    machine.messages = 0;
    machine.run(1000);
    assert_eq!(machine.on_duty(), [63]);
    assert_eq!(machine.messages, 0);
    assert!(machine.ranks.values().all(|it| it.0.next_wake() == Time::NEVER));
    assert!((0..63).all(|it| machine.process(it).turns_of_duty == 0));
}

#[test]
fn a_job_in_doubt_keeps_the_duty_only_if_all_others_doubt_too() {
    let mut machine = Machine::of(&[OWNER, OWNER, STAND_IN]);
    for (doubter, holder) in [(1, 0), (0, 1)] {
        machine.tell(doubter, News::Claim(Claim { has_view: false, ..OWNER }));
        assert_eq!(machine.on_duty(), [holder]);
    }
}

#[test]
fn clues_go_to_the_rank_on_duty() {
    let mut machine = Machine::of(&[OWNER; 3]);
    machine.tell(0, News::Clues(Clues::default()));
    assert_eq!([0, 1, 2].map(|it| machine.process(it).clues), [0, 0, 1]);
}

#[test]
fn newcomers_and_ranks_that_wake_get_only_the_last_verdict() {
    let mut machine = Machine::of(&[OWNER; 2]);
    machine.process(0).is_paused = true;
    machine.tell(1, News::Words(verdict(1, Some(5000))));
    machine.tell(1, News::Words(verdict(2, None)));
    machine.process(0).is_paused = false;
    machine.start(2, STAND_IN);
    machine.run(5);
    assert!([0, 2].iter().all(|&it| machine.process(it).words == [verdict(2, None)]));
}

#[test]
fn of_two_verdicts_with_one_version_the_worse_is_given_again_as_the_next() {
    let mut machine = Machine::of(&[OWNER; 3]);
    machine.process(2).is_paused = true;
    machine.tell(1, News::Words(verdict(1, Some(5000))));
    machine.process(2).is_paused = false;
    machine.tell(2, News::Words(verdict(1, None)));
    assert!((0..3).all(|it| machine.process(it).words.last() == Some(&verdict(2, Some(5000)))));
}
