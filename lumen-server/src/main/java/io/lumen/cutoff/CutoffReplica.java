package io.lumen.cutoff;

import static io.lumen.cutoff.PartitionSets.intersect;
import static io.lumen.cutoff.PartitionSets.subtract;

import io.lumen.metrics.CutoffUsage;
import io.lumen.network.PageWindow;
import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Status;
import io.lumen.ring.Cutoff;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's work as a home of cut-offs. Each ring determines the {@link Transfer}s that are due, and
 * the {@link CutoffCoordinator} of some node derives the next ring from the homes' reports. See
 * journal/decisions/cutoffs.md. The event loop owns it.
 */
public final class CutoffReplica {
  private static final Logger LOG = LoggerFactory.getLogger(CutoffReplica.class);

  /** A transfer waits for each page, so a node with few replica sets runs several for each. */
  private static final int MAX_TRANSFER_PARTITIONS = 3000;

  /** The pages of all transfers share one window, which leaves few of them overdue. */
  private static final long TARGET_PAGE_NANOS = PageFetch.OVERDUE_NANOS * 3 / 4;

  private static final int MIN_WINDOW_BYTES = 64 << 10;

  private final NodeContext context;
  private final VotingState voting;
  private final IntSupplier liveCopiedEpoch;
  private final LocalCutoffs cutoffs;
  private final PageSource pageSource;
  private final ResultReader reader;
  private final ReportBuilder reports;
  private final FutureTimeRepair futureTimeRepair;
  private final Transfer.Environment environment;
  private final List<Transfer> transfers = new ArrayList<>();
  private long stepCount;
  private int copyStepCount;

  /** The homes that the log has named since this node last stored a page. */
  private final Set<Member> loggedHomes = new HashSet<>();

  /**
   * @param liveCopiedEpoch gives the last joint epoch whose live records this node has copied
   * @param progressListener is told when {@link #hasCopied} or {@link #isRefreshing} may have
   *     changed
   */
  public CutoffReplica(
      NodeContext context,
      VotingState voting,
      PeerLinks links,
      IntSupplier liveCopiedEpoch,
      Runnable progressListener) {
    this.context = context;
    this.voting = voting;
    this.liveCopiedEpoch = liveCopiedEpoch;
    cutoffs = new LocalCutoffs(context);
    pageSource = new PageSource(context, voting, cutoffs);
    reader = new ResultReader(context, cutoffs);
    reports = new ReportBuilder(context, cutoffs);
    futureTimeRepair = new FutureTimeRepair(context, links);
    context.statistics.cutoffUsage = this::measureUsage;
    context.statistics.lacksCutoffCapacity = reports::lacksCapacity;
    environment =
        new Transfer.Environment(
            context,
            links,
            cutoffs,
            pageSource,
            context.store.createBackgroundBudget(),
            new PageWindow(MIN_WINDOW_BYTES, TARGET_PAGE_NANOS),
            transfers::size,
            this::countStep,
            progressListener);
  }

  /** Call it before any record is written under {@code ring}, and after a change of the disk ID. */
  public void onRingChanged(Ring ring) {
    transfers.forEach(Transfer::cancel);
    transfers.clear();
    cutoffs.adoptRing(ring);
    for (LocalCutoff local : cutoffs.getAll()) {
      for (ReplicaSet set : context.currentRing.getOwnSets()) {
        planOpenTransfer(ring, local, set);
        planResultTransfers(ring, local, set);
      }
    }
  }

  private boolean mustCopy(Ring ring, ReplicaSet set) {
    return ring.mustCopy(set, set.findHome(context.getDiskId()));
  }

  /** A recovery copies no open answers, so only partitions that keep two homes can close. */
  private void planOpenTransfer(Ring ring, LocalCutoff local, ReplicaSet set) {
    if (local.hasOpenSpace() && ring.getKind() != Ring.Kind.RECOVERY) {
      BitSet partitions = PartitionSets.fromRanges(set.ranges());
      if (cutoffs.isOldHome(set)) {
        BitSet unmerged =
            subtract(intersect(partitions, local.votingPartitions), local.mergedPartitions);
        addTransfer(local, set, Transfer.Kind.REFRESH_OPEN, unmerged, false);
      } else {
        addTransfer(
            local,
            set,
            Transfer.Kind.COPY_OPEN,
            subtract(partitions, local.votingPartitions),
            true);
      }
    }
  }

  /** Each owner's partitions have a transfer of their own, which follows that owner's progress. */
  private void planResultTransfers(Ring ring, LocalCutoff local, ReplicaSet set) {
    boolean isClosing = local.cutoff.isUnclosed();
    if (isClosing && !cutoffs.isOldHome(set)) {
      return;
    }
    BitSet missing = subtract(PartitionSets.fromRanges(set.ranges()), local.resultPartitions);
    Map<Long, BitSet> copiedByOwner = new LinkedHashMap<>();
    var computed = new BitSet();
    for (Cutoff.Attempt attempt : local.cutoff.attempts()) {
      // After a change of homes, the owner may have dropped a result that another home has copied.
      boolean isOwner =
          isClosing
              && attempt.ownerRunId() == context.runId
              && !set.hasChangedSince(attempt.epoch());
      (isOwner ? computed : copiedByOwner.computeIfAbsent(attempt.ownerRunId(), _ -> new BitSet()))
          .set(attempt.range().first(), attempt.range().last() + 1);
    }
    addTransfer(local, set, Transfer.Kind.COMPUTE_RESULT, intersect(computed, missing), false);
    for (BitSet copied : copiedByOwner.values()) {
      addTransfer(
          local,
          set,
          Transfer.Kind.COPY_RESULT,
          intersect(copied, missing),
          !isClosing && mustCopy(ring, set));
    }
  }

  private void addTransfer(
      LocalCutoff local,
      ReplicaSet set,
      Transfer.Kind kind,
      BitSet partitions,
      boolean isRequired) {
    for (BitSet part : PartitionSets.split(partitions, MAX_TRANSFER_PARTITIONS)) {
      transfers.add(new Transfer(environment, local, set, kind, part, isRequired));
    }
  }

  public void tick() {
    cutoffs.dropResultsWithLiveRecords();
    Ring ring = context.currentRing.getRing();
    if (ring == null || cutoffs.getAll().isEmpty() || !voting.isVerified()) {
      return;
    }
    for (LocalCutoff local : cutoffs.getAll()) {
      // An indirect pull copies no open answers, and its source may be SUSPECT from then on.
      local.refreshSourceDiskIds.addAll(voting.getIndirectSourceDiskIds());
      if (local.hasOpenSpace()
          && context.store.getSpaces().findSpace(local.getOpenSpaceId()) != null
          && context.store.refusesNewKeys()) {
        cutoffs.abstainForCapacity(local, 0);
      } else if (cutoffs.tryEndAbstention(local, ring)) {
        context.currentRing.getOwnSets().forEach(set -> planOpenTransfer(ring, local, set));
      }
    }
    transfers.removeIf(Transfer::isComplete);
    for (Transfer transfer : List.copyOf(transfers)) {
      if (hasLiveRecords(ring, transfer.set)) {
        transfer.resume();
      }
    }
    for (Member home : findAwaitedHomes().toList()) {
      if (loggedHomes.add(home)) {
        LOG.warn("The closing of a cut-off waits for the records of a home: home={}", home.name());
      }
    }
    context.committer.requestCommit();
    environment.passListener().run();
  }

  private Stream<Member> findAwaitedHomes() {
    return transfers.stream().flatMap(it -> it.findAwaitedHomes().stream()).distinct();
  }

  private boolean hasLiveRecords(Ring ring, ReplicaSet set) {
    return mustCopy(ring, set)
        ? liveCopiedEpoch.getAsInt() == ring.getEpoch()
        : voting.isCaughtUp(set);
  }

  /** Returns whether this node durably has all that the old homes can give it in this epoch. */
  public boolean hasCopied() {
    return transfers.stream().allMatch(it -> !it.isRequired || it.hasFinishedPass());
  }

  /** Returns whether this restarted node is receiving the open answers of the other homes. */
  public boolean isRefreshing() {
    return transfers.stream().anyMatch(Transfer::isRefreshProgressing);
  }

  /** Returns whether this node has yet to copy a final result, or to finish its refresh. */
  public boolean lacksRecords() {
    return transfers.stream().anyMatch(Transfer::isDeficit);
  }

  private void countStep(Transfer transfer) {
    stepCount++;
    if (findAwaitedHomes().findAny().isEmpty()) {
      loggedHomes.clear();
    }
    copyStepCount += transfer.isRequired ? 1 : 0;
  }

  /** Returns how many pages this run has stored for ring changes. */
  public int getCopyStepCount() {
    return copyStepCount;
  }

  /** Returns this node's share of each cut-off, in the order of their times. */
  public List<CutoffUsage> measureUsage() {
    return cutoffs.getAll().stream().map(reports::measureUsage).toList();
  }

  public void handleRead(Call call, Frame frame) {
    reader.handleRead(call, frame);
  }

  public void handleScan(Call call, Frame frame) {
    reader.handleScan(call, frame);
  }

  public void handleFetch(Call call, Frame frame) {
    pageSource.handleFetch(call, frame);
  }

  /** Replies with a {@link CutoffReport} of the sender's epoch, once that is durable. */
  public void handleGetReport(Call call, Frame frame) {
    if (frame.epoch() != context.currentRing.getEpoch()) {
      call.reply(Status.UNKNOWN_EPOCH);
    } else if (!voting.isVerified() || context.committer.isSaturated()) {
      call.reply(Status.NOT_VOTING);
    } else {
      futureTimeRepair.startPassIfDue();
      ByteSink report =
          reports
              .createReport(stepCount, findAwaitedHomes().map(Member::diskId).toList())
              .encode(context.currentRing.getFeatureLevel());
      context.committer.runWhenFlushed(report, () -> call.reply(report.toBuffer()));
    }
  }
}
