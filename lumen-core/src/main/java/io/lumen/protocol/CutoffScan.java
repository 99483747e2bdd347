package io.lumen.protocol;

import java.nio.ByteBuffer;

/**
 * The body of {@link FrameType#SCAN_CUTOFF}: about {@code count} records of the positions {@code
 * [from, to)} whose keys match the {@link GlobPattern}.
 *
 * @param time that of the cut-off, in Unix seconds
 * @param isExport whether the page has tombstones, and the audit log shows an export
 * @param isStart whether it begins a scan, which the audit log always shows
 */
@SuppressWarnings("ArrayRecordComponent")
public record CutoffScan(
    long time, long from, long to, int count, byte[] pattern, boolean isExport, boolean isStart) {
  public ByteBuffer encode() {
    var sink = new ByteSink().putLong(time).putLong(from).putLong(to).putInt(count);
    return sink.putBytes(pattern).putBoolean(isExport).putBoolean(isStart).toBuffer();
  }

  public static CutoffScan decode(ByteSource source) {
    var scan =
        new CutoffScan(
            source.getLong(),
            source.getLong(),
            source.getLong(),
            source.getInt(),
            source.getBytes(),
            source.getBoolean(),
            source.getBoolean());
    Positions.checkInterval(scan.from, scan.to);
    if (scan.count < 1 || scan.pattern.length > Limits.MAX_KEY_BYTES) {
      throw new ProtocolException(
          "Invalid scan: count=%d, patternLength=%d".formatted(scan.count, scan.pattern.length));
    }
    return scan;
  }
}
