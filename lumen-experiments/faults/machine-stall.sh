#!/usr/bin/env bash
# Latency while one of three machines is paused for 2 s, twice, and then killed. Each machine is a
# network namespace, with a round trip of 2 ms to the others and to the load generator. Needs root.
#
# Usage: [NODES_PER_MACHINE=1] [WARMUP_SECONDS=25] [LUMEN=LAUNCHER] machine-stall.sh BENCH_OPTION...
# Prints each second's p99, with the faults. The logs are kept in a new directory under TMPDIR.
set -euo pipefail

[[ -n ${STALL_NAMESPACE:-} ]] || STALL_NAMESPACE=1 exec unshare --net --mount --pid --fork --mount-proc "$0" "$@"

script_directory=$(dirname "$(realpath "$0")")
lumen=${LUMEN:-$script_directory/../../bin/lumen}
nodes_per_machine=${NODES_PER_MACHINE:-1}
warmup_seconds=${WARMUP_SECONDS:-25}
directory=$(mktemp -d)
export LUMEN_CREDENTIALS=$directory/credentials
load_machine=4

run_on_machine() { ip netns exec "machine$1" "${@:2}"; }

# Usage: signal_machine SECOND SIGNAL
signal_machine() {
  sleep "$(bc <<<"$start_seconds + $warmup_seconds + $1 + 0.1 - $EPOCHREALTIME")"
  ip netns pids machine3 | xargs kill "-$2"
  echo "$EPOCHSECONDS $2" >>"$directory/faults"
}

ip link set lo up
cc -O2 -pthread -o "$directory/packet-delay" "$script_directory/packet-delay.c"
nice -n -10 "$directory/packet-delay" 1000 "$load_machine" &
"$lumen" credentials create --directory "$LUMEN_CREDENTIALS" --host "$(seq -s, -f 10.9.0.%g 3)" >/dev/null
mount --mkdir -t tmpfs tmpfs /run/netns
for machine in $(seq "$load_machine"); do
  ip netns add "machine$machine"
  ip link set "delay$machine" netns "machine$machine" mtu 60000 txqueuelen 4096 up
  ip -n "machine$machine" link set lo up
  ip -n "machine$machine" address add "10.9.0.$machine/24" dev "delay$machine"
done

start_pids=()
for machine in 1 2 3; do
  run_on_machine "$machine" "$lumen" cluster start --directory "$directory/machine$machine" \
    --nodes "$nodes_per_machine" --first-index $(((machine - 1) * nodes_per_machine)) \
    --total-nodes $((3 * nodes_per_machine)) --rack "rack-$machine" --host "10.9.0.$machine" \
    --seeds 10.9.0.1:7400 >/dev/null &
  start_pids+=($!)
done
wait "${start_pids[@]}"

start_seconds=$((EPOCHSECONDS + 3))
run_on_machine "$load_machine" "$lumen" bench --seed 10.9.0.1:7400 --start-at "$start_seconds" \
  --warmup "$warmup_seconds" --duration 26 --timeline "$@" >"$directory/report" 2>"$directory/progress" &
bench_pid=$!
signal_machine 4 STOP
signal_machine 6 CONT
signal_machine 12 STOP
signal_machine 14 CONT
signal_machine 21 KILL
wait "$bench_pid"
awk -v start=$((start_seconds + warmup_seconds)) \
  'NR == FNR { faults[$1] = $2; next } $1 !~ /^[0-9]+$/ || $1 >= start { print $0, faults[$1] }' \
  "$directory/faults" "$directory/report"
