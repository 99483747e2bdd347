// Runs each line of standard input as a command through Valkey GLIDE's cluster client, which
// refreshes its slot map every second, and prints its reply on a line.
// Usage: glide_driver.js PORT
import { createInterface } from "node:readline";
import { GlideClusterClient, Logger } from "@valkey/valkey-glide";

// GLIDE logs to standard output.
Logger.init("off");
const client = await GlideClusterClient.createClient({
  addresses: [{ host: "127.0.0.1", port: Number(process.argv[2]) }],
  periodicChecks: { duration_in_sec: 1 },
  requestTimeout: 2000,
  advancedConfiguration: { connectionTimeout: 5000 },
});

for await (const line of createInterface({ input: process.stdin })) {
  const words = line.split(" ");
  try {
    const reply = await client.customCommand(words, { route: { type: "primarySlotKey", key: words[1] } });
    console.log(String(reply));
  } catch (error) {
    console.log(`error: ${error.name}`);
  }
}
