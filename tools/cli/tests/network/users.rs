//! Another user of a rank's machine neither passes for the job's user, nor hides a rank from that user.

use std::io::Read;

use nix::sys::signal::Signal;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::machine::{Machine, can_run, eventually};
use crate::site::{STEP_FOR_EVER, Site};

/// Where the host's one rank gives its key to `status`.
fn ranks_socket(host: &Machine) -> SockAddr {
    let find = "grep -om1 'gw-job/.*' /proc/net/unix";
    eventually("the rank listens", || host.attempt(find).0 == 0);
    SockAddr::unix(format!("\0{}", host.shell(find).trim())).unwrap()
}

fn socket(kind: Type) -> Socket {
    Socket::new(Domain::UNIX, kind, None).unwrap()
}

#[test]
fn a_job_that_runs_as_nobody_in_a_user_namespace_tells_its_key_to_its_own_user_only() {
    if !can_run(&["unshare", "setpriv", "perl"]) {
        return;
    }
    let site = Site::new(1, 1);
    let _job = site.launch(1, [0], "TMPDIR=. unshare --map-user=65534", STEP_FOR_EVER);
    let address = ranks_socket(&site.hosts[0]);
    let line = site.hosts[0].within(|| socket(Type::STREAM));
    line.connect(&address).unwrap();
    assert!((&line).read(&mut [0; 64]).unwrap() > 0);
    // The kernel is asked about the caller's process, so a thread of this one would not do.
    let name = String::from_utf8_lossy(address.as_abstract_namespace().unwrap());
    let visit = r#"$line = IO::Socket::UNIX->new(Peer => "\0$ARGV[0]") or die; print sysread($line, $_, 64)"#;
    let bytes = site.hosts[0].shell(&format!(
        "LC_ALL=C setpriv --reuid 4321 perl -MIO::Socket::UNIX -e '{visit}' '{name}'"
    ));
    assert_eq!(bytes, "0");
}

#[test]
fn a_paused_rank_is_found_though_its_queue_is_full_and_its_name_is_listed_again() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 1);
    let job = site.step(1, "");
    let address = ranks_socket(&site.hosts[1]);
    job[1].signal(Signal::SIGSTOP);
    let status = || site.hosts[1].attempt("$GRAYWIRE status").0;
    assert_eq!(status(), 1, "it finds a job that does not answer");
    let _namesake = site.hosts[1].as_nobody(|| {
        let knock = || {
            let line = socket(Type::STREAM);
            line.set_nonblocking(true).and_then(|()| line.connect(&address))
        };
        while knock().is_ok() {}
        let namesake = socket(Type::SEQPACKET);
        namesake.bind(&address).and_then(|()| namesake.listen(1)).unwrap();
        namesake
    });
    assert_eq!(status(), 1);
}

#[test]
fn a_rootless_container_believes_roots_agent_and_no_other_users() {
    if !can_run(&["unshare", "setpriv"]) {
        return;
    }
    let site = Site::new(2, 2);
    let host = &site.hosts[0];
    let stranger = host.as_nobody(|| {
        let listener = socket(Type::SEQPACKET);
        listener.bind(&SockAddr::unix("\0graywire-agent/127.0.0.1").unwrap()).unwrap();
        listener.listen(128).map(|()| listener).unwrap()
    });
    let job = site.launch(1, 0..2, &site.as_other_user("unshare --map-user=4321"), STEP_FOR_EVER);
    stranger.set_nonblocking(true).unwrap();
    let mut line = None;
    eventually("the rank tries the stranger", || {
        line = stranger.accept().ok();
        line.is_some()
    });
    let (mut line, _) = line.unwrap();
    line.set_nonblocking(true).unwrap();
    eventually("it hangs up", || line.read(&mut [0]).is_ok());
    let agent = host.start("$GRAYWIRE agent 'nic*' --key-file key --state state");
    agent.says("nic1: no agent answers");
    host.shell("$GRAYWIRE agent submit nic1 --loss 0.05 --key-file key");
    job[0].says("link=s0.n1 judge=agent state=lossy");
}
