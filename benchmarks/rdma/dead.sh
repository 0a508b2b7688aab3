# The longest stall when one NIC of four dies silently: the longest call among the twenty that follow
# the first loss, half of them all-reduces of 256 KiB. The twenty before show what the emulator does
# with no fault. Each trial is a new job, since the last one's link may still be out of service.
#
#   lab/rdma/rig benchmarks/rdma/dead.sh [TRIALS [VARIABLE=VALUE]...]

source benchmarks/rdma/times.sh
SETTINGS+=" ${*:2}"

# longest FIRST: the longest call of any kind from that number on.
longest() { awk -v first="$1" '$1 == "call" && $2 >= first {print $5}' "$JOB"/[0-9] | sort -g | tail -n 1; }

boot 2 4 2
for trial in $(seq "${1:-20}"); do
    start_job rdma-rank $((1 << 16)) all-reduce
    await_rdma
    first=$(next_call)
    await_calls 20
    before=$(longest "$first") first=$(next_call)
    lose $((trial / 4 % 2)) $((trial % 4)) 100
    await "a packet to be lost" has_dropped 1
    await_calls 20
    echo "$before $(longest "$first")" | tee -a "$RUN/longest"
    mend
    finish_job
    call_times 0 >>"$RUN/all"
done
echo "Any all-reduce: $(summarise <"$RUN/all")"
echo "The longest with no fault: $(cut -d' ' -f1 "$RUN/longest" | summarise)"
echo "The longest with a dead NIC: $(cut -d' ' -f2 "$RUN/longest" | summarise)"
