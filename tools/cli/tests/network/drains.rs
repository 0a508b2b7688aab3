//! An order belongs to a device, wherever the rank that had the device is started again.

use graywire::{Communicator, Key, Settings};
use graywire_wire::VerdictSource;
use nix::sys::signal::Signal;

use crate::assert_says;
use crate::machine::{can_run, eventually};
use crate::site::{STEP_FOR_EVER, Site, together};

/// Two ranks in this process. Every order is for the link that rank 1 prefers.
struct Job<'a> {
    site: &'a Site,
    key: Key,
    port: u16,
    ranks: Vec<Communicator>,
}

impl<'a> Job<'a> {
    fn with_rank_1_on(site: &'a Site, host: usize, port: u16) -> Self {
        let job = Self { site, key: graywire::fresh_key().unwrap(), port, ranks: Vec::new() };
        let ranks = both(|rank| job.join(rank, rank * host)).into();
        Self { ranks, ..job }
    }

    fn join(&self, rank: usize, host: usize) -> Communicator {
        let settings = Settings {
            key: Some(self.key),
            master_port: self.port,
            launch: Some(format!("test {}", self.port)),
            ..self.site.settings(rank as u32, 2)
        };
        self.site.start_here(host, settings, Communicator::init)
    }

    fn replace_on(&mut self, host: usize, meanwhile: impl FnOnce(&Communicator)) {
        self.ranks.pop();
        self.ranks[0].barrier().unwrap_err();
        meanwhile(&self.ranks[0]);
        let [_, new] = both(|rank| match rank {
            0 => self.ranks[0].recover().map(|_| None).unwrap(),
            _ => Some(self.join(1, host)),
        });
        self.ranks.extend(new);
        both(|rank| self.ranks[rank].resync_at(0).unwrap());
    }

    fn order(&self, drained: bool) {
        self.ranks[0].drain(1, drained).unwrap();
        self.comes_to(drained);
    }

    #[track_caller]
    fn comes_to(&self, drained: bool) {
        let is_drained = |rank: &Communicator| {
            rank.snapshot().unwrap().faulty.iter().any(|it| it.0.judge == VerdictSource::Operator)
        };
        let mut looks = 0;
        eventually("both ranks settle on the order", || {
            looks =
                if self.ranks.iter().all(|it| is_drained(it) == drained) { looks + 1 } else { 0 };
            looks > 25
        });
    }
}

fn both<T: Send>(work: impl Fn(usize) -> T + Sync) -> [T; 2] {
    together(|| work(0), || work(1)).into()
}

#[test]
fn another_machines_undrain_does_not_end_a_spares_drain() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    Job::with_rank_1_on(&site, 2, 20_000).order(true);
    let mut job = Job::with_rank_1_on(&site, 1, 20_010);
    job.order(true);
    job.order(false);
    job.replace_on(2, |_| ());
    job.comes_to(true);
    drop(job);
    Job::with_rank_1_on(&site, 2, 20_020).comes_to(true);
}

#[test]
fn a_drain_stays_with_its_machine_as_the_rank_leaves_and_returns() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(4, 2);
    let mut job = Job::with_rank_1_on(&site, 1, 20_000);
    job.order(true);
    job.replace_on(2, |_| ());
    job.comes_to(false);
    job.order(true);
    for (host, drained) in [(3, false), (1, true), (3, false), (2, true)] {
        job.replace_on(host, |_| ());
        job.comes_to(drained);
    }
}

#[test]
fn a_replacement_obeys_the_drains_of_a_machine_where_another_server_began() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(4, 2);
    let join = |rank, host| site.start_here(host, site.settings(rank, 3), Communicator::init);
    let (first, (second, third)) =
        together(|| join(0, 0), || together(|| join(1, 1), || join(2, 2)));
    let is_drained = |link| {
        let faulty = first.snapshot().unwrap().faulty;
        faulty.iter().any(|it| (it.0.link, it.0.judge) == (link, VerdictSource::Operator))
    };
    let replace = |old: Communicator, stays: &Communicator, host| {
        let rank = old.rank();
        drop(old);
        let recover = |it: &Communicator| {
            it.barrier().unwrap_err();
            it.recover().unwrap();
            it.resync_at(0).unwrap();
        };
        let start = || {
            let new = join(rank, host);
            new.resync_at(0).map(|_| new).unwrap()
        };
        together(start, || together(|| recover(&first), || recover(stays))).0
    };
    site.drain(0, "s1.n0");
    let second = replace(second, &third, 3);
    eventually("the drain stays behind", || !is_drained(2));
    let _third = replace(third, &second, 1);
    eventually("it binds the next rank there", || is_drained(4));
}

#[test]
fn a_rank_that_restarts_in_place_keeps_the_drain_that_it_missed() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let mut job = Job::with_rank_1_on(&site, 1, 20_000);
    job.replace_on(1, |first| first.drain(1, true).unwrap());
    job.comes_to(true);
    drop(job);
    Job::with_rank_1_on(&site, 1, 20_010).comes_to(true);
}

#[test]
fn a_job_of_one_server_keeps_a_drain() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(1, 2);
    let _job = site.step(2, "TMPDIR=.");
    site.drain(0, "s0.n1");
    eventually("it is kept", || site.hosts[0].attempt("grep drained */link-*.json").0 == 0);
}

#[test]
fn a_drain_is_not_confirmed_while_its_rank_cannot_keep_it() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let job = site.step(2, "TMPDIR=.");
    job[5].signal(Signal::SIGSTOP);
    let (status, text) = site.hosts[0].attempt("$GRAYWIRE drain s2.n1");
    assert_ne!(status, 0, "{text}");
    assert_says(&text, "its rank did not answer");
}

#[test]
fn nor_is_one_that_cannot_be_written() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, "TMPDIR=kept");
    site.hosts[1].shell("mkdir -p kept; mv kept gone; touch kept");
    let (status, text) = site.hosts[0].attempt("$GRAYWIRE drain s1.n1");
    assert_ne!(status, 0, "{text}");
    assert_says(&text, "cannot write to TMPDIR");
    site.hosts[1].shell("rm kept");
    site.hosts[0].shell("$GRAYWIRE drain s1.n1");
    site.hosts[1].shell("grep drained kept/*/link-*.json");
}

/// An undrain there would end the drain that a job with another directory has kept.
#[test]
fn a_spare_writes_down_no_order_that_was_for_another_machine() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let mut job = Job::with_rank_1_on(&site, 1, 20_000);
    job.order(true);
    job.ranks.pop();
    let place = "RANK=1 WORLD_SIZE=2 MASTER_PORT=20000 GRAYWIRE_LAUNCH='test 20000' TMPDIR=spare";
    let key = String::from_iter(job.key.0.map(|byte| format!("{byte:02x}")));
    let _spare = site.launch(1, [2], &format!("{place} GRAYWIRE_KEY={key}"), STEP_FOR_EVER);
    job.comes_to(false);
    let files = site.hosts[2].attempt("grep -sh . spare/*/link-*.json").1;
    assert!(files.lines().all(|it| it.ends_with(r#"{"version":0,"fault":null}]"#)), "{files}");
    job.order(true);
    eventually("it is kept", || site.hosts[2].attempt("grep drained spare/*/link-*.json").0 == 0);
}

#[test]
fn a_spare_with_the_same_addresses_takes_over_no_drain() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let mut job = Job::with_rank_1_on(&site, 1, 20_000);
    job.order(true);
    job.replace_on(2, |_| {
        for (rail, subnet) in [(0, 1), (1, 2)] {
            let flush = format!("ip address flush dev nic{rail}");
            site.hosts[1].shell(&flush);
            site.hosts[2]
                .shell(&format!("{flush}; ip address add 10.{subnet}.0.2/24 dev nic{rail}"));
        }
        site.hosts[0].shell("ip neighbour flush all");
    });
    job.comes_to(false);
}

#[test]
fn a_new_card_ends_a_drain_and_takes_the_next() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let change_card = |number| {
        site.hosts[1].shell(&format!("ip link set dev nic0 address 2:0:0:0:77:{number}"));
        site.hosts[1].shell(&format!("ip link set dev nic1 address 2:0:0:0:78:{number}"));
        site.hosts[0].shell("ip neighbour flush all");
    };
    let mut job = Job::with_rank_1_on(&site, 1, 20_000);
    job.order(true);
    job.replace_on(1, |_| change_card(1));
    job.comes_to(false);
    drop(job);
    let job = Job::with_rank_1_on(&site, 1, 20_010);
    job.comes_to(false);

    change_card(2);
    site.drain(0, "s1.n0");
    drop(job);
    Job::with_rank_1_on(&site, 1, 20_020).comes_to(true);
}

#[test]
fn a_rank_that_comes_to_a_spare_does_not_call_its_dead_link_fit() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    let resident = site.step(1, "TMPDIR=.");
    site.filter(&crate::kill_link("h2-nic1"));
    resident[2].says("link=s2.n1 judge=host state=silent");
    let mut job = Job::with_rank_1_on(&site, 1, 20_000);
    job.replace_on(2, |_| ());
    job.comes_to(false);
    assert!(!resident[2].log().contains("link=s2.n1 judge=host state=fit"));
}
