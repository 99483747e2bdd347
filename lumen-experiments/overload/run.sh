#!/usr/bin/env bash
# Slow disks, repair and restarts on 3 nodes with TLS and default settings, at the fleet's load per
# node: 400,000 meters and 27,000 writes/s, which is 6.6 MB/s. Put DIRECTORY on tmpfs, so that only
# slow-disk.c limits the disks.
#
# Usage: run.sh DIRECTORY PORT SCENARIO [VALUE [BENCH_OPTION...]]     Needs: cc, jq.
#   overload MB_PER_S         every disk is capped from second 6 to second 36
#   cpu-quota PERCENT         each node gets PERCENT of a CPU from second 45 to 80; needs root, cgroup v1
#   slow-home MB_PER_S        one disk is capped from second 6, and another node dies at second 51
#   rolling-restart MB_PER_S  on capped disks, each node restarts once the previous one is ready
#   silent-keys SECONDS       as many keys again are silent, on disks of 11 MB/s
#   repair-cost COUNT         a node that has missed COUNT of 200,000 silent keys is needed, at 4 MB/s
#   idle-repair COUNT         the rate at which an idle node gets COUNT records that it has missed
#   restart-all CPU           all nodes are killed, and start at second 20 on one CPU each, from CPU on
#   restart-one CPU           the same for one node
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/../faults/common.sh"

scenario=${3:?the third argument must be a scenario}
value=${4:?the fourth argument must be the value of the scenario}
meter_count=400000
bench_options=("${@:5}")

# Usage: limit_disks MB_PER_S INDEX...; a rate of 0 removes the limit.
limit_disks() {
  local index
  for index in "${@:2}"; do echo "$1" >"$directory/node-$index.disk"; done
}

# Usage: limit_cpus_until_second PERCENT SECOND
limit_cpus_until_second() {
  local index parent cgroup
  parent=/sys/fs/cgroup/cpu$(sed -nE 's/^[0-9]+:cpu(,cpuacct)?://p' /proc/self/cgroup)
  for index in 0 1 2; do
    cgroup=$parent/lumen-$$-$index
    mkdir "$cgroup"
    # Otherwise the threads of many clients leave a node less than its quota.
    echo 262144 >"$cgroup/cpu.shares"
    echo 20000 >"$cgroup/cpu.cfs_period_us"
    echo $((200 * $1)) >"$cgroup/cpu.cfs_quota_us"
    get_pid "$index" >"$cgroup/cgroup.procs"
  done
  wait_until_second "$2"
  for index in 0 1 2; do
    get_pid "$index" >"$parent/cgroup.procs"
    rmdir "$parent/lumen-$$-$index"
  done
}

# Usage: write_silent_keys COUNT
write_silent_keys() {
  run_bench silent --cluster-directory "$directory" --first-meter 400000 --meters "$1" \
    --write-rate $(($1 / 8)) --duration 8 --jitter 0 --read-rate 0 --silent-percent 0 \
    --duplicate-percent 0 --reorder-percent 0 --hot-percent 0 >/dev/null
}

# Usage: miss_silent_keys STORED_COUNT MISSED_COUNT
# The pause of node-2 outlasts the client that could queue its copies.
miss_silent_keys() {
  write_silent_keys "$1"
  kill -STOP "$(get_pid 2)"
  write_silent_keys "$2"
  kill -CONT "$(get_pid 2)"
}

# Usage: start_load SECONDS; it prints its report when it ends.
start_load() {
  start_second=$((EPOCHSECONDS + 12))
  "$lumen" bench --json --timeline --cluster-directory "$directory" --meters "$meter_count" \
    --write-rate "${WRITE_RATE:-27000}" --clients "${CLIENT_COUNT:-8}" --start-at "$start_second" \
    --duration "$1" "${bench_options[@]}" 2>"$directory/load.log" |
    jq -c '{acknowledged_writes, error_count, timeout_count, wrong_answer_count, write_p99_ms, read_p99_ms,
      errors: [.timeline[].error_count],
      goodput: [.timeline[].acknowledged_writes], p99_by_second: [.timeline[].write_p99_ms | round]}' &
  load_pid=$!
}

wait_until_second() {
  while ((EPOCHSECONDS < start_second + $1)); do sleep 0.02; done
}

# Usage: start_node INDEX [PREFIX_COMMAND...]; it repeats the command line of the node's first start.
start_node() {
  local arguments
  mapfile -d '' arguments <"$directory/node-$1.arguments"
  "${@:2}" "${arguments[@]}" >>"$directory/node-$1.log" 2>&1 &
}

# Usage: restart_on_one_cpu INDEX...
restart_on_one_cpu() {
  local index
  for index in 0 1 2; do
    taskset --all-tasks --cpu-list --pid $((value + index)) "$(get_pid "$index")" >/dev/null
  done
  start_load 50
  wait_until_second 15
  for index in "$@"; do kill -KILL "$(get_pid "$index")"; done
  wait_until_second 20
  for index in "$@"; do start_node "$index" taskset --cpu-list $((value + index)); done
}

measure_repair_rate() {
  local end_second=$((EPOCHSECONDS + 45)) record_bytes=244
  while ((EPOCHSECONDS < end_second)); do
    echo "$(fetch_path 2 /metrics | grep '^lumen_log_applied_bytes_total') $EPOCHREALTIME"
    sleep 0.05
  done | awk -v size="$record_bytes" '
    NR == 1 { first = $2 }
    $2 == first { start = $3 }
    $2 > last { last = $2; end = $3 }
    END { printf "%d records, %d per second\n", (last - first) / size, (last - first) / size / (end - start) }'
}

cc -O2 -shared -fPIC -o "$directory.so" "$(dirname "$0")/slow-disk.c"
export LD_PRELOAD=$directory.so
use_tls
start_cluster 3
for index in 0 1 2; do cp "/proc/$(get_pid "$index")/cmdline" "$directory/node-$index.arguments"; done

case $scenario in
  overload)
    start_load 50
    wait_until_second 6
    limit_disks "$value" 0 1 2
    wait_until_second 36
    limit_disks 0 0 1 2
    ;;
  cpu-quota)
    start_load 85
    wait_until_second 45
    limit_cpus_until_second "$value" 80
    ;;
  slow-home)
    start_load 80
    wait_until_second 6
    limit_disks "$value" 2
    wait_until_second 51
    kill_node 0
    ;;
  rolling-restart)
    limit_disks "$value" 0 1 2
    start_load 130
    wait_until_second 15
    for index in 0 1 2; do
      pid=$(get_pid "$index")
      kill "$pid"
      while [[ -e /proc/$pid/fd/0 ]]; do sleep 0.05; done
      start_node "$index"
      until fetch_path "$index" /health/ready >/dev/null; do sleep 0.2; done
      echo "node-$index is ready at second $((EPOCHSECONDS - start_second))"
    done
    ;;
  silent-keys)
    write_silent_keys 400000
    limit_disks 11 0 1 2
    start_load "$value"
    ;;
  repair-cost)
    miss_silent_keys 200000 "$value"
    meter_count=200000
    limit_disks 4 2
    start_load 90
    wait_until_second 1
    kill_node 0
    ;;
  idle-repair)
    miss_silent_keys 400000 "$value"
    sleep 3
    measure_repair_rate
    exit
    ;;
  restart-all) restart_on_one_cpu 0 1 2 ;;
  restart-one) restart_on_one_cpu 0 ;;
  *)
    echo "unknown scenario '$scenario'" >&2
    exit 2
    ;;
esac
wait "$load_pid"
for metric in repair_records log_written_bytes log_applied_bytes log_copied_bytes; do
  echo "$metric $(sum_metric "lumen_${metric}_total")"
done
