package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys of one simulation. */
public final class Meters {
  /** Begins the keys of a bulk load, which are no meters. Inspections skip their records. */
  public static final String UNTRACKED_KEY_PREFIX = "#";

  private final List<Meter> meters = new ArrayList<>();
  private final Map<ByteBuffer, Meter> metersByKey = new HashMap<>();

  /** Adds a meter with a key that no other has. */
  public Meter add(String key) {
    var meter = new Meter(key.getBytes(UTF_8));
    meters.add(meter);
    metersByKey.put(ByteBuffer.wrap(meter.key), meter);
    return meter;
  }

  public List<Meter> getAll() {
    return meters;
  }

  @Nullable Meter find(byte[] key) {
    return metersByKey.get(ByteBuffer.wrap(key));
  }

  static boolean isTracked(ByteBuffer buffer, int offset) {
    return buffer.get(offset + Records.HEADER_BYTES) != UNTRACKED_KEY_PREFIX.charAt(0);
  }

  /** Returns the version that an encoded record holds, and checks that it may be seen. */
  Version identify(ByteBuffer buffer, int offset) {
    Meter meter = find(Records.copyKey(buffer, offset));
    Invariant.P7.check(meter != null, "a record has a key that nobody wrote");
    return requireNonNull(meter).identify(buffer, offset);
  }

  /** Returns the content of a store's table, durable or not. */
  StoreContent inspect(RecordStore store) {
    Map<Meter, Version> versions = new HashMap<>();
    Map<Meter, Long> receiveTimes = new HashMap<>();
    store.visit(
        0,
        Positions.END,
        (buffer, offset, commit) -> {
          if (isTracked(buffer, offset)) {
            Version version = identify(buffer, offset);
            versions.put(version.meter, version);
            receiveTimes.put(version.meter, Records.getReceiveTime(buffer, offset));
          }
        });
    return new StoreContent(store.getDiskId(), store.getDurableCommit(), versions, receiveTimes);
  }
}
