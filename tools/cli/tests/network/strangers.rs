//! The table of "Strangers" in `docs/guarantees.md`, against someone on the job's network who lacks its key.

use crate::machine::can_run;
use crate::site::{Site, ends};

/// Adds the CRC32C's polynomial to the payload of one full datagram in twenty, which leaves its checksum right.
pub const ALTER_PAYLOAD: &str = "udp length > 1000 numgen random mod 20 0 \
    @th,4000,32 set @th,4000,32 xor 0xf176ec05 @th,4032,8 set @th,4032,8 xor 1";

#[test]
fn payload_that_is_altered_on_its_way_changes_no_sum_unless_the_network_is_trusted() {
    if !can_run(&["nft"]) {
        return;
    }
    let statuses = |variables| {
        let site = Site::new(2, 1);
        site.filter(ALTER_PAYLOAD);
        let job = site.launch(1, 0..2, variables, "perf all-reduce -b 256K -e 256K -d int32 -n 3");
        Vec::from_iter(ends(job).into_iter().map(|(status, _)| status))
    };
    assert_eq!(statuses(""), [0, 0]);
    assert_ne!(statuses("GRAYWIRE_AUTHENTICATE_DATA=false"), [0, 0]);
}
