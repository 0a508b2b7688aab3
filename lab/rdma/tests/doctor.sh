# `graywire doctor`, and the errors of a job that cannot have RDMA.

SHORT+=(the_doctor_passes_sound_rails too_little_locked_memory_is_explained)

# Its status is left out: a busy machine may make the doctor find a rail slow.
test_the_doctor_passes_sound_rails() {
    local rail
    start_job graywire doctor
    (($(status_of 0) <= 1 && $(status_of 1) <= 1))
    for rail in $(rails); do printed 0 "^ +$rail +2 of 2 +2 of 2 +2 of 2$"; done
    (($(count_lines 0 '^!.*(RDMA|fences|queue pair)') == 0))
}

test_the_doctor_finds_rails_that_fail_rdma() {
    lose 1 0 100 in "$ROCE meta length > 1000"
    lose 1 1 1 in "$ROCE"
    start_job graywire doctor
    await_job 1
    mend
    printed 0 '^! RDMA from s0.n0 .* to s1.n0 .* fails'
    printed 0 '^! RDMA from s0.n1 .* to s1.n1 .* (loses packets|fails)'
    (($(count_lines 0 '^! RDMA from s1.n0') == 0))
}

# Root may lock any amount, unless it gives that up.
test_too_little_locked_memory_is_explained() {
    start_job prlimit --memlock=1048576 setpriv --bounding-set -ipc_lock rdma-rank
    await_job 1
    printed 0 'registering 32 MiB with rxe0.*may lock only 1024 KiB.*ulimit -l'
}

test_an_interface_with_no_rdma_is_explained() {
    start_job GRAYWIRE_INTERFACES=management rdma-rank
    await_job 1
    printed 0 "no RDMA device has management's address: rxe0: it has no GID for 10.78.0.1"
}

test_a_machine_with_no_rdma_is_explained() {
    start_job "unshare --mount sh -c 'mount -t tmpfs none /dev/infiniband && exec rdma-rank'"
    await_job 1
    printed 0 'this machine shows no RDMA device'
}

test_a_partition_key_that_the_port_lacks_is_explained() {
    start_job NCCL_IB_PKEY=9 rdma-rank
    await_job 1
    printed 0 "the PKey's index is 9, and the port has only 1"
}
