package io.lumen.membership;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The body of a {@link Datagram}. */
sealed interface Message {
  /**
   * Proof of life.
   *
   * @param isPeriodic false for the immediate answer to a new subscriber, which is not a sample
   * @param isSubscribing the sender observes the receiver, and asks for its heartbeats
   * @param viewDigest differs between two nodes if one knows something that the other does not
   * @param voteCount see {@link VoteReport.Count}; empty below feature level 3
   * @param deleteEpoch see {@link Membership#getDeleteEpoch}
   */
  record Heartbeat(
      boolean isPeriodic,
      boolean isSubscribing,
      LoadReport load,
      CopyReport copies,
      VersionedTotals totals,
      long viewDigest,
      OptionalLong voteCount,
      int deleteEpoch)
      implements Message {}

  /** Node records to merge. */
  record Update(Origin origin, List<NodeRecord> records) implements Message {}

  /** Asks for the records of every bucket whose digest differs at the receiver. */
  record SyncRequest(List<Integer> bucketDigests) implements Message {}

  /** Asks the receiver to observe a node, and to report its evidence. */
  record ProbeRequest(long subjectDiskId) implements Message {}

  /**
   * {@code voteCount} is that of the subject's latest heartbeat, if recent, from feature level 5.
   */
  record ProbeReport(long subjectDiskId, Evidence evidence, VoteReport.@Nullable Count voteCount)
      implements Message {}

  /** Answers a datagram of another cluster. Never answered. */
  record WrongCluster() implements Message {}

  /** Asks for the receiver's part of a {@link Survey}. */
  record ReportRequest(long surveyId) implements Message {}

  record ReportAnswer(long surveyId, NodeReport report) implements Message {}

  /** Asks for a {@link LeaseGrant}. It is sent from feature level 5. */
  record LeaseRequest(long requestId) implements Message {}

  /** Shows that the sender does not hold the requester to be DOWN. */
  record LeaseGrant(long requestId) implements Message {}

  /** Why records were sent. Ordinals are sent: append only. */
  enum Origin {
    /** Recent changes, which the receiver passes on if they are new to it. */
    RUMOR,
    /** The answer to a {@link SyncRequest}; of any age, and not passed on. */
    SYNC,
    /** A record about the receiver that it may have to refute. Never answered by another one. */
    CORRECTION
  }
}
