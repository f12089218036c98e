import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { Client, type ClientOptions } from "../src/index.js";

const binary = process.env.CHECKOUTDB ?? "checkoutdb";

export async function waitUntil(description: string, condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = Date.now() + 120_000;
  while (!(await condition())) {
    assert.ok(Date.now() < deadline, `timed out waiting until ${description}`);
    await sleep(50);
  }
}

/** A cluster of `checkoutdb dev`, on the 20 ports from BASE_PORT. */
export class DevCluster {
  readonly #directory = mkdtempSync(join(tmpdir(), "checkoutdb-typescript-"));
  readonly #process = spawn(binary, ["dev", "--dir", this.#directory, "--base-port", process.env.BASE_PORT ?? "22700"], { stdio: ["ignore", "ignore", "inherit"] });
  readonly configDirectory = join(this.#directory, "config");
  endpoints: string[] = [];

  async waitUntilReady(): Promise<void> {
    await waitUntil("the cluster is healthy", () => this.runCommand("status", "--wait", "5s").then(() => true, () => (assert.equal(this.#process.exitCode, null), false)));
    const { nodes } = JSON.parse(await this.runCommand("status", "--json")) as { nodes: { api_address: string }[] };
    this.endpoints = nodes.map((node) => `http://${node.api_address}`);
  }

  async runCommand(...words: string[]): Promise<string> {
    return (await promisify(execFile)(binary, [...words, "--config", this.configDirectory])).stdout;
  }

  createClient(role: string, options?: Partial<ClientOptions>): Client {
    return new Client({ endpoints: this.endpoints, token: this.#readToken(role), retryTimeoutMs: 120_000, ...options });
  }

  async createSku(sku: Record<string, unknown>): Promise<void> {
    await waitUntil("the SKU exists", async () => {
      const headers = { authorization: `Bearer ${this.#readToken("admin").trim()}`, "content-type": "application/json" };
      const response = await fetch(`${this.endpoints[0]}/v1/skus`, { method: "POST", headers, body: JSON.stringify({ skus: [sku] }) });
      assert.ok([200, 429, 503].includes(response.status), await response.text());
      return response.ok;
    });
  }

  async stop(): Promise<void> {
    if (this.#process.kill()) await once(this.#process, "exit");
    rmSync(this.#directory, { recursive: true });
  }

  #readToken(role: string): string {
    return readFileSync(join(this.configDirectory, `${role}.token`), "utf8");
  }
}
