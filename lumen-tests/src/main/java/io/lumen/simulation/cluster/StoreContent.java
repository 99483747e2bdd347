package io.lumen.simulation.cluster;

import io.lumen.protocol.KeyVersion;
import java.util.Map;

/** What a table or a disk held at one moment. The maps are for look-ups only. */
record StoreContent(
    long diskId, long commit, Map<Meter, Version> versions, Map<Meter, Long> receiveTimes) {
  KeyVersion getVersion(Meter meter) {
    Version version = versions.get(meter);
    return version == null ? KeyVersion.NEVER_WRITTEN : version.keyVersion;
  }
}
