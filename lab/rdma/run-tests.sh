# Sourced by the rig for scripts/test-rdma. A test is a function in tests/ whose name begins with
# `test_`. Each runs in a shell of its own, which any failing command ends. They assert on bytes and
# outcomes, and never on times, which emulation makes meaningless.

# Each file adds its part of the short set.
SHORT=()
for file in lab/rdma/tests/*.sh; do source "$file"; done
case ${1:-} in
    --short) names=("${SHORT[@]}") ;;
    "") mapfile -t names < <(compgen -A function test_ | sed s/^test_//) ;;
    *) names=("$@") ;;
esac
((${#names[@]})) || fail "there are no tests to run"
for name in "${names[@]}"; do
    declare -F "test_$name" >/dev/null || fail "there is no test '$name' in lab/rdma/tests"
done

boot 2 2
for name in "${names[@]}"; do
    attempt "$name" "test_$name"
done
conclude
