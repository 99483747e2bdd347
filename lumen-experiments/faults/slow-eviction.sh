#!/usr/bin/env bash
# Write p99 of its keys while a node with a slow disk is evicted: 6 nodes with TLS, on one CPU each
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
"$lumen" bench --json --cluster-directory "$directory" --meters 800000 --write-rate 54000 \
  --clients 2 --start-at $start_second --duration 150 --watch-node node-2 --histogram "$directory/load.hlog" \
  2>"$directory/load.log" | jq -c '{error_count, wrong_answer_count}' &
sleep $((start_second + 50 - EPOCHSECONDS))
echo 4 >"$directory/node-2.disk"
wait
grep 'Ring epoch' "$directory/node-0.log"
for window in healthy,20,50 slow,50,90 eviction,90,150; do
  IFS=, read -r name first_second end_second <<<"$window"
  "$lumen" bench-merge --json --fault-window "node-2,$((start_second + first_second)),$((start_second + end_second))" \
    "$directory/load.hlog" | jq -c --arg name "$name" '{$name, fault_homed_write_p99_ms, fault_homed_write_max_ms}'
done
