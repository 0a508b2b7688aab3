//! The sizes that are explored, and the bugs that the model must catch.

use graywire_plan::Layout;

use crate::{AGREED, Bug, MADE_BY_ALL, NTH_AGREED, PAIRED, Protocol};

fn protocol(servers: &[u32], calls: u64, epochs: u32, freezes: u8, takeover: bool) -> Protocol {
    let layout = Layout::new(servers.iter().map(|&server| (server, 0)));
    Protocol {
        layout,
        calls,
        unruly: false,
        rejoins: false,
        epochs,
        freezes,
        forgets: false,
        takeover,
        asks: false,
        arbiter: None,
        rounds: None,
        bug: None,
    }
}

#[test]
fn overlapping_collectives_with_several_ranks_a_server() {
    assert_eq!(protocol(&[0, 1, 1], 2, 1, 2, false).check(), [""; 0]);
}

#[test]
fn retries_and_a_restart() {
    assert_eq!(protocol(&[0, 1], 1, 2, 2, true).check(), [""; 0]);
}

fn unruly(servers: &[u32], calls: u64, epochs: u32, freezes: u8, takeover: bool) -> Protocol {
    Protocol { unruly: true, ..protocol(servers, calls, epochs, freezes, takeover) }
}

#[test]
fn callers_that_skip_retry_abandon_and_recover_late() {
    assert_eq!(unruly(&[0, 1], 2, 2, 2, false).check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn such_callers_with_three_calls_each() {
    assert_eq!(unruly(&[0, 1], 3, 2, 2, false).check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn such_callers_and_a_restart() {
    assert_eq!(unruly(&[0, 1], 2, 2, 1, true).check(), [""; 0]);
}

#[test]
fn such_callers_with_one_call_each_and_a_restart() {
    assert_eq!(unruly(&[0, 1], 1, 2, 1, true).check(), [""; 0]);
}

#[test]
fn such_callers_in_a_tree_of_two_levels() {
    assert_eq!(unruly(&[0, 1, 1], 1, 2, 1, false).check(), [""; 0]);
}

#[test]
fn the_check_catches_planted_bugs_in_the_count_of_calls() {
    let planted =
        |bug, freezes| Protocol { bug: Some(bug), ..unruly(&[0, 1], 2, 2, freezes, false) };
    assert_eq!(planted(Bug::JoinForgetsTheCounts, 1).check(), [PAIRED, NTH_AGREED]);
}

fn rejoining(calls: u64, epochs: u32, freezes: u8, takeover: bool) -> Protocol {
    Protocol { rejoins: true, ..unruly(&[0, 1], calls, epochs, freezes, takeover) }
}

#[test]
fn callers_that_also_resync_and_time_out() {
    assert_eq!(rejoining(1, 3, 2, false).check(), [""; 0]);
    let model = Protocol { bug: Some(Bug::OneResyncsAlone), ..rejoining(1, 2, 1, false) };
    assert!(model.check().contains(&PAIRED));
}

#[test]
#[ignore = "takes minutes"]
fn such_callers_with_two_calls_each_or_a_restart() {
    assert_eq!(rejoining(2, 3, 2, false).check(), [""; 0]);
    assert_eq!(rejoining(1, 3, 1, true).check(), [""; 0]);
}

pub fn asking(servers: &[u32], calls: u64, freezes: u8) -> Protocol {
    Protocol { asks: true, ..protocol(servers, calls, 1, freezes, false) }
}

#[test]
fn witnesses_that_settle_a_call_without_the_root() {
    assert_eq!(asking(&[0, 1, 2], 1, 1).check(), [""; 0]);
}

#[test]
fn an_epoch_that_goes_on_after_a_timeout() {
    assert_eq!(asking(&[0, 1], 2, 3).check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn an_epoch_that_goes_on_under_unruly_callers_or_with_a_restart() {
    assert_eq!(Protocol { unruly: true, ..asking(&[0, 1], 2, 2) }.check(), [""; 0]);
    assert_eq!(Protocol { takeover: true, ..asking(&[0, 1], 2, 2) }.check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn an_epoch_of_three_that_goes_on() {
    for servers in [[0, 1, 1], [0, 1, 2]] {
        assert_eq!(asking(&servers, 2, 1).check(), [""; 0]);
    }
}

fn arbitrated(servers: &[u32], calls: u64, freezes: u8, offers: u8) -> Protocol {
    Protocol { arbiter: Some(offers), ..asking(servers, calls, freezes) }
}

#[test]
fn two_ranks_and_an_arbiter_that_comes_and_goes() {
    assert_eq!(arbitrated(&[0, 1], 2, 1, 1).check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn an_arbiter_that_is_restarted() {
    let model = Protocol { forgets: true, ..arbitrated(&[0, 1], 1, 1, 0) };
    assert_eq!(model.clone().check(), [""; 0]);
    assert!(Protocol { bug: Some(Bug::AnyInstanceMayRule), ..model }.check().contains(&AGREED));
}

#[test]
#[ignore = "takes minutes"]
fn an_arbiter_that_is_restarted_between_two_votes() {
    assert_eq!(Protocol { forgets: true, ..arbitrated(&[0, 1], 2, 1, 1) }.check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn an_arbiter_of_two_servers() {
    assert_eq!(arbitrated(&[0, 0, 1], 1, 1, 0).check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn an_arbiter_of_an_epoch_that_goes_on() {
    assert_eq!(arbitrated(&[0, 1], 2, 2, 1).check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn an_arbiter_and_a_restart() {
    assert_eq!(Protocol { takeover: true, ..arbitrated(&[0, 1], 1, 1, 0) }.check(), [""; 0]);
}

#[test]
fn a_store_that_forgets() {
    assert_eq!(Protocol { forgets: true, ..protocol(&[0, 1, 2], 1, 1, 1, false) }.check(), [""; 0]);
    assert_eq!(Protocol { forgets: true, ..protocol(&[0, 1], 1, 2, 1, false) }.check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn a_store_that_forgets_a_restart() {
    assert_eq!(Protocol { forgets: true, ..protocol(&[0, 1], 1, 2, 1, true) }.check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn two_servers_of_two_ranks() {
    assert_eq!(protocol(&[0, 0, 1, 1], 2, 1, 2, false).check(), [""; 0]);
}

#[test]
fn the_check_catches_planted_bugs() {
    for bug in [Bug::FreezesLessThanItVoted, Bug::GivingUpMeansFailed, Bug::NewcomerIsNotAnnounced]
    {
        let model = Protocol { bug: Some(bug), ..protocol(&[0, 1], 1, 1, 1, true) };
        assert!(model.check().contains(&AGREED));
    }
}

#[test]
fn the_check_catches_outcomes_that_rest_on_too_little() {
    let planted = |bug, model| Protocol { bug: Some(bug), ..model }.check();
    let forgetful = Protocol { forgets: true, ..protocol(&[0, 1], 1, 1, 2, false) };
    let broken = planted(Bug::CloseCommitsWhatWasVoted, forgetful);
    assert!(broken.contains(&AGREED) && broken.contains(&MADE_BY_ALL));
    assert!(planted(Bug::OneRefusalIsEnough, asking(&[0, 1, 2], 1, 1)).contains(&AGREED));
}
