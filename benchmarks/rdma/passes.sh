# What the processor does with forwarded payload on a trusted fabric. Rank 0 of three broadcasts 8 MiB
# a few times, so all that the others send is forwarded. It either goes by RDMA as it lies, or is
# copied for RDMA, or goes by UDP.
#
#   lab/rdma/rig benchmarks/rdma/passes.sh

SETTINGS+=" GRAYWIRE_AUTHENTICATE_DATA=false GRAYWIRE_REGISTERED_MIB=256"
boot 3 1
start_job rdma-rank $((2 << 20)) broadcast
await_calls 7
finish_job
(($(count_lines 0 '^call ') <= CYCLE + 1)) || fail "another rank has had a turn as the root"
grep ^totals "$JOB"/[0-9] | sed 's|.*/|rank |'
