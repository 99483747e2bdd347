package io.lumen.routing;

import io.lumen.network.Scheduler;
import io.lumen.quorum.RequestMetrics;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the queues of one router share.
 *
 * @param usualLatencies the latency of each kind of operation, over all replica sets
 * @param relayBypass tries to acquire the permit to bypass the relay set with this index
 * @param mayCoordinate tells whether the writes of a saturated set may take the direct path
 * @param resubmitter takes the records that must go to their own homes under the newest ring
 * @param refusalListener gets the reason of a forbidden request, and null after a write succeeds
 */
record QueueEnvironment(
    Scheduler scheduler,
    Directory directory,
    RequestMetrics metrics,
    RouterConfig config,
    ResendBudget budget,
    Function<OperationKind, LatencyEstimator> usualLatencies,
    IntPredicate relayBypass,
    BooleanSupplier mayCoordinate,
    Backlog writeBacklog,
    Backlog readBacklog,
    Request.Sink resubmitter,
    Consumer<@Nullable String> refusalListener) {
  Backlog getBacklog(boolean isWrite) {
    return isWrite ? writeBacklog : readBacklog;
  }
}
