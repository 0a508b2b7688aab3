# How many bytes the carrier copies on a trusted fabric, among four hosts that pass pieces on.
#
#   lab/rdma/rig benchmarks/rdma/passes.sh

SETTINGS+=" GRAYWIRE_AUTHENTICATE_DATA=false"
MEMORY=768 boot 4 1
for kind in broadcast all-gather all-reduce all-reduce-floats; do
    start_job rdma-rank 250000 "$kind"
    await_calls 12
    finish_job
    echo "$kind: $(total sent) bytes sent, $(total rdma) by RDMA, $(total copied) copied"
done
