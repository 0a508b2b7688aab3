//! A stream's unfinished calls in order, and which earlier call each must wait for.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use iset::IntervalMap;
use pyo3::intern;
use pyo3::prelude::*;

/// No Python code runs while it is locked, so neither a signal handler nor a fork finds it locked.
#[pyclass(frozen)]
#[derive(Default)]
pub struct Queue(Mutex<State>);

/// Each range of addresses, with the number of the latest call that uses it.
type Users = IntervalMap<usize, usize>;
type Span = (usize, usize);

#[derive(Default)]
struct State {
    entries: VecDeque<Entry>,
    /// The number of the oldest entry.
    first: usize,
    readers: Users,
    writers: Users,
}

#[derive(FromPyObject)]
struct Entry(Py<PyAny>, Access);

/// What a call reads, what it writes, and whether it writes only once all before it have finished.
#[derive(FromPyObject)]
struct Access(Vec<Span>, Vec<Span>, bool);

#[pymethods]
impl Queue {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// Adds calls. For each it gives the call before it, and the latest whose memory it must wait for.
    fn extend(&self, py: Python<'_>, entries: Vec<Entry>) -> Vec<[Option<Py<PyAny>>; 2]> {
        let State { entries: all, first, readers, writers } = &mut *self.state();
        let add = |entry: Entry| {
            let (Access(read, written, writes_in_turn), number) = (&entry.1, *first + all.len());
            let at_once = if *writes_in_turn { &[][..] } else { written };
            let rivals = [(&*writers, &read[..]), (&*writers, at_once), (&*readers, at_once)];
            let rival = rivals.into_iter().filter_map(|(users, spans)| latest(users, spans)).max();
            ranges(read).for_each(|range| _ = readers.insert(range, number));
            ranges(written).for_each(|range| _ = writers.insert(range, number));
            let earlier = [all.back(), rival.and_then(|it| all.get(it - *first))];
            let earlier = earlier.map(|it| it.map(|it| it.0.clone_ref(py)));
            all.push_back(entry);
            earlier
        };
        entries.into_iter().map(add).collect()
    }

    /// The oldest call whose `has_finished` is false. Those before it are dropped.
    fn oldest<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        loop {
            let oldest = self.state().entries.front().map(|it| it.0.bind(py).clone());
            match oldest {
                Some(it) if it.getattr(intern!(py, "has_finished"))?.is_truthy()? => {
                    self.state().remove(&it)
                }
                oldest => return Ok(oldest),
            }
        }
    }

    fn all(&self, py: Python<'_>) -> Vec<Py<PyAny>> {
        self.state().entries.iter().map(|it| it.0.clone_ref(py)).collect()
    }
}

impl Queue {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    /// The caller holds `oldest`, so no finalizer runs here.
    fn remove(&mut self, oldest: &Bound<'_, PyAny>) {
        let Some(Entry(_, Access(read, written, _))) =
            self.entries.pop_front_if(|it| it.0.is(oldest))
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
        self.first += 1;
    }
}

fn ranges(spans: &[Span]) -> impl Iterator<Item = Range<usize>> {
    spans.iter().map(|&(start, end)| start..end).filter(|it| !it.is_empty())
}

fn latest(users: &Users, spans: &[Span]) -> Option<usize> {
    ranges(spans).flat_map(|range| users.values(range)).max().copied()
}
