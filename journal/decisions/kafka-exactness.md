# What the Kafka sink accepts

Status: current.

## The problem

Kafka's defaults and converters changed or lost data before the sink saw it: aborted transactions were
delivered, `JsonConverter` wrapped 20-digit numbers, `LongConverter` read eight digits as one integer, and
`StringConverter` merged binary keys. Connect also reported a failed dead letter as sent.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Isolation level | A connector can neither set nor read its consumer's. | Refuse a configuration that does not name `read_committed`, at validation and at task start. |
| Converters | Allow only bytes, which ends Avro. Check each record, but a wrapped number looks like any other. | Refuse the converters whose changes cannot be detected, and an unnamed one. Refuse a string with U+FFFD. `int64_header` replaces `LongConverter`. |
| Dead letters | An own producer needs a second copy of the worker's broker and security settings. A shortened dead letter loses the record. | Connect drops futures that are already done. A report that is done on return is therefore unconfirmed; three of them in a row fail the task. |
| Heap | Dropping Connect's record would bound it exactly, but a `CONFLICT` needs the original. | Estimate every retained form. `SinkHeapTest` compares the estimate with the live heap. |
| Metrics | Connect's `PluginMetrics` exist only from 4.1. | A JMX bean, as Connect's own metrics are. |
| Connect before 3.6 | It hides a record's original topic after a transformation, so offsets could be wrong. | Refuse it by name. |
| Null values | Deleting the current sequence needs no header, but a replay would delete later readings. | A deletion has a sequence like any record. It is off by default: it is final, and compacted topics use null values to expire keys. |

## The tests on commit 8fcc7be

| Test | Result |
|---|---|
| Aborted transaction | Sequence 9000 was stored. |
| Null with a schema default | `{"kwh":0.0}` |
| U+FFFD; ISO 8601 times | Accepted; rejected |
| Dead letter of 1,047,500 bytes; recreated cluster | The task did not fail. |
| No credentials | The log did not name them. |
| Live heap with unanswered writes, for four shapes of record | 91 to 177 MB; now under 64 MiB |

`ConnectRequirementsTest` and the metrics tests need classes that the old sink lacks.
