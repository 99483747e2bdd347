#!/usr/bin/env bash
# Bursts, overload and a pause of all nodes, on 3 nodes with TLS and default settings. The nodes are
# pinned to the three SERVER_CORES, by default all the same, so that one bench can exceed their capacity.
# DISK_MB_PER_S also caps the disks, which makes that capacity stable; put DIRECTORY on tmpfs for it.
#
# Usage: flow-control.sh DIRECTORY PORT [CASE...]     Needs: jq.
#   burst:CLIENTS           30% of the peak on average, each 15 s interval's writes within 2 s
#   open-loop:CLIENTS:N     N times the peak, from clients that never block
#   blocking:CLIENTS:N      N times the peak, from clients with default options
#   backpressure:CLIENTS    producers that only the client's backpressure slows down
#   pause:CLIENTS           30% of the peak, and all nodes paused for 2 s
# shellcheck source=/dev/null disable=SC2154,SC2016
source "$(dirname "$0")/common.sh"

read -ra server_cores <<<"${SERVER_CORES:-0 0 0}"
cases=("${@:3}")
((${#cases[@]} > 0)) || cases=(burst:{2,8,200} {open-loop,blocking}:8:{2,10} backpressure:{3,8} pause:200)
load=(--cluster-directory "$directory" --meters 1000000)

# Sets peak to the writes a second of a saturating run that keeps the queues short.
measure_peak() {
  peak=$("$lumen" bench --json "${load[@]}" --write-rate 0 --clients 2 --warmup 3 --duration 5 \
    2>"$directory/peak.log" | jq '.writes_per_second | floor')
}

# Usage: run_case BENCH_OPTION...; the load starts at start_second, so its first second is whole. The
# batch delay keeps the wake-ups of 200 clients from saturating the load machine.
run_case() {
  local report_file=$directory/$case.json resent_count client_mib=0 bench_pid
  resent_count=$(sum_metric lumen_resent_records_total)
  "$lumen" bench --json --timeline "${load[@]}" --clients "$client_count" --start-at "$start_second" \
    --batch-delay "$((1 + client_count / 10))ms" "$@" >"$report_file" 2>"$directory/$case.log" &
  bench_pid=$!
  while sleep 0.5 && sample=$(get_peak_resident_mib "$bench_pid" 2>/dev/null); do
    client_mib=$sample
  done
  wait "$bench_pid"
  resent_count=$(($(sum_metric lumen_resent_records_total) - resent_count))
  jq -c --arg case "$case" --argjson peak "$peak" --argjson resent_count "$resent_count" \
    --argjson client_mib "$client_mib" --argjson node_mib "$(get_peak_resident_mib "${pids[0]}")" \
    --argjson load_average "$(cut -d' ' -f1 /proc/loadavg)" \
    '{$case, $peak, acknowledged_writes, error_count, timeout_count, wrong_answer_count, $resent_count,
      min_client_share, max_client_share, third_replica_share, cores_per_node, client_cpu_seconds,
      $client_mib, $node_mib, $load_average,
      goodput_percent: [.timeline[].acknowledged_writes * 100 / $peak | round],
      write_p99_ms: [.timeline[].write_p99_ms | round]}' "$report_file"
}

pause_all_nodes() {
  while ((EPOCHSECONDS < start_second + 12)); do sleep 0.01; done
  kill -STOP "${pids[@]}"
  sleep 2
  kill -CONT "${pids[@]}"
}

if [[ -n ${DISK_MB_PER_S:-} ]]; then
  cc -O2 -shared -fPIC -o "$directory.so" "$checkout/lumen-experiments/overload/slow-disk.c"
  export LD_PRELOAD=$directory.so
fi
use_tls
start_cluster 3
pids=("$(get_pid 0)" "$(get_pid 1)" "$(get_pid 2)")
run_bench warm-up "${load[@]}" --write-rate 200000 --clients 8 --duration 15 >/dev/null
run_bench warm-up "${load[@]}" --write-rate 100000 --clients 200 --batch-delay 20ms --duration 15 >/dev/null
run_bench warm-up "${load[@]}" --write-rate 0 --window 0 --clients 2 --duration 5 >/dev/null
# Only now, because the JIT compiler would need minutes on one core.
for index in 0 1 2; do
  taskset --all-tasks --cpu-list --pid "${server_cores[index]}" "${pids[index]}" >/dev/null
  echo "${DISK_MB_PER_S:-0}" >"$directory/node-$index.disk"
done
taskset --cpu-list --pid "${CLIENT_CORES:-3-$(($(nproc --all) - 1))}" $$ >/dev/null

for case in "${cases[@]}"; do
  IFS=: read -r kind client_count factor <<<"$case"
  measure_peak
  start_second=$((EPOCHSECONDS + 8 + client_count / 10))
  case $kind in
    burst) run_case --write-rate $((peak * 3 / 10)) --burst 2 --duration 30 ;;
    open-loop) run_case --write-rate $((peak * factor)) --never-block --duration 12 ;;
    blocking) run_case --write-rate $((peak * factor)) --duration 12 ;;
    backpressure) run_case --write-rate 0 --window 0 --duration 12 ;;
    pause)
      pause_all_nodes &
      run_case --write-rate $((peak * 3 / 10)) --duration 22
      wait
      ;;
    *)
      echo "unknown case '$case'" >&2
      exit 2
      ;;
  esac
done
