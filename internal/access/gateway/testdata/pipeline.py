"""Sends the commands on its input, one a line, as one pipeline of redis-py 8 with default settings.

The argument is the port. It prints the first error, if any. An earlier redis-py gets the defaults and the version of 8.
A command SCRIPT takes the source and the keys of a registered script.
"""
import sys

import redis
from redis.backoff import ExponentialWithJitterBackoff
from redis.retry import Retry

options = {}
if redis.VERSION < (8,):
    retry = Retry(ExponentialWithJitterBackoff(base=0.01, cap=1), retries=10)
    options = {"socket_timeout": 5, "retry": retry, "driver_info": redis.DriverInfo(lib_version="8.0.0")}
client = redis.Redis(host="127.0.0.1", port=int(sys.argv[1]), **options)
pipeline = client.pipeline(transaction=False)
for line in sys.stdin:
    name, *arguments = line.rstrip("\n").split("\t")
    if name == "SCRIPT":
        client.register_script(arguments[0])(keys=arguments[1:], client=pipeline)
    else:
        pipeline.execute_command(name, *arguments)
try:
    pipeline.execute()
except redis.RedisError as error:
    print(type(error).__name__, str(error)[-200:])
