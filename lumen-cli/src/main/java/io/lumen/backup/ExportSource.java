package io.lumen.backup;

import java.io.IOException;

/** The records of one export. */
public abstract sealed class ExportSource permits ClusterSource, DirectorySource {
  /** Passes the latest version of every key to {@code writer} once. */
  abstract void writeRecords(ExportWriter writer) throws IOException;

  /** Returns the finished share of the partitions, from 0 to 1. Callable from any thread. */
  public abstract double getFinishedFraction();
}
