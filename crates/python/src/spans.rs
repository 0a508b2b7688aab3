//! An index of Python objects by ranges of addresses, which does not keep the objects alive.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};

use iset::IntervalMap;
use pyo3::prelude::*;
use pyo3::types::PyWeakrefReference;

/// No Python code runs while it is locked, so neither a signal handler nor a fork finds it locked.
#[pyclass(frozen)]
#[derive(Default)]
pub struct Spans(Mutex<Index>);

#[derive(Default)]
struct Index {
    spans: IntervalMap<usize, Entries>,
    /// How many more entries may be added before the dead ones are swept away.
    room: usize,
}

type Entries = HashMap<Vec<usize>, Py<PyWeakrefReference>>;

#[pymethods]
impl Spans {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// Files `item` under a range, in place of any item that has the same range and `key`.
    fn add(&self, span: (usize, usize), key: Vec<usize>, item: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, range, item) = (item.py(), span.0..span.1, PyWeakrefReference::new(item)?);
        if range.is_empty() {
            return Ok(());
        }
        let Index { spans, room } = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if *room == 0 {
            let all = std::mem::take(spans).into_iter(..);
            *spans = IntervalMap::from_sorted(all.filter_map(|(range, mut entries)| {
                entries.retain(|_, it| it.bind(py).upgrade().is_some());
                (!entries.is_empty()).then_some((range, entries))
            }));
            *room = spans.values(..).map(HashMap::len).sum::<usize>() + 64;
        }
        *room -= 1;
        spans.entry(range).or_default().insert(key, item.unbind());
        Ok(())
    }

    /// The living items whose ranges overlap `span`.
    fn overlapping<'py>(&self, py: Python<'py>, span: (usize, usize)) -> Vec<Bound<'py, PyAny>> {
        let (range, mut found) = (span.0..span.1, Vec::new());
        if !range.is_empty() {
            let mut index = self.0.lock().unwrap_or_else(PoisonError::into_inner);
            for entries in index.spans.values_mut(range) {
                entries.retain(|_, it| it.bind(py).upgrade().map(|it| found.push(it)).is_some());
            }
        }
        found
    }
}
