//! The faults that today's trials survive, each in its plainest form, and those that must be refused.

use std::collections::{BTreeMap, BTreeSet};

use graywire_wire::Rank;

use crate::protocol::Body;
use crate::protocol::view::{Group, Process, WORLD};
use crate::world::{Action, Bug, STORE, Setup, World};

fn job(servers: u32, per_server: u32, has_arbiter: bool) -> World {
    World::new(Setup { has_arbiter, ..Setup::new(servers, per_server) })
}

fn latest(world: &World, ranks: &[Rank]) -> Vec<Process> {
    ranks.iter().map(|it| world.latest[it]).collect()
}

/// Ends the ranks' processes and starts others. The exits may be seen by all.
fn replace(world: &mut World, ranks: &[Rank], is_seen: bool) {
    for process in latest(world, ranks) {
        world.apply(Action::Kill(process));
        for observer in Vec::from_iter(world.ranks().filter(|_| is_seen)) {
            world.apply(Action::SeeExit(observer, process, true));
        }
        world.apply(Action::Start(process.rank));
    }
}

/// Whether these members get a view and commit a step, while those that are `away` hear nothing.
fn goes_on_as(world: &mut World, group: Group, members: &[Process], away: &[Process]) -> bool {
    let ask = |&it: &Process| world.apply(Action::Ask(it, group, members.to_vec())).map(|()| it);
    let Some(asker) = members.iter().find_map(ask) else { return false };
    for _ in 0..10 {
        world.drain(|it| away.contains(&it.to) || away.contains(&it.from));
        world.apply(Action::Tick(asker));
    }
    let commits = world.commits(group, members);
    assert_eq!(world.violation, None);
    commits
}

fn goes_on(world: &mut World, ranks: &[Rank], away: &[Rank]) -> bool {
    let (members, away) = (latest(world, ranks), latest(world, away));
    goes_on_as(world, WORLD, &members, &away)
}

#[test]
fn either_of_two_servers_is_replaced_or_left_out_with_the_arbiter() {
    for (lost, rest) in [([0, 1], [2, 3]), ([2, 3], [0, 1])] {
        let mut world = job(2, 2, true);
        for _ in 0..3 {
            replace(&mut world, &lost, false);
            assert!(goes_on(&mut world, &[0, 1, 2, 3], &[]));
        }
        assert!(goes_on(&mut world, &rest, &lost));
        assert!(!goes_on(&mut world, &lost, &rest));
    }
}

#[test]
fn without_it_the_first_is_replaced_only_if_its_exits_are_seen_or_the_job_starts_anew() {
    for (has_arbiter, is_seen) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = job(2, 2, has_arbiter);
        replace(&mut world, &[0, 1], is_seen);
        replace(&mut world, &[STORE][..usize::from(has_arbiter)], false);
        assert_eq!(goes_on(&mut world, &[0, 1, 2, 3], &[]), is_seen);
        world.apply(Action::StartAnew).unwrap();
        assert!(goes_on(&mut world, &[0, 1, 2, 3], &[]));
    }
}

/// Today the first server goes on if any store answers.
#[test]
fn neither_of_two_servers_goes_on_alone_until_a_view_has_named_the_restarted_arbiter() {
    for is_named in [false, true] {
        let mut world = job(2, 1, true);
        replace(&mut world, &[STORE], false);
        assert!(!is_named || goes_on(&mut world, &[0, 1], &[]));
        assert_eq!(goes_on(&mut world, &[0], &[1]), is_named);
    }
}

#[test]
fn of_every_split_of_four_hosts_one_side_goes_on_with_no_store_and_then_all_do() {
    for bits in 1..15 {
        let mut world = job(4, 1, false);
        let (some, rest): (Vec<_>, Vec<_>) = (0..4).partition(|it| bits >> it & 1 == 1);
        assert_ne!(goes_on(&mut world, &some, &rest), goes_on(&mut world, &rest, &some));
        assert!(world.finish().is_ok() && world.views.keys().all(|it| it.start == 1));
    }
}

#[test]
fn the_first_of_five_hosts_is_lost_with_any_other_again_and_again() {
    let mut world = job(5, 1, false);
    for other in [1, 2, 3, 4].repeat(2) {
        replace(&mut world, &[0, other], false);
        assert!(goes_on(&mut world, &[0, 1, 2, 3, 4], &[]));
    }
}

#[test]
fn a_job_shrinks_past_any_two_hosts_in_turn_and_grows_whole() {
    let mut world = job(4, 1, false);
    for (first, second) in (0..16).map(|it| (it / 4, it % 4)).filter(|it| it.0 != it.1) {
        let mut rest = vec![0, 1, 2, 3];
        for rank in [first, second] {
            replace(&mut world, &[rank], false);
            rest.retain(|&it| it != rank);
            assert!(goes_on(&mut world, &rest, &[]));
        }
        assert!(goes_on(&mut world, &[0, 1, 2, 3], &[]));
    }
}

#[test]
fn every_member_of_a_shrunk_job_is_replaced_in_turn_while_a_rank_outside_is_silent() {
    let mut world = job(4, 1, false);
    assert!(goes_on(&mut world, &[0, 1, 2], &[3]));
    for rank in [0, 1, 2, 0, 1, 2] {
        replace(&mut world, &[rank], false);
        assert!(goes_on(&mut world, &[0, 1, 2], &[3]));
    }
    replace(&mut world, &[0, 1, 2], false);
    assert!(!goes_on(&mut world, &[0, 1, 2], &[3]) && !goes_on(&mut world, &[0, 1, 2, 3], &[]));
}

#[test]
fn one_decider_outlives_all_the_others_only_if_their_exits_show_no_choice() {
    for (has_shrunk, is_seen) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut world = job(5, 1, false);
        assert!(!has_shrunk || goes_on(&mut world, &[0, 1, 2, 3], &[4]));
        replace(&mut world, &[0, 1, 2, 3], is_seen);
        assert_eq!(goes_on(&mut world, &[0, 1, 2, 3, 4], &[]), is_seen && !has_shrunk);
    }
}

/// Rank 4 has promises from ranks 2 and 3 when all three exit. Its proposal reaches rank 1 only
/// after rank 0 has won by the last resort.
#[test]
fn a_late_proposal_does_not_undo_a_choice_of_last_resort() {
    let mut world = job(5, 1, false);
    let (all, mut late) = (latest(&world, &[0, 1, 2, 3, 4]), Vec::new());
    world.apply(Action::Ask(all[4], WORLD, vec![all[4]]));
    world.drain(|it| {
        let is_proposal = matches!(it.body, Body::Accept(_));
        late.extend((is_proposal && it.to == all[1]).then(|| it.clone()));
        is_proposal || it.to.rank < 2
    });
    replace(&mut world, &[2, 3, 4], true);
    world.apply(Action::Ask(all[0], WORLD, vec![all[0]]));
    world.drain(|it| it.view.id.number > 0);
    assert!(world.commits(WORLD, &all[..1]));
    replace(&mut world, &[0], true);
    world.apply(Action::Deliver(late.pop().unwrap()));
    assert!(!goes_on(&mut world, &[1], &[]));
}

#[test]
fn a_rank_that_is_left_out_cannot_take_the_job_back() {
    let mut world = job(3, 1, false);
    assert!(goes_on(&mut world, &[0, 1], &[]));
    world.apply(Action::Look(world.latest[&2], world.latest_view().unwrap().id));
    assert!(!goes_on(&mut world, &[2], &[]));
}

#[test]
fn one_view_brings_a_replacement_into_all_its_subgroups() {
    let mut setup = Setup::new(3, 1);
    setup.origins.extend([vec![0, 2], vec![1, 2]]);
    let mut world = World::new(setup);
    replace(&mut world, &[2], false);
    assert!(goes_on(&mut world, &[0, 1, 2], &[]));
    for group in 1..3 {
        let members = latest(&world, world.origin(group));
        assert!(world.commits(group, &members));
    }
}

#[test]
fn a_subgroups_member_that_outlives_its_winners_learns_that_it_was_left_out() {
    let mut setup = Setup::new(7, 1);
    setup.origins.push(vec![1, 2, 3]);
    let mut world = World::new(setup);
    let (winners, away) = (latest(&world, &[1, 2]), latest(&world, &[3]));
    assert!(goes_on_as(&mut world, 1, &winners, &away));
    replace(&mut world, &[1, 2], false);
    assert!(goes_on(&mut world, &[0, 1, 2, 3, 4, 5, 6], &[]));
    assert_eq!(world.running[&away[0]].node.place(1, &[1, 2, 3]), None);
}

/// Rank 2 is replaced while it is paused. The others then leave its successor, end and are replaced.
#[test]
fn a_new_start_needs_the_word_that_no_other_process_of_the_job_runs() {
    for bug in [None, Some(Bug::WordCoversOnlyPredecessors)] {
        let mut world = World::new(Setup { bug, ..Setup::new(3, 1) });
        world.apply(Action::Start(2));
        assert!(goes_on(&mut world, &[0, 1, 2], &[]) && goes_on(&mut world, &[2], &[]));
        replace(&mut world, &[0, 1], false);
        assert_eq!(world.apply(Action::StartAnew).is_some(), bug.is_some());
        world.apply(Action::Agree(world.latest[&0], WORLD));
        assert_eq!(world.violation, bug.map(|_| "two jobs are live"));
    }
}

/// The most peers that any process has in one shrink, and the ticks until all that run have the view.
fn cost_of_a_shrink(servers: u32, is_silent: impl Fn(Process) -> bool) -> (usize, usize) {
    let mut world = job(servers, 8, false);
    let members = Vec::from_iter(world.ranks().filter(|it| it.server != 1));
    let mut peers = BTreeMap::<Process, BTreeSet<Process>>::new();
    world.apply(Action::Ask(members[9], WORLD, members.clone())).unwrap();
    let ticks = (0..30).position(|_| {
        world.drain(|it| {
            peers.entry(it.from).or_default().insert(it.to);
            peers.entry(it.to).or_default().insert(it.from);
            is_silent(it.to)
        });
        let lacks_view =
            |it: &Process| world.running[it].node.view().is_some_and(|it| it.id.number == 0);
        let is_done = members.iter().all(|it| is_silent(*it) || !lacks_view(it));
        for process in Vec::from_iter(world.ranks()) {
            world.apply(Action::Tick(process));
        }
        is_done
    });
    (peers.values().map(BTreeSet::len).max().unwrap(), ticks.expect("some never had the view"))
}

fn assert_few_peers(servers: u32) {
    let quiet = cost_of_a_shrink(servers, |_| false);
    let faulty = cost_of_a_shrink(servers, |it| it.server % 10 == 0);
    println!("{} ranks: {quiet:?}, and with a tenth silent {faulty:?}", 8 * servers);
    assert!(quiet.0 <= 32 && quiet.1 == 0 && faulty.0 <= 64, "{quiet:?} {faulty:?}");
}

#[test]
fn no_process_has_many_peers_in_a_shrink() {
    [16, 64].into_iter().for_each(assert_few_peers);
}

#[test]
#[ignore = "takes minutes"]
fn nor_among_thousands() {
    [512, 2048].into_iter().for_each(assert_few_peers);
}
