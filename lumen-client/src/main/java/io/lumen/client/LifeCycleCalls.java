package io.lumen.client;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.routing.LifeCycleException;
import io.lumen.routing.RecordLifeCycle;
import io.lumen.routing.RecordLifeCycle.Deletion;
import io.lumen.routing.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Starts writes with generations, and deletes; failures have the types of the public API. */
final class LifeCycleCalls {
  private LifeCycleCalls() {}

  /** Checks the whole call before it is split, so that a refused one has written nothing. */
  static CompletableFuture<List<Outcome>> writeRecords(
      RequestSubmitter submitter, RecordList records) {
    if (RecordLifeCycle.hasClockFields(records)) {
      RecordLifeCycle.checkClock(records, System.currentTimeMillis());
    }
    return submitter.submitWrite(records);
  }

  /** If the key cannot be read, the result has that outcome, and no sequence. */
  static CompletableFuture<Deletion> deleteCurrent(RequestSubmitter submitter, byte[] key) {
    long startNanos = System.nanoTime();
    return translateRefusal(
            submitter.submitQuery(
                router -> {
                  long routerStartNanos = router.getEnvironment().scheduler().getNanos();
                  return router
                      .getLifeCycle()
                      .deleteCurrent(key)
                      .thenApply(deletion -> checkNotRefused(deletion, router))
                      .thenCompose(
                          deletion -> reportIfAbsent(router, key, deletion, routerStartNanos));
                }))
        .exceptionallyCompose(
            failure ->
                LumenException.unwrap(failure) instanceof LumenException e
                    ? CompletableFuture.completedFuture(
                        new Deletion(KeyVersion.NEVER_WRITTEN, e.getOutcome()))
                    : CompletableFuture.failedFuture(failure))
        .thenApply(
            deletion -> {
              submitter.checkRole(startNanos, deletion.outcome());
              return deletion;
            });
  }

  /** Without a write, no node would check the role or log the delete. */
  private static CompletableFuture<Deletion> reportIfAbsent(
      Router router, byte[] key, Deletion deletion, long startNanos) {
    if (deletion.version().sequence() != Records.ABSENT) {
      return CompletableFuture.completedFuture(deletion);
    }
    return router
        .getLifeCycle()
        .reportAbsentDelete(key, startNanos)
        .thenApply(
            refusalReason -> {
              if (refusalReason != null) {
                throw new AdminClient.RefusedException(refusalReason);
              }
              return deletion;
            });
  }

  /**
   * Only a refusal fails the query, whose failure may be replaced by a connection error, which
   * promises that nothing was written.
   */
  private static Deletion checkNotRefused(Deletion deletion, Router router) {
    if (!deletion.outcome().isRefusal()) {
      return deletion;
    }
    String refusalReason = router.getRefusalReason();
    throw refusalReason == null
        ? new LumenException(deletion.outcome())
        : new AdminClient.RefusedException(refusalReason);
  }

  static <T> CompletableFuture<T> translateRefusal(CompletableFuture<T> future) {
    return future.exceptionallyCompose(
        failure ->
            CompletableFuture.failedFuture(
                LumenException.unwrap(failure) instanceof LifeCycleException refusal
                    ? new AdminClient.RefusedException(String.valueOf(refusal.getMessage()))
                    : failure));
  }
}
