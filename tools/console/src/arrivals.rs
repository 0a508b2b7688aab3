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
