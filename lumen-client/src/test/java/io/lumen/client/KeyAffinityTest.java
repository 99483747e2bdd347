package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyAffinityTest {
  private final KeyAffinity affinity = new KeyAffinity();

  private KeyAffinity.Assignment acquireKeys(String keys, int preferredWorkerIndex) {
    var records = new RecordList();
    keys.chars().forEach(key -> records.add(new byte[] {(byte) key}, 1, new byte[0]));
    return affinity.acquireKeys(records, preferredWorkerIndex);
  }

  @Test
  void aKeyKeepsItsWorkerUntilAllItsWritesAreAnswered() {
    KeyAffinity.Assignment first = acquireKeys("a", 0);
    KeyAffinity.Assignment second = acquireKeys("bab", 7);
    affinity.releaseKeys(first);
    KeyAffinity.Assignment third = acquireKeys("abc", 2);

    assertThat(second.listRecordIndexes(0)).containsExactly(1);
    assertThat(second.listRecordIndexes(7)).containsExactly(0, 2);
    assertThat(second.getOverlapCount()).isEqualTo(2);
    assertThat(third.getWorkerMask()).isEqualTo(0b1000_0101);

    affinity.releaseKeys(second);
    affinity.releaseKeys(third);
    KeyAffinity.Assignment fourth = acquireKeys("abc", 1);

    assertThat(fourth.getWorkerMask()).isEqualTo(0b10);
    assertThat(fourth.getOverlapCount()).isZero();
  }

  @Test
  void anEmptyCallHasThePreferredWorker() {
    assertThat(acquireKeys("", 3).getWorkerMask()).isEqualTo(0b1000);
  }
}
