#!/usr/bin/env bash
# Shared by the scenarios. Each takes a new directory and a first port, and leaves the logs there.
# LUMEN names another launcher than the checkout's.
set -euo pipefail

directory=$(realpath -m "${1:?usage: $0 DIRECTORY [PORT]}")
port=${2:-7400}
checkout=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")
lumen=${LUMEN:-$checkout/bin/lumen}
export LUMEN_SEED=127.1.0.1:$port

# The fleet's operating point on 9 nodes: 400,000 records and 27,000 replica writes/s on each.
# shellcheck disable=SC2034
fleet_load=(--cluster-directory "$directory" --meters 1200000 --write-rate 81000)

cluster_options=() curl_options=() scheme=http

# Makes start_cluster create a cluster with credentials, which are kept in DIRECTORY.credentials.
use_tls() {
  local credentials=$directory.credentials
  "$lumen" credentials create --directory "$credentials" --host "$(seq -s, -f 127.1.0.%g 9)" >/dev/null
  sed 's/^/Authorization: Bearer /;q' "$credentials/read.token" >"$credentials/read.header"
  cluster_options=(--credentials "$credentials")
  curl_options=(--cacert "$credentials/ca.crt" --header "@$credentials/read.header")
  scheme=https
}

# Usage: start_cluster SIZE [PREFIX_COMMAND...]
start_cluster() {
  node_count=$1
  shift
  mkdir "$directory"
  trap stop_cluster EXIT
  "$@" "$lumen" cluster start --directory "$directory" --nodes "$node_count" --port "$port" \
    --host-per-node "${cluster_options[@]}" >/dev/null
}

stop_cluster() {
  jobs -pr | xargs -r kill || true
  "$lumen" cluster stop --directory "$directory" >/dev/null 2>&1
  rm -rf "$directory"/node-*/
  echo "load average: $(</proc/loadavg)"
}

get_pid() {
  grep -oP '"pid" *: *\K\d+' "$directory/cluster.json" | sed -n "$(($1 + 1))p"
}

# Usage: get_peak_resident_mib PID; fails once that process has exited.
get_peak_resident_mib() {
  awk '$1 == "VmHWM:" { mib = int($2 / 1024) } END { if (!mib) exit 1; print mib }' "/proc/$1/status"
}

kill_node() {
  local pid
  pid=$(get_pid "$1")
  kill -KILL "$pid"
  while [[ -e /proc/$pid/fd/0 ]]; do sleep 0.05; done
  sleep 0.5
}

# Usage: fetch_path INDEX PATH
fetch_path() {
  curl --silent --fail --noproxy '*' "${curl_options[@]}" "$scheme://127.1.0.$(($1 + 1)):$((port + 3 * $1 + 2))$2"
}

# Prints the sum of a metric over the nodes that answer.
sum_metric() {
  for ((index = 0; index < node_count; index++)); do fetch_path "$index" /metrics || true; done |
    awk -v name="$1" '$1 == name { sum += $2 } END { printf "%.0f\n", sum }'
}

# Usage: run_bench LABEL OPTION...; progress goes to DIRECTORY/LABEL.log.
run_bench() {
  local label=$1 report
  shift
  report=$("$lumen" bench --json "$@" 2>"$directory/$label.log")
  echo "$label $report"
}
