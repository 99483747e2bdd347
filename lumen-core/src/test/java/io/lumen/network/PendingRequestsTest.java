package io.lumen.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.TrafficClass;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PendingRequestsTest {
  private record Entry(FrameType type, long sendNanos) implements ReplyHandler {
    @Override
    public void onReply(Link link, Frame reply) {}
  }

  @Property(seed = "1", tries = 50)
  void behavesLikeSortedMapWhileItWrapsAndGrows(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var pending = new PendingRequests(TrafficClass::getInitialCreditBytes);
    var model = new TreeMap<Long, Entry>();
    double addProbability = random.nextDouble(0.2, 0.6);
    long lastId = 0;
    for (long nowNanos = 0; nowNanos < 500; nowNanos++) {
      if (random.nextDouble() < addProbability) {
        var entry =
            new Entry(random.nextBoolean() ? FrameType.REPLICATE : FrameType.WRITE, nowNanos);
        assertThat(pending.add(entry.type(), (int) nowNanos, entry, nowNanos)).isEqualTo(++lastId);
        model.put(lastId, entry);
      } else {
        long id =
            random.nextBoolean() && !model.isEmpty()
                ? model.firstKey()
                : random.nextLong(-1, lastId + 20);
        Entry expected = model.remove(id);
        assertThat(expected == null || pending.isReplication(id) == expected.type().isReplication())
            .isTrue();
        assertThat(pending.remove(id)).isSameAs(expected);
      }
      for (FrameType type : List.of(FrameType.REPLICATE, FrameType.WRITE)) {
        long[] sendNanos =
            model.values().stream()
                .filter(it -> it.type() == type)
                .mapToLong(Entry::sendNanos)
                .toArray();
        assertThat(pending.getWindow(type.getTrafficClass()).getPendingBytes())
            .isEqualTo(Arrays.stream(sendNanos).sum());
        assertThat(pending.getOldestAgeNanos(type.getTrafficClass(), nowNanos))
            .isEqualTo(sendNanos.length == 0 ? 0 : nowNanos - sendNanos[0]);
      }
      assertThat(pending.isEmpty()).isEqualTo(model.isEmpty());
      assertThat(pending.getOldestAgeNanos(nowNanos))
          .isEqualTo(model.isEmpty() ? 0 : nowNanos - model.firstEntry().getValue().sendNanos());
    }
  }
}
