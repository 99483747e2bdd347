package io.lumen.quorum;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The copies of a client's write for the new homes of a ring change, which wait for the votes of
 * two old homes.
 *
 * <p>Invariant: a new home never gets a record that one of those votes has rejected as a conflict.
 * It may not have copied the stored value yet, and would accept the record as the first of its
 * sequence. Nor does it get one that both have refused, which would take the space of its copy.
 */
final class DeferredCopies {
  /** Sends records to the writable homes of {@code homeMask}, and returns those homes. */
  @FunctionalInterface
  interface Sender {
    int sendRecords(int homeMask, ByteBuffer records);
  }

  final int homeMask;
  private final Sender sender;
  private final int recordCount;
  private final ByteSink records;
  private final BitSet withheldIndexes = new BitSet();

  /** The index in the write of each record that was sent. */
  private int[] sentIndexes = new int[0];

  private boolean isWaiting = true;

  DeferredCopies(int homeMask, ByteBuffer records, int recordCount, Sender sender) {
    this.homeMask = homeMask;
    this.sender = sender;
    this.recordCount = recordCount;
    this.records =
        new ByteSink(records.remaining(), true)
            .put(records, records.position(), records.remaining());
  }

  boolean isWaiting() {
    return isWaiting;
  }

  /** Has no effect once the records are sent. */
  void withholdRecord(int index) {
    if (isWaiting) {
      withheldIndexes.set(index);
    }
  }

  BitSet getWithheldIndexes() {
    return withheldIndexes;
  }

  int getSentCount() {
    return sentIndexes.length;
  }

  /** Converts an index in the frame that the new homes got to an index in the write. */
  int getRecordIndex(int frameIndex) {
    return sentIndexes[frameIndex];
  }

  /** Sends the records that are not withheld, and returns the homes that got a frame. */
  int sendRecords() {
    sentIndexes = IntStream.range(0, recordCount).filter(it -> !withheldIndexes.get(it)).toArray();
    int sentMask = sentIndexes.length == 0 ? 0 : sender.sendRecords(homeMask, selectRecords());
    release();
    return sentMask;
  }

  private ByteBuffer selectRecords() {
    if (withheldIndexes.isEmpty()) {
      return records.toBuffer();
    }
    var selected = new ByteSink(records.getSize());
    for (int index = 0, offset = 0; index < recordCount; index++) {
      if (!withheldIndexes.get(index)) {
        Records.appendCopy(selected, records.getBuffer(), offset);
      }
      offset += Records.getSize(records.getBuffer(), offset);
    }
    return selected.toBuffer();
  }

  /** Frees the records. Nothing is sent afterwards. */
  void release() {
    isWaiting = false;
    records.release();
  }
}
