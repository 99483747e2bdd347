#!/usr/bin/env bash
# Runs one machine's load, or merges histograms, from a kit that build-kit.sh made. See docs/internals/benchmarks.md.
#
# Usage: load.sh lumen|valkey|cassandra HOST [OPTION...]   Takes the load options of `lumen bench`.
#        load.sh report --interval START,END... FILE...
set -euo pipefail

kit_directory=$(dirname "$(realpath "$0")")
# Valkey's SET does not compare sequences, so no meter may have two different writes in flight.
workload_options=(--reorder-percent 0 --hot-percent 0)

# The clients precede Lumen on the class path, so that the Cassandra driver gets its own version of Netty.
# With Jedis's default buffer of 8 KiB, Valkey gets a pipeline in more parts, and syncs after each.
run_class() {
  exec "$("$kit_directory/lumen/bin/find-jdk")/bin/java" -Xms2g -Xmx8g -XX:+UseZGC -XX:+AlwaysPreTouch \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Djedis.bufferSize.output=131072 \
    -Djavax.net.ssl.trustStore="$kit_directory/credentials/trust.p12" -Djavax.net.ssl.trustStorePassword=public \
    -cp "$kit_directory/classes:$kit_directory/clients/*:$kit_directory/lumen/lib/*" \
    "io.lumen.experiments.peers.fleet.$1" "${@:2}"
}

case ${1:?The store is missing} in
  lumen)
    exec "$kit_directory/lumen/bin/lumen" bench --seed "$2:7400" --credentials "$kit_directory/credentials" \
      "${workload_options[@]}" "${@:3}"
    ;;
  report) run_class IntervalReport "${@:2}" ;;
  # With a batch size of 1, each record is timed by itself. The transports form their own batches.
  *) run_class PeerLoad "$@" "${workload_options[@]}" --batch-size 1 ;;
esac
