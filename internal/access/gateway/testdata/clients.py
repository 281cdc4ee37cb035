"""Drives the gateway on the port in argv[1] with redis-py at its default settings."""
import sys

import redis

client = redis.Redis(port=int(sys.argv[1]))
assert client.set("python:seat", b"\x00\xff", nx=True, ex=600)
assert client.set("python:seat", "other", nx=True) is None
assert client.mget("python:seat", "python:absent") == [b"\x00\xff", None]
assert 0 < client.ttl("python:seat") <= 600

pipeline = client.pipeline(transaction=False)
for _ in range(5000):
    pipeline.incr("python:counter")
assert pipeline.execute() == list(range(1, 5001))

try:
    client.pipeline().incr("python:counter").execute()
    sys.exit("a transaction succeeded")
except redis.ResponseError as error:
    assert "nothing was applied" in str(error), error
assert client.get("python:counter") == b"5000"
assert list(client.scan_iter("python:*")) == [b"python:counter", b"python:seat"]
assert client.info()["server_name"] == "hollowbrook"
assert client.delete("python:counter", "python:seat") == 2
