package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.ChangePage;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.feed.ChangeFeed;
import io.lumen.feed.FeedFilter;
import io.lumen.outage.CountRequest;
import io.lumen.outage.PrefixCounts;
import io.lumen.outage.SharedCounts;
import io.lumen.outage.SilentQuery;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.RouterConfig;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A count and a page of the feed end with their result, or at the client's deadline. */
class QueryDeadlineTest extends RawRecordFixture {
  private static final int SHARED_ENTRY_COUNT = 8;
  private static final int PENDING_STATE = 0;
  private static final int COUNTED_STATE = 1;

  @ParameterizedTest(name = "isCount={0}")
  @ValueSource(booleans = {true, false})
  void queryWithoutAQuorumFailsAtTheClientTimeout(boolean isCount) {
    startWithTimeout(1);
    cluster.getNodes().subList(0, 2).forEach(node -> node.getProcess().pause());
    long startNanos = cluster.getSimulation().getNanos();

    assertThat(cluster.join(startQuery(isCount))).isEqualTo(Outcome.TIMEOUT);
    assertThat(cluster.getSimulation().getNanos() - startNanos)
        .isBetween(MILLISECONDS.toNanos(1000), MILLISECONDS.toNanos(1100));
  }

  @ParameterizedTest(name = "isCount={0}")
  @ValueSource(booleans = {true, false})
  void queryOutlastsAnOutageWithinALongerTimeout(boolean isCount) {
    startWithTimeout(30);
    cluster.getNodes().forEach(node -> node.getProcess().pause());
    CompletableFuture<Object> result = startQuery(isCount);
    runForSeconds(8);
    cluster.getNodes().forEach(node -> node.getProcess().resume());

    assertThat(cluster.join(result)).isNotInstanceOf(Outcome.class);
  }

  @ParameterizedTest(name = "isCount={0}")
  @ValueSource(booleans = {true, false})
  void queryAvoidsAnyPausedHomeWithinAShortTimeout(boolean isCount) {
    startWithTimeout(1);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().pause();
      assertThat(cluster.join(startQuery(isCount))).isNotInstanceOf(Outcome.class);
      node.getProcess().resume();
      runForSeconds(5);
    }
  }

  @ParameterizedTest(name = "isCount={0}")
  @ValueSource(booleans = {true, false})
  void queryAcceptsRepliesAfterARoundTripOfOneSecond(boolean isCount) {
    startWithTimeout(5);
    assertThat(cluster.join(startQuery(isCount))).isNotInstanceOf(Outcome.class);
    var network = cluster.getNetwork();
    long delayNanos = MILLISECONDS.toNanos(500);
    network.setConditions(network.getConditions().withDelay(delayNanos, delayNanos + 1));

    assertThat(cluster.join(startQuery(isCount))).isNotInstanceOf(Outcome.class);
  }

  @Test
  void reportOfAnAbsentDeleteKeepsTheDeadlineOfTheDelete() {
    startWithTimeout(5);
    cluster.getNodes().forEach(node -> node.getProcess().pause());
    long startNanos = cluster.getSimulation().getNanos();

    Object result =
        callRouter(
            () -> {
              long deleteNanos =
                  client.router().getEnvironment().scheduler().getNanos() - SECONDS.toNanos(4);
              return client
                  .router()
                  .getLifeCycle()
                  .reportAbsentDelete(new byte[1], deleteNanos)
                  .handle(QueryDeadlineTest::selectResultOrOutcome);
            });

    assertThat(result).isEqualTo(Outcome.TIMEOUT);
    assertThat(cluster.getSimulation().getNanos() - startNanos)
        .isLessThan(MILLISECONDS.toNanos(1100));
  }

  /** 100 counts of different patterns start within 1 s. */
  @Test
  void concurrentCountsSucceed() {
    startWithTimeout(15);
    saveSilentRecords(1000);
    cluster.getNodes().forEach(node -> node.setCpuShare(0.05));
    List<CompletableFuture<Object>> results = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      results.add(startCount(createQuery(index)));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(7));
    }

    assertWithinSeconds(15, () -> results.stream().allMatch(CompletableFuture::isDone));
    assertThat(results).allMatch(it -> it.join() instanceof PrefixCounts);
  }

  /** The passes of the first home wait for the two others. */
  @Test
  void countThatGetsNoEntryIsOverloaded() {
    startWithTimeout(1);
    listHomes(new byte[1]).subList(1, 3).forEach(node -> node.getProcess().pause());
    for (int index = 0; index < SHARED_ENTRY_COUNT; index++) {
      var _ = startCount(createQuery(index));
    }

    assertThat(cluster.join(startCount(createQuery(SHARED_ENTRY_COUNT))))
        .isEqualTo(Outcome.OVERLOADED);
  }

  @Test
  void resultStaysUntilItIsFetchedOrExpires() {
    startWithTimeout(5);
    var counts = new SharedCounts(client.router());
    for (int index = 0; index < SHARED_ENTRY_COUNT; index++) {
      assertThat(requestTicket(counts, index)).isZero();
    }
    runForSeconds(1);

    assertThat(requestTicket(counts, SHARED_ENTRY_COUNT)).isEqualTo(SharedCounts.NO_TICKET);
    assertThat(pollCount(counts, 0, 0).get()).isEqualTo((byte) COUNTED_STATE);
    assertThat(requestTicket(counts, SHARED_ENTRY_COUNT)).isEqualTo(SHARED_ENTRY_COUNT);
    assertThat(requestTicket(counts, SHARED_ENTRY_COUNT + 1)).isEqualTo(SharedCounts.NO_TICKET);
    runForSeconds(1);
    assertThat(requestTicket(counts, SHARED_ENTRY_COUNT + 1)).isEqualTo(SHARED_ENTRY_COUNT + 1);
  }

  private long requestTicket(SharedCounts counts, int feederIndex) {
    ByteBuffer reply = pollCount(counts, feederIndex, SharedCounts.NO_TICKET);
    assertThat(reply.get()).isEqualTo((byte) PENDING_STATE);
    return reply.getLong();
  }

  private ByteBuffer pollCount(SharedCounts counts, int feederIndex, long ticket) {
    ByteBuffer body = createQuery(feederIndex).encode(new ByteSink().putLong(ticket)).toBuffer();
    return callRouter(() -> CompletableFuture.completedFuture(counts.pollCount(body)));
  }

  private void startWithTimeout(int timeoutSeconds) {
    startCluster(1, 3, ClusterSettings.FOR_LOAD);
    RouterConfig defaults = RouterConfig.DEFAULT;
    client =
        cluster.addClient(
            RouterConfig.forClient(
                SECONDS.toNanos(timeoutSeconds),
                defaults.lingerNanos(),
                defaults.maxPendingBytes()));
  }

  private CompletableFuture<Object> startQuery(boolean isCount) {
    FeedFilter filter = FeedFilter.create(PartitionRange.ALL, null);
    return isCount
        ? startCount(createQuery(0))
        : CompletableFuture.completedFuture(ChangePage.FIRST_CURSOR)
            .thenComposeAsync(
                cursor -> ChangeFeed.readPage(client.router(), cursor, filter, 10),
                client.thread()::execute)
            .handle(QueryDeadlineTest::selectResultOrOutcome);
  }

  private CompletableFuture<Object> startCount(SilentQuery query) {
    return CompletableFuture.completedFuture(client.router())
        .thenComposeAsync(router -> CountRequest.countKeys(router, query), client.thread()::execute)
        .handle(QueryDeadlineTest::selectResultOrOutcome);
  }

  private static Object selectResultOrOutcome(Object result, Throwable failure) {
    return failure == null
        ? result
        : ((LumenException) LumenException.unwrap(failure)).getOutcome();
  }

  private static SilentQuery createQuery(int feederIndex) {
    byte[] pattern = (Meters.UNTRACKED_KEY_PREFIX + feederIndex + "*").getBytes(UTF_8);
    return new SilentQuery(new SilenceFilter(900, pattern), 0);
  }

  private void saveSilentRecords(int recordCount) {
    Instant time = Instant.ofEpochMilli(cluster.getSimulation().getUnixMillis()).minusSeconds(3600);
    var records = new RecordList();
    for (int index = 0; index < recordCount; index++) {
      records.add((Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8), 0, 1, time, new byte[1]);
    }
    saveRecords(records);
  }
}
