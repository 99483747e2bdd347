package io.lumen.node;

import io.lumen.cutoff.CutoffReplica;
import io.lumen.health.HealthChecks;
import io.lumen.outage.SharedCounts;
import io.lumen.peer.Call;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Status;
import io.lumen.quorum.MetricsReporter;
import io.lumen.repair.RepairSource;
import io.lumen.repair.StopPulls;
import io.lumen.replication.Acknowledgements;
import io.lumen.replication.ChangeLister;
import io.lumen.replication.ErasureHandler;
import io.lumen.replication.ForwardedRequests;
import io.lumen.replication.KeySummarizer;
import io.lumen.replication.ParallelReplica;
import io.lumen.replication.ReplicaReader;
import io.lumen.replication.ReplicaWriter;
import io.lumen.replication.SilentLister;
import io.lumen.status.StatusSource;
import io.lumen.topology.Acceptor;
import io.lumen.topology.CopyChecker;
import io.lumen.topology.OperatorHandlers;
import io.lumen.topology.RingLearner;

/** Passes each request of the peer port to the state machine that answers it. */
record RequestHandlers(
    ForwardedRequests forwarded,
    ReplicaWriter replicaWriter,
    ReplicaReader replicaReader,
    ParallelReplica parallelReplica,
    SilentLister silentLister,
    SharedCounts silentCounts,
    KeySummarizer keySummarizer,
    ChangeLister changeLister,
    ErasureHandler erasureHandler,
    RepairSource repairSource,
    StopPulls stopPulls,
    CutoffReplica cutoffs,
    RingLearner ringLearner,
    Acceptor acceptor,
    OperatorHandlers operatorHandlers,
    CopyChecker copyChecker,
    HealthChecks healthChecks,
    StatusRequests statusRequests,
    StatusSource status) {
  void dispatch(Call call, Frame frame, Acknowledgements acknowledgements) {

    switch (frame.type()) {
      case WRITE, RELAY_WRITE -> forwarded.handleWrite(call, frame);
      case QUERY -> forwarded.handleQuery(call, frame);
      case READ, RELAY_READ -> forwarded.handleRead(call, frame);
      case REPLICATE, OVERWRITE, OVERWRITE_IN_PLACE, WRITE_BACK, REPLACE_VALUES ->
          replicaWriter.handleWrite(call, frame, acknowledgements);
      case READ_RECORDS -> replicaReader.handleReadRecords(call, frame);
      case REPORT_METRICS -> {
        MetricsReporter.replayReport(frame.body(), status.getStatistics());
        call.replyPaced(Status.OK);
      }
      case PROBE -> replicaReader.handleProbe(call, frame);
      case LIST_VERSIONS, LIST_KEYED_VERSIONS -> replicaReader.handleListVersions(call, frame);
      case LIST_SILENT, SUMMARIZE_SILENT -> silentLister.handleListSilent(call, frame);
      case SUMMARIZE_KEYS -> keySummarizer.handleSummarizeKeys(call, frame);
      case LIST_CHANGES -> changeLister.handleListChanges(call, frame);
      case REQUEST_ERASURE -> erasureHandler.handleRequestErasure(call);
      case COUNT_SILENT -> call.reply(silentCounts.pollCount(frame.body()));
      case RESET, SEAL, FETCH_RECORDS, FETCH_KEYED_RECORDS ->
          call.refuse("this release does not support the request: type=" + frame.type());
      case DELETE_ABSENT -> call.reply(Frame.EMPTY_BODY);
      case GET_ROLE ->
          call.reply(new ByteSink(1).putByte(call.connection().getRole().ordinal()).toBuffer());
      case INSPECT, INSPECT_KEYED -> replicaReader.handleInspect(call, frame);
      case GET_DIGESTS -> repairSource.handleGetDigests(call, frame);
      case GET_KEYED_DIGESTS -> repairSource.handleGetKeyedDigests(call, frame);
      case GET_WATERMARK -> repairSource.handleGetWatermark(call, frame);
      case FETCH_CHANGES -> repairSource.handleFetchChanges(call, frame);
      case FETCH_STORED_KEYS -> repairSource.handleFetchStoredKeys(call, frame);
      case GET_LAST_DELETE -> repairSource.handleGetLastDelete(call, frame);
      case PREPARE_STOP -> stopPulls.handlePrepareStop(call, frame);
      case READ_CUTOFF -> cutoffs.handleRead(call, frame);
      case SCAN_CUTOFF -> cutoffs.handleScan(call, frame);
      case FETCH_CUTOFF -> cutoffs.handleFetch(call, frame);
      case GET_CUTOFF_REPORT -> cutoffs.handleGetReport(call, frame);
      case CHANGE_CUTOFFS -> operatorHandlers.handleChangeCutoffs(call, frame);
      case OFFER_VALUE -> repairSource.handleOfferValue(call, frame);
      case GET_TOPOLOGY -> ringLearner.handleGetTopology(call, frame);
      case ANNOUNCE_RING -> ringLearner.handleAnnouncement(call, frame);
      case PREPARE, ACCEPT -> acceptor.handle(call, frame);
      case INITIALIZE -> operatorHandlers.handleInitialize(call, frame);
      case REMOVE -> operatorHandlers.handleRemove(call, frame);
      case RECOVER -> operatorHandlers.handleRecover(call, frame);
      case SET_MAINTENANCE -> operatorHandlers.handleSetMaintenance(call, frame);
      case ABORT_CHANGE -> operatorHandlers.handleAbortChange(call, frame);
      case CHECK_COPY -> copyChecker.handleCheckCopy(call, frame);
      case GET_USAGE -> copyChecker.handleGetUsage(call, frame);
      case CHECK_PATH -> healthChecks.getNetworkCheck().handleCheckPath(call, frame);
      case GOSSIP -> healthChecks.getGossipTunnel().handleGossip(call, frame);
      case GET_STATUS -> statusRequests.handleGetStatus(call);
      case CHECK_STOP -> statusRequests.handleCheckStop(call, frame);
      case START_SCRUB -> call.reply(status.getStore().getScrubber().requestPass().encode());
      case GET_SCRUB_STATUS -> call.reply(status.getStore().getScrubber().getStatus().encode());
      case GET_READINESS -> call.reply(Frame.encodeText(status.describeStartup()));
      case HELLO, REPLY, PARTIAL_REPLY, ACKNOWLEDGE, ANNOUNCE_RUNS, AUTHENTICATE ->
          throw new ProtocolException("Not a request: " + frame.type());
    }
  }
}
