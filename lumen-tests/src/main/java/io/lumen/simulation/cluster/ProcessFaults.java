package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The faults of the random mix that pause, end or move the process of a node. */
final class ProcessFaults implements FaultGroup {
  private static final int MAX_ADDRESS_CHANGES = 2;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final FaultSchedule schedule;
  private final LastingFaults lastingFaults;
  private final FaultTriggers triggers;
  private final List<Address> vacatedAddresses = new ArrayList<>();
  private int addressChangeCount;

  ProcessFaults(FaultContext context) {
    cluster = context.cluster();
    random = context.random();
    schedule = context.schedule();
    lastingFaults = context.lastingFaults();
    triggers = context.triggers();
  }

  @Override
  public void registerFaults(FaultMix mix) {
    mix.register(Fault.PAUSE, node -> schedule.pauseProcess(node.getProcess()));
    mix.register(Fault.EVENT_LOOP_PAUSE, this::pauseEventLoop);
    mix.register(Fault.KILL, this::killNode);
    mix.register(Fault.GRACEFUL_STOP, this::stopNode);
    mix.register(Fault.POWER_CUT, node -> cutPower(List.of(node)));
    mix.register(Fault.CLUSTER_POWER_CUT, _ -> cutPower(cluster.getActiveNodes()));
    mix.register(Fault.LONG_OUTAGE, this::startLongOutage);
    mix.registerConditional(Fault.ADDRESS_CHANGE, this::changeAddress);
    mix.register(Fault.CLOCK_SKEW, this::skewClock);
  }

  /** Steps the node's wall clock ahead or back. Half of the steps last until the faults stop. */
  private void skewClock(SimulatedNode node) {
    long maxSkewMillis = cluster.getSettings().maxClockSkew().toMillis();
    node.setClockOffsetMillis(random.nextLong(-maxSkewMillis, maxSkewMillis + 1));
    schedule.scheduleEnd(
        random.nextBoolean() ? schedule.drawDurationNanos() : MINUTES.toNanos(1),
        () -> node.setClockOffsetMillis(0));
  }

  private void pauseEventLoop(SimulatedNode node) {
    node.getRun().eventLoop.pause();
    schedule.scheduleEnd(node.getRun().eventLoop::resume);
  }

  private void killNode(SimulatedNode node) {
    node.kill();
    schedule.scheduleEnd(node::start);
  }

  private void stopNode(SimulatedNode node) {
    node.getRun().eventLoop.execute(node.getNode()::drain);
    node.getNode().getMembership().announceShutdown();
    schedule.scheduleEnd(
        () -> {
          node.kill();
          node.start();
        });
  }

  private void startLongOutage(SimulatedNode node) {
    node.powerOff();
    schedule.scheduleEnd(SECONDS.toNanos(random.nextInt(12, 30)), node::start);
    triggers.armRingChangeTriggers();
  }

  private void cutPower(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::powerOff);
    cluster.getDurability().checkAll(Invariant.P2, "after a power cut");
    nodes.forEach(node -> schedule.scheduleEnd(schedule.drawDurationNanos() / 2, node::start));
  }

  /** Moves the node to a new address, or to one that another node had. */
  private boolean changeAddress(SimulatedNode node) {
    if (addressChangeCount == MAX_ADDRESS_CHANGES || lastingFaults.isHalfReachable(node)) {
      return false;
    }
    addressChangeCount++;
    Address address =
        vacatedAddresses.isEmpty()
            ? cluster.createAddress(node.getName())
            : vacatedAddresses.removeFirst();
    vacatedAddresses.add(node.getAddress());
    node.moveTo(address);
    schedule.scheduleEnd(node::start);
    return true;
  }
}
