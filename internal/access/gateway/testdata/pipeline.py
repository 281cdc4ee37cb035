"""Sends the commands on its input, one a line, as one pipeline of redis-py 8.

The last argument is the port, and "asyncio" before it selects that client.
It prints the first error, if any. An earlier redis-py gets the defaults and the version of 8.
The timeout is one that no stall of the host reaches. The variable PASSWORD turns on TLS, PROTOCOL selects
the version of RESP, and CALL_COUNT repeats the pipeline.
A command SCRIPT takes the source and the keys of a registered script.
"""
import asyncio
import os
import sys

import redis
import redis.asyncio
from redis.backoff import ExponentialWithJitterBackoff
from redis.retry import Retry

is_async = sys.argv[1] == "asyncio"
options = {"socket_timeout": 120, "socket_connect_timeout": 120}
if "PROTOCOL" in os.environ:
    options["protocol"] = int(os.environ["PROTOCOL"])
if "PASSWORD" in os.environ:
    options |= {"password": os.environ["PASSWORD"], "ssl": True, "ssl_ca_certs": os.environ["SSL_CERT_FILE"]}
if redis.VERSION < (8,):
    retry_class = redis.asyncio.retry.Retry if is_async else Retry
    retry = retry_class(ExponentialWithJitterBackoff(base=0.01, cap=1), retries=10)
    options |= {"retry": retry, "driver_info": redis.DriverInfo(lib_version="8.0.0")}
client = (redis.asyncio if is_async else redis).Redis(host="127.0.0.1", port=int(sys.argv[-1]), **options)
commands = [line.rstrip("\n").split("\t") for line in sys.stdin]
try:
    for _ in range(int(os.environ.get("CALL_COUNT", 1))):
        pipeline = client.pipeline(transaction=False)
        for name, *arguments in commands:
            if name == "SCRIPT":
                client.register_script(arguments[0])(keys=arguments[1:], client=pipeline)
            else:
                pipeline.execute_command(name, *arguments)
        if is_async:
            asyncio.run(pipeline.execute())
        else:
            pipeline.execute()
except redis.RedisError as error:
    print(type(error).__name__, str(error)[-200:])
