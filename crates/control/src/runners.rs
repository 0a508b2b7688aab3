//! Runs one errand of each kind at a time, so that no number of questions multiplies its threads
//! and descriptors. All who have asked the same meanwhile share the next answer.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::sync::{Arc, Mutex, PoisonError};

use crate::Question;

/// An asker beyond these asks again.
const MOST_WAITING: usize = 256;

type Reply = Box<dyn FnOnce(&[u8]) + Send>;

/// A question, with its nonce and the way to answer it.
pub struct Asker {
    pub question: Question,
    pub nonce: u64,
    pub answer: Reply,
}

/// A kind has an entry for as long as its thread runs.
#[derive(Clone, Default)]
pub struct Runners(Arc<Mutex<HashMap<Discriminant<Question>, Vec<Asker>>>>);

impl Runners {
    /// Never blocks, since two jobs may be asking each other.
    pub fn ask(&self, asker: Asker, run: impl Fn(Question) -> Option<Vec<u8>> + Send + 'static) {
        let kind = discriminant(&asker.question);
        let mut kinds = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(waiting) = kinds.get_mut(&kind) {
            return waiting.extend((waiting.len() < MOST_WAITING).then_some(asker));
        }
        let runners = self.clone();
        let thread = std::thread::Builder::new().name("graywire-errand".into());
        if thread.spawn(move || runners.serve(kind, run)).is_ok() {
            kinds.insert(kind, vec![asker]);
        }
    }

    fn serve(&self, kind: Discriminant<Question>, run: impl Fn(Question) -> Option<Vec<u8>>) {
        let lock = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        loop {
            let mut kinds = lock();
            let waiting = kinds.entry(kind).or_default();
            let Some(question) = waiting.first().map(|it| it.question) else {
                kinds.remove(&kind);
                return;
            };
            let mut askers = Vec::from_iter(waiting.extract_if(.., |it| it.question == question));
            drop(kinds);
            let Some(answer) = run(question) else { continue };
            // A new question may follow a change that this answer has missed, but a repeat cannot.
            let nonces = Vec::from_iter(askers.iter().map(|it| it.nonce));
            let is_repeat = |it: &mut Asker| it.question == question && nonces.contains(&it.nonce);
            askers.extend(lock().entry(kind).or_default().extract_if(.., is_repeat));
            askers.into_iter().for_each(|it| (it.answer)(&answer));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_flood_of_one_question_has_one_errand_running_and_each_asker_a_fresh_answer() {
        let (runners, (starts, started), (answers, answered)) =
            (Runners::default(), mpsc::channel(), mpsc::channel());
        let ask = |question, nonce| {
            let (starts, answers) = (starts.clone(), answers.clone());
            let answer = Box::new(move |it: &[u8]| answers.send((nonce, it[0])).unwrap());
            runners.ask(Asker { question, nonce, answer }, move |_| {
                let (finish, finished) = mpsc::channel();
                starts.send(finish).unwrap();
                finished.recv().ok()
            });
        };
        ask(Question::OtherJobs, 0);
        let first = started.recv().unwrap();
        (0..1000).for_each(|nonce| ask(Question::OtherJobs, nonce));
        ask(Question::Siblings, 5000);
        started.recv().unwrap().send(vec![9]).unwrap();
        assert_eq!(answered.recv(), Ok((5000, 9)));

        first.send(vec![1]).unwrap();
        started.recv().unwrap().send(vec![2]).unwrap();
        drop((starts, answers));
        let later = (1..MOST_WAITING as u64).map(|nonce| (nonce, 2));
        assert!(answered.iter().eq([(0, 1); 2].into_iter().chain(later)));
        assert!(started.recv().is_err());
    }
}
