//! What an agent has confirmed or found outlasts its process.

use crate::machine::{Machine, can_run, eventually, stored};
use crate::pair;

fn files(machine: &Machine, folder: &str) -> usize {
    std::fs::read_dir(machine.folder.path().join(folder)).map_or(0, Iterator::count)
}

fn submit(machine: &Machine, words: &str) {
    machine.shell(&format!("$GRAYWIRE agent submit e0 {words} --key-file key"));
}

#[test]
fn a_submission_outlasts_a_restart_and_so_does_its_withdrawal() {
    if !can_run(&[]) {
        return;
    }
    let [a, _b] = pair();
    let mut agent = a.agent("", "");
    for (words, count) in [("--loss 0.01 --seconds 3600", 1), ("--clear", 0)] {
        submit(&a, words);
        eventually("it is written", || files(&a, "submitted") == count);
        drop(agent);
        agent = a.agent("", "");
        eventually("it is recalled", || a.metric("link_sick", "") == count as f64);
    }
}

#[test]
fn a_dead_links_record_is_written_once_the_disk_allows_and_outlasts_a_withdrawal() {
    if !can_run(&[]) {
        return;
    }
    let [a, b] = pair();
    a.shell("touch silent");
    let (agent, _far) = (a.agent("", ""), b.agent("", ""));
    agent.says("e0: linked to");
    submit(&a, "--loss 0.01 --seconds 3600");
    b.shell("ip link set dev e0 down");
    agent.says("cannot keep a verdict");
    a.shell("rm silent");
    eventually("both are written", || files(&a, "silent") + files(&a, "submitted") == 2);
    submit(&a, "--clear");
    eventually("it is withdrawn", || files(&a, "submitted") == 0);
    std::thread::sleep(std::time::Duration::from_millis(300));
    assert_eq!(files(&a, "silent"), 1);
    submit(&a, "--clear");
    eventually("the record ends", || files(&a, "silent") == 0);
}

#[test]
fn a_lost_carrier_outlasts_a_restart_though_the_switch_has_no_agent() {
    if !can_run(&[]) {
        return;
    }
    let [host, switch] = pair();
    let agent = host.agent("", "");
    switch.shell("ip link set dev e0 down");
    eventually("it is written", || files(&host, "unplugged") == 1);
    drop(agent);
    let agent = host.agent("", "");
    agent.says("symptom=no-carrier");
    switch.shell("ip link set dev e0 up");
    agent.says("verdict=fit");
    eventually("the record ends", || files(&host, "unplugged") == 0);

    switch.shell("ip link set dev e0 down");
    eventually("it is written again", || files(&host, "unplugged") == 1);
    submit(&host, "--clear");
    eventually("the port counts as unused", || files(&host, "unplugged") == 0);
}

#[test]
fn a_submission_is_withdrawn_at_the_links_other_end() {
    if !can_run(&[]) {
        return;
    }
    let [a, b] = pair();
    let agents = [a.agent("", ""), b.agent("", "")];
    agents.iter().for_each(|it| it.says("e0: linked to"));
    for _ in 0..2 {
        submit(&a, "--loss 0.01 --seconds 3600");
        eventually("it is written", || files(&a, "submitted") == 1);
        eventually("the other end knows", || b.metric("link_loss_ratio", "") == 0.01);
        submit(&b, "--clear");
        eventually("it is withdrawn", || files(&a, "submitted") == 0);
        eventually("both know", || a.metric("link_sick", "") + b.metric("link_sick", "") == 0.0);
    }
}

/// Each release's agent left its file when the far end of `e0` went down. The name ends with the cookie
/// of a namespace, which is the only thing changed here.
#[test]
fn an_earlier_releases_dead_link_is_recalled_until_it_answers() {
    if !can_run(&[]) {
        return;
    }
    for release in ["c8ec037e", "7c2265bb"] {
        let [a, b] = pair();
        a.shell("ip link set dev e0 address 2:0:0:0:0:1; mkdir -m 755 silent");
        for file in std::fs::read_dir(stored(release).join("silent")).unwrap().flatten() {
            let name = file.file_name().into_string().unwrap();
            let name = format!("silent/{}-{}", name.rsplit_once('-').unwrap().0, a.cookie());
            std::fs::copy(file.path(), a.folder.path().join(name)).unwrap();
        }
        let agent = a.agent("", "");
        agent.says("symptom=silent");
        let _far = b.agent("", "");
        agent.says("verdict=fit");
        eventually("the record ends", || files(&a, "silent") == 0);
    }
}

#[test]
fn a_submission_that_has_lapsed_does_not_take_the_word_that_a_port_is_unused() {
    if !can_run(&[]) {
        return;
    }
    let [host, switch] = pair();
    let _agent = host.agent("", "");
    submit(&host, "--loss 0.01 --seconds 1");
    std::thread::sleep(std::time::Duration::from_secs(1));
    switch.shell("ip link set dev e0 down");
    eventually("it is written", || files(&host, "unplugged") == 1);
    submit(&host, "--clear");
    eventually("the port counts as unused", || files(&host, "unplugged") == 0);
}
