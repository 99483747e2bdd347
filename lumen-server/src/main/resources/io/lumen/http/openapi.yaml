openapi: 3.0.3
info:
  title: Lumen
  version: "1"
  description: >-
    The latest reading of each meter. Any node serves any key. Sequences, generations and cursors are
    decimal strings, because a JavaScript number holds only 53 bits. A node without credentials needs no token.
  license: {name: Apache-2.0}
servers:
  - url: /
security:
  - token: []
paths:
  /v1/meters/{key}:
    parameters:
      - name: key
        in: path
        required: true
        description: 1 to 256 bytes, percent-encoded. A plus sign stands for itself.
        schema: {type: string}
    get:
      operationId: getReading
      summary: Read one meter
      parameters:
        - {name: cutoff, in: query, schema: {$ref: "#/components/schemas/CutoffTime"}}
      responses:
        "200":
          description: The raw value.
          headers:
            Lumen-Sequence:
              schema: {$ref: "#/components/schemas/Decimal"}
            Lumen-Received-At:
              schema: {$ref: "#/components/schemas/ReceiveTime"}
            Lumen-Version:
              schema: {$ref: "#/components/schemas/Version"}
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: putReading
      summary: Write one meter
      parameters:
        - name: Lumen-Sequence
          in: header
          required: true
          schema: {$ref: "#/components/schemas/WrittenVersion"}
        - name: Lumen-Time
          in: header
          schema: {$ref: "#/components/schemas/ReadingTime"}
      requestBody:
        description: The raw value, 0 to 65,536 bytes.
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "200": {$ref: "#/components/responses/Acknowledged"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: deleteReading
      summary: Delete one meter's readings up to a version
      description: Writes up to that sequence are then SUPERSEDED, and a higher one brings the key back.
      parameters:
        - name: Lumen-Sequence
          in: header
          required: true
          schema: {$ref: "#/components/schemas/WrittenVersion"}
      responses:
        "200": {$ref: "#/components/responses/Acknowledged"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/meters/{key}:reset:
    parameters:
      - {name: key, in: path, required: true, schema: {type: string}}
    post:
      operationId: resetMeter
      summary: Raise one meter's generation, which removes its reading
      description: Later writes must name that generation. A repeated request changes nothing.
      parameters:
        - name: Lumen-Generation
          in: header
          required: true
          description: The time of the reset in Unix milliseconds; above 31.
          schema: {$ref: "#/components/schemas/Generation"}
      responses:
        "200": {$ref: "#/components/responses/Acknowledged"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/meters:changes:
    post:
      operationId: readChanges
      summary: Read one page of the change feed
      description: A cursor is valid on any node, with the same match and partitions.
      parameters:
        - {name: match, in: query, description: A glob for the keys., schema: {type: string, default: "*"}}
        - {name: count, in: query, schema: {type: integer, minimum: 1, default: 1000}}
        - {name: first_partition, in: query, schema: {type: integer, default: 0}}
        - {name: last_partition, in: query, schema: {type: integer, default: 16383}}
      requestBody:
        description: The cursor of the previous page, or 0.
        required: true
        content:
          text/plain:
            schema: {type: string}
      responses:
        "200":
          description: A page. A deleted or reset key has no value.
          content:
            application/json:
              schema:
                type: object
                required: [cursor, round_ended, records]
                properties:
                  cursor: {type: string}
                  round_ended: {type: boolean}
                  records:
                    type: array
                    items:
                      type: object
                      required: [version, time]
                      properties:
                        key: {type: string}
                        key_base64: {type: string, format: byte}
                        version: {$ref: "#/components/schemas/Version"}
                        time: {$ref: "#/components/schemas/ReceiveTime"}
                        value_base64: {type: string, format: byte}
                        outcome: {$ref: "#/components/schemas/ValueConflict"}
        "410":
          description: The cursor is older than a recovery. Continue from the new one.
          content:
            application/json:
              schema:
                type: object
                required: [error, cursor]
                properties:
                  error: {type: string}
                  cursor: {type: string}
        default: {$ref: "#/components/responses/Failure"}
  /v1/meters:watchSilent:
    get:
      operationId: watchSilentMeters
      summary: Stream events when meters go silent or return
      description: Each connection begins with an event for every meter that is silent.
      parameters:
        - {name: seconds, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - {name: match, in: query, description: A glob for the keys., schema: {type: string, default: "*"}}
      responses:
        "200":
          description: Server-sent events named silent, returned, removed, unknown, and error, which is the last.
          content:
            text/event-stream:
              schema: {type: string}
        default: {$ref: "#/components/responses/Failure"}
  /v1/meters:silentCount:
    get:
      operationId: countSilentMeters
      summary: Count the silent meters of the whole cluster, by key prefix
      description: A partition without a quorum is an error. Callers who ask the same thing share the work.
      parameters:
        - {name: seconds, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - {name: match, in: query, description: A glob for the keys., schema: {type: string, default: "*"}}
        - {name: prefix_length, in: query, description: In bytes., schema: {type: integer, minimum: 0, maximum: 256, default: 0}}
        - {name: max_age, in: query, description: A count or failure that began this many seconds ago is accepted., schema: {type: integer, minimum: 0, maximum: 3600, default: 0}}
      responses:
        "200":
          description: The total, and up to 50,000 prefixes in ascending order.
          content:
            application/json:
              schema:
                type: object
                required: [count, prefixes]
                properties:
                  count: {type: integer, format: int64}
                  prefixes:
                    type: array
                    items:
                      type: object
                      description: Has prefix if the prefix is valid UTF-8, and prefix_base64 otherwise.
                      required: [count]
                      properties:
                        prefix: {type: string}
                        prefix_base64: {type: string, format: byte}
                        count: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Failure"}
  /v1/meters:silent:
    get:
      operationId: scanSilentMeters
      summary: List one page of the meters with no new reading for a duration
      description: Start at cursor 0 and go on until the cursor is 0 again. A page may be empty.
      parameters:
        - {name: cutoff, in: query, schema: {$ref: "#/components/schemas/CutoffTime"}}
        - {name: match, in: query, description: A glob for the keys; only with cutoff., schema: {type: string}}
        - {name: seconds, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - {name: match, in: query, description: A glob for the keys., schema: {type: string, default: "*"}}
        - {name: cursor, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: count, in: query, schema: {type: integer, minimum: 1, default: 1000}}
        - {name: first_partition, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: last_partition, in: query, schema: {type: integer, maximum: 16383, default: 16383}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [cursor, records]
                properties:
                  cursor: {$ref: "#/components/schemas/Decimal"}
                  records:
                    type: array
                    items: {$ref: "#/components/schemas/SilentKey"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/meters:batchPut:
    post:
      operationId: putReadings
      summary: Write up to 10,000 records, in a body of up to 16 MiB
      description: Not atomic. If any record is invalid, none is written.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [records]
              properties:
                records:
                  type: array
                  maxItems: 10000
                  items: {$ref: "#/components/schemas/RecordInput"}
      responses:
        "200":
          description: One outcome for each record, in order, failures included.
          content:
            application/json:
              schema:
                type: object
                required: [outcomes]
                properties:
                  outcomes:
                    type: array
                    items: {$ref: "#/components/schemas/Outcome"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/meters:batchGet:
    post:
      operationId: getReadings
      summary: Read up to 10,000 keys
      parameters:
        - {name: cutoff, in: query, schema: {$ref: "#/components/schemas/CutoffTime"}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keys]
              properties:
                keys:
                  type: array
                  maxItems: 10000
                  items:
                    oneOf:
                      - {type: string}
                      - type: object
                        required: [key_base64]
                        properties:
                          key_base64: {type: string, format: byte}
      responses:
        "200":
          description: One record for each key, in order; null for a key that has no reading.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties:
                  records:
                    type: array
                    items: {$ref: "#/components/schemas/Record"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/meters:
    get:
      operationId: scanReadings
      summary: Read one page of a scan
      description: Start at cursor 0 and go on until the cursor is 0 again. A page may be empty.
      parameters:
        - {name: cursor, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: count, in: query, schema: {type: integer, minimum: 1, default: 1000}}
        - {name: first_partition, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: last_partition, in: query, schema: {type: integer, maximum: 16383, default: 16383}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [cursor, records]
                properties:
                  cursor: {$ref: "#/components/schemas/Decimal"}
                  records:
                    type: array
                    items: {$ref: "#/components/schemas/Record"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/meters:locate:
    get:
      operationId: locateKey
      summary: What each home of a key holds, with no quorum and no write-back
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The homes.
          content:
            application/json:
              schema:
                type: object
                required: [homes]
                properties:
                  homes:
                    type: array
                    items:
                      type: object
                      required: [name, reachable, sequence]
                      properties:
                        name: {type: string}
                        reachable: {type: boolean}
                        generation: {$ref: "#/components/schemas/Generation"}
                        sequence: {type: string, nullable: true}
                        deleted_sequence: {type: string, nullable: true}
        default: {$ref: "#/components/responses/Failure"}
  /v1/status:
    get:
      operationId: getStatus
      summary: The state of the keys and of every node
      responses:
        "200":
          description: The view.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/status/history:
    get:
      operationId: getHistory
      summary: This node's counters, latencies and peer states of the last five minutes
      parameters:
        - {name: after, in: query, description: The last sample ID already known., schema: {type: integer}}
      responses:
        "200": {description: "A sample per second, oldest first, in the field samples."}
        default: {$ref: "#/components/responses/Failure"}
  /v1/ring:
    get:
      operationId: getRing
      summary: The homes of every partition
      responses:
        "200": {description: "The epoch, and replica_sets with homes, incoming_homes and ranges."}
        default: {$ref: "#/components/responses/Failure"}
  /v1/prometheus/targets:
    get:
      operationId: getScrapeTargets
      summary: The ring's members and the other running nodes, for Prometheus's HTTP service discovery
      responses:
        "200": {description: "An array with an object for each node: targets has its HTTP address, and labels its node and rack."}
        default: {$ref: "#/components/responses/Failure"}
  /health/ready:
    get:
      operationId: getReadiness
      summary: Whether this node votes on all its partitions, keeps up, and can store and replicate
      security: []
      responses:
        "200": {description: Ready.}
        "503": {description: Not ready.}
  /health/live:
    get:
      operationId: getLiveness
      summary: Whether this node's event loop runs
      security: []
      responses:
        "200": {description: Live.}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200":
          description: The text exposition format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Failure"}
  /metrics/silent:
    get:
      operationId: getSilentMetrics
      summary: The counts of /v1/meters:silentCount, as Prometheus metrics
      parameters:
        - {name: seconds, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - {name: match, in: query, description: A glob for the keys., schema: {type: string, default: "*"}}
        - {name: prefix_length, in: query, description: In bytes., schema: {type: integer, minimum: 0, maximum: 256, default: 0}}
        - {name: max_age, in: query, description: In seconds., schema: {type: integer, minimum: 0, maximum: 3600, default: 30}}
      responses:
        "200":
          description: The text exposition format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Failure"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  responses:
    Acknowledged:
      description: SAVED, or SUPERSEDED if a higher sequence was already stored.
      content:
        application/json:
          schema:
            type: object
            required: [outcome]
            properties:
              outcome: {$ref: "#/components/schemas/Outcome"}
    NotFound:
      description: The key was never written, or is deleted or reset.
      headers:
        Lumen-Version:
          schema: {$ref: "#/components/schemas/Version"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Conflict:
      description: >-
        CONFLICT: this version is stored with a different value. STALE_GENERATION: the key has a
        higher generation. With no outcome: a generation above 31 needs feature level 4.
      headers:
        Lumen-Version:
          description: For STALE_GENERATION, the stored version, unless reading it failed.
          schema: {$ref: "#/components/schemas/Version"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Failure:
      description: >-
        400 invalid request; 401 no valid token; 403 role, origin or host refused; 408 request too slow;
        409 the cut-off is not closed; 413 too large; 415 and 501 compressed body;
        429 OVERLOADED and 503 UNAVAILABLE, not applied anywhere; 504 TIMEOUT, which may
        have been applied and is safe to retry.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    Decimal:
      type: string
      pattern: "^[0-9]{1,19}$"
      description: An integer from 0 to 2^63-1.
    Version:
      type: string
      description: GENERATION:SEQUENCE, GENERATION:SEQUENCE:deleted, or GENERATION:none.
    WrittenVersion:
      type: string
      pattern: "^([0-9]{1,13}:)?[0-9]{1,19}$"
      description: GENERATION:SEQUENCE, or a sequence for generation 0.
    Generation:
      type: string
      pattern: "^[0-9]{1,13}$"
      description: >-
        The Unix milliseconds at which the meter's sequence restarted, at most one day ahead of the
        node's clock. The default is 0, which responses omit.
    CutoffTime:
      description: Reads the closed cut-off at these Unix seconds instead of the live records.
      type: integer
      format: int64
    ReadingTime:
      type: integer
      format: int64
      minimum: 1
      description: The Unix seconds of the reading, at most a minute ahead. The default is its arrival.
    ReceiveTime:
      type: integer
      format: int64
      description: The time that the writer stated, or else the Unix seconds at which a home first stored the reading; 0 if release 0.1.0 did.
    SilentKey:
      type: object
      description: Has key if the key is valid UTF-8, and key_base64 otherwise.
      required: [sequence, received_at]
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        generation: {$ref: "#/components/schemas/Generation"}
        sequence: {$ref: "#/components/schemas/Decimal"}
        received_at: {$ref: "#/components/schemas/ReceiveTime"}
    Outcome:
      type: string
      enum: [SAVED, SUPERSEDED, CONFLICT, UNAVAILABLE, OVERLOADED, TIMEOUT, STALE_GENERATION]
    ValueConflict:
      type: string
      description: Replaces value_base64 if the version has two values, and the saved one is unknown.
      enum: [CONFLICT]
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
        outcome: {$ref: "#/components/schemas/Outcome"}
    RecordInput:
      type: object
      description: >-
        Needs one of key and key_base64, and one of value and value_base64. Text is stored as UTF-8.
        The generation and the sequence may also be JSON integers. The received_at of a response is ignored.
      required: [sequence]
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        generation: {$ref: "#/components/schemas/Generation"}
        sequence: {$ref: "#/components/schemas/Decimal"}
        time: {$ref: "#/components/schemas/ReadingTime"}
        value: {type: string}
        value_base64: {type: string, format: byte}
    Record:
      type: object
      nullable: true
      description: Has key if the key is valid UTF-8, and key_base64 otherwise.
      required: [sequence, received_at]
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        generation: {$ref: "#/components/schemas/Generation"}
        sequence: {$ref: "#/components/schemas/Decimal"}
        value_base64: {type: string, format: byte}
        outcome: {$ref: "#/components/schemas/ValueConflict"}
        received_at: {$ref: "#/components/schemas/ReceiveTime"}
    Status:
      type: object
      properties:
        cluster_id: {type: string, nullable: true, description: Null before the first ring.}
        epoch: {type: integer, description: 0 before the first ring.}
        feature_level: {type: integer, description: The level that every node and client must support.}
        ring_kind: {type: string, nullable: true, enum: [STABLE, JOINT, RECOVERY, null]}
        moving_partitions: {type: integer, description: Those that the ring change in progress moves.}
        name: {type: string}
        voting: {type: boolean}
        activity: {type: string, description: What this node is doing or waiting for.}
        record_count: {type: integer, format: int64}
        disk_id: {type: string}
        pending_partitions: {type: integer, description: Those that this node still has to catch up on or copy.}
        ready: {type: boolean}
        time_ms: {type: integer, format: int64, description: This node's Unix time.}
        partitions:
          type: object
          properties:
            healthy: {type: integer, description: Three homes vote and can store.}
            degraded: {type: integer, description: A quorum of homes that reach each other votes.}
            unavailable: {type: integer, description: No such quorum exists.}
        cutoffs:
          type: array
          items:
            type: object
            properties:
              time: {type: integer, format: int64}
              state: {type: string, enum: [scheduled, open, closing, closed, failed]}
              close_time: {type: integer, format: int64}
              record_count: {type: integer, format: int64, description: The cluster's readings once it is closed.}
              failure: {type: string, description: The cause or empty.}
              memory_bytes: {type: integer, format: int64, description: On this node.}
              result_fraction: {type: number, description: The share of this node's partitions whose result it has.}
              abstention: {type: string, description: Why this node keeps no readings for it; otherwise empty.}
        full_partitions: {type: integer, description: Degraded partitions that refuse new keys.}
        unavailable_ranges: {$ref: "#/components/schemas/PartitionRanges"}
        full_ranges: {$ref: "#/components/schemas/PartitionRanges"}
        cluster:
          type: object
          description: Each key and request counts once. Rates are means of the last 5 s, and omit CONFLICT and STALE_GENERATION.
          properties:
            record_count: {type: integer, format: int64}
            counted_partitions: {type: integer, description: "Those with a voting home that answered. With 0, record_count is unknown; below 16384, extrapolated."}
            writes_per_second: {type: integer}
            reads_per_second: {type: integer}
            failed_writes_per_second: {type: integer}
            failed_reads_per_second: {type: integer}
        former_nodes:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              rack: {type: string}
              disk_id: {type: string}
              reason: {type: string, enum: [EVICTED, REMOVED]}
        events:
          type: array
          description: The last 200 changes that this node saw since its start, oldest first.
          items:
            type: object
            properties:
              time_ms: {type: integer, format: int64}
              kind: {type: string, enum: [state, problem, ring]}
              node: {type: string, nullable: true}
              disk_id: {type: string, nullable: true}
              new_state: {type: string, nullable: true}
              text: {type: string}
        counters: {type: object, description: The lumen_*_total counters of /metrics.}
        nodes:
          type: array
          items: {$ref: "#/components/schemas/Node"}
    PartitionRanges:
      type: array
      description: The partitions in that state, as pairs of the first and the last.
      items: {type: array, items: {type: integer}}
    Node:
      type: object
      properties:
        name: {type: string, description: Two nodes share a name while one replaces the other.}
        rack: {type: string}
        state: {type: string, enum: [ALIVE, BUSY, SLOW, SUSPECT, DOWN]}
        state_since_ms: {type: integer, format: int64}
        ready: {type: boolean}
        maintenance_until: {type: string, format: date-time, nullable: true}
        problems:
          type: array
          items:
            type: object
            properties:
              code: {type: string}
              cause: {type: string}
              remedy: {type: string}
        partition_count: {type: integer, description: The partitions of which it is a home.}
        not_ready_reason: {type: string, nullable: true}
        lacks_cutoff_records: {type: boolean, description: "It votes, but has yet to copy records of a cut-off."}
        responsive: {type: boolean, description: "If false, the next nine fields are null."}
        activity: {type: string, nullable: true}
        pending_partitions: {type: integer, nullable: true, description: The remaining work of its catch-up or copy.}
        planned_partitions: {type: integer, nullable: true, description: All of that work. Null below feature level 4.}
        remaining_seconds: {type: integer, nullable: true, description: "An estimate from the last 20 s; null without progress."}
        record_count: {type: integer, format: int64, nullable: true}
        memory_bytes: {type: integer, format: int64, nullable: true}
        memory_limit_bytes: {type: integer, format: int64, nullable: true}
        disk_bytes: {type: integer, format: int64, nullable: true}
        disk_free_bytes: {type: integer, format: int64, nullable: true}
        phi: {type: number, nullable: true, description: Null unless this node observes that one.}
        voting:
          type: boolean
          description: False while it catches up, does not answer, is stalled or cut off from TCP, or is outside the ring.
        address: {type: string, nullable: true}
        disk_id: {type: string}
        in_ring: {type: boolean}
        transition:
          type: string
          nullable: true
          enum: [NONE, JOINING, REMOVING, EVICTING, LOST, null]
        copied_epoch: {type: integer, description: The last joint epoch whose copy it completed.}
        evidence: {type: string, description: The reason for its state.}
        share: {type: number, description: Their fraction of all partitions; a rack's shares add up to 1.}
