// Freezes a node for 45 s under GLIDE's writes, and prints the second of each client's last failure.
// Arguments: HEALTHY_PORT FROZEN_PORT FROZEN_PID. NODE_PATH must contain @valkey/valkey-glide.
const { GlideClusterClient } = require("@valkey/valkey-glide");

const FREEZE_MILLIS = 45_000;
const CLIENT_COUNT = 6;
const [healthyPort, frozenPort, pid] = process.argv.slice(2).map(Number);
const createSeeds = (...ports) => ({ addresses: ports.map((port) => ({ host: "127.0.0.1", port })) });
const frequentChecks = { periodicChecks: { duration_in_sec: 5 } };
const seedChecks = { ...frequentChecks, advancedConfiguration: { refreshTopologyFromInitialNodes: true } };
const CONFIGURATIONS = {
  default: createSeeds(healthyPort),
  "checks every 5 s": { ...createSeeds(healthyPort), ...frequentChecks },
  "checks of a healthy seed": { ...createSeeds(healthyPort), ...seedChecks },
  "checks of a healthy and a frozen seed": { ...createSeeds(healthyPort, frozenPort), ...seedChecks },
};

async function findLastFailureSecond(client) {
  const startMillis = Date.now();
  let lastFailureMillis = 0;
  for (let index = 0; Date.now() - startMillis < FREEZE_MILLIS; index++) {
    const key = `meter-${index % 30}`;
    await client
      .customCommand(["METER.PUT", key, `${Date.now()}`, "v"], { route: { type: "primarySlotKey", key } })
      .catch(() => (lastFailureMillis = Date.now() - startMillis));
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
  client.close();
  return Math.round(lastFailureMillis / 1000);
}

async function compareConfigurations() {
  const connectClients = (configuration) =>
    Promise.all(Array.from({ length: CLIENT_COUNT }, () => GlideClusterClient.createClient(configuration)));
  const clientGroups = await Promise.all(Object.values(CONFIGURATIONS).map(connectClients));
  process.kill(pid, "SIGSTOP");
  const seconds = await Promise.all(clientGroups.map((clients) => Promise.all(clients.map(findLastFailureSecond))));
  Object.keys(CONFIGURATIONS).forEach((name, index) => console.log(`result, ${name}: ${seconds[index]}`));
}

compareConfigurations().finally(() => process.kill(pid, "SIGCONT"));
