package io.lumen.simulation.load;

import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/** Prints each second of a scenario whose test has failed. */
record TablePrinter(LoadScenario scenario) implements TestExecutionExceptionHandler {
  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    System.out.printf(
        "%s %s%s",
        context.getRequiredTestMethod().getName(),
        context.getDisplayName(),
        scenario.formatTables(1));
    throw failure;
  }
}
