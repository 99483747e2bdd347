package io.lumen.simulation.cluster;

import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.simulation.cluster.CapacityObserver.Shortage;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Compares the causes of a cut-off's abstentions, and of "does not fit", with observations. */
final class AbstentionChecker {
  private static final Pattern NODE_SHORTAGE =
      Pattern.compile("node-(\\d+) lacks the (memory|disk space)");

  private final SimulatedCluster cluster;
  private long maxUnixMillis;

  AbstentionChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Call it after each task of {@code node}. */
  void observeClock(SimulatedNode node) {
    maxUnixMillis = Math.max(maxUnixMillis, node.getContext().scheduler.getUnixMillis());
  }

  /** Call it when {@code node} begins to abstain from the cut-off at {@code time}. */
  void checkAbstention(SimulatedNode node, long time, String cause) {
    cluster.incrementCounter("abstentions");
    Invariant.C4.check(
        hasOccurred(node, time, cause),
        "%s abstains from the cut-off at %d, but its cause has not occurred: %s",
        node,
        time,
        cause);
  }

  /** No seed has keys with equal hashes, so none may have too many values at one position. */
  private boolean hasOccurred(SimulatedNode node, long time, String cause) {
    if (cause.startsWith("lacked the ")) {
      return hadShortageSince(node, cause, node.getRun().startNanos);
    } else if (cause.startsWith("had stored a later reading")) {
      return mayHaveStoredLaterTime(node, time);
    }
    return cause.startsWith("could not decide"); // CutoffChecker checks the partition.
  }

  /** Returns whether two of the nodes that {@code cause} names have lacked what it says. */
  boolean isShortageConfirmed(String cause, long listingNanos) {
    List<MatchResult> shortages = NODE_SHORTAGE.matcher(cause).results().toList();
    return shortages.size() >= 2
        && shortages.stream()
            .allMatch(
                it ->
                    hadShortageSince(
                        cluster.getNodes().get(Integer.parseInt(it.group(1))),
                        it.group(2),
                        listingNanos));
  }

  private boolean hadShortageSince(SimulatedNode node, String cause, long sinceNanos) {
    Shortage shortage = cause.endsWith("memory") ? Shortage.CUTOFF_MEMORY : Shortage.DISK_SPACE;
    return cluster.getCapacity().hadShortageSince(node, shortage, sinceNanos);
  }

  /** A later time comes from a node's clock or from a writer. */
  private boolean mayHaveStoredLaterTime(SimulatedNode node, long time) {
    var hasLaterRecord = new AtomicBoolean();
    node.getNode()
        .getStore()
        .visit(
            0,
            Positions.END,
            (buffer, offset, _) ->
                hasLaterRecord.compareAndSet(false, Records.getReceiveTime(buffer, offset) > time));
    return hasLaterRecord.get()
        || maxUnixMillis / 1000 > time
        || cluster.getMeters().getAll().stream()
            .flatMap(meter -> meter.versions.stream())
            .anyMatch(it -> it.mayExist() && it.foreignReceiveTime > time);
  }
}
