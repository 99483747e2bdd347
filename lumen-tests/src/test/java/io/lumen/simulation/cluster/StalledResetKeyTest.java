package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The homes of one reset key of a batch stall, before or after they report its reset. */
class StalledResetKeyTest extends RawRecordFixture {
  private static final int MAX_SEED = 10;
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + 0).getBytes(UTF_8);

  @ParameterizedTest(name = "stallsBeforeReport={0}")
  @ValueSource(booleans = {false, true})
  void stalledResetKeyFailsNoOtherResetKey(boolean stallsBeforeReport) {
    for (long seed = 1; seed <= MAX_SEED; seed++) {
      startCluster(seed, 6, ClusterSettings.DEFAULT);
      List<byte[]> keys = List.of(KEY, findKeyWithOtherHomes(listHomes(KEY)));
      for (byte[] key : keys) {
        assertThat(callRouter(() -> client.router().getLifeCycle().resetKey(key)))
            .isEqualTo(Outcome.SAVED);
      }
      runForSeconds(1);
      saveRecords(createRecords(keys, 1, "value"));

      Predicate<Frame> filter =
          frame ->
              stallsBeforeReport
                  || (!frame.type().isReplication() && frame.type() != FrameType.WRITE);
      listHomes(KEY).forEach(home -> holdClientFrames(home, filter));

      assertThat(writeRecords(createRecords(keys, 2, "value")).getLast())
          .as("outcome with seed=%d", seed)
          .isEqualTo(Outcome.SAVED);
    }
  }
}
