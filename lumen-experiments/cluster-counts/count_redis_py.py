"""Prints redis-py's DBSIZE and the length of its scan. Arguments: standalone|cluster PORT."""

import sys

import redis

client = (redis.RedisCluster if sys.argv[1] == "cluster" else redis.Redis)(host="127.0.0.1", port=int(sys.argv[2]))
for count_keys in (client.dbsize, lambda: len(list(client.scan_iter()))):
    try:
        print(count_keys())
    except redis.ResponseError:
        print("refused")
