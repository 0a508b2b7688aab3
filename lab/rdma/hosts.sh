# Sourced in the rig's namespaces: boots hosts, runs commands on them, and spoils their links.
#
# Each host is a QEMU guest, and each rail a bridge. Host H has the Soft-RoCE device rxeR on its
# interface railR, at 10.91.R.(H+1). Commands reach it by a network of their own, at 10.78.0.(H+1).

RUN=$RIG/run
# The longest that anything may take, in seconds. It only ends a hang, and is no test of speed.
PATIENCE=600
# Matches RoCE's packets, in nftables.
ROCE='udp dport 4791'
# Folders that guests see too, read-only and at the same paths.
SHARES=(/usr "$RUN/programs")
# One that they can all write, and do not cache.
COMMON=$RUN/common

mount -t tmpfs rig "$RUN"
mkdir "$RUN/programs" "$COMMON"
cp "$RIG_PROGRAMS"/{graywire,rdma-rank,ring,libnccl_net_graywire.so} "$RUN/programs"

fail() {
    echo "$*" >&2
    exit 1
}

hosts() { seq 0 $((HOSTS - 1)); }
rails() { seq 0 $((RAILS - 1)); }

# QEMU removes its file when its guest's kernel dies.
check_hosts() {
    local host
    for ((host = 0; host < HOSTS; host++)); do
        [ -e "$RUN/host$host.pid" ] || fail "host $host has died: $(head -n 20 "$RUN/host$host.console")"
    done
}

# await WHAT COMMAND...: repeats the command until it succeeds.
await() {
    local what=$1 until=$((SECONDS + PATIENCE))
    shift
    until "$@"; do
        check_hosts
        ((SECONDS < until)) || fail "waited in vain for $what"
        sleep 0.1
    done
}

# on HOST COMMAND...: runs a shell command there, with its output and its status.
on() {
    local host=$1
    shift
    # shellcheck disable=SC2016
    timeout "$PATIENCE" bash -c 'exec 3<>"/dev/tcp/$0/7000" && printf "eval %q\n" "$1" >&3 &&
        while IFS= read -r line <&3; do
            [[ $line != *rig-status\ * ]] || { printf %s "${line%rig-status *}"; exit "${line##* }"; }
            printf "%s\n" "$line"
        done; exit 255' "10.78.0.$((host + 1))" "$*"
}

start_guest() {
    local host=$1 tools=$RIG/image/tools options=() index=0 rail tap folder shares
    for rail in m $(rails); do
        tap=h${host}r$rail
        ip tuntap add "$tap" mode tap
        ip link set "$tap" mtu 4200 txqueuelen 10000 master "rail$rail" up
        options+=(-netdev "tap,id=$tap,ifname=$tap,script=no,downscript=no" -device
            "virtio-net-pci,netdev=$tap,romfile=,rx_queue_size=1024,mac=52:54:00:77:0$((index++)):0$host")
    done
    index=0
    for folder in "${SHARES[@]}"; do
        options+=(-virtfs
            "local,path=$folder,mount_tag=share$((index++)),security_model=none,readonly=on,multidevs=remap")
    done
    options+=(-virtfs "local,path=$COMMON,mount_tag=common,security_model=none")
    shares=$(IFS=: && echo "${SHARES[*]}")
    # QEMU 7.2 may leave rubbish in the flags after a `cmpxchg16b`, so the kernel is told to use none.
    LD_LIBRARY_PATH=$tools/usr/lib/x86_64-linux-gnu:$tools/lib/x86_64-linux-gnu \
        QEMU_MODULE_DIR=$tools/usr/lib/x86_64-linux-gnu/qemu "$tools/usr/bin/qemu-system-x86_64" \
        -L "$tools/usr/share/qemu" -L "$tools/usr/share/seabios" -nodefaults -display none -no-reboot \
        -accel tcg,thread=multi,tb-size=256 -machine q35 -cpu Westmere -smp "$CPUS" -m "${MEMORY:-1536}" \
        -daemonize -pidfile "$RUN/host$host.pid" -serial "file:$RUN/host$host.console" \
        -kernel "$RIG/image/vmlinuz" -initrd "$RUN/initrd" "${options[@]}" -append \
        "console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable no_timer_check init_on_alloc=0
        cryptomgr.notests clearcpuid=cx16
        rig_host=$host rig_rails=$RAILS rig_shares=$shares rig_programs=$RUN/programs
        rig_common=$COMMON"
}

is_up() {
    ip neighbour flush dev railm
    on "$1" true 2>/dev/null
}

# boot HOSTS RAILS [PROCESSORS]: tests have one processor a host. With more, QEMU 7.2 now and then
# runs stale code while the guest's kernel patches itself, and that kernel dies of an `int3`.
boot() {
    HOSTS=$1 RAILS=$2 CPUS=${3:-1}
    local rail host
    ip link set lo up
    for rail in m $(rails); do ip link add "rail$rail" up mtu 4200 type bridge; done
    ip address add 10.78.0.254/24 dev railm
    nft -f - <<<'table bridge faults { chain wire { type filter hook forward priority 0; }; }'
    nft -f - <<<'table bridge faults { chain arrivals { type filter hook postrouting priority 0; }; }'
    for rail in $(rails); do
        nft add rule bridge faults arrivals oifname "h0r$rail" "$ROCE" meta length gt 1000 counter
    done
    make_initrd "$RUN/initrd"
    for host in $(hosts); do start_guest "$host"; done
    for host in $(hosts); do await "host $host to boot" is_up "$host"; done
}

# lose HOST RAIL PERCENT [WAY [MATCH]]: the link drops that share of its packets, or of those that
# an expression of nftables matches. WAY is both, out or in.
lose() {
    local tap=h$1r$2 way=${4:-both} match=${5:-}
    [ "$3" = 100 ] || match+=" numgen random mod 100000 < $(awk "BEGIN {print int($3 * 1000)}")"
    {
        [ "$way" = in ] || echo "add rule bridge faults wire iifname $tap $match counter drop"
        [ "$way" = out ] || echo "add rule bridge faults wire oifname $tap $match counter drop"
    } | nft -f -
}

# How many packets the links have dropped since they were last mended.
dropped() {
    nft list chain bridge faults wire | awk '/packets/ {n += $(NF - 3)} END {print n + 0}'
}

# arrived RAIL: how many packets of RDMA's payload that rail has brought to host 0.
arrived() {
    nft list chain bridge faults arrivals | awk -v tap="\"h0r$1\"" '$2 == tap {print $(NF - 2)}'
}

# Ends all loss.
mend() { nft flush chain bridge faults wire; }

# disturb HOST RAIL [OPTION]...: sets netem's options for what the host sends. With none, it ends them.
disturb() {
    on "$1" "tc qdisc change dev rail$2 root netem limit 100000 delay 0ms reorder 0% duplicate 0% ${*:3}"
}

# counter HOST RAIL NAME: one of Soft-RoCE's counters. They count RDMA's packets and no others.
counter() {
    on "$1" "echo \$(</sys/class/infiniband/rxe$2/ports/1/hw_counters/$3)"
}
