# Sourced in the rig's namespaces: faults for a running job, which prints a line for each call.
#
# Each takes a host and a rail. It lasts for a cycle of calls or more, checks that it has hit
# something, and then ends.

has_dropped() {
    check_running
    (($(dropped) >= $1))
}

# lose_for_a_cycle HOST RAIL PERCENT [WAY [MATCH]]
lose_for_a_cycle() {
    lose "$@"
    await "a packet to be lost" has_dropped 1
    await_calls "$CYCLE"
    mend
}

# disturb_for_a_cycle HOST RAIL OPTION...
disturb_for_a_cycle() {
    disturb "$@"
    await_calls "$CYCLE"
    disturb "$1" "$2"
}

fault_gray() { lose_for_a_cycle "$1" "$2" 0.5; }
fault_very_gray() { lose_for_a_cycle "$1" "$2" 5; }
fault_dead() { lose_for_a_cycle "$1" "$2" 100; }
fault_dead_one_way() { lose_for_a_cycle "$1" "$2" 100 in; }
fault_dead_to_rdma() { lose_for_a_cycle "$1" "$2" 100 both "$ROCE"; }
fault_reordering() { disturb_for_a_cycle "$1" "$2" delay 100ms reorder 97%; }
fault_duplicating() { disturb_for_a_cycle "$1" "$2" duplicate 5%; }

# What is on its way when the delay ends arrives after its queue pair has gone. The calls that follow
# have their sums in the slots that it was meant for.
fault_late() {
    disturb_for_a_cycle "$1" "$2" delay 1500ms
    await "the late packets" on "$1" "tc -s qdisc show dev rail$2 | grep -q 'backlog 0b'"
}

# Each rail dies in turn, as soon as the last has come back.
fault_flapping() {
    local turn
    for turn in 0 1 2 3; do
        lose "$1" $((($2 + turn) % RAILS)) 100
        await_calls $((CYCLE / 4))
        mend
    done
}

# The interface loses its GID too.
fault_down() {
    on "$1" "ip link set rail$2 down"
    await_calls "$CYCLE"
    on "$1" "ip link set rail$2 up"
}

# The host's last rank is stopped while its NIC runs on, for longer than the carrier's patience.
fault_paused() {
    local rank=$((($1 + 1) * RANKS_A_HOST - 1))
    signal_rank "$rank" STOP
    sleep 1.5
    signal_rank "$rank" CONT
    await_calls "$CYCLE"
}

# The last rank is killed, and another process of rdma-rank takes its place.
fault_killed() {
    local rank=$((HOSTS * RANKS_A_HOST - 1)) failures
    failures=$(count_lines 0 '^call .* (failed|fenced)')
    signal_rank "$rank" KILL
    [ "$(status_of "$rank")" = 137 ]
    start_rank "$rank" "${COMMAND[@]}"
    await_line 0 '^call .* (failed|fenced)' $((failures + 1))
    await_calls "$CYCLE"
}

# meet FAULT...: the job meets each fault while RDMA is flowing on the rail that it hits.
# A fault is a name, a host and a rail. RDMA must flow there again afterwards.
meet() {
    local fault name host rail
    for fault; do
        read -r name host rail <<<"$fault"
        await_rdma "$rail"
        "fault_$name" "$host" "$rail"
    done
    await_rdma "$rail"
    await_calls "$CYCLE"
}

# endure FAULT...: a job of rdma-rank meets them.
endure() {
    start_job rdma-rank "${ELEMENTS:-100003}"
    await_calls 1
    meet "$@"
    if [[ $* == *killed* ]]; then finish_job after a kill; else finish_job; fi
}
