//! Tells a launcher which rank is holding the job up, as soon as this one's engine knows.
//!
//! That rank may never exit, and the launcher would otherwise see only the exits of its victims.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use graywire::{Cause, Communicator, Event, GroupId, Rank};

/// Writes a line to the `pipe` for each change: the `template`, with the rank or `null` for its `{}`.
pub fn report(world: &Communicator, pipe: &Path, template: String) -> std::io::Result<()> {
    // The engine must not wait for a launcher that is paused.
    let mut pipe = File::options().write(true).custom_flags(libc::O_NONBLOCK).open(pipe)?;
    let mut stalled = None;
    world.observe(move |_, event| {
        let news = match (event, stalled) {
            (Event::Failed { group, cause, .. }, None) => suspect(cause).map(|it| (*group, it)),
            (Event::TimedOut { cause }, None) => suspect(cause).map(|it| (GroupId::WORLD, it)),
            (Event::Joined { group, .. } | Event::Returned { group, .. }, Some((failed, _))) => {
                stalled.filter(|_| *group != failed)
            }
            _ => stalled,
        };
        if std::mem::replace(&mut stalled, news) != news {
            let rank = news.map_or("null".into(), |(_, rank)| rank.to_string());
            let _ = pipe.write(template.replace("{}", &rank).as_bytes());
        }
    });
    Ok(())
}

/// A launcher sees exits for itself, and the other causes are the program's or follow from these.
fn suspect(cause: &Cause) -> Option<Rank> {
    match cause {
        Cause::Silent(who) | Cause::Late(who) | Cause::Slow(who) | Cause::Partitioned(who, _) => {
            Some(who.rank)
        }
        _ => None,
    }
}
