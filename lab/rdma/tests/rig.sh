# The rig itself: its rails carry RDMA, and a job that does not ask for RDMA uses none.

SHORT+=(every_rail_carries_rdma)

# ping_pong RAIL COUNT: so many messages of 16 KiB each way, which the receiver checks.
ping_pong() {
    local command="ibv_rc_pingpong -d rxe$1 -g 1 -s 16384 -n $2 -c" server output
    on 1 "$command" >"$RUN/pong" &
    server=$!
    await "the server" on 1 'grep -q ":4853 0*:0000 0A" /proc/net/tcp*'
    output=$(on 0 "$command host1")
    wait "$server"
    grep -q "^$2 iters" <<<"$output"
    ! grep invalid "$RUN/pong" || fail "the bytes were wrong"
}

test_every_rail_carries_rdma() {
    local rail before
    for rail in $(rails); do
        before=$(counter 1 "$rail" rcvd_pkts)
        ping_pong "$rail" 20
        (($(counter 1 "$rail" rcvd_pkts) >= before + 20 * 4))
    done
}

test_collectives_by_udp() {
    local SETTINGS="" before
    before=$(counter 0 0 rcvd_pkts)
    start_job rdma-rank
    await_calls "$CYCLE"
    lose 1 0 100
    await_calls "$CYCLE"
    (($(dropped) > 0))
    mend
    finish_job
    (($(total sent) > 0 && $(total rdma) == 0 && $(counter 0 0 rcvd_pkts) == before))
}
