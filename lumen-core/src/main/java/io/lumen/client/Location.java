package io.lumen.client;

import io.lumen.protocol.Records;
import io.lumen.ring.Member;

/**
 * What one home holds for a key, read without a quorum.
 *
 * @param sequence -1 if the home holds no reading or is unreachable
 * @param deletedSequence the sequence up to which the home holds a deletion, or -1
 */
public record Location(Member home, boolean isReachable, long sequence, long deletedSequence) {
  /** Creates the location of a key that is not deleted. */
  public Location(Member home, boolean isReachable, long sequence) {
    this(home, isReachable, sequence, Records.ABSENT);
  }
}
