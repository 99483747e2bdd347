package io.lumen.peer;

import io.lumen.membership.Membership;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Hello;
import io.lumen.ring.Ring;
import io.lumen.storage.RecordStore;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The highest durable commit that this node has seen from each other disk, and from which run.
 *
 * <p>Invariant: a run's commits are recorded only after its recovered commit, from its handshake or
 * from gossip, has been checked, so a rolled-back disk cannot overwrite the evidence against it.
 */
public final class Witnesses {
  private static final String METADATA_KEY = "witnesses";

  private final RecordStore store;
  private final Membership membership;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private boolean hasChanged;
  private long persistedCommit;
  private int admissionCount;

  private static final class Entry {
    long runId;
    long commit;

    /** The run of the last accepted handshake, or 0. */
    long admittedRunId;
  }

  /** {@code membership} supplies the commits that heartbeats have carried. */
  public Witnesses(RecordStore store, Membership membership) {
    this.store = store;
    this.membership = membership;
    persistedCommit = store.getRecoveredCommit();
    byte[] stored = store.getMetadata(METADATA_KEY);
    for (var source = new ByteSource(stored == null ? new byte[0] : stored);
        source.hasRemaining(); ) {
      Entry entry = getEntry(source.getLong());
      entry.runId = source.getLong();
      entry.commit = source.getLong();
    }
  }

  /** Returns whether the sender recovered less than an earlier run of its disk had made durable. */
  public boolean isRolledBack(Hello hello) {
    Entry entry = getEntry(hello.diskId());
    observeHeartbeats(hello.diskId(), entry);
    if (hasLaterCommit(hello.diskId(), hello.runId(), hello.recoveredCommit())) {
      return true;
    }
    admissionCount += entry.admittedRunId == hello.runId() ? 0 : 1;
    entry.admittedRunId = hello.runId();
    observe(hello, hello.recoveredCommit());
    return false;
  }

  /** Returns whether gossip shows a run of this node that a handshake would find rolled back. */
  boolean isRolledBack(NodeInfo node) {
    return node.hasAddress()
        && hasLaterCommit(node.diskId(), node.runId(), node.report().recoveredCommit());
  }

  /** Any two live nodes can be each other's witnesses, whether or not they share a partition. */
  static boolean canExchangeEvidence(NodeInfo node) {
    return node.state() != NodeState.DOWN;
  }

  private boolean hasLaterCommit(long diskId, long runId, long recoveredCommit) {
    Entry entry = entries.get(diskId);
    // Datagrams are evidence even if their run never completed a handshake with this node.
    return (entry != null && entry.runId != runId && entry.commit > recoveredCommit)
        || membership.getHighestCommitOfOtherRuns(diskId, runId) > recoveredCommit;
  }

  Hello.WitnessedCommit getHighestCommit(long diskId) {
    Entry entry = entries.get(diskId);
    if (entry == null) {
      return Hello.WitnessedCommit.NONE;
    }
    observeHeartbeats(diskId, entry);
    return new Hello.WitnessedCommit(entry.runId, entry.commit);
  }

  /** Returns the run of the disk's last accepted handshake, or 0 if there was none. */
  long getAdmittedRunId(long diskId) {
    Entry entry = entries.get(diskId);
    return entry == null ? 0 : entry.admittedRunId;
  }

  /** Returns how often a new run has been admitted. */
  int getAdmissionCount() {
    return admissionCount;
  }

  /** Records a commit from the run that sent {@code hello}. */
  public void observe(Hello hello, long durableCommit) {
    update(getEntry(hello.diskId()), hello.runId(), durableCommit);
  }

  private void observeHeartbeats(long diskId, Entry entry) {
    update(entry, entry.admittedRunId, membership.getWitnessedCommit(diskId, entry.admittedRunId));
  }

  /** Records the heartbeats of the nodes that this one observes, also without a connection. */
  private void observeSubjects() {
    for (NodeInfo node : membership.getView().getNodes()) {
      if (!Double.isNaN(membership.getPhi(node.diskId())) && !isRolledBack(node)) {
        update(
            getEntry(node.diskId()),
            node.runId(),
            membership.getWitnessedCommit(node.diskId(), node.runId()));
      }
    }
  }

  private void update(Entry entry, long runId, long commit) {
    if (commit > entry.commit) {
      entry.runId = runId;
      entry.commit = commit;
      hasChanged = true;
    }
  }

  private Entry getEntry(long diskId) {
    return entries.computeIfAbsent(diskId, unused -> new Entry());
  }

  /**
   * Stores the entries, but only if the node has committed something else since the last time.
   * Otherwise idle neighbours would commit forever, each to record the other's commit.
   */
  public void persist(Ring ring) {
    entries.forEach(this::observeHeartbeats);
    observeSubjects();
    if (!hasChanged || store.getPendingCommit() <= persistedCommit) {
      return;
    }
    entries.keySet().removeIf(diskId -> ring.findMember(diskId) == null);
    var sink = new ByteSink();
    entries.forEach(
        (diskId, entry) -> sink.putLong(diskId).putLong(entry.runId).putLong(entry.commit));
    store.putMetadata(METADATA_KEY, sink.toArray());
    persistedCommit = store.getPendingCommit();
    hasChanged = false;
  }
}
