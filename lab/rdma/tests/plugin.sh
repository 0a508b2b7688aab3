# NCCL's plugin over verbs, driven by crates/nccl/tests/ring.c, which checks every byte and looks for
# late writes.

SHORT+=(the_plugin_through_a_dead_and_a_late_link the_plugin_follows_a_nic_to_another_address)
SHORT+=(the_plugin_on_a_trusted_fabric the_plugin_names_a_gray_link_and_takes_it_back)
SHORT+=(the_plugin_opens_a_device_again_after_its_reset the_plugin_opens_a_device_that_was_down)

# start_ring [VARIABLE=VALUE]...: its two ranks use versions 11 and 12 of the API, and have a channel
# on each rail.
start_ring() {
    RING=$(mktemp -d "$COMMON/ring.XXXXXX") PROGRESS='^step ' CYCLE=2
    # shellcheck disable=SC2016
    start_job "$@" sh -c "'exec ring $RUN/programs/libnccl_net_graywire.so" \
        'ncclNetPlugin_v$((11 + RANK))' "$RING" '$RANK 2 2 0'\'
    await_calls 1
}

finish_ring() {
    touch "$RING/stop"
    await_job
    printed 0 'every byte was right'
    printed 1 'every byte was right'
}

# ring_through FAULT...
ring_through() {
    start_ring
    meet "$@"
    finish_ring
}

test_the_plugin_through_a_dead_and_a_late_link() { ring_through "dead 1 0" "late 1 1"; }

test_the_plugin_through_other_faults() {
    ring_through "gray 1 0" "very_gray 0 1" "dead_one_way 0 0" "reordering 1 1" "duplicating 1 0" \
        "paused 1 1" "down 1 0"
}

test_the_plugin_on_a_trusted_fabric() {
    local SETTINGS="$SETTINGS GRAYWIRE_AUTHENTICATE_DATA=false"
    ring_through "dead 1 0" "late 1 1" "dead_to_rdma 0 1"
}

test_the_plugin_names_a_gray_link_and_takes_it_back() {
    local SETTINGS="$SETTINGS GRAYWIRE_AUTHENTICATE_DATA=false" pause before
    start_ring
    await_rdma
    for pause in 5 20 50; do
        on 1 "tc qdisc change dev rail0 root netem limit 100000 slot ${pause}ms"
        await_calls 1
    done
    on 1 "tc qdisc change dev rail0 root netem limit 100000 slot 0ms"
    ! grep event=verdict "$JOB"/[01] || fail "a pause was taken for a fault"
    lose 1 0 0.5
    await_line 1 'link=rail0 judge=host state=lossy'
    await_calls 1
    before=$(arrived 0)
    await_calls 2
    (($(arrived 0) == before))
    mend
    await_line 1 'link=rail0 judge=host state=fit'
    await_rdma 0
    finish_ring
}

test_the_plugin_opens_a_device_again_after_its_reset() {
    local SETTINGS="$SETTINGS GRAYWIRE_AUTHENTICATE_DATA=false RESET=$COMMON/reset"
    cc -O2 -shared -fPIC -o "$COMMON/reset.so" lab/rdma/reset.c
    start_ring "LD_PRELOAD=$COMMON/reset.so"
    await_rdma
    touch "$COMMON/reset"
    await_line 0 'the device has been reset'
    await_line 1 'the device has been reset'
    await_calls 2
    await_rdma 1
    finish_ring
}

test_the_plugin_opens_a_device_that_was_down() {
    on 1 ip link set rail1 down
    start_ring
    on 1 ip link set rail1 up
    await_rdma 1
    finish_ring
}

test_the_plugin_with_no_rdma_at_all() {
    start_ring
    await_rdma
    lose 0 0 100 both "$ROCE"
    lose 0 1 100 both "$ROCE"
    await_calls 2
    await_line 0 'event=no-rdma link=rail1'
    mend
    await_rdma
    finish_ring
}

# Host memory stands in for a GPU's: the driver makes it unreadable once it has been registered.
test_the_plugin_never_touches_a_gpus_memory() {
    local SETTINGS="$SETTINGS RING_GPU=1 GRAYWIRE_GPU_DIRECT=true GRAYWIRE_AUTHENTICATE_DATA=false"
    SETTINGS="$SETTINGS NCCL_PROTO=Simple"
    ring_through "dead 0 1" "late 1 0"
}

test_the_plugin_refuses_a_gpus_memory_by_default() {
    start_job RING_GPU=1 ring "$RUN/programs/libnccl_net_graywire.so" ncclNetPlugin_v10 /tmp 0 1 1 0
    await_job 3
    printed 0 'needs GRAYWIRE_GPU_DIRECT=true'
}

test_no_nic_writes_unchecked_bytes_where_a_gpu_polls() {
    local before=$(($(arrived 0) + $(arrived 1)))
    start_ring RING_POLLED=1
    await_calls 3
    finish_ring
    (($(arrived 0) + $(arrived 1) == before))
}

# Rank 0 takes its buffers back while packets for them are on their way.
test_no_packet_lands_after_nccl_aborts() {
    local rail
    start_ring
    await_rdma
    for rail in $(rails); do disturb 1 "$rail" delay 1500ms; done
    await "late payload" on 1 "tc -s qdisc show | grep -qE 'backlog ([0-9]{5,}b|[0-9]{2,}Kb)'"
    touch "$RING/abort"
    await_line 0 'the buffers have been taken back'
    [ "$(status_of 1)" = 3 ]
    for rail in $(rails); do
        disturb 1 "$rail"
        await "the late packets" on 1 "tc -s qdisc show dev rail$rail | grep -q 'backlog 0b'"
    done
    rm "$RING/abort"
    [ "$(status_of 0)" = 0 ]
}

test_the_plugins_queue_pairs_have_the_communicators_class() {
    local rail
    for rail in $(rails); do lose 0 "$rail" 100 both "$ROCE ip dscp != 26"; done
    start_ring RING_CLASS=104
    await_rdma
    finish_ring
    (($(dropped) == 0))
    mend
}

test_the_plugin_follows_a_nic_to_another_address() {
    local old
    start_ring
    await_rdma 1
    old=$(on 1 "ip -4 -o address show rail1" | awk '{ print $4 }')
    on 1 "ip -4 address flush dev rail1; ip address add ${old%.*}.99/${old#*/} dev rail1"
    await_calls 6
    await_rdma 1
    finish_ring
    on 1 "ip -4 address flush dev rail1; ip address add $old dev rail1"
}

# Each rank has four buffers of 96 MiB for each of its two devices, and may lock only seven.
test_the_plugin_goes_on_when_one_device_refuses_a_buffer() {
    start_ring prlimit --memlock=$((720 << 20)) setpriv --bounding-set=-ipc_lock
    await_rdma 0
    await_calls 2
    finish_ring
    printed 1 'event=no-rdma link=rail1 peer=any'
}
