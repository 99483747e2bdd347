package io.lumen.membership;

import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** A fault that a node finds in itself and gossips. Ordinals are sent as bits: append only. */
public enum Problem {
  SLOW_DISK(
      Effect.MISSES_COPIES,
      "it misses copies because its disk is slow",
      "check the disk's latency, its bandwidth limit and its other users, or replace it"),
  SLOW_CPU(
      Effect.MISSES_COPIES,
      "it misses copies because its event loop lacks CPU time",
      "check its CPU quota, steal time, swapping and the other processes on its CPUs"),
  SLOW_NETWORK(
      Effect.MISSES_COPIES,
      "it misses copies because the network does not deliver them",
      "check the bandwidth, packet loss, MTU and firewall on the paths from clients and peers"),
  PEER_TCP_BLOCKED(
      Effect.CANNOT_VOTE,
      "it exchanges gossip with the cluster, but its TCP connections to its co-replicas fail",
      "allow TCP on the peer port in both directions, and check the routes between the racks, the MTU and the certificates"),
  LARGE_PACKETS_DROPPED(
      Effect.CANNOT_VOTE,
      "its peer connections open, but large packets do not arrive",
      "set an MTU that the whole path supports, and allow ICMP for path MTU discovery"),
  PEER_UNREACHABLE(
      Effect.WARNING,
      "a co-replica is not DOWN, but does not answer it over TCP",
      "check the firewall and the MTU between it and the co-replica that its log names"),
  UDP_BLOCKED(
      Effect.WARNING,
      "its peers answer over TCP, but UDP does not pass, so it gossips over TCP",
      "allow UDP on the peer port in both directions, and delete a NAT's stale entries for that port"),
  DISK_STALLED(
      Effect.STALLED,
      "a write or fsync of its log does not return",
      "check the volume's free space and the kernel log, or replace the disk"),
  DISK_FULL(
      Effect.REFUSES_NEW_KEYS,
      "its disk is full, so it refuses new keys",
      "free space or inodes on the volume, enlarge it, or add a node to each rack"),
  MEMORY_FULL(
      Effect.REFUSES_NEW_KEYS,
      "its table is at the memory limit, so it refuses new keys",
      "restart it with a higher --memory-limit, or add a node to each rack"),
  CERTIFICATE_EXPIRING(
      Effect.WARNING,
      "its certificate expires within 30 days",
      "renew the certificate, and send the node SIGHUP"),
  CERTIFICATE_EXPIRED(
      Effect.NOT_READY,
      "its certificate has expired, so new TLS connections fail",
      "renew the certificate, and send the node SIGHUP"),
  NO_GOSSIP(
      Effect.WARNING,
      "no other node answers its UDP gossip",
      "check --seeds, the cluster secret and that its peers listen on its address family (IPv4 or"
          + " IPv6), and allow UDP on the peer port in both directions"),
  TOKEN_REJECTED(
      Effect.WARNING,
      "it rejects the token or cluster secret of a client or peer",
      "give the address in its log a current token, or restore the token and send the node SIGHUP"),
  CREDENTIALS_NOT_RELOADED(
      Effect.WARNING,
      "a credentials file was invalid at the last SIGHUP, so it uses earlier credentials",
      "correct the file that its log names, and send the node SIGHUP"),
  ABANDONED_RING(
      Effect.CANNOT_VOTE,
      "the cluster holds a ring that conflicts with its own, because of a forced recovery",
      "restart it; if the problem remains, stop it, save its writes with export --directory and import, and start it with an empty directory"),
  RECOVERY_RESERVE_FULL(
      Effect.REFUSES_NEW_KEYS,
      "its full disk or memory refuses records that it lacks, so their reads need both other homes",
      "give it more disk space or memory, and start or replace any co-replica that is down");

  /** What a problem does to its node. Every effect but {@link #WARNING} makes it not ready. */
  public enum Effect {
    /** The node serves as usual. */
    WARNING,
    /** The node votes, but its partitions are degraded. */
    NOT_READY,
    /** As {@link #NOT_READY}; two such homes make a partition refuse new keys. */
    REFUSES_NEW_KEYS,
    /** The node is SLOW, and still votes. */
    MISSES_COPIES,
    /** The node is SLOW, and its votes reach no peer. */
    CANNOT_VOTE,
    /** The node casts no vote. The failure detector reports it as BUSY, and later as DOWN. */
    STALLED
  }

  private final Effect effect;
  private final String cause;
  private final String remedy;

  Problem(Effect effect, String cause, String remedy) {
    this.effect = effect;
    this.cause = cause;
    this.remedy = remedy;
  }

  public Effect getEffect() {
    return effect;
  }

  public String getCause() {
    return cause;
  }

  public String getRemedy() {
    return remedy;
  }

  public boolean preventsReadiness() {
    return effect != Effect.WARNING;
  }

  public boolean preventsVoting() {
    return effect == Effect.CANNOT_VOTE || effect == Effect.STALLED;
  }

  boolean causesSlowState() {
    return effect == Effect.MISSES_COPIES || effect == Effect.CANNOT_VOTE;
  }

  static int encodeMask(Set<Problem> problems) {
    return problems.stream().mapToInt(problem -> 1 << problem.ordinal()).sum();
  }

  /** Returns the problems in declaration order. Ignores the bits that a later release defines. */
  static List<Problem> decodeMask(int mask) {
    return mask == 0
        ? List.of()
        : Arrays.stream(values()).filter(problem -> (mask & 1 << problem.ordinal()) != 0).toList();
  }
}
