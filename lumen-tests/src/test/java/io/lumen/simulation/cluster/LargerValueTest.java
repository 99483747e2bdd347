package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two homes of a key are full, and the third has room. */
class LargerValueTest extends RawRecordFixture {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "meter").getBytes(UTF_8);
  private static final int VALUE_BYTES = 8000;

  @BeforeEach
  void storeKey() {
    startCluster(3);
    saveRecords(createRecord(1, VALUE_BYTES));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void largerValueIsOverloadedAndStoredNowhere(int gatewayIndex) {
    limitHomes(1, 1, gatewayIndex);

    assertThat(writeRecords(createRecord(2, 2 * VALUE_BYTES))).containsExactly(Outcome.OVERLOADED);

    assertHomesHold(createRecord(1, VALUE_BYTES));
    saveRecords(createRecord(3, VALUE_BYTES));
    assertHomesHold(createRecord(3, VALUE_BYTES));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2 * VALUE_BYTES})
  void valueThatFitsOnAFullHomeIsSaved(int secondLimitBytes) {
    limitHomes(2 * VALUE_BYTES, secondLimitBytes, 2);

    saveRecords(createRecord(2, VALUE_BYTES + 1000));

    runForSeconds(60);
    assertNodeHolds(getNode(2), createRecord(2, VALUE_BYTES + 1000));
  }

  private void limitHomes(long firstLimitBytes, long secondLimitBytes, int gatewayIndex) {
    getNode(0).restartWithMemoryLimit(firstLimitBytes);
    getNode(1).restartWithMemoryLimit(secondLimitBytes);
    runForSeconds(10);
    assertThat(cluster.getNodes().subList(0, 2))
        .allMatch(it -> it.getNode().getStore().isTableFull());
    client = getNode(gatewayIndex).getGateway();
    saveRecords(createRecord(1, VALUE_BYTES));
  }

  private static RecordList createRecord(long sequence, int valueBytes) {
    return new RecordList().add(KEY, sequence, new byte[valueBytes]);
  }
}
