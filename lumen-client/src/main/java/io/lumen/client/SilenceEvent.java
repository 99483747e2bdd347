package io.lumen.client;

import io.lumen.protocol.KeyVersion;
import io.lumen.ring.PartitionRange;
import java.time.Instant;

/** An event of {@link LumenClient#watchSilent}. A key's events alternate with {@link Silent}. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface SilenceEvent {
  /**
   * The key has had no new reading for the duration.
   *
   * @param key the key
   * @param version that of its latest reading
   * @param time that of its latest reading
   */
  record Silent(byte[] key, KeyVersion version, Instant time) implements SilenceEvent {}

  /**
   * A silent key has a recent reading.
   *
   * @param key the key
   * @param version that of the reading
   * @param time that of the reading
   */
  record Returned(byte[] key, KeyVersion version, Instant time) implements SilenceEvent {}

  /**
   * A silent key was deleted or reset.
   *
   * @param key the key
   */
  record Removed(byte[] key) implements SilenceEvent {}

  /**
   * Some partitions have no quorum, so their keys have no events. It repeats in every such check.
   *
   * @param partitions those partitions
   */
  record Unknown(PartitionRange partitions) implements SilenceEvent {}
}
