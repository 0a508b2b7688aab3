//! Calls in order, indexed by the memory that they use.

use std::collections::VecDeque;
use std::ops::Range;

use iset::IntervalMap;
use pyo3::prelude::*;

/// The addresses of a first byte and of the one after the last.
pub type Span = (usize, usize);

/// Each range of addresses, with the number of the latest call that uses it.
type Users = IntervalMap<usize, usize>;

/// What a call reads, what it writes, and whether it writes only once all before it have finished.
#[derive(FromPyObject)]
pub struct Access(pub Vec<Span>, pub Vec<Span>, pub bool);

#[derive(Default)]
pub struct Entries {
    all: VecDeque<Entry>,
    /// The number of the oldest.
    first: usize,
    /// How many are plain.
    plain: usize,
    readers: Users,
    writers: Users,
}

struct Entry {
    call: Py<PyAny>,
    access: Access,
    is_plain: bool,
}

impl Entries {
    pub fn calls(&self) -> impl Iterator<Item = &Py<PyAny>> {
        self.all.iter().map(|it| &it.call)
    }

    pub fn first(&self) -> Option<&Py<PyAny>> {
        self.calls().next()
    }

    pub fn last(&self) -> Option<&Py<PyAny>> {
        self.all.back().map(|it| &it.call)
    }

    pub fn are_plain(&self) -> bool {
        self.plain == self.all.len()
    }

    pub fn has_plain(&self) -> bool {
        self.plain > 0
    }

    /// The latest call whose memory a new one must wait for.
    pub fn rival(&self, Access(read, written, writes_in_turn): &Access) -> Option<&Py<PyAny>> {
        let at_once = if *writes_in_turn { &[][..] } else { written };
        let rivals =
            [(&self.writers, &read[..]), (&self.writers, at_once), (&self.readers, at_once)];
        self.numbered(rivals.into_iter().filter_map(|(users, spans)| latest(users, spans)).max()?)
    }

    /// The spans that overlap `span` and are written, or also read if a new use `writes`, each with
    /// its latest call.
    pub fn users(&self, span: Span, writes: bool) -> impl Iterator<Item = (Span, &Py<PyAny>)> {
        let indexes = [Some(&self.writers), writes.then_some(&self.readers)].into_iter().flatten();
        let found =
            indexes.filter(move |_| span.0 < span.1).flat_map(move |it| it.iter(span.0..span.1));
        found.filter_map(|(range, &it)| Some(((range.start, range.end), self.numbered(it)?)))
    }

    pub fn push(&mut self, call: Py<PyAny>, access: Access, is_plain: bool) {
        let number = self.first + self.all.len();
        ranges(&access.0).for_each(|range| _ = self.readers.insert(range, number));
        ranges(&access.1).for_each(|range| _ = self.writers.insert(range, number));
        self.plain += usize::from(is_plain);
        self.all.push_back(Entry { call, access, is_plain });
    }

    /// The caller holds `oldest`, so no finalizer runs here.
    pub fn remove(&mut self, oldest: &Bound<'_, PyAny>) {
        let Some(Entry { access: Access(read, written, _), is_plain, .. }) =
            self.all.pop_front_if(|it| it.call.is(oldest))
        else {
            return;
        };
        for (users, spans) in [(&mut self.readers, read), (&mut self.writers, written)] {
            for range in ranges(&spans) {
                if users.get(range.clone()) == Some(&self.first) {
                    users.remove(range);
                }
            }
        }
        self.plain -= usize::from(is_plain);
        self.first += 1;
    }

    fn numbered(&self, number: usize) -> Option<&Py<PyAny>> {
        self.all.get(number - self.first).map(|it| &it.call)
    }
}

fn ranges(spans: &[Span]) -> impl Iterator<Item = Range<usize>> {
    spans.iter().map(|&(start, end)| start..end).filter(|it| !it.is_empty())
}

fn latest(users: &Users, spans: &[Span]) -> Option<usize> {
    ranges(spans).flat_map(|range| users.values(range)).max().copied()
}
