package io.lumen.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class KeyUnionTest {
  @Property(tries = 200, seed = "1")
  void returnsEachListedKeyBeforeTheLowestEndOnce(@ForAll long seed) {
    var random = new Random(seed);
    var union =
        KeyUnion.createQuery(0, Positions.END, 1, null, null, false, false)
            .collectorFactory()
            .apply(Positions.END);
    Map<String, Long> positionsByKey = new HashMap<>();
    long lowestEnd = Positions.END;
    for (int home = 0; home < 3; home++) {
      long end = random.nextBoolean() ? Positions.END : random.nextLong(1, Positions.END);
      lowestEnd = Math.min(lowestEnd, end);
      var versions = new RecordList();
      for (int remaining = random.nextInt(60); remaining > 0; remaining--) {
        String key = "k" + random.nextInt(80);
        ByteBuffer encoded = new RecordList().addKey(key.getBytes(UTF_8)).getBuffer();
        long position =
            Positions.compute(Records.computePartition(encoded, 0), Records.hashKey(encoded, 0));
        if (position < end) {
          versions.add(key.getBytes(UTF_8), home, new byte[0]);
          positionsByKey.put(key, position);
        }
      }
      union.addReply(end, new ByteSource(versions.getBuffer().slice(0, versions.getByteCount())));
    }

    RecordList keys = union.takeKeys();

    assertThat(union.getEnd()).isEqualTo(lowestEnd);
    positionsByKey.values().removeIf(position -> position >= union.getEnd());
    assertThat(IntStream.range(0, keys.size()).mapToObj(i -> new String(keys.getKey(i), UTF_8)))
        .containsExactlyInAnyOrderElementsOf(positionsByKey.keySet());
  }
}
