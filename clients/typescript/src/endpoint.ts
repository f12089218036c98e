import dns from "node:dns";
import http2 from "node:http2";
import { isIP, type LookupFunction } from "node:net";

const pingTimeoutMs = 500;
/** For how long a failed endpoint gets requests only if all others have failed too. */
const avoidanceMs = 3000;
/** Unsent bodies count, so with the default of 10 a burst of calls gets its own responses refused. */
const maxSessionMegabytes = 1000;
/** It covers the largest page. The default of 64 KiB allows only that much per round trip. */
const receiveWindowBytes = 16 << 20;
const maxConnectTimeoutMs = 16_000;
/** The first delay outlasts a failover. It doubles, so that an outage of the whole cluster causes few handshakes. */
const minReconnectionDelayMs = 2000;
const maxReconnectionDelayMs = 16_000;

export interface Response {
  status: number;
  headers: http2.IncomingHttpHeaders;
  body: string;
}

/** A node or a proxy, with one connection, which is opened again when needed. */
export class Endpoint {
  #connection: Connection | undefined;
  #avoidedUntil = 0;
  #answerTime = 0;
  #reconnectionTime = 0;
  /** The failures since the last answer or reconnection. */
  #failures: { startTime: number; delayMs: number } | undefined;
  /** The addresses of the host name that connections have tried first, the latest last. */
  #usedAddresses: string[] = [];
  /** Set from a connection error until a response. A failed call, in contrast, may be the fault of its group. */
  isUnreachable = false;
  /** How long a connect outlasts the timeouts of attempts. It doubles, because new calls keep arriving with the shortest timeout. */
  connectTimeoutMs = 0;

  constructor(
    readonly url: URL,
    readonly ca: string | Buffer | undefined,
  ) {}

  get isAvoided(): boolean {
    return performance.now() < this.#avoidedUntil;
  }

  avoid(): void {
    this.#avoidedUntil = performance.now() + avoidanceMs;
  }

  recordAnswer(): void {
    this.#answerTime = performance.now();
    this.#failures = undefined;
  }

  /**
   * Replaces a connection that yields timeouts or 5xx responses, and none from a quorum. A TCP load balancer, or a name with several addresses,
   * selects a node only for a new connection, and a node that is cut off keeps its old ones. An answer was due from dueTime on.
   */
  recordFailure(dueTime: number): void {
    const now = performance.now();
    if (dueTime < this.#reconnectionTime) return;
    this.#failures ??= { startTime: Math.max(this.#answerTime, Math.min(dueTime, now)), delayMs: minReconnectionDelayMs };
    if (now - this.#failures.startTime < this.#failures.delayMs) return;
    this.#failures = { startTime: now, delayMs: Math.min(2 * this.#failures.delayMs, maxReconnectionDelayMs) };
    this.#reconnectionTime = now;
    if (!this.#connection?.isConnecting) this.close();
  }

  /** Asks an unreachable endpoint in the background, at most once per avoidanceMs, so that no call serves as the probe. */
  startProbeIfDue(timeoutMs: number): void {
    if (!this.isUnreachable || this.isAvoided) return;
    this.avoid();
    const sendProbe = async () => {
      await this.getConnection().send({ ":path": "/healthz" }, undefined, Math.min(timeoutMs, avoidanceMs));
      this.#avoidedUntil = 0;
    };
    sendProbe().catch(() => this.avoid());
  }

  /** Gives each new connection the address that was used least recently. */
  readonly lookUpAddresses: LookupFunction = (hostName, options, callback) => {
    dns.lookup(hostName, { ...options, all: true }, (error, addresses) => {
      const sorted = error ? [] : [...addresses].sort((a, b) => this.#usedAddresses.indexOf(a.address) - this.#usedAddresses.indexOf(b.address));
      const [first, ...others] = sorted;
      if (!first) return callback(error, []);
      this.#usedAddresses = [...others.map(({ address }) => address).filter((address) => this.#usedAddresses.includes(address)), first.address];
      if (options.all) callback(null, sorted);
      else callback(null, first.address, first.family);
    });
  };

  getConnection(): Connection {
    if (!this.#connection?.isOpen) this.#connection = new Connection(this);
    return this.#connection;
  }

  close(): void {
    this.#connection?.close();
  }
}

class Connection {
  readonly #endpoint: Endpoint;
  readonly #host: string;
  readonly #startTime = performance.now();
  readonly #session: http2.ClientHttp2Session;
  readonly #socketController = new AbortController();
  #streamCount = 0;
  #isProbing = false;
  #receivedChunkCount = 0;

  constructor(endpoint: Endpoint) {
    this.#endpoint = endpoint;
    this.#host = endpoint.url.host;
    // api-bundle.pem has the nodes' certificates, without their authority.
    const options = { ca: endpoint.ca, allowPartialTrustChain: true, maxSessionMemory: maxSessionMegabytes, signal: this.#socketController.signal };
    this.#session = http2.connect(endpoint.url, { ...options, ...getNameOptions(endpoint), settings: { initialWindowSize: receiveWindowBytes } });
    this.#session.on("connect", () => {
      endpoint.connectTimeoutMs = 0;
      if (!this.#session.destroyed) this.#session.setLocalWindowSize(receiveWindowBytes);
    });
    // Each stream gets the error too.
    this.#session.on("error", () => {
      endpoint.isUnreachable = true;
      endpoint.avoid();
    });
    this.#session.unref(); // Only the timer of an attempt keeps the process alive.
  }

  get isOpen(): boolean {
    return !this.#session.closed && !this.#session.destroyed;
  }

  get isConnecting(): boolean {
    return this.#session.connecting;
  }

  /** Sends one attempt. A timeout or signal resets only its stream, which tells the node that the client has left. */
  async send(headers: http2.OutgoingHttpHeaders, body: string | undefined, timeoutMs: number, signal?: AbortSignal): Promise<Response> {
    const stream = this.#session.request(headers, { endStream: body === undefined, signal });
    let isTimedOut = false;
    const timer = setTimeout(() => {
      isTimedOut = true;
      stream.destroy(new Error(`${this.#host} has not answered within ${Math.round(timeoutMs)} ms`));
      this.#probe();
    }, timeoutMs);
    this.#streamCount++;
    try {
      const response = await exchange(stream, body, () => {
        this.#receivedChunkCount++;
        timer.refresh();
      });
      this.#endpoint.isUnreachable = false;
      return response;
    } catch (error) {
      // Node.js leaves a session open that has used up its stream IDs or its memory, and fails each later stream.
      if (!isTimedOut && !signal?.aborted) this.close();
      throw error;
    } finally {
      clearTimeout(timer);
      // A pending connect keeps the process alive despite unref.
      if (--this.#streamCount === 0 && this.#session.connecting) this.#destroy();
    }
  }

  /** Lets the streams in progress end. */
  close(): void {
    this.#session.close();
  }

  #destroy(failure?: Error): void {
    this.#session.destroy(failure);
    this.#socketController.abort(); // The session would wait for its socket to connect and drain.
  }

  /** Tells a slow answer from a dead connection, whose other streams then fail and move at once. */
  #probe(): void {
    if (this.#isProbing || this.#session.destroyed) return;
    const failure = new Error(`${this.#host} does not answer`);
    if (this.#session.connecting) {
      const ageMs = performance.now() - this.#startTime;
      if (ageMs < this.#endpoint.connectTimeoutMs) return;
      this.#endpoint.connectTimeoutMs = Math.min(2 * ageMs, maxConnectTimeoutMs);
      return this.#destroy(failure);
    }
    this.#isProbing = true;
    let chunkCount = this.#receivedChunkCount;
    const timer = setTimeout(() => {
      if (chunkCount === this.#receivedChunkCount) return this.#destroy(failure);
      chunkCount = this.#receivedChunkCount; // The answer is behind a long response.
      timer.refresh();
    }, pingTimeoutMs).unref();
    this.#session.ping(() => {
      this.#isProbing = false;
      clearTimeout(timer);
    });
  }
}

/** SNI allows no IP address, and no final dot (RFC 6066, section 3). */
function getNameOptions({ url: { hostname }, lookUpAddresses }: Endpoint): { servername?: string; lookup?: LookupFunction } {
  return hostname.startsWith("[") || isIP(hostname) ? {} : { servername: hostname.replace(/\.$/, ""), lookup: lookUpAddresses };
}

function exchange(stream: http2.ClientHttp2Stream, body: string | undefined, reportProgress: () => void): Promise<Response> {
  return new Promise((resolve, reject) => {
    let headers: Response["headers"] | undefined;
    let responseBody = "";
    stream.setEncoding("utf8");
    stream.on("response", (received) => (headers = received));
    // Over TLS, Node.js can emit "data" before "response".
    stream.on("data", (chunk: string) => {
      responseBody += chunk;
      reportProgress();
    });
    stream.on("error", reject);
    stream.on("close", () => {
      if (headers && !stream.rstCode) resolve({ status: Number(headers[":status"]), headers, body: responseBody });
      else reject(new Error(`the stream closed with the code ${stream.rstCode}`));
    });
    if (body !== undefined) stream.end(body);
  });
}
