//! The members through which word of a failure passes between the deciders and a large communicator.
//!
//! They form a tree in which each has three parents, so that a parent which is lost or silent costs
//! no time. The first [`TOP`] have the deciders for parents, and each level is [`FAN_OUT`] times as
//! wide as the last. Places are dealt by a stride of the golden ratio, as in Fibonacci hashing, so a
//! member's parents are seldom on one server or under one leaf. The odd members come first, and so do
//! the relaying. A server's first member is busy with votes or as a decider, and is mostly even.
//!
//! The tree of votes would not do: every call needs all of that, so a failure is nearly always a
//! break in it.

use graywire_plan::Member;

/// Up to this many members all talk to the deciders themselves.
const MOST_DIRECT: u32 = 64;
const TOP: u32 = 9;
const FAN_OUT: u32 = 8;
const PARENTS: u32 = 3;

#[derive(Clone, Copy)]
pub(crate) struct Relays {
    size: u32,
    /// How many pairs of members lie between one place and the next.
    stride: u32,
}

/// A run of places, as it would be in a full tree.
#[derive(Clone, Copy)]
struct Level {
    first: u32,
    width: u32,
}

impl Relays {
    pub fn are_needed(size: u32) -> bool {
        size > MOST_DIRECT
    }

    /// `None` if so few members need none.
    pub fn of(size: u32) -> Option<Self> {
        let pairs = size / 2;
        let golden = (u64::from(pairs) * 618 / 1000) as u32;
        let mut strides = (golden..pairs).filter(|_| Self::are_needed(size));
        strides.find(|&it| inverse(it, pairs).is_some()).map(|stride| Self { size, stride })
    }

    /// How many levels it has.
    pub fn depth(self) -> u32 {
        levels().take_while(|it| it.first < self.size).count() as u32
    }

    /// How many of those are `member`'s or below it.
    pub fn height(self, member: Member) -> u32 {
        let (level, _) = self.place_of(member);
        self.depth() - levels().take_while(|it| it.first < level.first).count() as u32
    }

    pub fn top(self) -> impl Iterator<Item = Member> {
        (0..TOP).map(move |place| self.member_at(place))
    }

    /// `None` at the top. Each later `attempt` has others of their level, for a member that none has answered.
    pub fn parents(self, member: Member, attempt: u32) -> Option<impl Iterator<Item = Member>> {
        let (level, index) = self.place_of(member);
        let above = levels().take_while(|it| it.first < level.first).last()?;
        let (lap, start) = (index / above.width, index + attempt);
        let place = move |nth| above.first + (start + offset(above, lap, nth)) % above.width;
        Some((0..PARENTS).map(move |nth| self.member_at(place(nth))))
    }

    /// Those whose parent it is at their first attempt.
    pub fn children(self, member: Member) -> impl Iterator<Item = Member> {
        let (level @ Level { first, width }, index) = self.place_of(member);
        let place = move |lap, nth| {
            first + width * (1 + lap) + (index + width - offset(level, lap, nth)) % width
        };
        let places = (0..FAN_OUT).flat_map(move |lap| (0..PARENTS).map(move |nth| place(lap, nth)));
        places.filter(move |&it| it < self.size).map(move |it| self.member_at(it))
    }

    /// The root's pair comes last, so that the loss of one server seldom takes a relay with the root.
    fn member_at(self, place: u32) -> Member {
        match place / self.pairs() {
            lap @ (0 | 1) => 2 * self.product(place + 1, self.stride) + 1 - lap,
            _ => place,
        }
    }

    /// A last member that has no partner takes the last place.
    fn pairs(self) -> u32 {
        self.size / 2
    }

    fn product(self, one: u32, other: u32) -> u32 {
        (u64::from(one) * u64::from(other) % u64::from(self.pairs())) as u32
    }

    /// Its level, and its index in that.
    fn place_of(self, member: Member) -> (Level, u32) {
        let stride = inverse(self.stride, self.pairs()).unwrap_or(1);
        let place = match member / 2 {
            pair if pair < self.pairs() => {
                let index = (self.product(pair, stride) + self.pairs() - 1) % self.pairs();
                index + (1 - member % 2) * self.pairs()
            }
            _ => member,
        };
        let level = levels().take_while(|it| it.first <= place).last().unwrap_or(FIRST_LEVEL);
        (level, place - level.first)
    }
}

const FIRST_LEVEL: Level = Level { first: 0, width: TOP };

fn levels() -> impl Iterator<Item = Level> {
    std::iter::successors(Some(FIRST_LEVEL), |&Level { first, width }| {
        Some(Level { first: first + width, width: width.checked_mul(FAN_OUT)? })
    })
}

/// How far round its `level` a child's `nth` parent is. Children take the level's members in laps,
/// and those of different laps have different sets of parents.
fn offset(level: Level, lap: u32, nth: u32) -> u32 {
    let part = level.width / PARENTS;
    nth * part + nth * lap % part
}

/// What `number` must be multiplied by to give 1, modulo `size`, by Euclid's algorithm.
fn inverse(number: u32, size: u32) -> Option<u32> {
    let (mut old, mut new) = ((i64::from(size), 0), (i64::from(number), 1_i64));
    while new.0 != 0 {
        let times = old.0 / new.0;
        (old, new) = (new, (old.0 - times * new.0, old.1 - times * new.1));
    }
    (old.0 == 1).then(|| old.1.rem_euclid(size.into()) as u32)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_member_has_three_parents_that_know_it_and_none_has_many_children() {
        assert!(Relays::of(MOST_DIRECT).is_none());
        for (size, depth) in [(65, 2), (81, 2), (82, 3), (1000, 4), (4096, 4), (16_384, 5)] {
            let relays = Relays::of(size).unwrap();
            let (mut down, mut up, mut top) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
            for member in 0..size {
                assert!(relays.children(member).count() <= 24);
                down.extend(relays.children(member).map(|child| (member, child)));
                match relays.parents(member, 0) {
                    Some(parents) => up.extend(parents.map(|parent| (parent, member))),
                    None => _ = top.insert(member),
                }
            }
            assert_eq!((relays.depth(), up.len() as u32), (depth, PARENTS * (size - TOP)));
            assert_eq!((down, top), (up, relays.top().collect()));
        }
    }
}
