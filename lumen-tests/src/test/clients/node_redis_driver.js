// Runs each line of standard input as a command through node-redis, and prints its reply on a line.
// Usage: node_redis_driver.js standalone|cluster PORT CLIENT_NAME
import { createInterface } from "node:readline";
import { createClient, createCluster } from "redis";

const isCluster = process.argv[2] === "cluster";
const url = `redis://127.0.0.1:${process.argv[3]}`;
const defaults = { name: process.argv[4] };
const client = isCluster
  ? createCluster({ rootNodes: [{ url }], defaults })
  : createClient({ url });
await client.on("error", console.error).connect();

for await (const line of createInterface({ input: process.stdin })) {
  const words = line.split(" ");
  try {
    const reply = await (isCluster
      ? client.sendCommand(words[1], false, words)
      : client.sendCommand(words));
    console.log([reply].flat(Infinity).map(String).join(" "));
  } catch (error) {
    console.log(`error: ${error.message || error.constructor.name}`);
  }
}
