package io.lumen.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import sun.misc.Signal;
import sun.misc.SignalHandler;

/** Handles SIGHUP. The JDK offers signals only in its module jdk.unsupported. */
final class HangupSignal {
  private static final long SIG_DFL = 0;

  private HangupSignal() {}

  /** Runs {@code action} on a new thread for each SIGHUP, instead of stopping the process. */
  static void installHandler(Runnable action) {
    var signal = new Signal("HUP");
    SignalHandler handler = _ -> action.run();
    // The JVM installs no handler for a signal that is ignored, as SIGHUP is under nohup.
    if (SignalHandler.SIG_IGN.equals(Signal.handle(signal, handler))) {
      restoreDefaultAction(signal);
      Signal.handle(signal, handler);
    }
  }

  private static void restoreDefaultAction(Signal signal) {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("signal"),
              FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG))
          .invokeExact(signal.getNumber(), SIG_DFL);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot restore the default action of " + signal, e);
    }
  }
}
