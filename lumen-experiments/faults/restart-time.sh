#!/usr/bin/env bash
# The time from process start to voting, under the fleet's load, for an intact and an erased disk.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/common.sh"

time_restart() {
  local index=$1 disk=$2
  kill_node "$index"
  [[ $disk == intact ]] || rm -r "${directory:?}/node-$index"
  "$lumen" cluster start --directory "$directory" --only "node-$index" --no-wait >/dev/null 2>&1
  until fetch_path "$index" /health/ready >/dev/null; do sleep 0.05; done
  awk -v label="node-$index $disk" 'NR == 1 { now = $1 } NR == 2 { print label, now - $22 / 100, "s" }' \
    /proc/uptime "/proc/$(get_pid "$index")/stat"
  sleep 5
}

start_cluster 9
run_bench load "${fleet_load[@]}" --warmup 20 --duration 130 --verify &
sleep 25
for index in 3 4 5; do time_restart "$index" intact; done
for index in 6 7 8; do time_restart "$index" erased; done
wait $!
