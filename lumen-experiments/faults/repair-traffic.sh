#!/usr/bin/env bash
# Repair traffic under the fleet's load with no fault, and then for a quiet node that has missed
# 0.1% of its records.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/common.sh"

start_cluster 9
run_bench no-fault "${fleet_load[@]}" --warmup 30 --duration 60
kill_node 4
run_bench missed --meters 1200 --write-rate 1200 --duration 1 --read-rate 0 \
  --duplicate-percent 0 --reorder-percent 0 >/dev/null
repair_bytes=$(sum_metric lumen_repair_bytes_total)
repair_records=$(sum_metric lumen_repair_records_total)
"$lumen" cluster start --directory "$directory" >/dev/null 2>&1
echo "repair bytes, all nodes: $(($(sum_metric lumen_repair_bytes_total) - repair_bytes))"
echo "repair records: $(($(sum_metric lumen_repair_records_total) - repair_records))"
fetch_path 4 /metrics | grep -E '^lumen_record(s|_bytes) '
"$lumen" verify
