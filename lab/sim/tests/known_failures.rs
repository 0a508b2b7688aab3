//! The campaign's seeds that are known to miss P3, to leave a healthy link, or to name the wrong rank. The
//! judge makes no allowance for them.
//!
//! The lists are exact. A seed that joins them, leaves them or fails in another way fails the test, so take one off
//! as soon as it is mended.

use graywire_sim::campaign::{self, Family};

/// `graywire campaign --speed --seeds 0..999` lists them. In the first, the only spine is dead, so one server can
/// neither hear the verdict nor send anything into the link. In the second, hosts alone face a gray uplink.
/// In the third, a link loses in bursts while all of the others lose more.
#[test]
fn exactly_these_seeds_miss_the_200_ms() {
    let misses = campaign::run(Family::Short, 0..1000, &|_| {}).speed_misses;
    let links = [(121, "s1.n1"), (301, "leaf1-spine1"), (751, "s2.n0")];
    assert_eq!(misses, links.map(|(seed, it)| (seed, format!("{it} was never routed around"))));
}

/// In the first, the store is down and all ranks but one are paused. In the second, two calls differ while it is cut off.
#[test]
fn those_that_named_a_healthy_rank_pass() {
    for seed in [112_206, 9_002_009] {
        assert_eq!(campaign::run_seed(Family::Short, seed).violations, []);
    }
}

#[test]
fn a_lone_rank_that_is_killed_and_repeats_its_steps_is_not_stuck() {
    for seed in [7121, 15_715, 20_603] {
        assert_eq!(campaign::run_seed(Family::Leisurely, seed).violations, []);
    }
}

/// Their calls are too small to give every owner a piece in every channel, and few.
#[test]
fn a_few_small_calls_leave_no_healthy_link_idle() {
    for (family, seed) in
        [(Family::Short, 31_062), (Family::Short, 44_637), (Family::Leisurely, 12_366)]
    {
        assert_eq!(campaign::run_seed(family, seed).violations, []);
    }
}

/// The store forgets as a call is being settled, which once cost a name, fenced a rank, or gave two causes.
#[test]
fn a_store_that_forgets_is_told_again_in_time() {
    for seed in [1723, 3694, 4256, 9447, 7_010_855, 7_012_915] {
        assert_eq!(campaign::run_seed(Family::Forgetful, seed).violations, []);
    }
}

/// A rank that could not be heard called another silent, which never read of that and so did not reply.
#[test]
fn a_report_that_has_missed_the_store_convicts_nobody() {
    assert_eq!(campaign::run_seed(Family::Forgetful, 45_002_608).violations, []);
}

/// Three servers of seven and the store were lost, and one of the rest was named for not reaching them.
#[test]
fn a_rank_that_many_servers_miss_is_named() {
    assert_eq!(campaign::run_seed(Family::Forgetful, 5697).violations, []);
}

/// A decider woke to a proposal of a close, whose proposer had long since taken another from the log.
#[test]
fn a_stale_proposal_gives_no_second_cause() {
    for seed in [49_003_584, 49_003_885, 58_011_260] {
        assert_eq!(campaign::run_seed(Family::Forgetful, seed).violations, []);
    }
}

/// Two deciders could hear the other server, and closed without the store though it could not hear them.
#[test]
fn those_that_gave_two_causes_pass() {
    assert_eq!(campaign::run_seed(Family::Unruly, 7_021_135).violations, []);
    assert_eq!(campaign::run_seed(Family::Unruly, 274).violations, []);
    // In the last two, only a process that was then killed had been given the other cause.
    for seed in [3945, 7_002_491, 7_031_285] {
        assert_eq!(campaign::run_seed(Family::Rejoining, seed).violations, []);
    }
}

/// Each left a healthy link beside reordering, or as a leaf that had been cut off returned.
#[test]
fn no_healthy_link_is_left_beside_other_faults() {
    for (family, seeds) in [
        (Family::Short, &[7_010_119, 7_041_662, 43_018_959][..]),
        (Family::Forgetful, &[101_797, 7_022_589, 7_023_553]),
        (Family::Leisurely, &[7_010_127, 7_010_775, 7_020_697, 7_030_851, 7_040_790]),
    ] {
        for &seed in seeds {
            assert_eq!(campaign::run_seed(family, seed).violations, []);
        }
    }
}

/// Hosts alone, on two servers of which the other is cut off one way.
#[test]
fn a_few_echoes_from_beyond_the_leaf_clear_a_link() {
    assert_eq!(campaign::run_seed(Family::Short, 7_011_708).violations, []);
}

/// The caller's next move is due in the instant in which its resync ends.
#[test]
fn a_call_that_follows_a_resync_at_once_is_counted_from_it() {
    assert_eq!(campaign::run_seed(Family::Rejoining, 7_021_506).violations, []);
}

/// Both ranks are killed and the store forgets, so step 0 is taken twice in epoch 1.
#[test]
fn a_job_that_starts_afresh_makes_other_calls_than_the_last() {
    assert_eq!(campaign::run_seed(Family::Forgetful, 7_033_921).violations, []);
}

#[test]
fn callers_that_lose_a_server_before_their_first_join_go_on() {
    assert_eq!(campaign::run_seed(Family::Rejoining, 7_033_322).violations, []);
}

/// These did not finish, or named nobody, until a close that missed the store and a replacement's streams were mended.
#[test]
fn those_that_were_mended_pass() {
    for seed in [11_250, 22_970, 24_020, 26_827, 29_332, 54_488] {
        assert_eq!(campaign::run_seed(Family::Forgetful, seed).violations, []);
    }
}

/// Hosts alone once left a link here a second after its loss had ended.
#[test]
fn no_link_is_left_on_old_evidence() {
    assert_eq!(campaign::run_seed(Family::Leisurely, 811).violations, []);
}

/// Each had several late ranks, and once named one that was not the latest, or nobody.
#[test]
fn no_late_rank_is_named_in_place_of_a_later() {
    for seed in [387, 7_030_145, 7_040_354, 8_000_026] {
        assert_eq!(campaign::run_seed(Family::Leisurely, seed).violations, []);
    }
}

/// The first of two ranks wakes 14 ms before the margin, and a call takes under 10.
#[test]
fn a_pause_that_ends_just_before_the_margin_fails_no_step() {
    assert_eq!(campaign::run_seed(Family::Short, 9085).violations, []);
}

/// In both, the first server and the store are paused together, beside another fault.
#[test]
fn a_close_without_the_deciders_has_their_cause_and_its_names_in_order() {
    for seed in [2779, 49_000_040] {
        assert_eq!(campaign::run_seed(Family::Forgetful, seed).violations, []);
    }
}

/// A fault that comes and goes has the store restart every few milliseconds.
#[test]
fn a_close_does_not_wait_behind_repeated_entries() {
    for seed in [58_003_182, 58_012_675, 58_015_024, 58_015_212] {
        assert_eq!(campaign::run_seed(Family::Forgetful, seed).violations, []);
    }
}

/// The store had forgotten an epoch, so that a replacement took itself for a member of the next.
#[test]
fn a_process_that_had_no_part_in_an_epoch_does_not_close_it() {
    for seed in [58_011_741, 58_000_663, 65_102_310] {
        assert_eq!(campaign::run_seed(Family::Forgetful, seed).violations, []);
    }
}

/// Each of the two is silent to the other, and finds nothing wrong with itself.
#[test]
fn the_root_is_not_named_before_the_only_neighbour_that_misses_it() {
    assert_eq!(campaign::run_seed(Family::Forgetful, 58_007_782).violations, []);
}

#[test]
fn a_rank_whose_link_is_drained_is_not_named_for_its_paused_relay() {
    assert_eq!(campaign::run_seed(Family::Forgetful, 58_016_570).violations, []);
}

/// The store has lost the close, and the deciders have it.
#[test]
fn a_member_asks_the_deciders_before_it_writes_a_close() {
    for seed in [57_004_037, 57_005_362] {
        assert_eq!(campaign::run_seed(Family::Forgetful, seed).violations, []);
    }
}

#[test]
fn the_deciders_are_given_time_to_agree_when_the_store_comes_back() {
    for seed in [57_001_381, 65_003_430, 65_104_788] {
        assert_eq!(campaign::run_seed(Family::Forgetful, seed).violations, []);
    }
}

#[test]
fn one_that_took_a_healthy_link_out_passes() {
    assert_eq!(campaign::run_seed(Family::Short, 91_204_989).violations, []);
}

#[test]
fn known_issue_a_rare_misjudgement() {
    let misjudged = campaign::run(Family::Direct, 91_202_207..91_202_208, &|_| {}).misjudged;
    assert!(
        matches!(&misjudged[..], [(_, it)] if it.contains("wrongly put down")),
        "{misjudged:?}"
    );
}

#[test]
fn a_member_that_a_shrink_left_behind_has_all_give_a_step() {
    for seed in [700_331, 700_893, 701_187, 701_369, 701_823] {
        assert_eq!(campaign::run_seed(Family::Rejoining, seed).violations, []);
    }
}

/// Their shrinks must time out, since the half with the lowest rank was lost unseen.
#[test]
fn callers_that_lose_a_server_and_the_store_recover_where_they_cannot_shrink() {
    assert_eq!(campaign::run_seed(Family::Rejoining, 61_103_859).violations, []);
}

/// The root's server, which alone knew of a straggler, is cut off shortly before the reports.
#[test]
fn members_that_had_nothing_to_report_look_again() {
    assert_eq!(campaign::run_seed(Family::Short, 61_003_391).violations, []);
}

#[test]
fn a_close_that_lacks_its_join_gives_the_same_cause_as_one_that_has_it() {
    for seed in [61_068_494, 65_100_522] {
        assert_eq!(campaign::run_seed(Family::Unruly, seed).violations, []);
    }
}

/// The half with the lowest rank is lost, in the first after it has voted, and in the second once the job has ended.
#[test]
fn callers_that_lose_the_first_of_two_servers_recover_where_they_cannot_shrink() {
    for seed in [71_101_360, 71_300_737] {
        assert_eq!(campaign::run_seed(Family::Rejoining, seed).violations, []);
    }
}

/// In the first, two links that have healed are still judged faulty. In the second, a sound NIC's targets have stopped.
#[test]
fn a_near_tie_is_not_settled_against_a_healthy_rank() {
    for seed in [71_001_946, 71_304_766] {
        assert_eq!(campaign::run_seed(Family::Short, seed).violations, []);
    }
}

/// The link was found lossy beside a worse fault of its leaf, and is still held down when the leaf returns.
#[test]
fn a_verdict_that_its_leafs_fault_hid_is_not_false() {
    assert_eq!(campaign::run_seed(Family::Patient, 71_000_721).violations, []);
}

/// X4906. Any of them may shift with the timing, and `campaign --forgetful` has about one in 3,000.
#[test]
#[should_panic(expected = "had two causes")]
fn known_issue_a_store_that_forgets_leaves_a_failure_one_cause() {
    for seed in [93_002_924, 93_009_796, 93_010_695, 93_010_919, 93_011_403, 93_017_760] {
        for run in [campaign::run_seed, campaign::run_planned_seed] {
            assert_eq!(run(Family::Forgetful, seed).violations, []);
        }
    }
}

/// CK4.
#[test]
#[should_panic(expected = "was taken out")]
fn known_issue_a_link_is_left_long_after_its_loss_if_its_server_was_paused() {
    assert_eq!(campaign::run_seed(Family::Long, 710_152).violations, []);
}
