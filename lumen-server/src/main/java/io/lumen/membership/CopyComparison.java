package io.lumen.membership;

/** The report in a peer's heartbeat, and this node's own count when that heartbeat arrived. */
public record CopyComparison(
    long peerRunId, CopyReport peerReport, long ownCopyCount, long arrivalNanos) {
  /**
   * Returns this comparison, with each value advanced by that of {@code last} less {@code first}.
   */
  public CopyComparison addInterval(CopyComparison first, CopyComparison last) {
    return new CopyComparison(
        peerRunId,
        new CopyReport(
            peerReport.copyCount() + last.peerReport.copyCount() - first.peerReport.copyCount(),
            peerReport.saturatedNanos()
                + last.peerReport.saturatedNanos()
                - first.peerReport.saturatedNanos()),
        ownCopyCount + last.ownCopyCount - first.ownCopyCount,
        arrivalNanos + last.arrivalNanos - first.arrivalNanos);
  }
}
