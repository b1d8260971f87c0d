openapi: 3.0.3
info:
  title: dutyd
  version: "1"
  description: >-
    The HTTP API of the dutyd duty scheduler. http-api.md explains its behaviour and limits. A node sends the header
    Dutyd-Replica-ID with every response. A gateway serves the same routes, as replicas.md describes.
servers:
  - url: http://127.0.0.1:3700
security:
  - bearerToken: []
  - {}
paths:
  /v1/duties/{type}/{slot}/{validator}:
    get:
      operationId: queryDuty
      summary: Query one validator's duty.
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/slot"
        - name: validator
          in: path
          required: true
          description: A validator index or public key.
          example: "7"
          schema:
            oneOf:
              - $ref: "#/components/schemas/Decimal"
              - $ref: "#/components/schemas/PublicKey"
        - $ref: "#/components/parameters/cluster"
        - name: Dutyd-Name-Cluster
          in: header
          description: Adds `cluster` to a node's result, unless the query has a parameter.
          example: true
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The result. A query never causes a fetch.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Result"}
        default: {$ref: "#/components/responses/Error"}
  /v1/duties/{type}/{slot}:
    get:
      operationId: queryDuties
      summary: Query all of a slot's duties of one type.
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/slot"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: The result. Its status is `assigned` if there is at least one duty.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SetResult"}
        "304":
          description: The result has over 64 duties, and the header `If-None-Match` lists its `ETag` or is `*`.
        default: {$ref: "#/components/responses/Error"}
  /v1/duties:
    post:
      operationId: queryBatch
      summary: Send up to 128 queries in one request. Only a node has this route.
      requestBody:
        required: true
        content:
          text/plain:
            schema: {type: string, description: "One line per query, with the path and the parameters of its GET."}
            example: "/v1/duties/attester/100/7\n/v1/duties/attester/100?cluster=alpha\n"
      responses:
        "200":
          description: One line per query, with the body of its GET. It is empty after an error, or for over 64 duties.
          content:
            application/x-ndjson:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: streamEvents
      summary: Receive slot and duty events.
      parameters:
        - name: from_slot
          in: query
          description: The first slot. The default is the slot in progress.
          example: "98"
          schema: {$ref: "#/components/schemas/Decimal"}
        - name: to_slot
          in: query
          description: The last slot, inclusive.
          example: "99"
          schema: {$ref: "#/components/schemas/Decimal"}
        - name: types
          in: query
          description: The duty types to deliver. The default is all of them.
          explode: false
          example: [attester]
          schema: {type: array, items: {$ref: "#/components/schemas/DutyType"}}
        - $ref: "#/components/parameters/cluster"
        - name: definitions
          in: query
          description: Whether `fired` events carry definitions.
          example: false
          schema: {type: boolean, default: true}
        - name: cluster_keys
          in: query
          description: >-
            Whether duty events and a node's `upcoming` notices carry `cluster_keys` and `unresolved_cluster_keys`, by which
            a gateway filters. An `expired` event of a node's latest slot then has reason `deadline` and its definitions,
            unless a restart has invalidated it.
          example: true
          schema: {type: boolean, default: false}
        - name: subscriber
          in: query
          description: A name for the status and logs. The default is the client's address.
          example: signer
          schema: {type: string, maxLength: 128}
        - name: notices
          in: query
          description: Further events, which have no ID. `heartbeat` replaces the heartbeat comment.
          explode: false
          example: [heartbeat]
          schema: {type: array, items: {type: string, enum: [heartbeat, epoch, upcoming, head, batch_end, payload, proposer_preferences]}}
        - name: lastEventId
          in: query
          description: The same as the header `Last-Event-ID`, which takes precedence.
          example: 96-1-0
          schema: {type: string}
        - name: Last-Event-ID
          in: header
          description: Resumes after this event, and overrides `from_slot`.
          example: 97-1-0
          schema: {type: string}
        - name: Dutyd-Compact-Events
          in: header
          description: >-
            Whether events omit what the connection has already sent, as "Compact events" in http-api.md describes. The
            schemas are those of whole events.
          example: false
          schema: {type: boolean, default: false}
        - name: Dutyd-Row-Digests
          in: header
          description: Whether one slot's events end with a digest for a gateway, as http-api.md describes.
          example: false
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: Server-sent events. The schema describes one of them, with its data decoded as JSON.
          content:
            text/event-stream:
              schema: {$ref: "#/components/schemas/StreamMessage"}
        "204":
          description: No event is left between the cursor and `to_slot`.
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Describe the node.
      description: "With the header `Prefer: return=minimal`, the response can hold only `wall`, `earliest`, `latest` and `confirmed` of `clock`."
      responses:
        "200":
          description: The node's state at one instant.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NodeStatus"}
        default: {$ref: "#/components/responses/Error"}
  /v1/validators:
    get:
      operationId: listValidators
      summary: List the managed validators with their states.
      parameters:
        - $ref: "#/components/parameters/cluster"
        - name: Prefer
          in: header
          description: "`return=minimal` omits the epochs and the public key of each validator that has an index."
          example: return=minimal
          schema: {type: string}
      responses:
        "200":
          description: Those that the chain knows, in increasing index, then the others.
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/ValidatorStatus"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/upcoming:
    get:
      operationId: getUpcoming
      summary: Count the duties of each slot, from the one in progress to the end of the next epoch.
      parameters:
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: Each attester is also an aggregator candidate, and each sync committee member a contribution candidate.
          content:
            application/json:
              schema:
                type: object
                required: [slots]
                properties:
                  slots: {type: array, items: {$ref: "#/components/schemas/SlotDuties"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/explain/{slot}:
    get:
      operationId: explainSlot
      summary: Say what became of the duties of a slot that has begun. It reads the chain for up to 10 s. See explain.md.
      parameters:
        - $ref: "#/components/parameters/slot"
        - $ref: "#/components/parameters/cluster"
        - {name: validator, in: query, description: An index or a public key., example: "7", schema: {type: string}}
      responses:
        "200":
          description: One outcome per duty, by type and validator.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        default: {$ref: "#/components/responses/Error"}
  /v1/reload:
    post:
      operationId: reloadValidators
      summary: Read the tokens, the certificate, the beacon nodes and the validator list again. An invalid list yields 422, and the previous list stays in use.
      responses:
        "200":
          description: The difference from the previous list.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ValidatorChanges"}
        default: {$ref: "#/components/responses/Error"}
  /v1/handover/ticket:
    post:
      operationId: issueHandoverTicket
      summary: On the new node of a handover, return the unused ticket of a key, or a new one. A restart invalidates it.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [key], properties: {key: {type: string, minLength: 1, maxLength: 128, description: Names the move.}}}
            example: {key: alpha}
      responses:
        "200":
          description: The ticket.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HandoverTicket"}
        default: {$ref: "#/components/responses/Error"}
  /v1/handover/check:
    post:
      operationId: checkAcceptance
      summary: >-
        On the new node, check before the release that it would fire the validators of a draft receipt. If that has a
        dependent_root, a beacon node must serve it for the epoch of first_slot. It adds no validator, and takes about
        as long as the acceptance. A refusal yields 409.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/HandoverReceipt"}
            example: {ticket: {id: T}, validators: [{index: "7", state: active}], end_slot: "0", first_slot: "0"}
      responses:
        "200":
          description: The node can accept the validators.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/handover/release:
    post:
      operationId: releaseValidators
      summary: >-
        On the old node, stop firing validators that its list no longer names, after a slot's last duty. For one epoch,
        the same request returns a receipt that starts later. A refusal yields 409. After 503, repeat the request.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ticket]
              properties:
                ticket: {$ref: "#/components/schemas/HandoverTicket"}
                clusters: {type: array, items: {type: string}}
                validators: {$ref: "#/components/schemas/ValidatorList"}
                wait_seconds: {type: integer, maximum: 3600, description: How long the node waits for its list to stop naming them.}
            example: {ticket: {id: T}, clusters: [alpha]}
      responses:
        "200":
          description: The removal is stored.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HandoverReceipt"}
        default: {$ref: "#/components/responses/Error"}
  /v1/handover/accept:
    post:
      operationId: acceptValidators
      summary: >-
        On the new node, add the validators of an unchanged receipt, and use up its ticket. A repeated request changes
        nothing. A refusal yields 409. An expired receipt yields 503: repeat the release.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/HandoverReceipt"}
            example: {ticket: {id: T}, validators: [{index: "7", state: active}], end_slot: "101", first_slot: "101", unfenced: ["7"]}
      responses:
        "200":
          description: The validators are in use.
          content:
            application/json:
              schema:
                type: object
                required: [first_slot, fenced_count, unlisted_count]
                properties:
                  first_slot: {$ref: "#/components/schemas/Decimal"}
                  fenced_count: {type: integer, description: The active validators that do not attest in the rest of that slot's epoch.}
                  unlisted_count: {type: integer, description: The validators that the node's list does not name yet.}
        default: {$ref: "#/components/responses/Error"}
  /livez:
    get:
      operationId: getLiveness
      summary: Check that the server answers.
      security: []
      responses:
        "200":
          description: The server is running.
          content:
            application/json:
              schema: {type: object, required: [live], properties: {live: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the node can fire all of its duties. If it cannot, the answer is 503 with `reasons`.
      security: []
      responses:
        "200":
          description: The node is ready.
          content:
            application/json:
              schema: {type: object, required: [ready], properties: {ready: {type: boolean}, warnings: {$ref: "#/components/schemas/Warnings"}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the Prometheus metrics.
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: Required if the daemon runs with `--auth-token-file` or `--access-file`. See access.md.
  parameters:
    type: {name: type, in: path, required: true, example: attester, schema: {$ref: "#/components/schemas/DutyType"}}
    slot: {name: slot, in: path, required: true, example: "100", schema: {$ref: "#/components/schemas/Decimal"}}
    cluster:
      name: cluster
      in: query
      description: >-
        Selects the validators of these clusters, with one parameter for each. The default is the token's clusters.
        A route with this parameter also answers a POST, whose body holds the parameters as a form.
      example: [cluster-1]
      schema: {type: array, items: {type: string, minLength: 1, maxLength: 256}}
  responses:
    Error:
      description: An error.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    Decimal: {type: string, pattern: "^[0-9]{1,20}$", description: An unsigned 64-bit integer.}
    Root: {type: string, pattern: "^0x[0-9a-f]{64}$"}
    PublicKey: {type: string, pattern: "^0x[0-9a-fA-F]{96}$"}
    Time: {type: string, format: date-time}
    Nanoseconds: {type: integer, format: int64}
    ClusterKeys: {type: array, description: A digest of each validator's cluster ID., items: {$ref: "#/components/schemas/Decimal"}}
    DutyType: {type: string, enum: [proposer, attester, aggregator, sync_message, sync_contribution, payload_attester]}
    QueryStatus: {type: string, enum: [assigned, unresolved, not_assigned]}
    QueryReason: {type: string, enum: [starting, fetching, reorg, unverified, beyond_lookahead, pruned, unknown_validator, no_quorum]}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: integer, description: The HTTP status code.}
        message: {type: string}
        warnings: {$ref: "#/components/schemas/Warnings"}
        reasons: {type: array, items: {type: string}, description: Why the node is not ready.}
    Block:
      type: object
      required: [slot]
      properties:
        slot: {$ref: "#/components/schemas/Decimal"}
        root: {$ref: "#/components/schemas/Root"}
    Explanation:
      type: object
      required: [slot, slot_start, duties]
      properties:
        slot: {$ref: "#/components/schemas/Decimal"}
        slot_start: {$ref: "#/components/schemas/Time"}
        head: {$ref: "#/components/schemas/Block"}
        incomplete: {type: string, enum: [no_record, store_error, no_quorum], description: Why duties can be missing.}
        omitted_replica_count: {type: integer, description: "At a gateway, the replicas that have not answered in time."}
        duties: {type: array, items: {$ref: "#/components/schemas/DutyOutcome"}}
    DutyOutcome:
      type: object
      required: [type, firing, chain]
      properties:
        type: {$ref: "#/components/schemas/DutyType"}
        validator: {$ref: "#/components/schemas/Decimal"}
        cluster: {type: string}
        firing:
          type: object
          required: [status]
          properties:
            status: {type: string, enum: [fired, missed, unconfirmed, pending, unknown]}
            reason: {type: string}
            fired_at: {$ref: "#/components/schemas/Time"}
            late: {type: boolean}
            dependent_root: {$ref: "#/components/schemas/Root"}
        delivery:
          description: Absent unless the firing is fired or unconfirmed.
          type: object
          required: [status]
          properties:
            status: {type: string, enum: [in_time, released, late, not_delivered, unknown]}
            reason: {type: string, enum: [restart, pruned, disconnected], description: Why subscribers can be missing.}
            subscribers: {type: array, maxItems: 8, items: {$ref: "#/components/schemas/NamedOutcome"}}
            omitted_count: {type: integer}
        chain:
          type: object
          required: [status]
          properties:
            status: {type: string, enum: [included, orphaned, never_seen, not_included, reassigned, pending, unknown]}
            reason:
              type: string
              enum: [empty_slot, orphans_unknown, candidate, unresolved, state_unavailable, block_unavailable, upstream_error, no_quorum]
            block: {$ref: "#/components/schemas/Block"}
            last_slot: {$ref: "#/components/schemas/Decimal"}
            finalized: {type: boolean}
        replicas: {type: array, description: The firing on each replica of a gateway., items: {$ref: "#/components/schemas/NamedOutcome"}}
    NamedOutcome:
      type: object
      required: [name, status]
      properties:
        name: {type: string}
        status: {type: string}
        reason: {type: string}
    Definition:
      description: The Beacon API's duty object. An aggregator's is its attester object.
      type: object
      required: [pubkey, validator_index]
      properties:
        pubkey: {$ref: "#/components/schemas/PublicKey"}
        validator_index: {$ref: "#/components/schemas/Decimal"}
        slot: {$ref: "#/components/schemas/Decimal"}
        committee_index: {$ref: "#/components/schemas/Decimal"}
        committee_length: {$ref: "#/components/schemas/Decimal"}
        committees_at_slot: {$ref: "#/components/schemas/Decimal"}
        validator_committee_index: {$ref: "#/components/schemas/Decimal"}
        validator_sync_committee_indices: {type: array, items: {$ref: "#/components/schemas/Decimal"}}
    Result:
      type: object
      required: [status]
      properties:
        status: {$ref: "#/components/schemas/QueryStatus"}
        reason: {$ref: "#/components/schemas/QueryReason"}
        dependent_root: {$ref: "#/components/schemas/Root"}
        definition: {$ref: "#/components/schemas/Definition"}
        cluster: {type: string}
    SetResult:
      type: object
      required: [status]
      properties:
        status: {$ref: "#/components/schemas/QueryStatus"}
        reason: {$ref: "#/components/schemas/QueryReason"}
        dependent_root: {$ref: "#/components/schemas/Root"}
        definitions: {type: array, items: {$ref: "#/components/schemas/Definition"}}
    StreamMessage:
      oneOf:
        - $ref: "#/components/schemas/SlotMessage"
        - $ref: "#/components/schemas/DutyMessage"
        - $ref: "#/components/schemas/NoticeMessage"
        - $ref: "#/components/schemas/HeartbeatMessage"
        - $ref: "#/components/schemas/ReadErrorMessage"
        - $ref: "#/components/schemas/EndMessage"
      discriminator:
        propertyName: event
        mapping:
          slot: "#/components/schemas/SlotMessage"
          duty: "#/components/schemas/DutyMessage"
          epoch: "#/components/schemas/NoticeMessage"
          upcoming: "#/components/schemas/NoticeMessage"
          head: "#/components/schemas/NoticeMessage"
          batch_end: "#/components/schemas/NoticeMessage"
          payload: "#/components/schemas/NoticeMessage"
          proposer_preferences: "#/components/schemas/NoticeMessage"
          heartbeat: "#/components/schemas/HeartbeatMessage"
          read_error: "#/components/schemas/ReadErrorMessage"
          end: "#/components/schemas/EndMessage"
    EndMessage:
      type: object
      description: The last event of a gateway's stream with `to_slot`. Its ID is a cursor after the whole range.
      required: [event, data]
      properties:
        event: {type: string, enum: [end]}
        id: {type: string}
        data: {type: string, maxLength: 0}
    SlotMessage:
      type: object
      required: [event, data]
      properties:
        event: {type: string, enum: [slot]}
        id: {type: string}
        data: {$ref: "#/components/schemas/SlotEvent"}
    DutyMessage:
      type: object
      required: [event, data]
      properties:
        event: {type: string, enum: [duty]}
        id: {type: string}
        data: {$ref: "#/components/schemas/DutyEvent"}
    NoticeMessage:
      type: object
      required: [event, data]
      properties:
        event: {type: string, enum: [epoch, upcoming, head, batch_end, payload, proposer_preferences]}
        data: {$ref: "#/components/schemas/Notice"}
    Notice:
      type: object
      description: Never a permission to sign a duty.
      required: [notice, slot, epoch, slot_start]
      properties:
        notice: {type: string, enum: [epoch, upcoming, head, batch_end, payload, proposer_preferences]}
        slot: {$ref: "#/components/schemas/Decimal"}
        epoch: {$ref: "#/components/schemas/Decimal"}
        slot_start: {$ref: "#/components/schemas/Time"}
        type: {$ref: "#/components/schemas/DutyType"}
        status: {type: string, enum: [resolved, unresolved, assigned]}
        reason: {$ref: "#/components/schemas/QueryReason"}
        dependent_root: {$ref: "#/components/schemas/Root"}
        block_root: {$ref: "#/components/schemas/Root"}
        validators: {type: array, items: {$ref: "#/components/schemas/Decimal"}}
        cluster_keys: {$ref: "#/components/schemas/ClusterKeys"}
        definitions: {type: array, items: {$ref: "#/components/schemas/Definition"}}
    HeartbeatMessage:
      type: object
      required: [event, data]
      properties:
        event: {type: string, enum: [heartbeat]}
        data: {$ref: "#/components/schemas/SubscriberStatus"}
    ReadErrorMessage:
      type: object
      required: [event, data]
      properties:
        event: {type: string, enum: [read_error]}
        data: {$ref: "#/components/schemas/Error"}
    SlotEvent:
      type: object
      required: [id, slot, epoch, status, slot_start, slot_end, deadline]
      properties:
        id: {type: string}
        slot: {$ref: "#/components/schemas/Decimal"}
        epoch: {$ref: "#/components/schemas/Decimal"}
        status: {type: string, enum: [on_time, late, missed]}
        reason: {type: string}
        slot_start: {$ref: "#/components/schemas/Time"}
        slot_end: {$ref: "#/components/schemas/Time"}
        deadline: {$ref: "#/components/schemas/Time"}
    DutyEvent:
      type: object
      required: [id, slot, epoch, type, status, slot_start, slot_end, deadline, validators]
      properties:
        id: {type: string}
        slot: {$ref: "#/components/schemas/Decimal"}
        epoch: {$ref: "#/components/schemas/Decimal"}
        type: {$ref: "#/components/schemas/DutyType"}
        status: {type: string, enum: [fired, expired, missed, unconfirmed], description: Act only on fired events.}
        reason: {type: string}
        slot_start: {$ref: "#/components/schemas/Time"}
        slot_end: {$ref: "#/components/schemas/Time"}
        deadline: {$ref: "#/components/schemas/Time"}
        late: {type: boolean, description: A gateway's firings lack it.}
        verified: {type: boolean, description: A gateway's firings lack it.}
        unresolved_cluster_keys:
          type: array
          description: The digests of the clusters that an event without validators concerns. If absent, it can be any.
          items: {$ref: "#/components/schemas/Decimal"}
        voided: {type: boolean}
        due_at: {$ref: "#/components/schemas/Time"}
        fired_at: {$ref: "#/components/schemas/Time"}
        sync_duration_ns: {$ref: "#/components/schemas/Nanoseconds"}
        clock_earliest: {$ref: "#/components/schemas/Time"}
        clock_latest: {$ref: "#/components/schemas/Time"}
        dependent_root: {$ref: "#/components/schemas/Root"}
        validators: {type: array, items: {$ref: "#/components/schemas/Decimal"}}
        cluster_keys: {$ref: "#/components/schemas/ClusterKeys"}
        definitions: {type: array, items: {$ref: "#/components/schemas/Definition"}}
    ValidatorList:
      type: array
      items:
        type: object
        properties:
          index: {$ref: "#/components/schemas/Decimal"}
          pubkey: {$ref: "#/components/schemas/PublicKey"}
          cluster: {type: string}
    SlotDuties:
      type: object
      required: [slot, slot_start, counts]
      properties:
        slot: {$ref: "#/components/schemas/Decimal"}
        slot_start: {$ref: "#/components/schemas/Time"}
        proposers: {type: array, items: {$ref: "#/components/schemas/Decimal"}}
        counts:
          type: object
          description: The resolved ones of `proposer`, `attester`, `sync_message` and `payload_attester`.
          additionalProperties: {type: integer}
        unresolved: {type: object, description: The others., additionalProperties: {$ref: "#/components/schemas/QueryReason"}}
    ValidatorStatus:
      type: object
      required: [state]
      properties:
        index: {$ref: "#/components/schemas/Decimal"}
        pubkey: {$ref: "#/components/schemas/PublicKey"}
        cluster: {type: string}
        state: {type: string, enum: [active, pending, exited, unknown]}
        fenced: {type: boolean, description: "Present while a fence bars duties of the validator, as after its addition, or after a reorg has moved its fired attestation."}
        activation_epoch: {$ref: "#/components/schemas/Decimal"}
        exit_epoch: {$ref: "#/components/schemas/Decimal"}
    ValidatorChanges:
      type: object
      required: [added, removed, pending]
      properties:
        added: {$ref: "#/components/schemas/ValidatorList"}
        removed: {$ref: "#/components/schemas/ValidatorList"}
        pending: {$ref: "#/components/schemas/ValidatorList"}
        restart_required: {type: array, description: The changed settings that take effect only at the next start., items: {type: string}}
        unlisted_clusters: {type: array, description: The clusters that a token names and no listed validator has., items: {type: string}}
    HandoverTicket:
      type: object
      required: [id]
      properties:
        id: {type: string}
        genesis_validators_root: {$ref: "#/components/schemas/Root"}
        genesis_time: {$ref: "#/components/schemas/Decimal"}
    HandoverReceipt:
      type: object
      description: The new node fires from `first_slot`, at whose end the receipt expires. The old one has fired only before `end_slot`.
      required: [ticket, validators, end_slot, first_slot]
      properties:
        ticket: {$ref: "#/components/schemas/HandoverTicket"}
        validators: {type: array, items: {$ref: "#/components/schemas/ValidatorStatus"}}
        end_slot: {$ref: "#/components/schemas/Decimal"}
        first_slot: {$ref: "#/components/schemas/Decimal"}
        unfenced:
          type: array
          description: The validators that can attest in the epoch of `first_slot`, but only under `dependent_root`.
          items: {$ref: "#/components/schemas/Decimal"}
        dependent_root: {$ref: "#/components/schemas/Root"}
    Warnings:
      type: array
      description: Conditions that endanger duties but do not stop their firing.
      items:
        type: object
        properties:
          kind: {type: string, enum: [split, old_head, stream_closed, clock_suspect, unlisted_validators, released_validators, poll_failed, reload_failed, no_spare_replica]}
          message: {type: string}
    NodeStatus:
      type: object
      required: [ready, slot, epoch, clock, upstreams, epochs, subscribers, store]
      properties:
        clusters:
          type: array
          description: The clusters of a token that is limited to them. Its status lacks `validators` and all other counts, as access.md describes.
          items: {type: string}
        ready: {type: boolean}
        warnings: {$ref: "#/components/schemas/Warnings"}
        not_ready_reasons: {type: array, items: {type: string}}
        list_digest: {type: string, description: Equal at nodes whose confirmed validators have the same indices and clusters.}
        fenced_digest: {type: string, description: Equal at nodes that have fenced the same validators. Absent if there are none.}
        snapshot_version: {$ref: "#/components/schemas/Decimal"}
        slot: {$ref: "#/components/schemas/Decimal"}
        epoch: {$ref: "#/components/schemas/Decimal"}
        chain: {$ref: "#/components/schemas/ChainSpec"}
        head:
          type: object
          description: The newest head of the upstreams that won the vote.
          properties:
            slot: {$ref: "#/components/schemas/Decimal"}
            root: {$ref: "#/components/schemas/Root"}
        ready_types:
          type: array
          description: The types of which every duty can fire, apart from those of added validators that /v1/validators marks as fenced.
          items: {$ref: "#/components/schemas/DutyType"}
        disabled_types: {type: array, items: {$ref: "#/components/schemas/DutyType"}}
        fault_injection: {type: boolean}
        clock: {$ref: "#/components/schemas/ClockStatus"}
        validators: {$ref: "#/components/schemas/ValidatorCounts"}
        upstreams: {type: array, nullable: true, items: {$ref: "#/components/schemas/UpstreamStatus"}}
        epochs: {type: array, nullable: true, items: {$ref: "#/components/schemas/EpochStatus"}}
        subscribers: {type: array, nullable: true, items: {$ref: "#/components/schemas/SubscriberStatus"}}
        store: {$ref: "#/components/schemas/StoreStatus"}
        replica_id: {type: string, description: The header Dutyd-Replica-ID. A gateway has none.}
        replicas: {type: array, description: Only a gateway has it., items: {$ref: "#/components/schemas/ReplicaStatus"}}
    ReplicaStatus:
      type: object
      required: [url, state, lag_slots]
      properties:
        url: {type: string}
        id: {type: string}
        state: {type: string, enum: [voting, connecting, unreachable, not_ready, duplicate, other_chain, wrong_slot, wrong_clock, conflicting]}
        problem: {type: string}
        lacks_next_epoch: {type: boolean, description: Present unless it can be expected to fire after the current epoch too.}
        announcements: {type: array, items: {type: string}, description: The stops that `dutyd maintenance` has announced there.}
        lag_slots: {type: integer, description: Negative if the replica is ahead of the gateway.}
        vote_lag_seconds: {type: number, description: Time from the first equal vote until the replica's last vote.}
        vote_count: {$ref: "#/components/schemas/Decimal"}
        disagreement_count: {$ref: "#/components/schemas/Decimal"}
        absence_count: {$ref: "#/components/schemas/Decimal"}
    ChainSpec:
      type: object
      properties:
        genesis_time: {$ref: "#/components/schemas/Time"}
        genesis_validators_root: {$ref: "#/components/schemas/Root"}
        slot_duration_ns: {$ref: "#/components/schemas/Nanoseconds"}
        slot_schedule:
          type: array
          description: Absent unless a fork changes the slot duration. `slot_duration_ns` above is that of the current epoch.
          items:
            type: object
            properties:
              epoch: {$ref: "#/components/schemas/Decimal"}
              slot_duration_ns: {$ref: "#/components/schemas/Nanoseconds"}
        slots_per_epoch: {$ref: "#/components/schemas/Decimal"}
        epochs_per_sync_committee_period: {$ref: "#/components/schemas/Decimal"}
        altair_fork_epoch: {$ref: "#/components/schemas/Decimal"}
        fulu_fork_epoch: {$ref: "#/components/schemas/Decimal"}
        gloas_fork_epoch: {$ref: "#/components/schemas/Decimal"}
        offsets_ns: {type: array, items: {$ref: "#/components/schemas/Nanoseconds"}, description: "In the order of DutyType, for slots of the duration of epoch 0."}
        gloas_offsets_ns: {type: array, items: {$ref: "#/components/schemas/Nanoseconds"}}
    ClockStatus:
      type: object
      properties:
        wall: {$ref: "#/components/schemas/Time"}
        estimate: {$ref: "#/components/schemas/Time"}
        earliest: {$ref: "#/components/schemas/Time"}
        latest: {$ref: "#/components/schemas/Time"}
        offset_seconds: {type: number}
        uncertainty_seconds: {type: number}
        margin_seconds: {type: number}
        max_drift_seconds: {type: number}
        date_lead_seconds: {type: number, description: How far the beacon nodes' Date headers put true time after `latest`.}
        state: {type: string, enum: [provisional, accepted, spanning]}
        suspect: {type: string}
        confirmed: {type: boolean}
        synchronized: {type: boolean}
        sources: {type: array, items: {$ref: "#/components/schemas/TimeSourceStatus"}}
        problem: {type: string}
    TimeSourceStatus:
      type: object
      properties:
        name: {type: string}
        state: {type: string, enum: [pending, selected, rejected, unavailable]}
        offset_seconds: {type: number}
        uncertainty_seconds: {type: number}
        age_seconds: {type: number}
        error: {type: string}
    ValidatorCounts:
      type: object
      properties:
        total: {type: integer}
        active: {type: integer}
        pending: {type: integer}
        exited: {type: integer}
        unknown: {type: integer}
        fenced: {type: integer}
    UpstreamStatus:
      type: object
      properties:
        name: {type: string}
        state: {type: string, enum: [voting, connecting, unreachable, slow, syncing, other_chain, frozen]}
        stream_open: {type: boolean}
        on_winning_branch: {type: boolean}
        head_slot: {$ref: "#/components/schemas/Decimal"}
        dependent_root: {$ref: "#/components/schemas/Root"}
        last_error: {type: string}
    EpochStatus:
      type: object
      properties:
        epoch: {$ref: "#/components/schemas/Decimal"}
        type: {$ref: "#/components/schemas/DutyType"}
        resolved: {type: boolean}
        stored: {type: boolean, description: A restart would find these duties in the store.}
        reason: {$ref: "#/components/schemas/QueryReason"}
        dependent_root: {$ref: "#/components/schemas/Root"} # Also present while the duties are unverified.
        duty_count: {type: integer}
    SubscriberStatus:
      type: object
      properties:
        name: {type: string}
        slot: {$ref: "#/components/schemas/Decimal"}
        lag_slots: {type: integer, format: int64}
        ahead_slots: {type: integer, minimum: 0, description: Set while the subscriber waits for a future slot.}
        filter:
          type: object
          description: Absent if the subscriber receives every duty, without an end. An absent key selects all.
          properties:
            clusters: {type: array, items: {type: string}}
            types: {type: array, items: {$ref: "#/components/schemas/DutyType"}}
            to_slot: {$ref: "#/components/schemas/Decimal"}
    StoreStatus:
      type: object
      properties:
        size_bytes: {type: integer, format: int64}
        free_bytes: {type: integer, format: int64}
        marker_on_disk: {type: boolean, description: The runtime directory is not on tmpfs.}
        error: {type: string}
        fenced_until: {$ref: "#/components/schemas/Time"}
        revoked_until: {$ref: "#/components/schemas/Time", description: A clock correction has shown that the attestations fired before this time can be repeats. A gateway does not count them.}
        lacks_records: {type: boolean, description: The data directory has changed and lacks records of this epoch.}
        unsaved_list: {type: boolean, description: The last change of the validators in use is not stored yet.}
        commit_lead_seconds: {type: number}
        reboot_cost: {type: string, description: Why a reboot would cost the rest of this epoch's attestations.}
        reboot_safe_until: {$ref: "#/components/schemas/Time"}
