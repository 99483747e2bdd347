package io.lumen.fuzz;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Jazzer's entry point; its one target argument names the {@link FuzzTarget} class. */
public final class FuzzDriver {
  private static @Nullable FuzzTarget target;

  private FuzzDriver() {}

  public static void fuzzerInitialize(String[] arguments) throws ReflectiveOperationException {
    target =
        Class.forName(arguments[0]).asSubclass(FuzzTarget.class).getConstructor().newInstance();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    FuzzTarget parser = Objects.requireNonNull(target);
    try {
      parser.parseInput(input);
    } catch (RuntimeException e) {
      if (!parser.isRejection(e)) {
        throw e;
      }
    }
  }
}
