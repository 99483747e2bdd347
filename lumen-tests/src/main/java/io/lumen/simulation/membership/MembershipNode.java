package io.lumen.simulation.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.membership.LocalHealth;
import io.lumen.membership.LocalState;
import io.lumen.membership.Membership;
import io.lumen.membership.MembershipListener;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.simulation.SimulatedEndpoint;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.SimulatedThread;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node that runs only {@link Membership}. It keeps its disk ID and ring across restarts. */
public final class MembershipNode implements LocalHealth, MembershipListener {
  /** Stands for fetching a ring over TCP and persisting it. */
  private static final long RING_FETCH_NANOS = MILLISECONDS.toNanos(30);

  private record Run(SimulatedProcess process, SimulatedThread thread, Membership membership) {}

  private final MembershipCluster cluster;
  private final String name;
  private final String rack;
  private Address address;
  private LocalState state;
  private @Nullable Run run;
  private LongSupplier eventLoopLagNanos = () -> 0;
  private LongSupplier pendingCommitAgeNanos = () -> 0;
  private long durableCommit;

  MembershipNode(
      MembershipCluster cluster, String name, String rack, Address address, long diskId) {
    this.cluster = cluster;
    this.name = name;
    this.rack = rack;
    this.address = address;
    this.state = new LocalState(diskId, 0, null, false, 0);
  }

  /** Starts a new run, which remembers nothing but the disk ID and the ring. */
  public void start(List<Address> seeds) {
    SimulatedProcess process = cluster.getNetwork().startProcess(address);
    SimulatedThread thread = process.createThread("heartbeat");
    SimulatedEndpoint endpoint = process.createEndpoint(thread);
    state = new LocalState(getDiskId(), cluster.drawId(), state.ring(), state.voting(), 0);
    Membership membership =
        new Membership(
            cluster.getConfig(),
            name,
            rack,
            address,
            seeds,
            state,
            thread,
            endpoint,
            cluster.decorateProbe(endpoint),
            this,
            this,
            cluster.getSimulation().createRandom());
    run = new Run(process, thread, membership);
    endpoint.listen(
        () -> {
          throw new IllegalStateException("Membership opens no connections: address=" + address);
        });
    endpoint.receiveDatagrams(membership::onDatagram);
    thread.execute(membership::start);
  }

  public boolean isRunning() {
    return run != null && run.process().isAlive();
  }

  public SimulatedProcess getProcess() {
    return Objects.requireNonNull(run).process();
  }

  public Membership getMembership() {
    return Objects.requireNonNull(run).membership();
  }

  public Member toMember() {
    return new Member(name, rack, getDiskId());
  }

  public String getRack() {
    return rack;
  }

  public long getDiskId() {
    return state.diskId();
  }

  public Address getAddress() {
    return address;
  }

  /** Sets the address of the next run. */
  public void setAddress(Address address) {
    this.address = address;
  }

  public LocalState getState() {
    return state;
  }

  public void setState(LocalState newState) {
    state = newState;
    if (isRunning()) {
      getMembership().updateLocalState(state);
    }
  }

  public void setRing(Ring ring) {
    setState(new LocalState(getDiskId(), state.runId(), ring, true, state.copiedEpoch()));
  }

  public void setEventLoopLag(LongSupplier lagNanos) {
    eventLoopLagNanos = lagNanos;
  }

  public void setPendingCommitAge(LongSupplier ageNanos) {
    pendingCommitAgeNanos = ageNanos;
  }

  public void setDurableCommit(long commit) {
    durableCommit = commit;
  }

  /** Returns what this node knows about {@code subject}. */
  public @Nullable NodeInfo findInfo(MembershipNode subject) {
    return getMembership().getView().find(subject.getDiskId());
  }

  /** Returns the state of {@code subject} in this node's view, or null if it is unknown. */
  public @Nullable NodeState findState(MembershipNode subject) {
    NodeInfo info = findInfo(subject);
    return info == null ? null : info.state();
  }

  public boolean observes(MembershipNode subject) {
    return !Double.isNaN(getMembership().getPhi(subject.getDiskId()));
  }

  public int getEpoch() {
    Ring ring = state.ring();
    return ring == null ? 0 : ring.getEpoch();
  }

  @Override
  public long getEventLoopLagNanos() {
    return eventLoopLagNanos.getAsLong();
  }

  @Override
  public long getPendingCommitAgeNanos() {
    return pendingCommitAgeNanos.getAsLong();
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public long getDurableCommit() {
    return durableCommit;
  }

  @Override
  public void onViewChanged() {}

  @Override
  public void onNewerEpoch(Address peerAddress, int epoch) {
    Objects.requireNonNull(run).thread().schedule(RING_FETCH_NANOS, () -> fetchRing(peerAddress));
  }

  private void fetchRing(Address peerAddress) {
    MembershipNode peer = cluster.findRunningNode(peerAddress);
    if (peer != null && peer.getEpoch() > getEpoch()) {
      setRing(Objects.requireNonNull(peer.state.ring()));
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
