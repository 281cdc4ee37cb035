// Sends the commands on its input, one a line, as one pipeline of ioredis with default settings. The arguments are the
// name of the package and the port. It prints the first error, if any.
const IORedis = require(process.argv[2]);

async function main() {
  const lines = require("node:fs").readFileSync(0, "utf8").trimEnd().split("\n");
  const client = new IORedis(Number(process.argv[3]), "127.0.0.1");
  client.on("error", () => {}); // It reconnects.
  await new Promise((resolve) => client.once("ready", resolve));
  const pipeline = client.pipeline();
  for (const line of lines) {
    pipeline.call(...line.split("\t"));
  }
  const failure = (await pipeline.exec()).find(([error]) => error);
  if (failure) {
    console.log(failure[0].message);
  }
  client.disconnect();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
