package io.lumen.peer;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.KeyVersion;

/**
 * One home's Paxos state for the decision on how a generation of a key ends.
 *
 * @param proposal the accepted one, or else the latest that was prepared
 * @param sealedVersion what the home held when it was first sealed in this generation
 */
public record Seal(long promisedBallot, Proposal proposal, KeyVersion sealedVersion) {
  /** How a generation ends. Ordinals are wire and storage codes: append only. */
  public enum Decision {
    /** Phase 1 of a proposal. */
    NONE,
    /** The request's marker replaces the key. */
    RESET,
    /** The highest version of a sealed quorum moves to the next generation. */
    CANCEL
  }

  /** The body of a SEAL frame. There, the record that moves follows a {@link Decision#CANCEL}. */
  public record Proposal(long ballot, Decision decision, ResetRequest request) {
    public static Proposal decode(ByteSource source) {
      return new Proposal(
          source.getLong(), source.getEnum(Decision.values()), ResetRequest.decode(source));
    }

    public ByteSink encode(ByteSink sink) {
      return request.encode(sink.putLong(ballot).putByte(decision.ordinal()));
    }

    public boolean hasDecision() {
      return decision != Decision.NONE;
    }
  }

  public static Seal decode(ByteSource source) {
    return new Seal(source.getLong(), Proposal.decode(source), ResetRequest.decodeVersion(source));
  }

  public ByteSink encode(ByteSink sink) {
    return ResetRequest.encodeVersion(sealedVersion, proposal.encode(sink.putLong(promisedBallot)));
  }

  public ResetRequest getRequest() {
    return proposal.request();
  }

  /** A ballot is promised only once, so two proposers with equal ballots cannot both proceed. */
  public boolean permits(Proposal next) {
    return next.hasDecision() ? next.ballot() >= promisedBallot : next.ballot() > promisedBallot;
  }

  /** Returns the state after a proposal that this seal {@link #permits}. */
  public Seal applyProposal(Proposal next) {
    boolean keepsAccepted = proposal.hasDecision() && !next.hasDecision();
    return new Seal(next.ballot(), keepsAccepted ? proposal : next, sealedVersion);
  }
}
