# Sourced in the rig's namespaces: runs a job on the hosts, and checks what its ranks have printed.

# Variables that every rank gets, beside a launcher's.
SETTINGS="GRAYWIRE_CARRIER=verbs GRAYWIRE_REGISTERED_MIB=32"
RANKS_A_HOST=1
# rdma-rank makes every kind of call in so many.
CYCLE=12
# What rank 0 prints for each.
PROGRESS='^call .* ok'

ranks() { seq 0 $((HOSTS * RANKS_A_HOST - 1)); }
host_of() { echo $(($1 / RANKS_A_HOST)); }

# start_rank RANK COMMAND...: its output is added to $JOB/RANK, and its status put in $JOB/RANK.status.
# A machine keeps its verdicts in TMPDIR, so each job has its own.
start_rank() {
    local rank=$1 interfaces
    shift
    interfaces=$(rails | sed s/^/rail/ | paste -sd,)
    rm -f "$JOB/$rank.status"
    touch "$JOB/$rank"
    {
        local status=0
        on "$(host_of "$rank")" "echo \$BASHPID >rank$rank.pid; mkdir -p /tmp/$PORT;" \
            "exec env TMPDIR=/tmp/$PORT RANK=$rank" \
            "WORLD_SIZE=$((HOSTS * RANKS_A_HOST)) LOCAL_RANK=$((rank % RANKS_A_HOST))" \
            "MASTER_ADDR=host0 MASTER_PORT=$PORT GRAYWIRE_KEY=$KEY GRAYWIRE_LAUNCH=$PORT" \
            "GRAYWIRE_INTERFACES=$interfaces $SETTINGS $*" >>"$JOB/$rank" || status=$?
        echo "$status" >"$JOB/$rank.ending"
        mv "$JOB/$rank.ending" "$JOB/$rank.status"
    } &
}

# start_job COMMAND...
start_job() {
    JOB=$(mktemp -d "$RUN/job.XXXXXX")
    local rank jobs=("$RUN"/job.*)
    COMMAND=("$@")
    PORT=$((20000 + 4 * ${#jobs[@]})) KEY=$(tr -d - </proc/sys/kernel/random/uuid)
    ln -sfn "$JOB" "$RUN/job.latest"
    on 0 rm -f stop
    for rank in $(ranks); do start_rank "$rank" "$@"; done
}

# signal_rank RANK SIGNAL
signal_rank() { on "$(host_of "$1")" "kill -$2 \$(<rank$1.pid)"; }

# status_of RANK: waits for it to end.
status_of() {
    await "rank $1 to end" test -e "$JOB/$1.status"
    cat "$JOB/$1.status"
}

# await_job [STATUS]: every rank must end with that status, which is 0 by default.
await_job() {
    local rank status
    for rank in $(ranks); do
        status=$(status_of "$rank")
        [ "$status" = "${1:-0}" ] || fail "rank $rank ended with status $status"
    done
}

# count_lines RANK PATTERN
count_lines() { grep -cE "$2" "$JOB/$1" || true; }

# printed RANK PATTERN
printed() { (($(count_lines "$1" "$2") > 0)) || fail "rank $1 did not print '$2'"; }

check_running() {
    ! compgen -G "$JOB/*.status" >/dev/null || fail "a rank has ended too soon"
}

has_printed() {
    (($(count_lines "$1" "$2") >= $3)) || { check_running && false; }
}

# await_line RANK PATTERN [COUNT]: no rank may end meanwhile.
await_line() { await "rank $1 to print '$2'" has_printed "$1" "$2" "${3:-1}"; }

# await_calls COUNT: waits until rank 0 has checked so many more results.
await_calls() { await_line 0 "$PROGRESS" $(($(count_lines 0 "$PROGRESS") + $1)); }

# Stops a job of rdma-rank, whose ranks have checked their own results. No call may be OK on one
# rank and failed on another. No call may have ended badly at all, unless an argument allows that.
finish_job() {
    local rank split
    on 0 touch stop
    await_job
    split=$(for rank in $(ranks); do cat "$JOB/$rank"; done |
        awk '$1 == "call" && $4 != "fenced" {print $2, $4}' | sort -u | awk 'seen[$1]++ {print $1}')
    [ -z "$split" ] || fail "a call had two outcomes: $(grep -C 3 "^call ${split%%$'\n'*} " "$JOB"/[0-9]*)"
    (($#)) || ! grep -E '^call .* (failed|fenced)' "$JOB"/[0-9]* || fail "a call did not complete"
}

# total NAME: the sum of one of the totals that the ranks of rdma-rank have printed.
total() {
    awk -v name="$1" '$1 == "totals" {for (i = 2; i < NF; i++) if ($i == name) n += $(i + 1)}
        END {printf "%.0f\n", n}' "$JOB"/[0-9]*
}

has_carried() {
    check_running
    (($(arrived "$1") >= $2))
}

# await_rdma [RAIL]: waits until more than a few checks have come by RDMA, on that rail or on each.
await_rdma() {
    local rail
    for rail in ${1:-$(rails)}; do
        await "RDMA on rail $rail" has_carried "$rail" $(($(arrived "$rail") + 50))
    done
}

# Ends the ranks that a failed test has left, and mends every link.
tidy_up() {
    local host rail
    mend
    for host in $(hosts); do
        for rail in $(rails); do
            on "$host" "ip link set rail$rail up"
            disturb "$host" "$rail"
        done
        on "$host" 'for file in rank*.pid; do kill -KILL $(<$file); done 2>/dev/null; rm -f rank*.pid'
    done
}

PASSED=0 FAILED=0

# attempt LABEL COMMAND...: runs a test in a shell of its own, which any failing command ends.
# Bash would ignore `set -e` in there if this, or that shell, were the condition of an `if`.
attempt() {
    local label=$1 began=$SECONDS
    shift
    rm -f "$RUN/job.latest"
    (
        shopt -s inherit_errexit
        set -E
        trap 'echo "${BASH_SOURCE[0]}:$LINENO: $BASH_COMMAND failed" >&2' ERR
        "$@"
    ) >"$RUN/output" 2>&1 &
    if wait $!; then
        PASSED=$((PASSED + 1))
        echo "ok      $label ($((SECONDS - began)) s)"
    else
        FAILED=$((FAILED + 1))
        echo "FAILED  $label"
        find "$RUN/output" "$RUN/job.latest/" "$RUN"/*.console -type f -size +0 \
            -exec tail -v -n 20 {} + 2>/dev/null || true
        tidy_up
    fi
}

conclude() {
    echo "$PASSED passed, $FAILED failed"
    ((PASSED > 0 && FAILED == 0))
}
