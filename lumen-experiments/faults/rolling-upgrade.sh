#!/usr/bin/env bash
# Usage: OLD_LUMEN=LAUNCHER rolling-upgrade.sh DIRECTORY [PORT]
# Upgrades 6 loaded nodes from a build with a lower feature level, one at a time, and then deletes a key
# and waits until its value has left the disks of the idle cluster.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/common.sh"

get_feature_level() {
  "$lumen" status --json | grep -oP '"feature_level":\K\d+'
}

value=a-reading-to-erase
lumen=${OLD_LUMEN:?} start_cluster 6
"$lumen" put retired 9 "$value"
run_bench upgrade --meters 400000 --write-rate 27000 --duration 120 --verify &
sleep 15
for ((index = 0; index < node_count; index++)); do
  echo "$SECONDS s: level $(get_feature_level); $("$lumen" delete retired 2>&1)"
  pid=$(get_pid "$index")
  kill "$pid"
  while [[ -e /proc/$pid/fd/0 ]]; do sleep 0.05; done
  sleep 0.5
  "$lumen" cluster start --directory "$directory" --only "node-$index" >/dev/null 2>&1
  until fetch_path "$index" /health/ready >/dev/null; do sleep 0.2; done
done
echo "$SECONDS s: all nodes are upgraded"
until (($(get_feature_level) > 1)); do sleep 0.2; done
echo "$SECONDS s: level $(get_feature_level)"
"$lumen" silent --for 10s --match 'retired*'
"$lumen" reset replaced
wait

"$lumen" delete retired
delete_seconds=$SECONDS
echo "files with the value: $(grep -lF "$value" "$directory"/node-*/* | wc -l)"
while grep -qsF "$value" "$directory"/node-*/*; do sleep 10; done
echo "the value has left the disks after $((SECONDS - delete_seconds)) s"
