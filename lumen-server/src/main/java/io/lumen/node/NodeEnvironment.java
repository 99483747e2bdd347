package io.lumen.node;

import io.lumen.audit.ConnectionAudit;
import io.lumen.membership.DatagramSender;
import io.lumen.membership.KernelProbe;
import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator.SplittableGenerator;

/**
 * Everything outside a {@link Node} but its disk: real in a process, and virtual in the simulator.
 *
 * @param peerAudit for the requests of nodes on connections that no port has accepted
 * @param inboundHandshakeCount the accepted connections of the peer port that are in their TLS or
 *     token handshake
 * @param supportedFeatureLevel this release's, unless the simulator stands in for another release
 * @param minSplitRecordCount {@link io.lumen.repair.CatchUp#MIN_SPLIT_RECORD_COUNT}, unless the
 *     simulator lowers it
 * @param stopHandler told, on the event loop, why the node cannot go on
 */
public record NodeEnvironment(
    Scheduler eventLoop,
    ConnectionAudit peerAudit,
    Network network,
    IntSupplier inboundHandshakeCount,
    Scheduler heartbeatLoop,
    DatagramSender datagramSender,
    KernelProbe kernelProbe,
    int supportedFeatureLevel,
    int minSplitRecordCount,
    SplittableGenerator random,
    Consumer<StopReason> stopHandler) {}
