package io.lumen.replication;

import io.lumen.peer.LogText;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the resets that a home applies, and the generations and times that are ahead of its clock.
 */
final class GenerationLog {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationLog.class);
  private static final long WARNING_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private long lastWarningMillis;

  void logResets(RecordBatch batch, WriteResult[] results) {
    for (int index = 0; batch.hasTombstone() && index < batch.getCount(); index++) {
      int offset = batch.getOffset(index);
      if (results[index] == WriteResult.APPLIED
          && Records.isResetMarker(batch.getBuffer(), offset)) {
        LOG.info(
            "A key was reset: key={}, generation={}",
            LogText.escapeKey(Records.copyKey(batch.getBuffer(), offset)),
            Records.getGeneration(batch.getBuffer(), offset));
      }
    }
  }

  void logRefusedGeneration(ByteBuffer buffer, int offset, long unixMillis) {
    logRefusal("a generation that is over a day ahead", buffer, offset, unixMillis);
  }

  void logRefusedTime(ByteBuffer buffer, int offset, long unixMillis) {
    logRefusal("a time that is over two minutes ahead", buffer, offset, unixMillis);
  }

  /** Logs at most one warning a minute. */
  private synchronized void logRefusal(
      String field, ByteBuffer buffer, int offset, long unixMillis) {
    if (Math.abs(unixMillis - lastWarningMillis) >= WARNING_INTERVAL_MILLIS) {
      lastWarningMillis = unixMillis;
      LOG.warn(
          "Refusing {}; correct this clock or the writer's: key={}, generation={}, time={}, clockMillis={}",
          field,
          LogText.escapeKey(Records.copyKey(buffer, offset)),
          Records.getGeneration(buffer, offset),
          Records.getReceiveTime(buffer, offset),
          unixMillis);
    }
  }
}
