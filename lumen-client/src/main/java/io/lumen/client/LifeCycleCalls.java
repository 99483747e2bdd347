package io.lumen.client;

import io.lumen.protocol.Outcome;
import io.lumen.routing.LifeCycleException;
import io.lumen.routing.RecordLifeCycle;
import io.lumen.routing.Router;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Starts deletes and resets, and reports their failures in the types of the public API. */
final class LifeCycleCalls {
  private LifeCycleCalls() {}

  static CompletableFuture<Outcome> deleteCurrent(RequestSubmitter submitter, byte[] key) {
    return submitMutation(submitter, lifeCycle -> lifeCycle.deleteCurrent(key))
        .exceptionallyCompose(
            failure ->
                LumenException.unwrap(failure) instanceof LumenException e
                    ? CompletableFuture.completedFuture(e.getOutcome())
                    : CompletableFuture.failedFuture(failure));
  }

  static CompletableFuture<Void> resetKey(RequestSubmitter submitter, byte[] key) {
    return submitMutation(submitter, lifeCycle -> lifeCycle.resetKeyAsAdmin(key))
        .thenAccept(outcome -> {});
  }

  static <T> CompletableFuture<T> translateRefusal(CompletableFuture<T> future) {
    return future.exceptionallyCompose(
        failure ->
            CompletableFuture.failedFuture(
                LumenException.unwrap(failure) instanceof LifeCycleException refusal
                    ? new AdminClient.RefusedException(String.valueOf(refusal.getMessage()))
                    : failure));
  }

  /**
   * The future fails unless the outcome is acknowledged. Only a refusal fails the query, whose
   * failure may be replaced by a connection error, which promises that nothing was written.
   */
  private static CompletableFuture<Outcome> submitMutation(
      RequestSubmitter submitter, Function<RecordLifeCycle, CompletableFuture<Outcome>> mutation) {
    return translateRefusal(
            submitter.submitQuery(
                router ->
                    mutation
                        .apply(router.getLifeCycle())
                        .thenApply(outcome -> checkNotRefused(outcome, router))))
        .thenApply(
            outcome -> {
              if (!outcome.isAcknowledged()) {
                throw new LumenException(outcome);
              }
              return outcome;
            });
  }

  private static Outcome checkNotRefused(Outcome outcome, Router router) {
    String refusalReason = router.getRefusalReason();
    if (outcome.isRefusal() && refusalReason != null) {
      throw new AdminClient.RefusedException(refusalReason);
    } else if (outcome.isRefusal()) {
      throw new LumenException(outcome);
    }
    return outcome;
  }
}
