package io.lumen.access;

/** Accepts each counter of one sender at most once, and tolerates reordering among the last 64. */
final class ReplayWindow {
  private long highestCounter;

  /** Bit {@code n} is set if {@code highestCounter - n} was accepted. */
  private long acceptedMask;

  boolean tryAccept(long counter) {
    long age = highestCounter - counter;
    if (age < 0) {
      acceptedMask = (-age < Long.SIZE ? acceptedMask << -age : 0) | 1;
      highestCounter = counter;
      return true;
    }
    if (age >= Long.SIZE || (acceptedMask & 1L << age) != 0) {
      return false;
    }
    acceptedMask |= 1L << age;
    return true;
  }
}
