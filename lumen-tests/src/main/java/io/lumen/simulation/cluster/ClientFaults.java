package io.lumen.simulation.cluster;

import io.lumen.protocol.FrameType;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The faults of the random mix that pause or end a client in the middle of a request. */
final class ClientFaults implements FaultGroup {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final FaultSchedule schedule;
  private final Workload workload;
  private final NetworkFaults networkFaults;
  private final FrameHolds holds;

  ClientFaults(FaultContext context) {
    cluster = context.cluster();
    random = context.random();
    schedule = context.schedule();
    workload = context.workload();
    networkFaults = context.networkFaults();
    holds = new FrameHolds(context.cluster());
  }

  @Override
  public void registerFaults(FaultMix mix) {
    mix.register(
        Fault.CLIENT_PAUSE,
        _ -> interruptRequest(client -> schedule.pauseProcess(client.thread().getProcess())));
    mix.register(Fault.CLIENT_DEATH, _ -> interruptRequest(this::killClient));
  }

  /** Applies the fault while a client's request has reached some homes, or has some votes. */
  private void interruptRequest(Consumer<Gateway> fault) {
    Gateway client = schedule.choose(cluster.getClients());
    FrameType type = random.nextInt(3) == 0 ? FrameType.READ_RECORDS : FrameType.REPLICATE;
    List<FrameRule> rules =
        holds.hold(List.of(client.getAddress()), networkFaults.chooseAddresses(), type);
    workload.writeAndReadThrough(client);
    schedule.scheduleStep(
        random.nextLong(FaultSchedule.MIN_DURATION_NANOS), () -> fault.accept(client));
    schedule.scheduleEnd(() -> holds.release(rules));
  }

  private void killClient(Gateway client) {
    if (cluster.getClients().contains(client)) {
      client.thread().getProcess().powerOff();
      cluster.replaceClient(client, random.nextBoolean());
    }
  }
}
