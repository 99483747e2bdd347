"""Runs each line of standard input as a command through redis-py, and prints its reply on a line.

Usage: redis_py_driver.py standalone|cluster PORT CLIENT_NAME
"""

import sys

import redis


def flatten_reply(reply: object) -> str:
    if isinstance(reply, list):
        return " ".join(map(flatten_reply, reply))
    if reply is None:
        return "null"
    return reply.decode() if isinstance(reply, bytes) else str(reply)


redis.RedisCluster.__deepcopy__ = lambda self, memo: self  # As in docs/clients/resp.md.
client_class = redis.RedisCluster if sys.argv[1] == "cluster" else redis.Redis
client = client_class(host="127.0.0.1", port=int(sys.argv[2]), client_name=sys.argv[3])
for line in sys.stdin:
    try:
        print(flatten_reply(client.execute_command(*line.split())), flush=True)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        print("error:", error, flush=True)
