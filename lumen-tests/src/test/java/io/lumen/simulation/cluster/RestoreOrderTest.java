package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.ResetTimes;
import io.lumen.routing.Router;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The result of restoring one row over one stored version. */
class RestoreOrderTest {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "meter").getBytes(UTF_8);
  private static final long BASE_SECONDS = 1_000_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private final Gateway gateway = cluster.addDirectClient();

  /**
   * A version is {@code GENERATION:SEQUENCE[:deleted] RECEIVE_SECONDS RESET_MILLIS}. A time of
   * "none" is 0; "own" and "other" identify a reset by release 0.2.0 in this or another cluster. A
   * provisional time ends with its origin: "@a" for this cluster, and "@b" for another.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                      | stored                 | row                    | outcome    | version        | reset time
          same reset, higher row      | 1:101 30 10500         | 1:500 20 10500         | SAVED      | 1:500          | 10500
          same reset, lower row       | 1:500 20 10500         | 2:101 30 10500         | SUPERSEDED | 1:500          | 10500
          stored before reset         | 0:9000 9 none          | 1:5 20 10500           | SAVED      | 1:5            | 10500
          lower count, later reset    | 2:100 9 1500           | 1:5 20 10500           | CONFLICT   | 2:100          | 1500
          lower count, 7 days later   | 2:100 9 1500           | 1:5 604820 604801500   | SAVED      | 3:5            | 604801500
          equal count, later reset    | 2:100 9 1500           | 2:5 20 10500           | CONFLICT   | 2:100          | 1500
          equal count, 7 days later   | 2:100 9 1500           | 2:5 604820 604801500   | SAVED      | 3:5            | 604801500
          lower count, earlier reset  | 2:100 9 1500           | 1:5 20 2500            | CONFLICT   | 3:100          | 2499@a
          lower count, 7 days earlier | 2:100 604803 1500      | 1:5 20 2500            | SUPERSEDED | 3:100          | 2500
          equal count, earlier reset  | 2:100 9 1500           | 2:5 20 2500            | CONFLICT   | 3:100          | 2499@a
          equal count, 7 days earlier | 2:100 604803 1500      | 2:5 20 2500            | SUPERSEDED | 3:100          | 2500
          same second, marker         | 0:9000 10 none         | 1:-1:deleted 10 10500  | CONFLICT   | 1:9000         | 10499@a
          same second, lower row      | 0:9000 10 none         | 1:5 20 10500           | CONFLICT   | 1:9000         | 10499@a
          same second, higher row     | 0:1 10 none            | 1:5 20 10500           | SAVED      | 1:5            | 10500
          same second, failback       | 1:5 20 10500           | 0:9000 10 none         | CONFLICT   | 1:5            | 10500
          stored between reset, row   | 0:500 15 none          | 1:101 20 10500         | CONFLICT   | 1:500          | 10499@a
          stored after lower row      | 0:500 30 none          | 1:100 20 10500         | CONFLICT   | 1:500          | 10499@a
          stored within 7 days        | 0:500 604810 none      | 1:100 20 10500         | CONFLICT   | 1:500          | 10499@a
          stored after 7 days         | 0:500 604811 none      | 1:100 20 10500         | SUPERSEDED | 1:500          | 10500
          provisional after 7 days    | 1:500 604811 10499@a   | 1:100 20 10500         | SUPERSEDED | 2:500          | 10500
          provisional, failback       | 1:5 20 10500           | 1:9000 15 10499@b      | CONFLICT   | 1:5            | 10500
          two origins, higher row     | 1:7 30 10499@a         | 1:9000 15 10499@b      | CONFLICT   | 1:7            | 10499@a
          two origins, lower row      | 1:9000 15 10499@a      | 1:7 30 10499@b         | CONFLICT   | 1:9000         | 10499@a
          two origins, equal row      | 1:7 30 10499@a         | 1:7 30 10499@b         | SAVED      | 1:7            | 10499@a
          one origin, standby         | 1:7 30 10499@b         | 1:8 40 10499@b         | SAVED      | 1:8            | 10499@b
          provisional row, live meter | 0:7 30 none            | 1:9000 15 10499@b      | CONFLICT   | 1:7            | 10498@a
          provisional, old row        | 1:6 30 10499@a         | 0:9000 9 none          | SUPERSEDED | 1:6            | 10499@a
          provisional, next reset     | 1:9000 15 10499@a      | 2:5 30 20500           | SAVED      | 2:5            | 20500
          stored after higher row     | 0:50 30 none           | 1:100 20 10500         | SAVED      | 1:100          | 10500
          stored late tombstone       | 0:9000:deleted 30 none | 1:1 20 10500           | CONFLICT   | 1:9000:deleted | 10499@a
          tombstone after 7 days      | 0:9:deleted 700000 none| 1:1 20 10500           | CONFLICT   | 1:9:deleted    | 10499@a
          imported late tombstone     | 1:1 20 10500           | 0:9000:deleted 30 none | CONFLICT   | 1:1            | 10500
          provisional tombstone       | 1:5 20 10500           | 1:5:deleted 30 10499@b | CONFLICT   | 1:5            | 10500
          row before reset            | 2:5 20 10500           | 0:9000 9 none          | SUPERSEDED | 2:5            | 10500
          row between resets          | 1:5 20 10500           | 2:9000 9 1500          | CONFLICT   | 1:5            | 10500
          row between own resets      | 2:5 20 10500           | 1:9000 9 1500          | SUPERSEDED | 2:5            | 10500
          row between distant resets  | 1:5 604820 604801500   | 2:9000 9 1500          | SUPERSEDED | 1:5            | 604801500
          row lacks reset, later      | 2:100 20 10500         | 0:500 30 none          | CONFLICT   | 2:100          | 10500
          row lacks reset, earlier    | 2:101 30 10500         | 1:500 20 none          | CONFLICT   | 2:101          | 10500
          row lacks reset, lower      | 2:100 20 10500         | 0:99 30 none           | SUPERSEDED | 2:100          | 10500
          row lacks reset, same count | 1:5 20 10500           | 1:9000 30 1500         | CONFLICT   | 1:5            | 10500
          no receive time, count 0    | 2:100 20 10500         | 0:500 none none        | SUPERSEDED | 2:100          | 10500
          stored second, count 0      | 2:100 20 10500         | 0:500 20 none          | CONFLICT   | 2:100          | 10500
          future time, count 0        | 2:100 20 10500         | 0:500 3000000000 none  | CONFLICT   | 2:100          | 10500
          no receive time, count 1    | 2:100 20 10500         | 1:500 none none        | SUPERSEDED | 2:100          | 10500
          stored second, count 1      | 2:100 20 10500         | 1:500 20 none          | CONFLICT   | 2:100          | 10500
          future time, count 1        | 2:100 20 10500         | 1:500 3000000000 none  | CONFLICT   | 2:100          | 10500
          0.2.0, failback             | 1:101 30 none          | 1:500 20 own           | SAVED      | 1:500          | none
          0.2.0, other reset          | 1:3 30 none            | 1:9000 20 other        | CONFLICT   | 1:3            | none
          0.2.0, later marker         | 0:9000 9 none          | 1:-1:deleted 10 other  | SAVED      | 1:-1:deleted   | other
          0.2.0, later lower row      | 0:500 15 none          | 1:101 20 other         | CONFLICT   | 1:500          | other-1@a
          0.2.0, stored tombstone     | 0:9000:deleted 30 none | 1:1 20 other           | CONFLICT   | 1:9000:deleted | other-1@a
          0.2.0, lower tombstone      | 0:1:deleted 30 none    | 1:5 20 other           | SAVED      | 1:5            | other
          0.2.0, provisional, old row | 1:500 15 other-1@a     | 0:9000 9 none          | CONFLICT   | 1:500          | other-1@a
          future reset, lower row     | 0:9000 9 none          | 1:5 20 3000000000000   | CONFLICT   | 0:9000         | none
          0.2.0, later higher row     | 0:50 15 none           | 1:101 20 other         | SAVED      | 1:101          | other
          0.2.0, earlier lower row    | 0:500 30 none          | 1:101 20 other         | SUPERSEDED | 1:500          | other
          0.2.0, late reading         | 1:101 30 none          | 0:500 20 none          | CONFLICT   | 1:101          | none
          0.2.0, row before marker    | 1:-1:deleted 30 none   | 0:500 20 none          | SUPERSEDED | 1:-1:deleted   | none
          cancelled, higher row       | 1:6 30 none            | 0:100 20 none          | CONFLICT   | 1:6            | none
          cancelled, lower row        | 1:6 30 none            | 0:5 20 none            | SUPERSEDED | 1:6            | none
          cancelled twice             | 2:6 30 none            | 1:100 20 own           | CONFLICT   | 2:6            | none
          cancelled, then imported    | 1:6 30 other           | 0:100 20 none          | CONFLICT   | 1:6            | other
          cancelled in the exporter   | 1:5 20 10500           | 1:9000 30 other        | CONFLICT   | 1:5            | 10500
          """)
  void restoreKeepsTheStoredVersionUnlessTheTimesProveTheOrder(
      String name, String stored, String row, Outcome outcome, String version, String resetTime) {
    assertThat(restoreVersion(stored)).isEqualTo(Outcome.SAVED);
    RecordList expected = parseVersion(version + " 0 " + resetTime);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(restoreVersion(row)).as(name).isEqualTo(outcome);
      RecordList actual = callRouter(router -> router.read(new RecordList().addKey(KEY)));
      assertThat(KeyVersion.fromRecord(actual.getBuffer(), actual.getOffset(0)))
          .isEqualTo(KeyVersion.fromRecord(expected.getBuffer(), 0));
      assertThat(actual.getResetId(0)).isEqualTo(expected.getResetId(0));
    }
  }

  /** Expected to fail: a known issue in README.md. Each row is the new meter's reading. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lag of over 7 days     | 0:9000 604811 none | 1:5 20 10500
          0.2.0, lagging standby | 0:9000 30 none     | 1:5 20 other
          """)
  void rowIsSupersededIfItsResetIsOldOrHasNoTime(String name, String stored, String row) {
    assertThat(restoreVersion(stored)).isEqualTo(Outcome.SAVED);

    assertThat(restoreVersion(row)).as(name).isEqualTo(Outcome.SUPERSEDED);
  }

  /**
   * Expected to fail: a known issue in README.md. The row is the old meter's reading, which a
   * standby received after its import of the reset at 10500.
   */
  @Test
  void rowOfALaggingStandbyReplacesTheNewReading() {
    assertThat(restoreVersion("1:5 20 10500")).isEqualTo(Outcome.SAVED);

    assertThat(restoreVersion("1:9000 30 10500")).isEqualTo(Outcome.SAVED);
  }

  /** Expected to fail: a known issue in README.md. Both resets were for the same meter. */
  @Test
  void duplicateResetWithAHigherGenerationErasesTheNewReading() {
    assertThat(restoreVersion("1:5 20 10500")).isEqualTo(Outcome.SAVED);

    assertThat(restoreVersion("2:-1:deleted 30 30500")).isEqualTo(Outcome.SAVED);
  }

  /** The import limits the reset time to its own clock, so later rows no longer match it. */
  @Test
  void higherRowWithAFutureResetTimeIsNeverSuperseded() {
    assertThat(restoreVersion("1:5 20 3000000000000")).isEqualTo(Outcome.SAVED);
    cluster.getSimulation().runFor(SECONDS.toNanos(2));

    assertThat(restoreVersion("1:7 30 3000000000000")).isEqualTo(Outcome.SAVED);
    assertThat(restoreVersion("1:6 40 3000000000000")).isEqualTo(Outcome.SUPERSEDED);
    assertThat(restoreVersion("1:5 20 3000000000000")).isEqualTo(Outcome.SUPERSEDED);
    assertThat(restoreVersion("1:8 25 3000000000000")).isEqualTo(Outcome.CONFLICT);
  }

  private RecordList parseVersion(String text) {
    String[] fields = text.replace(":deleted", "").split("[: ]", -1);
    int generation = Integer.parseInt(fields[0]);
    long sequence = Long.parseLong(fields[1]);
    RecordList version =
        text.contains(":deleted")
            ? new RecordList().addTombstone(KEY, generation, sequence)
            : new RecordList().add(KEY, sequence, new byte[1]);
    Records.setGeneration(version.getBuffer(), 0, generation);
    Records.setRestoredReceiveTime(
        version.getBuffer(),
        0,
        fields[2].equals("none") ? 0 : BASE_SECONDS + Long.parseLong(fields[2]));
    long clusterId =
        callRouter(
            router -> CompletableFuture.completedFuture(router.getLifeCycle().getClusterId()));
    String time = fields[3].replaceFirst("@.", "");
    int origin =
        fields[3].contains("@")
            ? 1 + Math.floorMod(clusterId + (fields[3].endsWith("@a") ? 0 : 1), 0xFFFF)
            : 0;
    long resetMillis =
        switch (time) {
          case "none" -> 0;
          case "own" -> ResetTimes.resolveResetMillis(0, generation, clusterId);
          case "other" -> ResetTimes.resolveResetMillis(0, generation, clusterId + 1);
          case "other-1" -> ResetTimes.resolveResetMillis(0, generation, clusterId + 1) - 1;
          default -> BASE_SECONDS * 1000 + Long.parseLong(time);
        };
    return version.copyWithResetTimes(index -> ResetTimes.encodeId(resetMillis, origin));
  }

  private Outcome restoreVersion(String text) {
    RecordList version = parseVersion(text);
    return callRouter(router -> router.getLifeCycle().restoreVersions(version))[0];
  }

  private <T> T callRouter(Function<Router, CompletableFuture<T>> request) {
    return cluster.join(
        CompletableFuture.completedFuture(gateway.router())
            .thenComposeAsync(request, gateway.thread()::execute));
  }
}
