import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.Reading;
import io.lumen.client.SilentKey;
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
      } catch (LumenException exception) {
        writer.println(exception.getOutcome());
      } catch (RuntimeException exception) {
        writer.println("EXCEPTION " + exception);
      }
    }
  } catch (IOException exception) {
    throw new UncheckedIOException(exception);
  }
}

List<String> callMethod(LumenClient client, List<String> words) {
  Stream<String> arguments = words.stream().skip(1);
  return switch (words.getFirst()) {
    case "put" ->
        putReadings(client, arguments.map(this::parseReading).toList()).stream().map(Enum::name).toList();
    case "get" ->
        client.getAll(arguments.map(key -> key.getBytes(UTF_8)).toList()).stream()
            .map(reading -> reading.map(this::formatReading).orElse("-"))
            .toList();
    case "scan" -> {
      var partitions = new PartitionRange(0, Integer.parseInt(words.get(2)));
      var page = client.scan(Long.parseLong(words.get(1)), partitions, 500);
      yield Stream.concat(
              Stream.of(Long.toString(page.cursor())),
              IntStream.range(0, page.records().size())
                  .mapToObj(index -> formatReading(page.records().getReading(index))))
          .toList();
    }
    case "delete" -> {
      String key = words.get(1);
      Outcome outcome =
          words.size() > 2 ? client.delete(key, Long.parseLong(words.get(2))) : client.delete(key);
      yield List.of(outcome.name());
    }
    case "reset" -> {
      client.reset(words.get(1));
      yield List.of();
    }
    case "silent" -> {
      var duration = Duration.ofSeconds(Long.parseLong(words.get(1)));
      var partitions = new PartitionRange(0, Integer.parseInt(words.get(2)));
      yield client.scanSilent(duration, "*", partitions).map(this::formatSilentKey).toList();
    }
    default -> throw new IllegalArgumentException("Unknown method=" + words.getFirst());
  };
}

/** Sends an even number of readings as one batch, and an odd one as overlapping single calls. */
List<Outcome> putReadings(LumenClient client, List<Reading> readings) {
  if (readings.size() % 2 == 0) {
    return client.putAll(readings);
  }
  var futures = readings.stream().map(reading -> client.putAllAsync(List.of(reading))).toList();
  return futures.stream().map(future -> future.join().getFirst()).toList();
}

Reading parseReading(String word) {
  String[] fields = word.split(",", -1);
  return new Reading(fields[0], Long.parseLong(fields[1]), HexFormat.of().parseHex(fields[2]));
}

String formatSilentKey(SilentKey silentKey) {
  String key = new String(silentKey.getKey(), UTF_8);
  return key + "," + silentKey.getSequence() + "," + silentKey.getReceivedAt().getEpochSecond();
}

String formatReading(Reading reading) {
  String key = new String(reading.key(), UTF_8);
  return key + "," + reading.sequence() + "," + HexFormat.of().formatHex(reading.value());
}
