// Prints Valkey GLIDE's DBSIZE and the length of its scan. Arguments: standalone|cluster PORT.
// NODE_PATH must contain the package @valkey/valkey-glide.
const { ClusterScanCursor, GlideClient, GlideClusterClient } = require("@valkey/valkey-glide");

const isCluster = process.argv[2] === "cluster";

async function countScannedKeys(client) {
  let cursor = isCluster ? new ClusterScanCursor() : "0";
  let keyCount = 0;
  do {
    const [nextCursor, keys] = await client.scan(cursor);
    cursor = nextCursor;
    keyCount += keys.length;
  } while (isCluster ? !cursor.isFinished() : cursor !== "0");
  return keyCount;
}

(isCluster ? GlideClusterClient : GlideClient)
  .createClient({ addresses: [{ host: "127.0.0.1", port: Number(process.argv[3]) }], requestTimeout: 5000 })
  .then(async (client) => {
    const size = await client.dbsize().catch(() => "refused");
    console.log(size, await countScannedKeys(client).catch(() => "refused"));
    client.close();
  });
