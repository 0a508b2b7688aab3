# X3202: A NIC's new address is missed at a rank's start

**State:** mended. Both cases were left by the fix for [N1](N1-remade-interface.md).

**How it showed.** By reading. A NIC that got an address while its rank waited for the rest of the job stayed dead until some other interface changed. And one that had had a second address,
and none when a replacement started, stayed dead if it then got its first address back.

**Cause.** A rank chooses its addresses first, and listens for the kernel's notices only once the job has gathered. A replacement took the first membership's address for the one that its peers knew, and so told them nothing.

**Fix.** A rank looks at its addresses once more when it has begun to listen. A NIC that began without one tells the job of whichever it gets.

**Test.** `tools/cli/tests/network/nics.rs`: `and_one_that_got_it_while_the_job_was_gathering` and `a_replacement_tells_of_a_nic_that_has_its_first_address_again`.

Five more orders of change were tried once each, with replacements that start on a first, a second or no address, and addresses that change again at once. In each the NIC carried the next call alone.

**Cost.** One more entry in the log for such a NIC.
