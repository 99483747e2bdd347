import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.ring.PartitionRange;
import io.lumen.security.Credentials;

/*
 * Many clients write and read at the same instants, so that the nodes start their worker threads.
 * The history would be too large, so this program checks each answer itself.
 *
 * Arguments: the seeds, the credentials directory, the number of clients, and the first and last
 * partition to avoid. Each input line has a closed cut-off's time and the start of its closing, in
 * Unix seconds. At the end of the input it reads every key, and prints SECTION, NAME and VALUE lines.
 * The system property keysPerClient is required.
 */
static final int KEYS_PER_BLOCK = Integer.getInteger("keysPerClient");
static final int SEQUENCES_PER_GENERATION = 7;
static final long FIRST_GENERATION = 1_700_000_000_000L;
static final long BURST_INTERVAL_MILLIS = 2500;
static final int NO_ROUND = -1;

final Map<String, LongAdder> counters = new ConcurrentSkipListMap<>();
final Map<String, String> examples = new ConcurrentHashMap<>();
volatile Cutoff cutoff;
volatile boolean isStopping;

record Cutoff(long time, double closingStart) {}

/** One batch of a block. Its index determines each key's version and value. */
static final class Round {
  final long time = Instant.now().getEpochSecond();
  final BitSet sent = new BitSet();
  final BitSet acknowledged = new BitSet();
  double end;
}

void main(String[] arguments) throws InterruptedException {
  Thread.setDefaultUncaughtExceptionHandler(
      (_, exception) -> {
        exception.printStackTrace();
        Runtime.getRuntime().halt(1);
      });
  var options =
      ClientOptions.forSeeds(arguments[0])
          .withCredentials(Credentials.load(Path.of(arguments[1])));
  var clients =
      Stream.generate(() -> LumenClient.connect(options))
          .limit(Integer.parseInt(arguments[2]))
          .toList();
  var avoided = List.of(Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
  var blocks =
      IntStream.range(0, clients.size()).mapToObj(index -> new Block(index, avoided)).toList();
  var threads = new ArrayList<Thread>();
  for (int index = 0; index < clients.size(); index++) {
    Block block = blocks.get(index);
    LumenClient writer = clients.get(index);
    LumenClient reader = clients.get((index + 1) % clients.size());
    threads.add(repeatInBursts(() -> block.writeRounds(writer)));
    threads.add(repeatInBursts(() -> block.readSome(reader)));
  }
  threads.add(repeatInBursts(() -> blocks.getFirst().followFeed(clients.getLast())));
  IO.println("connected");
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    cutoff =
        new Cutoff(Long.parseLong(line.split(" ")[0]), Double.parseDouble(line.split(" ")[1]));
  }
  isStopping = true;
  for (Thread thread : threads) {
    thread.join();
  }
  for (Block block : blocks) {
    block.readLive(clients.getFirst());
    block.readCutoff(clients.getFirst());
  }
  counters.forEach((name, count) -> IO.println(name + "\t" + count));
  examples.forEach((rule, example) -> IO.println("violation_examples\t" + rule + "\t" + example));
  clients.forEach(LumenClient::close);
}

Thread repeatInBursts(Runnable operation) {
  return Thread.ofPlatform()
      .start(
          () -> {
            while (!isStopping) {
              long delayMillis =
                  BURST_INTERVAL_MILLIS - System.currentTimeMillis() % BURST_INTERVAL_MILLIS;
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis));
              try {
                operation.run();
              } catch (LumenException exception) {
                addCount("outcomes\tburst read request " + exception.getOutcome(), 1);
              }
            }
          });
}

void addCount(String name, long count) {
  counters.computeIfAbsent(name, _ -> new LongAdder()).add(count);
}

/** The keys of one writer. Each array has a round index for each key. */
final class Block {
  final String prefix;
  final byte[][] keys;
  final Map<String, Integer> keyIndexes = new HashMap<>();
  final RecordList keyList = new RecordList();
  final List<Round> rounds = new ArrayList<>();
  final int[] minRounds = createRoundArray();
  final int[] feedRounds = createRoundArray();
  Supplier<CompletableFuture<Void>> lateRound;
  int[] feedMinRounds;
  String feedCursor = "0";
  Cutoff readCutoff;
  int[] cutoffRounds;

  Block(int blockIndex, List<Integer> avoidedPartitions) {
    prefix = "burst-" + blockIndex + "-";
    keys =
        IntStream.iterate(0, number -> number + 1)
            // The hash tag makes one partition larger than a page of a cut-off or the feed.
            .mapToObj(
                number -> prefix + (blockIndex < 2 && number % 2 == 0 ? "{a}" : "") + number)
            .map(key -> key.getBytes(UTF_8))
            .filter(
                key ->
                    LumenClient.computePartition(key) < avoidedPartitions.get(0)
                        || LumenClient.computePartition(key) > avoidedPartitions.get(1))
            .limit(KEYS_PER_BLOCK)
            .toArray(byte[][]::new);
    for (byte[] key : keys) {
      keyIndexes.put(new String(key, UTF_8), keyList.size());
      keyList.addKey(key);
    }
  }

  int[] createRoundArray() {
    return IntStream.generate(() -> NO_ROUND).limit(KEYS_PER_BLOCK).toArray();
  }

  SplittableRandom createGenerator(int index, int round) {
    return new SplittableRandom(((long) prefix.hashCode() << 40) + ((long) round << 20) + index);
  }

  /**
   * In every fifth round, one version in 16 is a delete, or a reset if it begins a generation.
   * The other rounds have none, because a node's workers take no frame with a tombstone.
   */
  KeyVersion computeVersion(int index, int round) {
    int position = round + index % SEQUENCES_PER_GENERATION;
    int swapCount = position / SEQUENCES_PER_GENERATION;
    int sequence = position % SEQUENCES_PER_GENERATION;
    long generation = swapCount == 0 ? 0 : FIRST_GENERATION + swapCount;
    boolean isTombstone = round % 5 == 4 && createGenerator(index, round).nextInt(16) == 0;
    boolean isReset = isTombstone && sequence == 0 && swapCount > 0;
    return new KeyVersion(generation, isReset ? -1 : sequence, isTombstone && !isReset);
  }

  /** Three keys in four keep their size, so that their records are overwritten in place. */
  byte[] computeValue(int index, int round) {
    SplittableRandom generator = createGenerator(index, round).split();
    var value = new byte[index % 4 == 0 ? 16 + generator.nextInt(200) : 64];
    generator.nextBytes(value);
    return value;
  }

  void checkRule(String rule, boolean isMet, int index, int round, int expectedRound) {
    if (!isMet) {
      addCount("violation_counts\tburst: " + rule, 1);
      examples.putIfAbsent(
          "burst: " + rule,
          "%s key=%s round=%d expectedRound=%d"
              .formatted(Instant.now(), new String(keys[index], UTF_8), round, expectedRound));
    }
  }

  /**
   * Sends two rounds, which overlap in half of the bursts. A late one follows those of a later
   * burst.
   */
  void writeRounds(LumenClient client) {
    CompletableFuture<Void> first = createRound(client, false).get();
    if (ThreadLocalRandom.current().nextBoolean()) {
      first.join();
    }
    CompletableFuture.allOf(first, createRound(client, false).get()).join();
    if (ThreadLocalRandom.current().nextInt(3) > 0) {
      return;
    } else if (lateRound != null) {
      lateRound.get().join();
    }
    lateRound = createRound(client, true);
  }

  /**
   * Writes a third of the keys each in 1, 1/4 and 1/32 of the rounds, so that a loss stays
   * visible.
   */
  Supplier<CompletableFuture<Void>> createRound(LumenClient client, boolean isLate) {
    var round = new Round();
    var records = new RecordList();
    int roundIndex = rounds.size();
    int[] intervals = {1, 4, 32};
    int[] indexes =
        IntStream.range(0, keys.length)
            .filter(index -> ThreadLocalRandom.current().nextInt(intervals[index % 3]) == 0)
            .toArray();
    for (int index : indexes) {
      KeyVersion version = computeVersion(index, roundIndex);
      round.sent.set(index);
      if (version.hasReading()) {
        Instant time = Instant.ofEpochSecond(round.time);
        records.add(
            keys[index],
            version.generation(),
            version.sequence(),
            time,
            computeValue(index, roundIndex));
      } else if (version.isDeleted()) {
        records.addDeletion(keys[index], version.generation(), version.sequence());
      } else {
        records.addReset(keys[index], version.generation());
      }
    }
    synchronized (this) {
      rounds.add(round);
    }
    return () ->
        client
            .putAllAsync(records)
            .thenAcceptAsync(outcomes -> recordOutcomes(roundIndex, indexes, outcomes, isLate));
  }

  /** Each outcome is SAVED or a failure, unless the round is late. */
  synchronized void recordOutcomes(
      int roundIndex, int[] indexes, List<Outcome> outcomes, boolean isLate) {
    Round round = rounds.get(roundIndex);
    round.end = System.currentTimeMillis() / 1000.0;
    var counts = new int[Outcome.values().length];
    for (int position = 0; position < indexes.length; position++) {
      int index = indexes[position];
      Outcome outcome = outcomes.get(position);
      counts[outcome.ordinal()]++;
      switch (outcome) {
        case SAVED, SUPERSEDED, STALE_GENERATION -> {
          checkRule(
              "write out of order",
              isLate || outcome == Outcome.SAVED,
              index,
              roundIndex,
              roundIndex);
          round.acknowledged.set(index);
          minRounds[index] = Math.max(minRounds[index], roundIndex);
        }
        case UNAVAILABLE, OVERLOADED -> round.sent.clear(index);
        default ->
            checkRule(
                "write " + outcome, outcome == Outcome.TIMEOUT, index, roundIndex, roundIndex);
      }
    }
    EnumSet.copyOf(outcomes)
        .forEach(
            outcome -> addCount("outcomes\tburst write " + outcome, counts[outcome.ordinal()]));
  }

  /**
   * Returns the round that wrote the record at {@code position}, and checks its value and time.
   */
  int identifyRound(RecordList records, int position, int index) {
    KeyVersion version = records.getVersion(position);
    if (version.equals(KeyVersion.NEVER_WRITTEN)) {
      return NO_ROUND;
    }
    long swapCount = version.generation() == 0 ? 0 : version.generation() - FIRST_GENERATION;
    int round =
        (int)
            (swapCount * SEQUENCES_PER_GENERATION
                + Math.max(0, version.sequence())
                - index % SEQUENCES_PER_GENERATION);
    boolean isSent =
        round >= 0
            && round < rounds.size()
            && rounds.get(round).sent.get(index)
            && version.equals(computeVersion(index, round));
    checkRule("refused or unsent write returned", isSent, index, round, NO_ROUND);
    if (isSent && version.hasReading()) {
      boolean isIntact =
          Arrays.equals(records.getKey(position), keys[index])
              && Arrays.equals(records.getValue(position), computeValue(index, round));
      checkRule("corrupt value", isIntact, index, round, round);
      checkRule(
          "wrong time",
          records.getReceiveTime(position) == rounds.get(round).time,
          index,
          round,
          round);
    }
    return isSent ? round : NO_ROUND;
  }

  synchronized int[] copyMinRounds() {
    return minRounds.clone();
  }

  void readSome(LumenClient client) {
    LockSupport.parkNanos(
        ThreadLocalRandom.current().nextLong(TimeUnit.MILLISECONDS.toNanos(200)));
    readLive(client);
    if (ThreadLocalRandom.current().nextInt(6) == 0) {
      readCutoff(client);
    }
  }

  void readLive(LumenClient client) {
    int[] expectedRounds = copyMinRounds();
    RecordList records = client.getAll(keyList);
    synchronized (this) {
      for (int index = 0; index < keys.length; index++) {
        int round = identifyRound(records, index, index);
        checkRule(
            "stale or regressing read",
            round >= expectedRounds[index],
            index,
            round,
            expectedRounds[index]);
        minRounds[index] = Math.max(minRounds[index], round);
      }
    }
    addCount("checks\tburst: reads", keys.length);
  }

  void readCutoff(LumenClient client) {
    Cutoff current = cutoff;
    if (current == null) {
      return;
    }
    try {
      checkCutoff(
          current, client.getCutoff(Instant.ofEpochSecond(current.time())).getAll(keyList));
    } catch (RuntimeException exception) {
      // A cut-off is dropped once the next one is closed.
      if (cutoff == current) {
        throw exception;
      }
    }
  }

  synchronized void checkCutoff(Cutoff current, RecordList records) {
    int[] answers = createRoundArray();
    int lastRound =
        (int) rounds.stream().takeWhile(round -> round.time <= current.time()).count() - 1;
    for (int index = 0; index < keys.length; index++) {
      boolean mayBeAbsent = false;
      int minRound = lastRound;
      for (; minRound > NO_ROUND; minRound--) {
        Round round = rounds.get(minRound);
        boolean isReading = round.sent.get(index) && computeVersion(index, minRound).hasReading();
        mayBeAbsent |= round.sent.get(index) && !isReading;
        // A tombstone has the time of its arrival.
        if (round.acknowledged.get(index)
            && round.end < current.closingStart()
            && (isReading || round.end < current.time() + 0.9)) {
          break;
        }
      }
      int answer =
          records.getSequence(index) < 0 ? NO_ROUND : identifyRound(records, index, index);
      answers[index] = answer;
      checkRule(
          "cut-off lacks a write",
          answer >= minRound || (answer == NO_ROUND && mayBeAbsent),
          index,
          answer,
          minRound);
      checkRule("cut-off has a later write", answer <= lastRound, index, answer, lastRound);
      if (readCutoff == current) {
        checkRule(
            "cut-off changed", answer == cutoffRounds[index], index, answer, cutoffRounds[index]);
      }
    }
    readCutoff = current;
    cutoffRounds = answers;
    addCount("checks\tburst: cut-off reads", keys.length);
  }

  /** Polls until a round of the feed ends. */
  void followFeed(LumenClient client) {
    if (feedMinRounds == null) {
      feedMinRounds = copyMinRounds();
    }
    for (boolean hasEnded = false; !hasEnded; ) {
      var page =
          client.pollChanges(
              feedCursor,
              new PartitionRange(0, LumenClient.PARTITION_COUNT - 1),
              prefix + "*",
              2000);
      synchronized (this) {
        for (int position = 0; position < page.records().size(); position++) {
          int index = keyIndexes.get(new String(page.records().getKey(position), UTF_8));
          int round = identifyRound(page.records(), position, index);
          checkRule(
              "feed regression", round >= feedRounds[index], index, round, feedRounds[index]);
          feedRounds[index] = round;
          minRounds[index] = Math.max(minRounds[index], round);
        }
      }
      addCount("checks\tburst: feed records", page.records().size());
      feedCursor = page.cursor();
      hasEnded = page.isRoundEnded();
    }
    for (int index = 0; index < keys.length; index++) {
      checkRule(
          "feed omission",
          feedRounds[index] >= feedMinRounds[index],
          index,
          feedRounds[index],
          feedMinRounds[index]);
    }
    feedMinRounds = null;
  }
}
