# Counts what a message of the plugin costs over verbs on a trusted fabric: system calls, by thread,
# and packets. Soft-RoCE rings its doorbell by a system call, which a real NIC does not.
#
#   lab/rdma/rig lab/rdma/plugin-calls.sh
#
# It needs strace.

need_steps=200
# A step of the ring is so many messages from each rank, of 8 KiB each.
messages_a_step=4

SETTINGS+=" GRAYWIRE_AUTHENTICATE_DATA=false" PROGRESS='^step '

# Runs the next steps, and prints how long they took and what host 0 sent in them.
count_packets() {
    local began=$EPOCHREALTIME before
    nft -f - <<END
flush chain bridge faults wire
add rule bridge faults wire iifname h0r0 $ROCE meta length gt 1000 counter comment "RDMA payload"
add rule bridge faults wire iifname h0r0 $ROCE meta length le 1000 counter comment "RDMA notes and acknowledgements"
add rule bridge faults wire iifname { h0r0, h0r1 } udp dport != 4791 meta length gt 1000 counter comment "full UDP"
add rule bridge faults wire iifname { h0r0, h0r1 } udp dport != 4791 meta length le 1000 counter comment "short UDP"
END
    before=$(count_lines 0 "$PROGRESS")
    await_calls "$need_steps"
    awk "BEGIN {print $messages_a_step * ($(count_lines 0 "$PROGRESS") - $before), \"messages in\", $EPOCHREALTIME - $began, \"s\"}"
    nft list chain bridge faults wire | sed -n 's/.*packets \([0-9]*\) .*comment "\(.*\)"/\1 \2/p'
}

boot 2 2
ring=$(mktemp -d "$COMMON/ring.XXXXXX")
# shellcheck disable=SC2016
start_job sh -c "'exec ring $RUN/programs/libnccl_net_graywire.so ncclNetPlugin_v12 $ring" '$RANK 2 1 32768'\'
await_calls "$need_steps"
count_packets
echo "Under strace, which slows it:"
# shellcheck disable=SC2016
on 0 'strace -ff -y -s0 -o /tmp/calls -p $(<rank0.pid) 2>/dev/null & echo $! >tracer; wait' &
count_packets
# shellcheck disable=SC2016
on 0 'kill $(<tracer); for file in /tmp/calls.*; do id=${file##*.};' \
    'cp $file '"$COMMON"'/calls-$(</proc/$id/comm)-$id; done'
for file in "$COMMON"/calls-*; do
    echo "Thread ${file##*/calls-}:"
    sed -E 's/^(\w+)\(([0-9]+<([^>[]*))?.*/\1 \3/' "$file" | sort | uniq -c | sort -rn
done
touch "$ring/stop"
await_job
printed 0 'every byte was right'
