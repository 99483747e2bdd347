package io.lumen.membership;

/**
 * One home's account of the copies that it shares with one co-replica. Both values are cumulative.
 *
 * @param copyCount the records received for the replica sets that the two nodes share
 * @param saturatedNanos the time for which this home has limited its senders, or was at a limit
 *     itself
 */
public record CopyReport(long copyCount, long saturatedNanos) {
  public static final CopyReport NONE = new CopyReport(0, 0);
}
