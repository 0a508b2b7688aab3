//! Carries one rank's question to thousands, and their answers back, by [relays](crate::relays).
//!
//! Questions and answers are opaque bytes. Answers that are alike travel once, with a list of who
//! gave them, and the asker gets each as if it had come by itself. So a protocol that bears lost,
//! late and reordered messages runs over a canvass unchanged.
//!
//! A relay reports to its three parents once all its children have. If one is silent, the relay
//! reports what it has after a pause, and later answers in batches, each after twice as long.

mod audience;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

pub(crate) use self::audience::Audience;
use self::audience::Post;
use crate::GroupId;
use crate::entry::encode;

/// What each level is given, however short the round trips are.
const LEAST_PAUSE: Duration = Duration::from_millis(10);

/// The communicator and the epoch in whose name a canvass is sent, and so can be cancelled.
pub(crate) type Stream = (GroupId, u32);

/// One process's canvass. A later one in the same stream ends it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Id {
    asker: Rank,
    incarnation: u32,
    serial: u64,
}

/// What one process has said.
pub(crate) struct Word {
    pub rank: Rank,
    pub incarnation: u32,
    pub body: Vec<u8>,
}

pub(crate) enum Output {
    Send {
        stream: Stream,
        to: Rank,
        note: Bytes,
        may_be_lost: bool,
    },
    /// It may be given an [answer](Canvasses::answer).
    Question(Stream, Id, Word),
    /// An announcement, or an answer to this rank's question.
    Word(Word),
}

/// The incarnation of the processes that have given an answer, and its body.
type Answer = (u32, Vec<u8>);

#[derive(Serialize, Deserialize)]
enum Note {
    Down {
        audience: Audience,
        body: Vec<u8>,
        is_question: bool,
    },
    /// Each answer is followed by who gave it, as the distances from one rank to the next.
    Up {
        answers: Vec<(Answer, Vec<u32>)>,
        is_whole: bool,
    },
}

pub(crate) struct Canvasses {
    /// That of this process's latest.
    own: Id,
    job_size: u32,
    /// The latest of each asker.
    open: BTreeMap<(Stream, Rank), Canvass>,
    outputs: VecDeque<Output>,
}

struct Canvass {
    id: Id,
    /// `None` until the question has come, which may be after some answers to it.
    post: Option<Post>,
    /// The children that have reported on all the members below them.
    whole: BTreeSet<Rank>,
    has_reported_whole: bool,
    answered: BTreeSet<Rank>,
    unreported: BTreeMap<Answer, BTreeSet<Rank>>,
    report_at: Time,
    pause: Duration,
}

impl Canvasses {
    pub fn new(rank: Rank, incarnation: u32, job_size: u32) -> Self {
        let own = Id { asker: rank, incarnation, serial: 0 };
        Self { own, job_size, open: BTreeMap::new(), outputs: VecDeque::new() }
    }

    /// Sends `body` to the whole audience, who answer if it `is_question`.
    pub fn begin(&mut self, stream: Stream, audience: Audience, body: Vec<u8>, is_question: bool) {
        self.own.serial += 1;
        self.handle_note(
            stream,
            self.own.asker,
            self.own,
            Note::Down { audience, body, is_question },
        );
    }

    pub fn handle(&mut self, stream: Stream, from: Rank, note: &[u8]) {
        if let Ok((id, note)) = postcard::from_bytes::<(Id, _)>(note)
            && id.asker < self.job_size
            && (id.asker != self.own.asker || id.incarnation == self.own.incarnation)
        {
            self.handle_note(stream, from, id, note);
        }
    }

    pub fn answer(&mut self, stream: Stream, id: Id, body: Vec<u8>) {
        if let Some(canvass) = self.open.get_mut(&(stream, id.asker)).filter(|it| it.id == id) {
            canvass.add((self.own.incarnation, body), [self.own.asker].into_iter());
        }
    }

    /// Makes the reports that are due. The questions that have come must have been answered.
    pub fn advance(&mut self, now: Time, round_trip: Duration, has_exited: impl Fn(Rank) -> bool) {
        for (&(stream, asker), canvass) in &mut self.open {
            // What the asker is told need go no further.
            let is_excused = |child| asker == self.own.asker || has_exited(child);
            let Some(note) = canvass.report(now, round_trip, is_excused) else { continue };
            let note = Bytes::from(encode(&(canvass.id, note)));
            for &to in canvass.post.iter().flat_map(|it| &it.parents) {
                self.outputs.push_back(Output::Send {
                    stream,
                    to,
                    note: note.clone(),
                    may_be_lost: false,
                });
            }
        }
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn next_wake(&self) -> Time {
        let waiting = self.open.values().filter(|it| !it.unreported.is_empty());
        waiting.map(|it| it.report_at).min().unwrap_or(Time::NEVER)
    }

    fn handle_note(&mut self, stream: Stream, from: Rank, id: Id, note: Note) {
        let canvass = self.open.entry((stream, id.asker)).or_insert_with(|| Canvass::new(id));
        if canvass.id < id {
            *canvass = Canvass::new(id);
        }
        let is_own = id.asker == self.own.asker;
        match note {
            _ if canvass.id != id => {}
            Note::Down { ref audience, ref body, is_question } => {
                let is_new = canvass.post.is_none() && audience.fits(self.job_size);
                let post = is_new.then(|| audience.post_of(self.own.asker, id.asker, id.serial));
                let Some(post) = post.flatten() else { return };
                let note = Bytes::from(encode(&(id, &note)));
                for (ranks, may_be_lost) in [(&post.children, false), (&post.others, true)] {
                    let send = |&to| Output::Send { stream, to, note: note.clone(), may_be_lost };
                    self.outputs.extend(ranks.iter().map(send));
                }
                (canvass.post, canvass.has_reported_whole) = (Some(post), !is_question);
                let word = Word { rank: id.asker, incarnation: id.incarnation, body: body.clone() };
                let output = if is_question {
                    Output::Question(stream, id, word)
                } else {
                    Output::Word(word)
                };
                self.outputs.extend((!is_own).then_some(output));
            }
            Note::Up { answers, is_whole } => {
                canvass.whole.extend(is_whole.then_some(from));
                for (answer, distances) in answers {
                    let ranks = distances.into_iter().scan(0, |rank: &mut Rank, distance| {
                        *rank = rank.checked_add(distance).filter(|&it| it < self.job_size)?;
                        Some(*rank)
                    });
                    canvass.add(answer, ranks);
                }
                while is_own
                    && let Some(((incarnation, body), ranks)) = canvass.unreported.pop_first()
                {
                    let word = |rank| Output::Word(Word { rank, incarnation, body: body.clone() });
                    self.outputs.extend(ranks.into_iter().map(word));
                }
            }
        }
    }
}

impl Canvass {
    fn new(id: Id) -> Self {
        let (post, whole, has_reported_whole, answered, unreported, pause) = Default::default();
        Self {
            id,
            post,
            whole,
            has_reported_whole,
            answered,
            unreported,
            report_at: Time::NEVER,
            pause,
        }
    }

    /// Takes an answer, from those of these `ranks` whose answer has not come by another child.
    fn add(&mut self, answer: Answer, ranks: impl Iterator<Item = Rank>) {
        let mut news = ranks.filter(|&it| self.answered.insert(it)).peekable();
        if news.peek().is_some() {
            self.unreported.entry(answer).or_default().extend(news);
        }
    }

    fn report(
        &mut self,
        now: Time,
        round_trip: Duration,
        is_excused: impl Fn(Rank) -> bool,
    ) -> Option<Note> {
        let post = self.post.as_ref()?;
        if self.report_at == Time::NEVER {
            self.pause = LEAST_PAUSE.max(2 * round_trip);
            self.report_at = now + self.pause * post.height;
        }
        let has_become_whole = !self.has_reported_whole
            && post.children.iter().all(|&it| self.whole.contains(&it) || is_excused(it));
        if !has_become_whole && (self.unreported.is_empty() || now < self.report_at) {
            return None;
        }
        self.has_reported_whole |= has_become_whole;
        (self.report_at, self.pause) = (now + self.pause, self.pause.saturating_mul(2));
        let distances = |ranks: BTreeSet<Rank>| {
            Vec::from_iter(
                ranks.into_iter().scan(0, |last, it| Some(it - std::mem::replace(last, it))),
            )
        };
        let answers = std::mem::take(&mut self.unreported).into_iter();
        let answers = answers.map(|(answer, ranks)| (answer, distances(ranks))).collect();
        Some(Note::Up { answers, is_whole: self.has_reported_whole })
    }
}
