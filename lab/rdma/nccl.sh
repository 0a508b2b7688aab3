# The released NCCL over the plugin's verbs carrier, with GPUDirect, through faults of its links.
# The GPU is the stand-in of lab/nccl-rank, whose memory Soft-RoCE can register.
#
#   lab/rdma/rig lab/rdma/nccl.sh PYTHON
#
# PYTHON is an interpreter that has NCCL's wheel. Run python/tests/test_real_nccl.py first: this can
# fetch nothing that the stand-in's build needs.

ask() { PYTHONPATH=python/checks "$python" -c "import real_nccl; print(real_nccl.$1)"; }

python=$1
library=$(ask 'library()')
SHARES+=("$(dirname "$library")")
cp "$(ask 'rank_library()')" "$RUN/programs/rank.so"
ask RANK >"$RUN/programs/rank.py"
ask 'topology()' >"$COMMON/topology.xml"

PROGRESS='^step ' CYCLE=3
SETTINGS="$SETTINGS GRAYWIRE_INTERFACES= GRAYWIRE_GPU_DIRECT=true GRAYWIRE_AUTHENTICATE_DATA=false"
SETTINGS+=" NCCL_NET=graywire NCCL_NET_PLUGIN=$RUN/programs/libnccl_net_graywire.so"
SETTINGS+=" NCCL_IB_HCA=rxe NCCL_SOCKET_IFNAME=management NCCL_TOPO_FILE=$COMMON/topology.xml"
SETTINGS+=" NCCL_CUMEM_ENABLE=0 NCCL_CUMEM_HOST_ENABLE=0 NCCL_NVLS_ENABLE=0 NCCL_ALGO=Ring"
# A guest's NICs are on no GPU's switch.
SETTINGS+=" NCCL_PROTO=Simple NCCL_NET_GDR_LEVEL=SYS NCCL_DEBUG=INFO"

through_faults() {
    # shellcheck disable=SC2016
    start_job sh -c "'exec python3 -S $RUN/programs/rank.py $RUN/programs/rank.so --" \
        "--library $library --folder $COMMON" '--rank $RANK --size 2 --gpu 0 --bytes 2000004,4096'\'
    await_calls 2
    printed 0 'NET/Graywire : Using rail0, rail1'
    printed 0 'via NET/graywire/[01]/GDRDMA'
    meet "dead 1 0" "gray 0 1" "late 1 1" "down 1 0" "paused 1 0"
    touch "$COMMON/stop"
    await_job
    printed 0 'every sum was right'
    printed 1 'every sum was right'
}

boot 2 2
attempt "NCCL through faults" through_faults
echo "$(grep -c "$PROGRESS" "$RUN/job.latest/0") steps"
conclude
