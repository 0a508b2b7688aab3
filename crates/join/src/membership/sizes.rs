//! The roster's size bars no job.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use graywire_engine::MOST_WORKERS;
use graywire_store::{MAX_ENTRY_BYTES, Server};
use graywire_wire::MAX_RANKS;
use proptest::prelude::*;

use super::tests::rank_info;
use super::*;
use crate::encode;
use crate::host::Card;

const KEY: Key = Key([7; 16]);

#[derive(Clone, Copy, Debug)]
struct Shape {
    servers: u32,
    ranks_each: u32,
    nics: u32,
    threads: u32,
    is_ipv6: bool,
    /// Of every four threads, how many have another port on each NIC.
    scattered: u32,
    seed: u32,
}

const BRIEFS: Shape = Shape {
    servers: 512,
    ranks_each: 8,
    nics: 8,
    threads: 8,
    is_ipv6: true,
    scattered: 0,
    seed: 0,
};
const MOST_THREADS: u32 = 1 + MOST_WORKERS as u32;

impl Shape {
    fn draw(self, of: &[u32]) -> u64 {
        digest(bytemuck::cast_slice(&[of, &[self.seed]].concat()))
    }

    fn rank(self, rank: u32) -> RankInfo {
        let server = rank / self.ranks_each;
        let address = |nic| match (self.is_ipv6, self.draw(&[0, server, nic])) {
            (true, bits) => IpAddr::from(Ipv6Addr::from_bits(0xfd << 120 | u128::from(bits))),
            (false, bits) => Ipv4Addr::from_bits(10 << 24 | bits as u32 >> 8).into(),
        };
        let port = |thread, nic| {
            let is_scattered = self.draw(&[1, rank, thread]) % 4 < self.scattered.into();
            self.draw(&[2, rank, thread, nic * u32::from(is_scattered)]) as u16 | 1 << 15
        };
        let ports = |thread| Vec::from_iter((0..self.nics).map(|nic| port(thread, nic)));
        let preferred = address(rank % self.nics);
        let card = |nic| Card {
            name: format!("enp{nic}s0f0"),
            hardware: self.draw(&[3, server, nic]) as u32,
        };
        RankInfo {
            nonce: bytemuck::cast([self.draw(&[4, rank]); 2]),
            contact: Contact {
                nics: (0..).map(address).zip(ports(0)).map(SocketAddr::from).collect(),
                liveness_connection: (preferred, port(100, 0)).into(),
                workers: (1..self.threads).map(ports).collect(),
            },
            control: (preferred, port(101, 0)).into(),
            host: Arc::new(Host {
                name: format!("trainer-{server:05}"),
                cards: (0..self.nics).map(card).collect(),
            }),
            threads: Some(self.threads as usize),
            server: server.into(),
            size: self.servers * self.ranks_each,
            ..self::rank_info(0)
        }
    }

    fn ranks(self) -> Vec<RankInfo> {
        (0..self.servers * self.ranks_each).map(|it| self.rank(it)).collect()
    }
}

fn body(ranks: &[RankInfo]) -> Vec<u8> {
    postcard::to_allocvec(&JobMembership::of(ranks).unwrap()).unwrap()
}

fn store() -> (Server, impl Fn() -> Client) {
    let server = Server::start(([127, 0, 0, 1], 0).into(), KEY, tempfile::tempfile().unwrap());
    let server = server.unwrap();
    let address = server.address().to_string();
    (server, move || Client::connect(&address, KEY, Box::new(drop)).unwrap())
}

fn countdown() -> Countdown {
    Countdown::start(Duration::from_secs(300))
}

#[track_caller]
fn assert_lists(membership: &JobMembership, ranks: &[RankInfo]) {
    assert!(membership.contacts().eq(ranks.iter().map(|it| &it.contact)));
    assert!(membership.hosts().eq(ranks.iter().map(|it| (it.control.port(), it.host.clone()))));
    assert!((0..).zip(ranks).all(|(rank, it)| membership.lists(rank, it)));
}

#[test]
fn a_job_of_4096_ranks_on_ipv6_has_a_short_roster() {
    let bytes = body(&BRIEFS.ranks()).len();
    assert!(bytes < 330_000, "{bytes}");
}

#[test]
fn a_job_of_16384_ranks_with_the_most_nics_and_threads_meets() {
    let ranks = Shape { servers: 2048, threads: MOST_THREADS, scattered: 4, ..BRIEFS }.ranks();
    let (_server, connect) = store();
    std::thread::scope(|scope| {
        for (first, ranks) in (0..).step_by(512).zip(ranks.chunks(512)) {
            let client = connect();
            scope.spawn(move || {
                for (rank, it) in (first..).zip(ranks) {
                    let (name, claim) = (format!("member/0/{rank}"), encode(it).unwrap());
                    client.claim(&name, &claim, countdown().rest()).unwrap();
                }
            });
        }
    });
    // The second rank 0 is a replacement.
    for rank in [0, 16_383, 0] {
        let agreed = JobMembership::agree(&connect(), rank, &ranks[rank as usize], countdown());
        let (membership, roster) = agreed.unwrap();
        assert_lists(&membership, &ranks);
        assert!(roster.entries().len() > 1);
    }
}

#[test]
fn a_store_that_is_given_back_the_largest_jobs_roster_admits_a_replacement() {
    let shape = Shape { servers: MAX_RANKS, ranks_each: 1, nics: 1, ..BRIEFS };
    let ranks = Shape { threads: MOST_THREADS, ..shape }.ranks();
    let ((_first, first), (_second, second)) = (store(), store());
    let entry = Roster::publish(&first(), Default::default(), &body(&ranks), countdown()).unwrap();
    let (roster, _) = Roster::read(&first(), entry, "", countdown()).unwrap();
    assert_eq!(roster.entries().last().unwrap().0, ROSTER);
    for (name, value) in roster.entries() {
        second().claim(name, value, countdown().rest()).unwrap();
    }
    assert_lists(&JobMembership::agree(&second(), 1, &ranks[1], countdown()).unwrap().0, &ranks);
}

#[test]
fn the_pages_of_two_runs_are_not_mixed() {
    let (_server, connect) = store();
    let (client, body) = (connect(), |run| vec![run; 2 * MAX_ENTRY_BYTES]);
    for run in [1, 2] {
        let entry = Roster::publish(&client, ([run; 16], Duration::ZERO), &body(run), countdown());
        assert!(Roster::read(&client, entry.unwrap(), "", countdown()).unwrap().1 == body(1));
    }
}

proptest! {
    #[test]
    fn a_roster_gives_back_what_each_rank_said(
        (servers, ranks_each, nics) in (2..5_u32, 1..4_u32, 1..9_u32),
        (threads, scattered) in (1..=MOST_THREADS, 0..5_u32),
        (is_ipv6, seed, is_apart) in any::<(bool, u32, bool)>(),
    ) {
        let mut ranks = Shape { servers, ranks_each, nics, threads, is_ipv6, scattered, seed }.ranks();
        if is_apart {
            ranks[1].contact.liveness_connection.set_ip([192, 0, 2, 1].into());
        }
        assert_lists(&JobMembership::parse(&body(&ranks)).unwrap(), &ranks);
    }
}
