package io.lumen.peer;

/**
 * A point in the logs of a source and of this node.
 *
 * @param sourceCommit a commit that is durable at the source
 * @param localCommit this node's durable commit at about the same time. It selects the records that
 *     this node lists to the source, so a wrong value costs only transfers.
 */
public record Watermark(long sourceCommit, long localCommit) {
  /** Precedes every record. */
  public static final Watermark START = new Watermark(0, 0);

  /** Follows every record. */
  public static final Watermark END = new Watermark(Long.MAX_VALUE, Long.MAX_VALUE);

  public Watermark selectEarlier(Watermark other) {
    return new Watermark(
        Math.min(sourceCommit, other.sourceCommit), Math.min(localCommit, other.localCommit));
  }
}
