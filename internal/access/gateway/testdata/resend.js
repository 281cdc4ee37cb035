// Sends each write once with ioredis or node-redis at its default settings. The arguments are the port and a key suffix.
const assert = require("node:assert/strict");
const IORedis = require("ioredis");
const { createClient } = require("redis");

async function main() {
  const [port, suffix] = [Number(process.argv[2]), process.argv[3]];
  const isIORedis = suffix.endsWith("ioredis");
  const client = isIORedis ? new IORedis(port) : await createClient({ url: `redis://127.0.0.1:${port}` }).connect();
  const replies = await Promise.allSettled([
    client.get(`z:${suffix}`),
    client.incr(`a:${suffix}`),
    client.incr(`z:${suffix}`),
    client.set("a:large", "x".repeat(5 << 20)),
    isIORedis ? client.mget("a:one", "z:one") : client.mGet(["a:one", "z:one"]),
  ]);
  assert.equal(replies[1].value, 1);
  assert.match(replies[3].reason.message, /^ERR not applied/);
  if (replies[4].status === "fulfilled") {
    assert.deepEqual(replies[4].value, ["1", "1"]);
  }
  await client.quit();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
