//! An open-addressing hash table, from a piece's sender and tag to its place in a plan.
//!
//! A plan has usually left the cache by the time its pieces come. So this table keeps each key beside
//! its value, and a lookup costs one cache miss, not two.

use std::collections::BTreeMap;

use graywire_plan::Member;

use crate::garbage::Garbage;

/// A piece's sender and tag.
pub(super) type Name = (Member, u32);

/// No member has this number.
const VACANT: Name = (Member::MAX, 0);

/// Open addressing with linear probing. A quarter of the entries stay vacant, which ends every search.
pub(super) struct Directory<T> {
    table: Box<[(Name, T)]>,
    room: usize,
    /// The names for which there was no room. Unlike a table, a tree grows without a pause.
    overflow: BTreeMap<Name, T>,
}

impl<T: Clone + Default + Send + 'static> Directory<T> {
    pub fn with_room_for(names: usize) -> Self {
        let table = vec![(VACANT, T::default()); names + names / 3 + 1].into();
        Self { table, room: names, overflow: BTreeMap::new() }
    }

    pub fn insert(&mut self, name: Name, value: T) {
        match self.room.checked_sub(1) {
            Some(room) => (self.room, self.table[self.search(name)]) = (room, (name, value)),
            None => drop(self.overflow.insert(name, value)),
        }
    }

    pub fn get_mut(&mut self, name: Name) -> Option<&mut T> {
        let (found, value) = &mut self.table[self.search(name)];
        (*found != VACANT).then_some(value).or_else(|| self.overflow.get_mut(&name))
    }

    pub fn discard(self, garbage: &mut Garbage) {
        garbage.add(self.overflow);
    }

    /// Where `name` is, or would go.
    fn search(&self, name: Name) -> usize {
        let mut index = self.home(name);
        while self.table[index].0 != name && self.table[index].0 != VACANT {
            index = if index + 1 < self.table.len() { index + 1 } else { 0 };
        }
        index
    }

    fn home(&self, (from, tag): Name) -> usize {
        let hash = (u64::from(from) << 32 | u64::from(tag)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(hash) * self.table.len() as u128) >> 64) as usize
    }
}

#[test]
fn a_full_directory_finds_its_own_names_and_no_others() {
    for count in 0..200 {
        let mut directory = Directory::with_room_for(count as usize);
        (0..count).for_each(|n| directory.insert((n % 8, 5 * n), n));
        for n in 0..count + 8 {
            assert_eq!(directory.get_mut((n % 8, 5 * n)).copied(), (n < count).then_some(n));
            assert_eq!(directory.get_mut((n % 8 + 1, 5 * n)), None);
        }
        assert_eq!(directory.get_mut(VACANT), None);
    }
}
