package io.lumen.faults;

import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.protocol.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** An application that holds all direct memory while it writes, and then releases it. */
final class DirectMemoryApplication {
  private static final int MAX_ATTEMPT_COUNT = 50;

  private DirectMemoryApplication() {}

  public static void main(String[] arguments) throws InterruptedException {
    int readingCount = Integer.parseInt(arguments[1]);
    List<Reading> readings =
        IntStream.range(0, readingCount)
            .mapToObj(index -> new Reading("key-" + index, 1, new byte[60_000]))
            .toList();
    try (LumenClient client = LumenClient.connect(arguments[0])) {
      client.put("first", 1, new byte[1]);
      List<ByteBuffer> buffers = allocateAllDirectMemory();
      System.out.println("without memory: " + Set.copyOf(client.putAll(readings)));
      buffers.clear();
      Set<Outcome> outcomes = Set.of();
      for (int count = 0;
          count < MAX_ATTEMPT_COUNT && !outcomes.equals(Set.of(Outcome.SAVED));
          count++) {
        Thread.sleep(200);
        outcomes = Set.copyOf(client.putAll(readings));
      }
      System.out.println("with memory: " + outcomes);
    }
    System.out.println("closed");
  }

  private static List<ByteBuffer> allocateAllDirectMemory() {
    List<ByteBuffer> buffers = new ArrayList<>();
    try {
      while (true) {
        buffers.add(ByteBuffer.allocateDirect(64 << 10));
      }
    } catch (OutOfMemoryError e) {
      return buffers;
    }
  }
}
