import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.client.SilentKey;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.ring.PartitionRange;
import io.lumen.security.Credentials;

/**
 * Exposes the methods of one LumenClient to clients.py, one line per call on a Unix socket.
 * Arguments: the socket path, the seeds and, optionally, the credentials directory.
 */
void main(String[] arguments) throws IOException {
  var options = ClientOptions.forSeeds(arguments[1]);
  if (arguments.length > 2) {
    options = options.withCredentials(Credentials.load(Path.of(arguments[2])));
  }
  try (var client = LumenClient.connect(options);
      var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
    server.bind(UnixDomainSocketAddress.of(arguments[0]));
    IO.println("listening");
    while (true) {
      SocketChannel channel = server.accept();
      Thread.ofPlatform().daemon().start(() -> serveConnection(client, channel));
    }
  }
}

void serveConnection(LumenClient client, SocketChannel channel) {
  var writer = new PrintWriter(Channels.newWriter(channel, UTF_8), true);
  try (var reader = new BufferedReader(Channels.newReader(channel, UTF_8))) {
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      try {
        writer.println("OK " + String.join(" ", callMethod(client, List.of(line.split(" ")))));
      } catch (RuntimeException exception) {
        Throwable cause =
            exception instanceof CompletionException ? exception.getCause() : exception;
        writer.println(
            (cause instanceof LumenException failure ? failure.getOutcome() : "EXCEPTION")
                + " "
                + cause);
      }
    }
  } catch (IOException exception) {
    throw new UncheckedIOException(exception);
  }
}

List<String> callMethod(LumenClient client, List<String> words) {
  return switch (words.getFirst()) {
    case "put" ->
        putRecords(client, words.subList(1, words.size())).stream().map(Enum::name).toList();
    case "delete" -> List.of(client.delete(words.get(1)).name());
    case "version" -> List.of(client.getVersion(words.get(1)).toString());
    case "get" ->
        getRecords(client, Long.parseLong(words.get(1)), words.subList(2, words.size()));
    case "scan" -> {
      long cursor = Long.parseLong(words.get(4));
      long cutoff = Long.parseLong(words.get(5));
      ScanPage page =
          cutoff == 0
              ? client.scan(cursor, parseRange(words), 500)
              : client
                  .getCutoff(Instant.ofEpochSecond(cutoff))
                  .scanAsync(cursor, parseRange(words), 500, words.get(1))
                  .join();
      yield formatPage(page.records(), Long.toString(page.cursor()));
    }
    case "changes" -> {
      var page =
          client.pollChanges(
              words.get(4), parseRange(words), words.get(1), Integer.parseInt(words.get(5)));
      yield formatPage(page.records(), page.cursor(), Boolean.toString(page.isRoundEnded()));
    }
    case "silent" -> {
      var duration = Duration.ofSeconds(Long.parseLong(words.get(4)));
      yield client
          .scanSilent(duration, words.get(1), parseRange(words))
          .map(this::formatSilentKey)
          .toList();
    }
    case "count" ->
        client
            .countSilent(Duration.ofSeconds(Long.parseLong(words.get(2))), words.get(1), 256)
            .stream()
            .map(count -> new String(count.prefix(), UTF_8) + "," + count.count())
            .toList();
    default -> throw new IllegalArgumentException("Unknown method=" + words.getFirst());
  };
}

PartitionRange parseRange(List<String> words) {
  return new PartitionRange(Integer.parseInt(words.get(2)), Integer.parseInt(words.get(3)));
}

/** Sends an even number of records as one batch, and an odd one as overlapping single calls. */
List<Outcome> putRecords(LumenClient client, List<String> words) {
  if (words.size() % 2 == 0) {
    var records = new RecordList();
    words.stream().map(this::parseWrite).forEach(write -> write.addTo(records));
    return client.putAll(records);
  }
  var futures = words.stream().map(word -> parseWrite(word).sendAlone(client)).toList();
  return futures.stream().map(CompletableFuture::join).toList();
}

/** {@code time} is null if the writer states none. */
record Write(byte[] key, KeyVersion version, byte[] value, Instant time) {
  RecordList addTo(RecordList records) {
    if (version.isDeleted()) {
      return records.addDeletion(key, version.generation(), version.sequence());
    } else if (!version.hasReading()) {
      return records.addReset(key, version.generation());
    }
    return time == null
        ? records.add(key, version.generation(), version.sequence(), value)
        : records.add(key, version.generation(), version.sequence(), time, value);
  }

  CompletableFuture<Outcome> sendAlone(LumenClient client) {
    if (version.isDeleted()) {
      return client.deleteAsync(key, version.generation(), version.sequence());
    } else if (!version.hasReading()) {
      return client.resetAsync(key, version.generation());
    }
    return time == null
        ? client.putAsync(key, version.generation(), version.sequence(), value)
        : client.putAsync(key, version.generation(), version.sequence(), time, value);
  }
}

Write parseWrite(String word) {
  String[] fields = word.split(",", -1);
  String[] parts = fields[1].split(":");
  long sequence = parts[1].equals("none") ? -1 : Long.parseLong(parts[1]);
  return new Write(
      fields[0].getBytes(UTF_8),
      new KeyVersion(Long.parseLong(parts[0]), sequence, parts.length > 2),
      HexFormat.of().parseHex(fields[2]),
      fields[3].isEmpty() ? null : Instant.ofEpochSecond(Long.parseLong(fields[3])));
}

/** Reads the live records if {@code cutoff} is 0. A cut-off has no versions of absent keys. */
List<String> getRecords(LumenClient client, long cutoff, List<String> keyWords) {
  var keys = new RecordList();
  keyWords.forEach(key -> keys.addKey(key.getBytes(UTF_8)));
  RecordList records =
      cutoff == 0
          ? client.getAll(keys)
          : client.getCutoff(Instant.ofEpochSecond(cutoff)).getAll(keys);
  return IntStream.range(0, records.size())
      .mapToObj(
          index ->
              cutoff != 0 && records.getSequence(index) < 0 ? "-" : formatRecord(records, index))
      .toList();
}

List<String> formatPage(RecordList records, String... header) {
  Stream<String> words =
      IntStream.range(0, records.size()).mapToObj(index -> formatRecord(records, index));
  return Stream.concat(Stream.of(header), words).toList();
}

String formatSilentKey(SilentKey key) {
  String version = key.getGeneration() + ":" + key.getSequence();
  return new String(key.getKey(), UTF_8)
      + ","
      + version
      + ",,"
      + key.getReceivedAt().getEpochSecond();
}

String formatRecord(RecordList records, int index) {
  KeyVersion version = records.getVersion(index);
  String value = version.hasReading() ? HexFormat.of().formatHex(records.getValue(index)) : "";
  return new String(records.getKey(index), UTF_8)
      + ","
      + version
      + ","
      + value
      + ","
      + records.getReceiveTime(index);
}
