#!/usr/bin/env bash
# Installs a peer, starts three nodes on loopback, runs the standard load, prints one line of
# results, and removes the nodes and their data (under TMPDIR). See journal/measurements/peers.md.
#
# Usage: run.sh valkey|valkey-checked|cassandra [DRIVER_OPTION...]
# Needs: Linux, Maven, a JDK 17 at JAVA_17_HOME, and micromamba for Valkey.
# CREDENTIALS, a directory from `lumen credentials create`, turns on TLS for Valkey's clients and replicas.
# SERVER_OPTIONS adds valkey-server options, or lines of cassandra.yaml.
set -euo pipefail

peer=${1:-}
if [[ ! $peer =~ ^(valkey|valkey-checked|cassandra)$ ]]; then
  echo "peer must be valkey, valkey-checked or cassandra, but is '$peer'" >&2
  exit 2
fi
shift
source_directory=$(dirname "$(realpath "$0")")
target_directory=$source_directory/target
export JAVA_HOME=${JAVA_17_HOME:-/usr/lib/jvm/java-17-openjdk-amd64}
data_directory=$(mktemp -d)
server_pids=()
driver_options=()
java_options=()

# With job control, each server leads a process group, which includes the children that it forks.
set -m
stop_servers() {
  for pid in "${server_pids[@]}"; do
    kill -KILL -- "-$pid" || true
    wait "$pid" || true
  done 2>/dev/null
  rm -rf "$data_directory"
}
trap stop_servers EXIT

# Arguments: the node index, then the command.
start_server() {
  "${@:2}" >"$data_directory/$1/log" 2>&1 </dev/null &
  server_pids+=($!)
}

# Arguments: the node index, and the text that its log contains once it is ready.
wait_for_server() {
  until grep -qs "$2" "$data_directory/$1/log"; do
    if ((SECONDS > 600)) || [[ ! -d /proc/${server_pids[$1]} ]]; then
      tail -n 20 "$data_directory/$1/log" >&2
      echo "Server did not start: node_index=$1" >&2
      exit 1
    fi
    sleep 0.2
  done
}

start_valkey() {
  local server=$target_directory/valkey/bin/valkey-server replica_options=() port_options=(--port) index
  [[ -x $server ]] ||
    micromamba create -y -q -p "$target_directory/valkey" -c conda-forge valkey-server=9.1.0
  export JE_MALLOC_CONF=thp:always # Transparent huge pages for the heap.
  if [[ -n ${CREDENTIALS:-} ]]; then
    port_options=(--tls-cert-file "$CREDENTIALS/node.crt" --tls-key-file "$CREDENTIALS/node.key"
      --tls-ca-cert-file "$CREDENTIALS/ca.crt" --tls-auth-clients no --tls-replication yes
      --tls-ciphersuites TLS_AES_128_GCM_SHA256 --port 0 --tls-port)
    "$JAVA_HOME/bin/keytool" -importcert -noprompt -file "$CREDENTIALS/ca.crt" \
      -keystore "$data_directory/trust.p12" -storepass public >&2
    java_options=(-Djavax.net.ssl.trustStore="$data_directory/trust.p12" -Djavax.net.ssl.trustStorePassword=public)
  fi
  for index in 0 1 2; do
    # shellcheck disable=SC2086 # SERVER_OPTIONS holds several words.
    start_server $index "$server" "$source_directory/valkey.conf" "${port_options[@]}" $((12100 + index)) \
      --dir "$data_directory/$index" "${replica_options[@]}" ${SERVER_OPTIONS:-}
    replica_options=(--replicaof 127.0.0.1 12100)
  done
  wait_for_server 1 'sync: Finished with success'
  wait_for_server 2 'sync: Finished with success'
}

start_cassandra() {
  local library=$target_directory/cassandra index directory
  driver_options=(--batch-size 1000 --workers 16 --warmup 60)
  mvn -q -B -f "$source_directory/cassandra/pom.xml" dependency:copy-dependencies \
    -DincludeScope=runtime -DoutputDirectory="$library" >&2
  for index in 0 1 2; do
    directory=$data_directory/$index
    mkdir "$directory/triggers"
    printf '%s\n' "$(<"$source_directory/cassandra/cassandra.yaml")" \
      {listen,rpc}"_address: 127.0.0.$((index + 1))" \
      "initial_token: $(((index - 1) * 6148914691236517205))" \
      "${SERVER_OPTIONS:-}" >"$directory/cassandra.yaml"
    start_server $index "$JAVA_HOME/bin/java" -Xms4g -Xmx4g -Xmn2g -XX:+UseParallelGC \
      -XX:ActiveProcessorCount=3 -XX:+UseTransparentHugePages \
      --add-opens=java.base/{java.{io,lang,lang.reflect,nio,util,util.concurrent,util.concurrent.atomic},sun.nio.ch,jdk.internal.{misc,ref}}=ALL-UNNAMED \
      --add-opens={java.rmi/sun.rmi.{registry,server},jdk.management/com.sun.management.internal}=ALL-UNNAMED \
      -javaagent:"$(ls "$library"/jamm-*.jar)" -Djava.net.preferIPv4Stack=true \
      -Dcassandra-foreground=true -Dcassandra.storagedir="$directory" \
      -Dlogback.configurationFile="$source_directory/cassandra/logback.xml" \
      -cp "$directory:$library/*" org.apache.cassandra.service.CassandraDaemon
  done
  for index in 0 1 2; do
    wait_for_server $index 'Startup complete'
  done
}

mvn -q -B -f "$source_directory/pom.xml" compile dependency:copy-dependencies >&2
mkdir "$data_directory"/{0,1,2}
"start_${peer%-checked}"
set +m
"$JAVA_HOME/bin/java" -Xmx2g -XX:+UseParallelGC -XX:ActiveProcessorCount=3 "${java_options[@]}" \
  -cp "$target_directory/classes:$target_directory/dependency/*" \
  io.lumen.experiments.peers.PeerBenchmark "$peer" "${server_pids[@]/#/--server-pid=}" \
  "${driver_options[@]}" "$@"
