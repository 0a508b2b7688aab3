//! Takes a rank, and an incarnation that no other process has had, even from a store that has lost its past.
//!
//! A free claim is not enough, since the claims of dead processes are not given back to such a store. The
//! membership names each rank's first process, and the log announces the others, and those are given back.
//! If all who could do that are away, two processes may yet take the same, which the engine then tells apart.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use graywire_join::bootstrap::Bootstrap;
use graywire_join::directory::{Listing, MOVE, MOVES, read_move};
use graywire_join::lookout::Lookout;
use graywire_join::membership::{JobMembership, RankInfo};
use graywire_join::roster::Roster;
use graywire_join::{
    ARRIVALS, Countdown, Firsts, Turn, check_build, closing, decode, encode, launches, parts,
    read_uninvited, tell_of_uninvited,
};
use graywire_net::interface::Interface;
use graywire_os::Process;
use graywire_os::error::During;
use graywire_os::ports;
use graywire_os::tuning::SHORT_PATIENCE;
use graywire_store::{Access, Branch, Client, Notice, Screen, Server};
use graywire_wire::{Rank, Time};

use super::{DriverInbox, DriverInput, GaveUp, hints};
use crate::{Error, Settings};

/// Sets the driver's entries apart from the engine's.
const ARRIVAL: &[u8] = b"graywire arrival";
const GAVE_UP: &[u8] = b"graywire gave up";

/// How a process that has joined its job knows a backup of a history that is over.
pub const BACKUPS: Screen = Screen {
    is_earlier_run: Roster::follows,
    prefix: ARRIVALS,
    is_earlier_branch: is_dropped_history,
};

/// A process's place in its job.
pub struct Place {
    pub own: Process,
    pub ended: Ended,
    /// `None` on the emulated fabric.
    pub membership: Option<JobMembership>,
    pub store: Arc<Client>,
    /// Where the log's entries arrive.
    pub inbox: Arc<DriverInbox>,
}

/// The predecessors that a process can see to have ended.
#[derive(Default)]
pub struct Ended {
    /// The first of them. All later ones have too.
    pub first: u32,
    /// Those that it knows only by their claims.
    pub unannounced: Vec<u32>,
}

impl Place {
    /// If the store loses anything meanwhile, it may have been the last job's, so this begins again.
    ///
    /// It gives `None` if the job has another launch, or another part of it, which is then the `bootstrap`'s.
    pub fn take(
        settings: &Settings,
        bootstrap: &mut Bootstrap,
        rank_info: &RankInfo,
        rails: Vec<Interface>,
        countdown: Countdown,
    ) -> Result<Option<Self>, Error> {
        let sources = Arc::new(move |store| {
            rails.iter().filter(|rail| rail.is_near(store)).map(|rail| rail.address).collect()
        });
        loop {
            countdown.check().during("coming to the store")?;
            let inbox = Arc::new(DriverInbox::new().during("making an eventfd")?);
            let on_entry = sorter(inbox.clone(), rank_info.turn);
            let store = Client::connect_from(
                &bootstrap.store,
                Access { branch: branch(settings, rank_info), ..bootstrap.access(settings) },
                sources.clone(),
                Box::new(on_entry),
            );
            let store = Arc::new(store.map_err(|error| Error::Settings(error.to_string()))?);
            let origin = settings.origin.as_ref().filter(|it| !it.is_named);
            let name = bootstrap
                .sign(&store, countdown)
                .and_then(|_| launches::agree(&store, &bootstrap.launch, origin, countdown));
            if let Some(name) = name.as_ref().ok().filter(|it| **it != bootstrap.launch) {
                bootstrap.launch.clone_from(name);
                return Ok(None);
            }
            let other = name
                .and_then(|_| launches::list(&store, &bootstrap.launch, countdown))
                .during("claiming a rank")
                .map_err(|error| bootstrap.explain(error));
            let place = other.and_then(|other| {
                let place =
                    Self::enter_latest(&store, settings, bootstrap, rank_info, inbox, countdown);
                place.map_err(|error| hints::add(error, &store, bootstrap, other))
            });
            if place.is_ok() || !store.has_lapsed() {
                return place;
            }
        }
    }

    fn enter_latest(
        store: &Arc<Client>,
        settings: &Settings,
        bootstrap: &mut Bootstrap,
        rank_info: &RankInfo,
        inbox: Arc<DriverInbox>,
        countdown: Countdown,
    ) -> Result<Option<Self>, Error> {
        let own = parts::number(&bootstrap.launch);
        let mut listed = closing::listed(store, &bootstrap.launch, countdown)?;
        let latest = listed.last().map_or(own, |it| parts::number(it));
        if latest == own || closing::is_kept(store, &bootstrap.launch, countdown)? {
            listed.retain(|it| parts::number(it) < own);
            let access = (&bootstrap.store[..], bootstrap.access(settings));
            closing::close(store, access, &listed, (settings.rank, rank_info.turn), countdown)?;
            let lookout = Lookout {
                store,
                address: &bootstrap.store,
                access: bootstrap.access(settings),
                launch: &bootstrap.launch,
                rank: settings.rank,
                own: rank_info,
                countdown,
            };
            match lookout.during(|| Self::enter(store, settings, rank_info, inbox, countdown)) {
                Err(error) if error == parts::closed() => {}
                place => return place.map(Some),
            }
        }
        bootstrap.launch = parts::at_least(&bootstrap.launch, latest.max(own.saturating_add(1)));
        Ok(None)
    }

    fn enter(
        store: &Arc<Client>,
        settings: &Settings,
        rank_info: &RankInfo,
        inbox: Arc<DriverInbox>,
        countdown: Countdown,
    ) -> Result<Self, Error> {
        let Settings { rank, size, .. } = *settings;
        let began = Instant::now();
        let claim = |incarnation| claim(store, Process { rank, incarnation }, rank_info, countdown);
        let (mut own, holders) = claim(0)?;
        let mut ended = Ended::default();
        let agreed = match settings.fabric {
            Some(_) => check_build(store, rank, countdown.rest()).map(|()| None)?,
            None => Some(JobMembership::agree(store, rank, rank_info, countdown)?),
        };
        let (membership, roster) = agreed.unzip();
        if own.incarnation > 0 || membership.as_ref().is_some_and(|it| !it.lists(rank, rank_info)) {
            // A store that has kept this process waiting may only just be back, and the others still refilling it.
            std::thread::sleep(began.elapsed().min(SHORT_PATIENCE).min(countdown.rest()));
            let entries =
                store.logged(&arrivals(rank), countdown.rest()).during("claiming a rank")?;
            let mut known = Vec::from_iter(
                entries
                    .iter()
                    .filter_map(|(_, entry)| arrival(entry))
                    .map(|(it, info)| (it.incarnation, info)),
            );
            let mut claims = BTreeMap::from_iter((0..).zip(holders));
            let taken = Vec::from_iter(known.iter().map(|it| it.0).chain([0]));
            if taken.iter().any(|&it| it >= own.incarnation) {
                let next = taken.into_iter().max().unwrap_or(0).saturating_add(1);
                let (later, holders) = claim(next)?;
                own = later;
                claims.extend((next..).zip(holders));
            }
            // A claim may have been free only because the store had lost it, so the membership and the log come first.
            for (incarnation, claim) in claims {
                let is_true = |holder: &RankInfo| match incarnation {
                    0 => membership.as_ref().is_none_or(|it| it.lists(rank, holder)),
                    _ => known.iter().all(|it| it.0 != incarnation),
                };
                let holder = decode::<RankInfo>(&claim, "", "").ok().filter(is_true);
                ended
                    .unannounced
                    .extend((holder.is_some() && incarnation > 0).then_some(incarnation));
                known.extend(holder.map(|it| (incarnation, it)));
            }
            // The job has not begun, then. In a new part this process passes for no replacement.
            if membership.is_some()
                && known.len() == own.incarnation as usize
                && known.iter().all(|it| is_failed_try(&it.1, rank_info))
            {
                return Err(parts::closed());
            }
            let others = known.iter().filter(|it| !it.1.task.is_same_process(rank_info.task));
            let (incarnation, last) = match others.max_by_key(|it| it.0) {
                Some((incarnation, it)) => (incarnation.saturating_add(1), it.turn),
                None => (1, Turn::default()),
            };
            if rank_info.turn.is_uninvited_after(last) {
                tell_of_uninvited(store, Process { rank, incarnation });
            }
            ended.first = first_ended(&known, own.incarnation, rank_info);
            ended.unannounced.retain(|&it| it >= ended.first);
        }
        let firsts = membership.as_ref().map_or(Firsts::New(Turn::default()), |it| it.firsts);
        if own.incarnation > 0 || firsts == Firsts::Unlike {
            rank_info.turn.wait_for_all(store, own, (size, firsts), countdown)?;
        }
        let charter = roster.as_ref().map(Roster::entries).unwrap_or_default();
        let notices = inbox.clone();
        let on_notice = move |notice: Notice| notices.post(DriverInput::Store(notice));
        store.keep(&charter, Box::new(on_notice)).during("claiming a rank")?;
        Ok(Self { own, ended, membership, store: store.clone(), inbox })
    }
}

/// Whether that claim is of an earlier try at this process's `own` start.
fn is_failed_try(claim: &RankInfo, own: &RankInfo) -> bool {
    claim.task.is_same_process(own.task) && claim.turn.lateness(0, own.turn).is_some()
}

/// This rank's part in the store's tree. The emulated fabric's store is apart from its network.
fn branch(settings: &Settings, rank_info: &RankInfo) -> Option<Branch> {
    let addresses = rank_info.contact.liveness_addresses().into_iter().map(|it| it.ip());
    let (addresses, range) =
        (Vec::from_iter(BTreeSet::from_iter(addresses)), settings.ports.clone());
    let bind = |at| Server::listen(at).and_then(|it| it.local_addr().map(|at| (it, at.port())));
    let listen = Arc::new(move || Ok(ports::bind_all(&addresses, range.as_ref(), bind)?.0));
    let branch = Branch { rank: settings.rank, server: rank_info.server, listen };
    settings.fabric.is_none().then_some(branch)
}

/// Whether a store's log has a process that one of the job's `own` came after, and did not know of,
/// since it took no later incarnation. An earlier restore had then dropped that history.
fn is_dropped_history(own: Vec<Vec<u8>>, stored: Vec<Vec<u8>>) -> bool {
    let stored = BTreeMap::from_iter(stored.iter().filter_map(|it| arrival(it)));
    own.iter().filter_map(|it| arrival(it)).any(|(process, info)| {
        let mut rivals = stored.range(process..=Process { incarnation: u32::MAX, ..process });
        rivals.any(|(it, rival)| it.rank == process.rank && rival.task.came_before(info.task))
    })
}

/// The first incarnation from which this process can see that all before its own have ended, given those that are `known`.
fn first_ended(known: &[(u32, RankInfo)], incarnation: u32, own: &RankInfo) -> u32 {
    let may_run = |&earlier: &u32| {
        let mut holders = known.iter().filter(|it| it.0 == earlier).peekable();
        holders.peek().is_none() || !holders.all(|it| own.task.succeeds(it.1.task))
    };
    (0..incarnation).rfind(may_run).map_or(0, |it| it + 1)
}

/// Claims the first incarnation from that of `process` on that is free, and returns the claims before it too.
fn claim(
    store: &Client,
    mut process: Process,
    rank_info: &RankInfo,
    countdown: Countdown,
) -> Result<(Process, Vec<Vec<u8>>), Error> {
    let (value, mut holders) = (encode(rank_info)?, Vec::new());
    loop {
        countdown.check().during("claiming a rank")?;
        let holder = store
            .claim(&graywire_join::entry_of(process), &value, countdown.rest())
            .during("claiming a rank")?;
        if holder == value {
            return Ok((process, holders));
        }
        let read = |incarnations: Range<u32>| {
            let names = incarnations
                .map(|incarnation| graywire_join::entry_of(Process { incarnation, ..process }));
            store.read_each(names, countdown.rest()).during("claiming a rank")
        };
        let later = claims_after(process.incarnation, &value, read)?;
        process.incarnation += 1 + later.len() as u32;
        holders.extend([holder].into_iter().chain(later));
    }
}

/// The claims that follow an `incarnation`, up to the first that is free or this process's `own`. Twice as many are `read`
/// each time, since with a round trip for each, every start that failed would leave the next less time.
fn claims_after(
    incarnation: u32,
    own: &[u8],
    mut read: impl FnMut(Range<u32>) -> Result<Vec<Option<Vec<u8>>>, Error>,
) -> Result<Vec<Vec<u8>>, Error> {
    let mut claims = Vec::new();
    loop {
        let (first, known) = (incarnation.saturating_add(1 + claims.len() as u32), claims.len());
        let batch = read(first..first.saturating_add(known as u32 + 1))?;
        claims.extend(batch.into_iter().map_while(|it| it.filter(|it| it != own)));
        if claims.len() <= 2 * known {
            return Ok(claims);
        }
    }
}

/// Posts the log's entries.
fn sorter(inbox: Arc<DriverInbox>, turn: Turn) -> impl FnMut(Vec<u8>) {
    move |entry| {
        if let Some(next) = closing::read(&entry) {
            return inbox
                .post(DriverInput::PartClosed { fits: turn.problem(0, None, next).is_none() });
        }
        if let Some(process) = read_uninvited(&entry) {
            return inbox.post(DriverInput::Uninvited(process));
        }
        let moved = read_move(&entry);
        let gave_up = entry.strip_prefix(GAVE_UP).and_then(|it| postcard::from_bytes(it).ok());
        inbox.post(match (arrival(&entry), moved, gave_up) {
            (Some((process, info)), ..) => {
                inbox.post(DriverInput::Namespace(process, info.network));
                inbox.post(DriverInput::Listed(
                    process.rank,
                    Listing::of(process.incarnation, &info),
                ));
                DriverInput::Arrival(process, info.contact)
            }
            (_, Some((process, index, address)), _) => DriverInput::Moved(process, index, address),
            (.., Some(word)) => DriverInput::GaveUp(word),
            (None, None, None) => DriverInput::Entry(entry),
        })
    }
}

/// What the names of a rank's announcements begin with.
fn arrivals(rank: Rank) -> String {
    format!("{ARRIVALS}{rank}/")
}

/// The network namespaces of the first processes of these `ranks`, as far as the store remembers them.
pub fn first_namespaces(
    store: &Client,
    ranks: &[Rank],
    timeout: Duration,
) -> Result<Vec<(Process, u64)>, Error> {
    let firsts = ranks.iter().map(|&rank| Process { rank, incarnation: 0 });
    let claims = store.read_each(firsts.clone().map(graywire_join::entry_of), timeout);
    let namespace = |(process, claim): (Process, Option<Vec<u8>>)| {
        Some((process, decode::<RankInfo>(&claim?, "", "").ok()?.network))
    };
    Ok(firsts.zip(claims.during("reading the directory")?).filter_map(namespace).collect())
}

/// The last replacement to have had the rank before this process.
pub fn predecessor(
    store: &Client,
    own: Process,
    timeout: Duration,
) -> Result<Option<Listing>, Error> {
    let entries = store.logged(&arrivals(own.rank), timeout).during("reading the directory")?;
    let announced = entries.iter().filter_map(|it| arrival(&it.1));
    let last = announced.filter(|it| it.0 < own).max_by_key(|it| it.0);
    Ok(last.map(|(process, info)| Listing::of(process.incarnation, &info)))
}

/// Tells the job where a replacement is.
pub fn announce(store: &Client, process: Process, rank_info: RankInfo) -> Result<(), Error> {
    let name = format!("{}{}", arrivals(process.rank), process.incarnation);
    let body = postcard::to_allocvec(&(process, rank_info));
    store.append(name, [ARRIVAL, &body.during("writing to the store")?].concat());
    Ok(())
}

/// Tells the job where a process has come to listen on its interface of some index. `at` makes the name unique.
pub fn announce_move(
    store: &Client,
    news @ (process, index, _): (Process, usize, SocketAddr),
    at: Time,
) {
    let name = format!("{MOVES}{}/{}/{index}/{}", process.rank, process.incarnation, at.0);
    store.append(name, [MOVE, &postcard::to_allocvec(&news).unwrap_or_default()].concat());
}

/// Tells the job that a process's start has timed out.
pub fn announce_giving_up(store: &Client, word: GaveUp) {
    let name = format!("gave-up/{}/{}", word.process.rank, word.process.incarnation);
    store.append(name, [GAVE_UP, &postcard::to_allocvec(&word).unwrap_or_default()].concat());
}

/// What [`announce`] wrote, if that is what this entry of the log is.
fn arrival(entry: &[u8]) -> Option<(Process, RankInfo)> {
    postcard::from_bytes(entry.strip_prefix(ARRIVAL)?).ok()
}

#[test]
fn many_earlier_claims_are_read_in_few_round_trips() {
    let claim = |incarnation: u32| incarnation.to_le_bytes().to_vec();
    for last in (0..70).chain([1000]) {
        let mut trips = 0;
        let read = |incarnations: Range<u32>| {
            trips += 1;
            Ok(incarnations.map(|it| (it <= last).then(|| claim(it))).collect())
        };
        assert_eq!(claims_after(0, b"own", read), Ok((1..=last).map(claim).collect()));
        assert!(trips <= (last + 1).ilog2() + 1, "{trips} for {last}");
    }
}
