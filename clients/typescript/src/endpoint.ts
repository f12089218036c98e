import http2 from "node:http2";

const pingTimeoutMs = 500;
/** For how long a failed endpoint gets requests only if all others have failed too. */
const avoidanceMs = 3000;

export interface Response {
  status: number;
  headers: http2.IncomingHttpHeaders;
  body: string;
}

/** One HTTP/2 connection to a node or a proxy, which is opened again when needed. */
export class Endpoint {
  #session: http2.ClientHttp2Session | undefined;
  #streamCount = 0;
  #isProbing = false;
  #avoidedUntil = 0;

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

  /** Sends one attempt. A timeout or signal resets only its stream, which tells the node that the client has left. */
  async send(headers: http2.OutgoingHttpHeaders, body: string | undefined, timeoutMs: number, signal?: AbortSignal): Promise<Response> {
    const session = this.#getSession();
    const stream = session.request(headers, { endStream: body === undefined, signal });
    const timer = setTimeout(() => {
      stream.destroy(new Error(`${this.url.host} has not answered within ${Math.round(timeoutMs)} ms`));
      this.#probe(session);
    }, timeoutMs);
    this.#streamCount++;
    session.ref();
    try {
      return await exchange(stream, body);
    } finally {
      clearTimeout(timer);
      // An idle client must not keep its process alive.
      if (--this.#streamCount === 0) this.#session?.unref();
    }
  }

  close(): void {
    this.#session?.close();
  }

  #getSession(): http2.ClientHttp2Session {
    if (this.#session === undefined || this.#session.closed || this.#session.destroyed) {
      this.#session = http2.connect(this.url, { ca: this.ca });
      this.#session.on("error", () => this.avoid()); // Each stream gets the error too.
    }
    return this.#session;
  }

  /** Tells a slow answer from a dead connection, whose other streams then fail and move at once. */
  #probe(session: http2.ClientHttp2Session): void {
    if (this.#isProbing || session.destroyed) return;
    const failure = new Error(`${this.url.host} does not answer`);
    if (session.connecting) return session.destroy(failure);
    this.#isProbing = true;
    const timer = setTimeout(() => {
      this.#isProbing = false;
      session.destroy(failure);
    }, pingTimeoutMs).unref();
    session.ping(() => {
      this.#isProbing = false;
      clearTimeout(timer);
    });
  }
}

function exchange(stream: http2.ClientHttp2Stream, body: string | undefined): Promise<Response> {
  return new Promise((resolve, reject) => {
    let response: Response | undefined;
    stream.setEncoding("utf8");
    stream.on("response", (headers) => (response = { status: headers[":status"] ?? 0, headers, body: "" }));
    stream.on("data", (chunk: string) => response && (response.body += chunk));
    stream.on("error", reject);
    stream.on("close", () => {
      if (response && !stream.rstCode) resolve(response);
      else reject(new Error(`the stream closed with the code ${stream.rstCode}`));
    });
    if (body !== undefined) stream.end(body);
  });
}
