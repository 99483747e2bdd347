package io.lumen.client;

import io.lumen.ring.PartitionRange;
import java.util.List;

/**
 * A cursor of the change feed is older than a {@code lumen recover}, so versions that it has passed
 * may be lost. The feed continues from {@link #getCursor}, which lists the affected partitions
 * anew.
 */
public final class RecoveredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String cursor;

  @SuppressWarnings("serial") // An immutable list, which is not meant to be serialized.
  private final List<PartitionRange> partitions;

  /** Creates the exception for these partitions. */
  public RecoveredException(String cursor, List<PartitionRange> partitions) {
    super(
        "RECOVERED a recovery may have lowered versions in %d partitions"
            .formatted(partitions.stream().mapToInt(PartitionRange::getSize).sum()));
    this.cursor = cursor;
    this.partitions = List.copyOf(partitions);
  }

  /** Returns the cursor from which to continue. */
  public String getCursor() {
    return cursor;
  }

  /** Returns the partitions whose versions may have decreased. */
  public List<PartitionRange> getPartitions() {
    return partitions;
  }
}
