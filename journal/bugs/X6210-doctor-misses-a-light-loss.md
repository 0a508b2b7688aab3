# X6210: `doctor` often passes a NIC that loses 0.1 to 0.2%

**State:** mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** It found nothing in 3 of 12 runs at 0.1%, and in 7 of 37 at 0.15%.

**Cause.** It sent 4,000 datagrams and asked for four losses, which is only the mean at 0.1%.

**Fix.** It complains of half that share, and goes on to 40,000 datagrams while the answer is in doubt (`doctor/loss.rs`).

**Test.** `one_loss_in_a_thousand_is_found_and_a_healthy_wire_is_not_blamed`, in that file.

**Cost.** A clean path is sent 10,000 datagrams, still within 2 s, and a doubtful one may take 8 s. A path so slow that under 3,000 cross it in 2 s can still hide 0.1%.
