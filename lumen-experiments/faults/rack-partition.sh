#!/usr/bin/env bash
# Cuts rack-2 off for 5 minutes, during which 5% of the meters go silent, and times the convergence
# with no reads. It runs in a network namespace of its own, which ends with it.
# shellcheck source=/dev/null disable=SC2154
if [[ ${IS_ISOLATED:-} != true ]]; then
  IS_ISOLATED=true exec unshare --map-root-user --net "$0" "$@"
fi
source "$(dirname "$0")/common.sh"

ip link set lo up
start_cluster 9
run_bench load "${fleet_load[@]}" --read-rate 0 --warmup 20 --duration 420 \
  --silent-percent 5 --silent-after 60 --silent-spread 240 &
sleep 30
rack='{ 127.1.0.3, 127.1.0.6, 127.1.0.9 }'
nft -f - <<RULES
table ip partition {
  chain input {
    type filter hook input priority 0
    ip saddr $rack ip daddr != $rack drop
    ip saddr != $rack ip daddr $rack drop
  }
}
RULES
sleep 300
nft delete table ip partition
SECONDS=0
repair_bytes=$(sum_metric lumen_repair_bytes_total)
repair_records=$(sum_metric lumen_repair_records_total)
until "$lumen" verify >/dev/null 2>>"$directory/verify.log"; do
  echo "$SECONDS s: $(tail -n 1 "$directory/verify.log")"
  ((SECONDS < 600)) || exit 1
done
echo "equal after at most $SECONDS s; epoch $(($(sum_metric lumen_ring_epoch) / node_count))"
echo "repair bytes: $(($(sum_metric lumen_repair_bytes_total) - repair_bytes))"
echo "repair records: $(($(sum_metric lumen_repair_records_total) - repair_records))"
wait $!
