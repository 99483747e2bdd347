package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.sync.BaseRedisCommands;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.ArrayOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisException;

/** One connected Redis client library, behind a common way to send a command that has a key. */
record StockClient(String name, Function<List<String>, String> sender, Runnable closer)
    implements AutoCloseable {
  static final Path SCRIPT_DIRECTORY = Path.of("src/test/clients");

  /** Debian's python3-redis is installed for this interpreter. */
  static final String PYTHON = "/usr/bin/python3";

  private static final String HOST = "127.0.0.1";

  enum Library {
    JEDIS,
    LETTUCE,
    REDIS_PY,
    NODE_REDIS
  }

  private record Keyword(String text) implements ProtocolKeyword {
    @Override
    public byte[] getBytes() {
      return text.getBytes(UTF_8);
    }
  }

  static StockClient connect(Library library, boolean isCluster, int port) throws IOException {
    return connect(library, isCluster, port, "");
  }

  /**
   * A cluster client other than Lettuce sends {@code clientName} to the nodes, unless it is empty.
   */
  static StockClient connect(Library library, boolean isCluster, int port, String clientName)
      throws IOException {
    String mode = isCluster ? "cluster" : "standalone";
    String name = library + "-" + mode;
    return switch (library) {
      case JEDIS -> connectJedis(name, isCluster, port, clientName);
      case LETTUCE -> connectLettuce(name, isCluster, port);
      case REDIS_PY -> startDriver(name, PYTHON, "redis_py_driver.py", mode, "" + port, clientName);
      case NODE_REDIS ->
          startDriver(name, "node", "node_redis_driver.js", mode, "" + port, clientName);
    };
  }

  /**
   * Valkey GLIDE is no {@link Library}, because only its cluster client's known issue is tested.
   */
  static StockClient connectGlide(int port) throws IOException {
    return startDriver("GLIDE-cluster", "node", "glide_driver.js", "" + port);
  }

  /** Returns the reply's elements separated by spaces, or "error: " and the library's message. */
  String call(String command) {
    try {
      return sender.apply(List.of(command.split(" ")));
    } catch (JedisException | RedisException e) {
      return "error: " + e.getMessage();
    }
  }

  @Override
  public void close() {
    closer.run();
  }

  @Override
  public String toString() {
    return name;
  }

  private static String flattenReply(@Nullable Object reply) {
    return switch (reply) {
      case null -> "null";
      case byte[] bytes -> new String(bytes, UTF_8);
      case List<?> list -> list.stream().map(StockClient::flattenReply).collect(joining(" "));
      default -> reply.toString();
    };
  }

  private static StockClient connectJedis(
      String name, boolean isCluster, int port, String clientName) {
    var config =
        DefaultJedisClientConfig.builder()
            .clientName(clientName.isEmpty() ? null : clientName)
            .build();
    var address = new HostAndPort(HOST, port);
    UnifiedJedis client =
        isCluster
            ? RedisClusterClient.builder().nodes(Set.of(address)).clientConfig(config).build()
            : RedisClient.create(address);
    return new StockClient(
        name,
        words -> {
          var arguments = new CommandArguments(() -> words.getFirst().getBytes(UTF_8));
          arguments.key(words.get(1));
          words.stream().skip(2).forEach(arguments::add);
          return flattenReply(client.executeCommand(arguments));
        },
        client::close);
  }

  // Lettuce and Jedis use the same class names, so Lettuce's are qualified.
  private static StockClient connectLettuce(String name, boolean isCluster, int port) {
    RedisURI uri = RedisURI.Builder.redis(HOST, port).withTimeout(Duration.ofSeconds(6)).build();
    if (!isCluster) {
      var client = io.lettuce.core.RedisClient.create(uri);
      return wrapLettuce(name, client, client.connect().sync());
    }
    var client = io.lettuce.core.cluster.RedisClusterClient.create(uri);
    var refresh =
        ClusterTopologyRefreshOptions.builder().enablePeriodicRefresh(Duration.ofSeconds(5));
    client.setOptions(
        ClusterClientOptions.builder().topologyRefreshOptions(refresh.build()).build());
    return wrapLettuce(name, client, client.connect().sync());
  }

  private static StockClient wrapLettuce(
      String name, AbstractRedisClient client, BaseRedisCommands<String, String> commands) {
    return new StockClient(
        name,
        words -> {
          var arguments = new CommandArgs<>(StringCodec.UTF8).addKey(words.get(1));
          words.stream().skip(2).forEach(arguments::add);
          var output = new ArrayOutput<>(StringCodec.UTF8);
          return flattenReply(commands.dispatch(new Keyword(words.getFirst()), output, arguments));
        },
        client::shutdown);
  }

  private static StockClient startDriver(String name, String... command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .directory(SCRIPT_DIRECTORY.toFile())
            .redirectError(Path.of("target", name + ".log").toFile())
            .start();
    var requests = new PrintStream(process.getOutputStream(), true, UTF_8);
    BufferedReader replies = process.inputReader(UTF_8);
    return new StockClient(
        name,
        words -> {
          requests.println(String.join(" ", words));
          try {
            String reply = replies.readLine();
            if (reply == null) {
              throw new IOException("The driver exited; see target/%s.log".formatted(name));
            }
            return reply;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        process::destroy);
  }
}
