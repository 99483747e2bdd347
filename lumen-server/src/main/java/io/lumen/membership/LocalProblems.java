package io.lumen.membership;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's current problems. Each is logged when it begins and when it ends. Gossip, readiness,
 * the status and the metrics all read this set. Thread-safe.
 */
public final class LocalProblems {
  private static final Logger LOG = LoggerFactory.getLogger(LocalProblems.class);

  private final String nodeName;
  private final Set<Problem> problems = EnumSet.noneOf(Problem.class);
  private volatile int mask;

  public LocalProblems(String nodeName) {
    this.nodeName = nodeName;
  }

  /**
   * Adds the problem, unless it is present. {@code detail} has the measured values, for the log.
   */
  public synchronized void reportProblem(Problem problem, String detail) {
    if (problems.add(problem)) {
      mask = Problem.encodeMask(problems);
      LOG.warn(
          "Node {} has the problem {}: {} ({}). Remedy: {}.",
          nodeName,
          problem,
          problem.getCause(),
          detail,
          problem.getRemedy());
    }
  }

  /** Removes the problem, if it is present. */
  public synchronized void clearProblem(Problem problem) {
    if (problems.remove(problem)) {
      mask = Problem.encodeMask(problems);
      LOG.info("Node {} no longer has the problem {}", nodeName, problem);
    }
  }

  public List<Problem> getProblems() {
    return Problem.decodeMask(mask);
  }

  int getMask() {
    return mask;
  }
}
