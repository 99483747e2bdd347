#!/usr/bin/env bash
# Three nodes share the core named by SERVER_CORE, so that one bench can offer twice what they
# sustain. Then: twice that load with retries, half of it, and half of it beside one hot key.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/common.sh"

start_cluster 3
load=(--cluster-directory "$directory" --meters 1000000 --threads 4)
# Both ranges of keys, so that the excess load overwrites records as the peak does.
run_bench warm-up "${load[@]:0:2}" --meters 2000000 --threads 4 --write-rate 200000 --duration 40 >/dev/null
# Only now, because the JIT compilers of three JVMs would need minutes on one core.
for index in 0 1 2; do
  taskset --all-tasks --cpu-list --pid "${SERVER_CORE:-0}" "$(get_pid "$index")" >/dev/null
done
# The load generators stay off that core.
taskset --cpu-list --pid "${CLIENT_CORES:-1-$(($(nproc --all) - 1))}" $$ >/dev/null
report=$(run_bench peak "${load[@]}" --write-rate 0 --window 4096 --warmup 10 --duration 15)
echo "$report"
peak=$(grep -oP '"writes_per_second":\K\d+' <<<"$report")

# The base load goes on throughout; a second process adds the rest for 20 s, on other keys.
run_bench base "${load[@]}" --write-rate $((peak / 2)) --warmup 5 --duration 50 --retries 3 &
sleep 15
run_bench excess "${load[@]}" --first-meter 1000000 --write-rate $((peak * 3 / 2)) --duration 20 --retries 3
wait $!
cat "$directory/base.log"
# The seconds of the base load that coincide with the excess load; its process takes 1 s to start.
{ sed -n 16,35p "$directory/base.log"; head -n 20 "$directory/excess.log"; } | tr -d , |
  awk -v peak="$peak" '{ sum += $3 } END { printf "goodput %d writes/s, %d%% of the peak\n", sum / 20, sum * 5 / peak }'

run_bench alone "${load[@]}" --write-rate $((peak / 4)) --warmup 5 --duration 15
run_bench hot-key --meters 1 --first-meter 2000000 --write-rate $((peak / 8)) --read-rate $((peak / 8)) --duration 22 &
run_bench beside-hot-key "${load[@]}" --write-rate $((peak / 4)) --warmup 5 --duration 15
wait $!
