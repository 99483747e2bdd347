package io.lumen.status;

import io.lumen.ring.ReplicaSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs when partitions of this node lose their quorum, and when all have one again. */
final class QuorumLog {
  private static final Logger LOG = LoggerFactory.getLogger(QuorumLog.class);

  /** Longer than a brief pause, and than it takes to find that UDP is blocked. */
  private static final int REPORT_CHECK_COUNT = 15;

  private long failedCheckCount;

  void checkQuorums(ClusterHealth health, List<ReplicaSet> ownSets) {
    int partitionCount = 0;
    Set<String> missingNames = new TreeSet<>();
    for (ReplicaSet set : ownSets) {
      int votingMask = health.findHomeMask(set, health::canVote);
      if (!set.isQuorum(votingMask)) {
        partitionCount += ClusterHealth.countPartitions(set);
        IntStream.range(0, set.homes().size())
            .filter(homeIndex -> (votingMask & 1 << homeIndex) == 0)
            .forEach(homeIndex -> missingNames.add(set.homes().get(homeIndex).name()));
      }
    }
    if (partitionCount == 0) {
      if (failedCheckCount >= REPORT_CHECK_COUNT) {
        LOG.info("All partitions of this node have a quorum again");
      }
      failedCheckCount = 0;
    } else if (++failedCheckCount == REPORT_CHECK_COUNT) {
      LOG.warn(
          "{} partitions of this node have no quorum, because {} do not vote. Remedy: start or repair those nodes; 'lumen status' shows their state.",
          partitionCount,
          String.join(", ", missingNames));
    }
  }
}
