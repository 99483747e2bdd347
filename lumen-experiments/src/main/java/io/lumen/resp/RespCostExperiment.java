package io.lumen.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.ThreadMXBean;
import io.lumen.client.ChangePage;
import io.lumen.client.Location;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.feed.FeedFilter;
import io.lumen.gateway.Backend;
import io.lumen.gateway.GatewayLimits;
import io.lumen.gateway.RecordGateway;
import io.lumen.network.NettyScheduler;
import io.lumen.outage.PrefixCounts;
import io.lumen.outage.SharedWatches;
import io.lumen.outage.SilentQuery;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.Directory;
import io.lumen.routing.ReadResult;
import io.lumen.status.ClusterSummary;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Measures the thread CPU time and allocation of the RESP layer alone, for each pipelined METER.PUT
 * with a 200-byte value. It is in this package to replace the Router with a backend that does no
 * work. The figures include one copy of the input, which stands for the socket read.
 */
public final class RespCostExperiment implements Backend {
  private static final int KEY_COUNT = 100_000;
  private static final int READ_BYTES = 64 << 10;

  /** About 8,000 commands. */
  private static final int REQUESTS_IN_FLIGHT = 32;

  private static final int PASSES_PER_ROUND = 10;
  private static final int ROUND_COUNT = 15;

  private final ArrayDeque<Runnable> completions = new ArrayDeque<>();

  private RespCostExperiment() {}

  public static void main(String[] arguments) {
    new RespCostExperiment().measureRounds();
  }

  private void measureRounds() {
    var commands = new StringBuilder();
    for (int index = 0; index < KEY_COUNT; index++) {
      commands.append(
          "*4\r\n$9\r\nMETER.PUT\r\n$14\r\nmeter-%08d\r\n$13\r\n1799360000000\r\n$200\r\n%s\r\n"
              .formatted(index, "v".repeat(200)));
    }
    byte[] input = commands.toString().getBytes(US_ASCII);
    EmbeddedChannel channel = connect();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    double commandCount = PASSES_PER_ROUND * KEY_COUNT;
    double[] nanos = new double[ROUND_COUNT];
    double allocatedBytes = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      for (int pass = 0; pass < PASSES_PER_ROUND; pass++) {
        sendCommands(channel, input);
      }
      nanos[round] = (threads.getCurrentThreadCpuTime() - startNanos) / commandCount;
      allocatedBytes = (threads.getCurrentThreadAllocatedBytes() - startBytes) / commandCount;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "per command: best=%.0f ns, median=%.0f ns, allocated=%.1f bytes%n",
        nanos[0], nanos[ROUND_COUNT / 2], allocatedBytes);
  }

  private EmbeddedChannel connect() {
    var channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress localAddress0() {
            return new InetSocketAddress(0);
          }
        };
    var unusedDirectory =
        (Directory)
            Proxy.newProxyInstance(
                Directory.class.getClassLoader(), new Class<?>[] {Directory.class}, (_, _, _) -> 0);
    var limits = new GatewayLimits(64 << 20, 48 << 20, 256 << 20, 256 << 20, ReadResult.MAX_BYTES);
    var gateway = new RecordGateway(this, new NettyScheduler(channel.eventLoop()), limits);
    new RespService(
            gateway, "node", unusedDirectory, () -> ClusterSummary.EMPTY, Authenticator.OPEN)
        .initializeChannel(channel);
    return channel;
  }

  private void sendCommands(EmbeddedChannel channel, byte[] input) {
    for (int offset = 0; offset < input.length; offset += READ_BYTES) {
      int length = Math.min(READ_BYTES, input.length - offset);
      ByteBuf piece = ByteBufAllocator.DEFAULT.directBuffer(length);
      channel.writeInbound(piece.writeBytes(input, offset, length));
      while (completions.size() > REQUESTS_IN_FLIGHT) {
        completions.removeFirst().run();
      }
      channel.runPendingTasks();
      channel.releaseOutbound();
    }
  }

  @Override
  public CompletableFuture<Long> countKeys() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int findSetIndex(int partition) {
    return 0;
  }

  @Override
  public void checkWritable(long generation, long writerTime) {}

  @Override
  public SharedWatches.Viewer watchSilent(SilenceFilter filter) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ChangePage> readChanges(String cursor, FeedFilter filter, int count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<PrefixCounts> countSilent(SilentQuery query) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes) {
    Arrays.fill(outcomes, 0, records.size(), Outcome.SAVED);
    var future = new CompletableFuture<Outcome[]>();
    completions.add(() -> future.complete(outcomes));
    return future;
  }

  @Override
  public CompletableFuture<ReadResult> readEach(RecordList keys) {
    throw new UnsupportedOperationException("The experiment only writes");
  }

  @Override
  public CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count) {
    throw new UnsupportedOperationException("The experiment only writes");
  }

  @Override
  public CompletableFuture<List<Location>> locate(byte[] key) {
    throw new UnsupportedOperationException("The experiment only writes");
  }

  @Override
  public CompletableFuture<ReadResult> readCutoff(long time, RecordList keys) {
    throw new UnsupportedOperationException("The experiment only writes");
  }

  @Override
  public CompletableFuture<ScanPage> scanCutoff(
      long time, long cursor, PartitionRange partitions, int count, byte @Nullable [] pattern) {
    throw new UnsupportedOperationException("The experiment only writes");
  }

  @Override
  public CompletableFuture<ScanPage> scanSilent(
      long cursor, PartitionRange partitions, int count, SilenceFilter filter) {
    throw new UnsupportedOperationException("The experiment only writes");
  }
}
