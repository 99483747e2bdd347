package io.lumen.client;

/**
 * One page of the change feed.
 *
 * @param records the current versions of keys that have changed, in no useful order. A deleted or
 *     reset key has no reading; {@link RecordList#getVersion} tells which.
 * @param cursor where the next page begins. Store it only after the records are processed.
 * @param isRoundEnded whether this page has ended a round, whose pages cover every write that was
 *     acknowledged before its first one was requested
 */
public record ChangePage(RecordList records, String cursor, boolean isRoundEnded) {
  /** The cursor whose first round lists every key. */
  public static final String FIRST_CURSOR = "0";
}
