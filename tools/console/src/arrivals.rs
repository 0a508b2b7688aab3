//! Finds the replacements that arrived after a job's directory was read, and so missed the roll call.

use std::io;
use std::net::SocketAddr;

use graywire::control::{DIRECTORY_PAGE, Job, Question, Reply, Vitals};
use graywire_join::directory::Directory;
use graywire_wire::Rank;

use crate::Survey;
use crate::survey::FOLLOW_UP;

impl Survey {
    /// The answers of silent ranks that an observer now lists at another address.
    pub(crate) fn ask_arrivals(&self, job: &Job) -> io::Result<Vec<Reply<Vitals>>> {
        let Some(&observer) = self.observers(job).first() else { return Ok(Vec::new()) };
        let is_silent = |rank: &Rank| {
            self.located.contains(rank)
                && !self.ranks.contains_key(rank)
                && !self.overview.exited.contains(rank)
        };
        let (mut moved, mut unread) = (Vec::<SocketAddr>::new(), 0);
        while let Some(from) = self.located.range(unread..).copied().find(is_silent) {
            let pages =
                job.ask::<Directory>(&[observer], Question::Directory { from }, FOLLOW_UP)?;
            let Some(page) = pages.into_values().next() else { break };
            let listings = page.answer.0.into_iter().filter(|it| is_silent(&it.0));
            let new = listings.filter(|(rank, it)| job.ranks.get(rank) != Some(&it.control));
            moved.extend(new.map(|it| it.1.control));
            unread = from.saturating_add(DIRECTORY_PAGE as Rank);
        }
        let replies = job.ask::<Vitals>(&moved, Question::Vitals, FOLLOW_UP)?.into_values();
        Ok(replies.filter(|it| is_silent(&it.answer.rank)).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::IpAddr;

    use graywire::control::{ControlSocket, Host};
    use graywire_wire::Time;

    use super::*;

    fn vitals(rank: Rank) -> Option<Vec<u8>> {
        let (host, pid, interfaces, far_ends, monitor, tally) = Default::default();
        let (size, now, snapshot) = (2, Time::ZERO, Some(Default::default()));
        let vitals =
            Vitals { rank, size, host, pid, interfaces, far_ends, monitor, now, snapshot, tally };
        postcard::to_allocvec(&vitals).ok()
    }

    #[test]
    fn a_replacement_that_missed_the_roll_call_is_not_silent() {
        let key = graywire::fresh_key().unwrap();
        let [survivor, dead, new] =
            [(); 3].map(|()| ControlSocket::bind([127, 0, 0, 1].into(), "").unwrap());
        let mut job = Job::new(String::new(), key);
        job.ranks = BTreeMap::from([(0, survivor.address()), (1, dead.address())]);
        let listing = (1_u32, new.address(), Vec::<IpAddr>::new(), Host::default());
        let directory = postcard::to_allocvec(&BTreeMap::from([(1_u32, listing)])).ok();
        let answer = move |question| match question {
            Question::Vitals => vitals(0),
            Question::Directory { .. } => directory.clone(),
            _ => None,
        };
        let _survivor = survivor.open(None, Some(0), key, String::new(), answer).unwrap();
        let _new = new.open(None, Some(1), key, String::new(), |_| vitals(1)).unwrap();
        // On a busy machine any answer may be too late for one survey.
        assert!((0..30).any(|_| Survey::take(&job).unwrap().ranks.contains_key(&1)));
    }
}
