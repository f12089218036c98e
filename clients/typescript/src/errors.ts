import type { Problem } from "./types.js";

/** An error response. A write that throws it has stored nothing. */
export class ApiError extends Error {
  override readonly name = "ApiError";

  constructor(readonly problem: Problem) {
    super(`${problem.status} ${problem.code}: ${problem.detail}`);
  }
}

/** The write may have an outcome, or get one later. Repeat it with the same key, or cancel the key. */
export class OutcomeUnknownError extends Error {
  override readonly name = "OutcomeUnknownError";

  constructor(cause: unknown) {
    super(`the outcome is unknown: ${String(cause)}`, { cause });
  }
}
