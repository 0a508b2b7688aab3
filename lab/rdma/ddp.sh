# PyTorch's DDP by the verbs carrier, through each fault of a link, so many times over.
#
#   lab/rdma/rig lab/rdma/ddp.sh PYTHON [ROUNDS]
#
# PYTHON is an interpreter that has PyTorch and this tree's package. The guests run that very one.

python=$1
mapfile -t folders < <("$python" -c '
import os, sys
folders = {it for it in [sys.prefix, sys.base_prefix, *sys.path] if os.path.isdir(it)} | {"/usr"}
print(*(it for it in folders if not any(it.startswith(f"{other}/") for other in folders)), sep="\n")')
for folder in "${folders[@]}"; do [ "$folder" = /usr ] || SHARES+=("$folder"); done
cp lab/rdma/ddp.py "$RUN/programs"

meet() {
    await_rdma "$3"
    "fault_$1" "$2" "$3"
}

MEMORY=2560 boot 2 2
start_job "$python" "$RUN/programs/ddp.py"
await_calls 1
for round in $(seq "${2:-1}"); do
    for fault in gray dead late reordering flapping dead_to_rdma; do
        attempt "$round: $fault" meet "$fault" $((round % HOSTS)) $((RANDOM % RAILS))
    done
done
attempt "the job's end" finish_job
echo "$(count_lines 0 '^call .* ok') steps"
conclude
