package io.lumen.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.bench.GatewayCredentials;
import io.lumen.bench.HttpTransport;
import io.lumen.bench.RespTransport;
import io.lumen.bench.Transport;
import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.network.NettyNetwork;
import io.lumen.network.NettyScheduler;
import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import io.lumen.routing.RemoteDirectory;
import io.lumen.routing.Router;
import io.lumen.routing.RouterConfig;
import io.lumen.security.Credentials;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * New clients that write and read on the direct, forwarded and relayed paths, and through the
 * gateways, until they are closed.
 */
final class ScratchLoad implements AutoCloseable {
  private static final RouterConfig FORWARDED = RouterConfig.DEFAULT.withMaxDirectLinks(0);
  private static final RouterConfig RELAYED = FORWARDED.withMinRelaySetCount(0);
  private static final List<RouterConfig> CLIENT_CONFIGS =
      List.of(RouterConfig.DEFAULT, FORWARDED, FORWARDED, RELAYED, RELAYED, RELAYED, RELAYED);

  private static final int CALLS_PER_CLIENT = 3;

  /** Enough for long pipelines, in which reads and writes of a key overlap. */
  private static final int CALLS_PER_GATEWAY_CLIENT = 16;

  private static final long RING_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * Most calls are small. One in this many has up to {@link #MAX_BURST_RECORDS}, and waits for
   * credit.
   */
  private static final int CALLS_PER_BURST = 50;

  private static final int GATEWAY_CALLS_PER_BURST = 8;
  private static final int MAX_CALL_RECORDS = 16;
  private static final int MAX_BURST_RECORDS = 1000;
  private static final int CALLS_PER_READ = 3;
  private static final int FIRST_KEY_NUMBER = 10_000_000;

  /** Each round adds this many keys, and overwrites those of the previous one too. */
  private static final int ROUND_KEY_COUNT = 2_000;

  /** Bounds the scratch nodes' tables. */
  private static final int MAX_KEY_RANGES = 32;

  private static final byte[] VALUE = new byte[200];

  private record Client(
      Function<RecordList, CompletableFuture<?>> writer,
      Function<RecordList, CompletableFuture<?>> reader,
      int callsPerBurst) {}

  private final List<Transport> transports = new ArrayList<>();
  private final EventLoop eventLoop = NettyNetwork.startEventLoop("lumen-scratch-load");
  private final EventLoop handshakeLoop = NettyNetwork.startEventLoop("lumen-scratch-handshake");
  private final Scheduler scheduler = new NettyScheduler(eventLoop);
  private final SplittableRandom random = new SplittableRandom();
  private final int firstKeyNumber;
  private volatile boolean isClosed;

  ScratchLoad(int round) {
    firstKeyNumber = FIRST_KEY_NUMBER + round % MAX_KEY_RANGES * ROUND_KEY_COUNT;
  }

  /** These consist of the router alone, so nearly all that they get compiled is a node's code. */
  void startRouters(List<Address> seeds, @Nullable Credentials credentials) {
    Network network = new NettyNetwork(eventLoop, handshakeLoop, null, credentials);
    scheduler.execute(
        () -> {
          for (RouterConfig config : CLIENT_CONFIGS) {
            var directory =
                new RemoteDirectory(
                    scheduler, network, random.split(), seeds, RouterConfig.DEFAULT.timeoutNanos());
            startRouterCalls(
                directory, Router.forClient(scheduler, network, directory, config, random.split()));
          }
        });
  }

  private void startRouterCalls(RemoteDirectory directory, Router router) {
    if (directory.getRing() == null) {
      scheduler.schedule(RING_POLL_NANOS, () -> startRouterCalls(directory, router));
      return;
    }
    startCalls(
        new Client(
            router::write,
            keys -> router.readEach(keys).thenAccept(result -> result.records().release()),
            CALLS_PER_BURST),
        CALLS_PER_CLIENT);
  }

  /** Connects clients of RESP pipelines, RESP batches and HTTP batches. */
  void startGatewayClients(List<Address> nodes, @Nullable GatewayCredentials credentials) {
    Duration timeout = Duration.ofNanos(RouterConfig.DEFAULT.timeoutNanos());
    transports.add(new RespTransport(nodes, RespTransport.Routing.SLOT_MAP, timeout, credentials));
    transports.add(new RespTransport(nodes, RespTransport.Routing.ANY_NODE, timeout, credentials));
    transports.add(new HttpTransport(nodes, 0, timeout, credentials));
    for (Transport transport : transports) {
      var client = new Client(transport::write, transport::read, GATEWAY_CALLS_PER_BURST);
      scheduler.execute(() -> startCalls(client, CALLS_PER_GATEWAY_CLIENT));
    }
  }

  private void startCalls(Client client, int callCount) {
    for (int count = 0; count < callCount; count++) {
      repeatCalls(client);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // No outcome matters.
  private void repeatCalls(Client client) {
    if (!isClosed) {
      startCall(client).thenRunAsync(() -> repeatCalls(client), scheduler::execute);
    }
  }

  private CompletableFuture<?> startCall(Client client) {
    int maxCount =
        random.nextInt(client.callsPerBurst()) == 0 ? MAX_BURST_RECORDS : MAX_CALL_RECORDS;
    boolean isRead = random.nextInt(CALLS_PER_READ) == 0;
    var records = new RecordList();
    for (int count = random.nextInt(maxCount); count >= 0; count--) {
      byte[] key =
          ("meter-" + (firstKeyNumber + random.nextInt(2 * ROUND_KEY_COUNT))).getBytes(US_ASCII);
      if (isRead) {
        records.addKey(key);
      } else {
        records.add(key, scheduler.getUnixMillis(), VALUE);
      }
    }
    return (isRead ? client.reader() : client.writer()).apply(records);
  }

  @Override
  public void close() {
    isClosed = true;
    transports.forEach(Transport::close);
    NettyNetwork.stopEventLoop(handshakeLoop);
    NettyNetwork.stopEventLoop(eventLoop);
  }
}
