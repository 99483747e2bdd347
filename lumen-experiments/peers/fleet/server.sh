#!/usr/bin/env bash
# Controls one machine's server processes, from a kit that build-kit.sh made. See docs/internals/benchmarks.md.
#
# Usage: server.sh start DIRECTORY lumen|valkey|cassandra HOST_INDEX HOST...
#        server.sh measure DIRECTORY START END   Prints the cores used between two Unix times.
#        server.sh pause DIRECTORY START         Stops the processes for 2 s from a Unix time.
#        server.sh stop DIRECTORY                Kills the processes, and keeps their data.
# The host count must be a multiple of 3. Start all hosts at the same time.
# The peers accept unauthenticated clients, so use a private network.
# SERVER_OPTIONS adds valkey-server options, or lines of cassandra.yaml.
# VALKEY_PROCESS_COUNT is 1 (a primary or a replica) or 3 (a primary and two replicas).
# CASSANDRA_GC_OPTIONS replaces the garbage collector's options.
set -euo pipefail

kit_directory=$(dirname "$(realpath "$0")")
credentials=$kit_directory/credentials
action=${1:?The action is missing}
directory=$(realpath -m "${2:?DIRECTORY is missing}")

# Each server leads a process group, which includes the children that it forks.
start_process() {
  setsid "$@" >>"$directory/log" 2>&1 </dev/null &
  echo $! >>"$directory/pids"
}

signal_processes() {
  local pid
  while read -r pid; do kill "-$1" -- "-$pid"; done <"$directory/pids"
}

wait_until() {
  until "$@" >/dev/null 2>&1; do
    if ((SECONDS > 180)); then
      echo "Timed out after $SECONDS s: $*" >&2
      exit 1
    fi
    sleep 0.5
  done
}

sleep_until() {
  sleep "$(awk "BEGIN { print $1 - $EPOCHREALTIME }")"
}

resolve_host() {
  getent ahostsv4 "${hosts[$1]}" | awk 'NR == 1 { print $1 }'
}

start_lumen() {
  start_process "$kit_directory/lumen/bin/lumen" node --name "n$host_index" --rack "r$((host_index % 3))" \
    --data-directory "$directory/data" --host "${hosts[host_index]}" --bind "$address" \
    --credentials "$credentials" --seeds "${hosts[0]}:7400,${hosts[1]}:7400,${hosts[2]}:7400"
}

# Arguments: the host index, the port, then the command.
call_valkey() {
  "$kit_directory/valkey/bin/valkey-cli" -e --tls --cacert "$credentials/peer.crt" -h "${hosts[$1]}" -p "${@:2}"
}

# Three consecutive hosts hold a shard on each port, and the n-th of them is the n-th port's primary.
# Replication has no TLS, with which a replica on a slow disk falls behind (journal/measurements/peers.md).
start_valkey() {
  local process_count=${VALKEY_PROCESS_COUNT:-1} slot_count=16384 index port primary_index shard_index
  local shard_count=$((${#hosts[@]} * process_count / 3)) group_index=$((host_index / 3))
  for ((index = 0; index < process_count; index++)); do
    port=$((12100 + index)) primary_index=$((3 * group_index + index))
    shard_index=$((group_index * process_count + index))
    mkdir "$directory/$port"
    # shellcheck disable=SC2086 # SERVER_OPTIONS holds several words.
    JE_MALLOC_CONF=thp:always start_process "$kit_directory/valkey/bin/valkey-server" \
      "$kit_directory/valkey.conf" --dir "$directory/$port" --bind "$address" --bind-source-addr "$address" \
      --protected-mode no --cluster-enabled yes --cluster-port $((port + 100)) --port $((port + 200)) --tls-port "$port" \
      --cluster-allow-replica-migration no \
      --tls-cert-file "$credentials/peer.crt" --tls-key-file "$credentials/peer.key" \
      --tls-ca-cert-file "$credentials/peer.crt" --tls-auth-clients no --tls-replication no \
      --tls-cluster yes --tls-ciphersuites TLS_AES_128_GCM_SHA256 ${SERVER_OPTIONS:-}
    wait_until call_valkey 0 "$port" ping
    wait_until call_valkey "$primary_index" "$port" ping
    wait_until call_valkey "$host_index" "$port" cluster meet "$(resolve_host 0)" 12100 12200
    if ((host_index == primary_index)); then
      # Rounds up, as `lumen bench --share-by-partition` does.
      call_valkey "$host_index" "$port" cluster addslotsrange \
        $(((shard_index * slot_count + shard_count - 1) / shard_count)) \
        $((((shard_index + 1) * slot_count - 1) / shard_count))
    else
      call_valkey "$host_index" "$port" cluster meet "$(resolve_host "$primary_index")" "$port" $((port + 100))
      wait_until call_valkey "$host_index" "$port" cluster replicate \
        "$(call_valkey "$primary_index" "$port" cluster myid)"
    fi >/dev/null
  done
}

start_cassandra() {
  local stores="keystore: $credentials/peer.p12, keystore_password: public, store_type: PKCS12,"
  stores+=" truststore: $credentials/trust.p12, truststore_password: public"
  local quarter_token_step=$((2 ** 62 / ${#hosts[@]}))
  mkdir -p "$directory/triggers"
  cat "$kit_directory/cassandra.yaml" - >"$directory/cassandra.yaml" <<YAML
listen_address: $address
rpc_address: $address
initial_token: $(((4 * host_index - 2 * ${#hosts[@]} + 2) * quarter_token_step))
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters: [{seeds: "${hosts[0]}:12000,${hosts[1]}:12000,${hosts[2]}:12000"}]
server_encryption_options: {internode_encryption: all, $stores}
client_encryption_options: {enabled: true, $stores}
${SERVER_OPTIONS:-}
YAML
  # shellcheck disable=SC2086 # CASSANDRA_GC_OPTIONS holds several words.
  LD_PRELOAD=libjemalloc.so.2 start_process "${JAVA_17_HOME:-/usr/lib/jvm/java-17-openjdk-amd64}/bin/java" \
    -Xms4g -Xmx4g ${CASSANDRA_GC_OPTIONS:--XX:+UseParallelGC -Xmn2g} -XX:+UseTransparentHugePages \
    -XX:+AlwaysPreTouch -XX:+PerfDisableSharedMem -Xlog:gc:"$directory/gc.log" \
    --add-opens=java.base/{java.{io,lang,lang.reflect,nio,util,util.concurrent,util.concurrent.atomic},sun.nio.ch,jdk.internal.{misc,ref}}=ALL-UNNAMED \
    --add-opens={java.rmi/sun.rmi.{registry,server},jdk.management/com.sun.management.internal}=ALL-UNNAMED \
    -javaagent:"$(ls "$kit_directory"/cassandra/jamm-*.jar)" -Djava.net.preferIPv4Stack=true \
    -Dcassandra-foreground=true -Dcassandra.storagedir="$directory" \
    -Dlogback.configurationFile="$kit_directory/logback.xml" \
    -cp "$directory:$kit_directory/cassandra/*" org.apache.cassandra.service.CassandraDaemon
  wait_until grep -q 'Startup complete' "$directory/log"
}

# Prints the clock ticks of the servers with their children, then the machine's busy and steal ticks.
read_ticks() {
  local pid
  for pid in $(pgrep -g "$(paste -sd, "$directory/pids")"); do cat "/proc/$pid/stat"; done |
    awk '{ ticks += $14 + $15 + $16 + $17 } END { printf "%d ", ticks }'
  awk 'NR == 1 { print $2 + $3 + $4 + $7 + $8, $9 }' /proc/stat
}

measure_cpu() {
  local start_ticks
  sleep_until "$1"
  start_ticks=$(read_ticks)
  sleep_until "$2"
  awk -v ticks=$((($2 - $1) * $(getconf CLK_TCK))) '{
    printf "server_cores=%.3f machine_cores=%.3f steal_cores=%.3f\n",
      ($4 - $1) / ticks, ($5 - $2) / ticks, ($6 - $3) / ticks
  }' <<<"$start_ticks $(read_ticks)"
}

case $action in
  start)
    host_index=$4 hosts=("${@:5}")
    address=$(resolve_host "$host_index")
    mkdir -p "$directory"
    : >"$directory/pids"
    "start_$3"
    ;;
  measure) measure_cpu "$3" "$4" ;;
  pause)
    sleep_until "$3"
    signal_processes STOP
    sleep 2
    signal_processes CONT
    ;;
  stop)
    signal_processes KILL
    rm "$directory/pids"
    ;;
  *)
    echo "action must be start, measure, pause or stop, but is '$action'" >&2
    exit 2
    ;;
esac
