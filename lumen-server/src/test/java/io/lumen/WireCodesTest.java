package io.lumen;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pins the enums whose ordinals are sent or stored. A new constant goes at the end of its row. */
class WireCodesTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          protocol.FrameType, HELLO REPLY ACKNOWLEDGE GET_TOPOLOGY WRITE READ LIST_VERSIONS \
              INSPECT GET_STATUS GET_DIGESTS INITIALIZE REMOVE RECOVER REPLICATE READ_RECORDS \
              PROBE FETCH_RECORDS ANNOUNCE_RING PREPARE ACCEPT GET_READINESS AUTHENTICATE \
              START_SCRUB GET_SCRUB_STATUS ABORT_CHANGE CHECK_COPY GET_USAGE \
              OVERWRITE WRITE_BACK ANNOUNCE_RUNS REPORT_METRICS CHECK_PATH GOSSIP \
              RELAY_WRITE RELAY_READ PARTIAL_REPLY CHECK_STOP SET_MAINTENANCE \
              LIST_SILENT GET_ROLE RESET SEAL \
              GET_KEYED_DIGESTS FETCH_KEYED_RECORDS LIST_KEYED_VERSIONS INSPECT_KEYED \
              GET_LAST_DELETE OVERWRITE_IN_PLACE REPLACE_VALUES PREPARE_STOP DELETE_ABSENT \
              GET_WATERMARK FETCH_CHANGES \
              SUMMARIZE_SILENT COUNT_SILENT \
              CHANGE_CUTOFFS GET_CUTOFF_REPORT FETCH_CUTOFF READ_CUTOFF SCAN_CUTOFF \
              LIST_CHANGES QUERY FETCH_STORED_KEYS REQUEST_ERASURE SUMMARIZE_KEYS OFFER_VALUE
          protocol.Role, NONE READ WRITE ADMIN PEER
          protocol.Status, OK STALE_EPOCH UNKNOWN_EPOCH NOT_VOTING UNAVAILABLE OVERLOADED \
              AWAITED TOO_LARGE REFUSED
          protocol.Outcome, SAVED SUPERSEDED CONFLICT UNAVAILABLE OVERLOADED TIMEOUT STALE_GENERATION
          quorum.RequestMetrics$Event, SAVED SUPERSEDED CONFLICT UNAVAILABLE OVERLOADED TIMEOUT \
              READ FAILED_READ WRITE_BACK HEDGED_READ RESENT DROPPED_COPY REPLICATED_BYTE STALE_GENERATION
          ring.ChangeBackoff$Scope, AUTOMATIC_CHANGES ALL_CHANGES REJOIN
          ring.Cutoff$State, SCHEDULED OPEN CLOSING CLOSED FAILED
          ring.CutoffRequest$Kind, CREATE SCHEDULE CLOSE DROP
          ring.Ring$Kind, STABLE JOINT RECOVERY
          ring.Member$Transition, NONE JOINING REMOVING EVICTING LOST REPLACED
          membership.Evidence, HEARD INCONCLUSIVE PAUSED FROZEN UNREACHABLE REFUSED
          membership.Problem, SLOW_DISK SLOW_CPU SLOW_NETWORK PEER_TCP_BLOCKED \
              LARGE_PACKETS_DROPPED PEER_UNREACHABLE UDP_BLOCKED DISK_STALLED DISK_FULL \
              MEMORY_FULL CERTIFICATE_EXPIRING CERTIFICATE_EXPIRED NO_GOSSIP \
              TOKEN_REJECTED CREDENTIALS_NOT_RELOADED ABANDONED_RING RECOVERY_RESERVE_FULL
          membership.Message$Origin, RUMOR SYNC CORRECTION
          membership.NodeRecord$Status, ALIVE LAGGING STOPPED STALLED DISK_RETIRED REFUSED \
              UNREACHABLE NO_PROGRESS
          """)
  void keepsTheOrderOfConstants(String className, String expectedNames)
      throws ClassNotFoundException {
    Object[] constants = Class.forName("io.lumen." + className).getEnumConstants();

    assertThat(constants)
        .extracting(constant -> ((Enum<?>) constant).name())
        .containsExactly(expectedNames.split(" +", -1));
  }
}
