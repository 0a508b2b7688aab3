# The longest stall when one NIC of four dies silently: the longest all-reduce of 1 MiB among the ten
# after that. The ten before show what the emulator does with no fault. Each trial is a new job.
#
#   lab/rdma/rig benchmarks/rdma/dead.sh [TRIALS]

source benchmarks/rdma/times.sh
boot 2 4 2
for trial in $(seq "${1:-20}"); do
    start_job rdma-rank $((1 << 18)) all-reduce
    await_rdma
    first=$(next_call)
    await_calls 20
    before=$(call_times "$first" | sort -g | tail -n 1)
    first=$(next_call)
    lose $((trial % 2)) $((trial / 2 % 4)) 100
    await_calls 20
    finish_job
    (($(dropped) > 0))
    mend
    # The small calls between the all-reduces stall too.
    after=$(awk -v first="$first" '$1 == "call" && $2 >= first {print $5}' "$JOB"/[0-9] | sort -g | tail -n 1)
    echo "$before $after" | tee -a "$RUN/longest"
done
echo "With no fault: $(cut -d' ' -f1 "$RUN/longest" | summarise)"
echo "With a dead NIC: $(cut -d' ' -f2 "$RUN/longest" | summarise)"
