openapi: 3.1.0
info:
  title: checkoutdb
  version: "1"
  description: >-
    Every node serves the whole API. Money is an integer in minor units. Requests with unknown or duplicate fields are
    refused; responses may gain fields. After 429, 5xx or a timeout, retry with the same idempotency key.
    A write gets 400 if it has a Content-Encoding, or a precondition header other than the If-Match of a PATCH.
    api.md describes the conventions.
tags:
  - {name: storefront, description: Needs the storefront token or the admin token.}
  - {name: admin, description: Needs the admin token.}
  - {name: metrics, description: Needs the metrics token or the admin token.}
  - {name: events, description: Needs the events token or the admin token.}
  - {name: open, description: Needs no token.}
security: [{bearerToken: []}]

paths:
  /v1/customers/{customer_id}/checkouts:
    parameters: [{$ref: "#/components/parameters/customer_id"}]
    post:
      operationId: checkout
      tags: [storefront]
      summary: Commit an order and its charge, or neither
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Checkout"}}}}
      responses:
        "201":
          description: Committed
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Order"}}}
        "402": {$ref: "#/components/responses/PaymentDeclined"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/KeyReused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/checkouts/batch:
    post:
      operationId: checkoutBatch
      tags: [storefront]
      summary: Run up to 1,000 independent checkouts
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BatchResults"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/customers/{customer_id}/checkouts/{key}:
    parameters: [{$ref: "#/components/parameters/customer_id"}, {$ref: "#/components/parameters/key"}]
    get:
      operationId: getCheckout
      tags: [storefront]
      summary: Read a checkout's stored outcome
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/CheckoutOutcome"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/customers/{customer_id}/checkouts/{key}/cancel:
    parameters: [{$ref: "#/components/parameters/customer_id"}, {$ref: "#/components/parameters/key"}]
    post:
      operationId: cancelCheckout
      tags: [storefront]
      summary: Store the decline "cancelled" unless the key has an outcome
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/CheckoutOutcome"}}}}
        "422": {$ref: "#/components/responses/KeyReused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/customers/{customer_id}/holds:
    parameters: [{$ref: "#/components/parameters/customer_id"}]
    post:
      operationId: createHold
      tags: [storefront]
      summary: Take all lines of a cart from the stock for a while, or none
      description: Its declines are a checkout's 409 ones, and limit_exceeded if the customer has 100 active holds. A replay has the status active.
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/HoldRequest"}}}}
      responses:
        "201":
          description: Committed
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/KeyReused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds:
    get:
      operationId: listHolds
      tags: [admin]
      summary: List all holds, active or not
      parameters: [{$ref: "#/components/parameters/cursor"}, {$ref: "#/components/parameters/limit"}, {$ref: "#/components/parameters/group_filter"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/HoldPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds/{hold_id}:
    parameters: [{$ref: "#/components/parameters/hold_id"}]
    get:
      operationId: getHold
      tags: [storefront]
      summary: Read a hold
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds/{hold_id}/release:
    parameters: [{$ref: "#/components/parameters/hold_id"}]
    post:
      operationId: releaseHold
      tags: [storefront]
      summary: End a hold unless it has ended; safe to repeat
      responses:
        "200": {description: The hold with its final status, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/{order_id}:
    parameters: [{$ref: "#/components/parameters/order_id"}]
    get:
      operationId: getOrder
      tags: [storefront]
      summary: Read an order from the order database
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Order"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/charges/{order_id}:
    parameters: [{$ref: "#/components/parameters/order_id"}]
    get:
      operationId: getCharge
      tags: [storefront]
      summary: Read a charge from the payment database
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Charge"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/customers/{customer_id}/orders:
    parameters: [{$ref: "#/components/parameters/customer_id"}]
    get:
      operationId: listCustomerOrders
      tags: [storefront]
      summary: List a customer's orders, oldest first
      parameters: [{$ref: "#/components/parameters/cursor"}, {$ref: "#/components/parameters/limit"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/OrderPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/customers/{customer_id}/charges:
    parameters: [{$ref: "#/components/parameters/customer_id"}]
    get:
      operationId: listCustomerCharges
      tags: [storefront]
      summary: List a customer's charges, oldest first
      parameters: [{$ref: "#/components/parameters/cursor"}, {$ref: "#/components/parameters/limit"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ChargePage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/customers/{customer_id}/account:
    parameters: [{$ref: "#/components/parameters/customer_id"}]
    get:
      operationId: getAccount
      tags: [storefront]
      summary: Read a balance
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Account"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/skus/{sku}:
    parameters: [{$ref: "#/components/parameters/sku"}]
    get:
      operationId: getSKU
      tags: [storefront]
      summary: Read a SKU
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/SKU"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: patchSKU
      tags: [admin]
      summary: Change a SKU's price, purchase limit, on_sale or sale
      description: >-
        Read the SKU or its availability, and send that ETag. After 412, read it again. After 503 or a timeout the patch may
        have applied, and can still apply until another one does. A retry with the same If-Match never applies it twice.
      parameters:
        - name: If-Match
          in: header
          required: true
          description: The patch applies only if the SKU still has one of these ETags. A weak ETag never matches, and * is refused.
          schema: {type: string}
        - name: Prefer
          in: header
          description: With return=minimal the response omits the stock, and therefore waits for no transaction in doubt.
          schema: {type: string, examples: [return=minimal]}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SKUPatch"}}}}
      responses:
        "200":
          description: The SKU, or its attributes if the request prefers return=minimal
          headers: {ETag: {$ref: "#/components/headers/ETag"}, Preference-Applied: {schema: {const: return=minimal}}}
          content: {application/json: {schema: {anyOf: [{$ref: "#/components/schemas/SKU"}, {$ref: "#/components/schemas/SKUAttributes"}]}}}
        "412":
          description: precondition_failed; this request has changed nothing
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "428":
          description: precondition_required; If-Match is missing or *
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/skus/{sku}/availability:
    parameters: [{$ref: "#/components/parameters/sku"}]
    get:
      operationId: getAvailability
      tags: [storefront]
      summary: Read stock bounds without waiting for in-doubt transactions
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Availability"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/routing:
    get:
      operationId: getRouting
      tags: [storefront]
      summary: Read the slot map and leader hints
      parameters: [{name: hosted, in: query, description: "If true, list only the groups that have a replica on this node.", schema: {type: boolean}}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Routing"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/customers/{customer_id}/deposits:
    parameters: [{$ref: "#/components/parameters/customer_id"}]
    post:
      operationId: deposit
      tags: [admin]
      summary: Credit an account, and open it if needed
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TransferRequest"}}}}
      responses:
        "201":
          description: Committed
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/KeyReused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/customers/{customer_id}/withdrawals:
    parameters: [{$ref: "#/components/parameters/customer_id"}]
    post:
      operationId: withdraw
      tags: [admin]
      summary: Debit an account
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TransferRequest"}}}}
      responses:
        "201":
          description: Committed
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "402": {$ref: "#/components/responses/PaymentDeclined"}
        "422": {$ref: "#/components/responses/KeyReused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/skus/{sku}/adjustments:
    parameters: [{$ref: "#/components/parameters/sku"}]
    post:
      operationId: adjustStock
      tags: [admin]
      summary: Add or remove stock
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AdjustmentRequest"}}}}
      responses:
        "201":
          description: Committed
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Adjustment"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/KeyReused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/{order_id}/refunds:
    parameters: [{$ref: "#/components/parameters/order_id"}]
    post:
      operationId: refundOrder
      tags: [admin]
      summary: Refund a part of an order, or all that remains
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RefundRequest"}}}}
      responses:
        "201":
          description: Committed
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Refund"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/KeyReused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/customers/{customer_id}/keys/{key}:
    parameters: [{$ref: "#/components/parameters/customer_id"}, {$ref: "#/components/parameters/key"}]
    get:
      operationId: getKey
      tags: [admin]
      summary: Read the stored response of any keyed write of a customer
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/KeyRecord"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/skus/{sku}/keys/{key}:
    parameters: [{$ref: "#/components/parameters/sku"}, {$ref: "#/components/parameters/key"}]
    get:
      operationId: getSKUKey
      tags: [admin]
      summary: Read the stored response of a stock adjustment
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/KeyRecord"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/skus:
    post:
      operationId: createSKUs
      tags: [admin]
      summary: Create up to 10,000 SKUs; existing ones stay unchanged
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewSKUs"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BulkResult"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listSKUs
      tags: [admin]
      summary: List all SKUs
      parameters: [{$ref: "#/components/parameters/cursor"}, {$ref: "#/components/parameters/limit"}, {$ref: "#/components/parameters/group_filter"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SKUPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    post:
      operationId: createAccounts
      tags: [admin]
      summary: Create up to 10,000 accounts; existing ones stay unchanged
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewAccounts"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BulkResult"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listAccounts
      tags: [admin]
      summary: List all accounts
      parameters: [{$ref: "#/components/parameters/cursor"}, {$ref: "#/components/parameters/limit"}, {$ref: "#/components/parameters/group_filter"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/AccountPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/lookups/availability:
    post:
      operationId: findAvailability
      tags: [storefront]
      summary: Read the availability of those of up to 1,000 SKUs that exist, in any order, without waiting for transactions
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AvailabilityLookup"}}}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {type: array, items: {$ref: "#/components/schemas/Availability"}}
                  next_cursor: {type: "null"}
        default: {$ref: "#/components/responses/Error"}
  /v1/lookups/skus:
    post:
      operationId: findSKUs
      tags: [admin]
      summary: Read those of up to 10,000 SKUs that exist, as one page in any order
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Lookup"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SKUPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/lookups/accounts:
    post:
      operationId: findAccounts
      tags: [admin]
      summary: Read those of up to 10,000 accounts that exist, as one page in any order
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Lookup"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/AccountPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders:
    get:
      operationId: listOrders
      tags: [admin]
      summary: List all orders
      parameters:
        - {$ref: "#/components/parameters/cursor"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/group_filter"}
        - {$ref: "#/components/parameters/created_from"}
        - {$ref: "#/components/parameters/created_before"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/OrderPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/charges:
    get:
      operationId: listCharges
      tags: [admin]
      summary: List all charges
      parameters:
        - {$ref: "#/components/parameters/cursor"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/group_filter"}
        - {$ref: "#/components/parameters/created_from"}
        - {$ref: "#/components/parameters/created_before"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ChargePage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: listEvents
      tags: [events]
      summary: Read commits and refunds, in order per customer
      parameters:
        - {$ref: "#/components/parameters/cursor"}
        - {$ref: "#/components/parameters/limit"}
        - name: partition
          in: query
          description: I/N, with 0 <= I < N <= 256. The partitions divide the customers, and each has its own cursor.
          schema: {type: string, pattern: "^[0-9]+/[0-9]+$"}
        - {name: wait, in: query, description: Seconds for which an empty page waits for an event, schema: {type: number, minimum: 0, maximum: 30, default: 0}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}}
        "410": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [admin]
      summary: Read this node's own view; needs no quorum
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/stats:
    get:
      operationId: getStats
      tags: [admin]
      summary: Read this node's checkout counters, for the status page
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PageData"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/overview:
    get:
      operationId: getOverview
      tags: [admin]
      summary: Read the cluster's rates and health, for the status page
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PageData"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups/{group}/maintenance:
    parameters: [{name: group, in: path, required: true, schema: {type: string}}]
    post:
      operationId: maintainGroup
      tags: [admin]
      summary: Send a request of the commands backup, restore, stop-writes and resume-writes; the format is internal
      parameters: [{name: all_groups, in: query, description: Makes the node run the pause of a backup in all groups, schema: {type: string}}]
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {description: OK, content: {application/octet-stream: {}}}
        "404": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/recover-quorum:
    post:
      operationId: recoverQuorum
      tags: [admin]
      summary: Make this node's replicas give up the disks of silent or damaged members; only for the command recover-quorum, which checks the cluster first
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [lost]
              properties:
                lost: {type: array, minItems: 1, items: {type: string}, description: Node names. A member that runs with an undamaged log is left alone.}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/OK"}}}}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/topology:
    get:
      operationId: getTopology
      tags: [admin]
      summary: Read this node's copy of the topology, which can be outdated
      description: It also accepts the token that commands send, the hexadecimal HMAC-SHA256 of "topology" with the admin token as its key
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Topology"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/topology/changes:
    post:
      operationId: changeTopology
      tags: [admin]
      summary: Commit one change at the leader of the metadata group; any other node answers 503. A repeat changes nothing more
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: At most one of settings, machines, removed_machines, groups and finalize_upgrade. With none, the request reads the committed topology
              properties:
                expected_epoch: {type: integer, description: "412 unless it is the current epoch, so that a delayed request reverts nothing. With it, settings raise the epoch even if they keep their values"}
                settings: {type: object, additionalProperties: {type: string}, description: "Durations by name, such as dead_node_timeout: 10m"}
                machines: {type: array, items: {$ref: "#/components/schemas/Machine"}, description: All tables of cluster.toml; only for add-nodes}
                removed_machines: {type: array, items: {type: string}, description: The names of spares and gateways to retire}
                groups: {type: array, items: {type: object}, description: The groups that will be active; only for resize}
                min_step_count: {type: integer, description: "503 until the metadata group knows of this many finished steps of resizes"}
                finalize_upgrade: {type: boolean}
      responses:
        "200": {description: The committed topology, content: {application/json: {schema: {$ref: "#/components/schemas/Topology"}}}}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bootstrap:
    post:
      operationId: bootstrap
      tags: [admin]
      summary: Start the creation of this node's empty groups; only for the commands bootstrap and restore, which record the disks first
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [disk_id]
              properties:
                disk_id: {type: string, description: "That of the node's status; 409 otherwise"}
                for_restore: {type: boolean, description: The groups serve nothing until a restore has finished}
                predecessor_id: {type: string, description: "With for_restore, the cluster_id that must retire before the restore can finish"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/OK"}}}}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/faults:
    get:
      operationId: getFaults
      tags: [admin]
      summary: Read the injected faults; 404 unless fault injection is enabled
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Faults"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setFaults
      tags: [admin]
      summary: Replace the injected faults; 404 unless fault injection is enabled
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Faults"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Faults"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      tags: [metrics]
      summary: Read Prometheus metrics
      responses:
        "200": {description: OK, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkHealth
      tags: [open]
      summary: Check that the process is up
      security: []
      parameters:
        - {name: leader_of, in: query, description: A group's name. The response is 503 unless this node leads it., schema: {type: string}}
        - {name: storefront_hash, in: query, description: "For `restore`: the hexadecimal SHA-256 of the cluster's ID, a space and a token. The response is 503 unless this node accepts that storefront token.", schema: {type: string}}
      responses:
        "503": {$ref: "#/components/responses/Retryable"}
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/OK"}}}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: checkReady
      tags: [open]
      summary: Check that the node reaches the quorums that a checkout needs
      security: []
      parameters:
        - {name: hosted, in: query, description: "If true, ask only the order groups that the node's own replicas serve.", schema: {type: boolean}}
        - {name: voting, in: query, description: "If true, also require that all replicas of the node vote and have caught up.", schema: {type: boolean}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/OK"}}}}
        "503": {$ref: "#/components/responses/Retryable"}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer}

  parameters:
    customer_id: {name: customer_id, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    sku: {name: sku, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    key: {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Key"}}
    order_id: {name: order_id, in: path, required: true, schema: {$ref: "#/components/schemas/OrderID"}}
    hold_id: {name: hold_id, in: path, required: true, schema: {$ref: "#/components/schemas/HoldID"}}
    group: {name: group, in: path, required: true, schema: {type: string}}
    idempotency_key:
      name: Idempotency-Key
      in: header
      required: true
      description: >-
        Bare or as a quoted string. It belongs to the request's customer or SKU, and never expires. A decline is replayed as a
        success is, so build a checkout's key from the cart's ID and an attempt number, such as cart-81/1. Increase the number
        only after a decline (402 or 409), never after 429, 5xx or a timeout, and keep the customer_id for the life of the cart.
      schema: {$ref: "#/components/schemas/Key"}
    group_filter: {name: group, in: query, description: List only the rows of this group, schema: {type: string}}
    created_from: {name: created_from, in: query, description: The least created_at. Repeat it with each cursor., schema: {type: string, format: date-time}}
    created_before: {name: created_before, in: query, description: The exclusive bound of created_at. Repeat it with each cursor., schema: {type: string, format: date-time}}
    cursor: {name: cursor, in: query, description: The previous page's next_cursor, schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}

  headers:
    ETag: {description: "The version of the price, purchase limit, on_sale and sale. Every PATCH changes it, and it never repeats. It does not cover the stock.", schema: {type: string}}
    Replayed: {description: Present if an earlier request stored this outcome, schema: {const: "true"}}
    RetryAfter: {description: Seconds; present with 429 and 503, schema: {type: integer}}

  responses:
    PaymentDeclined:
      description: The stored decline insufficient_funds, unknown_account or authorization_used
      headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Conflict:
      description: A stored decline, such as out_of_stock; for bootstrap and recover-quorum, conflict
      headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    NotFound:
      description: not_found
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    KeyReused:
      description: idempotency_key_reused; the key has a stored outcome for a different request
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Retryable:
      description: unavailable
      headers: {Retry-After: {$ref: "#/components/headers/RetryAfter"}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Error:
      description: >-
        400, 401, 403, 408 and 413 store nothing. After 429 the outcome is unknown, and so it is after 421,
        which answers an optional Checkoutdb-Cluster request header that does not match the node.
        After 500 and 503 the outcome is unknown, except that writes_stopped, which has the header Checkoutdb-Writes-Stopped, stores nothing.
        Its status is 423 instead of 503 if the request has the header Checkoutdb-Resends-503, which the HAProxy configuration adds.
        A cluster that another one has replaced answers 503 cluster_retired, also to reads, and closes the connection.
        A cluster in which an earlier release accepted a loss of writes answers new writes with 503 salvage_required.
      headers: {Retry-After: {$ref: "#/components/headers/RetryAfter"}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Name: {type: string, minLength: 1, maxLength: 128, description: '1 to 128 bytes of UTF-8 without control characters, not "." or ".."'}
    Key: {type: string, pattern: "^[ -~]{1,255}$"}
    OrderID: {type: string, pattern: "^[A-Za-z0-9._~-]+$", description: Opaque}
    Amount: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    PositiveAmount: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991}
    Delta: {type: integer, format: int64, minimum: -9007199254740991, maximum: 9007199254740991, not: {const: 0}}
    PurchaseLimit:
      type: [integer, "null"]
      minimum: 0
      maximum: 9007199254740991
      description: The most units in one customer's active holds and orders, without refunded units; null for no limit
    Sale:
      type: [object, "null"]
      description: >-
        It applies to a checkout or hold exactly if starts_at <= its created_at < ends_at. The price is then the sale's, and on_sale does
        not matter. Its purchase_limit counts only the units from that interval. Times are rounded up to a millisecond. null means no sale.
      additionalProperties: false
      required: [price, starts_at, ends_at]
      properties:
        price: {$ref: "#/components/schemas/Amount"}
        starts_at: {type: string, format: date-time}
        ends_at: {type: string, format: date-time}
        purchase_limit: {$ref: "#/components/schemas/PurchaseLimit"}
    Timestamp: {type: string, format: date-time, description: UTC with milliseconds}
    OrderStatus: {type: string, enum: [committed, refunded], description: It is committed until no money and no unit remains.}
    RefundedAmount: {$ref: "#/components/schemas/Amount", description: The sum of the refunds. Only the response to a checkout lacks it.}
    GroupKind: {type: string, enum: [order, inventory, payment, metadata]}
    Machine:
      type: object
      required: [name, role, zone, peer_address, api_address]
      properties:
        name: {type: string}
        role: {type: string, enum: [order, payment, gateway]}
        zone: {type: string}
        peer_address: {type: string}
        api_address: {type: string}
        generation: {type: integer, description: That of its certificate}
        removed: {type: boolean, description: Set by remove-nodes}
        binding:
          type: object
          description: Set once a spare has replaced a member. The machine with a member's highest number runs it, and the others are retired
          required: [member, number, time]
          properties:
            member: {type: integer, description: The index in machines of the member's first machine}
            number: {type: integer}
            time: {type: string, format: date-time}
    Topology:
      type: object
      required: [epoch, cluster_version, machines, groups, settings]
      properties:
        epoch: {type: integer, description: "0 until the node has a committed topology"}
        uncorroborated: {type: boolean, description: "Present if no quorum has confirmed this node's groups since it started or was last cut off, as on every spare and gateway"}
        changed_at: {type: string, format: date-time, description: "When the epoch started, from cluster version 2 on"}
        revoked_tokens: {type: array, items: {type: string}, description: "Hashes of the tokens that no node accepts, from cluster version 2 on"}
        cluster_version: {type: integer}
        machines: {type: array, items: {$ref: "#/components/schemas/Machine"}}
        groups:
          type: array
          items:
            type: object
            required: [id, name, kind, state, members, leader_ranks, first_slot, end_slot]
            properties:
              id: {type: integer}
              name: {type: string}
              kind: {$ref: "#/components/schemas/GroupKind"}
              state: {type: string, enum: [planned, importing, active, retired, deleted]}
              step: {type: integer, description: The step of a resize that has added the group}
              cutover: {type: object, properties: {id: {type: integer}, term_offset: {type: integer}}}
              members: {type: array, items: {type: integer}}
              leader_ranks: {type: array, items: {type: integer}}
              first_slot: {type: integer}
              end_slot: {type: integer}
        settings:
          type: object
          required: [dead_node_timeout_ns, retired_group_retention_ns]
          properties:
            dead_node_timeout_ns: {type: integer}
            retired_group_retention_ns: {type: integer}
        operations:
          type: array
          items:
            type: object
            required: [kind, member]
            properties:
              kind: {type: string, enum: [replace]}
              member: {type: integer}
    Metadata: {type: [object, "null"], additionalProperties: {type: string}, description: At most 2 KiB of names and values}
    NextCursor: {type: [string, "null"], description: "null at the end of the list. A short page is not the end."}
    Lines:
      type: array
      minItems: 1
      maxItems: 100
      items:
        type: object
        additionalProperties: false
        required: [sku, quantity, unit_price]
        properties:
          sku: {$ref: "#/components/schemas/Name"}
          quantity: {$ref: "#/components/schemas/PositiveAmount"}
          unit_price: {$ref: "#/components/schemas/Amount"}
    Checkout:
      type: object
      description: The total, lines + tax + shipping - discount, must not be negative.
      additionalProperties: false
      required: [lines]
      properties:
        lines: {$ref: "#/components/schemas/Lines"}
        tax: {$ref: "#/components/schemas/Amount"}
        shipping: {$ref: "#/components/schemas/Amount"}
        discount: {$ref: "#/components/schemas/Amount"}
        metadata: {$ref: "#/components/schemas/Metadata"}
        payment: {$ref: "#/components/schemas/Payment"}
        hold_id: {$ref: "#/components/schemas/Key", description: "Buys the units of this hold, whose lines the request must repeat in any order"}
    HoldID: {type: string, pattern: "^[A-Za-z0-9._~-]+$", description: Opaque}
    HoldRequest:
      type: object
      additionalProperties: false
      required: [lines, ttl_seconds]
      properties:
        lines: {$ref: "#/components/schemas/Lines"}
        ttl_seconds: {type: integer, minimum: 1, maximum: 86400}
    Hold:
      type: object
      description: A used hold has order_id.
      required: [hold_id, customer_id, lines, created_at, expires_at, status]
      properties:
        hold_id: {$ref: "#/components/schemas/HoldID"}
        customer_id: {$ref: "#/components/schemas/Name"}
        lines: {$ref: "#/components/schemas/Lines"}
        created_at: {$ref: "#/components/schemas/Timestamp"}
        expires_at: {$ref: "#/components/schemas/Timestamp"}
        status: {type: string, enum: [active, used, released, expired]}
        order_id: {$ref: "#/components/schemas/OrderID"}
    HoldPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: "#/components/schemas/Hold"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    Payment:
      type: object
      description: A card authorization for at least the total. It pays for one order of the customer, who needs no account.
      additionalProperties: false
      required: [authorization, amount]
      properties:
        authorization: {$ref: "#/components/schemas/Key"}
        amount: {$ref: "#/components/schemas/Amount"}
    Batch:
      type: object
      additionalProperties: false
      required: [checkouts]
      properties:
        checkouts:
          type: array
          maxItems: 1000
          items:
            type: object
            additionalProperties: false
            required: [customer_id, idempotency_key, lines]
            properties:
              customer_id: {$ref: "#/components/schemas/Name"}
              idempotency_key: {$ref: "#/components/schemas/Key"}
              lines: {$ref: "#/components/schemas/Lines"}
              tax: {$ref: "#/components/schemas/Amount"}
              shipping: {$ref: "#/components/schemas/Amount"}
              discount: {$ref: "#/components/schemas/Amount"}
              metadata: {$ref: "#/components/schemas/Metadata"}
              payment: {$ref: "#/components/schemas/Payment"}
              hold_id: {$ref: "#/components/schemas/Key"}
    BatchResults:
      type: object
      required: [results]
      properties:
        results:
          type: array
          description: In request order
          items:
            type: object
            required: [status_code, replayed, body]
            properties:
              status_code: {type: integer}
              replayed: {type: boolean}
              body: {oneOf: [{$ref: "#/components/schemas/Order"}, {$ref: "#/components/schemas/Problem"}]}
    Order:
      type: object
      required: [order_id, customer_id, idempotency_key, lines, tax, shipping, discount, metadata, total, created_at, status]
      properties:
        order_id: {$ref: "#/components/schemas/OrderID"}
        customer_id: {$ref: "#/components/schemas/Name"}
        idempotency_key: {$ref: "#/components/schemas/Key"}
        lines: {$ref: "#/components/schemas/Lines"}
        tax: {$ref: "#/components/schemas/Amount"}
        shipping: {$ref: "#/components/schemas/Amount"}
        discount: {$ref: "#/components/schemas/Amount"}
        metadata: {$ref: "#/components/schemas/Metadata"}
        payment: {$ref: "#/components/schemas/Payment"}
        hold_id: {$ref: "#/components/schemas/HoldID"}
        total: {$ref: "#/components/schemas/Amount"}
        created_at: {$ref: "#/components/schemas/Timestamp"}
        status: {$ref: "#/components/schemas/OrderStatus"}
        refunded_at: {$ref: "#/components/schemas/Timestamp"}
        refunded_amount: {$ref: "#/components/schemas/RefundedAmount"}
        refunded_lines: {$ref: "#/components/schemas/RefundLines", description: "The refunded units, if there are any, while the status is committed"}
    Charge:
      type: object
      required: [order_id, customer_id, amount, created_at, status]
      properties:
        order_id: {$ref: "#/components/schemas/OrderID"}
        customer_id: {$ref: "#/components/schemas/Name"}
        amount: {$ref: "#/components/schemas/Amount"}
        created_at: {$ref: "#/components/schemas/Timestamp"}
        authorization: {$ref: "#/components/schemas/Key"}
        status: {$ref: "#/components/schemas/OrderStatus"}
        refunded_at: {$ref: "#/components/schemas/Timestamp"}
        refunded_amount: {$ref: "#/components/schemas/RefundedAmount"}
    CheckoutOutcome:
      type: object
      description: A commit has order_id, or for a hold hold_id. A decline has code, and sku if a SKU caused it.
      required: [status]
      properties:
        status: {type: string, enum: [committed, declined]}
        hold_id: {$ref: "#/components/schemas/HoldID"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        code: {$ref: "#/components/schemas/Code"}
        sku: {$ref: "#/components/schemas/Name"}
    Account:
      type: object
      required: [customer_id, balance]
      properties:
        customer_id: {$ref: "#/components/schemas/Name"}
        balance: {$ref: "#/components/schemas/Amount"}
    SKU:
      type: object
      required: [sku, price, stock, purchase_limit, on_sale]
      properties:
        sku: {$ref: "#/components/schemas/Name"}
        price: {$ref: "#/components/schemas/Amount"}
        stock: {$ref: "#/components/schemas/Amount"}
        purchase_limit: {$ref: "#/components/schemas/PurchaseLimit"}
        on_sale: {type: boolean}
        sale: {$ref: "#/components/schemas/Sale"}
    SKUAttributes:
      type: object
      required: [sku, price, purchase_limit, on_sale]
      properties:
        sku: {$ref: "#/components/schemas/Name"}
        price: {$ref: "#/components/schemas/Amount"}
        purchase_limit: {$ref: "#/components/schemas/PurchaseLimit"}
        on_sale: {type: boolean}
        sale: {$ref: "#/components/schemas/Sale"}
    SKUPatch:
      type: object
      additionalProperties: false
      properties:
        price: {$ref: "#/components/schemas/Amount"}
        purchase_limit: {$ref: "#/components/schemas/PurchaseLimit"}
        on_sale: {type: boolean}
        sale: {$ref: "#/components/schemas/Sale"}
    Availability:
      type: object
      required: [sku, price, on_sale, min_stock, max_stock]
      properties:
        sku: {$ref: "#/components/schemas/Name"}
        price: {$ref: "#/components/schemas/Amount"}
        on_sale: {type: boolean}
        sale: {$ref: "#/components/schemas/Sale"}
        min_stock: {$ref: "#/components/schemas/Amount"}
        max_stock: {$ref: "#/components/schemas/Amount"}
    TransferRequest:
      type: object
      additionalProperties: false
      required: [amount]
      properties:
        amount: {$ref: "#/components/schemas/PositiveAmount"}
    Transfer:
      type: object
      required: [customer_id, amount, idempotency_key, created_at]
      properties:
        customer_id: {$ref: "#/components/schemas/Name"}
        amount: {$ref: "#/components/schemas/PositiveAmount"}
        idempotency_key: {$ref: "#/components/schemas/Key"}
        created_at: {$ref: "#/components/schemas/Timestamp"}
    AdjustmentRequest:
      type: object
      additionalProperties: false
      required: [delta]
      properties:
        delta: {$ref: "#/components/schemas/Delta"}
    Adjustment:
      type: object
      required: [sku, delta, idempotency_key, created_at]
      properties:
        sku: {$ref: "#/components/schemas/Name"}
        delta: {$ref: "#/components/schemas/Delta"}
        idempotency_key: {$ref: "#/components/schemas/Key"}
        created_at: {$ref: "#/components/schemas/Timestamp"}
    RefundRequest:
      type: object
      additionalProperties: false
      description: Without amount, the refund returns all that remains. An amount of 0 needs lines, and lines need an amount.
      required: [restock]
      properties:
        amount: {$ref: "#/components/schemas/Amount"}
        lines: {$ref: "#/components/schemas/RefundLines"}
        restock: {type: boolean, description: Whether the refunded units return to stock}
    RefundID: {type: string, description: "Opaque. It names one occurrence of a refund, is kept by a backup, and never repeats, even after a restore."}
    RefundLines:
      type: array
      maxItems: 100
      items:
        type: object
        required: [sku, quantity]
        properties:
          sku: {$ref: "#/components/schemas/Name"}
          quantity: {$ref: "#/components/schemas/PositiveAmount"}
    Refund:
      type: object
      description: Only the replay of a refund that an earlier release stored lacks refund_id, amount and lines. Its event has them.
      required: [order_id, customer_id, restock, idempotency_key, created_at]
      properties:
        refund_id: {$ref: "#/components/schemas/RefundID"}
        amount: {$ref: "#/components/schemas/Amount"}
        lines: {$ref: "#/components/schemas/RefundLines"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        customer_id: {$ref: "#/components/schemas/Name"}
        restock: {type: boolean}
        idempotency_key: {$ref: "#/components/schemas/Key"}
        created_at: {$ref: "#/components/schemas/Timestamp"}
    KeyRecord:
      type: object
      required: [operation, status_code, body]
      properties:
        operation: {type: string, enum: [checkout, deposit, withdrawal, adjustment, refund, cancel, hold]}
        status_code: {type: integer}
        body:
          anyOf:
            - {$ref: "#/components/schemas/Order"}
            - {$ref: "#/components/schemas/Transfer"}
            - {$ref: "#/components/schemas/Adjustment"}
            - {$ref: "#/components/schemas/Refund"}
            - {$ref: "#/components/schemas/Hold"}
            - {$ref: "#/components/schemas/Problem"}
    NewSKUs:
      type: object
      additionalProperties: false
      required: [skus]
      properties:
        skus:
          type: array
          maxItems: 10000
          items:
            type: object
            additionalProperties: false
            required: [sku, price, stock]
            properties:
              sku: {$ref: "#/components/schemas/Name"}
              price: {$ref: "#/components/schemas/Amount"}
              stock: {$ref: "#/components/schemas/Amount"}
              purchase_limit: {$ref: "#/components/schemas/PurchaseLimit"}
              on_sale: {type: boolean, description: True if omitted}
              sale: {$ref: "#/components/schemas/Sale"}
    NewAccounts:
      type: object
      additionalProperties: false
      required: [accounts]
      properties:
        accounts: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Account"}}
    Lookup:
      type: object
      additionalProperties: false
      required: [names]
      properties:
        names: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Name"}}
    AvailabilityLookup:
      type: object
      additionalProperties: false
      required: [names]
      properties:
        names: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Name"}}
    BulkResult:
      type: object
      required: [created, existing]
      properties:
        created: {type: integer}
        existing: {type: integer}
    Supplied: {type: integer, description: "The initial quantity plus all deposits, withdrawals and adjustments, modulo 2^53"}
    ListedAccount:
      type: object
      required: [customer_id, balance, supplied]
      properties:
        customer_id: {$ref: "#/components/schemas/Name"}
        balance: {$ref: "#/components/schemas/Amount"}
        supplied: {$ref: "#/components/schemas/Supplied"}
    ListedSKU:
      type: object
      required: [sku, price, stock, purchase_limit, on_sale, supplied, written_off]
      properties:
        sku: {$ref: "#/components/schemas/Name"}
        price: {$ref: "#/components/schemas/Amount"}
        stock: {$ref: "#/components/schemas/Amount"}
        purchase_limit: {$ref: "#/components/schemas/PurchaseLimit"}
        on_sale: {type: boolean}
        sale: {$ref: "#/components/schemas/Sale"}
        supplied: {$ref: "#/components/schemas/Supplied"}
        written_off: {type: integer, description: "Units refunded without restock, or released into a full stock, modulo 2^53"}
    OrderPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: "#/components/schemas/Order"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    ChargePage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: "#/components/schemas/Charge"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    SKUPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: "#/components/schemas/ListedSKU"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    AccountPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: "#/components/schemas/ListedAccount"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    EventPage:
      type: object
      required: [data, next_cursor]
      properties:
        data:
          type: array
          description: Empty only at the current end of the feed, or with has_more
          items:
            type: object
            required: [event_id, type, order_id, order]
            properties:
              event_id:
                type: string
                description: >-
                  It names the movement of money, and is the idempotency key for a card processor. If a restore loses a
                  refund, its repetition has the same event_id and a new refund_id.
              type:
                type: string
                enum: [order.committed, order.refunded, order.partially_refunded]
                description: order.refunded is the refund of a whole order at once, and order.partially_refunded any other.
              order_id: {$ref: "#/components/schemas/OrderID"}
              order: {$ref: "#/components/schemas/Order"}
              refund:
                type: object
                description: Present in the event of a refund
                required: [refund_id, amount, lines, restock]
                properties:
                  refund_id: {$ref: "#/components/schemas/RefundID"}
                  amount: {$ref: "#/components/schemas/Amount"}
                  lines: {$ref: "#/components/schemas/RefundLines"}
                  restock: {type: boolean}
        next_cursor: {type: string}
        has_more: {const: true, description: Present in an empty page that has skipped other partitions' events for a second without reaching the end}
    Routing:
      type: object
      required: [cluster_id, slot_count, hash, busy, groups]
      properties:
        cluster_id: {type: string, description: "The value for the request header Checkoutdb-Cluster"}
        busy: {type: boolean, description: "This node prefers to get requests for the groups that it leads through their followers"}
        slot_count: {type: integer}
        hash: {type: string, enum: [crc32-ieee]}
        groups:
          type: array
          items:
            type: object
            required: [group, kind, first_slot, end_slot, leader, leader_api_address, term, api_addresses]
            properties:
              group: {type: string}
              kind: {$ref: "#/components/schemas/GroupKind"}
              first_slot: {type: integer}
              end_slot: {type: integer, description: Exclusive}
              leader: {type: string}
              leader_api_address: {type: string}
              term: {type: integer, description: "The leader's term, or 0 if the node only presumes the leader"}
              api_addresses: {type: array, items: {type: string}}
              avoided_api_addresses: {type: array, items: {type: string}, description: "While this node is busy, the followers that are too slow or loaded to forward requests"}
    Status:
      type: object
      required: [node, role, zone, version, groups]
      properties:
        node: {type: string}
        role: {type: string, enum: [order, payment, gateway]}
        zone: {type: string}
        version: {type: string}
        max_cluster_version: {type: integer, description: The highest cluster version that the node's binary supports}
        generation: {type: integer, description: That of the node's peer certificate}
        token_hashes: {type: array, items: {type: string}, description: Identifies the tokens that the node accepts}
        storage_error: {type: string}
        disk_id: {type: string, description: "Identifies a data directory that had an empty replica at the node's start, unless the node has served from another one since its reboot"}
        start_id: {type: string, description: "Accompanies disk_id, and differs at each start of the node"}
        disk:
          type: object
          description: The file system of the data directory
          required: [free_bytes, size_bytes]
          properties: {free_bytes: {type: integer}, size_bytes: {type: integer}}
        problems: {$ref: "#/components/schemas/NodeProblems"}
        groups:
          type: array
          items:
            type: object
            required: [group, kind, state, leader, term, commit_index, applied_index, in_doubt, oldest_in_doubt_ms, snapshot_count]
            properties:
              group: {type: string}
              kind: {$ref: "#/components/schemas/GroupKind"}
              state: {type: string, enum: [leader, follower, candidate, recovering]}
              leader: {type: string, description: Empty if none is known}
              term: {type: integer}
              commit_index: {type: integer}
              applied_index: {type: integer}
              leader_commit_index: {type: integer, description: The highest commit index that another member has announced as the leader}
              in_doubt: {type: integer}
              oldest_in_doubt_ms: {type: integer}
              snapshot_count: {type: integer}
              committed_checkouts: {type: integer, description: "The orders that the replica has applied since the process started; absent if 0"}
              leader_checkouts: {type: integer, description: "Those of them that it has applied as the leader; absent if 0"}
              expired_holds: {type: integer, description: "The holds that the replica has expired as the leader since the process started; absent if 0"}
              late_expiries: {type: integer, description: "Those of them that ended more than 1 s after expires_at; absent if 0"}
              store_bytes: {type: integer, description: The size of the replica's state files}
              standby: {type: boolean, description: A resize has yet to activate the group or has retired it}
              imported_items: {type: integer, description: The progress of a group that a resize is filling}
              empty: {type: boolean, description: The replica has neither stored the creation of its group nor joined it}
              damaged: {type: boolean, description: "The replica's disk is empty, old or corrupt, and it has not caught up since"}
              waiting_for: {type: string}
              wait_reason: {type: string, description: The stable name of the cause in waiting_for}
              lost_members: {type: array, items: {type: string}, description: The members whose disks recover-quorum has given up}
              returned_members: {type: array, items: {type: string}, description: The members that have left lost_members since the process started}
              silent_members: {type: array, items: {type: string}, description: The members from which a leader receives nothing}
              relayed_members: {type: array, items: {type: string}, description: The members that this one reaches only through another node}
              problems: {$ref: "#/components/schemas/NodeProblems"}
    NodeProblems:
      type: array
      description: Conditions that need an operator's attention. A node's list includes those of its replicas.
      items:
        type: object
        required: [kind, detail]
        properties:
          kind: {type: string, description: "A stable name, listed in monitoring.md"}
          group: {type: string, description: Absent if the problem concerns the whole node}
          detail: {type: string, description: What is wrong and what an operator can do}
          repaired: {type: boolean, description: "The node works again, but the cause may remain"}
    PageData: {type: object, description: The fields follow the status page and can change in any release.}
    Faults:
      type: object
      additionalProperties: false
      properties:
        drop_to: {type: array, items: {type: string}}
        drop_from: {type: array, items: {type: string}}
        hold_decisions: {type: boolean}
        hold_delivery: {type: boolean}
        stall_disk: {type: boolean}
        full_disk: {type: boolean}
        delay_ms: {type: number, minimum: 0, maximum: 10000}
        loss_percent: {type: number, minimum: 0, maximum: 90}
        mbit_per_second: {type: number, minimum: 0, maximum: 100000}
        disk_iops: {type: number, minimum: 0, maximum: 1000000}
    OK:
      type: object
      required: [status]
      properties:
        status: {const: ok}
    Code:
      type: string
      enum: [
        insufficient_funds, unknown_account, out_of_stock, unknown_sku, price_changed, not_on_sale, purchase_limit_exceeded,
        cancelled, already_refunded, limit_exceeded, authorization_used, refund_exceeds_order, hold_not_active, hold_mismatch,
        not_found, idempotency_key_reused, invalid_request, precondition_failed,
        cursor_invalidated, writes_stopped, salvage_required, overloaded,
        unavailable, cluster_retired, unauthorized, forbidden, method_not_allowed, request_timeout, request_too_large, conflict, misdirected,
        precondition_required, internal_error]
    Problem:
      type: object
      description: RFC 9457
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        code: {$ref: "#/components/schemas/Code"}
        detail: {type: string}
        sku: {$ref: "#/components/schemas/Name"}
