# Every kind of call by the verbs carrier, with every element checked, through each kind of fault.

SHORT+=(healthy_links the_carrier_alone dead_late_and_killed)

test_healthy_links() {
    start_job rdma-rank
    await_rdma
    await_calls "$CYCLE"
    finish_job
    (($(total rdma) > 0 && $(total rejected) == 0))
}

# No link is ever taken out of service, so the carrier meets each fault for as long as it lasts. Nor
# does the test wait for a link's return, which takes probes minutes on a starved machine.
test_the_carrier_alone() {
    local SETTINGS="$SETTINGS GRAYWIRE_DETECTION=off"
    endure "dead_to_rdma 0 0" "late 1 1" "killed 1 0"
    (($(total rdma) > 0 && $(total rejected) == 0))
}

test_dead_late_and_killed() { endure "dead_to_rdma 0 0" "late 1 1" "killed 1 0"; }

test_gray_links() { endure "gray 1 0" "very_gray 0 1"; }
test_dead_links() { endure "dead 1 0" "dead_one_way 0 1"; }
test_a_link_that_goes_down() { endure "down 1 1"; }
test_flapping_links() { endure "flapping 1 0"; }
test_reordering_and_duplicating_links() { endure "reordering 0 0" "duplicating 1 1"; }
test_a_paused_rank() { endure "paused 1 0"; }

# Pieces now lie in a neighbour's heap too, and arrive in slots that neighbours read.
test_two_ranks_on_each_host() {
    local RANKS_A_HOST=2
    endure "dead 0 0" "killed 1 1"
}

test_a_trusted_fabric() {
    local SETTINGS="$SETTINGS GRAYWIRE_AUTHENTICATE_DATA=false"
    endure "late 0 0" "reordering 1 1"
}

# Workers have only UDP, so with any of them much of a large call would go by that.
test_workers_take_no_payload_from_rdma() {
    local SETTINGS="$SETTINGS GRAYWIRE_WORKERS=4 GRAYWIRE_DETECTION=off"
    start_job rdma-rank 2000003 all-reduce
    await_rdma
    await_calls 6
    finish_job
    (($(total rdma) > $(total sent) / 2))
}

# Calls need far more than the least registered memory holds.
test_little_registered_memory() {
    local SETTINGS="$SETTINGS GRAYWIRE_REGISTERED_MIB=8"
    start_job rdma-rank 2000003 all-reduce
    await_rdma
    await_calls 4
    finish_job
    (($(total copied) > 0))
}

test_a_rail_that_is_down_at_the_start() {
    on 1 ip link set rail1 down
    start_job rdma-rank
    await_calls "$CYCLE"
    on 1 ip link set rail1 up
    await_rdma 1
    await_calls "$CYCLE"
    finish_job
}

test_a_rail_that_gets_another_address() {
    start_job rdma-rank
    await_rdma
    on 1 "ip address del 10.91.1.2/24 dev rail1; ip address add 10.91.1.102/24 dev rail1"
    await_calls "$CYCLE"
    await_rdma 1
    await_calls "$CYCLE"
    finish_job
    on 1 "ip address del 10.91.1.102/24 dev rail1; ip address add 10.91.1.2/24 dev rail1"
}
