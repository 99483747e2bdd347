package io.lumen.simulation.cluster;

import io.lumen.protocol.KeyVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What a table or a disk held at one moment. The maps are for look-ups only. */
record StoreContent(
    long diskId, long commit, Map<Meter, Version> versions, Map<Meter, Long> receiveTimes) {
  KeyVersion getVersion(Meter meter) {
    Version version = versions.get(meter);
    return version == null ? KeyVersion.NEVER_WRITTEN : version.keyVersion;
  }

  /** Returns what an export has of {@code meters}, in their order. */
  List<Version.Row> listRows(List<Meter> meters) {
    List<Version.Row> rows = new ArrayList<>();
    for (Meter meter : meters) {
      Version version = versions.get(meter);
      if (version != null && !version.isConflictMarker) {
        rows.add(new Version.Row(version, receiveTimes.getOrDefault(meter, 0L)));
      }
    }
    return rows;
  }
}
