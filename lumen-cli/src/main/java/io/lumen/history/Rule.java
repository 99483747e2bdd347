package io.lumen.history;

/** What the checker verifies. P1, P7 and P9 have no symptom of their own: they break P2 to P4. */
public enum Rule {
  P2("an acknowledged or read version is on the replicas at the end"),
  P3("a read is as new as every write acknowledged before it began"),
  P4("a read is as new as every read that returned before it began"),
  P5("a lower version never overwrites a higher one"),
  P6("a refused write never appears"),
  P8("the replicas are equal at the end"),
  V3("STALE_GENERATION needs a higher generation, and is certain once that is stored"),
  VALUE("every version that appears was sent, with that value"),
  OUTCOME("outcomes agree with the other writes and with later reads"),
  REVIVAL("a deleted or reset reading never appears again"),
  SILENT("a listing has exactly the keys whose reading is old enough"),
  AVAILABILITY("enough writes and reads succeed");

  private final String description;

  Rule(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
