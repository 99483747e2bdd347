package io.lumen.fuzz;

import io.lumen.protocol.ProtocolException;
import java.util.List;

/** A parser to fuzz. Implementations are public and have a constructor without parameters. */
public interface FuzzTarget {
  /** Returns valid inputs, from which the mutation starts. */
  List<byte[]> createSeeds();

  /** Parses the input and checks the result; throws an {@link AssertionError} if it is wrong. */
  void parseInput(byte[] input);

  /** Returns whether the parser may reject an input with this exception. */
  default boolean isRejection(RuntimeException failure) {
    return failure instanceof ProtocolException;
  }
}
