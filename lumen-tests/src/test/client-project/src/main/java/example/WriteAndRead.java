package example;

import io.lumen.client.LumenClient;
import io.lumen.protocol.Outcome;

public final class WriteAndRead {
  public static void main(String[] arguments) {
    try (LumenClient client = LumenClient.connect(arguments[0])) {
      Outcome outcome = client.put("meter-2", 42, new byte[] {1, 2, 3});
      System.out.println(outcome + " " + client.get("meter-2").orElseThrow().sequence());
    }
  }
}
