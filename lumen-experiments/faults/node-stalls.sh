#!/usr/bin/env bash
# Latency for one node's keys while it is healthy, paused or killed, and while its fsync takes
# 500 ms or hangs. Further arguments after the port select some of the cases.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/common.sh"

# Usage: measure_fsync_delay LABEL INDEX DELAY_MILLIS SECONDS
measure_fsync_delay() {
  local start=$((EPOCHSECONDS + 15)) control_file
  control_file=$directory/$(get_pid "$2")
  run_bench "$1" "${fleet_load[@]}" --warmup 8 --duration $(($4 + 12)) \
    --fault-window "node-$2,$start,$((start + $4))" &
  while ((EPOCHSECONDS < start)); do sleep 0.01; done
  echo "$3" >"$control_file"
  sleep "$4"
  rm "$control_file"
  wait $!
}

library=$directory.so
cc -shared -fPIC -o "$library" "$checkout/lumen-tests/src/test/resources/fsync-fault.c"
start_cluster 9 env LD_PRELOAD="$library" FSYNC_FAULT_DIRECTORY="$directory"
rm "$library"
run_bench warm-up "${fleet_load[@]}" --duration 30 >/dev/null
cases=("${@:3}")
((${#cases[@]} > 0)) || cases=(healthy slow-fsync hung-fsync pause pause-resp kill)
rotating=("${fleet_load[@]}" --warmup 10 --duration 30)
for case in "${cases[@]}"; do
  case $case in
    healthy) measure_fsync_delay "$case" 3 0 15 ;;
    slow-fsync) measure_fsync_delay "$case" 4 500 15 ;;
    hung-fsync) measure_fsync_delay "$case" 5 3600000 45 ;;
    pause | kill) run_bench "$case" "${rotating[@]}" --fault "$case" ;;
    pause-resp) run_bench "$case" "${rotating[@]}" --fault pause --protocol resp_seed ;;
  esac
done
grep -h 'node-5 .* is \(BUSY\|DOWN\|ALIVE\)' "$directory/node-0.log" || true
