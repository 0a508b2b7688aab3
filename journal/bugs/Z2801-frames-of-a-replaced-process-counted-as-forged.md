# Z2801: frames of a replaced process are counted as forged

**State:** mended.

**How it showed.** The rig's `the_carrier_alone` kills a rank, and demands that no frame is rejected. In 4 runs of 8 the replacement had rejected 2 to 5. Every sum was right.
An operator would have seen `graywire_nic_invalid_frames_total` rise after a restart, with any carrier.

**Cause.** The fear was a late RDMA write into a reused slot, which the same counter shows, and which a trusted fabric would not catch. It was not that. With a print at every place that
counts, all 14 were UDP frames that held the verbs carrier's control messages, and each tag was right under the killed process's salt. No RDMA segment was rejected.

A tag is tied to the process that it is for. The survivor repeats a control message for a second, and learns of the new process only from the log. A replacement that bound its port within
that second got the repeats, and rightly refused them, but counted them as not authentic. So a quick machine failed the test, and a slow one passed.
The survivor did the same with the dead process's late acknowledgements and trains, and a new process with each frame of a train whose stream it did not know.

**Fix.** An endpoint keeps the salt of each replaced process, and `Signer::admits` tries that one when a tag is wrong. A frame that passes then is counted as stale, and has no effect, as before.
To name the receiver in each frame would have cost every message 8 bytes. To count nothing for a while after a start would have hidden real forgeries.

Only the last predecessor is remembered, and from its second restart on a rank learns of that one from the log. A frame for an earlier one is still counted as forged.

**Tests.** `late_frames_of_a_replaced_process_are_not_counted_as_forged` in `crates/engine/tests/job/replays.rs`, and
`trains_of_a_replaced_process_are_stale_and_only_changed_ones_are_forged` in `crates/transport/tests/trains.rs`. The rig's test is unchanged.
