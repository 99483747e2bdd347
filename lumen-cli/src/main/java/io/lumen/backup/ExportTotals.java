package io.lumen.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.client.Reading;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The count and the checksum of a set of records. Both are sums, so they do not depend on the order
 * of the rows, and those of concatenated exports add up. Not thread-safe.
 */
final class ExportTotals {
  /** The mark of the first row. */
  static final String START_MARK = "start";

  /** The mark of the last row; the totals follow it unless the export is meant for editing. */
  static final String END_MARK = "end";

  private static final Pattern END_MARK_WITH_TOTALS =
      Pattern.compile(END_MARK + ":([0-9]{1,18}):([0-9a-f]{8})");

  private long recordCount;
  private int checksum;

  /** Throws {@link IllegalArgumentException} unless {@link #formatMark} returned {@code mark}. */
  static ExportTotals parseMark(String mark) {
    Matcher matcher = END_MARK_WITH_TOTALS.matcher(mark);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "%s must be empty, start, end or end:COUNT:CHECKSUM, but is %s"
              .formatted(Column.LUMEN_EXPORT.label, Row.quote(mark)));
    }
    var totals = new ExportTotals();
    totals.recordCount = Long.parseLong(matcher.group(1));
    totals.checksum = Integer.parseUnsignedInt(matcher.group(2), 16);
    return totals;
  }

  String formatMark() {
    return "%s:%s:%08x".formatted(END_MARK, recordCount, checksum);
  }

  /** Adds a record whose lumen_generation cell is {@code generationText}. */
  void addRecord(BackupRecord record, String generationText) {
    addChecksum(computeChecksum(record, generationText));
  }

  void addChecksum(int recordChecksum) {
    recordCount++;
    checksum += recordChecksum;
  }

  static int computeChecksum(BackupRecord record, String generationText) {
    Reading reading = record.reading();
    var crc = new CRC32C();
    crc.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
            .putLong(reading.sequence())
            .putInt(reading.key().length)
            .flip());
    crc.update(reading.key());
    crc.update(reading.value());
    boolean hasReceiveTime = record.receiveTime() != BackupRecord.NO_RECEIVE_TIME;
    // The exports of commit 8fcc7be have only readings.
    if (hasReceiveTime || record.isTombstone() || record.generation() > 0) {
      String label = record.isTombstone() ? record.getTombstoneLabel() : "";
      crc.update((label + "," + record.receiveTime() + "," + generationText).getBytes(US_ASCII));
    }
    if (record.isUnconverted()) {
      crc.update(("," + BackupRecord.UNCONVERTED_LABEL).getBytes(US_ASCII));
    }
    return (int) crc.getValue();
  }

  void addTotals(ExportTotals other) {
    recordCount += other.recordCount;
    checksum += other.checksum;
  }

  boolean matches(ExportTotals other) {
    return recordCount == other.recordCount && checksum == other.checksum;
  }

  @Override
  public String toString() {
    return "%,d records with checksum %08x".formatted(recordCount, checksum);
  }
}
