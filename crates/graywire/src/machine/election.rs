//! Elects the prober that is on duty for each link, much as VRRP (RFC 5798) elects a router.
//!
//! A rank is on duty unless one with a better claim is, whose *lease* has not lapsed. So a rank
//! that is paused loses the duty, and gets it back when it wakes. Two may be on duty for a moment,
//! which only costs probes. While nothing changes, nothing is sent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use graywire_engine::{Claim, Clues};
use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

use super::device::Device;
use super::word::Words;

/// How long each rank in the line has to step in, before the next does. It is a tenth of the
/// 200 ms in which a faulty link must be left.
pub const TURN: Duration = Duration::from_millis(20);

/// A job, and a rank and its incarnation. It settles ties, alike on every link and machine.
pub type Identity = (u64, Rank, u32);
/// The caller's name for a connection to another rank.
pub type Peer = i32;

/// What a rank says of one of its links.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Post {
    pub device: Device,
    pub claim: Option<Claim>,
    pub is_on_duty: bool,
    pub words: Words,
}

/// What the ranks of a machine send each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Notice(Identity, Vec<Post>),
    Clues(Device, Clues),
}

/// What the election and the rank's engine tell each other about a link.
#[derive(Clone, Debug)]
pub enum News {
    /// From the engine.
    Claim(Claim),
    /// From the engine: it renewed its lease too late, so others may have stepped in.
    Late,
    /// From the election.
    Duty(bool),
    Words(Words),
    Clues(Clues),
    /// From the election's thread, for all links: how many cores are spare, up to one.
    Spare(f32),
}

#[derive(Default)]
struct Member {
    identity: Identity,
    posts: Vec<Post>,
    has_lapsed: bool,
    /// When it is to get the next notice.
    due: Time,
}

impl Member {
    fn post(&self, device: Device) -> Option<&Post> {
        self.posts.iter().find(|it| it.device == device)
    }

    fn standing(&self, device: Device) -> Option<(Claim, Identity)> {
        Some((self.post(device)?.claim?, self.identity))
    }

    fn is_on_duty(&self, device: Device) -> bool {
        !self.has_lapsed && self.post(device).is_some_and(|it| it.is_on_duty)
    }
}

/// One rank's part.
pub struct Election {
    own: Member,
    others: BTreeMap<Peer, Member>,
    /// For each link that nobody watches, when this rank is to step in. It never does before
    /// somebody has been on duty, since the NIC's owner may only be slow to start.
    vacancies: Vec<Option<Time>>,
    decided_at: Time,
    clues: VecDeque<(Peer, Message)>,
    news: VecDeque<(usize, News)>,
}

impl Election {
    pub fn new(identity: Identity, posts: Vec<Post>) -> Self {
        Self {
            vacancies: vec![Some(Time::NEVER); posts.len()],
            own: Member { identity, posts, ..Member::default() },
            others: BTreeMap::new(),
            decided_at: Time::ZERO,
            clues: VecDeque::new(),
            news: VecDeque::new(),
        }
    }

    /// Has `peer` sent a notice by `due`: it is new, or has missed the last.
    pub fn greet(&mut self, due: Time, peer: Peer) {
        self.others.entry(peer).or_default().due = due;
    }

    pub fn handle_exit(&mut self, peer: Peer) {
        self.others.remove(&peer);
    }

    /// Takes `peer` to have no duties until its next notice.
    pub fn handle_lapse(&mut self, peer: Peer) {
        self.others.entry(peer).and_modify(|it| it.has_lapsed = true);
    }

    pub fn handle_message(&mut self, now: Time, peer: Peer, message: Message) {
        let index_of = |own: &Member, device| own.posts.iter().position(|it| it.device == device);
        let (from, posts) = match message {
            Message::Notice(from, posts) => (from, posts),
            Message::Clues(device, clues) => {
                return self.news.extend(index_of(&self.own, device).zip(Some(News::Clues(clues))));
            }
        };
        let member = self.others.entry(peer).or_default();
        for post in &posts {
            let Some(index) = index_of(&self.own, post.device) else { continue };
            let words = &mut self.own.posts[index].words;
            if words.merge(post.words) {
                // A rank that wakes from a pause must not obey each verdict that it has missed.
                self.news.retain(|it| !matches!(it, (other, News::Words(_)) if *other == index));
                self.news.push_back((index, News::Words(*words)));
            }
            if *words != post.words {
                member.due = now;
            }
        }
        (member.identity, member.posts, member.has_lapsed) = (from, posts, false);
    }

    /// Takes what the engine says of the link of this `index`.
    pub fn handle_news(&mut self, now: Time, index: usize, news: News) {
        let post = &mut self.own.posts[index];
        let earlier = *post;
        match news {
            News::Claim(claim) => post.claim = Some(claim),
            News::Words(words) if post.words.merge(words) => {
                self.news.push_back((index, News::Words(post.words)));
            }
            News::Clues(clues) => {
                let holders = self.others.iter().filter(|it| it.1.is_on_duty(post.device));
                let holder = holders.max_by_key(|it| it.1.standing(post.device));
                self.clues.extend(holder.map(|it| (*it.0, Message::Clues(post.device, clues))));
            }
            News::Late => self.tell_all(now),
            News::Words(_) | News::Duty(_) | News::Spare(_) => {}
        }
        if self.own.posts[index] != earlier {
            self.tell_all(now);
        }
    }

    /// Decides this rank's duties. All that has arrived must have been handled first.
    pub fn advance(&mut self, now: Time) {
        self.decided_at = now;
        for index in 0..self.own.posts.len() {
            let Post { device, is_on_duty: was_on_duty, .. } = self.own.posts[index];
            let Some(own) = self.own.standing(device) else { continue };
            let holders = self.others.values().filter(|it| it.is_on_duty(device));
            let holder = holders.filter_map(|it| it.standing(device)).max();
            let turn_at = || now + TURN * self.place(device, own) as u32;
            self.vacancies[index] = (holder.is_none() && !was_on_duty)
                .then(|| self.vacancies[index].unwrap_or_else(turn_at));
            let is_on_duty = holder < Some(own) && self.vacancies[index] <= Some(now);
            if is_on_duty != was_on_duty {
                self.own.posts[index].is_on_duty = is_on_duty;
                self.news.push_back((index, News::Duty(is_on_duty)));
                self.tell_all(now);
            }
        }
    }

    pub fn poll_message(&mut self, now: Time) -> Option<(Peer, Message)> {
        if let Some(clues) = self.clues.pop_front() {
            return Some(clues);
        }
        let (&peer, member) = self.others.iter_mut().find(|it| it.1.due <= now)?;
        member.due = Time::NEVER;
        Some((peer, Message::Notice(self.own.identity, self.own.posts.clone())))
    }

    /// Whether `peer` has a duty, so that the lapse of its lease would matter.
    pub fn relies_on(&self, peer: Peer) -> bool {
        let has_duty = |it: &Member| self.own.posts.iter().any(|own| it.is_on_duty(own.device));
        self.others.get(&peer).is_some_and(has_duty)
    }

    /// Whether this rank has a prober.
    pub fn has_claims(&self) -> bool {
        self.own.posts.iter().any(|it| it.claim.is_some())
    }

    /// The next thing to tell the engine, with the index of its link.
    pub fn poll_news(&mut self) -> Option<(usize, News)> {
        self.news.pop_front()
    }

    pub fn device(&self, index: usize) -> Device {
        self.own.posts[index].device
    }

    pub fn next_wake(&self) -> Time {
        let ends = self.vacancies.iter().flatten().copied();
        let dues = self.others.values().map(|it| it.due);
        ends.filter(|&it| it > self.decided_at).chain(dues).min().unwrap_or(Time::NEVER)
    }

    /// How many others have a better standing. Two ranks that start together may be connected
    /// twice.
    fn place(&self, device: Device, standing: (Claim, Identity)) -> usize {
        let running = self.others.values().filter(|it| !it.has_lapsed);
        let standings = running.filter_map(|it| it.standing(device));
        BTreeSet::from_iter(standings.filter(|&it| it > standing)).len()
    }

    fn tell_all(&mut self, now: Time) {
        self.others.values_mut().for_each(|it| it.due = now);
    }
}

#[cfg(test)]
mod tests;
