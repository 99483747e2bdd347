package io.lumen.health;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;
import org.jspecify.annotations.Nullable;

/** The finding of one check: at most one of several problems that exclude each other. */
final class ProblemSlot {
  private final LocalProblems problems;
  private @Nullable Problem problem;

  ProblemSlot(LocalProblems problems) {
    this.problems = problems;
  }

  @Nullable Problem getProblem() {
    return problem;
  }

  void setProblem(Problem newProblem, String detail) {
    // Reported first, so that the node never appears healthy between two problems.
    problems.reportProblem(newProblem, detail);
    if (newProblem != problem) {
      clearProblem();
      problem = newProblem;
    }
  }

  void clearProblem() {
    if (problem != null) {
      problems.clearProblem(problem);
      problem = null;
    }
  }
}
