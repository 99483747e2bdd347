#!/usr/bin/env bash
# Runs the open-loop load of `lumen bench` on a new Valkey Cluster of three loopback hosts, from a kit
# that build-kit.sh made. Prints the load's report, and the servers' cores in the measured interval.
#
# Usage: [WARMUP_SECONDS=120] [DURATION_SECONDS=60] measure-valkey-locally.sh KIT_DIRECTORY [LOAD_OPTION...]
# The data is under TMPDIR. Needs root, for a private network namespace.
set -euo pipefail

[[ -n ${VALKEY_NAMESPACE:-} ]] || VALKEY_NAMESPACE=1 exec unshare --net "$0" "$@"
ip link set lo up
# Without an address outside 127.0.0.0/8, getent resolves no IPv4 host.
ip address add 192.0.2.1/32 dev lo

kit_directory=${1:?the first argument must be the directory of build-kit.sh}
warmup_seconds=${WARMUP_SECONDS:-120}
duration_seconds=${DURATION_SECONDS:-60}
hosts=(127.0.0.{1,2,3})
directory=$(mktemp -d)

# Runs an action of server.sh for all hosts at once. In the arguments, {} is the host index.
run_on_hosts() {
  seq 0 2 | xargs -P 3 -I {} "$kit_directory/server.sh" "$1" "$directory/{}" "${@:2}"
}
trap 'run_on_hosts stop; rm -rf "$directory"' EXIT

run_on_hosts start valkey {} "${hosts[@]}"
# The delay covers the replicas' first synchronization and the start of the client.
sleep 4
start_time=$((EPOCHSECONDS + 5))
measure_time=$((start_time + warmup_seconds))
run_on_hosts measure $measure_time $((measure_time + duration_seconds)) >"$directory/cores" &
"$kit_directory/load.sh" valkey "${hosts[0]}" --start-at $start_time --warmup "$warmup_seconds" \
  --duration "$duration_seconds" --histogram "$directory/load.hlog" "${@:2}"
wait
awk -F '[= ]' '{ cores += $2 } END { print "server_cores=" cores }' "$directory/cores"
