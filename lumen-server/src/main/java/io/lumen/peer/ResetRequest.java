package io.lumen.peer;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;

/**
 * A reset of release 0.3.0. It asks that {@code marker} replace its key, unless the key has a
 * version above {@code expected}.
 *
 * @param expected a version in a generation that a complete read has returned
 * @param marker a reset marker of a later generation, at offset 0; it must stay unchanged
 * @param isRestore whether an import made it; only release 0.3.0 reads that
 */
public record ResetRequest(KeyVersion expected, ByteBuffer marker, boolean isRestore) {
  /** Copies the marker, so the result outlives {@code source}. */
  public static ResetRequest decode(ByteSource source) {
    KeyVersion expected = decodeVersion(source);
    ByteBuffer marker = new ByteSink().put(source.getRecord()).toBuffer();
    if (!Records.isResetMarker(marker, 0)
        || Records.getGeneration(marker, 0) <= expected.generation()) {
      throw new ProtocolException(
          "Invalid reset: expected=%s, marker=%s"
              .formatted(expected, KeyVersion.fromRecord(marker, 0)));
    }
    return new ResetRequest(expected, marker, source.getBoolean());
  }

  public ByteSink encode(ByteSink sink) {
    Records.appendCopy(encodeVersion(expected, sink), marker, 0);
    return sink.putBoolean(isRestore);
  }

  static KeyVersion decodeVersion(ByteSource source) {
    return new KeyVersion(source.getUnsignedByte(), source.getLong(), source.getBoolean());
  }

  /** Every version of a seal has a generation that is a count. */
  static ByteSink encodeVersion(KeyVersion version, ByteSink sink) {
    return sink.putByte((int) version.generation())
        .putLong(version.sequence())
        .putBoolean(version.isDeleted());
  }

  /** Returns the generation that the reset ends. */
  public long getGeneration() {
    return expected.generation();
  }

  public int computePartition() {
    return Records.computePartition(marker, 0);
  }
}
