package io.lumen.protocol;

/** The kinds of frames, with the role that may send each. Ordinals are wire codes: append only. */
public enum FrameType {
  /** The first frame of a connection; both bodies are a {@link Hello}. */
  HELLO(Role.NONE),
  /** Answers the request with the same ID. */
  REPLY(Role.NONE),
  /**
   * Answers a write to a home ({@link #isReplication}), and also every earlier one of the
   * connection that has no answer yet: those are durable, with no exceptions.
   */
  ACKNOWLEDGE(Role.NONE),
  /** Asks for the ring and the members' addresses. */
  GET_TOPOLOGY(Role.READ),
  /** Records of one replica set, forwarded to a home; the reply has the outcome of each. */
  WRITE(Role.WRITE),
  /** Keys of one replica set, forwarded to a home; the reply has the result of each. */
  READ(Role.READ),
  /** An interval and a count; the reply has the end of the part covered, and version entries. */
  LIST_VERSIONS(Role.READ),
  /** Keys; the reply has this node's version entry for each, with no quorum. */
  INSPECT(Role.READ),
  /** Asks for this node's view of the cluster, as JSON. */
  GET_STATUS(Role.READ),
  /** Intervals; the reply has the digests of each one's {@link Positions#FANOUT} children. */
  GET_DIGESTS(Role.READ),
  /** An int32 node count; creates the first ring. */
  INITIALIZE(Role.ADMIN),
  /** A node name; asks for its removal. */
  REMOVE(Role.ADMIN),
  /** Asks for a ring change that gives up lost disks. */
  RECOVER(Role.ADMIN),
  /** A client's records, from a coordinator to a home. */
  REPLICATE(Role.WRITE),
  /** Keys, from a coordinator to a home; the reply has the home's durable record for each. */
  READ_RECORDS(Role.READ),
  /** A partition, and whether the home has missed copies; the reply tells whether it votes. */
  PROBE(Role.READ),
  /** Reserved; a node refuses it. */
  FETCH_RECORDS(Role.PEER),
  /** A chosen ring, which the receiver adopts if it is newer. */
  ANNOUNCE_RING(Role.PEER),
  /** Paxos phase 1 for the epoch after the sender's. */
  PREPARE(Role.PEER),
  /** Paxos phase 2 for the epoch after the sender's. */
  ACCEPT(Role.PEER),
  /** The reply is empty if this node votes and has kept up, or else says what it is doing. */
  GET_READINESS(Role.READ),
  /**
   * A nonce or a proof of the handshake that precedes {@link #HELLO} at a node with credentials.
   */
  AUTHENTICATE(Role.NONE),
  /** Makes the node reread its log at once; the reply is a {@link ScrubStatus}. */
  START_SCRUB(Role.READ),
  /** The reply is a {@link ScrubStatus}. */
  GET_SCRUB_STATUS(Role.READ),
  /** An int32 joint epoch; asks for its abort. */
  ABORT_CHANGE(Role.ADMIN),
  /** What the receiver would copy in a planned ring change; the status tells whether it could. */
  CHECK_COPY(Role.PEER),
  /** Partition ranges; the reply has their record count, memory and disk space. */
  GET_USAGE(Role.PEER),
  /**
   * As {@link #REPLICATE}, but the home refuses new keys, because too few homes have room for them.
   */
  OVERWRITE(Role.WRITE),
  /** As {@link #REPLICATE}, for versions that a read found on too few homes. */
  WRITE_BACK(Role.PEER),
  /**
   * The runs of its co-replicas that a node has admitted. It answers no request, and has no reply.
   */
  ANNOUNCE_RUNS(Role.NONE),
  /** A client's request counts and latencies. */
  REPORT_METRICS(Role.READ),
  /** Padding; the reply is the int64 count of the sender's datagrams that have arrived by UDP. */
  CHECK_PATH(Role.PEER),
  /** A membership datagram to or from a node whose UDP is blocked, or a request to a seed. */
  GOSSIP(Role.PEER),
  /** As {@link #WRITE}, for records of any replica sets, to any node. It uses no further relay. */
  RELAY_WRITE(Role.WRITE),
  /** As {@link #READ}, for keys of any replica sets, to any node. It uses no further relay. */
  RELAY_READ(Role.READ),
  /** The results that a relayed request has so far. A {@link #REPLY} with the rest follows. */
  PARTIAL_REPLY(Role.NONE),
  /** Node names, one on each line; the reply tells, as JSON, whether they may stop. */
  CHECK_STOP(Role.READ),
  /**
   * A node name and the int64 Unix milliseconds until which it is not evicted, or 0 to end that.
   */
  SET_MAINTENANCE(Role.ADMIN),
  /**
   * As {@link #LIST_VERSIONS}, with a {@link SilenceFilter}. The reply has the end of the part
   * covered, the latest silent receive time, and durable version entries.
   */
  LIST_SILENT(Role.READ),
  /** The reply is the {@link Role} of the connection. */
  GET_ROLE(Role.READ),
  /** Reserved; a node refuses it. */
  RESET(Role.ADMIN),
  /** Reserved; a node refuses it. */
  SEAL(Role.PEER),
  /**
   * A {@link KeyedHash} and an interval. The reply has the end of the part covered, and the keyed
   * digests of that part's children.
   */
  GET_KEYED_DIGESTS(Role.READ),
  /** Reserved; a node refuses it. */
  FETCH_KEYED_RECORDS(Role.PEER),
  /** A {@link KeyedHash}, then as {@link #LIST_VERSIONS}, with keyed version entries. */
  LIST_KEYED_VERSIONS(Role.READ),
  /** A {@link KeyedHash}, then as {@link #INSPECT}, with keyed version entries. */
  INSPECT_KEYED(Role.READ),
  /**
   * An int64 commit. The reply has the last later commit with a delete, and all their partitions.
   */
  GET_LAST_DELETE(Role.PEER),
  /** As {@link #OVERWRITE}, but the home also refuses larger values. */
  OVERWRITE_IN_PLACE(Role.WRITE),
  /** As {@link #WRITE_BACK}, for values that have won a conflict, and replace other ones. */
  REPLACE_VALUES(Role.PEER),

  /** The full home of a stop check fetches what it lacks. It goes only to a node of level 4. */
  PREPARE_STOP(Role.PEER),

  /** The key of a delete that has found no reading, for the audit log. It needs level 4. */
  DELETE_ABSENT(Role.WRITE),

  /** An interval; the reply is the durable commit from which a pull begins. It needs level 4. */
  GET_WATERMARK(Role.PEER),

  /**
   * A range of commits, fingerprints and intervals. The reply has the records that those commits
   * have changed, and whose fingerprints are not listed. It needs level 4.
   */
  FETCH_CHANGES(Role.PEER),
  /**
   * Whole partitions and a silent query; the reply has a digest and counts for each. It needs level
   * 4.
   */
  SUMMARIZE_SILENT(Role.READ),
  /**
   * A ticket and a silent query; the reply has the counts, or a ticket to poll with. It needs level
   * 4.
   */
  COUNT_SILENT(Role.READ),

  /** An operator's change of the cut-offs. It needs level 4, as do the next four. */
  CHANGE_CUTOFFS(Role.ADMIN),
  /** The reply has what the node holds of each cut-off, and its capacity for another. */
  GET_CUTOFF_REPORT(Role.PEER),
  /** An interval of a cut-off; the reply has a home's open answers or its result. */
  FETCH_CUTOFF(Role.PEER),
  /** The int64 time of a closed cut-off, and keys; the reply has records for the first keys. */
  READ_CUTOFF(Role.READ),
  /** A {@link CutoffScan}; the reply has the position reached, an int32 count, and records. */
  SCAN_CUTOFF(Role.READ),
  /**
   * An interval and a commit; the reply has the durable entries that have changed since. It needs
   * level 4.
   */
  LIST_CHANGES(Role.READ),
  /**
   * The type and body of a request for an interval, which the receiver sends to a quorum. Each
   * voter's reply comes as a partial reply. It needs level 4.
   */
  QUERY(Role.READ),
  /**
   * Intervals with version entries and size limits; the reply has the successors of those versions
   * that are within their limits. It needs level 4.
   */
  FETCH_STORED_KEYS(Role.PEER),
  /**
   * Counts as a delete in each partition of the receiver. The reply is the int32 epoch of those
   * partitions, once that is durable. It needs level 4.
   */
  REQUEST_ERASURE(Role.WRITE),
  /**
   * Whole partitions; the reply has the count and the digest of the keys with a reading in each. It
   * needs level 5.
   */
  SUMMARIZE_KEYS(Role.READ),
  /**
   * From a former member: empty, or its record of the key that the previous reply has named. The
   * reply is the next key for which the receiver lacks its value, or empty. It needs level 5.
   */
  OFFER_VALUE(Role.PEER);

  private final Role requiredRole;

  FrameType(Role requiredRole) {
    this.requiredRole = requiredRole;
  }

  /** Returns whether such a frame goes from the side that answers to the side that asks. */
  public boolean isReply() {
    return this == REPLY
        || this == PARTIAL_REPLY
        || this == ACKNOWLEDGE
        || this == ANNOUNCE_RUNS
        || this == AUTHENTICATE;
  }

  /** Returns whether a home answers this request with {@link #ACKNOWLEDGE}. */
  public boolean isReplication() {
    return getTrafficClass() == TrafficClass.REPLICA_WRITE;
  }

  /** Returns whether the receiver must ask other nodes before it can answer. */
  public boolean isForwarded() {
    return getTrafficClass().isForwarded();
  }

  public boolean isRelayed() {
    return this == RELAY_WRITE || this == RELAY_READ;
  }

  /** Returns whether the body begins with a {@link KeyedHash}. */
  public boolean isKeyed() {
    return this == GET_KEYED_DIGESTS || this == LIST_KEYED_VERSIONS || this == INSPECT_KEYED;
  }

  public FrameType getKeyedType() {
    return switch (this) {
      case GET_DIGESTS -> GET_KEYED_DIGESTS;
      case LIST_VERSIONS -> LIST_KEYED_VERSIONS;
      case INSPECT -> INSPECT_KEYED;
      default -> throw new IllegalStateException("The request has no keyed form: type=" + this);
    };
  }

  public TrafficClass getTrafficClass() {
    return switch (this) {
      case REPLICATE, OVERWRITE, OVERWRITE_IN_PLACE, WRITE_BACK, REPLACE_VALUES ->
          TrafficClass.REPLICA_WRITE;
      case READ_RECORDS -> TrafficClass.REPLICA_READ;
      case WRITE -> TrafficClass.FORWARDED_WRITE;
      case READ -> TrafficClass.FORWARDED_READ;
      case RELAY_WRITE -> TrafficClass.RELAYED_WRITE;
      case RELAY_READ -> TrafficClass.RELAYED_READ;
      default -> TrafficClass.CONTROL;
    };
  }

  public Role getRequiredRole() {
    return requiredRole;
  }
}
