import io.lumen.client.*;
import io.lumen.protocol.Outcome;
import io.lumen.security.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Checked load at a fixed rate from many Java clients. Arguments are name=value pairs. It prints
 * "READY", starts at the first input line, prints one JSON line of counts for each second, and at
 * the second input line stops, reads all keys back and prints the totals. A third line has the
 * arguments of another load, with new clients in the same JVM.
 *
 * <p>Each key has one writer. A read must return at least every sequence that was acknowledged or
 * read before it began, the value of its sequence, and no sequence that was refused or never sent.
 */
public class Load {
  static final Map<String, String> options = new HashMap<>();
  static final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
  static final AtomicLong pendingCount = new AtomicLong();
  static final int MAX_SEQUENCE = 512;
  static AtomicLongArray lowerBounds, sentSequences, refusedBits, readBits;
  static byte[][] keys;
  static int[] setIndexes;
  static int valueBytes;
  static volatile boolean isStopped;

  static int getInt(String name, int defaultValue) {
    return Integer.parseInt(options.getOrDefault(name, "" + defaultValue));
  }

  static void addCount(String name, long count) {
    if (count > 0) counts.computeIfAbsent(name, _ -> new LongAdder()).add(count);
  }

  static void sleepUntil(long dueNanos) {
    for (long delay; !isStopped && (delay = dueNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(Math.min(delay, 500_000_000));
    }
  }

  static byte[] createValue(int keyIndex, long sequence) {
    byte[] value = new byte[valueBytes];
    java.nio.ByteBuffer.wrap(value)
        .putInt(keyIndex)
        .putLong(sequence)
        .putLong(valueBytes - 8, ~sequence);
    return value;
  }

  static void setBit(AtomicLongArray bits, int keyIndex, long sequence) {
    if (sequence < MAX_SEQUENCE) {
      bits.accumulateAndGet(
          keyIndex * (MAX_SEQUENCE / 64) + (int) sequence / 64, 1L << sequence, (a, b) -> a | b);
    }
  }

  static LumenClient connectClient(ClientOptions clientOptions) {
    while (true) {
      try {
        return LumenClient.connect(clientOptions);
      } catch (LumenException failure) {
        addCount("connect_failures", 1);
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    var input = new Scanner(System.in);
    runLoad(arguments, input);
    while (input.hasNextLine()) runLoad(input.nextLine().split(" "), input);
    Runtime.getRuntime().halt(0);
  }

  static void runLoad(String[] arguments, Scanner input) throws Exception {
    options.clear();
    counts.clear();
    isStopped = false;
    for (String argument : arguments)
      options.put(argument.split("=", 2)[0], argument.split("=", 2)[1]);
    int clientCount = getInt("clients", 1), keysPerClient = getInt("keys", 100_000) / clientCount;
    valueBytes = getInt("value_bytes", 200);
    keys = new byte[keysPerClient * clientCount][];
    Arrays.setAll(keys, index -> (options.get("prefix") + "-" + index).getBytes());
    lowerBounds = new AtomicLongArray(keys.length);
    sentSequences = new AtomicLongArray(keys.length);
    refusedBits = new AtomicLongArray(keys.length * (MAX_SEQUENCE / 64));
    readBits = new AtomicLongArray(refusedBits.length());
    var baseOptions = ClientOptions.forSeeds(options.get("seeds"));
    if (options.containsKey("credentials")) {
      baseOptions =
          baseOptions.withCredentials(Credentials.load(Path.of(options.get("credentials"))));
    }
    var clientOptions =
        getInt("blocking", 1) == 1
            ? baseOptions
            : baseOptions.withBackpressure(32 << 20, Duration.ZERO);
    try (LumenClient client = connectClient(clientOptions)) {
      setIndexes = client.getReplicaSetIndexes();
    }
    // Connecting fetches the ring from a seed. The links to the homes open at the first request.
    var clients = new LumenClient[clientCount];
    java.util.stream.IntStream.range(0, clientCount)
        .parallel()
        .forEach(index -> clients[index] = connectClient(clientOptions));
    System.out.println("READY");
    input.nextLine();
    long startNanos = System.nanoTime();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      int clientIndex = index;
      // With ramp_ms, the clients begin one after another, in random order, over that time.
      long clientStartNanos =
          startNanos + new SplittableRandom(index).nextLong(getInt("ramp_ms", 0) * 1_000_000L + 1);
      threads.add(
          Thread.startVirtualThread(
              () ->
                  runWriter(
                      clients[clientIndex],
                      clientIndex,
                      clientCount,
                      keysPerClient,
                      clientStartNanos)));
      threads.add(
          Thread.startVirtualThread(
              () -> runReader(clients[clientIndex], clientIndex, clientCount, clientStartNanos)));
    }
    Thread reporter =
        Thread.ofPlatform()
            .start(
                () -> {
                  long gcMillis = getGcMillis();
                  for (int second = 1; !isStopped; second++) {
                    sleepUntil(startNanos + second * 1_000_000_000L);
                    addCount("load_gc_ms", -gcMillis + (gcMillis = getGcMillis()));
                    if (!isStopped) printCounts("SECOND");
                  }
                });
    input.nextLine();
    isStopped = true;
    reporter.join();
    for (Thread thread : threads) thread.join();
    for (long endNanos = System.nanoTime() + 20_000_000_000L;
        pendingCount.get() > 0 && System.nanoTime() < endNanos; ) Thread.sleep(20);
    addCount("unfinished_calls", pendingCount.get());
    printCounts("DRAIN");
    threads.clear();
    for (LumenClient client : clients) threads.add(Thread.ofPlatform().start(client::close));
    for (Thread thread : threads) thread.join();
    try (LumenClient client = connectClient(clientOptions)) {
      readBack(client);
    }
    printCounts("FINAL");
  }

  static long getGcMillis() {
    return java.lang.management.ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(it -> it.getCollectionTime())
        .sum();
  }

  static void printCounts(String label) {
    var line = new StringJoiner(", ", label + " {", "}");
    new TreeMap<>(counts)
        .forEach(
            (name, count) -> {
              long value = count.sumThenReset();
              if (value > 0) line.add("\"" + name + "\": " + value);
            });
    System.out.println(line);
  }

  static void runWriter(
      LumenClient client, int clientIndex, int clientCount, int keysPerClient, long startNanos) {
    int batchSize = getInt("batch", 100), writeRate = getInt("write_rate", 0);
    double intervalNanos = 1e9 * batchSize * clientCount / writeRate;
    for (long batchIndex = 0; writeRate > 0 && !isStopped; batchIndex++) {
      long evenNanos = (long) ((batchIndex + (double) clientIndex / clientCount) * intervalNanos);
      sleepUntil(startNanos + evenNanos);
      if (isStopped) return;
      long firstRecord = batchIndex * batchSize;
      var records = new RecordList(batchSize, batchSize * (valueBytes + 48));
      for (long record = firstRecord; record < firstRecord + batchSize; record++) {
        int keyIndex = clientIndex * keysPerClient + (int) (record % keysPerClient);
        long sequence = record / keysPerClient + 1;
        sentSequences.set(keyIndex, sequence);
        records.add(keys[keyIndex], sequence, createValue(keyIndex, sequence));
      }
      pendingCount.incrementAndGet();
      client
          .putAllAsync(records)
          .whenComplete(
              (outcomes, failure) -> {
                int savedCount = 0;
                for (int offset = 0; failure == null && offset < batchSize; offset++) {
                  int keyIndex =
                      clientIndex * keysPerClient + (int) ((firstRecord + offset) % keysPerClient);
                  long sequence = (firstRecord + offset) / keysPerClient + 1;
                  Outcome outcome = outcomes.get(offset);
                  if (outcome.isAcknowledged()) {
                    savedCount++;
                    lowerBounds.accumulateAndGet(keyIndex, sequence, Math::max);
                    if (outcome == Outcome.SUPERSEDED && sentSequences.get(keyIndex) <= sequence)
                      addCount("wrong_superseded", 1);
                  } else {
                    recordFailure("write", outcome, keyIndex);
                    if (outcome == Outcome.CONFLICT) addCount("wrong_conflict", 1);
                    if (outcome != Outcome.TIMEOUT) setBit(refusedBits, keyIndex, sequence);
                  }
                }
                addCount("write_ok", savedCount);
                addCount("write_EXCEPTION", failure == null ? 0 : batchSize);
                pendingCount.decrementAndGet();
              });
    }
  }

  static void recordFailure(String kind, Outcome outcome, int keyIndex) {
    addCount(kind + "_" + outcome, 1);
    addCount("set_" + setIndexes[LumenClient.computePartition(keys[keyIndex])], 1);
  }

  static void runReader(LumenClient client, int clientIndex, int clientCount, long startNanos) {
    int batchSize = getInt("read_batch", 20), readRate = getInt("read_rate", 0);
    var random = new SplittableRandom(clientIndex);
    for (long batchIndex = 0; readRate > 0 && !isStopped; batchIndex++) {
      sleepUntil(
          startNanos
              + (long)
                  ((batchIndex + (double) clientIndex / clientCount)
                      * 1e9
                      * batchSize
                      * clientCount
                      / readRate));
      if (!isStopped) readAndCheck(client, random.ints(batchSize, 0, keys.length).toArray());
    }
  }

  /** Returns the number of keys that failed. */
  static CompletableFuture<Integer> readAndCheck(LumenClient client, int[] keyIndexes) {
    long[] bounds = Arrays.stream(keyIndexes).mapToLong(lowerBounds::get).toArray();
    pendingCount.incrementAndGet();
    return client
        .getEachAsync(Arrays.stream(keyIndexes).mapToObj(index -> keys[index]).toList())
        .handle(
            (results, failure) -> {
              int successCount = 0;
              for (int offset = 0; failure == null && offset < keyIndexes.length; offset++) {
                int keyIndex = keyIndexes[offset];
                KeyResult result = results.get(offset);
                if (result.getFailure().isPresent()) {
                  recordFailure("read", result.getFailure().get(), keyIndex);
                  continue;
                }
                successCount++;
                Reading reading = result.getReading().orElse(null);
                long sequence = reading == null ? 0 : reading.sequence();
                if (sequence < bounds[offset]) addCount("wrong_stale_read", 1);
                if (reading == null) continue;
                if (sequence > sentSequences.get(keyIndex)
                    || !Arrays.equals(reading.value(), createValue(keyIndex, sequence)))
                  addCount("wrong_value", 1);
                setBit(readBits, keyIndex, sequence);
                lowerBounds.accumulateAndGet(keyIndex, sequence, Math::max);
              }
              addCount("read_ok", successCount);
              addCount("read_EXCEPTION", failure == null ? 0 : keyIndexes.length);
              pendingCount.decrementAndGet();
              return keyIndexes.length - successCount;
            });
  }

  static void readBack(LumenClient client) {
    int batchSize = Math.min(2000, (4 << 20) / valueBytes);
    long endNanos = System.nanoTime() + 40_000_000_000L;
    for (int first = 0; first < keys.length; first += batchSize) {
      int[] keyIndexes =
          java.util.stream.IntStream.range(first, Math.min(keys.length, first + batchSize))
              .toArray();
      int failedCount = keyIndexes.length;
      while (failedCount > 0 && System.nanoTime() < endNanos)
        failedCount = readAndCheck(client, keyIndexes).join();
      addCount("unverified_keys", failedCount);
    }
    for (int index = 0; index < refusedBits.length(); index++) {
      addCount(
          "wrong_refused_write_appeared",
          Long.bitCount(refusedBits.get(index) & readBits.get(index)));
    }
  }
}
