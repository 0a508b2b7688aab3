# What the operator is told of a bad link, and how packets are marked.

verdicts() { cat "$JOB"/[0-9]* | grep -cE "event=verdict link=s[01].n$1 .*state=$2" || true; }

has_verdict() {
    check_running
    (($(verdicts "$@") > 0))
}

# With two servers either end may be at fault, so the verdict may be on either.
test_a_gray_link_is_named_left_and_taken_back() {
    local before
    start_job rdma-rank
    await_rdma
    lose 1 1 0.5
    await "a verdict" has_verdict 1 lossy
    await_calls "$CYCLE"
    before=$(arrived 1)
    await_calls $((2 * CYCLE))
    (($(arrived 1) == before && $(verdicts 1 fit) == 0))
    mend
    await "the link's return" has_verdict 1 fit
    await_rdma 1
    finish_job
    (($(verdicts 0 lossy) == 0))
}

test_a_rail_that_passes_no_rdma_is_named() {
    lose 1 1 100 both "$ROCE"
    start_job rdma-rank
    await_line 0 'event=no-rdma link=s0.n1 peer=s1.n1'
    mend
    await_rdma 1
    finish_job
}

# The links drop all UDP, and so all RoCE, that is not of the class.
test_rdma_and_probes_have_nccls_traffic_class() {
    local SETTINGS="$SETTINGS NCCL_IB_TC=104" rail
    for rail in $(rails); do lose 0 "$rail" 100 both "ip protocol udp ip dscp != 26"; done
    start_job rdma-rank
    await_rdma
    await_calls "$CYCLE"
    finish_job
    (($(dropped) == 0))
    mend
}
