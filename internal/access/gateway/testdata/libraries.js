// Drives the gateway on the port in argv[2] with redlock 4 and 5 and rate-limiter-flexible.
const assert = require("node:assert/strict");
const IORedis = require("ioredis");
const { createClient } = require("redis");
const Redlock4 = require("redlock");
const { default: Redlock5 } = require("redlock5");
const { RateLimiterRedis, RateLimiterRes } = require("rate-limiter-flexible");

const hour = 3600 * 1000;
const runConcurrently = (count, action) => Promise.all(Array.from({ length: count }, action));

// The counter is incremented without atomic commands, so only the lock keeps it right.
async function checkRedlock(client, Redlock, name) {
  const redlock = new Redlock([client], { retryCount: -1, retryDelay: 10, retryJitter: 10 });
  const counterKey = `c:${name}:counter`;
  await runConcurrently(20, async () => {
    let lock = await redlock.acquire([`c:${name}`, `node-redis:${name}`], hour);
    await client.set(counterKey, Number(await client.get(counterKey)) + 1);
    lock = await lock.extend(2 * hour);
    await (lock.release ? lock.release() : lock.unlock());
  });
  assert.equal(await client.get(counterKey), "20");
  assert.equal(await client.exists(`c:${name}`, `node-redis:${name}`), 0);
}

async function checkRateLimiter(options) {
  const limiter = new RateLimiterRedis({ points: 100, duration: 3600, ...options });
  const outcomes = await runConcurrently(300, () =>
    limiter.consume("user").then(
      () => true,
      (refusal) => (refusal instanceof RateLimiterRes ? false : Promise.reject(refusal)),
    ),
  );
  assert.equal(outcomes.filter(Boolean).length, 100);
  const state = await limiter.get("user");
  assert.equal(state.consumedPoints, 300);
  assert.ok(state.msBeforeNext > 0 && state.msBeforeNext <= hour, `msBeforeNext is ${state.msBeforeNext}`);
  await limiter.block("user", 7200);
  assert.ok((await limiter.get("user")).msBeforeNext > hour);
  assert.equal(await limiter.delete("user"), true);
}

async function main() {
  const port = Number(process.argv[2]);
  const ioredis = new IORedis(port);
  const nodeRedis = await createClient({ url: `redis://127.0.0.1:${port}` }).connect();
  await checkRedlock(ioredis, Redlock4, "redlock4");
  await checkRedlock(ioredis, Redlock5, "redlock5");
  await checkRateLimiter({ storeClient: ioredis, keyPrefix: "c:limit" });
  await checkRateLimiter({ storeClient: nodeRedis, keyPrefix: "order:limit", useRedisPackage: true });
  await Promise.all([ioredis.quit(), nodeRedis.quit()]);
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
