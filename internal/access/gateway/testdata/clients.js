// Drives the gateway on the port in argv[2] with ioredis and node-redis at their default settings.
const assert = require("node:assert/strict");
const IORedis = require("ioredis");
const { createClient } = require("redis");

async function checkClient(client, prefix) {
  const [counterKey, seatKey] = [`${prefix}:counter`, `${prefix}:seat`];
  assert.equal(await client.set(seatKey, "alice"), "OK");
  assert.equal(await client.expire(seatKey, 600), 1);
  assert.equal(await client.get(counterKey), null);
  const expected = Array.from({ length: 5000 }, (_, index) => index + 1);
  assert.deepEqual(await Promise.all(expected.map(() => client.incr(counterKey))), expected);
  assert.equal((await client.multi().incr(counterKey).get(seatKey).exec()).length, 2);
  assert.equal(await client.get(counterKey), "5001");
  assert.equal(await client.del([counterKey, seatKey]), 2);
  await client.quit();
}

async function main() {
  const port = Number(process.argv[2]);
  await checkClient(new IORedis(port), "ioredis");
  await checkClient(await createClient({ url: `redis://127.0.0.1:${port}` }).connect(), "node-redis");
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
