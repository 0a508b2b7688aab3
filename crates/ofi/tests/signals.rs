//! This is a program of its own, since it must be the first to load libfabric.

#[test]
fn loading_libfabric_changes_no_signal_handler() {
    let caught = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        status.lines().find(|line| line.starts_with("SigCgt")).unwrap().to_owned()
    };
    let before = caught();
    let _ = graywire_ofi::Endpoint::open("tcp", ([127, 0, 0, 1], 0).into());
    assert_eq!(caught(), before);
}
