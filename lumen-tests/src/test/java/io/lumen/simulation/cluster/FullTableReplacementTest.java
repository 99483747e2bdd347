package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new home copies from full tables, and has the same memory limit as they have. */
class FullTableReplacementTest extends RawRecordFixture {
  private static final int KEY_COUNT = 2000;
  private static final int BATCH_SIZE = 10;
  private static final int VALUE_BYTES = 500;

  private long tableBytes;

  @BeforeEach
  void saveKeys() {
    startCluster(3);
    for (int startIndex = 0; startIndex < KEY_COUNT; startIndex += BATCH_SIZE) {
      saveRecords(createBatch(startIndex, 1, VALUE_BYTES));
    }
    tableBytes = getNode(0).getNode().getStore().getLiveMemoryBytes();
  }

  @ParameterizedTest(name = "isReplacement={0}")
  @ValueSource(booleans = {true, false})
  void newHomeGetsNoRecordThatTheOldHomesHaveRefused(boolean isReplacement) {
    long limitBytes = tableBytes * 64 / 63;
    setMemoryLimits(limitBytes);
    SimulatedNode newHome = isReplacement ? getNode(2) : cluster.addNode(getNode(2).getRack());
    List<FrameRule> rules = stallCopies(newHome);
    if (isReplacement) {
      eraseAndRestart(newHome);
    } else {
      newHome.start();
    }
    waitUntilJoint();
    runForSeconds(2);
    for (int startIndex = 0; startIndex < KEY_COUNT / 10; startIndex += BATCH_SIZE) {
      RecordList batch = createBatch(startIndex, 1, VALUE_BYTES);
      int[] copiedIndexes =
          IntStream.range(0, BATCH_SIZE)
              .filter(index -> listHomes(batch.getKey(index)).contains(newHome))
              .toArray();
      if (copiedIndexes.length > 0) {
        storeRecords(newHome, batch.copyRecords(copiedIndexes));
      }
    }
    long copiedBytes = newHome.getNode().getStore().getRecordBytes();
    assertThat(copiedBytes).isPositive();

    for (int startIndex = 0; startIndex < KEY_COUNT / 10; startIndex += BATCH_SIZE) {
      assertThat(writeRecords(createBatch(startIndex, 2, 8 * VALUE_BYTES)))
          .containsOnly(Outcome.OVERLOADED);
    }

    assertThat(newHome.getNode().getStore().getRecordBytes()).isEqualTo(copiedBytes);
    new FrameHolds(cluster).release(rules);
    assertWithinSeconds(30, () -> cluster.isVotingInLatestRing(newHome));
  }

  /** A catch-up or a write-back may have taken the sources that far. */
  @Test
  void replacementCopiesSourcesThatExceedTheLimit() {
    setMemoryLimits(tableBytes * 100 / 103);
    SimulatedNode replacement = getNode(2);

    eraseAndRestart(replacement);

    assertWithinSeconds(30, () -> cluster.isVotingInLatestRing(replacement));
    assertThat(replacement.getNode().getStore().getRecordCount()).isEqualTo(KEY_COUNT);
  }

  private void setMemoryLimits(long limitBytes) {
    restartNodesWith(cluster.getSettings().storage().withMemoryLimitBytes(limitBytes));
  }

  private static RecordList createBatch(int startIndex, long sequence, int valueBytes) {
    var records = new RecordList();
    IntStream.range(startIndex, startIndex + BATCH_SIZE)
        .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
        .forEach(key -> records.add(key, sequence, new byte[valueBytes]));
    return records;
  }
}
