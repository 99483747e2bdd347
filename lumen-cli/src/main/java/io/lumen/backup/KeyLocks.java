package io.lumen.backup;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The keys that batches are writing. A batch takes all of its keys at once, so none deadlocks. */
final class KeyLocks {
  private final Set<ByteBuffer> lockedKeys = new HashSet<>();

  synchronized void lockKeys(List<ByteBuffer> keys) throws InterruptedException {
    while (keys.stream().anyMatch(lockedKeys::contains)) {
      wait();
    }
    lockedKeys.addAll(keys);
  }

  synchronized void unlockKeys(List<ByteBuffer> keys) {
    keys.forEach(lockedKeys::remove);
    notifyAll();
  }
}
