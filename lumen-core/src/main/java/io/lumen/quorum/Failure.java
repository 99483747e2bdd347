package io.lumen.quorum;

import io.lumen.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Where a client's record has failed.
 *
 * @param replicaSetIndex the set that the record was queued for, or -1 if it reached no queue
 * @param nodeName the coordinator or relay of the last attempt, or null if there was none
 */
public record Failure(
    boolean isWrite, Outcome outcome, Stage stage, int replicaSetIndex, @Nullable String nodeName) {
  /** How far the record got. */
  public enum Stage {
    /** The client's limit of pending bytes refused the call. */
    CLIENT_BACKLOG,
    /** The queue of its replica set was over its share of that limit. */
    SHED,
    /** It waited in that queue for credit or a route, and was never sent. */
    UNSENT,
    DIRECT,
    FORWARDED,
    RELAYED;

    /** Returns whether no node has seen the record. */
    public boolean isLocal() {
      return compareTo(UNSENT) <= 0;
    }
  }
}
