#!/usr/bin/env bash
# Write p99 of each second while a node with a slow disk is evicted: 6 nodes with TLS, on one CPU each
# from FIRST_CPU on, at the fleet's load per node. The eviction delay is 15 s. Put DIRECTORY on tmpfs,
# so that only slow-disk.c limits the disks. Needs: cc, jq.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/common.sh"

cc -O2 -shared -fPIC -o "$directory.so" "$checkout/lumen-experiments/overload/slow-disk.c"
use_tls
start_cluster 6 env "LD_PRELOAD=$directory.so" LUMEN_EVICTION_DELAY=15s
for index in 0 1 2 3 4 5; do
  echo 125 >"$directory/node-$index.disk"
  taskset --all-tasks --cpu-list --pid $((${FIRST_CPU:-0} + index)) "$(get_pid $index)" >/dev/null
done
start_second=$((EPOCHSECONDS + 8))
"$lumen" bench --json --timeline --cluster-directory "$directory" --meters 800000 --write-rate 54000 \
  --clients 2 --start-at $start_second --duration 150 >"$directory/report.json" 2>"$directory/load.log" &
sleep $((start_second + 50 - EPOCHSECONDS))
echo 4 >"$directory/node-2.disk"
wait
echo "The load started at $(date --utc --date @$start_second +%T), and the disk was capped 50 s later."
grep -hi 'epoch' "$directory/node-0.log"
jq -c '{error_count, wrong_answer_count},
  ([.timeline[].write_p99_ms * 10 | round / 10] | range(0; length; 10) as $second | [$second, .[$second:$second + 10]])' \
  "$directory/report.json"
