package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.ChangePage;
import io.lumen.client.Location;
import io.lumen.client.RecordList;
import io.lumen.feed.ChangeFeed;
import io.lumen.feed.FeedFilter;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.ReadResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 holds an earlier value of the version that node 1 has saved together with node 0. */
class TiedValuesTest extends RawRecordFixture {
  private static final long SEQUENCE = 7;
  private static final byte[] TIED_KEY = "#tied".getBytes(UTF_8);
  private static final List<byte[]> OTHER_KEYS =
      List.of("#a".getBytes(UTF_8), "#b".getBytes(UTF_8));

  private final RecordList saved = createRecords(List.of(TIED_KEY), SEQUENCE, "saved");
  private final RecordList earlier = createRecords(List.of(TIED_KEY), SEQUENCE, "earlier");

  @BeforeEach
  void storeTwoValues() {
    startCluster(3);
    saveRecords(createRecords(OTHER_KEYS, 1, "other"));
    storeRecords(getNode(2), earlier);
    runForSeconds(2);
    storeRecords(getNode(1), saved);
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "direct", "forwarded"})
  void readFailsOnlyThatKeyUntilTheThirdHomeReturns(String path) {
    client =
        switch (path) {
          case "node" -> getNode(2).getGateway();
          case "direct" -> cluster.addDirectClient();
          default -> cluster.addForwardingClient();
        };
    killThirdHome();
    long startNanos = cluster.getSimulation().getNanos();

    assertOnlyTiedKeyFails();

    assertThat(cluster.getSimulation().getNanos() - startNanos).isLessThan(SECONDS.toNanos(1));
    getNode(0).start();
    cluster.waitUntilStable();
    runForSeconds(40);
    assertHomesHold(saved);
    assertThat(listValues(readRecords(List.of(TIED_KEY)))).isEqualTo(listValues(saved));
  }

  @Test
  void scansAndTheFeedListTheKeyWithItsConflict() {
    killThirdHome();

    RecordList scanned =
        callRouter(() -> client.router().scan(0, PartitionRange.ALL, 100)).records();
    ChangePage changes =
        callRouter(
            () ->
                ChangeFeed.readPage(
                    client.router(),
                    ChangePage.FIRST_CURSOR,
                    FeedFilter.create(PartitionRange.ALL, null),
                    100));

    for (RecordList records : List.of(scanned, changes.records())) {
      assertThat(describeRecords(records))
          .containsExactlyInAnyOrder("#a 0:1", "#b 0:1", "#tied 0:7 CONFLICT");
    }
  }

  @Test
  void countsAndListingsNeedOnlyTheVersion() {
    killThirdHome();
    client = getNode(1).getGateway();
    var filter = new SilenceFilter(0, "*".getBytes(UTF_8));

    assertThat(callRouter(getNode(1).getNode().getKeyCounter()::countKeys)).isEqualTo(3);
    assertThat(
            callRouter(
                    () ->
                        client.router().getLifeCycle().scanSilent(0, PartitionRange.ALL, 9, filter))
                .records()
                .size())
        .isEqualTo(3);
  }

  @ParameterizedTest(name = "isDelete={0}")
  @ValueSource(booleans = {false, true})
  void higherVersionEndsTheConflict(boolean isDelete) {
    killThirdHome();

    if (isDelete) {
      assertThat(callRouter(() -> client.router().getLifeCycle().deleteCurrent(TIED_KEY)).outcome())
          .isEqualTo(Outcome.SAVED);
    } else {
      saveRecords(createRecords(List.of(TIED_KEY), SEQUENCE + 1, "next"));
    }

    assertThat(describeRecords(readRecords(List.of(TIED_KEY))))
        .containsExactly(isDelete ? "#tied 0:7:deleted" : "#tied 0:8");
  }

  /** Node 0 stands for the replacement of a lost disk. */
  @Test
  void markerReplacesNeitherValue() {
    var encoded = new ByteSink();
    ConflictMarkers.append(encoded, saved.getBuffer(), 0);
    var marker = new RecordList();
    marker.addRecord(encoded.getBuffer(), 0);
    storeRecords(getNode(0), marker);

    assertOnlyTiedKeyFails();
    runForSeconds(40);

    assertThat(inspectRecord(getNode(0), TIED_KEY).isConflict(0)).isTrue();
    assertNodeHolds(getNode(1), saved);
    assertNodeHolds(getNode(2), earlier);
    assertThat(callRouter(() -> client.router().locate(TIED_KEY)))
        .extracting(Location::valueHash)
        .containsExactlyInAnyOrder(
            ConflictMarkers.VALUE_HASH,
            Records.getValueHash(saved.getBuffer(), 0),
            Records.getValueHash(earlier.getBuffer(), 0));
  }

  /** Repair runs meanwhile, and node 0 becomes DOWN. */
  private void killThirdHome() {
    storeRecords(getNode(0), saved);
    getNode(0).kill();
    runForSeconds(40);
  }

  private void assertOnlyTiedKeyFails() {
    RecordList keys =
        new RecordList().addKey(OTHER_KEYS.get(0)).addKey(TIED_KEY).addKey(OTHER_KEYS.get(1));

    ReadResult read = callRouter(() -> client.router().readEach(keys));

    assertThat(read.failures()).containsOnlyKeys(1);
    assertThat(read.failures().get(1).getOutcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(describeRecords(read.records()))
        .containsExactly("#a 0:1", "#tied 0:7 CONFLICT", "#b 0:1");
  }

  private static List<String> describeRecords(RecordList records) {
    return IntStream.range(0, records.size())
        .mapToObj(
            index ->
                "%s %s%s"
                    .formatted(
                        new String(records.getKey(index), UTF_8),
                        records.getVersion(index),
                        records.isConflict(index) ? " CONFLICT" : ""))
        .toList();
  }
}
