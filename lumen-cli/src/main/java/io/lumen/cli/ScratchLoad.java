package io.lumen.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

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
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * New clients that write and read on the direct, forwarded and relayed paths until they are closed.
 * They consist of the router alone, so nearly all that they make the JIT compile is a node's code.
 */
final class ScratchLoad implements AutoCloseable {
  private static final RouterConfig FORWARDED = RouterConfig.DEFAULT.withMaxDirectLinks(0);
  private static final RouterConfig RELAYED = FORWARDED.withMinRelaySetCount(0);
  private static final List<RouterConfig> CLIENT_CONFIGS =
      List.of(RouterConfig.DEFAULT, FORWARDED, FORWARDED, RELAYED, RELAYED, RELAYED, RELAYED);

  private static final int CALLS_PER_CLIENT = 3;
  private static final long RING_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * Most calls are small. One in this many has up to {@link #MAX_BURST_RECORDS}, and waits for
   * credit.
   */
  private static final int CALLS_PER_BURST = 50;

  private static final int MAX_CALL_RECORDS = 16;
  private static final int MAX_BURST_RECORDS = 1000;
  private static final int CALLS_PER_READ = 3;
  private static final int FIRST_KEY_NUMBER = 10_000_000;

  /** Each round adds this many keys, and overwrites those of the previous one too. */
  private static final int ROUND_KEY_COUNT = 2_000;

  /** Bounds the scratch nodes' tables. */
  private static final int MAX_KEY_RANGES = 32;

  private static final byte[] VALUE = new byte[200];

  private final EventLoop eventLoop = NettyNetwork.startEventLoop("lumen-scratch-load");
  private final EventLoop handshakeLoop = NettyNetwork.startEventLoop("lumen-scratch-handshake");
  private final Scheduler scheduler = new NettyScheduler(eventLoop);
  private final SplittableRandom random = new SplittableRandom();
  private final int firstKeyNumber;
  private volatile boolean isClosed;

  ScratchLoad(List<Address> seeds, @Nullable Credentials credentials, int round) {
    firstKeyNumber = FIRST_KEY_NUMBER + round % MAX_KEY_RANGES * ROUND_KEY_COUNT;
    Network network = new NettyNetwork(eventLoop, handshakeLoop, null, credentials);
    scheduler.execute(
        () -> {
          for (RouterConfig config : CLIENT_CONFIGS) {
            var directory =
                new RemoteDirectory(
                    scheduler, network, random.split(), seeds, RouterConfig.DEFAULT.timeoutNanos());
            startCalls(
                directory, Router.forClient(scheduler, network, directory, config, random.split()));
          }
        });
  }

  private void startCalls(RemoteDirectory directory, Router router) {
    if (directory.getRing() == null) {
      scheduler.schedule(RING_POLL_NANOS, () -> startCalls(directory, router));
      return;
    }
    for (int count = 0; count < CALLS_PER_CLIENT; count++) {
      repeatCalls(router);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // No outcome matters.
  private void repeatCalls(Router router) {
    if (!isClosed) {
      startCall(router).thenRunAsync(() -> repeatCalls(router), scheduler::execute);
    }
  }

  private CompletableFuture<?> startCall(Router router) {
    int maxCount = random.nextInt(CALLS_PER_BURST) == 0 ? MAX_BURST_RECORDS : MAX_CALL_RECORDS;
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
    return isRead
        ? router.readEach(records).thenAccept(result -> result.records().release())
        : router.write(records);
  }

  @Override
  public void close() {
    isClosed = true;
    NettyNetwork.stopEventLoop(handshakeLoop);
    NettyNetwork.stopEventLoop(eventLoop);
  }
}
