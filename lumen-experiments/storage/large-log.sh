#!/usr/bin/env bash
# Times the commits of three nodes with a large log beside fio with the same file and write sizes.
# See journal/measurements/storage-large-log.md.
#
# Usage: large-log.sh DIRECTORY [LOG_GIB]     Needs: fio, jq.
set -euo pipefail

directory=$(mktemp -d "${1:?usage: $0 DIRECTORY [LOG_GIB]}/large-log.XXXXXX")
log_gib=${2:-4}
trap 'rm -rf "$directory"' EXIT

# Usage: run_fio LABEL MIB_PER_JOB; 3 jobs each commit 1 MiB every 4.3 ms, as at 1 M writes/s.
run_fio() {
  fio --name=log --directory="$directory" --numjobs=3 --group_reporting --size="$2m" \
    --nrfiles=$(($2 / 128)) --file_service_type=sequential --io_size="${log_gib}g" --rw=write \
    --bs=1m --direct=1 --sync=dsync --rate=233m --runtime=25 --output-format=json |
    jq -r --arg name "$1" '.jobs[0].write | "fio \($name): MB/s=\(.bw_bytes / 1e6 | round)" +
      " mean_ms=\(.clat_ns.mean / 1e4 | round / 100)" +
      " p99_ms=\(.clat_ns.percentile["99.000000"] / 1e4 | round / 100)"'
}

run_fio "new blocks" $((log_gib << 10))
run_fio "overwrite" $((log_gib << 10))
run_fio "overwrite of 256 MiB" 256
rm "$directory"/log.*

# The log is about 2.2 times the records, which have 244 bytes each.
TMPDIR=$directory "$(dirname "$0")/../scripts/measure_one_machine" --lumen "${LUMEN:-$(dirname "$0")/../../bin/lumen}" \
  "heavy:1000000:--meters=$((log_gib * 2000000)):--warmup="{2,8}":--duration=12"
