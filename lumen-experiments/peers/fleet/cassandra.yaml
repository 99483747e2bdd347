# For two-core machines with 8 GiB. server.sh appends the addresses, the token and the TLS settings.
cluster_name: lumen-peer
storage_port: 12000
native_transport_port: 12042
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
endpoint_snitch: SimpleSnitch
auto_bootstrap: false
num_tokens: 1
storage_compatibility_mode: NONE
internode_compression: none

# A write is acknowledged only after its commit is synced.
commitlog_sync: batch
commitlog_disk_access_mode: direct
commitlog_total_space: 2GiB
concurrent_writes: 64
concurrent_reads: 8

memtable:
  configurations:
    default:
      class_name: TrieMemtable
memtable_allocation_type: offheap_buffers
memtable_offheap_space: 2GiB
sstable:
  selected_format: bti
column_index_size: 2KiB
trickle_fsync: true
auto_snapshot: false
batch_size_warn_threshold: 1024KiB
batch_size_fail_threshold: 2048KiB
write_request_timeout: 5s
read_request_timeout: 5s
