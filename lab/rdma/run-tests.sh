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
failures=0
for name in "${names[@]}"; do
    began=$SECONDS
    rm -f "$RUN/job.latest"
    # Bash would ignore `set -e` in a shell that is itself the condition of an `if`.
    (
        shopt -s inherit_errexit
        set -E
        trap 'echo "${BASH_SOURCE[0]}:$LINENO: $BASH_COMMAND failed" >&2' ERR
        "test_$name"
    ) >"$RUN/output" 2>&1 &
    if wait $!; then
        echo "ok      $name ($((SECONDS - began)) s)"
    else
        failures=$((failures + 1))
        echo "FAILED  $name"
        find "$RUN/output" "$RUN/job.latest/" "$RUN"/*.console -type f -size +0 \
            -exec tail -v -n 20 {} + 2>/dev/null || true
        tidy_up
    fi
done
echo "$((${#names[@]} - failures)) passed, $failures failed"
((failures == 0))
