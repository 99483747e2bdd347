package io.lumen.protocol;

/** The status of a reply. Ordinals are wire codes: append only. */
public enum Status {
  OK,
  /** The request is older than the last change of its partitions. Nothing was applied. */
  STALE_EPOCH,
  /** The receiver lacks the ring that the request requires. Nothing was applied. */
  UNKNOWN_EPOCH,
  /**
   * The receiver does not vote on these partitions. A home has stored a write nevertheless; a
   * forwarded one was not applied.
   */
  NOT_VOTING,
  /** The coordinator reaches no quorum. Nothing was applied or sent. */
  UNAVAILABLE,
  /** The receiver is over capacity. Nothing was applied or sent. */
  OVERLOADED,
  /** Only in a write request: a caller waits for it. Release 0.3.0 takes it as {@link #OK}. */
  AWAITED,
  /** The reply to a read would exceed the limit. The body is the int32 number of keys that fit. */
  TOO_LARGE,
  /** The request is refused; the body is the reason, as UTF-8 text. */
  REFUSED
}
