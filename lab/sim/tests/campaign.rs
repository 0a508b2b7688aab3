//! The first seeds of each family of the campaign, and seeds that once failed.

use graywire_sim::campaign::{self, Family};

#[track_caller]
fn replay(family: Family, seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        for run in [campaign::run_planned_seed, campaign::run_seed] {
            let tally = run(family, seed);
            assert!(tally.violations.is_empty(), "{tally}");
        }
    }
}

#[test]
fn random_faults_break_no_promise() {
    let tally = campaign::run(Family::Short, 0..4000, &|_| {});
    assert!(tally.violations.is_empty(), "{tally}");
    // A campaign in which nothing went wrong would show nothing.
    assert!(tally.failed > tally.seeds && tally.fenced > tally.seeds / 20, "{tally}");
}

#[test]
fn nor_do_faults_that_outlast_a_hold_down() {
    let tally = campaign::run(Family::Long, 0..800, &|_| {});
    assert!(tally.violations.is_empty(), "{tally}");
    assert!(tally.failed > tally.seeds && tally.returns > tally.seeds, "{tally}");
}

#[test]
fn links_return_to_service_under_a_job_that_goes_on() {
    for family in [Family::Leisurely, Family::Patient] {
        let tally = campaign::run(family, 0..240, &|_| {});
        assert!(tally.violations.is_empty(), "{family:?}: {tally}");
        assert!(tally.returns > tally.seeds, "{family:?}: {tally}");
    }
}

#[test]
fn a_store_that_forgets_or_is_lost_with_its_host_splits_no_outcome() {
    let tally = campaign::run(Family::Forgetful, 0..800, &|_| {});
    assert!(tally.violations.is_empty() && tally.failed > 0, "{tally}");
}

#[test]
fn what_callers_do_after_an_error_mixes_no_calls() {
    let tally = campaign::run(Family::Unruly, 0..800, &|_| {});
    assert!(tally.violations.is_empty(), "{tally}");
    let ok = tally.calls - tally.failed - tally.fenced;
    assert!(ok.min(tally.failed).min(tally.fenced) > tally.seeds, "{tally}");
}

#[test]
fn nor_do_their_resyncs_and_shrinks() {
    let tally = campaign::run(Family::Rejoining, 0..200, &|_| {});
    assert!(tally.violations.is_empty(), "{tally}");
    let ok = tally.calls - tally.failed - tally.fenced;
    assert!(ok.min(tally.failed).min(tally.fenced) > tally.seeds, "{tally}");
}

#[test]
fn seeds_that_once_left_a_link_on_stale_word() {
    let (mending, backlog) = ([176, 3111, 3471, 3609], [1372, 1788, 3031, 3139, 3181, 3246]);
    let old_losses = [2550];
    replay(Family::Long, mending.into_iter().chain(backlog).chain(old_losses));
}

#[test]
fn seeds_in_which_word_was_held_up_on_its_way() {
    replay(Family::Long, [4927, 5051, 5547, 6022, 8877, 9457, 11_243]);
    replay(Family::Short, [7_001_818]);
}

#[test]
fn seeds_with_an_uplink_that_was_only_serving_its_hold_or_a_link_that_never_returned() {
    replay(Family::Leisurely, [504, 549, 835, 916, 980, 7201, 7473, 7915, 15_330]);
    replay(Family::Patient, [504, 549, 835, 916]);
}

/// Two ranks flicker while the store is paused, and a third is fenced. It was named as late for the next call.
#[test]
fn a_seed_in_which_a_fenced_rank_seemed_idle() {
    replay(Family::Short, [9_013_054]);
}

/// The hosts judge. A trial of full-size frames loses four probes just after the conviction, and no more.
#[test]
fn a_seed_whose_link_was_slow_to_return() {
    replay(Family::Leisurely, [894]);
    replay(Family::Patient, [894]);
}

/// Reordering explained a link's losses away, but the clean frames that it owed for them were still asked.
#[test]
fn a_seed_whose_link_was_held_out_for_forgotten_losses() {
    replay(Family::Leisurely, [1806]);
}

/// A ring of ordered sums once gave every small call to the same few channels.
#[test]
fn seeds_that_left_a_healthy_link_idle() {
    replay(Family::Short, [50693, 61560]);
}

/// Both ranks restart. The second once waited out its whole time to catch up, though the first had by then.
#[test]
fn a_seed_in_which_only_a_restarted_rank_can_bring_another_up_to_date() {
    replay(Family::Leisurely, [899]);
}

#[test]
fn a_seed_tells_the_same_story_every_time() {
    for seed in 0..40 {
        assert_eq!(
            campaign::story(Family::Short, seed),
            campaign::story(Family::Short, seed),
            "seed {seed}"
        );
    }
}

#[test]
fn a_probe_target_found_faulty_during_a_test_gets_no_other_link_blamed() {
    replay(Family::Short, [37_445]);
}

/// In this one a server reorders frames, and only its NICs are left to reflect probes.
#[test]
fn one_servers_trouble_gets_no_other_blamed() {
    replay(Family::Short, [67_865]);
}

#[test]
fn seeds_that_once_named_the_wrong_rank_or_none_or_fenced_a_newcomer() {
    let misnamed =
        [544, 1577, 1698, 1713, 2682, 7187, 8373, 9686, 10_579, 18_507, 21_025, 24_519, 58_087];
    let (unnamed, fenced) = ([8991, 23_674], [714, 1801]);
    let muddled = [30_843, 35_018, 48_483, 75_055, 82_694, 88_374];
    replay(Family::Short, misnamed.into_iter().chain(unnamed).chain(fenced).chain(muddled));
}

/// In these the server at fault was once named second.
#[test]
fn seeds_in_which_the_first_of_two_names_is_wrong() {
    replay(Family::Short, [20_558, 46_789, 86_718, 89_909]);
}

#[test]
fn seeds_with_a_root_that_was_paused_or_a_server_that_mended() {
    replay(Family::Short, [224_627, 245_476]);
}

/// A call times out while its commit is held up, and is settled as OK. That once failed the next call.
/// Leisurely seed 333 is another, and is replayed below.
#[test]
fn seeds_in_which_a_timeout_failed_no_call_but_the_next() {
    replay(Family::Short, [104_117, 503_278]);
}

/// The checks once looked for these failures' causes only after a gap that is longer than the deadline.
#[test]
fn seeds_whose_fault_comes_before_a_long_gap() {
    replay(Family::Leisurely, [100, 109, 325, 1477, 2119]);
}

/// Each repeated the cause of a close from before a long gap, and so named a rank that was on time, or said
/// that a late one had stopped answering.
#[test]
fn seeds_that_once_repeated_an_old_cause() {
    replay(Family::Leisurely, [333, 513, 587, 705, 770, 846, 971, 1199, 1595, 1623, 1700]);
    replay(
        Family::Leisurely,
        [2306, 2345, 2461, 2506, 2628, 2874, 3155, 3411, 3482, 7746, 7845, 9388],
    );
}

/// A rank that was paused and fenced went on with its batch, and was said to have called without recovering.
#[test]
fn a_seed_in_which_a_fenced_rank_made_another_call() {
    replay(Family::Short, [51_407]);
}

/// One named a healthy rank whose probe targets were all paused, and the other named the lossy server second.
#[test]
fn seeds_in_which_a_hearing_lacked_what_was_known() {
    replay(Family::Short, [6_100_708, 6_220_068]);
}

/// Two of three ranks go deaf, so the third reaches nobody either. But only it replies to the reports.
#[test]
fn a_seed_in_which_the_healthy_rank_is_unreachable_too() {
    replay(Family::Short, [7922]);
}

/// A mute rank's report, vote and reply reach the log together, too late for the other end to reply.
#[test]
fn a_seed_in_which_a_reply_races_with_the_close() {
    replay(Family::Short, [720_563, 703_136]);
}

#[test]
fn seeds_in_which_a_server_has_to_examine_itself() {
    let relays = [19_011, 31_412, 41_465, 42_372, 55_073, 58_316, 80_697];
    let roots = [32_733, 62_702, 63_434, 99_352];
    let (lossy, slow_store) = ([1713, 6431], [76_866, 81_047, 95_530, 143_286, 205_607]);
    let elusive = [93_243, 207_761, 259_670, 262_899, 263_367];
    replay(
        Family::Short,
        relays.into_iter().chain(roots).chain(lossy).chain(slow_store).chain(elusive),
    );
}

#[test]
fn a_seed_in_which_the_store_comes_back_within_a_cut_off_servers_margin() {
    replay(Family::Short, [7_002_108]);
}

#[test]
#[should_panic = "two causes"]
fn known_issue_an_exit_after_a_failure_elsewhere_has_two_causes() {
    replay(Family::Short, [7_204_222]);
}

#[test]
#[should_panic = "wrongly put down to"]
fn known_issue_survivors_of_most_servers_name_themselves() {
    replay(Family::Short, [7_206_756]);
}
