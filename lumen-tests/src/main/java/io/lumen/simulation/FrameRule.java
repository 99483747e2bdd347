package io.lumen.simulation;

import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Holds, drops or rewrites matching frames from one address to another, when they arrive. It
 * applies from {@link SimulatedNetwork#addRule} until {@link SimulatedNetwork#removeRule},
 * whichever side opened the connection. The first matching rule wins. The predicate may be
 * evaluated more than once for a frame.
 */
public final class FrameRule {
  enum Action {
    HOLD,
    DROP,
    REWRITE
  }

  private final Address source;
  private final Address destination;
  private final Predicate<Frame> predicate;
  private final Action action;
  private final UnaryOperator<Frame> rewriter;
  private boolean hasMatched;

  private FrameRule(
      Address source,
      Address destination,
      Predicate<Frame> predicate,
      Action action,
      UnaryOperator<Frame> rewriter) {
    this.source = source;
    this.destination = destination;
    this.predicate = predicate;
    this.action = action;
    this.rewriter = rewriter;
  }

  /** Stalls a connection at its first matching frame; later frames wait behind it, in order. */
  public static FrameRule holdFrames(Address source, Address destination, Predicate<Frame> filter) {
    return new FrameRule(source, destination, filter, Action.HOLD, UnaryOperator.identity());
  }

  /** Removes matching frames from a connection that stays open, which TCP itself never does. */
  public static FrameRule dropFrames(Address source, Address destination, Predicate<Frame> filter) {
    return new FrameRule(source, destination, filter, Action.DROP, UnaryOperator.identity());
  }

  /** Delivers the result of {@code rewriter} instead of each matching frame. */
  public static FrameRule rewriteFrames(
      Address source, Address destination, Predicate<Frame> filter, UnaryOperator<Frame> rewriter) {
    return new FrameRule(source, destination, filter, Action.REWRITE, rewriter);
  }

  /** Returns whether the rule has been applied to any frame. */
  public boolean hasMatched() {
    return hasMatched;
  }

  /** Counts the link as impaired although no frame has reached the rule yet. */
  public void markMatched() {
    hasMatched = true;
  }

  Address getSource() {
    return source;
  }

  Address getDestination() {
    return destination;
  }

  Action getAction() {
    return action;
  }

  Frame rewriteFrame(Frame frame) {
    return rewriter.apply(frame);
  }

  boolean appliesTo(Address frameSource, Address frameDestination) {
    return source.equals(frameSource) && destination.equals(frameDestination);
  }

  boolean matchFrame(Address frameSource, Address frameDestination, Frame frame) {
    boolean isMatch = appliesTo(frameSource, frameDestination) && predicate.test(frame);
    hasMatched |= isMatch;
    return isMatch;
  }
}
