package io.lumen.replication;

import io.lumen.peer.Call;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Role;
import io.lumen.protocol.Versions;
import io.lumen.storage.WriteResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the tombstones and generations in a client's write, and logs its resets.
 *
 * <p>Invariant: only a reset marker raises the generation of a stored key, and the first node that
 * a marker reaches checks the admin role. Later hops have the peer role.
 */
final class LifeCycleGuard {
  private static final Logger LOG = LoggerFactory.getLogger(LifeCycleGuard.class);

  private LifeCycleGuard() {}

  /** Returns whether the caller may write {@code batch}; if not, it has been refused. */
  static boolean checkRole(Call call, RecordBatch batch) {
    if (batch.hasResetMarker() && !call.connection().getRole().includes(Role.ADMIN)) {
      call.refuse("a reset requires the role ADMIN");
      return false;
    }
    return true;
  }

  /** As {@link #checkRole}, for the feature level of a batch that has passed the epoch fence. */
  static boolean checkFeatureLevel(Call call, RecordBatch batch, int featureLevel) {
    if (batch.hasLifeCycleBits() && featureLevel < Versions.LIFE_CYCLE_LEVEL) {
      call.refuse(Versions.describeMissingLifeCycle(featureLevel));
      return false;
    }
    return true;
  }

  /** Logs each reset marker that was applied. */
  static void logResets(RecordBatch batch, WriteResult[] results) {
    for (int index = 0; batch.hasResetMarker() && index < batch.getCount(); index++) {
      int offset = batch.getOffset(index);
      if (results[index] == WriteResult.APPLIED
          && Records.isResetMarker(batch.getBuffer(), offset)) {
        LOG.info(
            "An administrator has reset a key: key={}, generation={}",
            escapeKey(Records.copyKey(batch.getBuffer(), offset)),
            Records.getGeneration(batch.getBuffer(), offset));
      }
    }
  }

  /** Percent-encodes the bytes that could end the log's line or field. */
  static String escapeKey(byte[] key) {
    var text = new StringBuilder();
    for (byte next : key) {
      text.append(
          next > ' ' && next <= '~' && next != '%'
              ? Character.toString(next)
              : "%%%02X".formatted(next));
    }
    return text.toString();
  }
}
