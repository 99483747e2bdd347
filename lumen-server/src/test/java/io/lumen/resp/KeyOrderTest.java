package io.lumen.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class KeyOrderTest {
  private record Access(int keyHash, long readGroup, boolean isWrite) {}

  @Property(tries = 200, seed = "1")
  void findsTheLastUnansweredAccessAcrossCollisionsAndWraparound(@ForAll long seed) {
    var random = new Random(seed);
    int wrapSerial = random.nextBoolean() ? 0 : Integer.MIN_VALUE;
    var order = new KeyOrder(wrapSerial - random.nextInt(1000));
    // A large shift puts all keys in one bucket.
    int shift = random.nextInt(20);
    int keyCount = 1 + random.nextInt(200);
    List<Access> queue = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      int keyHash = random.nextInt(keyCount) << shift;
      List<Access> earlier = queue.stream().filter(access -> access.keyHash() == keyHash).toList();
      boolean expectsWrite = earlier.stream().anyMatch(Access::isWrite);

      assertThat(order.findReadGroup(keyHash))
          .isEqualTo(earlier.isEmpty() ? KeyOrder.NO_GROUP : earlier.getLast().readGroup());
      assertThat(order.hasWrite(keyHash)).isEqualTo(expectsWrite);

      boolean isWrite = random.nextBoolean();
      if (isWrite) {
        order.recordWrite(keyHash, step);
      } else {
        assertThat(order.recordRead(keyHash, step)).isEqualTo(expectsWrite);
      }
      queue.add(new Access(keyHash, step, isWrite));
      if (random.nextInt(20) == 0) {
        int answeredCount = random.nextInt(queue.size() + 1);
        order.forgetOldest(answeredCount);
        queue.subList(0, answeredCount).clear();
      }
    }
  }
}
