"""Sends each write once with redis-py with its default retries. The arguments are the port and a key suffix."""
import sys

import redis

client = redis.Redis(port=int(sys.argv[1]), socket_timeout=60)
healthy_key, faulty_key = "a:" + sys.argv[2], "z:" + sys.argv[2]

pipeline = client.pipeline(transaction=False)
pipeline.get(faulty_key).incr(healthy_key).incr(faulty_key).set("a:large", b"x" * (5 << 20)).mget("a:one", "z:one")
replies = pipeline.execute(raise_on_error=False)
assert replies[1] == 1, replies
assert str(replies[3]).startswith("not applied"), replies
assert replies[4] == [b"1", b"1"] or isinstance(replies[4], redis.ResponseError), replies
