package io.lumen.node;

import com.sun.management.UnixOperatingSystemMXBean;
import io.lumen.gateway.GatewayLimits;
import io.lumen.network.ReaderPool;
import io.lumen.routing.ReadResult;
import io.lumen.routing.RouterConfig;
import io.lumen.storage.MemoryQuotas;
import io.lumen.storage.StorageBuffers;
import io.lumen.storage.StorageConfig;
import io.lumen.transport.DescriptorBudget;
import java.lang.management.ManagementFactory;

/**
 * Divides a node's memory and file descriptors. No other class asks how much there is of either.
 * The sizes are measured in journal/decisions/resource-plan.md.
 *
 * <p>The JVM has chosen the heap before this runs, from the same memory size (see
 * node-default.options). The table gets what the other parts leave, so the parts add up unless the
 * operator sets a larger table or the memory is too small for the smallest.
 */
public final class ResourcePlan {
  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;

  /**
   * Classes, compiled code, the compiler's arenas, thread stacks, the table's spare pages, and the
   * event loop's own direct buffers.
   */
  private static final long RUNTIME_BYTES = 128 * MIB;

  /** A TLS session with one record each of buffered ciphertext and plaintext. */
  private static final int CONNECTION_BYTES = 40 * KIB;

  /**
   * Connections and workers get parts of the memory above this size; the fixed parts need the rest.
   */
  private static final long CONNECTION_FLOOR_BYTES = 416 * MIB;

  /** About half of this is a connection's state outside the quotas, which need the other half. */
  private static final int HEAP_BYTES_PER_CONNECTION = 26 * KIB;

  /** An idle node's objects, and the largest upload, write and read, which no quota refuses. */
  private static final long FIXED_HEAP_BYTES = 96 * MIB;

  private static final int MIN_CONNECTION_COUNT = 256;

  /** The links to stalled co-replicas that are full at once: one for each other rack. */
  private static final int LINK_COUNT = 2;

  /** The kernel's buffers of about 400 paused connections. */
  private static final long MIN_SOCKET_BYTES = 32 * MIB;

  private static final long MIN_TABLE_BYTES = 16 * MIB;

  private static final int MAX_PHASE_BYTES = 8 * MIB;

  /** With this many, the event loop's own steps take most of a turn. */
  private static final int MAX_WORKER_COUNT = 7;

  private static final int WORKER_BYTES =
      ReaderPool.THREAD_BUFFER_BYTES + StorageBuffers.THREAD_BYTES;

  /** The threads that help a saturated event loop. The smallest machine has no memory for one. */
  final int workerCount;

  final StorageConfig storage;
  final GatewayLimits gateway;
  final DescriptorBudget descriptors;

  /** Its {@code maxQueuedBytes} also bounds each of a replica's queues. */
  public final RouterConfig router;

  /** The incomplete frames and unsent replies of all clients of the peer port. */
  final long clientFrameBytes;

  private final long memoryBytes;
  private final long heapBytes;
  private final long connectionBytes;

  /** {@code requestedTableBytes} is the operator's limit on the table, or 0 for none. */
  public ResourcePlan(
      Profile profile,
      long requestedTableBytes,
      long memoryBytes,
      long heapBytes,
      int descriptorLimit,
      int maxWorkerCount) {
    this.memoryBytes = memoryBytes;
    this.heapBytes = heapBytes;
    workerCount =
        Math.clamp((memoryBytes - CONNECTION_FLOOR_BYTES) / 64 / WORKER_BYTES, 0, maxWorkerCount);

    // These shares are small, because a request is on the heap up to four times: as input, as
    // records, in a batch or the votes on it, and in a buffer that is being doubled.
    gateway =
        new GatewayLimits(
            computeShare(heapBytes, 16, 64 * MIB),
            computeShare(heapBytes, 24, 48 * MIB),
            computeShare(heapBytes, 7, 256 * MIB),
            Math.max(MIN_SOCKET_BYTES, memoryBytes / 8 - MIN_SOCKET_BYTES),
            computeShare(heapBytes, 16, ReadResult.MAX_BYTES));
    clientFrameBytes = computeShare(memoryBytes, 24, 512 * MIB);
    long maxQueuedBytes = computeShare(heapBytes, 16, profile.maxQueuedBytes);
    // With no direct links, a node forwards all keys of which it is no home, within its rack.
    router =
        new RouterConfig(
            RouterConfig.DEFAULT.timeoutNanos(),
            profile.minSendIntervalNanos,
            2 * maxQueuedBytes + gateway.getMaxPendingBytes(),
            maxQueuedBytes,
            gateway.maxResultBytes(),
            0,
            // Small nodes share a machine, and could not afford the links to their columns.
            profile == Profile.SMALL ? Integer.MAX_VALUE : RouterConfig.DEFAULT.minRelaySetCount(),
            0,
            RouterConfig.DEFAULT.minDeferralClientCount());

    long connectionCount =
        Math.min(
            (memoryBytes - CONNECTION_FLOOR_BYTES) / 5 / CONNECTION_BYTES,
            heapBytes / HEAP_BYTES_PER_CONNECTION);
    descriptors =
        DescriptorBudget.forLimits(descriptorLimit, heapBytes)
            .limitClients(Math.clamp(connectionCount, MIN_CONNECTION_COUNT, Integer.MAX_VALUE));
    connectionBytes = (long) descriptors.maxClientCount() * CONNECTION_BYTES;

    int commitBufferBytes =
        computeShare(memoryBytes, 128, profile.getMaxCommitBufferBytes(requestedTableBytes));
    long remainingBytes = memoryBytes - sumBytesBesidesStorage() - 2L * commitBufferBytes;
    // On a large machine, half is left for the operating system and other programs.
    long maxTableBytes = Math.min(memoryBytes / 2, profile.storage.memoryLimitBytes());
    long tableBytes =
        requestedTableBytes > 0
            ? requestedTableBytes
            : Math.max(MIN_TABLE_BYTES, Math.min(remainingBytes, maxTableBytes));
    var quotas =
        new MemoryQuotas(
            Math.max(0, Math.min(remainingBytes, memoryBytes / 4 * 3) - tableBytes),
            // The store admits cut-offs up to three quarters of this.
            getRetainedHeapBytes() * 4 / 3,
            heapBytes / 2,
            computeShare(
                Math.max(heapBytes - FIXED_HEAP_BYTES, heapBytes / 3),
                12,
                MemoryQuotas.MAX.waitingHeapBytes()));
    storage =
        profile
            .storage
            .withMemoryLimitBytes(tableBytes)
            .withCommitBufferBytes(commitBufferBytes)
            .withQuotas(quotas);
  }

  /**
   * Plans for this process. The JDK reports the cgroup's limit as the memory size if it is lower.
   * It ignores {@code memory.high}, which the launcher passes.
   */
  static ResourcePlan forProcess(NodeConfig config, int maxWorkerCount) {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new ResourcePlan(
        config.profile(),
        config.memoryLimitBytes(),
        Math.min(system.getTotalMemorySize(), Long.getLong("lumen.memory.high", Long.MAX_VALUE)),
        Runtime.getRuntime().maxMemory(),
        Math.clamp(system.getMaxFileDescriptorCount(), 0, Integer.MAX_VALUE),
        maxWorkerCount);
  }

  private static int computeShare(long totalBytes, int divisor, int maxBytes) {
    return (int) Math.min(totalBytes / divisor, maxBytes);
  }

  private long sumNetworkBufferBytes() {
    return gateway.getMaxInputBytes()
        + gateway.getMaxUnsentBytes()
        + clientFrameBytes
        + LINK_COUNT * router.maxQueuedBytes();
  }

  /**
   * For page tables, for the peer port's socket buffers, which credit bounds, and for the 1/32 by
   * which a recovery may exceed the table's limit without spare memory.
   */
  private long getReserveBytes() {
    return memoryBytes / 64;
  }

  /** Returns the heap for cut-offs and watches, which keep it while requests need the rest. */
  private long getRetainedHeapBytes() {
    long connectionHeapBytes = (long) descriptors.maxClientCount() * HEAP_BYTES_PER_CONNECTION / 2;
    return Math.clamp(
        (heapBytes - FIXED_HEAP_BYTES - connectionHeapBytes) / 3, heapBytes / 6, heapBytes * 3 / 8);
  }

  /** Returns the limit on the silent keys of all watches. */
  long getSilentKeyBytes() {
    return heapBytes / 4;
  }

  /** Returns the heap that the cut-offs leave for all that the watches retain. */
  long computeWatchQuotaBytes(long cutoffHeapBytes) {
    return Math.max(heapBytes / 32, getRetainedHeapBytes() - cutoffHeapBytes);
  }

  /** Returns the input of one parallel phase, which takes the place of those socket buffers. */
  int getPhaseBytes() {
    return computeShare(getReserveBytes(), 8, MAX_PHASE_BYTES);
  }

  /** Returns the most workers that these CPUs can use. The small profile's JVM has one CPU. */
  static int countWorkers(int cpuCount) {
    return Math.min(cpuCount - 1, MAX_WORKER_COUNT);
  }

  private long sumBytesBesidesStorage() {
    return heapBytes
        + RUNTIME_BYTES
        + (long) workerCount * WORKER_BYTES
        // A replay ends before the ports open. The commit buffers do not exist during it either.
        + Math.max(
            StorageBuffers.REPLAY_BYTES,
            sumNetworkBufferBytes() + connectionBytes + gateway.socketBytes())
        + getReserveBytes();
  }

  /** Returns by how much the parts exceed the memory, or 0 if they fit. */
  long getExcessBytes() {
    long storageBytes = storage.memoryLimitBytes() + 2L * storage.commitBufferBytes();
    return Math.max(0, storageBytes + sumBytesBesidesStorage() - memoryBytes);
  }

  @Override
  public String toString() {
    return "memoryMiB=%d, tableMiB=%d, heapMiB=%d, commitBuffersMiB=%d, networkBuffersMiB=%d, connectionsMiB=%d, socketBuffersMiB=%d, workerCount=%d, workerBuffersMiB=%d, runtimeMiB=%d, reserveMiB=%d, %s"
        .formatted(
            memoryBytes / MIB,
            storage.memoryLimitBytes() / MIB,
            heapBytes / MIB,
            2 * storage.commitBufferBytes() / MIB,
            sumNetworkBufferBytes() / MIB,
            connectionBytes / MIB,
            gateway.socketBytes() / MIB,
            workerCount,
            workerCount * WORKER_BYTES / MIB,
            RUNTIME_BYTES / MIB,
            getReserveBytes() / MIB,
            descriptors);
  }
}
