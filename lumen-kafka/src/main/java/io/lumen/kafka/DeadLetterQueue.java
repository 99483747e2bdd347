package io.lumen.kafka;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Reports records that can never be stored. A record that cannot be reported fails the task. */
final class DeadLetterQueue {
  private static final String WRITE_FAILURE =
      "Cannot write to the dead letter topic. Allow the worker to write that topic, or for a large"
          + " record raise the topic's max.message.bytes and producer.override.max.request.size."
          + " Then restart the task, which also creates a missing topic";

  private record Report(String description, Future<Void> result) {}

  private final @Nullable ErrantRecordReporter reporter;
  private final RecordWarning warning;
  private final Queue<Report> pendingReports = new ArrayDeque<>();

  DeadLetterQueue(@Nullable ErrantRecordReporter reporter, LongSupplier clock) {
    this.reporter = reporter;
    warning = new RecordWarning("Rejecting records", clock);
  }

  void reportRecord(SinkRecord record, RuntimeException cause) {
    if (reporter == null) {
      throw new ConnectException(
          "%s. To skip such records, set %s"
              .formatted(describeRejection(record, cause), SinkConfig.DEAD_LETTER_TOPIC),
          cause);
    }
    warning.logWarning(record, "cause=" + cause.getMessage());
    var report = new Report(describeRejection(record, cause), reporter.report(record, cause));
    pendingReports.add(report);
    if (report.result().isDone()) {
      // A send that has blocked until its timeout must not be repeated for each further record.
      awaitReport(report);
    }
  }

  /** Throws if a report has failed. Never blocks. */
  void checkReports() {
    while (!pendingReports.isEmpty() && pendingReports.element().result().isDone()) {
      awaitOldestReport();
    }
  }

  /** Waits until every reported record is in the dead letter topic. */
  void awaitReports() {
    while (!pendingReports.isEmpty()) {
      awaitOldestReport();
    }
  }

  /** A failed report stays, because Connect commits when it closes the failed task. */
  private void awaitOldestReport() {
    awaitReport(pendingReports.element());
    pendingReports.remove();
  }

  private static void awaitReport(Report report) {
    try {
      report.result().get();
    } catch (ExecutionException e) {
      throw new ConnectException(report.description() + ". " + WRITE_FAILURE, e.getCause());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private static String describeRejection(SinkRecord record, RuntimeException cause) {
    return "Cannot store a record: "
        + RecordWarning.describePosition(record)
        + ". "
        + cause.getMessage();
  }
}
