package io.lumen.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.network.Pacer;
import io.lumen.network.RemoteRun;
import io.lumen.network.Scheduler;
import io.lumen.network.SendWindow;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Status;
import io.lumen.protocol.TrafficClass;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a sender knows about the homes of one replica set: which of them vote, as shown by their
 * replies on the present connections. It probes the others. Sets of homes are bit masks.
 *
 * <p>This knowledge only decides whether and where to send. It never changes a quorum.
 */
public final class HomeGroup {
  /** How often a home is told that it misses copies. */
  public static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** A home that owes a reply and sends nothing for this long no longer counts as reachable. */
  private static final long UNRESPONSIVE_NANOS = SECONDS.toNanos(2);

  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** Within this time, each connected home answers a new probe. */
  public static final long PROBE_ROUND_NANOS = 2 * PROBE_INTERVAL_NANOS;

  /** A link with this much unanswered, for this long, has a queue in the network or at the home. */
  private static final long CONGESTED_BYTES = 512 << 10;

  private static final long CONGESTED_NANOS = MILLISECONDS.toNanos(50);

  /** A home whose oldest copy is younger than this may only have been interrupted briefly. */
  private static final long MIN_LAG_NANOS = MILLISECONDS.toNanos(250);

  private final Scheduler scheduler;
  private final LinkPool links;
  private final Home[] homes;
  private final int localIndex;
  private final Pacer pacer;
  private ReplicaSet replicaSet;
  private int confirmedMask;

  /** When a write last waited for the credit of a quorum. */
  private long quorumWaitNanos;

  /** The homes whose last probe reply said that they refuse new keys. */
  private int fullMask;

  /** The homes whose last probe reply said that they may refuse larger values. */
  private int growthLimitedMask;

  /** The homes that have refused a record since their last probe. */
  private int refusingMask;

  /** The homes whose last reply showed that one of the two sides lacks the newest ring. */
  private int skewedMask;

  /** The homes that keep up with their input, but whose last probe was delayed on the way. */
  private int congestedMask;

  private static final class Home {
    Link link;

    /** Identifies the connection that the masks describe. */
    int connectionNumber;

    /** The copies that it has missed, and has not been told of yet. */
    long missedCopyCount;

    /** The senders that forward to it, with this one. */
    int senderCount = 1;

    boolean isProbing;
    long probeNanos;
    long probeLatencyNanos;
    long confirmedNanos;

    Home(Link link, long nowNanos) {
      this.link = link;
      probeNanos = nowNanos - PROBE_INTERVAL_NANOS;
      confirmedNanos = nowNanos;
    }
  }

  /** {@code localDiskId} is the disk of the node in this process, or 0 in a client. */
  public HomeGroup(
      Scheduler scheduler, LinkPool links, ReplicaSet replicaSet, long localDiskId, Pacer pacer) {
    this.pacer = pacer;
    this.scheduler = scheduler;
    this.links = links;

    this.replicaSet = replicaSet;
    quorumWaitNanos = scheduler.getNanos() - MIN_LAG_NANOS;
    localIndex = replicaSet.findHome(localDiskId);
    homes =
        replicaSet.homes().stream()
            .map(it -> new Home(links.getLink(it.diskId()), scheduler.getNanos()))
            .toArray(Home[]::new);
  }

  public ReplicaSet getReplicaSet() {
    return replicaSet;
  }

  /** Moves on to a later ring and returns true, unless it changes anything about this group. */
  public boolean tryAdopt(Ring ring, long localDiskId) {
    ReplicaSet next = ring.getReplicaSet(replicaSet.ranges().get(0).first());
    boolean isUnchanged =
        next.changeEpoch() == replicaSet.changeEpoch()
            && next.ranges().equals(replicaSet.ranges())
            && listDiskIds(next).equals(listDiskIds(replicaSet))
            && next.findHome(localDiskId) == localIndex;
    replicaSet = isUnchanged ? next : replicaSet;
    return isUnchanged;
  }

  private static List<Long> listDiskIds(ReplicaSet set) {
    return set.homes().stream().map(Member::diskId).toList();
  }

  public int getHomeCount() {
    return homes.length;
  }

  public int getAllMask() {
    return (1 << homes.length) - 1;
  }

  /** Returns the index of the node in this process among the homes, or -1. */
  public int getLocalIndex() {
    return localIndex;
  }

  public Link getLink(int homeIndex) {
    return homes[homeIndex].link;
  }

  /** See {@link LinkPool#deferCall}. */
  void deferCall(int homeIndex, int bodyBytes, Consumer<Boolean> call) {
    links.deferCall(getLink(homeIndex), bodyBytes, call);
  }

  public boolean isQuorum(int mask) {
    return replicaSet.isQuorum(mask);
  }

  /** Returns the homes that vote. As of {@link #refresh}, their links are established. */
  public int getConfirmedMask() {
    return confirmedMask;
  }

  public int findConnectedMask() {
    int mask = 0;
    for (int index = 0; index < homes.length; index++) {
      mask |= getLink(index).isEstablished() ? 1 << index : 0;
    }
    return mask;
  }

  /** Returns whether one of these connected homes has admitted a different run of another. */
  public boolean hasDisputedRun(int homeMask) {
    for (int witnesses = homeMask; witnesses != 0; witnesses &= witnesses - 1) {
      RemoteRun witness = getLink(Integer.numberOfTrailingZeros(witnesses)).getRemoteRun();
      for (int voters = homeMask; voters != 0; voters &= voters - 1) {
        RemoteRun voter = getLink(Integer.numberOfTrailingZeros(voters)).getRemoteRun();
        if (witness.hasAdmittedOtherRunOf(voter)) {
          return true;
        }
      }
    }
    return false;
  }

  public long getUnconfirmedNanos(int homeIndex, long nowNanos) {
    return nowNanos - homes[homeIndex].confirmedNanos;
  }

  /**
   * Returns whether the ways to homes in two racks are congested, which points to the sender's own
   * link.
   */
  public boolean isUplinkCongested() {
    return isQuorum(confirmedMask & congestedMask);
  }

  public int getFullMask() {
    return fullMask;
  }

  /** Returns whether a quorum of the connected homes is expected to have room for new keys. */
  public boolean hasRoom(int writableMask, long nowNanos) {
    return fullMask == 0 || isQuorum(writableMask & findCandidateMask(nowNanos) & ~fullMask);
  }

  /**
   * Returns the old homes of {@code homeMask} that have room for larger values, if they are no
   * quorum and another may refuse those. Otherwise returns 0.
   */
  int findMinorityWithRoom(int homeMask) {
    int oldMask = homeMask & ReplicaSet.OLD_HOME_MASK;
    int roomMask = oldMask & ~(fullMask & growthLimitedMask);
    return roomMask == oldMask || ReplicaSet.isOldQuorum(roomMask) ? 0 : roomMask;
  }

  /** Returns whether the node in this process is full, and a quorum of other homes may not be. */
  public boolean mayHaveRoomOnlyRemotely() {
    return localIndex >= 0 && (fullMask & 1 << localIndex) != 0 && isQuorum(~fullMask);
  }

  /** Returns the most bytes for which a quorum of these homes votes and has credit. */
  public int findQuorumCredit(
      int homeMask, TrafficClass trafficClass, long waitingBytes, long nowNanos) {
    int quorumMask = 0;
    int bestBytes = 0;
    while (!isQuorum(quorumMask)) {
      int bestIndex = 0;
      bestBytes = 0;
      for (int mask = homeMask & confirmedMask & ~quorumMask; mask != 0; mask &= mask - 1) {
        int index = Integer.numberOfTrailingZeros(mask);
        int byteCount =
            getLink(index).getWindow(trafficClass).getAvailableBytes(waitingBytes, nowNanos);
        bestIndex = byteCount > bestBytes ? index : bestIndex;
        bestBytes = Math.max(bestBytes, byteCount);
      }
      if (bestBytes == 0) {
        return 0;
      }
      quorumMask |= 1 << bestIndex;
    }
    return bestBytes;
  }

  /**
   * Returns the homes that get a copy. One that lags the others loses it instead of queueing it, so
   * that it votes promptly once it is needed.
   */
  public int removeLaggingHomes(int homeMask, long nowNanos) {
    int promptMask = homeMask;
    for (int mask = homeMask; mask != 0; mask &= mask - 1) {
      promptMask &=
          isLagging(getLink(Integer.numberOfTrailingZeros(mask)), nowNanos)
              ? ~Integer.lowestOneBit(mask)
              : ~0;
    }
    return nowNanos - quorumWaitNanos < MIN_LAG_NANOS
        ? promptMask
        : removeAwaitedHome(promptMask, nowNanos);
  }

  /**
   * Replica sets that share a home also share its credit. One that is not waiting itself leaves
   * that credit to those that are, or else its third copies would take all of it.
   */
  private int removeAwaitedHome(int homeMask, long nowNanos) {
    for (int mask = homeMask; mask != 0; mask &= mask - 1) {
      int otherMask = homeMask & ~Integer.lowestOneBit(mask);
      if (getWriteWindow(Integer.numberOfTrailingZeros(mask))
              .wasAwaitedSince(nowNanos - MIN_LAG_NANOS)
          && isQuorum(otherMask & confirmedMask & ~fullMask)) {
        return otherMask;
      }
    }
    return homeMask;
  }

  /** Records that a write waits for those of the voting homes that are late and have no credit. */
  public void recordQuorumCreditWait(long waitingBytes, long nowNanos) {
    quorumWaitNanos = nowNanos;
    for (int mask = confirmedMask; mask != 0; mask &= mask - 1) {
      int index = Integer.numberOfTrailingZeros(mask);
      SendWindow window = getWriteWindow(index);
      // A burst also exhausts the credit of a prompt home, which must not lose copies for that.
      if (window.getAvailableBytes(waitingBytes, nowNanos) == 0
          && getLink(index).getOldestRequestAgeNanos(TrafficClass.REPLICA_WRITE, nowNanos)
              > MIN_LAG_NANOS) {
        window.recordWait(nowNanos);
      }
    }
  }

  private SendWindow getWriteWindow(int homeIndex) {
    return getLink(homeIndex).getWindow(TrafficClass.REPLICA_WRITE);
  }

  private static boolean isLagging(Link link, long nowNanos) {
    long ageNanos = link.getOldestRequestAgeNanos(TrafficClass.REPLICA_WRITE, nowNanos);
    return link.getWindow(TrafficClass.REPLICA_WRITE).checkLag(ageNanos > MIN_LAG_NANOS, nowNanos);
  }

  /** Returns {@link ProbeReply#senderCount} of each home. */
  public int[] getSenderCounts() {
    return Arrays.stream(homes).mapToInt(home -> home.senderCount).toArray();
  }

  /**
   * Returns the homes whose probe has not failed: the voting ones, those that only differ from this
   * side in their ring, and those whose first connection or probe is still in progress.
   */
  public int findCandidateMask(long nowNanos) {
    int mask = confirmedMask;
    for (int index = 0; index < homes.length; index++) {
      Home home = homes[index];
      boolean isCandidate =
          home.link.isEstablished()
              ? isResponsive(home, nowNanos) && (!isCurrent(home) || (skewedMask & 1 << index) != 0)
              : home.link.isOpening(nowNanos);
      mask |= isCandidate ? 1 << index : 0;
    }
    return mask;
  }

  /** Returns how long the last probe took. Its reply waits for no disk and no other node. */
  public long getProbeLatencyNanos(int homeIndex, long nowNanos) {
    Home home = homes[homeIndex];
    return Math.max(home.probeLatencyNanos, home.isProbing ? nowNanos - home.probeNanos : 0);
  }

  public boolean isProbing(int homeIndex) {
    return homes[homeIndex].isProbing;
  }

  /** Forgets the homes that were lost, and connects to and probes those of {@code neededMask}. */
  public void refresh(long nowNanos, int neededMask) {
    for (int index = 0; index < homes.length; index++) {
      Home home = homes[index];
      int bit = 1 << index;
      if (!isCurrent(home) && isConfirmedByHandshake(home.link, nowNanos)) {
        fullMask &= ~bit;
        skewedMask &= ~bit;
        confirmedMask |= bit;
        home.connectionNumber = home.link.getConnectionNumber();
      } else if (!isCurrent(home) || !isResponsive(home, nowNanos)) {
        confirmedMask &= ~bit;
      }
      if (((confirmedMask | ~neededMask) & bit) != 0) {
        home.confirmedNanos = nowNanos;
      }
      home.link.markUsed(nowNanos);
      if (home.link.isEstablished()) {
        boolean isBacklogged =
            home.link.getWindow(TrafficClass.REPLICA_WRITE).getPendingBytes() > CONGESTED_BYTES
                && home.link.getOldestRequestAgeNanos(nowNanos) > CONGESTED_NANOS;
        congestedMask &= isBacklogged ? ~0 : ~bit;
        if (isBacklogged || ((~confirmedMask | fullMask | refusingMask) & bit) != 0) {
          probe(index, nowNanos);
        }
      } else if ((neededMask & bit) != 0) {
        home.link = links.openLink(home.link.getDiskId());
        home.connectionNumber = 0;
      }
    }
  }

  /** Tells each connected home that has missed a copy. */
  public void reportGaps(long nowNanos) {
    for (int index = 0; index < homes.length; index++) {
      if (homes[index].missedCopyCount > 0
          && nowNanos - homes[index].probeNanos >= 2 * REPORT_INTERVAL_NANOS) {
        probe(index, nowNanos);
      }
    }
  }

  /** A saturated home may miss copies without being slower than the others, so it must know. */
  public void recordCreditWait(int homeMask, TrafficClass trafficClass) {
    for (int mask = homeMask & findConnectedMask(); mask != 0; mask &= mask - 1) {
      getLink(Integer.numberOfTrailingZeros(mask)).getWindow(trafficClass).requestWaitReport();
    }
  }

  /** Sends the due reports to these homes, in the packet of the write that they were just sent. */
  public void sendReports(int homeMask, long nowNanos) {
    for (int mask = homeMask; mask != 0; mask &= mask - 1) {
      int index = Integer.numberOfTrailingZeros(mask);
      if (homes[index].missedCopyCount > 0
          && nowNanos - homes[index].probeNanos >= REPORT_INTERVAL_NANOS) {
        probe(index, nowNanos);
      }
    }
  }

  public void probeAll(long nowNanos) {
    for (int index = 0; index < homes.length; index++) {
      probe(index, nowNanos);
    }
  }

  /**
   * Probes the homes whose last probe is older than {@code maxAgeNanos}, or that have answered
   * none.
   */
  public void renewProbes(long maxAgeNanos, long nowNanos) {
    for (int index = 0; index < homes.length; index++) {
      Home home = homes[index];
      if (home.probeLatencyNanos == 0 || nowNanos - home.probeNanos > maxAgeNanos) {
        probe(index, nowNanos);
      }
    }
  }

  /** Returns whether the handshake has just said all that a probe would. */
  private boolean isConfirmedByHandshake(Link link, long nowNanos) {
    Hello hello = link.getRemoteHello();
    return hello != null
        && hello.votingEpoch() == replicaSet.fence().epoch()
        && nowNanos - link.getEstablishedNanos() < PROBE_ROUND_NANOS;
  }

  private static boolean isCurrent(Home home) {
    return home.link.isEstablished() && home.connectionNumber == home.link.getConnectionNumber();
  }

  private static boolean isResponsive(Home home, long nowNanos) {
    return home.link.getSilenceNanos(nowNanos) <= UNRESPONSIVE_NANOS;
  }

  /** Asks a connected home whether it votes, unless it was just asked. */
  private void probe(int homeIndex, long nowNanos) {
    Home home = homes[homeIndex];
    // A machine that has restarted resets the old connection only when it receives a packet.
    long intervalNanos = home.isProbing ? UNRESPONSIVE_NANOS / 2 : PROBE_INTERVAL_NANOS;
    if (!home.link.isEstablished() || nowNanos - home.probeNanos < intervalNanos) {
      return;
    }
    home.isProbing = true;
    home.probeNanos = nowNanos;
    refusingMask &= ~(1 << homeIndex);
    long reportedCount = home.missedCopyCount;
    home.missedCopyCount = 0;
    var body = new ByteSink().putShort(replicaSet.ranges().get(0).first()).putLong(reportedCount);
    if (reportedCount > 0 && links.areAllPathsDelayed()) {
      body.putBoolean(true);
    }
    home.link.sendPaced(
        pacer,
        FrameType.PROBE,
        replicaSet.fence(),
        nowNanos + UNRESPONSIVE_NANOS,
        body.toBuffer(),
        (link, reply) -> {
          home.missedCopyCount += reply == null ? reportedCount : 0;
          handleProbeReply(homeIndex, reply);
        });
  }

  private void handleProbeReply(int homeIndex, @Nullable Frame reply) {
    Home home = homes[homeIndex];
    int bit = 1 << homeIndex;
    if (reply != null && reply.status() == Status.OK) {
      ProbeReply state = ProbeReply.decode(reply.body());
      home.senderCount = state.senderCount();
      fullMask = state.refusesNewKeys() ? fullMask | bit : fullMask & ~bit;
      growthLimitedMask =
          state.mayRefuseLargerValues() ? growthLimitedMask | bit : growthLimitedMask & ~bit;
      boolean isCongested =
          !state.hasInputBacklog() && scheduler.getNanos() - home.probeNanos > CONGESTED_NANOS;
      congestedMask = isCongested ? congestedMask | bit : congestedMask & ~bit;
    }
    home.isProbing = false;
    home.probeLatencyNanos = scheduler.getNanos() - home.probeNanos;
    int previousMask = confirmedMask;
    observe(homeIndex, reply);
    if (confirmedMask > previousMask) {
      pacer.expediteFlush();
    }
  }

  /** Learns from a home's reply as a replica. */
  void observe(int homeIndex, @Nullable Frame reply) {
    int bit = 1 << homeIndex;
    Status status = reply == null ? Status.UNAVAILABLE : reply.status();
    boolean isSkewed = status == Status.UNKNOWN_EPOCH || status == Status.STALE_EPOCH;
    boolean isVoting = !isSkewed && status != Status.UNAVAILABLE && status != Status.NOT_VOTING;
    skewedMask = isSkewed ? skewedMask | bit : skewedMask & ~bit;
    confirmedMask = isVoting ? confirmedMask | bit : confirmedMask & ~bit;
    if (reply != null) {
      homes[homeIndex].connectionNumber = homes[homeIndex].link.getConnectionNumber();
    }
  }

  /**
   * A home is full only if it says so: it may have refused a record for its size, or on request.
   */
  void requestProbe(int homeIndex) {
    refusingMask |= 1 << homeIndex;
    probe(homeIndex, scheduler.getNanos());
  }

  /** The next probe tells the home that it has missed copies, so that its repair starts. */
  void recordMissedCopies(int homeIndex, int recordCount) {
    homes[homeIndex].missedCopyCount += recordCount;
  }
}
