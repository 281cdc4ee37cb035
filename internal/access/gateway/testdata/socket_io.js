// Runs two Socket.IO servers with the Redis adapter, each on its own gateway.
// Usage: node socket_io.js PORT OTHER_ADDRESS
const assert = require("node:assert");
const { once } = require("node:events");
const { createServer } = require("node:http");
const { createAdapter } = require("@socket.io/redis-adapter");
const Redis = require("ioredis");
const { Server } = require("socket.io");
const { io } = require("socket.io-client");

async function startServer(address) {
  const publisher = new Redis(`redis://${address}`);
  const subscriber = publisher.duplicate();
  const httpServer = createServer().listen(0, "127.0.0.1");
  const server = new Server(httpServer, { adapter: createAdapter(publisher, subscriber, { requestsTimeout: 60000 }) });
  server.on("connection", (socket) => socket.join("room"));
  await once(httpServer, "listening");
  await subscriber.ping(); // It follows the adapter's subscriptions.
  const client = io(`http://127.0.0.1:${httpServer.address().port}`);
  await once(client, "connect");
  return { server, client };
}

async function main() {
  const first = await startServer(`127.0.0.1:${process.argv[2]}`);
  const second = await startServer(process.argv[3]);
  const received = once(second.client, "seat");
  first.server.to("room").emit("seat", { row: 7, data: Buffer.from([255]) });
  assert.deepStrictEqual(await received, [{ row: 7, data: Buffer.from([255]) }]);
  assert.strictEqual((await second.server.in("room").fetchSockets()).length, 2);
  first.server.on("question", (reply) => reply("answer"));
  assert.deepStrictEqual(await second.server.serverSideEmitWithAck("question"), ["answer"]);
  process.exit(0);
}

setTimeout(() => assert.fail("timeout after 120 s"), 120000);
main();
