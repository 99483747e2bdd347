#!/usr/bin/env bash
# The time until a peer's status shows each fault of node-2, and until it clears, on three nodes with
# TLS at the fleet's load per node. FAULTS selects the faults; those named all_* overload every node.
# FAULT=LIMIT replaces a default limit, as in FAULTS="disk=0.3 cpu=1". WRITE_RATE and BENCH_OPTIONS
# change the load. With HOLD_SECONDS, each fault lasts that long, and all changes of state are printed.
# Run it as root under "unshare --net", after bin/lumen has built. It needs cgroup v1, nft, tc and jq.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/common.sh"

faults=${FAULTS:-disk cpu network pauses large_packets tcp udp all_disks all_cpus all_links}
cgroup=/sys/fs/cgroup/cpu/lumen-problem-times-$$
subject=127.1.0.3

limit_disk() { echo "$2" >"$directory/$(get_pid "$1")"; }
drop_packets() { nft add rule ip faults input "$@" drop; }

# The kernel's smallest quota is 1 ms, so a limit below 2% lengthens the period.
limit_cpu() {
  local period_micros quota_micros
  read -r period_micros quota_micros < <(awk -v percent="$2" \
    'BEGIN { period = percent < 2 ? 100000 / percent : 50000; printf "%.0f %.0f\n", period, period * percent / 100 }')
  echo "$period_micros" >"$cgroup-$1/cpu.cfs_period_us"
  echo "$quota_micros" >"$cgroup-$1/cpu.cfs_quota_us"
}

# Usage: limit_link INDEX MB_PER_S; it limits each direction.
limit_link() {
  local field class_number=$((2 * $1))
  for field in dst src; do
    class_number=$((class_number + 1))
    tc class add dev lo parent 1: classid "1:$class_number" htb rate "$2mbps" quantum 1500
    tc qdisc add dev lo parent "1:$class_number" bfifo limit 256k
    tc filter add dev lo parent 1: protocol ip prio $((2 - class_number % 2)) \
      u32 match ip $field "127.1.0.$(($1 + 1))" flowid "1:$class_number"
  done
}

# Disk and link limits are in MB/s, of the 6.5 that the load needs; CPU limits in percent of a core.
start_fault() {
  local kind limit
  IFS="=" read -r kind limit <<<"$1"
  tc qdisc add dev lo root handle 1: htb
  case $kind in
    disk) limit_disk 2 "${limit:-4}" ;;
    cpu) limit_cpu 2 "${limit:-2}" ;;
    network) limit_link 2 "${limit:-4}" ;;
    large_packets) for field in saddr daddr; do drop_packets ip $field $subject meta length gt 1500; done ;;
    tcp) for field in sport dport; do drop_packets tcp $field "$port-$((port + 6))" ip saddr $subject; done ;;
    udp) for field in saddr daddr; do drop_packets ip $field $subject meta l4proto udp; done ;;
    all_disks) for index in 0 1 2; do limit_disk $index "${limit:-4}.$((4 - 2 * index))"; done ;;
    all_cpus) for index in 0 1 2; do limit_cpu $index "${limit:-2}"; done ;;
    all_links) for index in 0 1 2; do limit_link $index "${limit:-4}.$((4 - 2 * index))"; done ;;
  esac
}

end_faults() {
  tc qdisc delete dev lo root
  nft flush chain ip faults input
  for index in 0 1 2; do
    rm -f "$directory/$(get_pid $index)"
    echo -1 >"$cgroup-$index/cpu.cfs_quota_us"
  done
}

list_problems() { fetch_path 0 /v1/status | grep -oP '"code":"\K\w+' | paste -sd, || true; }

count_copies() { fetch_path "$1" /metrics | awk '$1 == "lumen_replica_writes_total" { printf "%.0f", $2 }'; }

wait_during_fault() {
  if [[ $1 == pauses ]]; then
    kill -STOP "$(get_pid 2)" && sleep 2 && kill -CONT "$(get_pid 2)" && sleep 8
  else
    sleep 0.5
  fi
}

measure_fault() {
  local problems="" report_seconds readiness=ready peer_count subject_count
  peer_count=$(count_copies 0) subject_count=$(count_copies 2)
  start_fault "$1"
  SECONDS=0
  while [[ -z $problems ]] && ((SECONDS < ${FAULT_SECONDS:-90})); do
    wait_during_fault "$1"
    problems=$(list_problems)
  done
  report_seconds=$SECONDS
  fetch_path 2 /health/ready >/dev/null || readiness="not ready"
  end_faults
  SECONDS=0
  while [[ -n $(list_problems) ]] && ((SECONDS < 120)); do sleep 0.5; done
  peer_count=$(($(count_copies 0) - peer_count)) subject_count=$(($(count_copies 2) - subject_count))
  echo "$1: ${problems:-no problem} after $report_seconds s, $readiness, clear $SECONDS s after its end" \
    "(missed copies: $((peer_count - subject_count)))"
  sleep 15
}

list_impaired_nodes() {
  fetch_path 0 /v1/status | jq -r '[.nodes[] | select(.state == "SLOW" or .state == "DOWN")
    | [.name, .state, .problems[]?.code] | join(" ")] | join(", ") | sub("^$"; "none")' || echo "no status"
}

hold_fault() {
  local states previous_states=none peer_count subject_count
  peer_count=$(count_copies 0) subject_count=$(count_copies 2)
  start_fault "$1"
  SECONDS=0
  printf '%s:' "$1"
  while ((SECONDS < HOLD_SECONDS)); do
    wait_during_fault "$1"
    states=$(list_impaired_nodes)
    [[ $states == "$previous_states" ]] || printf ' %s at %d s;' "$states" $SECONDS
    previous_states=$states
  done
  end_faults
  echo " node-2 received $((100 * ($(count_copies 2) - subject_count) / ($(count_copies 0) - peer_count)))%"
  sleep 25
}

release_resources() {
  jobs -pr | xargs -r kill
  stop_cluster
  rmdir "$cgroup"-*
}

[[ $(ip -o link show up) == "" ]] || { echo "run this script under: unshare --net" >&2 && exit 2; }
ip link set lo mtu 9000 up
nft 'add table ip faults; add chain ip faults input { type filter hook input priority 0; }'
cc -shared -fPIC -o "$directory.so" "$(dirname "$0")/disk-bandwidth.c"
use_tls
curl_options+=(--max-time 5)
start_cluster 3 env "LD_PRELOAD=$directory.so" "DISK_BANDWIDTH_DIRECTORY=$directory"
trap release_resources EXIT
for index in 0 1 2; do
  mkdir "$cgroup-$index"
  get_pid $index >"$cgroup-$index/cgroup.procs"
done
read -ra bench_options <<<"${BENCH_OPTIONS:-}"
"$lumen" bench --credentials "$directory.credentials" --meters 400000 --write-rate "${WRITE_RATE:-27000}" \
  --duration 3600 "${bench_options[@]}" >"$directory/load.log" 2>&1 &
sleep 30
for fault in $faults; do
  if [[ -v HOLD_SECONDS ]]; then hold_fault "$fault"; else measure_fault "$fault"; fi
done
