# Sourced by the other benchmarks: reads the times that rdma-rank has printed.

# call_times FIRST: each all-reduce's milliseconds on its slowest rank, from that call's number on.
call_times() {
    awk -v first="$1" '$1 == "call" && $3 == "all-reduce" && $2 >= first && $5 > most[$2] {most[$2] = $5}
        END {for (call in most) print most[call]}' "$JOB"/[0-9]
}

# The number of the next call.
next_call() { count_lines 0 '^call '; }

# Reads one number a line.
summarise() {
    sort -g | awk '{all[NR] = $1; sum += $1} END {printf "median %.0f, mean %.0f, least %.0f, most %.0f ms, of %d",
        (all[int((NR + 1) / 2)] + all[int(NR / 2) + 1]) / 2, sum / NR, all[1], all[NR], NR}'
}
