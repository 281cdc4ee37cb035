"""Drives the gateway on the port in argv[1] with redis-py at its default settings."""
import sys
from concurrent.futures import ThreadPoolExecutor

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

assert client.pipeline().incr("python:counter").set("c:python", 0).execute() == [5001, True]


def increment_under_lock(_):
    with client.lock("order:python:lock", timeout=3600, sleep=0.005) as lock:
        client.set("c:python", int(client.get("c:python")) + 1)
        assert lock.extend(60) and lock.reacquire() and lock.owned()


def increment_if_unchanged(transaction):
    count = int(transaction.get("c:python"))
    transaction.multi()
    transaction.set("c:python", count + 1)


with ThreadPoolExecutor(4) as pool:
    list(pool.map(increment_under_lock, range(20)))
    list(pool.map(lambda _: client.transaction(increment_if_unchanged, "c:python"), range(20)))
assert client.getdel("c:python") == b"40"
assert list(client.scan_iter("python:*")) == [b"python:counter", b"python:seat"]
assert client.info()["server_name"] == "hollowbrook"
assert client.delete("python:counter", "python:seat") == 2
