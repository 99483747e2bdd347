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
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final String WRITE_FAILURE =
      "Cannot write to the dead letter topic; the worker's log has the producer's error. Allow the"
          + " worker to write that topic, or for a large record raise the topic's max.message.bytes"
          + " and producer.override.max.request.size. Then restart the task";

  private final @Nullable ErrantRecordReporter reporter;
  private final boolean hasTopic;
  private final RecordWarning warning;
  private final Queue<Future<Void>> pendingReports = new ArrayDeque<>();

  DeadLetterQueue(@Nullable ErrantRecordReporter reporter, boolean hasTopic, LongSupplier clock) {
    this.reporter = reporter;
    this.hasTopic = hasTopic;
    warning = new RecordWarning("Rejecting records", clock);
  }

  void reportRecord(SinkRecord record, RuntimeException cause) {
    if (reporter == null) {
      throw createFailure(
          record,
          cause,
          "To skip such records, set errors.tolerance=all and " + SinkConfig.DEAD_LETTER_TOPIC);
    }
    warning.logWarning(record, "cause=" + cause.getMessage());
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Future<Void> report = reporter.report(record, cause);
      // Connect replaces a send that has already ended by a successful future, even if it failed.
      // Only a future that is still pending has the producer's result.
      if (!hasTopic || !report.isDone()) {
        pendingReports.add(report);
        return;
      }
    }
    throw createFailure(record, cause, WRITE_FAILURE);
  }

  /** Throws if a report has failed. Never blocks. */
  void checkReports() {
    while (!pendingReports.isEmpty() && pendingReports.element().isDone()) {
      awaitOldestReport();
    }
  }

  /** Waits until every reported record is in the dead letter topic. */
  void awaitReports() {
    while (!pendingReports.isEmpty()) {
      awaitOldestReport();
    }
  }

  /** A failed report stays: Connect forgets it, and would commit when it closes the task. */
  private void awaitOldestReport() {
    try {
      pendingReports.element().get();
      pendingReports.remove();
    } catch (ExecutionException e) {
      throw new ConnectException(WRITE_FAILURE, e.getCause());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private static ConnectException createFailure(
      SinkRecord record, RuntimeException cause, String remedy) {
    return new ConnectException(
        "Cannot store a record: %s. %s. %s"
            .formatted(RecordWarning.describePosition(record), cause.getMessage(), remedy),
        cause);
  }
}
