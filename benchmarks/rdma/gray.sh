# An all-reduce of 4 MiB between two hosts of four NICs, of which one loses 0.5% each way. Beside it
# are Graywire with no fault on four NICs and on three, and Open MPI on UCX. They take turns.
#
#   lab/rdma/rig benchmarks/rdma/gray.sh [ROUNDS [VARIABLE=VALUE]...]
#
# It needs openmpi-bin and libopenmpi-dev. Emulated processors are the limit, and not the links, so
# it shows stalls and says nothing of speed.

source benchmarks/rdma/times.sh
BYTES=$((4 << 20)) CALLS=12 MPI_CALLS=4 SETTINGS+=" ${*:2}"

# graywire LABEL NICS PERCENT: the fault begins once RDMA flows, and every call from then on is timed.
graywire() {
    local RAILS=$2 first
    start_job rdma-rank $((BYTES / 4)) all-reduce
    await_calls 8
    [ "$3" = 0 ] || lose 1 0 "$3"
    first=$(next_call)
    await_calls $((2 * CALLS))
    finish_job
    echo "$1: $(call_times "$first" | summarise); $(dropped) lost;" \
        "$((100 * $(total rdma) / $(total sent)))% by RDMA, $(total copied) bytes copied," \
        "$(total abandoned) abandoned; $(cat "$JOB"/[0-9] | grep -c state=lossy) verdicts"
    mend
}

# mpi LABEL PERCENT
mpi() {
    local output
    [ "$2" = 0 ] || lose 1 0 "$2"
    output=$(on 0 "mpirun --allow-run-as-root --mca plm_rsh_agent /boot/rsh -H host0,host1 --bind-to none" \
        "--mca oob_tcp_if_include management --mca btl self --mca pml ucx --mca pml_ucx_tls any" \
        "--mca pml_ucx_devices any -x UCX_TLS=rc_verbs,ud_verbs,self -x UCX_IB_GID_INDEX=1" \
        "-x UCX_UD_VERBS_ETH_DGID_CHECK=n -x UCX_MAX_RNDV_RAILS=4 -x UCX_IB_ROCE_LOCAL_SUBNET=y" \
        "$RUN/programs/mpi $BYTES 2 $MPI_CALLS")
    grep -q '"wrong": 0' <<<"$output" || fail "$output"
    echo "$1: $(sed -n 's/.*\[\(.*\)\].*/\1/p' <<<"$output" | tr , '\n' | awk '{print $1 / 1000}' | summarise);" \
        "$(dropped) lost"
    mend
}

mpicc -O2 -o "$RUN/programs/mpi" benchmarks/peers/mpi.c -lm
boot 2 4 2
for _ in $(seq "${1:-3}"); do
    graywire "Graywire, 4 NICs" 4 0
    graywire "Graywire, 3 NICs" 3 0
    graywire "Graywire, 4 NICs and one gray" 4 0.5
    mpi "Open MPI, 4 NICs" 0
    mpi "Open MPI, 4 NICs and one gray" 0.5
done
