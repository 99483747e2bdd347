package io.lumen.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTableTest {
  private final KeyTable table = new KeyTable();
  private final Map<Integer, Reference> referencesByKey = new HashMap<>();

  private record Reference(KeyTable.Owner owner, int index) {}

  private static final class TestOwner extends KeyTable.Owner {
    final int[] keys;
    final RecordList records = new RecordList();
    final BitSet expiredIndexes = new BitSet();

    TestOwner(int[] keys, int hashMask) {
      super(Arrays.stream(keys).map(key -> (key * 0x9E3779B1) & hashMask).toArray());
      this.keys = keys;
      for (int key : keys) {
        records.addKey(ByteBuffer.allocate(Integer.BYTES).putInt(key).array());
      }
    }

    @Override
    RecordList getRecords() {
      return records;
    }

    @Override
    int getRecordIndex(int keyIndex) {
      return expiredIndexes.get(keyIndex) ? KeyTable.EXPIRED : keyIndex;
    }
  }

  private void addOwner(TestOwner owner) {
    table.addOwner(owner);
    for (int index = 0; index < owner.keys.length; index++) {
      int slot = table.addIfAbsent(owner, owner.records, index);
      Reference expected =
          referencesByKey.putIfAbsent(owner.keys[index], new Reference(owner, index));
      if (expected == null) {
        assertThat(slot).isEqualTo(-1);
      } else {
        assertThat(table.getOwner(slot)).isSameAs(expected.owner());
        assertThat(table.getIndex(slot)).isEqualTo(expected.index());
        owner.expiredIndexes.set(index);
      }
    }
  }

  private void expireKey(TestOwner owner, int index) {
    owner.expiredIndexes.set(index);
    referencesByKey.remove(owner.keys[index], new Reference(owner, index));
  }

  /** The smaller mask makes different keys share a hash. A rare large owner grows the table. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0x3FFF})
  void findsTheSameKeysAsAMapThroughRebuilds(int hashMask) {
    var random = new Random(1);
    List<TestOwner> owners = new ArrayList<>();
    for (int step = 0; step < 30_000; step++) {
      if (random.nextInt(40) >= owners.size()) {
        int[] keys =
            step % 3000 == 0
                ? random.ints(10_000, 0, 100_000).toArray()
                : random.ints(1 + random.nextInt(20), 0, 2000).toArray();
        owners.add(new TestOwner(keys, hashMask));
        addOwner(owners.get(owners.size() - 1));
      } else if (random.nextBoolean()) {
        TestOwner owner = owners.get(random.nextInt(owners.size()));
        expireKey(owner, random.nextInt(owner.keys.length));
      } else {
        TestOwner owner = owners.remove(random.nextInt(owners.size()));
        for (int index = 0; index < owner.keys.length; index++) {
          expireKey(owner, index);
        }
        table.removeOwner(owner);
      }
    }
  }
}
