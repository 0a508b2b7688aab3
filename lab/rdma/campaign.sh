# Jobs of rdma-rank that each meet one fault, on a host and a rail that the run's number chooses.
# Every third job has two ranks on each host, and every other one trusts the fabric.
#
#   lab/rdma/rig lab/rdma/campaign.sh FIRST LAST [VARIABLE=VALUE]...

FAULTS=(gray dead late reordering flapping killed dead_one_way dead_to_rdma duplicating very_gray paused down late)

ELEMENTS=40009 SETTINGS+=" ${*:3}"
boot 2 2
for run in $(seq "$1" "$2"); do
    RANDOM=$run
    fault="${FAULTS[run % ${#FAULTS[@]}]} $((RANDOM % HOSTS)) $((RANDOM % RAILS))"
    RANKS_A_HOST=$((run % 3 ? 1 : 2))
    ((run % 2)) && trust="" || trust=GRAYWIRE_AUTHENTICATE_DATA=false
    SETTINGS="$SETTINGS $trust" attempt "$run: $fault" endure "$fault"
done
conclude
