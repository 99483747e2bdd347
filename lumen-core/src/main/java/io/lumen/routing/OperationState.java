package io.lumen.routing;

/**
 * What an {@link Operation} does next, once its last attempt has ended or cannot succeed.
 *
 * <pre>
 * READY     -&gt; SENT       an attempt starts
 * SENT      -&gt; RETRYABLE  an attempt meets a failure that passes by itself
 * RETRYABLE -&gt; SENT       every home was tried, and may be tried again
 * SENT, RETRYABLE -&gt; READY  an attempt has done its part, and another must follow
 * BYPASSING -&gt; SENT       it has no permit, and tries another home of the relay set
 * those three -&gt; BYPASSING -&gt; FORBIDDEN -&gt; DONE, where any step can be left out
 * </pre>
 */
enum OperationState {
  /** The next attempt is no hedge or retry, so it needs neither a delay nor budget. */
  READY,
  /** The next attempt goes to a home that was not tried. */
  SENT,
  /** The same, but it starts over when there is no such home. */
  RETRYABLE,
  /** A relay could not serve some records, which must go to their own homes. */
  BYPASSING,
  /** The sender lacks the role, so no further attempt starts. */
  FORBIDDEN,
  DONE;

  /**
   * Returns {@code next} if that transition is legal. A late attempt can ask for one that is not.
   */
  OperationState transitionTo(OperationState next) {
    boolean isLegal =
        switch (this) {
          case READY -> next != RETRYABLE;
          case SENT, RETRYABLE -> true;
          case BYPASSING -> next == SENT || next == FORBIDDEN || next == DONE;
          case FORBIDDEN, DONE -> next == DONE;
        };
    return isLegal ? next : this;
  }
}
