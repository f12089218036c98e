const attemptsPerTurn = 100;

/**
 * Limits the attempts that start in one turn of the event loop. A burst of thousands would otherwise block the loop
 * beyond their timeouts, and so would their retries. A limit on attempts in progress would let one failed group block all calls.
 */
export class Pacer {
  readonly #waiters: (() => void)[] = [];
  #requestedCount = 0;

  async waitForTurn(): Promise<void> {
    if (this.#requestedCount++ === 0) setImmediate(() => this.#startTurn());
    if (this.#requestedCount > attemptsPerTurn) await new Promise<void>((resolve) => this.#waiters.push(resolve));
  }

  #startTurn(): void {
    const batch = this.#waiters.splice(0, attemptsPerTurn);
    this.#requestedCount = batch.length;
    if (batch.length > 0) setImmediate(() => this.#startTurn());
    for (const resolve of batch) resolve();
  }
}
