package io.lumen.repair;

import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Status;
import io.lumen.protocol.StopPreparation;
import io.lumen.protocol.StopPreparation.State;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.BackgroundBudget.Priority;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Lets a full home replace one that is about to stop. It would refuse overwrites of the records
 * that it lacks, so it fetches those first, beyond its memory limit, as the catch-up after a
 * restart does. It also runs the {@link IndirectPull} of a restarted co-replica.
 *
 * <p>Invariant: a pull is COMPLETE only if it began after the first request of its check, and
 * stored every version of its source. Each repetition of the request resumes a pull that had to
 * wait.
 */
public final class StopPulls {
  /** A pull ends after this time without a request, and fails after it without progress. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_PULL_COUNT = 256;

  private record PullKey(long checkId, int epoch, int setIndex, long sourceDiskId) {}

  private final NodeContext context;
  private final VotingState voting;
  private final PeerLinks links;
  private final BackgroundBudget budget;
  private final RandomGenerator hashKeySource;
  private final Map<PullKey, Task> tasksByKey = new HashMap<>();

  public StopPulls(NodeContext context, VotingState voting, PeerLinks links) {
    this.context = context;
    this.voting = voting;
    this.links = links;
    hashKeySource = new SplittableRandom(context.runId);
    budget = context.store.createBackgroundBudget();
  }

  /** Starts or resumes the requested pulls, and replies with their state at once. */
  public void handlePrepareStop(Call call, Frame frame) {
    var request = StopPreparation.decode(new ByteSource(frame.body()));
    tasksByKey.values().removeIf(Task::isAbandoned);
    if (context.currentRing.getRing() == null || frame.epoch() != context.currentRing.getEpoch()) {
      call.reply(Status.UNKNOWN_EPOCH);
      return;
    }
    ReplicaSet set = context.currentRing.getReplicaSet(request.partition());
    if (!voting.isVoting(set)) {
      call.reply(Status.NOT_VOTING);
      return;
    }
    State state =
        request.sourceDiskIds().stream()
            .map(
                diskId ->
                    pollPull(
                        new PullKey(request.checkId(), frame.epoch(), set.index(), diskId), set))
            .max(Comparator.naturalOrder())
            .orElse(State.COMPLETE);
    call.reply(new StopPreparation.Reply(state, context.store.mayRefuseLargerValues()).encode());
  }

  private State pollPull(PullKey key, ReplicaSet set) {
    if (set.findHome(key.sourceDiskId()) < 0
        || (tasksByKey.size() == MAX_PULL_COUNT && !tasksByKey.containsKey(key))) {
      return State.FAILED;
    }
    return tasksByKey.computeIfAbsent(key, _ -> new Task(set, key.sourceDiskId())).pollState();
  }

  private final class Task implements Pull.Owner {
    private final Pull pull;
    private long requestNanos;

    Task(ReplicaSet set, long sourceDiskId) {
      pull = new Pull(context, set, links.getLink(sourceDiskId), this);
    }

    State pollState() {
      requestNanos = context.scheduler.getNanos();
      if (pull.isComplete()) {
        return State.COMPLETE;
      } else if (pull.isOutOfCapacity()) {
        return State.DISK_FULL;
      } else if (pull.getStallNanos() > TIMEOUT_NANOS) {
        return State.FAILED;
      }
      runStep();
      return State.RUNNING;
    }

    boolean isAbandoned() {
      return context.scheduler.getNanos() - requestNanos > TIMEOUT_NANOS;
    }

    private void runStep() {
      if (!isAbandoned()) {
        pull.step(
            step -> {
              if (step.hasSucceeded()) {
                runStep();
              }
            });
      }
    }

    @Override
    public Purpose getPurpose() {
      return Purpose.RECOVERY;
    }

    @Override
    public Fingerprinter createFingerprinter() {
      return Fingerprinter.create(Fingerprinter.Scope.VERSION, hashKeySource);
    }

    @Override
    public Priority getPriority() {
      return Priority.CATCH_UP;
    }

    @Override
    public BackgroundBudget getBudget() {
      return budget;
    }

    @Override
    public void onSourceMeasured(long recordBytes) {}
  }
}
