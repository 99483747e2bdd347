package io.lumen.membership;

/** The report in a peer's heartbeat, and this node's own count when that heartbeat arrived. */
public record CopyComparison(
    long peerRunId, CopyReport peerReport, long ownCopyCount, long arrivalNanos) {}
