package io.lumen.peer;

import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides when enough witnesses have answered for a member's disk to count as intact: one other
 * home at least, and then all of them or a timeout. A witness with evidence of a rollback does not
 * establish a link, so an established link is an answer in favour.
 */
public final class StartupCheck {
  private static final long WITNESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeContext context;
  private final PeerLinks links;
  private boolean hasAnswer;
  private long firstAnswerNanos;

  public StartupCheck(NodeContext context, PeerLinks links) {
    this.context = context;
    this.links = links;
  }

  /** Returns whether the disk has just become verified. */
  public boolean tryVerify() {
    if (context.isVerified()) {
      return false;
    }
    Set<Long> witnesses = links.getCoReplicaDiskIds();
    long answerCount = witnesses.stream().filter(it -> links.getLink(it).isEstablished()).count();
    long nowNanos = context.scheduler.getNanos();
    // The timeout runs from the first answer: before it, this node may simply be cut off.
    if (answerCount == 0 || !hasAnswer) {
      hasAnswer = answerCount > 0;
      firstAnswerNanos = nowNanos;
    }
    // A newer ring may name further witnesses, such as a new home that copied from this disk.
    boolean haveAllAnswered = answerCount == witnesses.size() && !links.isRingOutdated();
    if (!hasAnswer || (!haveAllAnswered && nowNanos - firstAnswerNanos < WITNESS_TIMEOUT_NANOS)) {
      return false;
    }
    hasAnswer = false;
    context.setVerified(true);
    return true;
  }
}
