# The steps that standard-run and scale-run share. They source it with the variable `seed` set.
# The cluster is that of the working directory's checkout. `bench` and `check` are those of this
# file's checkout, so that one measurement compares all builds.
benchmark_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
bench_launcher=$benchmark_directory/../bin/netquorum
directory=$(mktemp -d)
trap 'bin/netquorum local down --directory "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT

# Starts a cluster on the reference network, with the arguments as options of `local up`.
start_cluster() {
  # A first call builds the checkout, which must not compete with the cluster.
  "$bench_launcher" --version >/dev/null
  bin/netquorum topology generate "$directory/network.json" --seed "$seed" --shape "${SHAPE:-clos}"
  local start_seconds=$SECONDS
  bin/netquorum local up --directory "$directory/cluster" --topology "$directory/network.json" "$@"
  up_seconds=$((SECONDS - start_seconds))
}

# Runs `bench` with the arguments as options, and prints a summary. With CHECK=true it records the
# history and checks it. Returns the first failed status of the two.
run_bench() {
  local bench_status=0 check_status=0
  [[ ${CHECK:-} != true ]] || set -- --history "$directory/history" "$@"
  "$bench_launcher" bench --directory "$directory/cluster" --report "$directory/report.json" --seed "$seed" \
    --rate 1000 --max-in-flight 200000 "$@" 2>&1 | tee "$directory/bench.log" || bench_status=$?
  [[ ${CHECK:-} != true ]] || "$bench_launcher" check "$directory/history" >"$directory/check.log" 2>&1 || check_status=$?

  echo "local up in $up_seconds s"
  awk '/^[a-z]+: [0-9.]+ s,/ { phase = $1; sub(/.*outcomes/, ""); print phase $0 }
    /^  (install|restore|switchover|regional_switchover)_ms/ && (phase != "total:" || $1 != "install_ms") { print " ", $1, $3, "/", $5 }
    /^  restore_ms/ && phase == "total:" { print "  slowest restoration", $7 }
    /^preloaded|static rules|^  restoration|^  switchover |^  failed requests/' "$directory/bench.log"
  if [[ ${CHECK:-} == true ]]; then
    grep -i -m 3 -A 1 'violated\|^fail' "$directory/check.log" | cut -c1-200 || true
    echo "check exited with $check_status"
  fi
  return $((bench_status ? bench_status : check_status))
}
