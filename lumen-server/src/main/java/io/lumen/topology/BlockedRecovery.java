package io.lumen.topology;

import java.util.List;

/** The clause of a home's activity that names the member for which its recovery waits. */
public final class BlockedRecovery {
  private static final String PREFIX = "; the recovery waits for ";

  private BlockedRecovery() {}

  public static String formatClause(String sourceName) {
    return PREFIX
        + sourceName
        + ": repair it, or stop it to continue without the records that only it holds";
  }

  /** Returns the first such clause in sort order, or an empty string. */
  static String findClause(List<String> activities) {
    return activities.stream()
        .filter(activity -> activity.contains(PREFIX))
        .map(activity -> activity.substring(activity.indexOf(PREFIX)))
        .sorted()
        .findFirst()
        .orElse("");
  }
}
