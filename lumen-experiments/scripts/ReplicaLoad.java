import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.network.Connection;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.NettyNetwork;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.security.Credentials;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Saturates one home with the frames that coordinators send it, at a tenth of the CPU of {@code
 * bench}. It finds a node's own limit where the machine has too few CPUs for real clients. It checks
 * statuses but no values, and ignores credit, so its figure is no end-to-end result.
 *
 * <p>Arguments: PORT CREDENTIALS METER_COUNT WARMUP_SECONDS DURATION_SECONDS. Prints writes/s.
 */
final class ReplicaLoad implements ConnectionHandler {
  private static final int CONNECTION_COUNT = 4;
  private static final int RECORDS_PER_FRAME = 256;
  private static final int WINDOW_FRAME_COUNT = 64;

  /** Of 4 reads for 27 writes, each home gets two thirds. */
  private static final int WRITES_PER_READ = 10;

  private static final LongAdder WRITE_COUNT = new LongAdder();

  private final SplittableRandom random = new SplittableRandom();
  private final RecordList records = new RecordList();
  private final RecordList keys = new RecordList();
  private final ArrayDeque<Long> pendingWriteIds = new ArrayDeque<>();
  private final int firstMeter;
  private final int meterCount;
  private Connection connection;
  private long requestId;
  private long sequence = 1000 * System.currentTimeMillis();
  private int epoch;

  private ReplicaLoad(int firstMeter, int meterCount) {
    this.firstMeter = firstMeter;
    this.meterCount = meterCount;
    byte[] value = new byte[200];
    for (int index = 0; index < RECORDS_PER_FRAME; index++) {
      random.nextBytes(value);
      records.add(new byte[20], 0, value);
      keys.addKey(new byte[20]);
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    var address = new Address("127.0.0.1", Integer.parseInt(arguments[0]));
    int meterCount = Integer.parseInt(arguments[2]) / CONNECTION_COUNT;
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      new NettyNetwork(
              NettyNetwork.startEventLoop("load"),
              NettyNetwork.startEventLoop("handshake"),
              null,
              Credentials.load(Path.of(arguments[1])))
          .connect(address, new ReplicaLoad(index * meterCount, meterCount));
    }
    TimeUnit.SECONDS.sleep(Integer.parseInt(arguments[3]));
    WRITE_COUNT.reset();
    TimeUnit.SECONDS.sleep(Integer.parseInt(arguments[4]));
    System.out.println(WRITE_COUNT.sum() / Integer.parseInt(arguments[4]));
  }

  @Override
  public void onOpened(Connection opened) {
    connection = opened;
    sendRequest(FrameType.HELLO, Hello.forClient(0).encode());
  }

  @Override
  public void onFrame(Frame reply) {
    if (reply.status() != Status.OK) {
      onClosed("status=" + reply.status());
    }
    epoch = reply.epoch();
    while (reply.type() == FrameType.ACKNOWLEDGE
        && !pendingWriteIds.isEmpty()
        && pendingWriteIds.element() <= reply.requestId()) {
      pendingWriteIds.remove();
      WRITE_COUNT.add(RECORDS_PER_FRAME);
    }
    while (pendingWriteIds.size() < WINDOW_FRAME_COUNT) {
      sendWrite();
      if (sequence % WRITES_PER_READ == 0) {
        for (int index = 0; index < RECORDS_PER_FRAME; index++) {
          setKey(keys, index, random.nextInt(meterCount));
        }
        sendRequest(FrameType.READ_RECORDS, keys.getBuffer().slice(0, keys.getByteCount()));
      }
    }
  }

  /** As in {@code bench}, 1% of the writes each are hot, duplicates and late. */
  private void sendWrite() {
    sequence++;
    int meter = 0;
    for (int index = 0; index < RECORDS_PER_FRAME; index++) {
      int percent = random.nextInt(100);
      if (percent == 0) {
        meter = random.nextInt(16);
      } else if (percent > 2) {
        meter = random.nextInt(meterCount);
      }
      setKey(records, index, meter);
      records
          .getBuffer()
          .putLong(records.getOffset(index) + Records.SEQUENCE_OFFSET, percent == 1 ? sequence - 1 : sequence);
    }
    sendRequest(FrameType.REPLICATE, records.getBuffer().slice(0, records.getByteCount()));
    pendingWriteIds.add(requestId);
  }

  private void setKey(RecordList list, int index, int meter) {
    list.getBuffer().putInt(list.getOffset(index) + Records.HEADER_BYTES, firstMeter + meter);
  }

  private void sendRequest(FrameType type, ByteBuffer body) {
    connection.send(new Frame(type, Status.OK, ++requestId, epoch, epoch, 0, body));
  }

  @Override
  public void onClosed(String reason) {
    System.err.println("The load has failed: " + reason);
    System.exit(1);
  }
}
