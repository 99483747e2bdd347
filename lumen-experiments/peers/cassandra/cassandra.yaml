# Shared by the three nodes; run.sh appends each node's address and token.
cluster_name: lumen-peer
storage_port: 12000
native_transport_port: 12042
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters:
      - seeds: 127.0.0.1:12000
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
endpoint_snitch: SimpleSnitch
# Without it, a read at consistency ONE stays on its coordinator, which the replica check needs.
dynamic_snitch: false
auto_bootstrap: false
num_tokens: 1
storage_compatibility_mode: NONE
internode_compression: none

# A write is acknowledged only after its group commit is synced.
commitlog_sync: group
commitlog_sync_group_window: 5ms
commitlog_disk_access_mode: direct
commitlog_total_space: 2GiB
concurrent_writes: 64
concurrent_reads: 8

memtable:
  configurations:
    default:
      class_name: TrieMemtable
memtable_allocation_type: offheap_objects
memtable_offheap_space: 4GiB
sstable:
  selected_format: bti
auto_snapshot: false
write_request_timeout: 10s
read_request_timeout: 10s
