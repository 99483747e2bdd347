#!/usr/bin/env bash
# Builds a directory with Lumen, Valkey, Cassandra, the load generator and test credentials, to be
# copied to each machine. The machines need only JDK 17 and JDK 25. See docs/internals/benchmarks.md.
#
# Usage: build-kit.sh LUMEN_TARBALL KIT_DIRECTORY
# Needs: Maven, micromamba and openssl.
set -euo pipefail

source_directory=$(dirname "$(realpath "$0")")
tarball=$(realpath "${1:?Usage: build-kit.sh LUMEN_TARBALL KIT_DIRECTORY}")
mkdir -p "${2:?Usage: build-kit.sh LUMEN_TARBALL KIT_DIRECTORY}"
cd "$2"

# Arguments: the POM, and the output directory inside the kit.
copy_dependencies() {
  mvn -q -B -f "$1" dependency:copy-dependencies -DincludeScope=runtime -DoutputDirectory="$PWD/$2"
}

mkdir -p lumen
tar -xf "$tarball" -C lumen --strip-components 1
java_home=$(lumen/bin/find-jdk)
[[ -d valkey ]] || micromamba create -y -q -p "$PWD/valkey" -c conda-forge valkey-server=9.1.0
[[ -d cassandra ]] || copy_dependencies "$source_directory/../cassandra/pom.xml" cassandra
[[ -d clients ]] || copy_dependencies "$source_directory/pom.xml" clients
rm -f clients/slf4j-api-*.jar # Lumen's logging needs its own, later version.
"$java_home/bin/javac" -proc:none -d classes -cp 'lumen/lib/*:clients/*' \
  "$source_directory"/src/main/java/io/lumen/experiments/peers/fleet/*.java
if [[ ! -d credentials ]]; then
  lumen/bin/lumen credentials create --directory credentials
  # Valkey's cluster bus needs a certificate that is also valid for a client; Lumen's is not.
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=peer \
    -keyout credentials/peer.key -out credentials/peer.crt
  openssl pkcs12 -export -in credentials/peer.crt -inkey credentials/peer.key \
    -out credentials/peer.p12 -passout pass:public
  "$java_home/bin/keytool" -importcert -noprompt -file credentials/peer.crt \
    -keystore credentials/trust.p12 -storepass public
fi
cp "$source_directory"/{server.sh,load.sh,cassandra.yaml,../valkey.conf,../cassandra/logback.xml} .
