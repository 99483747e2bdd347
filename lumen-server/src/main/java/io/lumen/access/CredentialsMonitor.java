package io.lumen.access;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;
import io.lumen.metrics.Metric;
import io.lumen.metrics.NodeStatistics;
import io.lumen.network.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reloads a node's credentials on request, and reports their problems and metrics. */
public final class CredentialsMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialsMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  /** A rejection is reported for this many checks, which outlasts a client's reconnect interval. */
  private static final int REJECTION_CHECK_COUNT = 20;

  /** An unknown token is reported once its rejections have lasted for this many checks. */
  private static final int PERSISTENCE_CHECK_COUNT = 3 * REJECTION_CHECK_COUNT;

  private final AccessControl access;
  private final LocalProblems problems;
  private final NodeStatistics statistics;
  private int remainingRejectionChecks;

  /** The consecutive checks with {@link #remainingRejectionChecks}, and so without a long gap. */
  private int rejectionPeriodChecks;

  private long staleRejectionCount;

  public CredentialsMonitor(
      AccessControl access, LocalProblems problems, NodeStatistics statistics) {
    this.access = access;
    this.problems = problems;
    this.statistics = statistics;
  }

  /** Starts the periodic checks. Call it on the node's event loop, which owns the statistics. */
  public void startChecks(Scheduler scheduler) {
    statistics.accessMetrics = this::collectMetrics;
    if (!access.isOpen()) {
      checkCredentials();
      scheduler.repeat(CHECK_INTERVAL_NANOS, this::checkCredentials);
    }
  }

  /** Blocks while it reads the files, so it must not run on an event loop. */
  public synchronized void reloadCredentials() {
    if (access.isOpen()) {
      LOG.info("There are no credentials to reload: the node runs without --credentials");
      return;
    }
    List<String> errors = access.reloadFiles();
    // Clearing first lets each failed attempt log its own errors.
    problems.clearProblem(Problem.CREDENTIALS_NOT_RELOADED);
    if (errors.isEmpty()) {
      LOG.info("Reloaded the credentials: certificateExpiry={}", access.getCertificateExpiry());
    } else {
      problems.reportProblem(Problem.CREDENTIALS_NOT_RELOADED, String.join("; ", errors));
    }
  }

  private void checkCredentials() {
    Instant expiry = access.getCertificateExpiry();
    if (expiry != null) {
      checkExpiry(expiry);
    }
    access.getGrants().closeExpiredChannels();
    checkRejections(access.getGrants());
  }

  /**
   * A mistyped token is no problem of the node; a stale one is, and so is a client that retries.
   */
  private void checkRejections(GrantTable grants) {
    long newStaleCount = grants.getStaleRejectionCount();
    long rejectionCount = grants.getRejectionCount();
    boolean hasStaleRejection = newStaleCount > staleRejectionCount;
    boolean hasRejection =
        hasStaleRejection || rejectionCount > statistics.authenticationFailureCount;
    staleRejectionCount = newStaleCount;
    statistics.authenticationFailureCount = rejectionCount;
    remainingRejectionChecks =
        hasRejection ? REJECTION_CHECK_COUNT : Math.max(0, remainingRejectionChecks - 1);
    rejectionPeriodChecks = remainingRejectionChecks == 0 ? 0 : rejectionPeriodChecks + 1;
    if (hasStaleRejection || (hasRejection && rejectionPeriodChecks > PERSISTENCE_CHECK_COUNT)) {
      problems.reportProblem(Problem.TOKEN_REJECTED, String.valueOf(grants.getLastRejection()));
    } else if (remainingRejectionChecks == 0) {
      problems.clearProblem(Problem.TOKEN_REJECTED);
    }
  }

  private List<Metric> collectMetrics() {
    Map<String, Double> expiries = new TreeMap<>();
    for (Grant grant : access.getGrants().getIndex().grants) {
      Instant expiry = grant.expiry();
      if (expiry != null) {
        expiries.merge(grant.getPrincipal(), (double) expiry.getEpochSecond(), Math::min);
      }
    }
    List<Metric> metrics = new ArrayList<>(access.getAuditLog().collectMetrics());
    metrics.add(
        new Metric.Labeled(
            "lumen_token_expiry_timestamp_seconds",
            "When a named token expires.",
            false,
            "principal",
            expiries));
    return metrics;
  }

  private void checkExpiry(Instant expiry) {
    statistics.certificateExpirySeconds = expiry.getEpochSecond();
    Duration validity = Duration.between(Instant.now(), expiry);
    boolean isExpiring = validity.isPositive() && validity.compareTo(EXPIRY_WARNING_PERIOD) <= 0;
    setProblem(Problem.CERTIFICATE_EXPIRING, isExpiring, "notAfter=" + expiry);
    setProblem(Problem.CERTIFICATE_EXPIRED, !validity.isPositive(), "notAfter=" + expiry);
  }

  private void setProblem(Problem problem, boolean isPresent, String detail) {
    if (isPresent) {
      problems.reportProblem(problem, detail);
    } else {
      problems.clearProblem(problem);
    }
  }
}
