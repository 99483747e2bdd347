package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyRangesTest {
  private static final int MAX_WORKER_COUNT = 4;
  private static final int[] ALL_KEYS = IntStream.range(0, 200).toArray();

  private final KeyRanges ranges = new KeyRanges();

  private record Call(KeyRanges.Assignment assignment, Map<Integer, Integer> workerIndexesByKey) {}

  private Call startCall(int... keys) {
    var records = new RecordList();
    for (int key : keys) {
      records.add(new byte[] {(byte) key}, 1, new byte[0]);
    }
    KeyRanges.Assignment assignment = ranges.acquireKeys(records);
    int workerMask = assignment.getWorkerMask();
    Map<Integer, Integer> workerIndexesByKey = new HashMap<>();
    for (int workerIndex = 0; workerIndex < MAX_WORKER_COUNT; workerIndex++) {
      int[] indexes =
          workerMask == 1 << workerIndex
              ? IntStream.range(0, keys.length).toArray()
              : assignment.listRecordIndexes(workerIndex);
      for (int index : indexes) {
        workerIndexesByKey.put(keys[index], workerIndex);
      }
    }
    return new Call(assignment, workerIndexesByKey);
  }

  private int findWorkerMask(int... keys) {
    KeyRanges.Assignment assignment = startCall(keys).assignment();
    ranges.releaseKeys(assignment);
    return assignment.getWorkerMask();
  }

  @Test
  void unansweredWritesOfAKeyHaveOneWorkerThroughChangesOfTheCount() {
    var random = new Random(1);
    List<Call> calls = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(10) == 0) {
        ranges.setWorkerCount(1 + step / 50 % MAX_WORKER_COUNT);
      } else if (random.nextInt(6) < calls.size()) {
        ranges.releaseKeys(calls.remove(random.nextInt(calls.size())).assignment());
      } else {
        Call added = startCall(random.ints(3, 0, 20).toArray());
        for (Call call : calls) {
          call.workerIndexesByKey()
              .forEach(
                  (key, workerIndex) ->
                      assertThat(added.workerIndexesByKey().getOrDefault(key, workerIndex))
                          .isEqualTo(workerIndex));
        }
        calls.add(added);
      }
    }
  }

  @Test
  void anUnansweredWriteDelaysOnlyTheMoveOfItsOwnKeys() {
    Call earlierCall = startCall(1);
    ranges.setWorkerCount(3);
    assertThat(findWorkerMask(ALL_KEYS)).isEqualTo(0b1);
    ranges.releaseKeys(earlierCall.assignment());
    assertThat(findWorkerMask(ALL_KEYS)).isEqualTo(0b111);

    int key = IntStream.of(ALL_KEYS).filter(it -> findWorkerMask(it) == 0b100).min().orElseThrow();
    Call stalledCall = startCall(key);
    ranges.setWorkerCount(1);
    assertThat(findWorkerMask(ALL_KEYS)).isEqualTo(0b101);
    ranges.releaseKeys(stalledCall.assignment());
    ranges.setWorkerCount(1);
    assertThat(findWorkerMask(ALL_KEYS)).isEqualTo(0b1);
  }

  @Test
  void anEmptyCallHasTheFirstWorker() {
    ranges.setWorkerCount(2);

    assertThat(findWorkerMask()).isEqualTo(0b1);
  }
}
