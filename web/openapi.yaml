openapi: 3.0.3
info:
  title: Shardlight
  version: "1"
  license: {name: Apache-2.0}
  description: |
    The HTTP interface of any gateway. Later releases may add members to objects
    and kinds of record to streams: skip those that you do not know.

    Each read also takes its parameters as a POSTed form. Use that for long
    queries and for a tail's cursor, which grows with the number of shards.

    A read or an admin call gets 400 for a parameter or JSON member that is not
    listed for it, and for two values of a parameter that takes one. A request
    that saves lines gets 503 instead, since shippers discard lines on a 400.

    A stream (application/x-ndjson) is one JSON record a line, and its schema is
    that of one record. The summary follows the last line, and only an
    overview's counts come after it. A stream that ends without one has failed.

    Gateways also take logs at /v1/logs (OTLP), /_bulk (Elasticsearch) and
    /loki/api/v1/, which those projects specify. At /mcp they serve the reads
    as tools of the Model Context Protocol, whose tools/list describes them.
servers:
  - url: /
security:
  - token: []
  - signIn: []
  - {}

paths:
  /api/v1/ingest:
    post:
      operationId: ingest
      summary: Save lines
      description: 200 means that every line is saved. Any other outcome promises nothing, and the request may be sent again.
      parameters:
        - {name: Idempotency-Key, in: header, schema: {type: string}, description: "The same key and content, sent again to any gateway, is stored once."}
        - {name: Content-Encoding, in: header, schema: {type: string, enum: [gzip, zstd, deflate, snappy, identity]}}
        - {name: dataset, in: query, schema: {type: string}, description: "The dataset that takes the lines. One that is unknown, or that the token may not write, gets 503."}
        - {name: X-Scope-OrgID, in: header, schema: {type: string}, description: "Names the dataset, if the parameter does not. While there is only the default one, it becomes the field tenant."}
        - {name: Shardlight-Quota-Wait, in: header, schema: {type: string, enum: ["no"]}, description: "Lines for a dataset that is over its quota get 503 at once, with over_quota."}
        - {name: sent_at, in: query, schema: {type: string}, description: The time of lines that have none and no neighbour with one.}
        - {name: zone, in: query, schema: {type: string}, description: The zone of times that name none. The default is UTC.}
        - {name: stream, in: query, schema: {type: string}, description: "With sequence, keeps equal timestamps in the order sent across one sender's requests."}
        - {name: sequence, in: query, schema: {type: integer, format: int64, minimum: 0}, description: Rises with each request of a stream.}
      requestBody:
        required: true
        description: One JSON object a line, at most 64 MiB once decompressed. Keys other than time and message are fields.
        content:
          application/x-ndjson:
            schema: {type: string}
            example: '{"time":"2027-01-05T10:00:00Z","message":"payment failed for order 88-4123","level":"error"}'
      responses:
        "200":
          description: Every line is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/Accepted"}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: ingestInfo
      summary: Learn which cluster this gateway saves to
      responses:
        "200":
          description: The cluster and its limit.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestInfo"}}}
        default: {$ref: "#/components/responses/Refused"}

  /api/v1/search:
    get:
      operationId: search
      summary: Stream the lines that match a query
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/subquery_range"
        - {name: newest, in: query, schema: {type: integer, minimum: 1}, description: "Keep only this many, from the newest end. With neither newest nor oldest, every match is streamed."}
        - {name: oldest, in: query, schema: {type: integer, minimum: 1}, description: "Keep only this many, from the oldest end."}
        - {name: order, in: query, schema: {type: string, enum: [asc, desc], default: asc}, description: "By time, then by ID; or exactly the reverse."}
        - {name: cursor, in: query, schema: {type: string}, description: "The next of an earlier summary for the same search: the following page, or the rest of a stream that the deadline cut."}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/trace"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/cluster"
      responses: &stream
        "200": {$ref: "#/components/responses/Stream"}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Refused"}
    post: {operationId: searchByForm, summary: "The same, as a form", requestBody: &form {$ref: "#/components/requestBodies/Form"}, responses: *stream}

  /api/v1/count:
    get:
      operationId: count
      summary: Count the lines that match a query, exactly
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/subquery_range"
        - {name: step, in: query, schema: {type: string, example: 1m}, description: "Count each interval of this length apart, aligned to the Unix epoch."}
        - {name: by, in: query, schema: {type: string}, description: Count each value of this field apart.}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/trace"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/cluster"
      responses: &count
        "200":
          description: The counts, which are whole only if the summary says complete.
          content: {application/json: {schema: {$ref: "#/components/schemas/Count"}}}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Refused"}
    post: {operationId: countByForm, summary: "The same, as a form", requestBody: *form, responses: *count}

  /api/v1/stats:
    get:
      operationId: stats
      summary: Compute the table of a query's stats stage
      description: A query with no stats stage means count().
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/subquery_range"
        - {name: step, in: query, schema: {type: string, example: 1m}, description: "Give rows for each interval of this length, aligned to the Unix epoch."}
        - {name: zone, in: query, schema: {type: string, example: America/New_York}, description: "Align the steps to this place's days instead."}
        - {name: compare, in: query, schema: {type: string, example: 1d}, description: "Give each row a before, from the range that lies this much earlier."}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/trace"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/cluster"
      responses: &stats
        "200":
          description: The rows, which cover every line only if the summary says complete.
          content: {application/json: {schema: {$ref: "#/components/schemas/Statistics"}}}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Refused"}
    post: {operationId: statsByForm, summary: "The same, as a form", requestBody: *form, responses: *stats}

  /api/v1/patterns:
    get:
      operationId: patterns
      summary: Count the matching lines by the pattern of their messages
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/subquery_range"
        - {name: compare, in: query, schema: {type: string, example: 1h}, description: "Also count the range that lies this much earlier, and put the new and the surging first."}
        - {name: step, in: query, schema: {type: string, example: 1m}, description: "Give each pattern a trend of up to 200 intervals of this length, aligned to the Unix epoch."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}, description: The most patterns to list.}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/trace"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/cluster"
      responses: &patterns
        "200":
          description: The patterns, whose counts cover every line only if the summary says complete.
          content: {application/json: {schema: {$ref: "#/components/schemas/Patterns"}}}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Refused"}
    post: {operationId: patternsByForm, summary: "The same, as a form", requestBody: *form, responses: *patterns}

  /api/v1/probe:
    get:
      operationId: probe
      summary: Give the statistics of a query to Prometheus
      description: A query that would get a hint about its syntax is refused with 400.
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/subquery_range"
        - {name: step, in: query, schema: {type: string, example: 1m}, description: "Give series for each interval of this length, aligned to the Unix epoch."}
        - {name: zone, in: query, schema: {type: string, example: America/New_York}, description: "Align the steps to this place's days instead."}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/trace"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/cluster"
      responses: &probe
        "200":
          description: The gauge shardlight_query_value, with a series for each function of each row, and shardlight_query_hints, the number of hints that depend on the stored lines.
          content: {text/plain: {schema: {type: string}}}
        "503":
          description: The answer is partial or has too many series, or the gateway is busy or not ready. Only the last two have Retry-After.
          content: {text/plain: {schema: {type: string}}, application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Refused"}
    post: {operationId: probeByForm, summary: "The same, as a form", requestBody: *form, responses: *probe}

  /api/v1/overview:
    get:
      operationId: overview
      summary: Get a page of lines, with a histogram and fields of the same range, in one request
      description: |
        The lines start at the chosen end, and their summary follows them. Then come
        the histogram, the names, and each field's values, each with its own summary.
        Past its capacity, a cluster leaves the names and values empty, with the status busy.
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/subquery_range"
        - {name: newest, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 500}}
        - {name: oldest, in: query, schema: {type: integer, minimum: 1, maximum: 10000}}
        - {name: step, in: query, schema: {type: string, example: 30s}, description: "Add a histogram, of at most 1,000 steps of this length."}
        - {name: by, in: query, schema: {type: string}, description: "Split the histogram by this field's 20 commonest values."}
        - {name: names, in: query, schema: {type: integer, minimum: 0, maximum: 1000}, description: Add up to this many field names.}
        - {name: field, in: query, schema: {type: array, maxItems: 8, items: {type: string}}, description: "Add this field's commonest values."}
        - {name: values, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 50}, description: The most values of each field.}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/trace"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/cluster"
      responses: &overview
        "200": {$ref: "#/components/responses/Stream"}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Refused"}
    post: {operationId: overviewByForm, summary: "The same, as a form", requestBody: *form, responses: *overview}

  /api/v1/tail:
    get:
      operationId: tail
      summary: Follow matching lines as they arrive
      description: |
        A tail follows arrival, whatever the timestamps. Its stream is a series of
        rounds, each some lines and then a checkpoint, at least once a second. Hold
        a round's lines until its checkpoint comes, and reconnect, to any gateway,
        with the last cursor: each line then shows once, or a gap is announced.
      parameters:
        - $ref: "#/components/parameters/q"
        - {name: cursor, in: query, schema: {type: string}, description: "Resume after this checkpoint. Without one, the tail starts now."}
        - {name: rewind, in: query, schema: {type: string}, description: "In place of a cursor: start at least this long before the request came, and up to a few seconds more. A shard that cannot go back so far has a gap."}
        - {name: timeout, in: query, schema: {type: string, default: 1m}, description: "How long the stream lasts, at most 1h. The summary's next resumes it."}
        - $ref: "#/components/parameters/trace"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/cluster"
      responses: *stream
    post: {operationId: tailByForm, summary: "The same, as a form", requestBody: *form, responses: *stream}

  /api/v1/context:
    get:
      operationId: context
      summary: Stream the lines around one line
      description: In ascending order, the lines before, the line itself if it matches q, and the lines after.
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}, description: The line's ID.}
        - {name: time, in: query, required: true, schema: {type: string, format: date-time}, description: "The line's time, with every digit."}
        - {name: before, in: query, schema: {type: integer, minimum: 0, maximum: 5000, default: 20}}
        - {name: after, in: query, schema: {type: integer, minimum: 0, maximum: 5000, default: 20}}
        - {name: window, in: query, schema: {type: string, default: 1h}, description: How far to look on each side.}
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/trace"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/cluster"
      responses: *stream
    post: {operationId: contextByForm, summary: "The same, as a form", requestBody: *form, responses: *stream}

  /api/v1/fields:
    get:
      operationId: fields
      summary: List field names, or one field's commonest values
      parameters:
        - {name: field, in: query, schema: {type: string}, description: "List this field's values among the lines that match q. Without it, list names, whatever q is."}
        - {name: prefix, in: query, schema: {type: string}, description: "Keep names or values that start with this, in any letter case."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/subquery_range"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/trace"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/cluster"
      responses: &fields
        "200":
          description: Names or values.
          content: {application/json: {schema: {$ref: "#/components/schemas/Fields"}}}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Refused"}
    post: {operationId: fieldsByForm, summary: "The same, as a form", requestBody: *form, responses: *fields}

  /api/v1/parse:
    get:
      operationId: parse
      summary: Check a query without running it, and list what to highlight
      parameters:
        - $ref: "#/components/parameters/q"
        - {name: and, in: query, schema: {type: string}, description: A filter to add to the query.}
        - {name: group, in: query, schema: {type: string}, description: "The fields and values that the filters in q or and stand for, as a JSON object."}
        - {name: making, in: query, schema: {type: string}, description: A field's name.}
        - {name: row, in: query, schema: {type: string}, description: "A row of the query's statistics, as JSON."}
        - {name: column, in: query, schema: {type: string}, description: "With row: a function, whose condition the lines must meet too."}
      responses: &parse
        "200":
          description: The query is sound.
          content:
            application/json:
              schema:
                type: object
                required: [terms]
                properties:
                  terms: {type: array, items: {$ref: "#/components/schemas/Term"}}
                  query: {type: string, description: "With and: a query for the lines that match both. With row: one for that row's lines."}
                  exact: {type: string, description: "With row or group: a slower query for just the lines that are counted together. A filter also matches inside arrays, and other Unicode forms."}
                  strays: {type: string, description: "With exact: a query that finds a line wherever the two may differ."}
                  subqueries: {type: boolean, description: The query has a subquery.}
                  limited: {type: boolean, description: The query has a limit stage on lines.}
                  caveat: {type: string, description: "With row: how that query's lines may differ from the row's."}
                  exact_caveat: {type: string, description: "How the lines of exact may differ too, or that there is no such query. It does not apply if strays finds no line."}
                  count: {type: string, description: "With row: its column that has the number of those lines, if one does."}
                  kept: {type: array, items: {type: string}, description: The names in a last fields stage on lines.}
                  sorted_by: {type: array, items: {type: string}, description: The fields by which lines are sorted.}
                  stats: {type: boolean, description: The query has a stats stage.}
                  lines: {type: string, description: "With a stats stage: the query without it. With a sort or a limit on lines: the query without those."}
                  ordered: {type: boolean, description: "The query sorts or limits its lines, so only a search takes it."}
                  reshaped: {type: boolean, description: "The rows' groups are not the values of fields of those lines, as after bin, rename or a second stats."}
                  groups:
                    type: array
                    description: The fields of a stats stage's by, each with its label in a probe's series.
                    items: {type: object, required: [field, label], properties: {field: {type: string}, label: {type: string}}}
                  hints: {type: array, items: {$ref: "#/components/schemas/Hint"}, description: "The hints about the query's syntax. A probe refuses a query that has one."}
                  making: {type: string, description: "With making, if a stage may make that field: a query for every line, with the stages that make fields."}
        default: {$ref: "#/components/responses/Refused"}
    post: {operationId: parseByForm, summary: "The same, as a form", requestBody: *form, responses: *parse}

  /api/v1/cluster:
    get:
      operationId: cluster
      summary: Describe members, shards, and what is wrong
      responses:
        "200":
          description: The cluster as control sees it, or as this gateway does if control is down.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Refused"}

  /api/v1/searches:
    get:
      operationId: listSearches
      summary: List the saved searches of the caller's roles
      responses:
        "200":
          description: They come from this gateway's settings, so control may be down.
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedSearches"}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: saveSearch
      summary: Save a search, or replace or rename the one that has its version
      description: The reply is 409 if the name is taken, or no search has that version any more. A request is safe to repeat.
      requestBody: &savedSearch
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SavedSearch"}}}
      responses:
        "200":
          description: The search, with its new version.
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedSearch"}}}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/searches/delete:
    post:
      operationId: deleteSearch
      summary: Delete the saved search that has a role and a version
      requestBody: *savedSearch
      responses:
        "200":
          description: It is deleted.
          content: {application/json: {schema: {$ref: "#/components/schemas/AdminReply"}}}
        default: {$ref: "#/components/responses/Refused"}

  /api/v1/alerts:
    get:
      operationId: alerts
      summary: List the alert rules of the caller's roles, with their states
      responses:
        "200":
          description: The rules, by role and name.
          content: {application/json: {schema: {$ref: "#/components/schemas/Alerts"}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: saveAlert
      summary: Make or change a role's own alert rule
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [name, query]
              properties:
                name: {type: string}
                query: {type: string}
                over: {type: string, default: 5m}
                every: {type: string, description: "By default 1m, or half of over if that is less."}
                for: {type: string, default: 0s}
                cluster: {type: string, description: As in a search.}
                role: {type: string, description: "One of the caller's roles. It may be left out if the caller has only one."}
                labels: {type: string, description: A JSON object of strings.}
                annotations: {type: string, description: A JSON object of strings.}
                replace: {type: boolean, default: false, description: "Without it, a different rule of that name gets 409."}
                version: {type: string, description: "With replace: the rule's, as it was listed. If the rule has changed since, the request gets 409."}
      responses:
        "200":
          description: The rule is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/AdminReply"}}}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/alerts/remove:
    post:
      operationId: removeAlert
      summary: Remove a role's own alert rule, and resolve its alerts
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                version: {type: string, description: "Optionally the rule's, as it was listed. If the rule has changed since, the request gets 409."}
                role: {type: string, description: "One of the caller's roles. It may be left out if the caller has only one."}
      responses:
        "200":
          description: The rule is removed.
          content: {application/json: {schema: {$ref: "#/components/schemas/AdminReply"}}}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/alerts/preview:
    post:
      operationId: previewAlert
      summary: Say when a rule would have fired
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [query]
              properties:
                name: {type: string}
                query: {type: string}
                over: {type: string, default: 5m}
                every: {type: string, description: "By default 1m, or half of over if that is less."}
                for: {type: string, default: 0s}
                cluster: {type: string, description: As in a search.}
                role: {type: string, description: "One of the caller's roles. It may be left out if the caller has only one."}
                labels: {type: string, description: A JSON object of strings.}
                annotations: {type: string, description: A JSON object of strings.}
                from: {type: string, default: 1d, description: How far back to go.}
                timeout: {type: string, default: 30s, description: At most 1m. The preview goes as far back as it can in this time.}
      responses:
        "200":
          description: The alerts, latest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlertPreview"}}}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/me:
    get:
      operationId: me
      summary: Say who the caller is, and which datasets it reaches
      responses:
        "200":
          description: The caller, even if it has no role.
          content: {application/json: {schema: {$ref: "#/components/schemas/Me"}}}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/signin/offer:
    get:
      operationId: signInOffer
      summary: Say whether one can sign in at this gateway
      security: []
      responses:
        "200":
          description: The provider's host, if there is one.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInOffer"}}}
  /api/v1/signin:
    get:
      operationId: signIn
      summary: Start a sign-in, in a browser
      description: The provider sends the browser back to /api/v1/signin/callback. That sets the cookie and goes on to the page, or for a terminal goes on to http://127.0.0.1:PORT/?code=CODE.
      security: []
      parameters:
        - {name: port, in: query, schema: {type: integer, minimum: 1024, maximum: 65535}, description: "For a terminal, its port on loopback."}
        - {name: challenge, in: query, schema: {type: string}, description: "With port, the hash of a secret, as in PKCE's S256."}
      responses:
        "302": {description: On to the provider.}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/signin/token:
    post:
      operationId: signInToken
      summary: Exchange a terminal's code for its sign-in, within 5 minutes
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignInProof"}}}
      responses:
        "200":
          description: The sign-in, as a bearer token.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInToken"}}}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/signout:
    post:
      operationId: signOut
      summary: End the caller's sign-in
      description: A 503 also removes the cookie, but a copy of the sign-in may work until it expires.
      responses:
        "200":
          description: Every gateway refuses the sign-in.
          content: {application/json: {schema: {$ref: "#/components/schemas/AdminReply"}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Refused"}

  /api/v1/admin/tokens/revoked:
    get:
      operationId: revokedTokens
      summary: List the revoked tokens
      description: Needs a token with the admin scope.
      responses:
        "200":
          description: The IDs of the revoked tokens and senders' certificates.
          content: {application/json: {schema: {type: object, required: [ids], properties: {ids: {type: array, items: {type: string}}}}}}
  /api/v1/admin/delete:
    post:
      operationId: delete
      summary: Count the lines that match a query, or delete them for good
      description: Needs a token with the admin scope, and a complete answer from every shard. The reply to a large delete can take minutes. If it fails or is cut off, the same request finishes it.
      parameters:
        - {name: Shardlight-Parts, in: header, schema: {type: string}, description: "With any value, the gateway replies after each part of a large delete. Repeat the request while the reply has more."}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DeleteRequest"}}}
      responses:
        "200":
          description: The lines were counted. With confirm, no later answer has them.
          content: {application/json: {schema: {$ref: "#/components/schemas/DeleteReply"}}}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/admin/deletes:
    get:
      operationId: deletes
      summary: List the deletes, for an auditor
      description: Needs a token with the admin scope. The reply has no query, value or text of a line.
      responses:
        "200":
          description: Every delete, the oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/PastDeletes"}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/admin/settings:
    get:
      operationId: settings
      summary: Get the settings, as a file for apply
      description: Needs a token with the admin scope. The gateway answers from its own copy, so this works while control is down.
      responses:
        "200":
          description: The settings.
          content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/admin/apply:
    post:
      operationId: apply
      summary: Say what a settings file would change, or make all of its changes
      description: Needs a token with the admin scope. The request has settings, and may have confirm. A mistake in the file gets 400, with its line. After a 503 the changes may be in force, and the request is safe to repeat.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AdminRequest"}}}
      responses:
        "200":
          description: The file is valid. With confirm, most nodes have saved its changes.
          content: {application/json: {schema: {$ref: "#/components/schemas/ApplyReply"}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Refused"}
  /api/v1/admin/{operation}:
    post:
      operationId: admin
      summary: Change the cluster
      description: Needs a token with the admin scope. The shardlight program has a command for each operation. An operation gets 400 for a member of the request that only other operations use. The operation ticket changes nothing. Give its message to the next request, in the header Shardlight-Ticket, so that one that is held up on the way is not carried out later.
      parameters:
        - name: operation
          in: path
          required: true
          schema: {type: string, enum: [create, flush, recover, shards, nodes/drain, nodes/undrain, nodes/remove, gateways/remove, controls/remove, accept-loss, acknowledge, retention, rate, restore, restore/finish, tokens/revoke, sign-out, end-recovery, ticket]}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AdminRequest"}}}
      responses:
        "200":
          description: It is done.
          content: {application/json: {schema: {$ref: "#/components/schemas/AdminReply"}}}
        "503": {$ref: "#/components/responses/Later"}
        default: {$ref: "#/components/responses/Refused"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Needed when the cluster has credentials. A missing or revoked token gets 401; one without the role gets 403. A sign-in is also such a token.}
    signIn: {type: apiKey, in: cookie, name: __Host-shardlight, description: "A browser's sign-in, which counts if there is no token. Requests from other sites get 403."}

  parameters:
    q: {name: q, in: query, schema: {type: string, default: "*", example: "level:error 88-4123"}, description: The query.}
    from: {name: from, in: query, schema: {type: string, default: 30m}, description: "The range's start, which is part of it: RFC 3339, or a duration before now."}
    to: {name: to, in: query, schema: {type: string, default: now}, description: "The range's end, which is not part of it."}
    subquery_range: {name: subquery_range, in: query, schema: {type: string}, description: "FROM/TO, in RFC 3339: the range of the query's subqueries, if that is not its own. It cannot go with compare."}
    timeout: {name: timeout, in: query, schema: {type: string, default: 2s}, description: "The deadline, counted from the request's arrival; at most 1h."}
    dataset: {name: dataset, in: query, schema: {type: string}, description: "The datasets to read, with commas between, or one to each repeat of the parameter. The default is all that the caller may read, and naming another gets 403."}
    cluster: {name: cluster, in: query, schema: {type: string}, description: "The clusters to read, with commas between, or * for all that the caller may read. The default is this one. Naming another that the caller may not read gets 403."}
    trace: {name: trace, in: query, schema: {type: boolean, default: false}, description: Add each shard's attempts to the summary's stats.}

  requestBodies:
    Form:
      description: The parameters of the GET.
      content: {application/x-www-form-urlencoded: {schema: {type: object, additionalProperties: {type: string}}}}

  headers:
    RetryAfter: {required: true, schema: {type: integer}, description: Seconds to wait.}

  responses:
    Stream:
      description: Lines, then a summary that says whether they are all.
      content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Record"}}}
    Busy:
      description: The gateway has no room. The summary says busy, and there are no lines.
      headers: {Retry-After: {$ref: "#/components/headers/RetryAfter"}}
      content:
        application/x-ndjson: {schema: {$ref: "#/components/schemas/Trailer"}}
        application/json: {schema: {$ref: "#/components/schemas/Trailer"}}
    Later:
      description: Send it again after a pause.
      headers: {Retry-After: {$ref: "#/components/headers/RetryAfter"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Refused:
      description: A bad request (400), a token's fault (401, 403), a state that forbids it (409), too large a body (413), an unknown encoding (415), or a gateway that is not ready (503). Every 503 has Retry-After.
      headers: {Retry-After: {description: "Seconds to wait, with a 503.", schema: {type: integer}}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Record:
      oneOf:
        - $ref: "#/components/schemas/Line"
        - $ref: "#/components/schemas/Trailer"
    Line:
      type: object
      required: [id, shard, dataset, time, message, fields]
      properties:
        id: {type: string, description: "Unique and unchanging. IDs compare bytewise in the order that breaks ties."}
        shard: {type: integer}
        dataset: {type: string}
        cluster: {type: string, description: Present in an answer that spans other clusters.}
        time: {type: string, format: date-time}
        message: {type: string}
        fields: {type: object, additionalProperties: {type: string}}
        quoted: {type: object, additionalProperties: {type: string}, description: "For each field whose value is not UTF-8, that value as a query spells it. Such a message is under the name message."}
        quoted_names: {type: object, additionalProperties: {type: string}, description: "For each field whose name is not UTF-8, that name as a query spells it, under the key that it has in fields."}
    Trailer:
      type: object
      description: A record that is not a line.
      oneOf: [{required: [summary]}, {required: [checkpoint]}, {required: [histogram]}, {required: [fields]}]
      properties:
        summary: {$ref: "#/components/schemas/Summary"}
        checkpoint: {$ref: "#/components/schemas/Checkpoint"}
        histogram: {$ref: "#/components/schemas/Count"}
        fields: {$ref: "#/components/schemas/Fields"}
    Summary:
      type: object
      description: Each shard is in exactly one of answered and missing.
      required: [status, lines, answered, missing, stats]
      properties:
        status: {type: string, enum: [complete, partial, busy]}
        lines: {type: integer, format: int64}
        answered: {type: array, items: {type: integer}, description: The shards that gave all that they owe.}
        missing: {type: array, items: {$ref: "#/components/schemas/Missing"}}
        clusters: {type: array, items: {$ref: "#/components/schemas/ClusterVerdict"}, description: "Present in an answer that spans other clusters. answered is then this cluster's, and missing is that of them all."}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        datasets: {type: array, items: {type: string}, description: Those that were searched.}
        next: {type: string, description: The cursor of what follows; absent when nothing can.}
        more: {type: boolean, description: "Lines follow those of a query with sort or limit, which has no cursor."}
        hints: {type: array, items: {$ref: "#/components/schemas/Hint"}}
        stats: {$ref: "#/components/schemas/Stats"}
    Hint:
      type: object
      description: Says that the question may not be the one that was meant. It never changes the status.
      required: [message]
      properties:
        message: {type: string}
        query: {type: string, description: The query that was probably intended.}
    ClusterVerdict:
      type: object
      required: [name, status, answered, missing]
      properties:
        name: {type: string}
        status: {type: string, enum: [complete, partial, busy]}
        answered: {type: array, items: {type: integer}}
        missing: {type: array, items: {$ref: "#/components/schemas/Missing"}}
    RemoteStatus:
      type: object
      description: What this gateway knows of another cluster that it may search.
      required: [name, reachable]
      properties:
        name: {type: string}
        reachable: {type: boolean}
        error: {type: string, description: Why it cannot be searched.}
        shards: {type: integer}
        round_trip_ms: {type: number}
        gateways: {type: array, items: {$ref: "#/components/schemas/RemoteGateway"}, description: Listed for an administrator.}
    RemoteGateway:
      type: object
      required: [url]
      properties:
        url: {type: string}
        error: {type: string, description: Absent if it answers.}
    Missing:
      type: object
      required: [shard, reason]
      properties:
        cluster: {type: string, description: Present if the shard is a remote cluster's.}
        shard: {type: integer}
        reason: {type: string}
        doubt: {type: boolean, description: "The shard gave all that it holds, but may lack lines: after a loss, until an operator acknowledges it, or while a restore is unfinished."}
    Gap:
      type: object
      required: [shard, reason]
      properties:
        cluster: {type: string, description: Present if the shard is a remote cluster's.}
        shard: {type: integer}
        reason: {type: string}
    Stats:
      type: object
      required: [elapsed_ms, shard_requests, hedges, failovers, bytes_from_shards, lines_from_shards]
      properties:
        elapsed_ms: {type: number}
        shard_requests: {type: integer, description: Hedges and failovers included.}
        hedges: {type: integer}
        failovers: {type: integer}
        bytes_from_shards: {type: integer, format: int64}
        lines_from_shards: {type: integer, format: int64}
        shared_with: {type: integer, description: "How many other requests got this same answer. The figures are then those of the first."}
        hedged: {type: array, items: {type: integer}, description: The shards that were raced against another replica.}
        slow: {type: array, items: {type: integer}, description: The shards that took far longer than the others.}
        path: {$ref: "#/components/schemas/Path"}
        shards: {type: array, items: {$ref: "#/components/schemas/ShardTrace"}, description: Present with trace=true.}
    Path:
      type: object
      description: The chain of steps that the answer waited for, up to this summary. Present with trace=true, except in a tail or a refusal.
      required: [parts, rounds, node_cpu_ms]
      properties:
        parts: {type: array, items: {$ref: "#/components/schemas/PathPart"}, description: They add up to elapsed_ms. Those that took no time are left out.}
        rounds: {type: array, items: {$ref: "#/components/schemas/PathRound"}, description: The first 16 on the path. All but the first make up later_rounds.}
        node_cpu_ms: {type: number, description: "The processor time of all the shards' answers, on the path or not."}
        asked_again: {type: object, additionalProperties: {type: integer}, description: "The later rounds of all shards, on the path or not, by their reason."}
        spread: {$ref: "#/components/schemas/Spread"}
    Spread:
      type: object
      description: When the shards' first answers came, counted from the request's arrival. Absent if no shard answered.
      required: [half_ms, most_ms, last_ms, parts, cpu_ms, last]
      properties:
        half_ms: {type: number, description: Half of the shards had answered.}
        most_ms: {type: number, description: Nine tenths of the shards had answered.}
        last_ms: {type: number, description: The last answer came.}
        parts: {type: array, items: {$ref: "#/components/schemas/PathPart"}, description: The mean of the first nine tenths of the rounds.}
        cpu_ms: {type: number, description: The mean processor time of those rounds.}
        last: {$ref: "#/components/schemas/PathRound"}
    PathPart:
      type: object
      required: [name, ms]
      properties:
        name:
          type: string
          enum: [request, admission, hedge, sending, network, relay_in, relay_network, barrier, queue, work, relay_held, wakeup, later_rounds, unanswered, merging, writing]
        ms: {type: number}
    PathRound:
      type: object
      required: [shard, node, ms, parts, cpu_ms]
      properties:
        shard: {type: integer}
        node: {type: string}
        relay: {type: string, description: Absent if the node was asked directly.}
        reason: {type: string, enum: [lines, bytes, paused, values, diverted, put_off, hints, samples, next_step], description: Why a later round was needed.}
        ms: {type: number}
        parts: {type: array, items: {$ref: "#/components/schemas/PathPart"}, description: They add up to ms.}
        cpu_ms: {type: number, description: The processor time of its work.}
    ShardTrace:
      type: object
      description: Times count from the request's arrival.
      required: [shard, elapsed_ms, lines, attempts]
      properties:
        shard: {type: integer}
        elapsed_ms: {type: number}
        lines: {type: integer, format: int64}
        attempts: {type: array, items: {$ref: "#/components/schemas/Attempt"}}
    Attempt:
      type: object
      required: [node, start_ms, end_ms, outcome]
      properties:
        node: {type: string}
        start_ms: {type: number}
        end_ms: {type: number}
        hedge: {type: boolean, description: An earlier attempt was still running when this one began.}
        outcome: {type: string, enum: [answered, cancelled, failed]}
        reason: {type: string}
    Checkpoint:
      type: object
      properties:
        cursor: {type: string, description: Absent if unchanged since this stream's last checkpoint.}
        missing: {type: array, items: {$ref: "#/components/schemas/Missing"}, description: "Shards that cannot be followed now. Their lines come later, or a gap does."}
        gaps: {type: array, items: {$ref: "#/components/schemas/Gap"}, description: Shards of which this round skipped lines for good. A search finds those that are still stored.}
        behind: {type: boolean, description: "Some shard has more lines waiting, so the next rounds may bring lines older than this round's."}
    Count:
      type: object
      required: [total, buckets, summary]
      properties:
        total: {type: integer, format: int64}
        buckets: {type: array, items: {$ref: "#/components/schemas/Bucket"}, description: "By time, then by falling count. Empty ones are left out."}
        truncated: {type: boolean, description: "The by field had too many values, so these are the largest. The total still counts every line."}
        unlisted_at_most: {type: integer, format: int64, description: "With truncated: no value left out has more lines than this."}
        summary: {$ref: "#/components/schemas/Summary"}
    Bucket:
      type: object
      required: [count]
      properties:
        time: {type: string, format: date-time, description: The start of the step.}
        value: {type: string, description: Absent for the lines that lack the by field.}
        quoted: {type: string, description: "The value as a query spells it, if it is not UTF-8."}
        count: {type: integer, format: int64}
    Statistics:
      type: object
      required: [rows, summary]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}, description: "By time, then by falling first function, unless the query sorts them."}
        by: {type: array, items: {type: string}, description: "The fields that the rows go by, in order."}
        functions: {type: array, items: {type: string}, description: "The names of the rows' values, in order: functions, and what math makes."}
        seconds: {type: array, items: {type: string}, description: "The functions whose results are seconds, since they are of durations."}
        error: {type: object, additionalProperties: {type: number}, description: The relative error of each function that is not exact.}
        truncated: {type: boolean, description: "There were too many groups, so rows are left out. Those that are given cover all their lines."}
        summary: {$ref: "#/components/schemas/Summary"}
    Row:
      type: object
      required: [by, values]
      properties:
        end: {type: string, format: date-time, description: "With step and zone: where the step or the range ends."}
        time: {type: string, format: date-time, description: The start of the step.}
        by: {type: object, additionalProperties: {type: string}, description: "A field that the row's lines lack is left out."}
        quoted: {type: object, additionalProperties: {type: string}, description: "Each value that is not UTF-8, as a query spells it."}
        values: {$ref: "#/components/schemas/Results"}
        more: {type: array, items: {type: string}, description: The lists in values that were cut at 100.}
        before: {$ref: "#/components/schemas/Results"}
        more_before: {type: array, items: {type: string}, description: The lists in before that were cut.}
    Results:
      type: object
      description: >-
        Each function's result: a number, the text of first or last, an RFC 3339 time, or the list of values. It is null if there is none, as for
        the mean of no numbers. A result beyond the range of a 64-bit float is null too, and makes the answer partial.
      additionalProperties: {nullable: true, oneOf: [{type: number}, {type: string}, {type: array, items: {type: string}}]}
    Patterns:
      type: object
      required: [patterns, total, summary]
      properties:
        patterns: {type: array, items: {$ref: "#/components/schemas/Pattern"}, description: "By falling count. With compare, the new and the surging come first."}
        total: {type: integer, format: int64, description: "The range's matching lines. Each is in one pattern, or among the unlisted."}
        truncated: {type: boolean, description: There are more patterns. Those that are given cover all their lines.}
        unlisted: {type: integer, format: int64, description: "With truncated: the lines of the patterns that are left out."}
        trend_from: {type: string, format: date-time, description: "With step: when the first step of each trend starts."}
        summary: {$ref: "#/components/schemas/Summary"}
    Pattern:
      type: object
      required: [pattern, count, query, filter]
      properties:
        pattern: {type: string, example: "payment failed for order <_>: <_>"}
        count: {type: integer, format: int64}
        before: {type: integer, format: int64, description: "With compare: the pattern's lines in the earlier range."}
        change: {type: string, enum: [new, surging], description: "With compare, if the pattern had no line before, or has at least twice as many by more than chance explains."}
        query: {type: string, description: "Finds exactly these lines, in the same range. It is q, narrowed by filter."}
        filter: {type: string, description: "The terms for the pattern alone, to add to any query."}
        trend: {type: array, items: {type: integer, format: int64}, description: "With step: the lines of each step."}
        sample: {$ref: "#/components/schemas/Line"}
        sample_cut: {type: boolean, description: "The sample lacks the end of a long message, or some long fields."}
    Fields:
      type: object
      required: [summary]
      properties:
        field: {type: string, description: "In an overview, the field whose values these are."}
        names: {type: array, items: {type: string}, description: "Every field of the range's lines, and perhaps some of the lines stored beside them."}
        values: {type: array, items: {$ref: "#/components/schemas/Value"}, description: Commonest first.}
        total: {type: integer, format: int64, description: How many matching lines have a value with the prefix.}
        truncated: {type: boolean}
        unlisted_at_most: {type: integer, format: int64, description: "With truncated values: no value left out has more lines than this."}
        summary: {$ref: "#/components/schemas/Summary"}
    Value:
      type: object
      required: [value, count]
      properties:
        value: {type: string}
        quoted: {type: string, description: "The value as a query spells it, if it is not UTF-8."}
        count: {type: integer, format: int64}
    Term:
      type: object
      required: [pattern]
      properties:
        field: {type: string, description: Absent for the message and every field.}
        pattern: {type: string, description: An RE2 expression.}
        expression: {type: boolean, description: "The user wrote it as an expression. Otherwise it is quoted text."}
        ignore_case: {type: boolean}
        word_start: {type: boolean, description: The match must not begin inside a word.}
        word_end: {type: boolean, description: The match must not end inside a word.}
    Accepted:
      type: object
      required: [accepted]
      properties:
        accepted: {type: integer}
        dropped: {type: integer, description: "The other lines, which a rule dropped or left out of its sample."}
    IngestInfo:
      type: object
      required: [cluster, max_request_bytes]
      properties:
        cluster: {type: string}
        max_request_bytes: {type: integer}
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
        position: {type: integer, description: "For a mistake in the query, its offset in UTF-8 bytes."}
        over_quota: {$ref: "#/components/schemas/OverQuota"}
    OverQuota:
      type: object
      description: A quota holds back some of a request's lines. The others may have been saved, and a retry stores them once.
      required: [dataset]
      properties:
        dataset: {type: string}
        files: {type: object, additionalProperties: {type: number}, description: "The share of the request that waits, by the lines' field log_file. Absent if the request was not read."}
    Restore:
      type: object
      description: What `shardlight restore` tells restore and restore/finish.
      required: [source, backups]
      properties:
        into: {type: string, description: "The dataset that takes every line. Without it, the target is the whole cluster."}
        source: {type: string, description: "A hash of the backups' clusters and deletes."}
        backups: {type: array, items: {type: string}, description: "A hash of each manifest."}
        datasets: {type: array, items: {type: string}, description: "Those with lines in the backups, but for the default one."}
        settings: {type: string, format: byte, description: "Their sign-outs, alert rules and saved searches, as in a manifest."}
        retries: {type: string, format: byte, description: "What the IDs of their lines follow from, as in a manifest."}
        cluster_version: {type: integer, description: "That of the cluster which took the newest backup."}
        dates:
          type: object
          description: How their batches are dated, in Unix nanoseconds.
          properties:
            arrived: {type: integer, description: The latest arrival.}
            ahead: {type: array, items: {type: array, items: {type: integer}}, description: "Spans, as first and last, that cover the earliest time of each batch that is dated after its arrival."}
        last_delete: {type: string, description: "The ID of the last delete that the cluster is to take over from them."}
        latest: {type: integer, description: "The latest timestamp of their lines, in Unix nanoseconds."}
    Me:
      type: object
      required: [roles, read, write, signed_in]
      properties:
        name: {type: string, description: Absent on a cluster with no credentials.}
        roles: {type: array, items: {type: string}}
        read: {type: array, items: {type: string}, description: The datasets that it may read.}
        write: {type: array, items: {type: string}}
        signed_in: {type: boolean, description: False for a token.}
        groups: {type: array, items: {type: string}}
        expires: {type: string, format: date-time}
    SignInOffer:
      type: object
      properties: {provider: {type: string}, page: {type: string, description: "Where every sign-in ends, if the gateway has --oidc-redirect-url."}}
    SignInProof:
      type: object
      required: [code, verifier]
      properties: {code: {type: string}, verifier: {type: string, description: The secret whose hash was the challenge.}}
    SignInToken:
      type: object
      required: [token]
      properties: {token: {type: string}}
    SavedSearch:
      type: object
      required: [name]
      properties:
        role: {type: string, description: "The role that shares it. An admin, or a caller with one role that reads, may leave it out."}
        cluster: {type: string, description: "As in a search, such as eu,us."}
        name: {type: string, description: One line of up to 100 bytes.}
        query: {type: string}
        from: {type: string, description: "As in a search. A duration counts back from when it is opened."}
        to: {type: string}
        datasets: {type: array, items: {type: string}, description: "The role must be able to read them. Absent for all that the reader may read."}
        step: {type: string}
        compare: {type: string}
        zone: {type: string}
        show: {type: string, enum: [patterns, changes], description: What the web page opens in place of the lines.}
        first: {type: string, enum: [oldest], description: The end at which the web page starts.}
        sort: {type: string, description: "The column by which the web page sorts a table, after + or -."}
        columns: {type: string, description: "The fields that the web page shows as columns, as a JSON array."}
        auto_step: {type: boolean, description: "The web page fits the step to the range, and passes over step."}
        version: {type: string, description: "New after each change. A request gives that of the search which it changes, and none for a new one."}
        saved_by: {type: string, description: Who made the last change.}
        saved_at: {type: string, format: date-time}
    SavedSearches:
      type: object
      required: [searches, roles]
      properties:
        searches: {type: array, items: {$ref: "#/components/schemas/SavedSearch"}}
        roles: {type: array, items: {type: string}, description: Those with which the caller can share a search.}
        warning: {type: string, description: Why the list may be out of date.}
    AdminRequest:
      type: object
      properties:
        search: {$ref: "#/components/schemas/SavedSearch"}
        names: {type: array, items: {type: string}, description: "The members to drain, undrain or remove. For sign-out, one engineer."}
        id: {type: string, description: "The token to revoke, or the one sign-in to end."}
        shards: {type: integer, description: "The shard count, for create. The default is one for each node. For shards, the new count."}
        restore: {$ref: "#/components/schemas/Restore"}
        revoked: {type: array, items: {type: string}, description: "For restore, the IDs of the backup's revoked tokens."}
        retention: {type: string, description: "A duration such as 14d, or off."}
        rate: {type: string, description: "For rate, with one token's name in names: bytes a second such as 5MB/s, or off. With neither, the reply lists the rates."}
        settings: {type: string, description: "For apply, the text of a settings file."}
        tokens:
          type: array
          description: For apply, the tokens to name if they would stop seeing lines. The gateway adds those that it has been shown.
          items:
            type: object
            required: [id, name, roles]
            properties: {id: {type: string}, name: {type: string}, roles: {type: array, items: {type: string}, description: With the token's scope.}}
        archive: {type: string, description: "For recover, the URL of the archive."}
        confirm: {type: boolean, description: "Needed for accept-loss, acknowledge, recover, shards and end-recovery, and for a new or shorter retention. Without it the reply is 409, and says what would happen. Without it, apply only says what would change."}
    Settings:
      type: object
      required: [file]
      properties:
        file: {type: string, description: The settings as YAML.}
        warning: {type: string, description: "Why later settings may exist, if they may."}
    ApplyReply:
      type: object
      required: [changes, applied]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/SettingChange"}}
        deletes: {type: array, items: {type: string}, description: "Which lines the changes delete, in words."}
        hides: {type: array, items: {type: string}, description: "Which tokens, groups, roles and alerts stop seeing which lines, in words."}
        notes: {type: array, items: {type: string}, description: "What becomes of the alert rules that were made in the page, in words."}
        warning: {type: string, description: "In a preview, why the changes may delete more, if they may. Otherwise, that the archive lacks them."}
        applied: {type: boolean, description: "False if the request had no confirm, and so changed nothing."}
    Alerts:
      type: object
      required: [rules, roles, reads]
      properties:
        rules: {type: array, items: {$ref: "#/components/schemas/AlertRule"}}
        roles: {type: array, items: {type: string}, description: Those for which the caller may make rules.}
        reads: {type: object, additionalProperties: {type: array, items: {type: string}}, description: The datasets that the rules of each of those roles read.}
        warnings: {type: array, items: {type: string}}
    AlertRule:
      type: object
      required: [name, query, over, every, for, role, version, in_file, state, alerts]
      properties:
        name: {type: string}
        query: {type: string}
        over: {type: string}
        every: {type: string}
        for: {type: string}
        cluster: {type: string}
        role: {type: string}
        labels: {type: object, additionalProperties: {type: string}}
        annotations: {type: object, additionalProperties: {type: string}}
        version: {type: string, description: It changes with the rule.}
        in_file: {type: boolean, description: "The rule is in the settings file, and can be changed only there."}
        state: {type: string, enum: [new, inactive, pending, firing, failing]}
        alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}
        evaluated: {type: string, format: date-time, description: The end of the last range that had a complete answer.}
        gateway: {type: string, description: Where the rule runs.}
        error: {type: string, description: Why the last run failed.}
        notify_error: {type: string, description: Why a notice is still to be delivered.}
        hints: {type: array, items: {$ref: "#/components/schemas/Hint"}}
    Alert:
      type: object
      required: [state, labels, since, link]
      properties:
        state: {type: string, enum: [pending, firing, resolved]}
        labels: {type: object, additionalProperties: {type: string}, description: "The rule's name and role, and the row's group."}
        values: {type: object, additionalProperties: {type: string}, description: "The row's other columns, when it was last seen."}
        since: {type: string, format: date-time, description: When the row appeared.}
        fired: {type: string, format: date-time}
        resolved: {type: string, format: date-time}
        link: {type: string, description: "The row's lines, relative to the web page."}
    AlertPreview:
      type: object
      required: [alerts, from, to, step]
      properties:
        alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        step: {type: string, description: The time between the runs.}
        warnings: {type: array, items: {type: string}, description: How the preview falls short of what was asked.}
        hints: {type: array, items: {$ref: "#/components/schemas/Hint"}}
    SettingChange:
      type: object
      required: [setting]
      properties:
        setting: {type: string, example: datasets.default}
        before: {type: string, description: One line of YAML; absent for a new setting.}
        after: {type: string, description: One line of YAML; absent for a setting that is removed.}
    PastDeletes:
      type: object
      required: [deletes]
      properties:
        deletes: {type: array, items: {$ref: "#/components/schemas/PastDelete"}}
    PastDelete:
      type: object
      required: [id, at, lines, kind, erased]
      properties:
        id: {type: string, description: It is also in the delete's entry in the audit.}
        at: {type: string, format: date-time}
        who: {type: string, description: "As in the audit. Absent without credentials, and for a delete from before release 0.5.0."}
        lines: {type: integer, format: int64, description: How many lines it found.}
        kind: {type: string, enum: [query, values, unknown], description: What it was given. That of a lost record is unknown.}
        values: {type: integer, description: How many different values it was given.}
        part: {type: boolean, description: "These are only some of the lines of a large delete. If that has finished, a later entry ends it."}
        erased: {type: boolean, description: "Every node has reported its disk, and the archive, to be free of the lines."}
        lost: {type: boolean, description: An operator has given up on the record.}
    DeleteRequest:
      type: object
      description: It has a query, or else a field and its values. It may take 32 MiB.
      properties:
        query: {type: string, description: "As q is for a search, but it also matches field names. The cluster keeps it, encrypted, and the audit does not."}
        field: {type: string, description: "The lines match whose field is exactly one of the values, or is an array that has one."}
        values: {type: array, maxItems: 100000, items: {type: string}, description: "Each has up to 1,024 bytes. Blank ones are skipped. The cluster keeps their hashes, encrypted."}
        from: {type: string, minLength: 1, description: "As for a search. With neither from nor to, the delete covers every timestamp."}
        to: {type: string, minLength: 1, description: "As for a search. It needs from, and is then now by default."}
        timeout: {type: string, default: 30s, description: "The deadline for counting the lines, and again for listing them."}
        dataset: {type: string, minLength: 1, description: "Confines the delete to some datasets, with commas between. The default is all."}
        confirm: {type: boolean, description: Delete the lines. Without it they are only counted.}
        forget_query: {type: boolean, description: "Keep no copy of the query. The delete then misses lines that are only in a backup, or on a disk that is away."}
    DeleteReply:
      type: object
      required: [lines, from, to, deleted]
      properties:
        lines: {type: integer, format: int64, description: How many lines match.}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        outside: {type: integer, format: int64, description: "How many more lines match at other times, and so stay. Absent if the request had no range, or if a hint says that they could not be counted."}
        datasets: {type: array, items: {type: string}, description: Those that were searched.}
        deleted: {type: boolean, description: "The request was confirmed, and the delete is finished."}
        more: {type: boolean, description: "Only with Shardlight-Parts. So many lines have been deleted. Send the request again for the rest."}
        left: {type: integer, format: int64, description: "With more, about how many lines remain."}
        sample: {type: array, items: {$ref: "#/components/schemas/Line"}, description: "The newest few lines, unless they were deleted."}
        obstacle: {type: string, description: "Why these lines cannot be deleted now, if they cannot."}
        hints: {type: array, items: {$ref: "#/components/schemas/Hint"}}
    ArchiveStatus:
      type: object
      description: Only an administrator is told.
      required: [url, lines, bytes, lag_seconds, cold]
      properties:
        url: {type: string}
        lines: {type: integer}
        bytes: {type: integer}
        lag_seconds: {type: integer, description: The age of the oldest saved line that is not there yet.}
        cold: {type: boolean, description: "Some lines have left the nodes, and are only there."}
        cold_lines_unknown: {type: boolean, description: "Some shard's cold lines cannot be counted now, so every count of lines here leaves them out."}
    Deletions:
      type: object
      required: [count, lines, latest, erased, erasing]
      properties:
        count: {type: integer, description: How many deletes the cluster has had.}
        lines: {type: integer, format: int64, description: How many lines they took.}
        latest: {type: string, format: date-time}
        erased: {type: boolean, description: The lines have left every node's disk.}
        erasing: {type: array, items: {type: string}, description: The nodes that may still hold some.}
    AdminReply:
      type: object
      required: [message]
      properties:
        message: {type: string}
        left_out: {type: array, items: {type: string}, description: "For restore, which of the backups' settings the cluster cannot take."}
    Cluster:
      type: object
      required: [id, version, healthy, controller, problems, controls, gateways, nodes, shards]
      properties:
        id: {type: string}
        name: {type: string, description: "The cluster's name in its settings, if it has one."}
        remotes: {type: array, items: {$ref: "#/components/schemas/RemoteStatus"}, description: The other clusters that the caller may read.}
        version: {type: integer, format: int64, description: Of the shard map.}
        cluster_version: {type: integer, description: "Says which formats the members may use. It rises once all of them support a higher one, and never falls."}
        healthy: {type: boolean, description: Every shard is.}
        growing: {type: boolean, description: "Shards are being added, and the new ones take no lines yet."}
        one_machine: {type: boolean, description: It was started by shardlight up.}
        controller: {type: string, description: The elected control member; empty when control cannot be reached.}
        retention: {type: string, description: How long lines are kept; absent for ever.}
        deletions: {$ref: "#/components/schemas/Deletions"}
        archive: {$ref: "#/components/schemas/ArchiveStatus"}
        horizon: {type: string, format: date-time, description: Lines that arrived before this may have been deleted.}
        datasets: {type: array, items: {$ref: "#/components/schemas/DatasetStatus"}, description: Those that the caller may read.}
        problems: {type: array, items: {$ref: "#/components/schemas/Problem"}}
        controls: {type: array, items: {$ref: "#/components/schemas/ControlStatus"}}
        gateways: {type: array, items: {$ref: "#/components/schemas/GatewayStatus"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        shards: {type: array, items: {$ref: "#/components/schemas/ShardStatus"}}
    DatasetStatus:
      type: object
      required: [name, lines, stored_bytes, lines_per_second, bytes_per_second]
      properties:
        name: {type: string}
        retention: {type: string, example: 14d, description: Absent if it is off.}
        quota: {type: string, example: 200GB/d, description: Absent if it is off.}
        horizon: {type: string, format: date-time, description: Its lines that arrived before this may have been deleted.}
        lines: {type: integer, format: int64, description: About how many it holds.}
        cold_lines: {type: integer, format: int64, description: About how many of those are only in the archive. Absent if none are.}
        stored_bytes: {type: integer, format: int64, description: About the room that all their copies take on the nodes that are up.}
        lines_per_second: {type: integer, format: int64, description: Over the last 10 seconds.}
        bytes_per_second: {type: integer, format: int64, description: "Of requests, decompressed, over the last 10 seconds."}
        slowed: {type: boolean, description: Its quota is holding senders back.}
        overdrawn: {type: boolean, description: Its quota has lately given way to a shipper that also sends to other datasets.}
    Problem:
      type: object
      required: [severity, message]
      properties:
        severity: {type: string, enum: [critical, warning, notice]}
        message: {type: string}
        dataset: {type: string, description: "Set if the problem is one dataset's. Only those who may read that are told."}
        sender: {type: string, description: "The token's name, or the address, that the message names. Only administrators and that sender are told who it is."}
        action: {type: string, description: What to do; absent when waiting is enough.}
    ControlStatus:
      type: object
      required: [name, address, up, voting]
      properties:
        name: {type: string}
        address: {type: string}
        up: {type: boolean}
        voting: {type: boolean}
        release: {type: string, description: The version of the member's program.}
        supports: {type: integer, description: The highest cluster version that the program supports.}
    GatewayStatus:
      type: object
      required: [name, address, up]
      properties:
        slow: {type: boolean, description: "It is far slower than the other gateways, and leaves reads to them."}
        name: {type: string}
        address: {type: string}
        up: {type: boolean}
        release: {type: string, description: The version of the member's program.}
        supports: {type: integer, description: The highest cluster version that the program supports.}
    NodeStatus:
      type: object
      required: [name, address, zone, machine, state, up, replicas, disk_used_bytes, disk_total_bytes]
      properties:
        name: {type: string}
        address: {type: string}
        zone: {type: string}
        machine: {type: string}
        state: {type: string, enum: [active, draining]}
        up: {type: boolean}
        replicas: {type: integer, description: The shards that it holds or is copying.}
        disk_used_bytes: {type: integer, format: int64}
        disk_total_bytes: {type: integer, format: int64}
        unconverted_lines: {type: integer, format: int64, description: Lines that the node has yet to convert from an earlier release's format.}
        scrubbed_at: {type: string, format: date-time, description: A time since which the node has written or checked every file. Absent until its first scrub after a start has ended.}
        release: {type: string, description: The version of the member's program.}
        supports: {type: integer, description: The highest cluster version that the program supports.}
    ShardStatus:
      type: object
      required: [shard, replicas, healthy, available, epoch]
      properties:
        shard: {type: integer}
        replicas: {type: array, items: {type: string}}
        healthy: {type: boolean, description: Three replicas are up and caught up.}
        available: {type: boolean, description: It can be written and searched.}
        diverted: {type: boolean, description: "It is not available, but one replica and the arbiter answer searches in full. New lines go to other shards."}
        arbiter: {type: string, description: The node that lets each of two replicas answer while the other is away.}
        epoch: {type: integer, format: int64}
        copying: {type: string, description: A node that is copying the shard before it becomes a member.}
        failures_tolerated: {type: integer, description: "How many more of the shard's machines may fail, whichever they are, and leave its searches complete. It is absent only while the controller is of an earlier release."}
        next_copy:
          type: object
          description: When a node starts to copy the shard, if nothing else fails or returns. It is set while the shard lacks a replica and no copy is under way.
          required: [waits_for]
          properties:
            waits_for:
              type: string
              enum: [return, turn, node, replicas, control]
              description: "The failed node's return, the end of other copies, a node with room on another machine, enough working replicas, or a controller."
            in_seconds: {type: integer, description: "With `return`, what is left of that wait."}
        doubt_until: {type: string, format: date-time, description: "After an accepted loss, until it is acknowledged. Lines saved before this may be missing, so every search is partial."}
        detail: {type: string, description: Why it is not healthy.}
