#!/usr/bin/env bash
# Lists the silent keys every 5 s under full load, and reports time, bytes, memory and write p99.
# CLUSTER_SIZE, METER_COUNT and SILENT_PERCENT set the size; by default each node has the fleet's share.
# DASHBOARD_CPUS moves the listing client to other CPUs than those of the nodes.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/common.sh"

meter_count=${METER_COUNT:-1200000}
export LUMEN_CREDENTIALS=$directory.credentials

# The small heap shows that the list is streamed.
run_dashboard() {
  ${DASHBOARD_CPUS:+taskset -c "$DASHBOARD_CPUS"} "$("$checkout/bin/find-jdk")/bin/java" \
    -Xmx64m -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED \
    -cp "$checkout/lumen-cli/target/lib/*" "$checkout/lumen-experiments/scripts/SilentCost.java" "$@"
}

use_tls
start_cluster "${CLUSTER_SIZE:-9}"
run_bench load --meters "$meter_count" --write-rate $((meter_count / 15)) --warmup 60 --duration 100 \
  --silent-percent "${SILENT_PERCENT:-1}" --histogram "$directory/load.hlog" &
sleep 45
echo "peak_resident_mib before=$(get_peak_resident_mib "$(get_pid 0)")"
run_dashboard poll 40 112
echo "peak_resident_mib after=$(get_peak_resident_mib "$(get_pid 0)")"
wait
run_dashboard p99 "$directory/load.hlog"
echo "a sixteenth of a full $(run_dashboard scan 1024)"
