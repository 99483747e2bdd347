package io.lumen.ring;

/** An epoch that a recovery derived from {@code parentEpoch} without Paxos. */
public record ForcedEpoch(int parentEpoch, int epoch) {}
