package io.lumen.simulation.cluster;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The removal of one protocol rule, to show that the tests detect its absence. Each rule is a
 * method of its own, which the mutation makes return a constant or do nothing.
 */
public enum Mutation {
  NO_FSYNC("simulation.SimulatedDisk$Handle", "syncFile", null),
  NO_READ_WRITE_BACK("quorum.ReadRound", "needsWriteBack", 0),
  NO_DURABLE_ONLY_READS("replication.ReplicaReader", "isDurable", 1),
  ONE_COPY_SOURCE("repair.CatchUp", "countRequiredCopySources", 1),
  NO_DIGEST_CONFIRMATION("repair.BackgroundRepair$PullOwner", "trustsWatermark", 1),
  WATERMARK_IN_OPEN_COMMIT("repair.RepairSource", "isDurable", 1),
  WATERMARK_PASSES_OMISSIONS("repair.RecordReceiver", "hasOmittedRecords", 0),
  WATERMARK_SURVIVES_DROP("peer.Watermarks", "removePartition", null),
  WATERMARK_SURVIVES_DISK_ID("peer.Watermarks", "discardAfterDiskIdChange", null),
  WATERMARK_OF_ANY_SOURCE("peer.Watermarks", "isOfSource", 1),
  NO_EPOCH_FENCE("ring.ReplicaSet", "hasChangedSince", 0),
  NO_PARALLEL_EPOCH_FENCE("replication.ParallelReplica$Worker", "passesFence", 1),
  NO_JOINT_QUORUM("ring.ReplicaSet", "isNewQuorum", 1),
  CONFLICTS_REACH_NEW_HOMES("quorum.Coordinator", "selectDeferredHomes", 0),
  COPY_BY_DIGESTS("repair.CatchUp$Task", "usesDigests", 1),
  VOTE_BEFORE_ADOPTION("peer.EpochFence", "hasAdoptedEpoch", 1),
  NO_VERSION_FENCE("node.VersionFence", "isCompatible", 1),
  NO_RUN_ANNOUNCEMENT("peer.Caller", "announceAdmittedRuns", null),
  VOTES_OF_OTHER_RUNS("quorum.Round", "discardVotesOfOtherRuns", null),
  SOURCE_BEFORE_CATCH_UP("repair.RepairSource", "isCopySource", 1),
  VOTE_WITHOUT_CAPACITY("quorum.WriteRound", "hasQuorumWithRoom", 1),
  REFUSAL_AFTER_STORED_COPY("quorum.WriteRound", "mayHaveStored", 0),
  REFUSAL_AFTER_EARLIER_ATTEMPT("routing.Operation", "mayOtherAttemptHaveApplied", 0),
  REFUSAL_AFTER_RING_CHANGE("routing.Request$Write", "markIndeterminate", null),
  OUTCOME_OF_ONE_HOME("quorum.WriteRound", "needsAgreement", 0),
  UNORDERED_WRITES("routing.WriteSequencer", "addRequest", null),
  KEY_MOVES_WITH_OPEN_WRITES("client.KeyRanges$Move", "isSlotIdle", 1),
  RESP_READ_MISSES_EARLIER_WRITE("resp.OverlappedWrites", "recordWrite", null),
  RESP_READ_IGNORES_REJECTION("resp.OverlappedWrites", "isOutdated", 0),
  RESP_WRITE_PASSES_READ("resp.KeyOrder", "recordRead", 0),
  ANY_HALF_OF_ACCEPTORS("topology.PaxosQuorum", "excludesOnlyOneRack", 1),
  NO_RECOVERY_RESERVE("repair.CatchUp$Task", "needsRecoveryReserve", 0),
  CATCH_UP_ENDS_AT_ONCE("repair.CatchUp$Task", "isComplete", 1),
  DISK_IS_ALWAYS_FULL("storage.CommitLog", "isDiskFull", 1),
  ONLY_CO_REPLICA_WITNESSES("peer.Witnesses", "canExchangeEvidence", 0),
  NO_PROGRESS_TIMEOUT("topology.CopyProgress", "isStalled", 0),
  NO_PARTIAL_REPLIES("replication.PartialReplies", "addCall", null),
  UNDECIDED_IS_A_VOTE("quorum.WriteRound$Exceptions", "getUndecidedMask", 0),
  GENERATIONS_ARE_EQUAL("protocol.Records", "compareGenerations", 0),
  STALE_IS_SUPERSEDED("storage.RecordApplier", "compareGenerations", 0),
  EARLIER_VALUE_WINS("quorum.ReadVotes", "findMajorityMask", 0),
  NO_WRITE_BACK_AFTER_RECOVERY("topology.RecordWriteBack", "prepareAdoption", null),
  JOIN_BEFORE_WRITE_BACK("topology.RingLearner", "delaysJoin", 0),
  NO_GENERATION_LIMIT("storage.RecordApplier", "exceedsGenerationLimit", 0),

  WRITE_PASSES_OTHER_GENERATION("routing.WriteChain$OpenWrites", "hasOtherGeneration", 0),
  REPLAY_OMITS_SHARD_TOTALS("storage.ShardLoader", "mergeChanges", null),
  PARALLEL_WRITE_IS_NOT_LOGGED("storage.RecordGroup", "logRecords", null),
  NO_ERASURE("storage.LogEraser", "requestErasure", null),
  NO_ERASURE_AFTER_RESTART("storage.LogEraser", "resumeErasure", null),
  NO_ERASURE_OF_RECYCLED_SEGMENTS("storage.LogEraser$Round", "hasStaleContentAt", 0),
  COMMIT_DURING_ZEROING("storage.CommitLog", "holdCommitsAt", null),
  CUTOFF_LOSES_REPLACED_VERSION("cutoff.OpenRule", "addReplacedRecord", null),
  FAST_PATH_SKIPS_CUTOFF("storage.FastPath", "requiresHook", 0),
  CUTOFF_IGNORES_SUPERSEDED_WRITE("cutoff.OpenRule", "addSupersededRecord", null),
  CUTOFF_TAKES_CONFLICT("cutoff.OpenRule", "isRejected", 0),
  CUTOFF_TAKES_LATE_COPY("cutoff.OpenRule", "isClientWrite", 1),
  CUTOFF_TAKES_OVERTAKEN_CONFLICT("routing.WriteChain$Entry", "mayConflict", 0),
  CUTOFF_TRUSTS_LIVE_RECORDS("cutoff.LocalCutoffs", "hasStoredLaterTime", 0),
  CUTOFF_VOTE_WITHOUT_CAPACITY("cutoff.LocalCutoffs", "abstainForCapacity", null),
  CUTOFF_ALWAYS_HAS_LATER_TIME("cutoff.LocalCutoffs", "hasStoredLaterTime", 1),
  CUTOFF_NEVER_FITS("storage.KeySpaces", "hasCapacity", 0),
  CUTOFF_ATTEMPTS_SHARE_RESULT("cutoff.LocalCutoff", "hasSameAttempt", 1),
  CUTOFF_CLOSES_ON_ONE_HOME("cutoff.ClosingPlanner", "getRequiredHolderCount", 1),
  CUTOFF_FROM_ONE_SOURCE("cutoff.SourceQuorum", "getRequiredSourceCount", 1),
  CUTOFF_IGNORES_MAJORITY("cutoff.PageMerger", "isMajorityValue", 0),
  CUTOFF_READ_WITHOUT_RESULT("cutoff.ResultReader", "hasResult", 1),
  CUTOFF_READ_BEFORE_CLOSING("cutoff.ResultReader", "isFinal", 1),
  CUTOFF_FORGETS_CONFLICT("cutoff.OpenRule", "addConflictVersion", null),
  CUTOFF_IGNORES_LATER_VALUE("cutoff.PageMerger", "markLaterValue", null),
  CUTOFF_REFRESH_SKIPS_HOME("cutoff.SourceQuorum", "lacksRefreshSource", 0),
  CUTOFF_BEFORE_REFRESH("cutoff.SourceQuorum", "hasRefreshedQuorum", 1),
  CUTOFF_PAGE_OMITS_BACKLOG("cutoff.PageSource", "hasAllOpenEntries", 1),
  CUTOFF_DELAYS_NO_RING_CHANGE("cutoff.CutoffReplica", "hasCopied", 1),
  CUTOFF_SURVIVES_RECOVERY("allocation.RingChanges", "failUnclosedCutoffs", null),
  ANY_RECEIVE_TIME("protocol.Records", "compareTimes", 0),
  SILENT_FROM_ONE_LIST("routing.KeyUnion", "isUnanimous", 1),
  COUNT_FROM_ONE_HOME("outage.SilentSummary", "haveSameDigest", 1),
  KEY_COUNT_WITHOUT_AGREEMENT("routing.KeySummary", "isAgreed", 1),
  COUNT_FROM_AN_EARLIER_PASS("outage.SharedCounts", "isOlderThanTicket", 0),
  RETURN_BY_BACKFILL("outage.SilenceEvents", "isRecent", 1),
  FEED_FROM_ONE_HOME("feed.ChangeListing$Attempt", "isQuorum", 1),
  FEED_EMITS_UNCONFIRMED("feed.ChangeMerger", "isAgreed", 1),
  FEED_PASSES_UNREAD_VERSION("feed.ChangeMerger", "keepCommit", null),
  FEED_BEFORE_FSYNC("replication.ChangeLister$Reply", "requireCommit", null),
  FEED_IGNORES_RECOVERY("feed.FeedCursor", "isRecovered", 0),
  SILENT_WITHOUT_FINAL_FILTER("routing.SilentScan", "isSilent", 1),
  SILENT_WITHOUT_TOMBSTONES("storage.SilenceScanner", "mayHideSilentVersion", 0),
  SILENT_BEFORE_FSYNC("replication.SilentLister$Listing", "requireCommit", null);

  private final String className;
  private final String methodName;

  /** 0 for false, 1 for true, or null for a void method. */
  private final @Nullable Integer result;

  Mutation(String className, String methodName, @Nullable Integer result) {
    this.className = "io.lumen." + className;
    this.methodName = methodName;
    this.result = result;
  }

  /** Throws {@link IllegalArgumentException} unless the class has one such method. */
  void checkMethod() {
    MethodStub.createStubbedClass(className, methodName, result);
  }

  /** Runs {@code action} while the rule is removed from every node and client in this JVM. */
  public <T> T applyDuring(Supplier<T> action) {
    try (var _ = new MethodStub(className, methodName, result)) {
      return action.get();
    }
  }
}
