openapi: 3.0.3
info:
  title: Lacuna
  version: "1"
  description: >
    A replicated monitoring archive that says what it is missing. Any node takes any request.
    Unknown parameters and fields are refused. 429 and 503 carry Retry-After and are always safe to
    retry. Bodies may be 64 MiB, and may be sent with Content-Encoding gzip. Every node also serves
    the Prometheus query API under /api/v1/.
security:
  - token: []
  - {}
paths:
  /v1/machines:
    post:
      operationId: declare
      summary: Declare machines and their streams, all or nothing
      parameters:
        - $ref: "#/components/parameters/receipt"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Declaration"}
      responses:
        "200":
          description: The version that holds the declaration. Every later request to any node sees it.
          headers:
            Lacuna-Receipt: {$ref: "#/components/headers/Receipt"}
          content:
            application/json:
              schema:
                type: object
                required: [inventory]
                properties:
                  inventory: {$ref: "#/components/schemas/Count"}
                  waits: {type: boolean, description: One of the declaration's waits goes on.}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listMachines
      summary: List machines; a token with sites sees only theirs
      parameters:
        - $ref: "#/components/parameters/match"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/user"
      responses:
        "200":
          description: An entry for each matching term, sorted by name and term.
          content:
            application/json:
              schema:
                type: object
                required: [inventory, machines]
                properties:
                  inventory: {$ref: "#/components/schemas/Count"}
                  machines: {type: array, items: {$ref: "#/components/schemas/Machine"}}
                  identities: {$ref: "#/components/schemas/Identities"}
        default: {$ref: "#/components/responses/Error"}
  /v1/write:
    post:
      operationId: write
      summary: Save runs and marks, in any order and any number of times
      parameters:
        - {name: Lacuna-Backlog, in: header, description: "With any value, asks when to send a backlog.", schema: {type: string}}
        - $ref: "#/components/parameters/receipt"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Write"}
          application/x-lacuna:
            schema: {$ref: "#/components/schemas/Binary"}
      responses:
        "200":
          description: Every run and mark is saved on two of three replicas, now or earlier.
          headers:
            Lacuna-Backlog-After: {$ref: "#/components/headers/BacklogAfter"}
            Lacuna-Receipt: {$ref: "#/components/headers/Receipt"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WriteResult"}
        "422":
          description: The runs and marks that are named are refused, and all others are saved.
          headers:
            Lacuna-Backlog-After: {$ref: "#/components/headers/BacklogAfter"}
            Lacuna-Receipt: {$ref: "#/components/headers/Receipt"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WriteResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/labels:
    get:
      operationId: listLabels
      summary: List the labels that machines have; 400 if match or by names another
      parameters:
        - {name: metric, in: query, description: "If it has series, any label passes.", schema: {type: string}}
        - $ref: "#/components/parameters/match"
        - {name: by, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/user"
      responses: &labelsResponses
        "200":
          description: The names, sorted, with site and machine.
          content:
            application/json:
              schema:
                type: object
                required: [labels]
                properties:
                  labels: {type: array, items: {type: string}}
                  series: {type: boolean, description: Some target may give the metric.}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: listLabelsByForm
      summary: The same as GET, for parameters that are too long for a URL
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses: *labelsResponses
  /v1/query:
    get:
      operationId: query
      summary: Figures with bounds, and a report on each incomplete source
      parameters:
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/tz"
        - $ref: "#/components/parameters/match"
        - name: step
          in: query
          description: >
            The width of a bucket; the last is cut at `to`. By default there is one bucket. `day`, `week`, `month`,
            `year` and `3mo` follow the calendar, and with `tz` so do `1d`, `2w` and `1y`.
          schema: {type: string, example: 1h30m}
        - name: by
          in: query
          description: Comma-separated labels to group by. By default there is one group.
          schema: {type: string}
        - name: then
          in: query
          description: How a group's level, which combines its sources at each instant, is reduced over a bucket. Without `then` or `over`, it is `avg`.
          schema: {type: string, pattern: "^(avg|integral|min|max|last|p[1-9][0-9]?)$"}
        - name: over
          in: query
          description: Instead of `then`, reduces each source's readings in a bucket before the sources are combined.
          schema: {type: string, enum: [avg, sum, count, min, max, last]}
        - name: across
          in: query
          description: Reduces the sources of a group.
          schema: {type: string, enum: [sum, count, min, max, avg], default: sum}
        - name: detail
          in: query
          description: >
            `sources` reports on each incomplete source, and lists holes if there are at most
            10,000. `holes` always lists them. `summary` waives the reports.
          schema: {type: string, enum: [sources, holes, summary], default: sources}
        - name: partial
          in: query
          description: >
            Leave out the groups that need an unreachable shard, and name them in `unavailable`, instead of replying 503.
            The answer is not complete, and has no totals. A node that reaches no quorum still gives 503. While nobody has
            vouched for a restore, the series are those of the declared machines, and `unavailable` has a group for each
            site whose producers wait, or one without labels.
          schema: {type: boolean, default: false}
        - name: paged
          in: query
          description: >
            Instead of refusing a large answer, give one about only its first buckets, with the range that is left in `rest`.
            It does not go with `wait`.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/tolerance"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/user"
      responses: &queryResponses
        "200":
          description: The answer, of at most 10 million cells.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
            application/x-lacuna:
              schema: {$ref: "#/components/schemas/Binary"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: queryByForm
      summary: The same as GET, for parameters that are too long for a URL
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses: *queryResponses
  /v1/readings:
    get:
      operationId: readings
      summary: The stored readings of every matched source, with its holes
      parameters:
        - {name: scrapes, in: query, description: "With a target's name as the metric, gives its scrapes in place of their digests.", schema: {type: boolean}}
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/tz"
        - $ref: "#/components/parameters/match"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/user"
      responses: &readingsResponses
        "200":
          description: One streamed document. If a failure cuts it short, the connection is broken.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Readings"}
            application/x-lacuna:
              schema: {$ref: "#/components/schemas/Binary"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: readingsByForm
      summary: The same as GET, for parameters that are too long for a URL
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses: *readingsResponses
  /v1/backup/outlines:
    get:
      operationId: outlines
      summary: Each matched source's holes as they are stored, by which a nightly backup finds what has changed
      parameters:
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/match"
        - {name: from, in: query, required: true, description: Holes that end by then are left out., schema: {type: integer, format: int64}}
        - {name: to, in: query, required: true, description: "Holes that end by then are digested, and later ones listed.", schema: {type: integer, format: int64}}
      responses:
        "200":
          description: One state of each source.
          content:
            application/json:
              schema:
                type: object
                required: [series, sources]
                properties:
                  series: {type: string, description: Changes when the archive goes on from old disks. Outlines of different series cannot be compared.}
                  sources:
                    type: array
                    items:
                      type: object
                      required: [machine, term, id, period, digest, last]
                      properties:
                        machine: {type: string}
                        term: {type: integer}
                        id: {type: string, description: "Stays the same when the machine is renamed, or its terms are renumbered."}
                        period: {type: integer, format: int64}
                        digest: {type: string, description: A sum of checksums modulo 2^64.}
                        holes: {type: string, format: byte, description: "The listed holes but the last, packed."}
                        last: {type: object, description: "The endless tail: its epoch, seq and from."}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/readings:
    get:
      operationId: backupReadings
      summary: The same as /v1/readings, as background work and without the series of targets
      parameters:
        - {name: scrapes, in: query, description: "With a target's name as the metric, gives its scrapes in place of their digests.", schema: {type: boolean}}
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/match"
      responses: *readingsResponses
  /v1/availability:
    get:
      operationId: availability
      summary: The shares of time that sources were reporting, off, lost and unknown, and which have long been silent
      parameters:
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/tz"
        - $ref: "#/components/parameters/match"
        - {name: by, in: query, description: Comma-separated labels to group by., schema: {type: string}}
        - name: silent_for
          in: query
          description: How long a source must have been silent to be listed.
          schema: {type: string, default: 1d}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/user"
      responses: &availabilityResponses
        "200":
          description: The report. Its range ends now at the latest.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Availability"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: availabilityByForm
      summary: The same as GET, for parameters that are too long for a URL
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses: *availabilityResponses
  /v1/why:
    get:
      operationId: why
      summary: The causes for which a range lacks readings, by their share of the bounds' width, and who can act on each
      parameters:
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/tz"
        - $ref: "#/components/parameters/match"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/user"
      responses: &whyResponses
        "200":
          description: The causes, for the mean of the total over the whole range.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Why"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: whyByForm
      summary: The same as GET, for parameters that are too long for a URL
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses: *whyResponses
  /v1/sites:
    get:
      operationId: sites
      summary: What the nodes have lately heard from each site that the token may read
      responses:
        "200":
          description: The contacts of all nodes that answered.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/finished:
    post:
      operationId: noteBackup
      summary: Tell a node that a backup has been finished, for its metrics (tokens that read all sites)
      responses:
        "200":
          description: The node has noted the time.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/eval:
    get:
      operationId: eval
      summary: A PromQL expression with bounds, at one time, over a range, or with neither for the settled present
      parameters:
        - {name: expr, in: query, required: true, schema: {type: string}}
        - {name: time, in: query, description: The one instant., schema: {type: string}}
        - {name: from, in: query, description: The first instant of a range., schema: {type: string}}
        - {name: to, in: query, description: "The end of a range, included.", schema: {type: string, default: now}}
        - {name: tz, in: query, description: The zone of plain times. Steps stay fixed., schema: {type: string}}
        - {name: step, in: query, description: The time between the instants of a range., schema: {type: string}}
        - name: bound
          in: query
          description: Filters and top-k that are inside no aggregation or window judge each series by this bound.
          schema: {type: string, enum: [lower, upper]}
        - {name: certain, in: query, description: Leave out the points that are only possible., schema: {type: boolean}}
        - &estimate
          name: estimate
          in: query
          description: Add an estimate from each silent source's last known value. For levels at one instant.
          schema: {type: boolean}
        - $ref: "#/components/parameters/tolerance"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/user"
      responses: &evaluationResponses
        "200":
          description: The series that are, or may be, in the result.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Evaluation"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: evalByForm
      summary: The same as GET, for parameters that are too long for a URL
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses: *evaluationResponses
  /v1/now:
    get:
      operationId: now
      summary: A metric's level at the newest instant whose readings were all due
      parameters:
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/match"
        - {name: by, in: query, description: Comma-separated labels to group by., schema: {type: string}}
        - {name: across, in: query, schema: {type: string, enum: [sum, count, min, max, avg], default: sum}}
        - *estimate
        - $ref: "#/components/parameters/tolerance"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/user"
      responses: *evaluationResponses
    post:
      operationId: nowByForm
      summary: The same as GET, for parameters that are too long for a URL
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses: *evaluationResponses
  /v1/settled:
    get:
      operationId: settled
      summary: The time that `settled` stands for, in a question about a metric or in an expression
      parameters:
        - {name: metric, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/match"
        - {name: expr, in: query, description: In place of the other two., schema: {type: string}}
      responses: &settledResponses
        "200":
          description: All readings before this time were due. For an expression, so were those at it.
          content:
            application/json:
              schema: {type: object, required: [settled], properties: {settled: {$ref: "#/components/schemas/Time"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: settledByForm
      summary: The same as GET, for parameters that are too long for a URL
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses: *settledResponses
  /v1/ready:
    get:
      operationId: ready
      summary: Whether this node may vote and answer for all its shards
      security: []
      responses:
        "200":
          description: It may. Otherwise the reply is 503, and says what the node waits for.
          content:
            application/json:
              schema:
                type: object
                properties:
                  ready: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: cluster
      summary: The nodes and shards, as this node finds them now
      parameters: [{$ref: "#/components/parameters/current"}]
      responses:
        "200":
          description: The cluster.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        default: {$ref: "#/components/responses/Error"}
  /v1/time:
    get:
      operationId: time
      summary: The nodes' time, and the oldest kept day
      parameters:
        - {name: Lacuna-Clock, in: header, description: "What a producer's clock shows, in Unix milliseconds, then a space and its site, percent-encoded. It counts if the token may write there.", schema: {type: string}}
      responses:
        "200":
          description: The times. There is no horizon if nothing has expired.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [now]
                properties:
                  now: {$ref: "#/components/schemas/Time"}
                  horizon: {$ref: "#/components/schemas/Time"}
                  horizons: {type: object, additionalProperties: {$ref: "#/components/schemas/Time"}, description: "Those of the streams that expire sooner, by name."}
                  witnessed: {type: boolean, description: "A time service, or the clocks of most sites, agree with `now`."}
                  archive: {type: string, description: The id of the archive.}
                  features: {type: integer, description: The set of features that is on.}
                  backdating: {type: string, description: "How far back a write token may date its sites' starts, terms and streams. Absent if it may not."}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: The members of the cluster, by this node's inventory
      parameters: [{$ref: "#/components/parameters/current"}]
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Members"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: setNodeState
      summary: Begin to drain or remove a node, or make it active again (administrators)
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MemberState"}
      responses:
        "200":
          description: The members. The moves follow in the background.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Members"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells:
    post:
      operationId: spreadRegion
      summary: Give a region a number of cells (administrators)
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [region, cells]
              additionalProperties: false
              properties:
                region: {type: string, description: A value of the cell label.}
                cells: {type: integer, minimum: 1}
      responses:
        "200":
          description: It is recorded. The moves follow in the background.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/retention:
    post:
      operationId: setRetention
      summary: Change how long readings are kept (administrators)
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [retention]
              additionalProperties: false
              properties:
                retention: {type: string, example: 90d, description: "A duration of at least a day, or forever."}
                metric: {type: string, description: "Sets it only for the streams of this name. With forever, they follow the cluster again."}
                target: {type: string, description: "Likewise for the targets of this name."}
                confirm: {type: boolean, description: "Without it, a shorter one gets 409 unconfirmed, which says what would go."}
      responses:
        "200":
          description: It is recorded, and the horizon has followed.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/backdating:
    post:
      operationId: setBackdating
      summary: Change how far back a write token may date its sites' starts, terms and streams (administrators)
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [span]
              additionalProperties: false
              properties:
                span: {type: string, example: 7d, description: "A duration. With 0s, only administrators may backdate."}
      responses:
        "200":
          description: It is recorded.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/clock:
    post:
      operationId: confirmClock
      summary: Confirm the nodes' clocks after a jump (administrators)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [now]
              additionalProperties: false
              properties:
                now: {$ref: "#/components/schemas/Time"}
      responses:
        "200":
          description: Writes and expiry go by the clocks.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade:
    post:
      operationId: endUpgrade
      summary: Decide about the pauses that an upgrade has left unknown, of machines whose earlier terms have expired (administrators)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [pauses]
              additionalProperties: false
              properties:
                pauses: {type: string, enum: [trust, doubt]}
      responses:
        "200":
          description: The upgrade has ended.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/machines/reset:
    post:
      operationId: resetMachine
      summary: Drop a machine's facts that lie in the future, and bring a future start to the present (administrators)
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name: {type: string}
                keep_past:
                  type: boolean
                  enum: [true]
                  description: Changes nothing, since a reset always keeps the past.
      responses:
        "200":
          description: The machine has nothing in the future. Its readings up to now stay.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/top:
    get:
      operationId: top
      summary: Who has lately asked the cluster how much, and the slow questions (administrators)
      parameters:
        - {name: last, in: query, description: "How far to look back, at most 15m. It begins on a whole minute.", schema: {type: string, default: 5m}}
        - {name: by, in: query, description: "A row for each user of a token, or for each token.", schema: {type: string, enum: [user, token], default: user}}
      responses:
        "200":
          description: The sums over all nodes that answered.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Top"}
        default: {$ref: "#/components/responses/Error"}
  /v1/corrections:
    get:
      operationId: listCorrections
      summary: List the corrections of machines; a token with sites sees only theirs
      parameters:
        - $ref: "#/components/parameters/match"
        - {name: id, in: query, description: List this correction alone., schema: {type: string}}
      responses:
        "200":
          description: An entry for each machine, in the order in which they were made.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CorrectionList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/corrections/void:
    post:
      operationId: void
      summary: State that nothing was due from some machines for some time (administrators)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [match, reason]
              properties:
                match: {type: string, description: Label matchers. Only the time of the terms that match is voided.}
                metric: {type: string, description: "A stream, or a target such as `target/node`. By default all, also those that are declared later."}
                from: {type: integer, description: Unix milliseconds. By default before the first reading.}
                to: {type: integer, description: "Unix milliseconds. By default never, so later readings do not count either."}
                reason: {type: string, maxLength: 500}
                id: {type: string, pattern: "^[0-9a-f]{16}$", description: "By default a random one. Give your own, and the request is safe to repeat."}
                preview: {type: boolean, description: Change nothing.}
      responses:
        "200":
          description: An entry for each machine. Unless it is a preview, every later query sees them.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CorrectionList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/corrections/reverse:
    post:
      operationId: reverse
      summary: Reverse a void, so that what it has hidden counts again, and its replacement does not (administrators)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [id]
              properties:
                id: {type: string}
                reason: {type: string, maxLength: 500}
                preview: {type: boolean, description: Change nothing.}
      responses:
        "200":
          description: An entry for each machine. The request is safe to repeat.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CorrectionList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/corrections/take-in:
    post:
      operationId: takeIn
      summary: Have the whole readings count that agents and relays have set aside, where they fill holes (writers, as far back as they may date)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                match: {type: string, description: Only these machines.}
                preview: {type: boolean, description: Change nothing.}
      responses:
        "200":
          description: An entry for each stretch that is new. The request is safe to repeat.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CorrectionList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/ticket:
    get:
      operationId: ticket
      summary: A ticket for one change of the retention, a node's state, a region's cells or a token (administrators)
      responses:
        "200":
          description: The ticket. There is none until every node is upgraded.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, properties: {ticket: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/token:
    get:
      operationId: showToken
      summary: What the caller's own token allows, and until when
      responses:
        "200":
          description: The token, without its secret.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Token"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: The tokens that are not revoked (administrators)
      parameters: [{name: hashes, in: query, description: "Adds each token's hash, and the revoked tokens under revoked, for a backup.", schema: {type: boolean}}]
      responses:
        "200":
          description: The tokens, without their secrets.
          content:
            application/json:
              schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}, revoked: {type: array, items: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Make a token (administrators)
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Token"}
      responses:
        "200":
          description: The token, with its secret.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Token"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeToken
      summary: Revoke a token (administrators)
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
        - {$ref: "#/components/parameters/ticket"}
      responses:
        "200":
          description: It is revoked.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/openapi.yaml:
    get:
      operationId: openapi
      summary: This file
      security: []
      responses:
        "200": {description: This file.}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: metrics
      summary: This node's own metrics
      responses:
        "200": {description: Metrics in a Prometheus exposition format.}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Needed unless the node has no credentials and listens on loopback alone.
  headers:
    Receipt:
      description: Keep the one with the highest revision, which is its second field, and send it back.
      schema: {type: string, maxLength: 200}
    BacklogAfter:
      description: The milliseconds to wait before sending a backlog, if the request has asked and there is a crowd.
      schema: {type: integer}
  parameters:
    timeout:
      name: Lacuna-Timeout
      in: header
      description: The milliseconds after which the node gives the request up.
      schema: {type: integer, minimum: 1}
    user:
      name: Lacuna-User
      in: header
      description: Whom a service asks for. The users of one token at one address divide its share. X-Grafana-User does the same.
      schema: {type: string}
    receipt:
      name: Lacuna-Receipt
      in: header
      description: >-
        From an earlier acknowledgement. If it shows that the nodes were put back on old disks, they stop and answer 503.
        One that is garbled or another archive's is ignored.
      schema: {type: string}
    ticket:
      name: ticket
      in: query
      description: >-
        From GET /v1/ticket. The change is then made at most once, and gets 409 if another request
        has decided on the same thing since the ticket was taken.
      schema: {type: string}
    current:
      name: current
      in: query
      description: If true, the reply has every acknowledged change, or is 503.
      schema: {type: boolean}
    metric: {name: metric, in: query, required: true, schema: {type: string}}
    from:
      name: from
      in: query
      required: true
      description: >-
        The beginning of the range, as Unix milliseconds, RFC 3339, `now`, `now-7d`, `settled`, `settled-1h`,
        or a plain `2027-01`, `2027-01-05` or `2027-01-05T14:00`. All readings before `settled` were due.
      schema: {type: string}
    to:
      name: to
      in: query
      required: true
      description: The end of the range, which is not part of it. Spelled like `from`.
      schema: {type: string}
    tz:
      name: tz
      in: query
      description: The time zone of plain dates and times, and of calendar steps.
      example: Europe/London
      schema: {type: string, default: UTC}
    match:
      name: match
      in: query
      description: Prometheus label matchers over `site`, `machine` and labels.
      example: '{site="ayr",gpu=~"a.*"}'
      schema: {type: string}
    tolerance:
      name: tolerance
      in: query
      description: >-
        Marks as `good_enough` the bounds that lie no further apart than a number, or than a percentage of the one
        nearer to zero. The answer is then always JSON.
      example: 1%
      schema: {type: string}
    wait:
      name: wait
      in: query
      description: >-
        Holds the answer back for up to this long, at most 10m, until one of the reasons in `waited` holds. The times
        of the question are fixed when it arrives. The answer is then always JSON.
      example: 30s
      schema: {type: string}
  requestBodies:
    Form:
      description: The parameters of the GET request, in at most 4 MiB.
      content:
        application/x-www-form-urlencoded:
          schema: {type: object, additionalProperties: {type: string}}
  responses:
    Error:
      description: The request was turned down.
      headers:
        Retry-After:
          description: With 429 and 503, the seconds to wait before sending the request again.
          schema: {type: integer}
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code:
                    type: string
                    enum: [invalid, unauthorized, forbidden, not_found, no_match, conflict, backdated, unconfirmed, future, expired, too_large, overloaded, unavailable, unknown_outcome, internal]
                  message: {type: string, description: The cause and the remedy.}
  schemas:
    Time: {type: integer, format: int64, description: Unix milliseconds.}
    Duration: {type: string, example: 1h30m, description: A duration as Prometheus spells it.}
    Count: {type: integer, format: int64, minimum: 0}
    Counts: {type: array, items: {$ref: "#/components/schemas/Count"}}
    Figure:
      oneOf:
        - {type: number, format: double}
        - {type: string, enum: [Infinity, -Infinity, NaN]}
    Figures: {type: array, items: {$ref: "#/components/schemas/Figure"}}
    Labels: {type: object, additionalProperties: {type: string}}
    Names: {type: array, items: {type: string}}
    Binary: {type: string, format: binary, description: The Go client's compact encoding.}
    Declaration:
      type: object
      additionalProperties: false
      required: [machines]
      properties:
        backdate: {type: boolean, description: "Lets a source or a term start in the past. A write token may do that at its own sites, within the `backdating` of /v1/time. All else that needs it, such as a hold for stored readings, is for administrators."}
        machines: {type: array, items: {$ref: "#/components/schemas/Machine"}}
        seen: {type: integer, description: The version of the inventory by which the sender decided. A `take_back` needs it. So does a span that was taken back before. A stream that is backdated into a term which has been changed since then carries over into the later terms.}
        restored:
          type: array
          description: The spans in which every machine that ran is declared. Needs backdate.
          items: {$ref: "#/components/schemas/Span"}
        restored_from: {allOf: [{$ref: "#/components/schemas/Names"}], description: "The ids of the archives whose history a restored backup holds. Needs backdate."}
        confirmed:
          type: array
          description: Restored time whose later machines and retractions are all declared again. Needs backdate.
          items: {$ref: "#/components/schemas/Span"}
        waits:
          type: array
          description: Says that producers have fed another archive, and wait for a restore of it. A write token may name its own sites.
          items: {$ref: "#/components/schemas/Wait"}
        refused: {$ref: "#/components/schemas/Refused"}
        spool:
          type: object
          additionalProperties: false
          required: [site, id]
          description: Records the first spool of a site's relays. Any other gets 409. A write token may name its own sites.
          properties:
            site: {type: string}
            id: {type: string}
        no_restore_of:
          type: array
          description: The ids of archives of which no backup will be restored, so that nobody waits for one. Needs backdate.
          items: {type: string}
        restore:
          type: object
          description: Makes this a step of a restore, which merges the machines with the archive's. Needs backdate.
          additionalProperties: false
          properties:
            coverage: {type: array, items: {$ref: "#/components/schemas/Coverage"}}
            foreign: {type: boolean, description: The backup is not known to be of an archive that was restored here before.}
            finished: {type: boolean, description: All the backup's machines are declared.}
            identities: {$ref: "#/components/schemas/Identities"}
            terms: {type: string, enum: [agree, by_time], description: "Matches terms by their since, and not by their numbers. `agree` refuses two different terms with one number."}
            try: {type: boolean, description: "Changes nothing, and only tells whether the step would be refused."}
            refit: {type: boolean, description: "For one machine: repeats the resets that the backup brings, unless that would hide a reading, apart from dropped ones that still lie ahead."}
            drop: {type: boolean, description: "With refit: all readings in the time of the dropped ones are those, and may be hidden."}
            follows: {type: integer, description: "With refit: the archive's machine becomes the terms after the backup's, from its first reading on, or else from this time."}
            renamed: {type: object, description: New names of retired machines., additionalProperties: {type: string}}
    Identities:
      type: object
      description: By name, what the backups from which a machine was restored know it as.
      additionalProperties: {$ref: "#/components/schemas/Names"}
    Coverage:
      type: object
      description: The time for which all the machines of some archives are known.
      additionalProperties: false
      properties:
        archives: {$ref: "#/components/schemas/Names"}
        spans: {type: array, items: {$ref: "#/components/schemas/Span"}}
        newest:
          type: object
          description: The latest of their backups whose machines were all declared.
          properties:
            archive: {type: string}
            corrections: {type: boolean, description: The backup has its machines' resets and take-backs.}
            horizon: {$ref: "#/components/schemas/Time"}
            began: {$ref: "#/components/schemas/Time"}
    Span:
      type: object
      additionalProperties: false
      required: [from, to]
      properties:
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
    Machine:
      type: object
      description: One term of a machine. In a declaration, omitted fields stay as they are, or carry over into a new term.
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
        term: {type: integer, description: Counts from 1. The next number begins a new term.}
        since: {allOf: [{$ref: "#/components/schemas/Time"}], description: "When a new term begins. By default, 5 seconds ahead."}
        site: {type: string}
        labels: {$ref: "#/components/schemas/Labels"}
        start: {allOf: [{$ref: "#/components/schemas/Time"}], description: "When the machine's streams begin. By default, the next slot."}
        end: {allOf: [{$ref: "#/components/schemas/Time"}], description: "Retires the machine. It can be set once in a term, and gets 409 if a saved fact lies beyond it."}
        retracted:
          type: object
          description: By metric, the spans whose facts turned out to be false. They count as tails.
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/Span"}}
        take_back:
          type: array
          description: Metrics whose retracted and given-up spans are dropped, in the named term or else in all. What the entry gives for their streams replaces what is declared. It needs `backdate` and `seen`.
          items: {type: string}
        corrections:
          type: array
          description: The entries of the machine's list of corrections that touch this term. The archive sets them, and only a restore takes them all. Voids and reversals need just `backdate`.
          items: {$ref: "#/components/schemas/Correction"}
        feeder: {type: string, maxLength: 64, description: "What the machine's agent or relay last said of itself. The archive only keeps it."}
        unheard: {type: integer, format: int64, description: "The time of the backup from which it was restored, until its agent or relay has connected. Questions by labels about later time are refused. Declaring 0, or else a `feeder`, ends that."}
        given_up:
          type: object
          description: By metric, the spans from which the producer has nothing more to send.
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/Span"}}
        unaware:
          type: object
          description: By metric, the spans that facts without a hold may have claimed. The archive sets them, and a declaration may add to them.
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/Span"}}
        streams:
          type: object
          description: The machine's sources, by metric.
          additionalProperties:
            type: object
            additionalProperties: false
            properties:
              period: {allOf: [{$ref: "#/components/schemas/Duration"}], description: "The length of a slot, which holds at most one reading."}
              hold: {allOf: [{$ref: "#/components/schemas/Duration"}], description: "How long a reading stays valid, as a whole number of periods."}
              no_hold: {type: boolean, description: Keeps the hold of the term before out of a new term.}
              former_hold: {allOf: [{$ref: "#/components/schemas/Duration"}], description: "A longer hold of an earlier term. The archive sets it. Declaring it later doubts all of the term's pauses."}
              require_hold: {type: boolean, description: "In a stream's first declaration, or under a former hold: true gives 503 to writes that state no hold. False doubts the pauses of a term under a former hold."}
              interval: {allOf: [{$ref: "#/components/schemas/Duration"}], description: "How often readings are due, if the period is finer. It can only be shortened. Giving one to a stream that has none needs backdate or a new term."}
              min: {allOf: [{$ref: "#/components/schemas/Figure"}], description: "The least possible value. Declaring again may lower it."}
              max: {allOf: [{$ref: "#/components/schemas/Figure"}], description: "The greatest possible value. Declaring again may raise it."}
              lowest: {type: number, description: The least value below min that the archive remembers.}
              highest: {type: number, description: The greatest value above max that the archive remembers.}
              start: {allOf: [{$ref: "#/components/schemas/Time"}], description: "When this stream begins, if that is not the machine's start."}
              since: {allOf: [{$ref: "#/components/schemas/Time"}], description: "When a stream that has ended in an earlier term resumes, if that is before this term. Once it has passed, it needs backdate."}
              end: {allOf: [{$ref: "#/components/schemas/Time"}], description: "Retires this stream alone."}
              history: {allOf: [{$ref: "#/components/schemas/Time"}], description: "An earlier time from which the stream also takes readings, as for an import. Needs backdate."}
              waiting: {allOf: [{$ref: "#/components/schemas/Time"}], description: "The producer holds readings from this time on, which lie before the start or between terms, up to the entry's term. That time becomes a tail, and takes no readings until `history` or `since` covers it. Any write token may say so."}
              given_up: {allOf: [{$ref: "#/components/schemas/Time"}], description: "The producer has nothing more to send from before this time. It can only move later, up to now."}
              summed:
                type: object
                additionalProperties: false
                description: Says that each reading is a sum of series. Questions that need their labels, or a counter, get 422.
                properties:
                  labels: {type: array, items: {type: string}, description: "The labels of those series, with * for unknown ones. A question may use one only if the machine has it too."}
                  mixed: {type: array, items: {type: string}, description: Those in which the parts of one sum have differed. No question may use them.}
                  complete: {type: boolean, description: "There have been no other labels. With none at all, the stream is no sum."}
              target: {$ref: "#/components/schemas/Target"}
    Correction:
      type: object
      description: One entry in a machine's list of all that has been said against its past.
      additionalProperties: false
      required: [kind, metric, from, to]
      properties:
        id: {type: string, description: "A void has one on all its machines, and its reversal has the same."}
        kind: {type: string, enum: [retracted, unfounded, given_up, doubted, reset, take_back, void, reversal, late, taken_in, lost_void]}
        of: {type: string, enum: [retracted, given_up, doubted, figures], description: The kind that a take-back cancels.}
        machine: {type: string, description: "In an answer, the first of those that it touches."}
        machines: {type: integer, description: "In an answer, how many it touches."}
        metric: {type: string, description: It is empty in a void of all.}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        made: {$ref: "#/components/schemas/Time"}
        reason: {type: string}
        by: {type: string, description: "The machine's stream that counts in place of the voided one: `replacement/` and 16 hexadecimal digits."}
        token: {type: string, description: "The name of the token with which it was made, if any. Answers leave it out."}
    NamedCorrections:
      type: array
      description: The standing voids and retractions that touch the answer, each once, the voids first. A last entry of the kind `late` stands for all late descriptions that touch it, with the id of the latest.
      maxItems: 100
      items: {$ref: "#/components/schemas/Correction"}
    CorrectionList:
      type: object
      required: [inventory, corrections]
      properties:
        inventory: {$ref: "#/components/schemas/Count"}
        corrections: {type: array, items: {$ref: "#/components/schemas/Correction"}}
    Target:
      type: object
      additionalProperties: false
      description: Says that the stream's readings are scrapes. Its name must begin with `target/`.
      properties:
        labels: {type: object, additionalProperties: {type: string}, description: They are fixed for all its series in a term.}
        profile:
          type: array
          description: The metrics that it may give. Where rules overlap, the narrowest limits count.
          items:
            type: object
            additionalProperties: false
            properties:
              metric: {type: string}
              pattern: {type: string, description: "In place of `metric`, a regular expression for whole names."}
              except: {type: string, description: A pattern for names that the rule leaves out.}
              min: {type: number}
              max: {type: number}
              total_max: {type: number, description: The most that a metric's samples add up to in one scrape.}
              max_series: {type: integer}
        aside: {type: boolean, description: No question counts it.}
        quota: {type: integer, description: The most samples in a scrape. It needs `backdate`.}
        left_out: {type: array, items: {type: string}, description: Metrics for which a stream of the machine answers.}
        broken: {type: object, additionalProperties: {type: array, items: {type: string}}, description: "By metric, the limits that a scrape has broken in this term."}
    Scrapes:
      type: array
      description: For a target, in place of `values`. Each scrape is a list of samples.
      items:
        type: array
        items:
          type: object
          additionalProperties: false
          required: [metric, value]
          properties:
            metric: {type: string}
            labels: {type: object, additionalProperties: {type: string}}
            value: {$ref: "#/components/schemas/Figure"}
    Wait:
      type: object
      additionalProperties: false
      required: [archive, site]
      properties:
        archive: {type: string, description: The id of the archive that they fed.}
        site: {type: string}
    Refused:
      type: object
      additionalProperties: false
      description: Readings whose declaration was refused at a limit. It counts towards no quota. A write token may name its own sites.
      required: [site]
      properties:
        site: {type: string}
        by: {type: string, description: The producer's name for itself. Its next entry replaces this one.}
        machine: {type: string, description: Set if the readings are all of one.}
        metrics:
          type: array
          description: Up to 16 names. One that ends in * stands for all that begin like it. An entry without any ends the producer's last, or with backdate and no by, all those of the site.
          items: {type: string}
        from: {type: integer, format: int64}
        to: {type: integer, format: int64, description: Left out while more are taken.}
    Write:
      type: object
      additionalProperties: false
      properties:
        archive: {type: string, description: "The id from `/v1/time`. Another archive refuses every fact as `outdated`."}
        first_sent: {type: integer, description: "For facts that are sent again, a time no later than they were first sent. Those that a reset has dropped since are refused as `dropped`."}
        no_quota: {type: boolean, description: "From an administrator, takes scrapes whatever the quotas of series."}
        runs:
          type: array
          items:
            type: object
            description: Consecutively numbered readings from `seq`, with either `times`, or `time` and `step`.
            additionalProperties: false
            required: [machine, metric, seq]
            properties:
              machine: {type: string}
              metric: {type: string}
              epoch: {$ref: "#/components/schemas/Time"}
              seq: {type: integer, format: int64, minimum: 1}
              time: {$ref: "#/components/schemas/Time"}
              step: {$ref: "#/components/schemas/Duration"}
              times: {type: array, items: {$ref: "#/components/schemas/Time"}}
              values: {type: array, minItems: 1, items: {type: number, format: double}}
              scrapes: {$ref: "#/components/schemas/Scrapes"}
              term: {type: integer, description: "The machine's latest term. With another, the fact is `outdated`."}
              hold: {$ref: "#/components/schemas/Duration"}
        marks:
          type: array
          items:
            type: object
            description: Before the slot boundary `through`, the epoch took exactly `seq` readings.
            additionalProperties: false
            required: [machine, metric, seq, through]
            properties:
              machine: {type: string}
              metric: {type: string}
              epoch: {$ref: "#/components/schemas/Time"}
              seq: {$ref: "#/components/schemas/Count"}
              through: {$ref: "#/components/schemas/Time"}
              term: {type: integer, description: "The machine's latest term. With another, the fact is `outdated`."}
              hold: {$ref: "#/components/schemas/Duration"}
    WriteResult:
      type: object
      required: [saved]
      properties:
        saved: {$ref: "#/components/schemas/Count"}
        refused:
          type: array
          items:
            type: object
            description: Names a run or a mark by its index in the request.
            required: [code, message]
            properties:
              run: {type: integer}
              mark: {type: integer}
              code: {type: string, enum: [unknown_source, invalid, conflict, future, expired, forbidden, outdated, dropped, quota, voided]}
              hold: {$ref: "#/components/schemas/Duration"}
              since: {$ref: "#/components/schemas/Time"}
              message: {type: string}
    Totals:
      type: object
      description: >
        `missing` is `in_gaps` plus `in_tail`, the most that can be absent; `at_least` are certainly
        absent. A partial answer has no totals.
      properties:
        stored: {$ref: "#/components/schemas/Count"}
        missing: {$ref: "#/components/schemas/Count"}
        at_least: {$ref: "#/components/schemas/Count"}
        in_gaps: {$ref: "#/components/schemas/Count"}
        in_tail: {$ref: "#/components/schemas/Count"}
    Head:
      allOf:
        - $ref: "#/components/schemas/Totals"
        - type: object
          required: [metric, from, to, inventory, complete]
          properties:
            metric: {type: string}
            from: {$ref: "#/components/schemas/Time"}
            to: {$ref: "#/components/schemas/Time"}
            inventory: {allOf: [{$ref: "#/components/schemas/Count"}], description: "The version of the inventory that the answer is about."}
            complete: {type: boolean, description: "No gap or tail touches the range, and the cluster's time has reached its end."}
    Answer:
      allOf:
        - $ref: "#/components/schemas/Head"
        - type: object
          required: [across, series, source_count, holes_listed]
          properties:
            step: {$ref: "#/components/schemas/Duration"}
            rest: {allOf: [{$ref: "#/components/schemas/Span"}], description: "The range to ask for next, if this is a page and not the last."}
            calendar: {type: string, description: "A calendar step, with `tz` and `edges` in place of `step`."}
            tz: {type: string}
            edges:
              type: array
              description: Bucket i runs from edge i to edge i+1.
              items: {$ref: "#/components/schemas/Time"}
            sites: {type: array, description: Those that the token is limited to., items: {type: string}}
            corrections: {$ref: "#/components/schemas/NamedCorrections"}
            then: {type: string, description: "An answer names its `then` or its `over`."}
            over: {type: string}
            across: {type: string}
            series: {type: array, items: {$ref: "#/components/schemas/Series"}}
            source_count: {$ref: "#/components/schemas/Count"}
            holes_listed: {type: boolean}
            good_enough: {type: boolean, description: "With `tolerance`: every cell is within it, and no group is unavailable."}
            waited: {$ref: "#/components/schemas/Waited"}
            warnings: {type: array, items: {type: string}, description: The labels or the metric of the question that no target or stored series has.}
            sources: {type: array, items: {$ref: "#/components/schemas/Report"}}
            unavailable:
              type: array
              items:
                type: object
                properties:
                  labels: {$ref: "#/components/schemas/Labels"}
    Series:
      type: object
      description: One group, with an entry in each array for each bucket. The true value lies from `lower` to `upper`.
      required: [labels, observed, lower, upper, stored, missing, in_tail]
      properties:
        labels: {$ref: "#/components/schemas/Labels"}
        unseen:
          type: boolean
          description: >-
            The series stands for each group that is not listed, and that a hole of some targets may hide. The labels that
            those targets leave open have the value `__unseen__`.
        observed: {allOf: [{$ref: "#/components/schemas/Figures"}], description: "The result on the stored readings alone."}
        lower: {$ref: "#/components/schemas/Figures"}
        upper: {$ref: "#/components/schemas/Figures"}
        stored: {$ref: "#/components/schemas/Counts"}
        missing: {allOf: [{$ref: "#/components/schemas/Counts"}], description: "The most readings that can be absent. 0 means complete."}
        in_tail: {$ref: "#/components/schemas/Counts"}
        coverage: {allOf: [{$ref: "#/components/schemas/Figures"}], description: "For a level, the share of the time that lies in no hole."}
        good_enough: {type: array, items: {type: boolean}, description: "With `tolerance`: the bounds are within it. The cell need not be complete."}
    Waited:
      type: object
      description: Why a question with `wait` has returned, and after how long.
      required: [reason, for]
      properties:
        reason:
          type: string
          enum: [complete, exact, good_enough, decided, given_up, timeout]
          description: >-
            The first that holds. `decided` is for a filter or top-k without a tolerance, whose choice no late reading can change.
            With `given_up`, no reading is expected any more that could change the answer.
        for: {$ref: "#/components/schemas/Duration"}
    Why:
      type: object
      required: [metric, from, to, inventory, causes]
      properties:
        metric: {type: string}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        inventory: {type: integer}
        unheard: {type: array, items: {type: string}, description: The nodes that could not say which sites they hear. Such a site may pass for one without a link.}
        causes:
          type: array
          description: "`no_limit` comes first, and then the greatest share."
          items:
            type: object
            required: [cause, share, machine_count, sites, machines, what, who, mend]
            properties:
              cause: {type: string, enum: [no_limit, token, link, silent, backlog, gap, lost, no_hold, not_due]}
              share: {type: number, description: "Its part of the width. If that is infinite, `no_limit` has 1, and the others divide the time in holes."}
              machine_count: {type: integer}
              sites: {type: array, items: {type: string}, description: The ten with the greatest shares.}
              machines: {type: array, items: {type: string}, description: The ten with the greatest shares.}
              what: {type: string, description: The cause in words.}
              who: {type: string, description: Who can act.}
              mend: {type: string, description: What they can do.}
    Sites:
      type: object
      required: [sites, since]
      properties:
        since: {$ref: "#/components/schemas/Time", description: When the longest-running node started. Nodes keep contacts in memory.}
        backup: {$ref: "#/components/schemas/Time", description: "When the last backup was finished, for a token that reads all sites."}
        unheard: {type: array, items: {type: string}, description: The nodes whose contacts are left out.}
        sites:
          type: array
          items:
            type: object
            required: [site, machines]
            properties:
              site: {type: string}
              machines: {type: integer, description: Those that are not retired.}
              heard: {$ref: "#/components/schemas/Time", description: When a write for the site last came.}
              refused: {$ref: "#/components/schemas/Time", description: When a request that named the site was last refused for its token.}
              refusal: {type: string}
              backlog: {$ref: "#/components/schemas/Duration", description: The age of the oldest unsent reading that an agent or relay has told in the last five minutes.}
              behind: {type: string, description: That producer.}
              versions: {type: array, items: {type: string}, description: Those of the agents and relays that were heard in the last hour.}
    Top:
      type: object
      required: [askers, slow]
      properties:
        unheard: {type: array, items: {type: string}, description: The nodes that the figures leave out.}
        askers:
          type: array
          description: Those with the most work come first.
          items:
            type: object
            properties:
              token: {type: string, description: Its name.}
              user: {type: string}
              work_seconds: {type: number, description: "How long cores have worked for it, on all nodes."}
              questions: {type: integer, description: Those that have ended.}
              slow: {type: integer}
              refused: {type: integer, description: Those that got 429.}
              failed: {type: integer, description: "Those that got another error, or whose client left."}
              seconds: {type: number, description: "How long they took together, without their waits for readings or for the client."}
              bytes: {type: integer, description: "Of the replies, before compression."}
              running: {type: integer, description: Its questions at this moment.}
              waiting: {type: integer, description: Those that wait for readings at this moment.}
        slow:
          type: array
          description: The latest 100, the newest first.
          items:
            type: object
            properties:
              time: {$ref: "#/components/schemas/Time"}
              took: {$ref: "#/components/schemas/Duration"}
              status: {type: integer}
              node: {type: string}
              token: {type: string}
              user: {type: string}
              address: {type: string}
              path: {type: string}
              parameters: {type: string}
    Evaluation:
      type: object
      required: [expr, times, exact, series]
      properties:
        sites: {$ref: "#/components/schemas/Names"}
        corrections: {$ref: "#/components/schemas/NamedCorrections"}
        expr: {type: string}
        times: {type: array, items: {type: integer, format: int64}, description: The instants that were answered.}
        age: {type: string, description: "In an answer about the present, how long ago its instant was."}
        exact: {type: boolean, description: "No missing reading can change any point, or which points there are, and the cluster's time has reached the last."}
        good_enough: {type: boolean, description: "With `tolerance`: it is certain which points there are, and each is within it."}
        waited: {$ref: "#/components/schemas/Waited"}
        warnings: {type: array, items: {type: string}}
        infos: {type: array, items: {type: string}}
        series:
          type: array
          items:
            type: object
            description: >-
              Each array has an entry for each of `times`. `value` is NaN unless the point is certain and exact.
              `estimate` is a guess, and no bound.
            required: [labels, value, lower, upper, presence, missing]
            properties:
              labels: {$ref: "#/components/schemas/Labels"}
              value: {$ref: "#/components/schemas/Figures"}
              lower: {$ref: "#/components/schemas/Figures"}
              upper: {$ref: "#/components/schemas/Figures"}
              presence: {type: array, items: {type: string, enum: [certain, possible, absent]}}
              missing: {$ref: "#/components/schemas/Counts"}
              estimate: {$ref: "#/components/schemas/Figures"}
              good_enough: {type: array, items: {type: boolean}, description: "With `tolerance`: the point is absent, or certain and within it."}
    Report:
      allOf:
        - $ref: "#/components/schemas/Totals"
        - type: object
          required: [machine, gap_count, tail_count]
          properties:
            machine: {type: string}
            term: {type: integer, description: "The machine's term, from 2 on. Each term's stream is a source of its own."}
            target: {type: string, description: "The name of a source that is a target. Its counts are of scrapes."}
            gap_count: {$ref: "#/components/schemas/Count"}
            tail_count: {$ref: "#/components/schemas/Count"}
            limits_broken: {type: boolean}
            hold_unknown: {type: boolean, description: "In an answer about a level: the stream has no hold, so its pauses count as tails."}
            gaps:
              type: array
              items:
                type: object
                description: Readings `first` to `last` were taken from `from` to `to`, and are not stored.
                required: [epoch, first, last, from, to]
                properties:
                  epoch: {$ref: "#/components/schemas/Time"}
                  first: {$ref: "#/components/schemas/Count"}
                  last: {$ref: "#/components/schemas/Count"}
                  from: {$ref: "#/components/schemas/Time"}
                  to: {$ref: "#/components/schemas/Time"}
            tails:
              type: array
              items:
                type: object
                description: Nothing is known from `from` to `to`, or for ever. The epoch had taken `seq` readings before.
                required: [from]
                properties:
                  from: {$ref: "#/components/schemas/Time"}
                  to: {$ref: "#/components/schemas/Time"}
                  epoch: {type: integer, format: int64, description: "A time, or -1 for retracted time."}
                  seq: {$ref: "#/components/schemas/Count"}
    Readings:
      allOf:
        - $ref: "#/components/schemas/Head"
        - type: object
          required: [sources]
          properties:
            sites: {type: array, description: Those that the token is limited to., items: {type: string}}
            corrections: {$ref: "#/components/schemas/NamedCorrections"}
            warnings: {type: array, items: {type: string}, description: "What no series has of the match. Only JSON has them."}
            sources:
              type: array
              items:
                allOf:
                  - $ref: "#/components/schemas/Report"
                  - type: object
                    required: [runs]
                    properties:
                      runs:
                        type: array
                        items:
                          type: object
                          required: [epoch, seq, times]
                          properties:
                            epoch: {$ref: "#/components/schemas/Time"}
                            seq: {$ref: "#/components/schemas/Count"}
                            times: {type: array, items: {$ref: "#/components/schemas/Time"}}
                            values: {type: array, items: {type: number, format: double}}
                            scrapes: {$ref: "#/components/schemas/Scrapes"}
    Availability:
      type: object
      required: [metric, from, to, inventory, complete, total, groups, silent_for, silent]
      properties:
        metric: {type: string}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        inventory: {$ref: "#/components/schemas/Count"}
        complete: {type: boolean}
        sites: {$ref: "#/components/schemas/Names"}
        corrections: {$ref: "#/components/schemas/NamedCorrections"}
        warnings: {type: array, items: {type: string}, description: The labels of the question that no machine and no matched target has.}
        total: {$ref: "#/components/schemas/Shares"}
        groups:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Shares"
              - $ref: "#/components/schemas/Narrowing"
              - type: object
                required: [labels, silent]
                properties:
                  labels: {$ref: "#/components/schemas/Labels"}
                  silent: {$ref: "#/components/schemas/Count"}
        silent_for: {$ref: "#/components/schemas/Duration"}
        silent:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Narrowing"
              - type: object
                required: [machine, site, labels, since]
                properties:
                  machine: {type: string}
                  target: {type: string}
                  site: {type: string}
                  labels: {$ref: "#/components/schemas/Labels"}
                  since: {$ref: "#/components/schemas/Time"}
    Shares:
      type: object
      description: >
        Two divisions of the sources' time in service: `reporting`, `off`, `lost` and `unknown` add up to 1,
        and so do `coverage`, `may_fill` and `given_up`.
      required: [sources, seconds, reporting, "off", lost, unknown, coverage, may_fill, given_up]
      properties:
        sources: {$ref: "#/components/schemas/Count"}
        seconds: {type: number}
        reporting: {$ref: "#/components/schemas/Figure"}
        "off": {$ref: "#/components/schemas/Figure"}
        lost: {$ref: "#/components/schemas/Figure"}
        unknown: {$ref: "#/components/schemas/Figure"}
        coverage: {$ref: "#/components/schemas/Figure"}
        may_fill: {$ref: "#/components/schemas/Figure"}
        given_up: {$ref: "#/components/schemas/Figure"}
    Narrowing:
      type: object
      description: The least by which retiring silent sources would move the bounds on their group's mean total.
      required: [lower_rises, upper_falls]
      properties:
        lower_rises: {$ref: "#/components/schemas/Figure"}
        upper_falls: {$ref: "#/components/schemas/Figure"}
    Cluster:
      type: object
      required: [nodes, shards]
      properties:
        retention: {type: string, description: "A duration, or forever."}
        warnings: {allOf: [{$ref: "#/components/schemas/Names"}], description: "What an operator should act on."}
        corrections: {type: boolean, description: The archive keeps lists of corrections. It does not until all its nodes are upgraded.}
        former_holds: {type: boolean, description: "The archive keeps former_hold and unaware. It does not until all its nodes are upgraded."}
        series: {type: string, description: "That of the archive's receipts. It changes with --trust-disk."}
        break: {type: integer, description: "The last time at which the nodes may have gone back to old disks, as when all were rebooted."}
        cell_label: {type: string, description: "The label that chooses a machine's cell, if there are cells."}
        cells:
          type: array
          items:
            type: object
            required: [id, nodes, shards, machines, regions, load]
            properties:
              id: {type: integer}
              nodes: {$ref: "#/components/schemas/Names"}
              shards: {type: integer}
              machines: {type: integer}
              regions: {$ref: "#/components/schemas/Names"}
              load: {type: integer, description: Percent of its running nodes' cores in use over ten recent seconds.}
        horizon: {allOf: [{$ref: "#/components/schemas/Time"}], description: "The beginning of the oldest kept day, if anything expires."}
        horizons: {type: object, additionalProperties: {$ref: "#/components/schemas/Time"}, description: "Those of the streams that expire sooner, by name."}
        retentions: {type: object, additionalProperties: {type: string}, description: "Those that are set for the streams of one name."}
        lineage:
          type: object
          description: Whose history the archive holds, and when its first machine was declared. A restore checks it.
          properties:
            id: {type: string}
            restored_from: {$ref: "#/components/schemas/Names"}
            first_declared: {$ref: "#/components/schemas/Time"}
            histories: {type: array, items: {$ref: "#/components/schemas/Coverage"}}
        waits:
          type: array
          description: Sites whose producers wait for a restore. Questions that they could change get 422.
          items: {$ref: "#/components/schemas/Wait"}
        refused:
          type: array
          description: What producers could not declare. Questions that it could change get 422.
          items: {$ref: "#/components/schemas/Refused"}
        unheard: {type: integer, description: "How many machines have `unheard`."}
        unconfirmed:
          type: array
          description: Restored time for which nobody has vouched. Questions about it get 422.
          items: {$ref: "#/components/schemas/Span"}
        forgotten:
          type: array
          description: Kept time whose machines had expired before a restored backup was made. Questions about it get 422.
          items: {$ref: "#/components/schemas/Span"}
        nodes:
          type: array
          items:
            type: object
            required: [name, state]
            properties:
              name: {type: string}
              state: {type: string, enum: [ready, unready, down, draining, leaving]}
              zone: {type: string}
              version: {type: string}
              reason: {type: string, description: What a node that is not ready waits for.}
              bytes: {$ref: "#/components/schemas/Count"}
              unconverted: {$ref: "#/components/schemas/Count"}
              free: {type: integer, format: int64, minimum: 0, description: The bytes that are left on its disk.}
              days_left: {type: integer, format: int64, minimum: 0, description: "How many whole days that lasts, if the disk is filling. The rate is known an hour after the node's start."}
        shards:
          type: array
          items:
            type: object
            required: [id, sites, replicas]
            properties:
              id: {type: integer}
              sites: {$ref: "#/components/schemas/Names"}
              replicas: {$ref: "#/components/schemas/Names"}
              short: {allOf: [{$ref: "#/components/schemas/Names"}], description: "The replicas that are absent or behind."}
              stopped: {type: boolean, description: "No two replicas serve and hear each other, so the shard's requests get 503."}
              move:
                type: object
                required: [from, to, progress]
                properties:
                  from: {type: string}
                  to: {type: string}
                  progress: {type: number, minimum: 0, maximum: 1}
    NodeState: {type: string, enum: [active, draining, leaving]}
    MemberState:
      type: object
      required: [name, state]
      additionalProperties: false
      properties:
        name: {type: string}
        state: {$ref: "#/components/schemas/NodeState"}
    Members:
      type: object
      required: [nodes]
      properties:
        nodes:
          type: array
          items:
            type: object
            required: [name, address, state, voter, replicas, moving]
            properties:
              name: {type: string}
              address: {type: string}
              zone: {type: string}
              state: {$ref: "#/components/schemas/NodeState"}
              voter: {type: boolean, description: It votes on changes to the inventory.}
              replicas: {type: integer}
              moving: {type: integer, description: Shards that it is taking in or has yet to let go of.}
    Token:
      type: object
      required: [name, role]
      additionalProperties: false
      properties:
        name: {type: string}
        role: {type: string, enum: [read, write, admin]}
        sites: {$ref: "#/components/schemas/Names"}
        created: {type: integer, format: int64, readOnly: true}
        expires: {$ref: "#/components/schemas/Time"}
        secret: {type: string, readOnly: true, description: Shown only when the token is made.}
        hash: {type: string, description: "The SHA-256 of the secret, in hexadecimal. A token that is made with one, as by a restore, keeps its secret."}
